//! The JSON forms of edits, events and layout files.
//!
//! Numbers go from their decimal text straight to micrometres and back: no float is involved. This
//! crate checks form only. Whether an edit makes sense is for [`loft_layout::Layout::author`] to say.
//!
//! ```
//! use loft_layout::Request;
//!
//! let edit = loft_formats::parse_edit(r#"{"op":"move","shapes":["V1"],"dx":0.1,"dy":-2}"#).unwrap();
//! assert_eq!(edit, Request::Move { shapes: vec!["V1".into()], dx: 100, dy: -2000 });
//! ```

mod edit;
pub mod event;
mod freeze;
mod lack;
mod layout_file;
mod lines;
mod meanings;
mod object;
mod problem;
mod specs;
mod unset;
mod writer;

pub use edit::{MAX_BATCH_DEPTH, edit_json, parse_edit, pass_over_envelope, read_edit, read_sign};
pub use freeze::{freeze_json, freeze_where, with_breaches, with_freezes};
pub use lack::Lack;
pub use layout_file::{
    Footnotes, LayoutFile, check_json, check_line, constraint_json, constraint_line, out_of_range_lines,
    read_layout, shape_json, shape_line, write_layout, write_part, write_shown,
};
pub use lines::{Lines, MAX_LINE_BYTES};
pub use meanings::{Meanings, left_off_line, take_counted};
pub use object::Object;
pub use problem::{problem_json, with_problems};
pub use specs::specs_json;
pub use unset::{Unset, is_unset, unset_lines};
pub use writer::{ObjectWriter, hex};

/// What is wrong with some input, and where.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}{cause}", line.map(|line| format!("line {line}: ")).unwrap_or_default())]
pub struct FormatError {
    /// The line of a file, from 1.
    pub line: Option<usize>,
    /// The cause.
    pub cause: String,
}

impl FormatError {
    /// An error that has no line yet.
    pub fn new(cause: impl Into<String>) -> Self {
        FormatError { line: None, cause: cause.into() }
    }

    /// The same error, on a line.
    pub fn on_line(self, line: usize) -> Self {
        FormatError { line: Some(line), ..self }
    }
}
