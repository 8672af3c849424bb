//! Times freezing and thawing a part of a ship, and editing the rest of it before and meanwhile.

use anyhow::{Result, ensure};
use clap::Parser;
use loft_authoring::Authoring;
use loft_bench::{cpu_time, open};
use loft_layout::{Edit, Layout, Request, Ruling, Sign, Value, Writer, attribute_name};
use loft_workload::ship::Ship;

#[global_allocator]
static HEAP: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

const EDITS: usize = 5_000;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// How many shapes the ship has.
    shapes: usize,
    /// How many of them to freeze, from the first.
    frozen: usize,
    /// How many further attributes each has.
    #[arg(default_value_t = 0)]
    attributes: usize,
}

/// Prints the thread's processor time, and the growth of the heap.
fn timed<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let (start, heap) = (cpu_time(), HEAP.current_usage());
    let result = work();
    let grown = HEAP.current_usage().saturating_sub(heap) / 1_000_000;
    println!("{name:16} {:6} ms {grown:5} MB", (cpu_time() - start).as_millis());
    result
}

/// Makes an edit on one copy, merges it on another, and gives both its verdict.
fn carry_out(verb: &str, request: &Request, [author, other]: &mut [Layout; 2]) -> Result<()> {
    let edit = timed(&format!("{verb}: author"), || author.author(Writer::from_random(1), 0, request))?.edit;
    let bytes = timed(&format!("{verb}: encode"), || edit.encode());
    println!("{verb}: {} bytes", bytes.len());
    timed(&format!("{verb}: merge"), || {
        Edit::decode_new(&bytes).map(|it| (other.apply(&it), other.solve()))
    })?;
    let verdicts = timed(&format!("{verb}: judge"), || other.judge_after(&[]));
    ensure!(verdicts.rejected.is_empty(), "it was rejected");
    let ruling = Ruling { verdicts, ..Ruling::default() };
    timed(&format!("{verb}: verdict"), || (other.apply_ruling(&ruling), other.solve()));
    author.apply_ruling(&ruling);
    Ok(())
}

/// Microseconds for each request, to make it and to merge it.
fn play(requests: &[Request], layout: &Layout) -> Result<[f64; 2]> {
    let ([mut author, mut other], start) = ([layout.clone(), layout.clone()], cpu_time());
    let edits = requests.iter().map(|it| Ok(author.author(Writer::from_random(2), 0, it)?.edit));
    let (edits, made) = (edits.collect::<Result<Vec<_>>>()?, cpu_time());
    edits.iter().for_each(|edit| _ = (other.apply(edit), other.solve()));
    Ok([made - start, cpu_time() - made].map(|it| it.as_secs_f64() * 1e6 / requests.len() as f64))
}

fn main() -> Result<()> {
    let Args { shapes, frozen, attributes } = Args::parse();
    let plain = open(Ship::generate(shapes, 3 * shapes, 1)?.with_attributes(attributes).lines())?;
    let mut copies = [plain.clone(), plain.clone()];
    let sign = Sign { name: "block".into(), ..Sign::default() }.into();
    let shapes = plain.shapes().take(frozen).map(|it| it.name().into()).collect();
    carry_out("freeze", &Request::Freeze { sign, shapes }, &mut copies)?;
    let snapshot = timed("snapshot", || copies[1].snapshot());
    let partly = timed("load", || Layout::load(&snapshot))?;

    for (name, layout) in [("locks: before", &plain), ("locks: meanwhile", &partly)] {
        timed(name, || {
            layout
                .shapes()
                .flat_map(|it| it.attributes())
                .filter(|it| it.is_locked())
                .map(std::hint::black_box)
                .count()
        });
    }
    let free = partly.shapes().filter(|it| it.attributes().next().is_some_and(|x| !x.is_locked()));
    let free =
        Vec::from_iter(free.filter_map(|it| Some((it.name().into_owned(), it.attributes().next()?.name()))));
    let chosen = || free.iter().cycle().step_by(7).take(EDITS);
    let moves = chosen().map(|it| Request::Move { shapes: vec![it.0.clone()], dx: 1_000, dy: 0 });
    let labels = chosen()
        .map(|it| Request::Set { values: vec![(attribute_name(&it.0, "note"), Value::Text(it.1.clone()))] });
    let ties = chosen().enumerate().map(|(index, (_, x))| {
        let shape = format!("new{index}");
        let tie = Request::Define {
            constraint: shape.clone(),
            eq: format!("{shape}.x = {x}"),
            adjust: None,
            computes: None,
        };
        Request::Batch(vec![Request::Create { shape, kind: "box".into(), values: Vec::new() }, tie])
    });
    for (kind, requests) in
        [("move", Vec::from_iter(moves)), ("set", labels.collect()), ("define", ties.collect())]
    {
        println!(
            "{kind:7} µs to make and merge: {:.1?} before, {:.1?} meanwhile",
            play(&requests, &plain)?,
            play(&requests, &partly)?
        );
    }
    carry_out("thaw", &Request::Thaw { freeze: "block".into() }, &mut copies)
}
