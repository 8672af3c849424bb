//! Clearing up after imports. Any number of sweepers may be at work, and none can undo an import that shows.

use std::collections::BTreeMap;

use loft_layout::{Hanging, Id, ImportStep, Layout, Request, WrittenBy};

use super::behind;

/// How far apart a driver has its sweeper [look](Sweeper::look).
pub const LOOK_INTERVAL_US: u64 = 5_000_000;
/// An import is given up when so many looks in a row have found it where it was. One that has sent more gets longer.
const PATIENCE_LOOKS: std::ops::Range<u64> = 6..24;
const EDITS_PER_LOOK: u64 = 10;
const SHAPES_PER_SWEEP: usize = 400;

/// Gives up the imports that stand still, deletes what they leave, and takes away the curtains of those that show.
#[derive(Clone, Default)]
pub struct Sweeper {
    /// For each curtain that is down, its writer's last edit, and how many looks have found no newer one.
    idle: BTreeMap<Id, (u64, u64)>,
}

impl Sweeper {
    /// Whether a layout has anything to look at.
    pub fn is_needed(layout: &Layout) -> bool {
        layout.curtains().iter().any(|it| it.hanging == Hanging::Down)
    }

    /// Notes which imports stand still. Sync first, so that one at a site which is cut off is not taken for dead.
    pub fn look(&mut self, layout: &Layout) {
        let earlier = std::mem::take(&mut self.idle);
        for curtain in layout.curtains().into_iter().filter(|it| it.hanging == Hanging::Down) {
            let seq = layout.last_seq(curtain.id.writer());
            let looks = earlier.get(&curtain.id).filter(|it| it.0 == seq).map_or(0, |it| it.1 + 1);
            self.idle.insert(curtain.id, (seq, looks));
        }
    }

    /// The next edit to make, if there is one.
    pub fn next(&self, layout: &Layout) -> Option<Request> {
        let step = layout.curtains().into_iter().find_map(|curtain| match curtain.hanging {
            Hanging::Down => {
                let &(seq, looks) = self.idle.get(&curtain.id)?;
                let patience = (PATIENCE_LOOKS.start + seq / EDITS_PER_LOOK).min(PATIENCE_LOOKS.end);
                let is_dead = looks >= patience && seq == layout.last_seq(curtain.id.writer());
                is_dead.then_some(ImportStep::Abandon(curtain.id))
            }
            Hanging::Pending => None,
            Hanging::Raised => Some(ImportStep::Sweep(curtain.id, 1)),
            Hanging::Abandoned => {
                let (mut checks, mut shapes) = behind(layout, curtain);
                let has_litter = checks.next().is_some() || shapes.next().is_some();
                has_litter.then_some(ImportStep::Sweep(curtain.id, SHAPES_PER_SWEEP))
            }
        });
        step.map(Request::Import)
    }
}
