//! A removal falls with the definition that was to replace its constraint.

use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Request, Ruling, Sign, Value, Writer};

fn define(constraint: &str, eq: &str) -> Request {
    Request::Define { constraint: constraint.into(), eq: eq.into(), adjust: None, computes: None }
}

fn remove(constraint: &str) -> Request {
    Request::Remove { constraint: constraint.into() }
}

fn replace(constraint: &str, eq: &str) -> Request {
    Request::Batch(vec![remove("gap"), define(constraint, eq)])
}

fn freeze(shapes: &[&str]) -> Request {
    let sign = Sign { name: "aft".into(), ..Sign::default() }.into();
    Request::Freeze { sign, shapes: shapes.iter().map(|&it| it.into()).collect() }
}

fn make(layout: &mut Layout, writer: u64, request: Request) -> Edit {
    let mut authored = layout.author(Writer::from_random(writer), 0, &request).unwrap();
    layout.keep_in_reserve(authored.state_in_full());
    authored.edit
}

/// Gives the messages of the rejections.
fn judge(layout: &mut Layout) -> Vec<String> {
    *layout = Layout::load(&layout.checkpoint()).unwrap();
    let ruling = Ruling { verdicts: layout.judge_after(&[]), ..Ruling::default() };
    layout.apply_ruling(&ruling);
    layout.solve();
    ruling.verdicts.rejected.iter().map(|it| it.message()).collect()
}

/// B is tied to A. Some requests are made and judged, and then a laptop's arrive.
fn meeting(live: Vec<Request>, offline: Vec<Request>) -> (Layout, Vec<String>) {
    let mut layout = Layout::new();
    for shape in ["A", "B", "C"] {
        make(&mut layout, 1, Request::Create { shape: shape.into(), kind: "box".into(), values: Vec::new() });
    }
    make(&mut layout, 1, define("gap", OLD));
    judge(&mut layout);
    let mut laptop = layout.clone();
    for request in live {
        make(&mut layout, 1, request);
        assert_eq!(judge(&mut layout), [""; 0]);
    }
    offline.into_iter().for_each(|request| _ = layout.apply(&make(&mut laptop, 2, request)));
    let messages = judge(&mut layout);
    (layout, messages)
}

const OLD: &str = "B.x = A.x + 50";

fn ties_after(live: Vec<Request>, offline: Vec<Request>) -> Vec<String> {
    meeting(live, offline).0.constraints().map(|it| it.eq()).collect()
}

#[test]
fn a_frozen_block_keeps_a_tie_that_was_replaced_unheard_and_its_author_is_told() {
    let (layout, messages) = meeting(vec![freeze(&["A", "B"])], vec![replace("gap", "B.x = A.x + 80")]);
    assert_eq!(layout.constraint("gap").map(|it| it.eq()).as_deref(), Some(OLD));
    assert_eq!(layout.freeze("aft").unwrap().breaches(), []);
    assert!(matches!(&messages[..], [one] if one.ends_with(". The earlier gap stays")), "{messages:?}");
}

#[test]
fn so_it_does_after_several_turns() {
    let turns = ["B.y = A.y + 50", "B.x = A.x - 50", "B.y = A.y - 50"].map(|eq| replace("gap", eq));
    assert_eq!(ties_after(vec![freeze(&["A", "B"])], turns.into()), [OLD]);
}

#[test]
fn a_definition_with_another_id_replaces_a_tie_with_its_follower_or_its_attributes_and_no_other() {
    let after = |eq| ties_after(vec![freeze(&["A", "B", "C"])], vec![replace("new", eq)]);
    assert_eq!(after("B.x = C.x + 80"), [OLD]);
    assert_eq!(after("A.x = B.x - 80"), [OLD]);
    assert_eq!(after("C.x = B.x + 80"), [""; 0]);
}

#[test]
fn a_tie_stays_if_its_replacement_names_a_deleted_shape() {
    let delete = Request::Delete { shape: "C".into() };
    assert_eq!(ties_after(vec![delete], vec![replace("gap", "B.x = C.x")]), [OLD]);
}

#[test]
fn one_that_a_colleague_has_removed_or_replaced_too_does_not() {
    let hers = || vec![replace("gap", "B.x = C.x + 1")];
    assert_eq!(ties_after(vec![remove("gap"), freeze(&["B", "C"])], hers()), [""; 0]);
    assert_eq!(ties_after(vec![replace("gap", "B.x = C.x + 2")], hers()), ["B.x = C.x + 2"]);
}

#[test]
fn nor_does_one_whose_place_an_accepted_tie_has_taken() {
    let hers = vec![replace("gap", "B.x = C.x + 1"), define("next", "A.x = C.x")];
    assert_eq!(ties_after(vec![define("his", "B.x = C.x")], hers), ["B.x = C.x", "A.x = C.x"]);
}

#[test]
fn nor_one_that_would_move_what_has_been_frozen_since() {
    let shift = Request::Set { values: vec![("A.x".into(), Value::Number(7_000))] };
    let hers = vec![replace("gap", "B.x = C.x"), shift, freeze(&["A", "B"])];
    let (layout, _) = meeting(vec![Request::Delete { shape: "C".into() }], hers);
    assert_eq!((layout.constraints().count(), layout.freeze("aft").unwrap().breaches()), (0, vec![]));
}
