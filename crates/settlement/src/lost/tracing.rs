//! Finding who has won when no colleague's wish holds a lost write's attribute.

use loft_layout::{Layout, Priority, WrittenBy};
use loft_solver::{Attr, Flow};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Entry, Work};
use crate::notes::Place;
use crate::stepper::Severed;

/// Gives each lost write that has no winner the newest of the writes and constraints that brought its attribute a value: a
/// colleague's, if any is. That can take a step for each constraint in a group.
pub(super) fn trace_winners(layout: &Layout, severed: &Severed, entries: &mut [Entry]) {
    let flow = layout.raw().solver().flow();
    let mut tracer = Tracer { layout, severed, flow, known: FxHashMap::default() };
    for entry in entries.iter_mut().filter(|entry| entry.winner.is_none()) {
        if let Work::Write { shape, field, .. } = &entry.work
            && let Some(attr) = layout.raw().attr_of(shape.identity(), field)
        {
            let mut newest = tracer.behind(Stop::Here(attr));
            newest.extend(tracer.wish(Stop::Here(attr)));
            let colleagues = newest.iter().find(|it| it.writer() != entry.loser());
            entry.winner = colleagues.or(newest.first()).copied();
        }
    }
}

/// An attribute that a value has come by.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Stop<'a> {
    Here(Attr),
    Deleted(&'a Place),
}

/// The constraint that gave an attribute its value.
struct Link<'a> {
    constraint: Priority,
    inputs: SmallVec<[Stop<'a>; 2]>,
    removal: Option<Priority>,
}

/// The newest of some ops, and then the newest by another writer.
type Newest = SmallVec<[Priority; 2]>;

/// Follows no constraint twice.
struct Tracer<'a> {
    layout: &'a Layout,
    severed: &'a Severed,
    flow: Flow<'a>,
    known: FxHashMap<Stop<'a>, Newest>,
}

impl<'a> Tracer<'a> {
    fn link(&mut self, stop: Stop<'a>) -> Option<Link<'a>> {
        let (raw, solver) = (self.layout.raw(), self.layout.raw().solver());
        let ended = match stop {
            Stop::Deleted(place) => self.severed.get(place)?,
            Stop::Here(attr) => {
                if let Some(con) = solver.constraints_at(attr).find(|&con| self.flow.output(con) == attr) {
                    let inputs = solver.terms(con).take(solver.adjustable(con)).filter(|&it| it != attr);
                    let inputs = inputs.map(Stop::Here).collect();
                    return Some(Link { constraint: solver.priority(con), inputs, removal: None });
                }
                raw.attribute_view(attr).kept()?;
                self.severed.get(&crate::notes::place_of(self.layout, attr))?
            }
        };
        let stop = |place: &'a Place| raw.attr_of(place.0, &place.1).map_or(Stop::Deleted(place), Stop::Here);
        let inputs = ended.inputs.iter().map(stop).collect();
        Some(Link { constraint: ended.constraint, inputs, removal: Some(ended.removal) })
    }

    /// The removal or the write whose value an attribute has if no constraint gives it one.
    fn wish(&self, stop: Stop) -> Option<Priority> {
        let Stop::Here(attr) = stop else { return None };
        let view = self.layout.raw().attribute_view(attr);
        // A keep that the last resort has made is nobody's.
        Some(view.kept().filter(|it| !it.writer().is_reserved()).unwrap_or(view.written()))
    }

    fn behind(&mut self, start: Stop<'a>) -> Newest {
        let mut stack = vec![(start, None::<Link>)];
        while let Some((stop, link)) = stack.pop() {
            if let Some(Link { constraint, inputs, removal }) = link {
                let behind = inputs.iter().flat_map(|input| &self.known[input]).copied();
                // What was done after a removal has brought nothing across it. It may hide what did, and the removed
                // constraint is not blamed in place of that.
                let is_in_time = |op: &Priority| removal.is_none_or(|removal| *op < removal);
                let is_whole = behind.clone().all(|op| is_in_time(&op));
                let all = behind.filter(is_in_time).chain(is_whole.then_some(constraint));
                let first = all.clone().max();
                let second = all.filter(|it| first.is_some_and(|first| it.writer() != first.writer())).max();
                self.known.insert(stop, first.into_iter().chain(second).collect());
            } else if !self.known.contains_key(&stop) {
                // Removed constraints can close a loop with those that stand.
                self.known.insert(stop, Newest::from_iter(self.wish(stop)));
                if let Some(link) = self.link(stop) {
                    let inputs = link.inputs.clone();
                    stack.push((stop, Some(link)));
                    stack.extend(inputs.into_iter().map(|input| (input, None)));
                }
            }
        }
        self.known[&start].clone()
    }
}
