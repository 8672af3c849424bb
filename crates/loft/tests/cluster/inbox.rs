//! Inboxes, in the HTTP API and in `loft inbox`.

use std::path::PathBuf;

use loft_cluster::ClusterFile;
use serde_json::{Value, json};

use crate::access::{add, run};
use crate::harness::{Api, Cluster, failure_of, loft};

struct User {
    file: PathBuf,
    api: Api,
}

impl User {
    fn add(cluster: &Cluster, name: &str, role: &str, node: &str) -> Self {
        let (file, _) = add(cluster, name, role);
        Self { api: Api { file: ClusterFile::read(&file).unwrap(), ..Api::at(cluster, node) }, file }
    }

    fn entries(&self) -> Vec<Value> {
        let listed: Value = serde_json::from_str(&run(&self.file, &["inbox", "--json"])).unwrap();
        assert_eq!(Vec::from_iter(listed.as_object().unwrap().keys()), ["entries"]);
        listed["entries"].as_array().unwrap().clone()
    }

    fn failure(&self, args: &[&str]) -> String {
        failure_of(loft().args(args).arg("--cluster").arg(&self.file))
    }
}

/// Each makes an edit without having seen the other's. The second's is later, or is so at one server.
fn race(edits: [(&Api, Value); 2]) {
    let drafts = edits.each_ref().map(|(api, edit)| api.post("drafts?sync=true&timeout_ms=60000", edit));
    edits.iter().zip(drafts).for_each(|((api, _), draft)| _ = api.post("edits?timeout_ms=60000", &draft));
}

fn boxes(names: impl IntoIterator<Item = String>) -> Value {
    let create = |name| json!({"op": "create", "shape": name, "kind": "box", "w": 100, "h": 100});
    json!({"op": "batch", "edits": Vec::from_iter(names.into_iter().map(create))})
}

fn set(attribute: &str, value: u64) -> Value {
    json!({"op": "set", "values": {attribute: value}})
}

fn key(entry: &Value) -> &str {
    entry["entries"][0].as_str().unwrap()
}

fn only<const N: usize>(entries: &[Value], fields: [&str; N]) -> Value {
    entries.iter().map(|entry| Value::from_iter(fields.map(|field| entry[field].clone()))).collect()
}

#[test]
fn neither_of_two_equal_writes_is_lost_to_a_script_or_a_client_that_had_both() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let [ann, bob] = ["ann", "bob"].map(|name| User::add(&cluster, name, "editor", "a-1"));
    ann.api.edit(boxes(["V1".into()]));
    let all = |value| json!({"op": "set", "values": {"V1.x": value, "V1.y": value, "V1.w": value}});
    let hers = ann.api.post("drafts?sync=true&timeout_ms=60000", &all(10));
    bob.api.edit(all(10));
    let unaware = bob.api.post("drafts?sync=true&timeout_ms=60000", &set("V1.w", 20));
    ann.api.post("edits?timeout_ms=60000", &hers);
    assert_eq!(ann.entries().len(), 0);
    bob.api.post("edits?timeout_ms=60000", &unaware);
    bob.api.post("edits", &bob.api.post("drafts?sync=true&timeout_ms=60000", &set("V1.x", 20)));
    let mut client = cluster.copy("a");
    client.sync();
    client.save(set("V1.y", 20));
    client.sync();
    assert_eq!(only(&ann.entries(), ["lost"]), json!([[{"V1.w": 10}]]));
}

#[test]
fn two_people_read_one_entry_at_any_site_and_nobody_else_can_read_or_close_it() {
    let cluster = Cluster::start(&["--sites", "2", "--servers", "1"]);
    let [ann, bob] = ["ann", "bob"].map(|name| User::add(&cluster, name, "editor", "a-1"));
    let (eve, viewer) =
        (User::add(&cluster, "eve", "editor", "b-1"), User::add(&cluster, "vic", "viewer", "b-1"));
    ann.api.edit(boxes(["V1".into()]));
    race([(&ann.api, set("V1.x", 10)), (&bob.api, set("V1.x", 20))]);

    let (lost, won) = (ann.entries(), bob.entries());
    assert_eq!(only(&lost, ["kind", "shape", "lost"]), json!([["overridden", "V1", {"V1.x": 10}]]));
    assert_eq!(
        only(&won, ["kind", "lost", "entries"]),
        json!([["overwrote", {"V1.x": 10}, lost[0]["entries"]]])
    );
    let elsewhere = Api { file: ann.api.file.clone(), ..Api::at(&cluster, "b-1") };
    assert_eq!(elsewhere.get("inbox?sync=true&timeout_ms=60000"), json!({"entries": lost, "next": null}));
    assert!(run(&ann.file, &["inbox"]).contains("V1.x = 10"));

    assert_eq!([eve.entries(), viewer.entries()], [[], []] as [[Value; 0]; 2]);
    assert!(eve.failure(&["inbox", "--dismiss", key(&lost[0])]).contains("has no open entry"));
    assert!(viewer.failure(&["inbox", "--dismiss", key(&lost[0])]).contains("editor"));
    for closing in ["loser", "winner", "restored"] {
        eve.api.edit(json!({"op": "close", "entry": key(&lost[0]), "as": closing}));
    }
    assert_eq!([ann.entries(), bob.entries()], [lost.clone(), won]);
    for body in [json!({"entries": []}), json!({"entries": ["V1"]}), json!({"entry": key(&lost[0])})] {
        assert_eq!(ann.api.expect(400, "inbox/dismiss", Some(&body))["reason"], "malformed");
    }

    // A value that shows again is left out, and is not closed by that.
    eve.api.post("edits", &eve.api.post("drafts?sync=true&timeout_ms=60000", &set("V1.x", 10)));
    assert_eq!(ann.entries().len(), 0);
    eve.api.edit(set("V1.x", 30));
    run(&bob.file, &["inbox", "--dismiss-all"]);
    assert_eq!([ann.entries().len(), bob.entries().len()], [1, 0]);
}

#[test]
fn lost_work_and_rejections_come_through_a_backup_and_can_be_restored_there() {
    let one_server = ["--sites", "1", "--servers", "1"];
    let cluster = Cluster::start(&one_server);
    let api = Api::at(&cluster, "a-1");
    let (ann, bob) =
        (User::add(&cluster, "ann", "editor", "a-1"), User::add(&cluster, "bob", "editor", "a-1"));
    api.edit(boxes(["A", "B", "C"].map(String::from)));
    let define = |name, eq| json!({"op": "define", "constraint": name, "eq": eq});
    race([(&bob.api, json!({"op": "delete", "shape": "C"})), (&ann.api, set("C.x", 7))]);
    race([(&bob.api, define("first", "A.x = B.x")), (&ann.api, define("second", "A.x = B.x + 5"))]);
    race([(&ann.api, set("A.y", 1)), (&bob.api, set("A.y", 2))]);
    let expected =
        json!([["overridden", true, null], ["rejected", null, "second"], ["overridden", false, null]]);
    assert_eq!(only(&ann.entries(), ["kind", "deleted", "constraint"]), expected);
    let first = ann.api.get("inbox?limit=2");
    let rest = ann.api.get(&format!("inbox?from={}", first["next"].as_str().unwrap()));
    assert_eq!(
        [&first, &rest].map(|page| page["entries"].as_array().unwrap().clone()).concat(),
        ann.entries()
    );

    let (backup, before) = (cluster.dir().join("main.loftbackup"), ann.entries());
    run(&cluster.path(), &["backup", "create", backup.to_str().unwrap()]);
    let restored = Cluster::start(&[&one_server[..], &["--restore", backup.to_str().unwrap()]].concat());
    let file = restored.dir().join("ann.json");
    run(&restored.path(), &["token", "create", "ann", "--out", file.to_str().unwrap()]);
    let ann =
        User { api: Api { file: ClusterFile::read(&file).unwrap(), ..Api::at(&restored, "a-1") }, file };
    assert_eq!(ann.entries(), before);

    assert!(ann.failure(&["inbox", "--restore", key(&before[1])]).contains("none of it can be brought back"));
    ann.api.edit(json!({"op": "remove", "constraint": "first"}));
    run(&ann.file, &["inbox", "--restore", key(&before[0]), key(&before[1])]);
    assert_eq!(ann.api.get("values?attr=C.x&attr=C.w")["values"], json!({"C.x": 7, "C.w": 100}));
    assert_eq!(ann.api.get("constraints/second")["holds"], true);
    ann.api.edit(set("A.y", 3));
    assert_eq!(ann.entries().len(), 0);
}

/// Ann has labelled V, long after Bob deleted it.
fn late_for_a_dropped_shape() -> (Cluster, User) {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--disk-budget-mb", "32"]);
    let [ann, bob] = ["ann", "bob"].map(|name| User::add(&cluster, name, "editor", "a-1"));
    bob.api.edit(boxes(["V".into()]));
    [5, 6]
        .into_iter()
        .for_each(|x| _ = bob.api.edit(json!({"op": "set", "values": {"V.x": x, "V.part": "KW-1"}})));
    let late = ann.api.post("drafts?sync=true", &json!({"op": "set", "values": {"V.label": "Sea chest"}}));
    bob.api.edit(json!({"op": "delete", "shape": "V"}));
    for lot in 0..20 {
        let label = || String::from_iter((0..2_000).map(|_| rand::random_range('0'..='z')));
        let create =
            |n| json!({"op": "create", "shape": format!("S{lot}_{n}"), "kind": "box", "label": label()});
        let delete = |n| json!({"op": "delete", "shape": format!("S{lot}_{n}")});
        bob.api.edit(json!({"op": "batch", "edits": Vec::from_iter((0..100).map(create))}));
        bob.api.edit(json!({"op": "batch", "edits": Vec::from_iter((0..100).map(delete))}));
        bob.entries();
    }
    ann.api.post("edits?timeout_ms=60000", &late);
    (cluster, ann)
}

#[test]
#[should_panic(expected = "a copy reads only the record")]
fn a_copys_inbox_names_a_shape_that_the_record_has_dropped() {
    let (_cluster, ann) = late_for_a_dropped_shape();
    let inbox = crate::harness::Copy::open(&ann.file, "a").sync().ask(json!({"op": "inbox"}), "inbox");
    assert_eq!(inbox["entries"][0]["shape"].as_str().unwrap(), "V", "a copy reads only the record");
}

#[test]
fn late_work_brings_its_shape_back_from_the_history_once_the_record_has_dropped_that() {
    let (cluster, ann) = late_for_a_dropped_shape();
    let mut entries = Vec::new();
    crate::harness::eventually("the entry names its shape", || {
        entries = ann.entries();
        entries.first().is_some_and(|it| it["shape"] == "V")
    });
    assert_eq!(only(&entries, ["sure", "deleted"]), json!([[false, true]]), "only the history's is not sure");
    run(&ann.file, &["inbox", "--restore", key(&entries[0])]);
    let mut copy = cluster.copy("a");
    let values = ["V.label", "V.part", "V.x", "V.w"].map(|it| copy.sync().get(it));
    assert_eq!(json!(values), json!(["Sea chest", "KW-1", 6, 100]));
}
