//! Releases, papers and syncs that do without a site.

use std::fs;

use serde_json::{Value, json};

use super::{beside, command, json_of, offline, output_of, run, run_incomplete};
use crate::harness::{Api, Cluster, Copy, Process, assert_converged, eventually, failure_of};

fn cut_off(cluster: &Cluster, site: &str, others: &[&str]) {
    cluster.cut(&Vec::from_iter(others.iter().flat_map(|&other| [(site, other), (other, site)])));
}

fn set(attribute: &str, value: u64) -> Value {
    json!({"op": "set", "values": {attribute: value}})
}

/// A client that cannot leave its site.
fn copy_at(cluster: &Cluster, site: &str) -> Copy {
    cluster.copy_of(&format!("{site}-1"))
}

fn x_in(file: &str, shape: &str) -> Value {
    let mut lines = file.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines.find(|line| line["shape"] == shape).unwrap()["x"].clone()
}

/// B hangs on A, and D on C. Then c is cut off, where C is moved and E deleted. At b, A is moved while a is offline, and a
/// then removes both ties. So a's keep for B is wrong now, and that for D once c is back.
fn after_a_cut() -> (Cluster, [Copy; 3]) {
    let cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    let [mut a, mut b, mut c] = ["a", "b", "c"].map(|site| copy_at(&cluster, site));
    ["A", "B", "C", "D", "E", "F", "G"].into_iter().for_each(|shape| a.save_box(shape, 0));
    a.save(json!({"op": "define", "constraint": "ab", "eq": "B.x = A.x + 10"}));
    a.save(json!({"op": "define", "constraint": "cd", "eq": "D.x = C.x + 10"}));
    [&mut a, &mut b, &mut c].into_iter().for_each(|copy| _ = copy.sync());
    cut_off(&cluster, "c", &["a", "b"]);
    eventually("c is away", || cluster.status_of("a-1")["server"]["absent"] == json!(["c"]));
    c.save(set("C.x", 500));
    c.save(json!({"op": "delete", "shape": "E"}));
    c.save_box("H", 1);
    a.ask(json!({"op": "offline"}), "offline");
    b.save(set("A.x", 100));
    // Nothing that a has seen makes its edits the later ones, so its clock must be well past those.
    std::thread::sleep(std::time::Duration::from_secs(1));
    let removals = ["ab", "cd"].map(|tie| a.edit(json!({"op": "remove", "constraint": tie})));
    a.ask(json!({"op": "online"}), "online");
    removals.iter().for_each(|id| a.wait_until_saved(id));
    (cluster, [a, b, c])
}

#[test]
fn a_command_says_which_site_it_waits_for_and_what_to_do() {
    let cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    cut_off(&cluster, "c", &["a", "b"]);
    let says = |words: &str, advice: &str| {
        let process = Process::start(&mut command(&cluster, words));
        eventually(words, || process.error_lines.try_iter().any(|line| line.contains(advice)));
    };
    for words in ["export", "bom", "problems", "release create r", "freeze f --where x=0", "backup create b"]
    {
        says(words, "waiting for site c, out of a-1's reach. `--without c` goes on");
    }
    says(
        "export --site c",
        "waiting for site a and site b, out of c-1's reach. Going on without needs a majority",
    );
    let late = Api::at(&cluster, "a-1").expect(504, "export?timeout_ms=100", None);
    assert_eq!(late["absent"], json!(["c"]));
    for (words, cause) in [
        ("bom --without z", "no site z"),
        ("bom --without b,c", "no majority"),
        ("bom --without c --site c", "cannot answer without itself"),
    ] {
        assert!(failure_of(&mut command(&cluster, words)).contains(cause), "{words}");
    }
}

#[test]
fn papers_and_syncs_without_a_site_have_the_priority_order_of_the_rest_and_say_what_they_lack() {
    let (cluster, [mut a, mut b, c]) = after_a_cut();
    let file = run_incomplete(&cluster, "export --without c");
    assert_eq!(["A", "B", "C", "D"].map(|shape| x_in(&file, shape)), [100, 110, 0, 10]);
    for words in ["bom", "problems", "export --format svg", "export --format dxf", "export --format csv"] {
        assert!(
            run(&cluster, &format!("{words} --without c")).contains("without site c since 20"),
            "{words}"
        );
    }
    let values = Api::at(&cluster, "b-1").get("values?attr=B.x&without=c");
    assert_eq!((&values["values"]["B.x"], &values["without"]), (&json!(110), &json!(["c"])));
    for copy in [&mut a, &mut b] {
        assert_eq!(copy.ask(json!({"op": "sync", "without": ["c"]}), "synced")["without"], json!(["c"]));
        assert_eq!(["A.x", "B.x", "D.x"].map(|it| copy.get(it)), [100, 110, 10]);
    }
    a.ask(json!({"op": "sync", "timeout_ms": 100}), "timeout");
    run(&cluster, "freeze f --where id=\"G\" --without c");
    assert!(run(&cluster, "backup create part.loftbackup --without c").contains("made without site c"));
    let restored = Cluster::start(&[
        "--sites",
        "1",
        "--servers",
        "1",
        "--restore",
        beside(&cluster, "part.loftbackup").to_str().unwrap(),
    ]);
    assert_eq!(restored.copy("a").get("B.x"), 110);

    cluster.cut(&[]);
    let mut copies = [a, b, c];
    assert_converged(&mut copies);
    assert_eq!(["B.x", "C.x", "D.x"].map(|it| copies[0].get(it)), [110, 500, 510]);
}

#[test]
fn a_draft_without_a_site_starts_from_the_priority_order_of_the_rest() {
    let (cluster, _copies) = after_a_cut();
    let api = Api::at(&cluster, "a-1");
    api.post("edits", &api.post("drafts?without=c", &json!({"op": "move", "shapes": ["B"], "dx": 1})));
    assert_eq!(api.get("values?attr=B.x&without=c")["values"]["B.x"], 111);
}

#[test]
fn a_freeze_without_a_site_holds_the_priority_order_of_the_rest() {
    let (cluster, mut copies) = after_a_cut();
    run(&cluster, "freeze f --where id=\"B\" --without c");
    assert_eq!(x_in(&run_incomplete(&cluster, "export --without c"), "B"), 110);
    cluster.cut(&[]);
    assert_converged(&mut copies);
    assert_eq!(copies[0].get("B.x"), 110);
}

#[test]
fn a_clients_edit_after_a_sync_without_a_site_starts_from_what_it_showed() {
    let (cluster, [mut a, mut b, c]) = after_a_cut();
    run(&cluster, "branch create trial");
    let mut on_branch = Copy::open_with(&cluster.path(), "a", &["--branch", "trial"]);
    for copy in [&mut a, &mut on_branch] {
        copy.ask(json!({"op": "sync", "without": ["c"]}), "synced");
    }
    on_branch.save(json!({"op": "move", "shapes": ["B"], "dx": 2}));
    assert_eq!(on_branch.get("B.x"), 112);
    assert_eq!(a.get("B.x"), 110);
    a.save(json!({"op": "move", "shapes": ["B"], "dx": 1}));
    assert_eq!(a.get("B.x"), 111, "it starts from another value than it showed");
    b.ask(json!({"op": "sync", "without": ["c"]}), "synced");
    assert_eq!(b.get("B.x"), 111);
    cluster.cut(&[]);
    let mut copies = [a, b, c];
    assert_converged(&mut copies);
    assert_eq!(["B.x", "D.x"].map(|it| copies[0].get(it)), [111, 510]);
    assert_eq!(on_branch.sync().get("B.x"), 112);
}

#[test]
fn a_clients_repeat_after_a_sync_without_a_site_copies_what_it_showed() {
    let (_cluster, [mut a, _b, _c]) = after_a_cut();
    a.ask(json!({"op": "sync", "without": ["c"]}), "synced");
    let made = a.ask(json!({"op": "repeat", "shapes": ["B"], "copies": 1, "dx": 2000}), "applied");
    assert_eq!(a.get(&format!("'{}'.x", made["copies"][0]["B"].as_str().unwrap())), 2110);
}

#[test]
fn a_take_back_during_a_cut_moves_all_that_the_activity_lists() {
    let (cluster, mut copies) = after_a_cut();
    let api = Api::at(&cluster, "a-1");
    let mut moves = Vec::new();
    eventually("the move is listed", || {
        moves = api.get("activity?shape=A")["changes"].as_array().unwrap().clone();
        moves[0]["created"] == 0 && moves[0]["moved"] == 2
    });
    let change = moves[0]["change"].as_str().unwrap();
    // A tab has no corrections yet, and makes the edit only if it shows the values that come with it.
    let route = format!("activity/{change}/take-back?for_editor=true&yes=true");
    let plan: Value = serde_json::from_str(&api.as_the_editor(&route, Some(String::new())).1).unwrap();
    let (_, found): (Value, Vec<(String, loft_layout::Value)>) =
        serde_json::from_str(plan["request"].as_str().unwrap()).unwrap();
    assert!(found.contains(&("B.x".into(), loft_layout::Value::Number(10_000))), "{plan}");
    run(&cluster, &format!("take-back {change} --no-sync --yes --site a"));
    cluster.cut(&[]);
    assert_converged(&mut copies);
    assert_eq!(["A.x", "B.x"].map(|it| copies[0].get(it)), [0, 10]);
}

#[test]
fn a_clients_freeze_after_a_sync_without_a_site_holds_what_it_showed() {
    let (cluster, mut copies) = after_a_cut();
    copies[0].ask(json!({"op": "sync", "without": ["c"]}), "synced");
    copies[0].save(json!({"op": "freeze", "freeze": "f", "note": "cut", "where": "x=110"}));
    assert_eq!(copies[0].get("B.x"), 110);
    cluster.cut(&[]);
    assert_converged(&mut copies);
    let refusal = copies[2].ask(json!({"op": "delete", "shape": "B"}), "refused");
    assert_eq!((&refusal["reason"], copies[2].get("B.x")), (&json!("frozen"), json!(110)));
}

#[test]
fn a_release_without_a_site_reaches_it_unchanged_and_its_maker_hears_what_the_return_changed() {
    let (mut cluster, [mut a, _b, _c]) = after_a_cut();
    let release = json_of(&cluster, "release create r1 --without c");
    assert_eq!((&release["without"], &release["sites"]), (&json!(["c"]), &json!(["a", "b"])));
    let file = run_incomplete(&cluster, "release export r1");
    assert_eq!(["B", "C", "D", "E"].map(|shape| x_in(&file, shape)), [110, 0, 10, 0]);
    assert!(run(&cluster, "bom --release r1").contains("without site c since 20"));
    fs::write(beside(&cluster, "r1.jsonl"), &file).unwrap();
    run(&cluster, "release export r1 -o r1.svg");
    assert!(fs::read_to_string(beside(&cluster, "r1.svg")).unwrap().contains("[without site c since 20"));
    let digest = release["digest"].as_str().unwrap();
    output_of(offline(&cluster, &format!("release verify r1.svg --layout r1.jsonl --digest {digest}")));
    a.save(set("F.x", 7));

    cluster.cut(&[]);
    let entry = || {
        let entries = json_of(&cluster, "inbox")["entries"].as_array().unwrap().clone();
        entries.into_iter().find(|it| it["kind"] == "release")
    };
    eventually("its maker is told", || entry().is_some());
    let told = entry().unwrap();
    assert_eq!(
        [&told["shapes"], &told["added"], &told["sure"]],
        [&json!(["C", "D", "E"]), &json!(1), &json!(true)]
    );
    let api = Api::at(&cluster, "c-1");
    eventually("the editor is told at c", || api.get("returns")["entries"] == json!([told]));
    run(&cluster, "inbox --dismiss release-r1");
    assert_eq!(entry(), None);
    assert_eq!(json_of(&cluster, "release list")["releases"], json!([release]));

    let stored = cluster.folder("c-1").join(format!("release.{}", release["state"].as_str().unwrap()));
    eventually("c has the release", || stored.exists());
    ["a-1", "b-1"].into_iter().for_each(|name| cluster.kill(name));
    assert_eq!(run_incomplete(&cluster, "release export r1 --site c"), file);
}

#[test]
fn a_release_without_a_dead_site_of_six_names_the_unseen_work() {
    let mut cluster = Cluster::start(&["--sites", "6", "--servers", "1", "--allow-faults"]);
    let mut copy = cluster.copy("f");
    ["A", "B", "C"].into_iter().for_each(|shape| copy.save_box(shape, 0));
    copy.save(json!({"op": "define", "constraint": "bc", "eq": "C.x = B.x + 10"}));
    copy.sync();
    cut_off(&cluster, "f", &["a", "b", "c", "d", "e"]);
    eventually("f is away", || cluster.status_of("a-1")["server"]["absent"] == json!(["f"]));
    copy.save(set("A.x", 1));
    cluster.kill("f-1");
    let id = copy.edit(set("B.x", 2));
    assert_eq!(copy.saved_event(&id)["unseen"], true);

    let release = json_of(&cluster, "release create r1 --without f");
    assert_eq!(release["unseen"], json!([{"user": "admin", "edits": 1, "shapes": ["B"], "more": 0}]));
    assert!(run(&cluster, "bom --release r1").contains("leaves out unseen work: 1 edit by admin (B)"));
    assert_eq!(run(&cluster, "release show r1 A.x B.x").trim(), r#"{"A.x":0,"B.x":0}"#);

    cluster.cut(&[]);
    cluster.restart("f-1");
    let outcome = || json_of(&cluster, "release list")["returns"][0]["outcome"].clone();
    eventually("the return is worked out", || !outcome().is_null());
    assert_eq!(outcome()["shapes"], json!(["A", "B", "C"]), "the unseen edit has pulled C along");
}

#[test]
fn a_restored_cluster_says_that_the_site_which_a_release_lacks_will_not_return() {
    let (cluster, _copies) = after_a_cut();
    run(&cluster, "release create r1 --without c");
    run(&cluster, "backup create b --without c");
    let backup = beside(&cluster, "b");
    let restored = Cluster::start(&["--servers", "1", "--restore", backup.to_str().unwrap()]);
    let outcome = || json_of(&restored, "release list")["returns"][0]["outcome"].clone();
    eventually("it has an outcome", || !outcome().is_null());
    assert_eq!((&outcome()["gone"], &outcome()["sure"]), (&json!(["c"]), &json!(false)));
}

#[test]
fn unseen_work_that_is_in_files_is_named_by_a_release_and_shows_once_the_site_is_back() {
    let mut cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    let (mut a, mut copy) = (copy_at(&cluster, "a"), cluster.copy("c"));
    ["A", "B", "C", "D", "E"].into_iter().for_each(|shape| copy.save_box(shape, 0));
    copy.sync();
    a.sync();
    cut_off(&cluster, "c", &["a", "b"]);
    eventually("c is away", || cluster.status_of("a-1")["server"]["absent"] == json!(["c"]));
    copy.save(set("A.x", 1));
    cluster.kill("c-1");
    let noise = || String::from_iter((0..300).map(|_| format!("{:032x}", rand::random::<u128>())));
    let steps = (1..=300).map(|step| json!({"op": "set", "values": {"B.x": step, "B.note": noise()}}));
    let ids = Vec::from_iter(steps.map(|step| copy.edit(step)));
    ids.iter().for_each(|id| copy.wait_until_saved(id));
    drop(copy);

    // The verdict on so large an edit is followed by a checkpoint.
    let notes = (0..900).map(
        |it| json!({"op": "set", "values": {format!("{}.note{it}", ["A", "C", "D", "E"][it % 4]): noise()}}),
    );
    a.save(
        json!({"op": "batch", "edits": Vec::from_iter(notes.chain([json!({"op": "define", "constraint": "ca", "eq": "C.x = A.x"})]))}),
    );
    let has_files = |cluster: &Cluster, server| {
        let mut files = fs::read_dir(cluster.folder(server)).unwrap().flatten();
        files.any(|file| file.file_name().to_string_lossy().starts_with("blob.unseen-"))
    };
    eventually("they are filed", || has_files(&cluster, "a-1") && has_files(&cluster, "b-1"));
    let release = json_of(&cluster, "release create r1 --without c");
    assert_eq!(release["unseen"], json!([{"user": "admin", "edits": 300, "shapes": ["B"], "more": 0}]));

    cluster.cut(&[]);
    cluster.restart("c-1");
    eventually("c is back", || cluster.status_of("a-1")["server"]["absent"] == json!([]));
    assert_eq!(a.sync().get("B.x"), 300);
    eventually("the files have gone", || ["a-1", "b-1", "c-1"].iter().all(|it| !has_files(&cluster, it)));
}
