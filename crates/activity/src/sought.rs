//! The shapes that a question is about. Deleted ones join them on the way back.

use loft_layout::{Freeze, Id, Layout, identity_in};
use loft_query::Matcher;
use loft_record::Step;
use loft_settlement::lost::Replaced;
use rustc_hash::FxHashSet;

use crate::catalogue::Subject;
use crate::cone::Cone;
use crate::measure::{only_writes, takes_nothing_away};
use crate::{Effect, Question, Rewind};

/// Looking at more than this costs as much as measuring a step.
const FEW_SHAPES: usize = 1_000;

pub(crate) struct Sought<'a> {
    question: &'a Question,
    cone: Cone,
    /// The origin of the shape that was asked about, the shapes of its line so far, and what a step that deleted another has.
    origin: Option<Id>,
    line: FxHashSet<Id>,
    kin: FxHashSet<Subject>,
    is_unborn: bool,
    /// The shapes that match the query.
    placed: FxHashSet<Id>,
}

fn shown(layout: &Layout, shape: Id) -> Option<u32> {
    layout.raw().find_shape(shape).filter(|_| !layout.is_hidden(shape))
}

impl<'a> Sought<'a> {
    pub fn new(rewind: &mut Rewind, question: &'a Question) -> Self {
        let (cone, origin, line, kin, is_unborn, placed) = Default::default();
        let mut sought = Self { question, cone, origin, line, kin, is_unborn, placed };
        if let Some(name) = &question.shape {
            sought.look_out_for(
                rewind,
                identity_in(name).map(Subject::of).into_iter().chain([Subject::of(name)]),
            );
            let named = rewind.layout().raw().shape_named(name);
            named.into_iter().for_each(|slot| sought.add_to_line(rewind, slot));
        }
        if let Some(query) = &question.place {
            let layout = rewind.layout();
            Matcher::new(query, layout).slots().for_each(|slot| sought.add_placed(layout, slot));
        }
        sought
    }

    /// Whether the shape that was asked about, if any, has been found.
    pub fn is_known(&self) -> bool {
        self.question.shape.is_none() || self.origin.is_some()
    }

    /// Whether the way back has passed the making of the first of its line.
    pub fn is_unborn(&self) -> bool {
        self.is_unborn
    }

    /// Goes back past a step that did not change them. One that may have is given back.
    pub fn sift(&mut self, rewind: &mut Rewind, step: Step) -> Option<Step> {
        let shapes = match self.question {
            Question { shape: Some(_), .. } => &self.line,
            Question { place: Some(_), .. } => &self.placed,
            _ => return Some(step),
        };
        let is_upstream = match only_writes(&step.row) {
            true => step.row.writes.iter().any(|(shape, field, _)| self.cone.has(*shape, field)),
            false => self.cone.meets(&step.row),
        };
        let thaws_there = || step.row.thawed.iter().any(|(id, freeze)| self.is_there(*id, freeze));
        if is_upstream && shapes.len() > FEW_SHAPES
            || self.question.shape.is_none() && (step.row.freezes || thaws_there())
            || step.row.shapes.iter().any(|it| self.is_kin(it.id, &it.name))
        {
            return Some(step);
        } else if !is_upstream && !self.may_have_deleted(&step.row) {
            rewind.pass(step);
            return None;
        }
        let none = FxHashSet::default();
        let has_deleted_none = |layout: &Layout| self.deleted_there(layout, &step.row).is_empty();
        if !rewind.pass_unless_it_changed(
            &step.row,
            if is_upstream { shapes } else { &none },
            has_deleted_none,
        ) {
            return Some(step);
        }
        self.follow(rewind, &step.row);
        None
    }

    /// Goes back past a step whose change is not to be listed.
    pub fn pass(&mut self, rewind: &mut Rewind, step: Step) {
        let may_widen =
            !takes_nothing_away(&step.row) && self.cone.meets(&step.row) || self.may_have_deleted(&step.row);
        let row = may_widen.then(|| step.row.clone());
        rewind.pass(step);
        row.into_iter().for_each(|row| self.follow(rewind, &row));
    }

    pub fn is_changed_by(&self, effect: &Effect) -> bool {
        let has_any = |shapes: &FxHashSet<Id>| {
            effect.shapes().any(|it| shapes.contains(&it))
                || effect.imports.iter().any(|import| shapes.iter().any(|&it| import.covers(it)))
        };
        let is_placed = || {
            has_any(&self.placed)
                || effect.tied.iter().any(|it| self.placed.contains(it))
                || effect.freezes.iter().any(|(_, id, freeze)| self.is_there(*id, freeze))
        };
        !effect.is_empty()
            && (self.question.shape.is_none() || has_any(&self.line))
            && (self.question.place.is_none() || is_placed())
    }

    fn is_there(&self, id: Id, freeze: &Freeze) -> bool {
        freeze.frozen().iter().any(|shape| self.placed.contains(&shape.resolve(id.with_part(0))))
    }

    pub fn line(&self) -> Vec<Id> {
        self.line.iter().copied().collect()
    }

    /// Takes in what a step had taken away, once the rewind has passed it.
    pub fn follow(&mut self, rewind: &mut Rewind, row: &Replaced) {
        for record in row.shapes.iter() {
            let is_named = |name: &String| *name == record.name || identity_in(name) == Some(record.id);
            if self.is_kin(record.id, &record.name)
                && (self.origin.is_some() || self.question.shape.as_ref().is_some_and(is_named))
                && let Some(slot) = shown(rewind.layout(), record.id)
            {
                self.add_to_line(rewind, slot);
            }
        }
        let layout = rewind.layout();
        self.deleted_there(layout, row).into_iter().for_each(|slot| self.add_placed(layout, slot));
        self.cone.widen(layout, row);
        self.is_unborn = self.origin.is_some_and(|it| self.line.contains(&it) && shown(layout, it).is_none());
    }

    /// The shapes that a step deleted and that match the query, once the layout has them again.
    fn deleted_there(&self, layout: &Layout, row: &Replaced) -> Vec<u32> {
        let Some(query) = self.question.place.as_ref().filter(|_| !row.shapes.is_empty()) else {
            return Vec::new();
        };
        let mut matcher = Matcher::new(query, layout);
        row.shapes
            .iter()
            .filter_map(|it| shown(layout, it.id))
            .filter(|&slot| matcher.matches(slot))
            .collect()
    }

    fn is_kin(&self, shape: Id, name: &str) -> bool {
        self.kin.contains(&Subject::of(shape)) || self.kin.contains(&Subject::of(name))
    }

    fn may_have_deleted(&self, row: &Replaced) -> bool {
        row.shapes.iter().any(|it| self.question.place.is_some() || self.is_kin(it.id, &it.name))
    }

    fn look_out_for(&mut self, rewind: &mut Rewind, subjects: impl IntoIterator<Item = Subject>) {
        self.kin.extend(subjects);
        rewind.need(self.kin.iter().copied());
    }

    fn add_to_line(&mut self, rewind: &mut Rewind, slot: u32) {
        let layout = rewind.layout();
        let (shape, name) = (layout.raw().shape_id(slot), Subject::of(layout.raw().shape_given_name(slot)));
        let origin = layout.raw().origin_of(shape);
        if *self.origin.get_or_insert(origin) == origin {
            self.line.insert(shape);
            self.cone.add_shape(layout, slot);
            self.look_out_for(rewind, [name, Subject::of(origin)]);
            rewind.need_shape(slot);
        }
    }

    fn add_placed(&mut self, layout: &Layout, slot: u32) {
        self.placed.insert(layout.raw().shape_id(slot));
        self.cone.add_shape(layout, slot);
    }
}
