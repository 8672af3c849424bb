//! Users and their inboxes: who works at a desk, dismissing entries, and reading every server's record at the end.

use std::collections::BTreeSet;

use loft_layout::{Layout, Request};
use loft_record::Inbox;
use loft_server::Lane;
use loft_wire::{Author, Claims, Role};

use crate::checks::claims::Placed;
use crate::checks::{Check, Checked, ensure, inbox};
use crate::dice::Topic;
use crate::world::World;

const USERS: u64 = 3;

/// A token of one of a few users, or the cluster's secret. A folder with edits stays with their user.
pub fn secret_for(seed: u64, earlier: Option<Author>) -> String {
    match earlier.unwrap_or(Author((seed / 7 % (USERS + 2)).saturating_sub(1) as u16)) {
        Author::SECRET => "secret".into(),
        author => {
            format!(
                "{}.signed",
                Claims { author, role: Role::Editor, generation: 0, expires_s: 0, id: 0, stored: None }
            )
        }
    }
}

impl World<'_> {
    fn inbox_at(&self, server: usize, user: Author) -> Option<Inbox> {
        let process = self.machines[server].process.as_ref()?;
        let (record, mut stacks) = process.workers[Lane::Trailing as usize].record()?;
        let writers = BTreeSet::from_iter(self.history.edits.iter().map(|it| it.edit.writer.get()));
        Some(inbox::read(record, &mut stacks, user, Vec::from_iter(writers)))
    }

    /// Somebody dismisses an entry that their copy has heard of. It may be another user's, which must change nothing.
    pub fn dismiss(&mut self, copy: usize) -> Checked {
        let (server, user) = (
            self.dice.of(Topic::Acts).index(self.machines.len()),
            Author(self.dice.of(Topic::Acts).within(0..=USERS) as u16),
        );
        if self.is_twin(copy) {
            return Ok(());
        }
        let entries = Vec::from_iter(self.inbox_at(server, user).iter().flat_map(Inbox::entries).cloned());
        let Some(it) = self.dice.of(Topic::Acts).choose(&entries) else { return Ok(()) };
        self.tally.path("an entry was dismissed");
        self.edit(copy, &Request::Close { key: it.entry.key(), closing: it.side.dismissal() })
    }

    pub fn check_inboxes(&mut self, placed: &Placed, at_rest: &Layout) -> Checked {
        let users = BTreeSet::from_iter(self.history.edits.iter().map(|it| inbox::user_of(it.edit.writer)));
        let (first, present) = (self.present()[0], self.present());
        let record = |server: usize| {
            let process = self.machines[server].process.as_ref().expect("at rest, every server runs");
            process.workers[Lane::Trailing as usize].record().expect("this lane has it").0
        };
        let inboxes = |server| Vec::from_iter(users.iter().flat_map(|&user| self.inbox_at(server, user)));
        let read = |server| Vec::from_iter(inboxes(server).iter().flat_map(Inbox::entries).cloned());
        let entries = read(first);
        inboxes(first).iter().try_for_each(|it| inbox::has_the_verdicts(&self.history, it))?;
        for server in present {
            let is_same = record(server) == record(first) && read(server) == entries;
            ensure!(is_same, Check::Inbox, "s{server} has another record than s{first}");
        }
        if record(first).volumes().next().is_some() {
            self.tally.path("the record had volumes");
        }
        for shown in &self.history.synced_inboxes {
            shown.was_complete(&self.history, &entries, &mut self.tally)?;
        }
        for (copy, running) in
            self.desks.iter().enumerate().filter_map(|(copy, it)| Some((copy, it.copy.as_ref()?)))
        {
            let shown = inbox::Shown::by(copy, running, &self.history, self.history.saved.clone());
            shown.was_complete(&self.history, &entries, &mut self.tally)?;
            shown.is_open(&entries)?;
        }
        inbox::follow_the_rule(&self.history, placed, at_rest, &entries, &mut self.tally)
    }
}
