//! The driver's side of [doing without some sites](crate::interim).

use loft_wire::{Position, Vector};

use super::Server;
use crate::forks::Sources;
use crate::interim::{Found, Indispensable, Quest};
use crate::register::{Change, send_to_arbiter};
use crate::workers::{Asker, Interim, InterimTask};

impl Server {
    /// Begins to find out all that the sites but these have saved so far.
    pub fn seek_without(&mut self, sites: &[String]) -> Result<Quest, Indispensable> {
        self.note_use();
        Quest::new(&self.cx, sites, self.interim.next_quest())
    }

    /// What that is, once it is visible here with its verdicts. Every later interim has it. Call this until then.
    pub fn pursue(&mut self, quest: &mut Quest) -> Option<Found> {
        self.note_use();
        let found = quest.pursue(&self.cx, &self.settlement, &self.safe, self.date_us());
        quest.nudge(&self.cx).into_iter().for_each(|change| self.put_to_arbiter(change));
        found
    }

    /// Has an interim worked out. `reply` is dropped if that comes to nothing, as it may when settlement goes on meanwhile.
    pub fn ask_interim(&mut self, reply: impl FnOnce(Interim) + Send + 'static) {
        self.interim.work(&mut self.cx, InterimTask::Ask(Asker(Box::new(reply))));
    }

    /// The batches that some sites have saved after one vector (compact), and up to another, as the two ends.
    pub fn saved_at(&self, sites: &[String], after: &Vector, upto: &Vector) -> [Vector; 2] {
        let roster = &self.cx.config.roster;
        let is_theirs = |at: &Position| {
            let seat = roster.seats.get(usize::from(at.stream.server));
            seat.is_some_and(|seat| sites.contains(&roster.sites[seat.site]))
        };
        let after = self.cx.replica.ledger().expand(after).batches();
        let upto = upto.ahead_of(&after).filter(is_theirs).collect();
        [after, upto]
    }

    /// A vector, with the sealed streams left out.
    pub fn compact(&self, vector: &Vector) -> Vector {
        self.cx.replica.ledger().compact(vector)
    }

    /// The sites that a `sync` would wait for, since most of their servers are out of reach, or one is missing.
    pub(super) fn absent_sites(&self) -> Vec<usize> {
        let (cx, roster) = (&self.cx, &self.cx.config.roster);
        let is_absent = |&&site: &&usize| {
            cx.majority_at(site, |server| (server == cx.config.me || cx.reaches(server)).into()) == 0
                || roster.missing().any(|server| roster.seats[server].site == site)
        };
        cx.members.serving_sites.iter().filter(is_absent).copied().collect()
    }

    pub(super) fn tick_interim(&mut self) {
        let is_held_up = self.cx.is_member() && self.marks.bound_us().is_none() && !self.cx.is_cut_off();
        let sources =
            &mut Sources { settlement: &self.settlement, shelf: &self.shelf, supply: &mut self.supply };
        let change = self.interim.tick(&mut self.cx, sources, is_held_up);
        change.zip(self.tenure.office_mut()).into_iter().for_each(|(change, office)| office.request(change));
    }

    pub(super) fn put_to_arbiter(&mut self, change: Change) {
        match self.tenure.office_mut() {
            Some(office) => office.request(change),
            None => send_to_arbiter(&mut self.cx, self.chain.arbiter(), change),
        }
    }
}
