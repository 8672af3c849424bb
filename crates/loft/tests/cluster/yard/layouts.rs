//! Creating, renaming, archiving and deleting layouts, on a cluster that was started for one.

use rustix::process::Signal;
use serde_json::json;

use super::{api, assert_refused, command, copy, listed, run};
use crate::harness::{Cluster, assert_converged, eventually, signal};

#[test]
fn a_second_layout_keeps_its_own_edits_through_crashes_a_lost_disk_and_a_restart() {
    let mut cluster = Cluster::start(&["--sites", "1"]);
    let file = &cluster.path();
    cluster.copy("a").save_box("A", 1);
    assert!(!cluster.folder("a-1").join("layouts").exists(), "a cluster of one layout needs no mirror");
    cluster.kill("a-3");
    run(file, "machine replace-after 6s");
    run(file, "layout create hull");
    assert_eq!(listed(file, "name"), ["main", "hull"]);
    assert_eq!(listed(file, "machines")[1], json!(["a-1", "a-2", "a-3"]));
    let mut hull = copy(file, "hull", "a");
    hull.save_box("A", 2);

    let [first, third] = ["a-1", "a-3"].map(|machine| api(&cluster, machine, file, "hull"));
    let has_caught_up =
        || third.text("status", None).1.contains(r#""voting":true"#) && third.text("shapes/A", None).0 == 200;
    super::restart(&mut cluster, "a-3");
    eventually("the server that missed the founding has caught up", has_caught_up);
    cluster.kill("a-3");
    eventually("its folder can be removed", || std::fs::remove_dir_all(cluster.folder("a-3")).is_ok());
    super::restart(&mut cluster, "a-3");
    eventually("it has caught up on an empty disk", has_caught_up);

    let crashed = first.get("status")["pid"].clone();
    signal(crashed.as_u64().unwrap() as u32, Signal::KILL);
    hull.save_box("B", 3);
    eventually("its machine has started it again", || first.text("shapes/B", None).0 == 200);
    let draft = api(&cluster, "a-1", file, "main").post("drafts", &json!({"op": "delete", "shape": "A"}));
    first.expect(400, "edits", Some(&draft));

    assert!(!cluster.log("a-1").contains("[main]"), "a server has started a second of itself");
    assert!(cluster.stop(Signal::TERM));
    cluster.reopen(&["--machines", "4"]);
    assert_eq!([hull.sync().get("A.x"), hull.get("B.x")], [2, 3]);
    assert_converged(&mut [hull, copy(file, "hull", "a")]);
    assert_eq!(run(file, "export").lines().count(), 1);
    assert_refused(file, "export --layout keel", "there is no layout keel");
}

#[test]
fn a_sister_starts_from_a_release_and_is_renamed_archived_and_deleted() {
    let cluster = Cluster::start(&["--sites", "2", "--servers", "1"]);
    let (file, mut main) = (&cluster.path(), cluster.copy("a"));
    ["A", "B"].into_iter().for_each(|shape| main.save_box(shape, 1));
    main.save(json!({"op": "define", "constraint": "c", "eq": "B.x = A.x + 500"}));
    main.sync();
    run(file, "release create delivered");
    let delivered = run(file, "export");
    main.save_box("later", 0);
    assert_refused(file, "layout create sister --from main@launched", "there is no release launched");
    run(file, "layout create sister --from main@delivered");
    assert_eq!(run(file, "export --layout sister --site b"), delivered);

    let mut sister = copy(file, "sister", "a");
    sister.ask(json!({"op": "offline"}), "offline");
    let edit = sister.edit(json!({"op": "set", "values": {"A.x": 100}}));
    run(file, "layout rename sister aurora");
    run(file, "layout rename main borealis");
    sister.ask(json!({"op": "online"}), "online");
    sister.wait_until_saved(&edit);
    assert_eq!(listed(file, "name"), ["borealis", "aurora"]);
    assert_eq!(["borealis", "aurora"].map(|it| copy(file, it, "b").sync().get("B.x")), [501, 600]);
    run(file, "release create delivered --layout aurora");

    run(file, "layout archive aurora");
    let (aurora, deletion) = (api(&cluster, "b-1", file, "aurora"), json!({"op": "delete", "shape": "A"}));
    eventually("edits are refused", || aurora.text("drafts", Some(deletion.to_string())).0 == 403);
    run(file, "backup create --layout aurora aurora.loftbackup");
    run(file, "layout unarchive aurora");
    eventually("edits are taken", || aurora.text("drafts", Some(deletion.to_string())).0 == 200);

    assert_refused(file, "layout delete aurora --yes", "archive aurora");
    run(file, "layout archive aurora");
    assert_refused(file, "layout delete aurora", "--yes");
    run(file, "layout delete aurora --yes");
    eventually("its folders have gone", || {
        ["a-1", "b-1"].iter().all(|it| !cluster.folder(it).join("layouts/sister").exists())
    });
    assert_refused(file, "layout create sister", "a deleted layout");
    assert_eq!(listed(file, "name"), ["borealis"]);
}

#[test]
fn a_layout_is_not_deleted_unasked_while_a_machine_may_still_be_saving_its_edits() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--machines", "2"]);
    let file = &cluster.path();
    run(file, "layout create hull");
    let mut unaware = copy(file, "hull", "a");
    unaware.save_box("A", 1);
    signal(cluster.pid("a-2"), Signal::STOP);
    let archiving = command(file, "layout archive hull").output().unwrap();
    let said = String::from_utf8_lossy(&archiving.stderr);
    assert!(archiving.status.code() == Some(3) && said.contains("a-2 did not confirm"), "{said}");
    unaware.save_box("B", 2);
    assert_refused(file, "layout delete hull --yes", "--write-off a-2");
    run(file, "layout delete hull --yes --write-off a-2");
    signal(cluster.pid("a-2"), Signal::CONT);
    let aside = cluster.dir().join("a-2/layouts/written.off/hull/a-2/identity");
    eventually("its folder is set aside", || aside.exists());
}
