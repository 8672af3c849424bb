//! Random relations, met by every other gesture. Each holds as it was typed, or is a listed problem.

use std::collections::{BTreeMap, BTreeSet};

use loft_authoring::{Authoring, enforcer_of};
use loft_layout::{Layout, Request, Value, Writer, linear_terms};
use loft_piping::{CheckPiping, LayoutPiping, ProblemKind};
use loft_settlement::lost::{Entry, Work};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::desk::{Desk, seeds};
use crate::history::assert_same;
use crate::yard::Yard;

pub const PLACES: [(i64, i64); 6] = [(0, 0), (300, 90), (700, 200), (1000, 330), (1600, 400), (2100, 520)];

fn names(desk: &Desk) -> Vec<String> {
    desk.host.layout.shapes().map(|it| it.name().into()).collect()
}

fn some(desk: &Desk, random: &mut ChaCha8Rng, count: usize) -> Vec<String> {
    let mut names = names(desk);
    names.shuffle(random);
    names.into_iter().take(count).collect()
}

fn random_relation(desk: &Desk, random: &mut ChaCha8Rng) -> Option<String> {
    let [a, b, c, d] = &some(desk, random, 4)[..] else { return None };
    let (gap, [low, high, middle]) = (
        random.random_range(1..400),
        if random.random_bool(0.8) { ["x", "right", "cx"] } else { ["y", "bottom", "cy"] },
    );
    Some(match random.random_range(0..6) {
        0 => format!("{a}.{low} = {b}.{high} + {gap}"),
        1 => format!("{a}.{middle} - {b}.{middle} = {b}.{middle} - {c}.{middle}"),
        2 | 3 => format!("{a}.{low} - {b}.{high} = {c}.{low} - {d}.{high}"),
        4 => format!("{a}.{low} >= {b}.{high} + {gap}"),
        _ => format!("{a}.{high} <= {b}.{low} - {gap}"),
    })
}

/// How far a linear relation is out, in millimetres, by floats and apart from any check.
pub fn miss(layout: &Layout, relation: &str) -> f64 {
    let float = |(over, under): (i128, i128)| over as f64 / under as f64;
    let (terms, constant) = linear_terms(relation).unwrap();
    let terms =
        terms.iter().map(|((shape, field), weight)| match layout.shape(shape).unwrap().value(field) {
            Some(Value::Number(number)) => number as f64 / 1000.0 * float(weight.lowest_terms()),
            other => panic!("{shape}.{field} is {other:?}"),
        });
    let excess = terms.sum::<f64>() + float(constant.lowest_terms());
    match (relation.contains(">="), relation.contains("<=")) {
        (true, _) => (-excess).max(0.0),
        (_, true) => excess.max(0.0),
        _ => excess.abs(),
    }
}

/// Each relation that has a check, with whether it is enforced and whether it is listed. One that is not listed must hold.
pub fn relations(layout: &Layout, seed: u64) -> BTreeMap<String, [bool; 2]> {
    let kept = layout.checks().filter_map(|check| Some((check, check.kept()?.typed.to_string())));
    let judge = |(check, typed): (loft_layout::CheckView, String)| {
        let (is_listed, miss) = (check.problem().is_some(), miss(layout, &typed));
        assert!(if is_listed { miss > 0.0004 } else { miss < 0.05 }, "seed {seed}: {typed} is out by {miss}");
        (typed, [enforcer_of(&check).is_some(), is_listed])
    };
    kept.map(judge).collect()
}

fn picture(layout: &Layout) -> BTreeSet<String> {
    let values = layout.shapes().map(|it| format!("{} {:?}", it.name(), it.values()));
    values.chain(layout.constraints().map(|it| it.eq())).chain(layout.checks().map(|it| it.rule())).collect()
}

fn assert_survives_a_file(layout: &Layout, seed: u64) {
    let (mut file, mut copy) = (Vec::new(), Layout::new());
    loft_formats::write_layout(layout, &mut file).unwrap();
    let edits = loft_formats::read_layout(&file[..]).unwrap().edits;
    copy.author(Writer::from_random(9), 0, &Request::Batch(edits)).unwrap();
    assert_eq!(
        (picture(&copy), relations(&copy, seed)),
        (picture(layout), relations(layout, seed)),
        "seed {seed}"
    );
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Deed {
    Relate,
    Move,
    Paste,
    Turn,
    Remove,
    Delete,
    Undo,
    Freeze,
}

/// Returns the relation that it has typed, if that was taken.
pub fn act(desk: &mut Desk, deed: Deed, random: &mut ChaCha8Rng) -> Option<String> {
    let count = if random.random_bool(0.5) { 1 } else { random.random_range(2..9) };
    let chosen = some(desk, random, if matches!(deed, Deed::Delete | Deed::Freeze) { 1 } else { count });
    desk.select(&Vec::from_iter(chosen.iter().map(String::as_str)));
    let delta = [(); 2].map(|()| f64::from(random.random_range(-60..60)) * 10.0);
    match deed {
        Deed::Relate => return random_relation(desk, random).filter(|it| desk.define(it)),
        Deed::Move if random.random_bool(0.2) => _ = desk.set(chosen.first()?, "w", "140"),
        Deed::Move => desk.drag_handle(chosen.first().map(|_| json!(null))?, delta, false),
        Deed::Paste if names(desk).len() < 12 => _ = desk.run("duplicate"),
        Deed::Paste => {}
        Deed::Turn => {
            _ = desk.call(
                "turn",
                json!({"turn": (["clockwise", "anticlockwise", "mirror-across"].choose(random))}),
            )
        }
        Deed::Remove => {
            let rows = desk.run("panel")["shape"]["constraints"].take();
            let row = rows.as_array()?.choose(random)?;
            match &row["check"] {
                serde_json::Value::Null => desk.call("remove", json!({"constraint": row["name"]})),
                check => desk.call("removeCheck", json!({"check": check})),
            };
        }
        Deed::Delete if names(desk).len() > 4 => _ = desk.run("delete"),
        Deed::Delete => {}
        Deed::Undo => _ = desk.run(if random.random_bool(0.7) { "undo" } else { "redo" }),
        Deed::Freeze => {
            _ = desk.call("freeze", json!({"name": format!("f{}", random.random::<u16>()), "note": ""}))
        }
    }
    None
}

#[test]
fn alone_every_gesture_keeps_the_relations_and_is_undone_exactly() {
    use Deed::*;
    let (mut made, mut turned, mut pasted) = (0, 0, 0);
    for seed in seeds(120) {
        let (random, mut desk) = (&mut ChaCha8Rng::seed_from_u64(seed), Desk::boxes(&PLACES, &[]));
        let mut has_lost_a_tie = false;
        for _ in 0..30 {
            let deed = *[Relate, Relate, Relate, Move, Move, Move, Paste, Turn, Turn, Remove, Delete]
                .choose(random)
                .unwrap();
            let (before, steps) = (desk.host.layout.clone(), desk.editor.steps_to_undo());
            let typed = act(&mut desk, deed, random);
            let (after, context) = (desk.host.layout.clone(), format!("seed {seed}, {deed:?} {typed:?}"));
            let [then, now] = [&before, &after].map(|it| relations(it, seed));
            assert!(typed.iter().all(|it| it.contains(['<', '>']) || miss(&after, it) < 0.05), "{context}");
            has_lost_a_tie |=
                matches!(deed, Remove | Delete | Paste | Turn) && picture(&before) != picture(&after);
            // Only bounds can contradict each other.
            let broken = Vec::from_iter(
                now.iter().filter(|(typed, [_, is_listed])| *is_listed && !typed.contains(['<', '>'])),
            );
            assert!(has_lost_a_tie || broken.is_empty(), "{context}: {broken:?}");
            let enforced = |all: &BTreeMap<_, [bool; 2]>| all.values().filter(|it| it[0]).count();
            match deed {
                Move => assert!(then.keys().eq(now.keys()) && enforced(&then) == enforced(&now), "{context}"),
                Turn => assert!(
                    after.check_count() == before.check_count() && enforced(&now) >= enforced(&then),
                    "{context}"
                ),
                Remove | Delete => {
                    let moved = after
                        .shapes()
                        .find(|it| it.value("x") != before.shape(&it.name()).unwrap().value("x"));
                    assert!(moved.is_none() || then.values().any(|it| it[1]), "{context}");
                }
                _ => {}
            }
            made += usize::from(deed == Relate && now.len() > then.len());
            pasted += usize::from(deed == Paste && enforced(&now) > enforced(&then));
            turned += usize::from(deed == Turn && !then.keys().eq(now.keys()));
            if desk.editor.steps_to_undo() > steps {
                for (way, expected) in [("undo", &before), ("redo", &after)] {
                    let remark = desk.run(way);
                    let [now, then] = [&desk.host.layout, expected].map(|it| Vec::from_iter(picture(it)));
                    assert_same(&now, &then, &format!("{context}, {way}: {remark}"));
                }
            }
            desk.judge();
            // A bound that needed no limit while it was tied gets one from a server.
            let is_for_a_bound = |it: &Request| matches!(it, Request::Repair { subject } if desk.host.layout.check_with(*subject).is_some());
            assert!(loft_authoring::repairs_for(&desk.host.layout).iter().all(is_for_a_bound), "{context}");
        }
        assert_survives_a_file(&desk.host.layout, seed);
    }
    eprintln!("{made} made, {turned} turned, {pasted} pasted");
    assert!(made > 100 && turned > 10 && pasted > 10);
}

#[test]
fn together_each_relation_holds_or_is_listed_on_every_copy_and_after_settlement() {
    together(|_, _| {});
}

/// Until a server has cleared up, a file has the constraint of a relation that has gone, and an import keeps that for good.
#[test]
#[should_panic(expected = "seed")]
fn a_file_from_before_a_servers_repair_gives_the_same_relations() {
    together(assert_survives_a_file);
}

fn together(check_before_repairs: fn(&Layout, u64)) {
    use Deed::*;
    let (mut held, mut listed, mut renewed, mut stayed, mut gone) = (0, 0, 0, 0, 0);
    for seed in seeds(120) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut yard =
            Yard::opening(Desk::boxes(&PLACES, &["B.x = A.right + 200", "D.x = C.x + 300"]).host.layout);
        yard.desks.iter_mut().for_each(|it| it.host.states_in_full = true);
        // In half the runs only the first two ties are taken away, so every relation that gets a check must keep it, or be
        // told as rejected.
        let (is_wild, mut typed) = (seed % 2 == 0, Vec::new());
        let deeds =
            [Relate, Relate, Relate, Move, Move, Move, Paste, Turn, Remove, Delete, Undo, Undo, Freeze];
        for _ in 0..40 {
            let (who, deed) =
                (random.random_range(0..3), *deeds[..if is_wild { 13 } else { 7 }].choose(random).unwrap());
            let desk = yard.at(who);
            typed.extend(
                act(desk, deed, random).filter(|it| relations(&desk.host.layout, seed).contains_key(it)),
            );
            if random.random_bool(0.05) {
                desk.call("remove", json!({"constraint": (["c1", "c2"].choose(random))}));
            }
            if random.random_bool(0.4) {
                yard.send(&[who]);
                yard.hear(who);
            }
            relations(&yard.desks[who].host.layout, seed);
        }
        yard.settled([]);
        let settled = relations(&yard.live, seed);
        assert!(yard.desks.iter().all(|it| relations(&it.host.layout, seed) == settled));
        for relation in typed.iter().filter(|_| !is_wild) {
            // Restated for another's sake, it may have become an ordinary constraint.
            let is_plain = || yard.live.constraints().any(|it| it.eq() == *relation && it.holds());
            let is_rejected = |it: &Entry| {
                let Work::Rejected { piece, .. } = &it.work else { return false };
                let kept = piece.request().stated().and_then(|it| loft_layout::Kept::of(it.1));
                kept.is_some_and(|it| it.typed.to_string() == *relation)
            };
            let is_told = || yard.open.values().any(is_rejected);
            let stays = settled.contains_key(relation) || is_plain();
            assert!(stays || is_told(), "seed {seed}: {relation} has gone");
            *(if stays { &mut stayed } else { &mut gone }) += 1;
        }
        settled.values().for_each(|it| *(if it[1] { &mut listed } else { &mut held }) += 1);
        check_before_repairs(&yard.live, seed);
        renewed += yard.sweep();
        assert_survives_a_file(&yard.live, seed);
        relations(&yard.live, seed);
        let is_left = yard.live.problems().iter().any(|it| it.kind == ProblemKind::Bound);
        assert!(!is_left || yard.live.freezes().next().is_some(), "seed {seed}");
    }
    eprintln!("{held} held, {listed} listed, {renewed} renewed, {stayed} stayed, {gone} gone");
    assert!(held > 100 && listed > 10 && stayed > 4 * gone);
}

/// To divide a corrected keep, settlement takes back that write, and then the tie that names it.
#[test]
fn settlement_takes_a_late_edit_that_makes_a_shape_and_ties_it_and_then_moves_it() {
    let mut yard = Yard::new(&["B.x = A.right + 200"]);
    yard.at(1).edit(json!({"op": "batch", "edits": [
        {"op": "create", "shape": "N", "kind": "box", "x": -150, "w": 100, "h": 100},
        {"op": "define", "constraint": "late", "eq": "A.x = N.right + 50"},
        {"op": "set", "values": {"N.x": -500}},
    ]}));
    yard.at(0).call("remove", json!({"constraint": "c1"}));
    yard.send(&[0]);
    assert_eq!(yard.settled(["N.x", "A.x", "B.x"]), [-500.0, -350.0, -50.0]);
}
