//! Copies, people and requests behind real relays.

use std::io::Write;

use loft_client::{ClusterFile, Presence};
use loft_link::Connector;
use loft_link::reqwest::{Method, StatusCode};
use loft_status::NodeStatus;
use loft_wire::{Decoder, Dialled, Hello, ToCopy, Vector, copy_path};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::door::{connect, dial, hello, http, status_from};
use crate::harness::{Cluster, Copy, Process, assert_converged, eventually, loft, signal};

fn status_of(cluster: &Cluster, name: &str) -> NodeStatus {
    status_at(cluster, &cluster.node(name).address)
}

#[tokio::main(flavor = "current_thread")]
pub async fn status_at(cluster: &Cluster, address: &str) -> NodeStatus {
    let connector = Connector::new(&cluster.file).unwrap();
    connector.at(address).get("status").send().await.unwrap().json().await.unwrap()
}

fn copies_at(cluster: &Cluster, relay: &str) -> usize {
    status_of(cluster, relay).relay.unwrap().copies
}

/// The name of the server that a relay of site `a` has.
fn server_of(cluster: &Cluster, relay: &str) -> String {
    let mut server = None;
    eventually("the relay has a server", || {
        server = status_of(cluster, relay).relay.unwrap().server;
        server.is_some()
    });
    format!("a-{}", server.unwrap() + 1)
}

fn link(constraint: &str, equation: &str) -> Value {
    json!({"op": "define", "constraint": constraint, "eq": equation})
}

#[test]
fn edits_and_verdicts_cross_sites_through_relays() {
    let cluster = Cluster::start(&["--sites", "2", "--servers", "1", "--relays", "1"]);
    let mut copies = [cluster.copy_of("a-r1"), cluster.copy_of("b-r1"), cluster.copy_of("b-1")];
    copies[0].save_box("A", 1);
    copies[0].save_box("B", 2);
    copies[1].sync();
    copies[..2].iter_mut().for_each(|copy| drop(copy.ask(json!({"op": "offline"}), "offline")));
    copies[0].edit(link("one", "B.x = A.x + 5"));
    copies[1].edit(link("other", "A.x = B.x + 7"));
    // It is too large for the relay to check on the path of other edits.
    let boxes =
        (0..5_000).map(|number| json!({"op": "create", "shape": format!("S{number}"), "kind": "box"}));
    copies[1].edit(json!({"op": "batch", "edits": Vec::from_iter(boxes)}));
    copies[..2].iter_mut().for_each(|copy| drop(copy.ask(json!({"op": "online"}), "online")));
    assert_converged(&mut copies);
    for copy in &mut copies {
        assert_eq!(copy.take_verdicts().iter().filter(|verdict| verdict["accepted"] == true).count(), 1);
        assert_eq!(copy.get("S4999.x"), 0);
    }
    let relay = status_of(&cluster, "b-r1").relay.unwrap();
    assert_eq!(relay.snapshots_served, 1, "the copy that came back was sent only what it lacked");
}

#[test]
fn a_relay_outlives_a_paused_and_a_dead_server() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "3", "--relays", "1"]);
    let mut copies = [cluster.copy_of("a-r1"), cluster.copy_of("a-r1")];
    let first = server_of(&cluster, "a-r1");
    let paused = cluster.pid(&first);
    signal(paused, Signal::STOP);
    copies[0].save_box("A", 1);
    eventually("it has left the paused server", || server_of(&cluster, "a-r1") != first);
    signal(paused, Signal::CONT);
    cluster.wait_until_healthy();

    let unsaved = copies[1].edit(json!({"op": "create", "shape": "B", "kind": "box", "x": 2}));
    let dead = server_of(&cluster, "a-r1");
    cluster.kill(&dead);
    copies[1].wait_until_saved(&unsaved);
    eventually("it has left the dead server", || server_of(&cluster, "a-r1") != dead);
    copies[0].save_box("C", 3);
    assert_converged(&mut copies);
    assert_eq!(["A.x", "B.x", "C.x"].map(|attribute| copies[1].get(attribute)), [1, 2, 3]);
    assert!(status_of(&cluster, "a-r1").relay.unwrap().connections >= 3);
}

#[test]
fn copies_prefer_relays_and_fall_back_to_servers_and_return() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--relays", "2"]);
    let mut copies: Vec<Copy> = (0..4).map(|_| cluster.copy("a")).collect();
    let mut save_all = |round: u64| {
        copies.iter_mut().zip(0..).for_each(|(copy, x)| copy.save_box(&format!("S{round}_{x}"), x));
        assert_converged(&mut copies);
    };
    eventually("all are on relays", || copies_at(&cluster, "a-r1") + copies_at(&cluster, "a-r2") == 4);
    signal(cluster.pid("a-r1"), Signal::STOP);
    save_all(1);
    eventually("all are on the other relay", || copies_at(&cluster, "a-r2") == 4);
    cluster.kill("a-r1");
    cluster.kill("a-r2");
    save_all(2);
    cluster.restart("a-r1");
    cluster.restart("a-r2");
    eventually("both relays serve", || cluster.status()["healthy"] == true);
    eventually("all are back", || copies_at(&cluster, "a-r1") + copies_at(&cluster, "a-r2") == 4);
    save_all(3);
}

#[test]
fn people_at_relays_and_at_servers_see_each_other() {
    let mut cluster = Cluster::start(&["--sites", "2", "--servers", "1", "--relays", "2"]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let people = ["a-r1", "a-r2", "b-r1", "b-1"].map(|name| {
        let mut file = cluster.file.clone();
        file.nodes.retain(|node| node.name == name);
        let person = Presence::join(&file, &name[..1], name, 1).unwrap();
        person.pose.send_modify(|pose| (pose.cursor, pose.view) = (Some([5, 6]), Some([0, 0, 9, 9])));
        person
    });
    let cursors = |person: &Presence| {
        person.seen.borrow().room.people.values().filter(|it| it.pose.cursor == Some([5, 6])).count()
    };
    eventually("each sees the other three", || people.iter().all(|person| cursors(person) == 3));
    cluster.kill("a-r1");
    eventually("the dead relay's person has left", || people[1..].iter().all(|person| cursors(person) == 2));
}

#[test]
fn the_number_of_relays_can_change_between_runs() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--relays", "1"]);
    cluster.copy("a").save_box("A", 7);
    for (options, relays) in [(&["--relays", "2"][..], 2), (&[], 2), (&["--relays", "0"], 0)] {
        assert!(cluster.stop(Signal::TERM));
        cluster.reopen(options);
        assert_eq!(cluster.file.nodes.len(), 1 + relays);
        assert_eq!(cluster.copy("a").get("A.x"), 7);
    }
}

#[tokio::test]
async fn a_forwarded_request_has_only_its_callers_rights() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--relays", "1"]);
    let connector = Connector::new(&cluster.file).unwrap();
    let post = |path: &str, body: &Value| {
        let (relay, path) = (&cluster.node("a-r1").address, format!("/layouts/main/{path}"));
        connector.bare_request(Method::POST, relay, &path).json(body)
    };
    let mut body = json!({"op": "create", "shape": "A", "kind": "box", "x": 7});
    for path in ["drafts", "edits"] {
        assert_eq!(post(path, &body).send().await.unwrap().status(), StatusCode::UNAUTHORIZED);
        let answer = post(path, &body).bearer_auth(&cluster.file.secret).send().await.unwrap();
        assert_eq!(answer.status(), StatusCode::OK, "{:?}", answer.text().await);
        body = answer.json().await.unwrap();
    }
    assert_eq!(cluster.copy("a").sync().get("A.x"), 7);
}

#[test]
fn a_copy_that_stops_reading_is_dropped_by_its_relay_while_others_go_on() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--relays", "1"]);
    let mut copy = cluster.copy_of("a-r1");
    copy.save_box("A", 1);
    let (secret, layout) = (cluster.file.secret.clone(), "main".into());
    let hello = Hello {
        secret,
        layout,
        writers: Vec::new(),
        makers: Vec::new(),
        permit: None,
        level: loft_wire::Level::own(),
        have: None,
        needs: Vector::default(),
        purpose: loft_wire::Dialled::Opening,
    };
    let _stuck = dial(&cluster.node("a-r1").address, &copy_path("main"), &[&hello.encode()]);
    eventually("both copies are connected", || copies_at(&cluster, "a-r1") == 2);
    let notes: serde_json::Map<_, _> =
        (0..200).map(|number| (format!("A.note{number}"), "x".repeat(1000).into())).collect();
    eventually("the relay drops the stuck copy", || {
        (0..10).for_each(|_| copy.save(json!({"op": "set", "values": notes})));
        cluster.log("a-r1").contains("MiB behind")
    });
    assert!(!cluster.log("a-1").contains("MiB behind"));
    copy.save_box("B", 2);
}

#[test]
fn a_relay_passes_a_depositor_on_to_its_sites_last_server() {
    let mut cluster = Cluster::start(&["--sites", "2", "--relays", "1"]);
    eventually("it knows the level", || cluster.status_of("a-3")["level"].is_u64());
    ["a-1", "a-2"].into_iter().for_each(|it| cluster.kill(it));
    let hello = Hello {
        purpose: Dialled::Depositing,
        ..Hello::decode(&hello(&cluster.file.secret, "main")).unwrap()
    };
    eventually("the server takes its deposits", || {
        let mut socket = dial(&cluster.node("a-r1").address, &copy_path("main"), &[&hello.encode()]);
        let frames = std::iter::from_fn(|| socket.read().ok().filter(|it| it.is_binary()));
        let mut decoder = Decoder::default();
        frames
            .filter_map(|it| decoder.push(&it.into_data()).unwrap())
            .any(|it| matches!(it, ToCopy::Deposited { .. }))
    });
}

#[test]
fn a_relay_from_loft_init_serves_users_over_tls() {
    let root = tempfile::tempdir().unwrap();
    let start = |line: &str| Process::start(loft().current_dir(root.path()).args(line.split(' ')));
    let [(server, _server), (relay, _relay)] = [(); 2].map(|()| crate::harness::free_address());
    assert!(start(&format!("init a={server} --relay a={relay}")).wait() && start("certificates").wait());
    let _nodes = ["--name a-1 --dir a-1 --new", "--name a-r1"]
        .map(|it| start(&format!("serve --cluster cluster.json {it}")));
    eventually("both serve", || start("status --cluster cluster.json").wait());
    assert!(start("user add ann --role editor --out ann.json").wait());
    let path = root.path().join("ann.json");
    let mut file = ClusterFile::read(&path).unwrap();
    assert!(file.authority().is_some());
    file.nodes.retain(|node| node.name == "a-r1");
    file.write(&path).unwrap();
    Copy::open(&path, "a").save_box("A", 7);
    let values = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let connector = Connector::new(&file).unwrap();
        connector.at(&file.nodes[0].address).get("shapes/A").send().await.unwrap().text().await.unwrap()
    });
    assert!(values.contains(r#""x":7"#), "{values}");
}

#[test]
fn a_request_waits_for_a_server_that_is_behind_its_relay_and_not_for_one_that_hangs() {
    let cluster = Cluster::start(&["--sites", "2", "--servers", "1", "--relays", "1"]);
    let (server, relay) = (&cluster.node("a-1").address, &cluster.node("a-r1").address);
    let sign_in = format!("Authorization: Bearer {}", cluster.file.secret);
    let read = |address, rulings: u64| {
        let shown = format!("Loft-Shown: {}", json!({"rulings": rulings, "streams": []}));
        http(address, "/layouts/main/shapes", &[&sign_in, &shown])
    };
    eventually("the server says what it has shown", || read(server, 0).contains("loft-shown"));
    eventually("what no site has is not waited for", || read(server, 1 << 40).contains(" 200 "));
    signal(cluster.pid("b-1"), Signal::KILL);
    assert!(read(server, 1 << 40).contains("the server lacks edits that this address has shown"));
    eventually("the relay goes by what it has shown itself", || read(relay, 1 << 40).contains(" 200 "));

    signal(cluster.pid("a-1"), Signal::STOP);
    for path in ["shapes?timeout_ms=100", "releases"] {
        // The server may go on for a while after the signal.
        eventually("the relay gives up on the server", || {
            let mut request = connect(relay);
            write!(request, "GET /layouts/main/{path} HTTP/1.1\r\n{sign_in}\r\n\r\n").unwrap();
            (502..=504).contains(&status_from(request))
        });
    }
    signal(cluster.pid("a-1"), Signal::CONT);
}
