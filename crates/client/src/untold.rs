//! The notices that the client's owner may have yet to pass on. The keepsake takes them for told, so they are stored beside it.
//!
//! One is told once the owner has had it, and word that every edit made before it is stored, and has asked for more. So a run
//! that is killed loses none, and the next repeats those that it told last.

use std::collections::VecDeque;

use loft_copy::{Event, Notice};

#[derive(Default)]
pub(crate) struct Untold {
    /// Each with the ticket of the last edit that was made before the owner had it.
    notices: VecDeque<(u64, Notice)>,
    made_ticket: u64,
    stored_ticket: u64,
}

impl Untold {
    pub(crate) fn note_edit(&mut self, ticket: u64) {
        self.made_ticket = ticket;
    }

    /// Takes an event that the owner is given, and the notice that it is.
    pub(crate) fn hear(&mut self, event: &Event, notice: Option<Notice>) {
        if let Event::Stored { ticket } = event {
            self.stored_ticket = *ticket;
        }
        self.notices.extend(notice.map(|it| (self.made_ticket, it)));
    }

    /// Call it when the owner asks for more. Returns whether any notice is now told.
    pub(crate) fn drop_told(&mut self) -> bool {
        let told = self.notices.partition_point(|&(ticket, _)| ticket <= self.stored_ticket);
        self.notices.drain(..told).len() > 0
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = Notice> {
        self.notices.iter().map(|(_, notice)| notice.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_that_waits_behind_an_unstored_edit_is_untold() {
        let mut untold = Untold::default();
        untold.hear(&Event::Belated { edits: 1 }, Some(Notice::Belated(1)));
        untold.note_edit(1);
        untold.hear(&Event::Belated { edits: 2 }, Some(Notice::Belated(2)));
        assert!(untold.drop_told() && !untold.drop_told());
        untold.hear(&Event::Stored { ticket: 1 }, None);
        assert_eq!(Vec::from_iter(untold.all()), [Notice::Belated(2)]);
        assert!(untold.drop_told() && untold.all().next().is_none());
    }
}
