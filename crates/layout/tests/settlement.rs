//! Removals that miss their cut.

use loft_layout::{Layout, Request, Ruling, Trailing, Value, Writer};

fn create(shape: &str) -> Request {
    Request::Create { shape: shape.into(), kind: "box".into(), values: vec![] }
}

fn define(constraint: &str, eq: &str) -> Request {
    Request::Define { constraint: constraint.into(), eq: eq.into(), adjust: None, computes: None }
}

/// The keep of an overdue removal ranks at its own priority, and not at the cut that settles it.
#[test]
fn a_laptop_that_unlocks_a_frame_and_moves_it_finds_it_moved() {
    let [office, laptop] = [1, 2].map(Writer::from_random);
    let (mut live, mut trailing) = (Layout::new(), Trailing::new());
    let locked = Request::Batch(vec![create("Frame"), define("lock", "Frame.x := 12")]);
    trailing.add(live.author(office, 10, &locked).unwrap().edit);
    live.apply_ruling(&Ruling { verdicts: live.judge(&[]).unwrap(), ..Ruling::default() });
    trailing.cut(100);

    let mut away = live.clone();
    let unlock = Request::Remove { constraint: "lock".into() };
    let shift = Request::Move { shapes: vec!["Frame".into()], dx: 5_000, dy: 0 };
    for (request, seq, x) in [(unlock, 1, 12_000), (shift, 2, 17_000)] {
        let edit = away.author(laptop, 20, &request).unwrap().edit;
        live.apply(&edit);
        trailing.add(edit);
        let settlement = trailing.cut(trailing.bound() + 100);
        assert_eq!(settlement.overdue, [(laptop, seq)]);
        live.apply_ruling(&Ruling { corrections: settlement.corrections, ..Ruling::default() });
        live.solve();
        assert_eq!(live.get("Frame.x"), Some(Value::Number(x)));
        assert_eq!(live.digest(), trailing.layout().digest());
    }
}
