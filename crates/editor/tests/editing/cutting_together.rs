//! Two people change crowded piping at once, with pastes, turns, mirrors, slopes and undos. Then a problem is listed, or each
//! fitting comes off its pipe by the length that it was made with, and only what somebody dragged has changed places or left what it touched.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::Layout;
use loft_piping::LayoutPiping;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::cutting::{self, FITTINGS, Ruler, mount, place_on_a_pipe, text_of};
use crate::desk::{Desk, seeds};

/// Each length that a fitting is made with, and its width. No two have the same sizes, so those tell its length whichever way it lies.
const SIZES: [[i64; 2]; 5] = [[270, 180], [50, 180], [130, 130], [60, 170], [200, 90]];

/// A main with a valve that 0.5.0 put on it, and a branch with no rank.
const OLD_PLANT: [&str; 17] = [
    r#"{"shape":"A","kind":"tank","x":-600,"y":-200,"w":600,"h":400}"#,
    r#"{"shape":"B","kind":"tank","x":4000,"y":-200,"w":600,"h":400}"#,
    r#"{"shape":"C","kind":"tank","x":1400,"y":3000,"w":600,"h":400}"#,
    r#"{"shape":"P","kind":"pipe","x2":4000,"bore":50,"start_on":"A","end_on":"B"}"#,
    r#"{"shape":"R","kind":"pipe","x1":1700,"x2":1700,"y2":3000,"bore":50,"start_on":"P","end_on":"C"}"#,
    r#"{"shape":"V","kind":"valve","x":1370,"y":-85,"w":60,"h":170,"dx":-600,"sits_on":"P"}"#,
    r#"{"constraint":"c1","eq":"P.x1 = A.right"}"#,
    r#"{"constraint":"c2","eq":"P.y1 = A.cy"}"#,
    r#"{"constraint":"c3","eq":"P.y2 = P.y1"}"#,
    r#"{"constraint":"c4","eq":"P.x2 = B.x"}"#,
    r#"{"constraint":"c5","eq":"P.y2 = B.cy"}"#,
    r#"{"constraint":"c6","eq":"R.y1 = P.y1"}"#,
    r#"{"constraint":"c7","eq":"R.x2 = R.x1"}"#,
    r#"{"constraint":"c8","eq":"R.x2 = C.cx"}"#,
    r#"{"constraint":"c9","eq":"R.y2 = C.y"}"#,
    r#"{"constraint":"c10","eq":"V.cx := max(min(P.x1, P.x2) + V.w / 2, min(max(P.x1, P.x2) - V.w / 2, (P.x1 + P.x2) / 2 + V.dx))"}"#,
    r#"{"constraint":"c11","eq":"V.cy = P.y1","adjust":["V.y"]}"#,
];

/// For each pipe, how far along it each fitting and each end of a branch is that was put on it.
type Places = BTreeMap<String, BTreeMap<(String, &'static str), f64>>;

fn places(desk: &Desk) -> Places {
    let mut places = Places::new();
    for shape in desk.all(&["pipe", "valve", "flange", "tee"]) {
        for (field, spot) in [("sits_on", ["cx", "cy"]), ("start_on", ["x1", "y1"]), ("end_on", ["x2", "y2"])]
        {
            let Some(pipe) = mount(desk, &shape, field) else { continue };
            let ruler = Ruler::along(desk, &pipe);
            let [along, aside] = ruler.measure(desk.of(&shape, spot));
            if aside < 0.01 && (0.01..ruler.length - 0.01).contains(&along) {
                places.entry(pipe).or_default().insert((shape.clone(), field), along);
            }
        }
    }
    places
}

/// How many pairs have kept their order, unless one has not, and neither was dragged or stood with what was.
fn compare(before: &Places, after: &Places, dragged: &BTreeSet<String>) -> Result<usize, String> {
    let mut kept = 0;
    for (pipe, then, now) in before.iter().filter_map(|(pipe, then)| Some((pipe, then, after.get(pipe)?))) {
        let was_dragged =
            |at: f64| then.iter().any(|(it, other)| dragged.contains(&it.0) && (other - at).abs() < 0.01);
        let both = then
            .iter()
            .filter(|it| !was_dragged(*it.1))
            .filter_map(|(it, &at)| Some((it, at, *now.get(it)?)));
        let both = Vec::from_iter(both);
        for (one, other) in both.iter().flat_map(|one| both.iter().map(move |other| (one, other))) {
            if one.1 < other.1 - 0.01 && one.2 > other.2 + 0.01 {
                return Err(format!("{:?} and {:?} have changed places on {pipe}", one.0, other.0));
            }
            kept += usize::from(one.1 < other.1 - 0.01);
        }
    }
    Ok(kept)
}

/// By pipe and two fittings on it, the gap between those.
type Gaps = BTreeMap<[String; 3], f64>;

fn gaps(desk: &Desk, places: &Places) -> Gaps {
    let mut gaps = Gaps::new();
    for (pipe, guests) in places {
        let (ruler, fittings) = (Ruler::along(desk, pipe), guests.keys().filter(|it| it.1 == "sits_on"));
        let spans = Vec::from_iter(fittings.filter_map(|it| Some((&it.0, ruler.span_of(desk, &it.0)?))));
        for (at, (one, own)) in spans.iter().enumerate() {
            for (other, theirs) in &spans[..at] {
                gaps.insert(
                    [pipe, one, other].map(String::clone),
                    (own[0] - theirs[1]).max(theirs[0] - own[1]),
                );
            }
        }
    }
    gaps
}

/// How many pairs still touch, unless two no longer do, and neither was dragged.
fn count_touching(before: &Gaps, after: &Gaps, dragged: &BTreeSet<String>) -> Result<usize, String> {
    let touching =
        before.iter().filter(|(it, gap)| **gap <= 5.0 && !it[1..].iter().any(|it| dragged.contains(it)));
    let mut both = touching.filter_map(|(pair, _)| Some((pair, *after.get(pair)?)));
    both.try_fold(0, |count, ([pipe, one, other], gap)| match gap <= 5.01 {
        true => Ok(count + 1),
        false => Err(format!("{one} and {other} touched on {pipe}, and are {gap} apart")),
    })
}

/// How many fittings have been measured, unless one has not got its length, or a pipe is cut wrongly.
fn measure(desk: &Desk) -> Result<usize, String> {
    let mut count = 0;
    for fitting in desk.all(&FITTINGS) {
        let sizes = desk.of(&fitting, ["w", "h"]).map(|it| it as i64);
        let made = SIZES.iter().find(|&&[length, width]| [[length, width], [width, length]].contains(&sizes));
        let [length, _] = made.ok_or(format!("{fitting} is {sizes:?}"))?;
        // A pipe may leave one that sits on another from the side.
        let is_tee = desk.host.layout.shape(&fitting).unwrap().kind() == "tee";
        let pipes = match is_tee || text_of(desk, &fitting, "sits_on").is_some() {
            true => Vec::from_iter(mount(desk, &fitting, "sits_on")),
            false => desk.all(&["pipe"]),
        };
        for [start, end] in pipes.iter().filter_map(|pipe| Ruler::along(desk, pipe).span_of(desk, &fitting)) {
            if (end - start - *length as f64).abs() > 0.01 {
                return Err(format!("{fitting} was made {length} long, and takes up {}", end - start));
            }
            count += 1;
        }
    }
    for pipe in desk.all(&["pipe"]).iter().filter(|it| Ruler::along(desk, it).length > 0.0) {
        cutting::judge(desk, pipe).map_err(|fault| format!("{pipe}: {fault}"))?;
    }
    Ok(count)
}

/// A pipe that runs mainly along one axis, with the names of that axis and of the other.
fn any_pipe(desk: &Desk, random: &mut ChaCha8Rng) -> Option<(String, [&'static str; 2])> {
    let pipe = desk.all(&["pipe"]).choose(random)?.clone();
    let [x1, y1, x2, y2] = desk.of(&pipe, ["x1", "y1", "x2", "y2"]);
    Some((pipe, if (x2 - x1).abs() >= (y2 - y1).abs() { ["x", "y"] } else { ["y", "x"] }))
}

struct Person {
    desk: Desk,
    /// All that they have dragged, which an undo may take back past something.
    dragged: BTreeSet<String>,
    /// Whether they have undone or redone something in this step.
    has_undone: bool,
}

impl Person {
    fn opening(layout: &Layout, seed: u64) -> Self {
        Self { desk: Desk::opening(layout, seed), dragged: BTreeSet::new(), has_undone: false }
    }

    /// Adds what they take past other things on purpose to `dragged`.
    fn act(&mut self, random: &mut ChaCha8Rng, dragged: &mut BTreeSet<String>) -> Option<()> {
        let desk = &mut self.desk;
        match random.random_range(0..24) {
            0..2 => {
                let (pipe, [run, _]) = any_pipe(desk, random)?;
                let ruler = Ruler::along(desk, &pipe);
                let [x, y] = ruler.at(ruler.length * random.random::<f64>()).map(|it| it as i64);
                let ([length, width], kind) = (*SIZES[3..].choose(random)?, FITTINGS.choose(random));
                let [w, h] = if run == "x" { [length, width] } else { [width, length] }.map(|it| it / 2);
                desk.call("place", json!({"kind": kind, "from": [x - w, y - h], "to": [x + w, y + h]}));
                // On another pipe, its other size may be its length.
                let fitting = desk.selected().pop()?;
                if mount(desk, &fitting, "sits_on") != Some(pipe) {
                    desk.run("undo");
                    desk.editor.start_afresh(&desk.host.layout);
                }
            }
            2..4 => {
                let (fitting, at) =
                    (desk.all(&FITTINGS).choose(random)?.clone(), place_on_a_pipe(desk, random)?);
                desk.select(&[&fitting]);
                let text = desk.run("copy");
                desk.call("paste", json!({"text": text, "at": at}));
            }
            4 => {
                let (pipe, [run, rise]) = any_pipe(desk, random)?;
                let fall = ["30".into(), format!("({pipe}.{run}2 - {pipe}.{run}1) / 5")];
                let (sign, fall) = (["=", ":="].choose(random)?, fall.choose(random)?);
                if !desk.define(&format!("{pipe}.{rise}2 {sign} {pipe}.{rise}1 + {fall}")) {
                    desk.call("fix", json!({"index": 0}));
                }
            }
            5..8 => {
                dragged.extend(self.dragged.iter().cloned());
                self.has_undone = true;
                desk.run(["undo", "undo", "redo"].choose(random)?);
            }
            8..11 => {
                let tank = desk.all(&["tank"]).choose(random)?.clone();
                let mut delta = [0.0; 2];
                delta[random.random_range(0..2)] = f64::from(random.random_range(-30..=30)) * 50.0;
                desk.drag(&[&tank], delta);
            }
            _ => {
                let shape = cutting::gesture(desk, random)?;
                self.dragged.insert(shape.clone());
                dragged.insert(shape);
            }
        }
        Some(())
    }
}

/// Whether no problem is listed, once the two have each other's edits.
fn meet([ana, ben]: &mut [Person; 2]) -> bool {
    ana.desk.exchange(&mut ben.desk);
    ana.desk.judge_for(&mut ben.desk);
    [&mut *ana, ben].into_iter().for_each(|it| _ = it.desk.run("dismiss"));
    ana.desk.host.layout.problems().is_empty()
}

#[test]
fn either_a_problem_is_listed_or_lengths_and_order_are_as_they_were_made() {
    let (mut measured, mut ordered, mut disorders, mut concurrent, mut touching) = (0, 0, 0, 0, 0);
    // In the last, a ripple leaves a pipe's end just inside the side of a valve.
    for seed in seeds(150).chain([4352]) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let start = if seed % 2 == 0 { Desk::with_main().0 } else { Desk::new(&OLD_PLANT) };
        let (mut sound, mut before) = (start.host.layout.clone(), places(&start));
        let (mut apart, mut met) = (gaps(&start, &before), Vec::new());
        let mut people = [2, 3].map(|seed| Person::opening(&sound, seed));
        for step in 0..50 {
            let (mut dragged, acting) =
                (BTreeSet::new(), *[&[0][..], &[1], &[0, 1], &[1, 0]].choose(&mut random).unwrap());
            for (turn, &who) in (0..).zip(acting) {
                let host = &mut people[who].desk.host;
                (host.now_us, host.states_in_full) = ((2 * step + turn + 1) * 1_000_000, true);
                host.has_roots = seed % 3 > 0 || step > 20;
                people[who].has_undone = false;
                people[who].act(&mut random, &mut dragged);
            }
            let is_sound = meet(&mut people);
            concurrent += usize::from(is_sound && acting.len() == 2);
            if !is_sound {
                disorders += people[0].desk.listed().iter().filter(|it| it["order"].is_string()).count();
                for &who in acting {
                    dragged.extend(people[who].dragged.iter().cloned());
                    people[who].desk.run("undo");
                }
                if !meet(&mut people) {
                    people = [2, 3].map(|seed| Person::opening(&sound, 2 * step + 10 + seed));
                    continue;
                }
            }
            let (desk, after) = (&people[0].desk, places(&people[0].desk));
            let gaps = gaps(desk, &after);
            // To undo the stretch that brought two together parts them again, by as much as they once were.
            let has_undone = !is_sound || acting.iter().any(|&who| people[who].has_undone);
            met.extend(apart.iter().filter(|it| *it.1 > 5.0).map(|(pair, gap)| (pair.clone(), *gap)));
            let is_back = |pair: &[String; 3]| {
                met.iter()
                    .any(|it| it.0 == *pair && gaps.get(pair).is_some_and(|gap| (gap - it.1).abs() < 0.01))
            };
            apart.retain(|pair, _| !(has_undone && is_back(pair)));
            let counts = measure(desk).and_then(|lengths| {
                Ok((lengths, compare(&before, &after, &dragged)?, count_touching(&apart, &gaps, &dragged)?))
            });
            let (lengths, pairs, rows) = counts.unwrap_or_else(|fault| {
                let (then, now) = (Desk::opening(&sound, 1).exported(), desk.exported());
                let [gone, new] = [then.difference(&now), now.difference(&then)]
                    .map(|it| Vec::from_iter(it.cloned()).join("\n"));
                let kept = Vec::from_iter(now.intersection(&then).cloned()).join("\n");
                panic!(
                    "seed {seed}, step {step}, by {acting:?}: {fault}\nwas\n{gone}\nis\n{new}\nbeside\n{kept}"
                )
            });
            (measured, ordered, touching) = (measured + lengths, ordered + pairs, touching + rows);
            (sound, before, apart) = (desk.host.layout.clone(), after, gaps);
        }
    }
    println!(
        "{measured} lengths, {ordered} pairs in order, {touching} touching, {disorders} listed out of order, {concurrent} concurrent steps"
    );
    assert!(measured > 0 && ordered > 0 && touching > 0 && disorders > 0 && concurrent > 0);
}
