//! Requests that write attributes: `create`, `set` and `move`.

use loft_layout::raw::{FETCHED_OPS, MAX_ATTRIBUTES, PIPE_KIND, shorthand};
use loft_layout::{
    Field, Op, Placed, Priority, Reason, Ref, Refusal, Value, WrittenBy, attribute_name, split_attribute,
};
use loft_solver::{Attr, CellWrite, Hold, MAX_TEXT_BYTES, in_range};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::curtain::check_free;
use super::naming::nameable;
use super::steady::Groups;
use super::{Draft, NOTES, Undo, check_name};
use crate::relations::bounds::is_wanted_name;

/// A shape's positions are among so many of its first attributes.
const MOST_POSITIONS: usize = 4;
/// No kind has more standard attributes.
const MOST_STANDARD: usize = 8;

/// A write that is to be made.
#[derive(Clone)]
pub(super) struct Write {
    pub shape: u32,
    /// `None` if it adds the attribute.
    pub attr: Option<Attr>,
    pub field: Field,
    pub value: Value,
}

/// How things stand with some writes that are about to be made.
#[derive(Default)]
struct Survey {
    /// The indices of those whose attributes are computed, and of the others.
    followers: SmallVec<[u32; 4]>,
    sources: SmallVec<[u32; 4]>,
    groups: Groups,
    /// The colleagues' writes that they replace as sources.
    fallen: Vec<Priority>,
    /// The followers, but for some whose sources are written too.
    exposed: SmallVec<[Attr; 4]>,
    /// For each, the write that its attribute has.
    replaced: SmallVec<[Option<(i64, Priority)>; 4]>,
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
        let [is_claimed, ..] = self.layout.claims(name);
        check_free("shape", name, self.layout.raw().shape_named(name).is_some(), is_claimed)?;
        let standard = Field::standard(kind);
        let (mut given, mut further) = ([None; MOST_STANDARD], SmallVec::<[usize; 16]>::new());
        for (at, (field, _)) in values.iter().enumerate() {
            match Field::standard_named(field).and_then(|it| it.standard_index(kind == PIPE_KIND)) {
                Some(index) => given[index] = Some(at),
                None => further.push(at),
            }
        }
        let (id, mut initial) = (self.next_priority(), Vec::with_capacity(standard.len()));
        for (field, at) in standard.iter().zip(given) {
            at.map_or(Ok(()), |at| check_value(name, field, as_checked(values, at)))?;
            initial.push(at.map_or_else(|| Value::empty(field), |at| values[at].1.clone()));
        }
        self.push(Op::Create { name: name.into(), kind: kind.into(), values: initial.into() })?;
        if !further.is_empty() {
            let shape = self.layout.raw().find_shape(id).expect("just created");
            for at in further {
                let (field, value) = &values[at];
                let field = self.checked_write(shape, field, as_checked(values, at), false)?.field;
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
            let places = names
                .into_iter()
                .map(|name| name.and_then(|(shape, field)| Ok((self.shape(&shape)?, field))));
            let places = SmallVec::<[_; 4]>::from_iter(places);
            if places.spilled() {
                self.layout
                    .raw()
                    .fetch_named(places.iter().flatten().map(|(shape, field)| (*shape, &**field)));
            }
            for (place, (_, value)) in places.into_iter().zip(values) {
                let (shape, field) = place?;
                writes.push(self.checked_write(shape, &field, value, true)?);
            }
        }
        let passing = self.go_through(&mut writes)?;
        if !passing.is_empty() {
            self.spell_writes(&writes);
        }
        self.spare_held_rivals(&mut writes);
        self.refuse_if_all_held(writes.iter().map(|it| (it.shape, it.attr)))?;
        self.note_held(&writes, &passing);
        writes.retain(|it| !it.field.is_ousted_by(&it.value));
        self.write_together(writes)
    }

    /// Lists those of some writes that will not show, for a lock or a freeze. Those that went through have been seen to.
    fn note_held(&mut self, writes: &[Write], passing: &FxHashSet<Attr>) {
        let (layout, mut holds) = (&*self.layout, self.layout.holds());
        let stays = |it: &&Write| writes.len() > 1 && !it.attr.is_some_and(|attr| passing.contains(&attr));
        for Write { shape, attr, field, value } in writes.iter().filter(stays) {
            let is_frozen =
                || layout.has_freezes() && layout.shape_at(*shape).is_some_and(|it| it.is_frozen());
            if attr.is_some_and(|attr| holds.on(attr) != Hold::Free) || is_frozen() {
                let name = attribute_name(&layout.raw().shape_name(*shape), field.name());
                self.held.push((name, value.clone()));
            }
        }
    }

    /// The names of the attributes that were held, and that do not show the last value that was asked for. Solve first.
    pub(super) fn held_names(&mut self) -> Vec<String> {
        let (mut seen, mut held) = (FxHashSet::default(), std::mem::take(&mut self.held));
        held.reverse();
        held.retain(|(name, value)| {
            seen.insert(name.clone()) && self.layout.get(name).unwrap_or(Value::Absent) != *value
        });
        held.into_iter().rev().map(|(name, _)| name).collect()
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
        if !self.go_through(&mut writes)?.is_empty() {
            self.spell_writes(&writes);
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
                let value = Value::Number(raw.solver().value(attr).saturating_add(distance));
                if holds.on(attr) != Hold::Free {
                    locked.push(Write { shape, attr: Some(attr), field: field.clone(), value });
                    continue;
                }
                check_value(name, field, &value)?;
                writes.push(Write { shape, attr: Some(attr), field: field.clone(), value });
            }
        }
        if !locked.is_empty() && self.minds_relations() {
            let free = writes.len();
            writes.extend(locked.iter().cloned());
            let passing = self.go_through(&mut writes)?;
            let stays = |it: &Write| !it.attr.is_some_and(|attr| passing.contains(&attr));
            writes.extract_if(free..free + locked.len(), |it| stays(it)).for_each(drop);
            locked.retain(stays);
            if !passing.is_empty() {
                self.spell_writes(&writes);
                self.refuse_if_all_held(writes.iter().map(|it| (it.shape, it.attr)))?;
            }
        }
        if writes.is_empty() {
            self.refuse_if_all_held(locked.iter().map(|it| (it.shape, it.attr)))?;
        }
        let raw = self.layout.raw();
        self.held.extend(locked.into_iter().filter_map(|it| Some((raw.attr_name(it.attr?), it.value))));
        self.write_together(writes)
    }

    /// A write to the shape's attribute of this name, or to a new one of the value's type. That may be its rival.
    pub(super) fn checked_write(
        &self,
        shape: u32,
        name: &str,
        value: &Value,
        may_change_type: bool,
    ) -> Result<Write, Refusal> {
        let raw = self.layout.raw();
        let (known, mut attr) = raw.attr_named(shape, name).unzip();
        let mut field = known.cloned().unwrap_or_else(|| Field::named(name, matches!(value, Value::Text(_))));
        let shape_name = raw.shape_given_name(shape);
        if let Some(rival) = (may_change_type && field.is_ousted_by(value)).then(|| field.rival()).flatten() {
            if !raw.may_change_types() {
                let name = attribute_name(shape_name, name);
                let message = format!(
                    "{name} cannot change between a number and a text until the cluster is known to be at level 8"
                );
                return Err(Refusal::new(Reason::Forbidden, message));
            }
            (field, attr) = (rival, None);
        }
        if known.is_none() && (!field.can_be_added() || field.is_hidden()) {
            check_name("an attribute's name", name)?;
            let why = if shorthand(name).is_some() { ": that is shorthand in equations" } else { "" };
            let message =
                format!("{shape_name}, a {}, cannot have an attribute {name}{why}", raw.kind(shape));
            return Err(Refusal::new(Reason::Unknown, message));
        }
        if *value == Value::Absent && Field::standard(raw.kind(shape)).contains(&field) {
            let message = format!(
                "{} is a standard attribute, and cannot be taken away",
                attribute_name(shape_name, name)
            );
            return Err(Refusal::new(Reason::Malformed, message));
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
    pub(super) fn write_together(&mut self, writes: Vec<Write>) -> Result<(), Refusal> {
        let mut writes = self.with_oustings(writes)?;
        let attrs = || writes.iter().filter_map(|it| it.attr);
        if writes.len() > 1 || !self.layout.raw().gears().is_empty() || self.may_expose(attrs()) {
            self.solve();
        }
        self.exposed.at_risk.note(self.layout, attrs());
        let Survey { followers, sources, groups, fallen, exposed, replaced } = self.survey(&writes);
        let (gears, mark) = (self.gears_in(groups), self.mark());
        if gears.is_empty() {
            self.expose(&exposed);
            self.exposed.note_fallen(fallen);
        } else {
            self.expose(&Vec::from_iter(attrs()));
        }
        self.ops.reserve(writes.len() + NOTES);
        self.undo.reserve(writes.len());
        let mut to_cells = SmallVec::<[CellWrite; 4]>::with_capacity(writes.len());
        for &index in followers.iter().rev().chain(sources.iter().rev()) {
            let to_cell = self.write(&mut writes[index as usize], replaced[index as usize])?;
            to_cell.into_iter().for_each(|write| to_cells.push(write));
        }
        self.layout.raw_mut().merge_writes(self.context.edit, &to_cells);
        self.steady_writes(&gears, mark)
    }

    /// Reads all that some writes depend on, in one visit to each attribute.
    fn survey(&mut self, writes: &[Write]) -> Survey {
        let (solver, writer) = (self.layout.raw().solver(), self.context.edit.writer());
        let mut survey = Survey { replaced: SmallVec::with_capacity(writes.len()), ..Survey::default() };
        let mut led = SmallVec::<[(Attr, Attr); 4]>::new();
        for (write, index) in solver.fetching(writes, |it| it.attr).zip(0..) {
            survey.replaced.push(write.attr.map(|attr| solver.written(attr)));
            let is_source = write.attr.is_none_or(|attr| solver.is_source(attr));
            if is_source { &mut survey.sources } else { &mut survey.followers }.push(index);
            let Some(attr) = write.attr else { continue };
            let shape = || self.layout.raw().shape_id(solver.owner(attr));
            self.outset = self.outset.map(|outset| outset.with(shape(), &write.field, solver.value(attr)));
            survey.groups.add(self.layout, attr);
            match solver.source_in_body(attr) {
                // A writer's own earlier write needs no name.
                _ if is_source && self.layout.raw().attribute_view(attr).written().writer() == writer => {}
                _ if is_source && write.value == Value::Absent && is_wanted_name(write.field.name()) => {
                    self.exposed.needless.extend(nameable(self.layout, attr))
                }
                _ if is_source => survey.fallen.extend(nameable(self.layout, attr)),
                Some(source) => led.push((attr, source)),
                None => survey.exposed.push(attr),
            }
        }
        if !led.is_empty() {
            let written = FxHashSet::from_iter(survey.sources.iter().map(|&it| writes[it as usize].attr));
            led.retain(|(_, source)| !written.contains(&Some(*source)));
            survey.exposed.extend(led.into_iter().map(|(attr, _)| attr));
        }
        survey
    }

    /// Adds a write's op, and takes its value. A number for a cell is returned, and any other write is made.
    #[inline]
    fn write(
        &mut self,
        Write { shape, attr, field, value }: &mut Write,
        replaced: Option<(i64, Priority)>,
    ) -> Result<Option<CellWrite>, Refusal> {
        let (id, value) = (self.layout.raw().shape_id(*shape), std::mem::replace(value, Value::Error));
        let op = |value| Op::Write { shape: Ref::new(id, self.context.edit), field: field.clone(), value };
        let Some((attr, (raw, priority))) = attr.zip(replaced) else {
            let op = op(value);
            return self.check_room(*shape, field).and_then(|()| self.push(op)).map(|()| None);
        };
        let (wanted, op) = (self.layout.raw_mut().raw_value(field, &value), op(value));
        let new = self.admit(&op)?;
        self.undo.push(match field.is_text() {
            true => Undo::RestoreAttr(id, self.layout.raw().attr_record(field, attr).into()),
            false => Undo::RestoreNumber { op: self.ops.len() as u32, raw, priority },
        });
        self.exposed.note_own(self.ops.len(), attr);
        self.ops.push(op);
        if attr.is_cell() && !field.is_text() {
            return Ok(Some(CellWrite::new(attr, wanted, new.part())));
        }
        self.layout.raw_mut().set_write(attr, wanted, new);
        Ok(None)
    }

    pub(super) fn check_room(&self, shape: u32, field: &Field) -> Result<(), Refusal> {
        let raw = self.layout.raw();
        if raw.has_many_fields()
            && raw.attr(shape, field).is_none()
            && raw.attr_named(shape, field.name()).is_none()
            && raw.shown_attrs(shape).nth(MAX_ATTRIBUTES - 1).is_some()
        {
            let message =
                format!("{} would have more than {MAX_ATTRIBUTES} attributes", raw.shape_given_name(shape));
            return Err(Refusal::new(Reason::Limit, message));
        }
        Ok(())
    }
}
