//! A **branch** is a named list of **steps**: requests that know their shapes by origin, with the live values that they replaced.
//!
//! Each step is a post, so it is saved like any edit. A [`View`] lays the steps on a clone of the live layout. The requests
//! that it took to do so are the edit that publishes the branch, so what is published is what was seen.

mod compare;
mod lay;
mod note;
mod posts;
mod shelve;
mod step;
mod view;

pub use compare::Comparison;
pub use posts::{Branch, Ending, SET_ASIDE_PREFIX, check_name};
pub use view::View;
