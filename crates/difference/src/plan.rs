//! An edit that has been worked out, for a person to look at.

use loft_layout::{Field, Handle, Piece, Request, ShapeView, Value, attribute_name, format_mm};

/// An edit of one state of a layout, as it has been [judged](crate::judge()).
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// The items of the edit. There are none if nothing is left to do, or nothing can be done.
    pub requests: Vec<Request>,
    /// What it does to each shape, by a ripple too.
    pub deeds: Vec<Deed>,
    /// How many constraints and checks it makes.
    pub defined: usize,
    /// How many it takes away.
    pub removed: usize,
    /// The id and text of each that it takes away, and then of each that it makes.
    pub ties: Vec<String>,
    /// Why it must not be made unasked.
    pub questions: Vec<Question>,
}

/// What a plan does to one shape.
#[derive(Clone, Debug)]
pub struct Deed {
    /// The shape's id.
    pub shape: String,
    /// What finds it.
    pub handle: Handle,
    /// What becomes of it.
    pub did: Did,
    /// The values that change, before and after. Of a shape that comes or goes, all.
    pub values: Vec<(Field, [Value; 2])>,
}

/// What becomes of a shape.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Did {
    /// It comes.
    Create,
    /// Some of its values change.
    Alter,
    /// It goes.
    Delete,
}

/// A kind of question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// A freeze holds a part, which is left out.
    Frozen,
    /// A shape, a constraint or a check cannot be made, and is left out.
    Misfit,
    /// Other work has to do with a part.
    Changed,
    /// A value would not be as it should.
    Missed,
}

impl Doubt {
    /// The word used for it in JSON.
    pub fn as_str(self) -> &'static str {
        ["frozen", "misfit", "changed", "missed"][self as usize]
    }
}

/// One reason to ask first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Question {
    /// Its kind.
    pub doubt: Doubt,
    /// What is the matter, and what the edit does about it.
    pub message: String,
    /// The id of the shape to look at, if there is one.
    pub shape: Option<String>,
}

impl Question {
    /// One that is about no shape in particular.
    pub fn new(doubt: Doubt, message: String) -> Self {
        Self { doubt, message, shape: None }
    }

    /// The same, about a shape.
    pub fn at(self, shape: ShapeView) -> Self {
        Self { shape: Some(shape.name().into()), ..self }
    }

    /// One whose message goes on from an attribute's name.
    pub fn about(doubt: Doubt, shape: ShapeView, field: &Field, rest: &str) -> Self {
        Self::new(doubt, format!("{} {rest}", attribute_name(&shape.name(), field.name()))).at(shape)
    }

    /// One about other work.
    pub fn changed(message: String) -> Self {
        Self::new(Doubt::Changed, message)
    }
}

impl Deed {
    /// For a shape that comes or goes.
    pub fn whole(shape: ShapeView, did: Did) -> Self {
        let values = shape.attributes().map(|it| {
            let (field, value) = (it.field(), it.value());
            (field.clone(), if did == Did::Create { [Value::Absent, value] } else { [value, Value::Absent] })
        });
        Self { shape: shape.name().into(), handle: shape.handle(), did, values: values.collect() }
    }
}

/// A value as a question states it.
pub fn in_words(value: &Value) -> String {
    match value {
        Value::Number(number) => format_mm(*number),
        Value::Text(text) => format!("\"{text:.60}\""),
        Value::Error => "an error".into(),
        Value::Absent => "absent".into(),
    }
}

/// A constraint or a check as a question begins with it.
pub fn tie_in_words(tie: &Piece) -> String {
    let (id, text) = tie.request().stated().unwrap_or_default();
    format!("{id}, `{text:.120}`,")
}
