//! A pipe's length, and formulas that round or choose, where they meet the editor's other features.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value as Json, json};

use crate::desk::Desk;

const PIPE: &str = r#"{"shape":"P","kind":"pipe","x1":100,"y1":100,"x2":400,"y2":500,"bore":50}"#;
const BOX: &str = r#"{"shape":"A","kind":"box","x":1000,"y":900,"w":100,"h":60}"#;
const TURNS: [&str; 4] = ["clockwise", "anticlockwise", "mirror-across", "mirror-down"];

fn number(desk: &Desk, name: &str) -> f64 {
    let Some(loft_layout::Value::Number(raw)) = desk.host.layout.get(name) else { panic!("no {name}") };
    raw as f64 / 1000.0
}

fn shown(desk: &mut Desk, shape: &str) -> Json {
    desk.select(&[shape]);
    desk.run("panel")["shape"].take()
}

fn length_row(desk: &mut Desk) -> Json {
    let attributes = shown(desk, "P")["attributes"].take();
    let rows = Vec::from_iter(attributes.as_array().unwrap().iter().filter(|it| it["field"] == "length"));
    assert_eq!(rows.len(), 1);
    json!([rows[0]["value"], rows[0]["state"]])
}

#[test]
fn a_formula_follows_a_length_and_shows_as_it_was_typed() {
    let mut desk = Desk::new(&[PIPE, BOX, r#"{"constraint":"c","eq":"A.h := P.length / 10"}"#]);
    assert!(desk.define("A.w := P.length + 5"));
    assert_eq!([number(&desk, "A.w"), number(&desk, "A.h")], [505.0, 50.0]);
    assert!(desk.set("P", "y2", "100"));
    assert_eq!(number(&desk, "A.w"), 305.0);
    assert_eq!(shown(&mut desk, "A")["constraints"].to_string().matches("P.length").count(), 2);

    desk.edit(json!({"op": "check", "check": "k", "rule": "P.length <= 250"}));
    assert_eq!(shown(&mut desk, "P")["checks"][0]["rule"], "P.length <= 250");
}

#[test]
fn a_pipes_own_length_wins() {
    let mut desk = Desk::new(&[PIPE, BOX]);
    assert_eq!(desk.call("addAttribute", json!({"shape": "P", "field": "length", "typed": "70 mm"})), true);
    assert!(desk.define("A.w = P.length") && desk.set("P", "length", "80"));
    assert_eq!([number(&desk, "A.w"), number(&desk, "P.x2")], [80.0, 400.0]);
    assert_eq!(length_row(&mut desk), json!(["80", "source"]));
}

#[test]
fn typing_a_length_moves_whichever_end_can_move_alone() {
    let mut desk = Desk::new(&[PIPE, BOX]);
    let ends = |desk: &Desk| ["P.x1", "P.y1", "P.x2", "P.y2"].map(|it| number(desk, it));
    assert_eq!(length_row(&mut desk), json!(["500", "measured"]));
    assert!(desk.set("P", "length", "1000 mm"));
    assert_eq!(ends(&desk), [100.0, 100.0, 700.0, 900.0]);
    desk.run("undo");
    assert!(desk.define("P.x2 := 400") && desk.set("P", "length", "250"));
    assert_eq!(ends(&desk), [250.0, 300.0, 400.0, 500.0]);

    assert!(desk.define("P.x1 = P.x2 - 150"));
    for (typed, cause) in [("300", "tied to each other"), ("0", "more than 0"), ("long", "not a length")] {
        assert!(!desk.set("P", "length", typed));
        assert!(desk.problem().to_string().contains(cause), "{typed}");
        assert_eq!(ends(&desk), [250.0, 300.0, 400.0, 500.0]);
    }
}

#[test]
fn a_turn_a_mirror_or_a_copy_changes_no_formulas_result() {
    let formulas = [
        "A.a := P.length",
        "A.b := round(P.x2 - P.x1, 70) + round(P.y1 - A.cy, 40)",
        "A.c := sqrt(abs(P.x2 - A.right) + 3)",
        "A.d := if(P.x1 < A.x - 200, P.y2 - P.y1, A.cx - P.x2)",
        "A.e := if(A.bottom - P.y1 >= 0, 1, 2) + if(P.length = 500, 10, 20)",
    ];
    for seed in 0..40 {
        let (mut desk, mut dice) = (Desk::new(&[PIPE, BOX]), ChaCha8Rng::seed_from_u64(seed));
        assert!(formulas.iter().all(|eq| desk.define(eq)));
        desk.drag(&["A"], [0; 2].map(|_| f64::from(dice.random_range(-1500..500))));
        let results = |desk: &mut Desk| {
            let names = desk.selected();
            let owner = names.iter().find(|it| desk.host.layout.shape(it).unwrap().kind() == "box").unwrap();
            assert_eq!(desk.host.layout.shape(owner).unwrap().constraints().len(), formulas.len());
            ["a", "b", "c", "d", "e"].map(|field| number(desk, &loft_layout::attribute_name(owner, field)))
        };
        desk.select(&["P", "A"]);
        let before = results(&mut desk);
        for _ in 0..6 {
            let done = match dice.random_range(0..TURNS.len() + 1) {
                0 => desk.run("duplicate"),
                turn => desk.call("turn", json!({"turn": TURNS[turn - 1]})),
            };
            assert_eq!(done, true, "seed {seed}: {}", desk.problem());
            assert_eq!(results(&mut desk), before, "seed {seed}");
        }
    }
}
