//! Edits that start from borrowed keeps.

use loft_authoring::Authoring;
use loft_layout::raw::Slot;
use loft_layout::{Correction, Field, Layout, Priority, Request, Value, Writer};

fn tie(shape: &str, eq: &str) -> Request {
    Request::Define { constraint: shape.into(), eq: eq.into(), adjust: None, computes: None }
}

fn remove(constraint: &str) -> Request {
    Request::Remove { constraint: constraint.into() }
}

/// B and C are kept at 10, and D hangs on B. The corrections keep B, C and E, which has no slot, at 110.
fn miskept(writer: Writer) -> (Layout, Vec<Correction>) {
    let mut layout = Layout::new();
    let shape = |id: &str| Request::Create { shape: id.into(), kind: "box".into(), values: vec![] };
    let ties = [tie("b", "B.x = A.x + 10"), tie("c", "C.x = A.x + 10"), tie("d", "D.x = B.x + 10")];
    for request in ["A", "B", "C", "D", "E"].map(shape).into_iter().chain(ties).chain(["b", "c"].map(remove))
    {
        layout.author(writer, 1, &request).unwrap();
    }
    let (field, id) = (Field::named("x", false), |name| layout.shape(name).unwrap().id());
    let kept = layout.raw().slot(layout.raw().attr_of(id("B"), &field).unwrap()).unwrap();
    let slot = Slot {
        version: Priority::new(1_000, Priority::MAX_WRITER, Priority::MAX_PART),
        keep: kept.keep.map(|(rank, _)| (rank, Value::Number(110_000))),
    };
    let correction = |name| Correction { shape: id(name), field: field.clone(), slot: slot.clone() };
    let corrections = ["B", "C", "E"].map(correction).into();
    (layout, corrections)
}

#[test]
fn the_edit_is_that_of_a_corrected_layout_and_nothing_else_stays() {
    let writer = Writer::from_random(1);
    for request in [
        Request::Set { values: vec![("B.x".into(), Value::Number(7))] },
        Request::Move { shapes: vec!["D".into(), "C".into()], dx: 1, dy: 0 },
        Request::Delete { shape: "B".into() },
        remove("d"),
        tie("e", "A.x = C.x + 1"),
        Request::Batch(vec![tie("e", "B.x = A.x + 1"), remove("e")]),
    ] {
        let (mut layout, corrections) = miskept(writer);
        let (mut colleague, mut corrected) = (layout.clone(), layout.foreseeing(&corrections).unwrap());
        let loan = layout.borrow_keeps(&corrections);
        assert_eq!(layout.get("D.x"), Some(Value::Number(120_000)));
        let edit = layout.author(writer, 2_000, &request).unwrap().edit;
        layout.return_keeps(loan);
        assert_eq!(edit.encode(), corrected.author(writer, 2_000, &request).unwrap().edit.encode());
        colleague.apply(&edit);
        colleague.solve();
        assert_eq!(layout.digest(), colleague.digest(), "{request:?}");
    }
}
