//! The history's segments and journal, both as they lie on disk and beneath their checksums.

use std::fs;
use std::io::Read;
use std::sync::Arc;

use flate2::Compression;
use flate2::read::{DeflateDecoder, DeflateEncoder};
use loft_fuzz::{Input, Target};
use loft_history::{Change, Coverage, History, Limits, Question};
use loft_server::{Batch, Decision, Entry, Item};
use loft_wire::{StreamId, Vector};

use crate::sample::{self, Step};

const STREAM: StreamId = StreamId { server: 0, run: 1 };
const JOURNAL: &str = "history.journal";
const SEGMENT: &str = "history.0000000000";
const ROOMY_BYTES: u64 = 1 << 30;

fn items() -> (Vec<Arc<Item>>, Vector) {
    let mut vector = Vector::default();
    let item = |step| match step {
        Step::Edit(edit) => {
            let (seq, deps) = (vector.get(STREAM) + 1, Vector::default());
            vector.advance(STREAM, seq);
            let edits = vec![Entry { writer: edit.writer.get(), seq: edit.seq, bytes: edit.encode().into() }];
            Item::Batch(Batch {
                stream: STREAM,
                seq,
                deps,
                time_us: edit.time,
                settles: true,
                edits,
                custody: None,
            })
        }
        Step::Ruling(ruling) => {
            vector.rulings += 1;
            let ruling = ruling.encode().into();
            Item::Ruling(Decision { number: vector.rulings, ruling, ..Decision::default() })
        }
    };
    (sample::history().into_iter().map(item).map(Arc::new).collect(), vector)
}

/// The sample's history as a journal, and as a segment.
fn files() -> [Vec<u8>; 2] {
    let (folder, (items, vector)) = (tempfile::tempdir().unwrap(), items());
    let history = History::open(folder.path(), Limits::within(ROOMY_BYTES)).unwrap();
    items.chunks(4).for_each(|some| history.record(some).unwrap());
    let journal = fs::read(folder.path().join(JOURNAL)).unwrap();
    [journal, history.read_segment(history.offers(&Coverage::of(&vector)).unwrap()[0].number).unwrap()]
}

/// Opens a folder with one file, asks it questions and tidies it. Returns the answers if they claim to be whole.
fn consult(name: &str, bytes: &[u8], visible: &Vector, budget_bytes: u64) -> Option<Vec<Change>> {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join(name), bytes).unwrap();
    let history = History::open(folder.path(), Limits::within(budget_bytes)).unwrap();
    let mut changes = Vec::new();
    for (name, before_us, fold) in [("A", u64::MAX, false), ("B", 2500, true), ("P", u64::MAX, true)] {
        let question = Question { name: name.into(), shape: None, before_us, limit: 20, fold };
        changes.extend(history.ask(&question).unwrap().changes);
    }
    let is_whole = history.missing(visible).is_empty();
    history.tidy(0).unwrap();
    is_whole.then_some(changes)
}

fn fuzz(name: &str, cases: u64, example: Input, run: &dyn Fn(&Input) -> bool) {
    let examples = vec![example];
    Target { name, cases, examples, words: &[], base_bytes: 2 << 20, bytes_per_byte: 256, run }.fuzz();
}

/// The last piece is empty, so that some mutants are the same file.
#[test]
fn damage_shows_as_a_gap_and_never_as_a_wrong_answer() {
    let visible = items().1;
    for (name, whole) in [JOURNAL, SEGMENT].into_iter().zip(files()) {
        let right = consult(name, &whole, &visible, ROOMY_BYTES).unwrap();
        let pieces = whole.chunks(256).chain([&[][..]]).map(Vec::from).collect();
        fuzz(if name == JOURNAL { "history-journal" } else { "history-segment" }, 2000, pieces, &|input| {
            let found = consult(name, &input.concat(), &visible, ROOMY_BYTES);
            found.inspect(|found| assert_eq!(*found, right)).is_some()
        });
    }
}

#[test]
fn a_journal_with_right_checksums_and_wrong_contents() {
    let (visible, [journal, _]) = (items().1, files());
    let ((header, mut rest), mut bodies) = (journal.split_at(8), Input::new());
    while let Some((size, after)) = rest.split_first_chunk() {
        let body;
        (body, rest) = after[4..].split_at(u32::from_le_bytes(*size) as usize);
        bodies.push(body.into());
    }
    fuzz("history-journal-checksummed", 5000, bodies, &|input| {
        let record = |body: &Vec<u8>| {
            [[body.len() as u32, crc32fast::hash(body)].map(u32::to_le_bytes).as_flattened(), body].concat()
        };
        let file = Vec::from_iter(header.iter().copied().chain(input.iter().flat_map(record)));
        consult(JOURNAL, &file, &visible, ROOMY_BYTES).is_some()
    });
}

/// The sample fits one block, so its footer ends with that block's size and checksum.
#[test]
fn a_segment_with_right_checksums_and_wrong_contents() {
    let (visible, [_, segment]) = (items().1, files());
    let (body, trailer) = segment.split_last_chunk::<8>().unwrap();
    let (block, footer) =
        body.split_at(body.len() - u32::from_le_bytes(*trailer.first_chunk().unwrap()) as usize);
    // The last block's size and checksum, and three times that say how much is from format 1: none.
    let ending =
        |block: &[u8]| postcard::to_stdvec(&(block.len(), crc32fast::hash(block), [0u64; 3])).unwrap();
    let mut rows = Vec::new();
    DeflateDecoder::new(block).read_to_end(&mut rows).unwrap();
    let example = vec![footer.strip_suffix(&ending(block)[..]).unwrap().into(), rows];
    fuzz("history-segment-checksummed", 1000, example, &|input| {
        let (Some((footer, rows)), mut file) = (input.split_first(), Vec::new()) else { return false };
        DeflateEncoder::new(&rows.concat()[..], Compression::fast()).read_to_end(&mut file).unwrap();
        let footer = [&footer[..], &ending(&file)].concat();
        let trailer = [footer.len() as u32, crc32fast::hash(&[b"loft history 1", &footer[..]].concat())];
        file.extend([&footer, trailer.map(u32::to_le_bytes).as_flattened()].concat());
        // With no room, the segment is thinned and then forgotten.
        consult(SEGMENT, &file, &visible, 64).is_some()
    });
}
