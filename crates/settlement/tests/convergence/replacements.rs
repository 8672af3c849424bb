//! The same runs, where many edits replace constraints.

use loft_layout::model::{observe, replay};
use loft_layout::{Layout, Request};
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
        let constraint = old.name().chars().take_while(|&it| it != '~').collect();
        requests.push(Request::Define { constraint, eq, adjust: None, computes: None });
    }
    Request::Batch(requests)
}

#[test]
fn void_removals_give_the_same_bytes_in_every_order_and_settle_to_the_serial_result() {
    let mut void = 0;
    // In the last, a mending brings back a tie that alone names an attribute.
    for seed in seeds(300).chain([586]) {
        let (run, _) = converge(seed, Mix::Replacements);
        let ((edits, rulings), layout) = (run.edits_and_rulings(), &run.copies[0].layout);
        assert_eq!(observe(layout), replay(&edits, &rulings), "seed {seed}");
        assert!(layout.constraints().all(|it| it.computes().is_some()), "seed {seed}");
        void += rulings.iter().flat_map(|it| &it.verdicts.rejected).map(|it| it.void.len()).sum::<usize>();
        crate::lost::check_record(&run);
    }
    println!("{void} removals were void");
    assert!(void > 0);
}
