//! Threads of comments. They are read from a layout's posts, and changed by ordinary edits.
//!
//! [`Threads`] lists them, and turns what a user does to one into a request.

mod act;
mod anchor;
mod mention;
mod stored;
mod threads;

pub use act::{Act, MAX_COMMENTS, MAX_TEXT_CHARS, User};
pub use anchor::Subject;
pub use threads::{Comment, Mention, Sought, State, Thread, Threads};
