//! What 0.5.0 stored gives the answers that 0.5.0 gave. `web/stored/plant.ts` made the sample, and it never changes.
//!
//! All whose id ends in 1 is in the checkpoints. All that ends in 2 is only in the log, so its cuts are settled again.

use std::fs;

use loft_client::{Client, Options};
use serde_json::json;

use super::answers::raise;
use super::stored::Sample;
use super::{beside, run};
use crate::harness::{Copy, assert_converged, eventually};

const PLANT: Sample = Sample::with_answers("0.5.0");

#[test]
fn a_data_folder_of_0_5_0_gives_the_same_answers_before_and_after_the_level_is_raised() {
    let cluster = PLANT.cluster();
    PLANT.assert_answers(&cluster, "answers.json");
    raise(&cluster);
    PLANT.assert_answers(&cluster, "answers.json");
}

#[test]
fn a_backup_of_0_5_0_gives_the_same_answers() {
    PLANT.assert_answers(&PLANT.new_cluster("--restore", "main.loftbackup"), "answers.json");
}

/// The folder's removal is overdue, so settlement goes through the undos that gave way once more.
#[test]
fn a_client_folder_of_0_5_0_delivers_its_edits_with_the_same_result_at_either_level() {
    for is_raised in [false, true] {
        let cluster = PLANT.cluster();
        is_raised.then(|| raise(&cluster));
        let folder = beside(&cluster, "laptop");
        PLANT.copy_folder("client", &folder);
        Copy::open_with(&cluster.path(), "a", &["--dir", folder.to_str().unwrap()]).sync();
        PLANT.assert_answers(&cluster, "delivered.json");
    }
}

#[test]
fn the_order_along_the_piping_of_0_5_0_is_recorded_and_nothing_else_changes() {
    let is_unrecorded =
        |layout: &loft_layout::Layout| layout.shapes().any(loft_authoring::has_unrecorded_order);
    let backup = loft_release::backup::Backup::open(&PLANT.path("main.loftbackup")).unwrap();
    assert!(is_unrecorded(&backup.layout().unwrap()));
    let cluster = PLANT.cluster();
    let is_recorded = async || {
        let mut client = Client::open(&cluster.file, "a", Options::default()).await.unwrap();
        client.sync().await.unwrap();
        !is_unrecorded(client.layout())
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    eventually("it is recorded", || runtime.block_on(is_recorded()));
    PLANT.assert_answers(&cluster, "answers.json");

    // The valve keeps its distance from the pipe's middle, so it passes the tee.
    let mut copy = cluster.copy("a");
    copy.save(json!({"op": "set", "values": {"P3_dqdk.x2": 18_000}}));
    let problems = copy.ask(json!({"op": "problems"}), "problems")["problems"].take();
    assert!(problems.as_array().unwrap().iter().any(|it| it["name"] == "order:P3_dqdk"), "{problems}");
}

#[test]
fn what_0_5_0_stored_can_be_worked_on() {
    let cluster = PLANT.cluster();
    raise(&cluster);
    let mut copy = cluster.copy("a");
    for n in [1, 2] {
        run(&cluster, &format!("branch publish aft{n}"));
        assert_eq!([format!("B{n}.y"), format!("Sheet{n}.grade")].map(|it| copy.sync().get(&it)), [700, 5]);
        let values = json!({format!("Plate{n}.x"): 1});
        assert_eq!(copy.ask(json!({"op": "set", "values": values}), "refused")["reason"], "frozen");
        copy.save(json!({"op": "thaw", "freeze": format!("block{n}")}));
        assert_eq!(
            [format!("Plate{n}.steel"), format!("Plate{n}.w")].map(|it| copy.sync().get(&it)),
            [304, 152]
        );
        copy.save(json!({"op": "remove", "constraint": format!("tie{n}")}));
        assert_eq!(
            copy.sync().get(&format!("D{n}.x")),
            10_000 * n + 800,
            "its undo had given way to that tie"
        );
    }
    assert_converged(&mut [copy, cluster.copy("a")]);
}

/// Site a has released one deposit, and holds another that rests on an edit of site b.
#[test]
fn deposits_of_0_5_0_show_once_both_sites_are_back() {
    let cluster = PLANT.cluster_of("cut/nodes.json", |name| format!("cut/{name}"));
    assert_eq!(run(&cluster, "export"), fs::read_to_string(PLANT.path("healed.jsonl")).unwrap());
}

#[test]
fn a_backup_of_0_5_0_has_its_deposits_on_a_branch() {
    let cluster = PLANT.new_cluster("--restore", "unseen.loftbackup");
    let mut copy = cluster.copy("a");
    assert_eq!(["Pump1.x", "Pump2.x"].map(|it| copy.sync().get(it)), [1500, 3000]);
    run(&cluster, "branch publish unseen-0 --yes");
    assert_eq!(copy.sync().get("Pump2.x"), 1500);
}
