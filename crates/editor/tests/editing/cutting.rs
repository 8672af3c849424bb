//! Crowded piping is made and changed by gestures. Then a problem is listed, or the cut list is what a ruler would give.

use loft_drawing::pose::Pose;
use loft_piping::{Fittings, LayoutPiping, ShapePiping};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::desk::{Desk, seeds};

pub const FITTINGS: [&str; 3] = ["valve", "flange", "tee"];
const RADIUS: f64 = 25.0;
const SLACK: f64 = 0.01;

pub fn text_of(desk: &Desk, shape: &str, field: &str) -> Option<String> {
    Some(desk.host.layout.shape(shape)?.attribute(field)?.text()?.into())
}

/// The pipe that a fitting or an end was put on, if that is still there.
pub fn mount(desk: &Desk, shape: &str, field: &str) -> Option<String> {
    text_of(desk, shape, field)
        .filter(|name| desk.host.layout.shape(name).is_some_and(|it| it.kind() == "pipe"))
}

/// A pipe, as a ruler that is laid along it.
pub struct Ruler {
    start: [f64; 2],
    way: [f64; 2],
    pub length: f64,
    /// What its ends were put on.
    mounts: [Option<String>; 2],
}

impl Ruler {
    pub fn along(desk: &Desk, pipe: &str) -> Self {
        let [x1, y1, x2, y2] = desk.of(pipe, ["x1", "y1", "x2", "y2"]);
        let length = (x2 - x1).hypot(y2 - y1);
        let mounts = ["start_on", "end_on"].map(|field| text_of(desk, pipe, field));
        Self { start: [x1, y1], way: [x2 - x1, y2 - y1].map(|it| it / length.max(1e-9)), length, mounts }
    }

    pub fn at(&self, along: f64) -> [f64; 2] {
        [0, 1].map(|axis| self.start[axis] + self.way[axis] * along)
    }

    /// How far along it a place is, and how far aside.
    pub fn measure(&self, [x, y]: [f64; 2]) -> [f64; 2] {
        let [x, y] = [x - self.start[0], y - self.start[1]];
        [x * self.way[0] + y * self.way[1], (x * self.way[1] - y * self.way[0]).abs()]
    }

    fn is_parallel_to(&self, other: &Self) -> bool {
        (self.way[0] * other.way[1] - self.way[1] * other.way[0]).abs() < 0.19
    }

    /// From where to where it has a fitting that is drawn in line with it.
    pub fn span_of(&self, desk: &Desk, fitting: &str) -> Option<[f64; 2]> {
        let (shape, is_upright) = (desk.host.layout.shape(fitting)?, self.way[1].abs() > self.way[0].abs());
        let flows_upright = Pose::of_shape(shape).is_upright() != (shape.kind() == "flange");
        let [along, aside] = self.measure(desk.of(fitting, ["cx", "cy"]));
        let half = desk.of(fitting, ["w", "h"])[usize::from(is_upright)] / 2.0;
        let is_spare = shape.ends().any(|it| it.is_declared());
        // A pipe only crosses a valve or a flange that sits on another at an angle.
        let is_crossed = shape.kind() != "tee"
            && mount(desk, fitting, "sits_on").is_some_and(|it| !Self::along(desk, &it).is_parallel_to(self));
        let is_in_line = aside <= if is_spare { 1.0 } else { RADIUS + 0.002 }
            && !is_crossed
            && (shape.kind() == "tee" || flows_upright == is_upright);
        // A pipe that is drawn from a flange starts at its middle. A spare one that merely lies across its end is not in it.
        let is_inside = aside < desk.of(fitting, ["h", "w"])[usize::from(is_upright)] / 2.0;
        let starts_there = (aside < SLACK && !is_spare
            || is_inside && self.mounts.iter().flatten().any(|it| it == fitting))
            && [0.0, self.length].iter().any(|end| (along - end).abs() < SLACK);
        let (axis, middle) = (usize::from(is_upright), desk.of(fitting, ["cx", "cy"]));
        let [start, end] = [0.0, self.length].map(|end| self.at(end)[axis] - middle[axis]);
        let is_between_its_faces = start.min(end) < half - SLACK && start.max(end) > SLACK - half;
        ((is_in_line || starts_there) && is_between_its_faces).then_some([along - half, along + half])
    }

    /// From where to where it is inside a fitting that it was drawn from, and leaves by the side.
    fn stub_in(&self, desk: &Desk, fitting: &str) -> Option<[f64; 2]> {
        let end = self.mounts.iter().position(|it| it.as_deref() == Some(fitting))?;
        let (from, way) = (self.at([0.0, self.length][end]), self.way.map(|it| [it, -it][end]));
        let (low, size) = (desk.of(fitting, ["x", "y"]), desk.of(fitting, ["w", "h"]));
        let inside = [0, 1].map(|axis| from[axis] - low[axis]);
        let to_face = |axis: usize| if way[axis] > 0.0 { size[axis] - inside[axis] } else { inside[axis] } / way[axis].abs();
        let depth = to_face(0).min(to_face(1));
        let is_inside = (0..2).all(|axis| 0.0 < inside[axis] && inside[axis] < size[axis]);
        is_inside.then_some([[0.0, depth], [self.length - depth, self.length]][end])
    }
}

impl Desk {
    pub fn cuts(&self, pipe: &str) -> Vec<f64> {
        let fittings = Fittings::of(&self.host.layout);
        let pieces = fittings.pieces(self.host.layout.shape(pipe).unwrap());
        pieces.expect("it has a length").iter().map(|piece| piece.length as f64 / 1000.0).collect()
    }

    pub fn all(&self, kinds: &[&str]) -> Vec<String> {
        self.host.layout.shapes().filter(|it| kinds.contains(&it.kind())).map(|it| it.name().into()).collect()
    }
}

/// What is wrong with a pipe or its pieces, or else how many fittings it has.
pub fn judge(desk: &Desk, pipe: &str) -> Result<usize, String> {
    let ruler = Ruler::along(desk, pipe);
    for other in desk.all(&["pipe"]).iter().filter(|it| *it != pipe) {
        let [one, two] = [["x1", "y1"], ["x2", "y2"]].map(|end| ruler.measure(desk.of(other, end)));
        let shared = one[0].max(two[0]).min(ruler.length) - one[0].min(two[0]).max(0.0);
        if one[1].max(two[1]) < 10.0 && shared > 11.0 {
            return Err(format!("{other} is hidden in it"));
        }
    }
    let taken = |fitting: &String| ruler.span_of(desk, fitting).or_else(|| ruler.stub_in(desk, fitting));
    let mut spans = Vec::from_iter(desk.all(&FITTINGS).iter().filter_map(taken));
    spans.sort_by(|one, other| one[0].total_cmp(&other[0]));
    if spans.windows(2).any(|pair| pair[0][1] > pair[1][0] + SLACK) {
        return Err(format!("its fittings overlap: {spans:?}"));
    }
    let marks = [&[0.0], spans.as_flattened(), &[ruler.length]].concat();
    let gaps = marks.chunks(2).map(|gap| gap[1].min(ruler.length) - gap[0].max(0.0));
    let cuts = Vec::from_iter(desk.cuts(pipe).into_iter().filter(|&cut| cut >= 1.0));
    let from = |shortest: f64| Vec::from_iter(gaps.clone().filter(|&gap| gap >= shortest));
    let is_cut = |wanted: &[f64]| {
        wanted.len() == cuts.len() && wanted.iter().zip(&cuts).all(|(one, other)| (one - other).abs() < SLACK)
    };
    // On a slope, a gap within a rounding of the shortest piece may be one or not.
    let wanted = from(1.0 - 0.0005);
    match is_cut(&wanted) || !ruler.way.contains(&0.0) && is_cut(&from(1.0 + 0.0005)) {
        true => Ok(spans.len()),
        false => Err(format!("it is cut {cuts:?}, and not {wanted:?}")),
    }
}

/// A place on a pipe, which is often at an end or close to one.
pub fn place_on_a_pipe(desk: &Desk, random: &mut ChaCha8Rng) -> Option<[i64; 2]> {
    let ruler = Ruler::along(desk, desk.all(&["pipe"]).choose(random)?);
    let along = *[0.0, 150.0, ruler.length / 2.0, ruler.length * random.random::<f64>()].choose(random)?;
    Some(ruler.at(if random.random() { along } else { ruler.length - along }).map(|it| it.round() as i64))
}

/// Gives the shape that it has dragged, if it has.
pub fn gesture(desk: &mut Desk, random: &mut ChaCha8Rng) -> Option<String> {
    let any = desk.all(&["tank", "pipe", "valve", "flange", "tee"]).choose(random)?.clone();
    let turn = json!({"turn": (["clockwise", "mirror-across", "mirror-down"].choose(random))});
    match random.random_range(0..16) {
        0..3 => {
            let from = desk.all(&["tank", "valve", "flange", "tee"]).choose(random)?.clone();
            let mut points =
                [desk.of(&from, ["cx", "cy"]).map(|it| it as i64), place_on_a_pipe(desk, random)?];
            points.rotate_left(random.random_range(0..2));
            desk.call("drawPipe", json!({"points": points}));
        }
        3..8 => {
            let at = place_on_a_pipe(desk, random)?;
            desk.call("place", json!({"kind": FITTINGS.choose(random), "from": at, "to": at}));
        }
        8 => desk.slope(&desk.all(&["pipe"]).choose(random)?.clone(), *[20, -50, 1000].choose(random)?),
        9 => {
            desk.select(&[&any]);
            desk.call("turn", turn);
        }
        10 => {
            desk.call("selectMatches", json!({"query": "has kind"}));
            desk.call("turn", turn);
        }
        11 => {
            desk.select(&[&any]);
            desk.run("delete");
            desk.leave_open();
        }
        _ => {
            desk.drag(&[&any], [(); 2].map(|()| f64::from(random.random_range(-20..=20)) * 40.0));
            return Some(any);
        }
    }
    None
}

#[test]
fn either_a_problem_is_listed_or_the_cut_list_is_right() {
    let (mut listed, mut level, mut sloped) = (0, 0, 0);
    for seed in seeds(300) {
        let (mut random, (mut desk, _)) = (ChaCha8Rng::seed_from_u64(seed), Desk::with_main());
        for step in 0..40 {
            gesture(&mut desk, &mut random);
            desk.run("dismiss");
            desk.judge();
            let problems = Vec::from_iter(desk.host.layout.problems().iter().map(|it| it.name()));
            assert_eq!(
                Vec::from_iter(desk.listed().iter().map(|it| it["name"].clone())),
                problems,
                "seed {seed}"
            );
            if !problems.is_empty() {
                listed += 1;
                desk.run("undo");
                continue;
            }
            for pipe in desk.all(&["pipe"]).iter().filter(|it| Ruler::along(&desk, it).length > 0.0) {
                let count = judge(&desk, pipe).unwrap_or_else(|fault| {
                    let mut file = Vec::new();
                    loft_formats::write_layout(&desk.host.layout, &mut file).unwrap();
                    panic!("seed {seed}, step {step}: {pipe}: {fault}\n{}", String::from_utf8_lossy(&file))
                });
                *(if Ruler::along(&desk, pipe).way.contains(&0.0) { &mut level } else { &mut sloped }) +=
                    count;
            }
        }
    }
    println!("{listed} states with problems; fittings measured: {level} level, {sloped} on slopes");
    assert!(listed > 0 && level > 0 && sloped > 0);
}
