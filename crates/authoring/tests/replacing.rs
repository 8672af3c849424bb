//! A removal falls with the definition that was to replace its constraint.

use loft_authoring::{Authoring, Restoring};
use loft_layout::{Edit, Key, Layout, Piece, Request, Ruling, Sign, Value, Writer};

fn define(constraint: &str, eq: &str) -> Request {
    Request::Define { constraint: constraint.into(), eq: eq.into(), adjust: None, computes: None }
}

fn remove(constraint: &str) -> Request {
    Request::Remove { constraint: constraint.into() }
}

fn replace(constraint: &str, eq: &str) -> Request {
    Request::Batch(vec![remove("gap"), define(constraint, eq)])
}

fn freeze(shapes: &[&str]) -> Request {
    let sign = Sign { name: "aft".into(), ..Sign::default() }.into();
    Request::Freeze { sign, shapes: shapes.iter().map(|&it| it.into()).collect() }
}

fn make(layout: &mut Layout, writer: u64, request: Request) -> Edit {
    let mut authored = layout.author(Writer::from_random(writer), 0, &request).unwrap();
    layout.keep_in_reserve(authored.state_in_full());
    authored.edit
}

/// Gives the messages of the rejections.
fn judge(layout: &mut Layout) -> Vec<String> {
    *layout = Layout::load(&layout.checkpoint()).unwrap();
    let mut ruling = Ruling { verdicts: layout.judge_after(&[]), ..Ruling::default() };
    layout.reject_second_checks(&[], &mut ruling.verdicts);
    layout.apply_ruling(&ruling);
    layout.solve();
    ruling.verdicts.rejected.iter().map(|it| it.message()).collect()
}

/// B is tied to A, and a check watches C. Some requests are made and judged, and then a laptop's arrive.
fn meeting(live: Vec<Request>, offline: Vec<Request>) -> (Layout, Vec<String>) {
    judged_in_lots_of(offline.len(), live, offline)
}

fn judged_in_lots_of(count: usize, live: Vec<Request>, offline: Vec<Request>) -> (Layout, Vec<String>) {
    let mut layout = Layout::new();
    for shape in ["A", "B", "C"] {
        make(&mut layout, 1, Request::Create { shape: shape.into(), kind: "box".into(), values: Vec::new() });
    }
    make(&mut layout, 1, define("gap", OLD));
    make(&mut layout, 1, check(LEVEL));
    judge(&mut layout);
    let mut laptop = layout.clone();
    for request in live {
        make(&mut layout, 1, request);
        assert_eq!(judge(&mut layout), [""; 0]);
    }
    let mut messages = Vec::new();
    for lot in offline.chunks(count) {
        lot.iter().for_each(|request| _ = layout.apply(&make(&mut laptop, 2, request.clone())));
        messages.extend(judge(&mut layout));
    }
    (layout, messages)
}

const OLD: &str = "B.x = A.x + 50";
const LEVEL: &str = "C.y = A.y";

fn ties_after(live: Vec<Request>, offline: Vec<Request>) -> Vec<String> {
    meeting(live, offline).0.constraints().map(|it| it.eq()).collect()
}

#[test]
fn a_frozen_block_keeps_a_tie_that_was_replaced_unheard_and_its_author_is_told() {
    let (layout, messages) = meeting(vec![freeze(&["A", "B"])], vec![replace("gap", "B.x = A.x + 80")]);
    assert_eq!(layout.constraint("gap").map(|it| it.eq()).as_deref(), Some(OLD));
    assert_eq!(layout.freeze("aft").unwrap().breaches(), []);
    assert!(matches!(&messages[..], [one] if one.ends_with(". The earlier gap stays")), "{messages:?}");
}

#[test]
fn so_it_does_after_several_turns() {
    let turns = ["B.y = A.y + 50", "B.x = A.x - 50", "B.y = A.y - 50"].map(|eq| replace("gap", eq));
    assert_eq!(ties_after(vec![freeze(&["A", "B"])], turns.into()), [OLD]);
}

#[test]
fn a_definition_with_another_id_replaces_a_tie_with_its_follower_or_its_attributes_and_no_other() {
    let after = |eq| ties_after(vec![freeze(&["A", "B", "C"])], vec![replace("new", eq)]);
    assert_eq!(after("B.x = C.x + 80"), [OLD]);
    assert_eq!(after("A.x = B.x - 80"), [OLD]);
    assert_eq!(after("C.x = B.x + 80"), [""; 0]);
}

#[test]
fn a_tie_stays_if_its_replacement_names_a_deleted_shape() {
    let delete = Request::Delete { shape: "C".into() };
    assert_eq!(ties_after(vec![delete], vec![replace("gap", "B.x = C.x")]), [OLD]);
}

#[test]
fn one_that_a_colleague_has_removed_or_replaced_too_does_not() {
    let hers = || vec![replace("gap", "B.x = C.x + 1")];
    assert_eq!(ties_after(vec![remove("gap"), freeze(&["B", "C"])], hers()), [""; 0]);
    assert_eq!(ties_after(vec![replace("gap", "B.x = C.x + 2")], hers()), ["B.x = C.x + 2"]);
}

#[test]
fn nor_does_one_whose_place_an_accepted_tie_has_taken() {
    let hers = vec![replace("gap", "B.x = C.x + 1"), define("next", "A.x = C.x")];
    assert_eq!(ties_after(vec![define("his", "B.x = C.x")], hers), ["B.x = C.x", "A.x = C.x"]);
}

#[test]
fn nor_one_that_would_move_what_has_been_frozen_since() {
    let shift = Request::Set { values: vec![("A.x".into(), Value::Number(7_000))] };
    let hers = vec![replace("gap", "B.x = C.x"), shift, freeze(&["A", "B"])];
    let (layout, _) = meeting(vec![Request::Delete { shape: "C".into() }], hers);
    assert_eq!((layout.constraints().count(), layout.freeze("aft").unwrap().breaches()), (0, vec![]));
}

#[test]
fn a_backlog_ends_alike_wherever_rulings_fall_in_it() {
    let endings = [
        (remove("gap"), &[][..]),
        (replace("gap", "B.x = A.x + 70"), &["B.x = A.x + 70"]),
        (replace("gap", "B.x = C.x + 3"), &[OLD]),
    ];
    for ((last, expected), count) in endings.iter().flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
        let hers = vec![replace("gap", "B.x = C.x + 1"), replace("gap", "B.x = C.x + 2"), last.clone()];
        let (layout, _) = judged_in_lots_of(count, vec![Request::Delete { shape: "C".into() }], hers);
        assert_eq!(Vec::from_iter(layout.constraints().map(|it| it.eq())), *expected, "in lots of {count}");
    }
}

#[test]
fn replacements_that_are_handed_back_remove_no_forerunner_again() {
    let (layout, _) = meeting(Vec::new(), vec![replace("gap", OLD)]);
    let (mut laptop, mut made) = (layout.clone(), Default::default());
    for eq in ["B.x = C.x + 1", "B.x = C.x + 2"] {
        let edit = make(&mut laptop, 3, replace("gap", eq));
        assert_eq!(layout.restate(&edit, &mut made), [Ok(remove("gap")), Ok(define("gap", eq))]);
    }
}

/// The layout's one rejection is of this definition, which must not come back before the thaw.
fn restore_after_a_thaw(layout: &mut Layout, definition: Request) {
    let rejection = layout.all_rejections().remove(0);
    let piece = Piece::new(definition, |name| Some(layout.shape(name)?.handle())).unwrap();
    let pieces = [piece.replacing(vec![rejection.void[0].id]).for_entry(Key::Work(rejection.id))];
    assert_eq!(layout.restore(Writer::from_random(2), &pieces).requests, []);
    make(layout, 1, Request::Thaw { freeze: "aft".into() });
    judge(layout);
    let requests = layout.restore(Writer::from_random(2), &pieces).requests;
    make(layout, 2, Request::Batch(requests));
}

#[test]
fn a_rejected_replacement_is_restored_whole_or_not_at_all() {
    const NEW: &str = "B.x = A.x + 80";
    let (mut layout, _) = meeting(vec![freeze(&["A", "B"])], vec![replace("gap", NEW)]);
    restore_after_a_thaw(&mut layout, define("gap", NEW));
    assert_eq!((layout.constraint("gap").unwrap().eq(), layout.constraint_count()), (NEW.into(), 1));
}

#[test]
fn a_formula_that_reads_what_a_freeze_hides_does_not_come_back() {
    let deck = Request::Set { values: vec![("A.deck".into(), Value::Number(7_000))] };
    let corrected = Request::Batch(vec![remove("d"), define("d", "C.w := A.deck + 1")]);
    assert_eq!(ties_after(vec![freeze(&["A"])], vec![deck, define("d", "C.w := A.deck"), corrected]), [OLD]);
}

fn check(rule: &str) -> Request {
    Request::Check { check: "k".into(), rule: rule.into() }
}

fn uncheck() -> Request {
    Request::Uncheck { check: "k".into() }
}

fn set(attribute: &str, mm: i64) -> Request {
    Request::Set { values: vec![(attribute.into(), Value::Number(mm * 1_000))] }
}

fn turn(rule: &str, [x, y]: [i64; 2]) -> Request {
    Request::Batch(vec![uncheck(), set("C.x", x), set("C.y", y), check(rule)])
}

fn rules(layout: &Layout) -> Vec<String> {
    layout.checks().map(|it| it.rule()).collect()
}

#[test]
fn a_rejected_turn_leaves_a_frozen_blocks_checks_as_they_were() {
    let turns =
        [turn("C.x = A.x", [0, 9]), turn("C.bottom = A.bottom", [-9, 0]), turn("C.right = A.right", [0, -9])];
    for (count, lot) in [(1, 1), (2, 1), (2, 2), (3, 1), (3, 2), (3, 3)] {
        let (layout, messages) = judged_in_lots_of(lot, vec![freeze(&["A", "C"])], turns[..count].into());
        assert_eq!(rules(&layout), [LEVEL], "{count} turns in lots of {lot}");
        let told = "the check k rests on a change that was kept out by the freeze aft. The earlier k stays";
        assert_eq!(messages, vec![told; count]);
    }
}

#[test]
fn a_check_stays_turned_if_its_shapes_have_turned_and_changed_if_no_move_came_with_it() {
    let after = |frozen, hers| rules(&meeting(vec![freeze(frozen)], vec![hers]).0);
    assert_eq!(after(&["A"], turn("C.x = A.x", [0, 9])), ["C.x = A.x"]);
    assert_eq!(after(&["A", "C"], Request::Batch(vec![uncheck(), check("C.y >= 5")])), ["C.y >= 5"]);
}

#[test]
fn a_check_that_somebody_has_removed_does_not_come_back() {
    let (hers, frozen) = (turn("C.x = A.x", [0, 9]), freeze(&["A", "C"]));
    assert_eq!(rules(&meeting(vec![uncheck(), frozen.clone()], vec![hers.clone()]).0), [""; 0]);
    for lot in [1, 2] {
        assert_eq!(
            rules(&judged_in_lots_of(lot, vec![frozen.clone()], vec![hers.clone(), uncheck()]).0),
            [""; 0]
        );
    }
}

#[test]
fn a_rejected_slope_leaves_its_level_check_and_is_restored_in_its_place() {
    let slope = define("slope", "C.y = A.y + (C.x - A.x) / 20");
    let hers = vec![Request::Batch(vec![uncheck(), slope.clone()])];
    assert_eq!(rules(&meeting(Vec::new(), hers.clone()).0), [""; 0]);
    let (mut layout, _) = meeting(vec![freeze(&["A", "C"])], hers);
    assert_eq!(rules(&layout), [LEVEL]);
    restore_after_a_thaw(&mut layout, slope);
    assert_eq!((layout.check_count(), layout.constraint("slope").is_some()), (0, true));
}

#[test]
fn a_freeze_that_comes_second_and_would_strand_a_check_is_rejected() {
    let has_freeze = |live| meeting(live, vec![freeze(&["A", "C"])]).0.has_freezes();
    assert!(!has_freeze(vec![turn("C.y = A.y + 9", [0, 9])]));
    assert!(!has_freeze(vec![turn("C.y >= A.y", [0, 9])]));
    assert!(!has_freeze(vec![set("A.deck", 3), uncheck(), check("A.deck >= 1")]));
    assert!(has_freeze(vec![Request::Batch(vec![uncheck(), check("C.y >= 5")])]));
    assert!(has_freeze(vec![set("C.y", 9)]));
}

#[test]
fn a_check_that_was_added_unheard_gives_a_frozen_shape_no_attribute() {
    let hers = vec![set("A.deck", 3), Request::Batch(vec![uncheck(), check("A.deck >= 1")])];
    let (layout, messages) = meeting(vec![freeze(&["A"])], hers);
    assert_eq!((layout.get("A.deck"), rules(&layout), messages.len()), (None, vec![LEVEL.into()], 1));
}

#[test]
fn a_formula_that_reads_what_a_freeze_hides_is_rejected_though_it_is_removed_first() {
    let hers = vec![set("A.deck", 3), Request::Batch(vec![define("d", "C.w := A.deck"), remove("d")])];
    assert_eq!(
        meeting(vec![freeze(&["A"])], hers.clone()).1,
        ["d would change what is held by the freeze aft"]
    );
    assert_eq!(meeting(vec![freeze(&["B"])], hers).1, [""; 0]);
}

#[test]
fn a_tie_that_shows_a_derived_id_is_replaced_under_that() {
    let (mut layout, _) = meeting(vec![define("n", "B.w = A.w")], vec![define("n", "C.w = A.w")]);
    layout.apply(&make(&mut layout.clone(), 3, uncheck()));
    let rival = make(&mut layout.clone(), 5, check("C.w = A.w"));
    make(&mut layout, 4, check(LEVEL));
    layout.apply(&rival);
    let [tie, watch] = [layout.constraints().last().unwrap().name(), layout.checks().last().unwrap().name()]
        .map(String::from);
    assert!(tie.contains('~') && watch.contains('~'));
    let turn = vec![
        remove(&tie),
        Request::Uncheck { check: watch.clone() },
        set("C.h", 9),
        define(&tie, "C.h = A.h"),
        Request::Check { check: watch, rule: "C.h = A.h".into() },
    ];
    let (before, turn) = (rules(&layout), make(&mut layout.clone(), 6, Request::Batch(turn)));
    make(&mut layout, 1, freeze(&["A", "C"]));
    judge(&mut layout);
    layout.apply(&turn);
    judge(&mut layout);
    assert_eq!((layout.constraint_count(), rules(&layout)), (3, before));
}

#[test]
fn a_freeze_that_comes_second_and_would_strand_a_constraint_that_holds_by_chance_is_rejected() {
    let has_freeze = |live, shapes| meeting(vec![live], vec![freeze(shapes)]).0.has_freezes();
    let turn = Request::Batch(vec![remove("gap"), set("A.y", 9), set("B.y", 9), define("gap", "B.y = A.y")]);
    assert!(has_freeze(set("A.x", 9), &["A", "B"]));
    assert!(has_freeze(turn.clone(), &["A"]));
    assert!(!has_freeze(turn, &["A", "B"]));
}

#[test]
fn two_concurrent_turns_leave_one_set_of_checks() {
    let (layout, _) = meeting(vec![turn("C.x = A.x", [0, 9])], vec![turn("C.right = A.right", [0, -9])]);
    assert_eq!(layout.check_count(), 1, "both turns' checks stay");
}

fn turns(rules: &[&str]) -> Vec<Request> {
    rules.iter().zip(1..).map(|(rule, y)| turn(rule, [0, y])).collect()
}

#[test]
fn so_they_do_however_often_each_has_turned_it_and_the_loser_is_told() {
    let [hers, his] = [["C.x = A.x", "C.y = A.y + 1"], ["C.right = A.right", "C.y = A.y + 2"]];
    for (own, other, lot) in [(1, 1, 1), (1, 2, 1), (1, 2, 2), (2, 1, 1), (2, 2, 1), (2, 2, 2)] {
        let (layout, messages) = judged_in_lots_of(lot, turns(&hers[..own]), turns(&his[..other]));
        assert_eq!(rules(&layout), [hers[own - 1]]);
        assert!(messages.len() == other && messages[0].ends_with("theirs stands"), "{messages:?}");
    }
    assert_eq!(rules(&meeting(Vec::new(), turns(&his)).0), [his[1]], "one author has no rival");
}

#[test]
fn of_two_turns_that_are_pending_together_the_one_that_is_judged_first_keeps_its_check() {
    for is_later_in_flight in [false, true] {
        let (mut layout, _) = meeting(Vec::new(), vec![set("B.h", 1)]);
        let [earlier, later] = [(3, "C.x = A.x"), (4, "C.right = A.right")]
            .map(|(writer, rule)| make(&mut layout.clone(), writer, turn(rule, [0, 9])));
        assert!(earlier.priority() < later.priority());
        layout.apply(&later);
        let first = if is_later_in_flight { layout.judge_after(&[]) } else { Default::default() };
        layout.apply(&earlier);
        let mut second = layout.judge_after(&[&first]);
        layout.reject_second_checks(&[&first], &mut second);
        for verdicts in [first, second] {
            layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
        }
        assert_eq!(rules(&layout), [if is_later_in_flight { "C.right = A.right" } else { "C.x = A.x" }]);
    }
}

#[test]
fn a_namesake_that_replaced_nothing_does_not_keep_a_turned_check_out() {
    let (mut layout, _) = meeting(Vec::new(), vec![set("B.h", 1)]);
    let mut unaware = layout.clone();
    make(&mut unaware, 5, uncheck());
    make(&mut layout, 3, turn("C.x = A.x", [0, 9]));
    layout.apply(&make(&mut unaware, 6, check("C.w = A.w")));
    assert_eq!((judge(&mut layout), layout.check_count()), (vec![], 2));
}
