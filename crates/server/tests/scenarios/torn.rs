//! Nobody reads a settled layout that has a verdict without the later edits which that rests on.

use std::sync::mpsc::{self, Receiver};

use loft_layout::{Layout, Request, Sign};
use loft_server::{Lane, Point};

use crate::arbiter::linked;
use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, define, remove, set};

fn freeze(name: &str, shape: &str) -> Request {
    let sign = Sign { name: name.into(), owner: String::new(), note: String::new() };
    Request::Freeze { sign: sign.into(), shapes: vec![shape.into()] }
}

fn thaw(name: &str) -> Request {
    Request::Thaw { freeze: name.into() }
}

/// Asks for the settled layout, as an export does.
fn read(cluster: &mut Cluster, server: usize) -> Receiver<Layout> {
    let (reply, answer) = mpsc::channel();
    cluster.parts(server).1[Lane::Trailing as usize]
        .when_readable(move |it, _, _| _ = reply.send(it.clone()));
    answer
}

fn x(layout: &Layout, shape: &str) -> loft_layout::Value {
    layout.get(&format!("{shape}.x")).unwrap()
}

/// Offline, the east makes an edit that does not fit with what the west does `meanwhile`. It returns just after the west has
/// made room. Gives every state that was then read or stored at a point, at any server.
fn states_read(is_raised: bool, offline: Request, meanwhile: &[Request], room: Request) -> Vec<Layout> {
    let (mut cluster, west, east) = linked(|_| {});
    is_raised.then(|| cluster.raise());
    cluster.save(west, create("F", 7));
    cluster.assert_agreed(&[west, east]);
    cluster.copies[east].connection = None;
    cluster.edit(east, offline);
    for request in meanwhile.iter().cloned().chain((0..20).map(|step| set("C.y", step))) {
        cluster.save(west, request);
        cluster.run(SECOND / 10);
    }
    cluster.save(west, room);
    cluster.run(SECOND / 10);
    cluster.connect(east, 2);
    let ((sender, points), mut answers) = (mpsc::channel(), Vec::new());
    for server in cluster.servers() {
        let sender = sender.clone();
        cluster.parts(server).1[Lane::Trailing as usize]
            .watch_points(move |layout, ruling, _| _ = sender.send((ruling, layout.clone())));
    }
    for step in 0..20 {
        cluster.edit(west, set("C.y", step));
        cluster.ask(0, Point::Settled.writes(loft_wire::Level::own()));
        answers.extend(cluster.servers().map(|server| read(&mut cluster, server)));
        cluster.run(SECOND / 10);
    }
    cluster.assert_agreed(&[west, east]);
    assert!(cluster.copies[east].verdicts.iter().all(|it| it.rejection.is_none()));
    let points = Vec::from_iter(points.try_iter());
    for (ruling, layout) in &points {
        let there = Vec::from_iter(points.iter().filter(|it| it.0 == *ruling));
        assert!(there.len().is_multiple_of(3) && there.iter().all(|it| it.1.digest() == layout.digest()));
    }
    answers.iter().map(|it| it.try_recv().unwrap()).chain(points.into_iter().map(|it| it.1)).collect()
}

#[test]
fn a_late_lock_is_not_read_without_the_removal_that_made_room_for_it() {
    for is_raised in [false, true] {
        let meanwhile = [define("r", "A.x := 3"), define("t", "F.x = A.x")];
        for state in states_read(is_raised, define("z", "F.x := 7"), &meanwhile, remove("r")) {
            assert_eq!(x(&state, "F"), x(&state, "A"));
        }
    }
}

#[test]
fn nor_is_a_late_freeze() {
    let meanwhile = [define("r", "A.x := 3"), define("t", "F.x = A.x")];
    for state in states_read(true, freeze("z", "F"), &meanwhile, remove("r")) {
        assert!(state.freezes().all(|it| it.breaches().is_empty()));
    }
}

#[test]
fn a_late_lock_or_name_is_not_read_without_the_thaw_that_made_room_for_it() {
    for offline in [define("l", "F.x := 9"), freeze("z", "B")] {
        for state in states_read(true, offline, &[freeze("z", "F")], thaw("z")) {
            assert!(state.freezes().count() < 2 && state.freezes().all(|it| it.breaches().is_empty()));
        }
    }
}

#[test]
fn a_reader_is_answered_though_every_usual_cut_is_torn() {
    let (mut cluster, west, _) = linked(|_| {});
    cluster.raise();
    cluster.save(west, Request::Batch((0..80).map(|round| create(&format!("S{round}"), 0)).collect()));
    let (laptops, mut answers) = ([2; 6].map(|server| cluster.open(server)), Vec::new());
    cluster.assert_agreed(&laptops);
    // Two locks of one shape stand together for three rounds. The laptop's arrives once the other is gone.
    for round in 0..80 {
        cluster.copies[laptops[round % 6]].connection = None;
        cluster.edit(laptops[round % 6], define(&format!("l{round}"), &format!("S{round}.x := 1")));
        cluster.edit(west, define(&format!("w{round}"), &format!("S{round}.x := 2")));
        (round >= 3).then(|| cluster.edit(west, remove(&format!("w{}", round - 3))));
        (round >= 4).then(|| cluster.connect(laptops[(round - 4) % 6], 2));
        answers.extend((round % 20 == 19 && round < 60).then(|| read(&mut cluster, round % 3)));
        cluster.run(SECOND / 10);
    }
    for answer in answers {
        let state = answer.try_recv().expect("it has been answered");
        assert!(state.constraint_count() > 10 && state.constraints().all(|it| it.computes().is_some()));
    }
}
