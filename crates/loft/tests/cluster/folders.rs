//! What a client folder's next run opens with.

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Cluster, Copy, assert_converged, eventually};
use crate::yard::run;

const ONE_SERVER: [&str; 4] = ["--sites", "1", "--servers", "1"];

fn laptop(cluster: &Cluster, layout: &str, site: &str) -> Copy {
    let folder = cluster.dir().join("laptop");
    Copy::open_with(&cluster.path(), site, &["--layout", layout, "--dir", folder.to_str().unwrap()])
}

#[test]
fn at_a_site_that_is_behind_it_has_its_saved_edits_and_saves_more() {
    let mut cluster = Cluster::start(&["--sites", "2", "--servers", "1", "--allow-faults"]);
    let mut first = laptop(&cluster, "main", "b");
    first.save_box("A", 1);
    first.sync();
    cluster.cut(&[("a", "b"), ("b", "a")]);
    eventually("the cut holds", || cluster.status()["healthy"] == false);
    first.save(json!({"op": "set", "values": {"A.x": 2}}));
    first.end();
    cluster.kill("b-1");

    for (shape, x) in [("B", 3), ("C", 4)] {
        let mut next = laptop(&cluster, "main", "a");
        assert_eq!(next.get("A.x"), 2);
        next.save_box(shape, x);
    }
    cluster.restart("b-1");
    cluster.cut(&[]);
    let mut copies = [laptop(&cluster, "main", "a"), cluster.copy("b")];
    assert_converged(&mut copies);
    assert_eq!(["A.x", "B.x", "C.x"].map(|attribute| copies[1].get(attribute)), [2, 3, 4]);
}

#[test]
fn it_has_all_that_a_killed_run_had_synced() {
    let mut cluster = Cluster::start(&ONE_SERVER);
    let mut first = laptop(&cluster, "main", "a");
    cluster.copy("a").save_box("A", 1);
    first.sync();
    drop(first);
    cluster.stop(Signal::TERM);
    assert_eq!(laptop(&cluster, "main", "a").get("A.x"), 1);
}

#[test]
fn it_opens_under_its_layouts_new_name_and_then_with_no_network_too_but_not_as_another_layout() {
    let mut cluster = Cluster::start(&ONE_SERVER);
    let file = &cluster.path();
    run(file, "layout create hull");
    let mut first = laptop(&cluster, "hull", "a");
    first.ask(json!({"op": "offline"}), "offline");
    first.edit(json!({"op": "create", "shape": "A", "kind": "box", "x": 1}));
    first.end();
    run(file, "layout rename hull aurora");
    crate::yard::assert_refused(file, "client --site a --dir laptop", "holds edits for layout hull");
    laptop(&cluster, "aurora", "a").sync();
    assert!(run(file, "export --layout aurora").contains("\"A\""));
    cluster.stop(Signal::TERM);
    assert_eq!(laptop(&cluster, "aurora", "a").get("A.x"), 1);
}

#[test]
fn it_gives_up_saved_edits_that_the_cluster_has_lost() {
    let mut cluster = Cluster::start(&ONE_SERVER);
    let (folder, old) = (cluster.folder("a-1"), cluster.dir().join("old"));
    cluster.copy("a").save_box("A", 1);
    cluster.stop(Signal::TERM);
    assert!(std::process::Command::new("cp").arg("-r").args([&folder, &old]).status().unwrap().success());
    cluster.reopen(&[]);
    let mut first = laptop(&cluster, "main", "a");
    first.save(json!({"op": "set", "values": {"A.x": 2}}));
    first.end();
    cluster.stop(Signal::TERM);
    std::fs::remove_dir_all(&folder).unwrap();
    std::fs::rename(old, folder).unwrap();
    cluster.reopen(&[]);

    eventually("a run finds that they are lost", || laptop(&cluster, "main", "a").get("A.x") == 1);
    let mut copies = [laptop(&cluster, "main", "a"), cluster.copy("a")];
    copies[0].save_box("B", 3);
    assert_converged(&mut copies);
    assert_eq!(["A.x", "B.x"].map(|attribute| copies[0].get(attribute)), [1, 3]);
}
