//! `loft client`, `import` and `export`.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Output, Stdio};
use std::thread::sleep;
use std::time::Duration;

use loft_cluster::{ClusterFile, Node};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, Copy, assert_converged, eventually, failure_of, loft, signal};

const ONE_SERVER: [&str; 4] = ["--sites", "1", "--servers", "1"];

/// Runs a command of the cluster to the end of some input.
fn run(cluster: &Cluster, arguments: &[&str], input: &[u8]) -> Output {
    let mut command = loft();
    command.args(arguments).arg("--cluster").arg(cluster.path());
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(input).unwrap();
    child.wait_with_output().unwrap()
}

fn events(output: &Output) -> Vec<Value> {
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

#[test]
fn a_folder_carries_edits_across_sigkill_and_a_clone_of_it_delivers_nothing_twice() {
    let cluster = Cluster::start(&["--sites", "2"]);
    let (folder, clone) = (cluster.dir().join("laptop"), cluster.dir().join("clone"));
    let open = |site, folder: &std::path::Path| {
        Copy::open_with(&cluster.path(), site, &["--dir", folder.to_str().unwrap()])
    };
    let mut laptop = open("a", &folder);
    laptop.save_box("A", 1);
    laptop.ask(json!({"op": "offline"}), "offline");
    laptop.edit(json!({"op": "create", "shape": "B", "kind": "box"}));
    laptop.edit(json!({"op": "create", "shape": "Gone", "kind": "box"}));
    laptop.edit(json!({"op": "define", "constraint": "gap", "eq": "B.x = A.right + 50"}));
    let mut second = loft();
    second.args(["client", "--site", "a", "--cluster"]).arg(cluster.path()).arg("--dir").arg(&folder);
    assert!(failure_of(&mut second).contains("another client is using it"));
    drop(laptop);
    fs::create_dir(&clone).unwrap();
    fs::copy(folder.join("journal"), clone.join("journal")).unwrap();

    let mut laptop = open("b", &folder);
    assert_eq!(laptop.get("B.x"), 151);
    laptop.save(json!({"op": "delete", "shape": "Gone"}));
    assert_eq!(
        laptop.sync().take_verdicts(),
        [json!({"event": "verdict", "constraint": "gap", "accepted": true})]
    );
    let mut copies = vec![laptop, cluster.copy("a")];
    let digest = assert_converged(&mut copies);
    copies.push(open("a", &clone));
    assert_eq!(assert_converged(&mut copies), digest);
    assert_eq!([copies[1].get("B.x"), copies[1].get("Gone.x")], [json!(151), Value::Null]);
}

/// Passes connections on to a server, and changes `honest` to `forged` the first time the server says it.
fn corrupting_proxy(server: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        let mut corrupted = false;
        for mut copy in listener.incoming().map(Result::unwrap) {
            let Ok(mut server) = TcpStream::connect(&server) else { return };
            let (mut from, mut to) = (copy.try_clone().unwrap(), server.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            let mut bytes = vec![0; 1 << 16];
            while let Ok(length @ 1..) = server.read(&mut bytes) {
                let found = bytes[..length].windows(6).position(|word| word == b"honest");
                if let Some(start) = found.filter(|_| !corrupted) {
                    bytes[start..start + 6].copy_from_slice(b"forged");
                    corrupted = true;
                }
                if copy.write_all(&bytes[..length]).is_err() {
                    break;
                }
            }
        }
    });
    address
}

#[test]
fn a_copy_that_has_gone_wrong_says_so_and_reloads() {
    let cluster = Cluster::start(&ONE_SERVER);
    let node = cluster.node("a-1").clone();
    let nodes = vec![Node { address: corrupting_proxy(node.address.clone()), ..node }];
    let path = cluster.dir().join("proxied.json");
    ClusterFile { nodes, ..cluster.file.clone() }.write(&path).unwrap();
    let mut victim = Copy::open_with(&path, "a", &["--check-interval-ms", "0"]);
    let mut author = cluster.copy("a");
    author.save(json!({"op": "create", "shape": "A", "kind": "box", "label": "honest"}));
    eventually("the copy notices, and is right again", || {
        victim.get("A.label") == "honest" && victim.has_heard(|event| event["event"] == "mismatch")
    });
    victim.save_box("B", 1);
    assert_converged(&mut [victim, author]);
}

#[test]
fn bad_lines_are_refused_in_order_and_the_end_of_input_waits_for_the_good_ones() {
    let cluster = Cluster::start(&ONE_SERVER);
    let input = [
        &br#"{"id":"first","op":"create","shape":"A","kind":"box","x":0.1}"#[..],
        b"not json",
        b"\xff",
        br#"{"id":[2],"op":"set","values":{"Nope.x":1}}"#,
        br#"{"id":3,"op":"export","path":"/"}"#,
        br#"{"id":4,"op":"get","attrs":["A.x"]}"#,
    ];
    let folder = cluster.dir().join("laptop");
    let output =
        run(&cluster, &["client", "--site", "a", "--dir", folder.to_str().unwrap()], &input.join(&b'\n'));
    assert!(output.status.success(), "{output:?}");
    let (saved, answers): (Vec<_>, Vec<_>) =
        events(&output).into_iter().partition(|it| it["event"] == "saved");
    assert_eq!(saved, [json!({"event": "saved", "id": "first"})]);
    let brief: Value = answers.iter().map(|it| json!([it["event"], it["id"], it["reason"]])).collect();
    let expected = json!([
        ["ready", null, null],
        ["applied", "first", null],
        ["refused", null, "malformed"],
        ["refused", null, "malformed"],
        ["refused", [2], "unknown"],
        ["refused", 3, "file"],
        ["values", 4, null],
    ]);
    assert_eq!(brief, expected);
    assert_eq!(cluster.copy("a").get("A.x"), 0.1);

    // With nothing unsaved, the folder is tied to no cluster. What it kept of the first goes to a file.
    let other =
        run(&Cluster::start(&ONE_SERVER), &["client", "--site", "a", "--dir", folder.to_str().unwrap()], b"");
    let [ready, rescued] = &events(&other)[..] else { panic!("{other:?}") };
    assert_eq!((ready, &rescued["event"]), (&json!({"event": "ready", "unsaved": 0}), &json!("rescued")));
    assert!(std::fs::read_to_string(rescued["path"].as_str().unwrap()).unwrap().contains(r#""shape":"A""#));
}

#[test]
fn ending_with_unsaved_edits_and_no_folder_is_a_failure() {
    let cluster = Cluster::start(&ONE_SERVER);
    let input = r#"{"op":"offline"}
        {"op":"create","shape":"A","kind":"box"}
        {"op":"sync"}"#;
    let output = run(&cluster, &["client", "--site", "a"], input.as_bytes());
    assert_eq!(events(&output).last().unwrap()["event"], "timeout");
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("not known to be saved")
    );
}

#[test]
fn an_import_counts_what_moved_and_its_export_imports_unchanged() {
    let import_and_export = |file: &[u8]| {
        let cluster = Cluster::start(&["--sites", "2", "--servers", "1"]);
        let path = cluster.dir().join("layout.jsonl");
        fs::write(&path, file).unwrap();
        let report = run(&cluster, &["import", path.to_str().unwrap()], b"").stdout;
        (String::from_utf8(report).unwrap(), run(&cluster, &["export", "--site", "b"], b"").stdout)
    };
    let (report, export) = import_and_export(
        br#"{"shape":"V1","kind":"valve","w":120,"h":80}
            {"shape":"P1","kind":"pipe","x1":7,"y1":40}
            {"constraint":"moves","eq":"P1.x1 = V1.right"}
            {"constraint":"holds","eq":"P1.y1 = V1.cy"}"#,
    );
    assert_eq!(report, "imported 2 shapes and 2 constraints; 1 moved their follower\n");
    assert!(String::from_utf8_lossy(&export).contains(r#""x1":120,"#));
    assert_eq!(import_and_export(&export), (report.replace("; 1", "; 0"), export));
}

#[test]
fn an_edit_after_a_pause_offline_beats_one_that_was_made_during_it() {
    let cluster = Cluster::start(&ONE_SERVER);
    let [mut laptop, mut colleague] = [cluster.copy("a"), cluster.copy("a")];
    laptop.save_box("A", 0);
    colleague.sync();
    laptop.ask(json!({"op": "offline"}), "offline");
    signal(laptop.pid(), Signal::STOP);
    sleep(Duration::from_micros(loft_wire::MAX_AHEAD_US));
    colleague.save(json!({"op": "set", "values": {"A.x": 1}}));
    sleep(Duration::from_secs(2));
    signal(laptop.pid(), Signal::CONT);
    laptop.edit(json!({"op": "set", "values": {"A.x": 2}}));
    laptop.ask(json!({"op": "online"}), "online");
    assert_eq!(laptop.sync().get("A.x"), 2);
}

#[test]
fn an_end_that_a_script_opens_by_a_deletion_is_listed() {
    let cluster = Cluster::start(&ONE_SERVER);
    let mut copy = cluster.copy("a");
    copy.save(json!({"op": "batch", "edits": [
        {"op": "create", "shape": "A", "kind": "tank", "w": 100, "h": 60},
        {"op": "create", "shape": "P", "kind": "pipe", "x1": 100, "y1": 30, "x2": 900, "y2": 30, "bore": 50},
        {"op": "define", "constraint": "x", "eq": "P.x1 = A.right"},
        {"op": "define", "constraint": "y", "eq": "P.y1 = A.cy"},
    ]}));
    copy.save(json!({"op": "set", "values": {"P.end_open": "vent"}}));
    assert_eq!(copy.ask(json!({"op": "problems"}), "problems")["count"], 0);
    copy.save(json!({"op": "delete", "shape": "A"}));
    let listed = json!([{
        "attr": "P.start_on", "declare": "P.start_open", "name": "loose:P.start_on", "kind": "loose",
        "shapes": ["P"], "message": "P has an open end at 100, 30",
    }]);
    assert_eq!(copy.ask(json!({"op": "problems"}), "problems")["problems"], listed);
}

#[test]
fn a_folder_opens_with_no_network_until_an_administrator_forbids_that() {
    let mut cluster = Cluster::start(&ONE_SERVER);
    let (file, folder) = (cluster.path(), cluster.dir().join("laptop"));
    let open = || Copy::open_with(&file, "a", &["--dir", folder.to_str().unwrap()]);
    let (mut laptop, mut colleague) = (open(), cluster.copy("a"));
    let label = |number: usize| format!("{number:>1000}");
    colleague.save_box("S", 0);
    (0..400).for_each(|it| _ = colleague.edit(json!({"op": "set", "values": {"S.label": label(it)}})));
    colleague.sync();
    laptop.sync().save_box("First", 0);
    eventually("the feed is folded", || !fs::read(folder.join("copy/1")).is_ok_and(|it| it.len() > 300_000));
    colleague.save_box("A", 1);
    laptop.sync().save(json!({"op": "set", "values": {"A.x": 2}}));
    drop((laptop, colleague));
    cluster.kill("a-1");

    let mut laptop = open();
    assert_eq!([laptop.get("A.x"), laptop.get("S.label")], [json!(2), json!(label(399))]);
    laptop.edit(json!({"op": "create", "shape": "B", "kind": "box"}));
    laptop.edit(json!({"op": "define", "constraint": "gap", "eq": "B.x = A.right + 50"}));
    drop(laptop);
    let mut laptop = open();
    assert_eq!(laptop.get("B.x"), 152);
    cluster.restart("a-1");
    let mut copies = [laptop, cluster.copy("a")];
    assert_converged(&mut copies);
    assert_eq!(copies[1].get("B.x"), 152);

    assert!(run(&cluster, &["user", "stored-copies", "forbid"], b"").status.success());
    eventually("the stored copy is erased", || !folder.join("copy").exists());
    drop(copies);
    open().save_box("C", 1);
    assert!(!folder.join("copy").exists());
}
