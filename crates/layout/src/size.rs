//! How large a layout is, and how large it may grow.
//!
//! The size is about that of its snapshot before compression, and is counted as things come and go. Authors refuse
//! growth at half of what a client can open. The other half is for edits that they have not seen yet.

use crate::{Layout, Reason, Refusal};

/// No edit may make a layout larger than this.
pub const MAX_LAYOUT_BYTES: usize = 256 << 20;

impl Layout {
    /// Its size, in constant time. Texts, computed ones too, and ids count in full, each time that they are used.
    /// Solve first.
    pub fn size_bytes(&self) -> usize {
        let constraints = self.constraints.size_bytes() + self.forms.size_bytes;
        self.solver.size_bytes() + self.shapes.size_bytes() + constraints + self.checks.size_bytes()
    }

    /// Refuses an edit that has just been applied, if it has grown the layout past the limit.
    pub(crate) fn check_growth(&self, bytes_before: usize) -> Result<(), Refusal> {
        if self.size_bytes() <= MAX_LAYOUT_BYTES.max(bytes_before) {
            return Ok(());
        }
        let message = format!(
            "the layout is full: this edit would take it past {} MiB, and clients could no longer be sure to open it; \
             delete shapes or shorten texts first",
            MAX_LAYOUT_BYTES >> 20
        );
        Err(Refusal::new(Reason::Limit, message))
    }
}
