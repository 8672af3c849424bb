//! A sloped pipe keeps its length unless an edit means to change it.

use loft_authoring::{Authoring, restating_old_slopes};
use loft_layout::{Edit, Layout, Op, Request, Value, Writer};

const ACROSS: [&str; 4] = ["Pump.x", "P.x1", "P.x2", "Tank.x"];

fn define(eq: &str) -> Request {
    Request::Define { constraint: eq.into(), eq: eq.into(), adjust: None, computes: None }
}

fn set(values: &[(&str, i64)]) -> Request {
    Request::Set { values: values.iter().map(|&(name, um)| (name.into(), Value::Number(um))).collect() }
}

fn shift(shapes: &[&str], dx: i64, dy: i64) -> Request {
    Request::Move { shapes: shapes.iter().map(|&it| it.into()).collect(), dx, dy }
}

fn edit(layout: &mut Layout, writer: u64, request: &Request) -> Edit {
    let edit = layout.author(Writer::from_random(writer), 0, request).unwrap().edit;
    layout.self_check().unwrap();
    edit
}

fn numbers<const N: usize>(layout: &Layout, names: [&str; N]) -> [i64; N] {
    names.map(|name| match layout.get(name) {
        Some(Value::Number(number)) => number,
        other => panic!("{name} is {other:?}"),
    })
}

/// A drain from a pump to a tank, which falls 1 in 1,000 and so has its lower end rounded to 12.345.
fn plain_drain() -> Vec<Request> {
    let shapes = [("Pump", "pump"), ("P", "pipe"), ("Tank", "tank")];
    let shapes = shapes.map(|(shape, kind)| Request::Create {
        shape: shape.into(),
        kind: kind.into(),
        values: vec![],
    });
    let ties = ["P.y2 = P.y1 + (P.x2 - P.x1) / 1000", "Pump.x = P.x1", "Tank.x = P.x2"];
    [&shapes[..], &[set(&[("P.x2", 12_345_440)])], &ties.map(define)].concat()
}

/// The same slope of a pipe, whose author lets it adjust the run too.
fn stretching(pipe: &str, mut slope: Request) -> Request {
    let Request::Define { adjust, .. } = &mut slope else { unreachable!() };
    *adjust = Some(["y2", "y1", "x2", "x1"].map(|field| format!("{pipe}.{field}")).into());
    slope
}

fn drain() -> Vec<Request> {
    let mut requests = plain_drain();
    requests[4] = stretching("P", requests[4].clone());
    requests
}

/// As releases before 0.5.0 stored it.
fn old_drain() -> Layout {
    let (mut layout, mut old) = (Layout::new(), edit(&mut Layout::new(), 1, &Request::Batch(drain())));
    for op in &mut old.ops {
        if let Op::Template(template) = op {
            template.adjust = None;
        }
    }
    assert!(layout.apply(&old));
    layout.solve();
    layout
}

fn made(requests: &[Request]) -> Layout {
    let mut layout = Layout::new();
    requests.iter().for_each(|request| drop(edit(&mut layout, 1, request)));
    layout
}

/// Each with how far it moves the pipe across and down, from a height.
fn moves(y1: i64) -> Vec<(Request, [i64; 2])> {
    let y2 = y1 + 12_345;
    vec![
        (shift(&["P"], 0, 10_000), [0, 10_000]),
        (shift(&["P"], 7_000, -3_000), [7_000, -3_000]),
        (shift(&["Tank", "P", "Pump"], 500, 1), [500, 1]),
        (shift(&["Tank", "Pump"], 900, 0), [900, 0]),
        (set(&[("P.y2", y2)]), [0, 0]),
        (set(&[("P.y2", y2 + 4_000)]), [0, 4_000]),
        (set(&[("P.y1", y1 - 4_000)]), [0, -4_000]),
        (set(&[("P.y2", y2 + 5), ("P.y1", y1 + 5)]), [0, 5]),
        (Request::Batch(vec![set(&[("P.y1", y1 + 5)]), set(&[("P.y2", y2 + 5)])]), [0, 5]),
    ]
}

#[test]
fn no_two_moves_and_a_lock_change_its_length() {
    let cases = (0..9 * 9 * 2).map(|case| (case / 18, case / 2 % 9, case % 2));
    for ((first, second, end), drain) in cases.flat_map(|case| [(case, drain()), (case, plain_drain())]) {
        let mut layout = made(&drain);
        for index in [first, second] {
            let (across, [y1]) = (numbers(&layout, ACROSS), numbers(&layout, ["P.y1"]));
            let (request, [dx, dy]) = moves(y1).swap_remove(index);
            edit(&mut layout, 1, &request);
            assert_eq!(numbers(&layout, ACROSS), across.map(|x| x + dx), "{first} {second}: {request:?}");
            assert_eq!(numbers(&layout, ["P.y1", "P.y2"]), [y1 + dy, y1 + dy + 12_345]);
        }
        let (name, across) = (["P.y1", "P.y2"][end], numbers(&layout, ACROSS));
        let lock = format!("{name} := {}", loft_layout::format_mm(numbers(&layout, [name])[0]));
        for request in [define(&lock), Request::Remove { constraint: lock.clone() }] {
            edit(&mut layout, 1, &request);
            assert_eq!(numbers(&layout, ACROSS), across, "{first} {second}: {request:?}");
        }
    }
}

#[test]
fn nor_does_tying_or_moving_what_an_end_is_on_even_in_the_edit_that_makes_it() {
    let ties = ["Tank.y = P.y2", "P.y2 = Tank.y"].into_iter();
    for (tie, drain) in ties.flat_map(|tie| [(tie, drain()), (tie, plain_drain())]) {
        let requests = [drain, vec![define(tie), shift(&["Tank"], 0, 300_000)]].concat();
        for layout in [made(&requests), made(&[Request::Batch(requests.clone())])] {
            let [y1, y2] = numbers(&layout, ["P.y1", "P.y2"]);
            assert_eq!((numbers(&layout, ACROSS), y2 - y1), ([0, 0, 12_345_440, 12_345_440], 12_345));
        }
    }
}

#[test]
fn its_length_gives_way_if_nothing_else_can() {
    let both = vec![set(&[("P.y1", 0), ("P.y2", 20_000)])];
    for requests in [both, vec![define("P.y1 := 0"), set(&[("P.y2", 20_000)])]] {
        let [x1, x2, y1, y2] =
            numbers(&made(&[drain(), requests].concat()), ["P.x1", "P.x2", "P.y1", "P.y2"]);
        assert_eq!([x2 - x1, y1, y2], [20_000_000, 0, 20_000]);
    }
}

#[test]
fn a_move_down_writes_no_x_and_so_merges_with_a_move_across() {
    let (mut mine, mut theirs) = (made(&drain()), made(&drain()));
    let across = edit(&mut theirs, 1, &shift(&["P"], 5_000, 0));
    let down = edit(&mut mine, 2, &shift(&["P"], 0, 10_000));
    assert!(
        !down.ops.iter().any(|op| matches!(op, Op::Write { field, .. } if field.name().starts_with('x')))
    );
    for (mut layout, edit) in [(mine, across), (theirs, down)] {
        assert!(layout.apply(&edit));
        layout.solve();
        assert_eq!(numbers(&layout, ["P.x1", "P.x2", "P.y1", "P.y2"]), [5_000, 12_350_440, 10_000, 22_345]);
    }
}

#[test]
fn setting_a_scaled_size_to_what_it_is_leaves_the_other() {
    let mut layout =
        made(&[drain(), vec![set(&[("Tank.w", 12_345_440)]), define("Pump.w = Tank.w / 1000")]].concat());
    edit(&mut layout, 1, &set(&[("Pump.w", 12_345)]));
    assert_eq!(numbers(&layout, ["Tank.w"]), [12_345_440]);
    edit(&mut layout, 1, &set(&[("Pump.w", 12_346)]));
    assert_eq!(numbers(&layout, ["Tank.w"]), [12_346_000]);
}

/// The run of a drain after two people, apart, have each set the height of one end.
fn run_after_two_heights(mut mine: Layout) -> [i64; 4] {
    edit(&mut mine, 1, &set(&[("P.y2", 22_345)]));
    let mut theirs = mine.clone();
    edit(&mut mine, 1, &set(&[("P.y2", 32_345)]));
    assert!(mine.apply(&edit(&mut theirs, 2, &set(&[("P.y1", 40_000)]))));
    mine.solve();
    numbers(&mine, ACROSS)
}

#[test]
fn two_peoples_heights_leave_the_length_of_a_slope() {
    assert_eq!(run_after_two_heights(made(&plain_drain())), [0, 0, 12_345_440, 12_345_440]);
}

fn stretching_slopes(layout: &Layout) -> usize {
    layout.constraints().filter(|it| it.may_stretch()).count()
}

#[test]
fn so_they_do_once_a_stored_slope_is_restated_which_moves_nothing() {
    let every = ["P.x1", "P.y1", "P.x2", "P.y2", "Pump.x", "Tank.x"];
    for (request, _) in moves(0).into_iter().chain([(set(&[("P.y1", 1), ("P.y2", 20_000)]), [0; 2])]) {
        let mut layout = old_drain();
        edit(&mut layout, 1, &request);
        let (before, restating) =
            (numbers(&layout, every), restating_old_slopes(&layout, Writer::from_random(3)));
        edit(&mut layout, 3, &restating.unwrap());
        assert_eq!((numbers(&layout, every), stretching_slopes(&layout)), (before, 0), "{request:?}");
        assert_eq!(numbers(&layout, ACROSS), run_after_two_heights(layout.clone()));
    }
}

#[test]
fn a_stored_slope_whose_heights_are_both_locked_is_left_until_one_is_free() {
    let mut layout = old_drain();
    edit(&mut layout, 1, &Request::Batch(vec![define("P.y1 := 0"), define("P.y2 := 20")]));
    assert_eq!(restating_old_slopes(&layout, Writer::from_random(3)), None);
    assert_eq!(stretching_slopes(&layout), 0);
    edit(&mut layout, 1, &Request::Remove { constraint: "P.y2 := 20".into() });
    assert_eq!(stretching_slopes(&layout), 1);
    assert!(restating_old_slopes(&layout, Writer::from_random(3)).is_some());
}

#[test]
fn lowering_one_end_of_two_slopes_in_a_row_leaves_both_lengths_however_steep() {
    for one_in in [1000, 2, 1] {
        let pipe = |name: &str| Request::Create { shape: name.into(), kind: "pipe".into(), values: vec![] };
        let slope = |it| define(&format!("{it}.y2 = {it}.y1 + ({it}.x2 - {it}.x1) / {one_in}"));
        let runs = set(&[("P.x2", 5_000_000), ("Q.x1", 5_000_000), ("Q.x2", 10_000_000)]);
        let lowering = set(&[("Q.y2", 15_000)]);
        let layout =
            made(&[pipe("P"), pipe("Q"), runs, slope("P"), slope("Q"), define("Q.y1 = P.y2"), lowering]);
        assert_eq!(numbers(&layout, ["P.x1", "P.x2", "Q.x1", "Q.x2"]), [0, 5_000_000, 5_000_000, 10_000_000]);
    }
}

/// Both heights are the newest wishes, so they show. The run is adjustable, and is the only thing that can make the slope hold.
#[test]
fn two_peoples_heights_decide_the_length_of_a_slope_that_is_told_to_adjust_every_position() {
    let [_, from, to, _] = run_after_two_heights(made(&drain()));
    assert_eq!(to - from, (32_345 - 40_000) * 1_000);
}

#[test]
fn it_keeps_its_length_among_so_many_slopes_that_its_own_is_found_by_a_walk() {
    let others = (0..300).flat_map(|n| {
        let pipe = Request::Create { shape: format!("Q{n}"), kind: "pipe".into(), values: vec![] };
        [
            pipe,
            stretching(&format!("Q{n}"), define(&format!("Q{n}.y2 = Q{n}.y1 + (Q{n}.x2 - Q{n}.x1) / 1000"))),
        ]
    });
    let mut layout = made(&[vec![Request::Batch(others.collect())], drain()].concat());
    for index in 0..9 {
        let (across, [y1]) = (numbers(&layout, ACROSS), numbers(&layout, ["P.y1"]));
        let (request, [dx, _]) = moves(y1).swap_remove(index);
        edit(&mut layout, 1, &request);
        assert_eq!(numbers(&layout, ACROSS), across.map(|x| x + dx), "{request:?}");
    }
}
