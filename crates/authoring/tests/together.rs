//! Large edits, whose ops are applied together, give what their ops do one by one, and what the reference solver does.

mod pastes;

use loft_authoring::Authoring;
use loft_layout::raw::Context;
use loft_layout::{Edit, Layout, Request, Ruling, Tuning, Writer};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use self::pastes::{checked_digest, make_clash, rows, tune, work};

fn apply_op_by_op(layout: &mut Layout, edit: &Edit) {
    let mut context = Context::new(edit.priority());
    edit.parts().for_each(|(priority, op)| layout.raw_mut().apply_op(&mut context, priority, op));
    layout.raw_mut().release_templates(context);
    layout.raw_mut().count_edit(edit);
}

/// Returns the digest that both ways end with.
fn compare(seed: u64, random: &mut ChaCha8Rng, edits: &[Edit], is_judged: bool) -> [u8; 32] {
    let [mut together, mut singly] = [Layout::new(), Layout::new()];
    for (edit, left) in edits.iter().zip((0..edits.len()).rev()) {
        together.apply(edit);
        apply_op_by_op(&mut singly, edit);
        if left == 0 || random.random_ratio(1, 3) {
            singly.solve();
            assert_eq!(checked_digest(&mut together, seed), singly.digest(), "seed {seed}");
            assert_eq!(
                (together.size(), together.judge(&[])),
                (singly.size(), singly.judge(&[])),
                "seed {seed}"
            );
            if is_judged {
                let ruling = Ruling { verdicts: singly.judge(&[]).unwrap(), ..Ruling::default() };
                assert_eq!(together.apply_ruling(&ruling), singly.apply_ruling(&ruling), "seed {seed}");
            }
        }
    }
    checked_digest(&mut together, seed)
}

#[test]
fn large_edits_give_what_their_ops_do_one_by_one() {
    let (seeds, mut large) = (std::env::var("LOFT_SEEDS").map_or(60, |it| it.parse().unwrap()), 0);
    for seed in 0..seeds {
        Tuning::draw(seed);
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut edits, digest) = work(seed, random, |_, _| {});
        large += edits.iter().filter(|edit| edit.ops.len() > 20).count() as u64;
        assert_eq!(compare(seed, random, &edits, false), digest, "seed {seed}");

        make_clash(&mut edits, random);
        compare(seed, random, &edits, true);
    }
    assert!(large > 10 * seeds, "only {large} edits were large");
}

/// The same batch, with one more definition that may clash with its others or have the id of one.
fn spoilt(mut items: Vec<Request>, random: &mut ChaCha8Rng) -> Vec<Request> {
    let mut definitions = items.iter().enumerate().filter(|it| matches!(it.1, Request::Define { .. }));
    if let Some((at, mut again)) = definitions.by_ref().choose(random).map(|(at, it)| (at, it.clone())) {
        if let (Request::Define { constraint, .. }, true) = (&mut again, random.random()) {
            constraint.push('b');
        }
        items.insert(random.random_range(at..=items.len()), again);
    }
    items
}

#[test]
fn an_author_who_enforces_definitions_together_or_in_place_makes_the_same_edit_or_refusal() {
    let (seeds, mut outcomes) = (std::env::var("LOFT_SEEDS").map_or(30, |it| it.parse().unwrap()), [0; 2]);
    let mut redefinitions = 0;
    for seed in 0..seeds {
        Tuning::draw(seed);
        let [random, other] = &mut [seed, !seed].map(ChaCha8Rng::seed_from_u64);
        work(seed, random, |layout, request| {
            let Request::Batch(items) = request else { return };
            let items = if other.random_ratio(1, 3) { spoilt(items.clone(), other) } else { items.clone() };
            // With the tuning that is shipped, a batch of one is no run.
            let apart = |it: &Request| match it {
                Request::Define { .. } => Request::Batch(vec![it.clone()]),
                _ => it.clone(),
            };
            let (relinks, mut efforts) = (matches!(items.first(), Some(Request::Remove { .. })), Vec::new());
            let ways = [(Tuning::SHIPPED, items.iter().map(apart).collect()), (Tuning::current(), items)];
            let [singly, together] = ways.map(|(tuning, items)| {
                tune(tuning);
                let mut layout = layout.clone();
                let made = layout.author(Writer::from_random(3), 0, &Request::Batch(items));
                efforts.push(layout.effort());
                (made.map(|it| (it.edit, it.moved)), checked_digest(&mut layout, seed), layout.size())
            });
            assert_eq!(together, singly, "seed {seed}");
            redefinitions += u64::from(relinks && efforts[1] < efforts[0]);
            outcomes[usize::from(singly.0.is_ok())] += 1;
        });
    }
    assert!(outcomes.iter().all(|&it| it > seeds), "only {outcomes:?} were refused and made");
    assert!(redefinitions > seeds, "only {redefinitions} edits gave gaps in place");
}

#[test]
fn pasting_moving_again_and_deleting_many_rows_leave_a_receivers_solve_nothing_to_do() {
    let (mut author, mut receiver, random) =
        (Layout::new(), Layout::new(), &mut ChaCha8Rng::seed_from_u64(1));
    let mut effort_of = |request: Request| {
        let before = receiver.effort();
        receiver.apply(&author.author(Writer::from_random(1), 1, &request).unwrap().edit);
        assert_eq!(checked_digest(&mut receiver, 1), author.digest());
        receiver.effort() - before
    };
    let (shapes, paste) = rows(random);
    assert_eq!(effort_of(Request::Batch(paste)), 1);
    let shift = Request::Move { shapes: shapes.clone(), dx: 5, dy: 0 };
    assert_eq!([shift.clone(), shift].map(&mut effort_of), [251, 1]);
    assert_eq!(
        effort_of(Request::Batch(shapes.into_iter().map(|shape| Request::Delete { shape }).collect())),
        1
    );
}
