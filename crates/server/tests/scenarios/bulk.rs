//! An import on slow links between sites.

use loft_layout::Request;

use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, set};

const BULK_BYTES: usize = 8_000;

/// Three sites of three servers with a copy at each, just after the first has made an import.
fn importing() -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::tuned(3, 3, |config| config.bulk_bytes = BULK_BYTES);
    cluster.slow_bytes = BULK_BYTES;
    let copies = [0, 4, 8].map(|server| cluster.open(server));
    let shapes = (0..1_000).map(|index| create(&format!("S{index}"), index));
    cluster.edit(copies[0], Request::Batch(shapes.collect()));
    (cluster, copies)
}

fn sites_sent_to(cluster: &Cluster) -> Vec<usize> {
    let mut sites: Vec<usize> = cluster.slow.iter().map(|(_, to, _)| to / 3).collect();
    sites.sort();
    sites
}

#[test]
fn an_import_crosses_to_each_site_once_however_long_it_takes_and_other_edits_pass_it() {
    let (mut cluster, copies) = importing();
    cluster.run(SECOND);
    cluster.save(copies[0], set("S1.x", 7));
    cluster.save(copies[1], create("B", 2));
    cluster.run(20 * SECOND);
    assert_eq!(sites_sent_to(&cluster), [1, 2]);
    assert_eq!(copies.map(|copy| cluster.copies[copy].get("B.x")), [Some(2); 3]);

    cluster.finish_slow();
    cluster.assert_agreed(&copies);
    assert_eq!(cluster.copies[copies[2]].get("S1.x"), Some(7));
    assert!(cluster.slow.is_empty());
}

#[test]
fn an_import_that_is_lost_on_the_way_is_asked_for_again() {
    let (mut cluster, copies) = importing();
    cluster.run(SECOND);
    (cluster.slow, cluster.slow_bytes) = (Vec::new(), usize::MAX);
    cluster.assert_agreed(&copies);
    assert_eq!(cluster.copies[copies[2]].get("S1.x"), Some(1));
}

#[test]
fn a_site_gets_an_import_although_the_server_that_was_receiving_it_dies() {
    let (mut cluster, copies) = importing();
    cluster.run(SECOND);
    let receiver = cluster.slow.remove(0).1;
    cluster.crash(receiver);
    cluster.slow_bytes = usize::MAX;
    cluster.finish_slow();
    cluster.assert_agreed(&copies);
}

#[test]
fn no_site_asks_for_an_import_that_its_origin_is_the_last_to_show() {
    let (mut cluster, _) = importing();
    cluster.cut.extend([(1, 0), (2, 0)]);
    cluster.run(SECOND / 4);
    cluster.cut.clear();
    cluster.run(SECOND);
    assert_eq!(sites_sent_to(&cluster), [1, 2]);
}

/// How often a gap of 10,000 new shapes is sent in 20 s, while its first answer is still arriving.
fn crossings_of_a_gap(name: fn(i64, i64) -> String) -> usize {
    let mut cluster = Cluster::new(2, 1);
    let copy = cluster.open(0);
    cluster.isolate(&[1]);
    for round in 0..10 {
        let shapes = (0..1_000).map(|index| create(&name(round, index), index));
        cluster.save(copy, Request::Batch(shapes.collect()));
    }
    cluster.slow_bytes = 300_000;
    cluster.cut.clear();
    cluster.run(20 * SECOND);
    assert!(!cluster.slow.is_empty());
    cluster.slow.len()
}

#[test]
fn a_full_window_of_a_gap_crosses_a_slow_link_once() {
    assert_eq!(crossings_of_a_gap(|round, index| format!("{index:S<100}{round}")), 1);
}

/// A known issue. These ids pack to less than `bulk_bytes`, so the answer is not announced.
#[test]
#[should_panic(expected = "it is asked for again while it arrives")]
fn so_does_a_smaller_answer() {
    let crossings = crossings_of_a_gap(|round, index| format!("{round}{index:S>100}"));
    assert_eq!(crossings, 1, "it is asked for again while it arrives");
}
