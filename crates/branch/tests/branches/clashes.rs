//! Work in the live layout that publishing would override.

use loft_layout::{Gesture, Role};

use super::*;

const UNTIE: &str = r#"{"op":"remove","constraint":"ab"}"#;

fn retie(eq: &str) -> String {
    format!("{UNTIE}\n{{\"op\":\"define\",\"constraint\":\"ab\",\"eq\":\"{eq}\"}}")
}

fn published_apart_from(laptop: &Desk) -> Desk {
    let mut office = Desk { live: laptop.live.clone(), view: laptop.view.clone() };
    office.publish();
    office
}

fn undo(desk: &mut Desk, edits: &str) -> Edit {
    desk.view.edit(&desk.live, 0, &parse(edits).in_gesture(Gesture { number: 9, role: Role::Undo })).unwrap();
    desk.post().unwrap()
}

#[test]
fn a_late_step_on_a_shape_that_the_branch_made_clashes_with_newer_work() {
    let mut laptop = Desk::new();
    laptop.step(r#"{"op":"create","shape":"N","kind":"box","x":1}"#);
    let mut office = published_apart_from(&laptop);
    office.colleague(r#"{"op":"set","values":{"N.x":3}}"#);
    office.live.apply(&laptop.step(r#"{"op":"set","values":{"N.x":2}}"#));
    assert_eq!(office.questions(), ["N.x has since been changed from 1 to 3, and would become 2"]);
}

#[test]
fn a_ripple_that_reaches_newer_work_is_asked_about() {
    let mut desk = Desk::new();
    desk.step(r#"{"op":"set","values":{"A.x":500}}"#);
    desk.colleague(r#"{"op":"set","values":{"C.x":300}}"#);
    assert_eq!(desk.questions(), [""; 0]);
    desk.colleague(r#"{"op":"define","constraint":"ca","eq":"C.x = A.x + 300"}"#);
    assert_eq!(desk.questions(), ["C.x has since been set or tied, and would become 800"]);
}

#[test]
fn a_tie_that_a_colleague_has_removed_does_not_come_back_unasked() {
    let mut desk = Desk::new();
    desk.step(&retie("B.y = A.y"));
    desk.colleague(UNTIE);
    assert!(matches!(&desk.questions()[..], [only] if only.contains("has since been removed")));
}

#[test]
fn a_shape_that_is_deleted_and_brought_back_sheds_no_newer_tie_unasked() {
    for tie in [
        r#"{"op":"define","constraint":"new","eq":"A.w = C.w"}"#,
        r#"{"op":"define","constraint":"new","eq":"C.x := 0"}"#,
        r#"{"op":"check","check":"new","rule":"C.x <= B.x"}"#,
    ] {
        let mut desk = Desk::new();
        let origin = Request::Origin { shape: "C".into(), origin: desk.live.shape("C").unwrap().id() };
        desk.step(r#"{"op":"delete","shape":"C"}"#);
        desk.colleague(tie);
        let back = Request::Batch(vec![parse(r#"{"op":"create","shape":"C","kind":"box"}"#), origin]);
        desk.view.edit(&desk.live, 0, &back.in_gesture(Gesture { number: 9, role: Role::Undo })).unwrap();
        desk.post();
        let questions = desk.questions();
        assert!(
            matches!(&questions[..], [only] if only.ends_with("would be removed")),
            "{tie}: {questions:?}"
        );
    }
}

#[test]
fn a_gap_that_is_changed_on_both_sides_is_asked_about_and_can_be_published() {
    let mut desk = Desk::new();
    desk.step(&retie("B.x = A.x + 150"));
    desk.colleague(&retie("B.x = A.x + 120"));
    let plan = desk.compare().plan;
    assert!(plan.questions.iter().all(|it| it.doubt.as_str() == "changed"));
    assert!(plan.questions.iter().any(|it| it.message.contains("A.x + 120")));
    desk.publish();
    assert_eq!((xs(&desk.live, ["B"]), desk.live.constraint_count()), ([150], 1));
}

#[test]
fn a_shelved_edit_clashes_with_what_was_written_before_it_was_shelved() {
    let mut desk = Desk::new();
    let edit = make(&mut desk.live.clone(), 5, &parse(r#"{"op":"set","values":{"C.x":1}}"#));
    (2..4).for_each(|x| desk.colleague(&format!(r#"{{"op":"set","values":{{"C.x":{x}}}}}"#)));
    let post = Branch::of(&desk.live, "b").shelve(2_000_000, &[edit], "").unwrap().unwrap();
    make(&mut desk.live, 6, &post);
    assert_eq!(desk.questions(), ["C.x has since been set or tied, and would become 1"]);
}

#[test]
fn an_undo_goes_back_to_what_the_live_layout_has_by_now() {
    let mut desk = Desk::new();
    desk.step(r#"{"op":"set","values":{"A.x":50}}"#);
    desk.colleague(r#"{"op":"set","values":{"A.x":600}}"#);
    undo(&mut desk, r#"{"op":"set","values":{"A.x":0}}"#);
    assert_eq!((desk.view.step_count(), xs(desk.view.layout(), ["A", "B"])), (0, [600, 700]));
}

#[test]
fn an_undo_of_a_step_that_is_published_meanwhile_opens_the_branch_again() {
    let mut laptop = Desk::new();
    laptop.step(r#"{"op":"set","values":{"A.x":50}}"#);
    let mut office = published_apart_from(&laptop);
    office.live.apply(&laptop.step(r#"{"op":"set","values":{"C.x":5}}"#));
    office.live.apply(&undo(&mut laptop, r#"{"op":"set","values":{"C.x":0}}"#));
    assert_eq!(Branch::all(&office.live).count(), 0);
    office.view = View::new(&office.live, "b", 5);
    office.view.edit(&office.live, 0, &parse(r#"{"op":"set","values":{"C.y":5}}"#)).unwrap();
    let post = office.view.post(&office.live).unwrap().unwrap();
    make(&mut office.live, 7, &post);
    office.publish();
    office.live.apply(&undo(&mut laptop, r#"{"op":"set","values":{"A.x":0}}"#));
    assert_eq!(
        Vec::from_iter(Branch::all(&office.live).map(|it| (it.name(), it.step_count()))),
        [("b".into(), 1)]
    );
    office.publish();
    assert_eq!((xs(&office.live, ["A"]), Branch::all(&office.live).count()), ([0], 0));
}

/// A known issue. On a large layout, a copy renews its view only every 25 s.
#[test]
#[should_panic(expected = "the view is late")]
fn a_view_shows_a_clash_of_constraints_before_it_is_renewed() {
    let mut desk = Desk::new();
    desk.step(&retie("B.x = A.x + 150"));
    let theirs =
        make(&mut desk.live, 3, &parse(&retie("B.x = A.x + 120").replace(r#""ab","eq"#, r#""other","eq"#)));
    match desk.view.is_upset_by(&theirs) {
        true => desk.view.renew(&desk.live),
        false => desk.view.merge(&theirs),
    }
    desk.view.solve();
    assert_same(desk.view.layout(), &desk.compare().after, "the view is late");
}

#[test]
fn a_write_over_a_live_value_that_the_branch_hides_does_not_count_as_having_seen_it() {
    let mut desk = Desk::new();
    desk.step(r#"{"op":"set","values":{"A.x":500}}"#);
    desk.colleague(r#"{"op":"set","values":{"C.x":300}}"#);
    desk.colleague(r#"{"op":"define","constraint":"ca","eq":"C.x = A.x + 300"}"#);
    desk.step(r#"{"op":"move","shapes":["A","C"],"dx":5}"#);
    assert_eq!(desk.questions(), ["C.x has since been set or tied, and would become 805"]);
}

#[test]
fn a_late_step_does_not_clash_with_the_branchs_own_publication() {
    let mut laptop = Desk::new();
    laptop.step(r#"{"op":"set","values":{"A.x":1}}"#);
    let mut office = published_apart_from(&laptop);
    office.live.apply(&laptop.step(r#"{"op":"set","values":{"A.x":2}}"#));
    assert_eq!(office.questions(), [""; 0]);
}

#[test]
fn a_block_that_is_frozen_meanwhile_keeps_its_ties() {
    let mut desk = Desk::new();
    desk.step(&retie("B.x = A.x + 150"));
    desk.step(r#"{"op":"set","values":{"C.x":1}}"#);
    desk.colleague(r#"{"op":"freeze","freeze":"f","shapes":["A","B"]}"#);
    assert_eq!(desk.compare().plan.questions[0].doubt.as_str(), "frozen");
    assert_eq!(desk.view.edit(&desk.live, 0, &parse(UNTIE)).unwrap_err().reason, Reason::Frozen);
    desk.publish();
    assert_eq!((xs(&desk.live, ["C"]), desk.live.constraint_count()), ([1], 1));
}

/// A laptop that has never been heard of makes some edits, and delivers them after a step that is two hours later.
/// So many other `runs` of clients have left work since, and many more have left none.
fn assert_old_edits_clash(runs: u64, theirs: &str, step: &str) {
    let mut desk = Desk::new();
    let offline = make(&mut desk.live.clone(), 5, &parse(theirs));
    (0..2_100).for_each(|run| _ = make(&mut desk.live, 10_000 + run, &Request::Batch(Vec::new())));
    for run in 0..runs {
        make(
            &mut desk.live,
            100 + run,
            &parse(&format!(r#"{{"op":"create","shape":"S{run}","kind":"box"}}"#)),
        );
    }
    desk.live
        .author(Writer::from_random(2), 7_200_000_000, &parse(r#"{"op":"set","values":{"A.w":1}}"#))
        .unwrap();
    desk.view.renew(&desk.live);
    desk.step(step);
    desk.live.apply(&offline);
    desk.live.solve();
    assert!(!desk.questions().is_empty(), "nothing is asked");
}

#[test]
fn a_tie_clashes_with_an_old_edit_that_comes_late() {
    assert_old_edits_clash(
        100,
        r#"{"op":"set","values":{"C.x":900}}"#,
        r#"{"op":"define","constraint":"g","eq":"C.x = A.x"}"#,
    );
}

#[test]
fn a_ripple_clashes_with_an_old_edit_that_comes_late() {
    assert_old_edits_clash(
        100,
        r#"{"op":"define","constraint":"g","eq":"C.x = A.x + 9"}"#,
        r#"{"op":"set","values":{"A.x":5}}"#,
    );
}

#[test]
fn so_it_does_however_many_runs_have_come_between() {
    let tie = r#"{"op":"define","constraint":"g","eq":"C.x = A.x + 9"}"#;
    for runs in [2_100, 20_100] {
        assert_old_edits_clash(runs, tie, r#"{"op":"set","values":{"A.x":5}}"#);
    }
}

/// Edits that are made on a clone of the live layout, with a colleague's between the first and the rest, are shelved.
fn shelve_around(desk: &mut Desk, own: &[&str], colleagues: &[&str]) {
    let (mut laptop, mut edits) = (desk.live.clone(), Vec::new());
    for (edit, time_us) in own.iter().zip([0].into_iter().chain(1_500_000..)) {
        edits.push(laptop.author(Writer::from_random(5), time_us, &parse(edit)).unwrap().edit);
    }
    colleagues.iter().for_each(|edit| desk.colleague(edit));
    shelve(desk, &edits);
}

fn shelve(desk: &mut Desk, edits: &[loft_layout::Edit]) {
    let post = Branch::of(&desk.live, "b").shelve(2_000_000, edits, "").unwrap().unwrap();
    desk.live.author(Writer::from_random(6), 2_000_000, &post).unwrap();
}

#[test]
fn shelved_edits_ask_about_a_colleagues_work_from_between_them() {
    let set = |attribute: &str, mm: u32| format!(r#"{{"op":"set","values":{{"{attribute}":{mm}}}}}"#);
    for (first, theirs, last) in [
        (set("A.x", 10), set("B.x", 900), set("C.y", 1)),
        (r#"{"op":"delete","shape":"C"}"#.into(), set("C.x", 900), set("A.y", 1)),
        (set("A.y", 1), set("C.x", 900), set("C.x", 10)),
    ] {
        let mut desk = Desk::new();
        shelve_around(&mut desk, &[&first, &last], &[&theirs]);
        assert!(!desk.questions().is_empty(), "{first}, {theirs}, {last}");
        let mut desk = Desk::new();
        shelve_around(&mut desk, &[&first, &last], &[&set("B.y", 3)]);
        assert_eq!(desk.questions(), [""; 0]);
    }
}

#[test]
fn a_shelved_freeze_is_made_when_the_edits_before_it_are_published() {
    let mut desk = Desk::new();
    let edits = [
        r#"{"op":"set","values":{"C.x":7}}"#,
        r#"{"op":"create","shape":"D","kind":"box"}"#,
        r#"{"op":"freeze","freeze":"F","shapes":["C","D"]}"#,
    ];
    shelve_around(&mut desk, &edits, &[]);
    desk.publish();
    assert_eq!((desk.live.freeze("F").map(|it| it.shapes().count()), xs(&desk.live, ["C"])), (Some(2), [7]));
}

#[test]
fn a_shelved_shape_that_was_brought_back_keeps_its_origin() {
    let mut desk = Desk::new();
    let origin = desk.live.shape("C").unwrap().id();
    desk.colleague(r#"{"op":"delete","shape":"C"}"#);
    let back =
        [parse(r#"{"op":"create","shape":"C","kind":"box"}"#), Request::Origin { shape: "C".into(), origin }];
    let mut laptop = desk.live.clone();
    let edits = [Request::Batch(back.into()), parse(r#"{"op":"set","values":{"C.x":7}}"#)];
    shelve(&mut desk, &edits.map(|it| make(&mut laptop, 5, &it)));
    desk.publish();
    assert_eq!((desk.live.shape("C").unwrap().origin(), xs(&desk.live, ["C"])), (origin, [7]));
}

#[test]
fn all_of_a_large_import_is_shelved_or_none() {
    for (steps, shapes) in [(2, 3), (3, 4)] {
        let mut desk = Desk::new();
        let (mut laptop, mut clone, importer) =
            (desk.live.clone(), desk.live.clone(), Writer::from_random(7));
        let mut rehearsal = loft_authoring::Rehearsal::new(&clone, Writer::from_random(1));
        let create = Request::Create { shape: "D".into(), kind: "box".into(), values: Vec::new() };
        rehearsal.add(&mut clone, vec![create]).unwrap();
        let (mut delivery, mut edits) = (rehearsal.finish(&clone), Vec::new());
        for _ in 0..steps {
            let Ok(loft_authoring::Next::Make(request)) = delivery.next(&laptop, importer) else { panic!() };
            edits.push(make(&mut laptop, 7, &request));
        }
        edits.push(make(&mut laptop, 5, &parse(r#"{"op":"set","values":{"C.x":7}}"#)));
        shelve(&mut desk, &edits);
        assert_eq!(desk.questions(), [""; 0]);
        desk.publish();
        assert_eq!((desk.live.shape_count(), xs(&desk.live, ["C"])), (shapes, [7]));
    }
}

#[test]
fn unseen_edits_that_reverse_a_colleagues_ask_for_those_to_be_published_first() {
    let origin = Request::Origin { shape: "C".into(), origin: Desk::new().live.shape("C").unwrap().id() };
    let back = Request::Batch(vec![parse(r#"{"op":"create","shape":"C","kind":"box"}"#), origin]);
    for requests in [
        [r#"{"op":"create","shape":"N","kind":"box"}"#, r#"{"op":"delete","shape":"N"}"#].map(parse),
        [r#"{"op":"define","constraint":"c","eq":"C.y = A.y"}"#, r#"{"op":"remove","constraint":"c"}"#]
            .map(parse),
        [parse(r#"{"op":"check","check":"k","rule":"C.x <= 5"}"#), Request::Uncheck { check: "k".into() }],
        [UNTIE, r#"{"op":"define","constraint":"ab","eq":"B.x = A.x + 100"}"#].map(parse),
        [parse(r#"{"op":"delete","shape":"C"}"#), back],
    ] {
        let (mut live, mut lost_site, names) = (Desk::new().live, Desk::new().live, ["unseen-1", "unseen-2"]);
        let edits = [0, 1].map(|at| make(&mut lost_site, 5 + at as u64, &requests[at]));
        for (at, name) in names.iter().enumerate() {
            let post = Branch::of(&live, name).shelve_since(
                u64::MAX,
                2_000_000,
                &edits[at..=at],
                &[&edits[1 - at]],
                "",
            );
            live.author(Writer::from_random(8), 2_000_000, &Request::Batch(post.unwrap())).unwrap();
        }
        let [first, second] = names.map(|name| Branch::of(&live, name).compare().plan.questions);
        assert_eq!(first, []);
        assert!(
            matches!(&second[..], [only] if only.message.contains("unseen-1")),
            "{requests:?}: {second:?}"
        );
        for name in names {
            let plan = Branch::of(&live, name).compare().plan;
            assert!(plan.questions.iter().all(|it| !it.message.contains("unseen-")));
            make(&mut live, 4, &Request::Batch(plan.requests));
        }
        assert_same(&lost_site, &live, &format!("{requests:?}"));
    }
}

fn set_widths(desk: &mut Desk) {
    desk.step(r#"{"op":"set","values":{"A.w":10}}"#);
    desk.step(r#"{"op":"set","values":{"B.w":20}}"#);
}

#[test]
fn a_value_that_a_colleagues_tie_makes_give_way_to_a_later_one_is_asked_about() {
    let mut desk = Desk::new();
    set_widths(&mut desk);
    desk.colleague(r#"{"op":"define","constraint":"w","eq":"A.w = B.w"}"#);
    assert_eq!(desk.questions(), ["A.w would be 20, and not 10"]);
}

#[test]
fn so_it_is_if_the_tie_is_on_the_branch_until_it_is_set_knowingly() {
    let mut ann = Desk::new();
    let mut ben = Desk { live: ann.live.clone(), view: View::new(&ann.live, "b", 5) };
    ben.view.edit(&ben.live, 0, &parse(r#"{"op":"define","constraint":"w","eq":"A.w = B.w"}"#)).unwrap();
    let post = ben.view.post(&ben.live).unwrap().unwrap();
    ann.step(r#"{"op":"set","values":{"C.x":1}}"#);
    set_widths(&mut ann);
    ann.live.apply(&make(&mut ben.live, 7, &post));
    assert_eq!(ann.questions(), ["A.w would be 20, and not 10"]);
    ann.view.renew(&ann.live);
    set_widths(&mut ann);
    assert_eq!(ann.questions(), [""; 0]);
}

#[test]
fn so_it_is_if_the_branch_goes_on_to_end_the_tie() {
    let tie = r#"{"op":"define","constraint":"w","eq":"A.w = B.w"}"#;
    for ending in [r#"{"op":"remove","constraint":"w"}"#, r#"{"op":"delete","shape":"B"}"#] {
        for is_live in [true, false] {
            let mut ann = Desk::new();
            let mut ben = Desk { live: ann.live.clone(), view: View::new(&ann.live, "b", 5) };
            ben.view.edit(&ben.live, 0, &parse(tie)).unwrap();
            let post = ben.view.post(&ben.live).unwrap().unwrap();
            ann.step(r#"{"op":"set","values":{"C.x":1}}"#);
            set_widths(&mut ann);
            ann.live.apply(&make(&mut ben.live, 7, &if is_live { parse(tie) } else { post }));
            ann.live.solve();
            ann.view.renew(&ann.live);
            ann.step(ending);
            let is_asked = |ann: &Desk| ann.questions().contains(&"A.w would be 20, and not 10".into());
            assert!(is_asked(&ann), "{ending} {is_live}: {:?}", ann.questions());
            ann.step(r#"{"op":"set","values":{"A.w":10}}"#);
            assert!(!is_asked(&ann));
        }
    }
}

#[test]
fn but_not_if_its_author_had_seen_the_tie() {
    let mut desk = Desk::new();
    desk.colleague(r#"{"op":"define","constraint":"w","eq":"A.w = B.w"}"#);
    set_widths(&mut desk);
    desk.step(r#"{"op":"remove","constraint":"w"}"#);
    assert_eq!(desk.questions(), [""; 0]);
}

#[test]
fn so_it_is_if_a_colleague_holds_the_term_that_had_given_way() {
    for hold in [
        r#"{"op":"define","constraint":"lock","eq":"C.w := 0"}"#,
        r#"{"op":"freeze","freeze":"f","shapes":["C"]}"#,
    ] {
        let mut desk = Desk::new();
        desk.colleague(r#"{"op":"define","constraint":"sum","eq":"C.w = B.w - A.w"}"#);
        set_widths(&mut desk);
        assert_eq!(desk.questions(), [""; 0]);
        desk.colleague(hold);
        assert!(desk.questions().iter().any(|it| it.starts_with("A.w ")), "{hold}: {:?}", desk.questions());
    }
}

#[test]
fn one_that_its_author_saw_give_way_is_not_asked_about() {
    let mut desk = Desk::new();
    desk.step(r#"{"op":"set","values":{"A.x":10}}"#);
    desk.step(r#"{"op":"set","values":{"B.x":500}}"#);
    desk.colleague(r#"{"op":"define","constraint":"ca","eq":"C.x = A.x"}"#);
    assert_eq!(desk.questions(), ["C.x has since been set or tied, and would become 400"]);
}

#[test]
fn a_branch_changes_a_type_and_asks_if_the_live_value_has_changed_since() {
    let set = |value: &str| format!(r#"{{"op":"set","values":{{"A.steel":{value}}}}}"#);
    for (old, new) in [("316", r#""316L""#), (r#""316L""#, "316")] {
        for meanwhile in [None, Some("304"), Some(r#""304L""#)] {
            let mut desk = Desk::new();
            desk.colleague(&set(old));
            desk.step(&set(new));
            let wanted = desk.view.layout().shape("A").unwrap().request();
            meanwhile.inspect(|it| desk.colleague(&set(it)));
            assert_eq!(desk.view.layout().shape("A").unwrap().request(), wanted);
            assert_eq!(desk.questions().is_empty(), meanwhile.is_none(), "{:?}", desk.questions());
            desk.publish();
            assert_eq!(desk.live.shape("A").unwrap().request(), wanted);
        }
    }
}

#[test]
fn a_clash_across_a_change_of_type_is_one_question_with_the_values_that_show() {
    let set = |value: &str| format!(r#"{{"op":"set","values":{{"C.steel":{value}}}}}"#);
    for (first, live, branch) in [("316", "304", r#""316L""#), ("316", r#""316L""#, "304")] {
        let mut desk = Desk::new();
        desk.colleague(&set(first));
        desk.step(&set(branch));
        desk.colleague(&set(live));
        let question =
            format!("C.steel has since been changed from {first} to {live}, and would become {branch}");
        assert_eq!(desk.questions(), [question]);
    }
    let mut desk = Desk::new();
    desk.colleague(&set("316"));
    desk.step(&set(r#""304L""#));
    desk.colleague(&set(r#""316L""#));
    assert_eq!(
        desk.questions(),
        [r#"C.steel has since been changed from 316 to "316L", and would become "304L""#]
    );
}

#[test]
fn a_move_through_a_relation_is_asked_about_once_its_row_has_changed() {
    let mut desk = Desk::on(Layout::new());
    desk.colleague(
        r#"{"op":"create","shape":"A","kind":"box"}
        {"op":"create","shape":"B","kind":"box","x":100}
        {"op":"create","shape":"C","kind":"box","x":200}
        {"op":"define","constraint":"p","eq":"C.x = 2 * B.x - A.x","adjust":["C.x"],"restate":true}"#,
    );
    desk.step(r#"{"op":"set","values":{"C.x":260}}"#);
    assert_eq!(desk.questions(), [""; 0]);
    desk.colleague(r#"{"op":"set","values":{"B.x":110}}"#);
    assert_eq!(desk.questions(), ["C.x would be 280, and not 260"]);
}

#[test]
fn a_bound_that_is_removed_or_added_on_a_branch_is_so_whatever_is_added_live() {
    let (one, two) = (r#"{"op":"define","constraint":"one","eq":"C.x >= A.x + 600"}"#, "C.x <= B.x + 6000");
    for is_removed in [true, false] {
        let mut desk = Desk::new();
        desk.colleague(r#"{"op":"set","values":{"C.x":3000}}"#);
        is_removed.then(|| desk.colleague(one));
        desk.step(if is_removed { r#"{"op":"remove","constraint":"one"}"# } else { one });
        desk.colleague(&format!(r#"{{"op":"define","constraint":"two","eq":"{two}"}}"#));
        let x = |desk: &Desk| desk.view.layout().get("C.x").unwrap();
        assert_eq!(
            (x(&desk), loft_authoring::repairs_for(desk.view.layout())),
            (Value::Number(3_000_000), vec![])
        );
        desk.step(r#"{"op":"set","values":{"A.x":5000}}"#);
        assert_eq!(x(&desk), Value::Number(if is_removed { 3_000_000 } else { 5_600_000 }));
    }
}
