//! Draws orthogonal piping, one piece after another, with the constraints that keep it joined and square.
//!
//! Every two-way tie made here has a new attribute as its follower, so groups stay trees. Whatever sits on a pipe
//! or beside a shape is attached one way.

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::catalogue::{Kind, System};
use super::sheet::{Axis, Field, Sheet, Term, Tier};

pub(crate) const TEXT_HEIGHT: i64 = 150;
const TEE_SIZE: i64 = 130;

/// One of the four directions that a pipe can run in.
#[derive(Clone, Copy)]
pub(crate) struct Heading {
    pub axis: Axis,
    pub sign: i64,
}

impl Heading {
    /// Puts a pair given as (along this heading, across it) in (x, y) order.
    fn pair<T>(self, along: T, across: T) -> [T; 2] {
        if self.axis == Axis::X { [along, across] } else { [across, along] }
    }
}

/// A point that piping can start from.
#[derive(Clone, Copy)]
pub(crate) struct Port {
    pub at: [Term; 2],
    /// The pipe that leads here.
    pub pipe: Option<usize>,
}

impl Port {
    pub fn centre_of(shape: usize) -> Port {
        Port { at: [Axis::X, Axis::Y].map(|axis| Field::Centre(axis).of(shape)), pipe: None }
    }

    pub fn on(self, axis: Axis) -> Term {
        self.at[axis as usize]
    }
}

/// A straight pipe that has been drawn.
#[derive(Clone, Copy)]
pub(crate) struct Run {
    pub pipe: usize,
    heading: Heading,
}

impl Run {
    pub fn end(self) -> Port {
        Port { at: [Axis::X, Axis::Y].map(|axis| Field::End(axis).of(self.pipe)), pipe: Some(self.pipe) }
    }
}

pub(crate) struct Pen<'a> {
    pub sheet: &'a mut Sheet,
    pub random: &'a mut ChaCha8Rng,
    pub system: System,
    pub bore: i64,
}

impl Pen<'_> {
    pub fn point(&self, port: Port) -> [i64; 2] {
        port.at.map(|term| self.sheet.value(term))
    }

    /// A shape with a part number, centred on a point and tied to nothing.
    pub fn place(&mut self, kind: Kind, [x, y]: [i64; 2], [w, h]: [i64; 2]) -> usize {
        let shape = self.sheet.add(kind, self.system, [x - w / 2, y - h / 2, w, h]);
        let number = self.random.random_range(1000..10_000);
        self.sheet.shapes[shape].part = format!("{}-{number}", self.system.code());
        shape
    }

    /// A pipe whose start is tied to `from`.
    fn pipe(&mut self, from: Port, [x2, y2]: [i64; 2]) -> usize {
        let [x1, y1] = self.point(from);
        let pipe = self.sheet.add(Kind::Pipe, self.system, [x1, y1, x2, y2]);
        self.sheet.shapes[pipe].bore = self.bore;
        self.sheet.shapes[pipe].part = format!("{}-DN{}", self.system.code(), self.bore);
        for axis in [Axis::X, Axis::Y] {
            self.sheet.tie(Tier::Structure, Field::Start(axis).of(pipe), from.on(axis));
        }
        if let Some(before) = from.pipe.filter(|&before| self.sheet.shapes[before].bore == self.bore) {
            self.sheet.tie(Tier::Detail, Field::Bore.of(pipe), Field::Bore.of(before));
        }
        pipe
    }

    /// A pipe that stays square, and stretches when one of its ends moves along it.
    pub fn run(&mut self, from: Port, heading: Heading, length: i64) -> Run {
        let mut end = self.point(from);
        end[heading.axis as usize] += heading.sign * length;
        let (pipe, across) = (self.pipe(from, end), heading.axis.other());
        self.sheet.tie(Tier::Structure, Field::End(across).of(pipe), Field::Start(across).of(pipe));
        Run { pipe, heading }
    }

    /// A stretching pipe that ends at the coordinate `to`.
    pub fn run_to(&mut self, from: Port, heading: Heading, to: i64) -> Run {
        self.run(from, heading, (to - self.point(from)[heading.axis as usize]) * heading.sign)
    }

    /// A pipe that keeps its length too.
    pub fn spool(&mut self, from: Port, heading: Heading, length: i64) -> Run {
        let run = self.run(from, heading, length);
        let (start, end) = (Field::Start(heading.axis), Field::End(heading.axis));
        self.sheet.tie(Tier::Structure, end.of(run.pipe), start.of(run.pipe));
        run
    }

    /// A pipe between two ports that other constraints keep in line. Squaring it as well would be a cycle.
    pub fn close(&mut self, from: Port, heading: Heading, to: Port) -> Run {
        let pipe = self.pipe(from, self.point(to));
        for axis in [Axis::X, Axis::Y] {
            self.sheet.tie(Tier::Structure, Field::End(axis).of(pipe), to.on(axis));
        }
        Run { pipe, heading }
    }

    pub fn free_tee(&mut self, point: [i64; 2]) -> usize {
        self.place(Kind::Tee, point, [TEE_SIZE; 2])
    }

    /// Ties the centre of a shape, which is in no group yet, to the end of a run.
    pub fn centre_on(&mut self, shape: usize, run: Run) -> Port {
        for axis in [Axis::X, Axis::Y] {
            self.sheet.tie(Tier::Structure, Field::Centre(axis).of(shape), run.end().on(axis));
        }
        Port { pipe: Some(run.pipe), ..Port::centre_of(shape) }
    }

    /// A tee at the end of a run.
    pub fn tee(&mut self, run: Run) -> Port {
        let tee = self.free_tee(self.point(run.end()));
        self.centre_on(tee, run)
    }

    /// Equipment at the end of a run, `along` long and `across` wide, and the port on its far side.
    pub fn equipment(&mut self, run: Run, kind: Kind, along: i64, across: i64) -> (usize, Port) {
        let Heading { axis, sign } = run.heading;
        let mut centre = self.point(run.end());
        centre[axis as usize] += sign * along / 2;
        let shape = self.place(kind, centre, run.heading.pair(along, across));
        let (low, high) = (Field::Low(axis).of(shape), Field::High(axis).of(shape));
        let (near, far) = if sign > 0 { (low, high) } else { (high, low) };
        let middle = Field::Centre(axis.other()).of(shape);
        self.sheet.tie(Tier::Structure, near, run.end().on(axis));
        self.sheet.tie(Tier::Structure, middle, run.end().on(axis.other()));
        (shape, Port { at: run.heading.pair(far, middle), pipe: Some(run.pipe) })
    }

    /// A fitting that rides `shift` past the middle of `between`, on the run's axis, and is sized from its bore.
    fn fitting(&mut self, run: Run, kind: Kind, length: i64, between: &[Term], shift: i64) -> usize {
        let (Heading { axis, sign }, bore) = (run.heading, Field::Bore.of(run.pipe));
        let mut centre = self.point(run.end());
        let middle = between.iter().map(|&term| self.sheet.value(term)).sum::<i64>() / between.len() as i64;
        centre[axis as usize] = middle + sign * shift;
        let shape = self.place(kind, centre, run.heading.pair(length, self.sheet.value(bore) + 130));
        self.sheet.attach(shape, axis, between);
        let across = axis.other();
        self.sheet.ride(Tier::Attachment, Field::Centre(across).of(shape), run.end().on(across));
        self.sheet.ride(Tier::Detail, Field::Size(across).of(shape), bore);
        shape
    }

    /// A valve a little before the middle of a run.
    pub fn valve(&mut self, run: Run) -> usize {
        let ends = [Field::Start(run.heading.axis).of(run.pipe), Field::End(run.heading.axis).of(run.pipe)];
        self.fitting(run, Kind::Valve, self.bore + 220, &ends, -20)
    }

    /// A flange `back` from the end of a run. One at the very end blanks it off, and is never left out.
    pub fn flange(&mut self, run: Run, back: i64) {
        let flange = self.fitting(run, Kind::Flange, 50, &[run.end().on(run.heading.axis)], -back);
        self.sheet.shapes[flange].spare = back > 0;
    }

    /// A shape that rides on another, with its centre `shift` from the other's.
    pub fn beside(&mut self, owner: usize, kind: Kind, shift: [i64; 2], size: [i64; 2]) -> usize {
        let port = Port::centre_of(owner);
        let [x, y] = self.point(port);
        let shape = self.place(kind, [x + shift[0], y + shift[1]], size);
        for axis in [Axis::X, Axis::Y] {
            self.sheet.attach(shape, axis, &[port.on(axis)]);
        }
        shape
    }

    /// Text that shows a shape's part number, just clear of it in the given direction. With a `prefix` it is a
    /// formula; without, a two-way link.
    pub fn tag(&mut self, owner: usize, prefix: &str, side: Heading) -> usize {
        let text = format!("{prefix}{}", self.sheet.shapes[owner].part);
        let size = [text.len() as i64 * 80, TEXT_HEIGHT];
        let clear = (self.sheet.value(Field::Size(side.axis).of(owner)) + size[side.axis as usize]) / 2 + 50;
        let tag = self.beside(owner, Kind::Text, side.pair(side.sign * clear, 0), size);
        self.sheet.shapes[tag].label = text;
        self.sheet.shapes[tag].part.clear();
        let (label, part) = (Field::Label.of(tag), Field::Part.of(owner));
        if prefix.is_empty() {
            self.sheet.tie(Tier::Detail, label, part);
        } else {
            self.sheet.compute(
                Tier::Detail,
                label,
                &format!("{prefix:?} & {}", self.sheet.name(part)),
                &[part],
            );
        }
        tag
    }

    /// Labels a shape with one of `names`.
    pub fn name(&mut self, shape: usize, names: &[&str]) {
        self.sheet.shapes[shape].label = names[self.random.random_range(0..names.len())].into();
    }
}
