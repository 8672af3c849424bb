//! How the pipes of a whole layout are cut, and which other shapes decide that.

use std::cell::LazyCell;

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Crew, Layout, Reading, ShapeView};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::astray::is_fitting;
use crate::geometry::{ROUNDING, grown};
use crate::nearby::{Atlas, Sort};
use crate::seats::Seat;
use crate::shop::{Cutting, Piece, WIDEST_GASKET};
use crate::spec::{Row, spec_of};
use crate::{Plant, ShapePiping};

/// So many pipes are one job for a thread.
const JOB_LENGTH: usize = 256;
/// Cutting a pipe is that much more work than reading a shape.
const ITEMS_PER_PIPE: usize = 10;

/// Which fittings are in which pipes.
pub struct Fittings<'a> {
    pub(crate) plant: Plant<'a>,
    pub(crate) atlas: Atlas,
    /// By pipe.
    lacking: FxHashMap<u32, Vec<Seat<'a>>>,
}

/// Some shapes, and the others that decide how the pipes among them are cut.
pub fn with_their_fittings<'a>(layout: &'a Layout, shapes: Vec<ShapeView<'a>>) -> Vec<ShapeView<'a>> {
    widened(layout, shapes, 1, |_, _| true)
}

/// The same, and so on for the pipes that this brings in. Freezing all of these keeps every cut among them.
///
/// It brings in no pipe of a freeze that has a recut, so only who asks for all of those can [renew](crate::cuts_to_keep) that.
pub fn with_all_that_cuts<'a>(layout: &'a Layout, shapes: Vec<ShapeView<'a>>) -> Vec<ShapeView<'a>> {
    let mut has_recut = FxHashMap::default();
    widened(layout, shapes, usize::MAX, |all, shape| {
        let is_recut = |it: ShapeView<'a>| {
            it.kind() == PIPE_KIND && all.plant.recut(&all.atlas, it, all.cutting(it).as_ref()).is_some()
        };
        let mut freezes = layout.freezes().filter(|it| shape.kind() == PIPE_KIND && it.has(shape));
        !freezes.any(|it| {
            *has_recut.entry(it.id()).or_insert_with(|| !it.is_renewed() && it.shapes().any(is_recut))
        })
    })
}

fn widened<'a>(
    layout: &'a Layout,
    mut shapes: Vec<ShapeView<'a>>,
    rounds: usize,
    mut takes: impl FnMut(&Fittings<'a>, ShapeView<'a>) -> bool,
) -> Vec<ShapeView<'a>> {
    let (all, mut done) = (LazyCell::new(|| Fittings::of(layout)), 0);
    let mut known = FxHashSet::from_iter(shapes.iter().map(ShapeView::slot));
    for _ in 0..rounds {
        let pipes = Vec::from_iter(shapes[done..].iter().copied().filter(|it| it.kind() == PIPE_KIND));
        if pipes.is_empty() {
            break;
        }
        done = shapes.len();
        let inputs = all.for_each(&pipes, Fittings::inputs_of).into_iter().flatten();
        shapes.extend(inputs.filter(|it| known.insert(it.slot()) && takes(&all, *it)));
    }
    shapes
}

impl<'a> Fittings<'a> {
    /// Reads where all of a layout's piping is.
    pub fn of(layout: &'a Layout) -> Self {
        Self { plant: Plant::searching(layout), atlas: Atlas::of(layout), lacking: FxHashMap::default() }
    }

    /// Adds a shape that the layout lacks. It does not count if the pipe has a fitting of its name.
    pub fn add_lacking(&mut self, pipe: u32, name: &'a str, span: Option<[i64; 2]>) {
        self.lacking.entry(pipe).or_default().push(Seat {
            name: name.into(),
            fitting: None,
            span,
            berths: Vec::new(),
        });
    }

    fn seats(&self, pipe: u32) -> Vec<Seat<'a>> {
        let mut seats = self.plant.seats(&self.atlas, pipe);
        for seat in self.lacking.get(&pipe).into_iter().flatten() {
            let is_here = || {
                let other = self.plant.layout.shape(&seat.name);
                other.is_some_and(|it| {
                    seat.span.is_none() && self.plant.tied_to_pipe(pipe).contains(&it.slot())
                })
            };
            if seats.iter().all(|it| it.name != seat.name) && !is_here() {
                seats.insert(seats.partition_point(|it| it.span <= seat.span), seat.clone());
            }
        }
        seats
    }

    /// Those that shorten a pipe as they are drawn, or may.
    pub fn bearing_on(&self, pipe: u32) -> impl Iterator<Item = Seat<'a>> {
        self.seats(pipe)
            .into_iter()
            .filter(move |it| it.span.is_none_or(|span| self.plant.is_shortened_by(pipe, span)))
    }

    /// The other shapes that decide how a pipe is cut.
    pub fn inputs_of(&self, pipe: ShapeView<'a>) -> Vec<ShapeView<'a>> {
        if let Some(cutting) = spec_of(pipe).and_then(|_| self.cutting(pipe)) {
            return cutting.inputs.into_iter().filter_map(|slot| self.plant.layout.shape_at(slot)).collect();
        }
        let row = self.plant.row_of(pipe.slot(), pipe.slot()).ok().flatten().map(|row| row.shape);
        self.bearing_on(pipe.slot())
            .filter(|it| it.span.is_some())
            .filter_map(|it| it.fitting)
            .chain(row)
            .collect()
    }

    /// The same with the pipes that are welded straight to it, or if it cannot be cut, all the piping that it touches.
    pub fn all_around(&self, pipe: ShapeView<'a>) -> Vec<ShapeView<'a>> {
        let (plant, slot) = (self.plant, pipe.slot());
        let mut slots = self.cutting(pipe).map_or_else(
            || {
                let fittings =
                    self.seats(slot).into_iter().filter_map(|it| it.fitting).chain(self.inputs_of(pipe));
                plant.pipes_tied_to(slot).chain(fittings.map(|it| it.slot())).collect()
            },
            |it| [it.inputs, it.sequels].concat(),
        );
        slots.sort_unstable_by_key(|&it| plant.raw().shape_id(it));
        slots.dedup();
        slots.into_iter().filter_map(|it| plant.layout.shape_at(it)).collect()
    }

    /// All that a pipe or a fitting is tied to or touches, with the rows of the pipes among those. Any other shape has none.
    pub fn neighbours_of(&self, shape: ShapeView<'a>) -> Vec<ShapeView<'a>> {
        let (plant, slot) = (self.plant, shape.slot());
        let Some((sort, area)) = plant.extent(slot) else { return Vec::new() };
        let mut slots = Vec::from_iter(shape.tied_slots());
        slots.extend(match sort {
            Sort::Pipe => Vec::from_iter(
                plant.seats(&self.atlas, slot).iter().filter_map(|it| Some(it.fitting?.slot())),
            ),
            Sort::Fitting => {
                let near = |sort| plant.few_within(&self.atlas, grown(area, WIDEST_GASKET + ROUNDING), sort);
                [Sort::Pipe, Sort::Fitting].map(near).concat()
            }
        });
        let pipes = slots.iter().filter(|&&it| plant.raw().kind(it) == PIPE_KIND);
        slots.extend(Vec::from_iter(pipes.filter_map(|&it| Some(plant.row_of(it, it).ok()??.shape.slot()))));
        slots.sort_by_cached_key(|&it| plant.precedence(it));
        slots.dedup();
        slots.into_iter().filter_map(|it| plant.layout.shape_at(it)).collect()
    }

    /// The row that a flange, a valve or a tee is of, if its pipe has a specification.
    pub fn row_of(&self, fitting: ShapeView<'a>) -> Option<Row<'a>> {
        let plant = self.plant;
        (plant.layout.reads(Reading::Specs) && is_fitting(fitting.kind()) && fitting.kind() != "pump")
            .then_some(())?;
        let berths =
            plant.berths(&self.atlas, fitting.slot()).into_iter().filter_map(|it| Some((it.0, it.1?)));
        let pipe = plant.pipe_sizing(fitting.slot(), &Vec::from_iter(berths))?;
        plant.row_of(pipe, pipe).ok()?
    }

    /// All that lies along a pipe. `None` if that cannot be told, and then the problem list says why.
    pub fn cutting(&self, pipe: ShapeView) -> Option<Cutting<'a>> {
        self.plant.cut(&self.atlas, pipe.slot(), self.seats(pipe.slot())).ok()
    }

    /// The pieces of that.
    pub fn pieces(&self, pipe: ShapeView) -> Option<Vec<Piece<'a>>> {
        Some(self.cutting(pipe)?.pieces().collect())
    }

    /// Asks the same of each of some shapes, in order. Many are shared among threads.
    pub fn for_each<T: Send>(
        &self,
        pipes: &[ShapeView<'a>],
        ask: impl Fn(&Self, ShapeView<'a>) -> T + Sync,
    ) -> Vec<T> {
        let answers = |job: &[ShapeView<'a>]| Vec::from_iter(job.iter().map(|&pipe| ask(self, pipe)));
        Crew::for_items(ITEMS_PER_PIPE * pipes.len())
            .map(pipes.chunks(JOB_LENGTH), answers)
            .into_iter()
            .flatten()
            .collect()
    }
}
