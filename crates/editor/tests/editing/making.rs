//! Piping is drawn in space, dragged, turned and pasted. Then a problem is listed, or its pieces, fittings and gaps add up to
//! its centre lines. The other side of that sum is worked out here in floats, from places alone, with no tie read.

use std::collections::BTreeMap;

use loft_layout::{Layout, Value};
use loft_piping::{Fittings, Form, Item, LayoutPiping, Spool, Works};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::cutting::{FITTINGS, text_of};
use crate::desk::{Desk, seeds};
use crate::heights::{ROWS, SPOOL, STOCK};

type Vector = [f64; 3];
const NEAR: f64 = 0.01;
const GASKET: f64 = 5.0 + NEAR;

fn minus(one: Vector, other: Vector) -> Vector {
    [0, 1, 2].map(|axis| one[axis] - other[axis])
}

fn dot(one: Vector, other: Vector) -> f64 {
    (0..3).map(|axis| one[axis] * other[axis]).sum()
}

fn distance(one: Vector, other: Vector) -> f64 {
    dot(minus(one, other), minus(one, other)).sqrt()
}

fn row(bore: i64) -> [f64; 7] {
    ROWS.iter().find(|it| it.0 == bore).unwrap().1
}

fn height(desk: &Desk, shape: &str, field: &str) -> Option<f64> {
    let value = desk.host.layout.shape(shape)?.value(field);
    if let Some(Value::Number(height)) = value { Some(height as f64 / 1000.0) } else { None }
}

struct Pipe {
    name: String,
    ends: [Vector; 2],
    length: f64,
    way: Vector,
    bore: i64,
}

impl Pipe {
    fn all(desk: &Desk) -> Vec<Self> {
        let read = |name: String| {
            let [x1, y1, x2, y2, bore] = desk.of(&name, ["x1", "y1", "x2", "y2", "bore"]);
            let [z1, z2] = ["z1", "z2"].map(|field| height(desk, &name, field).unwrap_or(0.0));
            let ends = [[x1, y1, z1], [x2, y2, z2]];
            let length = distance(ends[0], ends[1]);
            Self { name, ends, length, way: minus(ends[1], ends[0]).map(|it| it / length), bore: bore as i64 }
        };
        desk.all(&["pipe"]).into_iter().map(read).filter(|it| it.length > 0.0).collect()
    }

    fn at(&self, along: f64) -> Vector {
        [0, 1, 2].map(|axis| self.ends[0][axis] + along * self.way[axis])
    }

    /// How far along its line a place is, if it is on that.
    fn along(&self, place: Vector, slack: f64) -> Option<f64> {
        Some(dot(minus(place, self.ends[0]), self.way))
            .filter(|&along| distance(self.at(along), place) < slack)
    }
}

/// How much there is of each thing, and the centre line that it all takes up.
#[derive(Default, Debug)]
struct Account {
    counts: BTreeMap<String, i64>,
    length: f64,
}

impl Account {
    fn add(&mut self, what: String, count: i64, length: f64) {
        *self.counts.entry(what).or_default() += count;
        self.counts.retain(|_, count| *count != 0);
        self.length += count as f64 * length;
    }

    fn weld(&mut self, bore: i64, count: i64) {
        self.add(format!("weld {bore}"), count, row(bore)[6]);
    }

    /// The welds of a fitting to its legs, with a reducer in each that is smaller.
    fn legs(&mut self, largest: i64, bores: impl Iterator<Item = i64>) {
        for bore in bores {
            self.weld(bore, 1);
            if bore < largest {
                self.add(format!("reducer {largest} {bore}"), 1, row(largest)[3]);
                self.weld(largest, 1);
            }
        }
    }
}

/// A fitting that is drawn, and each of its pipes with how far along that it is, and how far its symbol reaches.
struct Drawn<'a> {
    kind: String,
    centre: Vector,
    size: f64,
    pipes: Vec<(&'a Pipe, f64, f64)>,
}

impl<'a> Drawn<'a> {
    fn of(desk: &Desk, name: &str, pipes: &'a [Pipe]) -> Option<Self> {
        let [x, y, w, h] = desk.of(name, ["cx", "cy", "w", "h"]);
        let seat = pipes.iter().find(|it| Some(&it.name) == text_of(desk, name, "sits_on").as_ref())?;
        let on_its_seat = || {
            let flat = seat.way[0].hypot(seat.way[1]);
            seat.at(((x - seat.ends[0][0]) * seat.way[0] + (y - seat.ends[0][1]) * seat.way[1]) / flat / flat)
                [2]
        };
        let centre = [x, y, height(desk, name, "z").unwrap_or_else(on_its_seat)];
        let size =
            if matches!(text_of(desk, name, "facing").as_deref(), Some("up" | "down")) { h } else { w };
        let kind = desk.host.layout.shape(name)?.kind().to_owned();
        let place = |pipe: &'a Pipe| {
            let (along, flat) = (pipe.along(centre, 1.0)?, pipe.way[0].hypot(pipe.way[1]));
            let reach = size / 2.0 / if flat < 1e-6 { 1.0 } else { flat };
            let is_in_line = kind == "tee" || dot(pipe.way, seat.way).abs() > 0.99;
            (is_in_line && along + reach > -NEAR && along - reach < pipe.length + NEAR)
                .then_some((pipe, along, reach))
        };
        let pipes = pipes.iter().filter_map(place).collect();
        Some(Self { kind, centre, size, pipes })
    }

    /// Each pipe that comes out of it, with the way and how far it goes from its middle.
    fn legs(&self) -> impl Iterator<Item = (&'a Pipe, Vector, f64)> {
        let both = |&(pipe, along, reach): &(&'a Pipe, f64, f64)| {
            let sides =
                [(-1.0, along), (1.0, pipe.length - along)].into_iter().filter(move |it| it.1 > reach + NEAR);
            sides.map(move |(sign, far)| (pipe, pipe.way.map(|it| it * sign), far))
        };
        self.pipes.iter().flat_map(both)
    }
}

/// All but the pieces, the welds between lengths of stock, and what sharing a weld saves. `None` if a fitting is drawn
/// against something else than pipe, which the tests by hand cover.
fn by_ruler(desk: &Desk, pipes: &[Pipe]) -> Option<(Account, f64)> {
    let fittings =
        desk.all(&FITTINGS).iter().map(|name| Drawn::of(desk, name, pipes)).collect::<Option<Vec<_>>>()?;
    let (mut account, mut whole) = (Account::default(), pipes.iter().map(|it| it.length).sum::<f64>());
    for (at, fitting) in fittings.iter().enumerate() {
        let legs = Vec::from_iter(fitting.legs());
        let is_near = |other: &Drawn| {
            distance(other.centre, fitting.centre) < (other.size + fitting.size) * 0.75 + GASKET
        };
        let is_flush =
            legs.len() < 2 && fitting.kind == "flange" || legs.iter().any(|it| it.2 < fitting.size + GASKET);
        (!is_flush && !fittings[..at].iter().any(is_near)).then_some(())?;
        // A centre line runs to the middle of a fitting that covers its end.
        for &(pipe, along, reach) in &fitting.pipes {
            whole -= [along, pipe.length - along].into_iter().filter(|&far| far <= reach + NEAR).sum::<f64>();
        }
        let largest = fitting.pipes.iter().map(|it| it.0.bore).max()?;
        account.length += legs.len() as f64
            * match &*fitting.kind {
                "tee" => row(largest)[2],
                "flange" => row(largest)[4] / 2.0,
                _ => fitting.size / 2.0,
            };
        account.legs(largest, legs.iter().map(|it| it.0.bore));
    }
    let mut places = Vec::<Vector>::new();
    for pipe in pipes {
        for (end, far) in [(0, 0.0), (1, pipe.length)] {
            let covers = |it: &Drawn| {
                it.pipes.iter().any(|it| it.0.name == pipe.name && (it.1 - far).abs() <= it.2 + NEAR)
            };
            let is_open =
                text_of(desk, &pipe.name, ["start_open", "end_open"][end]).is_some_and(|it| !it.is_empty());
            // On a steep pipe, a symbol can reach a corner that the fitting itself is clear of.
            let meeting =
                || pipes.iter().filter(|it| it.ends.iter().any(|&at| distance(at, pipe.ends[end]) < NEAR));
            let hides = |it: &Drawn| {
                covers(it) && meeting().any(|other| it.pipes.iter().all(|own| own.0.name != other.name))
            };
            (!fittings.iter().any(hides)).then_some(())?;
            if !is_open
                && !fittings.iter().any(covers)
                && places.iter().all(|&it| distance(it, pipe.ends[end]) > NEAR)
            {
                places.push(pipe.ends[end]);
            }
        }
    }
    for place in places {
        let mut legs = Vec::new();
        for (pipe, along) in pipes.iter().filter_map(|it| Some((it, it.along(place, NEAR)?))) {
            let sides = [(-1.0, along), (1.0, pipe.length - along)];
            let is_open = |end: usize| {
                sides[end].1 < NEAR
                    && text_of(desk, &pipe.name, ["start_open", "end_open"][end])
                        .is_some_and(|it| !it.is_empty())
            };
            if sides.iter().all(|it| it.1 > -NEAR) && !is_open(0) && !is_open(1) {
                legs.extend(
                    sides.iter().filter(|it| it.1 > NEAR).map(|it| (pipe.bore, pipe.way.map(|at| at * it.0))),
                );
            }
        }
        let (largest, smallest) = (legs.iter().map(|it| it.0).max()?, legs.iter().map(|it| it.0).min()?);
        let [elbow90, elbow45, tee, reducer, _, radius, _] = row(largest);
        match legs[..] {
            [_] => continue,
            [one, other] => {
                let turn = (-dot(one.1, other.1)).clamp(-1.0, 1.0).acos();
                let is_that = |(angle, slack): (f64, f64)| (turn.to_degrees() - angle).abs() < slack + 0.0005;
                let (name, take_out) =
                    match [(0.0, 3.0), (45.0, 0.05), (90.0, 0.05)].into_iter().position(is_that) {
                        Some(0) if largest == smallest => {
                            account.weld(largest, 1);
                            continue;
                        }
                        Some(0) => {
                            account.add(format!("reducer {largest} {smallest}"), 1, reducer);
                            [largest, smallest].into_iter().for_each(|bore| account.weld(bore, 1));
                            continue;
                        }
                        Some(1) => ("45", elbow45),
                        Some(_) => ("90", elbow90),
                        None => ("bend", radius * (turn / 2.0).tan()),
                    };
                account.add(format!("{name} {largest}"), 1, 2.0 * take_out);
            }
            [_, _, _] => account.add(format!("tee {largest}"), 1, 3.0 * tee),
            // A pipe may cross a joint that it has no tie to.
            _ => return None,
        }
        account.legs(largest, legs.iter().map(|it| it.0));
    }
    Some((account, whole))
}

/// What does not add up, or else what was counted.
fn audit(desk: &Desk) -> Result<Option<Account>, String> {
    let (layout, pipes) = (&desk.host.layout, Pipe::all(desk));
    let (fittings, mut made, mut bare) = (Fittings::of(layout), Account::default(), 0.0);
    let mut extra_welds = Vec::new();
    for pipe in &pipes {
        let shape = layout.shape(&pipe.name).unwrap();
        let cutting = fittings.cutting(shape).ok_or(format!("{} has no cuts and no problem", pipe.name))?;
        for stretch in &cutting.stretches {
            match &stretch.item {
                Item::Piece if !(1.0..=STOCK).contains(&(stretch.length() as f64 / 1000.0)) => {
                    return Err(format!("{} has a piece of {} µm", pipe.name, stretch.length()));
                }
                Item::Piece => bare += stretch.length() as f64 / 1000.0,
                Item::Derived(it) if it.owner == shape.slot() => {
                    let bore = it.row.bore / 1000;
                    let what = match it.form {
                        Form::Elbow90 => format!("90 {bore}"),
                        Form::Elbow45 => format!("45 {bore}"),
                        Form::Bend { .. } => format!("bend {bore}"),
                        Form::Reducer { to_bore } => format!("reducer {bore} {}", to_bore / 1000),
                        _ => format!("{} {bore}", it.kind()),
                    };
                    made.add(what, 1, 0.0);
                }
                _ => {}
            }
        }
        for [before, weld, after] in cutting.stretches.array_windows() {
            let is_piece = [before, after].map(|it| matches!(it.item, Item::Piece));
            let is_own_bore = matches!(&weld.item, Item::Derived(it) if it.row.bore == pipe.bore * 1000);
            if weld.item.is_weld() && is_piece == [true; 2] {
                extra_welds.push((pipe.bore, 1, 0.0));
            } else if weld.item.is_weld() && is_piece == [false; 2] && is_own_bore {
                extra_welds.push((pipe.bore, -1, weld.length() as f64 / 1000.0 - row(pipe.bore)[6]));
            }
        }
    }
    let Some((mut wanted, whole)) = by_ruler(desk, &pipes) else { return Ok(None) };
    for (bore, count, slack) in extra_welds {
        wanted.weld(bore, count);
        wanted.length += slack;
    }
    if wanted.counts != made.counts {
        return Err(format!("it makes {:?}, and not {:?}", made.counts, wanted.counts));
    }
    let missing = whole - bare - wanted.length;
    if missing.abs() > 0.005 * pipes.len() as f64 {
        Err(format!("{missing} mm are not accounted for"))
    } else {
        Ok(Some(wanted))
    }
}

fn works(layout: &Layout) -> Works<'_> {
    Works::of(&Fittings::of(layout), &Vec::from_iter(layout.shapes().filter(|it| it.kind() == "pipe")))
}

/// Each piece is in one spool that is not too long, and each weld has two ends that are its gap apart.
fn audit_spools(works: &Works) -> Result<(), String> {
    let place = |(at, port): (usize, usize)| works.components[at].ports[port].at.map(|it| it as f64 / 1000.0);
    let mut lengths = vec![0.0; works.spools.len()];
    for weld in &works.welds {
        let [one, other] = weld.sides[..] else {
            return Err(format!("a weld has the sides {:?}", weld.sides));
        };
        let (gap, spools) =
            (distance(place(one), place(other)), [one, other].map(|it| works.components[it.0].spool));
        if (gap - row(weld.row.bore / 1000)[6]).abs() >= 1.0
            || !weld.is_field && (spools[0] != spools[1] || spools[0].is_none())
        {
            return Err(format!("the weld at {:?} has a gap of {gap}, between {spools:?}", place(one)));
        }
        spools[0].filter(|_| !weld.is_field).into_iter().for_each(|it| lengths[it] += gap);
    }
    for (at, component) in works.components.iter().enumerate() {
        let centre = component.centre.map(|it| it as f64 / 1000.0);
        let length: f64 = (0..component.ports.len()).map(|port| distance(centre, place((at, port)))).sum();
        match component.spool {
            Some(spool) => lengths[spool] += length,
            None if component.kind() == "pipe" => {
                return Err(format!("the piece at {centre:?} is in no spool"));
            }
            None => {}
        }
    }
    let names = BTreeMap::from_iter(
        works.spools.iter().zip(lengths).map(|(it, length)| (&it.name, (it.length, length))),
    );
    let is_right = |&(stated, length): &(i64, f64)| {
        (stated as f64 / 1000.0 - length).abs() < 0.05 && length < SPOOL + 0.05
    };
    (names.len() == works.spools.len() && names.values().all(is_right))
        .then_some(())
        .ok_or(format!("the spools are {names:?}"))
}

fn gesture(desk: &mut Desk, random: &mut ChaCha8Rng) -> Option<()> {
    let pipes = Pipe::all(desk);
    let (pipe, step) =
        (pipes.choose(random)?, |random: &mut ChaCha8Rng| f64::from(random.random_range(-12..=12)) * 130.0);
    let [x, y, z] = pipe
        .at(*[0.0, pipe.length, pipe.length * random.random_range(0.2..0.8)].choose(random)?)
        .map(f64::round);
    let turn = json!({"turn": (["clockwise", "mirror-across", "mirror-down"].choose(random))});
    desk.select(&[&pipe.name]);
    match random.random_range(0..20) {
        0..5 => {
            let far = pipes.choose(random)?.at(300.0).map(f64::round);
            let to = *[[x + 2.0 * step(random), y], [x, y + 2.0 * step(random)], [far[0], far[1]]]
                .choose(random)?;
            desk.call("drawPipe", json!({"points": [[x, y], to]}));
        }
        5..8 => _ = desk.call("addRiser", json!({"typed": (z + step(random)).to_string()})),
        8..10 => {
            _ = desk.call("place", json!({"kind": FITTINGS.choose(random), "from": [x, y], "to": [x, y]}))
        }
        10 => _ = desk.call("setHeight", json!({"last": null, "typed": (z + step(random)).to_string()})),
        11..13 => {
            let rise = *[pipe.length, pipe.length / 100.0, step(random)].choose(random)?;
            desk.call("setHeight", json!({"last": true, "typed": format!("{:.3}", pipe.ends[0][2] + rise)}));
        }
        13 => _ = desk.set(&pipe.name, "bore", &ROWS.choose(random)?.0.to_string()),
        14 => desk.slope(&pipe.name, *[20, -50, 1000].choose(random)?),
        15 => _ = desk.call("turn", turn),
        18 => {
            _ = desk.set(&pipe.name, "field_welds", &format!("{:.0}", pipe.length * random.random::<f64>()))
        }
        16 => {
            desk.call("selectMatches", json!({"query": "has kind"}));
            desk.call("turn", turn);
        }
        17 if pipes.len() < 8 => {
            desk.call("selectMatches", json!({"query": "has kind"}));
            let text = desk.run("copy");
            desk.call(
                "paste",
                json!({"text": text, "at": [x + 7.0 * step(random) + 17.0, y + 7.0 * step(random) + 17.0]}),
            );
        }
        _ => {
            let any = desk.all(&["pipe", "valve", "flange", "tee"]).choose(random)?.clone();
            desk.drag(&[&any], [step(random), step(random)].map(|it| it / 2.0));
        }
    }
    Some(())
}

#[test]
fn either_a_problem_is_listed_or_pieces_fittings_and_gaps_add_up_to_the_centre_line() {
    let (mut seen, mut states) = (BTreeMap::<String, i64>::new(), BTreeMap::<&str, usize>::new());
    for seed in seeds(150) {
        let (mut random, mut desk) = (ChaCha8Rng::seed_from_u64(seed), Desk::with_specified_pipe());
        for step in 0..40 {
            let before = desk.host.layout.clone();
            gesture(&mut desk, &mut random);
            desk.run("dismiss");
            // A run that has missed its pipe has no specification yet.
            desk.call("selectMatches", json!({"query": "kind = pipe and not has spec"}));
            desk.call("setSpec", json!({"typed": "S"}));
            desk.leave_open();
            desk.judge();
            desk.check_reach();
            let problems = desk.host.layout.problems();
            let listed = Vec::from_iter(desk.listed().iter().map(|it| it["name"].clone()));
            assert_eq!(listed, Vec::from_iter(problems.iter().map(|it| it.name())), "seed {seed}");
            let outcome = if problems.is_empty() {
                audit_spools(&works(&desk.host.layout)).and_then(|()| audit(&desk))
            } else {
                Ok(None)
            };
            let account = outcome.unwrap_or_else(|fault| {
                let mut file = Vec::new();
                loft_formats::write_layout(&desk.host.layout, &mut file).unwrap();
                panic!("seed {seed}, step {step}: {fault}\n{}", String::from_utf8_lossy(&file))
            });
            let state = problems
                .first()
                .map_or(if account.is_some() { "audited" } else { "not measured" }, |it| it.kind.as_str());
            *states.entry(state).or_default() += 1;
            let Some(account) = account else {
                desk = Desk::opening(&before, seed * 100 + step + 2);
                continue;
            };
            if step % 10 == 9 {
                let mut turned = Desk::opening(&desk.host.layout, 1);
                turned.call("selectMatches", json!({"query": "has kind"}));
                turned.call("turn", json!({"turn": "clockwise"}));
                let [old, new] = [&desk, &turned].map(|it| works(&it.host.layout));
                let serves = |(one, other): (&Spool, &Spool)| {
                    one.name == other.name && old.serves_as(one, &new, other)
                };
                let is_same =
                    old.spools.len() == new.spools.len() && old.spools.iter().zip(&new.spools).all(serves);
                assert!(is_same, "seed {seed}, step {step}: a turn of everything changes a spool");
            }
            for (what, count) in account.counts {
                *seen.entry(what.split(' ').next().unwrap().into()).or_default() += count;
            }
        }
    }
    println!("states: {states:?}; counted: {seen:?}");
    assert_eq!(Vec::from_iter(seen.keys()), ["45", "90", "bend", "reducer", "tee", "weld"]);
    assert!(states["audited"] > 10 * states.get("not measured").unwrap_or(&0), "{states:?}");
}
