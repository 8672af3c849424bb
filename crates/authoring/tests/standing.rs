//! An author looks only near its edit for the writes that have gone through relations. While assertions are on, each draft also looks
//! at every relation, and checks that it has found the same.

use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Op, Request, Value, Writer};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const ROWS: usize = 60;

fn restate(id: String, eq: String) -> Request {
    Request::Restate { constraint: id, eq, adjust: None, computes: None }
}

/// Three boxes at an equal pitch, of which the last is computed.
fn row(nth: usize) -> Request {
    let [a, b, c] = ['a', 'b', 'c'].map(|it| format!("{it}{nth}"));
    let ties = [
        restate(format!("t{nth}"), format!("{b}.x = {a}.x + 100")),
        restate(format!("r{nth}"), format!("{c}.x - {b}.x = {b}.x - {a}.x")),
    ];
    let boxes = [a, b, c].map(|shape| Request::Create { shape, kind: "box".into(), values: Vec::new() });
    Request::Batch(boxes.into_iter().chain(ties).collect())
}

fn any_request(random: &mut ChaCha8Rng, layout: &Layout) -> Request {
    let [one, other] = [(); 2].map(|()| {
        format!("{}{}", ['a', 'b', 'c', 'c'].choose(random).unwrap(), random.random_range(0..ROWS))
    });
    let (id, number) = (format!("n{}", random.random::<u32>()), random.random_range(0..9) * 100_000);
    match random.random_range(0..20) {
        0 => restate(id, format!("{one}.x = {other}.x + 50")),
        1 => restate(id, format!("{one}.x := {other}.x + 50")),
        2 => restate(id, format!("{one}.x >= {other}.x - 300")),
        3 => Request::Remove { constraint: layout.constraints().choose(random).unwrap().name().into() },
        4 if random.random_ratio(1, 3) => Request::Delete { shape: one },
        5 => Request::Batch(vec![any_request(random, layout), any_request(random, layout)]),
        6..9 => Request::Move { shapes: vec![one, other], dx: number, dy: 0 },
        _ => Request::Set { values: vec![(format!("{one}.x"), Value::Number(number))] },
    }
}

#[test]
fn an_edit_names_the_standing_writes_that_it_ends() {
    let (seeds, mut ended) = (std::env::var("LOFT_SEEDS").map_or(10, |it| it.parse().unwrap()), 0);
    for seed in 0..seeds {
        let (random, mut first) = (&mut ChaCha8Rng::seed_from_u64(seed), Layout::new());
        first.author(Writer::from_random(9), 1, &Request::Batch((0..ROWS).map(row).collect())).unwrap();
        let (mut copies, mut edits) = ([(first.clone(), 0), (first, 0)], Vec::<Edit>::new());
        for step in 2..600 {
            let who = random.random_range(0..2);
            let (layout, heard) = &mut copies[who];
            if random.random_ratio(1, 3) {
                edits[std::mem::replace(heard, edits.len())..].iter().for_each(|it| _ = layout.apply(it));
                layout.solve();
            }
            if random.random_ratio(1, 100) {
                *layout = Layout::load(&layout.snapshot()).unwrap();
            }
            let locked = layout.shapes().filter_map(|it| it.attribute("x")).filter(|it| it.is_locked());
            let locked = Vec::from_iter(locked.map(|it| it.written()));
            let request = any_request(random, layout);
            let Ok(made) = layout.author(Writer::from_random(who as u64 + 1), 10 * step, &request) else {
                continue;
            };
            let only_writes = !made.edit.ops.iter().any(|op| matches!(op, Op::Delete { .. }));
            ended += u64::from(
                only_writes && made.edit.named().any(|run| locked.iter().any(|it| run.contains(it))),
            );
            edits.push(made.edit);
        }
    }
    assert!(ended > 30 * seeds, "only {ended} edits ended such a write");
}
