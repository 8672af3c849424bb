//! A layout that forgets what it does not show still shows the same, and moves in the same way.

mod support;

use loft_authoring::Authoring;
use loft_layout::{ERRATUM, Edit, Layout, Op, Ref, Request, Ruling, Value, Writer, without_posts};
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

/// A layout of 200 random requests, and its time.
fn inheritance(random: &mut ChaCha8Rng, requests: support::Requests) -> (Layout, u64) {
    let mut layout = Layout::new();
    for _ in 0..200 {
        let request = requests(&layout, random, 0);
        make(&mut layout, &request);
    }
    let until_us = layout.latest_time();
    (layout, until_us)
}

fn make_by_hand(layout: &mut Layout, writer: u64, op: Op) -> Edit {
    let writer = Writer::from_random(writer);
    let edit =
        Edit { writer, seq: layout.last_seq(writer) + 1, time: layout.latest_time() + 1, ops: vec![op] };
    layout.apply(&Edit::decode_new(&edit.encode()).unwrap());
    layout.solve();
    edit
}

fn make_erratum(layout: &mut Layout, writer: u64, until_us: u64) -> Option<Edit> {
    let (before, op) = (values(layout), layout.erratum(until_us)?.op);
    let edit = make_by_hand(layout, writer, op);
    assert_eq!(values(layout), before);
    assert!(layout.erratum(until_us).is_none());
    Some(edit)
}

#[test]
fn an_erratum_changes_no_value_and_no_later_edit_even_beside_a_freeze() {
    let mut errata = 0;
    for (seed, requests) in seeds_with_types(200) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut first, until_us) = inheritance(&mut random, requests);
        let shapes =
            first.shapes().filter(|_| random.random_ratio(1, 4)).map(|it| it.name().into()).collect();
        let sign = loft_layout::Sign { name: "Block".into(), ..Default::default() }.into();
        make(&mut first, &Request::Freeze { sign, shapes });
        let mut sister = first.clone();
        if make_erratum(&mut sister, 2, until_us).is_some() {
            errata += 1;
            make_by_hand(&mut first, 2, Op::Incidental);
        }
        for step in 0..100 {
            let thaw = Request::Thaw { freeze: "Block".into() };
            let request = if step == 20 { thaw } else { requests(&first, &mut random, 0) };
            make(&mut first, &request);
            make(&mut sister, &request);
            assert_eq!(values(&first), values(&sister), "seed {seed}");
        }
    }
    assert!(errata > 0);
}

#[test]
fn errata_and_concurrent_edits_give_one_state_by_edit_patch_or_snapshot() {
    let mut errata = 0;
    for (seed, requests) in seeds_with_types(200) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (start, until_us) = inheritance(&mut random, requests);
        let sites = [2, 3, 4].map(|writer| {
            let (mut site, mut edits) = (start.clone(), Vec::new());
            for step in 0..20 {
                let request = requests(&site, &mut random, 0);
                edits.extend(site.author(Writer::from_random(writer), 0, &request).map(|it| it.edit));
                if step == 10 && writer != 4 {
                    edits.extend(make_erratum(&mut site, writer, until_us).inspect(|_| errata += 1));
                }
            }
            if let Some(id) = site.post(ERRATUM).map(|it| it.id) {
                let post = Ref::new(id, Default::default());
                edits.push(make_by_hand(&mut site, writer, Op::Unpost { post, name: ERRATUM.into() }));
            }
            (site, edits)
        });
        let digests = [(); 8].map(|()| {
            let (mut copy, mut order) = (start.clone(), Vec::from_iter(&sites));
            order.shuffle(&mut random);
            for (site, edits) in order {
                let fed = random.random_range(0..=edits.len());
                edits[..fed].iter().for_each(|edit| _ = copy.apply(edit));
                match random.random_range(0..4) {
                    0 => edits.iter().for_each(|edit| _ = copy.apply(edit)),
                    1 => copy.merge(&site.patch(copy.base())).unwrap(),
                    2 => copy.merge(&site.patch(Default::default())).unwrap(),
                    _ => {
                        let mut loaded = Layout::load(&site.snapshot()).unwrap();
                        loaded.merge(&copy.patch(loaded.base())).unwrap();
                        copy = loaded;
                    }
                }
            }
            copy.solve();
            copy.self_check().unwrap();
            copy.digest()
        });
        assert!(digests.iter().all(|it| *it == digests[0]), "seed {seed}");
    }
    assert!(errata > 0);
}
