//! Freezes from before level 9, which were made without their cuts.
//!
//! Such a freeze is given them once, as 0.6.0 would cut them then. A pipe that 0.6.0 would list stays listed, so that rule is here.

use std::collections::BTreeSet;

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Cuts, FreezeView, KeptCut, Layout, Reading, ShapeView, format_mm};
use rustc_hash::FxHashMap;

use super::{Cutting, Works};
use crate::contacts::Contact;
use crate::joints::Part;
use crate::spec::{Row, spec_of};
use crate::{Fittings, HEIGHTS, Plant, Problem, ProblemKind, ShapePiping};

/// The first freeze that can be given its cuts now. One in breach waits, since it is not cut as it was frozen.
pub fn freeze_lacking_cuts(layout: &Layout) -> Option<FreezeView<'_>> {
    let is_steady = |it: &FreezeView| !(it.is_pending() || it.is_thawing() || it.is_mending());
    layout.freezes().find(|it| it.lacks_cuts() && is_steady(it) && it.deletions().is_empty())
}

/// What such a freeze is to keep.
pub fn cuts_to_adopt<'a>(layout: &'a Layout, freeze: FreezeView<'a>) -> Cuts {
    let pipes = Vec::from_iter(freeze.shapes().filter(|it| it.kind() == PIPE_KIND));
    let [mut then, now] = [(); 2].map(|()| Fittings::of(layout));
    then.plant.is_as_in_0_6_0 = true;
    let spools = [&then, &now].map(|it| spools_by_pipe(&Works::of(it, &pipes)));
    let keep = |fittings: &Fittings<'a>, pipe: ShapeView<'a>| {
        let kept = |it: &Fittings<'a>| {
            it.plant.kept(&it.atlas, pipe, it.cutting(pipe).as_ref(), |it| freeze.has(it))
        };
        let seats = fittings.bearing_on(pipe.slot()).filter(|it| it.span.is_some());
        let loose = seats.filter_map(|it| it.fitting).find(|it| !it.is_frozen());
        let doubt =
            fittings.plant.doubt_by_causes(pipe, fittings.cutting(pipe).as_ref()).or(loose.map(is_cut_by));
        // No cutting shows where the length of a spool puts its field welds.
        let is_respooled =
            spools[0].get(&pipe.slot()) != spools[1].get(&pipe.slot()) && kept(fittings) == kept(&now);
        let doubt =
            doubt.or(is_respooled.then(|| "has gone into other spools with the upgrade from 0.6.0".into()));
        (pipe.origin(), doubt.map_or_else(|| kept(fittings), KeptCut::Doubted))
    };
    Cuts { pipes: then.for_each(&pipes, keep), renews: Vec::new() }
}

/// By a pipe's slot, the digests of the spools that have its pieces.
fn spools_by_pipe(works: &Works) -> FxHashMap<u32, BTreeSet<[u8; 32]>> {
    let mut spools = FxHashMap::<_, BTreeSet<_>>::default();
    for spool in &works.spools {
        let digest = works.digest_of(spool);
        works.pipes_of(spool).iter().for_each(|it| _ = spools.entry(it.slot()).or_default().insert(digest));
    }
    spools
}

fn is_cut_by(input: ShapeView) -> String {
    let row = Row::of(input).map(|it| format!("the row of “{}” for bore {}", it.spec, format_mm(it.bore)));
    format!("is cut by {}, which was not frozen with it", row.unwrap_or(input.name().into()))
}

impl Plant<'_> {
    /// A fitting that is not frozen, and comes off a pipe of such a freeze.
    pub(crate) fn unfrozen_fitting(self, fitting: u32, pipe: u32, contact: Contact) -> Option<Problem> {
        let Contact::Joint(span) = contact else { return None };
        let (own, frozen) = (self.layout.shape_at(fitting)?, self.layout.shape_at(pipe)?);
        let freeze = frozen
            .freeze()
            .filter(|it| it.lacks_cuts() && !own.is_frozen() && self.is_shortened_by(pipe, span))?;
        let message =
            format!("{} is not frozen, and cuts {} of {}", own.name(), frozen.name(), freeze.sign());
        Some(self.between(ProblemKind::Overlap, &[fitting, pipe], self.spot(Part::fitting(fitting)), message))
    }

    /// Something that decides how a frozen pipe is cut, and that no freeze holds or that its last did not see.
    pub(super) fn doubt_by_causes(self, pipe: ShapeView, cutting: Option<&Cutting>) -> Option<String> {
        // One that cannot be cut has another problem.
        let first = pipe.freeze().filter(|_| cutting.is_some() || spec_of(pipe).is_none())?;
        let last = self.layout.freezes().filter(|it| it.was_made_of(pipe.id())).last().unwrap_or(first);
        let is_used = |reading| match reading {
            Reading::Heights => HEIGHTS.iter().any(|name| pipe.attribute(name).is_some()),
            Reading::Specs => spec_of(pipe).is_some(),
        };
        let is_later = |reading| self.layout.reads_since_us(reading) > Some(last.id().time());
        if let Some(reading) = Reading::ALL.into_iter().find(|&it| is_used(it) && is_later(it)) {
            return Some(format!("{} have been turned on since", reading.as_str()));
        }
        let mut inputs = cutting?.inputs.iter().filter_map(|&it| self.layout.shape_at(it));
        if let Some(input) = inputs.find(|it| !it.is_frozen()) {
            return Some(is_cut_by(input));
        }
        // A pipe that is welded straight on takes half a gap from it, and equipment does not.
        let is_newcomer = |host: &ShapeView| {
            host.freeze().is_none_or(|it| it.id() != first.id())
                && !last.was_made_of(host.id())
                && !last.saw_tie_between(pipe, *host)
        };
        cutting?.row?;
        let newcomer = pipe.ends().flat_map(|it| it.hosts()).find(is_newcomer)?;
        Some(format!("has been joined to {} since", newcomer.name()))
    }
}
