//! An undo or a cancelled drag gives way to the colleagues' edits that it had not seen. No editor has a part in that.

use std::collections::BTreeSet;

use loft_editor::Host;
use loft_layout::{Closing, Layout, Request, Value};
use loft_settlement::Retention;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value as Json, json};

use crate::desk::{Desk, seeds};
use crate::yard::{ANA, BEN, CY, Yard};

const LINK: &str = "B.x = A.right + 200";

#[test]
fn an_undo_gives_way_to_an_unseen_write_unless_a_later_move_stands() {
    for steps in ["c", "du", "dudu", "dduu", "duru", "dcu", "d", "dc", "ddu", "dud", "dur", "ddudu"] {
        for (shape, first) in ["A", "B"].into_iter().flat_map(|it| [ANA, BEN, CY].map(|first| (it, first))) {
            let mut yard = Yard::new(&[LINK]);
            yard.at(BEN).set("B", "x", "900");
            yard.fiddle(ANA, &[shape], steps);
            let hers = yard.desks[ANA].mm(["A.x"]);
            yard.send(&[first]);
            let expected = if hers == [0.0] { ([600.0], vec![]) } else { (hers, vec![[BEN, ANA]]) };
            assert_eq!((yard.settled(["A.x"]), yard.told()), expected, "{steps} of {shape}, {first} first");
        }
    }
}

#[test]
fn each_value_gives_way_by_itself() {
    let mut yard = Yard::new(&[]);
    yard.at(BEN).drag(&["A"], [800.0, 700.0]);
    yard.at(ANA).set("A", "x", "100");
    yard.fiddle(ANA, &["A"], "c");
    assert_eq!((yard.settled(["A.x", "A.y"]), yard.told()), ([100.0, 700.0], vec![[BEN, ANA]]));
}

#[test]
fn a_move_that_an_undo_returns_to_is_lost_to_a_later_one() {
    let mut yard = Yard::new(&[]);
    yard.at(ANA).set("A", "x", "100");
    yard.at(BEN).set("A", "x", "800");
    yard.fiddle(ANA, &["A"], "du");
    assert_eq!((yard.settled(["A.x"]), yard.told()), ([800.0], vec![[ANA, BEN]]));
}

#[test]
fn a_reinstated_value_is_still_its_authors_to_correct_or_undo_and_a_colleagues_to_change() {
    for (shape, has_heard) in ["A", "B"].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for (who, x) in [(BEN, None), (BEN, Some(700.0)), (CY, Some(700.0))] {
            let mut yard = Yard::new(&[LINK]);
            yard.at(BEN).set("B", "x", "900");
            yard.send(&[BEN]);
            yard.hear(CY);
            let act = |yard: &mut Yard| match x {
                Some(x) => assert!(yard.at(who).set("B", "x", &format!("{x}"))),
                None => assert_eq!(yard.at(who).run("undo"), Json::Null),
            };
            if !has_heard {
                act(&mut yard);
            }
            yard.fiddle(ANA, &[shape], "c");
            yard.send(&[ANA]);
            if has_heard {
                assert_eq!(yard.settled(["B.x"]), [900.0]);
                act(&mut yard);
            }
            let expected = ([x.unwrap_or(300.0)], vec![]);
            assert_eq!((yard.settled(["B.x"]), yard.told()), expected, "{shape} {has_heard} {who}");
        }
    }
}

#[test]
fn a_reinstated_value_is_lost_only_to_an_edit_that_has_not_seen_it() {
    for has_heard in [false, true] {
        let mut yard = Yard::new(&[]);
        yard.at(BEN).set("A", "x", "900");
        yard.fiddle(ANA, &["A"], "c");
        yard.send(&[ANA, BEN]);
        if has_heard {
            yard.hear(ANA);
        }
        yard.at(ANA).set("A", "x", "5");
        assert_eq!((yard.settled(["A.x"]), yard.told().len()), ([5.0], usize::from(!has_heard)));
    }
}

#[test]
fn a_removal_after_the_undo_keeps_what_the_colleague_had_moved() {
    for order in [[ANA, BEN], [BEN, ANA], [CY, CY]] {
        let mut yard = Yard::new(&[LINK]);
        yard.at(BEN).set("B", "x", "900");
        yard.fiddle(ANA, &["A"], "du");
        yard.at(ANA).edit(json!({"op": "remove", "constraint": "c1"}));
        order.into_iter().for_each(|who| yard.send(&[who]));
        assert_eq!((yard.settled(["A.x", "B.x"]), yard.told()), ([600.0, 900.0], vec![]));
    }
}

#[test]
fn a_reinstated_value_outlasts_a_replay_and_needs_no_past() {
    for total_bytes in [0, u64::MAX] {
        let mut yard = Yard::new(&[LINK, "C.y = B.y"]);
        yard.retention = Retention { total_bytes, volume_bytes: 0 };
        yard.at(CY).edit(json!({"op": "remove", "constraint": "c2"}));
        yard.at(BEN).set("B", "x", "900");
        yard.fiddle(ANA, &["A"], "du");
        [BEN, ANA, CY].into_iter().for_each(|who| yard.send(&[who]));
        assert_eq!((yard.settled(["A.x", "B.x"]), yard.told()), ([600.0, 900.0], vec![]));
    }
}

#[test]
fn in_a_sum_it_is_the_undo_that_gives_way() {
    let mut yard = Yard::new(&["C.w = A.w + B.w"]);
    yard.at(ANA).set("C", "w", "200");
    yard.at(ANA).set("B", "w", "100");
    yard.settled([]);
    yard.at(BEN).set("A", "w", "70");
    yard.at(ANA).set("B", "w", "40");
    yard.at(CY).set("C", "w", "500");
    yard.fiddle(CY, &[], "u");
    assert_eq!((yard.settled(["A.w", "B.w", "C.w"]), yard.told()), ([70.0, 40.0, 110.0], vec![]));
}

#[test]
fn the_undo_of_a_label_or_of_a_constraint_gives_way_too() {
    let mut yard = Yard::new(&[]);
    yard.at(BEN).set("A", "label", "his");
    yard.at(BEN).set("B", "x", "900");
    yard.at(ANA).set("A", "label", "hers");
    yard.at(ANA).define("B.x = A.x + 7");
    yard.fiddle(ANA, &[], "uu");
    assert_eq!((yard.settled(["A.x", "B.x"]), yard.told()), ([0.0, 900.0], vec![]));
    assert_eq!(yard.desks[ANA].text("A.label"), "his");
}

#[test]
fn gestures_that_were_taken_back_unseen_leave_no_trace_however_the_edits_arrive() {
    let mut corrected = BTreeSet::new();
    for seed in seeds(1_000) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut yard = Yard::new(&[LINK, "C.x = B.right + 200", "B.y = A.y"]);
        let (mut without, mut meant) = (yard.live.clone(), Vec::new());
        for turn in 0..14 {
            let (who, shape) = (random.random_range(0..3), *["A", "B", "C"].choose(&mut random).unwrap());
            let unsent = yard.desks[who].host.edits.len();
            match random.random_range(0..4) {
                0 => {
                    yard.at(who).set(shape, ["x", "y"].choose(&mut random).unwrap(), &format!("{turn}7"));
                    meant.extend_from_slice(&yard.desks[who].host.edits[unsent..]);
                }
                1 => {
                    let steps = ["c", "du", "dduu", "duru"].choose(&mut random).unwrap();
                    yard.fiddle(who, &[shape, "B"][..random.random_range(1..=2)], steps);
                }
                2 => {
                    let some = yard.desks[who].host.edits.drain(..random.random_range(0..=unsent)).collect();
                    yard.cut(some);
                }
                _ if random.random() => yard.send(&[who]),
                _ => _ = yard.settled([]),
            }
        }
        yard.settled([]);
        meant.iter().for_each(|edit| _ = without.apply(edit));
        without.solve();
        let places = |layout: &Layout| ["A.x", "A.y", "B.x", "B.y", "C.x", "C.y"].map(|it| layout.get(it));
        assert_eq!(places(&yard.live), places(&without), "seed {seed}");
        corrected.insert(yard.log.iter().any(|(_, ruling)| !ruling.corrections.is_empty()));
    }
    assert_eq!(corrected.len(), 2);
}

#[test]
fn the_undo_of_a_turn_stands_whole_and_the_colleague_is_told() {
    let mut yard = Yard::new(&[]);
    yard.at(ANA).select(&["A"]);
    assert!(yard.at(ANA).turn("clockwise"));
    assert_eq!(yard.settled(["A.x", "A.y"]), [20.0, -20.0]);
    yard.at(BEN).set("A", "x", "25");
    yard.fiddle(ANA, &[], "u");
    assert_eq!((yard.settled(["A.x", "A.y"]), yard.told()), ([0.0, 0.0], vec![[BEN, ANA]]));
}

#[test]
fn a_cancelled_drag_gives_way_to_a_colleagues_undo() {
    let mut yard = Yard::new(&[]);
    yard.at(BEN).set("A", "x", "800");
    assert_eq!(yard.settled(["A.x"]), [800.0]);
    yard.fiddle(ANA, &["A"], "c");
    yard.fiddle(BEN, &[], "u");
    assert_eq!(yard.settled(["A.x"]), [0.0], "his undo is reverted");
}

#[test]
fn a_cancelled_drag_gives_way_to_a_new_tie() {
    let mut yard = Yard::new(&[]);
    assert!(yard.at(BEN).define("B.x = A.x + 900"));
    yard.fiddle(ANA, &["B"], "c");
    assert_eq!(yard.settled(["A.x"]), [0.0], "the leader has moved");
}

#[test]
fn an_undo_gives_way_to_an_emptying() {
    let mut yard = Yard::new(&[]);
    yard.at(BEN).edit(json!({"op": "set", "values": {"A.weight": 12}}));
    assert_eq!(yard.settled(["A.weight"]), [12.0]);
    assert!(yard.at(BEN).set("A", "weight", "") && yard.at(ANA).set("A", "weight", "5"));
    yard.fiddle(ANA, &[], "u");
    yard.settled([]);
    assert_eq!(yard.live.get("A.weight"), None, "it has a weight");
}

#[test]
fn an_undo_does_not_give_way_to_a_write_that_had_reached_it() {
    let mut yard = Yard::new(&[]);
    yard.at(BEN).set("A", "x", "800");
    yard.fiddle(ANA, &["A"], "d");
    assert_eq!(yard.settled(["A.x"]), [50.0]);
    for steps in ["u", "c"] {
        yard.fiddle(ANA, &["A"], steps);
        assert_eq!((yard.settled(["A.x"]), yard.told()), ([0.0], vec![[BEN, ANA]]));
    }
}

#[test]
fn an_undo_does_not_give_way_to_a_loss_that_was_dismissed() {
    let mut yard = Yard::new(&[]);
    yard.at(BEN).set("A", "x", "800");
    yard.fiddle(ANA, &["A"], "d");
    yard.send(&[ANA, BEN]);
    let key = yard.open.values().next().unwrap().key();
    yard.at(BEN).host.edit(&Request::Close { key, closing: Closing::DismissedByLoser }).unwrap();
    yard.fiddle(ANA, &[], "u");
    assert_eq!(yard.settled(["A.x"]), [0.0]);
}

#[test]
fn nobody_is_told_of_a_return_to_a_value_that_was_knowingly_replaced() {
    for (steps, is_first) in ["c", "du"].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut yard = Yard::new(&[]);
        yard.at(ANA).set("A", "x", "100");
        yard.settled([]);
        yard.fiddle(ANA, &["A"], if is_first { steps } else { "" });
        yard.at(BEN).set("A", "x", "800");
        yard.send(&[BEN]);
        yard.hear(CY);
        yard.at(CY).set("A", "x", "900");
        yard.fiddle(ANA, &["A"], if is_first { "" } else { steps });
        assert_eq!((yard.settled(["A.x"]), yard.told()), ([900.0], vec![]), "{steps} {is_first}");
    }
}

#[test]
fn a_value_that_an_undo_returns_to_is_not_lost_untold_for_being_a_colleagues() {
    let mut yard = Yard::new(&[]);
    yard.at(CY).set("A", "x", "100");
    yard.send(&[CY]);
    yard.hear(ANA);
    yard.at(BEN).set("A", "x", "800");
    yard.fiddle(ANA, &["A"], "c");
    assert_eq!((yard.settled(["A.x"]), yard.told()), ([800.0], vec![[ANA, BEN]]));
}

#[test]
fn a_cancelled_drag_gives_way_where_a_colleague_has_moved_and_untied_its_shape() {
    for first in [ANA, BEN, CY] {
        let mut yard = Yard::new(&[LINK]);
        yard.at(BEN).set("A", "x", "800");
        yard.at(BEN).edit(json!({"op": "remove", "constraint": "c1"}));
        yard.fiddle(ANA, &["B"], "c");
        yard.send(&[first]);
        assert_eq!((yard.settled(["A.x", "B.x"]), yard.told()), ([800.0, 1100.0], vec![]));
    }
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

/// The same for the undos of a turn, of a new shape, and of the removal of a lock.
fn undos_that_do_more_than_write() -> [(bool, Vec<[usize; 2]>); 3] {
    [
        undone_over(|desk| assert!(desk.turn("clockwise")), &[]),
        undone_over(|desk| _ = desk.run("duplicate"), &[]),
        undone_over(|desk| _ = desk.call("remove", json!({"constraint": "c1"})), &["A.x = 0"]),
    ]
}

#[test]
fn a_colleague_is_told_of_whatever_an_undo_does_not_give_way_to() {
    for (shows, told) in undos_that_do_more_than_write() {
        assert_eq!(told.contains(&[BEN, ANA]), !shows);
    }
}

#[test]
#[should_panic(expected = "his value is reverted")]
fn an_undo_that_turns_deletes_or_locks_gives_way_too() {
    assert!(undos_that_do_more_than_write().iter().any(|it| it.0), "his value is reverted");
}
