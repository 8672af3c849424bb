//! Relations that look like loops, and bounds, as one person makes and uses them.

use loft_authoring::Authoring;
use loft_layout::{Reason, Writer};
use loft_piping::{LayoutPiping, ProblemKind};
use serde_json::{Value as Json, json};

use crate::desk::Desk;

/// A level pipe A of 1,000, an upright B of 500, and a level C of 3,000.
pub const Z: [&str; 10] = [
    r#"{"shape":"A","kind":"pipe","x2":1000,"bore":20}"#,
    r#"{"shape":"B","kind":"pipe","y2":500,"bore":20}"#,
    r#"{"shape":"C","kind":"pipe","x2":4000,"bore":20}"#,
    r#"{"constraint":"z1","eq":"A.y2 = A.y1"}"#,
    r#"{"constraint":"z2","eq":"B.x1 = A.x2"}"#,
    r#"{"constraint":"z3","eq":"B.y1 = A.y2"}"#,
    r#"{"constraint":"z4","eq":"B.x2 = B.x1"}"#,
    r#"{"constraint":"z5","eq":"C.x1 = B.x2"}"#,
    r#"{"constraint":"z6","eq":"C.y1 = B.y2"}"#,
    r#"{"constraint":"z7","eq":"C.y2 = C.y1"}"#,
];

/// One field of each row in a shape's list of constraints that is a relation.
fn relations(desk: &mut Desk, shape: &str, field: &str) -> Vec<Json> {
    desk.select(&[shape]);
    let shape = desk.run("panel")["shape"].take();
    assert_eq!(shape["checks"], json!([]));
    let rows = shape["constraints"].as_array().unwrap().iter();
    rows.filter(|it| !it["check"].is_null()).map(|it| it[field].clone()).collect()
}

fn broken(desk: &Desk) -> Vec<String> {
    desk.host.layout.checks().filter_map(|it| Some(loft_piping::CheckPiping::problem(&it)?.message)).collect()
}

#[test]
fn a_typed_equation_shows_as_typed_and_is_undone_and_removed_as_one_thing() {
    let (mut desk, eq) = (Desk::new(&Z), "C.x2 - C.x1 = A.x2 - A.x1");
    assert!(desk.define(eq));
    assert_eq!(desk.mm(["A.x1", "B.x1", "C.x2"]), [0.0, 1000.0, 2000.0]);
    assert_eq!([relations(&mut desk, "A", "eq"), relations(&mut desk, "C", "eq")], [[eq], [eq]]);
    desk.run("undo");
    assert_eq!((desk.mm(["C.x2"]), desk.equations().len(), desk.host.layout.check_count()), ([4000.0], 7, 0));
    desk.run("redo");
    let check = relations(&mut desk, "A", "check").remove(0);
    assert_eq!(desk.call("removeCheck", json!({"check": check})), true);
    assert_eq!((desk.mm(["C.x2"]), desk.equations().len(), desk.host.layout.check_count()), ([2000.0], 7, 0));
    desk.run("undo");
    assert_eq!(relations(&mut desk, "A", "eq"), [eq]);
}

#[test]
fn equal_length_leaves_the_first_pipe_alone_and_a_relation_is_restated_when_its_tie_has_gone() {
    let mut desk = Desk::new(&Z);
    assert!(desk.constrain(&["C", "A", "B"], "equal-length"), "{}", desk.problem());
    assert_eq!(desk.mm(["A.x1", "C.x1", "C.x2", "B.y1", "B.y2"]), [-2000.0, 1000.0, 4000.0, -2500.0, 500.0]);
    desk.run("undo");
    assert!(desk.constrain(&["A", "C"], "equal-length"));
    desk.call("remove", json!({"constraint": "z4"}));
    desk.edit(json!({"op": "set", "values": {"A.x2": 1100}}));
    desk.select(&["A"]);
    let problems = desk.run("panel")["shape"]["problems"].take();
    let problem = problems.as_array().unwrap().iter().find(|it| !it["restate"].is_null()).unwrap();
    assert_eq!(problem["title"], "Broken: C.length = A.length");
    assert_eq!(desk.call("restate", json!({"check": problem["restate"]})), true);
    desk.edit(json!({"op": "set", "values": {"A.x2": 1300}}));
    let [a1, a2, c1, c2] = desk.mm(["A.x1", "A.x2", "C.x1", "C.x2"]);
    assert_eq!((a2, a2 - a1), (1300.0, c2 - c1));
}

const XS: [&str; 5] = ["A.x", "B.x", "C.x", "D.x", "E.x"];

#[test]
fn any_of_some_distributed_shapes_can_be_dragged_or_typed_and_that_undone() {
    let mut desk = Desk::boxes(&[(0, 0), (130, 0), (500, 0), (700, 0), (1200, 0)], &[]);
    assert!(desk.constrain(&["A", "B", "C", "D", "E"], "distribute-across"));
    let start = [0.0, 300.0, 600.0, 900.0, 1200.0];
    for (at, shape) in ["A", "B", "C", "D", "E"].into_iter().enumerate() {
        desk.drag(&[shape], [60.0, 0.0]);
        let xs = desk.mm(XS);
        assert_eq!(xs[at], start[at] + 60.0);
        assert!(xs[0] == 0.0 || xs[4] == 1200.0, "{xs:?}");
        assert!(xs.windows(3).all(|it| it[0] + it[2] == 2.0 * it[1]), "{xs:?}");
        assert_eq!(desk.run("undo"), Json::Null);
        assert_eq!(desk.mm(XS), start);
        assert!(desk.set(shape, "x", "450"));
        assert_eq!(desk.mm(XS)[at], 450.0);
        desk.run("undo");
    }
    desk.drag(&["B", "C"], [7.0, 0.0]);
    assert_eq!(desk.mm(XS), start.map(|it| it + 7.0));
}

#[test]
fn a_flange_keeps_its_distance_from_its_pump_though_it_rides() {
    let mut desk = Desk::new(&[
        r#"{"shape":"U","kind":"pump","x":0,"y":0,"w":200,"h":200}"#,
        r#"{"shape":"P","kind":"pipe","x1":3000,"y1":100,"x2":200,"y2":100,"bore":10}"#,
        r#"{"constraint":"c1","eq":"P.x2 = U.right"}"#,
        r#"{"constraint":"c2","eq":"P.y2 = U.cy"}"#,
        r#"{"constraint":"c3","eq":"P.y1 = P.y2"}"#,
    ]);
    desk.call("place", json!({"kind": "flange", "from": [1500, 100], "to": [1500, 100]}));
    let flange = desk.selected().remove(0);
    let [x, y] = ["x", "y"].map(|field| format!("{flange}.{field}"));
    assert!(desk.define(&format!("{x} = U.right + 155")), "{}", desk.problem());
    assert_eq!(desk.mm([&x, "U.x", "P.x1"]), [355.0, 0.0, 3000.0]);
    desk.drag(&["U"], [100.0, 0.0]);
    desk.drag(&[&flange], [50.0, 0.0]);
    assert!(desk.set("P", "x1", "900"));
    assert_eq!(desk.mm([&x, "U.x"]), [505.0, 150.0]);
    let tie = relations(&mut desk, "U", "name").remove(0);
    assert_eq!(desk.call("setGap", json!({"constraint": tie, "typed": "200"})), true);
    assert_eq!(desk.mm([&x, "U.x"]), [550.0, 150.0]);
    desk.run("undo");
    desk.select(&["U", "P", &flange]);
    assert_eq!(desk.call("turn", json!({"turn": "clockwise"})), true, "{}", desk.problem());
    desk.drag(&["U"], [0.0, 30.0]);
    let [flange, pump] = desk.mm([&y, "U.bottom"]);
    assert_eq!((flange - pump, broken(&desk)), (155.0, vec![]));
}

/// B is at least 200 right of A, and C is tied to B.
fn cleared() -> Desk {
    let mut desk = Desk::boxes(&[(0, 0), (500, 0), (700, 0)], &["C.x = B.right + 100"]);
    desk.select(&["A", "B"]);
    assert_eq!(desk.call("constrain", json!({"recipe": "at-least", "gap": "200"})), true);
    desk
}

#[test]
fn a_bound_pushes_stops_a_drag_and_is_named_by_why() {
    let (mut desk, xs) = (cleared(), ["A.x", "B.x", "C.x"]);
    assert_eq!(relations(&mut desk, "B", "eq"), ["B.x >= A.right + 200"]);
    desk.drag(&["C"], [-900.0, 0.0]);
    assert_eq!(desk.mm(xs), [0.0, 300.0, 500.0]);
    desk.drag(&["A"], [50.0, 0.0]);
    assert_eq!(desk.mm(xs), [50.0, 350.0, 550.0]);
    let why = desk.call("why", json!({"attribute": "C.x"}));
    assert_eq!([&why["steps"][1]["eq"], &why["source"]["attribute"]], ["B.x >= A.right + 200", "A.x"]);
    let check = relations(&mut desk, "A", "check").remove(0);
    assert_eq!(desk.call("restate", json!({"check": check, "typed": "300"})), true);
    assert_eq!((desk.mm(xs), relations(&mut desk, "B", "gap")), ([50.0, 450.0, 650.0], vec![json!("300")]));
    (0..3).for_each(|_| assert_eq!(desk.run("undo"), Json::Null));
    assert_eq!(desk.mm(xs), [0.0, 500.0, 700.0]);
    desk.run("undo");
    assert_eq!((desk.equations().len(), desk.host.layout.get("B.wanted_x")), (1, None));
}

#[test]
fn a_bound_is_copied_and_turned_with_its_shapes() {
    let mut desk = cleared();
    desk.select(&["A", "B", "C"]);
    let text = desk.run("copy");
    assert_eq!(desk.call("paste", json!({"text": text, "at": [-4600, 3030]})), true);
    let copies = desk.selected();
    let [a, b] = [0, 1].map(|at| format!("{}.x", copies[at]));
    assert_eq!(desk.mm([&a, &b]), [-5000.0, -4500.0]);
    desk.drag(&[&copies[0]], [1000.0, 0.0]);
    assert_eq!(desk.mm([&b, "B.x"]), [-3700.0, 500.0]);
    desk.select(&["A", "B", "C"]);
    assert_eq!(desk.call("turn", json!({"turn": "anticlockwise"})), true, "{}", desk.problem());
    assert_eq!(relations(&mut desk, "B", "eq"), ["B.bottom <= A.y - 200"]);
    desk.drag(&["C"], [-5000.0, 5000.0]);
    let [bulkhead, pump] = desk.mm(["A.y", "B.bottom"]);
    assert_eq!((bulkhead - pump, desk.host.layout.get("B.wanted_x")), (200.0, None));
}

#[test]
fn a_write_that_goes_through_shows_though_a_colleague_has_removed_the_bound() {
    for is_removal_later in [false, true] {
        let mut yard = crate::yard::Yard::opening(cleared().host.layout);
        for who in if is_removal_later { [0, 1] } else { [1, 0] } {
            let desk = yard.at(who);
            if who == 0 {
                desk.drag(&["C"], [40.0, 0.0]);
            } else {
                let check = relations(desk, "B", "check").remove(0);
                desk.call("removeCheck", json!({"check": check}));
            }
        }
        assert_eq!(yard.settled(["B.x", "C.x"]), [540.0, 740.0]);
    }
}

#[test]
fn of_two_bounds_at_once_the_loser_is_told_and_can_apply_it_again() {
    let mut yard = crate::yard::Yard::new(&[]);
    let bounds = [("low", "B.x >= A.right + 50"), ("high", "B.right <= C.x - 50")];
    let [low, high] = bounds.map(|(id, eq)| json!({"op": "define", "constraint": id, "eq": eq}));
    yard.at(0).edit(low);
    yard.at(1).edit(high.clone());
    assert_eq!(yard.settled(["B.x"]), [300.0]);
    assert_eq!(yard.desks[1].problem()["reason"], "conflict");
    yard.at(1).edit(high);
    yard.at(1).drag(&["B"], [900.0, 0.0]);
    assert_eq!(yard.settled(["B.x"]), [450.0]);
    yard.at(0).drag(&["B"], [-900.0, 0.0]);
    assert_eq!(yard.settled(["B.x"]), [150.0]);
}

/// Boxes A, B and C with some bounds, once two people have each made an edit unheard. Until a server's sweep, it is listed.
fn after_a_race(bounds: &[Json], edits: [&Json; 2]) -> crate::yard::Yard {
    let mut yard = crate::yard::Yard::new(&[]);
    bounds.iter().for_each(|it| yard.at(0).edit(it.clone()));
    yard.settled([]);
    edits.into_iter().enumerate().for_each(|(who, it)| yard.at(who).edit(it.clone()));
    yard.settled([]);
    assert!(yard.live.problems().iter().any(|it| it.kind == ProblemKind::Bound), "{edits:?}");
    yard.sweep();
    assert_eq!((yard.settled(["B.x"]), yard.live.problems()), ([300.0], Vec::new()), "{edits:?}");
    yard
}

#[test]
fn a_bound_that_is_removed_while_a_colleague_adds_or_removes_another_stops_pushing() {
    let bounds = [("low", "B.x >= A.right + 50"), ("high", "B.right <= C.x - 50")];
    let [no_low, no_high] = bounds.map(|(id, _)| json!({"op": "remove", "constraint": id}));
    let both @ [low, high] = &bounds.map(|(id, eq)| json!({"op": "define", "constraint": id, "eq": eq}));
    let room = |mut yard: crate::yard::Yard| {
        [0, 900].map(|x| {
            yard.at(0).edit(json!({"op": "set", "values": {"B.x": x}}));
            yard.settled(["B.x"])[0]
        })
    };
    for edits in [[&no_low, high], [high, &no_low]] {
        assert_eq!(room(after_a_race(std::slice::from_ref(low), edits)), [0.0, 450.0]);
    }
    assert_eq!(room(after_a_race(both, [&no_low, &no_high])), [0.0, 900.0]);
}

#[test]
fn a_formula_that_was_typed_needs_no_bound() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &[]);
    desk.edit(json!({"op": "set", "values": {"B.wanted_x": 300}}));
    desk.edit(json!({"op": "define", "constraint": "own", "eq": "B.x := max(B.wanted_x, A.x + 150)"}));
    let layout = &desk.host.layout;
    assert_eq!((layout.problems(), loft_authoring::repairs_for(layout)), (Vec::new(), Vec::new()));
}

#[test]
fn a_bound_does_not_push_through_a_tie_that_was_removed_meanwhile() {
    let define = |id, eq| json!({"op": "define", "constraint": id, "eq": eq});
    let before = [define("low", "B.x >= A.right + 50"), define("tie", "C.x = B.right + 200")];
    let edits = [&json!({"op": "remove", "constraint": "tie"}), &define("high", "C.x <= A.x + 700")];
    let mut yard = after_a_race(&before, edits);
    yard.at(0).edit(json!({"op": "set", "values": {"B.x": 900}}));
    assert_eq!(yard.settled(["B.x", "C.x"]), [900.0, 600.0]);
}

#[test]
fn such_a_bound_is_removed_by_its_id() {
    let mut yard = crate::yard::Yard::new(&[]);
    for (id, eq) in
        [("low", "A.x >= -500"), ("tie", "B.x = A.right + 200"), ("apart", "B.x >= A.right + 200")]
    {
        yard.at(0).edit(json!({"op": "define", "constraint": id, "eq": eq}));
    }
    yard.settled([]);
    yard.at(0).edit(json!({"op": "remove", "constraint": "tie"}));
    yard.at(1).edit(json!({"op": "define", "constraint": "high", "eq": "B.right <= C.x - 50"}));
    yard.settled([]);
    yard.at(0).edit(json!({"op": "remove", "constraint": "high"}));
    yard.settled([]);
    assert!(yard.live.check("high").is_none(), "the bound's check has stayed");
}

#[test]
fn a_lock_holds_a_shape_that_a_relation_places() {
    let sorted = |desk: &Desk| std::collections::BTreeSet::from_iter(desk.equations());
    for (is_typed, locked) in [(true, "C"), (true, "D"), (false, "B"), (false, "C")] {
        let mut desk = Desk::boxes(&[(0, 0), (300, 0), (600, 0), (900, 0)], &[]);
        let row = ["A", "B", "C", "D"];
        match is_typed {
            true => assert!(desk.define("C.x - B.x = B.x - A.x") && desk.define("D.x - C.x = C.x - B.x")),
            false => assert!(desk.constrain(&row, "distribute-across")),
        }
        let (before, place) = (sorted(&desk), desk.of(locked, ["x", "y"]));
        let checks = desk.host.layout.check_count();
        assert!(desk.constrain(&[locked], "lock"));
        for shape in row {
            desk.drag(&[shape], [60.0, 30.0]);
            assert_eq!(desk.of(locked, ["x", "y"]), place, "{locked}, after a drag of {shape}");
        }
        assert_ne!(desk.mm(["A.x"]), [0.0]);
        assert_eq!((broken(&desk), desk.constrain(&[locked], "lock")), (vec![], false));
        // A copy has the pitch, and no lock.
        let mut other = desk.colleague();
        other.select(&row);
        assert_eq!(other.call("repeat", json!({"copies": "1", "across": "5000", "down": ""})), true);
        assert_eq!(other.equations().len(), desk.equations().len() + before.len());
        for copy in other.selected() {
            let [x] = other.of(&copy, ["x"]);
            other.drag(&[&copy], [60.0, 0.0]);
            assert_eq!((other.of(&copy, ["x"]), broken(&other)), ([x + 60.0], vec![]));
        }
        other.select(&row);
        other.turn("mirror-across");
        assert_eq!((other.of(locked, ["x", "y"]), broken(&other)), (place, vec![]));
        assert!(desk.constrain(&[locked], "unlock"));
        assert_eq!(sorted(&desk), before);
        desk.drag(&[locked], [60.0, 30.0]);
        assert_eq!(desk.of(locked, ["x", "y"]), [place[0] + 60.0, place[1] + 30.0]);
        assert!(desk.constrain(&row, "lock") && desk.constrain(&row, "unlock"));
        assert_eq!((sorted(&desk), desk.host.layout.check_count()), (before, checks));
    }
}

#[test]
fn a_lock_is_refused_where_a_bound_would_go_on_pushing() {
    let mut desk = Desk::boxes(&[(0, 0), (900, 0)], &[]);
    assert!(desk.define("B.x >= A.right + 600"));
    assert!(!desk.constrain(&["B"], "lock"), "{:?}", desk.equations());
    assert_eq!(desk.problem()["reason"], "conflict");
    assert_eq!(desk.problem()["title"], "That competes with a bound");
}

#[test]
fn a_script_is_told_what_the_lock_of_a_related_shape_holds_and_what_its_copies_lack() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0), (600, 0), (900, 0)], &[]);
    assert!(desk.define("C.x - B.x = B.x - A.x") && desk.define("D.x - C.x = C.x - B.x"));
    let held = |desk: &Desk, request: Json| {
        let (mut layout, request) = (desk.host.layout.clone(), request.to_string());
        let request = loft_formats::parse_edit(&request).unwrap();
        let made = layout.author(Writer::from_random(9), layout.latest_time() + 1, &request);
        made.map(|it| it.held).map_err(|it| it.reason)
    };
    let moving = |shapes: &[&str], dx: f64| json!({"op": "move", "shapes": shapes, "dx": dx});
    let row = ["A", "B", "C", "D"];
    for shapes in [&row[..], &["C"], &["D"]] {
        assert_eq!(held(&desk, moving(shapes, 5.001)), Ok(vec![]), "{shapes:?}");
    }

    assert!(desk.constrain(&["D"], "lock"));
    assert_eq!(held(&desk, moving(&["D"], 5.0)), Err(Reason::Locked));
    for dx in [5.0, 0.2] {
        assert!(held(&desk, moving(&row, dx)).unwrap().contains(&"D.x".into()), "{dx}");
    }
    assert_eq!(held(&desk, json!({"op": "set", "values": {"A.y": 7, "D.x": 905}})), Ok(vec!["D.x".into()]));

    let asked = json!({"shapes": row, "copies": 1, "dy": 500}).to_string();
    let asked = loft_editor::Repeat::read(&mut loft_formats::Object::parse(&asked).unwrap()).unwrap();
    let left_out = asked.work_out(&desk.host.layout, 7).unwrap().left_out;
    assert_eq!(left_out, ["The copy has plain values in place of “D.y := 0”, “D.x = 900”."]);
}
