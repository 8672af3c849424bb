//! A freeze and a thaw as edits carry them. A layout keeps them in the same form.

use std::fmt;

use fixedbitset::FixedBitSet;
use loft_solver::{ERROR, MAX_RAW, MAX_TEXT_BYTES, Texts};
use serde::{Deserialize, Serialize};

use crate::columns::{Column, Dictionary, Reader};
use crate::edit::{is_name, require};
use crate::{Attr, DecodeError, Field, Id, Layout, MAX_NAME_BYTES, MAX_NEW_OPS, Ref, Value};

/// The most values in one freeze. Its thaw needs the priority of an op for each.
pub const MAX_PINS: usize = MAX_NEW_OPS;
/// The longest note.
pub const MAX_NOTE_BYTES: usize = 1_000;
/// What a pin takes in the solver.
const PIN_BYTES: usize = 40;

/// What a freeze tells those whom it stops.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sign {
    /// Its name, which no other accepted freeze has.
    pub name: String,
    /// The name of the user who made it. Rights go by its writer, and not by this.
    pub owner: String,
    /// Why it was made.
    pub note: String,
}

impl fmt::Display for Sign {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &*self.owner {
            "" => write!(formatter, "the freeze {}", self.name)?,
            owner => write!(formatter, "{owner}'s freeze {}", self.name)?,
        }
        if self.note.is_empty() { Ok(()) } else { write!(formatter, " ({})", self.note) }
    }
}

/// The values that some shapes are to keep.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freeze {
    /// Its name, owner and note.
    pub sign: Sign,
    /// The freeze that it is a part of.
    pub(crate) whole: Option<Ref>,
    /// The shapes that it freezes, oldest first, and then those of which it only pins inputs.
    pub(crate) shapes: Box<[Ref]>,
    pub(super) frozen: usize,
    pub(super) pins: Pins,
    /// See [`super::blueprint`].
    pub(crate) blueprint: super::blueprint::Blueprint,
}

impl fmt::Debug for Freeze {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of {} shapes, with {} pins", self.sign, self.frozen, self.pins.count)
    }
}

impl Freeze {
    /// The freeze that it is a part of, if it pins shapes which have come back after a breach, or [loosens](Self::loosens) that.
    pub fn mends(&self) -> Option<Id> {
        self.whole.map(|it| it.0)
    }

    /// The shapes that it freezes.
    pub fn frozen(&self) -> &[Ref] {
        &self.shapes[..self.frozen]
    }

    /// Each pin's shape, field and value, the strongest first.
    pub fn values(&self) -> Vec<(Ref, Field, Value)> {
        self.values_if(|_, _| true)
    }

    /// Those that pass a test of their shape's index and their field.
    pub(super) fn values_if(&self, test: impl Fn(usize, &Field) -> bool) -> Vec<(Ref, Field, Value)> {
        let mut all = Vec::new();
        self.visit(|shape, field, place, value| {
            all.extend(
                test(shape, field).then(|| (place, (self.shapes[shape], field.clone(), value.value()))),
            )
        });
        all.sort_unstable_by_key(|it| it.0);
        all.into_iter().map(|it| it.1).collect()
    }

    /// The attributes that show otherwise in a solved layout, since the `edit` that carries it had not seen some work.
    pub fn overrules(&self, layout: &Layout, edit: crate::Priority) -> Vec<(Id, Field)> {
        let slots = Vec::from_iter(self.shapes.iter().map(|it| layout.shapes.find(it.resolve(edit))));
        let (mut listed, mut differing) = (rustc_hash::FxHashSet::default(), Vec::new());
        self.visit(|index, field, _, value| {
            let Some(shape) = slots[index] else { return };
            let attr = layout.attr(shape, field);
            listed.extend(attr);
            if attr.is_none_or(|it| Pinned::of(layout, it) != value) {
                differing.push((layout.shapes.id(shape), field.clone()));
            }
        });
        for &shape in slots[..self.frozen].iter().flatten() {
            let added =
                layout.further_attrs(shape).filter(|(field, it)| !field.is_hidden() && !listed.contains(it));
            differing.extend(added.map(|(field, _)| (layout.shapes.id(shape), field.clone())));
        }
        differing
    }

    /// Visits the pins in the order of their shapes, each with its shape's index and its place.
    pub(super) fn visit(&self, mut visit: impl FnMut(usize, &Field, u32, Pinned)) {
        let outcome = self.pins.read(self.shapes.len(), |shape, field, place, value| {
            visit(shape, field, place, value);
            true
        });
        outcome.expect("it was checked as it was decoded");
    }

    pub(crate) fn is_valid(&self, time: u64) -> bool {
        let Sign { name, owner, note } = &self.sign;
        let is_within_limits = is_name(name)
            && owner.len() <= MAX_NAME_BYTES
            && note.len() <= MAX_NOTE_BYTES
            && self.pins.count <= MAX_PINS.min(self.pins.places.len())
            && self.frozen <= self.shapes.len()
            && self.frozen().is_sorted_by_key(|it| (it.0.time() == 0, it.0))
            && self.shapes.iter().chain(self.whole.as_ref()).all(|it| it.0.time() < time);
        is_within_limits && {
            let mut places = FixedBitSet::with_capacity(self.pins.count);
            let is_new = |_, _: &Field, place, _: Pinned| {
                (place as usize) < places.len() && !places.put(place as usize)
            };
            self.pins.read(self.shapes.len(), is_new).is_ok() && places.is_full()
        }
    }

    /// About the memory that it takes in a layout.
    pub(crate) fn size_bytes(&self) -> usize {
        let Pins { count, fields, places, numbers, texts } = &self.pins;
        let columns = fields.len() + places.len() + numbers.len() + texts.len();
        size_of_val(&*self.shapes)
            + columns
            + count.saturating_mul(PIN_BYTES).min(1 << 30)
            + self.blueprint.size_bytes()
    }
}

/// The end of a freeze. It does nothing until it is accepted, and then writes every pinned value at its own priority.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Thaw {
    /// The freeze's name.
    pub name: String,
    pub(crate) ended: Box<[Ref]>,
    /// The attributes that were added to its shapes in ignorance of it, which it has hidden. They are taken away.
    /// One more marks each shape that [never had a size](crate::ShapeView::never_had_a_size).
    pub strays: Vec<(Id, Field)>,
}

impl Thaw {
    /// The freeze's identity.
    pub fn freeze(&self) -> Id {
        self.ended[0].0
    }

    /// That, and those of the parts that have mended it, oldest first.
    pub fn ended(&self) -> impl Iterator<Item = Id> {
        self.ended.iter().map(|it| it.0)
    }

    pub(crate) fn is_valid(&self, time: u64) -> bool {
        is_name(&self.name)
            && !self.ended.is_empty()
            && self.ended().all(|id| (1..time).contains(&id.time()))
            && self
                .strays
                .iter()
                .all(|(shape, field)| shape.time() < time && field.can_be_added() && !field.is_hidden())
    }
}

/// A pin's value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pinned<'a> {
    /// It is raw, so it may be the error value.
    Number(i64),
    /// `None` is the error value.
    Text(Option<&'a str>),
}

impl<'a> Pinned<'a> {
    /// An attribute's solved value.
    pub fn of(layout: &'a Layout, attr: Attr) -> Self {
        let (solver, raw) = (&layout.solver, layout.solver.value(attr));
        if solver.is_text(attr) { Self::Text(solver.texts.get(raw)) } else { Self::Number(raw) }
    }

    pub fn raw(self, texts: &mut Texts) -> i64 {
        match self {
            Self::Number(raw) => raw,
            Self::Text(text) => text.map_or(ERROR, |text| texts.intern(text)),
        }
    }

    pub fn value(self) -> Value {
        match self {
            Self::Number(ERROR) | Self::Text(None) => Value::Error,
            Self::Number(number) => Value::Number(number),
            Self::Text(Some(text)) => Value::Text(text.into()),
        }
    }

    fn can_be_held(self) -> bool {
        match self {
            Self::Number(raw) => raw == ERROR || (-MAX_RAW..=MAX_RAW).contains(&raw),
            Self::Text(text) => text.is_none_or(|text| text.len() <= MAX_TEXT_BYTES),
        }
    }
}

/// Pins as columns, shape by shape.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Pins {
    pub count: usize,
    /// For each shape, how many it has, and their fields.
    fields: Vec<u8>,
    places: Vec<u8>,
    /// Each as its distance from the last of its field.
    numbers: Vec<u8>,
    texts: Vec<u8>,
}

impl Pins {
    /// The solved values of each shape's attributes, which are given with their places.
    pub fn of<'a>(layout: &Layout, shapes: impl Iterator<Item = &'a [(Attr, u32)]>) -> Self {
        let [mut fields, mut places, mut numbers, mut texts]: [Column; 4] = Default::default();
        let (mut known, mut lasts, mut count) = (Dictionary::new(), rustc_hash::FxHashMap::default(), 0);
        for attrs in shapes {
            fields.put_unsigned(attrs.len() as u64);
            count += attrs.len();
            for &(attr, place) in attrs {
                let field = layout.place(attr).1;
                known.put(&mut fields, field, field);
                places.put_near(place.into());
                match Pinned::of(layout, attr) {
                    Pinned::Number(raw) => {
                        numbers.put_signed(raw.wrapping_sub(lasts.insert(field, raw).unwrap_or(0)))
                    }
                    Pinned::Text(text) => texts.put(&text),
                }
            }
        }
        Self { count, fields: fields.bytes, places: places.bytes, numbers: numbers.bytes, texts: texts.bytes }
    }

    /// `visit` says whether a pin is valid.
    fn read(
        &self,
        shapes: usize,
        mut visit: impl FnMut(usize, &Field, u32, Pinned) -> bool,
    ) -> Result<(), DecodeError> {
        let [mut fields, mut places, mut numbers, mut texts] =
            [&self.fields, &self.places, &self.numbers, &self.texts].map(|it| Reader::new(it));
        let mut known = Vec::<(Field, i64)>::new();
        let adopt = |field: Field| require(!field.is_hidden(), "a pin is hidden").map(|()| (field, 0));
        for shape in 0..shapes {
            for _ in 0..fields.take_count()? {
                let index = fields.take_place(&mut known, adopt)?;
                let (field, last) = &mut known[index];
                let value = if field.is_text() {
                    Pinned::Text(texts.take()?)
                } else {
                    *last = last.wrapping_add(numbers.take_signed()?);
                    Pinned::Number(*last)
                };
                let place = places.take_near()? as u32;
                require(value.can_be_held() && visit(shape, field, place, value), "a pin is out of range")?;
            }
        }
        Ok(())
    }
}
