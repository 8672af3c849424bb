//! Seeded runs that each keep to a few kinds of equation, on layouts large enough for the solver's caches in any build.
//!
//! A fault that needs three particular things at once hides in a broad vocabulary, and is common in a narrow one.
//! The author solves after every edit, and the other copies merge many before they do.

#[allow(dead_code, reason = "these runs make their own requests")]
mod support;

use loft_authoring::Authoring;
use loft_layout::{Layout, Request, Value, Writer};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

struct Vocabulary {
    /// Over the shapes A, B and C, with N for a number.
    equations: &'static [&'static str],
    fields: &'static [&'static str],
}

const TEXTS: Vocabulary = Vocabulary {
    equations: &[
        "A.label = B.label",
        "A.label = B.part",
        "A.part := B.label",
        "A.part := B.label & \"-N\"",
        "A.label := B.label & \" N\"",
        "A.part := B.label & \" N \" & C.label",
    ],
    fields: &["label", "part"],
};

const FORMULAS: Vocabulary = Vocabulary {
    equations: &[
        "A.x := B.x + N",
        "A.x := max(B.right, C.x) - N",
        "A.y := B.x * C.w / B.y",
        "A.x := B.x + abs(C.y) / N",
        "A.w := min(B.x, C.y) * 1000",
        "A.y := B.y + (C.y - B.y) * (A.x - B.x) / (C.x - B.x)",
        "A.label := B.x / 7 & C.label",
    ],
    fields: &["x", "y", "w"],
};

/// A lock spreads through the links that it meets, so there are some of those too.
const LOCKS: Vocabulary = Vocabulary {
    equations: &["A.x := N", "A.w := N", "A.x = B.x + N", "A.x = B.right", "A.x + B.x = C.x", "A.w = B.w"],
    fields: &["x", "w"],
};

struct Run {
    random: ChaCha8Rng,
    equations: Vec<&'static str>,
    fields: &'static [&'static str],
    shapes: usize,
    /// Shapes hang on one of so many first ones, or else on their neighbours.
    hubs: Option<usize>,
    /// Every definition so far, in force or not.
    definitions: Vec<Request>,
}

fn create(shape: usize) -> Request {
    let values = vec![("label".into(), Value::Text(format!("L{shape}"))), ("w".into(), Value::Number(7))];
    Request::Create { shape: format!("S{shape}"), kind: "box".into(), values }
}

impl Run {
    fn define(&mut self, shape: usize, strays_one_in: u32) -> Request {
        let near = self.hubs.map_or(shape.saturating_sub(3)..shape.max(1), |hubs| 0..hubs);
        let parent = if self.random.random_ratio(1, strays_one_in) { 0..self.shapes } else { near };
        let shapes = [shape, self.random.random_range(parent), self.random.random_range(0..self.shapes)];
        let mut eq = self.equations.choose(&mut self.random).unwrap().replace('N', &(shape + 1).to_string());
        for (slot, shape) in ["A.", "B.", "C."].into_iter().zip(shapes) {
            eq = eq.replace(slot, &format!("S{shape}."));
        }
        let is_one_way = self.random.random_ratio(1, 6);
        let adjust = eq.split(' ').next().filter(|_| is_one_way).map(|left| vec![left.to_owned()]);
        let constraint = format!("c{}", self.definitions.len());
        self.definitions.push(Request::Define { constraint, eq, adjust, computes: None });
        self.definitions[self.definitions.len() - 1].clone()
    }

    fn set(&mut self, shape: usize) -> Request {
        let field = *self.fields.choose(&mut self.random).unwrap();
        let reach = *[3, 500_000, 500_000, 1 << 36, 1 << 39].choose(&mut self.random).unwrap();
        let value = match (field, self.random.random_range(-reach..reach)) {
            ("label" | "part", number) => Value::Text(format!("t{number}")),
            (_, number) => Value::Number(number),
        };
        Request::Set { values: vec![(format!("S{shape}.{field}"), value)] }
    }

    fn request(&mut self) -> Request {
        let shape = self.random.random_range(0..self.shapes);
        let earlier = self.definitions.choose(&mut self.random).unwrap().clone();
        match (self.random.random_range(0..100), earlier) {
            (0..40, _) => self.set(shape % 2),
            (40..55, _) => self.set(shape),
            (55..65, _) => self.define(shape, 1),
            (65..75, _) => Request::Batch(vec![self.define(shape, 1), self.set(0)]),
            (75..85, Request::Define { constraint, .. }) => Request::Remove { constraint },
            (85..88, _) => {
                Request::Batch(vec![Request::Delete { shape: format!("S{shape}") }, create(shape)])
            }
            (88..94, _) => Request::Batch(vec![self.request(), self.request()]),
            (_, earlier) => earlier,
        }
    }
}

fn play(vocabulary: &Vocabulary) {
    for seed in support::seeds(150) {
        loft_layout::Tuning::draw(seed);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let kinds = random.random_range(2..6);
        let equations = vocabulary.equations.choose_multiple(&mut random, kinds).copied().collect();
        let (shapes, hubs) =
            ([12, 60, 400][seed as usize % 3], [None, Some(1), Some(2)][seed as usize / 3 % 3]);
        let mut run = Run { random, equations, fields: vocabulary.fields, shapes, hubs, definitions: vec![] };
        let mut requests = vec![Request::Batch((0..shapes).map(create).collect())];
        requests.extend((2..shapes).map(|shape| run.define(shape, 8)));
        let built = requests.len();
        requests.extend((0..300).map(|_| run.request()));

        let (mut author, mut others) = (Layout::new(), [Layout::new(), Layout::new()]);
        for (step, request) in requests.iter().enumerate() {
            let Ok(authored) = author.author(Writer::from_random(1), 1, request) else { continue };
            for (other, solves_one_in) in others.iter_mut().zip([2, 9]) {
                other.apply(&authored.edit);
                if step >= built && run.random.random_ratio(1, solves_one_in) {
                    other.solve();
                    other.self_check().unwrap();
                    assert_eq!(other.size_bytes(), author.size_bytes());
                }
            }
            if step >= built && run.random.random_ratio(1, 60) {
                author.self_check().unwrap();
                others[0] = Layout::load(&author.snapshot()).unwrap();
            }
        }
        for other in &mut others {
            other.solve();
            assert_eq!(other.digest(), author.digest());
        }
    }
}

#[test]
fn texts_alone_leave_the_reference_solution() {
    play(&TEXTS);
}

#[test]
fn formulas_alone_leave_the_reference_solution() {
    play(&FORMULAS);
}

#[test]
fn locks_alone_leave_the_reference_solution() {
    play(&LOCKS);
}

#[test]
fn a_label_that_is_linked_while_its_source_changes_is_never_looked_up_by_a_sum() {
    let define = |constraint: String, eq| Request::Define { constraint, eq, adjust: None, computes: None };
    let set = |name: String, text| Request::Set { values: vec![(name, Value::Text(text))] };
    let (mut author, mut server) = (Layout::new(), Layout::new());
    let mut send = |requests: Vec<Request>| {
        server.apply(&author.author(Writer::from_random(1), 1, &Request::Batch(requests)).unwrap().edit);
        server.solve();
        server.self_check().unwrap();
    };
    let triple = |at: usize| {
        let part = format!("S{at}.part := S0.part & \"-{at}\"");
        let plate = format!("S{}.label := S0.part & \" {at} \" & S{}.label", at + 2, at + 1);
        [
            create(at),
            create(at + 1),
            create(at + 2),
            define(format!("v{at}"), part),
            define(format!("p{at}"), plate),
        ]
    };
    send([create(0)].into_iter().chain((1..300).step_by(3).flat_map(triple)).collect());
    for hull in ["H1", "H2"] {
        send(vec![set("S0.part".into(), hull.into())]);
    }
    for at in (1..30).step_by(3) {
        send(vec![set(format!("S{}.label", at + 1), format!("spare {at}"))]);
        let link = define(format!("t{at}"), format!("S{}.label = S{at}.part", at + 1));
        send(vec![link, set("S0.part".into(), format!("hull {at}"))]);
    }
    assert_eq!(server.get("S3.label"), Some(Value::Text("hull 28 1 hull 28-1".into())));
}
