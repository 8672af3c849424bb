//! Taking a change back, restoring shapes from a release and carrying a fix to a sister ship are one job.
//!
//! Each is stated as a [`Difference`], which knows its shapes by origin. That is [fitted](Difference::fit) to the layout of the
//! day, which gives one ordinary edit. The [`judge()`] says what that would do to each shape, and what a person must be asked first.

mod between;
mod carried;
mod change;
mod fit;
mod judge;
mod meet;
mod names;
mod part;
mod plan;
mod restore;
mod rows;
mod sister;
mod trial;

use loft_layout::{AttributeView, Field, Handle, Layout, Piece, ShapeView, Value};
use serde::{Deserialize, Serialize};

pub use between::{find_same, gist_of, pieces_of, removal_of, ties_on};
pub use change::Change;
pub use fit::Setting;
pub use fit::frozen_with;
pub use judge::{Base, Kept, judge};
pub use names::value_by_name;
pub use plan::{Deed, Did, Doubt, Plan, Question, in_words, tie_in_words};
pub use restore::Choice;
pub use trial::Trial;

/// What is to change. Any part of it that is so already is passed over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Difference {
    /// The constraints and checks that are to go.
    pub untie: Vec<Piece>,
    /// The shapes that are to go, each with the id that it had.
    pub delete: Vec<(String, Handle)>,
    /// Those that are to come.
    pub make: Vec<Piece>,
    /// The constraints and checks that are to come, the oldest first.
    pub tie: Vec<Piece>,
    /// The values that are to show. All others are to stay, unless a constraint leaves them no choice.
    pub aims: Vec<Aim>,
    /// The id of the oldest shape that it leaves out because nothing tells whether that belongs to a released part.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unplaced: Option<String>,
    /// The id of a shape that it makes or deletes only because that is tied to a released part.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub assumed: Option<String>,
}

/// What one attribute is to show.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aim {
    /// Its shape, and the id that it had.
    pub shape: (String, Handle),
    /// Which attribute it is.
    pub field: Field,
    /// What it showed.
    pub from: Value,
    /// What it is to show.
    pub to: Value,
    /// Whether it was a source with that value. Those are written first, so that the rest follow as they did.
    pub is_source: bool,
}

impl Aim {
    /// What its attribute shows, unless its shape is gone.
    pub fn value_in(&self, layout: &Layout) -> Option<Value> {
        layout.shape_by(self.shape.1).map(|shape| value_of(shape, &self.field))
    }
}

/// A shape's attribute, if it has ever had it.
pub fn attribute_of<'a>(shape: ShapeView<'a>, field: &Field) -> Option<AttributeView<'a>> {
    let raw = shape.layout().raw();
    raw.attr(shape.slot(), field).map(|attr| raw.attribute_view(attr))
}

/// Its value, which is absent if the shape does not show it.
pub fn value_of(shape: ShapeView, field: &Field) -> Value {
    let shows = |it: &AttributeView| !field.is_hidden() && !shape.layout().raw().is_absent(it.attr());
    attribute_of(shape, field).filter(shows).map_or(Value::Absent, |it| it.value())
}

/// Whether it has a value. One that has been taken away is empty while a constraint or a check names it.
fn shows(shape: ShapeView, field: &Field, wanted: &Value) -> bool {
    let (value, raw) = (value_of(shape, field), shape.layout().raw());
    let is_taken_away = |it: AttributeView| {
        !it.is_source()
            || raw.is_unwritten(it.attr()) && raw.is_named(it.attr())
            || raw.attr_record(field, it.attr()).written == *wanted
    };
    value == *wanted
        || value == wanted.or_empty(field) && attribute_of(shape, field).is_some_and(is_taken_away)
}
