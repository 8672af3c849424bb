//! Each kind of edit, made by one author.

use serde_json::json;

use crate::harness::{Yard, definition};

#[test]
fn a_move_sets_the_positions_that_change() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B C");
    user.create("P", "pipe", json!({"x1": 1, "y1": 2, "x2": 3, "y2": 4, "bore": 50}));
    user.define("ab", "B.x = A.right");
    user.edit(json!({"op": "move", "shapes": ["A", "B", "P"], "dx": 5, "dy": -1}));
    user.sees(json!({"A.x": 5, "A.y": -1, "A.w": 100, "B.x": 105, "C.x": 2000}));
    user.sees(json!({"P.x1": 6, "P.y1": 1, "P.x2": 8, "P.y2": 3, "P.bore": 50}));
}

#[test]
fn remove_and_delete_move_nothing() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B C D");
    user.define("ab", "B.x = A.right");
    user.define("bc", "C.x = B.right");
    user.define("span", "D.w := C.x");
    user.define("tag", r#"D.label := "at " & B.x"#);
    user.define("lock", "D.y := 77");
    user.set(json!({"A.x": 40}));
    let still = json!({"A.x": 40, "C.x": 240, "D.w": 240, "D.label": "at 140", "D.y": 77});
    user.delete("B");
    user.sees(still.clone());
    assert_eq!(user.constraints(), ["span", "lock"]);
    user.remove("span");
    user.remove("lock");
    user.sees(still.clone());
    user.sync();
    user.sees(still.clone());
    yard.user(0).sees(still);
    user.sees(json!({"B.x": null}));
    user.set(json!({"C.x": 0, "D.y": 1}));
    user.sees(json!({"A.x": 40, "D.w": 240, "D.y": 1}));
}

#[test]
fn an_id_is_free_again_once_its_owner_is_gone() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B");
    user.define("c", "B.x = A.right");
    user.refused(json!({"op": "create", "shape": "A", "kind": "box"}));
    user.refused(definition("c", "B.y = A.y"));
    user.delete("A");
    user.create("A", "pipe", json!({"y1": 9}));
    user.define("c", "B.y = A.y1");
    user.sync();
    user.sees(json!({"B.x": 100, "B.y": 9}));
    user.check();
}

#[test]
fn a_batch_is_applied_in_order_or_not_at_all() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A");
    let mut edits = vec![
        json!({"op": "create", "shape": "B", "kind": "box"}),
        definition("c1", "B.x = A.right"),
        json!({"op": "move", "shapes": ["B"], "dx": 5, "dy": 0}),
        json!({"op": "remove", "constraint": "c1"}),
        json!({"op": "set", "values": {"A.x": -1}}),
        definition("c2", "B.y = A.bottom"),
        json!({"op": "delete", "shape": "Nothing"}),
    ];
    user.refused(json!({"op": "batch", "edits": edits}));
    edits.pop();
    user.edit(json!({"op": "batch", "edits": edits}));
    assert_eq!(user.verdict("c2")["accepted"], true);
    user.sync();
    user.sees(json!({"A.x": -1, "B.x": 105, "B.y": 60}));
}

#[test]
fn an_author_may_edit_through_or_remove_a_pending_definition() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.go("offline");
    user.boxes("A B C");
    user.define("kept", "B.x = A.right");
    user.define("dropped", "C.x = B.right");
    user.set(json!({"C.x": 900}));
    user.remove("dropped");
    user.set(json!({"A.x": 1}));
    let values = json!({"A.x": 1, "B.x": 101, "C.x": 900});
    user.sees(values.clone());
    user.go("online");
    user.sync();
    user.sees(values);
    assert_eq!(user.constraints(), ["kept"]);
}

#[test]
fn a_bad_edit_is_refused_and_never_sent() {
    let yard = Yard::small();
    let (mut user, mut other) = (yard.user(0), yard.user(0));
    user.boxes("A B C");
    user.define("lock", "A.x := 0");
    user.define("link", "B.x = A.right");
    user.define("formula", "C.w := A.w");
    for edit in [
        json!({}),
        json!({"op": "explode"}),
        json!({"op": "create", "kind": "box"}),
        json!({"op": "create", "shape": "N", "kind": "box", "x": "wide"}),
        json!({"op": "create", "shape": "N", "kind": "box", "label": 3}),
        json!({"op": "set"}),
        json!({"op": "set", "values": {"C": 1}}),
        json!({"op": "set", "values": {"C.x": "wide"}}),
        json!({"op": "set", "values": {"C.x": [1]}}),
        json!({"op": "set", "values": {"C.x": 1, "Nothing.x": 1}}),
        json!({"op": "move", "shapes": ["C", "Nothing"], "dx": 1, "dy": 1}),
        json!({"op": "remove", "constraint": "nothing"}),
        json!({"op": "delete", "shape": "Nothing"}),
        json!({"op": "batch", "edits": [{"op": "sync"}]}),
        definition("c", "C.x = Nothing.x"),
        json!({"op": "set", "values": {"A.x": 1}}),
        json!({"op": "set", "values": {"B.x": 1}}),
        json!({"op": "set", "values": {"C.w": 1, "A.x": 1}}),
        json!({"op": "move", "shapes": ["B"], "dx": 1, "dy": 0}),
    ] {
        user.refused(edit);
    }
    other.sync();
    assert_eq!(other.digest(), user.digest());
    user.edit(json!({"op": "move", "shapes": ["B"], "dx": 1, "dy": 1}));
    user.sees(json!({"B.x": 100, "B.y": 1}));
}
