//! `loft up`, `init`, `serve` and `status`.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use loft_cluster::ClusterFile;
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Cluster, Copy, Process, assert_converged, eventually, failure_of, loft};

const LAYOUT: &str = r#"{"shape":"V1","kind":"valve","x":0,"y":0,"w":120,"h":80,"label":"Sea chest"}
{"shape":"P1","kind":"pipe","x1":120,"y1":40,"x2":900,"y2":40,"bore":50}
{"constraint":"c1","eq":"P1.x1 = V1.right"}
"#;

fn up(root: &Path) -> Command {
    let mut command = loft();
    command.args(["up", "--dir"]).arg(root.join("cluster"));
    command
}

#[test]
fn a_second_run_reopens_the_data_on_the_same_ports_and_imports_nothing_twice() {
    let root = tempfile::tempdir().unwrap();
    let layout = root.path().join("layout.jsonl");
    fs::write(&layout, LAYOUT).unwrap();
    let options = ["--sites", "2", "--import", layout.to_str().unwrap()];
    let mut cluster = Cluster::start_in(root, &options);
    assert_eq!(cluster.path().metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(cluster.file.url.starts_with(&format!("http://{}/", cluster.file.nodes[0].address)));
    for node in &cluster.file.nodes {
        assert!(node.address.starts_with("127.0.0.1:"));
        assert_eq!(cluster.status_of(&node.name)["pid"], node.pid.unwrap());
    }
    cluster.copy("b").sync().save(json!({"op": "set", "values": {"V1.x": 10}}));
    let digest = assert_converged(&mut [cluster.copy("a")]);

    let url = cluster.file.url.clone();
    for how in [Signal::INT, Signal::TERM, Signal::KILL] {
        assert_eq!(cluster.stop(how), how != Signal::KILL);
        cluster.reopen(&options);
        assert_eq!(cluster.file.url, url);
        let mut copies = [cluster.copy("a"), cluster.copy("b")];
        assert_eq!(assert_converged(&mut copies), digest);
        assert_eq!(copies[0].get("P1.x1"), 130);
    }
}

#[test]
fn a_failed_import_leaves_nothing() {
    let root = tempfile::tempdir().unwrap();
    let layout = root.path().join("layout.jsonl");
    let import = |last_line: &str| {
        fs::write(&layout, format!("{LAYOUT}{last_line}\n")).unwrap();
        failure_of(up(root.path()).args(["--sites", "1", "--import"]).arg(&layout))
    };
    let said = import(r#"{"shape":"V2","#);
    assert!(said.contains("line 4"), "{said}");
    assert!(!root.path().join("cluster").exists());

    let said = import(r#"{"constraint":"c2","eq":"V1.x = P1.x1"}"#);
    assert!(said.contains("line 4") && said.contains("cycle"), "{said}");
    assert!(!root.path().join("cluster/cluster.json").exists());

    let mut cluster = Cluster::start_in(root, &[]);
    failure_of(loft().args(["import", "--cluster"]).arg(cluster.path()).arg(&layout));
    let export = loft().args(["export", "--cluster"]).arg(cluster.path()).output().unwrap();
    assert!(export.status.success() && export.stdout.is_empty(), "{export:?}");

    cluster.stop(Signal::TERM);
    fs::write(&layout, LAYOUT).unwrap();
    cluster.reopen(&["--import", layout.to_str().unwrap()]);
    assert_eq!(cluster.copy("a").get("V1.label"), "Sea chest");
}

#[test]
fn up_refuses_what_it_cannot_do_and_harms_nothing() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    cluster.copy("a").save_box("A", 1);
    let root = cluster.dir().parent().unwrap().to_owned();
    let refuses = |options: &[&str], expected: &str| {
        let said = failure_of(up(&root).args(options));
        assert!(said.contains(expected), "{options:?}: {said}");
    };
    refuses(&[], "another process is using it");
    assert_eq!(cluster.status()["healthy"], true);
    cluster.stop(Signal::TERM);
    assert_eq!(cluster.status()["healthy"], false);

    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    refuses(&["--port", &taken.local_addr().unwrap().port().to_string()], "cannot listen");
    refuses(&["--relays", "65"], "--relays");
    refuses(&["--sites", "2"], "cannot be resized");
    refuses(&["--servers", "0"], "--servers");
    cluster.reopen(&[]);
    assert_eq!(cluster.copy("a").get("A.x"), 1);
}

#[test]
fn a_restarted_node_waits_for_the_port_and_folder_that_its_last_process_still_holds() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    cluster.kill("a-1");
    let port = TcpListener::bind(&cluster.node("a-1").address).unwrap();
    let folder = fs::File::open(cluster.folder("a-1")).unwrap();
    folder.lock().unwrap();
    cluster.restart("a-1");
    eventually("it waits for the port", || cluster.log("a-1").matches("is in use").count() == 1);
    drop(port);
    eventually("it waits for the folder", || cluster.log("a-1").matches("is in use").count() == 2);
    drop(folder);
    cluster.wait_until_healthy();
}

#[test]
fn the_demo_has_a_layout_and_colleagues_at_work() {
    let cluster = Cluster::start(&["--demo", "--servers", "1"]);
    let export = loft().args(["export", "--cluster"]).arg(cluster.path()).output().unwrap();
    assert!(String::from_utf8(export.stdout).unwrap().lines().count() > 100);
    let mut copy = cluster.copy("c");
    let mut digest = || copy.ask(json!({"op": "digest"}), "digest")["digest"].clone();
    let first = digest();
    eventually("a colleague edits", || digest() != first);
}

#[test]
fn init_and_serve_make_a_cluster_only_on_purpose() {
    // `loft up` finds ports that nothing else will take.
    let mut lender = Cluster::start(&["--sites", "1"]);
    lender.stop(Signal::TERM);
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("cluster.json");
    let mut init = loft();
    init.current_dir(&root)
        .arg("init")
        .args(lender.file.nodes.iter().map(|node| format!("yard={}", node.address)));
    assert!(Process::start(&mut init).wait());
    assert!(failure_of(&mut init).contains("exists already"));

    let serve = |name: &str, dir: &str| {
        let mut command = loft();
        command.current_dir(&root).args(["serve", "--cluster", "cluster.json", "--name", name, "--dir", dir]);
        command
    };
    let names = ["yard-1", "yard-2", "yard-3"];
    let start = |name: &str| Process::start(serve(name, name).arg("--new"));
    let mut servers = Vec::from(["yard-1", "yard-2"].map(start));
    eventually("a command says whom the first start waits for", || {
        let listing =
            loft().current_dir(&root).args(["release", "list", "--cluster", "cluster.json"]).output();
        String::from_utf8(listing.unwrap().stderr).unwrap().contains("wait for yard-3")
    });
    servers.push(start("yard-3"));
    Copy::open(&path, "yard").save_box("A", 1);
    drop(servers);

    assert!(failure_of(serve("yard-1", "yard-1").arg("--new")).contains("already holds"));
    assert!(failure_of(&mut serve("yard-1", "yard-2")).contains("belongs to server yard-2"));
    assert!(failure_of(&mut serve("yard-9", "yard-9")).contains("the nodes are yard-1, yard-2, yard-3"));
    let original = ClusterFile::read(&path).unwrap();
    let reordered = ClusterFile { nodes: original.nodes.iter().rev().cloned().collect(), ..original.clone() };
    reordered.write(&path).unwrap();
    assert!(failure_of(&mut serve("yard-1", "yard-1")).contains("node list"));
    original.write(&path).unwrap();

    let _servers = names.map(|name| Process::start(&mut serve(name, name)));
    assert_eq!(Copy::open(&path, "yard").sync().get("A.x"), 1);
}
