//! A file of rows in order of key, which never changes once written.
//!
//! It is compressed blocks, then a footer that lists them, its size, and a checksum of the footer and the format.
//! Each block has a checksum in the footer. One key's rows are found by reading only the blocks that hold them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;
use loft_layout::{MAX_EDIT_BYTES, Priority};
use loft_settlement::put;
use serde::{Deserialize, Serialize};

use crate::rows::{Fact, Key, Legacy, Row, Rows};
use crate::{Coverage, invalid};

const FORMAT: &[u8] = b"loft history 1";
const BLOCK_BYTES: usize = 16 << 10;
const TRAILER_BYTES: u64 = 8;

/// How much of its items a segment still has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Detail {
    Whole,
    /// Of each drag, only the last frame.
    Thinned,
    /// Only the names of shapes, constraints and checks, so that their later ends can be listed.
    Remains,
}

#[derive(Serialize, Deserialize)]
struct Block {
    first: Key,
    last: Key,
    offset: u64,
    size_bytes: u32,
    checksum: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Footer {
    pub detail: Detail,
    pub coverage: Coverage,
    pub newest_us: u64,
    blocks: Vec<Block>,
    /// It follows the rest, but for in format 1.
    #[serde(skip)]
    legacy: Option<Legacy>,
}

/// What is stored before a row's fact: its key if that is new, the time since the row before, its writer and its part.
type Heading = (Option<Key>, i64, u64, u32);

pub(crate) struct Segment {
    pub path: PathBuf,
    pub size_bytes: u64,
    pub footer: Footer,
}

pub(crate) fn pack(rows: &mut Rows, detail: Detail) -> io::Result<Vec<u8>> {
    pack_with(Some(rows.legacy), rows, detail)
}

/// For the rows of a journal in format 1.
pub(crate) fn pack_in_format_1(rows: &mut Rows) -> io::Result<Vec<u8>> {
    pack_with(None, rows, Detail::Whole)
}

fn pack_with(legacy: Option<Legacy>, rows: &mut Rows, detail: Detail) -> io::Result<Vec<u8>> {
    let (coverage, newest_us) = (rows.coverage.clone(), rows.newest_us);
    let mut footer = Footer { detail, coverage, newest_us, blocks: Vec::new(), legacy };
    let (mut file, mut plain) = (Vec::new(), Vec::new());
    let (mut keys, mut time_us) = (None::<(Key, Key)>, 0);
    let mut rows = rows.sorted().peekable();
    let mut encoder = DeflateEncoder::new(Vec::new(), Compression::new(2));
    while let Some((key, at, fact)) = rows.next() {
        let new_key = keys.is_none_or(|(_, last)| last != key).then_some(key);
        let heading: Heading = (new_key, at.time() as i64 - time_us, at.writer_number(), at.part());
        put(&mut plain, &heading);
        plain.extend(fact);
        let first = keys.map_or(key, |(first, _)| first);
        (keys, time_us) = (Some((first, key)), at.time() as i64);
        if plain.len() >= BLOCK_BYTES || rows.peek().is_none() {
            encoder.write_all(&plain)?;
            plain.clear();
            let block = encoder.reset(Vec::with_capacity(BLOCK_BYTES))?;
            let (offset, size_bytes, checksum) =
                (file.len() as u64, block.len() as u32, crc32fast::hash(&block));
            footer.blocks.push(Block { first, last: key, offset, size_bytes, checksum });
            file.extend(block);
            (keys, time_us) = (None, 0);
        }
    }
    Ok(footer.after(file))
}

/// A segment's file, made to stand for other items.
pub(crate) fn with_coverage(mut file: Vec<u8>, coverage: Coverage) -> io::Result<Vec<u8>> {
    let read_at = |into: &mut [u8], offset: u64| (&file[offset as usize..]).read_exact(into);
    let (start, footer) = Footer::read(file.len() as u64, read_at)?;
    file.truncate(start as usize);
    Ok(Footer { coverage, ..footer }.after(file))
}

impl Footer {
    pub fn has_format_1(&self) -> bool {
        self.legacy.is_none()
    }

    pub fn legacy(&self) -> Legacy {
        let forgot_us = if self.detail == Detail::Remains { self.newest_us } else { 0 };
        self.legacy.unwrap_or(Legacy { until_us: self.newest_us, forgot_us, recalled_us: 0 })
    }

    fn after(&self, mut blocks: Vec<u8>) -> Vec<u8> {
        let mut plain = Vec::new();
        put(&mut plain, self);
        self.legacy.iter().for_each(|legacy| put(&mut plain, legacy));
        blocks.extend([&plain[..], &(plain.len() as u32).to_le_bytes(), &footer_checksum(&plain)].concat());
        blocks
    }

    /// The footer of a file of some size, and where it starts.
    fn read(size_bytes: u64, read_at: impl Fn(&mut [u8], u64) -> io::Result<()>) -> io::Result<(u64, Self)> {
        let before = |end: u64, count: u64| end.checked_sub(count).ok_or_else(|| invalid("it is cut short"));
        let (end, mut trailer) = (before(size_bytes, TRAILER_BYTES)?, [[0; 4]; 2]);
        read_at(trailer.as_flattened_mut(), end)?;
        let start = before(end, u32::from_le_bytes(trailer[0]).into())?;
        let mut footer = vec![0; (end - start) as usize];
        read_at(&mut footer, start)?;
        if footer_checksum(&footer) != trailer[1] {
            return Err(invalid("its footer's checksum is wrong"));
        }
        let (footer, rest) = postcard::take_from_bytes(&footer).map_err(invalid)?;
        let legacy = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose().map_err(invalid)?;
        Ok((start, Self { legacy, ..footer }))
    }
}

fn footer_checksum(footer: &[u8]) -> [u8; 4] {
    crc32fast::hash(&[FORMAT, footer].concat()).to_le_bytes()
}

impl Segment {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let size_bytes = file.metadata()?.len();
        let (_, footer) = Footer::read(size_bytes, |into, offset| file.read_exact_at(into, offset))?;
        Ok(Self { path: path.into(), size_bytes, footer })
    }

    /// Checks every block's checksum.
    pub fn check(&self) -> io::Result<()> {
        let file = File::open(&self.path)?;
        self.footer.blocks.iter().try_for_each(|block| self.packed(&file, block).map(drop))
    }

    fn packed(&self, file: &File, block: &Block) -> io::Result<Vec<u8>> {
        let mut packed = vec![0; self.size_bytes.min(block.size_bytes.into()) as usize];
        file.read_exact_at(&mut packed, block.offset)?;
        if crc32fast::hash(&packed) != block.checksum {
            return Err(invalid("a block's checksum is wrong"));
        }
        Ok(packed)
    }

    /// The rows under some keys, which are in order.
    pub fn find(&self, keys: &[Key]) -> io::Result<Vec<Row>> {
        let blocks = &self.footer.blocks;
        let holding = |key: &Key| {
            blocks.partition_point(|block| block.last < *key)
                ..blocks.partition_point(|block| block.first <= *key)
        };
        let mut wanted: Vec<usize> = keys.iter().flat_map(holding).collect();
        wanted.dedup();
        let mut found = Vec::new();
        let blocks = wanted.into_iter().map(|index| &blocks[index]);
        self.read(blocks, |row| found.extend(keys.binary_search(&row.key).is_ok().then_some(row)))?;
        Ok(found)
    }

    /// The fact that gives the id of a shape.
    pub fn name_row(&self, shape: loft_layout::Id) -> io::Result<Option<Fact>> {
        let (blocks, mut found) = (&self.footer.blocks, None);
        let named = &blocks[..blocks.partition_point(|block| matches!(block.first, Key::Name(_)))];
        self.read(named.iter(), |row| {
            if row.at == shape && matches!(row.key, Key::Name(_)) {
                found = Some(row.fact);
            }
        })?;
        Ok(found)
    }

    /// Visits every row in order, which also checks the whole file. Rules in format 1 come last, once their rows have
    /// shown which shapes they name.
    pub fn each(&self, mut visit: impl FnMut(Row)) -> io::Result<()> {
        let mut rules = BTreeMap::new();
        self.read(self.footer.blocks.iter(), |row| match (row.key, &row.fact) {
            (Key::Structure(shape), Fact::Defined(_) | Fact::Checked(_)) => {
                rules.entry(row.at).or_insert_with(|| (row.fact.rule(), BTreeSet::new())).1.insert(shape);
            }
            _ => visit(row),
        })?;
        rules
            .into_iter()
            .filter_map(|(at, (rule, shapes))| Some(rule?.rows(at, shapes)))
            .flatten()
            .for_each(visit);
        Ok(())
    }

    fn read<'a>(
        &self,
        blocks: impl ExactSizeIterator<Item = &'a Block>,
        mut visit: impl FnMut(Row),
    ) -> io::Result<()> {
        if blocks.len() == 0 {
            return Ok(());
        }
        let file = File::open(&self.path)?;
        for block in blocks {
            let packed = self.packed(&file, block)?;
            let mut plain = Vec::with_capacity(2 * BLOCK_BYTES);
            DeflateDecoder::new(&packed[..]).take(MAX_EDIT_BYTES as u64).read_to_end(&mut plain)?;
            let (mut rest, mut key, mut time_us) = (&plain[..], block.first, 0u64);
            while !rest.is_empty() {
                let (((new_key, step_us, writer, part), fact), after): ((Heading, Fact), _) =
                    postcard::take_from_bytes(rest).map_err(invalid)?;
                (rest, key, time_us) = (after, new_key.unwrap_or(key), time_us.wrapping_add_signed(step_us));
                visit(Row { key, at: Priority::new(time_us, writer, part), fact });
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use loft_layout::{Edit, Field, Op, Ref, Value, Writer};
    use rand::prelude::*;

    use super::*;
    use crate::frame::{Frame, Written};
    use crate::journal::Journal;

    /// Its writes come in any order, and some attributes twice.
    fn edit(random: &mut impl Rng) -> Edit {
        let mut ops = Vec::new();
        for _ in 0..random.random_range(1..200) {
            let shape = Ref::new(Priority::new(1, 1, 8 * random.random_range(0..60)), Priority::default());
            for _ in 0..random.random_range(1..4) {
                let field = [Field::X, Field::Y, Field::W].choose(random).unwrap().clone();
                ops.push(Op::Write { shape, field, value: Value::Number(random.random_range(0..1_000)) });
            }
        }
        ops.push(Op::Names(Box::default()));
        // So some are the two sides of a fork.
        Edit { writer: Writer::from_random(1), seq: 1, time: random.random_range(2..20), ops }
    }

    fn plain_rows(edit: &Edit) -> impl Iterator<Item = Row> {
        let mut shapes = BTreeMap::<_, (Priority, BTreeMap<Field, Written>)>::new();
        for (at, op) in edit.parts() {
            let Op::Write { shape, field, value } = op.clone() else { continue };
            let (last, writes) = shapes.entry(shape.resolve(edit.priority())).or_default();
            let (part, is_named, is_incidental) = (at.part(), false, false);
            writes.insert(field.clone(), Written { field, value, age_us: 0, part, is_named, is_incidental });
            *last = at;
        }
        shapes.into_iter().map(|(shape, (at, writes))| {
            let fact = Fact::Frame(Frame { gesture: None, writes: writes.into_values().collect() });
            Row { key: Key::Writes(shape), at, fact }
        })
    }

    #[test]
    fn rows_come_out_of_a_journal_and_a_segment_once_each_and_in_order() {
        for seed in 0..20 {
            let (random, folder) =
                (&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed), tempfile::tempdir().unwrap());
            let [journal_path, path] = ["journal", "segment"].map(|name| folder.path().join(name));
            let (mut journal, mut recent) = Journal::open(&journal_path).unwrap();
            let edits = Vec::from_iter((0..30).map(|_| edit(random)));
            for some in edits.chunks(3).chain([&edits[..2]]) {
                let mut rows = Rows::default();
                some.iter().for_each(|edit| rows.add_edit(edit));
                journal.append(&rows).unwrap();
                recent.append(rows);
            }
            let file = pack(&mut recent, Detail::Whole).unwrap();
            assert!(file == pack(&mut Journal::open(&journal_path).unwrap().1, Detail::Whole).unwrap());
            std::fs::write(&path, file).unwrap();
            let (segment, mut read) = (Segment::open(&path).unwrap(), Vec::new());
            segment.each(|row| read.push(row)).unwrap();
            assert!(segment.footer.blocks.len() > 1);
            assert!(
                read.into_iter().eq(BTreeSet::from_iter(edits.iter().flat_map(plain_rows))),
                "seed {seed}"
            );
        }
    }
}
