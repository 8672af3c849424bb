//! Users, roles and tokens, at servers and at relays.

use std::io::Write;
use std::path::{Path, PathBuf};

use loft_authoring::Authoring;
use loft_cluster::ClusterFile;
use loft_layout::{Layout, Request, Writer};
use loft_wire::{
    Author, ErrorKind, Hello, MAX_FRAME_BYTES, MAX_MESSAGE_BYTES, ToCopy, ToServer, Vector, copy_path, encode,
};
use serde_json::json;

use crate::door::{answers, dial, http, status_from};
use crate::harness::{Cluster, Copy, eventually, failure_of, loft};

const WITH_RELAY: [&str; 6] = ["--sites", "1", "--servers", "1", "--relays", "1"];

pub fn run(file: &Path, args: &[&str]) -> String {
    let output = loft().args(args).arg("--cluster").arg(file).output().unwrap();
    assert!(output.status.success(), "{args:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

pub fn refusal(file: &Path, args: &[&str]) -> String {
    failure_of(loft().args(args).arg("--cluster").arg(file))
}

/// Adds a user, and waits until every node knows. Returns the user's file and token.
pub fn add(cluster: &Cluster, name: &str, role: &str) -> (PathBuf, String) {
    let path = cluster.dir().join(format!("{name}.json"));
    run(&cluster.path(), &["user", "add", name, "--role", role, "--out", path.to_str().unwrap()]);
    let token = ClusterFile::read(&path).unwrap().secret;
    for node in &cluster.file.nodes {
        eventually("the node knows the user", || get(&node.address, "nodes", &token).contains(" 200 "));
    }
    (path, token)
}

pub fn get(address: &str, path: &str, token: &str) -> String {
    http(address, &format!("/layouts/main/{path}"), &[&format!("Authorization: Bearer {token}")])
}

/// A copy's connection, once it has caught up or been refused.
pub fn connect(address: &str, token: &str, writer: u64) -> Result<crate::door::Socket, (ErrorKind, String)> {
    let (secret, layout) = (token.into(), "main".into());
    let hello = Hello {
        secret,
        layout,
        writers: vec![writer],
        makers: Vec::new(),
        permit: None,
        level: loft_wire::Level::own(),
        have: None,
        needs: Vector::default(),
        purpose: loft_wire::Dialled::Opening,
    };
    let mut socket = dial(address, &copy_path("main"), &[&hello.encode()]);
    let mut decoder = loft_wire::Decoder::default();
    loop {
        match decoder.push(&socket.read().unwrap().into_data()).unwrap() {
            Some(ToCopy::CaughtUp) => return Ok(socket),
            Some(ToCopy::Error { kind, message }) => return Err((kind, message)),
            _ => {}
        }
    }
}

pub fn last_words(socket: crate::door::Socket) -> String {
    match answers(socket).pop() {
        Some(ToCopy::Error { message, .. }) => message,
        other => panic!("{other:?}"),
    }
}

fn create(writer: u64) -> tungstenite::Message {
    let request = Request::Create { shape: "X".into(), kind: "box".into(), values: Vec::new() };
    let edit = Layout::new().author(Writer::from_random(writer), 1_000, &request).unwrap().edit;
    encode(&ToServer::Edits(vec![edit.encode().into()])).remove(0).into()
}

#[test]
fn a_modified_client_cannot_edit_as_a_viewer_or_as_somebody_else() {
    let cluster = Cluster::start(&WITH_RELAY);
    let ((ann_file, ann), (_, vic)) = (add(&cluster, "ann", "editor"), add(&cluster, "vic", "viewer"));
    let (anns, vics) = (Author::of_secret(&ann).writer(7), Author::of_secret(&vic).writer(7));
    for node in &cluster.file.nodes {
        let mut socket = connect(&node.address, &vic, vics).unwrap();
        socket.send(create(vics)).unwrap();
        assert_eq!(last_words(socket), "this needs the editor role, and vic has the viewer role");
        for (token, writer) in [(&ann, vics), (&ann, 7), (&cluster.file.secret, anns)] {
            let (kind, message) = connect(&node.address, token, writer).unwrap_err();
            assert!(
                kind.is_permanent() && message.ends_with("cannot send another user's edits"),
                "{message}"
            );
        }
        let mut socket = connect(&node.address, &ann, anns).unwrap();
        socket.send(create(vics)).unwrap();
        assert!(last_words(socket).contains("did not name writer"));
        for altered in [vic.replace("viewer", "editor"), vic.replace("loft.2.", "loft.1.")] {
            assert!(connect(&node.address, &altered, anns).unwrap_err().1.contains("damaged"));
        }
        assert!(get(&node.address, "access", &ann).contains(" 403 "));
    }
    let mut copy = Copy::open(&ann_file, "a");
    copy.save_box("A", 1);
    assert!(copy.sync().get("X.x").is_null());
    assert!(
        refusal(&ann_file, &["user", "role", "ann", "administrator"])
            .contains("needs the administrator role")
    );
}

#[test]
fn revoking_removing_and_expiry_end_open_connections() {
    let cluster = Cluster::start(&WITH_RELAY);
    let (admin, (_, kept)) = (&cluster.path(), add(&cluster, "ann", "editor"));
    let writer = Author::of_secret(&kept).writer(1);
    let ends = |token: &str, act: &dyn Fn(), cause: &str| {
        let open = |node: &loft_cluster::Node| {
            eventually("the node knows the token", || !get(&node.address, "nodes", token).contains(" 503 "));
            connect(&node.address, token, writer).map_err(|refusal| refusal.1)
        };
        let sockets: Vec<_> = cluster.file.nodes.iter().map(open).collect();
        act();
        for (socket, node) in sockets.into_iter().zip(&cluster.file.nodes) {
            assert_eq!(socket.map_or_else(|said| said, last_words), cause);
            assert_eq!(connect(&node.address, token, writer).unwrap_err().1, cause);
        }
    };
    let new_token = |expires| run(admin, &["token", "create", "ann", "--expires", expires]);
    ends(&new_token("3s"), &|| {}, "the sign-in has expired");
    let token = new_token("1h");
    let id = token.split('.').nth(5).unwrap();
    assert!(run(admin, &["token", "list"]).contains(id));
    ends(&token, &|| drop(run(admin, &["token", "revoke", id])), "the sign-in has been revoked");
    assert!(!run(admin, &["token", "list"]).contains(id));
    assert!(connect(&cluster.file.nodes[0].address, &kept, writer).is_ok());
    ends(&kept, &|| drop(run(admin, &["token", "revoke", "--user", "ANN"])), "the sign-in has been revoked");
    let token = new_token("1h");
    ends(&token, &|| drop(run(admin, &["user", "remove", "ann"])), "the user has been removed");
    run(admin, &["user", "add", "ann", "--role", "editor"]);
    assert!(get(&cluster.node("a-1").address, "nodes", &token).contains("revoked"));
}

#[test]
fn tokens_work_at_a_cut_off_site_and_revocations_outlast_a_lost_disk() {
    let mut cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    let ((ann, _), (_, eve)) = (add(&cluster, "ann", "editor"), add(&cluster, "eve", "editor"));
    cluster.cut(&[("a", "c"), ("c", "a"), ("b", "c"), ("c", "b")]);
    let revoke = || loft().args(["user", "remove", "eve", "--cluster"]).arg(cluster.path()).output().unwrap();
    eventually("eve is removed", || {
        String::from_utf8_lossy(&revoke().stderr).to_lowercase().contains("removed")
    });
    Copy::open(&ann, "c").save_box("A", 1);
    cluster.cut(&[]);
    eventually("site c hears", || get(&cluster.node("c-1").address, "nodes", &eve).contains("removed"));

    cluster.kill("b-1");
    std::fs::remove_dir_all(cluster.folder("b-1")).unwrap();
    cluster.restart("b-1");
    let address = &cluster.node("b-1").address;
    eventually("b-1 listens", || std::net::TcpStream::connect(address).is_ok());
    eventually("b-1 knows again", || {
        let answer = get(address, "nodes", &eve);
        assert!(!answer.contains(" 200 "), "{answer}");
        answer.contains("removed")
    });
}

#[test]
fn a_users_file_is_private_holds_no_other_secret_and_runs_no_node() {
    let cluster = Cluster::start(&WITH_RELAY);
    let (path, token) = add(&cluster, "vic", "viewer");
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&path.metadata().unwrap()) & 0o077, 0);
    assert!(!std::fs::read_to_string(&path).unwrap().contains(&cluster.file.secret));
    assert!(refusal(&path, &["serve", "--name", "a-1", "--dir", "unused"]).contains("a user's file"));
    let refused = Copy::open(&path, "a").ask(json!({"op": "create", "shape": "A", "kind": "box"}), "refused");
    assert_eq!(refused["reason"], "read_only");
    for name in ["admin", "VIC", "a\nb", "=1+1", ""] {
        refusal(&cluster.path(), &["user", "add", name, "--role", "viewer"]);
    }
    assert!(
        refusal(&cluster.path(), &["token", "create", "vic", "--role", "editor"])
            .contains("only the viewer role")
    );
    for node in &cluster.file.nodes {
        let log = cluster.log(&node.name);
        assert!(!log.contains(&cluster.file.secret) && !log.contains(token.rsplit('.').next().unwrap()));
    }
}

#[test]
fn only_the_clusters_own_pages_may_call_it() {
    let cluster = Cluster::start(&WITH_RELAY);
    let [one, other] = [0, 1].map(|index| &cluster.file.nodes[index].address);
    for address in [one, other] {
        let from = |origin: &str| http(address, "/layouts/main/sign-in", &[&format!("Origin: {origin}")]);
        for own in [one.clone(), other.clone(), other.replace("127.0.0.1", "localhost")] {
            assert!(from(&format!("http://{own}")).contains(" 200 "));
        }
        for foreign in
            ["https://elsewhere.example", "http://127.0.0.1:1", "null", &format!("http://{one}.example")]
        {
            let answer = from(foreign);
            assert!(answer.contains(" 403 ") && answer.contains("default-src 'none'"), "{answer}");
            assert!(!answer.contains("access-control-allow"), "{answer}");
        }
    }
}

#[test]
fn one_user_runs_out_of_connections_and_another_does_not() {
    let cluster = Cluster::start(&WITH_RELAY[..4]);
    let ((_, ann), (bob, _)) = (add(&cluster, "ann", "editor"), add(&cluster, "bob", "editor"));
    let (address, author) = (&cluster.node("a-1").address, Author::of_secret(&ann));
    let tries: Vec<_> = (0..65).map(|run| connect(address, &ann, author.writer(run))).collect();
    assert!(tries[..64].iter().all(Result::is_ok));
    assert_eq!(tries[64].as_ref().unwrap_err().1, "ann is over the limit of 64 connections to a node");
    Copy::open(&bob, "a").save_box("A", 1);
}

#[test]
fn a_message_past_a_users_limit_is_refused_before_it_is_whole() {
    let cluster = Cluster::start(&WITH_RELAY[..4]);
    let ((ann_file, ann), (_, vic)) = (add(&cluster, "ann", "editor"), add(&cluster, "vic", "viewer"));
    let address = &cluster.node("a-1").address;
    // The last byte of a frame says that more follow.
    let piece = tungstenite::Message::binary(vec![1; MAX_FRAME_BYTES]);
    let said_after = |token: &str, pieces| {
        let mut socket = connect(address, token, Author::of_secret(token).writer(1)).unwrap();
        _ = (0..pieces).try_for_each(|_| socket.send(piece.clone()));
        last_words(socket)
    };
    assert!(said_after(&vic, 1).contains("needs the editor role"));
    assert!(said_after(&ann, MAX_MESSAGE_BYTES / MAX_FRAME_BYTES + 2).contains("over the limit"));
    Copy::open(&ann_file, "a").save_box("A", 1);
}

#[test]
fn the_list_of_nodes_takes_the_secret_and_holds_only_addresses() {
    let cluster = Cluster::start(&WITH_RELAY);
    let secret = &cluster.file.secret;
    let listed = |node: &loft_cluster::Node| json!({"name": node.name, "site": node.site, "role": node.role, "address": node.address});
    for node in &cluster.file.nodes {
        let wrong = [
            format!("Authorization: Bearer {}", &secret[..secret.len() - 1]),
            format!("Authorization: {secret}"),
        ];
        for headers in [&[][..], &[&*wrong[0]], &[&*wrong[1]]] {
            let answer = http(&node.address, "/layouts/main/nodes", headers);
            assert!(answer.starts_with("HTTP/1.1 401 ") && !answer.contains("127.0.0.1"), "{answer}");
        }
        let answer = get(&node.address, "nodes", secret);
        let mut body: serde_json::Value =
            serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
        assert!(body["user"].take().is_object() && !answer.contains(secret), "{answer}");
        let nodes = Vec::from_iter(cluster.file.nodes.iter().map(listed));
        assert_eq!(
            body,
            json!({"cluster": cluster.file.cluster, "node": node.name, "nodes": nodes, "user": null, "layout": "main", "may_keep": true, "people": ["admin"]})
        );
    }
}

#[test]
fn an_administrator_who_is_removed_while_a_server_is_cut_off_changes_nothing_at_the_heal() {
    let cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    let ((_, mal), _) = (add(&cluster, "mal", "administrator"), add(&cluster, "boss", "administrator"));
    let cut_off = &cluster.node("a-1").address;
    cluster.cut(&[("a", "b"), ("b", "a"), ("a", "c"), ("c", "a")]);
    let status = |address| crate::relays::status_at(&cluster, address).server.unwrap();
    eventually("the first server is cut off", || status(cut_off).reachable.is_empty());
    eventually("the others have an arbiter", || {
        get(&cluster.node("b-1").address, "access", &cluster.file.secret).contains(" 200 ")
    });
    run(&cluster.path(), &["user", "remove", "mal"]);

    let mut request = crate::door::connect(cut_off);
    let change = json!({"op": "create_token", "user": "boss", "lifetime_s": 1000}).to_string();
    let head = format!("Authorization: Bearer {mal}\r\nContent-Type: application/json\r\nContent-Length");
    write!(request, "POST /layouts/main/access HTTP/1.1\r\n{head}: {}\r\n\r\n{change}", change.len())
        .unwrap();
    cluster.cut(&[]);
    let status = status_from(request);
    assert!([401, 503].contains(&status), "{status}");
    eventually("the server has heard", || get(cut_off, "nodes", &mal).contains(" 401 "));
    assert_eq!(run(&cluster.path(), &["token", "list"]).matches("boss").count(), 1);
}
