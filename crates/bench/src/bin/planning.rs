//! Times structure and planning apart from evaluation, on every form of knot: no edit here moves a value.
//!
//! Each edit is made on one copy and applied to another. Both must end with one digest, and with the reference
//! solver's plan.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use loft_authoring::Authoring;
use loft_bench::{accept, cpu_time, open};
use loft_layout::{Edit, Layout, Request, Value, Writer, format_mm};
use loft_workload::hard::{Form, Knot, Links};

/// The edits in each of the batches that a copy which has fallen behind is given.
const BATCHES: [usize; 3] = [10, 100, 1_000];

#[derive(Parser)]
#[command(about)]
struct Args {
    /// Only the knots whose names, such as `Chain/Sums`, contain all of these.
    words: Vec<String>,
    /// The attributes in a knot.
    #[arg(long, default_value_t = 40_000)]
    size: usize,
    /// How many times each kind of edit is made.
    #[arg(long, default_value_t = 200)]
    rounds: usize,
}

struct Run {
    author: Layout,
    copy: Layout,
    now_us: u64,
    /// By kind, the times of the author and of the copy.
    times: BTreeMap<&'static str, [Vec<Duration>; 2]>,
}

impl Run {
    fn author(&mut self, kind: &'static str, request: &Request) -> Option<Edit> {
        self.now_us += 1_000;
        let start = cpu_time();
        let authored = self.author.author(Writer::from_random(1), self.now_us, request);
        self.times.entry(kind).or_default()[0].push(cpu_time() - start);
        authored.ok().map(|authored| authored.edit)
    }

    fn receive(&mut self, kind: &'static str, edits: &[Edit]) {
        let start = cpu_time();
        edits.iter().for_each(|edit| _ = self.copy.apply(edit));
        self.copy.solve();
        self.times.entry(kind).or_default()[1].push(cpu_time() - start);
    }

    fn edit(&mut self, kind: &'static str, request: &Request) {
        if let Some(edit) = self.author(kind, request) {
            self.receive(kind, &[edit]);
        }
        [&mut self.author, &mut self.copy].into_iter().for_each(accept);
    }

    /// An edit from someone who has seen none of the others.
    fn late(&mut self, kind: &'static str, laptop: &mut Layout, request: &Request) {
        if let Ok(authored) = laptop.author(Writer::from_random(2), 0, request) {
            self.author.apply(&authored.edit);
            self.author.solve();
            self.receive(kind, &[authored.edit]);
        }
    }

    fn value(&self, attribute: &str) -> Result<i64> {
        match self.author.attribute(attribute).context("a knot has the attribute")?.value() {
            Value::Number(number) => Ok(number),
            other => Err(anyhow!("{attribute} is {other:?}")),
        }
    }

    fn hold(&self, attribute: &str) -> Result<Request> {
        Ok(Request::Set { values: vec![(attribute.into(), Value::Number(self.value(attribute)?))] })
    }
}

fn define(constraint: &str, eq: String) -> Request {
    Request::Define { constraint: constraint.into(), eq, adjust: None, computes: None }
}

fn measure(knot: &Knot, args: &Args) -> Result<String> {
    let (mut laptop, last) = (open(knot.lines())?, knot.size() - 1);
    let mut run =
        Run { author: laptop.clone(), copy: laptop.clone(), now_us: 1 << 40, times: BTreeMap::new() };
    let any_node = |turn: usize| 1 + turn * 7_919 % last;
    let ends = [0, knot.handle(last)].map(|node| knot.attribute(node));
    for round in 0..args.rounds {
        for end in &ends {
            run.edit("take over", &run.hold(end)?);
        }
        run.late("late write", &mut laptop, &run.hold(&knot.attribute(any_node(4 * round)))?);
        let (node, locked) = (any_node(4 * round + 1), knot.attribute(any_node(4 * round + 2)));
        run.edit("remove", &Request::Remove { constraint: knot.constraint_id(node) });
        let line = format!("{}\n", knot.constraint(node));
        run.edit("define", &loft_formats::read_layout(line.as_bytes())?.edits[0]);
        run.edit("lock", &define("lock", format!("{locked} := {}", format_mm(run.value(&locked)?))));
        run.edit("unlock", &Request::Remove { constraint: "lock".into() });
        let closing = define("loop", format!("{} = {}", knot.attribute(0), knot.attribute(last)));
        ensure!(run.author("refuse", &closing).is_none(), "a loop was accepted");
    }
    let mut batches = String::new();
    for count in BATCHES {
        let holds: Result<Vec<_>> =
            (0..count).map(|turn| run.hold(&knot.attribute(any_node(turn)))).collect();
        let edits: Vec<_> = holds?.iter().filter_map(|hold| run.author("batch", hold)).collect();
        run.receive("batch", &edits);
        let time = run.times.remove("batch").context("it was timed")?[1][0];
        batches += &format!(" {:.1}", time.as_secs_f64() * 1e6 / count as f64);
    }
    ensure!(run.author.digest() == run.copy.digest(), "the copies differ");
    run.copy.self_check().map_err(|error| anyhow!("{error}"))?;

    let mut report = String::new();
    for (kind, times) in run.times {
        let [authoring, receiving] = times.map(|mut times| {
            times.sort();
            let at = |percent: usize| times.get(times.len().saturating_sub(1) * percent / 100).copied();
            [50, 99]
                .map(|it| at(it).map_or(" ".repeat(8), |time| format!("{:8.1}", time.as_secs_f64() * 1e6)))
                .concat()
        });
        report += &format!("  {kind:12}{receiving}{authoring}\n");
    }
    Ok(format!("{report}  an edit in batches of {BATCHES:?}:{batches}"))
}

fn main() -> Result<()> {
    let args = Args::parse();
    println!("µs at p50 and p99, receiving and then authoring");
    for (form, links) in Form::ALL.into_iter().flat_map(|form| Links::ALL.map(|links| (form, links))) {
        let name = format!("{form:?}/{links:?}");
        if args.words.iter().all(|word| name.contains(word)) {
            println!(
                "{name}\n{}",
                measure(&Knot::new(0, form, links, args.size, 1), &args).context(name.clone())?
            );
        }
    }
    Ok(())
}
