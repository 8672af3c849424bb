//! Servers whose data folders are wiped, restored, damaged or full.

use std::fs;
use std::path::Path;

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, assert_converged, eventually};

const ONE_SITE: [&str; 2] = ["--sites", "1"];

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
    }
}

/// An edit is saved on `a-1` and `a-2` alone. Then `a-1` loses it by `harm`, which also gets a backup from
/// before the edit, and comes back while `a-2` is down. With `a-3` it makes a majority that knows nothing of
/// the edit, and must not serve.
fn assert_waits_and_catches_up(logged: &str, harm: impl FnOnce(&Path, &Path)) {
    let mut cluster = Cluster::start(&ONE_SITE);
    let (folder, backup) = (cluster.folder("a-1"), cluster.dir().join("backup"));
    cluster.copy_of("a-1").save_box("Old", 1);
    cluster.kill("a-1");
    copy_folder(&folder, &backup);
    cluster.restart("a-1");
    cluster.wait_until_healthy();

    cluster.kill("a-3");
    cluster.copy_of("a-1").save_box("New", 2);
    cluster.kill("a-1");
    cluster.kill("a-2");
    harm(&folder, &backup);
    cluster.restart("a-1");
    cluster.restart("a-3");
    eventually("the server has run for longer than it waits for an absent peer", || {
        let status = cluster.status_of("a-1");
        assert_eq!(status["serving"], false, "it serves without the edit: {status}");
        status["uptime_s"].as_u64() >= Some(5)
    });
    assert!(cluster.log("a-1").contains(logged), "{}", cluster.log("a-1"));

    cluster.restart("a-2");
    cluster.wait_until_healthy();
    cluster.kill("a-2");
    let mut copy = cluster.copy_of("a-1");
    assert_eq!([copy.get("Old.x"), copy.get("New.x")], [1, 2]);
    copy.save(json!({"op": "define", "constraint": "gap", "eq": "New.x = Old.right + 5"}));
    assert_eq!(cluster.copy_of("a-3").sync().get("New.x"), 106);
}

#[test]
fn a_server_that_restarts_while_a_neighbour_is_away_says_that_it_may_lack_edits() {
    let mut cluster = Cluster::start(&["--sites", "1"]);
    cluster.copy("a").save_box("A", 1);
    ["a-1", "a-2"].into_iter().for_each(|name| cluster.kill(name));
    cluster.restart("a-2");
    let only = loft_cluster::ClusterFile { nodes: vec![cluster.node("a-2").clone()], ..cluster.file.clone() };
    let file = cluster.dir().join("only.json");
    only.write(&file).unwrap();
    let said = |words: &str| {
        let output = crate::yard::command(&file, words).stdin(std::process::Stdio::null()).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    eventually("it serves", || cluster.status_of("a-2")["serving"] == true);
    assert!(said("client --site a").contains(r#""unvouched":true"#));
    for words in ["export --no-sync", "export --no-sync --where x=1"] {
        assert!(said(words).contains("saved edits may be missing"), "{words}");
    }
    cluster.restart("a-1");
    eventually("it is a witness", || cluster.status_of("a-2")["server"]["witness"] == true);
    assert!(!said("client --site a").contains("unvouched") && !said("export --no-sync").contains("missing"));
}

#[test]
fn a_wiped_server_catches_up_before_it_serves() {
    assert_waits_and_catches_up("Empty", |folder, _| fs::remove_dir_all(folder).unwrap());
}

#[test]
fn a_restored_server_catches_up_before_it_serves() {
    assert_waits_and_catches_up("Copied", |folder, backup| {
        fs::remove_dir_all(folder).unwrap();
        fs::rename(backup, folder).unwrap();
    });
}

#[test]
fn a_server_restored_over_its_own_files_catches_up_before_it_serves() {
    assert_waits_and_catches_up("Copied", |folder, backup| copy_folder(backup, folder));
}

#[test]
fn a_damaged_server_catches_up_before_it_serves() {
    assert_waits_and_catches_up("set aside", |folder, _| {
        let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        let segments = paths.filter(|path| path.file_stem().unwrap() == "log");
        let largest = segments.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
        let mut bytes = fs::read(&largest).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(largest, bytes).unwrap();
    });
}

#[test]
fn a_cluster_moved_whole_to_another_folder_reopens() {
    let mut cluster = Cluster::start(&["--sites", "2"]);
    cluster.copy("b").save_box("A", 5);
    cluster.stop(Signal::TERM);
    let root = tempfile::tempdir().unwrap();
    for node in &cluster.file.nodes {
        copy_folder(&cluster.folder(&node.name), &root.path().join("cluster").join(&node.name));
    }
    fs::copy(cluster.dir().join("nodes.json"), root.path().join("cluster/nodes.json")).unwrap();
    assert_eq!(Cluster::start_in(root, &[]).copy("a").sync().get("A.x"), 5);
}

#[test]
fn the_disk_budget_holds_while_a_server_is_away_and_it_returns_by_checkpoint() {
    const BUDGET_BYTES: u64 = 8 << 20;
    let mut cluster = Cluster::start(&["--sites", "1", "--disk-budget-mb", "8"]);
    cluster.kill("a-3");
    let mut copy = cluster.copy("a");
    (0..12).for_each(|shape| copy.save_box(&format!("S{shape}"), 1));
    // 24 MB of edits over 1.2 MB of notes that hardly compress, so that the checkpoint is a large message.
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for round in 0..240 {
        let notes = (0..100).map(|note| {
            (format!("S{}.note{note}", round % 12), Alphanumeric.sample_string(&mut random, 1000))
        });
        copy.save(json!({"op": "set", "values": Value::from_iter(notes)}));
    }
    let folder_bytes = |name| -> u64 {
        let files = fs::read_dir(cluster.folder(name)).unwrap();
        files.filter_map(|file| file.unwrap().metadata().ok()).map(|file| file.len()).sum()
    };
    eventually("both folders are within the budget", || {
        folder_bytes("a-1").max(folder_bytes("a-2")) <= BUDGET_BYTES
    });
    let digest = assert_converged(&mut [copy]);

    cluster.restart("a-3");
    cluster.wait_until_healthy();
    assert!(cluster.log("a-3").contains("merged a patch"));
    cluster.stop(Signal::TERM);
    cluster.reopen(&[]);
    assert_eq!(assert_converged(&mut ["a-1", "a-3"].map(|name| cluster.copy_of(name))), digest);
}

#[cfg(target_os = "linux")]
#[test]
fn a_full_disk_stops_acknowledgements_and_says_so_until_there_is_room() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let mut cluster = Cluster::start(&ONE_SITE);
    let mut copy = cluster.copy("a");
    copy.save_box("Before", 1);
    let (_, token) = crate::access::add(&cluster, "vi", "viewer");
    // Every majority now includes the server whose disk fills.
    cluster.kill("a-3");
    let pid = Pid::from_raw(cluster.pid("a-1") as i32);
    let limit_files = |current| prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    limit_files(Some(0));
    let waiting = copy.edit(json!({"op": "create", "shape": "During", "kind": "box", "x": 2}));
    eventually("the server says that its disk is full", || {
        cluster.status_of("a-1")["problem"]
            .as_str()
            .is_some_and(|problem| problem.contains("the disk is full"))
    });
    let opens = |path| crate::access::get(&cluster.node("a-1").address, path, &token).contains(" 200 ");
    eventually("a token, which may have been revoked, only shows what is wrong", || {
        !opens("nodes") && opens("status")
    });
    copy.ask(json!({"op": "sync", "timeout_ms": 500}), "timeout");
    assert!(!copy.has_heard(|event: &Value| event["id"] == waiting && event["event"] == "saved"));

    limit_files(None);
    copy.wait_until_saved(&waiting);
    let mut copy = cluster.copy_of("a-1");
    assert_eq!([copy.get("Before.x"), copy.get("During.x")], [1, 2]);
    // It has opened its folder again, so a sync needs the third server's word too.
    cluster.restart("a-3");
    assert_eq!([copy.sync().get("Before.x"), copy.get("During.x")], [1, 2]);
}
