//! The problem list: all that is wrong with a layout although its active constraints hold. Most of it is about piping.
//!
//! It is a function of the solved state, and is worked out when it is asked for, so it costs edits nothing.

mod astray;
mod contacts;
mod cuts;
mod ends;
mod flow;
mod geometry;
mod heights;
mod joints;
mod list;
mod memo;
mod nearby;
mod order;
mod overlaps;
mod piles;
mod problem;
mod reach;
pub mod relations;
mod reversal;
mod rows;
mod runs;
mod seats;
mod shop;
mod space;
pub mod spec;
mod tags;
mod tree;
mod twins;
mod upgrade;
mod values;

use std::borrow::Cow;

pub use self::tags::is_a_grade;
use loft_layout::raw::Raw;
use loft_layout::{Layout, ShapeView, Value, split_attribute};
pub use loft_layout::{OFFSETS, TURNED_ROUND};
use loft_solver::Solver;

pub use self::cuts::{Fittings, with_all_that_cuts, with_their_fittings};
pub use self::ends::EndView;
pub use self::flow::{BENT_VALVES, FACING, FACINGS, VALVE_TYPE, flows_upwards};
pub use self::geometry::{Area, Line, Point, ROUNDING};
pub use self::heights::HEIGHTS;
pub use self::list::problem_part_of;
use self::nearby::Atlas;
pub use self::nearby::{Nearby, Sort};
pub use self::order::{Guest, filled_ranks, out_of_order};
pub use self::problem::{CheckPiping, Problem, ProblemKind, Remedy};
pub use self::reversal::MIRRORED;
pub use self::rows::{AGAINST, Span};
pub use self::seats::Seat;
pub use self::shop::{
    Component, Cutting, Derived, FIELD_WELDS, Form, Item, Piece, Port, Spool, Stretch, Weld, Works,
    cuts_to_adopt, cuts_to_keep, freeze_lacking_cuts,
};
pub use self::space::{DEGREE, Run, Spot};
pub use self::tags::TAGS;
pub use self::upgrade::UPGRADE_REASON;

/// The texts that say why a pipe's start, a pipe's end or a fitting is meant to be joined to nothing.
pub const DECLARATIONS: [&str; 3] = ["start_open", "end_open", "sits_open"];

/// The texts that name what a pipe's start, a pipe's end and a fitting were put on.
pub const MOUNTS: [&str; 3] = ["start_on", "end_on", "sits_on"];

/// The numbers that say in what order a pipe's start, a pipe's end and a fitting come among the [guests](Guest) of a pipe.
pub const RANKS: [&str; 3] = ["start_rank", "end_rank", "sits_rank"];

/// How far a fitting's middle is from the start of its pipe, or if it is negative, from the end.
pub const SEAT: &str = "sits_at";

/// A solved layout, read as pipes and fittings.
#[derive(Clone, Copy)]
struct Plant<'a> {
    layout: &'a Layout,
    /// What its answers are [remembered](memo) under, unless that is 0.
    stamp: u64,
    /// Whether it goes by the rules of 0.6.0, as a release of that time does.
    is_as_in_0_6_0: bool,
}

impl<'a> Plant<'a> {
    fn of(layout: &'a Layout) -> Self {
        Self { layout, stamp: 0, is_as_in_0_6_0: layout.is_as_in_0_6_0() }
    }

    fn raw(self) -> Raw<'a> {
        self.layout.raw()
    }

    fn solver(self) -> &'a Solver {
        self.raw().solver()
    }
}

/// What piping adds to a solved layout.
pub trait LayoutPiping {
    /// Every problem, by kind and then oldest first, which is the same order on every copy.
    fn problems(&self) -> Vec<Problem>;

    /// Some of those, in the same order: at least all that name a shape in one of some slots or a fitting that is joined to it,
    /// and the breaches of its freezes.
    fn problems_around(&self, slots: &[u32]) -> Vec<Problem>;

    /// The whole list, unless a problem `is_sought`. Then it stops soon, and gives some that include such a one.
    fn problems_until(&self, is_sought: impl Fn(&Problem) -> bool + Sync) -> Vec<Problem>;

    /// How many parts the search for problems has, for a caller that must not be held up by all of it.
    fn problem_parts(&self) -> usize;

    /// The problems that one part finds. A problem stays in its part, and a stable sort of all the parts' by
    /// [`Problem::order`] gives the list.
    fn problems_in(&self, index: &dyn Nearby, part: usize) -> Vec<Problem>;

    /// Every [tag](ShapePiping::tag), in no set order.
    fn tags(&self) -> impl Iterator<Item = Cow<'_, str>>;

    /// The end that a declaration's full name belongs to.
    fn end_declared_by(&self, attribute: &str) -> Option<EndView<'_>>;
}

impl LayoutPiping for Layout {
    fn problems(&self) -> Vec<Problem> {
        Plant::searching(self).problems(&Atlas::of(self), |_| true)
    }

    fn problems_around(&self, slots: &[u32]) -> Vec<Problem> {
        // So many would have most of the layout within reach.
        if slots.len() > self.shape_count() / 4 {
            return self.problems();
        }
        let index = Plant::of(self).all_surroundings();
        let is_wanted = Plant::of(self).within_reach_of(&index, slots);
        Plant::searching(self).problems(&index, |slot| is_wanted.as_ref().is_none_or(|it| it[slot as usize]))
    }

    fn problems_until(&self, is_sought: impl Fn(&Problem) -> bool + Sync) -> Vec<Problem> {
        Plant::searching(self).problems_until(&Atlas::of(self), |_| true, is_sought)
    }

    fn problem_parts(&self) -> usize {
        problem_part_of(self.shape_slots()) + 1
    }

    fn problems_in(&self, index: &dyn Nearby, part: usize) -> Vec<Problem> {
        Plant::searching(self).problems_in(index, part, |_| true)
    }

    fn tags(&self) -> impl Iterator<Item = Cow<'_, str>> {
        Plant::of(self).tagged().into_keys()
    }

    fn end_declared_by(&self, attribute: &str) -> Option<EndView<'_>> {
        let (shape, field) = split_attribute(attribute).ok()?;
        self.shape(&shape)?.ends().find(|end| end.declaration() == field)
    }
}

/// What piping adds to a shape.
pub trait ShapePiping<'a> {
    /// The problems that it is the first shape of, but for checks and constraints: its error values, negative sizes
    /// and loose ends, whether it is off its pipe, and what it lies over.
    fn problems(self, index: &dyn Nearby) -> Vec<Problem>;

    /// The tag of a pump, a tank, an exchanger or a valve: its `tag`, or else a label such as `P-101A` that is not its part number.
    fn tag(self) -> Option<Cow<'a, str>>;

    /// Whether the pipes that a fitting is joined to say that it is in an upright line, if they say either.
    fn is_flow_upright(&self) -> Option<bool>;

    /// The way of the flow through a valve or a flange, or along the run of a tee, as a place in [`FACINGS`]. It is
    /// guessed if none is stated.
    fn facing(&self) -> Option<usize>;

    /// The place in [`FACINGS`] of its own attribute.
    fn stated_facing(&self) -> Option<usize>;

    /// Whether it is a flange, or a valve whose pipes are in one line.
    fn is_straight(&self) -> bool;

    /// The type of a valve, in small letters, if it has one.
    fn valve_type(&self) -> Option<String>;

    /// A pipe's start and end, or a fitting itself.
    fn ends(self) -> impl Iterator<Item = EndView<'a>>;

    /// The slots of the shapes that its ends are tied to, wherever those are. One may come more than once.
    fn tied_slots(self) -> impl Iterator<Item = u32>;

    /// The fittings and branches along a pipe, from its start on.
    fn guests(self) -> Vec<Guest<'a>>;

    /// The same with those that are [expected](Guest::is_expected).
    fn guests_to_rank(self) -> Vec<Guest<'a>>;

    /// The fittings among those, each with the stretch that it takes up.
    fn fittings_along(self) -> Vec<(ShapeView<'a>, Span)>;

    /// The pairs of those that touch and count from different ends, where the later does not name the earlier.
    fn straddlers(self) -> Vec<[ShapeView<'a>; 2]>;

    /// A pipe's centre line in space, unless one of its numbers is an error.
    fn run(&self) -> Option<Run>;

    /// The height of any other shape, if it has one: its own, or that of a fitting's pipes.
    fn height(&self) -> Option<i64>;

    /// All that lies along a pipe, if that can be told.
    fn cutting(self, index: &dyn Nearby) -> Option<Cutting<'a>>;

    /// Whether it is placed by both ends of a pipe, and so holds neither.
    fn rides_on(self, pipe: ShapeView) -> bool;

    /// The pipe that a fitting [rides on](Self::rides_on).
    fn pipe_ridden(self) -> Option<ShapeView<'a>>;

    /// The writes that mirror a fitting from before 0.6.0, if its pipe was turned round without it.
    fn turning_with_its_pipe(&self) -> Vec<(String, Value)>;

    /// The write that has such a fitting listed as having missed a turn, unless it is.
    fn renewed_doubt(&self) -> Option<(String, Value)>;

    /// Whether such a fitting, which a piece has brought back, may be at the wrong end whatever the count of turns says.
    fn is_in_doubt(&self, piece: &loft_layout::Piece) -> bool;

    /// The writes that leave it as it was and listed if so, and otherwise turn it with its pipe.
    fn writes_on_return(&self, piece: &loft_layout::Piece) -> Vec<(String, Value)> {
        if self.is_in_doubt(piece) {
            Vec::from_iter(self.renewed_doubt())
        } else {
            self.turning_with_its_pipe()
        }
    }

    /// Whether it is a fitting that differs from its mirror image, as a check valve does.
    fn is_one_way(&self) -> bool;

    /// Whether a pipe would pass over or under this fitting or pipe at a point, by their decks or heights, and is not joined to it.
    fn is_clear_of(&self, pipe: ShapeView, at: [i64; 2]) -> bool;
}

impl<'a> ShapePiping<'a> for ShapeView<'a> {
    fn tag(self) -> Option<Cow<'a, str>> {
        tags::tag_of(self)
    }

    fn is_flow_upright(&self) -> Option<bool> {
        let plant = Plant::of(self.layout());
        plant.flow_by_pipes(self.slot(), &plant.pipes_of(self.slot())).map(|axis| axis == 1)
    }

    fn facing(&self) -> Option<usize> {
        let plant = Plant::of(self.layout());
        astray::is_fitting(self.kind()).then(|| plant.facing(self.slot(), &plant.pipes_of(self.slot())))?
    }

    fn stated_facing(&self) -> Option<usize> {
        Plant::of(self.layout()).stated_facing(self.slot())
    }

    fn is_straight(&self) -> bool {
        Plant::of(self.layout()).is_straight(self.slot())
    }

    fn valve_type(&self) -> Option<String> {
        let given = self.kind().ends_with("valve").then(|| self.attribute(VALVE_TYPE)?.text())??;
        Some(loft_layout::name_key(given.trim())).filter(|it| !it.is_empty())
    }

    fn problems(self, index: &dyn Nearby) -> Vec<Problem> {
        let mut found = Vec::new();
        Plant::of(self.layout()).find_problems_of(index, self.slot(), &mut found);
        found
    }

    fn ends(self) -> impl Iterator<Item = EndView<'a>> {
        let plant = Plant::of(self.layout());
        plant.parts_of(self.slot()).map(move |part| EndView { plant, part })
    }

    fn tied_slots(self) -> impl Iterator<Item = u32> {
        let plant = Plant::of(self.layout());
        plant.parts_of(self.slot()).flat_map(move |part| plant.tied_to(part))
    }

    fn guests(self) -> Vec<Guest<'a>> {
        Plant::of(self.layout()).guests(self.slot(), order::Wanted::All)
    }

    fn guests_to_rank(self) -> Vec<Guest<'a>> {
        Plant::of(self.layout()).guests(self.slot(), order::Wanted::AlsoExpected)
    }

    fn fittings_along(self) -> Vec<(ShapeView<'a>, Span)> {
        Plant::of(self.layout()).fittings_along(self.slot())
    }

    fn straddlers(self) -> Vec<[ShapeView<'a>; 2]> {
        Plant::of(self.layout()).straddlers(self.slot())
    }

    fn run(&self) -> Option<Run> {
        Plant::of(self.layout()).run(self.slot())
    }

    fn height(&self) -> Option<i64> {
        let plant = Plant::of(self.layout());
        let pipes = if astray::is_fitting(self.kind()) { plant.pipes_of(self.slot()) } else { Vec::new() };
        plant.height_of(self.slot(), &pipes)
    }

    fn cutting(self, index: &dyn Nearby) -> Option<Cutting<'a>> {
        let plant = Plant::of(self.layout());
        plant.cut(index, self.slot(), plant.seats(index, self.slot())).ok()
    }

    fn rides_on(self, pipe: ShapeView) -> bool {
        Plant::of(self.layout()).rides(self.slot(), pipe.slot())
    }

    fn pipe_ridden(self) -> Option<ShapeView<'a>> {
        self.layout().shape_at(Plant::of(self.layout()).pipe_ridden(self.slot())?)
    }

    fn turning_with_its_pipe(&self) -> Vec<(String, Value)> {
        Plant::of(self.layout()).missed_writes(self.slot()).unwrap_or_default()
    }

    fn renewed_doubt(&self) -> Option<(String, Value)> {
        Plant::of(self.layout()).renewed_doubt(self.slot())
    }

    fn is_in_doubt(&self, piece: &loft_layout::Piece) -> bool {
        let is_other = |way: &_| piece.way_of_its_pipe() != Some(*way);
        let has_ends =
            |way: loft_layout::Way| Plant::of(self.layout()).tells_ends_apart(self.slot(), way.axis);
        piece.had_missed_a_turn() || self.way_of_its_pipe().filter(is_other).is_some_and(has_ends)
    }

    fn is_one_way(&self) -> bool {
        Plant::of(self.layout()).is_one_way(self.slot())
    }

    fn is_clear_of(&self, pipe: ShapeView, at: [i64; 2]) -> bool {
        let (plant, own, pipe) = (Plant::of(self.layout()), self.slot(), pipe.slot());
        if self.kind() == loft_layout::raw::PIPE_KIND {
            let is_joined = |one, other| plant.parts_of(one).any(|end| plant.is_joined_to(end, other));
            let reach = plant.radius(own).max(plant.radius(pipe));
            return (plant.decks_differ(own, pipe) || plant.are_stacked([own, pipe], at, reach))
                && !(is_joined(own, pipe) || is_joined(pipe, own));
        }
        let tied = plant.pipes_of(own);
        let passes = || plant.height_of(own, &tied).is_some_and(|z| plant.passes_clear_of(pipe, at, z));
        !tied.contains(&pipe)
            && (plant.is_on_another_deck(pipe, own, &tied) || plant.has_heights() && passes())
    }
}
