//! A **branch** is a named list of **steps**: requests that know their shapes by origin, with the live values that they replaced.
//!
//! Each step is a post, so it is saved like any edit. A [`View`] lays the steps on a clone of the live layout. The requests
//! that it took to do so are the edit that publishes the branch, so what is published is what was seen.

mod awaited;
mod compare;
mod displaced;
mod ending;
mod granted;
mod identity;
mod late;
mod lay;
mod mishap;
mod note;
mod outset;
mod pins;
mod posts;
mod ranks;
mod reader;
mod seen;
mod shelve;
mod sighted;
mod stack;
mod step;
mod undo;
mod view;

pub use compare::Comparison;
pub use ending::Ending;
pub use identity::{Identity, Mark, check_name};
pub use late::Late;
pub use mishap::{Mishap, What, Work};
pub use posts::{Branch, SET_ASIDE_PREFIX, name_to_repost};
pub use shelve::UNSEEN_PREFIX;
pub use view::View;
