//! Shapes that are deleted together.

use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Op, Reason, Request, Value, Writer};

const SHAPES: usize = 400;

/// A chain whose values come from a write in its middle.
fn chain() -> (Layout, Writer) {
    let shape = |n| Request::Create { shape: format!("s{n}"), kind: "box".into(), values: vec![] };
    let link = |n: usize| Request::Define {
        constraint: format!("c{n}"),
        eq: format!("s{n}.x = s{}.right + 5", n - 1),
        adjust: None,
        computes: None,
    };
    let (mut layout, writer) = (Layout::new(), Writer::from_random(1));
    layout
        .author(writer, 1, &Request::Batch((0..SHAPES).map(shape).chain((1..SHAPES).map(link)).collect()))
        .unwrap();
    layout.author(writer, 2, &Request::Set { values: vec![("s200.x".into(), Value::Number(7))] }).unwrap();
    (layout, writer)
}

fn deletions(numbers: impl IntoIterator<Item = usize>) -> Vec<Request> {
    numbers.into_iter().map(|n| Request::Delete { shape: format!("s{n}") }).collect()
}

#[test]
fn they_move_nothing_and_take_keeps_and_solves_only_where_they_were_tied_to_the_rest() {
    let (mut layout, writer) = chain();
    let ends = |layout: &Layout| ["s0.x", "s399.x"].map(|name| layout.get(name));
    let (mut other, effort) = (layout.clone(), layout.effort());
    let edit = layout.author(writer, 3, &Request::Batch(deletions(2..398))).unwrap().edit;
    assert_eq!(ends(&layout), ends(&other));
    assert_eq!(edit.ops.iter().filter(|op| matches!(op, Op::Remove { keep: Some(_), .. })).count(), 2);
    assert_eq!((edit.removals().count(), edit.named().count()), (397, 1));
    assert!(layout.effort() - effort < 40);
    other.apply(&Edit::decode(&edit.encode()).unwrap());
    other.solve();
    assert_eq!((other.digest(), other.shape_count()), (layout.digest(), 4));
}

#[test]
fn the_rest_of_a_batch_and_a_rehearsal_see_them_gone_and_a_refusal_keeps_them() {
    let (mut layout, writer) = chain();
    let digest = layout.digest();
    let set = Request::Set { values: vec![("s20.x".into(), Value::Number(1))] };
    for last in [set, Request::Remove { constraint: "c20".into() }, Request::Delete { shape: "s20".into() }] {
        let batch = Request::Batch([deletions(10..30), vec![last]].concat());
        let refusal = layout.author(writer, 3, &batch).unwrap_err();
        assert_eq!((refusal.reason, refusal.item, layout.digest()), (Reason::Unknown, Some(20), digest));
    }
    let mut count = 0;
    layout.foresee(writer, &Request::Batch(deletions(10..30)), &mut |it| count = it.shape_count()).unwrap();
    assert_eq!((count, layout.digest()), (SHAPES - 20, digest));
}
