//! What keeps the shop from making a pipe, or would have it make a frozen one differently.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Reading, name_key};

use super::cutter::Fault;
use super::{Cutting, Derived, Form, Item};
use crate::joints::Part;
use crate::nearby::Nearby;
use crate::spec::spec_of;
use crate::{Plant, Problem, ProblemKind};

/// Up to this bore a reducer or a swage goes down to a quarter, and above it to two fifths.
const LARGEST_SWAGE: i64 = 150_000;

impl<'a> Plant<'a> {
    pub(crate) fn find_shop_problems(self, index: &dyn Nearby, slot: u32, found: &mut Vec<Problem>) {
        found.extend(self.parts_of(slot).find_map(|part| self.mixed_systems(part)));
        let has_readings = Reading::ALL.into_iter().any(|it| self.layout.reads(it));
        if has_readings {
            found.extend(self.parts_of(slot).filter_map(|part| self.misplacement(index, part)));
        }
        found.extend(self.blind_tee(index, slot));
        let Some(pipe) = self.layout.shape_at(slot).filter(|it| it.kind() == PIPE_KIND) else { return };
        if has_readings {
            found.extend(self.crowding(index, slot));
        }
        if spec_of(pipe).is_some() || pipe.is_frozen() {
            let cutting = self.cut(index, slot, self.seats(index, slot));
            found.extend(self.recut(index, pipe, cutting.as_ref().ok()));
            found.extend(cutting.as_ref().ok().and_then(|it| self.odd_reducer(slot, it)));
            found.extend(
                cutting.err().and_then(|it| it.or_else(|| self.spoilt_by_another(index, slot))).map(|it| *it),
            );
        }
    }

    /// For a pipe that cannot be cut, where the problem that says why names only another shape, which may be of another part.
    fn spoilt_by_another(self, index: &dyn Nearby, pipe: u32) -> Fault {
        let is_sound = self.run(pipe).is_some() && self.row_of(pipe, pipe).is_ok_and(|it| it.is_some());
        let is_in_doubt = || self.seats(index, pipe).iter().any(|it| it.span.is_none());
        (is_sound && !self.is_as_in_0_6_0 && !is_in_doubt()).then_some(())?;
        let message = format!(
            "{} cannot be cut, since a number of its own or of what it meets is an error",
            self.raw().shape_name(pipe)
        );
        self.fault(ProblemKind::Joint, pipe, &[], message)
    }

    /// A tee of a specification that pipes leave by fewer than its three ports.
    fn blind_tee(self, index: &dyn Nearby, tee: u32) -> Option<Problem> {
        (self.raw().kind(tee) == "tee" && !self.is_as_in_0_6_0 && self.layout.reads(Reading::Specs))
            .then_some(())?;
        let berths =
            self.berths(index, tee).into_iter().map(|(pipe, berth)| Some((pipe, berth?, self.run(pipe)?)));
        let berths = berths.collect::<Option<Vec<_>>>()?;
        berths.iter().find_map(|it| spec_of(self.layout.shape_at(it.0)?))?;
        let legs = berths.iter().flat_map(|&(_, berth, run)| [0, 1].map(|side| !berth.covers(run, side)));
        (legs.filter(|&it| it).count() < 3).then_some(())?;
        let message = format!(
            "{} has a port with no pipe: run one out of it, through any flange that is there",
            self.raw().shape_name(tee)
        );
        let shapes = Vec::from_iter([tee].into_iter().chain(berths.iter().map(|it| it.0)));
        Some(self.between(ProblemKind::Joint, &shapes, self.spot(Part::fitting(tee)), message))
    }

    /// A reducer that a pipe counts, and that steps down further than any that is made.
    fn odd_reducer(self, pipe: u32, cutting: &Cutting) -> Option<Problem> {
        cutting.stretches.iter().filter(|_| !self.is_as_in_0_6_0).find_map(|stretch| {
            let Item::Derived(it @ Derived { form: Form::Reducer { to_bore }, .. }) = stretch.item else {
                return None;
            };
            let least = if it.row.bore <= LARGEST_SWAGE { it.row.bore / 4 } else { it.row.bore * 2 / 5 };
            (it.owner == pipe && to_bore < least).then_some(())?;
            let (name, title) = (self.raw().shape_name(pipe), it.title());
            let message = format!(
                "{name} needs a {title}, which is not made: step down through a pipe of a bore between them"
            );
            Some(self.between(ProblemKind::Joint, &[pipe], Some([it.centre[0], it.centre[1]]), message))
        })
    }

    /// Two systems that meet with no valve or equipment between them.
    fn mixed_systems(self, part: Part) -> Option<Problem> {
        let system = |pipe| {
            let text = (self.raw().kind(pipe) == PIPE_KIND).then(|| self.text_named(pipe, "system"))??;
            Some(text).filter(|it| !it.trim().is_empty())
        };
        let differ = |one, other| {
            one != other
                && system(one).zip(system(other)).is_some_and(|(a, b)| a != b && name_key(a) != name_key(b))
        };
        let (id, own) = (|shape| self.raw().shape_id(shape), part.shape);
        let pair = if part.is_end() {
            // Of two ends that meet, the newer pipe has the problem.
            let is_its =
                |host| id(host) < id(own) || !self.parts_of(host).any(|end| self.is_joined_to(end, own));
            let hosts =
                self.tied_to(part).filter(|&it| differ(own, it) && self.is_joined_to(part, it) && is_its(it));
            [own, hosts.min_by_key(|&it| id(it))?]
        } else {
            matches!(self.raw().kind(own), "tee" | "flange").then_some(())?;
            let first = self.tied_to(part).find(|&it| system(it).is_some())?;
            self.tied_to(part).any(|it| differ(first, it)).then_some(())?;
            let mut pipes = self.pipes_of(own);
            pipes.sort_unstable_by_key(|&it| id(it));
            pipes.iter().find_map(|&one| Some([one, *pipes.iter().find(|&&it| differ(one, it))?]))?
        };
        let [one, other] =
            pair.map(|it| format!("{} ({:.40})", self.raw().shape_name(it), system(it).unwrap_or("")));
        let shapes = Vec::from_iter([own].into_iter().chain(pair.into_iter().filter(|&it| it != own)));
        let message = format!("{one} is joined to {other}, with no valve between the two systems");
        Some(self.between(ProblemKind::System, &shapes, self.spot(part), message))
    }
}
