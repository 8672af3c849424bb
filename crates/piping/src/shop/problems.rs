//! What keeps the shop from making a pipe, or would have it make a frozen one differently.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Reading, name_key};

use crate::joints::Part;
use crate::nearby::Nearby;
use crate::spec::spec_of;
use crate::{Plant, Problem, ProblemKind};

impl<'a> Plant<'a> {
    pub(crate) fn find_shop_problems(self, index: &dyn Nearby, slot: u32, found: &mut Vec<Problem>) {
        found.extend(self.parts_of(slot).find_map(|part| self.mixed_systems(part)));
        let has_readings = Reading::ALL.into_iter().any(|it| self.layout.reads(it));
        if has_readings {
            found.extend(self.parts_of(slot).filter_map(|part| self.misplacement(index, part)));
        }
        let Some(pipe) = self.layout.shape_at(slot).filter(|it| it.kind() == PIPE_KIND) else { return };
        if has_readings {
            found.extend(self.crowding(index, slot));
        }
        if spec_of(pipe).is_some() || pipe.is_frozen() {
            let cutting = self.cut(index, slot, self.seats(index, slot));
            found.extend(self.recut(index, pipe, cutting.as_ref().ok()));
            found.extend(cutting.err().flatten().map(|it| *it));
        }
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
