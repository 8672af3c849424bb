//! Finding, adding and removing a shape's attributes.

use std::borrow::Cow;

use loft_solver::{Attr, Column, Texts};
use smallvec::SmallVec;

use super::Shapes;
use crate::apply::FETCHED_OPS;
use crate::field::Class;
use crate::registry::{derived, parse_identity};
use crate::unwritten::{UNWRITTEN, unwritten_priority};
use crate::{Field, Handle, Id, Layout, MAX_NAME_BYTES, Priority, Value};

/// What an attribute's name is derived from, if it may be derived, and whether that is a text.
pub fn underived(name: &str) -> Option<(&str, bool)> {
    name.strip_suffix("~text").map(|it| (it, true)).or_else(|| Some((name.strip_suffix("~number")?, false)))
}

impl Shapes {
    /// The fields that a shape has by its kind.
    #[inline]
    pub fn standard(&self, shape: u32) -> &'static [Field] {
        Field::of_pipe_or_box(self.slab[shape].is_pipe())
    }

    /// Those, with their attributes.
    #[inline]
    pub fn standard_attrs<'a>(&self, shape: u32) -> impl Iterator<Item = (&'a Field, Attr)> + use<'a> {
        let first = self.slab[shape].first();
        self.standard(shape).iter().enumerate().map(move |(index, field)| (field, first.nth(index)))
    }

    /// The attribute of one of those.
    #[inline]
    pub fn standard_attr(&self, shape: u32, field: &Field) -> Option<Attr> {
        let shape = &self.slab[shape];
        field.standard_index(shape.is_pipe()).map(|index| shape.first().nth(index))
    }

    /// Whether one of a shape's attributes is a coordinate of its corner or of one of its ends.
    #[inline]
    pub fn is_position(&self, shape: u32, attr: Attr) -> bool {
        self.standard_attrs(shape).any(|(field, it)| it == attr && field.class() == Class::Position)
    }

    /// The column of a further field, if any shape has that.
    #[inline]
    pub fn column(&self, field: &Field) -> Option<Column> {
        self.fields.find(field).map(|slot| Column::new(slot, field.is_text()))
    }

    /// The number of the column of the further text or number with a name.
    #[inline]
    pub fn further_slot(&self, name: &str, is_text: bool) -> Option<u32> {
        self.fields.named(name, |it| it.is_text() == is_text)
    }

    /// Whether there is a column with a name, of either type.
    #[inline]
    pub fn has_further(&self, name: &str) -> bool {
        self.fields.named(name, |_| true).is_some()
    }

    #[inline]
    pub fn field(&self, column: Column) -> &Field {
        &self.fields.slab[column.number()].0
    }
}

impl Layout {
    /// The columns of a shape's further attributes, in order of field.
    #[inline]
    pub(crate) fn columns_of(&self, shape: u32) -> SmallVec<[Column; 24]> {
        self.solver.columns().of(shape, |column| self.shapes.field(column))
    }

    /// A shape's attributes: the standard ones in their order, and then the rest in order of field.
    #[inline]
    pub(crate) fn attrs(&self, shape: u32) -> impl Iterator<Item = (&Field, Attr)> {
        let (mut standard, mut further) = (self.shapes.standard_attrs(shape), None);
        std::iter::from_fn(move || {
            standard.next().or_else(|| further.get_or_insert_with(|| self.further_attrs(shape)).next())
        })
    }

    /// Those that users see.
    pub(crate) fn shown_attrs(&self, shape: u32) -> impl Iterator<Item = (&Field, Attr)> {
        self.attrs(shape).filter(|&(field, attr)| !field.is_hidden() && !self.is_absent(attr))
    }

    #[inline]
    pub(crate) fn further_attrs(&self, shape: u32) -> impl Iterator<Item = (&Field, Attr)> {
        let columns = self.columns_of(shape).into_iter();
        columns.map(move |column| (self.shapes.field(column), self.solver.columns().handle(shape, column)))
    }

    /// Those that have cells: the standard ones in their order, and then some others. No constraint or keep names any other.
    #[inline]
    pub(crate) fn cells(&self, shape: u32) -> impl Iterator<Item = Attr> {
        self.shapes.standard_attrs(shape).map(|(_, attr)| attr).chain(self.solver.columns().moved(shape))
    }

    #[inline]
    pub(crate) fn attr(&self, shape: u32, field: &Field) -> Option<Attr> {
        self.shapes
            .standard_attr(shape, field)
            .or_else(|| self.further_attr(shape, field).map(|(_, attr)| attr))
    }

    fn further_attr(&self, shape: u32, field: &Field) -> Option<(&Field, Attr)> {
        let column = self.shapes.column(field)?;
        Some((self.shapes.field(column), self.solver.columns().find(shape, column)?))
    }

    /// Makes it quicker to find, read or write a few dozen attributes next.
    pub(crate) fn fetch_attrs<'a>(&self, places: impl Iterator<Item = (u32, &'a Field)>) {
        let (mut cells, mut further) =
            (SmallVec::<[_; FETCHED_OPS]>::new(), SmallVec::<[_; FETCHED_OPS]>::new());
        for (shape, field) in places {
            match self.shapes.standard_attr(shape, field) {
                Some(cell) => cells.push(cell),
                None => further.extend(self.shapes.column(field).map(|column| (shape, column))),
            }
        }
        self.solver.fetch_wishes(&cells);
        self.solver.columns().fetch(further.into_iter());
    }

    /// The same for further attributes, by their names.
    pub(crate) fn fetch_named<'a>(&self, places: impl Iterator<Item = (u32, &'a str)>) {
        let fields = &self.shapes.fields;
        let column =
            |name| fields.named(name, |_| true).map(|it| Column::new(it, fields.slab[it].0.is_text()));
        self.solver.columns().fetch(places.filter_map(|(shape, name)| Some((shape, column(name)?))));
    }

    /// The attribute of the shape with a given identity.
    pub(crate) fn attr_of(&self, shape: Id, field: &Field) -> Option<Attr> {
        self.attr(self.shapes.find(shape)?, field)
    }

    /// The name that one of a shape's fields shows. That is a derived one if it shows beside a [rival](crate::rivals) that has its own.
    #[inline]
    pub(crate) fn field_name<'a>(&self, shape: u32, field: &'a Field) -> Cow<'a, str> {
        let (Field::Number(name) | Field::Text(name)) = field else { return field.name().into() };
        let is_beside = |(_, rival): (&Field, Attr)| {
            let attr = self.attr(shape, field).filter(|&attr| !self.is_absent(attr));
            attr.is_some_and(|attr| {
                self.outranking(attr).is_some() || field.is_text() && self.outranking(rival).is_none()
            })
        };
        match self.further_named(shape, name, !field.is_text()).is_some_and(is_beside) {
            true => derived(name, if field.is_text() { "text" } else { "number" }).into(),
            false => field.name().into(),
        }
    }

    /// The further text or number that was given a name.
    #[inline]
    fn further_named(&self, shape: u32, name: &str, is_text: bool) -> Option<(&Field, Attr)> {
        let column = Column::new(self.shapes.further_slot(name, is_text)?, is_text);
        let attr = self.solver.columns().find(shape, column).filter(|&attr| !self.is_absent(attr))?;
        Some((self.shapes.field(column), attr))
    }

    /// The attribute that shows a name.
    pub(crate) fn attr_named(&self, shape: u32, name: &str) -> Option<(&Field, Attr)> {
        let shows = |(field, _): &(&Field, Attr)| !field.is_hidden() && self.field_name(shape, field) == name;
        let standard = Field::standard_named(name)
            .and_then(|it| self.shapes.standard_attrs(shape).find(|(field, _)| **field == it));
        let plain =
            || [false, true].into_iter().find_map(|text| self.further_named(shape, name, text).filter(shows));
        standard.or_else(plain).or_else(|| match underived(name)? {
            // A long name is cut short in a derived one, between two letters.
            _ if name.len() + size_of::<char>() > MAX_NAME_BYTES => self.shown_attrs(shape).find(shows),
            (stem, is_text) => self.further_named(shape, stem, is_text).filter(shows),
        })
    }

    /// The shape and field of an attribute.
    #[inline]
    pub(crate) fn place(&self, attr: Attr) -> (u32, &Field) {
        let shape = self.solver.owner(attr);
        match self.solver.column(attr) {
            Some(column) => (shape, self.shapes.field(column)),
            None => {
                (shape, &self.shapes.standard(shape)[attr.index() - self.shapes.slab[shape].first().index()])
            }
        }
    }

    /// A raw value of the attribute's type.
    pub(crate) fn typed(&self, attr: Attr, raw: i64) -> Value {
        Value::from_raw(raw, self.solver.is_text(attr), &self.solver.texts)
    }

    /// Takes a write if it outranks the attribute's, adding the attribute if need be. An origin never changes.
    #[inline]
    pub(crate) fn merge_write(&mut self, shape: u32, field: &Field, value: &Value, priority: Priority) {
        self.merge_raw(shape, field, |texts| value.to_raw(field.is_text(), texts), priority);
    }

    /// The same, given how to come by its raw value.
    #[inline]
    pub(crate) fn merge_raw(
        &mut self,
        shape: u32,
        field: &Field,
        raw: impl FnOnce(&mut Texts) -> i64,
        priority: Priority,
    ) {
        let attr = self.attr(shape, field);
        if attr.map_or_else(
            || self.shapes.column(field).is_some() || field.can_be_added(),
            |attr| priority > self.solver.written(attr).1 && !field.is_origin(),
        ) {
            let raw = raw(&mut self.solver.texts);
            match attr {
                Some(attr) => self.set_write(attr, raw, priority),
                None => _ = self.add_further(shape, field, raw, priority),
            }
        }
    }

    /// Gives a shape an attribute that it lacks.
    pub(crate) fn add_further(&mut self, shape: u32, field: &Field, raw: i64, priority: Priority) -> Attr {
        let column = Column::new(self.shapes.fields.acquire(field, || field.clone()), field.is_text());
        if field.is_origin() {
            self.note_origin(shape, raw);
        }
        let priority =
            if priority == UNWRITTEN { unwritten_priority(self.shapes.id(shape), field) } else { priority };
        let attr =
            self.solver.add_in_column(shape, column, (raw, priority), |column| self.shapes.field(column));
        self.pin_if_frozen(shape, field, attr)
    }

    /// Puts a shape in the line that its origin's raw value names.
    pub(crate) fn note_origin(&mut self, shape: u32, raw: i64) {
        let (shape, origin) = (self.shapes.id(shape), self.solver.texts.get(raw).and_then(parse_identity));
        origin
            .filter(|&it| it < shape)
            .into_iter()
            .for_each(|origin| self.shapes.lines.insert(Handle { origin, shape }));
    }

    /// Removes a further attribute that no constraint names.
    pub(crate) fn drop_further(&mut self, shape: u32, field: &Field) {
        self.drop_from_column(shape, self.shapes.column(field).expect("the shape has it"));
    }

    pub(super) fn drop_from_column(&mut self, shape: u32, column: Column) {
        if self.shapes.field(column).is_origin() {
            self.shapes.lines.remove(self.shapes.id(shape));
        }
        self.slot_versions.remove(self.solver.columns().handle(shape, column));
        self.solver.remove_from_column(shape, column);
        self.shapes.fields.release(column.number());
    }
}
