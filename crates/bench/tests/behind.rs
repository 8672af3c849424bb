//! A copy that edits, and is a second behind, does at most a fifth more work to merge than one that only watches.
//!
//! Work is counted, and not timed: solves with their evaluations, allocations, and allocated bytes.

use std::fmt::Write;

use loft_authoring::Authoring;
use loft_bench::behind::{Task, Traffic};
use loft_bench::{IMPORTER, accept};
use loft_copy::LocalCopy;
use loft_layout::{Layout, Request, Writer};

const MILLISECONDS: usize = 4_000;

#[derive(Default)]
struct Kind {
    layout: Vec<Request>,
    script: Vec<(usize, usize, Request)>,
}

fn shape(row: usize, at: usize) -> String {
    format!("r{row}n{at}")
}

fn define(constraint: String, eq: String) -> Request {
    Request::Define { constraint, eq, adjust: None, computes: None }
}

fn link(name: &str, row: usize, at: usize) -> Request {
    define(
        format!("{name}{}", shape(row, at)),
        format!("{}.x = {}.x + 100", shape(row, at), shape(row, at - 1)),
    )
}

/// Boxes that keep their distances.
fn row(row: usize, count: usize) -> impl Iterator<Item = Request> {
    let create = move |at| Request::Create { shape: shape(row, at), kind: "box".into(), values: Vec::new() };
    (0..count).map(create).chain((1..count).map(move |at| link("c", row, at)))
}

fn nudge(shapes: impl Iterator<Item = String>, dx: usize) -> Request {
    Request::Move { shapes: shapes.collect(), dx: 1 + dx as i64 % 9, dy: 0 }
}

impl Kind {
    fn check(mut self) {
        let mut layout = Layout::new();
        layout.author(Writer::from_random(IMPORTER), 1, &Request::Batch(self.layout)).unwrap();
        accept(&mut layout);
        self.script.sort_by_key(|(at_ms, ..)| *at_ms);
        let mut script = String::new();
        for (at_ms, client, request) in &self.script {
            let fields = &loft_formats::edit_json(request)[1..];
            writeln!(script, r#"{{"at":{at_ms},"client":{client},{fields}"#).unwrap();
        }
        let traffic = Traffic::new(&layout, &script).unwrap();
        let (mut behind, mut watching, mut own_edits) = ([0; 3], [0; 3], 0);
        let (made, digest) = traffic
            .edit_behind(&mut |task, copy, call| {
                if task == Task::Merging {
                    count(&mut behind, copy, call)
                } else {
                    call(copy)
                }
                own_edits += usize::from(task == Task::Authoring);
            })
            .unwrap();
        assert_eq!(
            traffic.watch(made, &mut |_, copy, call| count(&mut watching, copy, call)).unwrap(),
            digest
        );
        println!("{own_edits} own edits; behind {behind:?}, watching {watching:?}");
        assert!(own_edits > 100);
        assert!(behind.iter().zip(watching).all(|(behind, watching)| behind * 5 <= watching * 6));
    }
}

fn count(total: &mut [u64; 3], copy: &mut LocalCopy, call: &mut dyn FnMut(&mut LocalCopy)) {
    let before = copy.layout().effort();
    let heap = allocation_counter::measure(|| call(copy));
    let work = [copy.layout().effort() - before, heap.count_total, heap.bytes_total];
    total.iter_mut().zip(work).for_each(|(total, more)| *total += more);
}

#[test]
fn many_people_move_selections_of_linked_shapes_and_redraw_links() {
    let mut kind = Kind { layout: (0..200).flat_map(|it| row(it, 40)).collect(), ..Kind::default() };
    for step in 0..2 * MILLISECONDS {
        let (row, first) = (step * 7_919 % 200, step % 15);
        kind.script.push((step / 2, step % 29, nudge((first..first + 25).map(|at| shape(row, at)), step)));
    }
    for step in 0..MILLISECONDS / 7 {
        let (row, at) = (step % 200, 1 + step / 200);
        let remove = Request::Remove { constraint: format!("c{}", shape(row, at)) };
        kind.script.push((step * 7, step % 29, Request::Batch(vec![remove, link("again", row, at)])));
    }
    kind.check();
}

#[test]
fn a_long_chain_is_dragged_from_several_sites_and_locked_meanwhile() {
    let mut kind =
        Kind { layout: row(0, 5_000).chain((1..10).flat_map(|it| row(it, 1))).collect(), ..Kind::default() };
    for at_ms in (0..MILLISECONDS).step_by(20) {
        for (client, held) in [(0, 2_000), (1, 4_999), (2, 3_000), (3, 4_998)] {
            kind.script.push((at_ms + 5 * client, client, nudge([shape(0, held)].into_iter(), at_ms)));
        }
        kind.script
            .extend((0..9).map(|client| (at_ms, client, nudge([shape(1 + client, 0)].into_iter(), 1))));
    }
    for at_ms in (250..MILLISECONDS).step_by(500) {
        kind.script.push((at_ms, 4, define(format!("hold{at_ms}"), format!("{}.x := {at_ms}", shape(0, 0)))));
        kind.script.push((at_ms + 250, 4, Request::Remove { constraint: format!("hold{at_ms}") }));
    }
    kind.check();
}

#[test]
fn thousands_of_linked_shapes_are_deleted_and_pasted() {
    let mut kind = Kind { layout: (0..120).flat_map(|it| row(it, 60)).collect(), ..Kind::default() };
    for turn in 0..2 {
        let rows = 50 * turn..50 * turn + 50;
        let doomed =
            rows.clone().flat_map(|row| (0..60).map(move |at| Request::Delete { shape: shape(row, at) }));
        kind.script.push((200 + 2_000 * turn, 3 + turn, Request::Batch(doomed.collect())));
        let paste = rows.flat_map(|it| row(1_000 + it, 60));
        kind.script.push((1_200 + 2_000 * turn, 3 + turn, Request::Batch(paste.collect())));
    }
    for step in 0..MILLISECONDS / 2 {
        kind.script.push((2 * step, step % 9, nudge([shape(95 + step % 9 + step % 5, 0)].into_iter(), step)));
    }
    kind.check();
}

#[test]
fn a_backlog_comes_to_somebody_who_has_tied_what_a_colleague_placed() {
    let mut kind = Kind { layout: (0..303).flat_map(|it| row(it, 1)).collect(), ..Kind::default() };
    kind.script.push((0, 3, nudge((0..301).map(|row| shape(row, 0)), 1)));
    let tie = |row| define(format!("t{row}"), format!("{}.x = {}.x", shape(row, 0), shape(0, 0)));
    kind.script.push((1_100, 0, Request::Batch((1..301).map(tie).collect())));
    for step in 0..3 * MILLISECONDS {
        kind.script.push((step / 3, 2, nudge([shape(301, 0)].into_iter(), step)));
        kind.script.extend((step % 60 == 0).then(|| (step / 3, 0, nudge([shape(302, 0)].into_iter(), step))));
    }
    kind.check();
}
