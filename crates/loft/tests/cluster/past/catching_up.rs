//! What a server holds beside its layout, and what it says while it lacks some.

use std::fs;

use serde_json::json;

use super::{beside, json_of, run};
use crate::harness::{Cluster, Copy, eventually};

/// Makes an edit that is large enough to be checkpointed at once.
fn cause_checkpoint(copy: &mut Copy) {
    let label = "x".repeat(10_000);
    let create = |n| json!({"op": "create", "shape": format!("S{n}"), "kind": "box", "label": label});
    let mut edits = Vec::from_iter((0..500).map(create));
    edits.push(json!({"op": "define", "constraint": "c", "eq": "S1.x = S0.x"}));
    copy.save(json!({"op": "batch", "edits": edits}));
}

fn remove_files(cluster: &Cluster, name: &str, prefix: &str) {
    let files = cluster.folder(name).read_dir().unwrap().map(Result::unwrap);
    let files = files.filter(|file| file.file_name().to_string_lossy().starts_with(prefix));
    files.for_each(|file| fs::remove_file(file.path()).unwrap());
}

#[test]
fn the_history_has_all_that_a_checkpoint_has() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    cause_checkpoint(&mut cluster.copy("a"));
    eventually("there is a checkpoint", || cluster.folder("a-1").join("blob.live").exists());
    cluster.kill("a-1");
    cluster.restart("a-1");
    cluster.wait_until_healthy();
    let history = json_of(&cluster, "history S2");
    assert_eq!((&history["changes"][0]["did"], &history["missing_batches"]), (&json!("create"), &json!(0)));
}

#[test]
fn what_a_silent_server_may_have_is_waited_for_and_a_lost_release_is_named() {
    // No log of a restored cluster can make its files again.
    let old = Cluster::start(&["--sites", "1", "--servers", "1"]);
    old.copy("a").save_box("S2", 0);
    run(&old, "release create r");
    run(&old, "backup create whole");
    let mut cluster = Cluster::start(&["--sites", "1", "--restore", beside(&old, "whole").to_str().unwrap()]);
    let names = ["a-1", "a-2", "a-3"];
    for (prefix, lack) in [("release.", "1 releases"), ("history.", "the history")] {
        names.into_iter().for_each(|name| cluster.kill(name));
        for name in ["a-1", "a-2"] {
            remove_files(&cluster, name, prefix);
            cluster.restart(name);
        }
        eventually("it says who may have what it lacks", || {
            let unfinished = cluster.status_of("a-1")["server"]["unfinished"].to_string();
            unfinished.contains(lack) && unfinished.contains("only a-3 may have")
        });
        cluster.restart("a-3");
        cluster.wait_until_healthy();
    }
    assert_eq!(json_of(&cluster, "history S2")["missing_batches"], 0);

    names.into_iter().for_each(|name| cluster.kill(name));
    names.into_iter().for_each(|name| remove_files(&cluster, name, "release."));
    names.into_iter().for_each(|name| cluster.restart(name));
    eventually("the release is named", || cluster.status()["lost_releases"] == json!(["r"]));
    assert_eq!(cluster.status()["healthy"], false);
}
