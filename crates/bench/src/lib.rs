//! What the benchmarks of one copy share.

pub mod behind;
pub mod heavy;
pub mod kinds;
pub mod sites;
pub mod turns;

use std::fmt::Display;
use std::time::Duration;

use anyhow::Result;
use loft_authoring::Authoring;
use loft_formats::read_layout;
use loft_layout::{Layout, Request, Ruling, Writer};
use rustix::time::{ClockId, clock_gettime};

/// What the writer of an import is drawn from.
pub const IMPORTER: u64 = u64::MAX;
/// A larger file is too much for one edit.
const LOAD_REQUESTS: usize = 1_500_000;

/// Accepts the definitions so far, as the arbiter would.
pub fn accept(layout: &mut Layout) {
    let verdicts = layout.judge(&[]).expect("no verdict is in flight");
    layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
}

/// The lines of a layout file, as a copy has them on opening.
pub fn open(lines: impl Iterator<Item: Display>) -> Result<Layout> {
    let file: String = lines.map(|line| format!("{line}\n")).collect();
    let mut layout = Layout::new();
    let mut requests = read_layout(file.as_bytes())?.edits.into_iter().peekable();
    while requests.peek().is_some() {
        let load = Request::Batch(requests.by_ref().take(LOAD_REQUESTS).collect());
        layout.author(Writer::from_random(IMPORTER), 1, &load)?;
    }
    accept(&mut layout);
    Ok(Layout::load(&layout.snapshot())?)
}

/// The time that this thread has run for, which other work on the machine disturbs less than it does the clock.
pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

/// Does some work, and adds its [processor time](cpu_time) to a sum.
pub fn timed<T>(spent_ms: &mut f64, work: impl FnOnce() -> T) -> T {
    let (start, result) = (cpu_time(), work());
    *spent_ms += (cpu_time() - start).as_secs_f64() * 1e3;
    result
}
