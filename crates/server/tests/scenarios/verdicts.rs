//! How long a verdict takes, in virtual time, and what it waits for.

use loft_layout::Request;
use loft_server::Lane;

use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, define};

const DEFINITIONS: usize = 300;

/// Three sites of three, 80 ms apart, where each hop inside a site and each job takes 0.5 ms.
fn far_apart() -> Cluster {
    let mut cluster = Cluster::new(3, 3);
    // The others have yet to hear who has won.
    cluster.run(SECOND / 10);
    (cluster.step_us, cluster.wan_us) = (500, 40_000);
    cluster
}

/// Has a copy at each of these servers define in turn, and returns the median and the 99th percentile of the
/// times until the author had the verdict, in ms.
fn verdict_ms(cluster: &mut Cluster, copies: &[usize], gap_us: u64, count: usize) -> [u64; 2] {
    let (mut waiting, mut times_us) = (Vec::new(), Vec::new());
    let (started_us, mut made) = (cluster.time_us(), 0);
    while times_us.len() < count {
        let now_us = cluster.time_us();
        assert!(now_us < started_us + gap_us * count as u64 + SECOND, "{waiting:?} have no verdicts");
        if made < count && now_us >= started_us + gap_us * made as u64 {
            let (copy, name) = (copies[made % copies.len()], format!("S{now_us}"));
            let definition = define(&name, &format!("{name}.y = {name}.x"));
            cluster.edit(copy, Request::Batch(vec![create(&name, 0), definition]));
            waiting.push((copy, name, now_us));
            made += 1;
        }
        cluster.run(cluster.step_us);
        let is_judged = |(copy, name, _): &mut (usize, String, u64)| {
            cluster.copies[*copy].verdicts.iter().any(|verdict| verdict.constraint == *name)
        };
        times_us.extend(waiting.extract_if(.., is_judged).map(|(.., at_us)| cluster.time_us() - at_us));
    }
    times_us.sort_unstable();
    let figures = [50, 99].map(|percent| times_us[count * percent / 100].div_ceil(1_000));
    println!("one in {gap_us} µs: {figures:?} ms");
    figures
}

#[test]
fn a_verdict_takes_one_round_trip_from_every_site_at_any_rate() {
    let mut cluster = far_apart();
    let copies = [0, 4, 8].map(|server| cluster.open(server));
    for (gap_us, count) in [(53_000, 21), (2_000, DEFINITIONS)] {
        let [median_ms, worst_ms] = verdict_ms(&mut cluster, &copies, gap_us, count);
        assert!(median_ms >= 80 && worst_ms <= 100, "{median_ms}, {worst_ms}");
    }
    cluster.assert_agreed(&copies);
}

#[test]
fn with_a_server_down_at_each_site_it_takes_one_and_a_half() {
    let mut cluster = far_apart();
    let arbiter = cluster.arbiter().unwrap();
    let copies = [0, 3, 6].map(|site| cluster.open(site + (arbiter + 1) % 3));
    [0, 3, 6].into_iter().for_each(|site| cluster.crash(site + (arbiter + 2) % 3));
    assert!(verdict_ms(&mut cluster, &copies, 10_000, 60)[1] <= 140);
}

#[test]
fn verdicts_do_not_wait_for_any_live_layout() {
    let mut cluster = far_apart();
    let copies = [0, 4, 8].map(|server| cluster.open(server));
    cluster.nodes.iter_mut().for_each(|node| node.stalled = Some(Lane::Live));
    assert!(verdict_ms(&mut cluster, &copies, 10_000, 60)[1] <= 100);
}

#[test]
fn no_verdict_rests_on_edits_that_one_site_alone_holds() {
    let mut cluster = Cluster::new(3, 3);
    let arbiter = cluster.arbiter().unwrap();
    let copy = cluster.open(arbiter);
    // The definition is too large to cross, and the ruling on it is not.
    cluster.is_lost = |message| message.channel() == loft_server::Channel::Large;
    let mut requests: Vec<_> = (0..8_000).map(|index| create(&format!("S{index}"), 0)).collect();
    requests.push(define("c", "S1.x = S0.x"));
    cluster.save(copy, Request::Batch(requests));
    cluster.run(3 * SECOND);
    assert_eq!((cluster.copies[copy].verdicts.len(), cluster.arbiter()), (0, Some(arbiter)));

    // Its site is lost. The others choose an arbiter that owes nothing to it, and rule on their own edits.
    let site = [0, 1, 2].map(|place| arbiter / 3 * 3 + place);
    cluster.isolate(&site);
    let other = cluster.open((arbiter + 3) % 9);
    cluster.save(other, Request::Batch(vec![create("A", 0), define("a", "A.y = A.x")]));
    cluster.until("the others have a verdict", |it| it.copies[other].verdicts.len() == 1);
    cluster.is_lost = |_| false;
    cluster.cut.clear();
    cluster.assert_agreed(&[copy, other]);
    assert_eq!(cluster.copies[copy].verdicts.len(), 2);
}
