//! Checks and the problem list.

use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Reason, Refusal, Request, Value, Writer};
use loft_piping::{CheckPiping, LayoutPiping};

fn shape(name: &str, kind: &str, numbers: &[i64]) -> Request {
    let fields = loft_layout::Field::standard(kind).iter().map(|field| field.name().to_owned());
    let values = fields.zip(numbers.iter().map(|mm| Value::Number(mm * 1000))).collect();
    Request::Create { shape: name.into(), kind: kind.into(), values }
}

/// Declares some ends open.
fn open(attributes: &[&str]) -> Request {
    Request::Set {
        values: attributes.iter().map(|&name| (name.into(), Value::Text("vent".into()))).collect(),
    }
}

fn check(check: &str, rule: &str) -> Request {
    Request::Check { check: check.into(), rule: rule.into() }
}

fn uncheck(check: &str) -> Request {
    Request::Uncheck { check: check.into() }
}

fn define(constraint: &str, eq: &str) -> Request {
    Request::Define { constraint: constraint.into(), eq: eq.into(), adjust: None, computes: None }
}

fn follow(constraint: &str, eq: &str, only: &str) -> Request {
    let adjust = Some(vec![only.into()]);
    Request::Define { constraint: constraint.into(), eq: eq.into(), adjust, computes: None }
}

fn set(attribute: &str, mm: i64) -> Request {
    Request::Set { values: vec![(attribute.into(), Value::Number(mm * 1000))] }
}

fn delete(shape: &str) -> Request {
    Request::Delete { shape: shape.into() }
}

fn attempt(layout: &mut Layout, writer: u64, requests: &[Request]) -> Result<Edit, Refusal> {
    Ok(layout.author(Writer::from_random(writer), 0, &Request::Batch(requests.to_vec()))?.edit)
}

fn edit(layout: &mut Layout, writer: u64, requests: &[Request]) -> Edit {
    Edit::decode(&attempt(layout, writer, requests).unwrap().encode()).unwrap()
}

fn two_boxes() -> Layout {
    let mut layout = Layout::new();
    edit(&mut layout, 1, &[shape("A", "box", &[0, 0, 100, 50]), shape("B", "box", &[680, 0, 100, 50])]);
    layout
}

fn listed(layout: &Layout) -> Vec<(String, Option<i64>)> {
    layout.problems().iter().map(|problem| (problem.name(), problem.by)).collect()
}

fn one(name: &str, by_mm: i64) -> Vec<(String, Option<i64>)> {
    vec![(name.into(), Some(by_mm * 1000))]
}

#[test]
fn a_rule_is_compared_exactly_moves_nothing_and_comes_back_as_typed() {
    let (holds, by) = (None, |um| Some(Some(um)));
    for (rule, expected) in [
        ("B.x >= A.right + 600", by(20_000)),
        ("B.x >= A.right + 580", holds),
        ("B.x <= A.right + 579.999", by(1)),
        ("B.x ≥ 700", by(20_000)),
        ("B.x≤700", holds),
        ("B.x >= -5", holds),
        ("A.y = B.y", holds),
        ("A.x = B.x", by(680_000)),
        ("B.x = A.x - 1", by(681_000)),
        ("600 <= B.x - A.right", by(20_000)),
        ("A.w / 3 = 33.333", by(1)),
        ("A.w / 3 * 3 = A.w", holds),
        ("A.w * A.h <= 4999", by(1000)),
        ("abs(A.cx - B.cx) <= max(A.w, min(B.w, 7))", by(580_000)),
        ("A.x - A.x >= 1", by(1000)),
        ("A.w / A.x >= 0", Some(None)),
        ("A.label = B.part", holds),
        ("A.label & \"x\" = B.part & A.w", Some(None)),
    ] {
        let mut layout = two_boxes();
        edit(&mut layout, 1, &[check("k", rule)]);
        let found = layout.check("k").unwrap();
        assert_eq!((found.rule(), found.problem().map(|it| it.by)), (rule.into(), expected));
        assert_eq!(layout.get("B.x"), Some(Value::Number(680_000)));
        assert_eq!((layout.unjudged_count(), layout.problems().len()), (0, expected.iter().count()));
    }
}

#[test]
fn a_bad_check_is_refused_with_its_cause_and_changes_nothing() {
    let mut layout = two_boxes();
    edit(&mut layout, 1, &[check("k", "A.x <= B.x"), check("j", "B.y = 3")]);
    let before = layout.digest();
    for (request, reason, words) in [
        (check("new", "A.x = 1"), Reason::Duplicate, "check new already"),
        (check("", "A.x = 1"), Reason::Malformed, "empty"),
        (check("m", "A.x := 1"), Reason::Malformed, "not :="),
        (check("m", "A.x > 1"), Reason::Malformed, "<=, >= or =, at column 5"),
        (check("m", "0 <= A.x <= 1"), Reason::Malformed, "expected the end"),
        (check("m", "1 <= 2"), Reason::Malformed, "no attribute"),
        (check("m", "A.label <= A.part"), Reason::Malformed, "only be compared with ="),
        (check("m", "A.label = 1"), Reason::Malformed, "a text with a number"),
        (check("m", "A.nope = 1"), Reason::Unknown, "no attribute nope"),
        (check("m", "B.x = 1"), Reason::Unknown, "no shape B"),
        (uncheck("j"), Reason::Unknown, "no check j"),
    ] {
        let batch = [check("new", "A.y = 0"), uncheck("k"), delete("B"), request];
        let refusal = attempt(&mut layout, 1, &batch).unwrap_err();
        assert!(refusal.reason == reason && refusal.message.contains(words), "{refusal:?}");
        assert_eq!(layout.digest(), before);
    }
}

#[test]
fn what_cannot_be_a_constraint_is_offered_as_a_check() {
    let mut layout = two_boxes();
    edit(&mut layout, 1, &[define("c", "B.y = A.y"), define("lock", "A.x := 0")]);
    for (eq, rule) in [
        ("A.y = B.y", Some("A.y = B.y")),
        ("A.x >= B.right + 600", Some("A.x >= B.right + 600")),
        ("max(A.x, 3) >= B.x", Some("max(A.x, 3) >= B.x")),
        ("A.x := 0", Some("A.x = 0")),
        ("A.x := 5", None),
        ("B.x >= C.x", None),
        ("B.x >= ", None),
    ] {
        let refusal = attempt(&mut layout, 1, &[define("d", eq)]).unwrap_err();
        assert_eq!(refusal.rule.as_deref(), rule, "{refusal:?}");
        assert_eq!(refusal.message.ends_with("can be kept as a check"), rule.is_some());
        rule.into_iter().for_each(|rule| drop(edit(&mut layout, 1, &[check(eq, rule)])));
    }
}

#[test]
fn concurrent_checks_removals_and_deletions_agree_by_edits_patches_and_snapshots() {
    let mut start = two_boxes();
    edit(&mut start, 1, &[shape("C", "box", &[]), check("old", "A.x = 1"), check("other", "C.x = 2")]);
    let (mut mine, mut theirs) = (start.clone(), start.clone());
    let own = edit(&mut mine, 2, &[check("k", "A.x >= B.x"), check("twin", "A.y = 4"), uncheck("old")]);
    let other = edit(&mut theirs, 3, &[delete("B"), check("twin", "C.y = 5")]);

    let mut copies = Vec::new();
    for (behind, ahead, missed) in [(&mine, &theirs, &other), (&theirs, &mine, &own)] {
        let (mut by_edit, mut by_patch) = (behind.clone(), behind.clone());
        by_edit.apply(missed);
        by_patch.merge(&ahead.patch(behind.base())).unwrap();
        copies.extend([Layout::load(&by_edit.snapshot()).unwrap(), by_edit, by_patch]);
    }
    copies.iter_mut().for_each(|copy| _ = copy.solve());
    let rules: Vec<_> = copies[0].checks().map(|check| check.rule()).collect();
    assert_eq!(rules, ["C.x = 2", "A.y = 4", "C.y = 5"]);
    assert!(copies[0].problems()[2].name().starts_with("check:twin~"));
    for copy in &copies {
        assert_eq!((copy.digest(), copy.problems()), (copies[0].digest(), copies[0].problems()));
    }
}

#[test]
fn digests_and_slices_cover_checks_and_forget_removed_ones() {
    let digests = |layout: &Layout| {
        let slices: Vec<_> = (0..loft_layout::SLICES).map(|slice| layout.digest_of(Some(slice))).collect();
        (layout.digest(), slices)
    };
    let mut layout = two_boxes();
    let before = digests(&layout);
    edit(&mut layout, 1, &[check("k", "A.x = 0")]);
    assert!(digests(&layout).0 != before.0 && digests(&layout).1 != before.1);
    edit(&mut layout, 1, &[uncheck("k")]);
    assert_eq!(digests(&layout), before);
}

#[test]
fn the_list_has_every_kind_in_order() {
    let mut layout = two_boxes();
    let mut other = layout.clone();
    let rival = edit(&mut other, 3, &[define("second", "A.y = B.y")]);
    edit(&mut layout, 2, &[define("first", "B.y = A.y")]);
    layout.apply(&rival);
    let pipe = shape("P 1", "pipe", &[0, 0, 9, 0, -5]);
    let error = define("e", "B.h := 1 / A.x");
    edit(&mut layout, 2, &[pipe, set("A.w", -500), set("A.dx", -1), error, check("k", "B.h >= 0")]);
    let expected = [
        ("check:k", None),
        ("waiting:second", None),
        ("error:B.h", None),
        ("negative:A.w", Some(500_000)),
        ("negative:'P 1'.bore", Some(5_000)),
        ("loose:'P 1'.start_on", None),
        ("loose:'P 1'.end_on", None),
    ];
    assert_eq!(listed(&layout), expected.map(|(name, by)| (name.to_owned(), by)));
    assert_eq!(layout.problems()[1].shapes, ["A", "B"]);
}

#[test]
fn a_long_list_is_whole_and_in_order_whatever_slots_its_shapes_have() {
    let mut layout = two_boxes();
    let names: Vec<_> = (0..1500).map(|index| format!("S{index}")).collect();
    edit(&mut layout, 1, &Vec::from_iter(names.iter().map(|name| shape(name, "box", &[0, 0, -1, 1]))));
    let checks = names.iter().rev().map(|name| check(name, &format!("{name}.x >= B.x")));
    edit(&mut layout, 1, &Vec::from_iter(checks.chain([delete("A"), shape("Z", "box", &[0, 0, -1, 1])])));
    assert_eq!(layout.problems().len(), 3001);
    assert_eq!(layout.problems()[0].name(), "check:S1499");
    assert_eq!(layout.problems(), Layout::load(&layout.snapshot()).unwrap().problems());
}

#[test]
fn a_branch_is_loose_once_its_pipe_no_longer_reaches_it() {
    for (along, across, main, branch) in
        [("x", "y", [0, 0, 1000, 0], [600, 0, 600, 500]), ("y", "x", [0, 0, 0, 1000], [0, 600, 500, 600])]
    {
        let mut layout = Layout::new();
        let tie = define("c", &format!("Q.{across}1 = P.{across}1"));
        edit(&mut layout, 1, &[shape("P", "pipe", &main), shape("Q", "pipe", &branch), tie]);
        edit(&mut layout, 1, &[open(&["P.start_open", "P.end_open", "Q.end_open"])]);
        edit(&mut layout, 1, &[set(&format!("P.{along}2"), 600)]);
        assert_eq!(listed(&layout), []);
        edit(&mut layout, 1, &[set(&format!("P.{along}2"), 450)]);
        assert_eq!(listed(&layout), one(&format!("branch:Q.{across}1"), 150));
        assert_eq!(layout.problems()[0].shapes, ["Q", "P"]);
        edit(&mut layout, 1, &[check("k", &format!("Q.{along}1 <= P.{along}2"))]);
        assert_eq!(listed(&layout), one("check:k", 150));
    }
}

#[test]
fn a_fitting_is_loose_once_it_has_left_its_pipe_and_a_label_never_is() {
    for kind in ["valve", "flange", "tee", "text"] {
        let mut layout = Layout::new();
        let shapes = [shape("P", "pipe", &[0, 0, 1000, 0]), shape("V", kind, &[0, 0, 100, 80])];
        let ride = follow("along", "V.cx = (P.x1 + P.x2) / 2 + V.dx", "V.x");
        let centre = follow("across", "V.cy = P.y1 + V.dy", "V.y");
        edit(&mut layout, 1, &[&shapes[..], &[set("V.dx", 500), set("V.dy", 0), ride, centre]].concat());
        edit(&mut layout, 1, &[open(&["P.start_open", "P.end_open"])]);
        assert_eq!(listed(&layout), []);
        let off_by = |mm| if kind == "text" { Vec::new() } else { one("fitting:V", mm) };
        edit(&mut layout, 1, &[set("P.x2", 960)]);
        assert_eq!(listed(&layout), off_by(20));
        edit(&mut layout, 1, &[set("V.dx", 0), set("V.dy", 70)]);
        assert_eq!(listed(&layout), off_by(70));
    }
}

#[test]
fn a_run_that_doubles_back_on_itself_is_listed_once() {
    // Each pipe may have been drawn either way round, and in either order.
    for turned in 0..16 {
        let mut layout = Layout::new();
        let end = |pipe: usize, end: usize| 1 + (end ^ (turned >> pipe & 1));
        let names = if turned < 8 { ["P", "Q", "R"] } else { ["R", "Q", "P"] };
        let at = |pipe: usize, which, axis| format!("{}.{axis}{}", names[pipe], end(pipe, which));
        edit(&mut layout, 1, &["P", "Q", "R"].map(|name| shape(name, "pipe", &[])));
        for (pipe, axis) in [(0, "x"), (0, "y"), (1, "x"), (1, "y")] {
            let eq = format!("{} = {}", at(pipe + 1, 0, axis), at(pipe, 1, axis));
            edit(&mut layout, 1, &[define(&eq, &eq)]);
        }
        let declaration = |pipe: usize, which| {
            format!("{}.{}", names[pipe], ["start_open", "end_open"][end(pipe, which) - 1])
        };
        edit(&mut layout, 1, &[open(&[&declaration(0, 0), &declaration(2, 1)])]);
        let mut through = |points: [[i64; 2]; 4]| {
            for (point, (pipe, which)) in points.into_iter().zip([(0, 0), (0, 1), (1, 1), (2, 1)]) {
                edit(
                    &mut layout,
                    1,
                    &[set(&at(pipe, which, "x"), point[0]), set(&at(pipe, which, "y"), point[1])],
                );
            }
            Vec::from_iter(layout.problems().into_iter().map(|it| it.message))
        };
        assert_eq!(through([[0, 0], [900, 0], [900, 1], [300, 1]]), [""; 0]);
        assert_eq!(through([[0, 0], [900, 0], [900, 0], [950, 0]]), [""; 0]);
        assert_eq!(through([[0, 0], [900, 0], [900, 0], [900, 50]]), [""; 0]);
        assert_eq!(through([[0, 0], [900, 0], [900, 0], [300, 0]]), ["R doubles back over P"]);
        assert_eq!(through([[0, 0], [90, 60], [90, 60], [30, 20]]), ["R doubles back over P"]);
        let direct = if turned < 8 { "Q doubles back over P" } else { "R doubles back over Q" };
        assert_eq!(through([[0, 0], [0, 900], [0, 400], [50, 400]]), [direct]);
    }
}

#[test]
fn a_run_is_followed_from_its_end_past_a_pipe_with_no_length() {
    let mut layout = two_boxes();
    let pipes = [
        ("P", [50, 25, 50, 200]),
        ("Q", [50, 200, 50, 200]),
        ("R", [50, 200, 200, 25]),
        ("S", [200, 25, 100, 25]),
    ];
    edit(&mut layout, 1, &pipes.map(|(name, at)| shape(name, "pipe", &at)));
    let joints = [["P", "Q"], ["Q", "R"], ["R", "S"]].into_iter();
    let joints = joints.flat_map(|[one, next]| ["x", "y"].map(|it| format!("{next}.{it}1 = {one}.{it}2")));
    let ties = joints.chain(["S.x2 = A.right".into(), "S.y2 = A.cy".into()]).map(|eq| define(&eq, &eq));
    let mount = Request::Set { values: vec![("S.end_on".into(), Value::Text("A".into()))] };
    edit(&mut layout, 1, &Vec::from_iter(ties.chain([mount, open(&["P.start_open"])])));
    assert_eq!(listed(&layout), [("through:A/P".into(), None)]);
}

fn names(layout: &Layout) -> Vec<String> {
    layout.problems().iter().map(|problem| problem.name()).collect()
}

/// With its far end declared open.
fn loose_pipe() -> Layout {
    let mut layout = two_boxes();
    edit(&mut layout, 1, &[shape("P", "pipe", &[300, 90, 500, 90, 50]), open(&["P.end_open"])]);
    layout
}

fn ties_to_a() -> [Request; 2] {
    [define("x", "P.x1 = A.right"), define("y", "P.y1 = A.cy")]
}

#[test]
fn an_end_is_a_problem_unless_it_is_either_joined_or_declared() {
    let [x, y] = ties_to_a();
    let reason =
        |text: &str| Request::Set { values: vec![("P.start_open".into(), Value::Text(text.into()))] };
    for (requests, is_listed) in [
        (vec![], true),
        (vec![reason("vent")], false),
        (vec![reason(" ")], true),
        (vec![set("P.start_open", 1)], true),
        (vec![x.clone(), y.clone()], false),
        (vec![x.clone(), y, reason("vent")], true),
        (vec![x.clone()], true),
        (vec![x.clone(), reason("vent")], false),
        (vec![x, set("P.y1", 25)], false),
        (vec![set("P.x1", 100), set("P.y1", 25)], true),
        (vec![follow("x", "A.right = P.x1", "A.x"), follow("y", "A.cy = P.y1", "A.y")], false),
    ] {
        let mut layout = loose_pipe();
        edit(&mut layout, 1, &requests);
        assert_eq!(names(&layout), ["loose:P.start_on"][..is_listed.into()], "{requests:?}");
    }
}

#[test]
fn so_is_a_fitting() {
    let ride = [follow("across", "V.cy = P.y1", "V.y")];
    for (requests, is_listed) in [
        (vec![], true),
        (vec![open(&["V.sits_open"])], false),
        (ride.to_vec(), false),
        ([&ride[..], &[open(&["V.sits_open"])]].concat(), true),
        ([&ride[..], &[delete("P")]].concat(), true),
        (vec![define("x", "P.x1 = V.right"), define("y", "P.y1 = V.cy")], false),
        (vec![define("x", "V.x = A.right"), define("y", "V.cy = A.cy")], false),
        (vec![define("y", "V.cy = A.cy")], true),
        (vec![shape("R", "box", &[0, 0, 900, 900]), define("y", "V.y = R.y + 300")], true),
    ] {
        let mut layout = loose_pipe();
        edit(&mut layout, 1, &[&[shape("V", "valve", &[350, 400, 100, 80])], &requests[..]].concat());
        assert_eq!(names(&layout).contains(&"loose:V.sits_on".into()), is_listed, "{requests:?}");
    }
}

#[test]
fn an_end_is_listed_however_a_colleagues_deletion_crosses_its_ties() {
    let [x, y] = ties_to_a();
    let untie = |constraint: &str| Request::Remove { constraint: constraint.into() };
    for requests in [
        vec![x.clone(), y.clone()],
        vec![x.clone(), set("P.y1", 25)],
        vec![set("P.x1", 100), y.clone(), set("P.x1", 200)],
        vec![x, y, untie("x"), untie("y")],
    ] {
        let (mut mine, mut theirs) = (loose_pipe(), loose_pipe());
        let deletion = edit(&mut theirs, 2, &[delete("A")]);
        requests.iter().for_each(|it| assert!(theirs.apply(&edit(&mut mine, 1, std::slice::from_ref(it)))));
        assert!(mine.apply(&deletion));
        for mut copy in [mine, theirs] {
            copy.solve();
            assert_eq!(names(&copy), ["loose:P.start_on"]);
            edit(&mut copy, 3, &[open(&["P.start_open"])]);
            assert_eq!(listed(&copy), []);
        }
    }
}

#[test]
fn a_shape_with_no_width_or_height_is_listed_unless_it_is_a_frame_or_was_never_given_a_size() {
    for (requests, expected) in [
        (vec![set("A.w", 0)], &["flat:A.w"][..]),
        (vec![define("c", "A.h := B.w - A.w")], &["flat:A.h"]),
        (vec![shape("C", "tank", &[0, 0, 0, 50])], &["flat:C.w"]),
        (vec![shape("C", "frame", &[0, 0, 0, 50])], &[]),
        (vec![shape("C", "box", &[])], &[]),
        (vec![set("A.w", 0), set("A.h", 0)], &["flat:A.w"]),
    ] {
        let mut layout = two_boxes();
        edit(&mut layout, 1, &requests);
        assert_eq!(names(&layout), expected);
    }
}

#[test]
fn what_the_upgrade_declared_is_listed_once_it_has_left_its_mount() {
    let say = |name: &str, text: &str| Request::Set { values: vec![(name.into(), Value::Text(text.into()))] };
    let mut layout = Layout::new();
    edit(&mut layout, 1, &[shape("P", "pipe", &[0, 0, 900, 0]), shape("V", "valve", &[400, -40, 120, 80])]);
    let declaration = say("V.sits_open", loft_piping::UPGRADE_REASON);
    edit(&mut layout, 1, &[open(&["P.start_open", "P.end_open"]), say("V.sits_on", "P"), declaration]);
    assert_eq!(listed(&layout), []);
    edit(&mut layout, 1, &[set("P.y1", -500), set("P.y2", -500)]);
    assert_eq!(listed(&layout), one("loose:V.sits_on", 500));
    edit(&mut layout, 1, &[open(&["V.sits_open"])]);
    assert_eq!(listed(&layout), []);
}

#[test]
fn an_attribute_that_is_read_and_that_nobody_has_written_is_a_problem() {
    let mut layout = two_boxes();
    edit(&mut layout, 1, &[shape("C", "box", &[0, 900, 400, 50])]);
    let mut laptop = layout.clone();
    edit(&mut layout, 1, &[delete("C")]);
    for request in [define("reach", "A.reach := C.w"), define("place", "B.x := A.reach + 100")] {
        layout.apply(&edit(&mut laptop, 2, &[request]));
    }
    assert_eq!(listed(&laptop), []);
    layout.solve();
    let unset = vec![("unset:A.reach".to_owned(), None)];
    assert_eq!(listed(&layout), unset);

    let mut emptier = layout.clone();
    edit(&mut layout, 1, &[set("A.reach", 0)]);
    assert_eq!(listed(&layout), []);
    edit(&mut layout, 1, &[Request::Set { values: vec![("A.reach".into(), Value::Absent)] }]);
    assert_eq!(listed(&layout), unset);
    edit(&mut emptier, 1, &[Request::Remove { constraint: "place".into() }]);
    assert_eq!((listed(&emptier), emptier.get("A.reach")), (Vec::new(), None));
}

#[test]
fn a_value_that_a_removed_formula_has_left_is_none() {
    let mut layout = two_boxes();
    edit(&mut layout, 1, &[define("reach", "A.reach := A.x"), define("place", "B.y := A.reach")]);
    edit(&mut layout, 1, &[Request::Remove { constraint: "reach".into() }]);
    assert_eq!(listed(&layout), []);
}

fn with_text(name: &str, field: &str, text: &str) -> Request {
    let values = vec![(field.into(), Value::Text(text.into()))];
    Request::Create { shape: name.into(), kind: "box".into(), values }
}

fn twins(texts: &[(&str, &str)]) -> Vec<(String, Vec<String>)> {
    let shapes = texts.iter().zip(1..).map(|((field, text), nth)| with_text(&format!("S{nth}"), field, text));
    let mut layout = Layout::new();
    edit(&mut layout, 1, &Vec::from_iter(shapes));
    layout.problems().into_iter().map(|problem| (problem.name(), problem.shapes)).collect()
}

#[test]
fn the_rarer_of_two_names_that_look_alike_is_one_problem_with_all_its_shapes() {
    for (usual, odd) in [
        ("material", "Material"),
        ("Material", "material"),
        ("material", "material "),
        ("material", "mate\u{200b}rial"),
        ("material", "material~text"),
        ("test pressure", "test\u{a0}pressure"),
        ("Größe", "Gro\u{308}ße"),
    ] {
        let found = twins(&[odd, usual, usual, odd, usual].map(|name| (name, "a")));
        assert_eq!(found, [(format!("twin:{odd}"), vec!["S1".into(), "S4".into()])]);
    }
    assert_eq!(twins(&[("Part", "a")]), [("twin:Part".into(), vec!["S1".into()])]);
    assert_eq!(twins(&[("Material", "a"), ("H", "a"), ("cote", "a"), ("côte", "a")]), []);

    let mut layout = Layout::new();
    edit(&mut layout, 1, &[with_text("A", "material", "a"), with_text("B", "Material", "a")]);
    edit(&mut layout, 1, &[Request::Set { values: vec![("B.Material".into(), Value::Absent)] }]);
    assert_eq!(listed(&layout), []);
}

#[test]
fn a_code_that_only_looks_like_another_is_a_problem() {
    for (plain, odd) in
        [("KW-1", "KW-\u{200b}1"), ("KW 1", "KW\u{a0}1"), ("Rør é", "Rør e\u{301}"), ("KW", "KW ")]
    {
        for field in ["part", "system"] {
            assert_eq!(
                twins(&[(field, odd), (field, plain)]),
                [(format!("twin:S1.{field}"), vec!["S1".into()])]
            );
            assert_eq!(twins(&[(field, odd), (field, odd), ("note", plain)]), []);
        }
        assert_eq!(twins(&[("label", odd), ("label", plain)]), []);
    }
    assert_eq!(twins(&[("part", "kw"), ("part", "KW"), ("part", "m²"), ("part", "m2")]), []);
}

#[test]
fn a_shape_that_was_imported_twice_stays_a_double_whatever_either_site_did_to_it() {
    let import = [
        shape("A", "box", &[0, 0, 100, 50]),
        shape("B", "box", &[300, 50, 100, 50]),
        define("c", "B.y = A.bottom"),
    ];
    let set = |name: &str, value| Request::Set { values: vec![(name.into(), value)] };
    let works = [
        set("A.y", Value::Number(7_000)),
        set("A.label", Value::Text("spare".into())),
        set("B.steel", Value::Text("316L".into())),
    ];
    for (work, worker) in works.iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let (mut sites, mut edits) = ([Layout::new(), Layout::new()], Vec::new());
        edits.extend([0, 1].map(|at| edit(&mut sites[at], at as u64 + 1, &import)));
        edits.push(edit(&mut sites[worker], worker as u64 + 1, std::slice::from_ref(work)));
        for site in &mut sites {
            edits.iter().for_each(|it| _ = site.apply(it));
            site.solve();
            let doubled = Vec::from_iter(site.problems().into_iter().map(|it| it.shapes[1].clone()));
            assert_eq!(doubled, ["A", "B"], "{work:?} at site {worker}");
        }
    }
}

#[test]
fn equal_shapes_that_were_made_apart_under_one_id_are_a_double() {
    let import = |x| {
        [
            shape("A", "box", &[0, 0, 100, 50]),
            shape("B", "box", &[x, 0, 100, 50]),
            define("c", "B.y = A.bottom"),
        ]
    };
    for (x, doubled) in [(300, &["A", "B"][..]), (301, &["A"])] {
        let (mut layout, mut other) = (Layout::new(), Layout::new());
        let (first, second) = (edit(&mut layout, 1, &import(300)), edit(&mut other, 2, &import(x)));
        for (layout, edit) in [(&mut layout, &second), (&mut other, &first)] {
            layout.apply(edit);
            layout.solve();
        }
        let problems = layout.problems();
        assert_eq!(problems, other.problems());
        assert_eq!(Vec::from_iter(problems.iter().map(|it| &it.shapes[1])), doubled);
        assert!(problems.iter().all(|it| it.name().starts_with(&format!("double:{}~", it.shapes[1]))));
        edit(&mut layout, 1, &Vec::from_iter(problems.iter().map(|it| delete(&it.subject))));
        assert_eq!(listed(&layout), []);
    }
}
