//! Shapes, values, names and formulas.

use serde_json::json;

use crate::harness::{Yard, definition, json_lines};

#[test]
fn attributes_left_out_are_zero_or_empty() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    for kind in ["box", "ellipse", "text", "valve", "pump", "tank", "davit"] {
        user.create(kind, kind, json!({}));
        let of = |attr| format!("{kind}.{attr}");
        user.sees(json!({of("x"): 0, of("y"): 0, of("w"): 0, of("h"): 0, of("label"): "", of("part"): ""}));
    }
    user.create("P", "pipe", json!({"y2": 7}));
    user.sees(json!({"P.x1": 0, "P.y1": 0, "P.x2": 0, "P.y2": 7, "P.bore": 0, "P.label": "", "P.part": ""}));
    user.sees(json!({"Nothing.x": null}));
}

#[test]
fn lengths_are_exact_within_their_range() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.create("A", "box", json!({"x": 999_999_999.999, "y": -1_000_000_000, "w": -0.001, "h": 1e3}));
    user.sees(json!({"A.x": 999_999_999.999, "A.y": -1_000_000_000, "A.w": -0.001, "A.h": 1000}));
    user.refused(json!({"op": "set", "values": {"A.x": 1_000_000_000.001}}));
    user.refused(json!({"op": "move", "shapes": ["A"], "dx": 0.002, "dy": 0}));
    user.set(json!({"A.x": 0.1}));
    user.edit(json!({"op": "move", "shapes": ["A"], "dx": 0.2, "dy": 0}));
    user.sees(json!({"A.x": 0.3}));
}

#[test]
fn shorthand_in_equations() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.create("A", "valve", json!({"x": 10, "y": 20, "w": 100, "h": 61}));
    for (shorthand, value) in
        [("left", 10.0), ("right", 110.0), ("top", 20.0), ("bottom", 81.0), ("cx", 60.0), ("cy", 50.5)]
    {
        user.create(shorthand, "box", json!({}));
        user.define(shorthand, &format!("{shorthand}.x = A.{shorthand} + 0.25"));
        user.sees(json!({format!("{shorthand}.x"): value + 0.25}));
    }
    user.check();
}

#[test]
fn further_attributes_are_sizes_or_text() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.create("A", "box", json!({"w": 100, "gap": 30, "system": "bilge"}));
    user.create("B", "box", json!({}));
    user.define("read", "B.x = A.right + A.gap");
    user.set(json!({"B.x": 500}));
    user.sees(json!({"A.x": 370, "A.gap": 30}));
    user.define("size", "B.h = A.gap");
    user.set(json!({"B.h": 40}));
    user.sees(json!({"A.gap": 40}));
    user.define("text", "B.label = A.system");
    user.sees(json!({"B.label": "bilge"}));
    user.set(json!({"B.label": "ballast", "B.weight": 12.5, "B.note": "new"}));
    user.sees(json!({"A.system": "ballast", "B.weight": 12.5, "B.note": "new"}));
    user.check();
}

#[test]
fn an_equation_cannot_name_a_further_attribute_that_was_never_set() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B");
    let answer = user.refused(definition("c", "B.x = A.rigth"));
    assert!(answer["message"].as_str().unwrap().contains("no attribute rigth"), "{answer}");
}

#[test]
fn any_text_is_an_id() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.create("A", "box", json!({"x": 7}));
    for id in ["P-101", "it's", "a.b", "1st", " ", "Kühler №2 🚢", "say \"hi\"\n", "max", "x = y"] {
        let quoted = format!("'{}'", id.replace('\'', "''"));
        user.create(id, "pipe", json!({}));
        let mut edit = definition(id, &format!("A.x = {quoted}.x1 - 1"));
        edit["adjust"] = json!([format!("{quoted}.x1")]);
        user.edit(edit);
        user.set(json!({format!("{quoted}.y1"): 3}));
        user.edit(json!({"op": "move", "shapes": [id], "dx": 0, "dy": 1}));
        user.sees(json!({format!("{quoted}.x1"): 8, format!("{quoted}.y1"): 4}));
        assert_eq!(user.verdict(id)["accepted"], true);
    }
    user.check();
    let lines = json_lines(&user.export());
    assert_eq!(lines.iter().find(|line| line["constraint"] == "it's").unwrap()["computes"], "'it''s'.x1");
    user.refused(json!({"op": "create", "shape": "", "kind": "box"}));
    user.refused(definition("", "A.y := 1"));
}

#[test]
fn formulas_round_once_at_the_end() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.create("A", "box", json!({"x": 1, "y": -2.5, "w": 1_000_000_000, "h": 0.001, "part": "KW-1"}));
    for (index, (attr, formula, value)) in [
        ("x", "A.x / 3 * 3", json!(1)),
        ("x", "A.x / 3 + A.x / 3", json!(0.667)),
        ("x", "-A.x / 3 - A.x / 3", json!(-0.667)),
        ("x", "A.h * A.h * 1000000", json!(1)),
        ("x", "A.w * A.w / A.w", json!(1_000_000_000)),
        ("x", "2 + 3 * 4 - 10 / 5 / 2 - 1", json!(12)),
        ("x", "(2 + 3) * -A.y", json!(12.5)),
        ("x", "max(A.x, A.y, 0) + min(A.x, A.y) * abs(A.y)", json!(-5.25)),
        ("x", "A.cy * 2", json!(-4.999)),
        ("label", r#""PN " & A.part"#, json!("PN KW-1")),
        ("label", r#""a\"\n\u00e9" & "'&""#, json!("a\"\né'&")),
        ("label", r#"A.x + 9 & "/" & A.y & "/" & A.x / 3"#, json!("10/-2.5/0.333")),
    ]
    .into_iter()
    .enumerate()
    {
        user.create(&format!("F{index}"), "box", json!({}));
        user.define(&format!("f{index}"), &format!("F{index}.{attr} := {formula}"));
        user.sees(json!({format!("F{index}.{attr}"): value}));
    }
    user.check();
}

#[test]
fn an_error_value_is_null_and_counts_as_a_violation_until_its_cause_is_gone() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B C");
    user.define("divide", "B.w := 100 / A.x");
    user.define("range", "C.w := A.w * 100000000");
    user.sees(json!({"B.w": null, "C.w": null}));
    let export = user.export();
    assert!(json_lines(&export)[1].get("w").unwrap().is_null(), "{export}");
    assert_eq!(loft_check::check(export.as_bytes()).unwrap().violated, 2);
    user.set(json!({"A.x": 8, "A.w": 1}));
    user.sees(json!({"B.w": 12.5, "C.w": 100_000_000}));
    user.check();
}

#[test]
fn roots_steps_choices_and_lengths_agree_with_the_checker() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.create("P", "pipe", json!({"x2": 300, "y2": 400}));
    user.create("A", "box", json!({}));
    user.define("w", "A.w := P.length");
    user.define("h", "A.h := sqrt(P.length * 2)");
    user.define("x", "A.x := round(P.x2, 600)");
    user.define("y", "A.y := if(P.y2 <= 0, -1, 1200 / P.y2)");
    user.define("label", r#"A.label := if(P.length > 450, "long", "short") & " pipe""#);
    user.sees(json!({"A.w": 500, "A.h": 31.623, "A.x": 600, "A.y": 3, "A.label": "long pipe"}));
    user.check();
    user.set(json!({"P.x2": -301, "P.y2": 0}));
    user.sees(json!({"A.w": 301, "A.h": 24.536, "A.x": -600, "A.y": -1, "A.label": "short pipe"}));
    user.check();
}
