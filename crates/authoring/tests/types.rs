//! An attribute holds a number or a text, whichever was written last.

use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Op, Reason, Request, Ruling, Sign, Value, Writer};
use loft_piping::LayoutPiping;

const NUMBER: Value = Value::Number(316_000);

fn code() -> Value {
    Value::Text("316L".into())
}

fn set(name: &str, value: Value) -> Request {
    Request::Set { values: vec![(name.into(), value)] }
}

fn define(eq: &str) -> Request {
    Request::Define { constraint: "c".into(), eq: eq.into(), adjust: None, computes: None }
}

fn make(layout: &mut Layout, time_us: u64, request: &Request) -> Edit {
    let edit = layout.author(Writer::from_random(time_us), time_us, request).unwrap().edit;
    Edit::decode(&edit.encode()).unwrap()
}

fn one_box() -> Layout {
    let mut layout = Layout::new();
    let values = ["w", "h"].map(|size| (size.into(), NUMBER)).into();
    let create = Request::Create { shape: "A".into(), kind: "box".into(), values };
    layout.authoring_at_level_7(true, |layout| make(layout, 1, &create));
    layout
}

fn take(layout: &mut Layout, edit: &Edit) {
    layout.apply(edit);
    layout.solve();
}

fn judge(layout: &mut Layout) {
    let verdicts = layout.judge(&[]).unwrap();
    assert_eq!(verdicts.rejected, []);
    layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
    layout.solve();
}

fn further(layout: &Layout) -> Vec<(String, Value)> {
    let values = layout.shape("A").unwrap().values().into_iter().skip(6);
    values.map(|(name, value)| (name.into(), value)).collect()
}

fn problems(layout: &Layout) -> Vec<String> {
    layout.problems().iter().map(|it| it.name()).collect()
}

#[test]
fn an_equation_that_reads_the_other_type_has_the_error_value_until_the_type_is_back() {
    for has_seen_it in [true, false] {
        let mut layout = one_box();
        make(&mut layout, 2, &set("A.steel", NUMBER));
        let mut laptop = layout.clone();
        let definition = make(&mut layout, 3, &define("A.x := A.steel + 1"));
        if has_seen_it {
            take(&mut laptop, &definition);
        }
        take(&mut layout, &make(&mut laptop, 4, &set("A.steel", code())));
        assert_eq!([layout.get("A.steel"), layout.get("A.x")], [Some(code()), Some(Value::Error)]);
        assert_eq!(problems(&layout), ["error:A.x", "twin:A.'steel~number'"]);
        make(&mut layout, 5, &set("A.steel", NUMBER));
        assert_eq!((further(&layout), problems(&layout)), (vec![("steel".into(), NUMBER)], vec![]));
        assert_eq!(layout.get("A.x"), Some(Value::Number(317_000)));
    }
}

#[test]
fn an_equation_that_reads_a_number_which_an_unaware_text_has_outranked_is_a_problem() {
    let (mut layout, mut laptop) = (one_box(), one_box());
    make(&mut layout, 2, &Request::Batch(vec![set("A.steel", NUMBER), define("A.x := A.steel")]));
    take(&mut layout, &make(&mut laptop, 3, &set("A.steel", code())));
    assert_eq!(further(&layout), [("steel~number".into(), NUMBER), ("steel".into(), code())]);
    assert_eq!(problems(&layout), ["twin:A.'steel~number'"]);
}

#[test]
fn a_name_that_has_had_both_types_takes_any_value_or_none() {
    let values = [NUMBER, code(), Value::Error, Value::Absent];
    for number in 0..values.len().pow(4) {
        let sequence = [1, 4, 16, 64].map(|unit| set("A.steel", values[number / unit % 4].clone()));
        let (mut stepwise, mut at_once) = (one_box(), one_box());
        (2..).zip(&sequence).for_each(|(time_us, request)| drop(make(&mut stepwise, time_us, request)));
        make(&mut at_once, 2, &Request::Batch(sequence.to_vec()));
        let last = Some(values[number / 64].clone()).filter(|it| *it != Value::Absent);
        let expected = Vec::from_iter(last.map(|value| ("steel".to_owned(), value)));
        assert_eq!([further(&stepwise), further(&at_once)], [expected.clone(), expected], "{sequence:?}");
    }
}

#[test]
fn a_lock_holds_a_name_whatever_the_type() {
    let mut layout = one_box();
    make(&mut layout, 2, &define("A.steel := 316"));
    let writer = Writer::from_random(9);
    assert_eq!(layout.author(writer, 3, &set("A.steel", code())).unwrap_err().reason, Reason::Locked);
    let both = Request::Set { values: vec![("A.steel".into(), code()), ("A.x".into(), NUMBER)] };
    assert_eq!(layout.author(writer, 3, &both).unwrap().held, ["A.steel"]);
    make(&mut layout, 4, &Request::Remove { constraint: "c".into() });
    assert_eq!((further(&layout), problems(&layout)), (vec![("steel".into(), NUMBER)], vec![]));
}

#[test]
fn a_freeze_and_its_thaw_keep_the_type_that_showed() {
    for (first, second) in [(NUMBER, code()), (code(), NUMBER)] {
        let mut layout = one_box();
        make(&mut layout, 2, &set("A.steel", first.clone()));
        make(&mut layout, 3, &set("A.steel", second.clone()));
        let (mut laptop, shown) = (layout.clone(), vec![("steel".into(), second)]);
        let sign = Sign { name: "aft".into(), ..Sign::default() }.into();
        make(&mut layout, 4, &Request::Freeze { sign, shapes: vec!["A".into()] });
        judge(&mut layout);
        take(&mut layout, &make(&mut laptop, 5, &set("A.steel", first)));
        assert_eq!((further(&layout), problems(&layout)), (shown.clone(), vec![]));
        make(&mut layout, 6, &Request::Thaw { freeze: "aft".into() });
        judge(&mut layout);
        assert_eq!((further(&layout), problems(&layout)), (shown, vec![]));
    }
}

#[test]
fn what_level_7_left_side_by_side_stays_so_until_it_is_written() {
    let old = |layout: &mut Layout, time_us, value| {
        layout.authoring_at_level_7(true, |layout| make(layout, time_us, &set("A.steel", value)))
    };
    let (mut layout, mut laptop) = (one_box(), one_box());
    let edits = [old(&mut layout, 2, NUMBER), old(&mut laptop, 3, code())];
    assert!(edits.iter().all(|edit| !edit.ops.contains(&Op::OneValue)));
    let change = |layout: &mut Layout| layout.rehearse(Writer::from_random(9), 4, &set("A.steel", code()));
    assert_eq!(layout.authoring_at_level_7(true, change).unwrap_err().reason, Reason::Forbidden);
    take(&mut layout, &edits[1]);

    make(&mut layout, 5, &set("A.deck", NUMBER));
    let twins = [("steel".into(), NUMBER), ("steel~text".into(), code())];
    assert_eq!((&further(&layout)[1..], problems(&layout)), (&twins[..], vec!["twin:A.'steel~text'".into()]));
    for (request, left) in [
        (set("A.steel", code()), code()),
        (set("A.steel", NUMBER), NUMBER),
        (set("A.'steel~text'", code()), code()),
        (set("A.'steel~text'", Value::Absent), NUMBER),
    ] {
        let mut layout = Layout::load(&layout.snapshot()).unwrap();
        make(&mut layout, 6, &request);
        assert_eq!((&further(&layout)[1..], problems(&layout)), (&[("steel".into(), left)][..], vec![]));
    }
}
