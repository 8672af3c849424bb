//! Keeping fittings that touch together, as a [row](loft_piping::AGAINST).
//!
//! After a gesture, the seats of each row that it has made or changed count from one end, so that any later stretch moves the row
//! whole. A row that no end holds together, such as a flange against a tee on a branch, is carried after what has moved.
//! Only a gesture on a fitting itself takes it out of its row.

use std::collections::BTreeMap;

use loft_layout::{Id, ShapeView, Value};
use loft_piping::{AGAINST, SEAT, ShapePiping, Span};

use crate::facing::{Writes, is_own};
use crate::figure::{Figure, number, term, text};
use crate::seat::{Seat, Track};

type Placed<'a> = (ShapeView<'a>, Span);

fn rows<T>(fittings: &[(T, Span)]) -> impl Iterator<Item = &[(T, Span)]> {
    fittings.chunk_by(|one, next| one.1.touches(next.1))
}

/// A fitting's seat, if a write of that moves it and nothing else.
fn free_seat(fitting: ShapeView) -> Option<(Track, i64)> {
    let seat = Seat::of(fitting).filter(|_| is_own(fitting, SEAT))?;
    Some((Track::of(seat.pipe, seat.formula?), number(fitting, SEAT)))
}

/// All that says where on its pipe a fitting is put, and how much of that it takes up.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Setting {
    seat: Option<i64>,
    sizes: [i64; 2],
}

impl Setting {
    fn of(fitting: ShapeView) -> Self {
        let [w, h] = ["w", "h"].map(|it| number(fitting, it));
        let seat = fitting.attribute(SEAT).filter(|it| it.is_source()).map(|_| number(fitting, SEAT));
        Self { seat, sizes: [w.min(h), w.max(h)] }
    }

    /// To be given a first seat is not to be moved.
    fn is_kept_by(self, fitting: ShapeView) -> bool {
        let now = Self::of(fitting);
        self.sizes == now.sizes && (self.seat.is_none() || self.seat == now.seat)
    }
}

/// The fittings of a pipe before a gesture.
#[derive(Default)]
pub struct Rows {
    fittings: Vec<((Id, Setting), Span)>,
    length: i64,
}

fn length_of(pipe: ShapeView) -> i64 {
    Figure::of(pipe.layout(), pipe).line().length()
}

/// Whether a row is to count from its pipe's end. It does as those of its fittings that `lead` do, or else as is nearer.
fn counts_from_end(pipe: ShapeView, row: &[Placed], leads: impl Fn(ShapeView) -> bool) -> bool {
    let (length, [first, last]) = (length_of(pipe), [row[0].1.0, row[row.len() - 1].1.0]);
    let seated = row.iter().map(|it| it.0).filter(|&it| Seat::of(it).is_some_and(|it| it.formula.is_some()));
    let agreed = |leads: &dyn Fn(ShapeView) -> bool| {
        let mut ends = seated.clone().filter(|&it| leads(it)).map(|it| number(it, SEAT) < 0);
        ends.next().filter(|&first| ends.all(|it| it == first))
    };
    let is_frozen = |it: ShapeView| it.is_frozen();
    // No seat that counts from the end puts a middle right on it.
    last[0].midpoint(last[1]) < length
        && agreed(&is_frozen).or_else(|| agreed(&leads)).unwrap_or(first[0] + last[1] > length)
}

/// The fittings in a fitting's row, and whether they are to count from their pipe's end, if it touches any.
pub fn row_of(seat: &Seat) -> Option<(Vec<Id>, bool)> {
    let fittings = seat.pipe.fittings_along();
    let row =
        rows(&fittings).find(|row| row.len() > 1 && row.iter().any(|it| it.0.id() == seat.fitting.id()))?;
    Some((row.iter().map(|it| it.0.id()).collect(), counts_from_end(seat.pipe, row, |_| true)))
}

impl Rows {
    pub fn of(pipe: ShapeView) -> Self {
        let fittings = pipe.fittings_along().into_iter().map(|(it, span)| ((it.id(), Setting::of(it)), span));
        Self { fittings: fittings.collect(), length: length_of(pipe) }
    }

    /// Whether two of its fittings may have met or parted since.
    pub fn may_differ(&self, pipe: ShapeView, handled: Option<Id>) -> bool {
        let is_kept = |&((id, setting), _): &((Id, Setting), Span)| {
            Some(id) != handled
                && pipe
                    .layout()
                    .shape_with(id)
                    .is_some_and(|it| setting.seat.is_some() && setting.is_kept_by(it))
        };
        let is_moved = |(now, then): (&Placed, &(_, Span))| now.1.0 != then.1.0;
        let growth = length_of(pipe) - self.length;
        // Seats come no nearer to each other than their pipe has shrunk.
        let stay_clear = |[(_, Span([from, to])), (_, next)]: &[(_, Span); 2]| {
            Span([*from, to - growth.min(0)]).is_clear_of(*next)
        };
        let is_calm = growth == 0 || self.fittings.array_windows().all(stay_clear);
        self.fittings.len() > 1
            && !(is_calm && self.fittings.iter().all(is_kept))
            && pipe.fittings_along().iter().zip(&self.fittings).any(is_moved)
    }

    /// The fittings with no seat that touch one which has.
    pub fn lacking_seats(pipe: ShapeView) -> Vec<Id> {
        let formula = |it: &Placed| Seat::of(it.0).map(|it| it.formula.is_some());
        let fittings = pipe.fittings_along();
        let mixed = rows(&fittings).filter(|row| row.iter().any(|it| formula(it) == Some(true)));
        mixed.flatten().filter(|it| formula(it) == Some(false)).map(|it| it.0.id()).collect()
    }

    /// The writes that keep a pipe's rows together. `handled` is the one shape that the gesture was on.
    pub fn writes(&self, pipe: ShapeView, handled: Option<Id>) -> Writes {
        let (found, mut writes) = (pipe.fittings_along(), Writes::new());
        let found = BTreeMap::from_iter(found.into_iter().map(|it| (it.0.id(), it)));
        let is_left_alone = |&&((id, setting), _): &&((Id, Setting), Span)| {
            Some(id) != handled && found.get(&id).is_some_and(|it| setting.is_kept_by(it.0))
        };
        let left = Vec::from_iter(self.fittings.iter().filter(is_left_alone).map(|it| (it.0.0, it.1)));
        // By fitting that the gesture has left alone: how far it is to be carried, and what it touched.
        let mut carried = BTreeMap::new();
        for row in rows(&left) {
            let travel = |(id, then): &(Id, Span)| found[id].1.0[0] - then.0[0];
            let leader = row.iter().find(|it| free_seat(found[&it.0].0).is_none()).unwrap_or(&row[0]);
            for (at, fitting) in row.iter().enumerate() {
                let lag = travel(leader) - travel(fitting);
                let lag = if lag.abs() > loft_piping::ROUNDING && free_seat(found[&fitting.0].0).is_some() {
                    lag
                } else {
                    0
                };
                carried.insert(fitting.0, (lag, at.checked_sub(1).map(|it| found[&row[it].0].0)));
            }
        }
        let lag = |fitting: ShapeView| carried.get(&fitting.id()).map_or(0, |it| it.0);
        let mut now =
            Vec::from_iter(found.values().map(|&(it, span)| (it, Span(span.0.map(|at| at + lag(it))))));
        now.sort_by_key(|it| it.1.0);
        let is_settled = |fitting: ShapeView| carried.contains_key(&fitting.id());
        let by_name = BTreeMap::from_iter(now.iter().map(|it| (it.0.name(), *it)));
        for row in rows(&now) {
            let is_from_end = counts_from_end(pipe, row, is_settled);
            for (at, &(fitting, span)) in row.iter().enumerate() {
                if let Some((track, seat)) = free_seat(fitting).filter(|_| row.len() > 1) {
                    let due =
                        track.seat_from(track.along(fitting) + track.measure(lag(fitting)), is_from_end);
                    writes.extend((due != seat).then(|| (term(fitting, SEAT), Value::Number(due))));
                }
                // Two that were parted by something else stay listed.
                let named = by_name.get(text(fitting, AGAINST));
                let stands =
                    named.filter(|it| is_settled(fitting) && is_settled(it.0) && !it.1.touches(span));
                let before = stands.map(|it| it.0).or(at.checked_sub(1).map(|it| row[it].0));
                let before = before.or(carried.get(&fitting.id()).and_then(|it| it.1));
                // One whose neighbour has been deleted goes on naming that, which may come back.
                if before.is_some() || named.is_some() || !is_settled(fitting) {
                    writes.extend(naming(fitting, before));
                }
            }
        }
        writes
    }
}

/// The write that says what a fitting is against, if that is news and it can take it.
fn naming(fitting: ShapeView, other: Option<ShapeView>) -> Option<(String, Value)> {
    let name = other.map(|it| it.name().into_owned());
    let is_text = fitting.attribute(AGAINST).is_none_or(|it| it.field().is_text());
    (text(fitting, AGAINST) != name.as_deref().unwrap_or("") && is_text && is_own(fitting, AGAINST))
        .then(|| (term(fitting, AGAINST), name.map_or(Value::Absent, Value::Text)))
}
