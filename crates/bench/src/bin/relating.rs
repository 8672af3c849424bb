//! Times relations among a ship's shapes, and ordinary edits before and after it has some.

use std::collections::BTreeMap;

use anyhow::Result;
use clap::Parser;
use loft_authoring::Authoring;
use loft_bench::{cpu_time, open};
use loft_layout::{Layout, Request, Value, Writer};
use loft_workload::ship::Ship;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const RELATIONS: usize = 600;
const EDITS: usize = 3_000;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// How many shapes the ship has.
    shapes: usize,
}

/// The thread's processor time in microseconds for each request, by kind and outcome.
#[derive(Default)]
struct Times(BTreeMap<String, Vec<u128>>);

impl Times {
    fn play(&mut self, layout: &mut Layout, kind: &str, request: &Request) {
        let start = cpu_time();
        let outcome = layout.author(Writer::from_random(1), 0, request);
        let spent = (cpu_time() - start).as_micros();
        let outcome = outcome.map_or_else(|it| it.reason.as_str(), |_| "made");
        self.0.entry(format!("{kind}, {outcome}")).or_default().push(spent);
    }
}

fn main() -> Result<()> {
    let shapes = Args::parse().shapes;
    let mut plain = open(Ship::generate(shapes, 3 * shapes, 1)?.lines())?;
    let xs = Vec::from_iter(plain.shapes().filter_map(|it| Some(it.attributes().next()?.name())));
    let (mut related, random, mut times) =
        (plain.clone(), &mut ChaCha8Rng::seed_from_u64(1), Times::default());
    for number in 0..RELATIONS {
        // Shapes that are near in the file are near in the ship, and mostly tied.
        let span = *[20, 2_000, xs.len()].choose(random).unwrap_or(&1).min(&xs.len());
        let first = random.random_range(0..=xs.len() - span);
        let [a, b, c, d] = [(); 4].map(|()| &xs[first + random.random_range(0..span)]);
        let (kind, eq) = match number % 3 {
            0 => ("gap", format!("{a} = {b} + 155")),
            1 => ("equal gaps", format!("{a} - {b} = {c} - {d}")),
            _ => ("bound", format!("{a} >= {b} - 600")),
        };
        let request = Request::Restate { constraint: format!("r{number}"), eq, adjust: None, computes: None };
        times.play(&mut related, kind, &request);
    }
    let ties = Vec::from_iter(
        plain.constraints().map(|it| it.name().into_owned()).choose_multiple(random, EDITS / 10),
    );
    for (number, x) in xs.choose_multiple(random, EDITS).enumerate() {
        for (name, layout) in [("before", &mut plain), ("after", &mut related)] {
            let Some(Value::Number(now)) = layout.get(x) else { continue };
            let kind = if layout.attribute(x).is_some_and(|it| it.is_locked()) { "locked" } else { "free" };
            let set = Request::Set { values: vec![(x.clone(), Value::Number(now + 1_000))] };
            times.play(layout, &format!("set {kind} {name}"), &set);
            if let Some(constraint) = ties.get(number).cloned() {
                times.play(layout, &format!("remove {name}"), &Request::Remove { constraint });
            }
        }
    }
    println!("{:32} {:>6} {:>8} {:>8} {:>8}", "µs", "count", "median", "p99", "worst");
    for (name, mut all) in times.0 {
        all.sort_unstable();
        let [median, high, worst] = [50, 99, 100].map(|share| all[(all.len() - 1) * share / 100]);
        println!("{name:32} {:6} {median:8} {high:8} {worst:8}", all.len());
    }
    Ok(())
}
