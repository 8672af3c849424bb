//! Turning [readings](Reading) on.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Op, Reading, Reason, Refusal, Value, parse_identity};
use rustc_hash::FxHashSet;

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
        self.passed_names[reading as usize] = true;
        Ok(())
    }

    /// What an edit brings in first means what Loft takes it for. What it brings back means what it did.
    pub(super) fn turn_on_what_is_new(&mut self) -> Result<(), Refusal> {
        for (reading, was_in_use) in Reading::ALL.into_iter().zip(self.passed_names) {
            let is_new = !was_in_use && self.layout.passes_over(reading) && !self.brings_back(reading);
            if is_new && self.layout.may_turn_on() {
                self.push(Op::TurnOn(reading))?;
            }
        }
        Ok(())
    }

    /// Whether an attribute is a pipe's height, which is 0 until it is given one. An equation may name it all the same.
    pub(super) fn is_height(&self, shape: u32, field: &str) -> bool {
        self.layout.raw().kind(shape) == PIPE_KIND
            && Reading::Heights.names()[..2].contains(&field)
            && (self.layout.reads(Reading::Heights)
                || self.layout.may_turn_on() && !self.passed_names[Reading::Heights as usize])
    }

    /// Whether the edit mends a freeze, or has a shape return that had such an attribute. What that is given after its origin is new.
    fn brings_back(&self, reading: Reading) -> bool {
        let mut having = FxHashSet::default();
        self.ops.iter().any(|op| match op {
            Op::Write { shape, field, value: Value::Text(origin) } if field.is_origin() => {
                having.contains(&shape.resolve(self.context.edit))
                    && parse_identity(origin).is_some_and(|it| self.layout.has_seen(it))
            }
            Op::Write { shape, field, .. } if Reading::of_name(field.name()) == Some(reading) => {
                having.insert(shape.resolve(self.context.edit));
                false
            }
            _ => matches!(op, Op::Freeze(freeze) if freeze.mends().is_some()),
        })
    }
}
