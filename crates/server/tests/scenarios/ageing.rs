//! An old cluster does no more for an edit than a new one.

use loft_server::{Config, Register};
use loft_wire::{Level, vector_steps};

use crate::cluster::{Cluster, SECOND, is_a};
use crate::copy::{create, define, remove, set};
use crate::rest::{leave, rest, wake};

fn resting(config: &mut Config) {
    config.rest_after_us = Some(SECOND);
}

fn trimming(config: &mut Config) {
    resting(config);
    (config.segment_bytes, config.checkpoint_bytes, config.index_step_bytes) = (60_000, 60_000, 10_000);
}

/// Each time, every server takes an edit from a new copy. They rest or crash by turns.
fn age(cluster: &mut Cluster, wakings: usize) {
    let all = Vec::from_iter(cluster.servers());
    for waking in 0..wakings {
        for &server in &all {
            let copy = cluster.open(server);
            cluster.save(copy, set("A.x", waking as i64));
            leave(cluster, copy);
        }
        match waking % 2 {
            0 => rest(cluster, &all),
            _ => all.iter().for_each(|&server| cluster.crash(server)),
        }
        wake(cluster, &all);
    }
}

/// The entries of vectors that servers go through for some edits, openings, syncs and lost messages.
fn steps_of_work(cluster: &mut Cluster) -> u64 {
    let copies = Vec::from_iter(cluster.servers().map(|server| cluster.open(server)));
    let work = |cluster: &mut Cluster| {
        let before = vector_steps();
        for (step, &copy) in (0..40).zip(copies.iter().cycle()) {
            cluster.is_lost = if step % 10 == 0 { |it| is_a("Push", it) } else { |_| false };
            cluster.edit(copy, set("A.x", step));
            cluster.run(SECOND / 10);
        }
        let passing = cluster.open(0);
        cluster.save(passing, define("c", "A.y = A.x"));
        cluster.save(passing, remove("c"));
        cluster.sync(passing);
        leave(cluster, passing);
        vector_steps() - before
    };
    // The last runs' streams are sealed meanwhile.
    work(cluster);
    let steps = work(cluster);
    copies.into_iter().for_each(|copy| leave(cluster, copy));
    steps
}

#[test]
fn the_work_of_an_edit_does_not_grow_with_the_starts_and_wakings() {
    for (sites, servers, tune) in [(1, 1, resting as fn(&mut Config)), (2, 2, resting), (1, 3, trimming)] {
        let mut cluster = Cluster::tuned(sites, servers, tune);
        let change = cluster.ask(0, vec![Register::default().setting_level(Level::NEWEST)]);
        cluster.outcome(change).unwrap();
        let first = cluster.open(0);
        cluster.save(first, create("A", 0));
        leave(&mut cluster, first);
        age(&mut cluster, 2);
        let young = steps_of_work(&mut cluster);
        age(&mut cluster, 100);
        assert!(cluster.server(0).extent().0.iter().len() > 100 * sites * servers);
        let old = steps_of_work(&mut cluster);
        assert!(old < young + young / 5, "{old} steps against {young}, at {sites} sites of {servers}");
    }
}
