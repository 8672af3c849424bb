//! How attributes are stored: in eight bytes each, until they are written again.
//!
//! - Attributes that are added together are a run, which has their owner and the priority that they were made at.
//! - An attribute's *cell* holds its value while that is still the first, and fits in 32 bits. Any other has a
//!   *write* of its own, which the cell points to. So has one with a keep or a pin.
//! - One that is added by [column](crate::columns) has no cell at first. Any handle can be read, but only that of a
//!   cell can be changed here.

use crate::pile::{HANDLE, Pile};
use crate::runs::Runs;
use crate::slab::NONE;
use crate::{
    ABSENT, Attr, ByCell, Column, Columns, Keep, MAX_HANDLES, MAX_STAMPS, Pin, Priority, Rank, Slab, Stamp,
    Stamps,
};

const TEXT: u32 = 1 << 31;
const HAS_WRITE: u32 = 1 << 30;
const HAS_NODE: u32 = 1 << 29;
/// Beside the handle of a write.
const KEPT: u32 = 1 << 31;
const PINNED: u32 = 1 << 30;

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
struct Cell {
    /// The value, or the handle of the write.
    word: u32,
    /// Three flags, above the handle of the node, or else of the first term that reads it.
    link: u32,
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Origin {
    owner: u32,
    /// The column that it has moved from, or `NONE`.
    column: u32,
    made: Stamp,
}

#[derive(Clone, Default)]
pub(crate) struct Attributes {
    cells: Runs<Cell>,
    /// By run.
    origins: Pile<Origin>,
    stamps: Stamps,
    writes: Slab<(i64, Priority)>,
    keeps: ByCell<Keep>,
    /// By the handle of the write.
    pins: Vec<Pin>,
    pin_count: usize,
    pub columns: Columns,
}

crate::in_pieces! {
    Attributes: ; cells, origins, stamps, writes, keeps, pins, pin_count, columns
}

#[inline]
fn wished_by(written: i64) -> i64 {
    if written == ABSENT { 0 } else { written }
}

impl Attributes {
    pub fn slots(&self) -> u32 {
        self.cells.slots()
    }

    #[inline]
    pub fn has_room_for(&self, runs: usize) -> bool {
        self.origins.len() as usize + runs < MAX_STAMPS && self.slots() as usize + runs < MAX_HANDLES
    }

    pub fn reserve(&mut self, attributes: usize, runs: usize) {
        self.cells.reserve(attributes);
        self.origins.reserve(runs);
    }

    #[inline]
    pub fn add(&mut self, owner: u32, priority: Priority, values: &[(i64, bool)]) -> Attr {
        let cells = values.iter().enumerate().map(|(index, &(value, text))| {
            let link = if text { TEXT | HANDLE } else { HANDLE };
            match i32::try_from(value) {
                Ok(small) => Cell { word: small as u32, link },
                Err(_) => {
                    let priority = priority.with_part(priority.part() + index as u32);
                    Cell { word: self.writes.insert((value, priority)), link: link | HAS_WRITE }
                }
            }
        });
        let (run, first) = self.cells.insert(cells);
        self.origins.put(run, Origin { owner, column: NONE, made: self.stamps.acquire(priority) });
        Attr::of_cell(first)
    }

    /// The handle of an attribute's cell, if it has one.
    #[inline(always)]
    pub fn cell(&self, attr: Attr) -> Option<Attr> {
        if attr.is_cell() { Some(attr.0) } else { self.moved_to(attr) }.map(Attr::of_cell)
    }

    #[inline(never)]
    fn moved_to(&self, attr: Attr) -> Option<u32> {
        self.columns.cell(attr.0, Column(attr.1))
    }

    /// The same, after moving it to one if need be.
    #[inline]
    pub fn give_cell(&mut self, attr: Attr) -> Attr {
        self.cell(attr).unwrap_or_else(|| self.move_to_cell(attr.0, Column(attr.1)))
    }

    fn move_to_cell(&mut self, owner: u32, column: Column) -> Attr {
        let (value, priority) = self.columns.written(owner, column);
        let attr = self.add(owner, priority, &[(value, column.is_text())]);
        self.origins[self.cells.run_of(attr.0)].column = column.0;
        self.columns.note_move(owner, column, attr.0);
        attr
    }

    #[inline]
    pub fn column(&self, attr: Attr) -> Option<Column> {
        let column = if attr.is_cell() { self.origins[self.cells.run_of(attr.0)].column } else { attr.1 };
        (column != NONE).then_some(Column(column))
    }

    /// Frees a run. Its slots then read as zeros, of no particular priority.
    pub fn remove(&mut self, first: Attr, count: usize) {
        for attr in (0..count).map(|index| first.nth(index)) {
            self.store_keep(attr, None);
            self.store_pin(attr, None);
            let cell = std::mem::replace(&mut self.cells[attr.0], Cell { word: 0, link: HANDLE });
            if cell.link & HAS_WRITE != 0 {
                self.writes.remove(cell.word);
            }
        }
        self.stamps.release(self.origins[self.cells.run_of(first.0)].made);
        self.cells.remove(first.0, count);
    }

    #[inline]
    pub fn owner(&self, attr: Attr) -> u32 {
        if attr.is_cell() { self.origins[self.cells.run_of(attr.0)].owner } else { attr.0 }
    }

    #[inline]
    pub fn is_text(&self, attr: Attr) -> bool {
        if attr.is_cell() { self.cells[attr.0].link & TEXT != 0 } else { Column(attr.1).is_text() }
    }

    /// Whether a cell holds a number whose write is its only wish.
    #[inline]
    pub fn is_plain(&self, attr: Attr) -> bool {
        let cell = self.cells[attr.0];
        cell.link & TEXT == 0 && (cell.link & HAS_WRITE == 0 || cell.word & !HANDLE == 0)
    }

    #[inline(always)]
    pub fn written(&self, attr: Attr) -> (i64, Priority) {
        match attr.is_cell().then(|| self.cells[attr.0]) {
            Some(cell) if cell.link & HAS_WRITE != 0 => self.writes[cell.word & HANDLE],
            _ => self.written_anyhow(attr),
        }
    }

    fn written_anyhow(&self, attr: Attr) -> (i64, Priority) {
        let Some(attr) = self.cell(attr) else { return self.columns.written(attr.0, Column(attr.1)) };
        let cell = self.cells[attr.0];
        if cell.link & HAS_WRITE != 0 {
            return self.writes[cell.word & HANDLE];
        }
        let made = self.stamps.get(self.origins[self.cells.run_of(attr.0)].made);
        ((cell.word as i32).into(), made.with_part(made.part() + self.cells.place_in_run(attr.0)))
    }

    /// The first of three steps that [ask](crate::ask) for a cell and its write.
    #[inline]
    pub fn ask_cell(&self, cell: Attr) {
        crate::ask(&self.cells[cell.0]);
    }

    #[inline]
    pub fn ask_write(&self, cell: Attr) {
        let Cell { word, link } = self.cells[cell.0];
        if link & HAS_WRITE != 0 {
            crate::ask(&self.writes[word & HANDLE])
        } else {
            self.cells.ask_run(cell.0)
        }
    }

    #[inline]
    pub fn ask_origin(&self, cell: Attr) {
        if self.cells[cell.0].link & HAS_WRITE == 0 {
            crate::ask(&self.origins[self.cells.run_of(cell.0)]);
        }
    }

    #[inline]
    pub fn store_write(&mut self, attr: Attr, write: (i64, Priority)) {
        let cell = &mut self.cells[attr.0];
        if cell.link & HAS_WRITE == 0 {
            *cell = Cell { word: self.writes.insert(write), link: cell.link | HAS_WRITE };
        } else {
            self.writes[cell.word & HANDLE] = write;
        }
    }

    #[inline]
    pub fn keep(&self, attr: Attr) -> Option<Keep> {
        let attr = self.cell(attr)?;
        let cell = self.cells[attr.0];
        (cell.link & HAS_WRITE != 0 && cell.word & KEPT != 0)
            .then(|| *self.keeps.get(attr).expect("it is kept"))
    }

    pub fn store_keep(&mut self, attr: Attr, keep: Option<Keep>) {
        if let Some(keep) = keep {
            self.store_write(attr, self.written(attr));
            self.cells[attr.0].word |= KEPT;
            self.keeps.insert(attr, keep);
        } else if self.keep(attr).is_some() {
            self.cells[attr.0].word &= !KEPT;
            self.keeps.remove(attr);
        }
    }

    #[inline]
    pub fn has_pins(&self) -> bool {
        self.pin_count > 0
    }

    #[inline]
    pub fn pin(&self, attr: Attr) -> Option<Pin> {
        let cell = self.cells[self.has_pins().then(|| self.cell(attr))??.0];
        (cell.link & HAS_WRITE != 0 && cell.word & PINNED != 0)
            .then(|| self.pins[(cell.word & HANDLE) as usize])
    }

    pub fn store_pin(&mut self, attr: Attr, pin: Option<Pin>) {
        if self.pin(attr).is_some() {
            self.cells[attr.0].word &= !PINNED;
            self.pin_count -= 1;
        }
        if let Some(pin) = pin {
            self.store_write(attr, self.written(attr));
            let write = (self.cells[attr.0].word & HANDLE) as usize;
            self.pins.resize(self.pins.len().max(write + 1), Pin::default());
            self.pins[write] = pin;
            self.cells[attr.0].word |= PINNED;
            self.pin_count += 1;
        } else if !self.has_pins() {
            self.pins = Vec::new();
        }
    }

    /// The rank and value of the attribute's pin, or else of the stronger of its write and keep.
    #[inline]
    pub fn wish(&self, attr: Attr) -> (Rank, i64) {
        if let Some(pin) = self.pin(attr) {
            return (pin.rank(), wished_by(pin.value));
        }
        let (value, priority) = self.written(attr);
        let write = (Rank::from(priority), value);
        let keep = self.keep(attr).filter(|keep| keep.rank > write.0);
        let (rank, value) = keep.map_or(write, |keep| (keep.rank, keep.value));
        (rank, wished_by(value))
    }

    /// The value of that wish, which is quicker to find than its rank.
    #[inline]
    pub fn wished(&self, attr: Attr) -> i64 {
        let Some(attr) = self.cell(attr) else {
            return wished_by(self.columns.value(attr.0, Column(attr.1)));
        };
        let cell = self.cells[attr.0];
        match (cell.link & HAS_WRITE, cell.word & !HANDLE) {
            (0, _) => (cell.word as i32).into(),
            (_, 0) => wished_by(self.writes[cell.word].0),
            _ => self.wished_among_several(attr),
        }
    }

    #[inline(never)]
    fn wished_among_several(&self, attr: Attr) -> i64 {
        self.wish(attr).1
    }

    #[inline]
    pub fn node(&self, attr: Attr) -> Option<u32> {
        let link = self.cells[self.cell(attr)?.0].link;
        (link & HAS_NODE != 0).then_some(link & HANDLE)
    }

    /// From now on the node has the attribute's list of terms.
    #[inline]
    pub fn set_node(&mut self, attr: Attr, node: u32) {
        let link = &mut self.cells[attr.0].link;
        *link = *link & !HANDLE | HAS_NODE | node;
    }

    /// The first term in the list of an attribute without a node, or `NONE`.
    #[inline]
    pub fn first_term(&self, attr: Attr) -> u32 {
        match self.cell(attr).map_or(HANDLE, |attr| self.cells[attr.0].link & HANDLE) {
            HANDLE => NONE,
            term => term,
        }
    }

    #[inline]
    pub fn set_first_term(&mut self, attr: Attr, term: u32) {
        let link = &mut self.cells[attr.0].link;
        *link = *link & !HANDLE | term & HANDLE;
    }
}
