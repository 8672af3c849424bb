//! The same runs, where many edits replace constraints.

use loft_layout::model::{observe, replay};
use loft_layout::{Layout, Rejection, Request, Subject, Value, attribute_name};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::support::{random_request, seeds};
use crate::{Mix, converge};

pub fn request(layout: &Layout, random: &mut ChaCha8Rng) -> Request {
    if random.random_ratio(2, 3) {
        return crate::freezes::request(layout, random);
    }
    let (count, mut requests) = (random.random_range(1..3), Vec::new());
    for old in layout.constraints().choose_multiple(random, count) {
        let eq =
            if let Request::Define { eq, .. } = random_request(layout, random, 0) { eq } else { old.eq() };
        requests.insert(0, Request::Remove { constraint: old.name().into() });
        let constraint = given(&old.name());
        requests.push(Request::Define { constraint, eq, adjust: None, computes: None });
    }
    Request::Batch(requests)
}

/// Checks that are restated with a move, that give way to a constraint, or that read an added attribute.
pub fn request_with_checks(layout: &Layout, random: &mut ChaCha8Rng) -> Request {
    let old = layout.checks().choose(random).filter(|_| random.random_ratio(2, 3));
    let shape = old.and_then(|it| it.shapes().next()).or_else(|| layout.shapes().choose(random));
    let Some(shape) = shape.filter(|_| random.random_ratio(1, 3)) else { return request(layout, random) };
    let attribute = attribute_name(&shape.name(), ["x", "y", "gap"].choose(random).unwrap());
    let mut requests = Vec::from_iter(old.map(|it| Request::Uncheck { check: it.name().into() }));
    let name = old.map_or_else(|| format!("k{}", random.random_range(0..20)), |it| given(&it.name()));
    if random.random_ratio(1, 4) {
        requests.push(Request::Define {
            constraint: name,
            eq: attribute + " := 5",
            adjust: None,
            computes: None,
        });
    } else {
        requests.push(Request::Set {
            values: vec![(attribute.clone(), Value::Number(random.random_range(0..9_000)))],
        });
        requests.push(Request::Check { check: name, rule: attribute + " >= 4" });
    }
    Request::Batch(requests)
}

/// Many remove a tie of a frozen shape, and all end the pins that this leaves loose.
pub fn request_that_loosens(layout: &Layout, random: &mut ChaCha8Rng) -> Request {
    let tie = layout.constraints().filter(|it| it.shapes().any(|it| it.is_frozen())).choose(random);
    match (tie, random.random_range(0..12)) {
        (Some(tie), 0) => {
            Request::Remove { constraint: tie.name().into() }.with_loosening(layout).into_owned()
        }
        (_, 1..6) if layout.freezes().any(|it| !it.loose_pins().is_empty()) => Request::Loosen,
        _ => request(layout, random).with_loosening(layout).into_owned(),
    }
}

fn given(name: &str) -> String {
    name.chars().take_while(|&it| it != '~').collect()
}

#[test]
fn replacements_of_level_6_give_the_same_bytes_in_every_order_and_settle_to_the_serial_result() {
    for seed in seeds(300) {
        let (run, _) = converge(seed, Mix::UnlinkedReplacements);
        let (edits, rulings) = run.edits_and_rulings();
        assert_eq!(observe(&run.copies[0].layout), replay(&edits, &rulings), "seed {seed}");
    }
}

#[test]
fn void_removals_give_the_same_bytes_in_every_order_and_settle_to_the_serial_result() {
    // In the last, a mending brings back a tie that alone names an attribute.
    let rejections = seeds(300).chain([586]).flat_map(|seed| rejections_in(seed, Mix::Replacements));
    let void: usize = rejections.map(|it| it.void.len()).sum();
    println!("{void} removals were void");
    assert!(void > 0);
}

#[test]
fn so_do_rejected_checks() {
    let rejections = seeds(300).flat_map(|seed| rejections_in(seed, Mix::Checks));
    let void: usize = rejections.filter(|it| it.subject == Subject::Check).map(|it| it.void.len()).sum();
    println!("{void} removals of checks were void");
    assert!(void > 0);
}

#[test]
fn so_do_loosenings_and_no_freeze_is_the_worse_for_them() {
    let rejections = seeds(300).flat_map(|seed| rejections_in(seed, Mix::Loosenings));
    let rejected = rejections.filter(|it| it.subject == Subject::Loosening).count();
    println!("{rejected} loosenings were rejected");
    assert!(rejected > 0);
}

fn rejections_in(seed: u64, mix: Mix) -> Vec<Rejection> {
    let (run, _) = converge(seed, mix);
    let ((edits, rulings), layout) = (run.edits_and_rulings(), &run.copies[0].layout);
    assert_eq!(observe(layout), replay(&edits, &rulings), "seed {seed}");
    assert!(layout.constraints().all(|it| it.computes().is_some()), "seed {seed}");
    crate::lost::check_record(&run);
    rulings.into_iter().flat_map(|it| it.verdicts.rejected).collect()
}
