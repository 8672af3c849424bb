//! Presence through real servers.

use std::net::TcpStream;

use loft_client::{ClusterFile, Presence};
use loft_presence::{
    Guest, Hello, MAX_LOCAL_PEOPLE, MAX_REPORT_BYTES, News, Pose, VERSION, encode, presence_path,
};
use tungstenite::WebSocket;

use crate::harness::{Cluster, PATIENCE, eventually};

fn pose_of(name: &str, viewer: &Presence) -> Option<Pose> {
    viewer.seen.borrow().room.named(name).map(|person| person.pose.clone())
}

#[tokio::test(flavor = "multi_thread")]
async fn people_see_and_follow_each_other_across_sites_and_faults() {
    let mut cluster = Cluster::start(&["--sites", "2", "--servers", "3", "--allow-faults"]);
    let file = cluster.file.clone();
    let [here, there] = file.sites()[..] else { panic!("there are two sites") };
    let ada = Presence::join(&file, here, "Ada", 1).unwrap();
    let bo = Presence::join(&file, there, "Bo", 2).unwrap();
    ada.pose.send_modify(|pose| pose.view = Some([0, 0, 100, 100]));
    bo.pose.send_modify(|pose| (pose.cursor, pose.view) = (Some([5, 6]), Some([0, 0, 900, 900])));
    let is_at = |cursor| pose_of("Bo", &ada).is_some_and(|pose| pose.cursor == cursor);
    eventually("Bo's cursor shows", || is_at(Some([5, 6])));
    bo.pose.send_modify(|pose| pose.cursor = Some([500, 6]));
    eventually("it goes out of sight", || is_at(None));
    ada.pose.send_modify(|pose| pose.follow = Some(bo.id));
    eventually("Ada follows Bo", || pose_of("Bo", &ada).as_ref() == Some(&bo.pose.borrow()));

    cluster.cut(&[(there, here)]);
    eventually("Bo is out of reach", || pose_of("Bo", &ada).is_none());
    cluster.cut(&[]);
    eventually("Bo is back", || is_at(Some([500, 6])));

    // Both lose their server at some point, whichever they began on.
    for (step, node) in (600..).zip(&file.nodes) {
        cluster.kill(&node.name);
        bo.pose.send_modify(|pose| pose.cursor = Some([step, 6]));
        eventually("Ada still follows Bo", || is_at(Some([step, 6])));
        cluster.restart(&node.name);
    }
    drop(bo);
    eventually("Bo has left", || ada.seen.borrow().room.people.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn simulated_colleagues_show_where_they_work() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--demo"]);
    let visitor = Presence::join(&cluster.file, cluster.file.sites()[0], "Visitor", 1).unwrap();
    visitor.pose.send_modify(|pose| pose.view = Some([i32::MIN, i32::MIN, i32::MAX, i32::MAX]));
    eventually("a colleague holds a shape", || {
        pose_of("Ingrid (demo)", &visitor)
            .is_some_and(|pose| pose.cursor.is_some() && pose.selection.is_some())
    });
    eventually("all six are listed", || visitor.seen.borrow().room.people.len() == 6);
    let seen = visitor.seen.borrow();
    let colours: std::collections::BTreeSet<u8> =
        seen.room.people.values().map(|it| it.card.tint.colour).collect();
    assert_eq!(colours.len(), 6);
}

fn greet(file: &ClusterFile, secret: &str, name: &str) -> WebSocket<TcpStream> {
    greet_at(&file.nodes[0].address, file, secret, name)
}

fn greet_at(address: &str, file: &ClusterFile, secret: &str, name: &str) -> WebSocket<TcpStream> {
    let guest = Guest::Person {
        id: rand::random(),
        visit: 1,
        name: name.into(),
        writer: 1,
        tint: Default::default(),
    };
    greet_as(address, file, secret, guest)
}

fn greet_as(address: &str, file: &ClusterFile, secret: &str, guest: Guest) -> WebSocket<TcpStream> {
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    let url = format!("ws://{address}{}", presence_path(&file.layout));
    let mut socket = tungstenite::client(url, stream).unwrap().0;
    socket.send(encode(&Hello { version: VERSION, secret: secret.into(), guest }).into()).unwrap();
    socket
}

fn next_news(socket: &mut WebSocket<TcpStream>) -> News {
    serde_json::from_str(socket.read().unwrap().to_text().unwrap()).unwrap()
}

#[test]
fn a_stranger_hears_nothing_and_bad_input_is_refused_with_its_cause() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let (file, secret) = (&cluster.file, &cluster.file.secret);
    let mut ada = greet(file, secret, "Ada");
    assert_eq!(next_news(&mut ada), News::default());
    let refused = Some("the secret is wrong".into());
    assert_eq!(next_news(&mut greet(file, "a guess", "Eve")), News { refused, ..News::default() });
    assert!(next_news(&mut greet(file, secret, &"n".repeat(41))).refused.unwrap().contains("1 to 40"));

    let too_long = " ".repeat(MAX_REPORT_BYTES + 1);
    for (frame, cause) in [(r#"[{"cursor":[1e99,0]}]"#, "expected i32"), (&too_long, "too long")] {
        let mut socket = greet(file, secret, "Bo");
        socket.send(frame.into()).unwrap();
        let reason = std::iter::repeat_with(|| next_news(&mut socket)).find_map(|news| news.refused).unwrap();
        assert!(reason.contains(cause), "{reason}");
    }
}

#[test]
fn a_full_relay_refuses_one_more_person_and_its_server_does_not() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--relays", "1"]);
    let (file, secret, relay) = (&cluster.file, &cluster.file.secret, &cluster.node("a-r1").address);
    let mut crowd: Vec<WebSocket<TcpStream>> = Vec::new();
    let beat = |crowd: &mut [WebSocket<_>]| crowd.iter_mut().for_each(|it| it.send("[]".into()).unwrap());
    while crowd.len() < MAX_LOCAL_PEOPLE {
        let mut more = Vec::from_iter((0..128).map(|_| greet_at(relay, file, secret, "Ada")));
        more.iter_mut().for_each(|socket| assert_eq!(next_news(socket).refused, None));
        crowd.extend(more);
        beat(&mut crowd);
    }
    let refused = next_news(&mut greet_at(relay, file, secret, "Bo")).refused;
    assert_eq!(refused.as_deref(), Some("this server has 1024 people already"));
    let (mut bo, mut listed) = (greet(file, secret, "Bo"), 0);
    eventually("the server lists the relay's people", || {
        beat(&mut crowd);
        listed += next_news(&mut bo).joined.len();
        listed == MAX_LOCAL_PEOPLE
    });
}

#[test]
fn nobody_can_take_a_colleagues_place() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let [kari, vi] = ["kari", "vi"].map(|name| crate::access::add(&cluster, name, "viewer").1);
    let join = |token: &str, id, visit| {
        let (name, writer) = (String::new(), loft_wire::Author::of_secret(token).writer(1));
        let guest = Guest::Person { id, visit, name, writer, tint: Default::default() };
        let mut socket = greet_as(&cluster.file.nodes[0].address, &cluster.file, token, guest);
        (next_news(&mut socket), socket)
    };
    let mut held = vec![join(&kari, 7, 1).1];
    let shown = join(&vi, 1, 1).0.joined.first().map_or(7, |card| card.id);
    held.extend([7, shown].map(|id| join(&vi, id, u32::MAX).1));
    assert_eq!(join(&kari, 7, u32::MAX - 1).0.refused, None);
}
