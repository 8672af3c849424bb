//! Times the layout's share of healing a partition, on generated traffic at full size and with no network.
//!
//! One site's clients edit one layout, and the other two sites' another, which alone has an arbiter. Each side
//! then merges a patch from the other, and a trailing copy settles every edit.
//!
//! Usage: `partition [SECONDS]`

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Result, ensure};
use loft_authoring::Authoring;
use loft_formats::{Object, read_edit, read_layout};
use loft_layout::{Edit, Layout, Request, Ruling, Writer};
use loft_settlement::{Retention, Trailing};
use loft_workload::script::{Options, Script};
use loft_workload::ship::{FULL_SHAPES, Ship};

const EPOCH_US: u64 = 1_800_000_000_000_000;
/// As a copy's and a server's defaults have them.
const MAX_PENDING: usize = 10_000;
const STEP_EDITS: usize = 20_000;

fn timed<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{name}_ms {:.0}", start.elapsed().as_secs_f64() * 1e3);
    result
}

fn judge(layout: &mut Layout) -> Ruling {
    let ruling = Ruling { verdicts: layout.judge(&[]).expect("none is in flight"), ..Ruling::default() };
    layout.apply_ruling(&ruling);
    ruling
}

fn defines(request: &Request) -> bool {
    matches!(request, Request::Define { .. })
        || matches!(request, Request::Batch(all) if all.iter().any(defines))
}

/// Plays the script, with site 0 on the first side. Returns the edits.
fn play(script: Script, sides: &mut [Layout; 2]) -> Result<Vec<Vec<u8>>> {
    let (mut edits, mut pending) = (Vec::new(), 0);
    for line in script {
        let mut object = Object::parse(&line)?;
        let (at_ms, client) = (object.take_u64("at")?.unwrap_or(0), object.take_u64("client")?.unwrap_or(0));
        let (Ok(request), is_cut_off) = (read_edit(object), client % 3 == 0) else { continue };
        if is_cut_off && pending >= MAX_PENDING && defines(&request) {
            continue;
        }
        let (layout, writer) =
            (&mut sides[usize::from(!is_cut_off)], Writer::from_random((client + 1) * 0x9e37_79b9_7f4b));
        let Ok(authored) = layout.author(writer, EPOCH_US + at_ms * 1_000, &request) else { continue };
        edits.push(authored.edit.encode());
        match is_cut_off {
            true => pending += authored.edit.definitions().count(),
            false => _ = judge(layout),
        }
    }
    Ok(edits)
}

fn settle(trailing: &mut Trailing, edits: &[Vec<u8>]) -> Result<Ruling> {
    let (retention, mut library) = (Some(Retention::ALL), BTreeMap::new());
    for step in edits.chunks(STEP_EDITS) {
        let mut time_us = 0;
        for bytes in step {
            let edit = Edit::decode(bytes)?;
            time_us = edit.time;
            trailing.add(edit);
        }
        trailing.step(time_us - 1_000_000, retention, &mut library)?;
    }
    let corrections = trailing.cut(2 * EPOCH_US, retention, &mut library)?.corrections;
    Ok(Ruling { corrections, ..Ruling::default() })
}

fn main() -> Result<()> {
    let seconds = std::env::args().nth(1).map_or(Ok(1_800), |seconds| seconds.parse())?;
    let ship = Ship::generate(FULL_SHAPES, Ship::usual_constraints(FULL_SHAPES), 1)?;
    let file: String = ship.lines().map(|line| format!("{line}\n")).collect();
    let mut start = Layout::new();
    start.author(Writer::from_random(u64::MAX), 1, &Request::Batch(read_layout(file.as_bytes())?.edits))?;
    judge(&mut start);
    let snapshot = start.checkpoint();
    let mut sides = [timed("load", || Layout::load(&snapshot))?, Layout::load(&snapshot)?];
    let edits = play(Script::new(&ship, Options::new(400, 3_000, seconds))?, &mut sides)?;
    println!("edits {}", edits.len());

    let patches = [0, 1].map(|side| timed("patch", || sides[1 - side].patch(sides[side].base())));
    for (layout, patch) in sides.iter_mut().zip(patches) {
        println!("patch_mb {:.2}", patch.len() as f64 / 1e6);
        timed("merge", || layout.merge(&patch))?;
        timed("solve", || layout.solve());
    }
    let verdicts = timed("judge", || judge(&mut sides[1]));
    timed("apply_verdicts", || (sides[0].apply_ruling(&verdicts), sides[0].solve()));
    let mut trailing = Trailing::rebase(Layout::load(&snapshot)?);
    trailing.note(&verdicts);
    let corrections = timed("settle", || settle(&mut trailing, &edits))?;
    println!(
        "rejections {}\ncorrections {}",
        verdicts.verdicts.rejected.len(),
        corrections.corrections.len()
    );
    for layout in &mut sides {
        timed("apply_corrections", || (layout.apply_ruling(&corrections), layout.solve()));
        ensure!(layout.digest() == trailing.layout().digest(), "a side differs from the trailing copy");
    }
    Ok(())
}
