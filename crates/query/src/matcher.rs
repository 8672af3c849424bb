//! Holding a query against the shapes of one layout.

use loft_layout::{Cell, Column, Layout, Scan};
use loft_piping::Problem;

use crate::condition::{Condition, Reach, Region, Subject, Test};
use crate::{Area, Query};

/// A condition remembers its answers for about so many texts.
const REMEMBERED: usize = 1 << 10;

/// A query, bound to a solved layout.
pub struct Matcher<'a> {
    layout: &'a Layout,
    scan: Scan<'a>,
    root: Node<'a>,
}

enum Node<'a> {
    All(Vec<Node<'a>>),
    Any(Vec<Node<'a>>),
    Not(Box<Node<'a>>),
    Id(Judge<'a>),
    Kind(Judge<'a>),
    Attribute(Column, Judge<'a>),
    Texts(Judge<'a>),
    Place(Reach, Area),
}

/// A test, with its latest answers by the keys of their texts.
struct Judge<'a> {
    test: &'a Test,
    answers: Box<[Option<(u32, bool)>; REMEMBERED]>,
    room: String,
}

impl<'a> Judge<'a> {
    fn new(test: &'a Test) -> Self {
        Self { test, answers: Box::new([None; REMEMBERED]), room: String::new() }
    }

    #[inline]
    fn passes<'t>(&mut self, key: u32, text: impl FnOnce() -> &'t str) -> bool {
        let answer = &mut self.answers[key as usize % REMEMBERED];
        match *answer {
            Some((known, passes)) if known == key => passes,
            _ => answer.insert((key, self.test.passes_text(text(), &mut self.room))).1,
        }
    }
}

impl<'a> Matcher<'a> {
    /// Binds a query. That takes microseconds.
    pub fn new(query: &'a Query, layout: &'a Layout) -> Self {
        let mut scan = layout.scan();
        Self { root: Node::new(&query.condition, layout, &mut scan), layout, scan }
    }

    /// Whether a slot holds a shape that matches.
    #[inline]
    pub fn matches(&mut self, slot: u32) -> bool {
        self.scan.go_to(slot) && self.root.holds(&mut self.scan)
    }

    /// Whether any shape of a problem matches.
    pub fn concerns(&mut self, problem: &Problem) -> bool {
        problem.shapes.iter().any(|id| self.layout.shape(id).is_some_and(|shape| self.matches(shape.slot())))
    }
}

impl<'a> Node<'a> {
    fn new(condition: &'a Condition, layout: &Layout, scan: &mut Scan) -> Self {
        let mut bind = |part| Self::new(part, layout, scan);
        match condition {
            Condition::All(parts) => Self::All(parts.iter().map(bind).collect()),
            Condition::Any(parts) => Self::Any(parts.iter().map(bind).collect()),
            Condition::Not(part) => Self::Not(Box::new(bind(part))),
            Condition::Is(Subject::Id, test) => Self::Id(Judge::new(test)),
            Condition::Is(Subject::Kind, test) => Self::Kind(Judge::new(test)),
            Condition::Is(Subject::Attribute(name), test) => {
                Self::Attribute(scan.column(name), Judge::new(test))
            }
            Condition::Is(Subject::Words, test) => {
                Self::Any([Self::Kind, Self::Texts, Self::Id].map(|node| node(Judge::new(test))).into())
            }
            Condition::Place(reach, Region::Area(area)) => Self::Place(*reach, *area),
            Condition::Place(reach, Region::Shape(id)) => match layout.shape(id) {
                Some(shape) => {
                    let mut scan = layout.scan();
                    scan.go_to(shape.slot());
                    Self::Place(*reach, Area::between(ends(&scan).1))
                }
                None => Self::Any(Vec::new()),
            },
        }
    }

    fn holds(&mut self, scan: &mut Scan) -> bool {
        match self {
            Self::All(parts) => parts.iter_mut().all(|part| part.holds(scan)),
            Self::Any(parts) => parts.iter_mut().any(|part| part.holds(scan)),
            Self::Not(part) => !part.holds(scan),
            Self::Id(judge) => judge.test.passes_text(&scan.id(), &mut judge.room),
            Self::Kind(judge) => judge.passes(scan.kind_key(), || scan.kind()),
            Self::Attribute(column, judge) => match scan.cell(*column) {
                Cell::Number(number) => judge.test.passes_number(number),
                Cell::Text(key) => judge.passes(key, || scan.text(key)),
                Cell::Missing => judge.passes(0, || ""),
                Cell::Error => judge.test.passes_error(),
            },
            Self::Texts(judge) => scan.texts().any(|key| judge.passes(key, || scan.text(key))),
            Self::Place(Reach::Inside, area) => area.contains(Area::between(ends(scan).1)),
            Self::Place(Reach::Touches, area) => {
                // A slanting pipe can pass by, though its bounds do not.
                let (is_pipe, ends) = ends(scan);
                area.meets(Area::between(ends)) && !(is_pipe && area.is_beside(ends))
            }
        }
    }
}

/// Whether a shape is a pipe, and its ends or two opposite corners. An error counts as 0, as it does on the canvas.
#[inline]
fn ends(scan: &Scan) -> (bool, [[i64; 2]; 2]) {
    let (is_pipe, cells) = scan.place();
    let [a, b, c, d] = cells.map(|cell| if let Cell::Number(number) = cell { number } else { 0 });
    (is_pipe, [[a, b], if is_pipe { [c, d] } else { [a + c, b + d] }])
}
