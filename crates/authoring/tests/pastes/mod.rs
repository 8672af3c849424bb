//! Seeded work in large edits, at two sites.

use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Op, Request, Tuning, Value, Writer};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

/// The ways to compute each of `A`'s attributes from other shapes.
const LINKS: [&[&str]; 7] = [
    &["A.x = B.x + 100", "A.x = B.right + 20"],
    &[
        "A.y = B.y",
        "A.y = B.y + 3",
        "50 * A.y = B.y + 3",
        "A.cy = B.cy",
        "2 * A.y = 3 * B.y",
        "A.y := B.x + 5",
    ],
    &[
        "A.w = B.w",
        "A.w := max(B.h, C.h)",
        "A.w = B.w + 0 * C.load",
        "A.w = B.load - 1.5",
        "A.w = B.w + B.z - B.z",
    ],
    &["A.h = B.h + C.h", "A.h = B.h"],
    &["A.load := B.x * C.w / 100"],
    &["A.label := B.label & A.x"],
    &["A.part = B.part", "A.load = B.load", "A.load = 2"],
];

struct Site {
    layout: Layout,
    writer: Writer,
    /// How many of the edits so far it has.
    heard: usize,
    last: Option<Request>,
}

fn define(random: &mut ChaCha8Rng, link: &str, [a, b, c]: [&String; 3]) -> Request {
    let eq = link.replace('A', a).replace('B', b).replace('C', c);
    Request::Define { constraint: format!("c{}", random.random::<u32>()), eq, adjust: None, computes: None }
}

/// The same, now and then with quoted ids, or saying what it adjusts or computes.
fn define_somehow(random: &mut ChaCha8Rng, link: &str, shapes: [&String; 3]) -> Request {
    let shapes = shapes.map(|it| if random.random_ratio(1, 8) { format!("'{it}'") } else { it.clone() });
    let mut request = define(random, link, shapes.each_ref());
    if let (Request::Define { adjust, computes, .. }, true) = (&mut request, link.starts_with("A.x")) {
        *adjust = random.random_ratio(1, 10).then(|| vec![format!("{}.x", shapes[0])]);
        *computes = random
            .random_ratio(1, 10)
            .then(|| format!("{}.x", shapes[usize::from(adjust.is_none() && random.random())]));
    }
    request
}

fn paste(random: &mut ChaCha8Rng, old: &[String], most: usize) -> Request {
    let (stem, has_odd) = (random.random::<u32>(), random.random_ratio(1, 4));
    let new = Vec::from_iter((0..random.random_range(3..most)).map(|nth| format!("s{stem}_{nth}")));
    let create = |shape: &String| {
        let mut values =
            Vec::from(["x", "y", "w"].map(|it| (it.into(), Value::Number(random.random_range(0..9_000)))));
        let is_odd = has_odd && random.random_ratio(1, 30);
        let load = if is_odd { Value::Text("2".into()) } else { Value::Number(2_000) };
        values.extend((!is_odd || random.random()).then(|| ("load".into(), load)));
        Request::Create { shape: shape.clone(), kind: "box".into(), values }
    };
    let mut requests = Vec::from_iter(new.iter().map(create));
    for links in LINKS.choose_multiple(random, 3) {
        let (link, reach) = (links.choose(random).unwrap(), *[1, 3, usize::MAX].choose(random).unwrap());
        for at in 2..new.len() {
            let leader = random.random_range(at.saturating_sub(reach).max(1)..at);
            let leader = old.choose(random).filter(|_| random.random_ratio(1, 60)).unwrap_or(&new[leader]);
            requests.push(define_somehow(random, link, [&new[at], leader, &new[0]]));
        }
    }
    if random.random_ratio(1, 4) {
        requests.push(define(random, "A.x := 7", [&new[1]; 3]));
    }
    requests[new.len()..].shuffle(random);
    Request::Batch(requests)
}

/// A paste with the values that its links give, as one from the clipboard has.
fn copied(paste: Request, layout: &Layout) -> Request {
    let mut made = layout.clone();
    _ = made.author(Writer::from_random(9), 0, &paste);
    let Request::Batch(items) = paste else { return paste };
    let as_made = |item: Request| match &item {
        Request::Create { shape, .. } if let Some(shape) = made.shape(shape) => shape.request(),
        _ => item,
    };
    Request::Batch(items.into_iter().map(as_made).collect())
}

/// Gives this thread a tuning.
pub fn tune(tuning: Tuning) {
    (0..).map(Tuning::draw).find(|()| Tuning::current() == tuning);
}

/// Replaces some constraints, mostly with the same but for a gap and an id.
fn relinking(random: &mut ChaCha8Rng, layout: &Layout) -> Request {
    let mut all = Vec::from_iter(layout.constraints().map(|it| (it.name().into_owned(), it.eq())));
    all.sort();
    let count = random.random_range(2..60);
    let mut items = Vec::new();
    for (old, eq) in Vec::from_iter(all.choose_multiple(random, count).cloned()) {
        let gap = eq.rsplit_once(" + ").filter(|it| it.1.parse::<u32>().is_ok());
        let eq = match gap {
            Some((rest, _)) if random.random_ratio(7, 8) => format!("{rest} + {}", random.random_range(1..4)),
            _ => eq,
        };
        let constraint = if random.random() { old.clone() } else { format!("c{}", random.random::<u32>()) };
        items.push(Request::Remove { constraint: old });
        items.push(Request::Define { constraint, eq, adjust: None, computes: None });
    }
    Request::Batch(items)
}

fn any_request(random: &mut ChaCha8Rng, layout: &Layout, most: usize) -> Request {
    let raw = layout.raw();
    let mut shapes = Vec::from_iter(raw.shapes().map(|it| raw.shape_given_name(it).to_owned()));
    shapes.sort();
    if shapes.len() < most || random.random_ratio(1, 10) {
        let paste = paste(random, &shapes, most);
        return if random.random() { copied(paste, layout) } else { paste };
    }
    if random.random_ratio(1, 6) {
        let stem = shapes.choose(random).unwrap().split_inclusive('_').next().unwrap().to_owned();
        shapes.retain(|it| it.starts_with(&stem));
        return Request::Batch(shapes.into_iter().map(|shape| Request::Delete { shape }).collect());
    }
    if random.random_ratio(1, 4) {
        return relinking(random, layout);
    }
    if random.random() {
        shapes.shuffle(random);
    }
    let some = shapes.split_off(random.random_range(0..shapes.len() - 2));
    match random.random_range(0..9) {
        8 => {
            let sign = [">=", "="].choose(random).unwrap();
            let eq = format!("{0}.x - {1}.x {sign} {1}.x - {2}.x", some[0], some[1], some[some.len() - 1]);
            Request::Restate {
                constraint: format!("r{}", random.random::<u32>()),
                eq,
                adjust: None,
                computes: None,
            }
        }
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

pub fn checked_digest(layout: &mut Layout, seed: u64) -> [u8; 32] {
    layout.solve();
    assert_eq!(layout.self_check(), Ok(()), "seed {seed}");
    let raw = layout.raw();
    assert!(raw.shapes().all(|it| raw.shape_bytes(it) == raw.shape_record(it).size_bytes()), "seed {seed}");
    assert!(
        raw.constraints().all(|it| raw.constraint_bulk(it).bytes == raw.constraint_record(it).bulk().bytes),
        "seed {seed}"
    );
    layout.digest()
}

/// Two sites edit, and hear each other late. `look` is shown each request first. Returns the edits, and the digest that both end with.
pub fn work(
    seed: u64,
    random: &mut ChaCha8Rng,
    mut look: impl FnMut(&Layout, &Request),
) -> (Vec<Edit>, [u8; 32]) {
    let most = if Tuning::current() == Tuning::SMALL { 30 } else { 200 };
    let site =
        |number| Site { layout: Layout::new(), writer: Writer::from_random(number), heard: 0, last: None };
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
        let dragged = site.last.take().filter(|it| matches!(it, Request::Move { .. }) && random.random());
        let request = dragged.unwrap_or_else(|| any_request(random, &site.layout, most));
        site.last = Some(request.clone());
        look(&site.layout, &request);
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

/// No author makes an edit that clashes with itself, but any writer can send one.
pub fn make_clash(edits: &mut [Edit], random: &mut ChaCha8Rng) {
    for edit in edits {
        let defines = |op: &Op| matches!(op, Op::Define { .. });
        let again = edit.ops.iter().filter(|op| defines(op)).choose(random).cloned();
        again
            .zip(edit.ops.iter().rposition(defines))
            .into_iter()
            .for_each(|(again, at)| edit.ops[at] = again);
    }
}

/// A thousand boxes in rows of four, and the requests that make them.
pub fn rows(random: &mut ChaCha8Rng) -> (Vec<String>, Vec<Request>) {
    let shapes = Vec::from_iter((0..1_000).map(|nth| format!("s{nth}")));
    let creates =
        shapes.iter().map(|it| Request::Create { shape: it.clone(), kind: "box".into(), values: Vec::new() });
    let pairs = shapes.chunks(4).flat_map(|row| row.windows(2));
    let links = pairs.map(|pair| define(random, "A.x = B.x + 100", [&pair[1], &pair[0], &pair[0]]));
    (shapes.clone(), creates.chain(links).collect())
}
