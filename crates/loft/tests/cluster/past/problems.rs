//! Checks and the problem list, through the client, the API, the commands and releases.

use std::fs;

use serde_json::{Value, json};

use super::{beside, command, json_of, offline, output_of, run};
use crate::harness::{Api, Cluster, failure_of};

const LAYOUT: &str = r#"{"shape":"A","kind":"box","w":100,"h":50}
{"check":"k1","rule":"B.x >= A.right + 600"}
{"shape":"B","kind":"box","x":680,"w":100,"h":50}
{"check":"level","rule":"B.y = A.y"}
"#;

fn imported(options: &[&str]) -> Cluster {
    let cluster = Cluster::start(options);
    fs::write(beside(&cluster, "layout.jsonl"), LAYOUT).unwrap();
    assert!(run(&cluster, "import layout.jsonl").contains("added 2 checks"));
    cluster
}

/// What `loft problems` prints when there are some.
fn listed(cluster: &Cluster, options: &str) -> String {
    let output = command(cluster, format!("problems {options}").trim()).output().unwrap();
    assert_eq!((output.status.code(), &output.stderr[..]), (Some(1), &[][..]));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn every_way_of_asking_gives_one_list_and_a_check_goes_with_its_shape() {
    let cluster = imported(&["--servers", "1", "--relays", "1"]);
    let (mut here, mut there) = (cluster.copy("a"), cluster.copy("c"));
    here.sync().save(json!({"op": "set", "values": {"A.h": -5}}));
    let expected = json!([
        {"check": "k1", "by": 20, "name": "check:k1", "kind": "check", "shapes": ["B", "A"],
         "message": "B.x >= A.right + 600 is out by 20 mm"},
        {"attr": "A.h", "by": 5, "name": "negative:A.h", "kind": "negative", "shapes": ["A"],
         "message": "A.h is -5 mm, below zero"},
    ]);
    assert_eq!(there.sync().ask(json!({"op": "problems"}), "problems")["problems"], expected);
    let api = Api::at(&cluster, "b-r1");
    let first = json!({"event": "problems", "problems": [expected[0]], "count": 2});
    assert_eq!(api.get("problems?sync=true&limit=1"), first);
    assert_eq!(serde_json::from_str::<Value>(&listed(&cluster, "--json")).unwrap()["problems"], expected);
    assert!(listed(&cluster, "").contains("is out by 20 mm"));
    assert_eq!(api.get("checks/level"), json!({"check": "level", "rule": "B.y = A.y", "holds": true}));
    assert_eq!(api.get("checks?shape=A&limit=1")["checks"][0]["holds"], false);

    let refusal = here.ask(json!({"op": "define", "constraint": "c", "eq": "abs(A.w) <= 90"}), "refused");
    assert_eq!(refusal["rule"], "abs(A.w) <= 90");
    api.edit(json!({"op": "remove", "check": "level"}));
    let history = run(&cluster, "history A --sync");
    assert!(
        history.contains("removed the check level") && history.contains("added the check k1"),
        "{history}"
    );

    there.ask(json!({"op": "offline"}), "offline");
    there.edit(json!({"op": "check", "check": "unseen", "rule": "B.w = A.w + 1"}));
    here.save(json!({"op": "delete", "shape": "A"}));
    there.ask(json!({"op": "online"}), "online");
    assert_eq!(there.sync().ask(json!({"op": "problems"}), "problems")["problems"], json!([]));
    assert_eq!(api.get("checks?sync=true")["checks"], json!([]));
    assert_eq!(run(&cluster, "problems").trim(), "no problems");
}

#[test]
fn a_release_needs_each_problem_accepted_and_records_them() {
    let cluster = imported(&["--servers", "1"]);
    cluster.copy("c").sync().save(json!({"op": "set", "values": {"A.h": -5}}));
    let refusal = failure_of(&mut command(&cluster, "release create r1 --accept k1"));
    assert!(refusal.contains("negative:A.h (A.h is -5 mm") && !refusal.contains("k1"), "{refusal}");
    let api = Api::at(&cluster, "b-1");
    let refusal = api.expect(409, "releases", Some(&json!({"name": "r1", "accept": ["negative:A.h"]})));
    assert_eq!(
        json!([refusal["reason"], refusal["count"], refusal["problems"][0]["by"]]),
        json!(["problems", 1, 20])
    );
    assert_eq!(json_of(&cluster, "release list")["releases"], json!([]));

    let problems = listed(&cluster, "--json");
    fs::write(beside(&cluster, "list.json"), &problems).unwrap();
    let release = json_of(&cluster, "release create r1 --accept-listed list.json --accept check:mended");
    assert_eq!(json!([release["checks"], release["problems"]]), json!([2, 2]));
    assert_eq!(
        api.get("releases/r1")["accepted"][1],
        json!({"name": "negative:A.h", "message": "A.h is -5 mm, below zero"})
    );
    assert!(
        run(&cluster, "release show r1").contains("accepted check:k1 (B.x >= A.right + 600 is out by 20 mm)")
    );

    api.edit(json!({"op": "set", "values": {"A.h": 5, "B.x": 700}}));
    assert_eq!(json_of(&cluster, "release create r2")["accepted"], json!([]));
    assert_eq!(listed(&cluster, "--release r1 --json"), problems);
    api.edit(json!({"op": "remove", "check": "level"}));
    assert!(run(&cluster, "release compare r2 --site b").contains("B.y = A.y"));
    run(&cluster, "release export r1 -o r1.jsonl");
    output_of(offline(
        &cluster,
        &format!("release verify r1.jsonl --digest {}", release["digest"].as_str().unwrap()),
    ));
    assert!(failure_of(&mut offline(&cluster, "check r1.jsonl")).contains("k1: it is out by 20 mm"));
}

#[test]
fn relations_come_from_a_file_the_client_and_the_api_and_are_listed_as_typed_when_they_break() {
    let cluster = Cluster::start(&["--servers", "1"]);
    let shapes = ["A", "B", "C", "D", "F"].into_iter().zip([0, 1000, 0, 0, -900]);
    let shapes = shapes.map(|(shape, x)| json!({"shape": shape, "kind": "box", "x": x, "w": 100, "h": 50}));
    let pitch = json!({"constraint": "p3", "eq": "C.x - B.x = B.x - A.x", "restate": true});
    let bound = json!({"constraint": "clear", "eq": "A.x >= F.right + 600"});
    let lines = String::from_iter(shapes.chain([pitch, bound]).map(|it| format!("{it}\n")));
    fs::write(beside(&cluster, "layout.jsonl"), lines).unwrap();
    run(&cluster, "import layout.jsonl");

    let (mut copy, api) = (cluster.copy("a"), Api::at(&cluster, "c-1"));
    api.get("problems?sync=true");
    api.edit(json!({"op": "define", "constraint": "p4", "eq": "D.x - C.x = C.x - B.x", "restate": true}));
    api.edit(json!({"op": "set", "values": {"A.x": -5000}}));
    copy.sync().save(json!({"op": "define", "constraint": "y", "eq": "B.y = A.y"}));
    copy.save(json!({"op": "define", "constraint": "ring", "eq": "A.y = B.y", "restate": true}));
    copy.save(json!({"op": "set", "values": {"D.x": 5800}}));
    let values = copy.ask(json!({"op": "get", "attrs": ["A.x", "B.x", "D.x"]}), "values");
    assert_eq!(values["values"], json!({"A.x": -200, "B.x": 1800, "D.x": 5800}));

    copy.save(json!({"op": "remove", "constraint": "y"}));
    copy.save(json!({"op": "set", "values": {"A.y": 20}}));
    let problems = api.get("problems?sync=true");
    assert_eq!(problems["problems"][0]["message"], "A.y = B.y is out by 20 mm");
    api.edit(json!({"op": "remove", "constraint": "ring"}));
    assert_eq!(copy.sync().ask(json!({"op": "problems"}), "problems")["problems"], json!([]));
}
