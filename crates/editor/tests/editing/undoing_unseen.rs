//! An undo or a cancelled drag is an ordinary edit. Against one that it had not seen, the later wins, and both are told.

use loft_layout::Value;
use serde_json::json;

use crate::desk::Desk;
use crate::yard::{ANA, BEN, CY, Yard};

const LINK: &str = "B.x = A.right + 200";

#[test]
fn an_undo_beats_an_earlier_write_that_it_had_not_seen_and_its_author_is_told() {
    for steps in ["c", "du", "dudu", "dduu", "duru", "dcu", "d", "dc", "ddu", "dud", "dur", "ddudu"] {
        for (shape, first) in ["A", "B"].into_iter().flat_map(|it| [ANA, BEN, CY].map(|first| (it, first))) {
            let mut yard = Yard::new(&[LINK]);
            yard.at(BEN).set("B", "x", "900");
            yard.fiddle(ANA, &[shape], steps);
            let expected = (yard.desks[ANA].mm(["A.x"]), vec![[BEN, ANA]]);
            yard.send(&[first]);
            assert_eq!((yard.settled(["A.x"]), yard.told()), expected, "{steps} of {shape}, {first} first");
        }
    }
}

#[test]
fn an_undo_is_lost_to_a_later_write_that_had_not_seen_it() {
    let mut yard = Yard::new(&[]);
    yard.at(ANA).set("A", "x", "100");
    yard.settled([]);
    yard.fiddle(ANA, &[], "u");
    yard.at(BEN).set("A", "x", "800");
    assert_eq!((yard.settled(["A.x"]), yard.told()), ([800.0], vec![[ANA, BEN]]));
}

#[test]
fn the_write_that_an_undo_has_beaten_can_be_brought_back() {
    let mut yard = Yard::new(&[LINK]);
    yard.at(BEN).set("B", "x", "900");
    yard.fiddle(ANA, &["A"], "du");
    assert_eq!(yard.settled(["B.x"]), [300.0]);
    let lost = Vec::from_iter(yard.open.values().cloned());
    assert_eq!(yard.at(BEN).bring_back(&lost), [""; 0]);
    assert_eq!((yard.settled(["A.x", "B.x"]), yard.told()), ([600.0, 900.0], vec![]));
}

#[test]
fn an_undo_leaves_alone_what_its_step_did_not_change() {
    let mut yard = Yard::new(&[]);
    yard.at(ANA).edit(json!({"op": "set", "values": {"A.label": "hers"}}));
    yard.at(ANA).drag(&["A"], [50.0, 0.0]);
    yard.settled([]);
    yard.at(BEN).set("A", "y", "700");
    yard.fiddle(ANA, &[], "u");
    assert_eq!((yard.settled(["A.x", "A.y"]), yard.told()), ([0.0, 700.0], vec![]));
}

/// Ana takes a step and undoes it, not having seen that Ben has moved her selection. Returns whether that shows, and who is told.
fn undone_over(step: impl Fn(&mut Desk), equations: &[&str]) -> (bool, Vec<[usize; 2]>) {
    let mut yard = Yard::new(equations);
    yard.at(ANA).select(&["A"]);
    step(yard.at(ANA));
    yard.send(&[ANA]);
    yard.hear(BEN);
    let shape = yard.at(ANA).selected().remove(0);
    assert!(yard.at(BEN).set(&shape, "x", "25"));
    yard.fiddle(ANA, &[], "u");
    yard.settled([]);
    (yard.live.get(&format!("{shape}.x")) == Some(Value::Number(25_000)), yard.told())
}

#[test]
fn so_it_is_with_the_undo_of_a_turn_of_a_new_shape_and_of_a_locks_removal() {
    for outcome in [
        undone_over(|desk| assert!(desk.turn("clockwise")), &[]),
        undone_over(|desk| _ = desk.run("duplicate"), &[]),
        undone_over(|desk| _ = desk.call("remove", json!({"constraint": "c1"})), &["A.x = 0"]),
    ] {
        assert_eq!(outcome, (false, vec![[BEN, ANA]]));
    }
}
