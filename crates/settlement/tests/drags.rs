//! A trailing copy that watches only a drag's first and last frames gives and stores the same bytes as one that watches each.

use std::collections::BTreeMap;

use loft_authoring::Authoring;
use loft_layout::{Closing, Edit, Gesture, Key, Layout, Op, Request, Role, Ruling, Tuning, Value, Writer};
use loft_settlement::{Retention, Settlement, Trailing};
use loft_wire::Author;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const SHAPES: usize = 14;

struct Copy {
    layout: Layout,
    writer: Writer,
    heard: usize,
    dragged: Vec<String>,
}

fn tune(tuning: Tuning) {
    (0..).map(Tuning::draw).find(|()| Tuning::current() == tuning);
}

fn shape(random: &mut ChaCha8Rng) -> String {
    format!("S{}", random.random_range(0..SHAPES))
}

fn create(shape: String) -> Request {
    Request::Create { shape, kind: "box".into(), values: Vec::new() }
}

/// All values are few, so that people often write equal ones.
fn other_request(random: &mut ChaCha8Rng, first: &Layout, edits: &[Edit]) -> Request {
    let (one, constraint) = (shape(random), format!("c{}", random.random_range(0..6)));
    match random.random_range(0..12) {
        0..=4 => {
            Request::Set { values: vec![(format!("{one}.x"), Value::Number(random.random_range(-2..3)))] }
        }
        5 | 6 => {
            let eq = format!("{one}.x = {}.x", shape(random));
            Request::Define { constraint, eq, adjust: None, computes: None }
        }
        7 => Request::Remove { constraint },
        8 => Request::Delete { shape: one },
        9 | 10 => {
            let (origin, shape) = (first.shape(&one).unwrap().id(), shape(random));
            Request::Batch(vec![create(shape.clone()), Request::Origin { shape, origin }])
        }
        _ => {
            let (write, _) = edits.iter().rev().take(3).flat_map(Edit::parts).choose(random).unwrap();
            Request::Close { key: Key::Work(write), closing: Closing::Restored }
        }
    }
}

/// Four copies drag, and hear each other late. Two are one person's, and in some runs two are twins.
fn work(random: &mut ChaCha8Rng) -> Vec<Edit> {
    let mut first = Layout::new();
    let made = Request::Batch((0..SHAPES).map(|nth| create(format!("S{nth}"))).collect());
    let mut edits = vec![first.author(Writer::from_random(1), 1, &made).unwrap().edit];
    let runs = [(1, 1), (1, 2), (2, 3), (2, if random.random_ratio(1, 5) { 3 } else { 4 })];
    let mut copies = runs.map(|(user, run)| Copy {
        layout: first.clone(),
        writer: Writer::from_random(Author(user).writer(run)),
        heard: 1,
        dragged: Vec::new(),
    });
    let (mut at, has_gestures) = (0, random.random());
    // In a cut of several seconds the open writes are also looked at on the way.
    let unit_us = if random.random() { 1 } else { 20_000 };
    for step in 1..150 {
        at = if random.random() { at } else { random.random_range(0..copies.len()) };
        let Copy { layout, writer, heard, dragged } = &mut copies[at];
        if random.random_ratio(1, 3) {
            edits[std::mem::replace(heard, edits.len())..].iter().for_each(|it| _ = layout.apply(it));
        }
        if dragged.is_empty() || random.random_ratio(1, 10) {
            *dragged = (0..random.random_range(1..4)).map(|_| shape(random)).collect();
        }
        let request = if random.random_ratio(1, 4) {
            other_request(random, &first, &edits)
        } else {
            let gesture = Request::Gesture(Gesture { number: step as u32 / 40, role: Role::Do });
            let frame = Request::Move { shapes: dragged.clone(), dx: random.random_range(-1..2), dy: 1 };
            if has_gestures { Request::Batch(vec![gesture, frame]) } else { frame }
        };
        let now_us = unit_us * (10 * step + random.random_range(0..15));
        let Ok(authored) = layout.author(*writer, now_us, &request) else { continue };
        let mut edit = authored.edit;
        if matches!(edit.ops.last(), Some(Op::Names(_))) {
            edit.ops.push(Op::HadRulings(random.random_range(0..20)));
        }
        edits.push(edit);
    }
    // A server need not have what an edit names, and some edits miss their cuts.
    for _ in 0..random.random_range(0..4) {
        let late = random.random_range(1..edits.len());
        let upto = edits.len().min(late + 15);
        edits[late..upto].rotate_left(1);
    }
    edits
}

/// Each cut's settlement and checkpoint, which names its volumes.
fn settle(seed: u64, edits: &[Edit]) -> Vec<(Settlement, Vec<u8>)> {
    let (random, mut library) = (&mut ChaCha8Rng::seed_from_u64(seed), BTreeMap::new());
    let (mut live, mut trailing, mut cuts) = (Layout::new(), Trailing::new(), Vec::new());
    for (edit, left) in edits.iter().zip((0..edits.len()).rev()) {
        live.apply(edit);
        trailing.add(edit.clone());
        if left == 0 || random.random_ratio(1, 16) {
            live.solve();
            let ruling = Ruling { verdicts: live.judge(&[]).unwrap_or_default(), ..Ruling::default() };
            live.apply_ruling(&ruling);
            trailing.note(&ruling);
            trailing.set_ruling(cuts.len() as u64 + 1);
            let bound_us = live.latest_time().saturating_sub(if left == 0 { 0 } else { 30 });
            let cut = trailing.cut(bound_us, Some(Retention::ALL), &mut library).unwrap();
            cuts.push((cut, trailing.checkpoint()));
        }
    }
    cuts
}

#[test]
fn drags_are_settled_as_their_frames_are_one_by_one() {
    for seed in 0..std::env::var("LOFT_SEEDS").map_or(600, |it| it.parse().unwrap()) {
        let edits = work(&mut ChaCha8Rng::seed_from_u64(seed));
        // None of these edits is a frame by the tuning that is shipped.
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
