//! Who changed a shape.

use std::path::PathBuf;

use loft_history::{History, Limits};
use serde_json::{Value, json};

use super::{beside, command, json_of, run, run_incomplete, wipe};
use crate::harness::{Api, Cluster, eventually, failure_of};

fn files(cluster: &Cluster, node: &str, prefix: &str) -> Vec<PathBuf> {
    let all = cluster.folder(node).read_dir().unwrap().map(Result::unwrap);
    all.filter(|file| file.file_name().to_string_lossy().starts_with(prefix))
        .map(|file| file.path())
        .collect()
}

fn restart_with_all_forgotten(cluster: &mut Cluster, name: &str) {
    cluster.kill(name);
    let history = History::open(&cluster.folder(name), Limits::within(1 << 30)).unwrap();
    history.flush().and_then(|()| history.tidy(1 << 62)).unwrap();
    history.tidy(u64::MAX).unwrap();
    drop(history);
    cluster.restart(name);
    cluster.wait_until_healthy();
}

#[test]
fn history_names_users_and_marks_the_edits_that_were_overridden() {
    let cluster = Cluster::start(&["--servers", "1"]);
    let (mut ann, mut admin) = (super::copy_for(&cluster, "ann"), cluster.copy("b"));
    ann.save_box("A", 0);
    ann.save_box("B", 0);
    ann.save(json!({"op": "define", "constraint": "c", "eq": "B.y = A.y + 10"}));
    admin.sync();
    ann.ask(json!({"op": "offline"}), "offline");
    ann.edit(json!({"op": "set", "values": {"A.y": 3}}));
    ann.edit(json!({"op": "set", "values": {"A.x": 1.5}}));
    // Each copy has its own reading of the time.
    std::thread::sleep(std::time::Duration::from_secs(1));
    admin.sync().save(json!({"op": "set", "values": {"A.x": 2, "B.y": 50}}));
    ann.ask(json!({"op": "online"}), "online");
    ann.sync();

    let history = json_of(&cluster, "history A --sync --site c");
    let brief = |it: &Value| {
        json!([it["user"], it["did"], it["overridden"][0]["user"], it["overridden"][0]["through"]])
    };
    let expected = json!([
        ["admin", "set", null, null],
        ["ann", "set", "admin", null],
        ["ann", "set", "admin", "B.y"],
        ["ann", "define", null, null],
        ["ann", "create", null, null],
    ]);
    assert_eq!(Value::from_iter(history["changes"].as_array().unwrap().iter().map(brief)), expected);
    assert_eq!(history["changes"][1]["values"], json!({"x": 1.5}));
    assert_eq!(history, json_of(&cluster, "history A --sync --site a"));
    let text = run(&cluster, "history A");
    assert!(text.contains("x overridden by admin") && text.contains("y is now 40: it follows B.y"), "{text}");

    ann.save(json!({"op": "set", "values": {"A.x": 5, "A.y": 6}}));
    admin.sync().save(json!({"op": "set", "values": {"A.x": 7, "B.y": 80}}));
    let changes = &json_of(&cluster, "history A --sync")["changes"];
    assert_eq!([&changes[1]["overridden"], &changes[2]["overridden"]], [&json!([]); 2], "they were seen");

    let sets = [json!({"A.y": 5}), json!({"B.y": 15})].map(|values| json!({"op": "set", "values": values}));
    ann.sync().save(json!({"op": "batch", "edits": sets}));
    admin.sync().save(json!({"op": "set", "values": {"B.y": 90}}));
    let changes = &json_of(&cluster, "history A --sync")["changes"];
    assert_eq!(changes[0]["overridden"], json!([]), "so was a write that followed from the first");

    admin.save(json!({"op": "delete", "shape": "A"}));
    let history = json_of(&cluster, "history A --site b --limit 1");
    assert_eq!((&history["exists"], &history["changes"][0]["did"]), (&json!(false), &json!("delete")));
    assert!(failure_of(&mut command(&cluster, "history Z")).contains("there is no shape Z"));
}

#[test]
fn history_and_releases_outlast_trimming_and_come_back_to_a_wiped_disk() {
    let mut cluster = Cluster::start(&["--sites", "1", "--disk-budget-mb", "2"]);
    let mut copy = cluster.copy("a");
    copy.save_box("A", 1);
    copy.save_box("B", 0);
    run(&cluster, "release create r1");
    copy.save(json!({"op": "set", "values": {"A.x": 2}}));
    for step in 0..1_500 {
        copy.save(json!({"op": "set", "values": {"B.label": format!("{step:>999}")}}));
    }
    eventually("the log is trimmed", || !cluster.folder("a-1").join("log.0000000000").exists());
    let history = Api::at(&cluster, "a-1").get("history?shape=A");
    assert_eq!((history["changes"].as_array().unwrap().len(), &history["missing_batches"]), (2, &json!(0)));

    for name in ["a-1", "a-2", "a-3"] {
        wipe(&mut cluster, name);
        cluster.wait_until_healthy();
        eventually("the history is whole", || {
            Api::at(&cluster, name).get("history?shape=A")["missing_batches"] == 0
        });
        assert_eq!(Api::at(&cluster, name).get("history?shape=A")["changes"], history["changes"]);
        eventually("the release is back", || files(&cluster, name, "release.").len() == 1);
    }
    eventually("the copying is logged", || cluster.log("a-3").contains("copied the history"));
    assert_eq!(run(&cluster, "release show r1 A.x").trim(), r#"{"A.x":1}"#);
}

#[test]
fn a_gap_that_no_peer_can_fill_is_reported() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--disk-budget-mb", "1"]);
    let mut copy = cluster.copy("a");
    copy.save_box("A", 1);
    for step in 0..1_000 {
        copy.save(json!({"op": "set", "values": {"A.label": format!("{step:>999}")}}));
    }
    eventually("the log is trimmed", || !cluster.folder("a-1").join("log.0000000000").exists());
    cluster.kill("a-1");
    files(&cluster, "a-1", "history.").into_iter().try_for_each(std::fs::remove_file).unwrap();
    cluster.restart("a-1");
    eventually("the server serves, and the status tells of the gap", || {
        let status = cluster.status();
        status["lost_history"].as_u64() > Some(0) && status["sites_not_saving"] == json!([])
    });
    assert!(run_incomplete(&cluster, "status").contains("No server has the history of"));
    assert!(run_incomplete(&cluster, "history A").contains("INCOMPLETE: this server lacks"));

    cluster.copy("a").save_box("B", 1);
    run_incomplete(&cluster, "backup create gap");
    let backup = beside(&cluster, "gap");
    let mut restored =
        Cluster::start(&["--sites", "1", "--servers", "1", "--restore", backup.to_str().unwrap()]);
    run_incomplete(&restored, "history B");
    restart_with_all_forgotten(&mut restored, "a-1");
    assert_eq!(json_of(&restored, "history B")["missing_batches"], 0, "the gap passes the retention too");
    assert!(failure_of(&mut command(&restored, "history Z")).contains("it has forgotten edits up to"));
}

#[test]
fn a_server_that_forgot_by_a_wrong_date_gets_back_what_its_peers_remember() {
    let mut cluster = Cluster::start(&["--sites", "1"]);
    let mut copy = cluster.copy("a");
    copy.save_box("A", 1);
    copy.save(json!({"op": "set", "values": {"A.x": 2}}));
    let ask = |cluster: &Cluster| Api::at(cluster, "a-2").get("history?shape=A&sync=true");
    let before = ask(&cluster);
    assert_eq!(before["changes"].as_array().unwrap().len(), 2);
    restart_with_all_forgotten(&mut cluster, "a-2");
    eventually("it remembers", || ask(&cluster)["changes"] == before["changes"]);
}

/// One site with a backup of a shape's history, which some servers have then forgotten for want of room.
fn forgotten_by(names: &[&str]) -> Cluster {
    let mut cluster = Cluster::start(&["--sites", "1"]);
    for (index, name) in names.iter().enumerate() {
        cluster.kill(name);
        cluster.file.nodes[index].command.extend(["--disk-budget-mb".into(), "1".into()]);
        cluster.restart(name);
    }
    let (mut copy, mut noise) = (cluster.copy("a"), 1_u64);
    copy.save_box("A", 1);
    eventually("there is a backup", || {
        command(&cluster, "backup create all").output().unwrap().status.success()
    });
    for _ in 0..150 {
        let mut next = || {
            noise = noise.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
            format!("{noise:x}")
        };
        copy.save(json!({"op": "set", "values": {"A.label": String::from_iter((0..500).map(|_| next()))}}));
    }
    for name in names {
        eventually("it has forgotten some", || {
            Api::at(&cluster, name).get("status")["forgotten_us"].is_u64()
        });
    }
    cluster
}

#[test]
fn a_backup_stays_while_the_only_server_that_has_its_history_is_down() {
    let mut cluster = forgotten_by(&["a-1", "a-2"]);
    cluster.kill("a-3");
    let before = std::fs::read(beside(&cluster, "all")).unwrap();
    eventually("there is another", || {
        matches!(command(&cluster, "backup create all").output().unwrap().status.code(), Some(0 | 3))
    });
    let mut files = std::fs::read_dir(beside(&cluster, "")).unwrap().map(|it| it.unwrap().path());
    assert!(files.any(|path| std::fs::read(path).is_ok_and(|it| it == before)), "it is replaced");
}

#[test]
fn a_backup_is_taken_from_the_server_that_has_forgotten_the_least() {
    let cluster = forgotten_by(&["a-1"]);
    eventually("a backup is from another", || {
        let output = command(&cluster, "backup create all").output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        output.status.success() && !said.contains("from a-1")
    });
}
