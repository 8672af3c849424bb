//! The encoding of an edit with many ops, in which each is written as its difference from those before it.
//!
//! Most of a plain op is identities, and those of a large edit are nearly all from a few other edits. So an identity is
//! the number of its edit and a step from the last identity in the same role. A field or a kind is spelt out once, and a number
//! is a step from its field's last. An id leaves out the start that it shares with the last.
//!
//! ```text
//! ops      = count op*
//! op       = 0 Op | 1 create | 2 define | 3 remove | 4 remove keep | 5 delete | 6+field write
//! identity = ops_on*2 | 1+edit*2 [time writer] part       the time and writer if the edit is new
//! value    = step*2 | 1 Value | 3                         3 is its field's last text
//! id       = shared:u8 rest
//! ```

use std::hash::Hash;

use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::bounds::{Bounds, MAX_LISTED, take};
use crate::edit::{PARTS_PER_OP, require};
use crate::{CarriedKeep, DecodeError, Field, Op, Priority, Ref, Value};

const PLAIN: u64 = 0;
const CREATE: u64 = 1;
const DEFINE: u64 = 2;
const REMOVE: u64 = 3;
const REMOVE_AND_KEEP: u64 = 4;
const DELETE: u64 = 5;
const WRITE: u64 = 6;

const PLAIN_VALUE: u64 = 1;
const SAME_TEXT: u64 = 3;
/// A longer text is spelt out each time, so that a byte never stands for much.
const MAX_SAME_TEXT_BYTES: usize = 64;

const GARBLED: DecodeError = DecodeError::Invalid("the edit's packed data is damaged");

/// What an identity is of.
#[derive(Clone, Copy)]
enum Role {
    Shape,
    Constraint,
    Wish,
}

fn zigzag(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}

fn unzigzag(code: u64) -> i64 {
    (code >> 1) as i64 ^ -((code & 1) as i64)
}

/// The number of something in a table, and whether it is new there.
fn number_in<T: Hash + Eq>(table: &mut FxHashMap<T, u64>, item: T) -> (u64, bool) {
    let next = table.len() as u64;
    let number = *table.entry(item).or_insert(next);
    (number, number == next)
}

#[derive(Default)]
struct Packer<'a> {
    out: Vec<u8>,
    edits: FxHashMap<Priority, u64>,
    fields: FxHashMap<&'a Field, u64>,
    /// By field: its last number and its last text.
    values: Vec<(i64, &'a str)>,
    identities: [Priority; 3],
    ids: [&'a str; 2],
    kind: &'a str,
}

/// Appends the packed form of some ops.
pub(crate) fn pack(ops: &[Op], mut out: Vec<u8>) -> Vec<u8> {
    out.reserve(4 * ops.len() + 64);
    let mut packer = Packer { out, values: vec![(0, ""); STANDARD.len()], ..Packer::default() };
    packer.number(ops.len() as u64);
    ops.iter().for_each(|op| packer.op(op));
    packer.out
}

/// The fields that have numbers from the start.
const STANDARD: [Field; 11] = {
    use Field::{Bore, H, Label, Part, W, X, X1, X2, Y, Y1, Y2};
    [X, Y, X1, Y1, X2, Y2, W, H, Bore, Label, Part]
};

#[inline]
fn standard_number(field: &Field) -> Option<usize> {
    static FIELDS: [Field; 11] = STANDARD;
    FIELDS.iter().position(|it| std::mem::discriminant(it) == std::mem::discriminant(field))
}

impl<'a> Packer<'a> {
    fn op(&mut self, op: &'a Op) {
        match op {
            Op::Write { shape, field, value } => self.write(WRITE, *shape, field, value),
            Op::Create { name, kind, values } if values.len() == Field::standard(kind).len() => {
                self.number(CREATE);
                self.id(Role::Shape, name);
                let last = std::mem::replace(&mut self.kind, kind);
                self.text_after(last, kind);
                let fields = Field::standard(kind).iter().filter_map(standard_number);
                fields.zip(values).for_each(|(field, value)| self.value(field, value));
            }
            Op::Define { name, template, shapes, gap } => {
                self.number(DEFINE);
                self.id(Role::Constraint, name);
                [u64::from(*template), zigzag(*gap), shapes.len() as u64]
                    .into_iter()
                    .for_each(|it| self.number(it));
                shapes.iter().for_each(|&shape| self.identity(Role::Shape, shape));
            }
            Op::Remove { constraint, keep } => {
                self.number(if keep.is_some() { REMOVE_AND_KEEP } else { REMOVE });
                self.identity(Role::Constraint, *constraint);
                if let Some(keep) = keep {
                    self.write(0, keep.shape, &keep.field, &keep.value);
                    self.identity(Role::Wish, keep.above);
                }
            }
            Op::Delete { shape } => {
                self.number(DELETE);
                self.identity(Role::Shape, *shape);
            }
            _ => self.plain(&(PLAIN, op)),
        }
    }

    fn plain(&mut self, value: &impl Serialize) {
        postcard::to_io(value, &mut self.out).expect("a vector takes any bytes");
    }

    #[inline]
    fn number(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.out.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.out.push(number as u8);
    }

    #[inline]
    fn write(&mut self, first_code: u64, shape: Ref, field: &'a Field, value: &'a Value) {
        let (number, is_new) = standard_number(field).map_or_else(
            || {
                let (further, is_new) = number_in(&mut self.fields, field);
                (STANDARD.len() + further as usize, is_new)
            },
            |number| (number, false),
        );
        self.number(first_code + number as u64);
        if is_new {
            self.plain(field);
            self.values.push((0, ""));
        }
        self.identity(Role::Shape, shape);
        self.value(number, value);
    }

    #[inline]
    fn identity(&mut self, role: Role, Ref(id): Ref) {
        let last = std::mem::replace(&mut self.identities[role as usize], id);
        let parts_on = i64::from(id.part()) - i64::from(last.part());
        if id.with_part(0) == last.with_part(0) && parts_on % i64::from(PARTS_PER_OP) == 0 {
            return self.number(zigzag(parts_on / i64::from(PARTS_PER_OP)) * 2);
        }
        let (edit, is_new) = number_in(&mut self.edits, id.with_part(0));
        self.number(1 + edit * 2);
        if is_new {
            [id.time(), id.writer_number()].into_iter().for_each(|it| self.number(it));
        }
        self.number(id.part().into());
    }

    #[inline]
    fn value(&mut self, field: usize, value: &'a Value) {
        let (last_number, last_text) = &mut self.values[field];
        let code = match value {
            Value::Number(number) => {
                zigzag(number.wrapping_sub(std::mem::replace(last_number, *number))).checked_mul(2)
            }
            Value::Text(text) if text.len() <= MAX_SAME_TEXT_BYTES => {
                // The C library can take a hundred times as long over two empty texts.
                std::mem::replace(last_text, text).bytes().eq(text.bytes()).then_some(SAME_TEXT)
            }
            _ => None,
        };
        match code {
            Some(code) => self.number(code),
            None => self.plain(&(PLAIN_VALUE, value)),
        }
    }

    fn id(&mut self, role: Role, id: &'a str) {
        let last = std::mem::replace(&mut self.ids[role as usize], id);
        self.text_after(last, id);
    }

    fn text_after(&mut self, last: &str, text: &str) {
        let same = text.bytes().zip(last.bytes()).take(MAX_SAME_TEXT_BYTES).take_while(|(a, b)| a == b);
        let (shared, rest) = text.split_at(text.floor_char_boundary(same.count()));
        [shared.len(), rest.len()].into_iter().for_each(|it| self.number(it as u64));
        self.out.extend_from_slice(rest.as_bytes());
    }
}

/// A field, with its last number and its last short text.
struct Column {
    field: Field,
    number: i64,
    text: String,
}

struct Unpacker<'a> {
    rest: &'a [u8],
    edits: Vec<Priority>,
    columns: Vec<Column>,
    identities: [Priority; 3],
    /// The last ids of a shape and a constraint, and the last kind.
    texts: [String; 3],
}

const KIND: usize = 2;

/// Reads the ops that are all of `bytes`.
pub(crate) fn unpack(bytes: &[u8], bounds: Bounds) -> Result<Vec<Op>, DecodeError> {
    let columns = STANDARD.map(|field| Column { field, number: 0, text: String::new() }).into();
    let (edits, identities, texts) = Default::default();
    let mut unpacker = Unpacker { rest: bytes, edits, columns, identities, texts };
    let count = unpacker.size().ok_or(GARBLED)?;
    let ops = bounds.collect(count, bytes.len(), || unpacker.op().ok_or(GARBLED))?;
    require(unpacker.rest.is_empty(), "bytes follow the edit").map(|()| ops)
}

impl Unpacker<'_> {
    #[inline(always)]
    fn op(&mut self) -> Option<Op> {
        match self.number()? {
            code @ WRITE.. => {
                self.write(code - WRITE).map(|(shape, field, value)| Op::Write { shape, field, value })
            }
            code => self.other_op(code),
        }
    }

    fn other_op(&mut self, code: u64) -> Option<Op> {
        Some(match code {
            CREATE => {
                let (name, kind) = (self.text(Role::Shape as usize)?, self.text(KIND)?);
                let mut values = Vec::with_capacity(Field::standard(&kind).len());
                for field in Field::standard(&kind) {
                    values.push(self.value(standard_number(field)?)?);
                }
                Op::Create { name, kind, values: values.into() }
            }
            DEFINE => {
                let name = self.text(Role::Constraint as usize)?;
                let (template, gap) = (self.number()?.try_into().ok()?, unzigzag(self.number()?));
                let count = self.size()?;
                let mut shapes = Vec::with_capacity(count.min(MAX_LISTED + 1));
                for _ in 0..count {
                    let shape = self.identity(Role::Shape)?;
                    shapes.extend((shapes.len() <= MAX_LISTED).then_some(shape));
                }
                Op::Define { name, template, shapes: shapes.into(), gap }
            }
            REMOVE => Op::Remove { constraint: self.identity(Role::Constraint)?, keep: None },
            REMOVE_AND_KEEP => {
                let (constraint, field) = (self.identity(Role::Constraint)?, self.number()?);
                let (shape, field, value) = self.write(field)?;
                let keep = CarriedKeep { shape, field, value, above: self.identity(Role::Wish)? };
                Op::Remove { constraint, keep: Some(keep.into()) }
            }
            DELETE => Op::Delete { shape: self.identity(Role::Shape)? },
            _ => take(&mut self.rest).ok()?,
        })
    }

    #[inline(always)]
    fn number(&mut self) -> Option<u64> {
        let (mut number, mut shift) = (0, 0);
        loop {
            let byte = *self.rest.split_off_first()?;
            number |= u64::from(byte & 0x7f).checked_shl(shift)?;
            if byte < 0x80 {
                return Some(number);
            }
            shift += 7;
        }
    }

    fn size(&mut self) -> Option<usize> {
        self.number()?.try_into().ok()
    }

    #[inline(always)]
    fn write(&mut self, field: u64) -> Option<(Ref, Field, Value)> {
        let column = usize::try_from(field).ok()?;
        if column == self.columns.len() {
            self.add_column()?;
        }
        let field = self.columns.get(column)?.field.clone();
        Some((self.identity(Role::Shape)?, field, self.value(column)?))
    }

    #[cold]
    fn add_column(&mut self) -> Option<()> {
        self.columns.push(Column { field: take(&mut self.rest).ok()?, number: 0, text: String::new() });
        Some(())
    }

    #[inline(always)]
    fn identity(&mut self, role: Role) -> Option<Ref> {
        let (code, last) = (self.number()?, self.identities[role as usize]);
        let (edit, part) = if code % 2 == 0 {
            let parts_on = unzigzag(code / 2).checked_mul(PARTS_PER_OP.into())?;
            (last, u64::from(last.part()).checked_add_signed(parts_on)?)
        } else {
            (self.edit(code / 2)?, self.number()?)
        };
        let id = edit.with_part(u32::try_from(part).ok().filter(|&it| it <= Priority::MAX_PART)?);
        self.identities[role as usize] = id;
        Some(Ref(id))
    }

    fn edit(&mut self, number: u64) -> Option<Priority> {
        if number == self.edits.len() as u64 {
            let edit = (self.number()?, self.number()?, 0).try_into().ok()?;
            self.edits.push(edit);
        }
        self.edits.get(usize::try_from(number).ok()?).copied()
    }

    #[inline(always)]
    fn value(&mut self, column: usize) -> Option<Value> {
        let code = self.number()?;
        if code % 2 == 1 {
            return self.other_value(column, code);
        }
        let last = &mut self.columns[column].number;
        *last = last.wrapping_add(unzigzag(code / 2));
        Some(Value::Number(*last))
    }

    fn other_value(&mut self, column: usize, code: u64) -> Option<Value> {
        let column = &mut self.columns[column];
        if code != PLAIN_VALUE {
            return (code == SAME_TEXT).then(|| Value::Text(column.text.clone()));
        }
        let value = take(&mut self.rest).ok()?;
        match &value {
            Value::Number(number) => column.number = *number,
            Value::Text(text) if text.len() <= MAX_SAME_TEXT_BYTES => column.text.clone_from(text),
            _ => {}
        }
        Some(value)
    }

    fn text(&mut self, which: usize) -> Option<Box<str>> {
        let (shared, length) = (self.size()?, self.size()?);
        let (rest, last) = (str::from_utf8(self.rest.split_off(..length)?).ok()?, &mut self.texts[which]);
        (shared <= MAX_SAME_TEXT_BYTES && last.is_char_boundary(shared)).then(|| {
            last.truncate(shared);
            last.push_str(rest);
            last.as_str().into()
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{Edit, Writer};

    const TIME_US: u64 = 1_800_000_000_000_000;

    fn edit(ops: impl IntoIterator<Item = Op>) -> Edit {
        Edit { writer: Writer::from_random(7), seq: 1, time: TIME_US, ops: ops.into_iter().collect() }
    }

    fn shape(op: u32) -> Ref {
        Ref(Priority::new(TIME_US - 1, 1 << 47, op * PARTS_PER_OP))
    }

    fn any_op(random: &mut ChaCha8Rng) -> Op {
        let text = |random: &mut ChaCha8Rng| {
            ["a", "é", "è", "pipe"].choose(random).unwrap().repeat(1 << random.random_range(0..7))
        };
        let value = |random: &mut ChaCha8Rng| match random.random_range(0..5) {
            0 => Value::Error,
            1 => Value::Text(text(random)),
            _ => Value::Number(random.random::<i64>() >> [0, 1, 40, 60].choose(random).unwrap()),
        };
        let id = |random: &mut ChaCha8Rng| {
            let part = [0, 3, 8, 16, 800, Priority::MAX_PART].choose(random).unwrap();
            Ref(Priority::new(random.random_range(0..3), random.random_range(0..2), *part))
        };
        let field = match random.random_range(0..3) {
            0 => Field::named(&text(random), random.random()),
            _ => STANDARD.choose(random).unwrap().clone(),
        };
        let (name, shape) = (text(random).into(), id(random));
        match random.random_range(0..8) {
            0 => {
                let kind = text(random);
                let values = Field::standard(&kind).iter().map(|_| value(random)).collect();
                Op::Create { name, kind: kind.into(), values }
            }
            1 => Op::Define { name, template: random.random(), shapes: [shape, id(random)].into(), gap: -5 },
            2 => Op::Remove { constraint: shape, keep: None },
            3 => {
                let keep = CarriedKeep { shape, field, value: value(random), above: id(random) };
                Op::Remove { constraint: id(random), keep: Some(keep.into()) }
            }
            4 => Op::Delete { shape },
            5 => Op::Uncheck { check: shape },
            _ => Op::Write { shape, field, value: value(random) },
        }
    }

    #[test]
    fn any_ops_come_back_from_either_form_and_no_damage_makes_reading_panic() {
        for seed in 0..200 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let edit = edit((0..60).map(|_| any_op(&mut random)));
            let (mut bytes, plain) = (edit.encode(), postcard::to_stdvec(&edit).unwrap());
            assert!(bytes != plain);
            assert_eq!(Edit::decode_new(&bytes).as_ref(), Ok(&edit));
            assert_eq!(Edit::decode(&plain), Ok(edit));
            assert!(Edit::decode(&bytes[..bytes.len() - 1]).is_err());
            assert!(Edit::decode(&[&bytes[..], &[0]].concat()).is_err());
            for at in (0..bytes.len()).rev().step_by(7) {
                bytes[at] = random.random();
                _ = Edit::decode(&bytes);
            }
        }
    }

    #[test]
    fn a_move_takes_a_few_bytes_for_each_write() {
        let write = |op| Op::Write {
            shape: shape(op),
            field: Field::X,
            value: Value::Number(i64::from(op) * 100_000),
        };
        assert!(edit((0..1_000).map(write)).encode().len() < 5_100);
    }

    #[test]
    fn the_bytes_of_a_stored_edit_keep_their_meaning() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let bytes = edit((0..500).map(|_| any_op(&mut random))).encode();
        assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "5e541715c63c2057");
    }

    #[test]
    fn an_edit_that_would_stand_for_far_more_than_its_length_stays_plain_and_is_refused_packed() {
        let field = Field::Number("n".repeat(500).into());
        let edit = edit((0..1_000).map(|op| Op::Write {
            shape: shape(op),
            field: field.clone(),
            value: Value::Number(0),
        }));
        assert!(edit.encode() == postcard::to_stdvec(&edit).unwrap());
        let bytes = pack(&edit.ops, edit.heading_for(Some(crate::edit::PACKED)));
        assert_eq!(Edit::decode_new(&bytes), Err(DecodeError::Invalid(crate::bounds::TOO_HEAVY)));
    }
}
