//! What would have taken a change back at once, by origin.

use std::collections::{BTreeMap, BTreeSet};

use loft_difference::{Aim, Difference, attribute_of, pieces_of};
use loft_layout::{Field, Handle, Id, Layout, Piece, Priority, Request, ShapeView, Value, shown_values};
use loft_piping::RANKS;
use loft_record::Step;
use loft_settlement::lost::Import;

use super::values::goes_by_distance;
use crate::rewind::corrects_keeps;
use crate::{Effect, Rewind, Shift};

#[derive(Default)]
pub(super) struct Inverse {
    pub difference: Difference,
    /// How far the change moved the attribute of each aim.
    pub distances: Vec<i64>,
    /// The places of those that may include what other offline edits did: a corrected keep gave them, and nothing else of the
    /// change went so far.
    pub shared: Vec<usize>,
    /// The difference lacks the deletion of their shapes.
    pub imports: Vec<Import>,
    /// The identities of the shapes and ties that the change made, apart from those.
    pub made: BTreeSet<Id>,
    pub last_edit: Priority,
    /// The priority that each position or size had before the change wrote it.
    pub ranks: BTreeMap<(Id, Field), Priority>,
    /// Whether the change also froze, mended or thawed, which it does not reverse.
    pub has_freeze: bool,
}

/// What the steps of a change have done, from its last one back.
#[derive(Default)]
pub(super) struct Gathering {
    effect: Effect,
    /// The shapes that came.
    made: BTreeMap<Id, (String, Handle)>,
    /// Those that went, and the ties that came or went.
    pieces: BTreeMap<Id, Piece>,
    last_edit: Priority,
    ranks: BTreeMap<(Id, Field), Priority>,
    /// What corrected keeps have moved.
    corrected: BTreeSet<(Id, Field)>,
}

fn named(shape: ShapeView) -> (String, Handle) {
    (shape.name().into(), shape.handle())
}

impl Gathering {
    /// Goes back past a step, and shows its shifts to `look`, with the layout that it found.
    pub fn cross(&mut self, rewind: &mut Rewind, step: &Step, look: impl FnOnce(&Layout, &[Shift])) {
        let (after, row) = (rewind.layout(), &step.row);
        for shape in row.made().filter_map(|id| after.shape_with(id)) {
            // Once a double is gone, the shape that it doubled must not be taken for it.
            let handle = shape.double_of().map_or(shape.handle(), |_| Handle::first(shape.id()));
            self.made
                .extend((!after.is_hidden(shape.id())).then(|| (shape.id(), (shape.name().into(), handle))));
        }
        self.pieces.extend(pieces_of(after, row.made().filter(|&id| !after.is_hidden(id))));

        let (effect, before) = (rewind.measure(step), rewind.layout());
        look(before, &effect.shifts);
        self.pieces.extend(pieces_of(before, effect.removed.iter().copied()));
        self.pieces
            .extend(effect.deleted.iter().filter_map(|it| Some((it.0, before.shape_with(it.0)?.piece()))));
        effect.shifts.iter().for_each(|shift| self.unshift(before, shift));
        self.last_edit = self.last_edit.max(row.edit);
        let lengths = row.writes.iter().filter(|it| goes_by_distance(&it.1));
        self.ranks.extend(
            lengths.filter_map(|(shape, field, old)| Some(((*shape, field.clone()), old.as_ref()?.0))),
        );
        if corrects_keeps(row) {
            self.corrected.extend(effect.shifts.iter().map(|it| (it.shape, it.field.clone())));
        }
        self.effect.precede(effect);
    }

    /// A shape that a later step deleted is to return as it went, less what the change itself had done to it.
    fn unshift(&mut self, before: &Layout, shift: &Shift) {
        let Some((piece, shape)) = self.pieces.get_mut(&shift.shape).zip(before.shape_with(shift.shape))
        else {
            return;
        };
        let Request::Create { shape: id, kind, mut values } = piece.request().clone() else { return };
        let Request::Create { values: old, .. } = shape.request() else { return };
        let is_it = |it: &(String, Value)| it.0 == shift.field.name();
        let at = values.iter().position(is_it).unwrap_or(values.len());
        let shown = shown_values(&values).find(|it| is_it(it)).map_or(Value::Absent, |it| it.1.clone());
        match (values.get(at).map(|it| &it.1), &shift.before, &shift.after) {
            (Some(Value::Number(last)), Value::Number(_), Value::Number(_))
                if goes_by_distance(&shift.field) =>
            {
                values[at].1 = Value::Number(last.saturating_sub(shift.distance))
            }
            _ if shown == shift.after => {
                values.retain(|it| !is_it(it));
                values.splice(at..at, old.into_iter().filter(is_it));
            }
            _ => {}
        }
        let earlier = Piece::new(Request::Create { shape: id, kind, values }, |_| Some(shape.handle()));
        *piece = earlier.expect("it is a creation").with_ranks(piece.ranks()).with_turns_of(Some(piece));
    }

    /// Takes the layout from before the change.
    pub fn finish(self, before: &Layout) -> Inverse {
        let Self { mut effect, made, mut pieces, last_edit, ranks, corrected } = self;
        effect.removed.sort_unstable();
        effect.deleted.sort_unstable();
        let mut take = |ids: &[Id]| Vec::from_iter(ids.iter().filter_map(|id| pieces.remove(id)));
        let (untie, tie) = (take(&effect.defined), take(&effect.removed));
        let make = take(&Vec::from_iter(effect.deleted.iter().map(|it| it.0)));
        let identities = made.keys().chain(&effect.defined).copied().collect();

        let own = effect.shifts.iter().filter(|it| !corrected.contains(&(it.shape, it.field.clone())));
        let own = BTreeSet::from_iter(own.map(|it| it.distance.unsigned_abs()));
        let aim = |Shift { shape, field, before: to, after, distance, .. }| {
            let shape = before.shape_with(shape)?;
            let is_source = attribute_of(shape, &field).is_none_or(|it| it.is_source());
            // Piping keeps its first ranks, by which later moves are watched too.
            let is_first_rank = to == Value::Absent && RANKS.contains(&field.name());
            ((to != after || distance != 0) && !is_first_rank)
                .then(|| (Aim { shape: named(shape), field, from: after, to, is_source }, distance))
        };
        let (aims, distances): (Vec<_>, Vec<i64>) = effect.shifts.into_iter().filter_map(aim).unzip();
        let is_shared =
            |&at: &usize| goes_by_distance(&aims[at].field) && !own.contains(&distances[at].unsigned_abs());
        let shared = (0..aims.len()).filter(is_shared).collect();
        let difference = Difference {
            untie,
            delete: made.into_values().collect(),
            make,
            tie,
            aims,
            ..Difference::default()
        };
        Inverse {
            difference,
            distances,
            shared,
            imports: effect.imports,
            made: identities,
            last_edit,
            ranks,
            has_freeze: !effect.freezes.is_empty(),
        }
    }
}
