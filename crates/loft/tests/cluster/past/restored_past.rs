//! The feed, the activity and the inboxes of a restored cluster.

use std::os::unix::fs::FileExt;

use serde_json::json;

use super::{beside, copy_for, json_of, run, run_incomplete};
use crate::harness::{Api, Cluster, eventually};

const ONE: [&str; 4] = ["--sites", "1", "--servers", "1"];

fn restored_from(old: &Cluster) -> Cluster {
    Cluster::start(&[&ONE[..], &["--restore", beside(old, "ship").to_str().unwrap()]].concat())
}

/// The feed's path for all that is yet to come.
fn feed_from_now(cluster: &Cluster) -> String {
    let page = Api::at(cluster, "a-1").get("changes?sync=true");
    format!("changes?sync=true&cursor={}", page["cursor"].as_str().unwrap())
}

/// The path that a restored cluster names in its refusal of one from before.
fn changes_alone(api: &Api, feed: &str) -> String {
    let refusal = api.expect(410, feed, None);
    assert_eq!(refusal["reason"], "gap");
    format!("changes?sync=true&cursor={}", refusal["message"].as_str().unwrap().rsplit(' ').next().unwrap())
}

#[test]
fn a_follower_that_has_read_what_a_restore_loses_must_begin_again_each_time() {
    let old = Cluster::start(&ONE);
    old.copy("a").save_box("A", 1);
    run(&old, "backup create ship");
    let (first, second) = (restored_from(&old), restored_from(&old));
    for (before, after) in [(&old, &first), (&first, &second)] {
        let feed = feed_from_now(before);
        before.copy("a").save(json!({"op": "set", "values": {"A.x": 900}}));
        assert_eq!(Api::at(before, "a-1").get(&feed)["shapes"], json!(["A"]));
        assert_eq!(Api::at(after, "a-1").expect(410, &feed, None)["reason"], "gap");
    }
}

#[test]
fn a_backup_during_a_cut_has_the_changes_and_the_lost_work_since_the_cut() {
    let mut old = Cluster::start(&["--servers", "1"]);
    let (mut ann, mut ben) = (old.copy("a"), copy_for(&old, "ben"));
    ann.save_box("A", 1);
    ben.sync();
    let feed = feed_from_now(&old);
    old.kill("c-1");
    ann.ask(json!({"op": "offline"}), "offline");
    let lost = ann.edit(json!({"op": "set", "values": {"A.label": "mine"}}));
    ben.save(json!({"op": "set", "values": {"A.x": 900}}));
    ben.save(json!({"op": "delete", "shape": "A"}));
    ben.save_box("B", 2);
    ann.ask(json!({"op": "online"}), "online");
    ann.wait_until_saved(&lost);
    run_incomplete(&old, "backup create ship --site a");

    let new = restored_from(&old);
    let api = Api::at(&new, "a-1");
    assert_eq!(api.get(&changes_alone(&api, &feed))["shapes"], json!(["A", "B"]));
    assert_eq!(json_of(&new, "activity --user ben")["changes"].as_array().unwrap().len(), 3);
    assert!(api.get("inbox?sync=true")["entries"].to_string().contains("mine"));
}

#[test]
fn a_backup_that_0_4_0_took_during_a_cut_says_that_its_feed_has_a_gap() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/0.4.0/nightly");
    let new = Cluster::start(&[&ONE[..], &["--restore", folder]].concat());
    let api = Api::at(&new, "a-1");
    assert_eq!(api.expect(410, &changes_alone(&api, "changes?cursor=0-0"), None)["reason"], "gap");
}

#[test]
fn a_cursor_from_after_the_backup_is_refused_before_anybody_edits() {
    let old = Cluster::start(&ONE);
    old.copy("a").save_box("A", 1);
    run(&old, "backup create ship");
    let kept = feed_from_now(&old);
    old.copy("a").save_box("B", 1);
    let (lost, new) = (feed_from_now(&old), restored_from(&old));
    let api = Api::at(&new, "a-1");
    assert_eq!(api.get(&changes_alone(&api, &kept))["changes"], json!([]));
    assert_eq!(api.expect(410, &changes_alone(&api, &lost), None)["reason"], "gap");
}

/// One site, where every volume of `a-1` is damaged.
fn with_damaged_volumes(servers: &str) -> Cluster {
    let cluster = Cluster::start(&["--sites", "1", "--servers", servers]);
    let mut copy = cluster.copy("a");
    copy.save_box("A", 1);
    eventually("the record has a volume", || {
        for _ in 0..2_000 {
            let label = String::from_iter((0..20).map(|_| format!("{:x}", rand::random::<u128>())));
            copy.edit(json!({"op": "set", "values": {"A.label": label}}));
        }
        copy.sync();
        run(&cluster, "backup create sound");
        loft_release::backup::Backup::open(&beside(&cluster, "sound")).unwrap().manifest.record.len() > 1
    });
    for entry in cluster.folder("a-1").read_dir().unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("blob.past-")
            && let Ok(file) = std::fs::File::options().write(true).open(entry.path())
        {
            file.write_all_at(b"damage", file.metadata().unwrap().len() / 2).unwrap();
        }
    }
    cluster
}

#[test]
fn a_damaged_volume_is_mended_and_another_server_gives_the_backup() {
    let cluster = with_damaged_volumes("3");
    eventually("a-1 has been asked, and has found the damage", || {
        run(&cluster, "backup create ship");
        cluster.log("a-1").contains("set aside as damaged")
    });
    cluster.wait_until_healthy();
}

#[test]
fn the_only_server_gives_a_backup_without_its_damaged_record_and_says_so() {
    let cluster = with_damaged_volumes("1");
    assert!(
        run_incomplete(&cluster, "backup create ship").contains("the inboxes and the activity are missing")
    );
    let new = restored_from(&cluster);
    assert_eq!(run(&new, "export"), run(&cluster, "export"));
    let api = Api::at(&new, "a-1");
    assert_eq!(api.expect(410, &changes_alone(&api, "changes?cursor=0-0"), None)["reason"], "gap");
}
