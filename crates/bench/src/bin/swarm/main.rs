//! Times the feed to more copies than a machine could hold whole, and checks that each got every edit.
//!
//! These copies hold no layout. Each has two connections and edits a shape of its own, so it costs its nodes what a full
//! copy does. An edit carries the time at which it was made, so parts on several hosts need clocks that agree.

mod copy;
mod plan;

use std::cell::RefCell;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use clap::{Parser, value_parser};
use futures_util::future::try_join_all;
use loft_cluster::ClusterFile;
use loft_link::Connector;
use loft_workload::report::Share;
use serde_json::json;

use self::copy::Tally;
use self::plan::{Plan, Post};

#[derive(Parser)]
#[command(about = "Times the feed to copies that hold no layout")]
struct Args {
    /// The cluster's file.
    #[arg(long)]
    cluster: PathBuf,
    /// How many copies edit, dealt round the sites.
    #[arg(long, default_value_t = 1_500, value_parser = value_parser!(u64).range(1..=100_000))]
    copies: u64,
    /// Edits a second, in all.
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u64).range(1..=1_000_000))]
    rate: u64,
    /// How long to time, after two seconds that are not timed.
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u64).range(1..=3_600))]
    seconds: u64,
    /// Connect and time only so many, at the first site. The rest make their edits at the other sites, on shared connections.
    #[arg(long, value_name = "COPIES", value_parser = value_parser!(u64).range(1..))]
    only: Option<u64>,
    /// Play the copies whose number is K modulo N.
    #[arg(long, value_name = "K/N", default_value_t = Share::WHOLE, requires = "start")]
    part: Share,
    /// When edits begin, such as 2027-01-08T09:30:00Z. All parts need the same [default: in three seconds].
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339)]
    start: Option<SystemTime>,
    /// How many threads play them.
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
    threads: u16,
}

fn play(cluster: &ClusterFile, plan: &Plan, posts: impl Iterator<Item = Post>) -> Result<Tally> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (connector, tally) = (Connector::new(cluster)?, RefCell::new(Tally::new(plan)));
    let copies =
        posts.map(|post| tokio::task::coop::unconstrained(copy::run(&connector, plan, post, &tally)));
    runtime.block_on(try_join_all(copies))?;
    Ok(tally.into_inner())
}

fn spread_ms(mut times_us: Vec<u32>) -> serde_json::Value {
    times_us.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| {
        let time_us = times_us.get(times_us.len().saturating_sub(1) * percent / 100);
        time_us.map(|time_us| f64::from(time_us / 100) / 10.0)
    });
    json!({"p50": p50, "p99": p99, "max": max})
}

fn main() -> Result<()> {
    let args = Args::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let cluster = &ClusterFile::read(&args.cluster)?;
    let plan = &Plan::new(&args, cluster, args.start.unwrap_or(SystemTime::now() + Duration::from_secs(3)));
    let posts = plan.posts(cluster, args.only)?.into_iter();
    let posts = Vec::from_iter(posts.skip(args.part.index as usize).step_by(args.part.count as usize));
    let threads = usize::from(args.threads);
    let tallies: Result<Vec<Tally>> = std::thread::scope(|scope| {
        let share = |nth| posts.iter().skip(nth).step_by(threads).cloned();
        let spawn = |nth| scope.spawn(move || play(cluster, plan, share(nth)));
        Vec::from_iter((0..threads).map(spawn)).into_iter().map(|it| it.join().expect("it ended")).collect()
    });
    let all = tallies?.into_iter().fold(Tally::new(plan), Tally::plus);

    let copies = posts.iter().filter(|post| post.is_timed).count().max(1) as u64;
    let report = json!({
        "copies": copies,
        "edits": plan.edits(),
        "visible_ms": spread_ms(all.slowest_us[plan.untimed_edits()..].to_vec()),
        "late_ms": spread_ms(all.late_us),
        "reads_a_second": all.reads.map(|reads| reads * args.rate / plan.edits() as u64 / copies),
        "bytes_an_edit": all.bytes.map(|bytes| bytes / plan.edits() as u64 / copies),
        "closed": all.closed,
        "missing": all.missing,
    });
    println!("{report}");
    ensure!(all.missing == 0, "some copies did not get every edit");
    Ok(())
}
