//! Branches that no longer reach the pipe that they start along.
//!
//! A branch is tied to its pipe sideways only, so every constraint still holds when the pipe is shortened past it.
//! Reading constraints is too slow for every pipe in view, so geometry first picks the few that could be hanging.

use loft_layout::{AttributeView, ConstraintView, Layout, ShapeView};
use serde::Serialize;

use crate::Editor;
use crate::figure::{Figure, Symbol, end_field};
use crate::geometry::Point;
use crate::gesture::is_loose;

/// The most pipes whose constraints are read in a frame, and the most that are read of each.
const MOST_SUSPECTS: usize = 250;
const MOST_CONSTRAINTS: usize = 100;

#[derive(Clone, PartialEq, Serialize)]
pub struct Hanging {
    pub branch: String,
    pub pipe: String,
    /// The branch's end, and the pipe's end that is nearest to it.
    at: Point,
    nearest: Point,
}

impl Hanging {
    /// The hanging ends of a pipe, and of its branches.
    pub fn around(layout: &Layout, shape: ShapeView) -> Vec<Self> {
        if Symbol::of(shape.kind()) != Symbol::Pipe {
            return Vec::new();
        }
        shape.constraints().take(MOST_CONSTRAINTS).filter_map(|tie| Self::of(layout, &tie)).collect()
    }

    fn of(layout: &Layout, tie: &ConstraintView) -> Option<Self> {
        let mut terms = tie.terms();
        let (Some(a), Some(b), None) = (terms.next(), terms.next(), terms.next()) else { return None };
        let is_end = |term: AttributeView| matches!(term.field().name(), "x1" | "y1" | "x2" | "y2");
        if !is_end(a) || !is_end(b) || a.shape().slot() == b.shape().slot() {
            return None;
        }
        let [a, b] = [a, b].map(|term| (term, Figure::of(layout, term.shape())));
        Self::between(a, b).or_else(|| Self::between(b, a))
    }

    fn between(
        (end, branch): (AttributeView, Figure),
        (side, pipe): (AttributeView, Figure),
    ) -> Option<Self> {
        let along = pipe.heading().filter(|_| [branch.symbol, pipe.symbol] == [Symbol::Pipe; 2])?;
        let which_end = |term: AttributeView| {
            [false, true].into_iter().find(|&it| term.field().name() == end_field(along.other(), it))
        };
        let (is_last, _) = (which_end(end)?, which_end(side)?);
        let at = if is_last { branch.to } else { branch.from };
        let nearest = pipe.bounds().nearest(at);
        let hangs = branch.heading() == Some(along.other())
            && nearest[along.other()] == at[along.other()]
            && nearest != at
            && is_loose(end.shape(), [end_field(along, is_last); 2]);
        hangs.then(|| Self {
            branch: end.shape().name().into(),
            pipe: side.shape().name().into(),
            at,
            nearest,
        })
    }
}

/// The slots of the pipes with an end that is in line with a pipe across them, but on none.
fn suspects(shown: &[(u32, Figure)]) -> impl Iterator<Item = u32> {
    let pipes = shown.iter().filter(|(_, figure)| figure.symbol == Symbol::Pipe);
    let pipes = pipes.filter_map(|(slot, figure)| Some((*slot, figure, figure.heading()?)));
    let mut lines: Vec<_> = pipes
        .clone()
        .map(|(_, figure, axis)| ((axis as u8, figure.from[axis.other()]), figure.bounds()))
        .collect();
    lines.sort_unstable_by_key(|(line, _)| *line);
    pipes.filter_map(move |(slot, figure, axis)| {
        let could_hang = |end: Point| {
            let line = (axis.other() as u8, end[axis]);
            let rest = &lines[lines.partition_point(|it| it.0 < line)..];
            let across = &rest[..rest.partition_point(|it| it.0 == line)];
            !across.is_empty() && across.iter().all(|(_, bounds)| bounds.nearest(end) != end)
        };
        (could_hang(figure.from) || could_hang(figure.to)).then_some(slot)
    })
}

impl Editor {
    /// Finds the hanging ends among the shapes that are being drawn, and those of a selected pipe.
    pub(crate) fn find_hanging(&mut self, layout: &Layout, shown: &[(u32, Figure)]) {
        let pipes = suspects(shown).take(MOST_SUSPECTS).filter_map(|slot| layout.shape_at(slot));
        self.focus.hanging.clear();
        for hanging in pipes.chain(self.selection.only(layout)).flat_map(|it| Hanging::around(layout, it)) {
            if !self.focus.hanging.contains(&hanging) {
                self.focus.hanging.push(hanging);
            }
        }
    }
}
