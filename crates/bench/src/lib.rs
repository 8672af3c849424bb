//! What the benchmarks of one copy share.

pub mod sites;

use loft_layout::{Layout, Ruling};

/// What the writer of an import is drawn from.
pub const IMPORTER: u64 = u64::MAX;

/// Accepts the definitions so far, as the arbiter would.
pub fn accept(layout: &mut Layout) {
    let verdicts = layout.judge(&[]).expect("no verdict is in flight");
    layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
}
