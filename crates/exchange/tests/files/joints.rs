//! Every port meets something, or is a problem.

use serde_json::json;

use super::fabrication::{MAIN, cuts, edit, piping, problems, put, set};
use super::spools::records;
use super::*;

fn tie(layout: &mut Layout, equations: &[&str]) {
    for eq in equations {
        let name = format!("t{}", layout.constraints().count());
        edit(layout, json!({"op": "define", "constraint": name, "eq": eq}));
    }
}

/// A ends on the back of a flange. Fittings of some kinds follow, each a gasket from the last, and then the pipe Q up to 5,000.
fn row_of(kinds: &[&str], gasket: i64, has_sequel: bool) -> Layout {
    let (mut layout, mut x) = (piping(&[MAIN]), 2000);
    set(&mut layout, json!({"A.end_open": ""}));
    for (number, &kind) in kinds.iter().enumerate() {
        let (name, w) = (format!("F{number}"), if kind == "flange" { 50 } else { 270 });
        edit(
            &mut layout,
            json!({"op": "create", "shape": name, "kind": kind, "x": x, "y": -65, "w": w, "h": 130, "facing": "right"}),
        );
        let leader = number.checked_sub(1).map_or("A.x2".into(), |it| format!("F{it}.right + {gasket}"));
        tie(&mut layout, &[&format!("{name}.x = {leader}")]);
        x += w + gasket;
    }
    if has_sequel {
        let pipe = json!({"op": "create", "shape": "Q", "kind": "pipe", "spec": "CS150", "bore": 50, "x1": x - gasket, "x2": 5000, "end_open": "sea"});
        edit(&mut layout, pipe);
        tie(&mut layout, &[&format!("Q.x1 = F{}.right", kinds.len() - 1)]);
    }
    layout
}

/// How many of each record a PCF has, and the points that only one has.
fn written(layout: &Layout) -> ([usize; 3], Vec<String>) {
    let (file, mut points) =
        (export(layout, Format::Pcf, None), std::collections::BTreeMap::<_, usize>::new());
    let records = records(&file);
    for line in records.iter().flat_map(|it| &it.1).filter_map(|it| it.strip_prefix("END-POINT ")) {
        *points.entry(line.split(' ').next().unwrap().to_owned()).or_default() += 1;
    }
    points.retain(|_, count| *count != 2);
    (
        ["FLANGE", "VALVE", "GASKET"].map(|kind| records.iter().filter(|it| it.0 == kind).count()),
        points.into_keys().collect(),
    )
}

#[test]
fn two_flanges_that_share_no_pipe_keep_their_faces_and_their_gasket() {
    let layout = row_of(&["flange", "flange"], 3, true);
    assert_eq!(cuts(&layout), ["A 1984.5 F0", "Q F1 2881.5"]);
    assert_eq!(written(&layout), ([2, 0, 1], vec!["0".into(), "5000".into()]));
    let mut released = layout.clone();
    released.read_as_in_0_6_0();
    assert_eq!(cuts(&released), ["A 1991.25 F0", "Q F1 2888.25"]);
}

#[test]
fn a_fitting_that_touches_only_fittings_is_in_the_pcf_or_is_a_problem() {
    for gasket in [0, 3] {
        let (counts, ends) = written(&row_of(&["flange", "valve", "flange"], gasket, true));
        assert_eq!((counts, ends), ([2, 1, 2 * usize::from(gasket > 0)], vec!["0".into(), "5000".into()]));
    }
    assert_eq!(
        written(&row_of(&["flange", "valve", "flange"], 0, false)),
        ([2, 1, 0], vec!["0".into(), "2383.5".into()])
    );
    let layout = row_of(&["flange", "flange", "valve"], 0, true);
    assert_eq!(cuts(&layout), ["A #error", "Q #error"]);
    assert!(problems(&layout).iter().all(|it| it.starts_with("joint: F1 is between other fittings")));
}

#[test]
fn a_tee_with_no_branch_is_a_problem() {
    let mut layout = piping(&[MAIN]);
    put(&mut layout, "T", "tee", [935, 130]);
    assert!(problems(&layout)[0].starts_with("joint: T has a port with no pipe"));
    let pipe = json!({"op": "create", "shape": "B", "kind": "pipe", "spec": "CS150", "bore": 50, "x1": 1000, "x2": 1000, "y2": 900, "end_open": "vent"});
    edit(&mut layout, pipe);
    tie(&mut layout, &["B.x1 = T.cx", "B.y1 = T.cy"]);
    assert_eq!(problems(&layout), [""; 0]);
}

#[test]
fn a_fitting_that_falls_short_of_its_nozzle_is_a_problem() {
    for (kind, w) in [("flange", 50), ("valve", 270)] {
        for (fall, is_short) in [(2000, true), (100, false)] {
            let mut layout = piping(&[([0, 0, fall], [2000, 0, 0], 50)]);
            set(&mut layout, json!({"A.start_open": ""}));
            edit(
                &mut layout,
                json!({"op": "create", "shape": "T", "kind": "tank", "x": -900, "y": -450, "w": 900, "h": 900}),
            );
            tie(&mut layout, &["A.x1 = T.right"]);
            put(&mut layout, "F", kind, [0, w]);
            let listed = problems(&layout);
            assert_eq!(
                listed.iter().filter(|it| it.contains("short of what it is drawn against")).count(),
                usize::from(is_short)
            );
            assert_eq!(
                (listed.is_empty(), cuts(&layout) == ["A #error"]),
                (!is_short, is_short),
                "{listed:?}"
            );
        }
    }
}

#[test]
fn a_reducer_that_is_not_made_is_a_problem() {
    for (bores, is_made) in [([300, 25], false), ([300, 100], false), ([300, 125], true), ([100, 25], true)] {
        let listed = problems(&piping(&[
            ([0, 0, 0], [3000, 0, 0], bores[0]),
            ([1500, 0, 0], [1500, 1500, 0], bores[1]),
        ]));
        assert_eq!(
            listed.iter().filter(|it| it.starts_with("joint: B needs a reducer")).count(),
            usize::from(!is_made)
        );
    }
}

#[test]
fn a_pipe_that_another_parts_error_leaves_uncut_is_a_problem_of_its_own_part() {
    let mut layout = piping(&[MAIN, ([2000, 0, 0], [2000, 900, 0], 50)]);
    edit(&mut layout, json!({"op": "define", "constraint": "bad", "eq": "B.bore := 1 / A.y1"}));
    let part: loft_query::Query = "id = A".parse().unwrap();
    assert_eq!(cuts(&layout), ["A #error", "B #error"]);
    assert_eq!(Vec::from_iter(part.problems(&layout).iter().map(|it| it.name())), ["joint:A"]);
}
