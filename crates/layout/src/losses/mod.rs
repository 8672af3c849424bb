//! Finding out whose work was lost to an edit whose author had not seen it.
//!
//! - An edit names, with [`Op::Saw`](crate::Op::Saw), each edit whose standing write it displaced, but for its own
//!   writer's write of the same attribute.
//!   The name says whether its author saw the value change, or only saw it come to follow a constraint.
//!   It also names those of its own writes that do not show.
//! - An own write is a *claim* while it is a source. One that falls to an edit which does not name it is overridden.
//!   Once it follows a constraint, it can be overridden only by a write of that same attribute, a deletion, or an undo.
//!   An undo *spares followers*, and says so. If one moves all the same, its author had not seen it there.
//!   One that was moved by way of a constraint *rests*, and is a claim again if its value comes back.
//!   One that a colleague writes again unchanged, as undo may, stays a claim.
//!   An own keep that brings back an own value is a claim too, and edits name a keep as they do a write.
//! - An edit that arrives after an own one was made cannot have been seen by it. If it is outranked, or its shape is
//!   deleted, the own edit overwrote it. So it did if it tied that write to something that had been moved unseen.
//! - Nobody writes what they know to be locked, so a write that arrives for what an own constraint locks is overwritten too.
//!
//! Nothing here is part of the layout's digest, and every table has a bound.

mod behind;
mod casualties;
mod comebacks;
mod graveyard;
mod keepsake;
mod named;
mod notes;
mod others_edits;
mod own_edits;
mod refit;
mod remakes;
mod removals;
mod review;
mod rulings;
mod seen;
mod stakes;
mod surprises;
mod undos;
mod watch;

use serde::{Deserialize, Serialize};

pub(crate) use self::casualties::{Casualties, Casualty, StoredCasualties};
pub use self::notes::{Note, Noted};
pub use self::refit::Refit;
pub(crate) use self::seen::Seen;
pub use self::stakes::Sight;
pub(crate) use self::stakes::Stakes;
pub use self::watch::Watch;
use crate::{Id, Request, Value, Writer, attribute_name, rename_shapes};

/// What stands in an equation for a shape that was deleted before this copy opened.
const UNNAMED: &str = "(deleted)";

/// An equation with the id of the shape that it lacked.
fn with_name(text: &str, name: &str) -> String {
    let rename = |id: &str| Some(if id == UNNAMED { name.into() } else { id.into() });
    rename_shapes(text, rename).unwrap_or_else(|| text.into())
}

/// Whose work was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    /// Own work fell to a colleague's edit.
    Overridden,
    /// A colleague's work fell to an own edit.
    Overwrote,
}

/// Work on one shape that no longer shows, though nobody who had seen it chose that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Whose it was.
    pub cause: Cause,
    /// The shape's identity.
    pub identity: Id,
    /// Its id, unless it was deleted before this copy opened.
    pub shape: Option<String>,
    /// Whether the shape was deleted.
    pub deleted: bool,
    /// The other writer, if known.
    pub colleague: Option<Writer>,
    /// The own edit, if known. It means nothing to another copy.
    #[serde(skip)]
    pub ticket: Option<u64>,
    /// The lost values, by the names of their fields.
    pub values: Vec<(String, Value)>,
    /// Those of its author's other losses on the same deleted shape.
    pub other_values: Vec<(String, Value)>,
    /// The equations of the constraints, and the rules of the checks, that went with the shape unseen.
    pub constraints: Vec<String>,
    /// `false` if the colleague's edit came inside a snapshot or a patch, which does not say what they had seen.
    pub sure: bool,
    /// What would make a deleted shape again, and then tie it as it was.
    pub remake: Vec<Request>,
    /// If that is how an earlier copy last saw the shape, the time up to which it had colleagues' changes.
    pub as_of_us: Option<u64>,
}

impl Loss {
    /// The lost values by their full names. If the shape's id is not known, by their fields' alone.
    pub fn attributes(&self) -> Vec<(String, Value)> {
        self.values.iter().map(|it| self.in_full(it)).collect()
    }

    fn in_full(&self, (field, value): &(String, Value)) -> (String, Value) {
        (self.shape.as_ref().map_or_else(|| field.clone(), |it| attribute_name(it, field)), value.clone())
    }

    /// A lost value, under a derived name if the deleted shape had a value of the other type under its own.
    fn beside_remade(&self, (field, value): &(String, Value)) -> (String, Value) {
        let made = self
            .remake
            .iter()
            .find_map(|it| if let Request::Create { values, .. } = it { Some(values) } else { None });
        let held = Vec::from_iter(made.into_iter().flatten().filter(|(name, _)| name == field));
        let field = match (value, held.iter().any(|(_, it)| matches!(it, Value::Text(_)))) {
            (Value::Text(_), false) if !held.is_empty() => crate::registry::derived(field, "text"),
            (Value::Number(_), true) => crate::registry::derived(field, "number"),
            _ => field.clone(),
        };
        (field, value.clone())
    }

    /// The edit that brings the lost work back, if enough is known. It has to be [fitted](crate::Layout::refit) to the layout.
    pub fn request(&self) -> Option<Request> {
        let lost = self.values.iter().chain(&self.other_values);
        let values = Vec::from_iter(lost.map(|it| self.in_full(&self.beside_remade(it))));
        let set = (!values.is_empty()).then_some(Request::Set { values });
        let edits = || Request::Batch(self.remake.iter().cloned().chain(set).collect());
        (!self.deleted || !self.remake.is_empty()).then(edits)
    }
}
