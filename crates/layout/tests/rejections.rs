//! What a rejection names, how large it is, and how long it is kept.

use loft_authoring::{Authoring, obstacles};
use loft_layout::{
    Edit, Layout, MAX_NAMED, Reason, Rejection, Request, Ruling, VerdictState, Verdicts, Writer,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

fn define(name: &str, eq: &str) -> Request {
    Request::Define { constraint: name.into(), eq: eq.into(), adjust: None, computes: None }
}

fn link(name: &str, to: usize, from: usize) -> Request {
    define(name, &format!("S{to}.x = S{from}.right + 1"))
}

fn edit(layout: &mut Layout, writer: u64, time_us: u64, request: &Request) -> Edit {
    layout.author(Writer::from_random(writer), time_us, request).unwrap().edit
}

fn judge(layout: &mut Layout) -> Vec<Rejection> {
    let verdicts = layout.judge_after(&[]);
    layout.apply_ruling(&Ruling { verdicts: verdicts.clone(), ..Ruling::default() });
    verdicts.rejected
}

/// Boxes from S0 to S`last`, each linked to the one before, but for S`gap`.
fn chain(last: usize, gap: usize) -> Layout {
    let create = |at| Request::Create { shape: format!("S{at}"), kind: "box".into(), values: vec![] };
    let links = (1..=last).filter(|&at| at != gap).map(|at| link(&format!("c{at}"), at, at - 1));
    let mut layout = Layout::new();
    edit(&mut layout, 1, 1, &Request::Batch((0..=last).map(create).chain(links).collect()));
    judge(&mut layout);
    layout
}

/// A chain whose gap a colleague has closed, and a laptop's definition that joins its ends.
fn with_a_late_loop(last: usize) -> (Layout, Rejection) {
    let mut layout = chain(last, 1);
    let late = edit(&mut layout.clone(), 2, 10, &link("loop", 0, last));
    edit(&mut layout, 3, 20, &link("bridge", 1, 0));
    judge(&mut layout);
    layout.apply(&late);
    let rejection = judge(&mut layout).remove(0);
    (layout, rejection)
}

#[test]
fn a_cycle_blames_no_bystander() {
    let mut layout = chain(2, 1);
    edit(&mut layout, 1, 2, &define("width", "S1.w := S0.x / 3"));
    let refusal = layout.author(Writer::from_random(1), 3, &define("loop", "S0.x := S1.right + 1"));
    assert_eq!(refusal.unwrap_err().with, ["width"]);
}

#[test]
fn a_verdict_and_a_refusal_name_the_newest_and_count_the_rest() {
    for links in [MAX_NAMED - 1, MAX_NAMED, MAX_NAMED + 1, 500] {
        let (mut layout, rejection) = with_a_late_loop(links);
        let named = links.min(MAX_NAMED);
        assert_eq!((rejection.with.len(), rejection.more), (named, links - named));
        assert_eq!(rejection.with.last().unwrap(), "bridge");
        assert!(rejection.message().ends_with(&format!(" and {} more", links - 8)));
        let reloaded = Layout::load(&layout.snapshot()).unwrap();
        assert_eq!(reloaded.verdict_state(rejection.id), VerdictState::Rejected(rejection.clone()));

        let refusal = layout.author(Writer::from_random(4), 30, &link("loop", 0, links)).unwrap_err();
        assert_eq!((refusal.with, refusal.more), (rejection.with, rejection.more));
        assert_eq!(obstacles(&layout, &link("loop", 0, links)).unwrap().len(), links);
    }
}

#[test]
fn a_long_conflict_is_bounded_and_traced_too() {
    let mut layout = chain(100, 0);
    edit(&mut layout, 1, 2, &define("lock", "S0.x := 0"));
    let second = define("second", "S100.x := 5");
    let refusal = layout.author(Writer::from_random(1), 3, &second).unwrap_err();
    assert_eq!((refusal.reason, refusal.with.len(), refusal.more), (Reason::Conflict, MAX_NAMED, 37));
    assert_eq!(obstacles(&layout, &second).unwrap().len(), 101);
    assert!(obstacles(&layout, &define("fits", "S100.y := 5")).is_none());
}

#[test]
fn a_rejection_that_was_stored_with_every_name_is_cut_down() {
    let (_, rejection) = with_a_late_loop(100);
    let names: Vec<_> = (2..=100).map(|at| format!("c{at}")).chain(["bridge".into()]).collect();
    let stored = postcard::to_stdvec(&(rejection.id, "loop", Reason::Cycle, names)).unwrap();
    assert_eq!(postcard::from_bytes::<Rejection>(&stored).unwrap(), rejection);
}

#[test]
fn definitions_that_wait_on_long_loops_take_effect_when_any_link_goes() {
    for seed in 0..60 {
        let (mut random, mut layout) = (ChaCha8Rng::seed_from_u64(seed), chain(300, 150));
        let start = layout.clone();
        edit(&mut layout, 2, 10, &link("bridge", 150, 149));
        for writer in 10..30 {
            let (to, from) = (random.random_range(0..140), random.random_range(160..300));
            let (to, from) = if random.random_ratio(1, 4) { (from, to) } else { (to, from) };
            let forms = ["SA.x = SB.right", "SA.w := SB.x", "SA.x := SB.x", "SA.y := SB.x", "SA.w = SB.w"];
            let eq = forms
                .choose(&mut random)
                .unwrap()
                .replace('A', &to.to_string())
                .replace('B', &from.to_string());
            let time_us = random.random_range(8..40);
            layout.apply(&edit(&mut start.clone(), writer, time_us, &define(&format!("w{writer}"), &eq)));
            layout.solve();
            layout.self_check().unwrap();
        }
        for at in rand::seq::index::sample(&mut random, 140, 8) {
            let constraint = format!("c{}", at + 1 + at % 2 * 155);
            edit(&mut layout, 2, 30, &Request::Remove { constraint });
            layout.self_check().unwrap();
            assert_eq!(Layout::load(&layout.snapshot()).unwrap().digest(), layout.digest(), "seed {seed}");
        }
    }
}

#[test]
fn a_rejection_that_nobody_hears_is_forgotten_and_its_author_is_told_that_it_is_gone() {
    let (mut layout, rejection) = with_a_late_loop(100);
    let newer = edit(&mut layout, 3, 30, &define("newer", "S1.y := 1")).definitions().next().unwrap();
    judge(&mut layout);
    edit(&mut layout, 3, 40, &Request::Remove { constraint: "newer".into() });
    let behind = layout.clone();
    assert_eq!(layout.stale_rejections(rejection.id.time()), None);
    layout.apply_ruling(&Ruling { forgets_before_us: layout.stale_rejections(99), ..Ruling::default() });
    assert_eq!(layout.stale_rejections(u64::MAX), None);

    let mut patched = behind.clone();
    patched.merge(&layout.patch(behind.base())).unwrap();
    for copy in [Layout::load(&layout.snapshot()).unwrap(), patched] {
        assert_eq!(
            [rejection.id, newer].map(|id| copy.verdict_state(id)),
            [VerdictState::Gone, VerdictState::Accepted]
        );
    }
    assert_eq!(layout.verdict_state(layout.constraint("c2").unwrap().id()), VerdictState::Accepted);
}

#[test]
fn a_definition_that_has_not_arrived_is_not_accepted() {
    let (layout, _) = with_a_late_loop(100);
    let unsent = edit(&mut layout.clone(), 3, 30, &define("new", "S1.y := 1")).definitions().next().unwrap();
    assert_eq!(layout.verdict_state(unsent), VerdictState::Unknown);
}

fn boxes(count: usize) -> Layout {
    let create = |at| Request::Create { shape: format!("S{at}"), kind: "box".into(), values: vec![] };
    let mut layout = Layout::new();
    edit(&mut layout, 1, 1, &Request::Batch((0..count).map(create).collect()));
    layout
}

#[test]
fn long_loops_of_pending_and_accepted_links_name_the_last_in_order() {
    const BOXES: usize = 500;
    let start = boxes(BOXES);
    for seed in 0..8 {
        let (mut random, mut layout) = (ChaCha8Rng::seed_from_u64(seed), start.clone());
        let mut links: Vec<_> = (1..BOXES).map(|at| (at, at - 1)).collect();
        links.shuffle(&mut random);
        links.extend((0..40).map(|at| (random.random_range(BOXES / 2..BOXES), at)));
        for (step, &(to, from)) in links.iter().enumerate() {
            // The loops tend to be older than the links that they displace.
            let time_us = random.random_range(10..if to == from + 1 { 1_000_000 } else { 900_000 });
            let request = link(&format!("c{step}"), to, from);
            layout.apply(&edit(&mut start.clone(), 2 + step as u64, time_us, &request));
            if step == 10 * seed as usize {
                judge(&mut layout);
            } else if random.random_ratio(1, 100) {
                layout.solve();
            }
        }
        let rejected = layout.judge_after(&[]).rejected;
        layout.solve();
        layout.self_check().unwrap();
        assert_eq!(rejected.len(), 40);
        assert_name_the_last(&layout, &links, &rejected, seed);
    }
}

fn assert_name_the_last(layout: &Layout, links: &[(usize, usize)], rejected: &[Rejection], seed: u64) {
    let id = |name: &String| layout.constraint(name).unwrap().id();
    for rejection in rejected {
        let (to, from) = links[rejection.constraint[1..].parse::<usize>().unwrap()];
        let all = obstacles(layout, &link("again", to, from)).unwrap();
        let mut all: Vec<String> = all.iter().map(|it| it.name().into_owned()).collect();
        all.sort_by_key(|name| (layout.verdict_state(id(name)) == VerdictState::Pending, id(name)));
        let mut last = all.split_off(all.len().saturating_sub(MAX_NAMED));
        last.sort_by_key(id);
        assert_eq!((&rejection.with, rejection.more), (&last, all.len()), "seed {seed}");
    }
}

#[test]
fn so_do_those_through_many_newer_accepted_links_while_verdicts_are_in_flight() {
    const BOXES: usize = 400;
    let start = boxes(BOXES);
    for seed in 0..8 {
        let (mut random, mut layout) = (ChaCha8Rng::seed_from_u64(seed), start.clone());
        let mut links: Vec<_> = (1..BOXES).map(|at| (at, at - 1)).collect();
        links.shuffle(&mut random);
        links.extend((0..60).map(|at| (random.random_range(BOXES / 2..BOXES), at)));
        let mut in_flight = Verdicts::default();
        for (step, &(to, from)) in links.iter().enumerate() {
            let time_us = random.random_range(10..1_000_000) + if step < BOXES / 2 { 1_000_000 } else { 0 };
            let request = link(&format!("c{step}"), to, from);
            layout.apply(&edit(&mut start.clone(), 2 + step as u64, time_us, &request));
            if step == BOXES / 2 {
                judge(&mut layout);
            } else if step == BOXES - 20 * (1 + seed as usize) {
                in_flight = layout.judge_after(&[]);
            } else if step >= BOXES && step.is_multiple_of(5) {
                layout.judge_after(&[&in_flight]);
                layout.solve();
                layout.self_check().unwrap();
                assert_name_the_last(&layout, &links, &layout.judge(&[]).unwrap().rejected, seed);
            }
        }
        layout.apply_ruling(&Ruling { verdicts: in_flight, ..Ruling::default() });
        layout.solve();
        layout.self_check().unwrap();
        assert_name_the_last(&layout, &links, &layout.judge(&[]).unwrap().rejected, seed);
    }
}

#[test]
fn links_that_are_displaced_ruled_on_and_removed_leave_what_a_fresh_load_would_choose() {
    const BOXES: usize = 120;
    let start = boxes(BOXES);
    for seed in 0..30 {
        let (mut random, mut layout, mut arbiter) =
            (ChaCha8Rng::seed_from_u64(seed), start.clone(), start.clone());
        let mut unruled = Vec::new();
        for step in 0..400 {
            let to = random.random_range(4..BOXES);
            let from = if random.random_ratio(1, 10) { 0 } else { to - random.random_range(1..3) };
            let eq = match random.random_range(0..if seed % 2 == 0 { 1 } else { 40 }) {
                1 => format!("S{to}.x := 5"),
                2 => format!("S{to}.x := S{from}.x + 1"),
                3 => format!("S{to}.x = (S{from}.x + S1.x) / 2"),
                _ => format!("S{to}.x = S{from}.x + 1"),
            };
            let time_us = random.random_range(10..1_000_000);
            let made = edit(&mut start.clone(), 2 + step, time_us, &define(&format!("c{step}"), &eq));
            layout.apply(&made);
            unruled.push(made);
            if random.random_ratio(1, 3) {
                arbiter.apply(&unruled.swap_remove(random.random_range(0..unruled.len())));
                let ruling = Ruling { verdicts: arbiter.judge_after(&[]), ..Ruling::default() };
                [&mut arbiter, &mut layout].into_iter().for_each(|it| _ = it.apply_ruling(&ruling));
            }
            let accepted = arbiter.constraints().choose(&mut random).map(|it| it.name().into_owned());
            if let Some(constraint) = accepted.filter(|_| random.random_ratio(1, 10)) {
                layout.apply(&edit(&mut arbiter, 1, 2_000_000, &Request::Remove { constraint }));
            }
            if step % 10 == 9 {
                layout.solve();
                layout.self_check().unwrap_or_else(|problem| panic!("seed {seed}, step {step}: {problem}"));
                let fresh = Layout::load(&layout.snapshot()).unwrap();
                assert_eq!(layout.digest(), fresh.digest(), "seed {seed}, step {step}");
                assert!(seed % 2 == 1 || layout.judge(&[]) == fresh.judge(&[]), "seed {seed}, step {step}");
            }
        }
    }
}
