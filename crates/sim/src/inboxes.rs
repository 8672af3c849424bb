//! Users and their inboxes: who works at a desk, dismissing entries, and reading every server's record at the end.

use std::collections::BTreeSet;

use loft_layout::model::Twins;
use loft_layout::{Layout, Op, Request};
use loft_record::{Inbox, OpenEntry};
use loft_server::Lane;
use loft_settlement::lost::{Key, Work};
use loft_wire::{Author, Claims, Decoder, FromRelay, Level, Role, ToCopy, ToRelay, ToServer};

use crate::checks::claims::Placed;
use crate::checks::{Check, Checked, activity, ensure, inbox};
use crate::connections::Direction;
use crate::dice::Topic;
use crate::history::Ruled;
use crate::twins::count_marks;
use crate::world::{Event, World};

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

/// Whether a frame is a part of following an inbox.
fn is_of_an_inbox(direction: Direction, frame: &[u8]) -> bool {
    match direction {
        Direction::ToServer => matches!(
            Decoder::default().push(frame),
            Ok(Some(ToServer::Inbox(_) | ToServer::Relay(FromRelay::Read(_))))
        ),
        Direction::ToCopy => matches!(
            Decoder::default().push(frame),
            Ok(Some(ToCopy::Inbox { .. } | ToCopy::Relay(ToRelay::Grown(_) | ToRelay::Page { .. })))
        ),
    }
}

impl World<'_> {
    /// No vector shows that a page, or the request for one, is still to be sent or to arrive.
    pub fn why_reading(&self) -> Option<String> {
        let is_reading = |&copy: &usize| self.desks[copy].readings.values().next_back() == Some(&true);
        let unread = self.running_copies().into_iter().find(is_reading);
        let under_way = |event: &Event| match *event {
            Event::Frame { connection, direction, frame: Some(ref frame) }
                if is_of_an_inbox(direction, frame) =>
            {
                Some(format!("{} has a message of an inbox on its way", self.connections[connection].caller))
            }
            Event::Poll { server, .. } if self.machines[server].process.as_ref()?.has_input => {
                Some(format!("s{server} has yet to act on its inputs"))
            }
            Event::Relay(relay, _) if self.posts[relay].has_input() => {
                Some(format!("r{relay} has yet to act on its inputs"))
            }
            Event::Advance { copy } => Some(format!("c{copy} has yet to act on its inputs")),
            _ => None,
        };
        let unread = unread.map(|copy| format!("c{copy} has not read its inbox to the end"));
        unread.or_else(|| self.queue.pending().find_map(under_way))
    }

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

    /// The ids of the things whose makers have been told that they were ousted. A dismissed notice had been told too.
    pub fn ousted(&self, at_rest: &Layout) -> Vec<String> {
        let users = BTreeSet::from_iter(self.history.forkers.iter().map(|&it| inbox::user_of(it)));
        let inboxes =
            Vec::from_iter(users.into_iter().flat_map(|user| self.inbox_at(self.present()[0], user)));
        let name = |it: &OpenEntry| match &it.entry.work {
            Work::Ousted { name, .. } => Some(name.clone()),
            _ => None,
        };
        let parts = || self.history.saved.ones().flat_map(|it| self.history.edits[it].edit.parts());
        let is_dismissed =
            |id| parts().any(|it| matches!(it.1, &Op::Close { key, .. } if key == Key::Name(id)));
        let dismissed = parts().filter_map(|(id, op)| match op {
            Op::Create { name, .. } if self.history.is_contested(id) && is_dismissed(id) => {
                Some(name.to_string())
            }
            _ => None,
        });
        let is_gone = |name: &String| count_marks(at_rest, name) == 0;
        inboxes.iter().flat_map(Inbox::entries).filter_map(name).chain(dismissed.filter(is_gone)).collect()
    }

    /// Before level 9 the record's steps did not add up.
    pub fn check_activity(&mut self) -> Checked {
        let is_old = |it: &Ruled| it.decision.cut.as_ref().is_some_and(|it| it.level < Level::ROWS_IN_TURN);
        if self.history.rulings.iter().any(is_old) {
            return Ok(());
        }
        let (server, (reply, answer)) = (self.present()[0], std::sync::mpsc::channel());
        let process = self.machines[server].process.as_mut().expect("at rest, every server runs");
        let worker = &mut process.workers[Lane::Trailing as usize];
        worker.when_settled(0, move |layout, _, _| _ = reply.send(layout.clone()));
        let (record, mut stacks) = worker.record().expect("this lane has it");
        let settled = answer.try_recv().expect("at rest, it is between two cuts");
        activity::adds_up(settled, &record.changes(), &mut stacks, &mut self.tally)
    }

    pub fn check_inboxes(&mut self, placed: &Placed, twins: Twins, at_rest: &Layout) -> Checked {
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
        inbox::follow_the_rule(&self.history, placed, twins, at_rest, &entries, &mut self.tally)
    }
}

#[cfg(test)]
mod tests {
    use loft_layout::Value;

    use super::*;
    use crate::queue::SECOND;

    /// Pages are slow to be read, so they are the last thing to happen.
    #[test]
    fn at_every_moment_that_counts_as_the_end_of_a_run_the_copies_have_their_inboxes() -> Checked {
        let options = crate::Options::default();
        for has_relays in [false, true] {
            let mut worlds = (0..1_000).map(|seed| World::new(seed, &options));
            let mut world = worlds.find(|it| it.scenario.servers() == 1 && it.scenario.is_calm()).unwrap();
            (world.storming, world.has_relays) = (false, has_relays);
            world.create_nodes()?;
            world.machines[0].slow_until_us[Lane::Inbox as usize] = u64::MAX;
            let copies = [world.open_copy(0, None, None)?, world.open_copy(0, None, None)?];
            world.run_for(3 * SECOND)?;
            world.edit(0, &Request::Create { shape: "A".into(), kind: "box".into(), values: Vec::new() })?;
            for attribute in ["A.x", "A.y", "A.w", "A.h"] {
                world.run_for(SECOND)?;
                for copy in copies {
                    let values = vec![(attribute.into(), Value::Number(1 + copy as i64))];
                    world.edit(copy, &Request::Set { values })?;
                }
                while world.why_not_over().is_some() {
                    let event = world.queue.pop_until(600 * SECOND).expect("it comes to rest");
                    world.dispatch(event)?;
                }
                world.check_result()?;
            }
            assert_eq!(world.desks[0].copy().inbox().iter().flat_map(|it| &it.keys).count(), 4);
        }
        Ok(())
    }
}
