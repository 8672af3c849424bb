//! What the trailing copy remembers of writes besides the open ones. It is empty before level 7.

use loft_layout::Priority;
use serde::{Deserialize, Serialize};

use super::open::{Open, Write};

/// About how much memory the lost writes may take. The record has them all.
const MOST_LOST_BYTES: usize = 8 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Aftermath {
    /// The newest lost writes, until they are named or their people replace them.
    pub(super) lost: Open,
    /// Whether the last cut was of level 7. A ruling without a cut does not say.
    pub(super) is_upgraded: bool,
}

impl Aftermath {
    pub fn is_empty(&self) -> bool {
        self.lost.len() == 0 && !self.is_upgraded
    }

    /// Takes in lost writes, in order, and forgets the oldest of all that there is no room for.
    pub(super) fn remember(&mut self, lost: &[(Priority, Write)]) {
        let mut bytes = 0;
        let newest_without_room = lost.iter().rposition(|(_, write)| {
            bytes += write.size_bytes();
            bytes > MOST_LOST_BYTES
        });
        let lost = &lost[newest_without_room.unwrap_or(0)..];
        lost.iter().for_each(|(priority, write)| self.lost.insert(*priority, write.clone()));
        self.lost.keep_newest(MOST_LOST_BYTES);
    }
}
