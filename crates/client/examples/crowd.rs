//! Measures what presence sends: 400 people, all moving their cursors all the time, on a running cluster.
//!
//!     cargo run --release -p loft-client --example crowd -- data/cluster.json

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use loft_client::{ClusterFile, Presence};
use loft_presence::{Rect, SEND_INTERVAL, Selection};
use rand::random_range;

const PEOPLE: usize = 400;
const HULL_MM: [i32; 2] = [700_000, 300_000];
const WORKING_VIEW_MM: [i32; 2] = [16_000, 10_000];
const SETTLE: Duration = Duration::from_secs(3);
const MEASURE: Duration = Duration::from_secs(10);

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let path = std::env::args().nth(1).context("name a cluster.json")?;
    let cluster = ClusterFile::read(path.as_ref())?;
    let sites = cluster.sites();
    let join = |index| Presence::join(&cluster, sites[index % sites.len()], &format!("Person {index}"), 0);
    let people = (0..PEOPLE).map(join).collect::<Result<Vec<_>>>()?;

    let [width, height] = WORKING_VIEW_MM;
    let anywhere = || {
        let [x, y] = [random_range(0..HULL_MM[0] - width), random_range(0..HULL_MM[1] - height)];
        [x, y, x + width, y + height]
    };
    let (spread, spots): (Vec<_>, Vec<_>) = (0..PEOPLE).map(|_| (anywhere(), anywhere())).unzip();
    let teams = (0..PEOPLE).map(|index| spots[index / 10]).collect();
    let hull = vec![[0, 0, HULL_MM[0], HULL_MM[1]]; PEOPLE];
    for (name, views) in [("spread out", spread), ("in teams of ten", teams), ("whole hull in view", hull)] {
        work(&people, &views, SETTLE).await;
        let received = || people.iter().map(|it| it.seen.borrow().received_bytes).collect::<Vec<_>>();
        let (before, start) = (received(), Instant::now());
        work(&people, &views, MEASURE).await;
        let rate = |(after, before)| (after - before) as f64 / start.elapsed().as_secs_f64();
        let rates: Vec<f64> = received().into_iter().zip(before).map(rate).collect();
        let listed = people.iter().map(|it| it.seen.borrow().room.people.len()).min().unwrap_or(0);
        let (all, most) = (rates.iter().sum::<f64>(), rates.iter().copied().fold(0.0, f64::max));
        let mean = all / PEOPLE as f64;
        println!(
            "{name}: bytes a second: mean {mean:.0}, most {most:.0}, in all {all:.0}; {listed} others listed"
        );
    }
    Ok(())
}

/// Each cursor wanders in its view, and selects a shape about once in three seconds.
async fn work(people: &[Presence], views: &[Rect], duration: Duration) {
    let end = Instant::now() + duration;
    while Instant::now() < end {
        for (person, &view) in people.iter().zip(views) {
            person.pose.send_modify(|pose| {
                let [x, y] = [0, 1].map(|axis| match pose.cursor.filter(|_| pose.view == Some(view)) {
                    Some(at) => (at[axis] + random_range(-200..=200)).clamp(view[axis], view[axis + 2]),
                    None => random_range(view[axis]..view[axis + 2]),
                });
                if pose.view != Some(view) || random_range(0..60) == 0 {
                    let ids = vec![format!("V{}", random_range(0..100_000))];
                    pose.selection = Some(Arc::new(Selection { ids, bounds: [x, y, x + 300, y + 200] }));
                }
                (pose.cursor, pose.view) = (Some([x, y]), Some(view));
            });
        }
        tokio::time::sleep(SEND_INTERVAL / 2).await;
    }
}
