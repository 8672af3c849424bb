//! A trailing copy that settles long runs of ops together gives and stores the same bytes as one that does not.

#[path = "../../authoring/tests/pastes/mod.rs"]
mod pastes;

use std::collections::BTreeMap;

use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Request, Ruling, Tuning, Writer};
use loft_settlement::{Retention, Settlement, Trailing};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use self::pastes::{make_clash, rows, tune, work};

/// Each cut's settlement and checkpoint, which names its volumes.
fn settle(seed: u64, edits: &[Edit]) -> Vec<(Settlement, Vec<u8>)> {
    let (random, mut library) = (&mut ChaCha8Rng::seed_from_u64(seed), BTreeMap::new());
    let (mut live, mut trailing, mut cuts) = (Layout::new(), Trailing::new(), Vec::new());
    let retention = Retention { volume_bytes: 4 << 10, ..Retention::ALL };
    for (edit, left) in edits.iter().zip((0..edits.len()).rev()) {
        live.apply(edit);
        trailing.add(edit.clone());
        if left == 0 || random.random_ratio(1, 4) {
            live.solve();
            let ruling = Ruling { verdicts: live.judge(&[]).unwrap(), ..Ruling::default() };
            live.apply_ruling(&ruling);
            trailing.note(&ruling);
            if seed.is_multiple_of(3) {
                trailing.settle_as_at_level_7();
            }
            let grace_us = if left == 0 { 0 } else { random.random_range(0..60) };
            let cut =
                trailing.cut(live.latest_time().saturating_sub(grace_us), Some(retention), &mut library);
            assert_eq!(trailing.layout().self_check(), Ok(()), "seed {seed}");
            cuts.push((cut.unwrap(), trailing.checkpoint()));
        }
    }
    cuts
}

#[test]
fn long_runs_are_settled_as_their_ops_are_one_by_one() {
    for seed in 0..std::env::var("LOFT_SEEDS").map_or(60, |it| it.parse().unwrap()) {
        tune(Tuning::SMALL);
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut edits, _) = work(seed, random, |_, _| {});
        if seed.is_multiple_of(5) {
            make_clash(&mut edits, random);
        }
        // Few of these edits have a long run by the tuning that is shipped.
        let [together, singly] = [Tuning::SMALL, Tuning::SHIPPED].map(|tuning| {
            tune(tuning);
            settle(seed, &edits)
        });
        for (nth, (together, singly)) in together.iter().zip(&singly).enumerate() {
            assert_eq!(together.0, singly.0, "cut {nth} of seed {seed}");
            assert!(together.1 == singly.1, "the checkpoints differ after cut {nth} of seed {seed}");
        }
    }
}

#[test]
fn a_block_that_is_cut_loose_goes_without_a_solve_for_each_link() {
    let (mut author, mut trailing, random) =
        (Layout::new(), Trailing::new(), &mut ChaCha8Rng::seed_from_u64(1));
    let mut effort_of = |requests| {
        let before = trailing.layout().effort();
        trailing.add(author.author(Writer::from_random(1), 1, &Request::Batch(requests)).unwrap().edit);
        trailing.cut(author.latest_time(), Some(Retention::ALL), &mut BTreeMap::new()).unwrap();
        trailing.layout().effort() - before
    };
    let (shapes, paste) = rows(random);
    let efforts =
        [paste, shapes.into_iter().map(|shape| Request::Delete { shape }).collect()].map(&mut effort_of);
    assert!(efforts.iter().all(|&it| it < 10), "{efforts:?}");
}
