//! Times Loft's solver, DeltaBlue and eager propagation on the same seeded groups and edits.
//!
//! Each solver plays each list of edits twice: once timed, and once with every value checked after every edit.

mod deltablue;
mod engines;
mod floor;
mod problem;
mod traffic;

use std::hint::black_box;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use measure::{figure, print_table, quantile, row, timed};
use rand::seq::index;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use engines::{DeltaBlue, Eager, Engine, Loft};
use problem::{Links, Problem, Shape};
use traffic::{Edit, Traffic, answers, fingerprint};

#[derive(Parser)]
#[command(about)]
struct Args {
    /// How many attributes a drag moves.
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(2..))]
    attributes: u32,
    /// Edits of each kind. Definitions and removals get four times as many.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..))]
    steps: u16,
    /// Chooses the groups and the edits.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// The seconds that each edit after the first took. With `read_all`, that includes reading every attribute that moved.
fn play<E: Engine>(problem: &Problem, edits: &[Edit], answers: &[u64], read_all: bool) -> Result<Vec<f64>> {
    let all =
        |engine: &E| fingerprint((0..problem.values.len() as u32).map(|attribute| engine.value(attribute)));
    let mut engine = E::new(problem);
    for (index, (&edit, &answer)) in edits.iter().zip(answers).enumerate() {
        engine.apply(problem, edit);
        ensure!(all(&engine) == answer, "{} is wrong after edit {index}, {edit:?}", E::NAME);
    }
    let mut engine = E::new(problem);
    let reads = if read_all { problem.size } else { 1 };
    let mut step = |edit| {
        engine.apply(problem, edit);
        black_box((problem.size - reads..problem.size).map(|attribute| engine.value(attribute)).sum::<i64>())
    };
    let seconds = edits.iter().map(|&edit| timed(|| step(edit)).1).collect::<Vec<_>>().split_off(1);
    ensure!(Some(&all(&engine)) == answers.last(), "{} is wrong when timed", E::NAME);
    Ok(seconds)
}

fn play_all(problem: &Problem, edits: &[Edit], read_all: bool) -> Result<[Vec<f64>; 3]> {
    let answers = answers(problem, edits);
    Ok([
        play::<Loft>(problem, edits, &answers, read_all)?,
        play::<DeltaBlue>(problem, edits, &answers, read_all)?,
        play::<Eager>(problem, edits, &answers, read_all)?,
    ])
}

fn cell(seconds: impl IntoIterator<Item = f64>) -> String {
    seconds.into_iter().map(|seconds| figure(seconds * 1e6)).collect::<Vec<_>>().join("/")
}

fn drags(problem: &Problem, steps: usize, rng: &mut impl Rng) -> Result<Vec<String>> {
    let mut cells = Vec::new();
    for (traffic, read_all) in
        [(Traffic::Drag, false), (Traffic::Drag, true), (Traffic::Alternate, false), (Traffic::Late, false)]
    {
        let times = play_all(problem, &traffic.edits(problem, steps, rng), read_all)?;
        cells.push(cell(times.map(|times| quantile(&times, 0.5))));
    }
    let times = play_all(problem, &Traffic::Contend.edits(problem, steps, rng), false)?;
    cells.push(cell(times.map(|times| times.iter().sum::<f64>() / steps as f64)));
    Ok(cells)
}

fn relinks(problem: &Problem, steps: usize, rng: &mut impl Rng) -> Result<Vec<String>> {
    let times = play_all(problem, &Traffic::Relink.edits(problem, 4 * steps, rng), false)?;
    let mut cells = Vec::new();
    for first in [1, 0] {
        let of_kind =
            times.each_ref().map(|times| times[first..].iter().copied().step_by(2).collect::<Vec<_>>());
        cells.extend([0.5, 0.99].map(|fraction| cell(of_kind.iter().map(|times| quantile(times, fraction)))));
    }
    let (mut loft, mut refusals) = (Loft::new(problem), Vec::new());
    for _ in 0..4 * steps {
        let ends = index::sample(rng, problem.size as usize, 2);
        let (refused, seconds) = timed(|| loft.refuses([0, 1].map(|end| ends.index(end) as u32)));
        ensure!(refused, "Loft accepted a cycle");
        refusals.push(seconds);
    }
    cells.push(cell([quantile(&refusals, 0.99)]));
    Ok(cells)
}

fn run(args: &Args) -> Result<()> {
    let (mut rng, steps) = (ChaCha8Rng::seed_from_u64(args.seed), args.steps.into());
    let mut drag_rows = vec![row("", ["drag", "drag, read all", "far ends", "late", "contended, mean"])];
    let mut relink_rows = vec![row("", ["define p50", "p99", "remove p50", "p99", "cycle p99"])];
    let mut floors = Vec::new();
    for links in [Links::Rigid, Links::Mixed, Links::Scaled, Links::Sums] {
        for shape in [Shape::Chain, Shape::Tree] {
            let name = format!("{links:?} {shape:?}").to_lowercase();
            let problem = Problem::new(shape, links, args.attributes, &mut rng);
            drag_rows.push(row(&name, drags(&problem, steps, &mut rng).context(name.clone())?));
            relink_rows.push(row(&name, relinks(&problem, steps, &mut rng).context(name.clone())?));
            if matches!(links, Links::Rigid) {
                floors.push(format!("{name} {}", cell(floor::floors(&problem, steps)?)));
            }
        }
    }
    print_table(&format!("{} attributes, median µs: Loft/DeltaBlue/eager plan", args.attributes), drag_rows);
    println!("Floor, gather/flat add: {}\n", floors.join(", "));
    print_table("Links, µs", relink_rows);
    Ok(())
}

fn main() -> Result<()> {
    run(&Args::parse())
}

#[test]
fn every_solver_gives_the_right_answers() {
    for seed in 0..5 {
        run(&Args { attributes: 2 + 40 * seed as u32, steps: 20, seed }).unwrap();
    }
}
