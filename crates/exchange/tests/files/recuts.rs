//! A freeze keeps how its pipes are cut.

use loft_layout::{Edit, Request, Sign};
use loft_piping::{LayoutPiping, ProblemKind, freeze_lacking_cuts};
use serde_json::json;

use super::fabrication::{MAIN, cuts, edit, judge, piping, put, set};
use super::*;

pub fn freeze_as(layout: &mut Layout, name: &str, owner: &str, query: &str) -> Edit {
    let sign = Sign { name: name.into(), owner: owner.into(), ..Sign::default() };
    let request = loft_formats::freeze_where(layout, sign.into(), &query.parse().unwrap()).unwrap();
    let edit = layout.author(Writer::from_random(layout.latest_time() + 900), 0, &request).unwrap().edit;
    Edit::decode(&edit.encode()).unwrap()
}

fn freeze(layout: &mut Layout, name: &str, query: &str) {
    freeze_as(layout, name, "ann", query);
    judge(layout);
}

/// Each as it is listed, and as it is once the layout has been stored.
pub fn recuts(layout: &Layout) -> Vec<String> {
    let [live, stored] = [layout, &Layout::load(&layout.snapshot()).unwrap()].map(|layout| {
        let recuts = layout.problems().into_iter().filter(|it| it.kind == ProblemKind::Recut);
        Vec::from_iter(recuts.map(|it| it.subject))
    });
    assert_eq!(live, stored);
    live
}

fn tie(layout: &mut Layout, name: &str, eq: &str) -> Edit {
    edit(layout, json!({"op": "define", "constraint": name, "eq": eq}))
}

/// A branch `N` of A.
fn branch(layout: &mut Layout, y2: i64) -> [Edit; 2] {
    let pipe = json!({"op": "create", "shape": "N", "kind": "pipe", "spec": "CS150", "bore": 50, "x1": 900, "x2": 900, "y2": y2});
    [edit(layout, pipe), tie(layout, "branch", "N.y1 = A.y1")]
}

#[test]
fn a_header_that_loses_its_branch_or_has_it_on_the_other_side_is_recut() {
    let mut layout = piping(&[MAIN]);
    branch(&mut layout, 500);
    let mut by_ids = layout.clone();
    freeze(&mut layout, "aft", "id = A");
    assert_eq!(recuts(&layout), [""; 0]);
    edit(&mut layout, json!({"op": "remove", "constraint": "branch"}));
    assert_eq!(recuts(&layout), ["A", "N"]);

    // With that at the tee, they share no spool, and only the way that the branch points can tell.
    set(&mut by_ids, json!({"N.field_welds": 0}));
    edit(&mut by_ids, json!({"op": "freeze", "freeze": "aft", "shapes": ["A"]}));
    set(&mut by_ids, json!({"N.y2": 800}));
    assert_eq!(recuts(&by_ids), [""; 0]);
    set(&mut by_ids, json!({"N.y2": -800}));
    assert_eq!(recuts(&by_ids), ["A"]);
}

#[test]
fn whatever_is_joined_to_a_frozen_flange_is_a_problem_just_if_it_changes_the_cut() {
    for (flange_x, start) in [(1950, 2000), (2000, 2050)] {
        let mut layout = piping(&[MAIN]);
        put(&mut layout, "F", "flange", [flange_x, 50]);
        freeze(&mut layout, "aft", "id = A");
        let before = cuts(&layout);
        let pipe = json!({"op": "create", "shape": "Q", "kind": "pipe", "spec": "CS150", "bore": 50, "x1": start, "x2": 3000});
        edit(&mut layout, pipe);
        tie(&mut layout, "on", "Q.x1 = F.right");
        assert_eq!(recuts(&layout) == ["A"], cuts(&layout)[0] != before[0], "{flange_x}");
    }
}

#[test]
fn the_next_blocks_freeze_hides_no_recut() {
    for spec in ["CS150", ""] {
        let mut layout = piping(&[MAIN]);
        set(&mut layout, json!({"A.spec": spec}));
        freeze(&mut layout, "aft", "id = A");
        put(&mut layout, "V", "valve", [300, 270]);
        freeze(&mut layout, "fore", "id = V");
        assert_eq!(recuts(&layout), ["A"]);
    }
    let mut layout = piping(&[MAIN, ([2000, 0, 0], [2000, 900, 0], 50)]);
    freeze(&mut layout, "aft", "id = A");
    branch(&mut layout, 500);
    freeze(&mut layout, "fore", "id = N");
    assert_eq!(recuts(&layout), ["A"], "its branch's freeze");
    freeze_as(&mut layout, "all", "bob", "has kind");
    assert_eq!(recuts(&layout), ["A"], "somebody else's");
    freeze(&mut layout, "aft-2", "id in (A, B)");
    assert_eq!(recuts(&layout), [""; 0], "its owner has frozen it again");
}

#[test]
fn of_two_freezes_at_once_each_goes_by_what_its_author_saw() {
    for is_branch_first in [true, false] {
        let (mut here, mut edits) = (piping(&[MAIN]), Vec::new());
        let mut there = here.clone();
        if is_branch_first {
            (0..9).for_each(|it| edits.push(set(&mut here, json!({"A.label": it.to_string()}))));
        }
        edits.push(freeze_as(&mut here, "aft", "ann", "id = A"));
        let label = loft_formats::parse_edit(r#"{"op":"set","values":{"A.label":"8"}}"#).unwrap();
        if is_branch_first {
            there.author(Writer::from_random(5), 0, &label).unwrap();
        }
        branch(&mut there, 500);
        freeze_as(&mut there, "fore", "ann", "id = N");
        edits.iter().for_each(|it| _ = there.apply(it));
        there.solve();
        judge(&mut there);
        assert_eq!((there.freezes().count(), recuts(&there)), (2, vec!["A".into()]));
    }
}

#[test]
fn a_pipe_that_is_mended_still_has_its_cut_kept() {
    let mut layout = piping(&[MAIN, ([2000, 0, 0], [2000, 900, 0], 50)]);
    let deletion = edit(&mut layout.clone(), json!({"op": "delete", "shape": "A"}));
    freeze(&mut layout, "aft", "id = A");
    layout.apply(&deletion);
    judge(&mut layout);
    assert_eq!(recuts(&layout), ["B"]);
    edit(&mut layout, json!({"op": "mend", "freeze": "aft"}));
    judge(&mut layout);
    assert_eq!(layout.problems(), []);
    put(&mut layout, "V", "valve", [300, 270]);
    assert_eq!(recuts(&layout), ["A"]);
}

#[test]
fn a_freeze_from_level_8_gets_its_cuts_once_and_keeps_the_recuts_that_are_listed() {
    let mut layout = piping(&[MAIN, ([0, 900, 0], [900, 900, 0], 50), ([0, 900, 0], [0, 1900, 0], 50)]);
    layout.authoring_at_level(8, |it| freeze(it, "aft", "id in (A, B)"));
    put(&mut layout, "V", "valve", [300, 270]);
    assert_eq!(recuts(&layout), ["A"]);
    let keep = |layout: &mut Layout| layout.author(Writer::from_random(4), 0, &Request::KeepCuts).map(drop);
    assert!(layout.authoring_at_level(8, keep).is_err());
    keep(&mut layout).unwrap();
    judge(&mut layout);
    assert!(freeze_lacking_cuts(&layout).is_none() && keep(&mut layout).is_err());
    assert!(
        loft_formats::freeze_json(layout.freeze("aft").unwrap()).finish().contains("may have been missed")
    );

    freeze(&mut layout, "fore", "id = V");
    assert_eq!(recuts(&layout), ["A"]);
    edit(&mut layout, json!({"op": "remove", "constraint": "c1"}));
    edit(&mut layout, json!({"op": "remove", "constraint": "c2"}));
    assert_eq!(recuts(&layout), ["A", "B", "C"]);
    edit(&mut layout, json!({"op": "thaw", "freeze": "aft"}));
    judge(&mut layout);
    assert_eq!(recuts(&layout), [""; 0]);
    assert_eq!(layout.freeze("fore").unwrap().caveat(), None);
}

#[test]
fn a_pipe_beyond_a_straight_joint_changes_no_frozen_spool_without_a_problem() {
    let mut layout = piping(&[MAIN, ([2000, 0, 0], [3000, 0, 0], 50)]);
    freeze(&mut layout, "aft", "id = A");
    let frozen = layout.clone();
    set(&mut layout, json!({"B.x2": 3500}));
    let is_frozen = |it: loft_layout::ShapeView| it.is_frozen();
    let remade = loft_exchange::spools_to_remake([(&frozen, &is_frozen), (&layout, &is_frozen)]).unwrap();
    assert!(remade.is_empty() || !recuts(&layout).is_empty(), "a frozen pipe is in another spool");
}

#[test]
fn behind_a_field_weld_it_changes_nothing() {
    let mut layout = piping(&[MAIN, ([2000, 0, 0], [3000, 0, 0], 50)]);
    set(&mut layout, json!({"A.field_welds": "-0"}));
    freeze(&mut layout, "aft", "id = A");
    set(&mut layout, json!({"B.x2": 3500}));
    assert_eq!(recuts(&layout), [""; 0]);
}

#[test]
fn a_valve_beyond_that_is_welded_into_a_frozen_spool_keeps_its_type_and_its_flow() {
    let mut frozen = piping(&[MAIN, ([2000, 0, 0], [4000, 0, 0], 50)]);
    put(&mut frozen, "V", "valve", [3000, 130]);
    edit(&mut frozen, json!({"op": "remove", "constraint": "V"}));
    tie(&mut frozen, "V", "V.cy = B.y1");
    set(&mut frozen, json!({"V.valve_type": "check"}));
    freeze(&mut frozen, "aft", "id = A");
    for (change, listed) in [
        (json!({"V.label": "by the door"}), &[][..]),
        (json!({"V.valve_type": "globe"}), &["A"]),
        (json!({"V.facing": "left"}), &["A"]),
    ] {
        let mut layout = frozen.clone();
        set(&mut layout, change.clone());
        assert_eq!(recuts(&layout), listed, "{change}");
    }
}

/// Deletes A and makes it again, as itself or as a new pipe.
fn make_again(layout: &mut Layout, keeps_origin: bool) {
    let pipe = layout.shape("A").unwrap();
    let origin = keeps_origin.then(|| Request::Origin { shape: "A".into(), origin: pipe.origin() });
    let ties = pipe.constraints().map(|it| it.request_for(None));
    let requests = Vec::from_iter([pipe.request()].into_iter().chain(origin).chain(ties));
    edit(layout, json!({"op": "delete", "shape": "A"}));
    layout.author(Writer::from_random(6), 0, &Request::Batch(requests)).unwrap();
}

#[test]
fn a_field_weld_or_an_elbow_that_moves_with_the_upgrade_is_a_recut() {
    let z = |bore| {
        [
            ([0; 3], [3000, 0, 0], bore),
            ([3000, 0, 0], [3000, 2000, 0], 80),
            ([3000, 2000, 0], [6000, 2000, 0], bore),
        ]
    };
    let corner = [MAIN, ([2000, 0, 0], [2000, 900, 0], 50)];
    // In the first Z no fitting changes its owner.
    for (pipes, listed) in
        [(&z(50)[..], &["A", "B", "C"][..]), (&z(80), &["A", "B", "C"]), (&corner, &["A", "B"])]
    {
        for has_come_back in [false, true] {
            let mut layout = piping(pipes);
            has_come_back.then(|| make_again(&mut layout, true));
            layout.authoring_at_level(8, |it| freeze(it, "aft", "kind = pipe"));
            layout.author(Writer::from_random(4), 0, &Request::KeepCuts).unwrap();
            judge(&mut layout);
            let mut found = recuts(&layout);
            found.sort();
            assert_eq!(found, if has_come_back { listed } else { &[] }, "{pipes:?}");
        }
    }
}

#[test]
fn so_is_a_weld_that_goes_to_the_frozen_bill_since_its_neighbour_is_made_anew() {
    for keeps_origin in [true, false] {
        let mut layout = piping(&[MAIN, ([2000, 0, 0], [3000, 0, 0], 50)]);
        freeze(&mut layout, "fore", "id = B");
        make_again(&mut layout, keeps_origin);
        assert_eq!(recuts(&layout).len(), usize::from(!keeps_origin));
    }
}

#[test]
#[should_panic(expected = "the spool is longer")]
fn a_spool_of_very_many_pipes_is_watched_to_its_end() {
    let mut layout = piping(&[MAIN]);
    super::fabrication::import_spec(&mut layout, "CS150", "bore,gap\n50,2").unwrap();
    for at in 0..70 {
        let (before, x) = (if at == 0 { "A".into() } else { format!("N{}", at - 1) }, 2000 + 500 * at);
        let pipe = json!({"op": "create", "shape": format!("N{at}"), "kind": "pipe", "spec": "CS150", "bore": 50, "x1": x, "x2": x + 500});
        edit(&mut layout, pipe);
        tie(&mut layout, &format!("t{at}"), &format!("N{at}.x1 = {before}.x2"));
    }
    freeze(&mut layout, "aft", "id = A");
    set(&mut layout, json!({"N69.x2": 50_000}));
    assert_eq!(recuts(&layout), ["A"], "the spool is longer");
}
