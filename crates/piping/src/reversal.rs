//! A pipe that was turned round without one of its fittings, which was deleted then, or was put on unseen.
//!
//! A facing and an old offset are in the ship's axes, so a turn rewrites them. It also toggles [`TURNED_ROUND`] on a pipe whose
//! run it reverses, and on the fittings that it has rewritten. So one that it has missed differs from its pipe.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{TURNED_ROUND, Value, attribute_name};
use loft_solver::in_range;

use crate::astray::is_fitting;
use crate::joints::Part;
use crate::{FACING, FACINGS, OFFSETS, Plant, Problem, ProblemKind, Remedy, VALVE_TYPE};

/// The attribute that, if it is `yes`, reflects a symbol in its own line of flow.
pub const MIRRORED: &str = "mirrored";

/// The types of valve that are the same either way round.
const EVEN_VALVES: [&str; 5] = ["", "gate", "ball", "butterfly", "plug"];

impl Plant<'_> {
    fn is_turned_round(self, shape: u32) -> bool {
        self.layout.shape_at(shape).is_some_and(|it| it.is_turned_round())
    }

    /// The pipe by both of whose ends a fitting is placed.
    pub(crate) fn pipe_ridden(self, fitting: u32) -> Option<u32> {
        is_fitting(self.raw().kind(fitting)).then_some(())?;
        let tied = self.tied_to(Part::fitting(fitting));
        let ridden = tied.filter(|&it| self.raw().kind(it) == PIPE_KIND && self.rides(fitting, it));
        ridden.min_by_key(|&it| self.raw().shape_id(it))
    }

    /// Whether it matters which way round a fitting is.
    pub(crate) fn is_one_way(self, fitting: u32) -> bool {
        let given = || self.text_named(fitting, VALVE_TYPE).unwrap_or("").trim();
        match self.raw().kind(fitting) {
            "valve" => !EVEN_VALVES.iter().any(|it| it.eq_ignore_ascii_case(given())),
            kind => kind == "pump" || kind.ends_with("valve"),
        }
    }

    fn pipe_turned_without(self, fitting: u32) -> Option<u32> {
        self.pipe_ridden(fitting).filter(|&pipe| self.is_turned_round(pipe) != self.is_turned_round(fitting))
    }

    /// The offsets that constraints read, by axis.
    fn offsets_of(self, fitting: u32) -> [Option<i64>; 2] {
        OFFSETS.map(|name| {
            let (_, offset) = self.raw().attr_named(fitting, name).filter(|it| !it.0.is_text())?;
            self.solver().constraints_at(offset).next().map(|_| self.solver().value(offset))
        })
    }

    /// What a mirror of its pipe would have written on a fitting that rides along that at an offset.
    pub(crate) fn missed_writes(self, fitting: u32) -> Option<Vec<(String, Value)>> {
        let (pipe, offsets) = (self.pipe_turned_without(fitting)?, self.offsets_of(fitting));
        self.layout.shape_at(fitting).filter(|it| !it.is_frozen())?;
        let (axis, kind) = (self.line(pipe)?.major_axis(), self.raw().kind(fitting));
        let offset = offsets[axis].filter(|&it| in_range(it) && offsets[1 - axis].is_none())?;
        let facing = self.stated_facing(fitting).or_else(|| self.facing(fitting, &[pipe])).unwrap_or(axis);
        let facing = if facing % 2 == axis { facing ^ 2 } else { facing };
        let toggled = |is_set: bool, value| if is_set { Value::Absent } else { value };
        let is_mirrored = self.word_of(fitting, MIRRORED, &["yes"]).is_some();
        let mut writes = vec![
            (OFFSETS[axis], Value::Number(-offset)),
            (FACING, Value::Text(FACINGS[facing].into())),
            (TURNED_ROUND, toggled(self.is_turned_round(fitting), Value::Number(1000))),
        ];
        writes.extend(
            (!matches!(kind, "flange" | "tee"))
                .then(|| (MIRRORED, toggled(is_mirrored, Value::Text("yes".into())))),
        );
        let name = self.raw().shape_name(fitting);
        Some(writes.into_iter().map(|(field, value)| (attribute_name(&name, field), value)).collect())
    }

    /// The write that has a fitting at an offset differ from its pipe again, if later turns have made up for the one that it missed.
    pub(crate) fn renewed_doubt(self, fitting: u32) -> Option<(String, Value)> {
        let is_round = self.is_turned_round(fitting);
        self.pipe_ridden(fitting).filter(|&pipe| self.is_turned_round(pipe) == is_round)?;
        self.layout
            .shape_at(fitting)
            .filter(|it| !it.is_frozen() && self.offsets_of(fitting) != [None; 2])?;
        let value = if is_round { Value::Absent } else { Value::Number(1000) };
        Some((attribute_name(&self.raw().shape_name(fitting), TURNED_ROUND), value))
    }

    /// Whether a fitting rides at an offset along an axis, and would be otherwise if its pipe were reversed.
    pub(crate) fn tells_ends_apart(self, fitting: u32, axis: usize) -> bool {
        self.offsets_of(fitting)[axis].is_some_and(|it| it != 0 || self.is_one_way(fitting))
    }

    pub(crate) fn missed_turn(self, fitting: u32) -> Option<Problem> {
        let pipe = self.pipe_turned_without(fitting)?;
        let doubt = match self.offsets_of(fitting) != [None; 2] {
            true => "be at its wrong end",
            false => self.is_one_way(fitting).then_some("face against the flow")?,
        };
        let [own, under] = [fitting, pipe].map(|shape| self.raw().shape_name(shape));
        let message = format!("{under} was turned round without {own}, which may {doubt}");
        let problem =
            self.between(ProblemKind::Order, &[fitting, pipe], self.spot(Part::fitting(fitting)), message);
        Some(Problem { remedy: Some(Remedy::Rank), ..problem })
    }
}
