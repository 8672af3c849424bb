//! Piping is drawn and pushed about at random. Plain geometry, which knows nothing of checks, says what is broken.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::Value;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::desk::Desk;

type Spot = [f64; 2];

/// What a person saw being made.
#[derive(Default)]
struct Drawn {
    equipment: Vec<String>,
    /// Each pipe, and how it ran when it was drawn.
    pipes: Vec<(String, Spot)>,
    /// The pipes of each run, in order.
    runs: Vec<Vec<String>>,
    /// How each pipe ran whenever a run was drawn.
    ways: Vec<(String, Spot)>,
    /// An end of a pipe, and the shape that it was put on.
    joins: Vec<(String, usize, String)>,
    /// A pipe, and a piece of equipment at an end of its run.
    serves: Vec<(String, String)>,
    /// A fitting, its pipe, and the axis that it lies along.
    fittings: Vec<(String, String, usize)>,
}

fn ends(desk: &Desk, shape: &str) -> [Spot; 2] {
    let is_pipe = desk.host.layout.shape(shape).unwrap().kind() == "pipe";
    let [a, b, c, d] =
        desk.of(shape, if is_pipe { ["x1", "y1", "x2", "y2"] } else { ["x", "y", "right", "bottom"] });
    [[a, b], [c, d]]
}

fn span([from, to]: [Spot; 2], axis: usize) -> [f64; 2] {
    [from[axis].min(to[axis]), from[axis].max(to[axis])]
}

fn touches(shape: [Spot; 2], spot: Spot) -> bool {
    (0..2).all(|axis| (span(shape, axis)[0] - 0.002..=span(shape, axis)[1] + 0.002).contains(&spot[axis]))
}

fn overlap_on(axis: usize, a: [Spot; 2], b: [Spot; 2]) -> bool {
    span(a, axis)[0] < span(b, axis)[1] - 1e-6 && span(b, axis)[0] < span(a, axis)[1] - 1e-6
}

fn overlap(a: [Spot; 2], b: [Spot; 2]) -> bool {
    (0..2).all(|axis| overlap_on(axis, a, b))
}

fn is_slanted([from, to]: [Spot; 2]) -> bool {
    from[0] != to[0] && from[1] != to[1]
}

/// Whether two pipes leave one spot along one line, each from one of its ends.
fn leave_together(a: ([Spot; 2], usize), b: ([Spot; 2], usize)) -> bool {
    let way = |(pipe, end): ([Spot; 2], usize)| [0, 1].map(|it| pipe[1 - end][it].total_cmp(&pipe[end][it]));
    a.0[a.1] == b.0[b.1] && way(a) == way(b) && a.0[0] != a.0[1]
}

/// Whether a fitting covers some of another shape, or a pipe runs within the bore of a parallel one.
fn share_room(desk: &Desk, one: &str, other: &str) -> bool {
    let [a, b] = [one, other].map(|shape| ends(desk, shape));
    let is_along = |axis: usize| {
        overlap_on(axis, a, b)
            && a.iter().all(|a| b.iter().all(|b| (a[1 - axis] - b[1 - axis]).abs() <= 25.0))
    };
    if one.starts_with('P') { (0..2).any(is_along) } else { overlap(a, b) }
}

impl Drawn {
    /// Each fault's kind, and the shapes of which a problem must name one.
    fn faults(&self, desk: &Desk) -> Vec<(&'static str, Vec<&String>)> {
        let at = |shape: &String| ends(desk, shape);
        let mut faults = Vec::new();
        for (pipe, _) in &self.pipes {
            faults.extend(is_slanted(at(pipe)).then(|| ("slanted", vec![pipe])));
        }
        for (pipe, end, host) in &self.joins {
            faults.extend((!touches(at(host), at(pipe)[*end])).then(|| ("loose", vec![pipe, host])));
        }
        for (index, (pipe, end, host)) in self.joins.iter().enumerate() {
            let twins = self.joins[..index].iter().filter(|other| other.2 == *host);
            let twins = twins.filter(|other| leave_together((at(pipe), *end), (at(&other.0), other.1)));
            faults.extend(twins.map(|other| ("doubled", vec![pipe, &other.0, host])));
        }
        for (pipe, shape) in &self.serves {
            faults.extend(overlap(at(pipe), at(shape)).then(|| ("through", vec![shape])));
        }
        for (index, (fitting, pipe, along)) in self.fittings.iter().enumerate() {
            let (body, line) = (at(fitting), at(pipe));
            let face = |side: usize| {
                std::array::from_fn(|axis| {
                    if axis == *along { body[side][axis] } else { (body[0][axis] + body[1][axis]) / 2.0 }
                })
            };
            faults.extend(
                (!touches(line, face(0)) || !touches(line, face(1))).then(|| ("off", vec![fitting, pipe])),
            );
            let others = self.fittings[..index].iter().filter(|other| other.1 == *pipe);
            faults.extend(
                others
                    .filter(|other| overlap_on(*along, body, at(&other.0)))
                    .map(|other| ("piled", vec![fitting, &other.0])),
            );
        }
        faults
    }

    /// The pipes that go straight back along the last one in their run that has a length, each after that one.
    fn folds(&self, desk: &Desk) -> Vec<[&String; 2]> {
        let mut folds = Vec::new();
        for run in &self.runs {
            let pipes =
                Vec::from_iter(run.iter().map(|it| (it, ends(desk, it))).filter(|(_, at)| at[0] != at[1]));
            let back = pipes
                .windows(2)
                .filter(|it| !is_slanted(it[0].1) && leave_together((it[0].1, 1), (it[1].1, 0)));
            folds.extend(back.map(|it| [it[0].0, it[1].0]));
        }
        folds
    }

    /// A pipe that has turned round may be listed, and so may one that it has led through a shape.
    fn has_turned(&self, desk: &Desk, shape: &str) -> bool {
        self.ways.iter().filter(|it| it.0 == shape).any(|(pipe, run)| {
            let [from, to] = ends(desk, pipe);
            (0..2).any(|axis| (to[axis] - from[axis]) * run[axis] < 0.0)
        })
    }

    fn draw(&mut self, desk: &mut Desk, random: &mut ChaCha8Rng) {
        let pipes = self.pipes.iter().map(|it| &it.0).filter(|pipe| !is_slanted(ends(desk, pipe)));
        let valves = self.fittings.iter().map(|it| &it.0);
        let hosts: Vec<String> =
            [self.equipment.clone(), self.equipment.clone(), pipes.chain(valves).cloned().collect()].concat();
        let [first, last] = [(); 2].map(|()| {
            let [from, to] = ends(desk, hosts.choose(random).unwrap());
            let share = *[[0.5, 0.5], [0.5, 0.5], [0.0, 0.5], [0.5, 1.0]].choose(random).unwrap();
            [0, 1].map(|axis| (from[axis] + (to[axis] - from[axis]) * share[axis]) as i64)
        });
        let turn = |random: &mut ChaCha8Rng| [(); 2].map(|()| random.random_range(-10..50) * 100 + 37);
        let points = match random.random_range(0..6) {
            0 => vec![first, turn(random), last],
            1 => vec![first, turn(random), turn(random), first],
            _ => vec![first, last],
        };
        desk.run("dismiss");
        if desk.call("drawPipe", json!({"points": points})) != true {
            assert!(desk.problem().is_null(), "{}", desk.problem());
            return;
        }
        let run = desk.selected();
        for (pipe, end) in [(&run[0], 0), (&run[run.len() - 1], 1)] {
            // The inspector says what an end is joined to.
            let field = format!("{pipe}.{}", ["x1", "x2"][end]);
            let fields = [field.clone(), field.replace(".x", ".y")];
            let joint = desk.equations().into_iter().find_map(|eq| {
                let (left, right) = eq.split_once(" = ")?;
                let host = right.split('.').next()?.to_owned();
                (fields.iter().any(|it| it == left) && host != *pipe).then_some(host)
            });
            let Some(host) = joint else {
                desk.call(
                    "declareOpen",
                    json!({"attributes": [format!("{pipe}.{}", ["start_open", "end_open"][end])]}),
                );
                continue;
            };
            // A run that is aimed at the inside of a tank is meant to be there.
            let next = points[[1, points.len() - 2][end]].map(|it| it as f64);
            if !host.starts_with(['P', 'F']) && !overlap([next; 2], ends(desk, &host)) {
                self.serves.extend(run.iter().map(|pipe| (pipe.clone(), host.clone())));
            }
            self.joins.push((pipe.clone(), end, host));
        }
        self.joins.extend(run.windows(2).map(|pair| (pair[1].clone(), 0, pair[0].clone())));
        let way = |pipe: &String| {
            let [from, to] = ends(desk, pipe);
            (pipe.clone(), [to[0] - from[0], to[1] - from[1]])
        };
        self.pipes.extend(run.iter().map(way));
        self.runs.push(run);
        self.ways.extend(self.pipes.iter().map(|it| way(&it.0)));
    }

    fn fit(&mut self, desk: &mut Desk, random: &mut ChaCha8Rng) {
        let Some((pipe, _)) = self.pipes.choose(random) else { return };
        let ([from, to], share) = (ends(desk, pipe), random.random_range(0.0..1.0));
        let at = [0, 1].map(|axis| (from[axis] + (to[axis] - from[axis]) * share) as i64);
        let fitting = desk.put(["valve", "valve", "flange"].choose(random).unwrap(), at);
        let mount = desk.host.layout.get(&format!("{fitting}.sits_on"));
        let Some(Value::Text(pipe)) = mount else { return drop(desk.run("delete")) };
        let along = usize::from(desk.text(&format!("{fitting}.facing")) == "down");
        self.fittings.push((fitting, pipe, along));
    }

    /// Each pipe, with each two of its fittings and branches, of which the first is nearer to its start.
    fn orders(&self, desk: &Desk) -> Vec<[String; 3]> {
        let middle = |[from, to]: [Spot; 2]| [0, 1].map(|axis| (from[axis] + to[axis]) / 2.0);
        let fittings = self.fittings.iter().map(|it| (&it.1, &it.0, middle(ends(desk, &it.0))));
        let branches = self.joins.iter().map(|it| (&it.2, &it.0, ends(desk, &it.0)[it.1]));
        let guests = Vec::from_iter(fittings.chain(branches).filter(|it| it.0.starts_with('P')));
        let mut orders = Vec::new();
        for (pipe, first, at) in &guests {
            let [from, to] = ends(desk, pipe);
            let is_further =
                |other: Spot| (0..2).map(|it| (other[it] - at[it]) * (to[it] - from[it])).sum::<f64>() > 0.0;
            let further = guests.iter().filter(|it| it.0 == *pipe && is_further(it.2));
            orders.extend(further.map(|it| [*pipe, *first, it.1].map(String::clone)));
        }
        orders
    }

    fn push_about(&self, desk: &mut Desk, random: &mut ChaCha8Rng) {
        let names = self.equipment.iter().chain(self.pipes.iter().map(|it| &it.0));
        let names: Vec<&String> = names.chain(self.fittings.iter().map(|it| &it.0)).collect();
        let (name, tank) = (names.choose(random).unwrap().as_str(), self.equipment.choose(random).unwrap());
        let delta = [(); 2].map(|()| f64::from(random.random_range(-12..=12)) * 100.0);
        match random.random_range(0..8) {
            0 => drop(desk.set(
                tank,
                ["w", "h"].choose(random).unwrap(),
                &random.random_range(-200..900).to_string(),
            )),
            1 | 2 => {
                desk.select(&[name]);
                let side = ["low", "high"].choose(random);
                desk.drag_handle(json!([side, side]), delta, false);
            }
            3 => drop(desk.constrain(&[tank], ["lock", "unlock"].choose(random).unwrap())),
            _ => desk.drag(&[name], delta),
        }
    }
}

#[test]
fn whatever_is_broken_is_listed_and_sound_piping_is_not() {
    let (mut seen, mut sound, mut folds) = (BTreeMap::<_, u32>::new(), 0, 0);
    let is_fold = |problem: &serde_json::Value| problem["title"].as_str().unwrap().contains("doubles back");
    for seed in 0..300 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let tank = |(name, x, y)| {
            json!({"shape": name, "kind": "tank", "x": x, "y": y, "w": 600, "h": 400}).to_string()
        };
        let tanks = [("A", 0, 0), ("B", 3000, 0), ("C", 0, 3000), ("D", 3000, 2500)].map(tank);
        let mut desk = Desk::new(&tanks.each_ref().map(String::as_str));
        let mut drawn = Drawn { equipment: ["A", "B", "C", "D"].map(Into::into).into(), ..Drawn::default() };
        for eq in ["B.y = A.y", "C.cx = A.cx", "A.x := 0", "C.x := 0"] {
            if random.random_bool(0.4) {
                desk.define(eq);
            }
        }
        let mut orders = BTreeSet::new();
        for step in 0..30 {
            match (step, random.random_range(0..10)) {
                (..2, _) | (_, 0) => drawn.draw(&mut desk, &mut random),
                (..5, _) | (_, 1) => drawn.fit(&mut desk, &mut random),
                _ => drawn.push_about(&mut desk, &mut random),
            }
            desk.judge();
            orders.extend(drawn.orders(&desk));
            let (faults, listed) = (drawn.faults(&desk), desk.listed());
            for (kind, shapes) in &faults {
                let names = |shape: &&String| {
                    listed.iter().any(|it| it["shapes"].as_array().unwrap().contains(&json!(shape)))
                };
                // A pipe that turns back into its equipment is named by itself.
                let turned = drawn.serves.iter().filter(|it| shapes.contains(&&it.1)).map(|it| &it.0);
                let is_listed = shapes.iter().any(names)
                    || (*kind == "through" && turned.into_iter().any(|it| names(&it)));
                assert!(is_listed, "seed {seed}, step {step}: {shapes:?} {kind}, but {listed:?}");
                *seen.entry(*kind).or_default() += 1;
            }
            for [first, back] in drawn.folds(&desk) {
                let is_listed = listed.iter().any(|it| is_fold(it) && it["shapes"][0] == **back);
                assert!(
                    is_listed,
                    "seed {seed}, step {step}: {back} goes back along {first}, but {listed:?}"
                );
                folds += 1;
            }
            if faults.is_empty() {
                let pipes: Vec<_> = drawn.pipes.iter().map(|it| ends(&desk, &it.0)).collect();
                let has_turned = drawn.ways.iter().any(|it| drawn.has_turned(&desk, &it.0));
                let is_true = |problem: &serde_json::Value| {
                    let shapes = problem["shapes"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
                    match Vec::from_iter(shapes)[..] {
                        [shape] if problem["name"].as_str().unwrap().starts_with("flat:") => {
                            (0..2).any(|axis| ends(&desk, shape)[0][axis] == ends(&desk, shape)[1][axis])
                        }
                        [host, pipe] if problem["name"].as_str().unwrap().starts_with("through:") => {
                            has_turned && overlap(ends(&desk, pipe), ends(&desk, host))
                        }
                        [pipe, one, other] if problem["order"] == pipe => {
                            drawn.orders(&desk).contains(&[pipe, one, other].map(String::from))
                                && orders.contains(&[pipe, other, one].map(String::from))
                        }
                        [one, other] if is_fold(problem) => (0..4).any(|which| {
                            leave_together((ends(&desk, one), which % 2), (ends(&desk, other), which / 2))
                        }),
                        [one, other, ..] if problem["name"].as_str().unwrap().starts_with("overlap:") => {
                            share_room(&desk, one, other)
                        }
                        ref shapes => shapes.iter().any(|it| drawn.has_turned(&desk, it)),
                    }
                };
                assert!(
                    listed.iter().all(is_true),
                    "seed {seed}, step {step}: {pipes:?} is sound, but {listed:?}"
                );
                sound += usize::from(!has_turned);
            }
        }
    }
    println!("faults {seen:?}, folds {folds}, sound states {sound}");
    assert!(folds > 0);
    assert!(seen.len() == 6 && seen.values().all(|&count| count > 50) && sound > 500, "{seen:?} {sound}");
}
