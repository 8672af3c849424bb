//! Reading a few attributes of very many shapes. Names are looked up once, and texts come as keys.
//!
//! It reads a **block** of 64 slots at a time. A `u64` is a set of places in the block.

use std::borrow::Cow;

use loft_solver::{ABSENT, Attr, BLOCK_SLOTS, ERROR, Entry, in_range, places};
use rustc_hash::FxHashSet;

use super::attributes::underived;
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

#[derive(Clone, Copy)]
enum Source {
    /// Its index among the standard attributes of a box, and of a pipe. Any other is a further one.
    Plain([Option<usize>; 2]),
    /// A box's position along an axis, plus so many halves of its size.
    Shorthand { axis: usize, halves: i64 },
    /// A name that may be derived from another, so that its meaning depends on the shape.
    ByShape,
}

struct Reading {
    name: String,
    source: Source,
    /// The further text and number that have its name.
    columns: [Option<loft_solver::Column>; 2],
}

/// A cursor over the shapes of a solved layout.
pub struct Scan<'a> {
    layout: &'a Layout,
    readings: Vec<Reading>,
    /// By the slot of a further field, whether it is a text that users see, and that is no shape's [rival](crate::rivals).
    is_shown_text: Vec<bool>,
    /// The texts that may be.
    contested_texts: Vec<loft_solver::Column>,
    /// The shapes that were given the same id as another.
    namesakes: FxHashSet<u32>,
    first_slot: u32,
    pipes: u64,
}

impl Layout {
    /// A scan, which must [go to](Scan::go_to) a block before it reads.
    pub fn scan(&self) -> Scan<'_> {
        let fields = &self.shapes.fields.slab;
        let texts = self.shapes.fields.values().filter(|it| it.is_text() && !it.is_hidden());
        let texts = texts.filter_map(|field| self.shapes.column(field));
        let (contested_texts, plain): (Vec<_>, Vec<_>) =
            texts.partition(|&it| self.rival_column(it).is_some());
        let mut is_shown_text = vec![false; fields.slots() as usize];
        plain.into_iter().for_each(|column| is_shown_text[column.number() as usize] = true);
        Scan {
            layout: self,
            readings: Vec::new(),
            is_shown_text,
            contested_texts,
            namesakes: self.shapes.registry.namesakes().collect(),
            first_slot: 0,
            pipes: 0,
        }
    }

    /// How many blocks of slots a scan can go to.
    pub fn shape_blocks(&self) -> u32 {
        self.shape_slots().div_ceil(u64::BITS)
    }

    /// The names of the further attributes that some shape has, in no set order. One may come twice.
    pub fn further_names(&self) -> impl Iterator<Item = &str> {
        self.shapes.fields.values().filter(|field| !field.is_hidden()).map(Field::name)
    }

    /// Whether some shape holds a number under a further name, even one that a text has replaced.
    pub fn has_had_numbers(&self, name: &str) -> bool {
        self.shapes.further_slot(name, false).is_some()
    }

    /// Those further attributes with a wanted name that some shape shows now. It reads shapes until it has met each.
    pub fn further_fields(&self, is_wanted: impl Fn(&str) -> bool) -> Vec<&Field> {
        let shows = |shape, field| self.attr(shape, field).is_some_and(|attr| !self.is_absent(attr));
        let wanted =
            self.shapes.fields.values().filter(|field| !field.is_hidden() && is_wanted(field.name()));
        wanted.filter(|&field| self.shapes().any(|shape| shows(shape.slot(), field))).collect()
    }
}

/// Only places that [`go_to`](Self::go_to) has returned may be read.
impl<'a> Scan<'a> {
    /// The block that it has gone to.
    pub fn block(&self) -> u32 {
        self.first_slot / u64::BITS
    }

    /// The column of an attribute, or of a shorthand such as `right`.
    pub fn column(&mut self, name: &str) -> Column {
        let column = self.readings.iter().position(|known| known.name == name).unwrap_or_else(|| {
            let source = match shorthand(name) {
                Some((position, halves, _)) => {
                    Source::Shorthand { axis: (position == Field::Y).into(), halves }
                }
                None if underived(name).is_some() => Source::ByShape,
                None => Source::Plain([false, true].map(|it| Field::named(name, false).standard_index(it))),
            };
            let shown = |field: Field| self.layout.shapes.column(&field).filter(|_| !field.is_hidden());
            let columns = [true, false].map(|text| shown(Field::named(name, text)));
            self.readings.push(Reading { name: name.into(), source, columns });
            self.readings.len() - 1
        });
        Column(column as u32)
    }

    /// Goes to a block, and returns those of some places that hold a shape.
    pub fn go_to(&mut self, block: u32, among: u64) -> u64 {
        let (first_slot, mut occupied, mut pipes) = (block * u64::BITS, 0, 0);
        for place in places(among).filter(|&place| self.layout.is_occupied(first_slot + place as u32)) {
            let shape = &self.layout.shapes.slab[first_slot + place as u32];
            occupied |= 1 << place;
            pipes |= u64::from(shape.is_pipe()) << place;
        }
        (self.first_slot, self.pipes) = (first_slot, pipes);
        occupied
    }

    #[inline]
    fn slot(&self, place: usize) -> u32 {
        self.first_slot + place as u32
    }

    #[inline]
    fn standard(&self, place: usize, index: usize) -> Attr {
        self.layout.shapes.slab[self.slot(place)].first().nth(index)
    }

    /// Reads a column at some places. The other cells are left as they are.
    pub fn read(&mut self, Column(column): Column, among: u64, cells: &mut [Cell; BLOCK_SLOTS]) {
        places(among).for_each(|place| cells[place] = Cell::Missing);
        match self.readings[column as usize].source {
            Source::Plain(indexes) => {
                let mut further = 0;
                for (index, among) in indexes.into_iter().zip([among & !self.pipes, among & self.pipes]) {
                    match index {
                        Some(index) => {
                            places(among).for_each(|it| cells[it] = self.value(self.standard(it, index)))
                        }
                        None => further |= among,
                    }
                }
                let (Reading { name, columns, .. }, mut found) = (&self.readings[column as usize], [0; 2]);
                for (column, found) in
                    columns.iter().zip(&mut found).filter_map(|(it, found)| Some(((*it)?, found)))
                {
                    let note = |place, raw| {
                        cells[place] = cell(raw, column.is_text());
                        *found |= 1u64 << place;
                    };
                    self.visit(further, |other| other == column, note);
                }
                // One of two rivals may have been emptied, and hide the other.
                let contested = if columns.iter().all(Option::is_some) { found[0] | found[1] } else { 0 };
                places(contested).for_each(|place| cells[place] = self.named(place, name));
            }
            Source::Shorthand { axis, halves } => {
                for place in places(among & !self.pipes) {
                    cells[place] = match [axis, axis + 2].map(|index| self.value(self.standard(place, index)))
                    {
                        [position, _] if halves == 0 => position,
                        [Cell::Number(position), Cell::Number(size)] => {
                            number(position + ((size * halves + 1) >> 1))
                        }
                        _ => Cell::Error,
                    };
                }
            }
            Source::ByShape => {
                places(among).for_each(|it| cells[it] = self.named(it, &self.readings[column as usize].name))
            }
        }
    }

    fn named(&self, place: usize, name: &str) -> Cell {
        self.layout.attr_named(self.slot(place), name).map_or(Cell::Missing, |(_, attr)| self.value(attr))
    }

    /// Gives the place and the raw solved value of further attributes.
    #[inline(always)]
    fn visit(
        &self,
        among: u64,
        is_wanted: impl Fn(loft_solver::Column) -> bool,
        mut visit: impl FnMut(usize, i64),
    ) {
        let solver = &self.layout.solver;
        let solved = |entry: Entry| match entry.moved {
            None => Some(entry.value()).filter(|&raw| raw != ABSENT),
            Some(attr) => Some(solver.value(attr)).filter(|&raw| raw != 0 || !self.layout.is_absent(attr)),
        };
        solver.columns().visit(
            self.first_slot / u64::BITS,
            among,
            is_wanted,
            #[inline(always)]
            |it| {
                let place = it.place;
                solved(it).into_iter().for_each(|raw| visit(place, raw));
            },
        );
    }

    #[inline(always)]
    fn value(&self, attr: Attr) -> Cell {
        cell(self.layout.solver.value(attr), self.layout.solver.is_text(attr))
    }

    /// The text that a key stands for.
    #[inline]
    pub fn text(&self, key: u32) -> &'a str {
        self.layout.solver.texts.get(key.into()).expect("only the error value has no text")
    }

    /// A small number for some texts that lie end to end, this one among them, and what gives them all.
    #[inline]
    pub fn text_page(&self, key: u32) -> Option<(usize, impl Fn() -> &'a str + use<'a>)> {
        self.layout.solver.texts.page(key.into())
    }

    /// All the ids in a block that has a shape, end to end, unless one may be derived.
    pub fn id_page(&self) -> Option<&'a str> {
        let is_plain =
            self.namesakes.is_empty() || (0..BLOCK_SLOTS).all(|it| !self.namesakes.contains(&self.slot(it)));
        is_plain.then(self.layout.shapes.registry.names.page(self.first_slot).1)
    }

    /// Those of some places whose shape has a text that passes a test, which is given its key.
    pub fn with_text(&self, among: u64, mut passes: impl FnMut(u32) -> bool) -> u64 {
        let (mut passes, mut passed) = (|raw: i64| raw.try_into().is_ok_and(&mut passes), 0);
        self.visit(
            among,
            |column| self.is_shown_text[column.number() as usize],
            #[inline(always)]
            |place, raw| passed |= u64::from(passes(raw)) << place,
        );
        for &column in &self.contested_texts {
            for place in places(among & !passed) {
                let attr = self.layout.solver.columns().find(self.slot(place), column);
                let shown =
                    attr.filter(|&it| !self.layout.is_absent(it)).map(|it| self.layout.solver.value(it));
                passed |= u64::from(shown.is_some_and(&mut passes)) << place;
            }
        }
        for field in [Field::Part, Field::Label] {
            for place in places(among & !passed) {
                let index = field.standard_index(self.pipes >> place & 1 != 0).expect("every kind has it");
                passed |= u64::from(passes(self.layout.solver.value(self.standard(place, index)))) << place;
            }
        }
        passed
    }

    /// A small number that is the same for shapes of one kind.
    #[inline]
    pub fn kind_key(&self, place: usize) -> u32 {
        self.layout.shapes.slab[self.slot(place)].kind()
    }

    /// A shape's kind.
    pub fn kind(&self, place: usize) -> &'a str {
        self.layout.shapes.kind(self.slot(place))
    }

    /// The id that a shape shows.
    #[inline]
    pub fn id(&self, place: usize) -> Cow<'a, str> {
        let (shapes, slot) = (&self.layout.shapes, self.slot(place));
        if self.namesakes.contains(&slot) { shapes.name(slot) } else { shapes.given_name(slot).into() }
    }

    /// Whether a shape is a pipe, and its `x1`, `y1`, `x2` and `y2`, or else its `x`, `y`, `w` and `h`.
    #[inline]
    pub fn geometry(&self, place: usize) -> (bool, [Cell; 4]) {
        let cell = |index| number(self.layout.solver.value(self.standard(place, index)));
        (self.pipes >> place & 1 != 0, [cell(0), cell(1), cell(2), cell(3)])
    }
}

#[inline(always)]
fn cell(raw: i64, is_text: bool) -> Cell {
    if is_text && raw != ERROR { Cell::Text(raw as u32) } else { number(raw) }
}

#[inline]
fn number(raw: i64) -> Cell {
    if in_range(raw) { Cell::Number(raw) } else { Cell::Error }
}
