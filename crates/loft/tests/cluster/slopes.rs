//! Slopes that 0.4.0 stored.

use serde_json::json;

use crate::harness::{Cluster, assert_converged, eventually};

/// Each backup has two pipes of 5 m in a row, with falls of 1 in 1,000 and no `adjust`.
fn restored(name: &str) -> Cluster {
    let backup = format!("{}/tests/stored/0.4.0/{name}.loftbackup", env!("CARGO_MANIFEST_DIR"));
    Cluster::start(&["--sites", "1", "--restore", &backup])
}

#[test]
fn stored_slopes_keep_their_values_and_from_then_on_their_lengths() {
    assert_restated(&restored("slopes"));
}

#[test]
fn so_do_frozen_ones_once_they_are_thawed() {
    let cluster = restored("frozen-slopes");
    let has_tried = |name: &str| cluster.log(name).contains("are frozen or locked");
    eventually("they have been tried", || cluster.file.nodes.iter().any(|node| has_tried(&node.name)));
    cluster.copy("a").sync().save(json!({"op": "thaw", "freeze": "block"}));
    assert_restated(&cluster);
}

fn assert_restated(cluster: &Cluster) {
    let has_restated = |name: &str| cluster.log(name).contains("restated the slopes");
    eventually("they are restated", || cluster.file.nodes.iter().any(|node| has_restated(&node.name)));
    let (mut copy, names) = (cluster.copy("a"), ["P.x1", "P.x2", "Q.x1", "Q.x2", "P.y1", "Q.y2"]);
    assert_eq!(names.map(|name| copy.sync().get(name)), [0, 5000, 5000, 10000, 0, 10]);
    copy.save(json!({"op": "set", "values": {"Q.y2": 15}}));
    assert_eq!(names.map(|name| copy.get(name)), [0, 5000, 5000, 10000, 5, 15]);
    assert_converged(&mut [copy, cluster.copy("a")]);
}
