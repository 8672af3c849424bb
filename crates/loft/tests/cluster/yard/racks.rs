//! A site's servers keep to different racks, so that one can die.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use super::watching::get;
use super::{assert_refused, command, copy, listed, run};
use crate::harness::{Cluster, eventually};

fn status(cluster: &Cluster, options: &str) -> (Option<i32>, String) {
    let output = command(&cluster.path(), &format!("status --no-digests {options}")).output().unwrap();
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn servers_in_one_rack_are_warned_of_and_moved_apart_so_that_its_death_needs_nobody() {
    let mut cluster = Cluster::start(&["--sites", "1", "--machines", "5", "--racks", "1"]);
    let file = &cluster.path();
    assert!(cluster.file.machines.iter().all(|it| it.rack.as_deref() == Some("r1")));
    run(file, "layout create hull");
    let mut copies = ["main", "hull"].map(|layout| copy(file, layout, "a"));
    copies.iter_mut().for_each(|copy| copy.save_box("Before", 1));

    let (code, text) = status(&cluster, "--all");
    assert!(
        code == Some(3) && text.contains("If rack r1 at site a dies, sync of main, hull waits"),
        "{text}"
    );
    let shown: Value = serde_json::from_str(&status(&cluster, "--layout hull --json").1).unwrap();
    assert_eq!(shown["crowded_racks"], json!([{"site": "a", "rack": "r1", "layouts": ["hull"]}]));
    eventually("Prometheus is told", || {
        get(file, &cluster.file.machines[0].address, "/machines/metrics")
            .contains("loft_layout_crowded_racks{layout=\"hull\",site=\"a\"} 1")
    });
    assert_refused(file, "machine rack a-9 r2", "there is no machine a-9");

    run(file, "machine rack a-4 r2");
    run(file, "machine rack a-5 r3");
    assert!(run(file, "machine list").contains("r3"));
    eventually("both have moved apart", || {
        listed(file, "machines").iter().all(|machines| {
            let machines = BTreeSet::from_iter(machines.as_array().unwrap().iter().flat_map(Value::as_str));
            machines.len() == 3 && machines.contains("a-4") && machines.contains("a-5")
        })
    });
    eventually("all is well", || status(&cluster, "--all").0 == Some(0));

    ["a-1", "a-2", "a-3"].into_iter().for_each(|machine| cluster.kill(machine));
    for (mut copy, layout) in copies.into_iter().zip(["main", "hull"]) {
        copy.save_box("After", 2);
        copy.sync();
        assert_eq!(run(file, &format!("export --layout {layout}")).lines().count(), 2);
    }
}

#[test]
fn a_new_cluster_and_its_new_layouts_start_in_different_racks() {
    let cluster = Cluster::start(&["--sites", "1", "--machines", "6", "--racks", "3"]);
    let file = &cluster.path();
    let rack_of = |name: &Value| cluster.file.machines.iter().find(|it| *name == it.name)?.rack.clone();
    run(file, "layout create hull");
    for machines in listed(file, "machines") {
        let mut racks = Vec::from_iter(machines.as_array().unwrap().iter().flat_map(rack_of));
        racks.sort();
        assert_eq!(racks, ["r1", "r2", "r3"]);
    }
}

#[test]
fn a_rack_that_was_set_by_command_outlasts_restarts_and_is_one_in_any_case() {
    let mut cluster = Cluster::start(&["--sites", "1", "--machines", "3", "--racks", "3"]);
    let file = &cluster.path();
    let rack = || run(file, "machine list").lines().find(|it| it.trim().starts_with("a-3")).map(String::from);
    let is_in = |name: &str| rack().is_some_and(|it| it.ends_with(name));
    run(file, "machine rack a-3 R1");
    eventually("it is warned of", || status(&cluster, "--all").1.matches("If rack").count() == 1);

    let note = cluster.dir().join("a-3/layouts/rack.txt");
    for is_noted in [true, false] {
        eventually("it has noted its rack", || note.exists());
        let joins =
            |cluster: &Cluster| cluster.log("a-3").matches("is one of the cluster's machines").count();
        let before = joins(&cluster);
        cluster.kill("a-3");
        if !is_noted {
            std::fs::remove_file(&note).unwrap();
        }
        cluster.restart("a-3");
        eventually("it has joined", || joins(&cluster) > before);
        assert!(is_in("R1"), "{:?}", rack());
    }

    eventually("it has noted its rack", || note.exists());
    cluster.stop(rustix::process::Signal::TERM);
    cluster.reopen(&["--machines", "3", "--racks", "1"]);
    eventually("a new --rack counts", || is_in("r1"));
}
