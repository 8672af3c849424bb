//! Edits reach other sites without waiting for any one link or server.

use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, set};

/// The virtual time from an edit at the first copy until the second has it, while these links lose everything.
fn crossing_us(lost: &[(usize, usize)]) -> u64 {
    let mut cluster = Cluster::new(2, 3);
    let copies = [0, 4].map(|server| cluster.open(server));
    cluster.save(copies[0], create("A", 1));
    cluster.run(SECOND);
    cluster.cut.extend(lost);
    let began_us = cluster.time_us();
    cluster.edit(copies[0], set("A.x", 2));
    cluster.until("the edit has crossed", |it| it.copies[copies[1]].get("A.x") == Some(2));
    let took_us = cluster.time_us() - began_us;
    cluster.cut.clear();
    cluster.assert_agreed(&copies);
    took_us
}

#[test]
fn losing_all_that_any_two_servers_send_across_costs_one_hop_inside_the_far_site() {
    let (calm_us, hop_us) = (crossing_us(&[]), crate::cluster::STEP_US);
    for silent in [[0, 1], [0, 2], [1, 2]] {
        let lost: Vec<_> = silent.into_iter().flat_map(|from| (3..6).map(move |to| (from, to))).collect();
        // The origin learns that its batch is saved a hop after its neighbours do.
        let most_us = calm_us + hop_us * if silent.contains(&0) { 1 } else { 2 };
        assert!(crossing_us(&lost) <= most_us, "{silent:?}: {} against {calm_us}", crossing_us(&lost));
    }
}
