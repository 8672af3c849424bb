//! What a thread is about.

use loft_branch::{Branch, Identity, Mark};
use loft_layout::{Id, Layout, MAX_LENGTH, Reason, Refusal, ShapeView, Value, parse_identity};
use serde::{Deserialize, Serialize};

const UM_PER_MM: f64 = 1_000.0;

/// What a thread is about, as users name it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "lowercase")]
pub enum Subject {
    /// A shape, by its id or its origin.
    Shape(String),
    /// A point, in millimetres.
    Place([f64; 2]),
    /// A branch, by its name, which may have its mark.
    Branch(String),
}

/// The same as it is stored. A shape goes by its origin, and its id and place then serve once it is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Anchor {
    Shape {
        origin: String,
        id: String,
        at_um: [i64; 2],
    },
    Place {
        at_um: [i64; 2],
    },
    Branch {
        name: String,
        /// Release 0.4.0 stored none, so its threads go by when they were started.
        mark: Option<Mark>,
        #[serde(skip)]
        started: Id,
    },
}

fn middle_um(shape: ShapeView) -> Option<[i64; 2]> {
    let number = |field| if let Some(Value::Number(it)) = shape.value(field) { Some(it) } else { None };
    let along = |middle, start, end| match shape.kind() {
        "pipe" => Some(number(start)?.midpoint(number(end)?)),
        _ => number(middle),
    };
    Some([along("cx", "x1", "x2")?, along("cy", "y1", "y2")?])
}

pub(crate) fn unknown(what: &str, name: &str) -> Refusal {
    Refusal::new(Reason::Unknown, format!("there is no {what} {name:.80}"))
}

fn shape_meant<'a>(layout: &'a Layout, id: &str) -> Result<ShapeView<'a>, Refusal> {
    layout.shape(id).map(Ok).unwrap_or_else(|| {
        let origin = parse_identity(id).ok_or_else(|| unknown("shape", id))?;
        layout
            .shape_of_origin(origin)
            .ok_or_else(|| Refusal::new(Reason::Unknown, "that shape has been deleted"))
    })
}

impl Anchor {
    pub fn of(layout: &Layout, subject: &Subject) -> Result<Self, Refusal> {
        match subject {
            Subject::Shape(id) => {
                let shape = shape_meant(layout, id)?;
                let (origin, at_um) = (format!("{:?}", shape.origin()), middle_um(shape).unwrap_or_default());
                Ok(Self::Shape { origin, id: shape.name().into(), at_um })
            }
            Subject::Place(at) if at.iter().all(|mm| mm.abs() * UM_PER_MM <= MAX_LENGTH as f64) => {
                Ok(Self::Place { at_um: at.map(|mm| (mm * UM_PER_MM).round() as i64) })
            }
            Subject::Place(_) => Err(Refusal::new(Reason::Limit, "the place is out of range")),
            Subject::Branch(name) => {
                let Identity { name, mark } = Branch::open(layout, name)?.identity();
                Ok(Self::Branch { name, mark: Some(mark), started: Id::default() })
            }
        }
    }

    /// The same, for a thread whose first comment has an identity.
    pub fn started_by(mut self, first: Id) -> Self {
        if let Self::Branch { started, .. } = &mut self {
            *started = first;
        }
        self
    }

    pub fn shape<'a>(&self, layout: &'a Layout) -> Option<ShapeView<'a>> {
        let Self::Shape { origin, .. } = self else { return None };
        layout.shape_of_origin(parse_identity(origin)?)
    }

    /// Whether a subject names it by its identity.
    pub fn has_identity(&self, layout: &Layout, subject: &Subject) -> bool {
        match (self, subject) {
            (Self::Shape { origin, .. }, Subject::Shape(id)) => origin == id,
            (Self::Branch { .. }, Subject::Branch(name)) => {
                let branch = Branch::of(layout, name);
                branch.identity().to_string() == *name
                    && self.subject(layout) == Subject::Branch(branch.name())
            }
            _ => false,
        }
    }

    pub fn is_gone(&self, layout: &Layout) -> bool {
        matches!(self, Self::Shape { .. }) && self.shape(layout).is_none()
    }

    pub fn subject(&self, layout: &Layout) -> Subject {
        match self {
            Self::Shape { id, .. } => {
                Subject::Shape(self.shape(layout).map_or_else(|| id.clone(), |it| it.name().into()))
            }
            Self::Place { at_um } => Subject::Place(in_mm(*at_um)),
            Self::Branch { name, mark, started } => {
                let namesake = || Some(Branch::of(layout, name)).filter(|it| it.start() <= Some(*started));
                let mark = mark.or_else(|| Some(namesake()?.identity().mark)).unwrap_or_default();
                Subject::Branch(Branch::with(layout, &Identity { name: name.clone(), mark }).name())
            }
        }
    }

    /// Where it is now, in millimetres.
    pub fn place(&self, layout: &Layout) -> Option<[f64; 2]> {
        let (Self::Shape { at_um, .. } | Self::Place { at_um }) = self else { return None };
        Some(in_mm(self.shape(layout).and_then(middle_um).unwrap_or(*at_um)))
    }
}

fn in_mm(at_um: [i64; 2]) -> [f64; 2] {
    at_um.map(|um| um as f64 / UM_PER_MM)
}
