//! What a node does with callers that it should not serve, or that do not keep up.

use std::io::{Read, Write};
use std::net::TcpStream;

use loft_cluster::ClusterFile;
use loft_wire::{
    Decoder, ErrorKind, Hello, Level, MAX_FRAME_BYTES, ToCopy, ToServer, Vector, copy_path, encode,
};
use serde_json::json;
use tungstenite::{Message, WebSocket};

use crate::harness::{Cluster, PATIENCE, Process, eventually, failure_of, loft};

const ONE_SERVER: [&str; 4] = ["--sites", "1", "--servers", "1"];

pub type Socket = WebSocket<TcpStream>;

pub fn connect(address: &str) -> TcpStream {
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream
}

/// The status of the answer to what has been written.
pub fn status_from(mut stream: TcpStream) -> u16 {
    let mut start = [0; 12];
    stream.read_exact(&mut start).unwrap();
    str::from_utf8(&start[9..]).unwrap().parse().unwrap()
}

/// The whole answer to a `GET`.
pub fn http(address: &str, path: &str, headers: &[&str]) -> String {
    let (mut stream, mut answer) = (connect(address), String::new());
    let headers: String = headers.iter().flat_map(|header| [header, "\r\n"]).collect();
    let request = format!("GET {path} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n{headers}\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    stream.read_to_string(&mut answer).unwrap();
    answer
}

fn send(cluster: &Cluster, path: &str, frames: &[&[u8]]) -> Socket {
    dial(&cluster.node("a-1").address, path, frames)
}

pub fn dial(address: &str, path: &str, frames: &[&[u8]]) -> Socket {
    let (mut socket, _) = tungstenite::client(format!("ws://{address}{path}"), connect(address)).unwrap();
    // The node may hang up before it has read them.
    _ = frames.iter().try_for_each(|frame| socket.send(Message::binary(frame.to_vec())));
    socket
}

/// A connection that has signed in, if the node takes it.
pub fn keep_open(address: &str, secret: &str) -> Option<Socket> {
    let url = format!("ws://{address}{}", copy_path("main"));
    let (mut socket, _) = tungstenite::client(url, connect(address)).ok()?;
    socket.send(Message::binary(hello(secret, "main"))).ok()?;
    socket.read().ok().map(|_| socket)
}

/// All that the node says before it hangs up.
pub fn answers(mut socket: Socket) -> Vec<ToCopy> {
    let (mut decoder, mut answers) = (Decoder::default(), Vec::new());
    let started = std::time::Instant::now();
    while let Ok(Message::Binary(frame)) = socket.read() {
        answers.extend(decoder.push(&frame).unwrap());
        assert!(started.elapsed() < PATIENCE, "the node never hung up");
    }
    assert!(started.elapsed() < PATIENCE, "the node never hung up");
    answers
}

pub fn hello(secret: &str, layout: &str) -> Vec<u8> {
    let (secret, layout) = (secret.into(), layout.into());
    Hello {
        secret,
        layout,
        writers: vec![1],
        makers: Vec::new(),
        permit: None,
        level: loft_wire::Level::own(),
        have: None,
        needs: Vector::default(),
        purpose: loft_wire::Dialled::Opening,
    }
    .encode()
    .into()
}

#[test]
fn a_bad_first_frame_gets_a_refusal_and_nothing_else() {
    let cluster = Cluster::start(&ONE_SERVER);
    cluster.copy("a").save_box("A", 1);
    let (copy, peer) = (&copy_path("main"), &loft_node::peer_path("main"));
    let good = hello(&cluster.file.secret, "main");
    let far_level = [&[Level::NEWEST.0 as u8 + 2], &good[1..]].concat();
    let stranger = postcard::to_stdvec(&(
        Level::NEWEST.0,
        "guess",
        "cluster",
        ("a-2", "a", "a-2:1"),
        1u8,
        0u8,
        0u8,
        0u8,
        "main",
        None::<u16>,
    ))
    .unwrap();
    let cases = [
        (copy, hello("guess", "main"), ErrorKind::Secret),
        (copy, hello("", "main"), ErrorKind::Secret),
        (copy, hello(&cluster.file.secret, "other"), ErrorKind::Layout),
        (&copy_path("other"), good.clone(), ErrorKind::Layout),
        (copy, far_level.clone(), ErrorKind::Version),
        (copy, good[..9].to_vec(), ErrorKind::Protocol),
        (copy, vec![Level::NEWEST.0 as u8; loft_wire::MAX_HELLO_BYTES + 1], ErrorKind::Protocol),
        (peer, stranger, ErrorKind::Secret),
        (peer, far_level, ErrorKind::Version),
        (peer, Vec::new(), ErrorKind::Protocol),
    ];
    for (path, frame, expected) in cases {
        let answers = answers(send(&cluster, path, &[&frame]));
        assert!(
            matches!(answers[..], [ToCopy::Error { kind, .. }] if kind == expected),
            "{expected:?}: {answers:?}"
        );
    }
    assert_eq!(cluster.copy("a").get("A.x"), 1);
}

#[test]
fn an_oversized_or_malformed_frame_ends_its_connection_and_changes_nothing() {
    let cluster = Cluster::start(&ONE_SERVER);
    let mut copy = cluster.copy("a");
    copy.save_box("A", 1);
    let before = copy.sync().ask(json!({"op": "digest"}), "digest")["digest"].clone();
    let (path, hello) = (copy_path("main"), hello(&cluster.file.secret, "main"));
    let oversized = vec![0; MAX_FRAME_BYTES + 1];
    let not_an_edit = encode(&ToServer::Edits(vec![vec![0xff; 40].into()])).remove(0);
    let said = answers(send(&cluster, &path, &[&oversized]));
    assert!(said.iter().all(|answer| matches!(answer, ToCopy::Error { .. })), "{said:?}");
    let send_once_caught_up = |frame: &[u8]| {
        let mut socket = send(&cluster, &path, &[&hello]);
        while socket.read().unwrap().into_data() != encode(&ToCopy::CaughtUp)[0] {}
        _ = socket.send(Message::binary(frame.to_vec()));
        answers(socket)
    };
    send_once_caught_up(&oversized);
    for frame in [&[0xff, 0xff, 0][..], &not_an_edit] {
        let said = send_once_caught_up(frame);
        assert!(matches!(said.last(), Some(ToCopy::Error { kind: ErrorKind::Protocol, .. })), "{said:?}");
    }
    assert_eq!(copy.sync().ask(json!({"op": "digest"}), "digest")["digest"], before);
}

#[test]
fn a_silent_caller_is_hung_up_on() {
    let cluster = Cluster::start(&ONE_SERVER);
    let (mut before_upgrade, before_hello) =
        (connect(&cluster.node("a-1").address), send(&cluster, &copy_path("main"), &[]));
    before_upgrade.write_all(b"GET / HTTP/1.1\r\n").unwrap();
    before_upgrade.read_to_end(&mut Vec::new()).expect("the node should have hung up");
    assert!(matches!(answers(before_hello)[..], [ToCopy::Error { .. }]));
}

#[test]
fn the_commands_explain_a_wrong_secret() {
    let cluster = Cluster::start(&ONE_SERVER);
    let path = cluster.dir().join("wrong.json");
    ClusterFile { secret: "0".repeat(32), ..cluster.file.clone() }.write(&path).unwrap();
    let said = failure_of(loft().args(["client", "--site", "a", "--cluster"]).arg(&path));
    assert!(said.contains("the secret is wrong"), "{said}");
    let mut status = Process::start(loft().args(["status", "--cluster"]).arg(&path));
    assert!(!status.wait());
    assert!(status.lines.iter().any(|line| line.contains("the secret is wrong")));
}

#[test]
fn a_copy_that_stops_reading_is_dropped_while_others_go_on() {
    let cluster = Cluster::start(&ONE_SERVER);
    let mut copy = cluster.copy("a");
    copy.save_box("A", 1);
    let _stuck = send(&cluster, &copy_path("main"), &[&hello(&cluster.file.secret, "main")]);
    eventually("both copies are connected", || cluster.status_of("a-1")["server"]["copies"] == 2);
    let notes: serde_json::Map<_, _> = (0..200)
        .map(|number| (format!("A.note{number}"), format!("{number:04}").repeat(250).into()))
        .collect();
    eventually("the node drops the stuck copy", || {
        (0..10).for_each(|_| copy.save(json!({"op": "set", "values": notes})));
        cluster.log("a-1").contains("MiB behind")
    });
    assert_eq!(cluster.status_of("a-1")["server"]["copies"], 1);
    copy.save_box("B", 2);
}

#[test]
fn a_sign_in_whose_body_never_comes_is_ended() {
    let cluster = Cluster::start(&ONE_SERVER);
    let (mut stream, mut answer) = (connect(&cluster.node("a-1").address), String::new());
    let head = "POST /layouts/main/sign-in/begin HTTP/1.1\r\nHost: localhost\r\n\
                Content-Type: application/json\r\nContent-Length: 100\r\n\r\n";
    stream.write_all(head.as_bytes()).unwrap();
    stream.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 408"), "{answer}");
}

#[test]
fn the_limit_on_a_requests_head_is_exact_however_it_arrives() {
    let cluster = Cluster::start(&[&ONE_SERVER[..], &["--relays", "1"]].concat());
    let (start, end) = ("GET /layouts/main/nodes?", " HTTP/1.1\r\nHost: localhost\r\n\r\n");
    for node in &cluster.file.nodes {
        for (head_bytes, status) in [(32 << 10, "401"), ((32 << 10) + 1, "431"), (40_000, "431")] {
            let head = [start, &"x".repeat(head_bytes - start.len() - end.len()), end].concat();
            for first_bytes in [1, 8191, 20_000, (32 << 10) - 1, head_bytes] {
                let (mut stream, mut answer) = (connect(&node.address), [0; 12]);
                let (first, rest) = head.as_bytes().split_at(first_bytes);
                stream.write_all(first).unwrap();
                std::thread::sleep(std::time::Duration::from_millis(20));
                stream.write_all(rest).unwrap();
                stream.read_exact(&mut answer).unwrap();
                assert_eq!(&answer[9..], status.as_bytes(), "{head_bytes} bytes, {first_bytes} first");
            }
        }
    }
}

#[test]
fn a_caller_that_reads_only_after_sending_a_large_body_hears_an_early_refusal() {
    let (cluster, body) = (Cluster::start(&ONE_SERVER), vec![b' '; 16 << 20]);
    let made = loft().args(["layout", "create", "side", "--cluster"]).arg(cluster.path()).output().unwrap();
    assert!(made.status.success(), "{made:?}");
    let (address, secret) = (&cluster.node("a-1").address, &cluster.file.secret);
    for route in ["main/import", "main/edits", "side/import", "side/edits"] {
        let (mut stream, size) = (connect(address), body.len());
        let head = format!("POST /layouts/{route}?timeout_ms=soon HTTP/1.1\r\nHost: {address}\r\n");
        write!(stream, "{head}Authorization: Bearer {secret}\r\nContent-Length: {size}\r\n\r\n").unwrap();
        stream.write_all(&body).expect(route);
        assert_eq!(status_from(stream), 400, "{route}");
    }
}
