//! Going over to a newer roster or panel.

use loft_consensus::Disk;
use loft_roster::Stage;

use super::Server;
use crate::Notice;
use crate::context::majority_of;
use crate::members::{Members, Membership};
use crate::peers::Peer;
use crate::stored::Logged;

pub(super) const RETIRED: &str = "the server has been retired from the cluster";

impl Server {
    /// Adopts the register's roster, as soon as its [heirs](Membership::heirs) allow.
    pub(super) fn follow_register(&mut self) -> Result<(), String> {
        let (cx, current) = (&self.cx, &self.cx.members.current);
        if let Some(news) =
            current.following(&cx.replica.ledger().rulings.register, &mut self.register_version)
        {
            self.next_roster = Some((news, cx.replica.visible().rulings));
        }
        let held_rulings = |server: usize| match server == cx.config.me {
            true => cx.replica.held().rulings,
            false => cx.peers[server].held.rulings,
        };
        let due = self.next_roster.take_if(|(news, rulings)| {
            current
                .heirs(news, cx.config.site())
                .is_none_or(|heirs| majority_of(&heirs, held_rulings) >= *rulings)
        });
        due.map_or(Ok(()), |(news, _)| self.adopt(&news))
    }

    pub(super) fn adopt(&mut self, news: &Membership) -> Result<(), String> {
        let Some(next) = self.cx.members.current.updated_by(news) else { return Ok(()) };
        let (before, cx) = (self.cx.members.current.clone(), &mut self.cx);
        let is_reseated = |server: usize| {
            before.roster.seats.get(server).is_some_and(|it| it.name != next.roster.seats[server].name)
        };
        if is_reseated(cx.config.me) {
            self.dismiss();
            return Ok(());
        }
        self.log.records.push(Logged::Membership(next.clone()));
        let is_new_roster = next.roster.version > before.roster.version;
        cx.config.roster = next.roster.clone();
        cx.members =
            Members::new(next.clone(), if is_new_roster { cx.now_us() } else { cx.members.since_us });
        cx.lines.follow(&next.roster);
        cx.peers.resize(next.roster.seats.len(), Peer::default());
        // It goes ahead of anything that a peer could not take without it, and to whoever it retires.
        for server in
            (0..cx.peers.len()).filter(|&server| !before.roster.is_retired(server) || is_reseated(server))
        {
            if next.roster.is_retired(server) || is_reseated(server) {
                cx.peers[server] = Peer::default();
            }
            if server != cx.config.me {
                cx.peers[server].informed_us = None;
                cx.inform(server);
            }
        }
        self.reported_us = None;
        if is_new_roster {
            cx.notice(Notice::Roster(next.roster.clone()));
        }
        if next.panel.number > before.panel.number {
            let is_heir = self.chain.arbiter().and_then(|it| next.heir_of(it)) == Some(cx.config.me);
            if is_heir {
                self.become_heir(next.panel.head);
            }
            self.leave_office();
            self.chain.dissolve();
            if self.cx.is_member() {
                self.take_seat()?;
            }
            if is_heir {
                self.chain.with(loft_consensus::Consensus::inherit);
            }
        }
        Ok(())
    }

    /// Starts this server's part in the panel in force, if it has one.
    pub(super) fn take_seat(&mut self) -> Result<(), String> {
        let panel = self.cx.panel();
        let disk = match self.disk {
            _ if panel.runs.contains(&self.cx.stream.run) => Disk::Unused,
            Disk::New | Disk::Unused if panel.number > 0 => Disk::Intact,
            disk => disk,
        };
        self.chain.start(&mut self.cx, disk)
    }

    /// Stops for good if the roster says so, once that is on disk.
    pub(super) fn stop_if_retired(&mut self) {
        if self.cx.stage(self.cx.config.me) == Stage::Retired && self.cx.backlog_bytes == 0 {
            self.dismiss();
        }
    }

    fn dismiss(&mut self) {
        self.become_stopped(RETIRED.into());
        self.cx.notice(Notice::Dismissed);
    }
}
