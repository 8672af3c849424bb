//! The constraints that keep a page's groups together, and its pipes attached, joined and square.
//!
//! Each tie states the gap that there is, so none moves anything. Each two-way tie joins two groups of positions
//! that were apart, and nothing is tied to a rider, so none makes a cycle or a conflict. A tie that is left out for
//! being within one group holds anyway, since a group is rigid.

use std::ops::Range;

use loft_layout::{MAX_LENGTH, Value};
use petgraph::unionfind::UnionFind;

use super::document::Page;
use super::kinds::shape_name;
use super::piece::Piece;
use super::place::{Place, Placed, name, nearest};
use super::touch::Touchable;
use crate::Report;

/// A piece, and one of its attributes or a shorthand.
pub type Term = (usize, &'static str);

pub enum Tie {
    /// The first is the second plus a gap, and either may be adjusted.
    Equal(Term, Term, i64),
    /// A label keeps its offset from the middle of a pipe, on one axis.
    Ride { rider: usize, pipe: usize, axis: usize },
}

impl Tie {
    /// The piece that follows.
    pub fn follower(&self) -> usize {
        let (Tie::Equal((piece, _), ..) | Tie::Ride { rider: piece, .. }) = self;
        *piece
    }
}

/// By end, then axis.
pub const ENDS: [[&str; 2]; 2] = [["x1", "y1"], ["x2", "y2"]];
/// By axis: the low side, the middle and the high side.
pub const SIDES: [[&str; 3]; 2] = [["x", "cx", "right"], ["y", "cy", "bottom"]];
pub const OFFSETS: [&str; 2] = ["dx", "dy"];

/// A piece's position: the one that a box has, or one of a pipe's two.
#[derive(Clone, Copy)]
pub struct Spot {
    pub piece: usize,
    pub end: usize,
}

struct Tier<'a> {
    pieces: &'a mut [Piece],
    groups: UnionFind<usize>,
    is_rider: Vec<bool>,
    ties: Vec<Tie>,
}

/// `ranges` gives the pieces of each placed cell, and `unit` the length of one of draw.io's units.
pub fn ties(
    page: &Page,
    placed: &[Placed],
    ranges: &[Range<usize>],
    pieces: &mut [Piece],
    unit: f64,
    report: &mut Report,
) -> Vec<Tie> {
    let touchable = Touchable::new(page, placed, ranges, pieces, unit);
    let (groups, is_rider) = (UnionFind::new(pieces.len() * 4), vec![false; pieces.len()]);
    let mut tier = Tier { pieces, groups, is_rider, ties: Vec::new() };
    // What is in a container, such as a swimlane, moves on its own. What is in a group or on a shape does not.
    let is_rigid = |it: &Placed| {
        let style = &page.cells[it.cell].style;
        let is_container = shape_name(style) == "swimlane" || style.is("container", "1");
        let lays_out = shape_name(style) == "group" || style.get("childLayout").is_some();
        matches!(it.place, Place::Body(_)) && (!is_container || lays_out && !style.is("horizontal", "0"))
    };
    let rigid: Vec<bool> = placed.iter().map(is_rigid).collect();
    let group_of = |it: &Placed| it.parent.filter(|&parent| rigid[parent]).map(|parent| ranges[parent].start);
    let piece_of = |cell: usize, point: [i64; 2]| match &placed[cell].place {
        Place::Holder => None,
        Place::Body(_) => Some(ranges[cell].start),
        Place::Run(points) => Some(ranges[cell].start + nearest(points, point.map(|at| at as f64 / unit)).0),
    };

    let all = || placed.iter().zip(ranges);
    for (it, range) in all().filter(|(it, _)| matches!(it.place, Place::Body(_))) {
        match (group_of(it), it.parent.map(|parent| (parent, &placed[parent].place))) {
            (Some(group), _) => tier.hold(Spot { piece: range.start, end: 0 }, group),
            (_, Some((edge, Place::Run(_)))) => {
                let pipe = piece_of(edge, tier.pieces[range.start].ends[0]).expect("a run has pipes");
                tier.ride(range.start, pipe);
            }
            (_, Some((_, Place::Body(_)))) => {
                report.note(
                    "shapes in containers, which do not move with them",
                    name(page, &page.cells[it.cell]),
                );
            }
            _ => {}
        }
    }
    let runs = || all().filter(|(it, _)| matches!(it.place, Place::Run(_)));
    for (it, run) in runs() {
        for piece in run.clone().skip(1) {
            (0..2).for_each(|axis| tier.tie(Spot { piece, end: 0 }, Spot { piece: piece - 1, end: 1 }, axis));
        }
        for (end, piece) in [run.start, run.end - 1].into_iter().enumerate() {
            let point = tier.pieces[piece].ends[end];
            let attached = it.terminals[end].and_then(|terminal| piece_of(terminal, point));
            let touched = || touchable.at(Spot { piece, end }, run, tier.pieces);
            let mut holders = attached.map_or_else(touched, |it| vec![it]);
            // People connect a branch to an invisible box, which stands for a place on another pipe.
            let is_unseen =
                |it: &usize| tier.pieces[*it].kind == "text" && tier.pieces[*it].text("label").is_empty();
            if attached.filter(is_unseen).is_some() && !tier.pieces[piece].is_own {
                holders.extend(touched());
            }
            holders.retain(|&holder| !tier.is_rider[holder]);
            if holders.is_empty() {
                report.note("pipe ends that touch nothing, and stay free", name(page, &page.cells[it.cell]));
            }
            holders.into_iter().for_each(|holder| tier.hold(Spot { piece, end }, holder));
        }
    }
    for piece in runs().flat_map(|(_, run)| run.clone()) {
        let [from, to] = tier.pieces[piece].ends;
        for axis in (0..2).filter(|&axis| from[axis] == to[axis]) {
            tier.tie(Spot { piece, end: 1 }, Spot { piece, end: 0 }, axis);
        }
    }
    for it in overlaid(runs().map(|(it, run)| (it, &tier.pieces[run.clone()]))) {
        report.note(
            "edges that run on top of another, and may come apart from it",
            name(page, &page.cells[it.cell]),
        );
    }
    // Whatever of an edge in a group is still free, such as its bends, moves with the group.
    for (run, group) in runs().filter_map(|(it, run)| Some((run, group_of(it)?))) {
        run.clone().for_each(|piece| (0..2).for_each(|end| tier.hold(Spot { piece, end }, group)));
    }
    tier.ties
}

/// The edges with a level or upright pipe that shares a stretch with another's.
fn overlaid<'a, 'b>(runs: impl Iterator<Item = (&'a Placed, &'b [Piece])>) -> Vec<&'a Placed> {
    let mut stretches = Vec::new();
    for (it, area) in runs.flat_map(|(it, pipes)| pipes.iter().map(move |pipe| (it, pipe.area()))) {
        let along = (0..2).find(|&axis| area.size()[axis] > 0 && area.size()[1 - axis] == 0);
        stretches
            .extend(along.map(|axis| ((axis, area.min[1 - axis]), [area.min[axis], area.max[axis]], it)));
    }
    stretches.sort_by_key(|&(line, span, _)| (line, span));
    let overlaid = stretches.array_windows().filter(|[(line, span, it), (next_line, next_span, next)]| {
        line == next_line && next_span[0] < span[1] && it.cell != next.cell
    });
    overlaid.map(|[_, (.., next)]| *next).collect()
}

impl Tier<'_> {
    /// Ties a position to a shape, or to the nearer end of a pipe.
    fn hold(&mut self, spot: Spot, holder: usize) {
        let (at, Piece { kind, ends, .. }) = (self.pieces[spot.piece].ends[spot.end], &self.pieces[holder]);
        let [start, finish] = ends.map(|end| (end[0] - at[0]).abs() + (end[1] - at[1]).abs());
        let holder = Spot { piece: holder, end: usize::from(kind == "pipe" && finish < start) };
        (0..2).for_each(|axis| self.tie(spot, holder, axis));
    }

    fn tie(&mut self, follower: Spot, leader: Spot, axis: usize) {
        let at = self.pieces[follower.piece].ends[follower.end][axis];
        let is_pipe = |spot: Spot| self.pieces[spot.piece].kind == "pipe";
        let field = if is_pipe(follower) { ENDS[follower.end][axis] } else { SIDES[axis][0] };
        let [low, high] = self.pieces[leader.piece].ends.map(|end| end[axis]);
        let (leading, from) = match () {
            _ if is_pipe(leader) => (ENDS[leader.end][axis], [low, high][leader.end]),
            _ if !is_pipe(follower) => (SIDES[axis][0], low),
            // The nearest side, so that the end stays on the shape when that is resized. A middle must be exact.
            _ => {
                let middle = ((high - low) % 2 == 0).then_some((low + high) / 2);
                let sides = SIDES[axis].into_iter().zip([Some(low), middle, Some(high)]);
                let sides = sides.filter_map(|(side, from)| Some((side, from?)));
                sides.min_by_key(|(_, from)| (at - from).abs()).expect("a box has sides")
            }
        };
        let [a, b] = [follower, leader].map(|spot| spot.piece * 4 + spot.end * 2 + axis);
        if !self.is_rider[leader.piece] && (at - from).abs() <= MAX_LENGTH && self.groups.union(a, b) {
            self.ties.push(Tie::Equal((follower.piece, field), (leader.piece, leading), at - from));
        }
    }

    fn ride(&mut self, rider: usize, pipe: usize) {
        self.is_rider[rider] = true;
        for (axis, name) in OFFSETS.into_iter().enumerate() {
            let [start, finish] = self.pieces[pipe].ends.map(|end| end[axis]);
            // Half a micrometre is rounded up, as the layout rounds it.
            let offset = self.pieces[rider].ends[0][axis] - ((start + finish + 1) >> 1);
            let label = &mut self.pieces[rider];
            label.values.retain(|(known, _)| known != name);
            if offset.abs() <= MAX_LENGTH {
                label.values.push((name.into(), Value::Number(offset)));
                self.ties.push(Tie::Ride { rider, pipe, axis });
            }
        }
    }
}
