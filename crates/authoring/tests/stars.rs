//! Batches that tie many shapes to one.

use loft_authoring::{Authoring, Restoring};
use loft_layout::{Layout, Request, Value, Writer};
use loft_solver::Tuning;

const TIES: usize = 4_000;

/// A solve of the star so far for each tie takes 8 million and more. Small thresholds take 1.7 million as it is.
fn most_steps() -> u64 {
    if Tuning::current() == Tuning::SMALL { 2_500_000 } else { 1_500_000 }
}

fn create(shape: String, x: usize) -> Request {
    Request::Create { shape, kind: "box".into(), values: vec![("x".into(), Value::Number(x as i64 * 1_000))] }
}

fn define(constraint: String, eq: String) -> Request {
    Request::Define { constraint, eq, adjust: None, computes: None }
}

fn edit(layout: &mut Layout, writer: u64, requests: impl IntoIterator<Item = Request>) -> loft_layout::Edit {
    layout.author(Writer::from_random(writer), 1, &Request::Batch(Vec::from_iter(requests))).unwrap().edit
}

/// With a gear that has nothing to do with the rest.
fn boxes() -> Layout {
    let (mut layout, others) = (Layout::new(), ["Datum", "A", "B"].map(|it| create(it.into(), 0)));
    edit(&mut layout, 1, (0..TIES).map(|n| create(format!("s{n}"), n)).chain(others));
    edit(&mut layout, 1, [define("gear".into(), "20 * A.x = B.x".into())]);
    assert!(!layout.raw().gears().is_empty());
    layout
}

fn steps(layout: &Layout) -> u64 {
    layout.raw().solver().steps()
}

#[test]
fn a_datum_comes_back_without_a_solve_for_each_of_its_ties() {
    let mut layout = boxes();
    edit(&mut layout, 1, (0..TIES).map(|n| define(format!("c{n}"), format!("s{n}.x = Datum.x + {n}"))));
    let pieces = layout.shape("Datum").unwrap().pieces();
    edit(&mut layout, 2, [Request::Delete { shape: "Datum".into() }]);
    let before = steps(&layout);
    let back = layout.restore(Writer::from_random(1), &pieces);
    assert!(steps(&layout) - before < most_steps(), "{}", steps(&layout) - before);
    assert_eq!((back.requests.iter().filter_map(Request::stated).count(), back.left_out.len()), (TIES, 0));
    edit(&mut layout, 1, back.requests);
    edit(&mut layout, 1, [Request::Set { values: vec![("Datum.x".into(), Value::Number(7))] }]);
    assert_eq!(layout.get("s3999.x"), Some(Value::Number(3_999_007)));
}

#[test]
fn labels_are_linked_without_a_solve_for_each_and_every_write_that_gives_way_is_named() {
    let mut layout = boxes();
    let label = |shape: String| (format!("{shape}.label"), Value::Text(shape));
    let values = (0..TIES).map(|n| format!("s{n}")).chain(["Datum".into()]).map(label).collect();
    edit(&mut layout, 2, [Request::Set { values }]);
    let before = steps(&layout);
    let links =
        edit(&mut layout, 1, (0..TIES).map(|n| define(format!("c{n}"), format!("s{n}.label = Datum.label"))));
    assert!(steps(&layout) - before < most_steps(), "{}", steps(&layout) - before);
    let is_named = |attribute: String| {
        let write = layout.attribute(&attribute).unwrap().written();
        links.named().any(|run| run.contains(&write))
    };
    assert!((0..TIES).all(|n| is_named(format!("s{n}.label"))) && !is_named("Datum.label".into()));
    assert_eq!(layout.get("s3999.label"), Some(Value::Text("Datum".into())));
}
