//! A flood of edits is refused and loses nothing, and a long backlog is no flood.

use std::fs::{self, File};

use loft_authoring::Authoring;
use loft_layout::{Layout, Writer};
use loft_wire::{Author, ToServer, encode};
use serde_json::{Value, json};
use tungstenite::Message;

use crate::access::{add, connect, last_words};
use crate::harness::{Cluster, Copy, eventually, loft};

const WITH_RELAY: [&str; 6] = ["--sites", "1", "--servers", "1", "--relays", "1"];

fn create(shape: &str) -> Value {
    json!({"op": "create", "shape": shape, "kind": "box"})
}

fn set(shape: &str, x: usize) -> Value {
    json!({"op": "set", "id": x, "values": {format!("{shape}.x"): x}})
}

/// Gives `loft client` all the requests at once, and returns its events.
fn pipe(cluster: &Cluster, requests: impl Iterator<Item = Value>) -> Vec<Value> {
    let path = cluster.dir().join("requests.jsonl");
    fs::write(&path, String::from_iter(requests.map(|request| format!("{request}\n")))).unwrap();
    let mut client = loft();
    client.args(["client", "--site", "a", "--cluster"]).arg(cluster.path());
    let output = client.stdin(File::open(path).unwrap()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

fn ids(events: &[Value], kind: &str) -> Vec<u64> {
    events.iter().filter(|event| event["event"] == kind).filter_map(|event| event["id"].as_u64()).collect()
}

#[test]
fn a_connection_that_does_not_wait_for_answers_is_refused_and_can_send_again() {
    let cluster = Cluster::start(&WITH_RELAY);
    let (ann_file, ann) = add(&cluster, "ann", "editor");
    for (node, (run, per_frame)) in cluster.file.nodes.iter().zip([(1, 1), (2, 50)]) {
        let (writer, shape, mut layout) =
            (Author::of_secret(&ann).writer(run), format!("F{run}"), Layout::new());
        let requests = [create(&shape)].into_iter().chain((1..=25_000).map(|x| set(&shape, x)));
        let edits = Vec::from_iter(requests.map(|request| {
            let request = loft_formats::parse_edit(&request.to_string()).unwrap();
            layout.author(Writer::from_random(writer), 1_000, &request).unwrap().edit.encode().into()
        }));
        let frame = |edits: &[_]| encode(&ToServer::Edits(edits.to_vec())).remove(0).into();

        let mut socket = connect(&node.address, &ann, writer).unwrap();
        // A write for each frame can be slower than the node, and is then no flood.
        _ = edits.chunks(per_frame).try_for_each(|edits| socket.write(frame(edits)));
        _ = socket.flush();
        let said = last_words(socket);
        assert!(said.starts_with("ann is over the limit of 128 KiB or 8192 messages waiting"), "{said}");

        // A relay that loses its server sends its copies away, and then they send again.
        let send_again = || {
            let mut socket = connect(&node.address, &ann, writer).ok()?;
            let frames = encode(&ToServer::Edits(edits.clone()));
            frames.into_iter().try_for_each(|frame| socket.send(frame.into())).ok().map(|()| socket)
        };
        let (mut socket, mut copy) = (send_again(), Copy::open(&ann_file, "a"));
        eventually("what is sent again is saved", || {
            if socket.as_mut().is_none_or(|it| it.send(Message::Pong(Default::default())).is_err()) {
                socket = send_again();
            }
            copy.sync().get(&format!("{shape}.x")) == 25_000
        });
        assert_eq!(cluster.log(&node.name).matches("is over the limit").count(), 1);
    }
}

#[test]
fn answers_to_probes_behind_an_edit_that_is_larger_than_the_window_are_no_flood() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let (ann_file, ann) = add(&cluster, "ann", "editor");
    let (node, writer) = (&cluster.file.nodes[0], Author::of_secret(&ann).writer(1));
    let note = "Prime within four hours. ".repeat(150);
    let shape = |it| json!({"op": "create", "shape": format!("S{it}"), "kind": "box", "x": 7, "note": format!("{note}{it}")});
    let request = json!({"op": "batch", "edits": Vec::from_iter((0..1_500).map(shape))});
    let request = loft_formats::parse_edit(&request.to_string()).unwrap();
    let edit = Layout::new().author(Writer::from_random(writer), 1_000, &request).unwrap().edit.encode();

    let mut socket = connect(&node.address, &ann, writer).unwrap();
    for frame in [ToServer::Edits(vec![edit.into()]), ToServer::Echo].iter().flat_map(encode) {
        socket.write(frame.into()).unwrap();
    }
    socket.flush().unwrap();
    let mut copy = Copy::open(&ann_file, "a");
    eventually("the edit is saved", || {
        assert!(!cluster.log(&node.name).contains("over the limit"));
        copy.sync().get("S1499.x") == 7
    });
}

#[test]
fn a_client_refuses_a_flood_and_saves_all_that_it_took() {
    let cluster = Cluster::start(&WITH_RELAY);
    let events = pipe(&cluster, [create("F")].into_iter().chain((1..=300_000).map(|x| set("F", x))));
    let (applied, refused) = (ids(&events, "applied"), ids(&events, "refused"));
    assert_eq!(applied.len() + refused.len(), 300_000);
    assert_eq!(applied, ids(&events, "saved"));
    assert!(refused.first().is_some_and(|&id| id >= 50_000));
    for refusal in events.iter().filter(|event| event["event"] == "refused") {
        assert_eq!(refusal["reason"], "limit");
    }
    assert_eq!(cluster.copy("a").get("F.x"), *applied.last().unwrap());
}

#[test]
fn a_laptop_returns_with_more_edits_than_a_flood_may_have_waiting() {
    let cluster = Cluster::start(&WITH_RELAY);
    let away = [json!({"op": "offline"}), create("L")].into_iter().chain((1..=55_000).map(|x| set("L", x)));
    let events = pipe(&cluster, away.chain([json!({"op": "online"}), set("L", 55_001)]));
    assert_eq!(ids(&events, "saved"), Vec::from_iter(1..=55_001));
    assert!(!cluster.log("a-r1").contains("over the limit"));
    assert_eq!(cluster.copy("a").get("L.x"), 55_001);
}
