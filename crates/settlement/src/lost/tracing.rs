//! Finding who has won when no colleague's wish holds a lost write's attribute.

use std::collections::BTreeSet;

use loft_layout::{Layout, Priority, WrittenBy};
use loft_solver::{Attr, Flow};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Row, Work};
use crate::AnnalsError;
use crate::notes::Place;
use crate::severed::{Ended, Endings, Severed};

/// Gives each lost write that has no winner the newest of the writes and constraints that brought its attribute a value: a
/// colleague's, if any is. That can take a step for each constraint in a group.
///
/// What was done behind a removed constraint after its removal hides what had come across it. `replay` then gives the
/// removals again, and those whose keeps rank at some wishes [with what stood behind them](behind).
pub(crate) fn trace_winners(
    layout: &Layout,
    mut severed: Severed,
    rows: &mut [Row],
    mut replay: impl FnMut(&Endings, &BTreeSet<Priority>) -> Result<Severed, AnnalsError>,
) -> Result<(), AnnalsError> {
    let mut untraced = Vec::from_iter(rows.iter_mut().filter_map(|row| {
        let Row::Lost(entry) = row else { return None };
        let (Work::Write { shape, field, .. }, None) = (&entry.work, entry.winner) else { return None };
        Some((layout.raw().attr_of(shape.identity(), field)?, entry))
    }));
    let mut wishes = BTreeSet::new();
    while !untraced.is_empty() {
        let (mut tracer, replayed) = (Tracer::new(layout, severed.all()), wishes.len());
        untraced.retain_mut(|(attr, entry)| {
            let (loser, Behind { mut newest, hidden }) = (entry.loser(), tracer.behind(Stop::Here(*attr)));
            let hidden = hidden.filter(|_| newest.iter().all(|it| it.writer() == loser));
            newest.extend(tracer.wish(Stop::Here(*attr)));
            entry.winner = newest.iter().find(|it| it.writer() != loser).or(newest.first()).copied();
            wishes.extend(hidden);
            hidden.is_some()
        });
        if wishes.len() == replayed {
            break;
        }
        let again = replay(severed.all(), &wishes)?;
        severed.append(again);
    }
    Ok(())
}

/// What has brought an attribute of a solved layout its value.
pub(crate) fn behind(layout: &Layout, severed: &Endings, attr: Attr) -> Behind {
    Tracer::new(layout, severed).behind(Stop::Here(attr))
}

/// The ops that brought an attribute its value.
#[derive(Clone, Default)]
pub(crate) struct Behind {
    /// The newest, and then the newest by another writer.
    newest: SmallVec<[Priority; 2]>,
    /// If some are hidden behind a removal, the wish at which its keep ranks.
    hidden: Option<Priority>,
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
    ended: Option<&'a Ended>,
}

/// Follows no constraint twice.
struct Tracer<'a> {
    layout: &'a Layout,
    severed: &'a Endings,
    flow: Flow<'a>,
    known: FxHashMap<Stop<'a>, Behind>,
}

impl<'a> Tracer<'a> {
    fn new(layout: &'a Layout, severed: &'a Endings) -> Self {
        Self { layout, severed, flow: layout.raw().solver().flow(), known: FxHashMap::default() }
    }

    fn link(&mut self, stop: Stop<'a>) -> Option<Link<'a>> {
        let (raw, solver) = (self.layout.raw(), self.layout.raw().solver());
        let ended = match stop {
            Stop::Deleted(place) => self.severed.get(place)?,
            Stop::Here(attr) => {
                if let Some(con) = solver.constraints_at(attr).find(|&con| self.flow.output(con) == attr) {
                    // A write goes through a relation to what that only reads.
                    let count = raw.relation_key(con).map_or(solver.adjustable(con), |_| usize::MAX);
                    let inputs = solver.terms(con).take(count).filter(|&it| it != attr);
                    let inputs = inputs.map(Stop::Here).collect();
                    return Some(Link { constraint: solver.priority(con), inputs, ended: None });
                }
                raw.attribute_view(attr).kept()?;
                self.severed.get(&crate::notes::place_of(self.layout, attr))?
            }
        };
        let stop = |place: &'a Place| raw.attr_of(place.0, &place.1).map_or(Stop::Deleted(place), Stop::Here);
        let inputs = ended.inputs.iter().map(stop).collect();
        Some(Link { constraint: ended.constraint, inputs, ended: Some(ended) })
    }

    /// The removal or the write whose value an attribute has if no constraint gives it one.
    fn wish(&self, stop: Stop) -> Option<Priority> {
        let Stop::Here(attr) = stop else { return None };
        let view = self.layout.raw().attribute_view(attr);
        // A keep that the last resort has made is nobody's.
        Some(view.kept().filter(|it| !it.writer().is_reserved()).unwrap_or(view.written()))
    }

    fn behind(&mut self, start: Stop<'a>) -> Behind {
        let mut stack = vec![(start, None::<Link>)];
        while let Some((stop, link)) = stack.pop() {
            if let Some(link) = link {
                self.known.insert(stop, self.across(&link));
            } else if !self.known.contains_key(&stop) {
                // Removed constraints can close a loop with those that stand.
                self.known
                    .insert(stop, Behind { newest: self.wish(stop).into_iter().collect(), hidden: None });
                if let Some(link) = self.link(stop) {
                    if let Some(then) = link.ended.and_then(|it| it.behind.as_deref()) {
                        self.known.insert(stop, then.clone());
                        continue;
                    }
                    let inputs = link.inputs.clone();
                    stack.push((stop, Some(link)));
                    stack.extend(inputs.into_iter().map(|input| (input, None)));
                }
            }
        }
        self.known[&start].clone()
    }

    /// What has come by a constraint whose inputs are known.
    fn across(&self, Link { constraint, inputs, ended }: &Link<'a>) -> Behind {
        let inputs = inputs.iter().map(|input| &self.known[input]);
        let all = inputs.clone().flat_map(|it| &it.newest).chain([constraint]).copied();
        let first = all.clone().max();
        if let Some(ended) = ended.filter(|it| first > Some(it.removal)) {
            return Behind { newest: SmallVec::new(), hidden: Some(ended.wish) };
        }
        let second = all.filter(|it| first.is_some_and(|first| it.writer() != first.writer())).max();
        let hidden = inputs.filter_map(|it| it.hidden).max();
        Behind { newest: first.into_iter().chain(second).collect(), hidden }
    }
}
