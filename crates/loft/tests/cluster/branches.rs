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
