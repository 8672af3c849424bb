//! Notices of lost work are true, also for a later copy, and taking a loss back harms nothing else.

use loft_editor::{Editor, Host, Solo};
use loft_layout::{Layout, Loss, Noted, Request};
use serde_json::{Value as Json, json};

use crate::desk::Desk;

mod remaking;

fn pair(equations: &[&str]) -> (Desk, Desk) {
    let ana = Desk::boxes(&[(0, 0), (300, 0), (600, 0)], equations);
    let mut ben = ana.colleague();
    ben.host.now_us = 1_000;
    (ana, ben)
}

fn edit(desk: &mut Desk, edit: Json) {
    desk.host.edit(&loft_formats::parse_edit(&edit.to_string()).unwrap()).unwrap();
}

/// Gives a desk another's edits, which that one keeps.
fn receive(desk: &mut Desk, from: &Desk) {
    from.host.edits.iter().for_each(|edit| _ = desk.host.watch.apply(&mut desk.host.layout, edit));
    desk.host.layout.solve();
}

/// A later copy of somebody, which has loaded a layout.
fn reopened(layout: &Layout) -> Desk {
    let mut desk = Desk { host: Solo::new(9), editor: Editor::new(9) };
    desk.host.layout = Layout::load(&layout.live_snapshot()).unwrap();
    desk
}

/// The same, with an earlier copy's unsaved edits on top.
fn reopened_with(unsaved: &Desk, layout: &Layout) -> Desk {
    let mut desk = reopened(layout);
    for (edit, ticket) in unsaved.host.edits.iter().zip(1..) {
        desk.host.watch.reapply(&mut desk.host.layout, edit, ticket);
    }
    desk
}

/// The same, with the keepsake of an earlier copy that was in touch until some time.
fn heir_of(earlier: &Desk, until_us: u64, layout: &Layout) -> Desk {
    let mut desk = reopened(layout);
    desk.host
        .watch
        .inherit(&desk.host.layout, &earlier.host.watch.keepsake(&earlier.host.layout, until_us, &[]))
        .unwrap();
    desk
}

/// Gives an editor the keepsake of an earlier one.
fn hand_down(earlier: &Desk, later: &mut Desk) {
    let watched = earlier.host.watch.keepsake(&earlier.host.layout, 0, &[]);
    later.editor.inherit(&later.host.layout, &[earlier.editor.keepsake(&watched)]);
}

/// A loss's event, as a native client prints it.
fn event(desk: &Desk, loss: &Loss) -> Json {
    let restore = desk.host.layout.clone().restoring(loft_layout::Writer::from_random(9), loss);
    serde_json::from_str(&loft_formats::event::loss(loss, restore, None).finish()).unwrap()
}

/// Ben has a valve N1, and Ana an earlier pump N1 that he has not seen.
fn namesakes() -> (Desk, Desk) {
    let (mut ana, mut ben) = pair(&[]);
    edit(&mut ana, json!({"op": "create", "shape": "N1", "kind": "pump", "label": "Pump"}));
    edit(&mut ben, json!({"op": "create", "shape": "N1", "kind": "valve"}));
    (ana, ben)
}

fn labels(desk: &Desk) -> Vec<String> {
    desk.host
        .layout
        .shapes()
        .skip(3)
        .map(|it| it.attribute("label").unwrap().text().unwrap().into())
        .collect()
}

#[test]
fn a_loss_is_restored_to_its_own_shape_whatever_its_id_is_by_then() {
    for is_renamed_first in [true, false] {
        let (ana, mut ben) = namesakes();
        let mut cat = reopened(&ben.host.layout);
        cat.host.now_us = 2_000;
        assert!(ben.set("N1", "label", "Valve") && cat.set("N1", "label", "Spare"));
        receive(&mut ben, &cat);
        if is_renamed_first {
            receive(&mut ben, &ana);
            let losses = ben.losses();
            let restore = event(&ben, &losses[0])["restore"].take();
            edit(&mut ben, restore);
        } else {
            let losses = ben.losses();
            receive(&mut ben, &ana);
            assert_eq!(ben.take_back(&losses[0]), json!([]));
        }
        assert_eq!(labels(&ben), ["Pump", "Valve"]);
    }
}

#[test]
fn what_is_typed_goes_to_the_shape_that_it_was_typed_on() {
    let (mut ana, mut ben) = namesakes();
    ben.call("beginTyping", json!({"shape": "N1"}));
    ana.exchange(&mut ben);
    assert!(ben.set("N1", "label", "Valve"));
    assert_eq!(labels(&ben), ["Pump", "Valve"]);
}

#[test]
fn a_deleted_shape_comes_back_beside_another_that_has_taken_its_id() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    assert!(ana.set("A", "label", "Inlet"));
    edit(&mut ben, json!({"op": "delete", "shape": "A"}));
    edit(
        &mut ben,
        json!({"op": "create", "shape": "A", "kind": "box", "y": 900, "w": 100, "h": 60, "label": "Other"}),
    );
    ana.exchange(&mut ben);
    let losses = ana.losses();
    assert_eq!((ana.take_back(&losses[0]), ana.host.edits.len()), (Json::Null, 0));
    assert_eq!([(); 2].map(|()| ana.take_back_as(&losses[0], Some(false))), [json!([]), json!([])]);
    assert_eq!(ana.host.layout.shape_count(), 4);
    assert_eq!([ana.text("A.label"), ana.text("A_2.label")], ["Other", "Inlet"]);
    assert_eq!(ana.equations(), ["B.x = A_2.right + 200"]);
}

#[test]
fn a_shape_that_was_deleted_with_its_neighbour_can_be_restored_alone() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    assert!(ana.set("A", "label", "Inlet") && ana.set("B", "label", "Outlet"));
    ben.select(&["A", "B"]);
    ben.run("delete");
    ana.exchange(&mut ben);
    let mut events = Vec::from_iter(ana.losses().iter().rev().map(|loss| event(&ana, loss)));
    events.iter_mut().for_each(|event| edit(&mut ana, event["restore"].take()));
    events[0]["later"].as_array().unwrap().iter().for_each(|tie| edit(&mut ana, tie.clone()));
    assert_eq!([ana.text("A.label"), ana.text("B.label")], ["Inlet", "Outlet"]);
    assert_eq!(ana.equations().len(), 1);
}

#[test]
fn a_restored_constraint_adjusts_what_it_did() {
    let (mut ana, mut ben) = pair(&[]);
    edit(
        &mut ana,
        json!({"op": "define", "constraint": "c", "eq": "B.x = A.right + 200", "computes": "A.w"}),
    );
    ana.exchange(&mut ben);
    assert!(ana.set("A", "label", "Ballast"));
    edit(&mut ben, json!({"op": "delete", "shape": "A"}));
    ana.exchange(&mut ben);
    let losses = ana.losses();
    assert!(ana.take_back(&losses[0]) == json!([]) && ana.set("B", "x", "1200"));
    assert_eq!(ana.mm(["A.x", "A.w"]), [0.0, 1000.0]);
}

#[test]
fn a_restore_that_a_lock_holds_back_in_part_says_so() {
    let (mut ana, mut ben) = pair(&[]);
    ana.drag(&["A"], [50.0, 40.0]);
    assert!(ben.set("A", "y", "7") && ben.define("A.x := 0"));
    ana.exchange(&mut ben);
    ana.judge();
    let losses = ana.losses();
    assert_eq!(ana.take_back(&losses[0]), json!(["A.x is held by a constraint"]));
}

#[test]
fn a_later_copy_does_not_report_what_its_own_user_replaced() {
    for again in ["A", "B"] {
        let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
        assert!(ana.set("A", "x", "100") && ben.set("A", "x", "200"));
        ana.host.now_us = 2_000;
        assert!(ana.set(again, "x", "333"));
        assert_eq!(reopened_with(&ana, &ben.host.layout).told(), ["Overwrote A.x"], "{again}");
    }
}

#[test]
fn a_later_copy_hears_of_unsaved_ties_to_a_deleted_shape() {
    let (mut ana, mut ben) = pair(&[]);
    let requests = [
        Request::Check { check: "k".into(), rule: "B.x >= A.right + 600".into() },
        Request::Define { constraint: "c".into(), eq: "B.y = A.y".into(), adjust: None, computes: None },
    ];
    for (request, ticket) in requests.iter().zip(1..) {
        let stamp = (loft_layout::Writer::from_random(1), ticket, 0);
        ana.host.edits.push(ana.host.watch.author(&mut ana.host.layout, stamp, request, None).unwrap().edit);
    }
    let notes = Noted::default().news(&ana.host.watch, &ana.host.layout, usize::MAX);
    edit(&mut ben, json!({"op": "delete", "shape": "A"}));
    let mut later = reopened_with(&ana, &ben.host.layout);
    let [mut loss] = <[Loss; 1]>::try_from(later.losses()).unwrap();
    loss.recognise(notes.iter().find(|note| note.shape == "A").unwrap());
    assert_eq!(loss.constraints, ["B.x >= A.right + 600", "B.y = A.y"]);
    assert_eq!(later.take_back(&loss), json!([]));
    assert_eq!((later.host.layout.check_count(), later.equations().len()), (1, 1));
}

#[test]
fn both_hear_of_work_that_was_saved_apart_though_both_have_reopened() {
    let (mut ana, mut ben) = pair(&[]);
    ana.host.now_us = 500;
    assert!(
        ana.set("A", "label", "Ana’s") && ana.set("B", "label", "Ana’s") && ben.set("A", "label", "Ben’s")
    );
    edit(&mut ben, json!({"op": "delete", "shape": "B"}));
    let mut ben = heir_of(&ben, 100, &ben.host.layout);
    receive(&mut ben, &ana);
    assert_eq!(ben.told(), ["Overwrote A.label", "Overwrote B.label (deleted)"]);
    assert_eq!(
        heir_of(&ana, 100, &ben.host.layout).told(),
        ["Overridden A.label", "Overridden B.label (deleted)"]
    );
}

#[test]
fn saved_ties_are_still_watched_after_a_reload() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ben.define("B.y = A.y"));
    let mut ben = heir_of(&ben, 2_000, &ben.host.layout);
    edit(&mut ana, json!({"op": "delete", "shape": "B"}));
    receive(&mut ben, &ana);
    assert_eq!(ben.told(), ["Overridden B.y = A.y (deleted)"]);
}

#[test]
fn a_later_copy_removes_the_double_that_an_earlier_one_left() {
    let (mut ana, mut ben) = pair(&[]);
    for desk in [&mut ana, &mut ben] {
        desk.select(&["A"]);
        ["delete", "undo"].into_iter().for_each(|op| drop(desk.run(op)));
    }
    let mut later = reopened_with(&ben, &ana.host.layout);
    hand_down(&ben, &mut later);
    assert!(later.editor.remove_doubles(&mut later.host).is_some());
    assert_eq!(later.host.layout.shape_count(), 3);
}

#[test]
fn a_tie_to_a_double_that_differs_is_not_put_on_the_colleagues_shape() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    for desk in [&mut ana, &mut ben] {
        desk.select(&["A", "B"]);
        ["delete", "undo"].into_iter().for_each(|op| drop(desk.run(op)));
    }
    let tie = ana.host.layout.constraints().next().unwrap().name().into_owned();
    edit(&mut ana, json!({"op": "remove", "constraint": tie}));
    assert!(ana.set("B", "x", "620"));
    ana.exchange(&mut ben);
    ben.judge();
    assert!(ben.editor.remove_doubles(&mut ben.host).unwrap().contains("Yours differs"));
    assert_eq!(ben.mm(["B.x"]), [620.0]);
    assert_eq!((ben.host.layout.shape_count(), ben.equations().len()), (4, 1));
}

#[test]
fn a_double_is_removed_after_two_reloads_and_a_namesake_that_was_made_beside_it_is_not() {
    let (mut ana, mut ben) = pair(&[]);
    for desk in [&mut ana, &mut ben] {
        desk.select(&["A"]);
        ["delete", "undo"].into_iter().for_each(|op| drop(desk.run(op)));
        edit(desk, json!({"op": "create", "shape": "T", "kind": "box"}));
    }
    let (mut second, mut third) = (reopened(&ana.host.layout), reopened_with(&ben, &ana.host.layout));
    hand_down(&ben, &mut second);
    hand_down(&second, &mut third);
    assert!(third.editor.remove_doubles(&mut third.host).is_some());
    let mut names = Vec::from_iter(third.host.layout.shapes().map(|it| it.given_name()));
    names.sort_unstable();
    assert_eq!(names, ["A", "B", "C", "T", "T"]);
}

#[test]
fn a_later_copy_leaves_a_shape_that_two_people_made_alike_under_one_id() {
    let (mut ana, mut ben) = pair(&[]);
    for desk in [&mut ana, &mut ben] {
        edit(desk, json!({"op": "create", "shape": "T", "kind": "box"}));
    }
    let mut later = reopened_with(&ben, &ana.host.layout);
    hand_down(&ben, &mut later);
    later.editor.remove_doubles(&mut later.host);
    assert_eq!(later.host.layout.shape_count(), 5, "both stay");
}

#[test]
fn a_later_copy_hears_that_its_lock_beat_a_later_write() {
    let (mut ana, mut ben) = pair(&[]);
    let start = ana.host.layout.clone();
    assert!(ana.define("A.x := 0") && ben.set("A", "x", "50"));
    let server = server_after(&start, [&ana, &ben]);
    let mut heir = heir_of(&ana, 500, &server);
    assert_eq!(heir.told(), ["Overwrote A.x"]);
    assert_eq!(heir_of(&heir, 2_000, &server).told(), [""; 0]);

    let mut early = heir_of(&ana, 500, &ana.host.layout);
    assert_eq!(early.told(), [""; 0]);
    receive(&mut early, &ben);
    assert_eq!(early.told(), ["Overwrote A.x"]);

    ana.host.watch.lose_track(&mut ana.host.layout);
    ana.host.layout = server;
    assert_eq!(ana.told(), ["Overwrote A.x"]);
}

#[test]
fn a_drag_that_was_undone_is_not_told_of_when_a_colleague_deletes_its_follower() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    assert!(ben.set("B", "x", "410"));
    ana.exchange(&mut ben);
    ana.host.now_us = 2_000;
    ana.drag(&["A"], [20.0, 0.0]);
    ana.run("undo");
    ben.host.now_us = 3_000;
    edit(&mut ben, json!({"op": "delete", "shape": "B"}));
    ana.exchange(&mut ben);
    assert_eq!([ana.told(), ben.told()], [[""; 0]; 2]);
}

#[test]
fn every_rejection_of_a_return_is_named() {
    let (mut ana, mut ben) = pair(&[]);
    for field in ["x", "y", "w"] {
        assert!(
            ana.define(&format!("A.{field} = B.{field}"))
                && ben.define(&format!("B.{field} = A.{field} + 1"))
        );
    }
    ana.exchange(&mut ben);
    ben.judge();
    let problem = ben.problem();
    assert_eq!(problem["eq"], "B.w = A.w + 1");
    let message = problem["message"].as_str().unwrap();
    assert!(
        message.ends_with("2 other constraints of yours went too: B.x = A.x + 1; B.y = A.y + 1"),
        "{message}"
    );
}

#[test]
fn of_two_who_drag_one_chain_only_the_one_who_ends_first_has_lost() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    let mut told = [Vec::new(), Vec::new()];
    for (desk, shape) in [(&mut ana, "A"), (&mut ben, "B")] {
        desk.select(&[shape]);
        desk.run("beginDrag");
    }
    for step in 1..20 {
        for (who, told) in told.iter_mut().enumerate() {
            let desk = if who == 0 { &mut ana } else { &mut ben };
            let op = if step < 6 - who { "dragTo" } else { "drop" };
            desk.call(op, json!({"delta": [step * (2 + who), 0], "snap": false}));
            let losses = desk.losses();
            let losses = desk.editor.sift(&desk.host, step as u64 * 100_000, losses);
            told.extend(losses.iter().map(|it| format!("{:?} {:?}", it.cause, it.attributes())));
            ana.exchange(&mut ben);
        }
    }
    assert_eq!(
        told,
        [[r#"Overwrote [("B.x", Number(312000))]"#], [r#"Overridden [("B.x", Number(312000))]"#]]
    );
}

#[test]
fn whoever_removes_a_constraint_hears_that_a_colleagues_new_gap_keeps_it() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    ana.call("remove", json!({"constraint": "c1"}));
    ben.call("setGap", json!({"constraint": "c1", "typed": "50"}));
    ana.exchange(&mut ben);
    let said = "A colleague changed c1 while you removed it, so it is still there: B.x = A.right + 50";
    assert_eq!([(); 2].map(|()| ana.editor.survivor(&ana.host)), [Some(said.into()), None]);
}

#[test]
fn and_so_does_their_later_copy_once() {
    let said = "A colleague changed c1 while you removed it, so it is still there: B.x = A.right + 50";
    for way in ["unsaved", "saved", "feed"] {
        let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
        let start = ana.host.layout.clone();
        ana.call("remove", json!({"constraint": "c1"}));
        ben.call("setGap", json!({"constraint": "c1", "typed": "50"}));
        let mut later = match way {
            "unsaved" => reopened_with(&ana, &ben.host.layout),
            "saved" => reopened(&server_after(&start, [&ana, &ben])),
            _ => reopened(&ana.host.layout),
        };
        later
            .host
            .watch
            .inherit(&later.host.layout, &ana.host.watch.keepsake(&ana.host.layout, 0, &[]))
            .unwrap();
        receive(&mut later, &ben);
        assert_eq!([(); 2].map(|()| later.editor.survivor(&later.host)), [Some(said.into()), None], "{way}");
        let mut last = heir_of(&later, 2_000, &later.host.layout);
        assert_eq!(last.editor.survivor(&last.host), None, "{way}");
    }
}

/// A server's layout, once it has had some people's edits in turn.
fn server_after(start: &Layout, desks: [&Desk; 2]) -> Layout {
    let mut server = start.clone();
    desks.iter().flat_map(|it| &it.host.edits).for_each(|edit| assert!(server.apply(edit)));
    Layout::load(&server.live_checkpoint()).unwrap()
}

#[test]
fn work_that_is_wiped_while_its_author_is_away_is_told_once_and_only_if_it_was_unseen() {
    for is_seen in [false, true] {
        let (mut ana, mut ben) = pair(&[]);
        let start = ana.host.layout.clone();
        assert!(ana.set("A", "label", "Inlet") && ana.set("B", "label", "Ana’s") && ana.define("C.y = A.y"));
        if is_seen {
            receive(&mut ben, &ana);
        }
        edit(&mut ben, json!({"op": "delete", "shape": "A"}));
        assert!(ben.set("B", "label", "Ben’s"));
        let server = server_after(&start, [&ana, &ben]);
        let mut heir = heir_of(&ana, 500, &server);
        assert!(heir_of(&ana, 500, &server).losses().iter().all(|it| it.sure && it.colleague.is_some()));
        let lost = ["Overridden C.y = A.y (deleted)", "Overridden A.label (deleted)", "Overridden B.label"];
        assert_eq!(heir.told(), if is_seen { &[][..] } else { &lost });
        assert_eq!(heir_of(&heir, 2_000, &server).told(), [""; 0]);
    }
}

#[test]
fn a_winner_who_was_away_when_the_lost_work_arrived_is_told_once() {
    let (mut ana, mut ben) = pair(&[]);
    let start = ana.host.layout.clone();
    assert!(
        ana.set("A", "label", "Ana’s") && ana.set("B", "label", "Ana’s") && ben.set("A", "label", "Ben’s")
    );
    assert!(ana.define("C.y = B.y"));
    edit(&mut ben, json!({"op": "delete", "shape": "B"}));
    for order in [[&ana, &ben], [&ben, &ana]] {
        let server = server_after(&start, order);
        let mut heir = heir_of(&ben, 2_000, &server);
        assert_eq!(heir.told(), ["Overwrote A.label", "Overwrote B.label, C.y = B.y (deleted)"]);
        assert_eq!(heir_of(&heir, 3_000, &server).told(), [""; 0]);
    }
}

#[test]
fn a_value_that_a_tie_moves_while_its_author_is_away_is_told_once_and_only_if_it_was_unseen() {
    for (is_seen, until_us) in [(false, 500), (false, 0), (true, 500), (true, 0)] {
        let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
        let start = ana.host.layout.clone();
        ana.host.now_us = 400;
        assert!(ana.set("A", "x", "5"));
        if is_seen {
            receive(&mut ben, &ana);
        }
        assert!(ben.set("B", "x", "900"));
        let server = server_after(&start, [&ana, &ben]);
        let mut heir = heir_of(&ana, until_us, &server);
        assert_eq!(heir.told(), if is_seen { &[][..] } else { &["Overridden A.x"] }, "{until_us}");
        assert_eq!(heir_of(&heir, 2_000, &server).told(), [""; 0]);
        let mut winner = heir_of(&ben, 2_000, &server);
        assert_eq!(winner.told(), if is_seen { &[][..] } else { &["Overwrote A.x"] });
        assert_eq!(heir_of(&winner, 3_000, &server).told(), [""; 0]);
    }
}

#[test]
fn a_layout_that_has_lost_its_lists_does_not_take_a_knowing_move_for_a_loss() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    assert!(ana.set("A", "x", "5"));
    receive(&mut ben, &ana);
    assert!(ben.set("B", "x", "900"));
    let restored = Layout::load(&ben.host.layout.checkpoint()).unwrap();
    assert_eq!(heir_of(&ana, 500, &restored).told(), [""; 0]);
}

/// What Ana hears of work that was saved at her site alone, once she has reopened at Ben's and it arrives there.
fn heard_elsewhere(hers: Json, his: Json, hers_is_later: bool) -> Vec<String> {
    let mut heard = Vec::new();
    for (way, reopenings) in
        ["feed", "patch", "snapshot", "away"].into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
        let start = ana.host.layout.clone();
        ana.host.now_us = if hers_is_later { 2_000 } else { 500 };
        edit(&mut ana, hers.clone());
        edit(&mut ben, his.clone());
        let mut heir = heir_of(&ana, 100, &ben.host.layout);
        for _ in 0..reopenings {
            assert_eq!(heir.told(), [""; 0]);
            heir = heir_of(&heir, 3_000, &ben.host.layout);
        }
        assert_eq!(heir.told(), [""; 0]);
        let server = server_after(&start, [&ana, &ben]);
        let Solo { watch, layout, .. } = &mut heir.host;
        match way {
            "feed" => receive(&mut heir, &ana),
            "patch" => watch.merge(layout, &server.patch(ben.host.layout.base())).unwrap(),
            "snapshot" => {
                watch.lose_track(layout);
                *layout = Layout::load(&server.live_snapshot()).unwrap();
            }
            _ => heir = heir_of(&heir, 3_000, &server),
        }
        heir.host.layout.solve();
        heard.push(heir.told().join("; "));
        assert_eq!(heir_of(&heir, 4_000, &server).told(), [""; 0], "{way}");
    }
    heard.dedup();
    heard
}

/// Her second copy had seen his write, though her edit had not.
#[test]
fn a_winner_who_edits_at_a_site_that_lacks_her_work_and_reopens_hears_what_it_moved() {
    for does_edit in [false, true] {
        let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
        let start = ana.host.layout.clone();
        ana.host.now_us = 2_000;
        assert!(ana.set("A", "x", "1") && ben.set("B", "x", "2"));
        let mut heir = heir_of(&ana, 100, &ben.host.layout);
        heir.host.now_us = 2_500;
        assert!(!does_edit || heir.set("C", "y", "3"));
        let mut server = server_after(&start, [&ana, &ben]);
        heir.host.edits.iter().for_each(|edit| _ = server.apply(edit));
        server.solve();
        let idle = heir_of(&heir, 2_600, &heir.host.layout);
        let mut busy = heir_of(&heir, 2_600, &heir.host.layout);
        for run in 1..=5 {
            busy = heir_of(&busy, 2_600 + 10 * run, &busy.host.layout);
            busy.host.now_us = 2_605 + 10 * run;
            assert!(busy.set("C", "y", &run.to_string()));
        }
        for earlier in [&heir, &idle, &busy] {
            let mut last = heir_of(earlier, 3_000, &server);
            assert_eq!(last.told(), ["Overwrote B.x"]);
            assert_eq!(heir_of(&last, 4_000, &server).told(), [""; 0]);
        }
    }
}

#[test]
fn whoever_reopens_at_a_site_that_lacks_their_work_hears_what_becomes_of_it() {
    let set = |name: &str, mm: i64| json!({"op": "set", "values": {name: mm}});
    let delete = || json!({"op": "delete", "shape": "C"});
    assert_eq!(heard_elsewhere(set("C.x", 1), set("C.x", 2), false), ["Overridden C.x"]);
    assert_eq!(heard_elsewhere(set("A.x", 1), set("B.x", 2), false), ["Overridden A.x"]);
    assert_eq!(heard_elsewhere(set("C.x", 1), set("C.x", 2), true), ["Overwrote C.x"]);
    assert_eq!(heard_elsewhere(set("A.x", 1), set("B.x", 2), true), ["Overwrote B.x"]);
    for hers_is_later in [false, true] {
        assert_eq!(heard_elsewhere(set("C.x", 1), delete(), hers_is_later), ["Overridden C.x (deleted)"]);
        assert_eq!(heard_elsewhere(delete(), set("C.x", 2), hers_is_later), ["Overwrote C.x (deleted)"]);
        let tie = json!({"op": "define", "constraint": "c", "eq": "C.y = A.y"});
        assert_eq!(heard_elsewhere(tie, delete(), hers_is_later), ["Overridden C.y = A.y (deleted)"]);
        assert_eq!(heard_elsewhere(set("C.x", 1), set("C.y", 2), hers_is_later), [""]);
    }
}

#[test]
fn saved_work_that_went_with_its_shape_while_its_author_was_away_can_be_brought_back() {
    let (mut ana, mut ben) = pair(&[]);
    let start = ana.host.layout.clone();
    assert!(ana.set("A", "label", "Inlet") && ana.define("C.y = B.y"));
    ["A", "C"].into_iter().for_each(|shape| edit(&mut ben, json!({"op": "delete", "shape": shape})));
    for order in [[&ana, &ben], [&ben, &ana]] {
        let mut heir = heir_of(&ana, 500, &server_after(&start, order));
        heir.losses().iter().for_each(|loss| assert_eq!(heir.take_back(loss), json!([])));
        assert_eq!((heir.text("A.label"), heir.equations()), ("Inlet".into(), vec!["C.y = B.y".into()]));
    }
}

#[test]
fn a_shape_that_was_deleted_while_its_author_was_away_comes_back_as_it_was_deleted() {
    for (is_saved, is_first) in [(true, true), (true, false), (false, false)] {
        let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
        let start = ana.host.layout.clone();
        assert!(ana.set("B", "label", "Ana’s") && ana.define("B.h = C.h"));
        assert!(ben.set("A", "x", "40") && ben.set("B", "y", "7") && ben.define("B.w = C.w + 5"));
        ["A", "B"].into_iter().for_each(|shape| edit(&mut ben, json!({"op": "delete", "shape": shape})));
        let mut heir = match is_saved {
            true => {
                heir_of(&ana, 500, &server_after(&start, if is_first { [&ana, &ben] } else { [&ben, &ana] }))
            }
            false => reopened_with(&ana, &server_after(&start, [&ben, &reopened(&start)])),
        };
        heir.losses().iter().for_each(|loss| drop(heir.take_back(loss)));
        assert_eq!(
            (heir.mm(["B.x", "B.y", "B.w"]), heir.text("B.label")),
            ([340.0, 7.0, 105.0], "Ana’s".into())
        );
        let mut equations = heir.equations();
        equations.sort();
        assert_eq!(equations, ["B.h = C.h", "B.w = C.w + 5"]);
    }
}

#[test]
fn so_does_one_that_was_deleted_inside_a_snapshot_or_a_patch() {
    for is_patch in [false, true] {
        let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
        let start = ana.host.layout.clone();
        assert!(ana.set("B", "label", "Ana’s") && ben.set("A", "x", "40"));
        ["A", "B"].into_iter().for_each(|shape| edit(&mut ben, json!({"op": "delete", "shape": shape})));
        let (server, Solo { watch, layout, .. }) = (server_after(&start, [&ben, &ana]), &mut ana.host);
        if is_patch {
            watch.merge(layout, &server.patch(start.base())).unwrap();
        } else {
            watch.lose_track(layout);
            *layout = server;
        }
        layout.solve();
        let losses = ana.losses();
        assert_eq!((ana.take_back(&losses[0]), ana.mm(["B.x"])), (json!([]), [340.0]));
    }
}

#[test]
fn a_constraint_that_met_its_shapes_deletion_in_a_patch_comes_back_at_either_site() {
    let (mut ana, mut ben) = pair(&[]);
    let start = ana.host.layout.clone();
    assert!(ana.define("B.h = C.h"));
    edit(&mut ben, json!({"op": "delete", "shape": "B"}));
    let [mut hers, mut his] = [&ana, &ben].map(|desk| server_after(&start, [desk, &reopened(&start)]));
    hers.merge(&his.patch(start.base())).unwrap();
    hers.solve();
    his.merge(&hers.patch(his.base())).unwrap();
    his.solve();
    for server in [hers, his] {
        let mut heir = heir_of(&ana, 500, &server);
        heir.losses().iter().for_each(|loss| drop(heir.take_back(loss)));
        assert_eq!(heir.equations(), ["B.h = C.h"]);
    }
}

/// Ana labels some shapes offline and closes her tab, and Ben deletes them. Returns how many her next can bring back.
fn shapes_to_bring_back(count: usize) -> usize {
    let lines =
        Vec::from_iter((0..count).map(|at| json!({"shape": format!("S{at}"), "kind": "box"}).to_string()));
    let mut ana = Desk::new(&Vec::from_iter(lines.iter().map(String::as_str)));
    let (start, mut ben) = (ana.host.layout.clone(), ana.colleague());
    let labels = serde_json::Map::from_iter((0..count).map(|at| (format!("S{at}.label"), "Ana’s".into())));
    edit(&mut ana, json!({"op": "set", "values": labels}));
    let deletions = (0..count).map(|at| Request::Delete { shape: format!("S{at}") });
    ben.host.edit(&Request::Batch(deletions.collect())).unwrap();
    let mut later = reopened_with(&ana, &server_after(&start, [&ben, &reopened(&start)]));
    later.host.watch.inherit(&later.host.layout, &ana.host.watch.keepsake(&ana.host.layout, 0, &[])).unwrap();
    later.losses().iter().filter(|loss| loss.request().is_some()).count()
}

#[test]
fn a_later_copy_can_bring_back_more_shapes_than_a_keepsake_holds() {
    assert_eq!(shapes_to_bring_back(3_000), 3_000);
}

/// Servers remember only so many deleted shapes.
#[test]
#[should_panic(expected = "all can be brought back")]
fn and_any_number_of_them() {
    assert_eq!(shapes_to_bring_back(20_000), 20_000, "all can be brought back");
}

/// A known issue. Past the servers' list there is only her note, and no history has what a constraint did to a shape.
#[test]
#[should_panic(expected = "it comes back where it was, of 20000")]
fn and_each_with_the_numbers_that_it_had() {
    for count in [10, 20_000] {
        let mut ana = Desk::boxes(&[(0, 0), (300, 0)], &[]);
        let create = |at| Request::Create { shape: format!("S{at}"), kind: "box".into(), values: Vec::new() };
        ana.host.edit(&Request::Batch((0..count).map(create).collect())).unwrap();
        ana.host.edits.clear();
        let (start, mut ben) = (ana.host.layout.clone(), ana.colleague());
        assert!(ana.set("B", "label", "Ana’s") && ben.define("B.x = A.x + 700"));
        edit(&mut ben, json!({"op": "delete", "shape": "B"}));
        for some in Vec::from_iter(0..count).chunks(5_000) {
            let deletions = some.iter().map(|at| Request::Delete { shape: format!("S{at}") });
            ben.host.edit(&Request::Batch(deletions.collect())).unwrap();
        }
        let mut later = reopened_with(&ana, &server_after(&start, [&ben, &reopened(&start)]));
        let keepsake = ana.host.watch.keepsake(&ana.host.layout, 0, &[]);
        later.host.watch.inherit(&later.host.layout, &keepsake).unwrap();
        let loss = later.losses().remove(0);
        later.take_back(&loss);
        assert_eq!(later.mm(["B.x"]), [700.0], "it comes back where it was, of {count}");
    }
}

/// Ana's losses once Ben has deleted a shape that she had labelled. Before 0.3.0 a checkpoint had no lists, and a
/// keepsake only writes.
fn losses_across_an_upgrade(was_saved: bool, has_lists: bool) -> Vec<Loss> {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.set("B", "label", "Ana’s"));
    edit(&mut ben, json!({"op": "delete", "shape": "B"}));
    if was_saved {
        receive(&mut ben, &ana);
        ana.host.edits.clear();
    }
    let stored = if has_lists { ben.host.layout.live_checkpoint() } else { ben.host.layout.checkpoint() };
    let mut later = reopened_with(&ana, &Layout::load(&stored).unwrap());
    let keepsake: Json = serde_json::from_str(&ana.host.watch.keepsake(&ana.host.layout, 0, &[])).unwrap();
    let keepsake = json!({"until_us": 0, "writes": keepsake["writes"]}).to_string();
    later.host.watch.inherit(&later.host.layout, &keepsake).unwrap();
    later.losses()
}

/// A known issue. Nothing that was stored says whether the deleter had seen her work.
#[test]
#[should_panic(expected = "she is told, with lists: false")]
fn saved_work_that_was_deleted_before_an_upgrade_is_told() {
    for has_lists in [true, false] {
        assert_eq!(
            losses_across_an_upgrade(true, has_lists).len(),
            1,
            "she is told, with lists: {has_lists}"
        );
    }
}

/// A known issue. Nothing that was stored has the shape, unless the tab left a note of it.
#[test]
#[should_panic(expected = "it can come back, with lists: false")]
fn a_shape_that_was_deleted_before_an_upgrade_can_be_brought_back() {
    for has_lists in [true, false] {
        let losses = losses_across_an_upgrade(false, has_lists);
        assert!(losses[0].request().is_some(), "it can come back, with lists: {has_lists}");
    }
}

/// A browser keeps what one address has stored from every other.
#[test]
#[should_panic(expected = "the author hears")]
fn a_later_copy_that_has_no_keepsake_hears_nothing() {
    let (mut ana, mut ben) = pair(&[]);
    let start = ana.host.layout.clone();
    assert!(ana.set("A", "label", "Ana’s") && ben.set("A", "label", "Ben’s"));
    assert!(!reopened(&server_after(&start, [&ana, &ben])).told().is_empty(), "the author hears");
}

#[test]
fn a_later_copy_says_which_equation_was_rejected_and_which_shape_is_gone() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.define("B.y = A.y"));
    edit(&mut ben, json!({"op": "delete", "shape": "B"}));
    let mut later = reopened_with(&ana, &ben.host.layout);
    later.host.watch.inherit(&later.host.layout, &ana.host.watch.keepsake(&ana.host.layout, 0, &[])).unwrap();
    later.editor.await_verdicts(&later.host);
    later.judge();
    let problem = later.problem();
    assert_eq!(
        [&problem["eq"], &problem["message"]],
        ["B.y = A.y", "A colleague deleted B at the same time."]
    );
}

#[test]
fn a_later_copy_does_not_take_what_an_unsaved_edit_moved_in_sight_for_a_loss() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    assert!(ben.set("A", "x", "5"));
    receive(&mut ana, &ben);
    assert!(ana.set("B", "x", "900"));
    let mut opening = reopened(&Layout::new());
    opening.host.watch.lose_track(&mut opening.host.layout);
    opening.host.layout = Layout::load(&ben.host.layout.live_snapshot()).unwrap();
    opening.host.watch.reapply(&mut opening.host.layout, &ana.host.edits[0], 1);
    assert_eq!(opening.told(), [""; 0]);
}

/// Ana has labelled A, and Ben has deleted it and then done something more.
fn label_lost(equations: &[&str], more: fn(&mut Desk)) -> (Desk, Desk, Loss) {
    let (mut ana, mut ben) = pair(equations);
    assert!(ana.set("A", "label", "Inlet"));
    ben.select(&["A"]);
    ben.run("delete");
    more(&mut ben);
    ana.exchange(&mut ben);
    let loss = ana.losses().remove(0);
    (ana, ben, loss)
}

#[test]
fn a_shape_that_is_back_and_changed_is_written_to_only_on_the_users_word() {
    let (mut ana, _, loss) =
        label_lost(&[], |ben| assert!(ben.run("undo").is_null() && ben.set("A", "part", "KW-1")));
    assert_eq!([ana.take_back(&loss), ana.take_back_as(&loss, Some(true))], [Json::Null, json!([])]);
    assert_eq!(
        (ana.host.layout.shape_count(), ana.text("A.label") + &ana.text("A.part")),
        (3, "InletKW-1".into())
    );
}

#[test]
fn a_constraint_that_would_pull_a_later_value_back_stays_out() {
    let (mut ana, _, loss) = label_lost(&["B.x := A.right + 200"], |ben| assert!(ben.set("B", "x", "800")));
    assert_eq!(ana.take_back(&loss), json!(["a constraint would move B.x, which has changed since"]));
    assert_eq!((ana.mm(["B.x"]), ana.text("A.label")), ([800.0], "Inlet".into()));
}

#[test]
fn two_who_bring_a_tied_shape_back_leave_one() {
    let (mut ana, mut ben, loss) = label_lost(&["B.x = A.right + 200"], |_| {});
    assert_eq!([ana.take_back(&loss), ben.take_back(&loss)], [json!([]), json!([])]);
    ana.exchange(&mut ben);
    ana.judge_for(&mut ben);
    [&mut ana, &mut ben].into_iter().for_each(|desk| drop(desk.editor.remove_doubles(&mut desk.host)));
    ana.exchange(&mut ben);
    assert_eq!((ana.host.layout.shape_count(), ana.equations().len()), (3, 1));
}

#[test]
fn a_value_is_restored_to_a_shape_that_undo_has_made_again() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.set("A", "label", "Ana’s") && ben.set("A", "label", "Ben’s"));
    ana.exchange(&mut ben);
    let losses = ana.losses();
    ana.select(&["A"]);
    ["delete", "undo"].into_iter().for_each(|op| drop(ana.run(op)));
    assert_eq!((ana.take_back(&losses[0]), ana.text("A.label")), (json!([]), "Ana’s".into()));
}

#[test]
fn each_colleagues_number_is_listed() {
    let (mut ana, mut ben) = pair(&[]);
    let mut cat = reopened(&ana.host.layout);
    assert!(ana.set("A", "x", "1") && cat.set("A", "x", "2") && ben.set("A", "x", "3"));
    [ana, cat].iter().for_each(|other| receive(&mut ben, other));
    let losses = ben.losses();
    assert_eq!(ben.editor.sift(&ben.host, 0, losses).len(), 2);
}

#[test]
fn work_that_has_yet_to_arrive_or_was_knowingly_replaced_is_not_lost_though_it_was_saved_apart() {
    let (mut ana, mut ben) = pair(&[]);
    ana.host.now_us = 500;
    edit(&mut ana, json!({"op": "create", "shape": "N", "kind": "box"}));
    assert!(ana.set("N", "label", "Ana’s") && ana.set("A", "label", "Ana’s"));
    assert_eq!(heir_of(&ana, 100, &ben.host.layout).told(), [""; 0]);
    receive(&mut ben, &ana);
    assert!(ben.set("A", "label", "Ben’s"));
    edit(&mut ben, json!({"op": "delete", "shape": "N"}));
    assert_eq!(heir_of(&ana, 100, &ben.host.layout).told(), [""; 0]);
}

#[test]
fn a_later_copy_removes_a_double_whose_twin_arrives_after_it_has_opened() {
    let (mut ana, mut ben) = pair(&[]);
    for desk in [&mut ana, &mut ben] {
        desk.select(&["A"]);
        ["delete", "undo"].into_iter().for_each(|op| drop(desk.run(op)));
    }
    let mut later = heir_of(&ben, 2_000, &ben.host.layout);
    (0..2).for_each(|_| hand_down(&ben, &mut later));
    receive(&mut later, &ana);
    assert!(later.editor.remove_doubles(&mut later.host).is_some());
    assert_eq!(later.host.layout.shape_count(), 3);
}

#[test]
fn a_number_and_a_text_with_one_name_each_have_their_box() {
    let (mut ana, mut ben) = pair(&[]);
    edit(&mut ana, json!({"op": "set", "values": {"A.dn": 50}}));
    edit(&mut ben, json!({"op": "set", "values": {"A.dn": "DN50"}}));
    ana.exchange(&mut ben);
    ben.select(&["A"]);
    let rows = ben.run("panel")["shape"]["attributes"].take();
    let text = rows.as_array().unwrap().iter().find(|it| it["value"] == "DN50").unwrap();
    assert!(ben.set("A", text["field"].as_str().unwrap(), "DN65"));
    assert_eq!((ben.mm(["A.dn"]), ben.text("A.'dn~text'")), ([50.0], "DN65".into()));
}

#[test]
fn edits_that_were_set_aside_do_not_wipe_their_own_users_later_work_untold() {
    let (mut ana, mut later) = pair(&[]);
    edit(&mut ana, json!({"op": "delete", "shape": "C"}));
    assert!(ana.define("B.w := A.h") && later.set("C", "label", "Later") && later.set("B", "w", "77"));
    for (edit, ticket) in ana.host.edits.iter().zip(1..) {
        later.host.watch.reapply(&mut later.host.layout, edit, ticket);
    }
    assert_eq!(later.told(), ["Overridden B.w", "Overridden C.label (deleted)"]);
}

#[test]
fn a_later_copy_is_not_blamed_for_losses_that_its_user_had_seen() {
    let (mut ana, mut ben) = pair(&[]);
    let (start, mut cat) = (ana.host.layout.clone(), reopened(&ana.host.layout));
    assert!(cat.set("A", "x", "1") && ben.set("A", "x", "2"));
    [&cat, &ben].into_iter().for_each(|other| receive(&mut ana, other));
    assert!(ana.set("A", "x", "3"));

    let mut opening = reopened(&Layout::new());
    opening.host.watch.lose_track(&mut opening.host.layout);
    opening.host.layout = server_after(&start, [&cat, &ben]);
    opening.host.watch.reapply(&mut opening.host.layout, &ana.host.edits[0], 1);
    assert_eq!(opening.told(), [""; 0]);

    let mut behind = heir_of(&ana, 2_000, &start);
    [&cat, &ben, &ana].into_iter().for_each(|other| receive(&mut behind, other));
    assert_eq!(behind.told(), [""; 0]);
}

#[test]
fn a_run_on_a_copied_folder_is_not_blamed_for_what_the_original_went_on_to_change_in_sight() {
    for moved in ["A", "B"] {
        let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
        let start = ana.host.layout.clone();
        assert!(ana.set("C", "label", "Unsaved"));
        let mut clone = reopened_with(&ana, &start);
        clone.host.now_us = 5_000;
        assert!(clone.set("C", "y", "1") && ben.set("A", "x", "2"));
        receive(&mut ana, &ben);
        assert!(ana.set(moved, "x", "3"));
        [&ben, &ana].into_iter().for_each(|other| receive(&mut clone, other));
        assert_eq!(clone.told(), [""; 0], "{moved}");
    }
}

#[test]
fn a_loss_that_is_held_during_a_drag_is_told_by_the_next_editor() {
    let (mut ana, mut ben) = pair(&[]);
    assert!(ana.set("A", "x", "1") && ben.set("A", "x", "2"));
    ana.select(&["C"]);
    ana.run("beginDrag");
    ana.exchange(&mut ben);
    let losses = ana.losses();
    assert_eq!((losses.len(), ana.editor.sift(&ana.host, 0, losses.clone())), (1, vec![]));

    let mut heir = heir_of(&ana, 0, &ana.host.layout);
    hand_down(&ana, &mut heir);
    let found = heir.losses();
    assert_eq!(heir.editor.sift(&heir.host, 0, found), [Loss { ticket: None, ..losses[0].clone() }]);
    let mut next = heir_of(&heir, 0, &heir.host.layout);
    hand_down(&heir, &mut next);
    assert_eq!(next.editor.sift(&next.host, 0, Vec::new()), []);
}

/// A known issue. A patch has only the winning write, and its list of lost work drops the oldest past 1 MiB.
#[test]
#[should_panic(expected = "the winner is not told of 70")]
fn a_winner_hears_of_all_that_it_replaced_inside_a_patch() {
    for count in [10, 70] {
        let (mut ana, mut ben) = pair(&[]);
        let start = ana.host.layout.clone();
        for (desk, letter) in [(&mut ana, "a"), (&mut ben, "b")] {
            let values = Json::from_iter((0..count).map(|at| (format!("A.note{at}"), letter.repeat(16_000))));
            edit(desk, json!({"op": "set", "values": values}));
        }
        let (server, Solo { watch, layout, .. }) = (server_after(&start, [&ben, &ana]), &mut ben.host);
        watch.merge(layout, &server.patch(start.base())).unwrap();
        layout.solve();
        let told: usize = ben.losses().iter().map(|it| it.values.len()).sum();
        assert_eq!(told, count, "the winner is not told of {count}");
    }
}
