//! What keeps the shop from making a pipe, or would have it make a frozen one differently.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Reading, ShapeView, format_mm, name_key};

use crate::joints::Part;
use crate::nearby::Nearby;
use crate::spec::{Row, spec_of};
use crate::{HEIGHTS, Plant, Problem, ProblemKind, ShapePiping};

impl<'a> Plant<'a> {
    pub(crate) fn find_shop_problems(self, index: &dyn Nearby, slot: u32, found: &mut Vec<Problem>) {
        found.extend(self.parts_of(slot).find_map(|part| self.mixed_systems(part)));
        if !Reading::ALL.into_iter().any(|it| self.layout.reads(it)) {
            return;
        }
        found.extend(self.parts_of(slot).filter_map(|part| self.misplacement(index, part)));
        let Some(pipe) = self.layout.shape_at(slot).filter(|it| it.kind() == PIPE_KIND) else { return };
        found.extend(self.crowding(index, slot));
        let inputs = match spec_of(pipe).map(|_| self.cut(index, slot, self.seats(index, slot))) {
            Some(Ok(cutting)) => cutting.inputs,
            Some(Err(fault)) => return found.extend(fault.map(|it| *it)),
            None => Vec::new(),
        };
        found.extend(self.thawed_input(pipe, &inputs));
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

    /// Something that decides how a frozen pipe is cut, and that no freeze holds or that its own did not see.
    fn thawed_input(self, pipe: ShapeView, inputs: &[u32]) -> Option<Problem> {
        let freeze = pipe.freeze()?;
        let is_used = |reading| match reading {
            Reading::Heights => HEIGHTS.iter().any(|name| pipe.attribute(name).is_some()),
            Reading::Specs => spec_of(pipe).is_some(),
        };
        let last = self.layout.freezes().filter(|it| it.was_made_of(pipe.id())).last().unwrap_or(freeze);
        let since_us = last.id().time();
        let is_later = |reading| self.layout.reads_since_us(reading) > Some(since_us);
        let input = inputs.iter().filter_map(|&it| self.layout.shape_at(it)).find(|it| !it.is_frozen());
        // A pipe that is welded straight on takes half a gap from it, and equipment does not.
        let is_newcomer = |host: &ShapeView| {
            host.freeze().is_none_or(|it| it.id() != freeze.id())
                && !last.was_made_of(host.id())
                && !last.saw_tie_between(pipe, *host)
        };
        let newcomer = spec_of(pipe).and_then(|_| pipe.ends().flat_map(|it| it.hosts()).find(is_newcomer));
        let cause = match (Reading::ALL.into_iter().find(|&it| is_used(it) && is_later(it)), input) {
            (Some(reading), _) => format!("{} have been turned on since", reading.as_str()),
            (None, Some(input)) => {
                let row = Row::of(input)
                    .map(|it| format!("the row of “{}” for bore {}", it.spec, format_mm(it.bore)));
                format!("is cut by {}, which is not frozen", row.unwrap_or(input.name().into()))
            }
            (None, None) => format!("has been joined to {} since", newcomer?.name()),
        };
        let message = format!(
            "{} is in {}, and {cause}: check its cuts, and freeze it again",
            pipe.name(),
            freeze.sign()
        );
        let others =
            Vec::from_iter(input.or(newcomer).filter(|&it| Row::of(it).is_none()).map(|it| it.slot()));
        self.fault(ProblemKind::Recut, pipe.slot(), &others, message).map(|it| *it)
    }
}
