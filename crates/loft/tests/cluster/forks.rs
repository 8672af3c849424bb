//! A modified client that sends different edits under one writer and number, through two nodes.

use loft_authoring::Authoring;
use loft_cluster::ClusterFile;
use loft_layout::{Layout, Request, Value, Writer};
use loft_wire::{Author, Decoder, ErrorKind, Hello, ToCopy, ToServer, Vector, copy_path, encode};
use serde_json::json;
use tungstenite::Message;

use crate::access::{add, run};
use crate::door::{Socket, answers, dial, http};
use crate::harness::{Api, Cluster, assert_converged, eventually, loft};

/// One connection, and what its author had seen.
struct Side {
    socket: Socket,
    decoder: Decoder,
    writer: Writer,
    time_us: u64,
}

impl Side {
    fn open(cluster: &Cluster, node: &str, token: &str, run: u64) -> Self {
        let writer = Writer::from_random(Author::of_secret(token).writer(run));
        let (secret, layout, writers) = (token.into(), "main".into(), vec![writer.get()]);
        let hello = Hello {
            secret,
            layout,
            writers,
            makers: Vec::new(),
            permit: None,
            level: loft_wire::Level::own(),
            have: None,
            needs: Vector::default(),
            purpose: loft_wire::Dialled::Opening,
        }
        .encode();
        let socket = dial(&cluster.node(node).address, &copy_path("main"), &[&hello]);
        let mut side = Self { socket, decoder: Decoder::default(), writer, time_us: 0 };
        side.time_us = side.wait_for(|message| match message {
            ToCopy::Welcome { time_us, .. } => Some(time_us),
            _ => None,
        });
        side
    }

    fn wait_for<T>(&mut self, wanted: impl Fn(ToCopy) -> Option<T>) -> T {
        loop {
            let message = self.decoder.push(&self.socket.read().unwrap().into_data()).unwrap();
            if let Some(found) = message.and_then(&wanted) {
                return found;
            }
        }
    }

    /// Sends its writer's first edit.
    fn create(&mut self, shape: &str) {
        let values = vec![("x".into(), Value::Number(1_000))];
        let request = Request::Create { shape: shape.into(), kind: "box".into(), values };
        let edit = Layout::new().author(self.writer, self.time_us, &request).unwrap().edit.encode();
        for frame in encode(&ToServer::Edits(vec![edit.into()])) {
            self.socket.send(Message::Binary(frame)).unwrap();
        }
    }
}

fn output(cluster: &Cluster, arguments: &str) -> (Option<i32>, String) {
    let output = loft().args(arguments.split(' ')).arg("--cluster").arg(cluster.path()).output().unwrap();
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

fn get(cluster: &Cluster, node: &str, path: &str) -> String {
    http(&cluster.node(node).address, path, &[&format!("Authorization: Bearer {}", cluster.file.secret)])
}

/// Cuts site a off, and has each side save its own first edit of a new writer.
fn fork(cluster: &Cluster, token: &str, run: u64) {
    fork_apart(cluster, token, run, 1);
}

/// The same, with so long between the two. Edits of one time share their identities.
fn fork_apart(cluster: &Cluster, token: &str, run: u64, gap_us: u64) {
    let sides = [("a-1", "West"), ("b-1", "East")];
    let mut opened = sides.map(|(node, _)| Side::open(cluster, node, token, run));
    opened[1].time_us = opened[0].time_us + gap_us;
    cluster.cut(&[("a", "b"), ("b", "a"), ("a", "c"), ("c", "a")]);
    eventually("a is cut off", || cluster.status_of("a-1")["server"]["reachable"] == json!([]));
    for (mut side, (node, name)) in opened.into_iter().zip(sides) {
        side.create(&format!("{name}{run}"));
        let path = format!("/layouts/main/shapes/{name}{run}");
        eventually("its own site shows it", || get(cluster, node, &path).starts_with("HTTP/1.1 200"));
    }
}

fn start(options: &[&str]) -> (Cluster, String) {
    let cluster = Cluster::start(&[&["--sites", "3", "--servers", "1", "--allow-faults"], options].concat());
    output(&cluster, "user add mallory --role editor");
    let token = output(&cluster, "token create mallory").1.trim().to_owned();
    let header = format!("Authorization: Bearer {token}");
    for node in &cluster.file.nodes {
        let knows = || http(&node.address, "/layouts/main/status", &[&header]).starts_with("HTTP/1.1 200");
        eventually("every node knows the user", knows);
    }
    (cluster, token)
}

#[test]
fn a_fork_is_mended_without_losing_any_edit_and_its_user_is_named() {
    let (cluster, token) = start(&["--relays", "1"]);
    // A copy that had failed over to another site before the cut would be shown the other side.
    let mut copies = ["a", "b", "c"].map(|site| {
        let (mut file, path) = (cluster.file.clone(), cluster.dir().join(format!("only-{site}.json")));
        file.nodes.retain(|node| node.site == site);
        file.write(&path).unwrap();
        crate::harness::Copy::open(&path, site)
    });
    fork(&cluster, &token, 1);
    for (copy, name) in copies.iter_mut().zip(["West", "East"]) {
        eventually("the copy shows its side", || copy.get(&format!("{name}1.x")) == 1);
        copy.save(json!({"op": "set", "values": {format!("{name}1.y"): 5}}));
        copy.save_box(&format!("Saved{name}"), 2);
    }
    // This one is away for the whole mending, with an edit that names its own side's shape.
    copies[1].ask(json!({"op": "offline"}), "offline");
    copies[1].edit(json!({"op": "set", "values": {"East1.x": 7, "SavedEast.x": 7}}));
    cluster.cut(&[]);

    let exported = output(&cluster, "export").1;
    assert!(exported.contains("West1") && exported.contains("East1"), "{exported}");
    copies[1].ask(json!({"op": "online"}), "online");
    let digest = assert_converged(&mut copies);
    let values = ["West1.y", "East1.y", "East1.x", "SavedWest.x", "SavedEast.x"].map(|it| copies[2].get(it));
    assert_eq!(values, [5, 5, 7, 2, 7]);
    for node in ["a-1", "b-1", "c-1"] {
        assert!(get(&cluster, node, "/layouts/main/digest?sync=true").contains(digest.as_str().unwrap()));
        assert!(cluster.log(node).contains("mallory"), "{node} does not name the user");
        assert!(get(&cluster, node, "/metrics").contains(r#"loft_incidents_total{kind="forked"} 1"#));
    }
    let (code, status) = output(&cluster, "status");
    assert!(code == Some(3) && status.contains("A client of mallory sent different edits"), "{status}");
}

#[test]
fn work_on_an_identity_that_both_sides_claim_lands_on_neither_and_can_be_brought_back() {
    let (cluster, token) = start(&[]);
    let mut copies = ["a", "b"].map(|site| cluster.copy(site));
    let (file, _) = add(&cluster, "ann", "editor");
    let ann = Api { file: ClusterFile::read(&file).unwrap(), ..Api::at(&cluster, "b-1") };
    fork_apart(&cluster, &token, 1, 0);
    ann.edit(json!({"op": "set", "values": {"East1.y": 5}}));
    cluster.cut(&[]);
    assert_converged(&mut copies);
    assert_eq!(["West1.y", "East1.y"].map(|it| copies[0].get(it)), [0, 0]);

    let inbox = ann.get("inbox?sync=true&timeout_ms=60000");
    let [entry, _other_side] = &inbox["entries"].as_array().unwrap()[..] else { panic!("{inbox}") };
    run(&file, &["inbox", "--restore", entry["entries"][0].as_str().unwrap()]);
    let exported = output(&cluster, "export").1;

    assert_eq!((exported.lines().count(), exported.matches(r#""y":5"#).count()), (3, 1), "{exported}");
    assert_eq!(ann.get("inbox?sync=true&timeout_ms=60000")["entries"], json!([]));
}

#[test]
fn neither_a_server_nor_a_relay_saves_an_edit_from_the_future() {
    let (cluster, token) = start(&["--relays", "1"]);
    let mut copies = [cluster.copy("a")];
    let nodes = cluster.file.nodes.iter().filter(|node| node.site == "a");
    let held = nodes.zip(1..).map(|(node, run)| {
        let mut side = Side::open(&cluster, &node.name, &token, run);
        side.time_us += 3_600_000_000;
        side.create("Early");
        side.wait_for(|message| matches!(message, ToCopy::Early { .. }).then_some(()));
        side
    });
    let held = Vec::from_iter(held);
    assert_eq!(held.len(), 2);
    copies[0].save_box("Present", 1);
    assert_converged(&mut copies);
    let exported = output(&cluster, "export").1;
    assert!(exported.contains("Present") && !exported.contains("Early"), "{exported}");
    assert!(Side::open(&cluster, "a-1", &token, 9).time_us < held[0].time_us - 1_800_000_000);
}

#[test]
fn a_user_who_keeps_forking_is_refused_and_others_go_on() {
    let (cluster, token) = start(&[]);
    let mut copies = ["a", "b"].map(|site| cluster.copy(site));
    for run in 1..=3 {
        fork(&cluster, &token, run);
        cluster.cut(&[]);
        assert_converged(&mut copies);
    }
    let mut side = Side::open(&cluster, "a-1", &token, 4);
    side.create("Refused");
    let last = answers(side.socket).pop();
    let is_refusal = |message: &str| message.contains("mallory") && message.contains("60 more minutes");
    assert!(
        matches!(&last, Some(ToCopy::Error { kind: ErrorKind::Secret, message }) if is_refusal(message)),
        "{last:?}"
    );
    copies[0].save_box("Honest", 3);
    assert_converged(&mut copies);
    assert_eq!(["Honest.x", "Refused.x"].map(|it| copies[1].get(it)), [json!(3), json!(null)]);
    assert!(output(&cluster, "status").1.contains("refused"));
}
