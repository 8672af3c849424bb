//! Which way the flow goes through a valve or a flange. It is drawn that way, and is that long.

use loft_layout::raw::PIPE_KIND;

use crate::astray::is_fitting;
use crate::joints::Part;
use crate::memo::recall;
use crate::{MOUNTS, Plant, ROUNDING, Spot};

/// The attribute that says which way a valve, flange, pump or exchanger faces: one of [`FACINGS`].
pub const FACING: &str = "facing";
/// Clockwise, from the way that the symbols are defined.
pub const FACINGS: [&str; 4] = ["right", "down", "left", "up"];
/// The attribute that says what type a valve is.
pub const VALVE_TYPE: &str = "valve_type";
/// The types of valve that take pipes on more than one axis.
pub const BENT_VALVES: [&str; 2] = ["angle", "three-way"];

/// Whether the flow through a valve on a riser goes up, by its place in [`FACINGS`]: if that is `right` or `up`.
pub fn flows_upwards(facing: usize) -> bool {
    matches!(facing, 0 | 3)
}

/// How far a step goes with the flow of a facing: in the drawing, and then by height.
pub(crate) fn along_flow(facing: usize, [from, to]: [Spot; 2]) -> [i64; 2] {
    let (axis, sign) = (facing % 2, if facing < 2 { 1 } else { -1 });
    let rise = if flows_upwards(facing) { to[2] - from[2] } else { from[2] - to[2] };
    [sign * (to[axis] - from[axis]) / (2 * ROUNDING + 1), rise]
}

impl Plant<'_> {
    /// The pipes that a fitting is joined to, each once, by slot.
    pub(crate) fn pipes_of(self, fitting: u32) -> Vec<u32> {
        recall!(self, fitting, Vec<u32>, || {
            let hosts = self.hosts(Part::fitting(fitting));
            let mut pipes = Vec::from_iter(hosts.filter(|&host| self.raw().kind(host) == PIPE_KIND));
            pipes.sort_unstable();
            pipes.dedup();
            pipes
        })
    }

    pub(crate) fn word_of(self, shape: u32, name: &str, words: &[&str]) -> Option<usize> {
        let given = self.text_named(shape, name)?.trim();
        words.iter().position(|word| word.eq_ignore_ascii_case(given))
    }

    /// Its place in [`FACINGS`], if it has one.
    pub(crate) fn stated_facing(self, shape: u32) -> Option<usize> {
        self.word_of(shape, FACING, &FACINGS)
    }

    /// Whether it is a flange, or a valve whose pipes are in one line.
    pub(crate) fn is_straight(self, shape: u32) -> bool {
        let kind = self.raw().kind(shape);
        kind == "flange" || kind.ends_with("valve") && self.word_of(shape, VALVE_TYPE, &BENT_VALVES).is_none()
    }

    /// The way of the flow through a valve or a flange, or along the run of a tee, as a place in [`FACINGS`].
    ///
    /// This is the one guess, for a fitting that no editor has given a facing: by its pipes, or else its size.
    pub(crate) fn facing(self, fitting: u32, pipes: &[u32]) -> Option<usize> {
        let kind = self.raw().kind(fitting);
        let by_size =
            || self.body(fitting).map(|it| usize::from((it.size()[1] > it.size()[0]) != (kind == "flange")));
        (is_fitting(kind) && kind != "pump").then_some(())?;
        self.stated_facing(fitting).or_else(|| match kind {
            "tee" => self.length_by_seat(fitting, pipes).or_else(|| self.flow_by_pipes(fitting, pipes)),
            _ if self.is_straight(fitting) => self.flow_by_pipes(fitting, pipes).or_else(by_size),
            _ => self.length_by_seat(fitting, pipes).or_else(by_size),
        })
    }

    /// The axis of the pipe that a tee or a bent valve was put on, if its length depends on which way it faces.
    fn length_by_seat(self, fitting: u32, pipes: &[u32]) -> Option<usize> {
        let [width, height] = self.body(fitting)?.size();
        let seat = self.raw().shape_named(self.mount_of(Part::fitting(fitting))?)?;
        Some(self.line(seat).filter(|_| width != height && pipes.contains(&seat))?.major_axis())
    }

    /// The axis of a straight valve or a flange.
    pub(crate) fn flow(self, fitting: u32, pipes: &[u32]) -> Option<usize> {
        self.is_straight(fitting).then(|| Some(self.facing(fitting, pipes)? % 2))?
    }

    /// A pipe that a fitting was put on, or that was put on it, if it faces across that and is in line with no other.
    /// A tee or a bent valve may face any way while that does not change its length.
    pub(crate) fn pipe_across(self, fitting: u32) -> Option<u32> {
        let (axis, [width, height]) = (self.stated_facing(fitting)? % 2, self.body(fitting)?.size());
        let (pipes, name) = (self.pipes_of(fitting), self.raw().shape_name(fitting));
        let is_across = |pipe: &u32| self.line(*pipe).is_some_and(|line| !line.runs_along(axis));
        if !self.is_straight(fitting) {
            let seat = self.raw().shape_named(self.mount_of(Part::fitting(fitting))?);
            return seat.filter(|it| width != height && pipes.contains(it) && is_across(it));
        }
        let is_mounted = |pipe: &u32| self.parts_of(*pipe).any(|end| self.mount_of(end) == Some(&name));
        pipes.iter().all(is_across).then_some(())?;
        pipes.into_iter().filter(is_mounted).min_by_key(|&pipe| self.raw().shape_id(pipe))
    }

    /// A pipe that it sits on outweighs all that end on it. One end says nothing by itself if it has no mount, since an
    /// imported drawing may have only a signal line tied to a valve, or if the fitting was put on another pipe.
    pub(crate) fn flow_by_pipes(self, fitting: u32, pipes: &[u32]) -> Option<usize> {
        let name = self.raw().shape_name(fitting);
        let seat = self.text_named(fitting, MOUNTS[2]).unwrap_or("");
        let mut weights = [(0, 0); 2];
        for &pipe in pipes {
            let Some(line) = self.line(pipe).filter(|it| it.runs_along(0) != it.runs_along(1)) else {
                continue;
            };
            let (seats, ends) = &mut weights[line.major_axis()];
            if self.parts_of(pipe).any(|end| self.is_joined_to(end, fitting)) {
                let is_mounted = MOUNTS[..2].iter().any(|mount| self.text_named(pipe, mount) == Some(&name));
                *ends += 1 + usize::from(is_mounted && seat.is_empty());
            } else {
                *seats += 1;
            }
        }
        let [level, upright] = weights;
        (level != upright && level.max(upright) > (0, 1)).then_some(usize::from(upright > level))
    }
}
