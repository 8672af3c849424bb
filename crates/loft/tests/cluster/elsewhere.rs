//! A client goes on saving while any site can, and says why when none can.

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Api, Cluster, Copy, assert_converged, eventually, signal};

fn copies_at(cluster: &Cluster, nodes: [&str; 3]) -> u64 {
    nodes.into_iter().map(|node| cluster.status_of(node)["server"]["copies"].as_u64().unwrap()).sum()
}

#[test]
fn a_client_saves_at_another_site_while_its_own_has_no_majority_and_then_comes_back() {
    let mut cluster = Cluster::start(&["--sites", "2", "--wan-ms", "80"]);
    let mut copies = [cluster.copy("a"), cluster.copy("b")];
    copies[0].save_box("A", 1);
    cluster.kill("a-1");
    signal(cluster.pid("a-2"), Signal::STOP);
    let edit = copies[0].edit(json!({"op": "create", "shape": "B", "kind": "box", "x": 2}));
    eventually("it is saved at the other site", || {
        copies[0].get("B.x");
        copies[0].has_heard(|event| *event == json!({"event": "saved", "id": edit, "elsewhere": true}))
    });
    assert_eq!(cluster.copy("a").get("A.x"), 1, "a new client opens there too");

    signal(cluster.pid("a-2"), Signal::CONT);
    cluster.restart("a-1");
    cluster.wait_until_healthy();
    eventually("it is back at its own site", || copies_at(&cluster, ["a-1", "a-2", "a-3"]) == 1);
    copies[0].save_box("C", 3);
    eventually("an edit is saved there, and not called saved elsewhere", || {
        copies[0].edit(json!({"op": "set", "values": {"C.x": 4}}));
        copies[0].has_heard(|event| event["event"] == "saved" && event.get("elsewhere").is_none())
    });
    assert_converged(&mut copies);
    assert_eq!(copies[1].get("B.x"), 2);
}

#[test]
fn a_laptop_from_a_cut_off_site_opens_at_another_through_its_own() {
    let cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    let folder = cluster.dir().join("laptop");
    let open = |site| Copy::open_with(&cluster.path(), site, &["--dir", folder.to_str().unwrap()]);
    let mut laptop = open("a");
    cluster.cut(&[("a", "b"), ("a", "c"), ("b", "a"), ("c", "a")]);
    eventually("the cut holds", || cluster.status()["healthy"] == false);
    laptop.save_box("A", 1);
    laptop.ask(json!({"op": "offline"}), "offline");
    laptop.edit(json!({"op": "set", "values": {"A.x": 2}}));
    drop(laptop);

    let mut laptop = open("b");
    assert_eq!(laptop.get("A.x"), 2);
    laptop.save_box("B", 3);
    cluster.cut(&[]);
    let mut copies = [laptop, cluster.copy("b")];
    assert_converged(&mut copies);
    assert_eq!(["A.x", "B.x"].map(|attribute| copies[1].get(attribute)), [2, 3]);
}

#[test]
fn a_client_says_why_no_site_saves() {
    let mut cluster = Cluster::start(&["--sites", "1"]);
    let mut copy = cluster.copy("a");
    cluster.kill("a-1");
    cluster.kill("a-2");
    let unsaved = copy.edit(json!({"op": "create", "shape": "A", "kind": "box"}));
    let notice = json!({"event": "not_saving", "message": "the server cannot reach a majority of its site"});
    eventually("it says why", || {
        copy.get("A.x");
        copy.has_heard(|event| *event == notice)
    });
    cluster.restart("a-1");
    copy.wait_until_saved(&unsaved);
}

#[test]
fn a_client_and_a_draft_that_saw_what_only_a_dead_site_has_are_saved_unseen() {
    let mut cluster = Cluster::start(&["--sites", "2", "--servers", "1", "--allow-faults"]);
    let (mut copy, [a, b]) = (cluster.copy("a"), ["a-1", "b-1"].map(|it| Api::at(&cluster, it)));
    eventually("both know the level", || {
        ["a-1", "b-1"].iter().all(|it| cluster.status_of(it)["level"].is_u64())
    });
    cluster.cut(&[("a", "b"), ("b", "a")]);
    eventually("the cut holds", || cluster.status_of("b-1")["server"]["reachable"] == json!([]));
    a.edit(json!({"op": "create", "shape": "A", "kind": "box"}));
    let digest = a.get("digest")["digest"].take();
    eventually("the copy has seen it", || copy.ask(json!({"op": "digest"}), "digest")["digest"] == digest);
    let draft = a.post("drafts", &json!({"op": "set", "values": {"A.y": 3}}));
    cluster.kill("a-1");

    let edit = copy.edit(json!({"op": "set", "values": {"A.x": 2}}));
    eventually("the edit is saved", || {
        copy.get("A.x");
        copy.has_heard(|it| *it == json!({"event": "saved", "id": edit, "elsewhere": true, "unseen": true}))
    });
    eventually("the draft is", || {
        b.text("edits?timeout_ms=100", Some(draft.to_string())).1.contains("deposited")
    });
    drop(copy);
    cluster.kill("b-1");
    cluster.cut(&[]);
    ["a-1", "b-1"].into_iter().for_each(|it| cluster.restart(it));
    let mut reader = cluster.copy("a");
    assert_eq!([reader.sync().get("A.x"), reader.get("A.y")], [2, 3]);
}

#[test]
fn a_server_that_is_catching_up_calls_no_comment_forbidden() {
    let mut cluster = Cluster::start(&["--sites", "1"]);
    let api = Api::at(&cluster, "a-1");
    api.edit(json!({"op": "create", "shape": "A", "kind": "box"}));
    let comment = json!({"op": "start", "on": {"shape": "A"}, "text": "Too low"});
    let draft = api.post("comments", &comment);
    ["a-1", "a-2", "a-3"].into_iter().for_each(|it| cluster.kill(it));
    cluster.restart("a-1");
    eventually("it listens", || std::net::TcpStream::connect(&api.address).is_ok());
    for (route, body) in [("edits", draft), ("comments", comment)] {
        assert_eq!(api.text(route, Some(body.to_string())).0, 503, "{route}");
    }
}
