//! A height or a length that is typed shows, takes what is joined along and heeds constraints, or is refused.

use serde_json::json;

use crate::desk::Desk;

const NOTHING: [&str; 0] = [];

/// Three level pipes in a row, with a bend between each and the next.
fn run_of_three() -> (Desk, [String; 3]) {
    let mut desk = Desk::new(&[]);
    let pipes = desk.draw(&[[0, 0], [2000, 0], [2000, 1000], [3000, 1000]]);
    (desk, pipes.try_into().unwrap())
}

/// A pipe, a riser on its end, and a pipe from the top of that.
fn step_up() -> (Desk, [String; 3]) {
    let mut desk = Desk::with_specified_pipe();
    let low = desk.selected().remove(0);
    desk.call("addRiser", json!({"typed": "1500"}));
    let riser = desk.selected().remove(0);
    let high = desk.draw(&[[2000, 0], [2000, 900]]).remove(0);
    (desk, [low, riser, high])
}

fn refusal(desk: &mut Desk, pipe: &str, last: Option<bool>, typed: &str) -> String {
    let before = desk.host.layout.digest();
    desk.select(&[pipe]);
    assert_eq!(desk.call("setHeight", json!({"last": last, "typed": typed})), false);
    assert_eq!(desk.host.layout.digest(), before);
    desk.problem()["message"].as_str().unwrap().into()
}

fn set_all(desk: &mut Desk, field: &str, typed: &str) -> String {
    desk.call("selectMatches", json!({"query": "kind != spec_row"}));
    assert_eq!(desk.call("setAll", json!({"field": field, "typed": typed})), true, "{}", desk.problem());
    desk.run("takeRemark").as_str().unwrap_or_default().into()
}

#[test]
fn a_height_goes_through_falls_that_are_tied_and_takes_what_is_beyond_them_along() {
    let (mut desk, [first, second, third]) = run_of_three();
    desk.draw(&[[1000, 0], [1000, -500]]);
    for (pipe, height) in [(&first, "-8"), (&second, "-12")] {
        desk.lift(pipe, Some(true), height);
    }
    assert!(desk.define(&format!("{first}.z2 = {first}.z1 - 8")));
    assert!(desk.define(&format!("{second}.z2 = {second}.z1 - 4")));
    let before = desk.heights();
    assert_eq!(before, [[0, -8], [-8, -12], [-12, -12], [-4, -4]]);
    for (pipe, last, typed) in
        [(&first, Some(true), "200"), (&first, Some(false), "208"), (&third, None, "196")]
    {
        desk.lift(pipe, last, typed);
        assert_eq!(desk.heights(), [[208, 200], [200, 196], [196, 196], [204, 204]], "{pipe} {last:?}");
        assert_eq!(desk.troubles(), NOTHING);
        desk.run("undo");
        assert_eq!(desk.heights(), before);
    }
    assert!(refusal(&mut desk, &first, None, "200").contains("a constraint or a bound decides it"));
}

#[test]
fn a_height_takes_along_what_is_joined_to_a_pipe_that_is_only_tied_to_it() {
    let (mut desk, [first, ..]) = run_of_three();
    let other = desk.draw(&[[0, 5000], [2000, 5000], [2000, 6000]]).remove(0);
    for end in ["z1", "z2"] {
        assert!(desk.define(&format!("{other}.{end} = {first}.{end}")));
    }
    desk.lift(&first, None, "300");
    assert_eq!((desk.heights(), desk.troubles()), (vec![[300, 300]; 5], vec![]));
}

#[test]
fn the_other_end_stays_if_something_else_can_give_way() {
    let (mut desk, [first, ..]) = run_of_three();
    desk.lift(&first, None, "100");
    assert!(desk.set(&first, "fall", "0") && desk.define(&format!("{first}.z2 = {first}.z1 - {first}.fall")));
    desk.lift(&first, Some(true), "80");
    assert_eq!(desk.heights(), [[100, 80], [80, 80], [80, 80]]);
}

#[test]
fn a_height_that_a_lock_a_bound_or_a_freeze_would_spoil_is_refused() {
    for (held, end) in [(0, "z1"), (0, "z2"), (1, "z1"), (2, "z2")] {
        let (mut desk, pipes) = run_of_three();
        assert!(desk.define(&format!("{}.{end} := 0", pipes[held])));
        let message = refusal(&mut desk, &pipes[0], None, "200");
        assert!(message.contains(&format!("{}.{end} cannot be made 200", pipes[held])), "{message}");
    }
    let (mut desk, [first, second, _]) = run_of_three();
    desk.lift(&first, None, "100");
    assert!(desk.define(&format!("{second}.z2 <= 150")));
    refusal(&mut desk, &first, None, "200");
    desk.select(&[&second]);
    assert_eq!(desk.call("freeze", json!({"name": "f", "note": ""})), json!(null));
    assert!(refusal(&mut desk, &first, None, "120").contains("frozen"));
}

#[test]
fn a_risers_length_takes_what_is_joined_along() {
    let (mut desk, [_, riser, high]) = step_up();
    assert!(desk.set(&riser, "length", "2000"));
    assert_eq!((desk.heights(), desk.troubles()), (vec![[0, 0], [0, 2000], [2000, 2000]], vec![]));
    assert!(desk.define(&format!("{high}.z2 := 2000")) && desk.set(&riser, "length", "1200"));
    assert_eq!((desk.heights(), desk.troubles()), (vec![[800, 800], [800, 2000], [2000, 2000]], vec![]));
}

#[test]
fn setting_all_does_what_the_pipes_boxes_of_those_names_do() {
    let (mut desk, pipes) = run_of_three();
    desk.edit(json!({"op": "create", "shape": "A", "kind": "box", "y": 9000, "w": 10, "h": 10}));
    assert!(set_all(&mut desk, "Length", "500").starts_with("Set Length on 3 shapes, and left out 1 shape"));
    assert_eq!(desk.of(&pipes[2], ["x1", "y1", "x2", "y2"]), [500.0, 500.0, 1000.0, 500.0]);
    desk.run("undo");
    assert_eq!(desk.of(&pipes[2], ["x1", "y1", "x2", "y2"]), [2000.0, 1000.0, 3000.0, 1000.0]);
    set_all(&mut desk, "Height", "700");
    assert_eq!(desk.heights(), [[700, 700]; 3]);
    set_all(&mut desk, "Specification", "S");
    assert_eq!(desk.text(&format!("{}.spec", pipes[1])), "S");
    desk.select(&[&pipes[1], "A"]);
    assert_eq!(desk.call("setAll", json!({"field": "Z1", "typed": "650"})), true);
    assert_eq!(desk.heights(), [[650, 650], [650, 700], [700, 700]]);
    for field in ["Length", "Height", "Z1", "Specification"] {
        let added = desk.call("addAttribute", json!({"shape": pipes[0], "field": field, "typed": "5"}));
        assert_eq!(added, false, "{field}");
    }
}

#[test]
fn a_specification_says_that_it_differs_and_what_it_left_out() {
    let (mut desk, [first, second, _]) = run_of_three();
    set_all(&mut desk, "spec", "S");
    desk.select(&[&first]);
    assert_eq!(desk.call("freeze", json!({"name": "f", "note": ""})), json!(null));
    desk.select(&[&first, &second]);
    assert_eq!(desk.call("setSpec", json!({"typed": "T"})), true);
    assert!(desk.run("takeRemark").as_str().unwrap().contains("left out 1 shape"));
    assert_eq!(desk.run("panel")["piping"]["spec"], json!(null));
}

#[test]
fn undoing_a_height_leaves_it_while_a_colleagues_pipe_is_joined_there() {
    for from in [[1000, 0], [3000, 1000]] {
        let (mut ana, [first, ..]) = run_of_three();
        ana.host.edits.clear();
        let mut ben = ana.colleague();
        ana.lift(&first, None, "500");
        ana.exchange(&mut ben);
        let branch = ben.draw(&[from, [from[0], 2000]]).remove(0);
        ana.exchange(&mut ben);
        let said = ana.run("undo");
        assert!(
            said.as_str().is_some_and(|it| it.contains("Did not undo") && it.contains(&branch)),
            "{said}"
        );
        assert_eq!((ana.heights(), ana.troubles()), (vec![[500, 500]; 4], vec![]));
        ben.run("undo");
        ana.exchange(&mut ben);
        ana.run("undo");
        assert_eq!(ana.heights(), [[0, 0]; 3]);
    }
}

#[test]
fn a_fitting_that_lies_in_a_riser_can_be_tied_there() {
    let (mut desk, [_, riser, _]) = step_up();
    desk.edit(json!({"op": "create", "shape": "V", "kind": "valve", "x": 1970, "y": -20, "w": 60, "h": 40, "z": 750}));
    assert_eq!(desk.call("tieEnd", json!({"attribute": "V.sits_open"})), true);
    desk.drag(&[&riser], [300.0, 200.0]);
    assert_eq!((desk.of("V", ["cx", "cy", "z"]), desk.troubles()), ([2300.0, 200.0, 750.0], vec![]));
}

#[test]
fn a_click_finds_the_upper_of_two_risers() {
    let riser = |name, [z1, z2]: [i64; 2]| {
        json!({"shape": name, "kind": "pipe", "bore": 50, "z1": z1, "z2": z2}).to_string()
    };
    let mut desk = Desk::new(&[&riser("upper", [3000, 2000]), &riser("lower", [0, 1000])]);
    assert_eq!(desk.call("hover", json!({"at": [0, 0]}))["name"], "upper");
}

#[test]
fn a_filter_counts_no_rows_of_a_specification() {
    let mut desk = Desk::with_specified_pipe();
    desk.call("setFilter", json!({"query": "system != fuel", "rest": "dim"}));
    assert_eq!(desk.run("filter")["matches"], 1);
}
