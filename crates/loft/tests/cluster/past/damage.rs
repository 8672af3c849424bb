//! A server whose live layout is not what its log makes it, as after a fault of memory that a checkpoint has kept.

use std::fs;

use loft_authoring::Authoring;
use loft_layout::{Layout, Request, Value, Writer};
use loft_store::{Folder, Identity, Store};
use rustix::process::Signal;

use super::{beside, command, run};
use crate::harness::{Api, Cluster, Process, eventually, failure_of};

const LIVE_FILE: &str = "blob.live";
/// A format version and a checksum.
const TRAILER_BYTES: usize = 8;

/// One site, restored so that it has checkpoints. `a-1` has a value for `A.x` that nobody wrote.
fn damaged(servers: &str) -> Cluster {
    let old = Cluster::start(&["--sites", "1", "--servers", "1"]);
    old.copy("a").save_box("A", 1);
    run(&old, "backup create whole");
    let backup = beside(&old, "whole");
    let mut cluster =
        Cluster::start(&["--sites", "1", "--servers", servers, "--restore", backup.to_str().unwrap()]);
    assert!(cluster.stop(Signal::TERM));

    let path = cluster.folder("a-1").join(LIVE_FILE);
    let file = fs::read(&path).unwrap();
    // The layout comes after its length, and before an empty list.
    let start = file.windows(4).position(|bytes| bytes == b"LOFT").unwrap();
    let sound = &file[start..file.len() - TRAILER_BYTES - 1];
    let before = &file[..start - postcard::to_stdvec(&sound.len()).unwrap().len()];
    let mut layout = Layout::load(sound).unwrap();
    let set = Request::Set { values: vec![("A.x".into(), Value::Number(666_000))] };
    layout.author(Writer::from_random(5), 0, &set).unwrap();
    let checkpoint = [before, &postcard::to_stdvec(&layout.checkpoint()).unwrap(), &[0]].concat();

    let dir = tempfile::tempdir().unwrap();
    let identity = Identity { cluster: "any".into(), layout: "any".into(), server: "any".into() };
    let store = Store::create(Folder::lock(dir.path()).unwrap(), &identity).unwrap();
    store.handle().write_blob("live", &checkpoint).unwrap();
    fs::copy(dir.path().join(LIVE_FILE), path).unwrap();
    cluster.reopen(&[]);
    cluster
}

#[test]
fn a_damaged_layout_feeds_no_export() {
    let cluster = damaged("1");
    assert_eq!(cluster.copy("a").get("A.x"), 666);
    assert_eq!(Api::at(&cluster, "a-1").expect(500, "export?timeout_ms=60000", None)["reason"], "damaged");
    for words in ["export", "export --where id=A", "bom --by x --where id=A"] {
        assert!(failure_of(&mut command(&cluster, words)).contains("a-1's layout is damaged"), "{words}");
    }
}

#[test]
fn a_copy_that_opens_a_damaged_layout_has_it_mended() {
    let cluster = damaged("3");
    let mut copy = cluster.copy_of("a-1");
    eventually("the copy has reloaded", || copy.get("A.x") == 1);
    assert!(cluster.log("a-1").contains("and is mended"));
    let (status, file) = Api::at(&cluster, "a-1").text("export?timeout_ms=60000", None);
    assert!(status == 200 && !file.contains("666"), "{file}");
}

#[test]
fn an_export_passes_over_a_server_that_cannot_write_a_temporary_file_or_says_so() {
    let mut cluster = Cluster::start(&["--sites", "2", "--servers", "1"]);
    cluster.copy("a").save_box("Pump", 1);
    let harm = |cluster: &mut Cluster, index: usize| {
        let name = cluster.file.nodes[index].name.clone();
        let setting = format!("TMPDIR={}", cluster.dir().join("absent").display());
        cluster.kill(&name);
        cluster.file.nodes[index].command.splice(..0, ["env".into(), setting]);
        cluster.restart(&name);
        eventually("that folder is all that is wrong", || {
            let status = cluster.status();
            let problem = |node: usize| status["nodes"][node]["problem"].as_str();
            let is_only = |it: &str| it.starts_with("exports and imports may fail") && !it.contains(';');
            (0..2).all(|node| {
                if node <= index { problem(node).is_some_and(is_only) } else { problem(node).is_none() }
            })
        });
        assert!(cluster.log(&name).contains("its temporary folder"));
    };
    harm(&mut cluster, 0);
    assert!(Process::start(&mut command(&cluster, "export --site a -o out.jsonl")).wait());
    assert!(fs::read_to_string(super::beside(&cluster, "out.jsonl")).unwrap().contains("Pump"));
    harm(&mut cluster, 1);
    assert!(failure_of(&mut command(&cluster, "export --site a")).contains("cannot use a temporary file"));
    assert!(cluster.log("a-1").contains("cannot use a temporary file"));
}

#[test]
fn a_release_that_turns_out_to_be_damaged_everywhere_is_reported_as_lost() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    cluster.copy("a").save_box("A", 1);
    run(&cluster, "release create r1");
    cluster.wait_until_healthy();
    // The server reads a new file back once.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let files = cluster.folder("a-1").read_dir().unwrap().map(Result::unwrap);
    for file in files.filter(|it| it.file_name().to_string_lossy().starts_with("release.")) {
        fs::write(file.path(), "harm").unwrap();
    }
    assert!(super::run_incomplete(&cluster, "backup create ship").contains("release r1"));
    eventually("the status says so", || cluster.status()["lost_releases"] == serde_json::json!(["r1"]));
}

#[test]
fn a_running_server_whose_log_is_deleted_refills_before_it_is_called_well() {
    let mut cluster = Cluster::start(&["--sites", "1"]);
    cluster.copy("a").save_box("A", 1);
    for name in ["a-1", "a-2", "a-3"] {
        let logs = || {
            let files = cluster.folder(name).read_dir().unwrap().map(Result::unwrap);
            Vec::from_iter(files.filter(|it| it.file_name().to_string_lossy().starts_with("log.")))
        };
        // The server may set the rest aside once the first has gone.
        logs().iter().for_each(|log| _ = fs::remove_file(log.path()));
        eventually("it has noticed", || cluster.log(name).contains("set aside as damaged"));
        cluster.wait_until_healthy();
        assert!(!logs().is_empty());
    }
    cluster.stop(Signal::KILL);
    cluster.reopen(&[]);
    assert_eq!(cluster.copy("a").get("A.x"), 1);
}
