//! What the rule makes of a definition that is rejected after it was settled, as one can be after a fork.
//!
//! A name may have rested on it, so the next cut replays from there and judges all names again. Where a name is older than the
//! annals, its write is watched again if the rejection has made that a source.

use loft_layout::{Layout, Priority, Verdicts};
use rustc_hash::FxHashSet;

use super::Recorder;
use crate::deferred::Deferred;
use crate::lost::open::Rules;
use crate::lost::spared::still_sources;
use crate::notes::place_of;

impl Recorder {
    /// Takes in some verdicts, which `apply` gives to the layout.
    pub fn note_verdicts(
        &mut self,
        layout: &mut Layout,
        verdicts: &Verdicts,
        horizon_us: u64,
        apply: impl FnOnce(&mut Layout),
    ) {
        verdicts.rejected.iter().for_each(|it| self.note_rejection(layout, it));
        let rejected = verdicts.rejected.iter().map(|it| it.id);
        let settled = rejected.filter(|&id| layout.has_constraint(id) || layout.freeze_with(id).is_some());
        let Some(from_us) = settled.map(|id| id.time()).min().filter(|_| self.namings.has_begun()) else {
            return apply(layout);
        };
        self.namings.doubted_from_us = self.namings.doubted_from_us.into_iter().chain([from_us]).min();
        if from_us > horizon_us {
            return apply(layout);
        }
        let before = FxHashSet::from_iter(sources(layout).into_iter().map(|it| it.0));
        apply(layout);
        let is_back =
            |it: &(Priority, _)| !before.contains(&it.0) && self.namings.may_be_upto(it.0, horizon_us);
        let back = sources(layout).into_iter().filter(is_back).map(|(at, attr)| (at, place_of(layout, attr)));
        let back = Vec::from_iter(back);
        let back = still_sources(layout, &mut Deferred::default(), Priority::default(), back, Rules::Level8);
        self.namings.shown_again.extend(back);
    }
}

/// The writes that are in force.
fn sources(layout: &mut Layout) -> Vec<(Priority, loft_solver::Attr)> {
    layout.solve();
    let raw = layout.raw();
    let attrs = raw.shapes().flat_map(|it| raw.attrs(it)).filter(|it| !it.0.is_recorded_rank());
    let written = attrs.filter_map(|(_, attr)| Some((raw.write_in_force(attr)?, attr)));
    written.filter(|it| it.0 != loft_layout::raw::UNWRITTEN && !loft_layout::is_thawed(it.0)).collect()
}
