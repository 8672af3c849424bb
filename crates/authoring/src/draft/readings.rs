//! Turning [readings](Reading) on.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Op, Reading, Reason, Refusal, Value, parse_identity};

use super::Draft;

impl Draft<'_> {
    pub(super) fn turn_on(&mut self, reading: Reading) -> Result<(), Refusal> {
        if self.layout.reads(reading) {
            return Ok(());
        }
        if !self.layout.may_turn_on() {
            let cause = "this needs level 8: an administrator must run `loft cluster upgrade`";
            return Err(Refusal::new(Reason::Forbidden, cause));
        }
        self.push(Op::TurnOn(reading))
    }

    pub(super) fn leave_off(&mut self, reading: Reading) -> Result<(), Refusal> {
        if self.layout.reads(reading) {
            let (what, names) = (reading.as_str(), reading.names().join(", "));
            let cause = format!(
                "{what} count in this layout, and did not where this comes from. If its {names} mean the same, turn \
                 them on there, or end its layout file with {{\"turned_on\":\"{what}\"}}, or else rename them"
            );
            return Err(Refusal::new(Reason::Conflict, cause));
        }
        let in_use = self.passed_names.get_or_insert(Reading::ALL.map(|it| self.layout.passes_over(it)));
        in_use[reading as usize] = true;
        Ok(())
    }

    /// Notes which names are in use for something else, before the first op that could bring one in.
    #[inline]
    pub(super) fn note_names_in_use(&mut self, op: &Op) {
        let may_add = match op {
            Op::Write { field, .. } => field.is_further(),
            _ => matches!(op, Op::Define { .. } | Op::Check { .. }),
        };
        if may_add && self.passed_names.is_none() {
            self.passed_names = Some(Reading::ALL.map(|it| self.layout.passes_over(it)));
        }
    }

    /// What an edit brings in first means what Loft takes it for. What it brings back means what it did.
    pub(super) fn turn_on_what_is_new(&mut self) -> Result<(), Refusal> {
        let Some(before) = self.passed_names.filter(|_| self.layout.may_turn_on()) else {
            return Ok(());
        };
        for (reading, was_in_use) in Reading::ALL.into_iter().zip(before) {
            if !was_in_use && self.layout.passes_over(reading) && !self.brings_back() {
                self.push(Op::TurnOn(reading))?;
            }
        }
        Ok(())
    }

    /// Whether an attribute is a pipe's height, which is 0 until it is given one. An equation may name it all the same.
    pub(super) fn is_height(&self, shape: u32, field: &str) -> bool {
        self.layout.raw().kind(shape) == PIPE_KIND
            && Reading::Heights.names()[..2].contains(&field)
            && self.layout.would_read(Reading::Heights)
    }

    fn brings_back(&self) -> bool {
        self.ops.iter().any(|op| match op {
            Op::Write { field, value: Value::Text(origin), .. } if field.is_origin() => {
                parse_identity(origin).is_some_and(|it| self.layout.has_seen(it))
            }
            _ => matches!(op, Op::Freeze(_)),
        })
    }
}
