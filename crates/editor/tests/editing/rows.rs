//! Fittings that touch stay together, or are listed.

use serde_json::json;

use crate::desk::Desk;
use crate::facings::{OLD_VALVE, two_pipes};

const NOTHING: [&str; 0] = [];

impl Desk {
    fn put_between(&mut self, kind: &str, [from, to]: [i64; 2]) -> String {
        assert_eq!(self.call("place", json!({"kind": kind, "from": [from, -20], "to": [to, 20]})), true);
        self.selected().remove(0)
    }

    fn stretch(&mut self, end: &str, to: i64) {
        self.edit(json!({"op": "set", "values": {format!("P.{end}"): to}}));
    }
}

/// A valve that is nearer to the start of `P`, and against it a flange that is nearer to the end.
fn straddling(has_roots: bool) -> (Desk, [String; 2]) {
    let mut desk = two_pipes(&[]);
    desk.host.has_roots = has_roots;
    let row = [desk.put_between("valve", [400, 500]), desk.put_between("flange", [500, 540])];
    desk.judge();
    desk.host.edits.clear();
    (desk, row)
}

#[test]
fn no_stretch_takes_a_flange_from_its_valve() {
    for has_roots in [false, true] {
        let (mut desk, [valve, flange]) = straddling(has_roots);
        desk.stretch("x2", 2000);
        desk.stretch("x1", -100);
        assert_eq!((desk.cuts("P"), desk.wrongs()), (vec![400.0, 1560.0], vec![]));
        // Together, they are taken astride the middle again.
        desk.drag(&[&valve, &flange], [560.0, 0.0]);
        desk.stretch("x2", 3000);
        assert_eq!((desk.cuts("P"), desk.wrongs()), (vec![960.0, 2000.0], vec![]));
    }
}

#[test]
fn a_valve_between_two_flanges_makes_one_row_of_them_until_that_is_undone() {
    let mut desk = two_pipes(&[]);
    desk.put_between("flange", [420, 460]);
    desk.put_between("flange", [560, 600]);
    let before = desk.exported();
    desk.put_between("valve", [460, 560]);
    assert!(desk.set("P", "x2", "2000"));
    assert_eq!((desk.cuts("P"), desk.wrongs()), (vec![1420.0, 400.0], vec![]));
    assert_eq!([desk.run("undo"), desk.run("undo")], [json!(null), json!(null)]);
    desk.assert_exports(&before, "undone");
}

#[test]
fn either_can_be_dragged_away_and_back() {
    for (at, by) in [(0, -200.0), (1, 200.0)] {
        let (mut desk, row) = straddling(true);
        desk.drag(&[&row[at]], [by, 0.0]);
        assert_eq!((desk.cuts("P")[1], desk.wrongs()), (200.0, vec![]));
        desk.drag(&[&row[at]], [-by, 0.0]);
        desk.stretch("x2", 2000);
        assert_eq!((desk.cuts("P").len(), desk.wrongs()), (2, vec![]));
    }
}

#[test]
fn two_that_a_colleague_has_parted_unseen_are_listed_until_they_touch_or_are_accepted() {
    for mends in [false, true] {
        let (mut ana, [valve, _]) = straddling(true);
        let mut ben = ana.colleague();
        let added = ana.put_between("flange", [360, 400]);
        ben.drag(&[&valve], [300.0, 0.0]);
        ana.exchange(&mut ben);
        ana.judge_for(&mut ben);
        assert!(ana.set("P", "x2", "1200"));
        assert_eq!(
            ana.wrongs(),
            [format!("{added} and {valve} were put together, and have come apart on P")]
        );
        match mends {
            true => assert!(ana.set(&added, "x", "860")),
            false => assert_eq!(ana.call("acceptOrder", json!({"pipe": "P"})), true),
        }
        assert_eq!(ana.wrongs(), NOTHING);
    }
}

#[test]
fn a_flange_follows_the_tee_of_a_branch_in_the_editor_and_is_listed_after_a_script() {
    let mut desk = two_pipes(&[]);
    desk.pipe(&[[300, 0], [300, 500]]);
    let tee = desk.put("tee", [300, 0]);
    desk.leave_open();
    let [x, w] = desk.of(&tee, ["x", "w"]).map(|it| it as i64);
    let flange = desk.put_between("flange", [x + w, x + w + 40]);
    let before = desk.of(&flange, ["x"]);
    assert!(desk.set("P", "x1", "-500"));
    assert_eq!((desk.of(&flange, ["x"]), desk.cuts("P").len(), desk.wrongs()), (before, 2, vec![]));
    desk.stretch("x2", 1100);
    desk.stretch("x1", -400);
    assert_eq!(desk.wrongs(), [format!("{tee} and {flange} were put together, and have come apart on P")]);
}

#[test]
fn an_old_valve_and_its_flange_get_seats_together() {
    let flange = OLD_VALVE[..3].iter().map(|it| it.replace('V', "F").replace(":\"c", ":\"d"));
    let flange = Vec::from_iter(flange.map(|it| it.replace("valve", "flange").replace("-200", "30")));
    let valve = OLD_VALVE.map(|it| it.replace("-200", "-30"));
    let gestures: [fn(&mut Desk); 3] = [
        |desk| _ = (desk.select(&["V"]), desk.run("delete"), desk.run("undo")),
        |desk| _ = (desk.select(&["P"]), desk.turn("mirror-down")),
        |desk| _ = desk.put_between("flange", [400, 440]),
    ];
    for gesture in gestures {
        let mut desk = two_pipes(&Vec::from_iter(valve.iter().chain(&flange).map(String::as_str)));
        desk.edit(json!({"op": "set", "values": {"F.facing": "right"}}));
        gesture(&mut desk);
        assert!(["V", "F"].iter().all(|it| desk.host.layout.get(&format!("{it}.sits_at")).is_some()));
        desk.stretch("x2", 2000);
        assert_eq!((desk.cuts("P").len(), desk.wrongs()), (2, vec![]));
    }
}

#[test]
fn two_that_touch_from_both_ends_with_no_name_are_listed() {
    let (mut desk, [valve, flange]) = straddling(true);
    desk.edit(json!({"op": "set", "values": {format!("{flange}.sits_at"): -480}}));
    desk.edit(json!({"op": "set", "values": {format!("{flange}.sits_against"): ""}}));
    let wrong = "touch, and a stretch would part them, since they count from both ends of P";
    assert_eq!(desk.wrongs(), [format!("{valve} and {flange} {wrong}")]);
    assert_eq!(desk.call("acceptOrder", json!({"pipe": "P"})), true);
    desk.stretch("x2", 2000);
    assert_eq!((desk.cuts("P").len(), desk.wrongs()), (2, vec![]));
}

#[test]
fn two_that_a_script_seats_together_from_both_ends_are_listed_once_any_stretch_parts_them() {
    for (is_unseen, is_frozen) in [(false, false), (true, false), (false, true)] {
        let (mut desk, [valve, flange]) = straddling(true);
        let apart = json!({format!("{valve}.sits_at"): 100, format!("{flange}.sits_at"): -480, format!("{flange}.sits_against"): ""});
        desk.edit(json!({"op": "set", "values": apart}));
        if is_frozen {
            desk.edit(json!({"op": "freeze", "freeze": "f", "shapes": [flange]}));
        }
        desk.judge();
        let mut colleague = desk.colleague();
        desk.host.edits.clear();
        let seating = json!({"op": "set", "values": {format!("{valve}.sits_at"): 450}});
        desk.edit(json!({"op": "batch", "edits": [seating, {"op": "gesture", "gesture": 7, "role": "do"}]}));
        if is_frozen {
            desk.edit(json!({"op": "thaw", "freeze": "f"}));
            desk.judge();
        }
        if is_unseen {
            colleague.stretch("x2", 2000);
            desk.exchange(&mut colleague);
        } else {
            desk.stretch("x2", 2000);
        }
        let [one, other] = if is_frozen { [&flange, &valve] } else { [&valve, &flange] };
        assert_eq!(desk.wrongs(), [format!("{one} and {other} were put together, and have come apart on P")]);
    }
}

#[test]
fn so_are_two_that_it_seats_with_an_empty_name_or_widens_until_they_touch() {
    for width in [40, 20] {
        let (mut desk, [valve, flange]) = straddling(true);
        let values = json!({format!("{flange}.sits_at"): -480, format!("{flange}.w"): width, format!("{flange}.sits_against"): ""});
        desk.edit(json!({"op": "set", "values": values}));
        desk.edit(json!({"op": "set", "values": {format!("{flange}.w"): 40}}));
        desk.stretch("x2", 2000);
        assert_eq!(
            desk.wrongs(),
            [format!("{valve} and {flange} were put together, and have come apart on P")]
        );
    }
}

#[test]
fn a_copy_of_a_row_is_watched_as_that_is() {
    let (mut desk, [valve, flange]) = straddling(true);
    desk.select(&["P", &valve, &flange]);
    let text = desk.run("copy");
    desk.call("paste", json!({"text": text, "at": [500, 2000]}));
    let [valve, flange] = ["valve", "flange"].map(|it| desk.all(&[it]).remove(1));
    assert_eq!(desk.text(&format!("{flange}.sits_against")), valve);
}
