//! The seeded layouts, traffic and local clusters that the benchmarks share.

mod change;
mod cluster;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use anyhow::Result;
use loft_authoring::Authoring;
use loft_formats::{Object, read_edit, read_layout};
use loft_layout::{Layout, Request, Ruling, Writer};
pub use loft_workload::script::Options;
use loft_workload::script::Script;
pub use loft_workload::ship::{FULL_SHAPES, Ship};

pub use change::{Change, changes};
pub use cluster::{Cluster, Running, output};

/// When every script starts, in microseconds since 1970.
pub const START_US: u64 = 1_800_000_000_000_000;

/// One edit of a script.
pub struct Line {
    /// Who makes it.
    pub writer: Writer,
    /// When, in microseconds since 1970.
    pub time_us: u64,
    /// What it does.
    pub request: Request,
}

/// The ship that `loft generate layout` draws.
pub fn ship(shapes: usize, seed: u64) -> Result<Ship> {
    Ship::generate(shapes, Ship::usual_constraints(shapes), seed)
}

/// A ship's layout file.
pub fn layout_file(ship: &Ship) -> String {
    ship.lines().map(|line| format!("{line}\n")).collect()
}

/// A layout that has imported a ship, and the request that did it.
pub fn import(ship: &Ship) -> Result<(Layout, Request)> {
    let request = Request::Batch(read_layout(layout_file(ship).as_bytes())?.edits);
    let mut layout = Layout::new();
    layout.author(writer(u64::MAX - 1), START_US - 1_000_000, &request)?;
    judge(&mut layout);
    Ok((layout, request))
}

/// Gives the definitions so far their verdicts, as the arbiter would.
pub fn judge(layout: &mut Layout) -> Ruling {
    let ruling =
        Ruling { verdicts: layout.judge(&[]).expect("no verdict is in flight"), ..Ruling::default() };
    layout.apply_ruling(&ruling);
    layout.solve();
    ruling
}

/// A client's writer, with all its bits in use as a real one's are.
pub fn writer(client: u64) -> Writer {
    Writer::from_random((client + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// The yard's peak traffic, with everyone online from the start.
pub fn peak(seconds: u64, seed: u64) -> Options {
    Options { seed, laptops: 0, joiners: 0, ..Options::new(400, 3_000, seconds) }
}

/// The edits of a script.
pub fn script(ship: &Ship, options: Options) -> Result<impl Iterator<Item = Line>> {
    Ok(Script::new(ship, options)?.filter_map(|line| {
        let mut object = Object::parse(&line).expect("a generated line");
        let [at_ms, client] = ["at", "client"].map(|name| object.take_u64(name).ok().flatten().expect(name));
        Some(Line {
            writer: writer(client),
            time_us: START_US + at_ms * 1_000,
            request: read_edit(object).ok()?,
        })
    }))
}

/// A hash that is the same in every run.
pub fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}
