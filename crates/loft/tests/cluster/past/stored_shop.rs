//! What 0.6.0 stored gives the answers that 0.6.0 gave. `web/stored/shop.ts` made the sample, and it never changes.
//!
//! All whose id ends in 1 is in the checkpoints. All that ends in 2 is only in the log, so its cuts are settled again.

use std::fs;

use serde_json::json;

use super::answers::raise;
use super::stored::Sample;
use super::{beside, run};
use crate::harness::{Api, Copy, assert_converged, eventually};

const SHOP: Sample = Sample::with_answers("0.6.0");

#[test]
fn a_data_folder_of_0_6_0_gives_the_same_answers_before_and_after_the_level_is_raised() {
    let cluster = SHOP.cluster();
    SHOP.assert_answers(&cluster, "answers.json");
    raise(&cluster);
    SHOP.assert_answers(&cluster, "answers.json");
}

#[test]
fn a_backup_of_0_6_0_gives_the_same_answers() {
    SHOP.assert_answers(&SHOP.new_cluster("--restore", "main.loftbackup"), "answers.json");
}

#[test]
fn a_client_folder_of_0_6_0_delivers_its_edits_with_the_same_result_at_either_level() {
    for is_raised in [false, true] {
        let cluster = SHOP.cluster();
        is_raised.then(|| raise(&cluster));
        let folder = beside(&cluster, "laptop");
        SHOP.copy_folder("client", &folder);
        Copy::open_with(&cluster.path(), "a", &["--dir", folder.to_str().unwrap()]).sync();
        SHOP.assert_answers(&cluster, "delivered.json");
    }
}

#[test]
fn the_relations_and_bounds_of_0_6_0_hold_and_can_be_removed() {
    let raised = SHOP.cluster();
    raise(&raised);
    for cluster in [SHOP.cluster(), raised, SHOP.new_cluster("--import", "main.jsonl")] {
        let mut copy = cluster.copy("a");
        for n in [1, 2] {
            let left = 10_000 * n;
            let move_bulkhead = |copy: &mut Copy, x: i64| {
                copy.save(json!({"op": "set", "values": {format!("Bulkhead{n}.x"): left + x}}));
                copy.sync().get(&format!("Tied{n}.x")).as_i64().unwrap() - left
            };
            assert_eq!([1000, -1000].map(|x| move_bulkhead(&mut copy, x)), [1880, 900]);
            copy.save(json!({"op": "remove", "constraint": format!("gangway{n}")}));
            assert_eq!(move_bulkhead(&mut copy, 1000), 900);
            copy.save(json!({"op": "set", "values": {format!("Frame{n}.x"): left + 2000}}));
            assert_eq!(copy.sync().get(&format!("Tied{n}.x")), left + 2480);

            copy.save(json!({"op": "set", "values": {format!("A{n}.x1"): left - 100}}));
            let mut length = |leg: &str, axis: &str| {
                let [from, to] =
                    [1, 2].map(|end| copy.get(&format!("{leg}{n}.{axis}{end}")).as_f64().unwrap());
                to - from
            };
            let [a, b, c] = [length("A", "x"), length("B", "y"), length("C", "x")];
            assert_eq!((a, a + b + c), (c, 6000.0));
        }
        assert_converged(&mut [copy, cluster.copy("a")]);
    }
}

#[test]
fn the_frozen_spools_of_0_6_0_are_held_and_watched() {
    let cluster = SHOP.cluster();
    raise(&cluster);
    eventually("the freezes have their cuts", || {
        let layout = loft_layout::Layout::load(&Api::at(&cluster, "a-1").bytes("snapshot")).unwrap();
        layout.freezes().all(|it| !it.lacks_cuts())
    });
    let mut copy = cluster.copy("a");
    for n in [1, 2] {
        let values = json!({format!("R1_{n}.z2"): 1});
        assert_eq!(copy.sync().ask(json!({"op": "set", "values": values}), "refused")["reason"], "frozen");
        let x = 100_000 * n + 5000;
        let ends = json!({"x1": x, "y1": 10_000, "z1": 3500, "x2": x + 1000, "y2": 11_000, "z2": 3500});
        let mut pipe =
            json!({"op": "create", "shape": format!("Next{n}"), "kind": "pipe", "bore": 80, "spec": "CS150"});
        pipe.as_object_mut().unwrap().extend(ends.as_object().unwrap().clone());
        copy.save(pipe);
        for axis in ["x", "y"] {
            let eq = format!("Next{n}.{axis}1 = P5_{n}.{axis}2");
            copy.save(json!({"op": "define", "constraint": format!("next_{axis}{n}"), "eq": eq}));
        }
        let problems = copy.sync().ask(json!({"op": "problems"}), "problems").to_string();
        assert!(problems.contains(&format!("recut:P5_{n}")), "{problems}");
        assert!(problems.contains("where it was frozen at 1367.714 mm"), "{problems}");
    }
}

/// Site a has a packed log, and a thousand deposits that rest on an edit of site b.
#[test]
fn a_long_cut_of_0_6_0_heals() {
    let cluster = SHOP.cluster_of("cut/nodes.json", |name| format!("cut/{name}"));
    assert_eq!(run(&cluster, "export"), fs::read_to_string(SHOP.path("healed.jsonl")).unwrap());
}

#[test]
fn a_backup_of_0_6_0_has_its_deposits_on_a_branch() {
    let cluster = SHOP.new_cluster("--restore", "unseen.loftbackup");
    run(&cluster, "branch publish unseen-0 --yes");
    let mut copy = cluster.copy("a");
    assert_eq!(
        ["Pump2.x", "Tank2.y"].map(|it| copy.sync().get(it)),
        [1500, 998],
        "the drag was saved that far"
    );
}
