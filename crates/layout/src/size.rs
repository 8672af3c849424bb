//! How large a layout is, and how large it may grow.
//!
//! The size is about that of its snapshot before compression, with its computed texts, and is counted as things come
//! and go. Only authors can refuse growth, and edits that they make apart add up. So nothing that carries or reads a
//! layout has a limit of its own on the size.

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
}

/// The refusal of an edit that would grow a layout past the limit.
pub fn full() -> Refusal {
    let message = format!(
        "the layout is full: this edit would take it past {} MiB, counting computed texts too; \
         delete shapes or shorten texts first",
        MAX_LAYOUT_BYTES >> 20
    );
    Refusal::new(Reason::Limit, message)
}
