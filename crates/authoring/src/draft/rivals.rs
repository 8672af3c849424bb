//! Writes that change an attribute between a number and a text. A layout stores the two apart, as rivals.

use loft_layout::{Field, Op, Refusal, Value};
use loft_solver::{Attr, Hold};
use rustc_hash::FxHashSet;

use super::Draft;
use super::writes::Write;

impl Draft<'_> {
    fn rival_of(&self, write: &Write) -> Option<(&Field, Attr)> {
        self.layout.raw().rival_of(write.shape, &write.field)
    }

    /// A lock or a freeze holds a name, whatever its type. So this turns a write to the rival that is held, which cannot take it.
    pub(super) fn spare_held_rivals(&mut self, writes: &mut [Write]) {
        if !writes.iter().any(|it| self.rival_of(it).is_some()) {
            return;
        }
        self.solve();
        let (raw, mut holds) = (self.layout.raw(), self.layout.holds());
        for write in writes {
            if let Some((field, rival)) = self.rival_of(write)
                && raw.attr_named(write.shape, field.name()).is_some_and(|it| it.1 == rival)
                && field.is_ousted_by(&write.value)
                && write.attr.is_none_or(|attr| raw.is_absent(attr))
                && holds.on(rival) != Hold::Free
            {
                (write.field, write.attr) = (field.clone(), Some(rival));
            }
        }
    }

    /// Some writes, each followed by what it needs written to its rival. Of those to one name, the first has the say.
    pub(super) fn with_oustings(&mut self, writes: Vec<Write>) -> Result<Vec<Write>, Refusal> {
        let raw = self.layout.raw();
        if !raw.may_change_types() || !writes.iter().any(|it| it.field.is_further()) {
            return Ok(writes);
        }
        if raw.one_value_us().is_none() {
            self.push(Op::OneValue)?;
        }
        let is_mixed = |text| writes.iter().any(|it| it.field.is_further() && it.field.is_text() == text);
        if !(is_mixed(true) && is_mixed(false) || writes.iter().any(|it| self.rival_of(it).is_some())) {
            return Ok(writes);
        }
        // Even a write that is held may outrank its rival.
        self.expose(&Vec::from_iter(writes.iter().filter_map(|it| Some(self.rival_of(it)?.1))));
        let (mut all, mut written) = (Vec::with_capacity(writes.len()), FxHashSet::default());
        for write in writes {
            if write.field.rival().is_none_or(|rival| !written.contains(&(write.shape, rival))) {
                let is_first = write.field.is_further() && written.insert((write.shape, write.field.clone()));
                let companion = if is_first { self.companion(&write) } else { None };
                all.extend([write].into_iter().chain(companion));
            }
        }
        Ok(all)
    }

    /// A rival is written even if it does not show, so that all which goes by a field's last write holds for the name.
    fn companion(&self, write: &Write) -> Option<Write> {
        let (raw, (field, rival)) = (self.layout.raw(), self.rival_of(write)?);
        let value = match write.value {
            Value::Absent if raw.is_absent(rival) => Value::Absent,
            // Of two that level 7 left side by side, only one is to go.
            Value::Absent if raw.outranking(rival).is_none() => raw.typed(rival, raw.solver().value(rival)),
            Value::Absent => return None,
            _ => Value::empty(&write.field),
        };
        Some(Write { shape: write.shape, attr: Some(rival), field: field.clone(), value })
    }
}
