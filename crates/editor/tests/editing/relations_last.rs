//! A relation lasts until somebody removes it, and no longer, whatever three people do at once.

use std::collections::{BTreeMap, BTreeSet};

use loft_authoring::{Authoring, repairs_for, wanted_by};
use loft_difference::{Choice, Plan};
use loft_layout::{Id, Layout, Request, Value, Writer, attribute_name, attributes_in, linear_terms};
use loft_piping::{LayoutPiping, ProblemKind};
use loft_settlement::lost::Work;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::desk::{Desk, seeds};
use crate::relating_together::{Deed, PLACES, act, miss, relations};
use crate::yard::{ANA, BEN, Yard};

/// What has been typed and still stands, each by its id: the checks, and the ordinary constraints.
fn standing(layout: &Layout) -> BTreeSet<String> {
    let plain = layout.constraints().filter(|it| wanted_by(it).is_none() && it.relation_key().is_none());
    let names = plain.map(|it| it.name()).chain(layout.checks().map(|it| it.name()));
    names.map(Into::into).collect()
}

/// What is known of one relation from its users' deeds alone.
#[derive(Debug, Default)]
struct Fate {
    typed: String,
    shapes: Vec<Id>,
    /// Somebody has removed it, undone it, or made a plan that takes it away.
    was_ended: bool,
    /// Somebody has then undone that, or made a plan that brings it back.
    was_recalled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Turn {
    Gesture(Deed),
    Unrelate,
    Thaw,
    Restore,
}

/// Returns the id of the relation that it has been asked to remove, or else what has been typed.
fn take(turn: Turn, desk: &mut Desk, release: &Layout, random: &mut ChaCha8Rng) -> Option<String> {
    let layout = &desk.host.layout;
    match turn {
        Turn::Gesture(deed) => return act(desk, deed, random),
        Turn::Unrelate => {
            let id = standing(layout).into_iter().choose(random)?;
            match layout.check(&id).is_some() && random.random_bool(0.5) {
                true => desk.call("removeCheck", json!({"check": id})),
                false => desk.call("remove", json!({"constraint": id})),
            };
            return Some(id);
        }
        Turn::Thaw => {
            let freeze = layout.freezes().choose(random)?.id();
            desk.call("thaw", json!({"identity": format!("{freeze:?}")}));
        }
        Turn::Restore => {
            let all = Choice::Where(r#"kind = "box""#.parse().unwrap());
            let requests = Plan::restoring(layout, release, &all, None).unwrap().requests;
            _ = loft_editor::Host::edit(&mut desk.host, &Request::Batch(requests));
            desk.editor.layout_changed(&desk.host.layout);
        }
    }
    None
}

fn number(layout: &Layout, name: &str) -> i64 {
    let Some(Value::Number(number)) = layout.get(name) else { panic!("{name} is no number") };
    number
}

fn made(layout: &Layout, request: Request) -> Option<Layout> {
    let mut layout = layout.clone();
    layout.author(Writer::from_random(9), 0, &request).ok().map(|_| layout)
}

fn shifted(layout: &Layout, name: &str, by: i64) -> Option<Layout> {
    made(layout, Request::Set { values: vec![(name.into(), Value::Number(number(layout, name) + by))] })
}

/// Whether a bound was seen to push, and to let go again. It must, unless a freeze, a lock, a loop or another bound is in its way.
fn assert_pushes(layout: &Layout, id: &str, typed: &str, context: &str) -> bool {
    let (terms, _) = linear_terms(typed).unwrap();
    let (own, field) = &terms[0].0;
    let other = terms.iter().map(|it| &it.0).find(|it| it.0 != *own && it.1 == *field).unwrap();
    let [pushed, other] = [attribute_name(own, field), attribute_name(&other.0, field)];
    let far = if typed.contains(">=") { 50_000_000 } else { -50_000_000 };
    let Some(after) = shifted(layout, &other, far) else { return false };
    if miss(&after, typed) > 0.05 {
        let anew =
            Request::Define { constraint: "anew".into(), eq: typed.into(), adjust: None, computes: None };
        let is_met = made(&after, anew).is_some_and(|it| miss(&it, typed) < 0.05);
        assert!(!is_met, "{context}: {id}, {typed}, could push and does not");
        return false;
    }
    let is_source = layout.attribute(&other).unwrap().is_source();
    let back = shifted(&after, &other, -far).filter(|_| is_source);
    assert!(
        back.iter().all(|it| number(it, &pushed) == number(layout, &pushed)),
        "{context}: {typed} holds on"
    );
    back.is_some() && number(&after, &pushed) != number(layout, &pushed)
}

#[test]
fn none_goes_or_comes_back_unasked_each_bound_pushes_and_servers_come_to_rest() {
    use self::Turn::*;
    use crate::relating_together::Deed::*;
    let gestures = [Relate, Relate, Relate, Relate, Relate, Move, Move, Delete, Undo, Freeze].map(Gesture);
    let turns = [&gestures[..], &[Unrelate, Unrelate, Thaw, Thaw, Restore]].concat();
    let (mut lasted, mut ended, mut pushed, mut repairs) = (0, 0, 0, 0);
    for seed in seeds(300) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut yard = Yard::opening(Desk::boxes(&PLACES, &[]).host.layout);
        yard.desks.iter_mut().for_each(|it| it.host.states_in_full = true);
        let (mut fates, mut release) = (BTreeMap::<String, Fate>::new(), yard.live.clone());
        // In some runs nothing may bring a relation back.
        let turns =
            Vec::from_iter(turns.iter().filter(|it| seed % 2 == 0 || !matches!(it, Restore | Gesture(Undo))));
        for _ in 0..40 {
            let (who, turn) = (random.random_range(0..3), **turns.choose(random).unwrap());
            let desk = yard.at(who);
            let before = standing(&desk.host.layout);
            let asked = take(turn, desk, &release, random);
            let (layout, after) = (&desk.host.layout, standing(&desk.host.layout));
            let is_plan = matches!(turn, Restore | Gesture(Undo));
            for id in after.difference(&before) {
                let fate = fates.entry(id.clone()).or_default();
                if is_plan {
                    (fate.was_recalled, fate.was_ended) = (true, fate.was_ended || fate.typed.is_empty());
                    continue;
                }
                fate.typed = asked.clone().unwrap_or_else(|| panic!("seed {seed}: {turn:?} has made {id}"));
                let named = attributes_in(&fate.typed).unwrap().into_iter();
                fate.shapes = named.map(|it| layout.shape(&it.0).unwrap().id()).collect();
            }
            // Two people who bring one back at once make namesakes, whose fates are their plans'.
            for id in before.difference(&after).filter(|it| !it.contains('~')) {
                let fate = fates.entry(id.clone()).or_default();
                let has_its_shapes = fate.shapes.iter().all(|&it| layout.shape_with(it).is_some());
                let is_asked = is_plan || asked.as_ref() == Some(id) || fate.was_recalled;
                assert!(is_asked || !has_its_shapes, "seed {seed}: {turn:?} has taken {id}, {fate:?}");
                fate.was_ended = true;
            }
            if random.random_bool(0.3) {
                yard.send(&[who]);
                repairs += if random.random_bool(0.5) { yard.sweep() } else { 0 };
                yard.hear(who);
                release = if random.random_bool(0.2) { yard.live.clone() } else { release };
            }
        }
        yard.settled([]);
        repairs += yard.sweep();
        let (layout, context) = (&yard.live, &format!("seed {seed}"));
        let is_told = |id: &str| {
            let mut lost = yard.open.values().map(|it| &it.work);
            lost.any(|it| matches!(it, Work::Rejected { rejection, .. } if rejection.constraint == id))
        };
        let (stands, listed) = (standing(layout), relations(layout, seed));
        for (id, fate) in &fates {
            let has_its_shapes = fate.shapes.iter().all(|&it| layout.shape_with(it).is_some());
            if stands.contains(id) {
                assert!(!fate.was_ended || fate.was_recalled, "{context}: {id} is back, {fate:?}");
                lasted += 1;
            } else {
                assert!(
                    fate.was_ended || !has_its_shapes || is_told(id),
                    "{context}: {id} has gone, {fate:?}"
                );
                let is_left = layout.constraint(id).is_some_and(|it| wanted_by(&it).is_none());
                assert!(!is_left, "{context}: the constraint of {id} is left");
                ended += 1;
            }
        }
        assert!(layout.problems().iter().all(|it| it.kind != ProblemKind::Bound), "{context}");
        for check in layout.checks() {
            let typed = check.kept().unwrap().typed.to_string();
            assert!(listed.contains_key(&typed));
            pushed += usize::from(
                typed.contains(['<', '>']) && assert_pushes(layout, &check.name(), &typed, context),
            );
        }
    }
    eprintln!("{lasted} lasted, {ended} ended, {pushed} pushed, {repairs} repairs");
    assert!(lasted > 500 && ended > 500 && pushed > 50 && repairs > 50);
}

fn relate(id: &str, eq: &str) -> serde_json::Value {
    json!({"op": "define", "constraint": id, "eq": eq, "restate": true})
}

fn remove(id: &str) -> serde_json::Value {
    json!({"op": "remove", "constraint": id})
}

fn yard() -> Yard {
    let mut yard = Yard::new(&[]);
    yard.desks.iter_mut().for_each(|it| it.host.states_in_full = true);
    yard
}

#[test]
fn making_room_for_one_does_not_bring_back_another() {
    for order in [[ANA, BEN], [BEN, ANA]] {
        let mut yard = yard();
        yard.at(ANA).edit(relate("row", "C.x - B.x = B.x - A.x"));
        yard.settled([]);
        yard.at(ANA).edit(relate("pitch", "B.x = A.x + 300"));
        yard.at(BEN).edit(remove("row"));
        order.into_iter().for_each(|who| yard.send(&[who]));
        let problems = Vec::from_iter(yard.live.problems().into_iter().map(|it| it.message));
        assert_eq!(problems, ["C is still tied by a relation that has been removed"]);
        assert_eq!((yard.sweep(), yard.settled(["C.x"])), (1, [600.0]));
        yard.at(BEN).drag(&["C"], [500.0, 0.0]);
        assert_eq!(yard.settled(["A.x", "B.x", "C.x"]), [0.0, 300.0, 1100.0]);
        assert_eq!(standing(&yard.live), ["pitch".into()].into());
    }
}

#[test]
fn removing_a_relation_that_lost_leaves_the_one_that_won() {
    let mut yard = yard();
    yard.at(ANA).edit(relate("even", "C.x - B.x = B.x - A.x"));
    yard.at(BEN).edit(relate("wider", "C.x - B.x = B.x - A.x + 500"));
    yard.settled([]);
    _ = loft_editor::Host::edit(&mut yard.at(BEN).host, &Request::Remove { constraint: "wider".into() });
    yard.at(ANA).drag(&["C"], [100.0, 0.0]);
    let [a, b, c] = yard.settled(["A.x", "B.x", "C.x"]);
    assert_eq!((c - b, standing(&yard.live)), (b - a, ["even".into()].into()));
}

#[test]
fn a_removed_bound_stays_away_when_its_formula_is_rejected() {
    let mut yard = yard();
    yard.at(ANA).edit(relate("near", "B.x >= A.right + 100"));
    yard.at(ANA).edit(relate("far", "B.x <= A.right + 3000"));
    yard.settled([]);
    yard.at(ANA).edit(relate("walkway", "B.x >= C.x - 900"));
    yard.at(BEN).edit(remove("near"));
    yard.send(&[ANA]);
    yard.settled([]);
    yard.sweep();
    yard.settled([]);
    yard.at(BEN).drag(&["B"], [-250.0, 0.0]);
    assert_eq!(yard.settled(["B.x"]), [50.0]);
    assert_eq!(standing(&yard.live), ["far".into(), "walkway".into()].into());
}

#[test]
fn a_repair_does_not_beat_an_offline_drag() {
    let mut yard = yard();
    yard.at(ANA).edit(relate("low", "B.x >= A.right + 50"));
    yard.at(ANA).edit(relate("floor", "B.x >= -900"));
    yard.settled([]);
    yard.at(2).drag(&["B"], [70.0, 0.0]);
    yard.at(ANA).edit(relate("high", "B.right <= C.x - 50"));
    yard.at(BEN).edit(remove("low"));
    yard.send(&[ANA, BEN]);
    assert_eq!((yard.sweep(), yard.settled(["B.x"])), (1, [370.0]));
}

#[test]
fn a_frozen_shape_keeps_its_bounds_and_gets_their_formula_back_after_the_thaw() {
    let mut yard = yard();
    yard.at(ANA).edit(relate("aft", "B.x >= A.right + 50"));
    yard.at(ANA).edit(relate("fore", "B.right <= C.x - 50"));
    yard.at(ANA).edit(json!({"op": "freeze", "freeze": "shop", "shapes": ["B"]}));
    yard.settled([]);
    for constraint in ["aft", "fore"].map(String::from) {
        let refusal = yard.live.rehearse(Writer::from_random(9), 0, &Request::Remove { constraint });
        assert_eq!(refusal.unwrap_err().reason, loft_layout::Reason::Frozen);
    }
    yard.at(ANA).edit(json!({"op": "delete", "shape": "C"}));
    yard.settled([]);
    assert_eq!(repairs_for(&yard.live), []);
    yard.at(ANA).edit(json!({"op": "thaw", "freeze": "shop"}));
    yard.settled([]);
    assert_eq!((yard.sweep(), yard.settled(["B.x"])), (1, [300.0]));
    yard.at(ANA).drag(&["A"], [1000.0, 0.0]);
    assert_eq!(yard.settled(["B.x"]), [1150.0]);
}

/// Four boxes at an equal pitch of 300, of which the last two are computed.
fn row() -> Yard {
    let mut yard = Yard::opening(Desk::boxes(&[(0, 0), (300, 0), (600, 0), (900, 0)], &[]).host.layout);
    yard.at(ANA).edit(relate("p3", "C.x - B.x = B.x - A.x"));
    yard.at(ANA).edit(relate("p4", "D.x - C.x = C.x - B.x"));
    yard.settled([]);
    yard
}

#[test]
fn a_move_through_a_relation_that_is_lost_is_told_and_comes_back() {
    for order in [[ANA, BEN], [BEN, ANA]] {
        let mut yard = row();
        for who in order {
            yard.at(who).drag(&[if who == ANA { "D" } else { "B" }], [100.0, 0.0]);
        }
        assert_ne!(yard.settled(["D.x"]), [1000.0]);
        assert_eq!(yard.told(), [[ANA, BEN]]);
        let losses = Vec::from_iter(yard.open.values().cloned());
        assert_eq!(yard.at(ANA).bring_back(&losses), [""; 0]);
        assert_eq!((yard.settled(["D.x"]), yard.told()), ([1000.0], Vec::new()));
    }
}

#[test]
fn one_that_is_knowingly_replaced_is_not() {
    for seed in seeds(100).chain([5395]) {
        let (random, mut yard) = (&mut ChaCha8Rng::seed_from_u64(seed), row());
        for _ in 0..12 {
            let (who, deeds) = (
                random.random_range(0..3),
                [Deed::Move, Deed::Move, Deed::Move, Deed::Undo, Deed::Relate, Deed::Remove],
            );
            act(yard.at(who), *deeds.choose(random).unwrap(), random);
            yard.settled([]);
            assert!(yard.open.is_empty(), "seed {seed}: {:?}", yard.open);
        }
    }
}

#[test]
fn a_move_that_fell_to_a_slack_bound_comes_back() {
    let mut yard = yard();
    yard.at(ANA).edit(relate("aft", "B.x >= A.right + 50"));
    yard.at(BEN).drag(&["B"], [100.0, 0.0]);
    assert_eq!(yard.settled(["B.x"]), [300.0]);
    let losses = Vec::from_iter(yard.open.values().cloned());
    assert_eq!(yard.at(BEN).bring_back(&losses), [""; 0]);
    assert_eq!(yard.settled(["B.x"]), [400.0]);
}

#[test]
#[should_panic(expected = "[0.0, 1850.0, 3700.0]")]
fn two_undos_leave_equal_legs_as_they_were() {
    let lines = [
        r#"{"shape":"A","kind":"pipe","x2":2000}"#,
        r#"{"shape":"C","kind":"pipe","x1":2000,"y1":500,"x2":4000,"y2":500}"#,
        r#"{"constraint":"joint","eq":"C.x1 = A.x2"}"#,
        r#"{"constraint":"legs","eq":"C.length = A.length","restate":true}"#,
    ];
    let mut yard = Yard::opening(Desk::new(&lines).host.layout);
    for (who, shape, field, typed) in [(ANA, "A", "x1", "300"), (BEN, "C", "x2", "4200")] {
        assert!(yard.at(who).set(shape, field, typed));
        yard.settled([]);
    }
    for who in [ANA, BEN] {
        assert_eq!(yard.at(who).run("undo"), json!(null));
        yard.settled([]);
    }
    assert_eq!(yard.settled(["A.x1", "A.x2", "C.x2"]), [0.0, 2000.0, 4000.0]);
}

#[test]
fn two_undos_leave_a_pushed_shape_as_it_was() {
    let mut yard = yard();
    yard.at(ANA).edit(relate("aft", "B.x >= A.right + 50"));
    for (who, shape, dx) in [(ANA, "A", 400.0), (BEN, "B", 100.0)] {
        yard.settled([]);
        yard.at(who).drag(&[shape], [dx, 0.0]);
    }
    for who in [ANA, BEN] {
        yard.settled([]);
        assert_eq!(yard.at(who).run("undo"), json!(null));
    }
    assert_eq!(yard.settled(["A.x", "B.x"]), [0.0, 300.0]);
}

#[test]
fn a_length_can_be_changed_after_a_turn_and_a_pipe_with_a_least_length_mirrored() {
    for (eq, turn) in [
        ("P.length = 300", "clockwise"),
        ("P.length = 300", "mirror-down"),
        ("P.length >= 300", "mirror-down"),
    ] {
        let mut desk = Desk::new(&[r#"{"shape":"P","kind":"pipe","x2":300}"#]);
        desk.edit(relate("c", eq));
        desk.select(&["P"]);
        desk.call("turn", json!({"turn": turn}));
        assert_eq!((desk.problem(), desk.editor.steps_to_undo()), (json!(null), 1));
        assert_eq!(desk.host.layout.check("c").unwrap().wording(), eq);
        assert_eq!(desk.call("restate", json!({"check": "c", "typed": "350"})), true);
        let [x1, x2, y1, y2] = desk.mm(["P.x1", "P.x2", "P.y1", "P.y2"]);
        assert_eq!((x2 - x1).hypot(y2 - y1), 350.0);
    }
}

/// The labels and places of some copies of all the shapes, and what is said of them.
fn repeated(desk: &mut Desk, shapes: &[&str], copies: u32) -> (Vec<(String, f64)>, Vec<String>) {
    let request = json!({"shapes": shapes, "copies": copies, "dx": 2000}).to_string();
    let repeat = loft_editor::Repeat::read(&mut loft_formats::Object::parse(&request).unwrap()).unwrap();
    let done = repeat.work_out(&desk.host.layout, 5).unwrap();
    loft_editor::Host::edit(&mut desk.host, &done.request).unwrap();
    let copy = |id: &String| (desk.text(&format!("{id}.label")), desk.mm([&format!("{id}.x")])[0]);
    (done.copies.iter().flat_map(|it| it.values()).map(copy).collect(), done.left_out)
}

#[test]
fn a_repeat_counts_on_a_tag_wherever_it_shows_and_no_steel_or_rating() {
    for [tag, label, next] in [
        ["", "SS316", "SS316"],
        ["", "CL150", "CL150"],
        ["", "Н-101", "Н-102"],
        ["P-101", "P-101 Feed pump (P-101), not P-1010", "P-102 Feed pump (P-102), not P-1010"],
    ] {
        let mut desk =
            Desk::new(&[&json!({"shape": "U", "kind": "pump", "tag": tag, "label": label}).to_string()]);
        assert_eq!(repeated(&mut desk, &["U"], 1).0[0].0, next);
    }
}

#[test]
fn a_repeat_keeps_to_the_frames_and_says_what_is_off_its_pitch() {
    let mut desk = Desk::boxes(&[(1250, 0), (0, 500)], &["B.x := round(A.x, 600)"]);
    assert_eq!(repeated(&mut desk, &["A", "B"], 1).0[1].1, 3000.0);
    let mut desk = Desk::boxes(&[(0, 0), (5000, 0)], &["A.right <= B.x - 600"]);
    assert_eq!(repeated(&mut desk, &["A"], 4).1, ["A bound or a rule keeps 2 new shapes off the pitch."]);
}

/// Has Ana do something and Ben remove `c1` at once, with each of them the later one, and each heard first.
fn removed_meanwhile(begin: impl Fn() -> Yard, deed: impl Fn(&mut Yard)) -> Vec<Yard> {
    let orders = [[ANA, BEN], [BEN, ANA]];
    let race = |(made, sent): ([usize; 2], [usize; 2])| {
        let mut yard = begin();
        yard.desks.iter_mut().for_each(|it| it.host.states_in_full = true);
        yard.settled([]);
        made.into_iter()
            .for_each(|who| if who == ANA { deed(&mut yard) } else { yard.at(BEN).edit(remove("c1")) });
        sent.into_iter().for_each(|who| yard.send(&[who]));
        yard.sweep();
        yard.settled([]);
        let is_back = yard.live.check("c1").is_some() || yard.live.constraint("c1").is_some();
        assert!(!is_back, "it is back, if made by {made:?} and sent by {sent:?}");
        yard
    };
    orders.into_iter().flat_map(|made| orders.map(|sent| (made, sent))).map(race).collect()
}

fn turn(yard: &mut Yard, who: usize) {
    yard.at(who).select(&["A", "B", "C"]);
    yard.at(who).call("turn", json!({"turn": "clockwise"}));
    assert_eq!(yard.at(who).problem(), json!(null));
}

const ROW: &str = "C.x - B.x = B.x - A.x";

fn with(request: serde_json::Value, level: u16) -> Yard {
    let mut layout = Desk::boxes(&[(0, 0), (300, 0), (600, 0)], &[]).host.layout;
    let request = loft_formats::parse_edit(&request.to_string()).unwrap();
    layout.authoring_at_level(level.into(), |it| it.author(Writer::from_random(9), 0, &request)).unwrap();
    layout.apply_ruling(&loft_layout::Ruling { verdicts: layout.judge(&[]).unwrap(), ..Default::default() });
    layout.solve();
    Yard::opening(layout)
}

fn ordinary(eq: &str) -> serde_json::Value {
    json!({"op": "define", "constraint": "c1", "eq": eq})
}

/// A relation from level 8 has no key.
fn keyless_row() -> serde_json::Value {
    json!({"op": "define", "constraint": "c1", "eq": ROW, "restate": true, "adjust": ["C.x", "B.x", "A.x"]})
}

#[test]
fn making_room_does_not_bring_back_an_ordinary_constraint_or_a_relation_with_no_key() {
    for request in [ordinary(ROW), keyless_row()] {
        let make_room = |yard: &mut Yard| yard.at(ANA).edit(relate("pitch", "B.x = A.x + 300"));
        for mut yard in removed_meanwhile(|| with(request.clone(), 8), make_room) {
            yard.at(BEN).drag(&["C"], [500.0, 0.0]);
            assert_eq!(yard.settled(["A.x", "B.x", "C.x"]), [0.0, 300.0, 1100.0]);
            assert_eq!(standing(&yard.live), ["pitch".into()].into());
        }
    }
}

#[test]
fn turns_do_not_bring_back_a_relation_a_bound_or_a_constraint() {
    let bound = relate("c1", "B.x >= A.right + 50");
    for (request, level) in
        [(relate("c1", ROW), 9), (keyless_row(), 8), (bound, 9), (ordinary("B.x = A.right + 200"), 9)]
    {
        for turns in 1..=3 {
            let deed = |yard: &mut Yard| (0..turns).for_each(|_| turn(yard, ANA));
            for yard in removed_meanwhile(|| with(request.clone(), level), deed) {
                assert_eq!(
                    (yard.live.constraints().count(), yard.live.problems().len()),
                    (0, 0),
                    "{request}"
                );
            }
        }
    }
}

#[test]
fn a_turned_constraint_stays_if_nobody_has_removed_it() {
    for gap in [None, Some("B.x = A.right + 250")] {
        for sent in [[ANA, BEN], [BEN, ANA]] {
            let mut yard = with(ordinary("B.x = A.right + 200"), 9);
            yard.desks.iter_mut().for_each(|it| it.host.states_in_full = true);
            turn(&mut yard, ANA);
            match gap {
                Some(eq) => yard.at(BEN).edit(json!({"op": "batch", "edits": [remove("c1"), ordinary(eq)]})),
                None => turn(&mut yard, BEN),
            }
            sent.into_iter().for_each(|who| yard.send(&[who]));
            assert_eq!(yard.sweep(), 0);
            assert!(yard.live.constraint("c1").is_some());
        }
    }
}

#[test]
fn of_a_turn_and_a_replacement_under_another_id_one_stands() {
    for made in [[ANA, BEN], [BEN, ANA]] {
        for sent in [[ANA, BEN], [BEN, ANA]] {
            for at_once in [1, 2] {
                let mut yard = with(ordinary("B.x = A.right + 200"), 9);
                yard.desks.iter_mut().for_each(|it| it.host.states_in_full = true);
                for who in made {
                    let tie = |id, gap| json!({"op": "define", "constraint": id, "eq": format!("B.x = A.right + {gap}")});
                    let edits = match who {
                        ANA => json!([remove("c1"), tie("c1", 250), {"op": "set", "values": {"A.y": 5}}]),
                        _ => json!([remove("c1"), tie("other", 300)]),
                    };
                    yard.at(who).edit(json!({"op": "batch", "edits": edits}));
                }
                sent.chunks(at_once).for_each(|who| yard.send(who));
                yard.sweep();
                assert_eq!(yard.live.constraints().count(), 1, "{made:?} {sent:?} {at_once}");
            }
        }
    }
}

#[test]
fn a_root_is_not_rounded_before_it_is_used() {
    let eq = "A.x := 10000 * sqrt(2)";
    let [mut typed, mut scripted] = [0; 2].map(|_| Desk::boxes(&[(0, 0)], &[]));
    assert!(typed.define(eq));
    scripted.edit(ordinary(eq));
    assert_eq!([typed.mm(["A.x"]), scripted.mm(["A.x"])], [[14142.136]; 2]);
    assert_eq!(Desk::boxes(&[(0, 0)], &[eq]).mm(["A.x"]), [14140.0], "a stored formula keeps its value");
}

#[test]
fn a_length_that_is_typed_during_a_freeze_minds_heights() {
    let lines = [
        r#"{"shape":"P","kind":"pipe","x2":3000,"bore":50}"#,
        r#"{"shape":"T","kind":"box","y":900,"w":9,"h":9}"#,
    ];
    let mut yard = Yard::opening(Desk::new(&lines).host.layout);
    yard.desks.iter_mut().for_each(|it| it.host.states_in_full = true);
    for edit in [
        json!({"op": "freeze", "freeze": "shop", "shapes": ["P"]}),
        ordinary("T.w := P.length"),
        json!({"op": "check", "check": "k", "rule": "P.length <= 4000"}),
        json!({"op": "thaw", "freeze": "shop"}),
    ] {
        yard.at(ANA).edit(edit);
        assert!(yard.settled(["T.w"]) <= [3000.0] && yard.open.is_empty());
        assert!(yard.live.freezes().all(|it| it.breaches().is_empty()));
        assert!(
            yard.live.problems().iter().all(|it| it.subject.starts_with("P.") && it.gap.is_some()),
            "{:?}",
            yard.live.problems()
        );
    }
    yard.at(ANA).edit(json!({"op": "set", "values": {"P.z2": 4000}}));
    assert_eq!(yard.settled(["T.w"]), [5000.0]);
    assert!(yard.live.problems().iter().any(|it| it.kind == ProblemKind::Check));
}

#[test]
fn a_frozen_shape_holds_its_other_bulkheads_when_one_is_deleted() {
    let mut yard = yard();
    yard.at(ANA).edit(relate("aft", "B.x >= A.right + 50"));
    yard.at(ANA).edit(relate("fore", "B.right <= C.x - 50"));
    yard.at(ANA).edit(json!({"op": "freeze", "freeze": "shop", "shapes": ["B"]}));
    yard.settled([]);
    yard.at(ANA).edit(json!({"op": "delete", "shape": "C"}));
    yard.settled([]);
    let loosened = |layout: &Layout| made(layout, Request::Loosen).unwrap();
    assert!(shifted(&loosened(&yard.live), "A.x", 1_000_000).is_none(), "the other is free");
    let unbounded = made(&yard.live, Request::Remove { constraint: "aft".into() }).unwrap();
    assert!(shifted(&loosened(&unbounded), "A.x", 1_000_000).is_some());
}

#[test]
fn equal_length_minds_heights() {
    let pipes = [
        r#"{"shape":"A","kind":"pipe","x2":2000}"#,
        r#"{"shape":"C","kind":"pipe","y1":500,"x2":900,"y2":500}"#,
    ];
    let mut desk = Desk::new(&pipes);
    assert!(desk.constrain(&["A", "C"], "equal-length"));
    desk.edit(json!({"op": "set", "values": {"C.z2": 1000}}));
    let mut problems = desk.host.layout.problems().into_iter().map(|it| it.message);
    assert!(problems.any(|it| it == "C.length = A.length is out by 236.068 mm"));
}

#[test]
fn a_place_that_is_typed_past_a_bound_gets_a_remark() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &["B.x >= A.right + 50"]);
    assert!(desk.set("B", "x", "20"));
    assert_eq!(desk.run("takeRemark"), "B.x is 150, and not 20: a bound or a relation holds it.");
}

#[test]
fn a_new_relation_whose_constraint_is_rejected_is_rejected_whole() {
    let mut yard = yard();
    yard.at(ANA).edit(relate("even", "C.x - B.x = B.x - A.x"));
    yard.at(BEN).edit(relate("wider", "C.x - B.x = B.x - A.x + 500"));
    yard.settled([]);
    assert!(yard.live.check("wider").is_none(), "it is only watched");
    yard.at(ANA).edit(remove("even"));
    yard.settled([]);
    let losses = Vec::from_iter(yard.open.values().cloned());
    assert_eq!(yard.at(BEN).bring_back(&losses), [""; 0]);
    yard.settled([]);
    assert!(loft_authoring::enforcer_of(&yard.live.check("wider").unwrap()).is_some());
}

#[test]
#[should_panic(expected = "Replace has failed")]
fn a_rejected_relation_can_replace_its_rival() {
    let mut yard = yard();
    yard.at(ANA).edit(relate("even", "C.x - B.x = B.x - A.x"));
    yard.at(BEN).edit(relate("wider", "C.x - B.x = B.x - A.x + 500"));
    yard.settled([]);
    let ben = yard.at(BEN);
    assert!(ben.problem()["fixes"][0].is_object(), "{}", ben.problem());
    assert_eq!(ben.call("fix", json!({"index": 0})), true, "Replace has failed: {}", ben.problem());
}

#[test]
#[should_panic(expected = "more than 255 attributes")]
fn a_shape_takes_any_number_of_bounds() {
    let mut desk = Desk::boxes(&[(9000, 0)], &[]);
    for name in (0..127).map(|it| format!("F{it}")) {
        desk.edit(json!({"op": "create", "shape": name, "kind": "box"}));
        desk.edit(relate(&name, &format!("A.x >= {name}.right + 5")));
    }
}

#[test]
#[should_panic(expected = "its right edge has moved")]
fn the_left_handle_of_a_shape_that_rests_on_its_bound_leaves_its_right_edge() {
    let mut desk = Desk::boxes(&[(0, 0), (150, 0)], &["B.x >= A.right + 50"]);
    desk.select(&["B"]);
    desk.drag_handle(json!(["low", "middle"]), [-30.0, 0.0], false);
    assert_eq!(desk.mm(["B.x", "B.w"]), [150.0, 100.0], "its right edge has moved");
}

#[test]
#[should_panic(expected = "its fix has failed")]
fn the_card_about_a_locked_shape_of_a_row_has_a_fix_that_works() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0), (600, 0), (900, 0)], &[]);
    assert!(desk.constrain(&["A", "B", "C", "D"], "distribute-across") && desk.constrain(&["C"], "lock"));
    assert!(!desk.define("C.x := 3500"));
    assert_eq!(desk.call("fix", json!({"index": 0})), true, "its fix has failed: {}", desk.problem());
}

#[test]
#[should_panic(expected = "C cannot be made 1500 long")]
fn the_length_of_either_of_two_equal_legs_can_be_typed_under_a_total() {
    let mut desk = Desk::new(&crate::relations::Z);
    assert!(desk.define("C.length = A.length") && desk.define("B.length + A.length + C.length = 6000"));
    assert!(desk.set("C", "length", "1500"), "{}", desk.problem());
}
