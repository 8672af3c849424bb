//! The sheet that a ship is drawn on: shapes, and the constraints between them.
//!
//! Invariants:
//! - Lengths are whole millimetres, and sizes are even, so every centre is whole too.
//! - A constraint's constant is worked out from the geometry, so it holds from the moment it is added.
//! - Shapes and constraints are never moved or taken out, only marked as not `kept`, so indices stay valid.

use serde_json::{Value, json};

use super::catalogue::{Kind, System};

/// A direction on the sheet.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum Axis {
    X = 0,
    Y = 1,
}

impl Axis {
    pub fn other(self) -> Axis {
        [Axis::Y, Axis::X][self as usize]
    }
}

/// Something that an equation can name on a shape.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum Field {
    /// `x` or `y`.
    Low(Axis),
    /// `cx` or `cy`.
    Centre(Axis),
    /// `right` or `bottom`.
    High(Axis),
    /// `w` or `h`.
    Size(Axis),
    /// `dx` or `dy`: where an attached shape sits, relative to what it is attached to.
    Offset(Axis),
    /// A pipe's `x1` or `y1`.
    Start(Axis),
    /// A pipe's `x2` or `y2`.
    End(Axis),
    Bore,
    Label,
    Part,
}

impl Field {
    pub fn of(self, shape: usize) -> Term {
        Term { shape, field: self }
    }

    fn name(self) -> &'static str {
        match self {
            Field::Low(axis) => ["x", "y"][axis as usize],
            Field::Centre(axis) => ["cx", "cy"][axis as usize],
            Field::High(axis) => ["right", "bottom"][axis as usize],
            Field::Size(axis) => ["w", "h"][axis as usize],
            Field::Offset(axis) => ["dx", "dy"][axis as usize],
            Field::Start(axis) => ["x1", "y1"][axis as usize],
            Field::End(axis) => ["x2", "y2"][axis as usize],
            Field::Bore => "bore",
            Field::Label => "label",
            Field::Part => "part",
        }
    }
}

/// A field of one shape.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) struct Term {
    pub shape: usize,
    pub field: Field,
}

impl Term {
    /// How many attributes a shape can have.
    pub const SLOTS: usize = 9;

    /// The attribute that gives way when this term does: `x` for `right`.
    pub fn attribute(self) -> Term {
        match self.field {
            Field::Centre(axis) | Field::High(axis) => Field::Low(axis).of(self.shape),
            _ => self,
        }
    }

    /// A number for that attribute, unique on the sheet.
    pub fn slot(self) -> usize {
        let within = match self.field {
            Field::Low(axis) | Field::Centre(axis) | Field::High(axis) | Field::Start(axis) => axis as usize,
            Field::Size(axis) | Field::End(axis) => 2 + axis as usize,
            Field::Offset(axis) => 4 + axis as usize,
            Field::Bore => 6,
            Field::Label => 7,
            Field::Part => 8,
        };
        self.shape * Term::SLOTS + within
    }
}

pub(crate) struct Shape {
    pub id: String,
    pub kind: Kind,
    pub system: System,
    /// `x`, `y`, `w`, `h`; on a pipe, `x1`, `y1`, `x2`, `y2`.
    pub geometry: [i64; 4],
    pub bore: i64,
    pub offset: [Option<i64>; 2],
    pub label: String,
    pub part: String,
    /// The declarations that it needs.
    pub open: Vec<&'static str>,
    /// Nothing depends on it, so it may be left out to reach an exact count.
    pub spare: bool,
    pub kept: bool,
}

impl Shape {
    /// Its line in a layout file.
    pub fn to_json(&self) -> Value {
        let mut line = json!({"shape": self.id, "kind": self.kind.name()});
        let names = if self.kind == Kind::Pipe { ["x1", "y1", "x2", "y2"] } else { ["x", "y", "w", "h"] };
        let bore = (self.kind == Kind::Pipe).then_some(self.bore);
        let optional = [("bore", bore), ("dx", self.offset[0]), ("dy", self.offset[1])];
        let optional = optional.into_iter().filter_map(|(name, value)| Some((name, value?)));
        for (name, value) in names.into_iter().zip(self.geometry).chain(optional) {
            line[name] = value.into();
        }
        for (name, text) in [("label", &*self.label), ("part", &self.part), ("system", self.system.name())] {
            if !text.is_empty() {
                line[name] = text.into();
            }
        }
        self.open.iter().for_each(|&declaration| line[declaration] = "continues elsewhere".into());
        line
    }
}

/// How much a constraint matters. When fewer are asked for than a ship has, the last tiers go first.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum Tier {
    Structure,
    Attachment,
    Detail,
}

pub(crate) struct Constraint {
    pub tier: Tier,
    pub eq: String,
    /// The adjustable terms, follower first, and then those that are only read.
    pub terms: Vec<Term>,
    pub adjustable: usize,
    /// The adjustable set is not the default one, so the file has to list it.
    pub lists_adjust: bool,
    pub kept: bool,
}

#[derive(Default)]
pub(crate) struct Sheet {
    pub shapes: Vec<Shape>,
    pub constraints: Vec<Constraint>,
    drawn: [usize; Kind::COUNT],
}

impl Sheet {
    pub fn add(&mut self, kind: Kind, system: System, geometry: [i64; 4]) -> usize {
        self.drawn[kind as usize] += 1;
        self.shapes.push(Shape {
            id: format!("{}{}", kind.prefix(), self.drawn[kind as usize]),
            kind,
            system,
            geometry,
            bore: 0,
            offset: [None; 2],
            label: String::new(),
            part: String::new(),
            open: Vec::new(),
            spare: false,
            kept: true,
        });
        self.shapes.len() - 1
    }

    pub fn name(&self, term: Term) -> String {
        format!("{}.{}", self.shapes[term.shape].id, term.field.name())
    }

    pub fn value(&self, term: Term) -> i64 {
        let shape = &self.shapes[term.shape];
        let at = |axis: Axis| (shape.geometry[axis as usize], shape.geometry[2 + axis as usize]);
        match term.field {
            Field::Low(axis) | Field::Start(axis) => at(axis).0,
            Field::Centre(axis) => at(axis).0 + at(axis).1 / 2,
            Field::High(axis) => at(axis).0 + at(axis).1,
            Field::Size(axis) | Field::End(axis) => at(axis).1,
            Field::Offset(axis) => shape.offset[axis as usize].unwrap_or(0),
            Field::Bore => shape.bore,
            Field::Label | Field::Part => 0,
        }
    }

    /// Adds an equation whose default adjustable set is `adjustable`.
    pub fn relate(&mut self, tier: Tier, eq: String, adjustable: &[Term], read: &[Term]) -> usize {
        let (terms, adjustable) = ([adjustable, read].concat(), adjustable.len());
        self.constraints.push(Constraint { tier, eq, terms, adjustable, lists_adjust: false, kept: true });
        self.constraints.len() - 1
    }

    /// Adds an equation in which only `adjustable` may be computed.
    pub fn relate_adjusting(&mut self, tier: Tier, eq: String, adjustable: &[Term], read: &[Term]) -> usize {
        let constraint = self.relate(tier, eq, adjustable, read);
        self.constraints[constraint].lists_adjust = true;
        constraint
    }

    /// Holds two terms at their present distance, both ways. They must be in different groups.
    pub fn tie(&mut self, tier: Tier, follower: Term, leader: Term) -> usize {
        self.relate(tier, self.tie_equation(follower, leader), &[follower, leader], &[])
    }

    pub fn tie_equation(&self, follower: Term, leader: Term) -> String {
        let gap = self.value(follower) - self.value(leader);
        format!("{} = {}{}", self.name(follower), self.name(leader), plus(gap * 1000))
    }

    /// Makes `follower` ride on `leader`, one way, at their present distance.
    pub fn ride(&mut self, tier: Tier, follower: Term, leader: Term) {
        self.relate_adjusting(tier, self.tie_equation(follower, leader), &[follower], &[leader]);
    }

    /// Makes a shape's centre ride on the middle of one or two terms, one way, through an offset that dragging writes.
    pub fn attach(&mut self, shape: usize, axis: Axis, leaders: &[Term]) {
        let (centre, offset) = (Field::Centre(axis).of(shape), Field::Offset(axis).of(shape));
        let middle = leaders.iter().map(|&term| self.value(term)).sum::<i64>() / leaders.len() as i64;
        self.shapes[shape].offset[axis as usize] = Some(self.value(centre) - middle);
        let base = match *leaders {
            [a, b] => format!("({} + {}) / 2", self.name(a), self.name(b)),
            _ => self.name(leaders[0]),
        };
        let eq = format!("{} = {base} + {}", self.name(centre), self.name(offset));
        self.relate_adjusting(Tier::Attachment, eq, &[centre], leaders);
    }

    /// Adds `target := formula`, which reads `read`.
    pub fn compute(&mut self, tier: Tier, target: Term, formula: &str, read: &[Term]) {
        self.relate(tier, format!("{} := {formula}", self.name(target)), &[target], read);
    }

    pub fn lock(&mut self, term: Term) {
        self.compute(Tier::Structure, term, &self.value(term).to_string(), &[]);
    }

    pub fn constraint_id(index: usize) -> String {
        format!("c{}", index + 1)
    }

    /// A constraint's line in a layout file.
    pub fn constraint_json(&self, index: usize) -> Value {
        let constraint = &self.constraints[index];
        let mut line = json!({"constraint": Sheet::constraint_id(index), "eq": constraint.eq});
        if constraint.lists_adjust {
            let adjustable = &constraint.terms[..constraint.adjustable];
            line["adjust"] = adjustable.iter().map(|term| self.name(term.attribute())).collect();
        }
        line
    }
}

/// The constant at the end of an equation: " + 12.5", " - 3", or nothing for zero.
pub(crate) fn plus(length_um: i64) -> String {
    if length_um == 0 {
        return String::new();
    }
    let digits = format!("{}.{:03}", length_um.abs() / 1000, length_um.abs() % 1000);
    let sign = if length_um < 0 { '-' } else { '+' };
    format!(" {sign} {}", digits.trim_end_matches('0').trim_end_matches('.'))
}
