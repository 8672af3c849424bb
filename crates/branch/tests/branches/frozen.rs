//! Shelved edits that freeze and thaw.

use loft_layout::{Op, Ruling};

use super::*;

fn rule(layout: &mut Layout) {
    let verdicts = layout.judge_after(&[]);
    layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
    layout.solve();
}

fn freeze(name: &str, shapes: &[&str]) -> Request {
    parse(&format!(r#"{{"op":"freeze","freeze":"{name}","shapes":{shapes:?}}}"#))
}

/// Publishes edits as a backup has them, which takes the thaws at once. Returns what their author has once they are judged,
/// unless publishing has said that it leaves a tie of a frozen shape.
fn publish_from_a_backup(
    desk: &mut Desk,
    mut next: impl FnMut(&Layout) -> Option<Request>,
) -> Option<Layout> {
    rule(&mut desk.live);
    let (mut laptop, mut edits) = (desk.live.clone(), Vec::new());
    while let Some(request) = next(&laptop) {
        edits.extend(laptop.author(Writer::from_random(5), 0, &request).map(|it| it.edit));
        rule(&mut laptop);
    }
    let thaws = edits.iter().filter(|edit| edit.ops.iter().any(|op| matches!(op, Op::Thaw(_))));
    thaws.for_each(|edit| _ = desk.live.apply(edit));
    desk.live.solve();
    if let Some(post) = Branch::of(&desk.live, "b").shelve(2_000_000, &edits, "") {
        desk.live.author(Writer::from_random(6), 2_000_000, &post.unwrap()).unwrap();
    }
    rule(&mut desk.live);
    let leaves_a_tie = desk.questions().iter().any(|it| it.contains("stays: it ties a shape in the freeze"));
    desk.publish();
    (!leaves_a_tie).then_some(laptop)
}

fn publish_all(desk: &mut Desk, edits: &str) {
    let mut edits = edits.lines().map(parse);
    let laptop = publish_from_a_backup(desk, |_| edits.next());
    assert_same(&laptop.unwrap(), &desk.live, "");
}

#[test]
fn a_tie_after_a_shelved_freeze_moves_the_other_shape_and_its_removal_leaves_that_there() {
    let edits = r#"{"op":"freeze","freeze":"F","shapes":["C"]}
        {"op":"define","constraint":"ca","eq":"C.x = A.x + 500"}"#;
    for last in ["", "\n{\"op\":\"remove\",\"constraint\":\"ca\"}"] {
        let mut desk = Desk::new();
        publish_all(&mut desk, &format!("{edits}{last}"));
        assert_eq!(xs(&desk.live, ["A", "B", "C"]), [-500, -400, 0]);
        assert!(desk.live.shape("C").unwrap().is_frozen());
    }
}

#[test]
fn a_write_that_a_freeze_held_moves_nothing_after_its_thaw() {
    let edits = r#"{"op":"set","values":{"B.x":7,"C.x":7}}
        {"op":"thaw","freeze":"F"}"#;
    for is_shelved in [false, true] {
        let (mut desk, freeze) = (Desk::new(), r#"{"op":"freeze","freeze":"F","shapes":["A"]}"#);
        (!is_shelved).then(|| desk.colleague(freeze));
        publish_all(&mut desk, &if is_shelved { format!("{freeze}\n{edits}") } else { edits.into() });
        assert_eq!((xs(&desk.live, ["A", "B", "C"]), desk.live.has_freezes()), ([0, 100, 7], false));
    }
}

#[test]
fn a_frozen_value_that_a_tie_rounds_is_published_to_the_micrometre() {
    let mut desk = Desk::new();
    desk.colleague(r#"{"op":"define","constraint":"ac","eq":"A.x = 3 * C.x"}"#);
    desk.colleague(r#"{"op":"set","values":{"A.x":12.5}}"#);
    desk.colleague(r#"{"op":"define","constraint":"reads","eq":"A.gap := C.x"}"#);
    let edits = r#"{"op":"freeze","freeze":"F","shapes":["A"]}
        {"op":"set","values":{"C.x":4,"C.y":1}}"#;
    publish_all(&mut desk, edits);
    assert_eq!(desk.live.get("A.x"), Some(Value::Number(12_500)));
}

#[test]
fn a_sum_gives_way_as_its_author_saw_though_the_frozen_term_would_move_by_under_a_micrometre() {
    let edits = r#"{"op":"freeze","freeze":"F","shapes":["A"]}
        {"op":"define","constraint":"mid","eq":"A.y = (B.y + C.y) / 3"}
        {"op":"set","values":{"B.y":0}}
        {"op":"set","values":{"C.y":0.001}}"#;
    publish_all(&mut Desk::new(), edits);
}

/// Freezes and thaws B, which follows A, with C and some other boxes. A sum then makes A or C give way.
fn publish_a_sum_after_a_thaw(others: usize) {
    let (mut desk, others) = (Desk::new(), Vec::from_iter((0..others).map(|it| format!("N{it}"))));
    let create = |name| format!(r#"{{"op":"create","shape":"{name}","kind":"box"}}"#);
    others.iter().for_each(|name| desk.colleague(&create(name)));
    let shapes = Vec::from_iter(["B", "C"].into_iter().chain(others.iter().map(String::as_str)));
    let edits = r#"{"op":"thaw","freeze":"F"}
        {"op":"create","shape":"D","kind":"box"}
        {"op":"define","constraint":"sum","eq":"D.x + A.x = C.x + 10"}
        {"op":"define","constraint":"d","eq":"D.x := 5"}"#;
    let mut edits = [freeze("F", &shapes)].into_iter().chain(edits.lines().map(parse));
    let laptop = publish_from_a_backup(&mut desk, |_| edits.next());
    assert_same(&laptop.unwrap(), &desk.live, "another term gave way");
}

#[test]
fn after_a_shelved_thaw_the_same_term_of_a_sum_gives_way() {
    publish_a_sum_after_a_thaw(100);
}

#[test]
fn so_it_does_after_a_thaw_of_over_1_000_values() {
    publish_a_sum_after_a_thaw(200);
}

#[test]
fn a_shelved_freeze_keeps_the_value_that_it_saw_in_a_colleagues_shelved_edit() {
    let (mut desk, mut laptop) = (Desk::new(), Desk::new().live);
    let theirs = make(&mut laptop, 7, &parse(r#"{"op":"set","values":{"C.x":7}}"#));
    let own = make(&mut laptop, 5, &freeze("F", &["C"]));
    let posts = Branch::of(&desk.live, "b").shelve_since(u64::MAX, 2_000_000, &[own], &[&theirs], "");
    make(&mut desk.live, 6, &Request::Batch(posts.unwrap()));
    desk.publish();
    assert_eq!(xs(&desk.live, ["C"]), [7]);
}

#[test]
fn shelved_edits_among_freezes_and_thaws_are_published_as_they_were_made() {
    let mut compared = 0;
    for seed in seeds(600).chain([6_040, 13_031, 17_971]) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut desk = Desk::on(random_layout(random));
        let freeze_one = |layout: &Layout, name, random: &mut ChaCha8Rng| {
            let shape = layout.shapes().choose(random).map(|it| it.name().to_string());
            freeze(name, &Vec::from_iter(shape.as_deref()))
        };
        let old = freeze_one(&desk.live, "old", random);
        _ = desk.live.author(Writer::from_random(3), 0, &old);
        let mut turns = 0..14;
        let laptop = publish_from_a_backup(&mut desk, |laptop| {
            Some(match (turns.next()?, random.random_range(0..12)) {
                (_, 0 | 1) => freeze_one(laptop, "new", random),
                (_, 2) => Request::Thaw { freeze: "old".into() },
                (_, 3) => Request::Thaw { freeze: "new".into() },
                _ => random_request(laptop, random, 0),
            })
        });
        laptop.iter().for_each(|laptop| assert_same(laptop, &desk.live, &format!("seed {seed}")));
        compared += if laptop.is_some() { 1 } else { -1 };
    }
    assert!(compared > 0, "most seeds leave a tie");
}
