//! `loft up`, its cluster file, and `loft load`.

use std::collections::HashSet;
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::harness::{Yard, json_lines, read, success};

const LAYOUT: &str = r#"{"shape":"A","kind":"box","w":100}
{"shape":"B","kind":"box","x":100}
{"constraint":"link","eq":"B.x = A.right"}
"#;

fn cluster_file(yard: &Yard) -> Value {
    serde_json::from_str(&read(&yard.cluster.file())).unwrap()
}

fn is_listening(node: &Value) -> bool {
    TcpStream::connect(node["address"].as_str().unwrap()).is_ok()
}

#[test]
fn up_runs_three_sites_of_three_processes_until_it_is_told_to_stop() {
    let yard = Yard::with(&[]);
    let file = cluster_file(&yard);
    let nodes = file["nodes"].as_array().unwrap();
    let distinct = |field: &str| nodes.iter().map(|node| &node[field]).collect::<HashSet<_>>().len();
    assert_eq!(["name", "site", "role", "pid", "dir", "command"].map(distinct), [9, 3, 1, 9, 9, 9]);
    assert_eq!(nodes[0]["role"], "server");
    assert!(file["url"].as_str().unwrap().starts_with("http://127.0.0.1:"));
    assert!(nodes.iter().all(is_listening));
    drop(yard);
    assert!(!nodes.iter().any(is_listening));
}

#[test]
fn a_second_run_reopens_the_data() {
    let dir = tempfile::tempdir().unwrap();
    let layout = dir.path().join("layout.jsonl");
    std::fs::write(&layout, LAYOUT).unwrap();
    let arguments = ["--sites", "2", "--servers", "3", "--import", layout.to_str().unwrap()];
    let yard = Yard::open(dir, &arguments);
    let mut user = yard.user(1);
    user.set(json!({"A.x": 5}));
    user.wait_until_saved();
    drop(user);

    let Yard { cluster, dir } = yard;
    drop(cluster);
    let yard = Yard::open(dir, &arguments);
    let mut user = yard.user(0);
    user.sync();
    user.sees(json!({"A.x": 5, "B.x": 105}));
    assert_eq!(json_lines(&user.export()).len(), 3);
}

#[test]
fn a_dead_node_stays_dead_until_its_command_is_run() {
    let yard = Yard::with(&["--sites", "1"]);
    let nodes = &yard.cluster.roster.nodes;
    let mut user = yard.user(0);
    yard.cluster.kill(&[&nodes[0]]).unwrap();
    user.boxes("A");
    user.sync();
    assert!(!is_listening(&cluster_file(&yard)["nodes"][0]));

    yard.cluster.restart(&nodes[0], None).unwrap();
    yard.cluster.kill(&[&nodes[1]]).unwrap();
    user.set(json!({"A.x": 1}));
    user.wait_until_saved();
}

#[test]
fn an_unknown_site_is_an_error_that_names_it() {
    let output = Yard::small().run(&["client", "--site", "atlantis"]);
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("atlantis"));
}

fn write_script(yard: &Yard, script: &[Value]) {
    yard.write("script.jsonl", &script.iter().map(|line| format!("{line}\n")).collect::<String>());
}

fn play(yard: &Yard, script: &[Value], arguments: &[&str]) -> (bool, Value) {
    write_script(yard, script);
    load(yard, arguments)
}

/// Runs `loft load`, and returns whether it passed and the last line that it printed.
fn load(yard: &Yard, arguments: &[&str]) -> (bool, Value) {
    let output = yard.run(&[&["load", "--script", "script.jsonl"], arguments].concat());
    let last_line = String::from_utf8_lossy(&output.stdout).lines().last().map(serde_json::from_str);
    (output.status.success(), last_line.unwrap_or_else(|| panic!("{output:?}")).unwrap())
}

#[test]
fn load_plays_a_script_and_reports_on_it() {
    let yard = Yard::spread();
    success(yard.import(LAYOUT));
    let script = [
        json!({"at": 0, "client": 0, "op": "set", "values": {"A.y": 1}}),
        json!({"at": 0, "client": 1, "op": "offline"}),
        json!({"at": 0, "client": 2, "op": "offline"}),
        json!({"at": 10, "client": 1, "op": "define", "constraint": "c1", "eq": "A.x := 7"}),
        json!({"at": 10, "client": 2, "op": "define", "constraint": "c2", "eq": "B.x := 107"}),
        json!({"at": 50, "client": 3, "op": "join"}),
        json!({"at": 50, "client": 3, "op": "set", "values": {"B.label": "joined"}}),
        json!({"at": 100, "client": 1, "op": "online"}),
        json!({"at": 100, "client": 2, "op": "online"}),
    ];
    let (passed, report) = play(&yard, &script, &["--history", "history.jsonl"]);
    assert!(passed, "{report}");
    let counts = ["clients", "edits", "refused", "unsaved", "rejected", "dropped", "digests", "violated"];
    assert_eq!(counts.map(|field| report[field].clone()), [4, 4, 0, 0, 1, 0, 1, 0], "{report}");
    for (name, n) in [("visible_ms", 2), ("local_ms", 4), ("ripple_ms", 0), ("late_ms", 2), ("join_ms", 1)] {
        assert_eq!(report[name]["n"], n, "{name} in {report}");
    }
    for name in ["visible_ms", "local_ms", "saved_ms", "ripple_ms", "verdict_ms", "late_ms", "join_ms"] {
        let figures = ["p50", "p99", "p999", "max"].map(|figure| report[name][figure].as_f64().unwrap());
        assert!(figures.is_sorted(), "{name} in {report}");
    }
    assert!(!json_lines(&read(&yard.dir.path().join("history.jsonl"))).is_empty());
    let mut user = yard.user(0);
    user.sync();
    user.sees(json!({"A.x": 7, "A.y": 1, "B.label": "joined"}));
}

#[test]
fn the_parts_of_a_script_share_its_clients() {
    let yard = Yard::small();
    let create = |client| json!({"at": 0, "client": client, "op": "create", "shape": format!("S{client}"), "kind": "box"});
    write_script(&yard, &[0, 1, 2, 3, 4].map(create));
    std::thread::scope(|scope| {
        for (part, clients) in [("0/2", 3), ("1/2", 2)] {
            let yard = &yard;
            scope.spawn(move || {
                let (passed, report) = load(yard, &["--part", part]);
                assert!(passed && report["clients"] == clients, "{report}");
            });
        }
    });
    assert_eq!(json_lines(&yard.export()).len(), 5);
}

#[test]
fn load_fails_on_refusals_and_on_violations() {
    let yard = Yard::small();
    success(yard.import(LAYOUT));
    let (passed, report) =
        play(&yard, &[json!({"at": 0, "client": 0, "op": "delete", "shape": "Nothing"})], &[]);
    assert!(!passed && report["refused"] == 1, "{report}");
    let divide = json!({"at": 0, "client": 0, "op": "define", "constraint": "c", "eq": "B.h := 1 / A.h"});
    let (passed, report) = play(&yard, &[divide], &[]);
    assert!(!passed && report["violated"] == 1, "{report}");
}
