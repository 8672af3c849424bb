//! Backing up, and restoring into a new cluster.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use loft_release::backup::Backup;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::{beside, command, copy_for, json_of, offline, output_of, run, run_incomplete, wipe};
use crate::harness::{Api, Cluster, Process, assert_converged, eventually, failure_of, free_address, signal};

#[test]
fn a_restored_cluster_has_the_same_digest_history_releases_and_users_and_goes_on_working() {
    let old = Cluster::start(&["--servers", "1"]);
    let mut ann = copy_for(&old, "ann");
    ["A", "B", "C"].into_iter().for_each(|shape| ann.save_box(shape, 0));
    ann.save(json!({"op": "define", "constraint": "c1", "eq": "B.x = A.x + 50"}));
    ann.save(json!({"op": "define", "constraint": "c2", "eq": "C.x = B.x + 50"}));
    run(&old, "release create r1 --note first");
    ann.save(json!({"op": "set", "values": {"A.x": 5}}));
    ann.save(json!({"op": "remove", "constraint": "c1"}));
    let digest = assert_converged(&mut [ann, old.copy("b")]);
    let said = run(&old, "backup create ship.loftbackup --site c");
    assert!(said.contains(digest.as_str().unwrap()) && said.contains("1 releases and 1 users"), "{said}");
    assert_eq!(output_of(offline(&old, "backup verify ship.loftbackup")), said);

    let backup = beside(&old, "ship.loftbackup");
    let mut new = Cluster::start(&["--sites", "2", "--restore", backup.to_str().unwrap()]);
    let mut copies = [new.copy("a"), new.copy("b")];
    assert_eq!(assert_converged(&mut copies), digest);
    assert_eq!(json_of(&new, "release list"), json_of(&old, "release list"));
    assert_eq!(run(&new, "release export r1"), run(&old, "release export r1"));
    assert!(run(&new, "user list").contains("ann"));
    assert_eq!(json_of(&new, "history C")["follows"][0]["user"], "ann");

    let histories = |cluster: &Cluster| ["A", "B", "C"].map(|it| json_of(cluster, &format!("history {it}")));
    assert_eq!(histories(&new), histories(&old));
    let kept = json_of(&old, "history A")["changes"].take();
    assert_eq!(kept[1]["values"], json!({"x": 5}));

    wipe(&mut new, "b-1");
    copies[0].save(json!({"op": "define", "constraint": "c3", "eq": "B.y = A.y + 1"}));
    copies[0].save(json!({"op": "delete", "shape": "C"}));
    new.wait_until_healthy();
    assert_eq!(assert_converged(&mut [new.copy_of("b-1")]), assert_converged(&mut copies));
    run(&new, "release create r2");
    assert_eq!(run(&new, "release show r2 B.x B.y").trim(), r#"{"B.x":55,"B.y":1}"#);
    let history = json_of(&new, "history C --site a");
    assert_eq!((&history["changes"][0]["did"], &history["missing_batches"]), (&json!("delete"), &json!(0)));
    eventually("the wiped server has the old history", || {
        Api::at(&new, "b-1").get("history?shape=A")["changes"]
            .as_array()
            .unwrap()
            .ends_with(kept.as_array().unwrap())
    });
    let server = Api::at(&new, "a-1").get("status")["server"].take();
    assert_eq!([&server["overdue"], &server["rebases"]], [0, 0]);
}

#[test]
fn a_bad_backup_or_the_wrong_place_for_one_is_refused_and_changes_nothing() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    cluster.copy("a").save_box("A", 1);
    run(&cluster, "backup create whole");
    let mut bytes = fs::read(beside(&cluster, "whole")).unwrap();
    fs::write(beside(&cluster, "short"), &bytes[..bytes.len() - 1]).unwrap();
    *bytes.iter_mut().nth_back(40).unwrap() ^= 1;
    fs::write(beside(&cluster, "flipped"), bytes).unwrap();
    for (file, cause) in [
        ("short", "cut short"),
        ("flipped", "checksum is wrong"),
        ("cluster/cluster.json", "not a Loft backup"),
    ] {
        let refusal = failure_of(&mut offline(&cluster, &format!("up --dir new --restore {file}")));
        assert!(refusal.contains(cause), "{refusal}");
        assert_eq!(beside(&cluster, "new").read_dir().unwrap().count(), 0);
    }
    assert!(
        failure_of(&mut command(&cluster, "restore whole --name a-1 --dir x")).contains("this very cluster")
    );
    assert!(
        failure_of(&mut command(&cluster, "backup create cluster/cluster.json")).contains("is not a backup")
    );

    output_of(offline(&cluster, "init --cluster other.json yard=127.0.0.1:1"));
    let restore = || offline(&cluster, "restore whole --cluster other.json --name yard-1 --dir yard-1");
    output_of(restore());
    assert!(failure_of(&mut restore()).contains("cannot restore into yard-1"));
}

#[test]
fn a_backup_goes_where_a_link_leads() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    fs::create_dir(beside(&cluster, "tape")).unwrap();
    std::os::unix::fs::symlink("tape/ship", beside(&cluster, "link")).unwrap();
    for shapes in 1..=2 {
        cluster.copy("a").save_box(&format!("S{shapes}"), 1);
        run(&cluster, "backup create link");
        assert!(beside(&cluster, "link").is_symlink());
        assert!(
            output_of(offline(&cluster, "backup verify tape/ship")).contains(&format!(" {shapes} shapes"))
        );
    }
}

#[test]
fn backups_under_one_name_all_stay_and_the_name_is_the_newest() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    fs::create_dir(beside(&cluster, "tape")).unwrap();
    let unreadable = b"LOFT BACKUP\n".to_vec();
    fs::write(beside(&cluster, "tape/ship"), &unreadable).unwrap();
    let mut written = BTreeSet::from([unreadable]);
    for shapes in 1..=3 {
        cluster.copy("a").save_box(&format!("S{shapes}"), 1);
        run(&cluster, "backup create tape/ship");
        let said = output_of(offline(&cluster, "backup verify tape/ship"));
        assert!(said.contains(&format!(" {shapes} shapes")), "{said}");
        written.insert(fs::read(beside(&cluster, "tape/ship")).unwrap());
    }
    let files = fs::read_dir(beside(&cluster, "tape")).unwrap();
    assert!(BTreeSet::from_iter(files.map(|it| fs::read(it.unwrap().path()).unwrap())) == written);
}

#[test]
fn the_last_server_left_gives_a_backup_though_it_cannot_save() {
    let mut old = Cluster::start(&["--sites", "1"]);
    let mut copy = old.copy_of("a-1");
    copy.save_box("A", 7);
    copy.sync();
    ["a-2", "a-3"].into_iter().for_each(|name| old.kill(name));
    crate::harness::eventually("it cannot save", || old.status_of("a-1")["serving"] == false);
    assert!(run_incomplete(&old, "backup create last").contains("may be missing"));
    let new = Cluster::start(&[
        "--sites",
        "1",
        "--servers",
        "1",
        "--restore",
        beside(&old, "last").to_str().unwrap(),
    ]);
    assert_eq!(new.copy("a").get("A.x"), 7);
}

#[test]
fn the_last_site_left_can_be_backed_up_with_definitions_that_have_no_verdict() {
    let mut old = Cluster::start(&["--servers", "1"]);
    let mut copy = old.copy("c");
    ["A", "B"].into_iter().for_each(|shape| copy.save_box(shape, 0));
    let whole = run(&old, "backup create last");
    ["a-1", "b-1"].into_iter().for_each(|name| old.kill(name));
    let mut rival = old.copy("c");
    rival.ask(json!({"op": "offline"}), "offline");
    copy.save(json!({"op": "define", "constraint": "c1", "eq": "B.x = A.x + 50"}));
    let clash = rival.edit(json!({"op": "define", "constraint": "c2", "eq": "B.x = A.x + 50"}));
    rival.ask(json!({"op": "online"}), "online");
    rival.wait_until_saved(&clash);
    assert!(run_incomplete(&old, "history A").contains("defined c1"));
    let said = run_incomplete(&old, "backup create last");
    assert!(said.contains("a site was out of reach"), "{said}");
    assert_eq!(output_of(offline(&old, "backup verify last")), whole);

    let mut files = fs::read_dir(beside(&old, "")).unwrap().map(|it| it.unwrap().path());
    let lacking =
        files.find(|path| path.extension().is_some() && path.file_stem().unwrap() == "last").unwrap();
    let new = Cluster::start(&["--servers", "1", "--restore", lacking.to_str().unwrap()]);
    assert!(said.contains(assert_converged(&mut [new.copy("a")]).as_str().unwrap()));
    // Either may be the earlier, since each copy has its own reading of the time.
    let kept = Api::at(&new, "b-1").get("constraints")["constraints"][0]["constraint"].take();
    let kept = kept.as_str().unwrap();
    assert_eq!(Api::at(&new, "b-1").get(&format!("constraints/{kept}"))["pending"], false);
    assert_eq!(new.copy("b").get("B.x"), 50);
    assert!(run(&new, "history A").contains(if kept == "c1" { "rejected: c2" } else { "rejected: c1" }));
}

/// Has a copy save edits `unseen`, after some that all have. Returns a cluster that is restored from the last site's backup.
fn restored_with_unseen(before: &[Value], unseen: impl IntoIterator<Item = Value>) -> Cluster {
    let mut old = Cluster::start(&["--sites", "2", "--servers", "1", "--allow-faults"]);
    let mut copy = old.copy("b");
    eventually("both know the level", || ["a-1", "b-1"].iter().all(|it| old.status_of(it)["level"].is_u64()));
    copy.save_box("A", 0);
    before.iter().for_each(|edit| copy.save(edit.clone()));
    copy.sync();
    old.copy("a").sync();
    old.cut(&[("a", "b"), ("b", "a")]);
    let is_alone = |server: &&str| old.status_of(server)["server"]["reachable"] == json!([]);
    eventually("the cut holds", || ["a-1", "b-1"].iter().all(is_alone));
    // Else a slow machine could have the copy, or this edit, go over to the site that is left.
    signal(old.pid("a-1"), Signal::STOP);
    old.copy_of("b-1").save_box("Lost", 0);
    eventually("the copy has seen it", || copy.get("Lost.x") == 0);
    old.kill("b-1");
    signal(old.pid("a-1"), Signal::CONT);
    for edit in unseen {
        let id = copy.edit(edit);
        assert_eq!(copy.saved_event(&id)["unseen"], true);
    }
    drop(copy);
    run_incomplete(&old, "backup create last");
    Cluster::start(&["--sites", "1", "--servers", "1", "--restore", beside(&old, "last").to_str().unwrap()])
}

#[test]
fn the_last_sites_backup_has_the_edits_that_it_saved_unseen() {
    let unseen = [
        json!({"op": "thaw", "freeze": "old"}),
        // The thaw has no verdict, so this is held, and the second freeze pins 0 and 50.
        json!({"op": "set", "values": {"A.x": 7, "Lost.x": 4321}}),
        json!({"op": "create", "shape": "B", "kind": "box"}),
        json!({"op": "define", "constraint": "c", "eq": "B.x = A.x + 50"}),
        json!({"op": "freeze", "freeze": "new", "shapes": ["A", "B"]}),
        json!({"op": "create", "shape": "C", "kind": "box", "x": 9}),
    ];
    let new = restored_with_unseen(&[json!({"op": "freeze", "freeze": "old", "shapes": ["A"]})], unseen);
    let mut copy = new.copy("a");
    assert_eq!(copy.get("C.x"), Value::Null, "an edit shows without the one before");
    let published = run(&new, "branch publish unseen-0 --yes");
    assert!(published.contains("4321"), "{published}");
    assert_eq!([copy.sync().get("A.x"), copy.get("B.x"), copy.get("C.x")], [0, 50, 9]);
    assert!(run(&new, "history B").contains("defined c"));
    assert!(copy.has_heard(|it| it["freeze"] == "new" && it["accepted"] == true));
}

#[test]
fn unseen_work_that_no_one_step_holds_is_on_its_branch_all_the_same() {
    let paste = |paste| {
        let label = || String::from_iter((0..600).map(|_| rand::random_range('0'..='Z')));
        let note =
            |n| json!({"op": "create", "shape": format!("N{paste}_{n}"), "kind": "box", "label": label()});
        json!({"op": "batch", "edits": Vec::from_iter((0..4_000).map(note))})
    };
    let move_to = |x| json!({"op": "set", "values": {"A.x": x}});
    let new =
        restored_with_unseen(&[], [move_to(1)].into_iter().chain((0..5).map(paste)).chain([move_to(2)]));
    let mut copy = new.copy("a");
    assert_eq!([copy.sync().get("A.x"), copy.get("N0_0.x")], [json!(0), Value::Null]);
    run(&new, "branch publish unseen-0");
    assert_eq!([copy.sync().get("A.x"), copy.get("N0_0.x"), copy.get("N4_3999.x")], [2, 0, 0]);
}

#[test]
fn an_unseen_write_that_a_freeze_held_stays_held_though_its_author_then_thawed() {
    let before = [
        json!({"op": "create", "shape": "B", "kind": "box"}),
        json!({"op": "freeze", "freeze": "old", "shapes": ["A"]}),
    ];
    let unseen =
        [json!({"op": "set", "values": {"A.x": 7, "B.x": 7}}), json!({"op": "thaw", "freeze": "old"})];
    let new = restored_with_unseen(&before, unseen);
    let mut copy = new.copy("a");
    assert_eq!([copy.sync().get("A.x"), copy.get("B.x")], [0, 0]);
    run(&new, "branch publish unseen-0");
    assert_eq!([copy.sync().get("A.x"), copy.get("B.x")], [0, 7]);
    copy.save(json!({"op": "set", "values": {"A.x": 1}}));
}

#[test]
fn a_restore_that_is_killed_leaves_nothing_that_serves() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let mut copy = cluster.copy("a");
    (0..200).for_each(|n| copy.save_box(&format!("S{n}"), n * n));
    run(&cluster, "backup create whole");
    // The system kills it at its first large file, which is a checkpoint.
    let kill = |words: &str| {
        let mut shell = Command::new("sh");
        shell.args([
            "-c",
            &format!("ulimit -c 0; ulimit -f 1; exec \"$0\" {words}"),
            env!("CARGO_BIN_EXE_loft"),
        ]);
        assert_eq!(shell.current_dir(beside(&cluster, "")).output().unwrap().status.code(), None);
    };
    let (address, _claim) = free_address();
    output_of(offline(&cluster, &format!("init --cluster other.json yard={address}")));
    let server = "--cluster other.json --name yard-1 --dir yard-1";
    kill(&format!("restore whole {server}"));
    kill("up --dir new --restore whole");
    for words in [format!("serve {server}"), format!("serve --new {server}"), "up --dir new".into()] {
        let refusal = failure_of(&mut offline(&cluster, &words));
        assert!(refusal.contains("was interrupted"), "{words}: {refusal}");
    }
}

#[test]
fn the_first_backup_from_a_server_that_started_empty_has_the_restored_layout() {
    let old = Cluster::start(&["--sites", "1", "--servers", "1"]);
    old.copy("a").save_box("A", 1);
    run(&old, "backup create ship");
    let [(one, _one), (two, _two), (three, _three)] = [(); 3].map(|()| free_address());
    output_of(offline(&old, &format!("init --cluster other.json yard={one} yard={two} yard={three}")));
    let server = |number| format!("--cluster other.json --name yard-{number} --dir yard-{number}");
    (1..=2).for_each(|number| _ = output_of(offline(&old, &format!("restore ship {}", server(number)))));
    let _servers =
        [3, 2, 1].map(|number| Process::start(&mut offline(&old, &format!("serve {}", server(number)))));
    let mut file = loft_cluster::ClusterFile::read(&beside(&old, "other.json")).unwrap();
    file.nodes.retain(|node| node.name == "yard-3");
    file.write(&beside(&old, "third.json")).unwrap();
    eventually("it has given a backup", || {
        offline(&old, "backup create first --cluster third.json").output().unwrap();
        beside(&old, "first").exists()
    });
    let backup = loft_release::backup::Backup::open(&beside(&old, "first")).unwrap();
    assert_eq!(backup.manifest.shapes, 1);
}

#[test]
fn a_restored_cluster_knows_the_keys_of_imports() {
    let drawing = r#"<mxGraphModel><root>
        <mxCell id="V" vertex="1"><mxGeometry width="100" height="60"/></mxCell></root></mxGraphModel>"#;
    let import = |cluster| Api::at(cluster, "a-1").text("import?again=true&key=1", Some(drawing.into())).0;
    let old = Cluster::start(&["--sites", "1", "--servers", "1"]);
    assert_eq!([import(&old), import(&old)], [200, 409]);
    run(&old, "backup create ship");
    let backup = beside(&old, "ship");
    let new = Cluster::start(&["--sites", "1", "--servers", "1", "--restore", backup.to_str().unwrap()]);
    assert_eq!(import(&new), 409);
}

#[test]
fn a_restored_cluster_has_the_rejections_that_a_repeated_import_lists() {
    let old = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let mut deleter = old.copy("a");
    ["A", "B"].into_iter().for_each(|shape| deleter.save_box(shape, 0));
    let mut definer = old.copy("a");
    definer.sync().ask(json!({"op": "offline"}), "offline");
    definer.edit(json!({"op": "define", "constraint": "level", "eq": "B.y = A.y"}));
    deleter.save(json!({"op": "delete", "shape": "A"}));
    definer.ask(json!({"op": "online"}), "online");
    definer.sync();
    run(&old, "backup create ship");
    let backup = beside(&old, "ship");
    let new = Cluster::start(&["--sites", "1", "--servers", "1", "--restore", backup.to_str().unwrap()]);
    // This one takes them from the restored server's live layout, as an import does.
    run(&new, "backup create again");
    let layout = Backup::open(&beside(&new, "again")).unwrap().layout().unwrap();
    let rejections = layout.last_edits().flat_map(|(it, ..)| layout.rejections_once_judged(it).unwrap());
    assert_eq!(Vec::from_iter(rejections.map(|it| it.constraint)), ["level"]);
}
