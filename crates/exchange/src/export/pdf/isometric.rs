//! A spool as an isometric picture. It is not to scale: directions are true, and long pieces are drawn short.

use std::collections::BTreeMap;

use loft_layout::format_mm;
use loft_piping::{Component, Port, Run, Spool, Spot, Works};

use super::figures::DIMENSION_INK as INK;
use super::pen::{Pen, fill, line, rounded, stroke};
use super::rings::{self, Arm};
use crate::export::sheet::{Colour, mm};
use crate::export::symbols::Point;

const FONT: f64 = 2.6;
const PIPE_WEIGHT: f64 = 0.7;
const THIN: f64 = 0.15;
/// From a fitting's middle to its end, before the picture is fitted to its frame.
const FITTING: f64 = 6.0;
/// How readily a fitting is stretched to close a ring, beside a piece.
const FITTING_GIVE: f64 = 0.02;
const MOST_ZOOM: f64 = 2.2;
const DIMENSION_GAP: f64 = 9.0;
const BALLOON: f64 = 2.4;
/// Room for dimensions and for what the ends say.
const MARGIN: Point = [42.0, 24.0];

fn plus(one: Point, other: Point, times: f64) -> Point {
    [0, 1].map(|axis| one[axis] + other[axis] * times)
}

fn unit(from: Point, to: Point) -> Point {
    let run = plus(to, from, -1.0);
    let length = run[0].hypot(run[1]);
    if length < 1e-6 { [1.0, 0.0] } else { run.map(|it| it / length) }
}

/// At right angles to a way, and upwards or to the left.
fn aside([x, y]: Point) -> Point {
    if x > 1e-6 || x.abs() <= 1e-6 && y < 0.0 { [y, -x] } else { [-y, x] }
}

/// A step of length one from a place towards another, as seen from above, with `x` to the right and away.
fn projected(from: Spot, to: Spot) -> Point {
    let [x, y, z] = [0, 1, 2].map(|axis| mm(to[axis] - from[axis]));
    let length = x.hypot(y).hypot(z).max(1e-9);
    [(x + y) * 3f64.sqrt() / 2.0 / length, ((y - x) / 2.0 - z) / length]
}

/// Where a spool's components are on the paper.
pub struct Isometric<'a> {
    works: &'a Works<'a>,
    /// By each one's place among all: its middle, and its ports.
    places: BTreeMap<usize, (Point, Vec<Point>)>,
}

impl<'a> Isometric<'a> {
    pub fn new(works: &'a Works<'a>, spool: &Spool, [low, high]: [Point; 2]) -> Self {
        let mut picture = Self { works, places: BTreeMap::new() };
        picture.lay_out(spool);
        let all = Vec::from_iter(picture.places.values().flat_map(|it| it.1.iter().copied().chain([it.0])));
        let [from, to] = [f64::min, f64::max]
            .map(|pick| [0, 1].map(|axis| all.iter().map(|it| it[axis]).reduce(pick).unwrap_or(0.0)));
        let room =
            |axis: usize| (high[axis] - low[axis] - 2.0 * MARGIN[axis]) / (to[axis] - from[axis]).max(1.0);
        let zoom = room(0).min(room(1)).min(MOST_ZOOM);
        for point in picture.places.values_mut().flat_map(|it| it.1.iter_mut().chain([&mut it.0])) {
            *point =
                [0, 1].map(|it| low[it].midpoint(high[it]) + (point[it] - from[it].midpoint(to[it])) * zoom);
        }
        picture
    }

    fn arm(&self, component: &Component, port: &Port) -> Arm {
        let (length, give) = match component.kind() {
            "pipe" => (FITTING + mm(component.length).sqrt() * 0.4, 1.0),
            "flange" | "reducer" => (FITTING / 2.0, FITTING_GIVE),
            _ => (FITTING, FITTING_GIVE),
        };
        let span = |from, to| mm(Run([from, to]).length());
        let sides = port.weld.into_iter().flat_map(|it| &self.works.welds[it].sides);
        let gap: f64 = sides.map(|it| span(port.at, self.works.components[it.0].ports[it.1].at)).sum();
        let (way, true_length) =
            (projected(component.centre, port.at), span(component.centre, port.at) + gap / 2.0);
        Arm { way, length, least: length.min(FITTING) * 0.8, true_length, give }
    }

    /// Places each component against one that it is welded to.
    fn lay_out(&mut self, spool: &Spool) {
        let (mut arms, mut firsts) = (Vec::new(), BTreeMap::new());
        for (&at, component) in spool.components.iter().zip(self.works.parts_of(spool)) {
            firsts.insert(at, arms.len());
            arms.extend(component.ports.iter().map(|port| self.arm(component, port)));
        }
        let arm_of = |(at, port): (usize, usize)| firsts[&at] + port;
        let sides_of = |at: usize| (0..self.works.components[at].ports.len()).map(move |port| (at, port));
        // For each component but the first, the joint that leads to it: the other's side, and its own.
        let (mut order, mut entries) =
            (vec![spool.components[0]], BTreeMap::from([(spool.components[0], None)]));
        for next in 0..spool.components.len() {
            for side in order.get(next).copied().into_iter().flat_map(sides_of) {
                if let Some(other) = self.across(side.0, side.1).filter(|it| !entries.contains_key(&it.0)) {
                    entries.insert(other.0, Some([side, other]));
                    order.push(other.0);
                }
            }
        }
        let steps = |[from, to]: [(usize, usize); 2]| [(arm_of(from), 1.0), (arm_of(to), -1.0)];
        let way_to = |at: usize| std::iter::successors(entries[&at], |it| entries[&it[0].0]).flat_map(steps);
        let ring = |side: (usize, usize)| {
            let port = self.works.components[side.0].ports[side.1];
            let next = port.next.filter(|&it| it > side.0 && entries.contains_key(&it))?;
            let faces = |it: &Port| it.next == Some(side.0) && it.weld == port.weld;
            let other = (next, self.works.components[next].ports.iter().position(faces)?);
            (entries[&next] != Some([side, other]) && entries[&side.0] != Some([other, side]))
                .then_some(())?;
            let mut signs = BTreeMap::<usize, f64>::new();
            let back = way_to(next).map(|(arm, sign)| (arm, -sign));
            way_to(side.0)
                .chain(steps([side, other]))
                .chain(back)
                .for_each(|it| *signs.entry(it.0).or_default() += it.1);
            Some(Vec::from_iter(signs.into_iter().filter(|it| it.1.abs() > 0.5)))
        };
        rings::close(&mut arms, &Vec::from_iter(order.iter().flat_map(|&at| sides_of(at)).filter_map(ring)));
        let step =
            |from, side, sign: f64| plus(from, arms[arm_of(side)].way, sign * arms[arm_of(side)].length);
        for at in order {
            let middle =
                entries[&at].map_or([0.0; 2], |[from, to]| step(self.places[&from.0].1[from.1], to, -1.0));
            self.places.insert(at, (middle, sides_of(at).map(|side| step(middle, side, 1.0)).collect()));
        }
    }

    /// The component and its port that the shop welds to a port.
    fn across(&self, at: usize, port: usize) -> Option<(usize, usize)> {
        let weld = &self.works.welds[self.works.components[at].ports[port].weld?];
        weld.sides.iter().copied().find(|&side| side != (at, port) && !weld.is_field)
    }

    /// The ports that the shop welds nothing to.
    pub fn ends(&self) -> impl Iterator<Item = (usize, usize)> {
        let ports = self.places.iter().flat_map(|(&at, it)| (0..it.1.len()).map(move |port| (at, port)));
        ports.filter(|&(at, port)| self.across(at, port).is_none())
    }

    fn is_a_corner(&self, at: usize) -> bool {
        let component = &self.works.components[at];
        let is_in_line = |[one, other]: [Spot; 2]| {
            let ways = [projected(one, component.centre), projected(component.centre, other)];
            (0..2).all(|axis| (ways[0][axis] - ways[1][axis]).abs() < 0.05)
        };
        matches!(component.kind(), "elbow" | "tee")
            || !matches!(component.ports[..], [one, other] if is_in_line([one.at, other.at]))
    }

    /// Each straight stretch between corners and ends, in space and on the paper.
    fn straights(&self) -> Vec<[(Spot, Point); 2]> {
        let middle = |at: usize| (self.works.components[at].centre, self.places[&at].0);
        let end =
            |(at, port): (usize, usize)| (self.works.components[at].ports[port].at, self.places[&at].1[port]);
        let leave = |mut side: (usize, usize)| {
            for _ in 0..self.places.len() {
                match self.across(side.0, side.1) {
                    Some((next, _)) if self.is_a_corner(next) => return middle(next),
                    Some((next, port)) => side = (next, 1 - port),
                    None => break,
                }
            }
            end(side)
        };
        let corners = self.places.iter().filter(|it| self.is_a_corner(*it.0));
        let from_corners =
            corners.flat_map(|(&at, it)| (0..it.1.len()).map(move |port| [middle(at), leave((at, port))]));
        let enter = |(at, port): (usize, usize)| {
            if self.is_a_corner(at) { middle(at) } else { leave((at, 1 - port)) }
        };
        from_corners
            .chain(self.ends().map(|it| [end(it), enter(it)]))
            .filter(|[from, to]| from.0 < to.0)
            .collect()
    }

    fn dimension(&self, pen: &mut Pen, [(start, from), (end, to)]: [(Spot, Point); 2]) {
        let (way, length) = (unit(from, to), format_mm(Run([start, end]).length()));
        let (up, middle) = (aside(way), [0, 1].map(|it| from[it].midpoint(to[it])));
        // It goes below if a component is where its figure would be.
        let is_taken = |place: Point| {
            let mut points = self.places.values().flat_map(|it| it.1.iter().chain([&it.0]));
            points.any(|it| (it[0] - place[0]).hypot(it[1] - place[1]) < DIMENSION_GAP * 0.7)
        };
        let out = if is_taken(plus(middle, up, DIMENSION_GAP + 2.0)) { up.map(|it| it * -1.7) } else { up };
        let at = |point, gap| plus(point, out, gap);
        for point in [from, to] {
            pen.draw(line(&[at(point, 2.5), at(point, DIMENSION_GAP + 1.0)]), None, Some(stroke(INK, THIN)));
        }
        pen.draw(line(&[at(from, DIMENSION_GAP), at(to, DIMENSION_GAP)]), None, Some(stroke(INK, THIN)));
        let degrees = up[0].atan2(-up[1]).to_degrees();
        pen.write_turned(&length, at(middle, DIMENSION_GAP + 2.0), 3.0, Colour::BLACK, degrees);
        let sides = ["x", "y", "z"].into_iter().zip([0, 1, 2].map(|axis| end[axis] - start[axis]));
        let sides = Vec::from_iter(
            sides.filter(|it| it.1.abs() > 10).map(|(axis, it)| format!("{axis} {}", format_mm(it.abs()))),
        );
        if sides.len() > 1 {
            pen.write_turned(&sides.join(", "), at(middle, DIMENSION_GAP - 1.8), 2.2, INK, degrees);
        }
    }

    /// The way of the flow, beside a valve's middle.
    fn arrow(pen: &mut Pen, middle: Point, way: Point) {
        let at = |along, across: f64| plus(plus(middle, way, along), aside(way), 5.0 + across);
        pen.rule(line(&[at(-4.0, 0.0), at(2.0, 0.0)]), 0.4);
        let head = super::pen::polygon(&[at(4.5, 0.0), at(1.5, 1.1), at(1.5, -1.1)]);
        pen.draw(head, Some(fill(Colour::BLACK, 1.0)), None);
    }

    fn symbol(&self, pen: &mut Pen, at: usize) {
        let (component, (middle, ports)) = (&self.works.components[at], &self.places[&at]);
        let wide = |port: usize, half: f64| {
            [half, -half].map(|it| plus(ports[port], aside(unit(*middle, ports[port])), it))
        };
        let widest = (0..ports.len())
            .max_by_key(|&it| (component.ports[it].bore, self.across(at, it).is_none()))
            .unwrap_or(0);
        if let Some(inlet) = component.inlet() {
            Self::arrow(pen, *middle, unit(ports[inlet], *middle));
        }
        let outline = match (component.kind(), ports.len()) {
            ("reducer", 2) => [wide(widest, 2.2), wide(1 - widest, -0.9)].concat(),
            ("flange", 2) => [wide(widest, 1.6), wide(1 - widest, -0.5)].concat(),
            (kind, 2) if kind.ends_with("valve") => [wide(0, 2.6), wide(1, 2.6)].concat(),
            _ => return ports.iter().for_each(|&port| pen.rule(line(&[*middle, port]), PIPE_WEIGHT)),
        };
        pen.draw(
            super::pen::polygon(&outline),
            Some(fill(Colour::WHITE, 1.0)),
            Some(stroke(Colour::BLACK, 0.4)),
        );
        if component.kind() == "flange" {
            pen.rule(line(&wide(widest, 3.4)), 0.9);
        }
    }

    /// Components are numbered in order, `welds` gives a weld's number, and `ends` the letter of each of the [ends](Self::ends).
    pub fn draw(&self, pen: &mut Pen, welds: &[usize], letters: impl Iterator<Item = String>) {
        self.straights().into_iter().for_each(|it| self.dimension(pen, it));
        self.places.keys().for_each(|&at| self.symbol(pen, at));
        let circle = |[x, y]: Point, radius: f64| {
            rounded([[x - radius, y - radius], [x + radius, y + radius]], [radius; 2])
        };
        for (number, (middle, ports)) in (1..).zip(self.places.values()) {
            // At a corner, it goes on the outside.
            let inward = ports.iter().fold([0.0; 2], |sum, &port| plus(sum, unit(*middle, port), 1.0));
            let first = unit(*middle, ports.first().copied().unwrap_or(*middle));
            let out = if inward[0].hypot(inward[1]) > 0.7 { unit([0.0; 2], inward) } else { aside(first) };
            let place = plus(*middle, out, -9.0);
            pen.draw(line(&[plus(*middle, out, -1.0), place]), None, Some(stroke(INK, THIN)));
            pen.draw(circle(place, BALLOON), Some(fill(Colour::WHITE, 1.0)), Some(stroke(INK, THIN)));
            pen.write(&format!("{number}"), place, FONT, Colour::BLACK);
        }
        for (number, weld) in (1..).zip(welds.iter().map(|&it| &self.works.welds[it])) {
            let Some(((middle, ports), port)) =
                weld.sides.iter().find_map(|it| Some((self.places.get(&it.0)?, it.1)))
            else {
                continue;
            };
            let at = ports[port];
            if weld.is_field {
                [[1.3, 1.3], [1.3, -1.3]]
                    .into_iter()
                    .for_each(|it| pen.rule(line(&[plus(at, it, 1.0), plus(at, it, -1.0)]), 0.4));
            } else {
                pen.draw(circle(at, 0.9), Some(fill(Colour::BLACK, 1.0)), None);
            }
            pen.write(&format!("W{number}"), plus(at, aside(unit(*middle, at)), -4.0), 2.2, INK);
        }
        for ((at, port), letter) in self.ends().zip(letters) {
            let (middle, ports) = &self.places[&at];
            pen.write(&letter, plus(ports[port], unit(*middle, ports[port]), 5.5), 4.0, Colour::BLACK);
        }
    }

    /// The three axes.
    pub fn compass(pen: &mut Pen, at: Point) {
        for (name, to) in [("x", [1, 0, 0]), ("y", [0, 1, 0]), ("z", [0, 0, 1])] {
            let way = projected([0; 3], to.map(|it| it * 1000));
            pen.rule(line(&[at, plus(at, way, 10.0)]), 0.25);
            pen.write(name, plus(at, way, 12.5), FONT, Colour::BLACK);
        }
    }
}

#[cfg(test)]
mod tests {
    use loft_authoring::Authoring;
    use loft_layout::{Layout, Writer};
    use serde_json::json;

    use super::*;
    use crate::spools::Making;

    #[test]
    fn the_two_sides_of_every_weld_of_a_bypass_are_drawn_at_one_place() {
        let pipe = |name, [x1, y1, x2, y2]: [i64; 4]| json!({"op": "create", "shape": name, "kind": "pipe", "spec": "S", "bore": 50, "x1": x1, "y1": y1, "x2": x2, "y2": y2});
        let mut edits = vec![
            json!({"op": "create", "shape": "spec/S/50", "kind": "spec_row", "spec_gap": 2, "spec_tee": 64, "spec_elbow90": 76}),
            json!({"op": "create", "shape": "V", "kind": "valve", "x": 700, "y": -90, "w": 270, "h": 180}),
            pipe("P", [0, 0, 2400, 0]),
            pipe("A", [400, 0, 400, 600]),
            pipe("B", [400, 600, 2000, 600]),
            pipe("C", [2000, 600, 2000, 0]),
        ];
        let ties = [
            "V.cy = P.y1",
            "A.y1 = P.y1",
            "B.x1 = A.x2",
            "B.y1 = A.y2",
            "C.x1 = B.x2",
            "C.y1 = B.y2",
            "C.y2 = P.y2",
        ];
        edits.extend(
            ties.iter()
                .zip(1..)
                .map(|(eq, it)| json!({"op": "define", "constraint": format!("c{it}"), "eq": eq})),
        );
        let (mut layout, batch) = (Layout::new(), json!({"op": "batch", "edits": edits}).to_string());
        layout.author(Writer::from_random(1), 0, &loft_formats::parse_edit(&batch).unwrap()).unwrap();
        let works = Making::of(&layout, layout.shapes(), &[]).works;
        assert_eq!((works.spools.len(), works.welds.len()), (1, 12));
        let picture = Isometric::new(&works, &works.spools[0], [[0.0; 2], [250.0, 280.0]]);
        for weld in &works.welds {
            let [one, other] = [0, 1].map(|side| picture.places[&weld.sides[side].0].1[weld.sides[side].1]);
            assert!((one[0] - other[0]).hypot(one[1] - other[1]) < 0.01, "{one:?} {other:?}");
        }
    }
}
