//! Giving [ranks](loft_piping::RANKS) to the fittings and branches along a pipe.
//!
//! A newcomer gets one between those of its neighbours, in proportion to where it is, so two people who each add one unseen
//! agree. So does a guest that is itself dragged past another. A ripple changes no rank, and is listed if it breaks their order.
//! Below level 8, piping from a file or an earlier release has none, and gets them, as it stood, from the first gesture that changes its spacing.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Id, Layout, Request, Role, ShapeView, Value};
use loft_piping::{Guest, ROUNDING, ShapePiping, filled_ranks, out_of_order};

use crate::facing::{catching_up, is_own};
use crate::figure::{Symbol, term};
use crate::rows::Rows;
use crate::{Editor, Host, items};

#[derive(Clone, Copy)]
struct Place {
    /// The guest's shape, and the name of its rank.
    guest: (Id, &'static str),
    along: i64,
    rank: Option<i64>,
}

impl Place {
    fn of(guest: &Guest) -> Self {
        Self { guest: (guest.end.shape().id(), guest.end.rank_field()), along: guest.along, rank: guest.rank }
    }

    fn is_at(&self, other: &Self) -> bool {
        (self.along - other.along).abs() <= ROUNDING
    }

    /// Whether the ranks of two that follow each other say so.
    fn precedes(&self, next: &Self) -> bool {
        self.rank < next.rank || self.is_at(next)
    }
}

/// Gives a rank to each place that has none. If that leaves two in different places with one rank, and all were in order,
/// they are numbered afresh.
fn fill(places: &mut [Place]) {
    let ranked = Vec::from_iter(places.iter().filter(|it| it.rank.is_some()).copied());
    let filled = Vec::from_iter(filled_ranks(places.iter().map(|it| (it.along, it.rank))));
    places.iter_mut().zip(filled).for_each(|(place, rank)| place.rank = Some(rank));
    if ranked.is_sorted_by(|one, next| one.rank == next.rank || one.precedes(next))
        && !places.is_sorted_by(Place::precedes)
    {
        places.iter_mut().for_each(|it| it.rank = Some(it.along));
    }
}

/// Some pipes before a gesture.
#[derive(Default)]
pub struct Lineups {
    /// The guests of each, and whether those were in order.
    pipes: BTreeMap<Id, (Vec<Place>, bool)>,
    /// The shapes that the gesture ties. A rank that one has may be from another pipe.
    tied: BTreeSet<Id>,
    /// Pipes, each with a shape that could slide onto it.
    expected: BTreeSet<[Id; 2]>,
    rows: BTreeMap<Id, Rows>,
}

fn is_pipe(shape: &ShapeView) -> bool {
    Symbol::of(shape.kind()) == Symbol::Pipe
}

impl Lineups {
    fn add(&mut self, pipe: ShapeView, least_guests: usize) {
        let mut guests = pipe.guests_to_rank();
        if guests.len() >= least_guests {
            self.rows.insert(pipe.id(), Rows::of(pipe));
            let expected = guests.extract_if(.., |it| it.is_expected);
            self.expected.extend(expected.map(|it| [pipe.id(), it.end.shape().id()]));
            self.pipes
                .insert(pipe.id(), (guests.iter().map(Place::of).collect(), out_of_order(&guests).is_none()));
        }
    }

    /// Those that could change when the shapes in some slots move.
    pub fn around(layout: &Layout, slots: &[u32]) -> Self {
        let mut is_near = vec![false; layout.shape_slots() as usize];
        for shape in
            slots.iter().filter_map(|&it| layout.shape_at(it)).filter(|it| it.ends().next().is_some())
        {
            is_near[shape.slot() as usize] = true;
            shape.tied_slots().for_each(|slot| is_near[slot as usize] = true);
        }
        let (mut lineups, near) = (Self::default(), (0..).zip(is_near).filter(|it| it.1));
        near.filter_map(|it| layout.shape_at(it.0)).filter(is_pipe).for_each(|pipe| lineups.add(pipe, 2));
        lineups
    }

    /// Those that an edit could change or add to.
    pub fn before(layout: &Layout, request: &Request) -> Self {
        let (mut moved, mut tied) = (Vec::new(), BTreeMap::new());
        for item in items(request) {
            match item {
                Request::Set { values } => {
                    let numbers = values.iter().filter(|it| matches!(it.1, Value::Number(_)));
                    moved.extend(numbers.filter_map(|it| layout.attribute(&it.0)));
                }
                Request::Define { eq, .. } => {
                    let shapes = crate::shapes_in(layout, eq);
                    tied.extend(shapes.iter().flatten().map(|&it| (it.id(), it)));
                    // A follower that is new gives way, and takes nothing with it.
                    if shapes.first().is_some_and(Option::is_some) {
                        moved.extend(shapes.iter().flatten().flat_map(|it| it.attributes()));
                    }
                }
                _ => {}
            }
        }
        let mut slots =
            Vec::from_iter(layout.all_after(moved.into_iter()).iter().map(|it| it.shape().slot()));
        slots.sort_unstable();
        slots.dedup();
        let mut lineups = Self::around(layout, &slots);
        tied.values().filter(|it| is_pipe(it)).for_each(|&pipe| lineups.add(pipe, 0));
        Self { tied: tied.into_keys().collect(), ..lineups }
    }

    /// The first ranks of the guests that had none, and the ranks that the gesture has changed. `handled` is the one shape
    /// that it was on.
    fn writes(&self, layout: &Layout, handled: Option<Id>) -> [Vec<(String, Value)>; 2] {
        let (mut first, mut changed) = (Vec::new(), Vec::new());
        for (&pipe, (before, was_in_order)) in &self.pipes {
            let arrival = handled.filter(|&it| self.expected.contains(&[pipe, it]));
            let is_settled = before.iter().all(|it| it.rank.is_some() && Some(it.guest.0) != handled)
                && before.is_sorted_by(Place::precedes);
            if is_settled && arrival.is_none() && !self.tied.contains(&pipe) {
                continue;
            }
            let guests = layout.shape_with(pipe).map(ShapePiping::guests).unwrap_or_default();
            let mut now = Vec::from_iter(guests.iter().map(Place::of));
            let is_as_before = |(now_at, then_at): (&Place, &Place)| {
                now_at.guest == then_at.guest
                    && ((now_at.along - now[0].along) - (then_at.along - before[0].along)).abs()
                        <= 2 * ROUNDING
            };
            if now.len() == before.len() && now.iter().zip(before).all(is_as_before) {
                continue;
            }
            let (stored, mut before) =
                (BTreeMap::from_iter(before.iter().map(|it| (it.guest, it.rank))), before.clone());
            fill(&mut before);
            let then = BTreeMap::from_iter(before.iter().map(|it| (it.guest, *it)));
            for (place, guest) in now.iter_mut().zip(&guests) {
                place.rank = match then.get(&place.guest) {
                    Some(then) if !guest.is_stated || place.rank == stored[&place.guest] => then.rank,
                    Some(_) => place.rank,
                    None => place
                        .rank
                        .filter(|_| !self.tied.contains(&place.guest.0) && Some(place.guest.0) != arrival),
                };
            }
            let unchanged = now.clone();
            // A tee and its branch go together.
            let own = Vec::from_iter(before.iter().filter(|it| *was_in_order && Some(it.guest.0) == handled));
            let is_handled = |place: &Place| {
                then.get(&place.guest).is_some_and(|then| own.iter().any(|it| it.is_at(then)))
            };
            if !now.iter().filter(|it| it.rank.is_some()).is_sorted_by(|one, next| one.precedes(next)) {
                now.iter_mut().filter(|it| is_handled(it)).for_each(|it| it.rank = None);
            }
            fill(&mut now);
            for ((guest, was), is) in guests.iter().zip(unchanged).zip(now) {
                first.extend(was.rank.and_then(|rank| ranking(guest, rank)));
                changed.extend(is.rank.filter(|_| is.rank != was.rank).and_then(|rank| ranking(guest, rank)));
            }
        }
        [first, changed]
    }
}

/// The write of a guest's rank, if it has another and can take this.
fn ranking(guest: &Guest, rank: i64) -> Option<(String, Value)> {
    let (shape, field) = (guest.end.shape(), guest.end.rank_field());
    ((guest.rank != Some(rank) || !guest.is_stated) && is_own(shape, field))
        .then(|| (term(shape, field), Value::Number(rank)))
}

impl Editor {
    /// Keeps together the rows that a gesture has made or disturbed, in the open step.
    fn keep_rows(&mut self, host: &mut impl Host, before: &Lineups, handled: Option<Id>) {
        let is_due = |&(&id, rows): &(&Id, &Rows)| {
            let pipe = host.layout().shape_with(id);
            pipe.is_some_and(|pipe| before.tied.contains(&id) || rows.may_differ(pipe, handled))
        };
        let due = Vec::from_iter(before.rows.iter().filter(is_due));
        let pipes = due.iter().filter_map(|it| host.layout().shape_with(*it.0));
        let old = Vec::from_iter(pipes.flat_map(Rows::lacking_seats));
        self.renew_seats(host, &old);
        let writes =
            |&(&pipe, rows): &(&Id, &Rows)| Some(rows.writes(host.layout().shape_with(pipe)?, handled));
        let values = Vec::from_iter(due.iter().filter_map(writes).flatten());
        if !values.is_empty() {
            self.attempt(host, &Request::Set { values });
        }
    }

    /// Writes the ranks that a gesture has made due. Those that it has changed are part of the open step.
    pub(crate) fn keep_order(&mut self, host: &mut impl Host, before: &Lineups, handled: Option<Id>) {
        handled.into_iter().for_each(|it| self.end_doubt(host, it));
        self.keep_rows(host, before, handled);
        let [first, values] = before.writes(host.layout(), handled);
        if !first.is_empty() {
            let first = Request::Set { values: first }.in_gesture(self.history.gesture(Role::Do));
            self.edit_for_good(host, &first);
        }
        if !values.is_empty() {
            self.attempt(host, &Request::Set { values });
        }
    }

    /// Says that the guests of a pipe are meant to be as they stand, or that a fitting is meant to be as it is on its pipe.
    pub(crate) fn accept_order(&mut self, host: &mut impl Host, name: &str) -> bool {
        let Some(shape) = host.layout().shape(name) else { return false };
        let (guests, turn) = (shape.guests(), shape.pipe_ridden().and_then(|pipe| catching_up(shape, pipe)));
        // One that is frozen keeps its rank, and the others are ranked round it.
        let held = |it: &Guest| it.rank.filter(|_| !is_own(it.end.shape(), it.end.rank_field()));
        let ranks = filled_ranks(guests.iter().map(|it| (it.along, held(it))));
        let ranks = guests.iter().zip(ranks).filter_map(|(guest, rank)| ranking(guest, rank));
        // A row is listed, and so accepted, only once its pipe is in order.
        let rows = out_of_order(&guests).is_none().then(|| Rows::default().writes(shape, None));
        let values = Vec::from_iter(ranks.chain(turn).chain(rows.into_iter().flatten()));
        !values.is_empty() && self.commit(host, "Keep order", &Request::Set { values })
    }
}
