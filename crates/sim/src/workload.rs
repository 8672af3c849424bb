//! Random edits on a small, dense layout, where concurrent edits nearly always touch the same things.
//!
//! Every request is drawn from what its author sees. Many are refused on the spot, which is part of the test.

use loft_authoring::Authoring;
use loft_layout::{Layout, Request, Value, Writer};

use crate::dice::Dice;
use crate::forker::RECEIPT;

/// How a run's authors behave.
#[derive(Clone, Debug)]
pub struct Habits {
    /// Authors stop creating shapes when they see this many.
    pub shapes: usize,
    /// The share of edits that define, remove or delete, as opposed to writing values.
    pub structural_percent: u32,
    /// The share of definitions that are plain links along x, the kind most likely to clash.
    pub link_percent: u32,
}

impl Habits {
    pub fn draw(dice: &mut Dice) -> Self {
        Self {
            shapes: dice.pick(&[3, 4, 4, 6, 9]),
            structural_percent: dice.pick(&[15, 40, 60, 75]),
            link_percent: dice.pick(&[20, 50, 90]),
        }
    }
}

/// The next edit of an author who sees `layout`.
pub fn request(dice: &mut Dice, habits: &Habits, layout: &Layout) -> Request {
    let mut author = Author::of(dice, habits, layout);
    if author.dice.percent(10) {
        Request::Batch((0..author.dice.within(2..=4)).map(|_| author.single()).collect())
    } else {
        with_checks(author.single(), layout)
    }
}

/// A few new shapes and some definitions among them, of which a few may name an older shape.
pub fn paste(dice: &mut Dice, habits: &Habits, layout: &Layout) -> Request {
    let habits = &Habits { shapes: 30, ..*habits };
    let mut author = Author::of(dice, habits, layout);
    let older = std::mem::take(&mut author.shapes);
    let mut items = Vec::from_iter((0..author.dice.within(3..=6)).map(|_| author.create()));
    author.shapes.extend(author.dice.choose(&older).cloned());
    for _ in 0..6 {
        items.push(author.define());
        if layout.clone().author(Writer::from_random(1), 0, &Request::Batch(items.clone())).is_err() {
            items.pop();
        }
    }
    Request::Batch(items)
}

/// A definition brings a check of much the same rule, and a removal takes a check with it.
fn with_checks(request: Request, layout: &Layout) -> Request {
    let more = match &request {
        Request::Define { constraint, eq, .. } => {
            let is_text = [".label", ".part"].iter().any(|field| eq.contains(field));
            let sign = [" = ", " <= ", " >= "][if is_text { 0 } else { eq.len() % 3 }];
            let (check, rule) = (constraint[..2].to_owned(), eq.replace(" := ", " = ").replace(" = ", sign));
            let replaced = layout.check(&check).map(|_| Request::Uncheck { check: check.clone() });
            // Removing one that shares its id would only uncover the next.
            let is_shared = layout.checks().any(|it| it.name().starts_with(&format!("{check}~")));
            if is_shared {
                Vec::new()
            } else {
                replaced.into_iter().chain([Request::Check { check, rule }]).collect()
            }
        }
        Request::Remove { constraint } => {
            let check = layout.checks().nth(constraint.len());
            check.map(|it| Request::Uncheck { check: it.name().into() }).into_iter().collect()
        }
        _ => Vec::new(),
    };
    if more.is_empty() { request } else { Request::Batch([request].into_iter().chain(more).collect()) }
}

#[derive(Clone)]
struct Shape {
    name: String,
    pipe: bool,
}

#[derive(Clone, Copy)]
enum Class {
    X,
    Y,
    Size,
    Text,
}

struct Author<'a> {
    dice: &'a mut Dice,
    habits: &'a Habits,
    shapes: Vec<Shape>,
    constraints: Vec<String>,
}

impl<'a> Author<'a> {
    fn of(dice: &'a mut Dice, habits: &'a Habits, layout: &Layout) -> Self {
        let shapes = layout.shapes().filter(|shape| shape.kind() != RECEIPT);
        let shapes = shapes.map(|shape| Shape { name: shape.name().into(), pipe: shape.kind() == "pipe" });
        let constraints = layout.constraints().map(|constraint| constraint.name().into());
        Self { dice, habits, shapes: shapes.collect(), constraints: constraints.collect() }
    }

    fn single(&mut self) -> Request {
        if self.shapes.len() < 2 || (self.shapes.len() < self.habits.shapes && self.dice.percent(50)) {
            return self.create();
        }
        if !self.dice.percent(self.habits.structural_percent) {
            return if self.dice.percent(70) { self.set() } else { self.drag() };
        }
        if self.dice.percent(7) {
            let shape = self.shapes.swap_remove(self.dice.index(self.shapes.len()));
            return Request::Delete { shape: shape.name };
        }
        // The more constraints there are the likelier a removal, so the layout stays dense but never jams.
        let draw = self.dice.index(2 * self.shapes.len() + 2);
        if draw < self.constraints.len() {
            let constraint = self.constraints.swap_remove(self.dice.index(self.constraints.len()));
            return Request::Remove { constraint };
        }
        self.define()
    }

    /// Names come from a small pool, so concurrent authors often choose the same one.
    fn create(&mut self) -> Request {
        let number = self.dice.index(3 * self.habits.shapes);
        let name = if number.is_multiple_of(5) { format!("P-{number}'") } else { format!("S{number}") };
        let shape = Shape { name, pipe: number.is_multiple_of(5) };
        let values = [Class::X, Class::Y, Class::Size, Class::Text]
            .map(|class| (self.attribute_of(&shape, class).to_owned(), self.value(class)));
        let kind = if shape.pipe { "pipe" } else { "box" };
        self.shapes.push(shape.clone());
        Request::Create { shape: shape.name, kind: kind.into(), values: values.into() }
    }

    fn set(&mut self) -> Request {
        let values = (0..self.dice.pick(&[1, 1, 1, 2, 3])).map(|_| {
            let class = self.dice.pick(&[Class::X, Class::X, Class::X, Class::Y, Class::Size, Class::Text]);
            (self.attribute(class), self.value(class))
        });
        Request::Set { values: values.collect() }
    }

    fn drag(&mut self) -> Request {
        let shapes = (0..self.dice.within(1..=2)).map(|_| self.shape().name).collect();
        let dy = if self.dice.percent(30) { self.dice.signed(9_000) } else { 0 };
        Request::Move { shapes, dx: self.dice.signed(9_000), dy }
    }

    fn define(&mut self) -> Request {
        let [a, b, c] = [Class::X; 3].map(|class| self.attribute(class));
        let [u, v, w] = [Class::Size; 3].map(|class| self.attribute(class));
        let [s, t] = [Class::Text; 2].map(|class| self.attribute(class));
        let gap = self.dice.within(0..=90);
        let form = if self.dice.percent(self.habits.link_percent) { 0 } else { self.dice.index(15) };
        let (eq, adjust) = match form {
            0 => (format!("{a} = {b} + {gap}"), None),
            1 => (format!("{a} = {b} + {u} + {gap}"), None),
            2 => (format!("{a} = ({b} + {c}) / 2"), None),
            3 => (format!("3 * {a} = 2 * {b} + 0.007"), None),
            4 => (format!("{u} = {v} + {w}"), None),
            5 => (format!("{a} = {b} + {u}"), Some(vec![a])),
            6 => (format!("{a} = {b} + {u}"), Some(vec![u, a])),
            7 | 8 => (format!("{a} := {gap}"), None),
            9 => (format!("{u} := {a} - {b}"), None),
            10 => (format!("{a} := max({b}, abs({c})) / {u}"), None),
            11 => (format!("{s} = {t}"), None),
            12 => (format!("{s} := \"PN \" & {t}"), None),
            13 => (format!("{} = {}", self.attribute(Class::Y), self.attribute(Class::Y)), None),
            _ => (format!("{}.cx = {}.right", quoted(&self.shape().name), quoted(&self.shape().name)), None),
        };
        let constraint = format!("c{}", self.dice.index(60));
        self.constraints.push(constraint.clone());
        let computes = (form <= 3 && self.dice.percent(10)).then_some(b);
        Request::Define { constraint, eq, adjust, computes }
    }

    fn shape(&mut self) -> Shape {
        self.shapes[self.dice.index(self.shapes.len())].clone()
    }

    fn attribute(&mut self, class: Class) -> String {
        let shape = self.shape();
        format!("{}.{}", quoted(&shape.name), self.attribute_of(&shape, class))
    }

    fn attribute_of(&mut self, shape: &Shape, class: Class) -> &'static str {
        match (class, shape.pipe) {
            (Class::X, false) => "x",
            (Class::X, true) => self.dice.pick(&["x1", "x1", "x2"]),
            (Class::Y, false) => "y",
            (Class::Y, true) => "y1",
            (Class::Size, false) => self.dice.pick(&["w", "w", "w", "w", "h", "h", "gap"]),
            (Class::Size, true) => "bore",
            (Class::Text, _) => self.dice.pick(&["label", "label", "part"]),
        }
    }

    fn value(&mut self, class: Class) -> Value {
        /// The largest length, in micrometres: anything added to it is an error value.
        const LARGEST: i64 = 1_000_000_000_000;
        match class {
            Class::Text => Value::Text(format!("t{}", self.dice.index(1_000))),
            _ if self.dice.percent(3) => Value::Number(self.dice.pick(&[0, 0, LARGEST, -LARGEST])),
            _ => Value::Number(self.dice.signed(999_999)),
        }
    }
}

/// A shape's id as an equation spells it.
fn quoted(name: &str) -> String {
    if name.chars().all(|c| c.is_ascii_alphanumeric()) {
        name.to_owned()
    } else {
        format!("'{}'", name.replace('\'', "''"))
    }
}
