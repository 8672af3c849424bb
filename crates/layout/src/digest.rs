//! The digest: a hash of the state in columns, shape by shape, and then of the solved values.
//!
//! Releases and backups are known by it, so its encoding never changes. Up to version 5, snapshots had these columns.
//! They have every text in full, so those with texts are hashed a section at a time, and never held.

use loft_solver::{ABSENT, Con, ERROR};

use crate::Layout;
use crate::columns::{Column, Dictionary};
use crate::shapes::rows::Held;
use crate::snapshot::{SECTION_SHAPES, created_at};
use crate::unwritten::{FIRST_WRITTEN, UNWRITTEN};

/// The columns, in order.
#[derive(Clone, Copy)]
pub(crate) enum Col {
    Counts,
    Ids,
    Names,
    Kinds,
    Fields,
    /// For each attribute, the flags below.
    Flags,
    Priorities,
    Slots,
    Templates,
    Shapes,
    Gaps,
    /// The first of the value columns: two for each place among a shape's attributes, the last taking all the rest.
    Values,
}

const PLACES: usize = 10;
pub(crate) const COLUMNS: usize = Col::Values as usize + 2 * PLACES;

/// The attribute has been written since its shape was made.
pub(crate) const REWRITTEN: u8 = 1;
pub(crate) const HAS_SLOT: u8 = 2;

pub(crate) fn value_column(index: usize, text: bool) -> usize {
    Col::Values as usize + 2 * index.min(PLACES - 1) + usize::from(text)
}

type Columns = [Column; Col::Values as usize];

/// Takes columns, each as its length and then its bytes in any number of pieces.
pub(crate) trait Sink {
    fn begin(&mut self, length: u64);
    fn bytes(&mut self, bytes: &[u8]);

    fn column(&mut self, pieces: &[&[u8]]) {
        self.begin(pieces.iter().map(|piece| piece.len() as u64).sum());
        pieces.iter().for_each(|piece| self.bytes(piece));
    }
}

impl Sink for blake3::Hasher {
    fn begin(&mut self, length: u64) {
        self.update(&length.to_le_bytes());
    }

    fn bytes(&mut self, bytes: &[u8]) {
        self.update(bytes);
    }
}

/// The written values that one section has at one place.
#[derive(Default)]
struct Values {
    /// The first and last numbers, and all but the first as they are hashed.
    ends: Option<[i64; 2]>,
    numbers: Column,
    texts: Vec<i32>,
    text_bytes: u64,
}

/// A text's raw value in half the room. Those below zero are the few from `ERROR` up.
fn narrowed(raw: i64) -> i32 {
    if raw < 0 { i32::MIN + (raw - ERROR) as i32 } else { raw as i32 }
}

fn widened(raw: i32) -> i64 {
    if raw < 0 { ERROR + i64::from(raw - i32::MIN) } else { raw.into() }
}

/// What one section has at each place, and the length of its solved values.
type Section = ([Values; PLACES], u64);

impl Layout {
    /// A BLAKE3 hash of the shapes, writes, keeps, constraints, pending definitions and what they replace, checks, freezes, posts and solved values.
    pub fn digest(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        self.pour(&mut hasher);
        // A layout with no checks has the digest that it had in version 1.
        let checks = (self.checks.len() > 0).then(|| self.check_columns(|_| true));
        checks.iter().flatten().for_each(|column| hasher.column(&[&column.bytes]));
        let mut rest = Column::default();
        self.put_freezes(&mut rest, |_| true);
        self.put_posts(&mut rest, |_| true);
        self.put_reserve(&mut rest);
        self.put_one_value(&mut rest);
        hasher.update(&rest.bytes);
        hasher.finalize().into()
    }

    /// A hash of the [recorded ranks](crate::raw::RECORDED_RANKS), which the digest leaves out.
    pub fn ranks_digest(&self) -> [u8; 32] {
        let (columns, shapes, mut ranks) = (self.rank_columns(), self.shapes.in_order(), Vec::new());
        self.visit_further(&shapes, |position, entry| {
            let rank = columns
                .iter()
                .position(|&it| it == Some(entry.column))
                .map(|at| (at, self.write_of(entry).0));
            ranks.extend(
                rank.filter(|it| loft_solver::in_range(it.1))
                    .map(|(at, rank)| [position as i64, at as i64, rank]),
            );
        });
        ranks.sort_unstable();
        blake3::hash(&Vec::from_iter(ranks.into_iter().flatten().flat_map(i64::to_le_bytes))).into()
    }

    /// Gives a sink the columns, and then one of the solved values.
    pub(crate) fn pour(&self, sink: &mut impl Sink) {
        let (crew, shapes) = (self.crew(), self.shapes.in_order());
        let starts = (0..shapes.len()).step_by(SECTION_SHAPES);
        let split = starts.map(|start| {
            (shapes[..start].last().copied(), &shapes[start..shapes.len().min(start + SECTION_SHAPES)])
        });
        let (sections, ()) = crew.both(
            || crew.map(split.clone(), |(before, shapes)| self.section_values(before, shapes)),
            || {
                let ((constraints, mut later), (mut first, mut writers)) =
                    crew.both(|| self.constraint_columns(&shapes), || self.shape_columns(&shapes));
                for con in constraints {
                    first[Col::Ids as usize].put_priority(self.solver.priority(con), &mut writers);
                }
                later[Col::Counts as usize].put(&(shapes.len(), self.constraints.len(), &self.unjudged));
                first
                    .iter()
                    .zip(&later)
                    .for_each(|(first, later)| sink.column(&[&first.bytes, &later.bytes]));
            },
        );
        for place in 0..PLACES {
            let values = sections.iter().map(|section| &section.0[place]);
            let (mut last, mut joined) = (0, Column::default());
            for (ends, rest) in values.clone().filter_map(|it| Some((it.ends?, &it.numbers.bytes))) {
                joined.put_signed(ends[0].wrapping_sub(std::mem::replace(&mut last, ends[1])));
                joined.bytes.extend(rest);
            }
            sink.column(&[&joined.bytes]);
            sink.begin(values.clone().map(|it| it.text_bytes).sum());
            let in_full = |values: &Values| {
                let mut column = Column::with_capacity(values.text_bytes as usize);
                values.texts.iter().for_each(|&raw| self.put_text(&mut column, widened(raw)));
                column
            };
            crew.in_order(values.filter(|it| it.text_bytes > 0), in_full, |it| sink.bytes(&it.bytes));
        }
        sink.begin(sections.iter().map(|section| section.1).sum());
        let solved = |((before, shapes), section): (_, &Section)| {
            let mut column = self.solved_after(before, section.1 as usize);
            self.visit_rows(shapes, |_, row| row.iter().for_each(|held| self.put_solved(&mut column, held)));
            column
        };
        crew.in_order(split.zip(&sections), solved, |it| sink.bytes(&it.bytes));
    }

    #[inline]
    fn put_text(&self, column: &mut Column, raw: i64) {
        let text = self.solver.texts.get(raw);
        column.put_unsigned(if raw == ABSENT { 2 } else { text.is_some().into() });
        text.into_iter().for_each(|text| column.put_str(text));
    }

    #[inline]
    fn put_solved(&self, column: &mut Column, held: &Held) {
        // One that was taken away may have a cell only because it was once pinned or named.
        let is_bare = |attr| {
            self.solver.pin(attr).is_none() && self.slot_version(attr).is_none() && !self.is_constrained(attr)
        };
        let raw = held
            .cell
            .filter(|&attr| held.raw != ABSENT || !is_bare(attr))
            .map_or(held.raw, |attr| self.solver.value(attr));
        if held.is_text { self.put_text(column, raw) } else { column.put_near(raw) }
    }

    /// An empty column for the solved values that follow those of a shape.
    fn solved_after(&self, before: Option<u32>, capacity: usize) -> Column {
        let mut column = Column::with_capacity(capacity);
        self.visit_rows(before.as_slice(), |_, row| {
            row.iter().for_each(|held| self.put_solved(&mut column, held))
        });
        column.bytes.clear();
        column
    }

    fn section_values(&self, before: Option<u32>, shapes: &[u32]) -> Section {
        let ((mut places, mut solved_bytes), mut room) = (Section::default(), self.solved_after(before, 0));
        self.visit_rows(shapes, |_, row| {
            for (index, held) in row.iter().enumerate() {
                let values = &mut places[index.min(PLACES - 1)];
                room.bytes.clear();
                self.put_solved(&mut room, held);
                solved_bytes += room.bytes.len() as u64;
                if held.is_text {
                    if held.cell.is_some() {
                        room.bytes.clear();
                        self.put_text(&mut room, held.raw);
                    }
                    values.text_bytes += room.bytes.len() as u64;
                    values.texts.push(narrowed(held.raw));
                } else if let Some([_, last]) = &mut values.ends {
                    values.numbers.put_signed(held.raw.wrapping_sub(std::mem::replace(last, held.raw)));
                } else {
                    values.ends = Some([held.raw; 2]);
                }
            }
        });
        (places, solved_bytes)
    }

    fn shape_columns(&self, shapes: &[u32]) -> (Columns, Dictionary<u64>) {
        let mut out = Columns::default();
        let (mut writers, mut kinds, mut fields) = (Dictionary::new(), Dictionary::new(), Dictionary::new());
        self.visit_rows(shapes, |shape, row| {
            let (id, kind) = (self.shapes.id(shape), self.shapes.kind(shape));
            out[Col::Ids as usize].put_priority(id, &mut writers);
            out[Col::Names as usize].put_str(self.shapes.given_name(shape));
            kinds.put(&mut out[Col::Kinds as usize], kind, kind);
            out[Col::Fields as usize].put_unsigned((row.len() - self.shapes.standard(shape).len()) as u64);
            for (index, held) in row.iter().enumerate() {
                if let Some(column) = held.column {
                    fields.put(&mut out[Col::Fields as usize], column, self.shapes.field(column));
                }
                let mut flags = 0;
                if held.column.is_some() || held.priority != created_at(id, index) {
                    flags |= REWRITTEN;
                    let priority = if held.priority < FIRST_WRITTEN { UNWRITTEN } else { held.priority };
                    out[Col::Priorities as usize].put_priority(priority, &mut writers);
                }
                if let Some(slot) = held.cell.and_then(|attr| self.slot(attr)) {
                    flags |= HAS_SLOT;
                    out[Col::Slots as usize].put(&slot);
                }
                out[Col::Flags as usize].bytes.push(flags);
            }
        });
        (out, writers)
    }

    /// The constraints in order, and all of them but their identities.
    fn constraint_columns(&self, shapes: &[u32]) -> (Vec<Con>, Columns) {
        let (constraints, positions) = (self.constraints_in_order(), self.positions(shapes));
        let (mut out, mut templates) = (Columns::default(), Dictionary::new());
        for &con in &constraints {
            let (relation, gap) = self.solver.equation(con);
            out[Col::Names as usize].put_str(self.constraints.given_name(con.0));
            templates.put(&mut out[Col::Templates as usize], relation, &**self.forms.template(relation));
            self.shapes_of(con)
                .for_each(|it| out[Col::Shapes as usize].put_near(positions[it as usize].into()));
            out[Col::Gaps as usize].put_signed(gap);
        }
        (constraints, out)
    }
}
