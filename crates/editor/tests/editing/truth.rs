//! Gestures store what they show, and the panels say what is so.

use loft_piping::LayoutPiping;
use serde_json::{Value as Json, json};

use crate::desk::{Desk, RUN};

fn problems(desk: &Desk) -> Vec<String> {
    desk.host.layout.problems().into_iter().map(|it| it.message).collect()
}

fn draw(desk: &mut Desk, points: Json) -> Vec<String> {
    assert_eq!(desk.call("drawPipe", json!({"points": points})), true);
    desk.selected()
}

/// Drags a pipe's end to a point, where it may attach.
fn drag_end(desk: &mut Desk, pipe: &str, last: bool, [x, y]: [f64; 2]) {
    let end = if last { 2 } else { 1 };
    let [from_x, from_y] = desk.mm([&format!("{pipe}.x{end}"), &format!("{pipe}.y{end}")]);
    desk.select(&[pipe]);
    desk.drag_handle(
        if last { json!(["high", "high"]) } else { json!(["low", "low"]) },
        [x - from_x, y - from_y],
        true,
    );
}

fn loosen(desk: &mut Desk, pipe: &str, host: &str) {
    let shape = desk.host.layout.shape(pipe).unwrap();
    let joints = shape.constraints().filter(|it| it.terms().any(|term| term.shape().name() == host));
    for constraint in Vec::from_iter(joints.map(|it| it.name().into_owned())) {
        assert_eq!(desk.call("remove", json!({"constraint": constraint})), true);
    }
}

#[test]
fn an_end_that_is_joined_on_the_other_side_may_run_that_way() {
    let mut desk = Desk::boxes(&[(0, 0), (500, 300), (-600, 300)], &[]);
    let run = draw(&mut desk, json!([[50, 60], [50, 330], [500, 330]]));
    desk.select(&["B"]);
    desk.run("delete");
    drag_end(&mut desk, &run[1], true, [-500.0, 330.0]);
    assert_eq!((desk.text(&format!("{}.end_on", run[1])), problems(&desk)), ("C".into(), Vec::new()));
}

#[test]
fn a_branch_that_is_joined_to_another_pipe_need_not_reach_the_first() {
    let mut desk = Desk::boxes(&[], &[]);
    let [main, _] =
        [[0, 400], [1000, 1400]].map(|[from, to]| draw(&mut desk, json!([[from, 0], [to, 0]])).remove(0));
    let branch = draw(&mut desk, json!([[200, 0], [200, 300]])).remove(0);
    desk.leave_open();
    loosen(&mut desk, &branch, &main);
    drag_end(&mut desk, &branch, false, [1200.0, 0.0]);
    assert_eq!(problems(&desk), [""; 0]);
}

#[test]
fn an_end_that_has_come_away_is_mended_by_joining_it_or_by_declaring_it_open() {
    for is_joined_again in [true, false] {
        let mut desk = Desk::boxes(&[(500, 0), (900, 0)], &[]);
        let pipe = draw(&mut desk, json!([[0, 30], [300, 30]])).remove(0);
        drag_end(&mut desk, &pipe, true, [500.0, 30.0]);
        desk.leave_open();
        loosen(&mut desk, &pipe, "A");
        desk.drag(&["A"], [50.0, 400.0]);
        assert!(!problems(&desk).is_empty());
        if is_joined_again {
            drag_end(&mut desk, &pipe, true, [900.0, 30.0]);
        } else {
            assert!(desk.set(&pipe, "end_open", "drain"));
        }
        assert_eq!(problems(&desk), [""; 0]);
    }
}

#[test]
fn a_run_that_is_attached_afterwards_is_watched_for_passing_through() {
    let mut desk = Desk::boxes(&[(900, 270)], &[]);
    let run = draw(&mut desk, json!([[0, 0], [400, 0], [400, 300], [700, 300]]));
    drag_end(&mut desk, &run[2], true, [900.0, 300.0]);
    desk.drag(&["A"], [-800.0, -290.0]);
    let layout = &desk.host.layout;
    let broken = layout.shape(&run[0]).unwrap().checks().filter(|it| it.rule().starts_with("max(min("));
    assert_eq!(broken.count(), 1);
    assert!(
        layout.problems().iter().any(|it| it.shapes.contains(&run[0]) && it.shapes.contains(&"A".into()))
    );
}

#[test]
fn a_level_pipe_is_attached_to_an_upright_side() {
    let mut desk = Desk::boxes(&[(500, 0)], &[]);
    let pipe = draw(&mut desk, json!([[0, -100], [540, -100]])).remove(0);
    assert!(desk.constrain(&["A", &pipe], "attach-pipe"));
    assert_eq!(desk.mm([&format!("{pipe}.x2"), &format!("{pipe}.y2")]), [500.0, 30.0]);
}

#[test]
fn the_constrain_buttons_do_what_they_say() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 100), (450, 200)], &[]);
    desk.select(&["A", "B", "C"]);
    assert_eq!(desk.call("previewRecipe", json!({"recipe": "right-of", "gap": "50"}))["moving"], 2);
    let pipe = draw(&mut desk, json!([[1000, 900], [2000, 900]])).remove(0);
    desk.select(&["A", "B", "C", &pipe]);
    assert!(!desk.run("panel")["recipes"].as_array().unwrap().contains(&json!("same-size")));
    assert!(desk.constrain(&[&pipe, "A"], "align-centre"));
    assert_eq!(desk.mm(["A.cx"]), [1500.0]);
}

#[test]
fn a_copy_keeps_a_formula_that_reads_one_position() {
    let mut desk = Desk::new(&RUN);
    assert!(desk.define("L.label := \"at \" & T.x") && desk.define("L.extra := T.x + 5"));
    desk.select(&["T", "L"]);
    desk.run("duplicate");
    let copy = desk.selected().remove(1);
    assert_eq!(
        (desk.text(&format!("{copy}.label")), desk.mm([&format!("{copy}.extra")])),
        ("at 24".into(), [29.0])
    );
}

#[test]
fn and_one_that_reads_several_into_a_further_attribute() {
    let mut desk = Desk::boxes(&[(0, 0), (400, 0), (0, 200)], &[]);
    assert!(desk.define("A.middle := (A.x + B.x) / 2") && desk.define("C.x := A.middle"));
    desk.select(&["A", "B", "C"]);
    desk.run("duplicate");
    let copies = desk.selected();
    assert_eq!(desk.mm([&format!("{}.middle", copies[0]), &format!("{}.x", copies[2])]), [224.0; 2]);
}

#[test]
fn what_reads_such_an_attribute_moves_with_the_copy_and_no_further() {
    for equations in [
        ["A.k := max(A.right, B.right)", "C.x := max(A.k, B.right) + 20"],
        ["A.k := (A.x + B.x) / 2", "C.x := (A.k + B.x) / 2"],
        ["A.k := A.x * B.x / 100", "C.x := A.k + B.x"],
        ["A.k := B.x + 5", "C.x := A.x + A.k"],
        ["A.k := B.x + 5", "C.x := max(A.k, 900) + A.x - B.x"],
        ["A.k := B.x + 5", "C.w := A.k - A.x"],
        ["A.k := B.x - A.x", "C.x := B.x + A.k"],
    ] {
        let mut desk = Desk::boxes(&[(100, 0), (400, 0), (0, 200)], &equations);
        desk.select(&["A", "B", "C"]);
        desk.run("duplicate");
        let ([x, w], copy) = (desk.mm(["C.x", "C.w"]), desk.selected().remove(2));
        assert_eq!(desk.of(&copy, ["x", "w"]), [x + 24.0, w], "{:?}", desk.equations());
    }
}

#[test]
fn a_computed_value_is_set_as_typed_or_not_at_all() {
    for (eq, is_set) in [
        ("A.y := A.k + 50", true),
        ("A.y := 50 - A.k", true),
        ("A.y := A.k / A.w", false),
        ("A.y := A.k * 600", false),
        ("A.y := max(A.k, 690)", false),
    ] {
        let mut desk = Desk::new(&[r#"{"shape":"A","kind":"box","w":700,"h":60,"k":700}"#]);
        assert!(desk.define(eq));
        let before = desk.mm(["A.y", "A.k"]);
        assert_eq!(desk.set("A", "y", "650"), is_set, "{eq}");
        assert!(if is_set { desk.mm(["A.y"]) == [650.0] } else { desk.mm(["A.y", "A.k"]) == before }, "{eq}");
        let [from] = desk.mm(["A.y"]);
        desk.drag(&["A"], [10.0, 50.0]);
        assert!([from, from + 50.0].contains(&desk.mm(["A.y"])[0]), "{eq}");
    }
}

#[test]
fn pipes_are_distributed_by_their_centres_and_keep_their_lengths() {
    let mut desk = Desk::boxes(&[(0, 0), (200, 100)], &[]);
    let [inner, outer] = [[480, 400], [900, 1300]]
        .map(|[from, to]| draw(&mut desk, json!([[from, 900], [to, 900]])).remove(0));
    assert!(desk.constrain(&["A", "B", &inner, &outer], "distribute-across"));
    assert_eq!(desk.mm(["B.cx", &format!("{inner}.x1"), &format!("{inner}.x2")]), [400.0, 790.0, 710.0]);
}

#[test]
fn why_names_the_input_that_decides_and_a_riders_offset() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0), (600, 0)], &["C.x := max(A.right, B.right) + 20"]);
    assert_eq!(desk.call("why", json!({"attribute": "C.x"}))["source"]["attribute"], "B.x");
    desk.select(&["C"]);
    assert_eq!(desk.run("panel")["shape"]["constraints"][0]["from"], "B.x");
    let mut desk = Desk::new(&RUN);
    desk.drag(&["L"], [30.0, 0.0]);
    let offset = desk.call("why", json!({"attribute": "L.x"}))["offset"].take();
    assert_eq!([&offset["attribute"], &offset["how"]], ["L.dx", "set"]);
}

#[test]
fn a_tag_in_a_dragged_selection_moves_once() {
    let mut desk = Desk::new(&[
        r#"{"shape":"A","kind":"box","x":0,"w":100,"h":60}"#,
        r#"{"shape":"B","kind":"box","x":1000,"w":100,"h":60}"#,
        r#"{"shape":"C","kind":"box","x":2000,"w":100,"h":60}"#,
        r#"{"shape":"T","kind":"text","x":0,"y":-100,"w":100,"h":20,"dx":0}"#,
        r#"{"constraint":"c1","eq":"B.cx = (A.cx + C.cx) / 2"}"#,
        r#"{"constraint":"c2","eq":"T.cx = A.cx + T.dx","adjust":["T.x"]}"#,
    ]);
    assert!(desk.set("C", "x", "2000") && desk.set("A", "x", "0") && desk.set("B", "x", "1000"));
    desk.drag(&["B", "C", "T"], [500.0, 0.0]);
    assert_eq!(desk.mm(["A.x", "B.x", "C.x", "T.x"]), [500.0, 1500.0, 2500.0, 500.0]);
}

#[test]
fn what_could_mean_two_things_or_cannot_be_is_refused() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &[]);
    assert!(!desk.define("B.w := max(A.w * 1,5)") && !desk.define("B.w := max(1,5 * A.w)"));
    for (field, typed) in [("length", "1,200 mm"), ("bore", "-5")] {
        assert_eq!(
            desk.call("addAttribute", json!({"shape": "A", "field": field, "typed": typed})),
            false,
            "{typed}"
        );
    }
}

#[test]
fn error_values_outlast_an_import_a_copy_and_their_undoing() {
    let file = r#"{"shape":"A","kind":"box","w":100,"h":60,"null_texts":["note"],"note":null,"depth":null,"far":null,"near":0,"label":null}
        {"constraint":"c","eq":"A.near = A.far / 1000","adjust":["A.near"]}
        {"out_of_range":"A.far","value":5000000001}"#;
    let batch = loft_layout::Request::Batch(loft_formats::read_layout(file.as_bytes()).unwrap().edits);
    let mut desk = Desk::new(&[]);
    let line = |desk: &Desk, name: &str| {
        loft_formats::shape_line(desk.host.layout.shape(name).unwrap())
            .split_once(r#""w":"#)
            .unwrap()
            .1
            .to_owned()
    };
    assert_eq!(desk.call("import", json!({"text": loft_formats::edit_json(&batch)})), true);
    let imported = line(&desk, "A");
    assert!(
        imported.contains(r#""near":5000000.001"#) && imported.contains(r#""null_texts":["note"]"#),
        "{imported}"
    );
    desk.run("undo");
    assert_eq!(desk.host.layout.shape_count(), 0);
    desk.run("redo");
    assert_eq!(line(&desk, "A"), imported);

    desk.select(&["A"]);
    let clip = desk.run("copy");
    for (op, arguments) in [("duplicate", json!({})), ("paste", json!({"text": clip, "at": [900, 900]}))] {
        assert_eq!(desk.call(op, arguments), true);
        let copy = desk.selected().remove(0);
        assert_eq!(line(&desk, &copy), imported, "{op}");
    }
    desk.select(&["A"]);
    desk.run("delete");
    desk.run("undo");
    assert_eq!(line(&desk, "A"), imported);
}

#[test]
fn a_button_never_moves_the_shape_that_is_to_stay() {
    for recipe in ["align-centre", "right-of", "same-size"] {
        let mut desk = Desk::boxes(&[(0, 0), (600, 300)], &["B.x := 600", "B.w := 70"]);
        let before = desk.host.layout.digest();
        desk.select(&["A", "B"]);
        let arguments = json!({"recipe": recipe, "gap": "50"});
        assert_eq!(desk.call("previewRecipe", arguments.clone())["refused"], "displaces");
        assert_eq!((desk.call("constrain", arguments), desk.host.layout.digest()), (json!(false), before));
        assert!(desk.problem()["message"].as_str().unwrap().starts_with("A is to stay still"));
        assert!(desk.constrain(&["B", "A"], recipe));
    }
    let (mut desk, _) = Desk::with_main();
    let flange = desk.put("flange", [1400, 0]);
    assert!(!desk.constrain(&["C", &flange], "align-centre"));
    assert_eq!(desk.mm(["C.cx"]), [2000.0]);
}
