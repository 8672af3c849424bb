//! Times each kind of large edit on whole running copies: what its author stands still for, beside a colleague.
//!
//! It ends with a checksum of all the edits, so that two builds can be compared.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use clap::Parser;
use loft_authoring::Authoring;
use loft_bench::behind::{self, Fed};
use loft_bench::kinds::{block, print_times, round};
use loft_bench::{IMPORTER, accept, open, timed};
use loft_copy::{Link, LocalCopy};
use loft_layout::{Layout, Request, Ruling, Value, Writer};
use loft_wire::{ToCopy, Vector};
use loft_workload::ship::Ship;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

/// These take 1,500 edits to make.
const BURST_UNITS: usize = 126;
const SMALL_SETS: usize = 3_000;
/// So many edits of a run are made, and fed, between two turns of a copy.
const EDITS_A_TURN: usize = 50;
const COLUMNS: [&str; 5] = ["making", "its echo", "its verdicts", "a receiver", "its verdicts"];

/// As in the program.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// How many shapes the ship has.
    #[arg(long, default_value_t = 250_000)]
    shapes: usize,
    /// How many restated equations it has beside those.
    #[arg(long, default_value_t = 0)]
    relations: usize,
    /// How often each kind is played.
    #[arg(long, default_value_t = 5)]
    rounds: usize,
    /// What the ship and the edits are drawn from.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The starts of the kinds' names, if not all are wanted.
    kinds: Vec<String>,
}

struct Running {
    copy: LocalCopy,
    link: Link,
    vector: Vector,
}

impl Running {
    fn turn(&mut self) {
        self.copy.advance(0);
        while self.copy.poll_event().is_some() {}
        while self.copy.poll_action().is_some() {}
    }

    // These are not inlined, so that a profile tells them apart.
    #[inline(never)]
    fn as_author(&mut self, requests: &[Request]) -> Result<Vec<Fed>> {
        let mut made = Vec::new();
        for requests in requests.chunks(EDITS_A_TURN) {
            for request in requests {
                made.push(Fed::Edit(self.copy.edit(0, request)?.edit));
            }
            self.turn();
        }
        Ok(made)
    }

    #[inline(never)]
    fn as_echoed(&mut self, fed: &[Fed], spent_ms: &mut f64) {
        self.hear(fed, spent_ms);
    }

    #[inline(never)]
    fn as_receiver(&mut self, fed: &[Fed], spent_ms: &mut f64) {
        self.hear(std::hint::black_box(fed), spent_ms);
    }

    fn hear(&mut self, fed: &[Fed], spent_ms: &mut f64) {
        for fed in fed.chunks(EDITS_A_TURN) {
            let items = fed.iter().map(|it| it.clone().next_after(&mut self.vector)).collect();
            let frames = Vec::from_iter(loft_wire::encode(&ToCopy::Feed(items)));
            timed(spent_ms, || {
                frames.iter().for_each(|frame| self.copy.handle_frame(0, self.link, frame));
                self.turn();
            });
        }
    }
}

/// Adds rows of three boxes, the last of which is restated to be as far from the second as that is from the first.
fn add_relations(layout: &mut Layout, count: usize) -> Result<()> {
    let row = |nth| {
        let [a, b, c] = ['a', 'b', 'c'].map(|it| format!("row{nth}{it}"));
        let tie = |id: &str, eq| Request::Restate { constraint: id.into(), eq, adjust: None, computes: None };
        let ties =
            [tie(&b, format!("{b}.x = {a}.x + 100")), tie(&c, format!("{c}.x - {b}.x = {b}.x - {a}.x"))];
        let boxes = [a, b, c].map(|shape| Request::Create { shape, kind: "box".into(), values: Vec::new() });
        Request::Batch(boxes.into_iter().chain(ties).collect())
    };
    (0..count).try_for_each(|nth| layout.author(Writer::from_random(IMPORTER), 1, &row(nth)).map(drop))?;
    ensure!(count == 0 || layout.has_relations(), "no equation was restated");
    accept(layout);
    Ok(())
}

fn main() -> Result<()> {
    let Args { shapes, relations, rounds, seed, kinds } = Args::parse();
    let mut layout = open(Ship::generate(shapes, 3 * shapes, seed)?.lines())?;
    add_relations(&mut layout, relations)?;
    let pipes = Vec::from_iter(layout.shapes().filter(|it| it.kind() == "pipe").map(|it| it.name().into()));
    let (snapshot, random) = (layout.snapshot().into(), &mut ChaCha8Rng::seed_from_u64(seed));
    let [author, receiver] = [1, 2].map(|seed| {
        behind::open(&snapshot, seed).map(|(copy, link)| Running { copy, link, vector: Vector::default() })
    });
    let (mut author, mut receiver, mut checksum) = (author?, receiver?, blake3::Hasher::new());
    let mut times = BTreeMap::<_, Vec<[f64; COLUMNS.len()]>>::new();
    for nth in 0..rounds {
        let set =
            |pipe: &String| Request::Set { values: vec![(format!("{pipe}.cut"), Value::Number(nth as i64))] };
        let sets = pipes.choose_multiple(random, SMALL_SETS).map(set).collect();
        let more = [("burst", block(&format!("b{nth}"), BURST_UNITS).1), ("3,000 small sets", sets)];
        for (kind, requests) in round(&format!("n{nth}"), &pipes, random).into_iter().chain(more) {
            if !kinds.is_empty() && !kinds.iter().any(|it| kind.starts_with(it)) {
                continue;
            }
            let mut spent_ms = [0.0; COLUMNS.len()];
            let made = timed(&mut spent_ms[0], || author.as_author(&requests))?;
            receiver.as_receiver(&made, &mut spent_ms[3]);
            author.as_echoed(&made, &mut spent_ms[1]);
            let verdicts = receiver.copy.layout().judge(&[]).expect("no verdict is in flight");
            let ruling = [Fed::Ruling(Ruling { verdicts, ..Ruling::default() }.encode().into())];
            receiver.as_receiver(&ruling, &mut spent_ms[4]);
            author.as_echoed(&ruling, &mut spent_ms[2]);
            for fed in made {
                let (Fed::Edit(bytes) | Fed::Ruling(bytes)) = fed;
                checksum.update(&bytes);
            }
            times.entry(kind).or_default().push(spent_ms);
        }
    }
    print_times(COLUMNS, times);
    println!("checksum {}", checksum.finalize());
    ensure!(author.copy.layout().digest() == receiver.copy.layout().digest(), "the copies differ");
    Ok(())
}
