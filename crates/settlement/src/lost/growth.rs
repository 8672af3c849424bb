//! Tests that an edit costs settlement no more after thousands of runs have written the same attribute.

use std::collections::BTreeMap;

use loft_authoring::Authoring;
use loft_layout::{Layout, Request, Value, Writer};
use loft_wire::Author;

use super::Row;
use super::shelf::LOOKS;
use crate::{Retention, Trailing};

/// In each cut, so many new runs set `A.x` unseen by each other. Returns, for each quarter of 2,000 runs, the writes that
/// were looked at, the bytes that the checkpoint grew by, and the rows.
fn costs(runs_a_cut: u64, user: impl Fn(u64) -> Author, value: impl Fn(u64) -> i64) -> [[u64; 3]; 4] {
    let (mut trailing, mut library, mut run) = (Trailing::new(), BTreeMap::new(), 1);
    let mut cut = |trailing: &mut Trailing, bound_us| {
        let retention = Retention { total_bytes: 0, volume_bytes: 0 };
        trailing.cut(bound_us, Some(retention), &mut library).unwrap().rows
    };
    let create = Request::Create { shape: "A".into(), kind: "box".into(), values: Vec::new() };
    trailing.add(Layout::new().author(Writer::from_random(1), run, &create).unwrap().edit);
    cut(&mut trailing, run);
    [(); 4].map(|()| {
        let (bytes, mut rows, looks) = (trailing.checkpoint().len(), 0, LOOKS.get());
        for _ in 0..500 / runs_a_cut {
            for _ in 0..runs_a_cut {
                run += 1;
                let set = Request::Set { values: vec![("A.x".into(), Value::Number(value(run)))] };
                let writer = Writer::from_random(user(run).writer(run));
                trailing.add(trailing.layout().clone().author(writer, run, &set).unwrap().edit);
            }
            rows += cut(&mut trailing, run).iter().filter(|it| !matches!(it, Row::Replaced(_))).count();
        }
        [LOOKS.get() - looks, trailing.checkpoint().len().saturating_sub(bytes) as u64, rows as u64]
    })
}

#[track_caller]
fn assert_bounded(costs: [[u64; 3]; 4]) {
    let most = [100, 200, 3].map(|for_a_run| for_a_run * 500);
    assert!(
        costs.iter().all(|it| (0..3).all(|kind| it[kind] <= most[kind])),
        "looks, bytes, rows: {costs:?}"
    );
}

#[test]
fn a_write_costs_no_more_however_many_runs_have_lost_one_there() {
    assert_bounded(costs(10, |_| Author::SECRET, |run| run as i64));
    assert_bounded(costs(10, |run| Author(1 + run as u16 % 10), |run| run as i64));
}

#[test]
fn nor_however_many_have_written_the_value_that_shows() {
    assert_bounded(costs(2, |_| Author::SECRET, |_| 7));
}

#[test]
fn nor_however_many_are_in_its_cut() {
    assert_bounded(costs(500, |_| Author::SECRET, |run| run as i64));
}

#[test]
fn the_frames_between_a_wide_drags_first_and_last_are_not_watched() {
    let looks = [2, 20].map(|frames| {
        let (mut layout, mut trailing) = (Layout::new(), Trailing::new());
        let shapes = Vec::from_iter((0..300).map(|nth| format!("S{nth}")));
        let create =
            |shape: &String| Request::Create { shape: shape.clone(), kind: "box".into(), values: Vec::new() };
        let made = Request::Batch(shapes.iter().map(create).collect());
        for request in [made].into_iter().chain(vec![Request::Move { shapes, dx: 1, dy: 1 }; frames]) {
            trailing.add(layout.author(Writer::from_random(1), 1, &request).unwrap().edit);
        }
        let before = LOOKS.get();
        trailing.cut(layout.latest_time(), Some(Retention::ALL), &mut BTreeMap::new()).unwrap();
        LOOKS.get() - before
    });
    assert_eq!(looks[0], looks[1]);
}
