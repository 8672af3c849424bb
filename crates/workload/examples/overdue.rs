//! Times settlement being taken up again, on generated traffic at full size, in virtual time and with no network.
//!
//! An office's edits are settled as they are made. Eight laptops are away for the whole script, and eight more for
//! its last minute. The second group returns, and then the first. Volumes of past edits are kept in memory.
//!
//! Usage: `overdue [SECONDS]`

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use loft_authoring::Authoring;
use loft_formats::{Object, read_edit, read_layout};
use loft_layout::{Edit, Layout, Request, Ruling, Writer};
use loft_settlement::{Retention, Trailing};
use loft_workload::script::{Options, Script};
use loft_workload::ship::{FULL_SHAPES, Ship};

const EPOCH_US: u64 = 1_800_000_000_000_000;
const CLIENTS: u32 = 400;
const LAPTOPS: u64 = 8;
/// As a server's default has it.
const CUT_EVERY_MS: u64 = 250;

struct Office {
    live: Layout,
    trailing: Trailing,
    library: BTreeMap<String, Vec<u8>>,
}

impl Office {
    fn judge(&mut self) {
        let verdicts = self.live.judge(&[]).expect("none is in flight");
        let ruling = Ruling { verdicts, ..Ruling::default() };
        self.live.apply_ruling(&ruling);
        self.trailing.note(&ruling);
    }

    /// Returns how long the cut took, and how many corrections it made.
    fn cut(&mut self, at_ms: u64) -> Result<(Duration, usize)> {
        self.judge();
        let (start, bound_us) = (Instant::now(), self.live.latest_time().max(EPOCH_US + at_ms * 1_000));
        let corrections = self.trailing.cut(bound_us, Some(Retention::ALL), &mut self.library)?.corrections;
        let outcome = (start.elapsed(), corrections.len());
        self.live.apply_ruling(&Ruling { corrections, ..Ruling::default() });
        self.live.solve();
        Ok(outcome)
    }
}

struct Laptops {
    away_ms: u64,
    layout: Option<Layout>,
    unsent: Vec<Edit>,
}

fn main() -> Result<()> {
    let seconds = std::env::args().nth(1).map_or(Ok(3_600), |seconds| seconds.parse())?;
    let ship = Ship::generate(FULL_SHAPES, Ship::usual_constraints(FULL_SHAPES), 1)?;
    let file: String = ship.lines().map(|line| format!("{line}\n")).collect();
    let mut office = Office { live: Layout::new(), trailing: Trailing::new(), library: BTreeMap::new() };
    let import = Request::Batch(read_layout(file.as_bytes())?.edits);
    office.live.author(Writer::from_random(u64::MAX), 1, &import)?;
    office.judge();
    office.trailing = Trailing::rebase(Layout::load(&office.live.checkpoint())?);

    let mut groups =
        [60, seconds].map(|away| Laptops { away_ms: away * 1_000, layout: None, unsent: vec![] });
    let (mut cut_ms, mut on_time) = (0, Duration::ZERO);
    for line in Script::new(&ship, Options::new(CLIENTS, 3_000, seconds))? {
        let mut object = Object::parse(&line)?;
        let (at_ms, client) = (object.take_u64("at")?.unwrap_or(0), object.take_u64("client")?.unwrap_or(0));
        let Ok(request) = read_edit(object) else { continue };
        if at_ms >= cut_ms + CUT_EVERY_MS {
            on_time += office.cut(at_ms - 1)?.0;
            cut_ms = at_ms;
        }
        let (writer, now_us) =
            (Writer::from_random((client + 1) * 0x9e37_79b9_7f4b), EPOCH_US + at_ms * 1_000);
        match groups.get_mut((client / LAPTOPS) as usize).filter(|it| at_ms + it.away_ms >= seconds * 1_000) {
            Some(group) => {
                let layout = group.layout.get_or_insert_with(|| office.live.clone());
                group.unsent.extend(layout.author(writer, now_us, &request).map(|authored| authored.edit));
            }
            None => {
                let Ok(authored) = office.live.author(writer, now_us, &request) else { continue };
                office.trailing.add(authored.edit);
            }
        }
    }
    on_time += office.cut(seconds * 1_000)?.0;
    let past_bytes: usize = office.library.values().map(Vec::len).sum();
    println!("settled on time in {on_time:.1?}, leaving {} MB of past edits", past_bytes / 1_000_000);

    for Laptops { away_ms, unsent, .. } in groups {
        let count = unsent.len();
        for edit in unsent {
            office.live.apply(&edit);
            office.trailing.add(edit);
        }
        let (took, corrections) = office.cut(0)?;
        println!("{count} edits up to {} s late: {took:.2?}, {corrections} corrections", away_ms / 1_000);
        ensure!(
            office.live.digest() == office.trailing.layout().digest(),
            "a copy differs from the trailing copy"
        );
    }
    Ok(())
}
