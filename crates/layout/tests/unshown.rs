//! A layout that forgets what it does not show still shows the same, and moves in the same way.

mod support;

use loft_authoring::Authoring;
use loft_layout::{Layout, Request, Ruling, Value, Writer, without_posts};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use support::{random_request, seeds_with_types};

fn values(layout: &Layout) -> Vec<(String, Value)> {
    layout.shapes().flat_map(|shape| shape.values()).map(|(name, value)| (name.into(), value)).collect()
}

fn make(layout: &mut Layout, request: &Request) {
    _ = layout.author(Writer::from_random(1), 0, request);
    let verdicts = layout.judge_after(&[]);
    layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
    layout.solve();
}

#[test]
fn forgetting_changes_no_value_and_no_later_edit() {
    for (seed, random_request) in seeds_with_types(200) {
        let (mut random, mut first) = (ChaCha8Rng::seed_from_u64(seed), Layout::new());
        for _ in 0..200 {
            let request = random_request(&first, &mut random, 0);
            make(&mut first, &request);
        }
        let mut sister = first.clone();
        sister.forget_unshown();
        let mut sister = Layout::load(&sister.snapshot()).unwrap();
        for _ in 0..100 {
            assert_eq!(values(&first), values(&sister));
            let request = random_request(&first, &mut random, 0);
            make(&mut first, &request);
            make(&mut sister, &request);
        }
    }
}

#[test]
fn a_snapshot_without_posts_has_all_else() {
    let (mut random, mut layout) = (ChaCha8Rng::seed_from_u64(1), Layout::new());
    for step in 0..100 {
        let mut bare = layout.clone();
        bare.clear_posts();
        assert_eq!(
            Layout::load(&without_posts(&layout.snapshot()).unwrap()).unwrap().digest(),
            bare.digest()
        );
        let request = random_request(&layout, &mut random, 0);
        make(&mut layout, &request);
        make(&mut layout, &Request::Post { name: format!("p{step}"), body: "text".repeat(step).into() });
    }
}
