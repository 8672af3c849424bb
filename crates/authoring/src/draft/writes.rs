//! Requests that write attributes: `create`, `set` and `move`.

use loft_layout::raw::{MAX_ATTRIBUTES, shorthand};
use loft_layout::{Field, Op, Reason, Refusal, Value, attribute_name, split_attribute};
use loft_solver::{MAX_TEXT_BYTES, in_range};

use super::{Draft, check_name};

type Write = (u32, Field, Value);

fn check_value(shape: &str, field: &Field, value: &Value) -> Result<(), Refusal> {
    let (reason, problem) = match value {
        Value::Number(_) if field.is_text() => (Reason::Malformed, "holds text, not a number".into()),
        Value::Text(_) if !field.is_text() => (Reason::Malformed, "holds a number, not text".into()),
        Value::Number(number) if !in_range(*number) => {
            (Reason::Limit, "must stay within ±1,000,000,000 mm".into())
        }
        Value::Text(text) if text.len() > MAX_TEXT_BYTES => {
            (Reason::Limit, format!("holds {MAX_TEXT_BYTES} bytes at most"))
        }
        _ => return Ok(()),
    };
    Err(Refusal::new(reason, format!("{} {problem}", attribute_name(shape, field.name()))))
}

/// One of a new shape's values, or the error value before it if it is the number that shows as that.
fn as_checked(values: &[(String, Value)], at: usize) -> &Value {
    match &values[..=at] {
        [.., (earlier, error @ Value::Error), (name, Value::Number(number))]
            if earlier == name && !in_range(*number) =>
        {
            error
        }
        _ => &values[at].1,
    }
}

impl Draft<'_> {
    pub(super) fn create(
        &mut self,
        name: &str,
        kind: &str,
        values: &[(String, Value)],
    ) -> Result<(), Refusal> {
        check_name("a shape's id", name)?;
        check_name("a shape's kind", kind)?;
        if self.layout.raw().shape_named(name).is_some() {
            return Err(Refusal::new(Reason::Duplicate, format!("there is a shape {name} already")));
        }
        let standard = Field::standard(kind);
        let initial = |field: &Field| match values.iter().rposition(|(name, _)| name == field.name()) {
            Some(at) => check_value(name, field, as_checked(values, at)).map(|()| values[at].1.clone()),
            None => Ok(Value::empty(field)),
        };
        let id = self.next_priority();
        let initial = standard.iter().map(initial).collect::<Result<_, _>>()?;
        self.push(Op::Create { name: name.into(), kind: kind.into(), values: initial })?;
        let shape = self.layout.raw().find_shape(id).expect("just created");
        for (at, (field, value)) in values.iter().enumerate() {
            if standard.iter().all(|known| known.name() != field) {
                let (_, field, _) = self.checked_write(shape, field, as_checked(values, at))?;
                self.push(Op::Write { shape: self.shape_ref(shape), field, value: value.clone() })?;
            }
        }
        Ok(())
    }

    pub(super) fn set(&mut self, values: &[(String, Value)]) -> Result<(), Refusal> {
        let write = |(name, value): &(String, Value)| {
            let (shape, field) = split_attribute(name)?;
            self.checked_write(self.shape(&shape)?, &field, value)
        };
        let writes = values.iter().map(write).collect::<Result<_, _>>()?;
        self.write_together(writes)
    }

    pub(super) fn shift(&mut self, names: &[String], dx: i64, dy: i64) -> Result<(), Refusal> {
        self.solve();
        let mut writes = Vec::new();
        for name in names {
            let shape = self.shape(name)?;
            for (field, attr) in self.layout.raw().attrs(shape) {
                let distance = match field {
                    Field::X | Field::X1 | Field::X2 if dx != 0 => dx,
                    Field::Y | Field::Y1 | Field::Y2 if dy != 0 => dy,
                    _ => continue,
                };
                let value = Value::Number(self.layout.raw().solver().value(attr).saturating_add(distance));
                if !self.layout.raw().solver().is_locked(attr) {
                    check_value(name, field, &value)?;
                }
                writes.push((shape, field.clone(), value));
            }
        }
        self.refuse_if_all_locked(&writes)?;
        writes.retain(|write| !self.is_locked(write));
        self.write_together(writes)
    }

    /// A write to the shape's attribute of this name, or to a new one of the value's type.
    pub(super) fn checked_write(&self, shape: u32, name: &str, value: &Value) -> Result<Write, Refusal> {
        let raw = self.layout.raw();
        let known = raw.attr_named(shape, name).map(|(field, _)| field.clone());
        let field = known.clone().unwrap_or_else(|| Field::named(name, matches!(value, Value::Text(_))));
        let shape_name = raw.shape_given_name(shape);
        if known.is_none() && (!field.can_be_added() || field.is_hidden()) {
            check_name("an attribute's name", name)?;
            let why = if shorthand(name).is_some() { ": that is shorthand in equations" } else { "" };
            let message =
                format!("{shape_name}, a {}, cannot have an attribute {name}{why}", raw.kind(shape));
            return Err(Refusal::new(Reason::Unknown, message));
        }
        check_value(shape_name, &field, value)?;
        Ok((shape, field, value.clone()))
    }

    fn is_locked(&self, (shape, field, _): &Write) -> bool {
        self.layout.raw().attr(*shape, field).is_some_and(|attr| self.layout.raw().solver().is_locked(attr))
    }

    fn refuse_if_all_locked(&self, writes: &[Write]) -> Result<(), Refusal> {
        match writes.first() {
            Some((shape, field, _)) if writes.iter().all(|write| self.is_locked(write)) => {
                let name = attribute_name(&self.layout.raw().shape_name(*shape), field.name());
                let rest = if writes.len() > 1 { ", like all else that this edit sets" } else { "" };
                Err(Refusal::new(Reason::Locked, format!("{name} is locked or computed one-way{rest}")))
            }
            _ => Ok(()),
        }
    }

    /// Writes several attributes so that, where they compete, a current source wins, and then the first named.
    fn write_together(&mut self, mut writes: Vec<Write>) -> Result<(), Refusal> {
        self.refuse_if_all_locked(&writes)?;
        self.expose(
            writes.iter().filter_map(|(shape, field, _)| self.layout.raw().attr(*shape, field)).collect(),
        );
        if writes.len() > 1 || !self.layout.raw().gears().is_empty() {
            self.solve();
            let layout = &*self.layout;
            writes.sort_by_cached_key(|(shape, field, _)| {
                layout.raw().attr(*shape, field).is_some_and(|attr| !layout.raw().solver().is_source(attr))
            });
        }
        let attrs = writes.iter().filter_map(|(shape, field, _)| self.layout.raw().attr(*shape, field));
        let (gears, mark) = (self.gears_near(attrs), self.mark());
        writes.into_iter().rev().try_for_each(|write| self.write(write))?;
        self.steady_writes(&gears, mark)
    }

    fn write(&mut self, (shape, field, value): Write) -> Result<(), Refusal> {
        self.check_room(shape, &field)?;
        self.push(Op::Write { shape: self.shape_ref(shape), field, value })
    }

    pub(super) fn check_room(&self, shape: u32, field: &Field) -> Result<(), Refusal> {
        let raw = self.layout.raw();
        if raw.attr(shape, field).is_none() && raw.shown_attrs(shape).nth(MAX_ATTRIBUTES - 1).is_some() {
            let message =
                format!("{} would have more than {MAX_ATTRIBUTES} attributes", raw.shape_given_name(shape));
            return Err(Refusal::new(Reason::Limit, message));
        }
        Ok(())
    }
}
