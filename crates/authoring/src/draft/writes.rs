//! Requests that write attributes: `create`, `set` and `move`.

use loft_layout::raw::{FETCHED_OPS, MAX_ATTRIBUTES, shorthand};
use loft_layout::{Field, Op, Placed, Reason, Refusal, Value, attribute_name, split_attribute};
use loft_solver::{Attr, Hold, MAX_TEXT_BYTES, in_range};
use smallvec::SmallVec;

use super::naming::Threat;
use super::{Draft, NOTES, Undo, check_name};

/// A shape's positions are among so many of its first attributes.
const MOST_POSITIONS: usize = 4;

/// A write that is to be made.
pub(super) struct Write {
    shape: u32,
    /// `None` if it adds the attribute.
    attr: Option<Attr>,
    pub field: Field,
    value: Value,
}

#[inline]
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
                let field = self.checked_write(shape, field, as_checked(values, at))?.field;
                self.push_first_value(Op::Write {
                    shape: self.shape_ref(shape),
                    field,
                    value: value.clone(),
                })?;
            }
        }
        Ok(())
    }

    pub(super) fn set(&mut self, values: &[(String, Value)]) -> Result<(), Refusal> {
        let mut writes = Vec::with_capacity(values.len());
        for values in values.chunks(FETCHED_OPS) {
            let names = SmallVec::<[_; 4]>::from_iter(values.iter().map(|(name, _)| split_attribute(name)));
            self.layout.raw().fetch_shapes(names.iter().flatten().map(|(shape, _)| &**shape));
            for (name, (_, value)) in names.into_iter().zip(values) {
                let (shape, field) = name?;
                writes.push(self.checked_write(self.shape(&shape)?, &field, value)?);
            }
        }
        self.refuse_if_all_held(writes.iter().map(|it| (it.shape, it.attr)))?;
        self.write_together(writes)
    }

    pub(super) fn place(&mut self, values: &[Placed]) -> Result<(), Refusal> {
        let (raw, mut writes) = (self.layout.raw(), Vec::with_capacity(values.len()));
        for (id, field, number) in values {
            let found = raw.find_shape(*id).and_then(|shape| Some((shape, raw.attr(shape, field)?)));
            let unknown = || Refusal::new(Reason::Unknown, format!("there is no ~{id:?}.{}", field.name()));
            let ((shape, attr), value) = (found.ok_or_else(unknown)?, Value::Number(*number));
            if field.is_text() || !in_range(*number) {
                check_value(raw.shape_given_name(shape), field, &value)?;
            }
            writes.push(Write { shape, attr: Some(attr), field: field.clone(), value });
        }
        self.refuse_if_all_held(writes.iter().map(|it| (it.shape, it.attr)))?;
        self.write_together(writes)
    }

    pub(super) fn shift(&mut self, names: &[String], dx: i64, dy: i64) -> Result<(), Refusal> {
        self.solve();
        let (raw, mut writes, mut locked) =
            (self.layout.raw(), Vec::with_capacity(2 * names.len()), Vec::new());
        let mut holds = self.layout.holds();
        for names in names.chunks(FETCHED_OPS) {
            raw.fetch_shapes(names.iter().map(String::as_str));
            let mut positions = Vec::with_capacity(MOST_POSITIONS * names.len());
            for name in names {
                let shape = self.shape(name)?;
                for (field, attr) in raw.attrs(shape).take(MOST_POSITIONS) {
                    let distance = match field {
                        Field::X | Field::X1 | Field::X2 if dx != 0 => dx,
                        Field::Y | Field::Y1 | Field::Y2 if dy != 0 => dy,
                        _ => continue,
                    };
                    positions.push((attr, name, shape, field, distance));
                }
            }
            for &(attr, name, shape, field, distance) in raw.solver().fetching(&positions, |it| Some(it.0)) {
                if holds.on(attr) != Hold::Free {
                    locked.push((shape, Some(attr)));
                    continue;
                }
                let value = Value::Number(raw.solver().value(attr).saturating_add(distance));
                check_value(name, field, &value)?;
                writes.push(Write { shape, attr: Some(attr), field: field.clone(), value });
            }
        }
        if writes.is_empty() {
            self.refuse_if_all_held(locked.into_iter())?;
        }
        self.write_together(writes)
    }

    /// A write to the shape's attribute of this name, or to a new one of the value's type.
    pub(super) fn checked_write(&self, shape: u32, name: &str, value: &Value) -> Result<Write, Refusal> {
        let raw = self.layout.raw();
        let (known, attr) = raw.attr_named(shape, name).unzip();
        let field = known.cloned().unwrap_or_else(|| Field::named(name, matches!(value, Value::Text(_))));
        let shape_name = raw.shape_given_name(shape);
        if known.is_none() && (!field.can_be_added() || field.is_hidden()) {
            check_name("an attribute's name", name)?;
            let why = if shorthand(name).is_some() { ": that is shorthand in equations" } else { "" };
            let message =
                format!("{shape_name}, a {}, cannot have an attribute {name}{why}", raw.kind(shape));
            return Err(Refusal::new(Reason::Unknown, message));
        }
        check_value(shape_name, &field, value)?;
        // One that has been taken away still has a write to displace.
        let attr = attr.or_else(|| raw.attr(shape, &field));
        Ok(Write { shape, attr, field, value: value.clone() })
    }

    /// Each attribute comes with its shape. One that is to be added is given as `None`.
    fn refuse_if_all_held(
        &mut self,
        attrs: impl ExactSizeIterator<Item = (u32, Option<Attr>)>,
    ) -> Result<(), Refusal> {
        if self.layout.has_freezes() {
            self.solve();
        }
        let (mut holds, count, mut blamed) = (self.layout.holds(), attrs.len(), None);
        for (shape, attr) in attrs {
            let is_frozen =
                self.layout.has_freezes() && self.layout.shape_at(shape).is_some_and(|it| it.is_frozen());
            let hold = attr.map_or(Hold::Free, |attr| holds.on(attr));
            if hold == Hold::Free && !is_frozen {
                return Ok(());
            }
            // A freeze says more than a lock does.
            let weight = (is_frozen, hold != Hold::Locked);
            if blamed.is_none_or(|(most, _)| weight > most) {
                blamed = Some((weight, (shape, attr, hold)));
            }
        }
        match blamed {
            None => Ok(()),
            Some((_, (shape, None, _))) => self.refuse_if_frozen(shape),
            Some((_, (_, Some(attr), hold))) => Err(self.refusal_of(attr, hold, count > 1)),
        }
    }

    /// Writes several attributes so that, where they compete, a current source wins, and then the first named.
    fn write_together(&mut self, mut writes: Vec<Write>) -> Result<(), Refusal> {
        if writes.len() > 1 || !self.layout.raw().gears().is_empty() {
            self.solve();
        }
        let attrs = self.layout.raw().solver().fetching(&writes, |it| it.attr).filter_map(|it| it.attr);
        let (gears, mark) = (self.gears_near(attrs), self.mark());
        let [mut followers, mut sources] = [(); 2].map(|()| SmallVec::<[usize; 4]>::new());
        for (first, some) in (0..).step_by(FETCHED_OPS).zip(writes.chunks(FETCHED_OPS)) {
            let attrs = SmallVec::<[Attr; FETCHED_OPS]>::from_iter(some.iter().filter_map(|it| it.attr));
            self.layout.raw().solver().fetch_wishes(&attrs);
            self.expose(&attrs, if gears.is_empty() { Threat::Write } else { Threat::Any });
            for (index, write) in (first..).zip(some) {
                let is_source = write.attr.is_none_or(|attr| self.layout.raw().solver().is_source(attr));
                if let Some((outset, attr)) = self.outset.as_mut().zip(write.attr) {
                    *outset = outset.with(&write.field, self.layout.raw().solver().value(attr));
                }
                if is_source { &mut sources } else { &mut followers }.push(index);
            }
        }
        self.ops.reserve(writes.len() + NOTES);
        self.undo.reserve(writes.len());
        for some in followers.rchunks(FETCHED_OPS).chain(sources.rchunks(FETCHED_OPS)) {
            if writes.len() > FETCHED_OPS {
                let attrs =
                    SmallVec::<[Attr; FETCHED_OPS]>::from_iter(some.iter().filter_map(|&it| writes[it].attr));
                self.layout.raw().solver().fetch_wishes(&attrs);
            }
            some.iter().rev().try_for_each(|&index| self.write(&mut writes[index]))?;
        }
        self.steady_writes(&gears, mark)
    }

    /// Makes a write, and takes its value.
    #[inline]
    fn write(&mut self, Write { shape, attr, field, value }: &mut Write) -> Result<(), Refusal> {
        let number = if let Value::Number(number) = value { attr.zip(Some(*number)) } else { None };
        let op = Op::Write {
            shape: self.shape_ref(*shape),
            field: field.clone(),
            value: std::mem::replace(value, Value::Error),
        };
        let Some((attr, number)) = number else {
            return self.check_room(*shape, field).and_then(|()| self.push(op));
        };
        let (new, (raw, priority)) = (self.admit(&op)?, self.layout.raw().solver().written(attr));
        self.undo.push(Undo::RestoreNumber { op: self.ops.len() as u32, raw, priority });
        self.layout.raw_mut().set_write(attr, number, new);
        self.exposed.note_own(self.ops.len(), attr);
        self.ops.push(op);
        Ok(())
    }

    pub(super) fn check_room(&self, shape: u32, field: &Field) -> Result<(), Refusal> {
        let raw = self.layout.raw();
        if raw.has_many_fields()
            && raw.attr(shape, field).is_none()
            && raw.shown_attrs(shape).nth(MAX_ATTRIBUTES - 1).is_some()
        {
            let message =
                format!("{} would have more than {MAX_ATTRIBUTES} attributes", raw.shape_given_name(shape));
            return Err(Refusal::new(Reason::Limit, message));
        }
        Ok(())
    }
}
