//! Telling a freeze's owner that it has lost shapes.

use std::collections::BTreeMap;

use loft_layout::FreezeView;
use loft_wire::Author;

use crate::{Event, LocalCopy};

impl LocalCopy {
    /// The freezes of this copy's user.
    pub fn own_freezes(&self) -> impl Iterator<Item = FreezeView<'_>> {
        let user = Author::of_writer(self.writer.get());
        self.layout.freezes().filter(move |it| Author::of_writer(it.id().writer_number()) == user)
    }

    pub(crate) fn watch_breaches(&mut self) {
        let losses = self.own_freezes().map(|it| (it.id(), it.losses())).filter(|it| it.1 > 0);
        let losses = BTreeMap::from_iter(losses);
        let grown = losses.iter().filter(|&(id, count)| self.freeze_losses.get(id) < Some(count));
        let breached =
            grown.filter_map(|(&id, _)| self.layout.freeze_with(id)).filter(|it| !it.deletions().is_empty());
        self.events.extend(breached.map(|it| Event::Breach { freeze: it.id() }));
        self.freeze_losses = losses;
    }
}
