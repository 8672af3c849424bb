//! `loft generate`, `load` and `report`.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{Cluster, PATIENCE, Process, eventually, failure_of, loft};

const SCRIPT: &str =
    "script --shapes 1000 --clients 9 --rate 300 --seconds 8 --laptops 1 --away 1 --joiners 1";

fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn generate(what: &str) -> String {
    output_of(loft().arg("generate").args(what.split(' ')))
}

fn ship(options: &[&str]) -> Cluster {
    let root = tempfile::tempdir().unwrap();
    let layout = root.path().join("ship.jsonl");
    fs::write(&layout, generate("layout --shapes 1000")).unwrap();
    Cluster::start_in(root, &[&["--import", layout.to_str().unwrap()], options].concat())
}

fn write_script(cluster: &Cluster, script: &str) -> PathBuf {
    let path = cluster.dir().join("script.jsonl");
    fs::write(&path, script).unwrap();
    path
}

fn load(cluster: &Cluster, script: &Path) -> Command {
    let mut command = loft();
    command
        .args(["load", "--cluster"])
        .arg(cluster.path())
        .arg("--script")
        .arg(script)
        .current_dir(cluster.dir());
    command
}

/// The report, and whether the run passed.
fn result_of(mut process: Process) -> (Value, bool) {
    let report = process.lines.recv_timeout(PATIENCE).expect("no report came");
    (serde_json::from_str(&report).unwrap(), process.wait())
}

fn assert_all_measured(report: &Value) {
    let count = |name: &str| report[name].as_u64().or(report[name]["n"].as_u64()).unwrap();
    assert_eq!(["clients", "edits", "digests", "join_ms"].map(count), [9, 2400, 1, 1], "{report}");
    assert_eq!(count("local_ms"), 2400 - count("refused"));
    assert_eq!(count("visible_ms") + count("late_ms"), count("local_ms"));
    assert!(count("late_ms") > 0 && count("verdict_ms") > 0, "{report}");
}

#[test]
fn a_run_is_measured_whole_and_its_history_and_export_agree_with_the_report() {
    let cluster = ship(&[]);
    let mut command = load(&cluster, &write_script(&cluster, &generate(SCRIPT)));
    let (report, passed) =
        result_of(Process::start(command.args(["--history", "history", "--export", "export"])));
    assert!(passed, "{report}");
    assert_all_measured(&report);
    output_of(loft().arg("check").arg(cluster.dir().join("export")));

    let history = fs::read_to_string(cluster.dir().join("history")).unwrap();
    let history: Vec<Value> = history.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let events = |name: &'static str| history.iter().filter(move |line| line["event"] == name);
    assert_eq!(events("edit").count() + events("refused").count(), 2400);
    assert_eq!((events("saved").count(), events("final").count()), (events("edit").count(), 9));
    for (copy, saved) in events("final").flat_map(|copy| events("saved").map(move |saved| (copy, saved))) {
        assert_eq!(copy["digest"], report["digest"]);
        assert!(copy["last_seqs"][saved["writer"].to_string()].as_u64() >= saved["seq"].as_u64());
    }
}

#[test]
fn parts_fed_by_pipes_merge_into_the_whole_run_and_leave_no_shape_behind() {
    let (cluster, script) = (ship(&["--wan-ms", "40"]), generate(SCRIPT));
    // What a run that died would have left.
    for (part, label) in [(0, "7 1 8 9"), (1, "7 8"), (2, "7 9")] {
        let shape = format!("loft_load_part_{part}");
        cluster.copy("a").save(json!({"op": "create", "shape": shape, "kind": "text", "label": label}));
    }
    let start = |part: usize| {
        let options = ["--part", &format!("{part}/3"), "--result", &format!("result{part}")];
        let mut process = Process::start(load(&cluster, Path::new("-")).args(options));
        process.child.stdin.take().unwrap().write_all(script.as_bytes()).unwrap();
        process
    };
    for (report, passed) in [2, 0, 1].map(start).map(result_of) {
        assert!(passed && report["clients"] == 3, "{report}");
    }

    let merged =
        output_of(loft().args(["report", "result1", "result0", "result2"]).current_dir(cluster.dir()));
    let merged: Value = serde_json::from_str(&merged).unwrap();
    assert_all_measured(&merged);
    assert_eq!(
        (&merged["merged"]["unmatched"], &merged["merged"]["clock_ms"]["unknown_pairs"]),
        (&json!(0), &json!(0))
    );
    assert!(!output_of(loft().args(["export", "--cluster"]).arg(cluster.path())).contains("loft_load_part"));
}

#[test]
fn parts_finish_though_one_had_not_heard_of_a_shape_that_an_earlier_run_left() {
    let cluster = Cluster::start(&["--sites", "2", "--servers", "1", "--allow-faults"]);
    let mut watcher = cluster.copy("b");
    cluster.cut(&[("a", "b"), ("b", "a")]);
    eventually("the link is cut", || cluster.log("b-1").contains("is cut"));
    let shape = "loft_load_part_1";
    cluster.copy("a").save(json!({"op": "create", "shape": shape, "kind": "text", "label": "7 8"}));
    let line = |client| format!("{}\n", json!({"at": 0, "client": client, "op": "online"}));
    let script = write_script(&cluster, &(line(0) + &line(1)));
    let parts = ["0/2", "1/2"].map(|part| Process::start(load(&cluster, &script).args(["--part", part])));
    eventually("the part has made its own", || watcher.get(&format!("{shape}.label")).is_string());
    cluster.cut(&[]);
    for (report, passed) in parts.map(result_of) {
        assert!(passed, "{report}");
    }
    assert!(!output_of(loft().args(["export", "--cluster"]).arg(cluster.path())).contains("loft_load_part"));
}

#[test]
fn edits_that_no_server_saves_fail_the_run() {
    let mut cluster = ship(&["--sites", "1", "--servers", "1"]);
    let mut process = Process::start(load(&cluster, Path::new("-")).args(["--timeout-seconds", "1"]));
    let mut input = process.child.stdin.take().unwrap();
    // More lines than are read ahead, so that it starts to play while the pipe is still open.
    writeln!(input, r#"{{"at":0,"client":0,"op":"create","shape":"Playing","kind":"box","x":1}}"#).unwrap();
    input.write_all("{\"at\":0,\"client\":0,\"op\":\"online\"}\n".repeat(100_000).as_bytes()).unwrap();
    let mut watcher = cluster.copy("a");
    eventually("the first edit arrives", || watcher.get("Playing.x") == 1);
    cluster.kill("a-1");
    writeln!(input, r#"{{"at":1,"client":0,"op":"set","values":{{"Playing.x":2}}}}"#).unwrap();
    drop(input);
    let (report, passed) = result_of(process);
    assert!(!passed && report["unsaved"].as_u64() >= Some(1) && report["unsynced"] == 1, "{report}");
}

#[test]
fn a_bad_script_is_refused_by_line_before_anything_is_played() {
    let cluster = ship(&["--sites", "1", "--servers", "1"]);
    let first = r#"{"at":5,"client":0,"op":"create","shape":"Played","kind":"box"}"#;
    for (second, cause) in [
        (r#"{"at":4,"client":0,"op":"online"}"#, "line 2: \"at\" goes back in time"),
        (r#"{"at":6,"client":0,"op":"join"}"#, "line 2: \"join\" is not client 0's first line"),
        (r#"{"at":6,"op":"online"}"#, "line 2: \"client\" is missing"),
        (r#"{"at":6,"#, "line 2: not valid JSON"),
    ] {
        let said = failure_of(&mut load(&cluster, &write_script(&cluster, &format!("{first}\n{second}\n"))));
        assert!(said.contains(cause), "{said}");
    }
    assert_eq!(cluster.copy("a").sync().get("Played.x"), Value::Null);
}
