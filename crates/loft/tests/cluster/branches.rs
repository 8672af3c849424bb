//! Branches, by the command line, clients and the API.

use std::path::Path;

use serde_json::{Value, json};

use crate::access::{add, run};
use crate::harness::{Api, Cluster, Copy, eventually, failure_of, loft};

fn branch(file: &Path, args: &[&str]) -> Value {
    serde_json::from_str(&run(file, &[&["branch"], args, &["--json"]].concat())).unwrap()
}

fn refusal(file: &Path, args: &[&str]) -> String {
    failure_of(loft().args(args).arg("--cluster").arg(file))
}

#[test]
fn only_an_administrator_has_steps_of_any_size_read() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let ann = add(&cluster, "ann", "editor").0;
    branch(&ann, &["create", "aft"]);
    Copy::open_with(&ann, "a", &["--branch", "aft"]).save_box("N", 7);
    for verb in ["compare", "publish"] {
        assert!(refusal(&ann, &["branch", verb, "aft", "--unlimited"]).contains("administrator"));
        branch(&cluster.path(), &[verb, "aft", "--unlimited"]);
    }
    assert_eq!(cluster.copy("a").sync().get("N.x"), 7);
}

#[test]
fn an_edit_on_a_branch_says_what_is_held() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let mut live = cluster.copy("a");
    ["A", "B", "C"].into_iter().for_each(|shape| live.save_box(shape, 0));
    live.save(json!({"op": "define", "constraint": "lock", "eq": "A.x := 0"}));
    live.save(json!({"op": "define", "constraint": "clear", "eq": "C.x >= B.x + 100"}));
    branch(&cluster.path(), &["create", "aft"]);
    let (mut mine, api) =
        (Copy::open_with(&cluster.path(), "a", &["--branch", "aft"]), Api::at(&cluster, "a-1"));
    for (edit, held) in [
        (json!({"op": "move", "shapes": ["A"], "dx": 5, "dy": 5}), "A.x"),
        (json!({"op": "set", "values": {"C.x": 3}}), "C.x"),
    ] {
        assert_eq!(api.post("drafts?branch=aft", &edit)["held"], json!([held]));
        assert_eq!(mine.sync().ask(edit, "applied")["held"], json!([held]));
    }
}

#[test]
fn a_branch_follows_the_live_layout_and_is_published_after_a_question() {
    let cluster = Cluster::start(&["--sites", "2", "--servers", "1"]);
    let [ann, eve] = [("ann", "editor"), ("eve", "viewer")].map(|(name, role)| add(&cluster, name, role).0);
    let mut live = cluster.copy("b");
    ["A", "B"].into_iter().for_each(|shape| live.save_box(shape, 0));
    live.save(json!({"op": "check", "check": "k", "rule": "A.x <= 5"}));
    assert!(refusal(&ann, &["branch", "create", "a/b"]).contains("no slash"));
    assert!(refusal(&ann, &["branch", "compare", "aft"]).contains("there is no branch aft"));
    branch(&ann, &["create", "aft", "--note", "for the pump"]);
    assert!(refusal(&ann, &["branch", "create", "aft"]).contains("already"));

    let mut mine = Copy::open_with(&ann, "a", &["--branch", "aft"]);
    mine.save(json!({"op": "move", "shapes": ["A"], "dx": 10}));
    live.save(json!({"op": "set", "values": {"A.x": 1, "B.x": 2}}));
    assert_eq!([mine.sync().get("A.x"), mine.get("B.x"), live.sync().get("A.x")], [10, 2, 1]);
    let api = Api::at(&cluster, "b-1");
    api.post("edits", &api.post("drafts?branch=aft", &json!({"op": "create", "shape": "N", "kind": "box"})));
    assert_eq!(api.get("values?attr=A.x&attr=N.x&branch=aft")["values"], json!({"A.x": 10, "N.x": 0}));

    let listed = &branch(&eve, &["list"])["branches"][0];
    assert_eq!([&listed["name"], &listed["owner"], &listed["note"]], ["aft", "ann", "for the pump"]);
    let compared = branch(&eve, &["compare", "aft"]);
    assert_eq!([&compared["questions"][0]["kind"], &compared["problems"][0]["check"]], ["changed", "k"]);
    let mut viewer = Copy::open_with(&eve, "a", &["--branch", "aft"]);
    assert_eq!(viewer.ask(json!({"op": "delete", "shape": "A"}), "refused")["reason"], "read_only");
    assert_eq!(viewer.get("A.x"), 10);
    refusal(&eve, &["branch", "publish", "aft", "--yes"]);
    assert!(
        refusal(&add(&cluster, "ben", "editor").0, &["branch", "discard", "aft"])
            .contains("has work by admin, ann")
    );
    assert!(refusal(&ann, &["branch", "discard", "aft", "--abandoned"]).contains("has work by admin"));
    assert!(refusal(&ann, &["branch", "publish", "aft"]).contains("--yes"));
    api.expect(409, "branches/aft/publish?yes=true&version=0", Some(&json!({})));
    assert_eq!(live.sync().get("A.x"), 1);

    branch(&ann, &["publish", "aft", "--yes"]);
    assert_eq!([live.sync().get("A.x"), live.get("N.x")], [10, 0]);
    let late = mine.sync().ask(json!({"op": "delete", "shape": "A"}), "refused");
    assert_eq!(late["message"], "the branch aft has been published");
    let activity: Value = serde_json::from_str(&run(&ann, &["activity", "--json", "--user", "ann"])).unwrap();
    let [change] = &activity["changes"].as_array().unwrap()[..] else { panic!("{activity}") };
    run(&ann, &["take-back", change["change"].as_str().unwrap()]);
    assert_eq!(branch(&ann, &["publish", "aft", "--yes"])["outcome"], "repeated");
    assert_eq!([live.sync().get("A.x"), live.get("N.x")], [json!(1), Value::Null]);

    branch(&ann, &["create", "aft"]);
    branch(&ann, &["discard", "aft"]);
    assert_eq!(branch(&ann, &["list"])["branches"], json!([]));
    assert!(refusal(&ann, &["branch", "publish", "aft"]).contains("discarded"));
}

#[test]
fn a_branch_that_three_sites_publish_at_once_is_published_once() {
    let cluster = Cluster::start(&["--servers", "1", "--wan-ms", "100"]);
    let (file, mut live) = (cluster.path(), cluster.copy("a"));
    let apis = ["a-1", "b-1", "c-1"].map(|node| Api::at(&cluster, node));
    for shapes in [&["M"][..], &["M", "N"]] {
        branch(&file, &["create", "b", "--site", "c"]);
        Copy::open_with(&file, "c", &["--branch", "b"]).save_box(shapes[shapes.len() - 1], 5);
        apis.iter().for_each(|api| _ = api.get("branches?sync=true"));
        let answers = std::thread::scope(|scope| {
            let tries = apis.each_ref().map(|api| scope.spawn(|| api.post("branches/b/publish", &json!({}))));
            tries.map(|it| it.join().unwrap())
        });
        assert!(answers.iter().all(|it| it["published"] == true));
        let edits =
            std::collections::BTreeSet::from_iter(answers.iter().filter_map(|it| it["edit"].as_str()));
        assert_eq!(edits.len(), 1);
        assert_eq!(
            live.sync().ask(json!({"op": "find", "where": "x = 5"}), "found")["shapes"],
            json!(shapes)
        );
    }
}

#[test]
fn a_site_that_is_cut_off_works_on_a_branch_and_does_not_publish_it_a_second_time() {
    let cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    let (file, [far, near]) = (cluster.path(), ["a-1", "c-1"].map(|node| Api::at(&cluster, node)));
    branch(&file, &["create", "b", "--site", "c"]);
    let mut mine = Copy::open_with(&file, "c", &["--branch", "b"]);
    mine.save_box("M", 5);
    far.get("branches?sync=true");
    cluster.cut(&[("a", "c"), ("c", "a"), ("b", "c"), ("c", "b")]);
    eventually("the cut holds", || near.text("branches?sync=true&timeout_ms=2000", None).0 == 504);
    near.expect(504, "branches/b/publish?timeout_ms=500", Some(&json!({})));
    far.post("branches/b/publish?timeout_ms=60000", &json!({}));
    let late = json!({"op": "set", "values": {"M.y": 6}});
    near.post("edits", &near.post("drafts?branch=b", &late));

    cluster.cut(&[]);
    assert_eq!(far.get("branches?sync=true&timeout_ms=60000")["branches"][0]["steps"], 1);
    branch(&file, &["publish", "b"]);
    assert_eq!(mine.sync().ask(json!({"op": "find", "where": "x = 5"}), "found")["shapes"], json!(["M"]));
    assert_eq!(far.get("values?attr=M.y&sync=true")["values"]["M.y"], 6);
}

/// A cluster with a box V and a branch `aft`.
fn with_branch() -> (Cluster, Copy) {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let mut live = cluster.copy("a");
    live.save_box("V", 0);
    branch(&cluster.path(), &["create", "aft"]);
    (cluster, live)
}

fn on_aft(cluster: &Cluster) -> Copy {
    Copy::open_with(&cluster.path(), "a", &["--branch", "aft"])
}

#[test]
fn an_id_that_goes_to_a_colleague_goes_on_meaning_ones_own_on_a_branch() {
    for is_live in [false, true] {
        let (cluster, live) = with_branch();
        let (mut ann, mut ben) = (if is_live { live } else { on_aft(&cluster) }, on_aft(&cluster));
        let make = |label: &str, most: u32| {
            let shape = json!({"op": "create", "shape": "N", "kind": "box", "label": label});
            json!({"op": "batch", "edits": [shape, {"op": "check", "check": "k", "rule": format!("V.x >= {most}")}]})
        };
        ben.sync().ask(json!({"op": "offline"}), "offline");
        ann.save(make("ann", 1));
        ann.sync();
        ben.ask(make("ben", 2), "applied");
        ben.ask(json!({"op": "online"}), "online");
        assert_eq!([ben.hear("renamed"), ben.hear("renamed")].map(|it| it["to"].clone()), ["N_2", "k_2"]);
        ben.save(
            json!({"op": "batch", "edits": [{"op": "delete", "shape": "N"}, {"op": "remove", "check": "k"}]}),
        );
        assert_eq!([ben.sync().get("N.label"), ben.get("N_2.label")], [json!("ann"), Value::Null]);
        assert_eq!(ben.ask(json!({"op": "problems"}), "problems")["problems"][0]["check"], "k");
    }
}

#[test]
fn the_loser_of_two_writes_on_a_branch_is_told_and_can_restore_it() {
    let (cluster, _) = with_branch();
    let (mut ann, api) = (on_aft(&cluster), Api::at(&cluster, "a-1"));
    ann.sync().ask(json!({"op": "offline"}), "offline");
    (1..=3).for_each(|x| _ = ann.ask(json!({"op": "set", "values": {"V.x": x}}), "applied"));
    api.post("edits", &api.post("drafts?branch=aft&sync=true", &json!({"op": "set", "values": {"V.x": 9}})));
    ann.ask(json!({"op": "online"}), "online");
    let loss = ann.hear("overridden");
    assert_eq!([&loss["lost"]["V.x"], &ann.get("V.x")], [3, 9]);
    ann.save(loss["restore"].clone());
    assert_eq!(ann.get("V.x"), 3);
}

#[test]
fn work_that_was_lost_in_the_live_layout_is_not_restored_on_a_branch() {
    let (cluster, mut ben) = with_branch();
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path().to_str().unwrap();
    let mut ann = Copy::open_with(&cluster.path(), "a", &["--dir", dir]);
    ann.sync().ask(json!({"op": "offline"}), "offline");
    ann.ask(json!({"op": "set", "values": {"V.x": 1}}), "applied");
    ben.save(json!({"op": "delete", "shape": "V"}));
    ann.ask(json!({"op": "online"}), "online");
    let entries = ann.hear("overridden")["entries"].clone();
    drop(ann);
    let mut ann = Copy::open_with(&cluster.path(), "a", &["--dir", dir, "--branch", "aft"]);
    assert_eq!(
        ann.sync().ask(json!({"op": "restore", "entries": entries}), "refused")["reason"],
        "forbidden"
    );
    assert_eq!(ann.sync().ask(json!({"op": "inbox"}), "inbox")["entries"][0]["entries"], entries);
}

#[test]
fn a_publication_that_another_has_forestalled_does_not_claim_steps_which_that_lacked() {
    let cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    let (file, [far, near]) = (cluster.path(), ["a-1", "c-1"].map(|node| Api::at(&cluster, node)));
    branch(&file, &["create", "b", "--site", "c"]);
    Copy::open_with(&file, "c", &["--branch", "b"]).save_box("M", 5);
    far.get("branches?sync=true");
    cluster.cut(&[("a", "c"), ("c", "a"), ("b", "c"), ("c", "b")]);
    eventually("the cut holds", || near.text("branches?sync=true&timeout_ms=2000", None).0 == 504);
    near.post("edits", &near.post("drafts?branch=b", &json!({"op": "set", "values": {"M.y": 6}})));
    let publish = |api: &Api| api.post("branches/b/publish?timeout_ms=60000", &json!({}));
    std::thread::scope(|scope| {
        let later = scope.spawn(|| publish(&near));
        assert_eq!(publish(&far)["steps"], 1);
        cluster.cut(&[]);
        assert_eq!(later.join().unwrap()["published"], true);
    });
    assert_eq!(far.get("values?attr=M.y&sync=true")["values"]["M.y"], 6);
    far.expect(409, "branches/b/publish?version=0", Some(&json!({})));
}

#[test]
fn consent_outlasts_unrelated_work_and_no_change_of_the_result() {
    let (cluster, mut live) = with_branch();
    let file = cluster.path();
    on_aft(&cluster).save(json!({"op": "set", "values": {"V.x": 9}}));
    let consent = || format!("--yes={}", branch(&file, &["compare", "aft"])["result"].as_str().unwrap());
    let seen = consent();
    live.save(json!({"op": "check", "check": "k", "rule": "V.x <= 5"}));
    assert!(refusal(&file, &["branch", "publish", "aft", &seen]).contains("look again"));
    let seen = consent();
    live.save_box("W", 1);
    assert_eq!(branch(&file, &["publish", "aft", &seen])["published"], true);
}

#[test]
fn a_script_hears_once_of_an_id_that_came_back_between_its_runs() {
    let ((cluster, mut ann), dir) = (with_branch(), tempfile::tempdir().unwrap());
    let options = ["--dir", dir.path().to_str().unwrap(), "--branch", "aft"];
    let run = |options| Copy::open_with(&cluster.path(), "a", options);
    let assert_quiet = |mut ben: Copy| {
        assert!(!ben.sync().has_heard(|it| it["event"] == "renamed"));
        ben.end();
    };
    let mut ben = run(&options[..]);
    ben.save_box("N", 1);
    ann.save_box("N", 2);
    assert_eq!(ben.sync().hear("renamed")["to"], "N_2");
    ben.end();
    assert_quiet(run(&options));
    assert_quiet(run(&options[..2]));
    ann.save(json!({"op": "delete", "shape": "N"}));
    let mut ben = run(&options);
    assert!(ben.sync().has_heard(|it| it["event"] == "renamed" && it["shape"] == "N_2" && it["to"] == "N"));
    ben.end();
    assert_quiet(run(&options));
}

#[test]
fn a_script_hears_that_its_shape_has_its_id_back() {
    let (cluster, mut ann) = with_branch();
    let mut ben = on_aft(&cluster);
    ben.save_box("N", 1);
    ann.save_box("N", 2);
    assert_eq!(ben.sync().hear("renamed")["to"], "N_2");
    ann.save(json!({"op": "delete", "shape": "N"}));
    ann.save_box("N_2", 3);
    assert_eq!(ben.hear("renamed")["to"], "N");
    ben.save(json!({"op": "set", "values": {"N_2.x": 4}}));
    assert_eq!([ben.sync().get("N.x"), ben.get("N_2.x")], [4, 3]);
}

#[test]
fn work_that_misses_a_publication_is_in_the_inboxes_of_its_author_and_the_publisher() {
    let (cluster, _live) = with_branch();
    let [ann, bob, cy] = ["ann", "bob", "cy"].map(|name| add(&cluster, name, "editor").0);
    let mut laptop = Copy::open_with(&bob, "a", &["--branch", "aft"]);
    laptop.save(json!({"op": "set", "values": {"V.x": 5}}));
    laptop.sync().ask(json!({"op": "offline"}), "offline");
    laptop.edit(json!({"op": "set", "values": {"V.y": 6}}));
    branch(&ann, &["publish", "aft"]);
    laptop.ask(json!({"op": "online"}), "online");
    let entry = &laptop.sync().ask(json!({"op": "inbox"}), "inbox")["entries"][0];
    assert_eq!([&entry["kind"], &entry["branch"]], ["late", "aft"]);
    let are_told = || [&ann, &bob, &cy].map(|it| run(it, &["inbox"]).contains("aft after it was published"));
    assert_eq!(are_told(), [true, true, false]);
    branch(&bob, &["publish", "aft"]);
    assert_eq!(are_told(), [false; 3]);
}
