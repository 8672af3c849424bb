//! What the simulator makes of a server's notices: history, counts of rare paths, and checks.

use loft_server::{FileKind, Item, Notice};
use loft_store::Condition;

use crate::checks::{Check, Checked, ensure, recovery, verdicts};
use crate::dice::Topic;
use crate::faults::{Ambush, Fault};
use crate::queue::{MS, SECOND};
use crate::servers::Process;
use crate::world::{Event, World, note};

impl World<'_> {
    /// Takes in the notices of one poll.
    pub fn observe(&mut self, server: usize, notices: &[Notice]) -> Checked {
        let known_rulings = self.history.rulings.len();
        for notice in notices {
            match notice {
                Notice::Visible(item) => self.observe_item(server, item)?,
                _ => note!(self, Story, "s{server} {notice}"),
            }
            self.process(server).has_caught_up |= matches!(notice, Notice::Serving);
            if let Some(path) = path(notice) {
                self.tally.path(path);
            }
            if let Some(moment) = moment(notice) {
                self.spring(moment, server);
            }
        }
        // What a server says that it holds can be read only with every seal that it has shown.
        for index in known_rulings..self.history.rulings.len() {
            (0..self.machines.len()).for_each(|each| self.observe_disk(each));
            let (decision, sites) = (&self.history.rulings[index].decision, self.scenario.plan.least_sites());
            verdicts::rests_on_two_sites(&self.history, decision, sites)?;
        }
        for notice in notices {
            match notice {
                Notice::Audited { mended: true } => {
                    let shown = self.process(server).server.status().visible;
                    let has_cause = self.history.is_fork(&self.history.contents(&shown).edits);
                    ensure!(has_cause, Check::Convergence, "s{server} has no fork, and says: {notice}");
                    self.history.has_mended = true;
                }
                Notice::Reloading => {
                    let has_cause = self.history.has_forked();
                    ensure!(has_cause, Check::Convergence, "nobody forked, and s{server} says: {notice}");
                    self.history.has_mended = true;
                }
                Notice::Rebased => {
                    ensure!(false, Check::Settlement, "nobody ordered it, and s{server} says: {notice}")
                }
                Notice::Hurried(bound_us) => _ = self.history.hurried_us.insert(*bound_us),
                Notice::CutInFull(bound_us) => _ = self.history.full_cuts_us.insert(*bound_us),
                Notice::Roster(roster) => self.saw_roster(server, roster)?,
                Notice::Dismissed => self.saw_dismissal(server)?,
                Notice::Recovered(Condition::Damaged) => {
                    let expected =
                        self.machines[server].lost_state || self.administrator.blank.contains(&server);
                    ensure!(expected, Check::Recovery, "s{server} took what a crash left for damage");
                }
                Notice::Unscrubbed(cause) => {
                    let expected = self.machines[server].disk.has_failed();
                    ensure!(expected, Check::Recovery, "s{server} cannot replay a sound disk: {cause}");
                }
                Notice::DepositsOrphaned(count) => {
                    ensure!(*count == 0, Check::Durability, "s{server} released {count} orphans")
                }
                Notice::Failed(cause) => {
                    let expected = self.machines[server].disk.has_failed();
                    ensure!(expected, Check::Liveness, "s{server} gave up on a sound disk: {cause}");
                    // An operator sees the message, mends the disk and restarts the server.
                    let fault = self.dice.of(Topic::Mishaps(server)).pick(&[Fault::Kill, Fault::PowerCut]);
                    let delay_us = self.dice.of(Topic::Mishaps(server)).scale(10 * MS..=SECOND);
                    self.queue.after(delay_us, Event::Fault { fault, server });
                }
                _ => {}
            }
        }
        self.check_caught_up(server)
    }

    /// If a disk of its site had gone back without a trace, only a witness can be held to this. None can if the site has
    /// since gone on without a server, for which `sync` waits instead.
    fn check_caught_up(&mut self, server: usize) -> Checked {
        let is_due = |it: &&Process| it.has_caught_up && !it.has_been_checked;
        let Some(process) = self.machines[server].process.as_ref().filter(is_due) else { return Ok(()) };
        let own = process.server.status();
        let site = self.scenario.servers_at(self.scenario.site_of(server));
        let has_gone_back = site.iter().any(|&it| self.machines[it].lost_unseen);
        if has_gone_back && self.has_missing_at(self.scenario.site_of(server)) {
            self.process(server).has_been_checked = true;
            return Ok(());
        }
        // That disk can be the first to recover.
        let process = self.process(server);
        process.has_met_old_disk |= has_gone_back;
        let (may_be_misled, owes) = (!own.witness && process.has_met_old_disk, process.owes.clone());
        let roster = self.administrator.roster();
        let is_given_up =
            self.scenario.vanishing.servers.contains(&server) && !roster.seats[server].stage.is_old();
        if may_be_misled || is_given_up || roster.is_retired(server) {
            return Ok(());
        }
        let site: Vec<_> = site.into_iter().map(|each| self.status(each)).collect();
        self.tally.check("a server had caught up when it began to serve");
        recovery::caught_up(&self.history, server, &own, &site, &owes)?;
        self.process(server).has_been_checked = true;
        Ok(())
    }

    /// Notes what a server has on disk, if it is running.
    pub fn observe_disk(&mut self, server: usize) {
        if let Some(status) = self.status(server) {
            self.history.saw_held(self.scenario.site_of(server), &status.held);
            self.history.saw_shown(server, &status.visible);
        }
    }

    fn observe_item(&mut self, server: usize, item: &Item) -> Checked {
        self.machines[server].disk.with_files(|files| files.record(item));
        match item {
            Item::Batch(batch) => {
                if let Some(loft_server::Custody::Deposit(deposit)) = &batch.custody {
                    for entry in &deposit.edits {
                        let edit = self.history.index_of(&entry.bytes)?;
                        self.history.deposited.grow_and_insert(edit);
                        let at = loft_wire::Position { stream: batch.stream, seq: batch.seq };
                        self.history.deposits.insert((edit, at));
                    }
                }
                if let Some(edits) = self.history.saw_batch(server, batch, &mut self.tally)? {
                    note!(
                        self,
                        Story,
                        "s{server} saved batch {}@{}: edits {edits:?}",
                        batch.stream,
                        batch.seq
                    );
                    self.check_not_ahead(&edits)?;
                }
            }
            Item::Ruling(decision) => {
                if self.history.saw_ruling(server, decision, &mut self.tally)? {
                    note!(
                        self,
                        Story,
                        "s{server} saw {}",
                        self.history.rulings[decision.number as usize - 1]
                    );
                }
            }
        }
        Ok(())
    }
}

fn path(notice: &Notice) -> Option<&'static str> {
    Some(match notice {
        Notice::Recovered(Condition::Fresh)
        | Notice::Serving
        | Notice::Arbiter(false)
        | Notice::Rebased
        | Notice::Sought { .. }
        | Notice::Visible(_) => {
            return None;
        }
        Notice::Recovered(Condition::Intact) => "started on an intact disk",
        Notice::Recovered(Condition::Empty) => "started on an empty disk",
        Notice::Recovered(Condition::Copied) => "started on a copied disk",
        Notice::Recovered(Condition::Damaged) => "started on a damaged disk",
        Notice::Contradicted(_) => "a peer showed a disk to be old",
        Notice::Rested(_) => "came to rest",
        Notice::Failed(_) => "stopped for a disk error",
        Notice::Arbiter(true) => "became the arbiter",
        Notice::GapFilled(_) => "filled a gap",
        Notice::Merged(_) => "merged a peer's patch",
        Notice::FetchedTrailing(_) => "took over a peer's trailing copy",
        Notice::ReadForTrailing(_) => "read a peer's log for settlement",
        Notice::CopiedVolume => "copied past edits from a peer",
        Notice::CopiedFile(FileKind::Release, _) => "copied a release from a peer",
        Notice::CopiedFile(FileKind::History, _) => "copied history from a peer",
        Notice::Unscrubbed(_) => "could not read its disk for a scrub",
        Notice::Checkpointed => "wrote a checkpoint",
        Notice::FiledDeposits => "filed deposits",
        Notice::CopiedDeposits => "copied deposits from a peer",
        Notice::ResumedInterim => "resumed an interim",
        Notice::PackedLog => "packed the log",
        Notice::Trimmed { forced: false } => "trimmed the log",
        Notice::Trimmed { forced: true } => "trimmed the log early for the disk budget",
        Notice::EditEarly(_) => "held an edit from the future",
        Notice::DepositsOrphaned(_) => "released an orphan",
        Notice::Overdue(_) => "reported overdue edits",
        Notice::Hurried(_) => "cut at once for a sync",
        Notice::CutInFull(_) => "cut in full for a reader",
        Notice::VerdictsWait => "held verdicts back while in doubt",
        Notice::Doubted => "doubted an edit",
        Notice::Audited { mended: false } => "passed an audit",
        Notice::Audited { mended: true } => "mended its layout",
        Notice::Suspected(_) => "suspected a writer without proof",
        Notice::Forked(_) => "recorded a fork",
        Notice::Reloading => "made every copy reload",
        Notice::Sealed(_) => "sealed a stream",
        Notice::Relisted(_) => "listed a sealed stream again",
        Notice::Retired(_) => "retired writers",
        Notice::Roster(_) => "went over to a new roster",
        Notice::Dismissed => "stopped on being retired",
        Notice::Changed { .. } => "register changes",
    })
}

fn moment(notice: &Notice) -> Option<Ambush> {
    match notice {
        Notice::Checkpointed | Notice::Rested(_) => Some(Ambush::Checkpoint),
        Notice::Trimmed { .. } => Some(Ambush::Trim),
        Notice::Merged(_) | Notice::FetchedTrailing(_) | Notice::Serving => Some(Ambush::CatchUp),
        Notice::Arbiter(true) | Notice::Sealed(_) | Notice::Roster(_) => Some(Ambush::Ruling),
        _ => None,
    }
}
