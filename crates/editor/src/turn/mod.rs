//! Turning a selection by a quarter, or mirroring it, as one step. It is tried out first, and made only if every shape lands
//! where the turn puts it.

mod facing;
mod halves;
mod load;
mod motion;
mod plan;

use loft_layout::{Layout, Reason, Refusal, Request, ShapeView};
use rustc_hash::FxHashSet;

pub use self::motion::Turn;
use self::plan::{Plan, unstatable};
use crate::explain::Problem;
use crate::figure::{Figure, Symbol};
use crate::geometry::Rect;
use crate::seat::{Seat, renewals};
use crate::{Editor, Host, items};

/// The bounds that the last turn left, and what those would be but for rounding. The next goes on from the latter.
pub(crate) struct Turned {
    shown: Option<Rect>,
    exact: Rect,
}

impl Editor {
    pub(crate) fn turn(&mut self, host: &mut impl Host, turn: Turn) -> bool {
        let (label, done) = if turn.swaps_axes() { ("Turn", "turned") } else { ("Mirror", "mirrored") };
        let Some(bounds) = self.turning_bounds(host.layout()).filter(|_| self.can_be(done)) else {
            return false;
        };
        let about = self.turned.as_ref().filter(|it| it.shown == Some(bounds)).map_or(bounds, |it| it.exact);
        match self.turning(host, turn, about) {
            Ok(edit) if edit.is_empty() => {
                self.trouble.remark =
                    Some(format!("That is the same when it is {done}, so there is no step to undo."));
                true
            }
            Ok(edit) => {
                let is_done = self.commit(host, label, &Request::Batch(edit));
                if is_done {
                    self.history.make_rigid();
                    self.turned =
                        Some(Turned { shown: self.turning_bounds(host.layout()), exact: turn.rect(about) });
                }
                is_done
            }
            Err(cause) => self.commit_parsed(host, label, Err(format!("this cannot be {done}: {cause}"))),
        }
    }

    /// Texts stay upright, so they count only if nothing else is selected, and then by their centres.
    fn turning_bounds(&self, layout: &Layout) -> Option<Rect> {
        let figures = self.selection.shapes(layout).into_iter().map(|shape| Figure::of(layout, shape));
        let (texts, others): (Vec<_>, Vec<_>) = figures.partition(|it| it.symbol == Symbol::Text);
        let centres = texts.iter().map(|it| Rect::around(it.bounds().centre(), 0));
        others.iter().map(Figure::bounds).reduce(Rect::union).or(centres.reduce(Rect::union))
    }

    fn turning(&mut self, host: &mut impl Host, turn: Turn, about: Rect) -> Result<Vec<Request>, String> {
        let trials = halves::trials(&load::with_load(&self.selection.shapes(host.layout())));
        let rounded = halves::rounded(host, trials);
        let shapes = load::with_load(&self.selection.shapes(host.layout()));
        let turned = FxHashSet::from_iter(shapes.iter().map(ShapeView::slot));
        let seats =
            shapes.iter().filter_map(|&it| Seat::of(it)).filter(|it| turned.contains(&it.pipe.slot()));
        let fittings = Vec::from_iter(seats.map(|it| it.fitting.id()));
        let renewals = renewals(host, &fittings);
        let renewing = items(&self.renewing(host, renewals)).to_vec();
        let layout = host.layout();
        let shapes = load::with_load(&self.selection.shapes(layout));
        for &shape in &shapes {
            if let Some(freeze) = shape.freeze() {
                return Err(format!("{} is in {}", shape.name(), freeze.sign()));
            } else if Figure::of(layout, shape).broken {
                return Err(format!("a value of {} is an error", shape.name()));
            }
        }
        let askew = facing::left_across(&shapes, turn);
        let mut plan = Plan::new(layout, &shapes, turn, about, rounded, renewing);
        while !plan.edit.is_empty() {
            let mut fault = None;
            let outcome =
                host.foresee(&Request::Batch(plan.edit.clone()), &mut |layout| fault = plan.fault_in(layout));
            match outcome {
                Ok(()) => return fault.or(askew).map_or(Ok(plan.edit), Err),
                // A colleague's namesake has come into the id.
                Err(Refusal { reason: Reason::Duplicate, item: Some(item), .. })
                    if let Request::Define { constraint: id, .. } | Request::Check { check: id, .. } =
                        &mut plan.edit[item] =>
                {
                    *id = self.names.fresh(host.layout(), "c");
                }
                Err(refusal) => {
                    let restated = plan.restated.iter().find(|it| Some(it.0) == refusal.item);
                    return Err(
                        restated.map_or_else(|| Problem::sentence_of(&refusal), |it| unstatable(&it.2))
                    );
                }
            }
        }
        Ok(Vec::new())
    }
}
