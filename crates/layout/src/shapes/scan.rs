//! Reading a few attributes of very many shapes. Names are looked up once, and texts come as keys.

use std::borrow::Cow;

use loft_solver::{Attr, ERROR, NONE, in_range};
use rustc_hash::FxHashSet;

use crate::field::shorthand;
use crate::{Field, Layout};

/// An attribute's solved value, as a [`Scan`] reads it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cell {
    /// The shape has no such attribute.
    Missing,
    /// The error value.
    Error,
    /// Micrometres.
    Number(i64),
    /// The key of a [text](Scan::text). Equal texts have equal keys, and the empty one has 0.
    Text(u32),
}

/// The name of an attribute, made ready for one [`Scan`].
#[derive(Clone, Copy, Debug)]
pub struct Column(u32);

enum Source {
    /// Its place among the standard attributes of a box, and of a pipe. Any other is in the shape's list.
    Plain([Option<usize>; 2]),
    /// A box's position along an axis, plus so many halves of its size.
    Shorthand { axis: usize, halves: i64 },
    /// A name that is derived from another, so that its meaning depends on the shape.
    Derived(String),
}

/// A cursor over the shapes of a solved layout. It walks a shape's further attributes once, however many are read.
pub struct Scan<'a> {
    layout: &'a Layout,
    sources: Vec<(String, Source)>,
    /// By the slot of a further field, its column or `NONE`.
    columns: Vec<u32>,
    /// By column: the last shape that was found to have it in its list, and its attribute there.
    listed: Vec<Option<(u32, Attr)>>,
    /// The shapes that were given the same id as another.
    namesakes: FxHashSet<u32>,
    slot: u32,
    /// How far the walk of this shape's list has come.
    unwalked: u32,
}

impl Layout {
    /// A scan, which must [go to](Scan::go_to) a shape before it reads.
    pub fn scan(&self) -> Scan<'_> {
        Scan {
            layout: self,
            sources: Vec::new(),
            columns: vec![NONE; self.shapes.fields.slab.slots() as usize],
            listed: Vec::new(),
            namesakes: self.shapes.registry.namesakes().collect(),
            slot: NONE,
            unwalked: NONE,
        }
    }

    /// The names of the further attributes that some shape has, in no set order. One may come twice.
    pub fn further_names(&self) -> impl Iterator<Item = &str> {
        self.shapes.fields.values().filter(|field| !field.is_hidden()).map(Field::name)
    }
}

impl<'a> Scan<'a> {
    /// The column of an attribute, or of a shorthand such as `right`. It can be read from the next shape on.
    pub fn column(&mut self, name: &str) -> Column {
        let column = self.sources.iter().position(|(known, _)| known == name).unwrap_or_else(|| {
            let source = match shorthand(name) {
                Some((position, halves, _)) => {
                    Source::Shorthand { axis: (position == Field::Y).into(), halves }
                }
                None if name.ends_with("~text") => Source::Derived(name.into()),
                None => Source::Plain([false, true].map(|it| Field::named(name, false).standard_index(it))),
            };
            for field in [false, true].map(|text| Field::named(name, text)) {
                if let Some(slot) = self.layout.shapes.fields.find(&field).filter(|_| !field.is_hidden()) {
                    self.columns[slot as usize] = self.sources.len() as u32;
                }
            }
            self.sources.push((name.into(), source));
            self.listed.push(None);
            self.sources.len() - 1
        });
        Column(column as u32)
    }

    /// Goes to a slot, and says whether a shape is in it. If none is, nothing may be read.
    #[inline]
    pub fn go_to(&mut self, slot: u32) -> bool {
        let is_occupied = self.layout.is_occupied(slot);
        if is_occupied {
            (self.slot, self.unwalked) = (slot, self.layout.shapes.slab[slot].further);
        }
        is_occupied
    }

    /// The shape's value in a column.
    #[inline]
    pub fn cell(&mut self, Column(column): Column) -> Cell {
        let shape = &self.layout.shapes.slab[self.slot];
        let attr = match &self.sources[column as usize].1 {
            Source::Plain(places) => match places[usize::from(shape.is_pipe())] {
                Some(place) => Some(shape.first.nth(place)),
                None => self.walk_to(column),
            },
            Source::Shorthand { .. } if shape.is_pipe() => None,
            &Source::Shorthand { axis, halves } => {
                return match [axis, axis + 2].map(|place| self.value(shape.first.nth(place))) {
                    [position, _] if halves == 0 => position,
                    [Cell::Number(position), Cell::Number(size)] => {
                        number(position + ((size * halves + 1) >> 1))
                    }
                    _ => Cell::Error,
                };
            }
            Source::Derived(name) => self.layout.shapes.attr_named(self.slot, name).map(|(_, attr)| attr),
        };
        attr.map_or(Cell::Missing, |attr| self.value(attr))
    }

    /// Goes on along the shape's list until it has a column. Of a number and a text with one name, the number is first.
    #[inline]
    fn walk_to(&mut self, wanted: u32) -> Option<Attr> {
        let (slot, further) = (self.slot, &self.layout.shapes.further);
        let found = |entry: Option<(u32, Attr)>| entry.filter(|it| it.0 == slot).map(|it| it.1);
        let (mut attr, mut next) = (found(self.listed[wanted as usize]), self.unwalked);
        while attr.is_none() && next != NONE {
            let entry = &further[next];
            let column = self.columns[entry.field as usize];
            if let Some(listed) = self.listed.get_mut(column as usize).filter(|it| found(**it).is_none()) {
                *listed = Some((slot, entry.attr));
                attr = (column == wanted).then_some(entry.attr);
            }
            next = entry.next;
        }
        self.unwalked = next;
        attr
    }

    #[inline]
    fn value(&self, attr: Attr) -> Cell {
        match self.layout.solver.value(attr) {
            ERROR => Cell::Error,
            raw if self.layout.solver.is_text(attr) => Cell::Text(raw as u32),
            raw => number(raw),
        }
    }

    /// The text that a key stands for.
    #[inline]
    pub fn text(&self, key: u32) -> &'a str {
        self.layout.solver.texts.get(key.into()).expect("only the error value has no text")
    }

    /// The keys of all the shape's texts.
    #[inline]
    pub fn texts(&self) -> impl Iterator<Item = u32> + '_ {
        let attrs = self.layout.shapes.shown_attrs(self.slot).filter(|(field, _)| field.is_text());
        attrs.filter_map(|(_, attr)| self.layout.solver.value(attr).try_into().ok())
    }

    /// A small number that is the same for shapes of one kind.
    #[inline]
    pub fn kind_key(&self) -> u32 {
        self.layout.shapes.slab[self.slot].kind()
    }

    /// The shape's kind.
    pub fn kind(&self) -> &'a str {
        self.layout.shapes.kind(self.slot)
    }

    /// The id that the shape shows.
    #[inline]
    pub fn id(&self) -> Cow<'a, str> {
        let shapes = &self.layout.shapes;
        if self.namesakes.contains(&self.slot) {
            shapes.name(self.slot)
        } else {
            shapes.given_name(self.slot).into()
        }
    }

    /// Whether it is a pipe, and its `x1`, `y1`, `x2` and `y2`, or else its `x`, `y`, `w` and `h`.
    #[inline]
    pub fn place(&self) -> (bool, [Cell; 4]) {
        let shape = &self.layout.shapes.slab[self.slot];
        let cell = |place| number(self.layout.solver.value(shape.first.nth(place)));
        (shape.is_pipe(), [cell(0), cell(1), cell(2), cell(3)])
    }
}

#[inline]
fn number(raw: i64) -> Cell {
    if in_range(raw) { Cell::Number(raw) } else { Cell::Error }
}
