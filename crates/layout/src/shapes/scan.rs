//! Reading a few attributes of very many shapes. Names are looked up once, and texts come as keys.
//!
//! It reads a **block** of 64 slots at a time. A `u64` is a set of places in the block.

use std::borrow::Cow;

use loft_solver::{Attr, ERROR, NONE, in_range};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::{Further, Shapes};
use crate::field::shorthand;
use crate::{Field, Layout};

/// How many slots a block has.
pub const BLOCK_SLOTS: usize = u64::BITS as usize;

/// Each guess costs a few cache misses, so for more further attributes than this one walk is quicker.
const MOST_GUESSED: usize = 2;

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
    /// Its index among the standard attributes of a box, and of a pipe. Any other is in the shape's list.
    Plain([Option<usize>; 2]),
    /// A box's position along an axis, plus so many halves of its size.
    Shorthand { axis: usize, halves: i64 },
    /// A name that is derived from another, so that its meaning depends on the shape.
    Derived,
}

struct Reading {
    name: String,
    source: Source,
    /// The slots of the further fields that have its name: a number, a text, both or neither.
    fields: SmallVec<[u32; 2]>,
    /// How far from the start of its list it was last found. Shapes that were made alike have it equally far.
    offset: u32,
    /// The places whose lists have been found to have it, and their attributes.
    found: u64,
    attrs: [Option<Attr>; BLOCK_SLOTS],
}

/// A cursor over the shapes of a solved layout. It walks a shape's further attributes once, however many are read.
pub struct Scan<'a> {
    layout: &'a Layout,
    readings: Vec<Reading>,
    /// By the slot of a further field: its column or `NONE`, and whether it is a text that users see.
    columns: Vec<u32>,
    is_shown_text: Vec<bool>,
    /// The shapes that were given the same id as another.
    namesakes: FxHashSet<u32>,
    first_slot: u32,
    pipes: u64,
    /// The places that have a list which has not been walked.
    unwalked: u64,
}

impl Layout {
    /// A scan, which must [go to](Scan::go_to) a block before it reads.
    pub fn scan(&self) -> Scan<'_> {
        let fields = &self.shapes.fields.slab;
        let is_shown_text = |slot| fields[slot].0.is_text() && !fields[slot].0.is_hidden();
        Scan {
            layout: self,
            readings: Vec::new(),
            columns: vec![NONE; fields.slots() as usize],
            is_shown_text: (0..fields.slots()).map(is_shown_text).collect(),
            namesakes: self.shapes.registry.namesakes().collect(),
            first_slot: 0,
            pipes: 0,
            unwalked: 0,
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
}

impl Shapes {
    /// Whether any entry of the list that starts at `next` passes a test, which is given its slot too.
    #[inline(always)]
    fn any_listed(&self, mut next: u32, mut passes: impl FnMut(u32, &Further) -> bool) -> bool {
        while next != NONE {
            // A list mostly lies in a row. Counting along it, a step need not wait for the load of the one before.
            for slot in next..NONE {
                let entry = &self.further[slot];
                if passes(slot, entry) {
                    return true;
                }
                if entry.next.wrapping_sub(slot) != 1 {
                    next = entry.next;
                    break;
                }
            }
        }
        false
    }
}

/// The places in a set, in order.
#[inline]
pub fn places(mut set: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = (set != 0).then(|| set.trailing_zeros() as usize % BLOCK_SLOTS)?;
        set &= set - 1;
        Some(place)
    })
}

/// Only places that [`go_to`](Self::go_to) has returned may be read.
impl<'a> Scan<'a> {
    /// The column of an attribute, or of a shorthand such as `right`. It can be read from the next block on.
    pub fn column(&mut self, name: &str) -> Column {
        let column = self.readings.iter().position(|known| known.name == name).unwrap_or_else(|| {
            let source = match shorthand(name) {
                Some((position, halves, _)) => {
                    Source::Shorthand { axis: (position == Field::Y).into(), halves }
                }
                None if name.ends_with("~text") => Source::Derived,
                None => Source::Plain([false, true].map(|it| Field::named(name, false).standard_index(it))),
            };
            let mut fields = SmallVec::new();
            for field in [false, true].map(|text| Field::named(name, text)) {
                if let Some(slot) = self.layout.shapes.fields.find(&field).filter(|_| !field.is_hidden()) {
                    self.columns[slot as usize] = self.readings.len() as u32;
                    fields.push(slot);
                }
            }
            self.readings.push(Reading {
                name: name.into(),
                source,
                fields,
                offset: 0,
                found: 0,
                attrs: [None; BLOCK_SLOTS],
            });
            self.readings.len() - 1
        });
        Column(column as u32)
    }

    /// Goes to a block, and returns those of some places that hold a shape.
    pub fn go_to(&mut self, block: u32, among: u64) -> u64 {
        let (first_slot, mut occupied, mut pipes, mut unwalked) = (block * u64::BITS, 0, 0, 0);
        for place in places(among).filter(|&place| self.layout.is_occupied(first_slot + place as u32)) {
            let shape = &self.layout.shapes.slab[first_slot + place as u32];
            occupied |= 1 << place;
            pipes |= u64::from(shape.is_pipe()) << place;
            unwalked |= u64::from(shape.further != NONE) << place;
        }
        (self.first_slot, self.pipes, self.unwalked) = (first_slot, pipes, unwalked);
        self.readings.iter_mut().for_each(|reading| reading.found = 0);
        occupied
    }

    #[inline]
    fn slot(&self, place: usize) -> u32 {
        self.first_slot + place as u32
    }

    #[inline]
    fn standard(&self, place: usize, index: usize) -> Attr {
        self.layout.shapes.slab[self.slot(place)].first.nth(index)
    }

    /// Reads a column at some places. The other cells are left as they are.
    pub fn read(&mut self, Column(column): Column, among: u64, cells: &mut [Cell; BLOCK_SLOTS]) {
        places(among).for_each(|place| cells[place] = Cell::Missing);
        match self.readings[column as usize].source {
            Source::Plain(indexes) => {
                let mut listed = 0;
                for (index, among) in indexes.into_iter().zip([among & !self.pipes, among & self.pipes]) {
                    match index {
                        Some(index) => {
                            places(among).for_each(|it| cells[it] = self.value(self.standard(it, index)))
                        }
                        None => listed |= among,
                    }
                }
                if self.readings.iter().filter(|it| !it.fields.is_empty()).count() <= MOST_GUESSED {
                    self.guess(column, listed);
                }
                self.walk(column, listed);
                let Reading { found, attrs, .. } = &self.readings[column as usize];
                for place in places(listed & found) {
                    cells[place] = attrs[place].map_or(Cell::Missing, |attr| self.value(attr));
                }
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
            Source::Derived => {
                for place in places(among) {
                    let found =
                        self.layout.shapes.attr_named(self.slot(place), &self.readings[column as usize].name);
                    cells[place] = found.map_or(Cell::Missing, |(_, attr)| self.value(attr));
                }
            }
        }
    }

    /// Looks for a column where it last was, which saves most walks.
    fn guess(&mut self, column: u32, among: u64) {
        let (Layout { shapes, solver, .. }, reading) = (self.layout, &mut self.readings[column as usize]);
        let [field] = reading.fields[..] else { return };
        for place in places(among & self.unwalked & !reading.found) {
            let shape = self.first_slot + place as u32;
            let slot = shapes.slab[shape].further.wrapping_add(reading.offset);
            let entry = (slot < shapes.further.slots()).then(|| &shapes.further[slot]);
            if let Some(entry) = entry.filter(|it| it.field == field && solver.owner(it.attr) == shape) {
                reading.found |= 1 << place;
                reading.attrs[place] = Some(entry.attr);
            }
        }
    }

    /// Walks those of some lists that may have a column, and notes every column. Of a number and a text with one name, the number is first.
    fn walk(&mut self, wanted: u32, among: u64) {
        let Reading { fields, found, .. } = &self.readings[wanted as usize];
        let walked = if fields.is_empty() { 0 } else { among & self.unwalked & !found };
        self.unwalked &= !walked;
        let (shapes, readings, columns) = (&self.layout.shapes, &mut self.readings[..], &self.columns[..]);
        for place in places(walked) {
            let first = shapes.slab[self.first_slot + place as u32].further;
            shapes.any_listed(first, |slot, entry| {
                let reading = readings.get_mut(columns[entry.field as usize] as usize);
                if let Some(reading) = reading.filter(|it| it.found >> place & 1 == 0) {
                    reading.found |= 1 << place;
                    reading.attrs[place] = Some(entry.attr);
                    reading.offset = slot.wrapping_sub(first);
                }
                false
            });
        }
    }

    #[inline(always)]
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

    /// Those of some places whose shape has a text that passes a test, which is given its key.
    pub fn with_text(&self, among: u64, mut passes: impl FnMut(u32) -> bool) -> u64 {
        let Layout { shapes, solver, .. } = self.layout;
        let mut passes = |attr| solver.value(attr).try_into().is_ok_and(&mut passes);
        let mut passed = 0;
        for place in places(among) {
            let has_passed = shapes.any_listed(shapes.slab[self.slot(place)].further, |_, entry| {
                self.is_shown_text[entry.field as usize] && passes(entry.attr)
            });
            passed |= u64::from(has_passed) << place;
        }
        for field in [Field::Part, Field::Label] {
            for place in places(among & !passed) {
                let index = field.standard_index(self.pipes >> place & 1 != 0).expect("every kind has it");
                passed |= u64::from(passes(self.standard(place, index))) << place;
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

#[inline]
fn number(raw: i64) -> Cell {
    if in_range(raw) { Cell::Number(raw) } else { Cell::Error }
}
