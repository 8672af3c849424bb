//! Which way the flow goes through a valve or a flange. It is drawn that way, and is that long.

use loft_layout::raw::PIPE_KIND;

use crate::joints::Part;
use crate::{MOUNTS, Plant};

/// The attribute that says which way a valve, flange, pump or exchanger faces: one of [`FACINGS`].
pub const FACING: &str = "facing";
/// Clockwise, from the way that the symbols are defined.
pub const FACINGS: [&str; 4] = ["right", "down", "left", "up"];
/// The attribute that says what type a valve is.
pub const VALVE_TYPE: &str = "valve_type";
/// The types of valve that take pipes on more than one axis.
pub const BENT_VALVES: [&str; 2] = ["angle", "three-way"];

impl Plant<'_> {
    /// The pipes that a fitting is joined to, each once.
    pub(crate) fn pipes_of(self, fitting: u32) -> Vec<u32> {
        let hosts = self.hosts(Part::fitting(fitting));
        let mut pipes = Vec::from_iter(hosts.filter(|&host| self.raw().kind(host) == PIPE_KIND));
        pipes.sort_unstable();
        pipes.dedup();
        pipes
    }

    /// The axis of a straight valve or a flange: by its facing, or else its pipes, or else its size.
    pub(crate) fn flow(self, fitting: u32, pipes: &[u32]) -> Option<usize> {
        let place = |name, words: &[&str]| {
            let given = self.text_named(fitting, name)?.trim();
            words.iter().position(|word| word.eq_ignore_ascii_case(given))
        };
        let (kind, [width, height]) = (self.raw().kind(fitting), self.body(fitting)?.size());
        let is_straight =
            kind == "flange" || kind.ends_with("valve") && place(VALVE_TYPE, &BENT_VALVES).is_none();
        is_straight.then(|| {
            let said =
                place(FACING, &FACINGS).map(|it| it % 2).or_else(|| self.flow_by_pipes(fitting, pipes));
            said.unwrap_or(usize::from((height > width) != (kind == "flange")))
        })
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
