//! What is left of each pipe once the fittings in it are taken off.

use std::borrow::Cow;

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Layout, ShapeView};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Plant;
use crate::astray::is_fitting;
use crate::contacts::Contact;
use crate::geometry::ROUNDING;
use crate::joints::Part;
use crate::nearby::Atlas;

/// A shorter gap beside a fitting is no piece. Symbols that touch on a slope leave one.
const SHORTEST_PIECE: i64 = 1000;

/// Which fittings are in which pipes.
pub struct Fittings<'a> {
    plant: Plant<'a>,
    /// By pipe, from its start.
    seats: FxHashMap<u32, Vec<Seat<'a>>>,
}

/// A fitting that is in a pipe, or may be.
pub struct Seat<'a> {
    /// Its id.
    pub name: Cow<'a, str>,
    /// The fitting, unless the layout is of a part that lacks it.
    pub fitting: Option<ShapeView<'a>>,
    /// The stretch that it takes up, unless that cannot be told.
    pub span: Option<[i64; 2]>,
}

/// Some shapes, and the other fittings that come off the pipes among them.
pub fn with_their_fittings<'a>(layout: &'a Layout, mut shapes: Vec<ShapeView<'a>>) -> Vec<ShapeView<'a>> {
    let pipes = Vec::from_iter(shapes.iter().filter(|it| it.kind() == PIPE_KIND).map(ShapeView::slot));
    if !pipes.is_empty() {
        let (all, mut known) =
            (Fittings::of(layout), FxHashSet::from_iter(shapes.iter().map(ShapeView::slot)));
        let seats = pipes.into_iter().flat_map(|pipe| all.bearing_on(pipe)).filter(|it| it.span.is_some());
        shapes.extend(seats.filter_map(|it| it.fitting).filter(|it| known.insert(it.slot())));
    }
    shapes
}

impl Plant<'_> {
    pub(crate) fn is_shortened_by(self, pipe: u32, [start, end]: [i64; 2]) -> bool {
        end > ROUNDING && self.line(pipe).is_some_and(|line| start < line.length() - ROUNDING)
    }
}

/// A stretch of bare pipe.
pub struct Piece<'a> {
    /// In micrometres.
    pub length: i64,
    /// The ids of the fittings before and after it, from the pipe's start.
    pub between: [Option<&'a str>; 2],
}

impl<'a> Fittings<'a> {
    /// Reads a whole layout.
    pub fn of(layout: &'a Layout) -> Self {
        let (plant, atlas) = (Plant::of(layout), Atlas::of(layout));
        let mut seats = FxHashMap::<_, Vec<_>>::default();
        for fitting in layout.shapes().filter(|shape| is_fitting(shape.kind())) {
            let mut seat = |pipe, span| {
                seats.entry(pipe).or_default().push(Seat {
                    name: fitting.name(),
                    fitting: Some(fitting),
                    span,
                });
            };
            if plant.body(fitting.slot()).is_none() {
                plant.tied_to(Part::fitting(fitting.slot())).for_each(|pipe| seat(pipe, None));
            }
            for (pipe, contact) in plant.contacts(&atlas, fitting.slot()) {
                match contact {
                    Contact::Joint(span) => seat(pipe, Some(span)),
                    Contact::Doubt(_) => seat(pipe, None),
                    Contact::Crossing => {}
                }
            }
        }
        seats.values_mut().for_each(|it| it.sort_by_key(|it| (it.span, it.fitting.map(|it| it.id()))));
        Self { plant, seats }
    }

    /// Adds a fitting that the layout lacks, unless the pipe has one of its name.
    pub fn add_lacking(&mut self, pipe: u32, name: &'a str, span: Option<[i64; 2]>) {
        let seats = self.seats.entry(pipe).or_default();
        if seats.iter().all(|it| it.name != name) {
            let place = seats.partition_point(|it| it.span <= span);
            seats.insert(place, Seat { name: name.into(), fitting: None, span });
        }
    }

    /// Those that shorten a pipe, or may.
    pub fn bearing_on(&self, pipe: u32) -> impl Iterator<Item = &Seat<'a>> {
        let seats = self.seats.get(&pipe).into_iter().flatten();
        seats.filter(move |it| it.span.is_none_or(|span| self.plant.is_shortened_by(pipe, span)))
    }

    /// The stretches of a pipe's centre line that no fitting takes up. `None` if its place, or that of one of its fittings,
    /// is an error, or if it cannot be told whether a fitting is in it.
    pub fn pieces(&self, pipe: ShapeView) -> Option<Vec<Piece<'_>>> {
        let length = self.plant.line(pipe.slot())?.length();
        let seats = self.seats.get(&pipe.slot()).into_iter().flatten();
        let spans = seats.map(|it| Some((it.span?.map(|at| at.clamp(0, length)), Some(&*it.name))));
        let (mut pieces, mut reached, mut last) = (Vec::new(), 0, None);
        for span in spans.chain([Some(([length; 2], None))]) {
            let ([start, end], fitting) = span?;
            if start - reached >= if fitting.or(last).is_some() { SHORTEST_PIECE } else { 1 } {
                pieces.push(Piece { length: start - reached, between: [last, fitting] });
            }
            if end >= reached {
                (reached, last) = (end, fitting);
            }
        }
        Some(pieces)
    }
}
