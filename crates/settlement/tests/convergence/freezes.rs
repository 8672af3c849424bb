//! The same runs with freezes, thaws and mendings among the edits.

use std::collections::BTreeSet;

use loft_authoring::Authoring;
use loft_layout::model::{Picture, check_freezes, observe, replay};
use loft_layout::{Damage, Layout, Op, Request, Ruling, Sign, Writer};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::support::{random_request, seeds};
use crate::{Mix, converge};

pub fn request(layout: &Layout, random: &mut ChaCha8Rng) -> Request {
    let freeze = format!("F{}", random.random_range(0..3));
    match (layout.freeze(&freeze), random.random_range(0..12)) {
        (Some(it), 0..6) if !it.breaches().is_empty() => Request::Mend { freeze },
        (Some(_), 0..3) => Request::Thaw { freeze },
        (None, 0..2) => {
            let count = random.random_range(1..4);
            let shapes = layout.shapes().map(|it| it.name().into()).choose_multiple(random, count);
            Request::Freeze { sign: Sign { name: freeze, ..Sign::default() }.into(), shapes }
        }
        _ => random_request(layout, random, 0),
    }
}

/// Nothing in an accepted freeze has changed, but for the deletions that are reported.
pub fn check(layout: &Layout) {
    check_freezes(layout).unwrap();
    let breaches =
        Vec::from_iter(layout.freezes().filter(|it| !it.is_mending()).flat_map(|it| it.breaches()));
    assert!(breaches.iter().all(|it| it.damage == Damage::Deleted), "{breaches:?}");
}

fn assert_nothing_moved(before: &Picture, after: &Layout, request: &Request) {
    let after = observe(after).values;
    let moved = before.values.iter().find(|&(place, value)| after.get(place).is_some_and(|it| it != value));
    assert_eq!(moved, None, "{request:?}");
}

#[test]
fn freezes_hold_on_every_copy_at_every_stage_and_settle_to_the_serial_result() {
    let (mut outcomes, mut breaches, mut barred) = (BTreeSet::new(), 0, 0);
    for seed in seeds(300) {
        let (run, _) = converge(seed, Mix::Freezes);
        let ((edits, rulings), layout) = (run.edits_and_rulings(), &run.copies[0].layout);
        assert_eq!(observe(layout), replay(&edits, &rulings), "seed {seed}");
        let rejected = || rulings.iter().flat_map(|it| &it.verdicts.rejected);
        for (id, op) in edits.iter().flat_map(|edit| edit.parts()) {
            if let (Op::Freeze(_) | Op::Thaw(_), Some((subject, _))) = (op, op.subject()) {
                outcomes.insert((subject.as_str(), rejected().any(|it| it.id == id)));
            }
        }
        breaches += layout.freezes().flat_map(|it| it.breaches()).count();
        barred += rejected().filter(|it| it.freeze.is_some()).count();
        crate::lost::check_record(&run);
    }
    println!("{breaches} breaches stand, and {barred} definitions were barred");
    assert!(outcomes.len() == 6 && breaches > 0 && barred > 0, "{outcomes:?}");
}

/// The equations have midpoints, gears and divisions by zero, none of which gives its inputs back when it is turned round.
#[test]
fn with_one_author_every_freeze_is_accepted_and_neither_it_nor_its_thaw_moves_anything() {
    let mut count = 0;
    for seed in seeds(300) {
        let (mut random, mut layout) = (ChaCha8Rng::seed_from_u64(seed), Layout::new());
        for now in 1..300 {
            let (request, before) = (request(&layout, &mut random), observe(&layout));
            if layout.author(Writer::from_random(1), now, &request).is_ok() {
                let verdicts = layout.judge_after(&[]);
                assert_eq!(verdicts.rejected, []);
                layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
                layout.solve();
                check(&layout);
                if matches!(request, Request::Freeze { .. } | Request::Thaw { .. }) {
                    assert_nothing_moved(&before, &layout, &request);
                    count += 1;
                }
            }
        }
    }
    println!("{count} freezes and thaws");
    assert!(count > 0);
}

/// Judges all that is pending, and returns how much was rejected.
fn judge(layout: &mut Layout) -> usize {
    let ruling = Ruling { verdicts: layout.judge_after(&[]), ..Ruling::default() };
    layout.apply_ruling(&ruling);
    layout.solve();
    ruling.verdicts.rejected.len()
}

fn make(layout: &mut Layout, now: u64, request: &Request) {
    layout.author(Writer::from_random(1), now, request).unwrap();
    assert_eq!(judge(layout), 0);
}

/// A layout whose box A is frozen, a copy that has not heard of that, and the request that thaws it.
fn frozen_box() -> (Layout, Layout, Request) {
    let (mut yard, sign) = (Layout::new(), Sign { name: "F".into(), ..Sign::default() }.into());
    make(&mut yard, 1, &Request::Create { shape: "A".into(), kind: "box".into(), values: Vec::new() });
    let laptop = yard.clone();
    make(&mut yard, 2, &Request::Freeze { sign, shapes: vec!["A".into()] });
    (yard, laptop, Request::Thaw { freeze: "F".into() })
}

#[test]
fn the_second_of_two_thaws_overwrites_nothing_that_followed_the_first() {
    let (mut yard, _, thaw) = frozen_box();
    let second = yard.clone().author(Writer::from_random(2), 9, &thaw).unwrap().edit;
    make(&mut yard, 3, &thaw);
    make(&mut yard, 4, &Request::Move { shapes: vec!["A".into()], dx: 1_000, dy: 0 });
    let moved = observe(&yard).values;
    yard.apply(&second);
    yard.solve();
    assert_eq!(observe(&yard).values, moved);
    assert_eq!((judge(&mut yard), observe(&yard).values), (1, moved));
}

#[test]
fn a_thaw_that_takes_away_a_checked_attribute_leaves_the_digest_of_its_snapshot() {
    let (mut yard, mut laptop, thaw) = frozen_box();
    let set = Request::Set { values: vec![("A.gap".into(), loft_layout::Value::Number(5))] };
    let both = Request::Batch(vec![set, Request::Check { check: "k".into(), rule: "A.gap >= 0".into() }]);
    yard.apply(&laptop.author(Writer::from_random(2), 3, &both).unwrap().edit);
    yard.solve();
    make(&mut yard, 4, &thaw);
    assert_eq!(yard.digest(), Layout::load(&yard.snapshot()).unwrap().digest());
}
