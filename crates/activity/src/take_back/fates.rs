//! What later changes have done to the shapes and ties that one change made or took away.

use std::collections::{BTreeMap, BTreeSet};

use loft_difference::{gist_of, pieces_of};
use loft_layout::{Id, Layout, Priority, Role, ShapeView, Sight};
use loft_settlement::lost::Replaced;
use rustc_hash::FxHashMap;

use super::inverse::Inverse;
use crate::Rewind;
use crate::catalogue::Subject;

/// A shape by its origin, or a tie by its gist.
#[derive(PartialEq, Eq, Hash)]
pub(super) enum Thing {
    Shape(Id),
    Tie(String),
}

/// One time that a thing was taken away.
#[derive(Clone, Copy)]
pub(super) struct End {
    /// The identity that it had then.
    pub of: Id,
    /// The change that did it.
    pub by: Priority,
}

pub(super) struct Fates {
    /// The edits that the past has.
    settled: Sight,
    /// By origin, the shapes that have stood for it.
    successors: FxHashMap<Id, Vec<Id>>,
    /// By identity, the last edit that wrote each shape.
    writes: FxHashMap<Id, Priority>,
    /// The latest comes first.
    ends: FxHashMap<Thing, Vec<End>>,
    roles: BTreeMap<Priority, Role>,
}

impl Fates {
    pub fn new(settled: &Layout) -> Self {
        let mut successors = FxHashMap::<_, Vec<_>>::default();
        for shape in settled.shapes().filter(|it| it.origin() != it.id()) {
            successors.entry(shape.origin()).or_default().push(shape.id());
        }
        let (writes, ends, roles) = Default::default();
        Self { settled: settled.sight(), successors, writes, ends, roles }
    }

    /// Notes a step of another change, which has just been crossed.
    pub fn note(&mut self, rewind: &mut Rewind, row: &Replaced) {
        self.roles.entry(row.change).or_insert(row.role);
        // What a thaw writes is nobody's choice.
        for (shape, ..) in row.writes.iter().filter(|it| !row.only_thaws() && !it.1.is_hidden()) {
            self.writes.entry(*shape).or_insert(row.edit);
        }
        let mut end = |thing, of| self.ends.entry(thing).or_default().push(End { of, by: row.change });
        for shape in row.shapes.iter() {
            end(Thing::Shape(shape.origin()), shape.id);
            self.successors.entry(shape.origin()).or_default().push(shape.id);
        }
        let ties = Vec::from_iter(row.ties().map(|it| it.0));
        if !ties.is_empty() {
            pieces_of(rewind.layout(), ties).iter().for_each(|(&id, tie)| end(Thing::Tie(gist_of(tie)), id));
        }
    }

    /// The subjects of all the steps that it must have been shown, to speak for a change's things.
    pub fn needs(&self, before: &Layout, Inverse { difference, imports, .. }: &Inverse) -> Vec<Subject> {
        let ties = difference.untie.iter().chain(&difference.tie);
        let named = ties.clone().chain(&difference.make).flat_map(|it| it.shapes()).chain(&difference.delete);
        let returned = difference
            .aims
            .iter()
            .map(|it| &it.shape)
            .filter(|it| self.successors.contains_key(&it.1.origin));
        let named = named.chain(returned);
        let hidden = before.raw().hidden_shapes().map(|it| before.raw().shape_id(it));
        let imported = hidden.filter(|&id| imports.iter().any(|it| it.covers(id)));
        let origins = BTreeSet::from_iter(named.map(|it| it.1.origin).chain(imported));
        let successors = origins.iter().filter_map(|it| self.successors.get(it)).flatten().copied();
        let ended =
            ties.take_while(|_| !self.ends.is_empty()).flat_map(|it| self.ends(&Thing::Tie(gist_of(it))));
        let makers = successors.clone().chain(ended.map(|it| it.of)).map(|it| Subject::edit(it.with_part(0)));
        origins.iter().copied().chain(successors).map(Subject::of).chain(makers).collect()
    }

    pub fn ends(&self, thing: &Thing) -> &[End] {
        self.ends.get(thing).map_or(&[], |it| it)
    }

    /// The last edit of another change to write a shape, also before that was deleted and brought back.
    pub fn last_write(&self, shape: ShapeView) -> Option<Priority> {
        let line =
            self.successors.get(&shape.origin()).into_iter().flatten().copied().chain([shape.origin()]);
        let written = shape.attributes().map(|it| it.written());
        let unsettled = written.filter(|&it| !self.settled.includes(shape.layout(), it));
        line.filter_map(|it| self.writes.get(&it).copied()).chain(unsettled).max()
    }

    /// Whether an op is of a family, or may be of an undo or a redo of one of its members.
    pub fn is_kin(&self, family: &BTreeSet<Priority>, op: Priority) -> bool {
        let edit = op.with_part(0);
        family.contains(&edit)
            || self.roles.get(&edit).map_or(loft_layout::takes_back(op), |&it| it != Role::Do)
                && family.iter().any(|it| it.writer_number() == edit.writer_number())
    }
}
