//! The layout's problem list, kept up a slice at a time.
//!
//! All of a large layout takes too long for a frame, and any edit may change any part of it. So the slices take turns:
//! one reads a part that has shapes in view, and the next goes on with a round of every part.

use std::cell::OnceCell;

use loft_layout::Layout;
use loft_piping::{LayoutPiping, Nearby, Problem, problem_part_of};
use loft_query::Query;
use serde::Serialize;

use super::wrong::{Place, Wrong};
use crate::Editor;
use crate::figure::Figure;
use crate::geometry::{Point, Rect};

/// The most problems that are listed, and the most that are marked on the canvas.
const MOST_SHOWN: usize = 200;
/// With more marks than this in view, their words would hide the drawing.
const MOST_NAMED: usize = 12;

struct Entry {
    problem: Problem,
    /// Where its first shape was when its part was read.
    bounds: Option<Rect>,
    place: OnceCell<Place>,
}

#[derive(Default)]
struct Part {
    entries: Vec<Entry>,
    bounds: Option<Rect>,
    /// The epoch in which it was last read.
    epoch: Option<u64>,
}

#[derive(Default)]
pub struct Survey {
    parts: Vec<Part>,
    /// Counts changes to the layout.
    epoch: u64,
    /// The parts that have shapes in view, in order.
    near: Vec<usize>,
    /// The part at which the round of those, and the round of all, go on.
    next: [usize; 2],
    is_near_turn: bool,
    /// Counts changes to the list, or to what it offers.
    version: u64,
    found: bool,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Tally {
    count: usize,
    /// Whether every part has been read.
    complete: bool,
    version: u64,
}

#[derive(Clone, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Mark {
    at: Point,
    /// Where it should be, if it has come off a pipe.
    nearest: Option<Point>,
    title: Option<String>,
}

impl Survey {
    /// Says that anything may have changed.
    pub fn invalidate(&mut self) {
        self.epoch += 1;
    }

    /// Forgets all, since no part means what it did.
    pub fn reload(&mut self) {
        *self = Self { version: self.version + 1, ..Self::default() };
    }

    /// Says which shapes are being looked at.
    pub fn attend(&mut self, slots: impl Iterator<Item = u32>) {
        let mut is_near = vec![false; self.parts.len()];
        slots.for_each(|slot| is_near.get_mut(problem_part_of(slot)).into_iter().for_each(|it| *it = true));
        self.near = (0..is_near.len()).filter(|&part| is_near[part]).collect();
    }

    /// The next part of one of the two rounds that has not been read since the last change.
    fn stale(&self, near: bool) -> Option<usize> {
        let (count, next) = (self.parts.len(), self.next[usize::from(near)]);
        let mut round = (0..count).map(|step| (next + step) % count);
        round.find(|part| {
            self.parts[*part].epoch != Some(self.epoch) && (!near || self.near.binary_search(part).is_ok())
        })
    }

    /// Reads one part, and says whether its problems have changed.
    fn read(&mut self, layout: &Layout, nearby: &dyn Nearby, index: usize, query: Option<&Query>) -> bool {
        let (part, mut problems) = (&mut self.parts[index], layout.problems_in(nearby, index));
        if let Some(query) = query.filter(|_| !problems.is_empty()) {
            query.narrow(layout, &mut problems);
        }
        let changed = !problems.iter().eq(part.entries.iter().map(|entry| &entry.problem));
        if changed {
            let entry = |problem| Entry { problem, bounds: None, place: OnceCell::new() };
            part.entries = problems.into_iter().map(entry).collect();
        }
        // What a free end touches can change while its problem stays the same.
        self.version += u64::from(changed || part.entries.iter().any(|it| it.problem.remedy.is_some()));
        for Entry { problem, bounds, .. } in &mut part.entries {
            let shape = problem.shapes.first().and_then(|name| layout.shape(name));
            *bounds = shape.map(|shape| Figure::of(layout, shape).bounds());
        }
        part.bounds = part.entries.iter().filter_map(|entry| entry.bounds).reduce(Rect::union);
        part.epoch = Some(self.epoch);
        changed
    }

    pub fn tally(&self) -> Tally {
        Tally {
            count: self.parts.iter().map(|part| part.entries.len()).sum(),
            complete: !self.parts.is_empty() && self.parts.iter().all(|part| part.epoch.is_some()),
            version: self.version,
        }
    }

    /// The first of the problems, in the order that every copy has them.
    pub fn listed(&self, editor: &Editor, layout: &Layout) -> Vec<Wrong> {
        let problems = self.parts.iter().flat_map(|part| &part.entries).map(|entry| &entry.problem);
        let mut first: Vec<(usize, &Problem)> = problems.enumerate().collect();
        let order = |&(index, problem): &(usize, &Problem)| (problem.order(), index);
        if first.len() > MOST_SHOWN {
            first.select_nth_unstable_by_key(MOST_SHOWN, order);
            first.truncate(MOST_SHOWN);
        }
        first.sort_unstable_by_key(order);
        first.into_iter().map(|(_, problem)| Wrong::with_remedies(editor, layout, problem)).collect()
    }

    /// The marks of the problems in view, where their shapes are now.
    pub fn marks(&self, layout: &Layout, view: Rect) -> Vec<Mark> {
        let is_shown = |bounds: Option<Rect>| bounds.is_some_and(|bounds| bounds.meets(view));
        let parts = self.parts.iter().filter(|part| is_shown(part.bounds));
        let entries = parts.flat_map(|part| &part.entries).filter(|entry| is_shown(entry.bounds));
        let entries: Vec<&Entry> = entries.take(MOST_SHOWN).collect();
        let mark = |Entry { problem, place, .. }: &Entry| {
            let (at, nearest) = place.get_or_init(|| Place::of(layout, problem)).find(layout, problem)?;
            let title = (entries.len() <= MOST_NAMED).then(|| Wrong::of(layout, problem).title);
            Some(Mark { at, nearest, title })
        };
        entries.iter().copied().filter_map(mark).collect()
    }
}

impl Editor {
    /// Brings one slice of the filter and of the problem list up to date. Returns whether there is more to do.
    pub fn survey(&mut self, layout: &Layout) -> bool {
        self.history.survey(layout);
        let survey = &mut self.survey;
        survey.found |= self.filter.renew_slice(layout);
        survey.parts.resize_with(layout.problem_parts(), Part::default);
        survey.is_near_turn ^= true;
        let near = survey.is_near_turn.then(|| survey.stale(true)).flatten();
        let Some(part) = near.or_else(|| survey.stale(false)) else { return self.filter.is_stale() };
        survey.next[usize::from(near.is_some())] = part + 1;
        survey.found |= survey.read(layout, &self.scene.surroundings(), part, self.filter.query.as_ref());
        survey.stale(false).is_some() || self.filter.is_stale()
    }

    /// Whether that has changed either, and so perhaps what is in view, since this was last asked.
    pub fn take_found(&mut self) -> bool {
        std::mem::take(&mut self.survey.found)
    }
}
