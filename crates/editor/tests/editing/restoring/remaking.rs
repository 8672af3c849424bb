//! What comes back with a deleted shape: how it was, and what the loss's own author had last made of it.

use loft_editor::{Editor, Host, Solo};
use loft_layout::{Cause, Loss, Request};
use serde_json::json;

use super::{edit, event, heir_of, pair, receive, reopened_with, server_after};
use crate::desk::Desk;

/// The equations that a loss's edit would define.
fn equations_in(loss: &Loss) -> Vec<String> {
    let equation = |it: &Request| if let Request::Define { eq, .. } = it { Some(eq.clone()) } else { None };
    loss.remake.iter().filter_map(equation).collect()
}

fn define(desk: &mut Desk, constraint: &str, eq: &str) {
    edit(desk, json!({"op": "define", "constraint": constraint, "eq": eq}));
}

fn remove(desk: &mut Desk, constraint: &str) {
    edit(desk, json!({"op": "remove", "constraint": constraint}));
}

/// Ana labels B, Ben deletes it, and she and Cat each do something more, all apart. B is tied by `gap` and `tall`.
/// Returns the lost constraints and the restored ones, as her next tab and then Ben have them.
fn lost_and_restored(hers: fn(&mut Desk), cats: fn(&mut Desk)) -> Vec<[Vec<String>; 2]> {
    let (mut first, _) = pair(&[]);
    define(&mut first, "gap", "B.x = A.right + 200");
    define(&mut first, "tall", "B.h = 70");
    let start = first.host.layout.clone();
    let [mut ana, mut ben, mut cat] = [11, 12, 13].map(|writer| {
        let mut desk = Desk { host: Solo::new(writer), editor: Editor::new(writer) };
        desk.host.layout = start.clone();
        desk
    });
    assert!(ana.set("B", "label", "Ana’s"));
    hers(&mut ana);
    cats(&mut cat);
    edit(&mut ben, json!({"op": "delete", "shape": "B"}));
    let mut server = server_after(&start, [&ben, &ana]);
    cat.host.edits.iter().for_each(|edit| _ = server.apply(edit));
    server.solve();
    let mut patched = server_after(&start, [&ben, &cat]);
    patched.merge(&server.patch(patched.base())).unwrap();
    patched.solve();
    receive(&mut ben, &ana);
    receive(&mut ben, &cat);
    let author = ana.host.edits[0].writer;
    let desks = [heir_of(&ana, 500, &server), heir_of(&ana, 500, &patched), ben];
    let summary = |mut desk: Desk| {
        let mut losses = desk.losses();
        losses.retain(|it| it.cause == Cause::Overridden || it.colleague == Some(author));
        let mut restored = equations_in(&losses[0]);
        assert!(losses.iter().all(|it| equations_in(it) == restored));
        restored.sort();
        [losses.into_iter().flat_map(|it| it.constraints).collect(), restored]
    };
    desks.map(summary).into()
}

fn assert_all_are(found: &[[Vec<String>; 2]], lost: &[&str], restored: &[&str]) {
    assert!(found.iter().all(|it| it[0] == lost && it[1] == restored), "{found:?}");
}

#[test]
fn a_constraint_that_its_author_took_back_is_neither_lost_nor_restored() {
    let hers = |ana: &mut Desk| {
        define(ana, "tried", "C.y = B.y");
        define(ana, "kept", "B.w = 30");
        remove(ana, "tried");
    };
    assert_all_are(
        &lost_and_restored(hers, |_| ()),
        &["B.w = 30"],
        &["B.h = 70", "B.w = 30", "B.x = A.right + 200"],
    );
}

#[test]
fn nor_is_an_older_one_that_they_removed() {
    assert_all_are(&lost_and_restored(|ana| remove(ana, "tall"), |_| ()), &[], &["B.x = A.right + 200"]);
}

#[test]
fn what_a_third_person_did_to_the_shape_is_theirs_to_restore() {
    let cats = |cat: &mut Desk| {
        define(cat, "cats", "C.y = B.y");
        remove(cat, "gap");
        define(cat, "gap", "B.x = A.right + 5");
    };
    assert_all_are(&lost_and_restored(|_| (), cats), &[], &["B.h = 70", "B.x = A.right + 200"]);
}

#[test]
fn each_loss_on_a_deleted_shape_restores_all_of_its_authors_values() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.set("B", "label", "Inlet") && ana.set("B", "part", "KW-7"));
    edit(&mut ben, json!({"op": "delete", "shape": "B"}));
    let mut later = reopened_with(&ana, &ben.host.layout);
    let losses = later.losses();
    assert_eq!(losses.len(), 2);
    later.host.edit(&losses[0].request().unwrap()).unwrap();
    assert_eq!([later.text("B.label"), later.text("B.part")], ["Inlet", "KW-7"]);
}

#[test]
fn a_constraint_that_would_be_refused_does_not_keep_the_shape_away() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.set("B", "label", "Inlet"));
    define(&mut ana, "anas", "B.x = 500");
    define(&mut ben, "bens", "B.x = 100");
    edit(&mut ben, json!({"op": "delete", "shape": "B"}));
    let mut later = reopened_with(&ana, &ben.host.layout);
    let loss = later.losses().remove(0);
    let mut event = event(&later, &loss);
    edit(&mut later, event["restore"].take());
    assert_eq!((later.text("B.label"), later.equations()), ("Inlet".into(), vec!["B.x = 100".into()]));
    assert!(event["left_out"][0].as_str().unwrap().contains("anas"), "{event}");
}

/// The event of Ana's loss, and her next copy, which has made its `restore`.
fn restored(ana: &Desk, ben: &Desk) -> (serde_json::Value, Desk) {
    let mut later = reopened_with(ana, &ben.host.layout);
    let loss = later.losses().into_iter().find(|it| it.shape.as_deref() == Some("B")).unwrap();
    let event = event(&later, &loss);
    edit(&mut later, event["restore"].clone());
    (event, later)
}

fn delete(desk: &mut Desk, shape: &str) {
    edit(desk, json!({"op": "delete", "shape": shape}));
}

#[test]
fn a_check_that_would_be_refused_does_not_keep_the_shape_away() {
    let (mut ana, mut ben) = pair(&["B.y = A.y"]);
    assert!(ana.set("B", "label", "Inlet"));
    edit(&mut ben, json!({"op": "set", "values": {"C.q": 1}}));
    edit(&mut ben, json!({"op": "check", "check": "k", "rule": "B.x <= C.q"}));
    ["B", "C"].into_iter().for_each(|shape| delete(&mut ben, shape));
    edit(&mut ben, json!({"op": "create", "shape": "C", "kind": "box", "x": 600, "w": 100, "h": 60}));
    let (event, later) = restored(&ana, &ben);
    assert_eq!(later.equations(), ["B.y = A.y"]);
    assert!(event["left_out"][0].as_str().unwrap().contains("no attribute q"), "{event}");
}

#[test]
fn a_constraint_whose_id_is_taken_does_not_take_that_of_another_which_comes_back() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.set("B", "label", "Inlet"));
    define(&mut ben, "t", "B.y = A.y");
    define(&mut ben, "t_2", "B.x = A.x");
    delete(&mut ben, "B");
    define(&mut ben, "t", "C.y = 4");
    assert_eq!(restored(&ana, &ben).1.equations().len(), 3);
}

#[test]
fn nor_that_of_one_which_went_with_another_shape() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.set("B", "label", "Inlet"));
    define(&mut ben, "t", "B.y = A.y");
    define(&mut ben, "t_2", "C.x = A.x");
    ["B", "C"].into_iter().for_each(|shape| delete(&mut ben, shape));
    define(&mut ben, "t", "A.w = 4");
    let later = restored(&ana, &ben).1;
    assert_eq!(later.equations().len(), 2);
    assert!(later.host.layout.constraint("t_2").is_none());
}

#[test]
fn sound_constraints_come_back_among_many_that_would_be_refused() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.set("B", "label", "Inlet"));
    for at in 0..100 {
        edit(&mut ben, json!({"op": "create", "shape": format!("S{at}"), "kind": "box"}));
        let (eq, adjust) = (format!("S{at}.y = B.y"), [format!("S{at}.y")]);
        edit(&mut ben, json!({"op": "define", "constraint": format!("b{at}"), "eq": eq, "adjust": adjust}));
    }
    delete(&mut ben, "B");
    (0..100).step_by(2).for_each(|at| define(&mut ben, &format!("l{at}"), &format!("S{at}.y = 5")));
    let (event, later) = restored(&ana, &ben);
    assert_eq!((event["left_out"].as_array().unwrap().len(), later.equations().len()), (50, 100));
}

#[test]
fn constraints_that_wait_for_another_shape_do_not_clash_with_each_other() {
    let (mut ana, mut ben) = pair(&["B.y = A.y"]);
    define(&mut ana, "anas", "B.w = A.w");
    define(&mut ben, "bens", "B.w = A.w + 3");
    ["B", "A"].into_iter().for_each(|shape| delete(&mut ben, shape));
    let mut later = reopened_with(&ana, &ben.host.layout);
    let loss = later.losses().into_iter().find(|it| equations_in(it).len() == 3).unwrap();
    let mut event = event(&later, &loss);
    edit(&mut later, event["restore"].take());
    let other = if loss.shape.unwrap() == "A" { "B" } else { "A" };
    edit(&mut later, json!({"op": "create", "shape": other, "kind": "box"}));
    event["later"].as_array().unwrap().iter().for_each(|tie| edit(&mut later, tie.clone()));
    assert_eq!((event["left_out"].as_array().unwrap().len(), later.equations().len()), (1, 2));
}

#[test]
fn a_tie_that_two_deleted_shapes_share_keeps_none_of_their_others_away() {
    let (mut ana, mut ben) = pair(&["B.y = A.y", "C.w = A.w", "C.h = B.h"]);
    assert!(["A", "B", "C"].iter().all(|shape| ana.set(shape, "label", "Inlet")));
    let deletions = ["A", "B", "C"].map(|shape| json!({"op": "delete", "shape": shape}));
    edit(&mut ben, json!({"op": "batch", "edits": deletions}));
    ana.exchange(&mut ben);
    let events = Vec::from_iter(ana.losses().iter().map(|loss| event(&ana, loss)));
    events.iter().for_each(|event| edit(&mut ana, event["restore"].clone()));
    for tie in events.iter().flat_map(|event| event["later"].as_array().expect("it is a list of edits")) {
        _ = ana.host.edit(&loft_formats::parse_edit(&tie.to_string()).unwrap());
    }
    assert_eq!(ana.equations().len(), 3);
}

#[test]
fn a_lost_value_comes_back_where_a_colleague_had_one_of_the_other_kind() {
    for (hers, his, name) in
        [(json!("abc"), json!(3), "B.'foo~text'"), (json!(3), json!("abc"), "B.'foo~number'")]
    {
        let (mut ana, mut ben) = pair(&[]);
        edit(&mut ana, json!({"op": "set", "values": {"B.foo": hers}}));
        edit(&mut ben, json!({"op": "set", "values": {"B.foo": his}}));
        let both = [&ana, &ben].map(|it| it.host.layout.get("B.foo"));
        delete(&mut ben, "B");
        let later = restored(&ana, &ben).1;
        assert_eq!([name, "B.foo"].map(|it| later.host.layout.get(it)), both);
    }
}
