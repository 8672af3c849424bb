//! What each form of constraint computes, and which definitions a copy can refuse by itself.

use serde_json::{Value, json};

use crate::harness::{User, Yard, blamed, definition};

#[test]
fn a_multi_way_constraint_moves_either_side_and_resizes_neither() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B");
    user.define("gap", "B.x = A.right + 50");
    user.sees(json!({"A.x": 0, "B.x": 150}));
    user.set(json!({"B.x": 1000}));
    user.sees(json!({"A.x": 850, "A.w": 100, "B.x": 1000}));
    user.set(json!({"A.w": 200}));
    user.sees(json!({"A.x": 750, "A.w": 200, "B.x": 1000}));
    user.set(json!({"A.x": 0}));
    user.sees(json!({"A.w": 200, "B.x": 250}));
}

#[test]
fn the_follower_gives_way_with_whatever_hangs_on_it() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B C");
    user.define("hang", "C.x = B.right");
    user.set(json!({"C.x": 5000}));
    user.define("edge", "B.right = A.x");
    user.sees(json!({"A.x": 0, "B.x": -100, "B.w": 100, "C.x": 0}));
}

#[test]
fn a_locked_follower_makes_the_other_side_give_way() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("Frame A");
    user.define("lock", "Frame.x := 12000");
    user.define("link", "Frame.x = A.x + 1");
    user.sees(json!({"Frame.x": 12000, "A.x": 11999}));
}

#[test]
fn three_attributes_sizes_and_text() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B M T");
    user.define("middle", "M.cx = (A.cx + B.cx) / 2");
    user.define("sum", "T.w = A.w + B.w");
    user.sees(json!({"M.x": 500, "T.w": 200}));
    user.set(json!({"A.x": 200}));
    user.set(json!({"M.x": 700}));
    user.sees(json!({"A.x": 200, "M.x": 700, "B.x": 1200}));
    user.set(json!({"T.w": 50, "A.w": 80}));
    user.sees(json!({"B.w": -30}));
    user.set(json!({"A.part": "KW-1"}));
    user.define("tag", "T.label = A.part");
    user.sees(json!({"T.label": "KW-1"}));
    user.set(json!({"T.label": "KW-2"}));
    user.sees(json!({"A.part": "KW-2"}));
    user.check();
}

#[test]
fn a_one_way_formula_computes_its_left_side_only() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B C D");
    user.define("span", "D.w := B.x - A.right");
    user.define("clear", "C.x := max(A.right, B.right) + 20");
    user.sees(json!({"D.w": 900, "C.x": 1120}));
    user.set(json!({"A.x": 2000, "D.w": 1}));
    user.sees(json!({"D.w": -1100, "C.x": 2120, "B.x": 1000}));
}

#[test]
fn adjust_replaces_the_adjustable_set_and_names_the_follower() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B");
    let adjusting =
        |adjust| json!({"op": "define", "constraint": "c", "eq": "B.x = A.right", "adjust": adjust});
    for bad in [json!([]), json!(["B.y"]), json!(["Nothing.x"]), json!("B.x")] {
        user.refused(adjusting(bad));
    }
    user.edit(adjusting(json!(["A.w", "B.x"])));
    user.sees(json!({"A.x": 0, "A.w": 1000, "B.x": 1000}));
    user.set(json!({"B.x": 300}));
    user.sees(json!({"A.x": 0, "A.w": 300}));
    user.set(json!({"A.w": 40}));
    user.sees(json!({"A.x": 0, "B.x": 40}));
    user.check();
}

#[test]
fn a_division_rounds_the_computed_attribute() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B");
    user.define("third", "3 * B.w = A.w");
    user.sees(json!({"A.w": 100, "B.w": 33.333}));
    user.set(json!({"A.w": -200}));
    user.sees(json!({"B.w": -66.667}));
    user.check();
    user.set(json!({"B.w": 33.333}));
    user.sees(json!({"A.w": 99.999}));
}

#[test]
fn a_rigid_group_does_not_creep_when_dragged_from_different_ends() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B C");
    user.set(json!({"A.w": 0.001, "B.w": 0.002, "C.w": 0.005}));
    user.define("ab", "B.cx = A.cx");
    user.define("bc", "C.cx = B.cx");
    user.set(json!({"A.x": 0}));
    let before = user.ask(json!({"op": "get", "attrs": ["A.x", "B.x", "C.x"]}))["values"].take();
    for (shape, dx) in [("C", -5), ("A", 9), ("B", -7), ("C", 3)].repeat(3) {
        user.edit(json!({"op": "move", "shapes": [shape], "dx": dx, "dy": 0}));
        user.check();
    }
    user.sees(before);
}

#[test]
fn an_attribute_that_cancels_out_takes_no_part() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B");
    user.define("width", "A.right - A.left = 70");
    user.sees(json!({"A.x": 0, "A.w": 70}));
    user.define("link", "B.y = A.y + B.x - B.x + 5");
    user.define("no_cycle", "B.x = A.y");
    user.sees(json!({"B.y": 5, "B.x": 0}));
    user.refused(definition("empty", "B.h = B.h"));
    user.refused(
        json!({"op": "define", "constraint": "c", "eq": "B.h + B.w = A.h + B.w", "adjust": ["B.w"]}),
    );
    user.check();
}

#[track_caller]
fn clash(user: &mut User, eq: &str, reason: &str) -> Value {
    let answer = user.refused(definition("new", eq));
    assert_eq!((&answer["reason"], &answer["constraint"]), (&json!(reason), &json!("new")), "{answer}");
    answer
}

#[test]
fn a_cycle_is_refused_with_the_constraints_responsible() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B C D");
    user.define("ab", "B.x = A.right");
    user.define("bc", "C.x = B.x + 10");
    user.define("bd", "D.x = B.x + 20");
    user.define("read", "D.y := C.x");
    assert_eq!(blamed(&clash(&mut user, "A.x = C.x + 5", "cycle")), ["ab", "bc"]);
    assert_eq!(blamed(&clash(&mut user, "C.x = B.x + 10", "cycle")), ["bc"]);
    assert!(blamed(&clash(&mut user, "A.w := C.x", "cycle")).contains(&"ab"));
    assert!(blamed(&clash(&mut user, "A.x := D.y", "cycle")).contains(&"read"));
    assert!(blamed(&clash(&mut user, "A.h := A.h + 1", "cycle")).is_empty());
    user.remove("bc");
    user.define("new", "A.x = C.x + 5");
    assert_eq!(user.verdict("new")["accepted"], true);
}

#[test]
fn a_conflict_is_refused_with_the_constraints_responsible() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B C D M");
    user.define("ab", "B.x = A.right");
    user.define("aside", "D.x = A.x");
    user.define("lock_a", "A.x := 0");
    user.define("lock_c", "C.x := 5000");
    assert_eq!(blamed(&clash(&mut user, "B.x := 100", "conflict")), ["ab", "lock_a"]);
    assert_eq!(blamed(&clash(&mut user, "C.x := 5000", "conflict")), ["lock_c"]);
    assert_eq!(blamed(&clash(&mut user, "C.x = B.x", "conflict")), ["ab", "lock_a", "lock_c"]);
    // Two locks on a group that is not rigid are no conflict.
    user.define("middle", "M.x = (B.x + C.x) / 2");
    user.sees(json!({"M.x": 2550}));
    user.check();
}

#[test]
fn an_equation_outside_the_grammar_is_refused() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B");
    let deep = format!("A.x := {}1{}", "(".repeat(20_000), ")".repeat(20_000));
    for eq in [
        "",
        "A.x",
        "A.x = ",
        "A.x == B.x",
        "A.x = B.x = 3",
        "A.x = B",
        "'A.x = 1",
        "A.x = (B.x",
        "1 = 2",
        "1 := A.x",
        "A.x = B.x * B.y",
        "A.x = 1 / B.x",
        "A.x = B.x / 0",
        "A.x = max(B.x, 1)",
        "A.x := cbrt(B.x)",
        "A.x := max()",
        "A.x = B.label",
        "A.x := \"wide\"",
        "A.x + A.y := 1",
        "A.label = B.label & \"x\"",
        "A.label := \"open",
        &deep,
    ] {
        user.refused(definition("c", eq));
    }
}

#[test]
fn repeats_follow_their_standard_and_have_the_next_tags() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("Std");
    user.create("U", "pump", json!({"y": 500, "w": 400, "label": "P-101"}));
    user.define("size", "U.h := Std.h");
    let repeat = |shape, copies, dx| json!({"op": "repeat", "shapes": [shape], "copies": copies, "dx": dx});
    for (bad, reason) in
        [(repeat("X", 2, 9), "unknown"), (repeat("U", 0, 9), "malformed"), (repeat("U", 2, 0), "malformed")]
    {
        assert_eq!(user.refused(bad)["reason"], reason);
    }
    let answer = user.answered(repeat("U", 2, 1000), "applied");
    let last = answer["copies"][1]["U"].as_str().unwrap();
    user.set(json!({"Std.h": 90}));
    user.sees(json!({format!("{last}.x"): 2000, format!("{last}.h"): 90, format!("{last}.label"): "P-103"}));
}
