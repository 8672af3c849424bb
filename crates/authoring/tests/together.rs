//! Large edits, whose ops are applied together, give what their ops do one by one, and what the reference solver does.

use loft_authoring::Authoring;
use loft_layout::raw::Context;
use loft_layout::{Edit, Layout, Op, Request, Ruling, Tuning, Value, Writer};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

/// The ways to compute each of `A`'s attributes from other shapes.
const LINKS: [&[&str]; 7] = [
    &["A.x = B.x + 100", "A.x = B.right + 20"],
    &["A.y = B.y", "A.cy = B.cy", "2 * A.y = 3 * B.y", "A.y := B.x + 5"],
    &["A.w = B.w", "A.w := max(B.h, C.h)"],
    &["A.h = B.h + C.h", "A.h = B.h"],
    &["A.load := B.x * C.w / 100"],
    &["A.label := B.label & A.x"],
    &["A.part = B.part"],
];

struct Site {
    layout: Layout,
    writer: Writer,
    /// How many of the edits so far it has.
    heard: usize,
}

fn define(random: &mut ChaCha8Rng, link: &str, [a, b, c]: [&String; 3]) -> Request {
    let eq = link.replace('A', a).replace('B', b).replace('C', c);
    Request::Define { constraint: format!("c{}", random.random::<u32>()), eq, adjust: None, computes: None }
}

fn paste(random: &mut ChaCha8Rng, old: &[String], most: usize) -> Request {
    let stem: u32 = random.random();
    let new = Vec::from_iter((0..random.random_range(3..most)).map(|nth| format!("s{stem}_{nth}")));
    let create = |shape: &String| {
        let values = ["x", "y", "w"].map(|it| (it.into(), Value::Number(random.random_range(0..9_000))));
        Request::Create { shape: shape.clone(), kind: "box".into(), values: values.into() }
    };
    let mut requests = Vec::from_iter(new.iter().map(create));
    for links in LINKS.choose_multiple(random, 3) {
        let (link, reach) = (links.choose(random).unwrap(), *[1, 3, usize::MAX].choose(random).unwrap());
        for at in 2..new.len() {
            let leader = random.random_range(at.saturating_sub(reach).max(1)..at);
            let leader = old.choose(random).filter(|_| random.random_ratio(1, 60)).unwrap_or(&new[leader]);
            requests.push(define(random, link, [&new[at], leader, &new[0]]));
        }
    }
    if random.random_ratio(1, 4) {
        requests.push(define(random, "A.x := 7", [&new[1]; 3]));
    }
    requests[new.len()..].shuffle(random);
    Request::Batch(requests)
}

fn any_request(random: &mut ChaCha8Rng, layout: &Layout, most: usize) -> Request {
    let raw = layout.raw();
    let mut shapes = Vec::from_iter(raw.shapes().map(|it| raw.shape_given_name(it).to_owned()));
    shapes.sort();
    if shapes.len() < most || random.random_ratio(1, 10) {
        return paste(random, &shapes, most);
    }
    if random.random() {
        shapes.shuffle(random);
    }
    let some = shapes.split_off(random.random_range(0..shapes.len() - 2));
    match random.random_range(0..8) {
        0 => Request::Batch(some.into_iter().map(|shape| Request::Delete { shape }).collect()),
        1 => {
            let link = *LINKS.concat().choose(random).unwrap();
            define(random, link, [&some[0], &some[some.len() - 1], &some[1]])
        }
        2 | 3 => {
            let name = layout.constraints().choose(random).map(|it| it.name().into_owned());
            Request::Remove { constraint: name.unwrap_or_default() }
        }
        4 => {
            let write = |shape| {
                let field = *["x", "y", "w", "load", "label", "status"].choose(random).unwrap();
                let number: i64 = random.random_range(0..9_000);
                let is_text = matches!(field, "label" | "status");
                (
                    format!("{shape}.{field}"),
                    if is_text { Value::Text(number.to_string()) } else { Value::Number(number) },
                )
            };
            Request::Set { values: some.iter().map(write).collect() }
        }
        _ => Request::Move { shapes: some, dx: 1_000, dy: random.random_range(0..2) },
    }
}

fn apply_op_by_op(layout: &mut Layout, edit: &Edit) {
    let mut context = Context::new(edit.priority());
    edit.parts().for_each(|(priority, op)| layout.raw_mut().apply_op(&mut context, priority, op));
    layout.raw_mut().release_templates(context);
    layout.raw_mut().count_edit(edit);
}

fn checked_digest(layout: &mut Layout, seed: u64) -> [u8; 32] {
    layout.solve();
    assert_eq!(layout.self_check(), Ok(()), "seed {seed}");
    layout.digest()
}

/// Two sites edit, and hear each other late. Returns the edits, and the digest that both end with.
fn work(seed: u64, random: &mut ChaCha8Rng) -> (Vec<Edit>, [u8; 32]) {
    let most = if Tuning::current() == Tuning::SMALL { 30 } else { 200 };
    let site = |number| Site { layout: Layout::new(), writer: Writer::from_random(number), heard: 0 };
    let (mut sites, mut edits) = ([1, 2].map(site), Vec::new());
    let hear = |site: &mut Site, edits: &[Edit]| {
        edits[std::mem::replace(&mut site.heard, edits.len())..]
            .iter()
            .for_each(|it| _ = site.layout.apply(it))
    };
    for step in 1..50 {
        let site = sites.choose_mut(random).unwrap();
        if random.random_ratio(1, 3) {
            hear(site, &edits);
        }
        let request = any_request(random, &site.layout, most);
        let now_us = 10 * step + random.random_range(0..30);
        if random.random_ratio(1, 8) {
            _ = site.layout.rehearse(site.writer, now_us, &request);
        } else {
            edits.extend(site.layout.author(site.writer, now_us, &request).map(|it| it.edit));
        }
    }
    let digests = sites.each_mut().map(|site| {
        hear(site, &edits);
        checked_digest(&mut site.layout, seed)
    });
    assert_eq!(digests[0], digests[1], "seed {seed}");
    (edits, digests[0])
}

/// Returns the digest that both ways end with.
fn compare(seed: u64, random: &mut ChaCha8Rng, edits: &[Edit], is_judged: bool) -> [u8; 32] {
    let [mut together, mut singly] = [Layout::new(), Layout::new()];
    for (edit, left) in edits.iter().zip((0..edits.len()).rev()) {
        together.apply(edit);
        apply_op_by_op(&mut singly, edit);
        if left == 0 || random.random_ratio(1, 3) {
            singly.solve();
            assert_eq!(checked_digest(&mut together, seed), singly.digest(), "seed {seed}");
            assert_eq!(
                (together.size(), together.judge(&[])),
                (singly.size(), singly.judge(&[])),
                "seed {seed}"
            );
            if is_judged {
                let ruling = Ruling { verdicts: singly.judge(&[]).unwrap(), ..Ruling::default() };
                assert_eq!(together.apply_ruling(&ruling), singly.apply_ruling(&ruling), "seed {seed}");
            }
        }
    }
    checked_digest(&mut together, seed)
}

#[test]
fn large_edits_give_what_their_ops_do_one_by_one() {
    let (seeds, mut large) = (std::env::var("LOFT_SEEDS").map_or(60, |it| it.parse().unwrap()), 0);
    for seed in 0..seeds {
        Tuning::draw(seed);
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut edits, digest) = work(seed, random);
        large += edits.iter().filter(|edit| edit.ops.len() > 20).count() as u64;
        assert_eq!(compare(seed, random, &edits, false), digest, "seed {seed}");

        // No author makes an edit that clashes with itself, but any writer can send one.
        for edit in &mut edits {
            let defines = |op: &Op| matches!(op, Op::Define { .. });
            let again = edit.ops.iter().filter(|op| defines(op)).choose(random).cloned();
            again
                .zip(edit.ops.iter().rposition(defines))
                .into_iter()
                .for_each(|(again, at)| edit.ops[at] = again);
        }
        compare(seed, random, &edits, true);
    }
    assert!(large > 10 * seeds, "only {large} edits were large");
}

#[test]
fn pasting_moving_again_and_deleting_many_rows_leave_a_receivers_solve_nothing_to_do() {
    let (mut author, mut receiver, random) =
        (Layout::new(), Layout::new(), &mut ChaCha8Rng::seed_from_u64(1));
    let mut effort_of = |request: Request| {
        let before = receiver.effort();
        receiver.apply(&author.author(Writer::from_random(1), 1, &request).unwrap().edit);
        assert_eq!(checked_digest(&mut receiver, 1), author.digest());
        receiver.effort() - before
    };
    let shapes = Vec::from_iter((0..1_000).map(|nth| format!("s{nth}")));
    let creates =
        shapes.iter().map(|it| Request::Create { shape: it.clone(), kind: "box".into(), values: Vec::new() });
    let pairs = shapes.chunks(4).flat_map(|row| row.windows(2));
    let links = pairs.map(|pair| define(random, "A.x = B.x + 100", [&pair[1], &pair[0], &pair[0]]));
    assert_eq!(effort_of(Request::Batch(creates.chain(links).collect())), 1);
    let shift = Request::Move { shapes: shapes.clone(), dx: 5, dy: 0 };
    assert_eq!([shift.clone(), shift].map(&mut effort_of), [251, 1]);
    assert_eq!(
        effort_of(Request::Batch(shapes.into_iter().map(|shape| Request::Delete { shape }).collect())),
        1
    );
}
