//! Imports that arrive in loads behind a curtain.

use loft_authoring::{Authoring, Delivery, Next, Rehearsal, Sweeper};
use loft_layout::{Edit, ImportStep, Layout, Reason, Refusal, Request, Ruling, Value, Writer};

fn writer(number: u64) -> Writer {
    Writer::from_random(number)
}

fn create(id: &str, x: i64) -> Request {
    let values = vec![("x".into(), Value::Number(x)), ("spool".into(), Value::Text(format!("of {id}")))];
    Request::Create { shape: id.into(), kind: "box".into(), values }
}

fn define(id: &str, eq: &str) -> Request {
    Request::Define { constraint: id.into(), eq: eq.into(), adjust: None, computes: None }
}

fn make(layout: &mut Layout, by: u64, request: &Request) -> Result<Edit, Refusal> {
    layout.author(writer(by), layout.latest_time() + 1000, request).map(|it| it.edit)
}

fn judge(layout: &mut Layout) {
    layout.apply_ruling(&Ruling { verdicts: layout.judge(&[]).unwrap(), ..Ruling::default() });
    layout.solve();
}

fn hull() -> Layout {
    let mut layout = Layout::new();
    make(&mut layout, 9, &Request::Batch(vec![create("Hull", 1), create("Keel", 2)])).unwrap();
    layout
}

/// Its second definition moves the hull, since it follows a tie to that.
fn file() -> Vec<Request> {
    vec![
        create("A", 10),
        create("B", 20),
        create("C", 30),
        define("tie", "A.x = Hull.x + 5"),
        define("after", "A.x = B.x + 1"),
        define("inward", "C.y = B.y + 3"),
        define("old", "Keel.y = Hull.y + 4"),
        Request::Check { check: "near".into(), rule: "A.x >= Hull.x".into() },
        Request::Check { check: "apart".into(), rule: "C.x >= B.x".into() },
    ]
}

fn rehearsed(layout: &Layout) -> Delivery {
    rehearsal_of(&file(), layout)
}

fn rehearsal_of(file: &[Request], layout: &Layout) -> Delivery {
    let (mut clone, mut rehearsal) = (layout.clone(), Rehearsal::new(layout, writer(1)));
    file.chunks(2).for_each(|load| rehearsal.add(&mut clone, load.to_vec()).unwrap());
    rehearsal.finish(&clone)
}

/// Makes every edit but the last, which it returns.
fn load(layout: &mut Layout, by: u64, delivery: &mut Delivery) -> Request {
    let before = shown(layout);
    for _ in 0..=delivery.progress().1 {
        let Ok(Next::Make(request)) = delivery.next(layout, writer(by)) else { panic!() };
        make(layout, by, &request).unwrap();
        judge(layout);
        assert_eq!(shown(layout), before);
        assert_eq!(shown(&Layout::load(&layout.snapshot()).unwrap()), before);
    }
    let Ok(Next::Make(last)) = delivery.next(layout, writer(by)) else { panic!() };
    last
}

fn shown(layout: &Layout) -> String {
    let slots = (0..layout.shape_slots()).filter(|&slot| layout.shape_at(slot).is_some()).count();
    let named = (layout.get("A.x"), layout.constraint("inward").is_some(), layout.check("apart").is_some());
    let counts = [slots, layout.shape_count(), layout.constraint_count(), layout.check_count()];
    let mut lines = Vec::from_iter(layout.shapes().map(|it| format!("{:?}", it.request())));
    lines.extend(layout.constraints().map(|it| format!("{} {} {:?}", it.name(), it.eq(), it.computes())));
    lines.extend(layout.checks().map(|it| format!("{:?}", it.request())));
    lines.sort();
    format!("{named:?} {counts:?} {lines:#?}")
}

fn sweep(layout: &mut Layout) {
    let mut sweeper = Sweeper::default();
    (0..10).for_each(|_| sweeper.look(layout));
    while let Some(request) = sweeper.next(layout) {
        make(layout, 8, &request).unwrap();
        judge(layout);
    }
}

fn as_one_edit() -> Layout {
    let mut layout = hull();
    make(&mut layout, 2, &Request::Batch(file())).unwrap();
    layout
}

#[test]
fn nothing_shows_until_the_last_edit_is_accepted_and_then_all_that_one_edit_would() {
    let (mut layout, mut behind) = (hull(), hull());
    let mut delivery = rehearsed(&layout);
    let last = load(&mut layout, 2, &mut delivery);
    behind.merge(&layout.patch(behind.base())).unwrap();
    behind.solve();
    assert_eq!(shown(&behind), shown(&hull()));
    behind.apply(&make(&mut layout, 2, &last).unwrap());
    behind.solve();
    assert!(matches!(delivery.next(&layout, writer(2)), Ok(Next::Wait)));
    for pending in [&layout, &behind, &Layout::load(&layout.snapshot()).unwrap()] {
        let hull = pending.shape("Hull").unwrap();
        assert_eq!([pending.shape_count(), pending.constraint_count(), pending.check_count()], [2, 0, 0]);
        assert_eq!((pending.get("A.x"), hull.constraints().len(), hull.checks().len()), (None, 0, 0));
    }
    judge(&mut layout);
    behind.merge(&layout.patch(behind.base())).unwrap();
    behind.solve();
    let Ok(Next::Make(tidying)) = delivery.next(&layout, writer(2)) else { panic!() };
    make(&mut layout, 2, &tidying).unwrap();
    assert!(matches!(delivery.next(&layout, writer(2)), Ok(Next::Done)));
    assert_eq!([shown(&layout), shown(&behind)], [0; 2].map(|_| shown(&as_one_edit())));
    assert_eq!(layout.curtains(), []);
}

#[test]
fn one_that_stopped_can_be_repeated_at_once_and_is_swept_away() {
    let mut layout = hull();
    load(&mut layout, 2, &mut rehearsed(&hull()));
    let mut again = rehearsed(&layout);
    let last = load(&mut layout, 3, &mut again);
    make(&mut layout, 3, &last).unwrap();
    judge(&mut layout);
    assert_eq!(shown(&layout), shown(&as_one_edit()));
    sweep(&mut layout);
    assert_eq!(shown(&layout), shown(&as_one_edit()));
    assert_eq!(layout.raw().shapes().count(), layout.shape_count() + 1);
    for size in [layout.size(), Layout::load(&layout.snapshot()).unwrap().size()] {
        assert_eq!((size.shapes, size.constraints), (5, 6));
    }
}

#[test]
fn a_sweeper_leaves_one_that_goes_on() {
    let (mut layout, mut sweeper, mut delivery) = (hull(), Sweeper::default(), rehearsed(&hull()));
    while let Ok(Next::Make(request)) = delivery.next(&layout, writer(2)) {
        (0..6).for_each(|_| sweeper.look(&layout));
        assert_eq!(sweeper.next(&layout), None);
        make(&mut layout, 2, &request).unwrap();
    }
    judge(&mut layout);
    assert_eq!(shown(&layout), shown(&as_one_edit()));
}

#[test]
fn a_last_edit_that_loses_to_a_sweeper_leaves_no_trace() {
    let (mut own, mut delivery) = (hull(), rehearsed(&hull()));
    let last = load(&mut own, 2, &mut delivery);
    let mut arbiter = own.clone();
    sweep(&mut arbiter);
    arbiter.apply(&make(&mut own, 2, &last).unwrap());
    judge(&mut arbiter);
    assert_eq!(shown(&arbiter), shown(&hull()));
    assert!(delivery.next(&arbiter, writer(2)).is_err());
}

#[test]
fn ties_that_await_their_verdict_are_rejected_if_a_colleague_deletes_their_shape() {
    let mut layout = hull();
    let last = load(&mut layout, 2, &mut rehearsed(&hull()));
    make(&mut layout, 2, &last).unwrap();
    let (before, delete) = (layout.digest(), Request::Delete { shape: "Hull".into() });
    make(&mut layout, 3, &Request::Batch(vec![delete.clone(), create("Keel", 0)])).unwrap_err();
    assert_eq!(layout.digest(), before);
    assert_eq!(make(&mut layout, 3, &delete).unwrap().removals().count(), 0);
    let rejected = layout.judge(&[]).unwrap().rejected;
    let rejected = Vec::from_iter(rejected.iter().map(|it| (&*it.constraint, it.reason)));
    assert_eq!(rejected, [("tie", Reason::Missing), ("old", Reason::Missing)]);
}

#[test]
fn a_colleague_who_takes_one_of_its_ids_meanwhile_keeps_that() {
    let mut layout = hull();
    let last = load(&mut layout, 2, &mut rehearsed(&hull()));
    make(&mut layout, 3, &create("B", 77)).unwrap();
    let refusal = make(&mut layout, 2, &last).unwrap_err();
    assert_eq!((refusal.reason, &*refusal.message), (Reason::Duplicate, "there is a shape B already"));
    assert_eq!(layout.get("B.x"), Some(Value::Number(77)));
}

#[test]
fn no_other_work_can_end_up_behind_a_curtain() {
    let mut layout = hull();
    assert!(make(&mut layout, 2, &create(loft_layout::raw::CURTAIN, 0)).is_err());
    load(&mut layout, 2, &mut rehearsed(&hull()));
    assert!(make(&mut layout, 2, &create("Mine", 0)).is_err());
}

#[test]
fn one_that_awaits_its_verdict_claims_its_ids() {
    let mut layout = hull();
    let [first, second] = [2, 3].map(|by| load(&mut layout, by, &mut rehearsed(&hull())));
    make(&mut layout, 2, &first).unwrap();
    for mut layout in [Layout::load(&layout.snapshot()).unwrap(), layout] {
        assert_eq!(make(&mut layout, 3, &second).unwrap_err().reason, Reason::Duplicate);
        let check = Request::Check { check: "apart".into(), rule: "Hull.x >= 0".into() };
        for request in [create("A", 0), define("inward", "Hull.w := 1"), check] {
            assert_eq!(make(&mut layout, 4, &request).unwrap_err().reason, Reason::Duplicate);
        }
    }
}

#[test]
fn one_that_awaits_its_verdict_moves_nothing_and_refuses_no_definition() {
    let (mut layout, mut patched) = (hull(), hull());
    let last = load(&mut layout, 2, &mut rehearsed(&hull()));
    let mut fed = layout.clone();
    fed.apply(&make(&mut layout, 2, &last).unwrap());
    patched.merge(&layout.patch(patched.base())).unwrap();
    let digest = layout.digest();
    for mut copy in [Layout::load(&layout.snapshot()).unwrap(), layout, fed, patched] {
        copy.solve();
        assert_eq!((shown(&copy), copy.digest(), copy.self_check()), (shown(&hull()), digest, Ok(())));
        make(&mut copy, 4, &define("mine", "Keel.y = Hull.y + 9")).unwrap();
        assert_eq!(copy.get("Keel.y"), Some(Value::Number(9_000)));
        let rejected = copy.judge_after(&[]).rejected;
        assert_eq!(Vec::from_iter(rejected.iter().map(|it| &it.constraint)), ["mine"]);
        judge(&mut copy);
        assert_eq!((shown(&copy), copy.self_check()), (shown(&as_one_edit()), Ok(())));
    }
}

fn without_dormancy(request: Request) -> Request {
    match request {
        Request::Batch(all) => Request::Batch(all.into_iter().map(without_dormancy).collect()),
        Request::Import(ImportStep::Raise(curtain, _)) => Request::Import(ImportStep::Raise(curtain, false)),
        other => other,
    }
}

#[test]
fn the_ties_of_an_import_that_0_4_0_made_are_in_force_at_once() {
    let (mut layout, mut delivery) = (hull(), rehearsed(&hull()));
    let last = without_dormancy(load(&mut layout, 2, &mut delivery));
    make(&mut layout, 2, &last).unwrap();
    assert_eq!(layout.get("Keel.y"), Some(Value::Number(4_000)));
}

#[test]
fn a_layout_that_forgets_what_it_does_not_show_keeps_nothing_of_a_hidden_one() {
    let mut layout = hull();
    load(&mut layout, 2, &mut rehearsed(&hull()));
    let held = |it: &Layout| {
        ["of A", "inward", "apart"].map(|text| String::from_utf8_lossy(&it.snapshot()).contains(text))
    };
    assert_eq!(held(&layout), [true; 3]);
    layout.forget_unshown();
    assert_eq!((held(&layout), shown(&layout)), ([false; 3], shown(&hull())));
}

/// All the edits of an import at a site that hears of nothing.
fn apart(by: u64) -> (Vec<Edit>, Delivery) {
    let (mut layout, mut delivery, mut edits) = (hull(), rehearsed(&hull()), Vec::new());
    while let Ok(Next::Make(request)) = delivery.next(&layout, writer(by)) {
        edits.push(make(&mut layout, by, &request).unwrap());
    }
    (edits, delivery)
}

#[test]
fn of_two_that_were_made_apart_one_shows_whenever_they_are_judged() {
    for order in [[2, 3], [3, 2]] {
        for between in ["nothing", "a proposal", "a ruling"] {
            let (mut arbiter, mut imports, mut proposals) = (hull(), order.map(apart), Vec::new());
            imports[0].0.iter().for_each(|edit| _ = arbiter.apply(edit));
            match between {
                "a proposal" => proposals.push(arbiter.judge_after(&[])),
                "a ruling" => judge(&mut arbiter),
                _ => {}
            }
            imports[1].0.iter().for_each(|edit| _ = arbiter.apply(edit));
            proposals.push(arbiter.judge_after(&Vec::from_iter(&proposals)));
            for verdicts in proposals {
                arbiter.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
            }
            arbiter.solve();
            assert_eq!(shown(&arbiter), shown(&as_one_edit()), "{order:?}, {between}");
            let ends = [0, 1].map(|it| imports[it].1.next(&arbiter, writer(order[it])).err());
            assert_eq!(Vec::from_iter(ends.iter().flatten().map(|it| it.reason)), [Reason::Duplicate]);
            assert!(between == "nothing" || ends[0].is_none());
            sweep(&mut arbiter);
            assert_eq!((shown(&arbiter), arbiter.hidden_shape_count()), (shown(&as_one_edit()), 0));
        }
    }
}

#[test]
fn one_that_was_given_up_keeps_no_other_out() {
    let (mut arbiter, [(mut first, _), (second, _)]) = (hull(), [2, 3].map(apart));
    let last = first.pop().unwrap();
    first.iter().for_each(|edit| _ = arbiter.apply(edit));
    sweep(&mut arbiter);
    second.iter().chain([&last]).for_each(|edit| _ = arbiter.apply(edit));
    judge(&mut arbiter);
    assert_eq!(shown(&arbiter), shown(&as_one_edit()));
}

#[test]
fn a_hidden_one_gives_an_older_shape_no_attribute() {
    let check = Request::Check { check: "light".into(), rule: "Hull.mass <= 1".into() };
    let (mut layout, file) = (hull(), [create("A", 10), define("mass", "Hull.mass := A.x * 2"), check]);
    let last = load(&mut layout, 2, &mut rehearsal_of(&file, &hull()));
    let mut taken = layout.clone();
    make(&mut taken, 3, &create("A", 0)).unwrap();
    taken.apply(&make(&mut layout, 2, &last).unwrap());
    for mut copy in [Layout::load(&layout.snapshot()).unwrap(), layout] {
        assert_eq!((copy.get("Hull.mass"), shown(&copy)), (None, shown(&hull())));
        judge(&mut copy);
        assert_eq!(copy.get("Hull.mass"), Some(Value::Number(20)));
    }
    judge(&mut taken);
    assert_eq!(taken.get("Hull.mass"), None);
}

#[test]
fn it_is_not_tied_to_a_shape_that_has_taken_a_deleted_ones_id() {
    let mut layout = hull();
    let mut delivery = rehearsed(&layout);
    make(&mut layout, 3, &Request::Delete { shape: "Hull".into() }).unwrap();
    make(&mut layout, 3, &create("Hull", 9)).unwrap();
    let last = load(&mut layout, 2, &mut delivery);
    assert_eq!(make(&mut layout, 2, &last).unwrap_err().reason, Reason::Unknown);
}

#[test]
fn it_is_tied_to_the_shape_that_it_was_rehearsed_on_though_that_has_lost_its_id() {
    let mut layout = hull();
    let last = load(&mut layout, 2, &mut rehearsed(&hull()));
    let meant = layout.shape("Hull").unwrap().id();
    layout.apply(&Layout::new().author(writer(3), 1, &create("Hull", 9)).unwrap().edit);
    make(&mut layout, 2, &last).unwrap();
    judge(&mut layout);
    assert!(layout.constraint("tie").unwrap().shapes().any(|it| it.id() == meant));
}

#[test]
fn one_that_was_withdrawn_before_it_arrived_claims_nothing_and_never_shows() {
    let mut arbiter = hull();
    make(&mut arbiter, 3, &Request::Import(ImportStep::Withdraw(writer(2)))).unwrap();
    judge(&mut arbiter);
    sweep(&mut arbiter);
    apart(2).0.iter().for_each(|edit| _ = arbiter.apply(edit));
    assert_eq!(arbiter.claims("A"), [false; 3]);
    judge(&mut arbiter);
    assert_eq!(shown(&arbiter), shown(&hull()));
}
