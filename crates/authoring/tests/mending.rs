//! A mending says which ties it could not bring back.

use loft_authoring::Authoring;
use loft_layout::{Id, Layout, Request, Ruling, Sign, Value, Writer};
use loft_piping::LayoutPiping;

fn create(shape: &str) -> Request {
    Request::Create { shape: shape.into(), kind: "box".into(), values: Vec::new() }
}

fn delete(shape: &str) -> Request {
    Request::Delete { shape: shape.into() }
}

fn define(constraint: &str, eq: &str) -> Request {
    Request::Define { constraint: constraint.into(), eq: eq.into(), adjust: None, computes: None }
}

fn judge(layout: &mut Layout) {
    let verdicts = layout.judge(&[]).unwrap();
    layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
    layout.solve();
}

/// A is frozen and tied to N. A laptop deletes A unseen, and goes on. Returns what is left out, and how many ties there are.
fn mend_after(more: impl FnOnce(Request) -> Vec<Request>) -> (Vec<String>, usize) {
    let ([ann, ben], mut layout) = ([1, 2].map(Writer::from_random), Layout::new());
    layout.author(ann, 1, &Request::Batch(vec![create("A"), create("N"), define("c", "N.x = A.x")])).unwrap();
    judge(&mut layout);
    let (mut laptop, origin) = (layout.clone(), layout.shape("A").unwrap().id());
    let sign = Sign { name: "aft".into(), ..Sign::default() }.into();
    layout.author(ann, 2, &Request::Freeze { sign, shapes: vec!["A".into()] }).unwrap();
    judge(&mut layout);
    let back = Request::Batch(vec![create("A"), Request::Origin { shape: "A".into(), origin }]);
    for request in [delete("A")].into_iter().chain(more(back)) {
        layout.apply(&laptop.author(ben, 3, &request).unwrap().edit);
    }
    judge(&mut layout);
    let mended = layout.author(ann, 9, &Request::Mend { freeze: "aft".into() }).unwrap();
    (mended.left_out, layout.constraints().count())
}

#[test]
fn a_tie_that_comes_back_or_is_back_already_is_not_named() {
    assert_eq!(mend_after(|_| Vec::new()), (Vec::new(), 1));
    assert_eq!(mend_after(|back| vec![back, define("c", "N.x = A.x")]), (Vec::new(), 1));
}

#[test]
fn one_whose_other_shape_has_moved_or_gone_is() {
    let moved = Request::Set { values: vec![("N.x".into(), Value::Number(5_000))] };
    assert_eq!(mend_after(|_| vec![moved]), (vec!["c, on N and A, no longer fits".into()], 0));
    assert_eq!(mend_after(|_| vec![define("lock", "N.x := 7")]).0, ["c, on N and A, no longer fits"]);
    assert_eq!(mend_after(|_| vec![delete("N")]).0, ["c names a shape that has been deleted"]);
}

fn freeze(name: &str, shape: &str) -> Request {
    Request::Freeze { sign: Sign { name: name.into(), ..Sign::default() }.into(), shapes: vec![shape.into()] }
}

/// A is frozen, tied to N, and deleted unseen. N is frozen while A is missing, and the mender may not know that yet.
/// A is mended, thawed and moved, which must leave N alone. Returns what is left out.
fn mend_beside_another_freeze(eq: &str, is_known: bool) -> Vec<String> {
    let ([ann, ben, cy], mut layout) = ([1, 2, 3].map(Writer::from_random), Layout::new());
    let make = |layout: &mut Layout, time_us, request| {
        let left_out = layout.author(ann, time_us, &request).unwrap().left_out;
        judge(layout);
        left_out
    };
    make(&mut layout, 1, Request::Batch(vec![create("A"), create("N"), define("c", eq)]));
    let deletion = layout.clone().author(ben, 3, &delete("A")).unwrap().edit;
    make(&mut layout, 2, freeze("aft", "A"));
    layout.apply(&deletion);
    judge(&mut layout);
    let (mut laptop, mend) = (layout.clone(), Request::Mend { freeze: "aft".into() });
    make(&mut layout, 4, freeze("fore", "N"));
    if !is_known {
        layout.apply(&laptop.author(cy, 5, &mend).unwrap().edit);
        judge(&mut layout);
    }
    let is_mended = layout.freeze("aft").unwrap().breaches().is_empty();
    let left_out = if is_mended { Vec::new() } else { make(&mut layout, 6, mend) };
    assert_eq!(layout.freeze("aft").unwrap().breaches(), []);
    make(&mut layout, 7, Request::Thaw { freeze: "aft".into() });
    let values = ["A.x", "A.y"].map(|it| (it.into(), Value::Number(5_000))).into();
    make(&mut layout, 8, Request::Set { values });
    assert_eq!(layout.freeze("fore").unwrap().breaches(), []);
    left_out
}

#[test]
fn a_tie_stays_out_if_after_a_thaw_it_could_move_what_another_freeze_holds() {
    for is_known in [true, false] {
        let left_out = |eq| mend_beside_another_freeze(eq, is_known);
        assert_eq!(left_out("N.x := A.x"), ["c could move what another freeze holds"]);
        assert!(left_out("N.x = A.x").is_empty());
    }
}

fn back(shape: &str, origin: Id) -> Request {
    Request::Batch(vec![create(shape), Request::Origin { shape: shape.into(), origin }])
}

/// Freezes every shape as `aft`, while a laptop deletes A.
fn freeze_all_and_lose_a(layout: &mut Layout) {
    let [ann, ben] = [1, 2].map(Writer::from_random);
    let deletion = layout.clone().author(ben, 4, &delete("A")).unwrap().edit;
    let sign = Sign { name: "aft".into(), ..Sign::default() }.into();
    let shapes = layout.shapes().map(|it| it.name().into()).collect();
    layout.author(ann, 3, &Request::Freeze { sign, shapes }).unwrap();
    judge(layout);
    layout.apply(&deletion);
    layout.solve();
}

/// From seed 2307335090.
#[test]
fn a_mending_that_a_pending_freeze_overrules_hides_no_breach() {
    let (ann, mut layout) = (Writer::from_random(1), Layout::new());
    layout.author(ann, 1, &create("A")).unwrap();
    let origin = layout.shape("A").unwrap().id();
    freeze_all_and_lose_a(&mut layout);
    let moved = Request::Set { values: vec![("A.x".into(), Value::Number(5_000))] };
    layout.author(ann, 5, &Request::Batch(vec![back("A", origin), moved])).unwrap();
    let mend = Request::Mend { freeze: "aft".into() };
    let mending = layout.clone().author(Writer::from_random(3), 7, &mend).unwrap().edit;
    layout.author(ann, 6, &freeze("fore", "A")).unwrap();
    layout.apply(&mending);
    layout.solve();
    for _ in ["pending", "judged"] {
        assert_eq!(layout.get("A.x"), Some(Value::Number(5_000)));
        assert_eq!(layout.freeze("aft").unwrap().breaches().len(), 1, "A is not where it was frozen");
        judge(&mut layout);
    }
}

/// From seed 3307322043.
#[test]
fn a_frozen_double_does_not_stand_in_for_the_shape_that_is_missing_beside_it() {
    let (ann, mut layout) = (Writer::from_random(1), Layout::new());
    layout.author(ann, 1, &create("A")).unwrap();
    let origin = layout.shape("A").unwrap().id();
    // On one side of a fork A was missing, and somebody brought it back.
    let mut side = layout.clone();
    side.author(ann, 2, &delete("A")).unwrap();
    layout.apply(&side.author(Writer::from_random(3), 2, &back("Double", origin)).unwrap().edit);
    freeze_all_and_lose_a(&mut layout);
    layout.author(ann, 5, &Request::Mend { freeze: "aft".into() }).unwrap();
    judge(&mut layout);
    assert_eq!(layout.freeze("aft").unwrap().breaches(), []);
    assert_eq!(layout.shapes().filter(|it| it.is_frozen()).count(), 2, "two shapes were frozen");
}

#[test]
fn a_mending_is_refused_whole_if_its_shape_has_come_back_as_another_kind() {
    let (ann, mut layout) = (Writer::from_random(1), Layout::new());
    let values = vec![("x".into(), Value::Number(5_000))];
    layout.author(ann, 1, &Request::Create { shape: "A".into(), kind: "box".into(), values }).unwrap();
    let origin = layout.shape("A").unwrap().id();
    freeze_all_and_lose_a(&mut layout);
    let pipe = Request::Create { shape: "A".into(), kind: "pipe".into(), values: Vec::new() };
    layout
        .author(ann, 5, &Request::Batch(vec![pipe, Request::Origin { shape: "A".into(), origin }]))
        .unwrap();
    let before = layout.digest();
    assert!(layout.author(ann, 6, &Request::Mend { freeze: "aft".into() }).is_err());
    assert_eq!(layout.digest(), before);
}

/// The arbiter has a deletion from one side of a fork, which a copy on the other side lacks until that is mended.
#[test]
fn two_freezes_of_a_deleted_shape_are_accepted_only_if_they_agree_on_it() {
    let [ann, ben, cy] = [1, 2, 3].map(Writer::from_random);
    for (field, value, is_accepted) in [("A.x", 5_000, false), ("A.gap", 5_000, false), ("B.x", 0, true)] {
        for is_older in [true, false] {
            let mut copy = Layout::new();
            copy.author(ann, 1, &Request::Batch(["A", "B", "C"].map(create).into())).unwrap();
            let both = |name: &str, other: &str| {
                let sign = Sign { name: name.into(), ..Sign::default() }.into();
                Request::Freeze { sign, shapes: vec!["A".into(), other.into()] }
            };
            let deletion = copy.clone().author(cy, 9, &delete("A")).unwrap().edit;
            let late =
                copy.clone().author(ben, if is_older { 2 } else { 8 }, &both("fore", "C")).unwrap().edit;
            copy.author(ann, 3, &Request::Set { values: vec![(field.into(), Value::Number(value))] })
                .unwrap();
            copy.author(ann, 4, &both("aft", "B")).unwrap();
            judge(&mut copy);
            copy.apply(&late);
            let mut arbiter = copy.clone();
            arbiter.apply(&deletion);
            arbiter.solve();
            copy.apply_ruling(&Ruling { verdicts: arbiter.judge(&[]).unwrap(), ..Ruling::default() });
            copy.solve();
            assert_eq!(copy.get(field), Some(Value::Number(value)), "it was frozen");
            assert_eq!(copy.freeze("fore").is_some(), is_accepted);
        }
    }
}

/// B's width is A's place. Some of the two are frozen, and A is deleted unseen.
fn with_a_lost_input(frozen: &[&str]) -> Layout {
    frozen_unheard(vec![define("c", "B.w := A.x")], frozen, vec![delete("A")])
}

/// A laptop mends. Before that arrives, B is made wider and frozen.
fn mend_late(mut layout: Layout, meanwhile: Option<Request>, is_at_level_7: bool) {
    let author = |it: &mut Layout| it.author(Writer::from_random(3), 20, &mend());
    let mending = layout.clone().authoring_at_level_7(is_at_level_7, author).unwrap().edit;
    for request in meanwhile.into_iter().chain([set("B.w"), freeze("fore", "B")]) {
        settle(&mut layout, request);
    }
    layout.apply(&mending);
    layout.solve();
    assert!(!layout.constraint("c").unwrap().awaits_mending());
    let (pending, breaches) = (layout.get("B.w"), layout.freeze("fore").unwrap().breaches().len());
    judge(&mut layout);
    assert_eq!(layout.get("B.w"), Some(Value::Number(5_000)));
    assert!(pending == layout.get("B.w"), "the stale mending has moved it, with {breaches} breaches");
}

#[test]
fn a_mending_of_a_freeze_that_was_thawed_moves_nothing_in_the_next() {
    mend_late(with_a_lost_input(&["A", "B"]), Some(Request::Thaw { freeze: "aft".into() }), false);
}

#[test]
fn nor_does_one_whose_freeze_stands_move_what_another_has_frozen_meanwhile() {
    mend_late(with_a_lost_input(&["A"]), None, false);
}

/// A is frozen and lost, all at level 7.
fn with_an_input_lost_at_level_7() -> Layout {
    let mut layout = Layout::new();
    layout.authoring_at_level_7(true, |it| {
        lose_frozen(it, vec![define("c", "B.w := A.x")], &["A"], vec![delete("A")])
    });
    layout
}

#[test]
fn nor_does_one_that_was_made_at_level_7() {
    mend_late(with_an_input_lost_at_level_7(), None, true);
}

#[test]
fn nor_after_an_edit_at_level_8_that_found_nothing_frozen() {
    let (mut layout, mut late) = (with_an_input_lost_at_level_7(), Vec::new());
    layout.authoring_at_level_7(true, |layout| {
        late.push(layout.clone().author(Writer::from_random(3), 20, &mend()).unwrap().edit);
        settle(layout, set("B.w"));
        settle(layout, Request::Thaw { freeze: "aft".into() });
        late.push(layout.clone().author(Writer::from_random(4), 30, &freeze("fore", "B")).unwrap().edit);
    });
    settle(&mut layout, create("C"));
    layout.apply(&late[1]);
    judge(&mut layout);
    assert_eq!(layout.get("B.w"), Some(Value::Number(5_000)));
    assert!(layout.shape("B").unwrap().is_frozen());
    layout.apply(&late[0]);
    layout.solve();
    assert_eq!(layout.get("B.w"), Some(Value::Number(5_000)), "the stale mending has moved it");
}

/// Until the first edit at level 8, a layout is one that 0.5.0 could have, and must show what that shows.
#[test]
fn nor_where_the_freeze_was_too_once_anybody_has_edited_at_level_8() {
    let (mut layout, mut mending) = (with_an_input_lost_at_level_7(), None);
    layout.authoring_at_level_7(true, |layout| {
        mending = Some(layout.clone().author(Writer::from_random(3), 20, &mend()).unwrap().edit);
        for request in [set("B.w"), freeze("fore", "B"), create("C")] {
            settle(layout, request);
        }
    });
    let (mending, mut author) = (mending.unwrap(), layout.clone());
    let newer = author.author(Writer::from_random(4), 30, &set("C.x")).unwrap().edit;
    author.apply(&mending);
    author.solve();

    layout.apply(&mending);
    layout.solve();
    let before = layout.digest();
    assert_eq!(layout.get("B.w"), Some(Value::Number(0)));
    layout.rehearse(Writer::from_random(4), 30, &set("C.x")).unwrap();
    assert_eq!(layout.digest(), before);
    layout.apply(&newer);
    layout.solve();
    for mut copy in [Layout::load(&layout.snapshot()).unwrap(), layout] {
        copy.solve();
        copy.self_check().unwrap();
        assert_eq!((copy.get("B.w"), copy.digest()), (Some(Value::Number(5_000)), author.digest()));
    }
}

#[test]
fn a_tie_among_frozen_values_waits_alike_at_every_copy_and_is_back_with_the_verdict() {
    let mut author = with_a_lost_input(&["A", "B"]);
    let mut colleague = author.clone();
    let mended = author.author(Writer::from_random(3), 20, &mend()).unwrap();
    colleague.apply(&mended.edit);
    colleague.solve();
    assert_eq!((mended.left_out, author.digest()), (Vec::new(), colleague.digest()));
    for mut layout in [author, colleague] {
        layout.self_check().unwrap();
        assert_eq!(layout.problems(), []);
        judge(&mut layout);
        assert_eq!(layout.freeze("aft").unwrap().breaches().len(), 0);
        settle(&mut layout, Request::Thaw { freeze: "aft".into() });
        settle(&mut layout, set("A.x"));
        assert_eq!(layout.get("B.w"), Some(Value::Number(5_000)));
    }
}

/// Makes an edit, and gives it its verdicts.
fn settle(layout: &mut Layout, request: Request) -> Vec<String> {
    let made = layout.author(Writer::from_random(1), 0, &request);
    let left_out = made.unwrap_or_else(|refusal| panic!("{refusal}")).left_out;
    judge(layout);
    left_out
}

/// A and B are set up, and some are frozen. A laptop that has not heard of that makes an edit.
fn frozen_unheard(setup: Vec<Request>, frozen: &[&str], unheard: Vec<Request>) -> Layout {
    let mut layout = Layout::new();
    lose_frozen(&mut layout, setup, frozen, unheard);
    layout
}

fn lose_frozen(layout: &mut Layout, setup: Vec<Request>, frozen: &[&str], unheard: Vec<Request>) {
    settle(layout, Request::Batch([vec![create("A"), create("B")], setup].concat()));
    let late = layout.clone().author(Writer::from_random(2), 9, &Request::Batch(unheard)).unwrap().edit;
    let sign = Sign { name: "aft".into(), ..Sign::default() }.into();
    settle(layout, Request::Freeze { sign, shapes: frozen.iter().map(|&it| it.into()).collect() });
    layout.apply(&late);
    judge(layout);
}

fn mend() -> Request {
    Request::Mend { freeze: "aft".into() }
}

fn set(attribute: &str) -> Request {
    Request::Set { values: vec![(attribute.into(), Value::Number(5_000))] }
}

#[test]
fn a_tie_that_was_rejected_or_restated_before_the_freeze_was_judged_is_no_breach() {
    for is_restated in [false, true] {
        let mut layout = Layout::new();
        settle(&mut layout, Request::Batch(vec![create("A"), create("B")]));
        let sign = Sign { name: "aft".into(), ..Sign::default() }.into();
        let freeze = Request::Freeze { sign, shapes: vec!["A".into(), "B".into()] };
        let (mut his, mut hers) =
            (vec![define("his", "B.x = A.x"), freeze], vec![define("hers", "A.x = B.x")]);
        if is_restated {
            settle(&mut layout, his.remove(0));
            hers.insert(0, Request::Remove { constraint: "his".into() });
        }
        let mut laptop = layout.clone();
        settle(&mut layout, Request::Batch(hers));
        for request in his {
            layout.apply(&laptop.author(Writer::from_random(2), 9, &request).unwrap().edit);
        }
        judge(&mut layout);
        assert!(layout.constraint("his").is_none() && layout.constraint("hers").is_some());
        let freeze = layout.freeze("aft").unwrap();
        assert_eq!((freeze.is_pending(), freeze.breaches()), (false, vec![]));
    }
}

#[test]
fn a_formula_whose_value_is_an_error_comes_back() {
    let mut layout = frozen_unheard(vec![define("c", "A.pitch := A.h / A.w")], &["A"], vec![delete("A")]);
    assert_eq!((settle(&mut layout, mend()), layout.constraint_count()), (vec![], 1));
}

#[test]
fn the_shape_of_a_mending_that_lost_is_cleared_away() {
    for loser_us in [20, 40] {
        let mut layout = frozen_unheard(vec![define("c", "B.x = A.x")], &["A"], vec![delete("A")]);
        let loser = layout.clone().author(Writer::from_random(3), loser_us, &mend()).unwrap().edit;
        layout.author(Writer::from_random(1), 30, &mend()).unwrap();
        judge(&mut layout);
        layout.apply(&loser);
        layout.solve();
        assert_eq!(loft_authoring::deleting_spares(&layout), None);
        judge(&mut layout);
        let clearing = loft_authoring::deleting_spares(&layout).unwrap();
        settle(&mut layout, clearing);
        let shape = layout.shape("A").unwrap();
        assert_eq!((layout.shape_count(), shape.is_frozen(), shape.constraints().len()), (2, true, 1));
    }
}

fn untie() -> Request {
    Request::Remove { constraint: "c".into() }
}

fn is_held(layout: &Layout, attribute: &str) -> bool {
    layout.attribute(attribute).unwrap().held_by().is_some()
}

fn places(layout: &Layout) -> [Value; 2] {
    ["A.x", "B.x"].map(|it| layout.get(it).unwrap())
}

#[test]
fn an_input_of_a_frozen_shape_is_free_once_its_tie_is_gone() {
    let mut layout = frozen_unheard(vec![define("c", "B.x := A.x")], &["B"], Vec::new());
    let removal = untie().with_loosening(&layout).into_owned();
    layout.author(Writer::from_random(1), 0, &removal).unwrap();
    settle(&mut layout, set("A.x"));
    assert_eq!(layout.digest(), Layout::load(&layout.snapshot()).unwrap().digest());
    settle(&mut layout, Request::Thaw { freeze: "aft".into() });
    assert_eq!(places(&layout), [5_000, 0].map(Value::Number));
}

#[test]
fn it_does_not_spring_to_what_was_written_unheard() {
    let mut layout = frozen_unheard(vec![define("c", "B.x := A.x")], &["B"], vec![set("A.x"), untie()]);
    settle(&mut layout, Request::Loosen);
    assert_eq!((places(&layout), is_held(&layout, "A.x")), ([0, 0].map(Value::Number), false));
}

#[test]
fn it_stays_held_while_another_tie_leads_to_the_freeze_or_a_mending_may_bring_one_back() {
    let chain =
        vec![create("M"), define("c", "B.x := A.x"), define("d", "M.y := A.x"), define("e", "B.y := M.y")];
    for (ties, unheard) in [(chain, untie()), (vec![define("c", "B.x := A.x")], delete("B"))] {
        let mut layout = frozen_unheard(ties, &["B"], vec![unheard]);
        settle(&mut layout, Request::Loosen);
        assert!(is_held(&layout, "A.x"));
    }
}

#[test]
fn a_second_loosening_overwrites_nothing_that_followed_the_first_or_a_thaw() {
    for thaws in [false, true] {
        let mut layout = frozen_unheard(vec![define("c", "B.x := A.x")], &["B"], Vec::new());
        let removal = untie().with_loosening(&layout).into_owned();
        let late = layout.clone().author(Writer::from_random(3), 99, &removal).unwrap().edit;
        settle(&mut layout, if thaws { Request::Thaw { freeze: "aft".into() } } else { removal });
        settle(&mut layout, set("A.x"));
        layout.apply(&late);
        judge(&mut layout);
        assert_eq!((layout.get("A.x"), layout.has_freezes()), (Some(Value::Number(5_000)), !thaws));
    }
}

#[test]
fn a_thaw_that_loses_to_a_loosening_says_so() {
    let mut layout = frozen_unheard(vec![define("c", "B.x := A.x")], &["B"], Vec::new());
    let thaw = layout.clone().author(Writer::from_random(3), 99, &Request::Thaw { freeze: "aft".into() });
    let removal = untie().with_loosening(&layout).into_owned();
    settle(&mut layout, removal);
    layout.apply(&thaw.unwrap().edit);
    let message = layout.judge(&[]).unwrap().rejected[0].message();
    assert!(message.contains("a tie to it was removed"), "{message}");
}

#[test]
fn a_formula_that_was_defined_unheard_gives_a_frozen_shape_no_attribute() {
    let layout = frozen_unheard(Vec::new(), &["A"], vec![set("A.deck"), define("c", "B.w := A.deck")]);
    assert_eq!(layout.get("A.deck"), None, "A has gained an attribute");
}

#[test]
fn a_deletion_is_a_breach_though_it_comes_before_the_verdict_on_the_freeze() {
    let mut layout = Layout::new();
    settle(&mut layout, Request::Batch(vec![create("A"), create("B"), define("c", "B.x = A.x + 5")]));
    let sign = Sign { name: "aft".into(), ..Sign::default() }.into();
    let both = Request::Freeze { sign, shapes: vec!["A".into(), "B".into()] };
    let late = layout.clone().author(Writer::from_random(2), 9, &both).unwrap().edit;
    settle(&mut layout, delete("B"));
    layout.apply(&late);
    judge(&mut layout);
    assert!(layout.shape("A").unwrap().is_frozen());
    assert_eq!(layout.freeze("aft").unwrap().breaches().len(), 1);
    assert_eq!(settle(&mut layout, mend()), [""; 0]);
    assert_eq!((layout.freeze("aft").unwrap().breaches(), layout.constraints().count()), (vec![], 1));
}

#[test]
fn a_freeze_that_would_hide_what_an_accepted_formula_reads_is_rejected() {
    let mut layout = Layout::new();
    settle(&mut layout, Request::Batch(vec![create("A"), create("B")]));
    let late = layout.clone().author(Writer::from_random(2), 9, &freeze("aft", "A")).unwrap().edit;
    settle(&mut layout, Request::Batch(vec![set("A.deck"), define("c", "B.w := A.deck")]));
    layout.apply(&late);
    judge(&mut layout);
    assert_eq!((layout.has_freezes(), layout.get("B.w")), (false, Some(Value::Number(5_000))));
}

#[test]
fn work_on_a_shape_that_had_been_made_again_is_not_named_and_so_is_lost() {
    let mut layout = frozen_unheard(vec![define("c", "B.x = A.x + 5")], &["A", "B"], vec![delete("A")]);
    let origin = layout.freeze("aft").unwrap().breaches()[0].origin;
    let tie = Request::Define {
        constraint: "c".into(),
        eq: "B.x = A.x + 5".into(),
        adjust: None,
        computes: Some("A.x".into()),
    };
    settle(
        &mut layout,
        Request::Batch(vec![create("A"), Request::Origin { shape: "A".into(), origin }, tie]),
    );
    settle(&mut layout, set("A.w"));
    let mended = layout.author(Writer::from_random(3), 0, &mend()).unwrap();
    assert_eq!(layout.get("A.w"), Some(Value::Number(0)));
    assert!(mended.edit.named().all(|run| *run.start() >= mended.edit.priority()));
    assert_eq!(mended.left_out, [""; 0]);
}

#[test]
fn a_tie_between_a_shape_and_its_double_does_not_come_back_as_one_of_a_shape_with_itself() {
    let ([ann, ben], mut layout) = ([1, 2].map(Writer::from_random), Layout::new());
    layout.author(ann, 1, &create("A")).unwrap();
    let (mut laptop, origin) = (layout.clone(), layout.shape("A").unwrap().id());
    laptop.author(ben, 2, &delete("A")).unwrap();
    let back = Request::Batch(vec![create("B"), Request::Origin { shape: "B".into(), origin }]);
    let double = laptop.author(Writer::from_random(3), 3, &back).unwrap().edit;
    layout.apply(&double);
    let check = Request::Check { check: "k".into(), rule: "B.y <= A.y".into() };
    layout.author(ann, 4, &Request::Batch(vec![define("c", "B.x = A.x"), check])).unwrap();
    judge(&mut layout);
    let deletion = layout.clone().author(Writer::from_random(4), 6, &delete("B")).unwrap().edit;
    layout.author(ann, 5, &freeze("aft", "B")).unwrap();
    judge(&mut layout);
    layout.apply(&deletion);
    judge(&mut layout);
    let mut left_out = layout.author(ann, 9, &Request::Mend { freeze: "aft".into() }).unwrap().left_out;
    left_out.sort();
    assert_eq!(left_out, ["c", "k"].map(|it| format!("{it} names both a shape and its double")));
    assert_eq!((layout.judge(&[]).unwrap().rejected, layout.checks().count()), (Vec::new(), 0));
}

/// The arbiter has a deletion of A, from a side of a fork that this copy lacks. One of 0.5.0 then accepts both freezes.
#[test]
fn a_shape_that_an_older_freeze_holds_at_another_value_is_in_breach() {
    let ([ann, ben, cy], mut layout) = ([1, 2, 3].map(Writer::from_random), Layout::new());
    layout.author(ann, 1, &Request::Batch(["A", "B"].map(create).into())).unwrap();
    let both = |name: &str| Request::Freeze {
        sign: Sign { name: name.into(), ..Sign::default() }.into(),
        shapes: vec!["A".into(), "B".into()],
    };
    let [older, deletion] = [(ben, both("older")), (cy, delete("A"))]
        .map(|(writer, request)| layout.clone().author(writer, 2, &request).unwrap().edit);
    layout.author(ann, 3, &Request::Set { values: vec![("A.x".into(), Value::Number(5))] }).unwrap();
    layout.author(ann, 4, &both("newer")).unwrap();
    judge(&mut layout);
    layout.apply(&older);
    let mut arbiter = layout.clone();
    arbiter.apply(&deletion);
    let mut verdicts = arbiter.judge(&[]).unwrap();
    verdicts.rejected.clear();
    layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
    layout.solve();

    let breaches = |layout: &Layout| {
        Vec::from_iter(layout.freezes().flat_map(|it| it.breaches()).map(|it| it.message()))
    };
    assert_eq!(layout.get("A.x"), Some(Value::Number(0)));
    assert_eq!(breaches(&layout), ["A.x differs from its value in the freeze newer"]);
    let refusal = layout.author(ann, 8, &Request::Mend { freeze: "newer".into() }).unwrap_err();
    assert!(refusal.message.contains("thaw"), "{refusal:?}");
    layout.author(ben, 9, &Request::Thaw { freeze: "older".into() }).unwrap();
    judge(&mut layout);
    assert_eq!((layout.get("A.x"), breaches(&layout)), (Some(Value::Number(5)), Vec::new()));
}

#[test]
fn a_shape_that_is_back_unheard_is_mended_unasked_only_if_it_is_as_it_was() {
    for is_moved in [false, true] {
        let mut layout = frozen_unheard(vec![set("A.deck")], &["A", "B"], vec![delete("A")]);
        assert_eq!(loft_authoring::mending_returns(&layout), None);
        let origin = layout.freeze("aft").unwrap().breaches()[0].origin;
        let work = [set("A.deck")].into_iter().chain(is_moved.then(|| set("A.x")));
        settle(&mut layout, Request::Batch([back("A", origin)].into_iter().chain(work).collect()));
        let message = layout.freeze("aft").unwrap().breaches()[0].message();
        assert_eq!(message, "A is back, but is not held by the freeze aft until that is mended");
        assert_eq!(loft_authoring::mending_returns(&layout), (!is_moved).then(mend));
        settle(&mut layout, mend());
        assert_eq!((is_held(&layout, "A.x"), loft_authoring::mending_returns(&layout)), (true, None));
    }
}
