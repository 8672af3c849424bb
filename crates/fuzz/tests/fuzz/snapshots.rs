//! Snapshots and checkpoints: as stored, and beneath the compression and the columns' lengths.

use std::io::Write;

use flate2::{Compression, write::ZlibEncoder};
use loft_fuzz::{Input, Target};
use loft_layout::Layout;
use loft_settlement::Trailing;

use crate::sample::{self, END_US};

/// `LOFT`, the version, and whether the rest is compressed.
const HEADER_BYTES: usize = 6;

fn fuzz(name: &str, examples: Vec<Input>, bytes_per_byte: u64, run: &dyn Fn(&Input) -> bool) {
    Target { name, cases: 30_000, examples, words: &[], base_bytes: 1 << 20, bytes_per_byte, run }.fuzz();
}

/// Splits an uncompressed checkpoint into its start and its columns, wherever that gives the most columns.
fn split(checkpoint: &[u8]) -> Input {
    let split_at = |start: usize| {
        let (mut pieces, mut rest) = (vec![checkpoint[..start].to_vec()], &checkpoint[start..]);
        while !rest.is_empty() {
            let (column, after) = postcard::take_from_bytes(rest).ok()?;
            pieces.push(column);
            rest = after;
        }
        Some(pieces)
    };
    (HEADER_BYTES..checkpoint.len()).filter_map(split_at).max_by_key(Vec::len).unwrap()
}

fn join(pieces: &Input) -> Vec<u8> {
    let start = pieces.first().cloned().unwrap_or_default();
    pieces.iter().skip(1).fold(start, |bytes, column| postcard::to_extend(column, bytes).unwrap())
}

#[test]
fn checkpoints() {
    let history = sample::history();
    let [earlier, latest] = [7, history.len()].map(|length| sample::replay(&history[..length]).0);
    fuzz("checkpoints", vec![split(&earlier.checkpoint()), split(&latest.checkpoint())], 1024, &|input| {
        let bytes = join(input);
        let Ok(loaded) = Layout::load(&bytes) else { return false };
        sample::exercise(loaded);
        true
    });
}

#[test]
fn patches() {
    let history = sample::history();
    let layouts = [0, 7, history.len()].map(|length| sample::replay(&history[..length]).0);
    let examples = layouts[..2].iter().map(|behind| split(&layouts[2].patch(behind.base()))).collect();
    fuzz("patches", examples, 1024, &|input| {
        let patch = join(input);
        let merges = |layout: &&Layout| {
            let mut layout = Layout::clone(layout);
            let is_whole = layout.merge(&patch).is_ok();
            layout.solve();
            sample::exercise(layout);
            is_whole
        };
        layouts.iter().filter(merges).count() > 0
    });
}

/// Deflate expands at most about a thousand times.
#[test]
fn compressed_snapshots() {
    let plain = sample::replay(&sample::history()).0.snapshot();
    let mut encoder = ZlibEncoder::new([&plain[..HEADER_BYTES - 1], &[1]].concat(), Compression::fast());
    encoder.write_all(&plain[HEADER_BYTES..]).unwrap();
    fuzz("snapshots", vec![vec![encoder.finish().unwrap()]], 4096, &|input| {
        Layout::load(&input.concat()).is_ok()
    });
}

#[test]
fn trailing_checkpoints() {
    let (_, mut trailing) = sample::replay(&sample::history());
    sample::cut(&mut trailing, 2000).unwrap();
    fuzz("trailing", vec![vec![trailing.checkpoint()]], 1024, &|input| {
        let Ok(mut trailing) = Trailing::load(&input.concat()) else { return false };
        if sample::cut(&mut trailing, END_US).is_err() {
            return false;
        }
        std::hint::black_box(trailing.checkpoint());
        true
    });
}
