//! Somebody who makes one release after another through the storm, and the servers' part in that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{self, Receiver};

use bytes::Bytes;
use loft_layout::Layout;
use loft_server::{Agreement, Change, Finding, Lane, Point, Register, Worker, Write};

use crate::checks::{Check, Checked, ensure, files};
use crate::dice::Topic;
use crate::queue::MS;
use crate::world::{Event, World, note};

const AREA: &str = Register::RELEASES;

/// Each point that a trailing copy has come to, with the name of its state, and whether that has a misfit.
pub type Points = Receiver<(u64, String, bool)>;

#[derive(Default)]
pub struct Releases {
    attempt: Option<Attempt>,
    /// The servers that have stored each state at a point.
    pub holders: BTreeMap<String, BTreeSet<usize>>,
}

#[derive(Clone, Copy)]
struct Attempt {
    leader: usize,
    /// What the leader had seen when it began.
    rulings: u64,
    roster: u64,
}

/// The states that have been released.
pub fn named_in(register: &Register) -> impl Iterator<Item = String> {
    register.under(AREA).map(|(key, _)| key[AREA.len()..].into())
}

pub fn name_of(layout: &Layout) -> String {
    layout.digest().map(|byte| format!("{byte:02x}")).concat()
}

/// The change that releases the state of this name.
pub fn naming(register: &Register, name: Bytes) -> Vec<Write> {
    let key = format!("{AREA}{}", String::from_utf8_lossy(&name));
    vec![register.replacing(key, Some(name)), register.keeping_roster()]
}

pub fn watch_points(workers: &mut [Worker]) -> Points {
    let (sender, points) = mpsc::channel();
    workers[Lane::Trailing as usize].watch_points(move |layout, ruling, _| {
        let mut layout = layout.clone();
        layout.solve();
        _ = sender.send((ruling, name_of(&layout), layout.has_misfit()));
    });
    points
}

impl World<'_> {
    pub fn tend_releases(&mut self) -> Checked {
        self.dice.turn(Topic::Releases);
        let gap_us = self.dice.of(Topic::Releases).scale(20 * MS..=400 * MS);
        self.queue.after(gap_us, Event::Release);
        (0..self.machines.len()).try_for_each(|server| self.examine_point(server))?;
        let attempt = self.releases.attempt.take().filter(|_| self.dice.of(Topic::Releases).percent(90));
        let (leader, id) = (
            attempt.map_or(self.dice.of(Topic::Releases).index(self.machines.len()), |it| it.leader),
            self.dice.of(Topic::Releases).bits(),
        );
        let (now, is_lull) =
            (self.machines[leader].now_at(self.now_us()), self.now_us() < self.lull_until_us);
        let running = self.machines[leader].process.as_mut().filter(|it| it.paused.is_none() && !is_lull);
        let Some(server) = running.map(|it| &mut it.server) else { return Ok(()) };
        let (Some(register), roster) = (server.register().cloned(), server.roster().clone()) else {
            return Ok(());
        };
        let is_current = register.roster().is_none_or(|it| it.version <= roster.version);
        let Some(Attempt { rulings, .. }) = attempt.filter(|it| it.roster == roster.version && is_current)
        else {
            self.releases.attempt =
                Some(Attempt { leader, rulings: server.extent().0.rulings, roster: roster.version });
            let writes = Point::Settled.writes(register.level().unwrap_or(loft_wire::Level::own()));
            server.handle_change(now, Change { id, writes });
            return Ok(());
        };
        match server.canvass(rulings, &[]) {
            Agreement::Reached(contents) => {
                let name = String::from_utf8_lossy(&contents).into_owned();
                server.handle_change(now, Change { id, writes: naming(&register, contents) });
                note!(self, Story, "s{leader} releases {name}");
                self.tally.check("a majority of every site had stored a release");
                files::held_by_most(&roster, &[], &name, &self.releases.holders[&name])
            }
            Agreement::Differ(one, other) => files::differed(one, other),
            Agreement::Lacking(..) => {
                self.releases.attempt = attempt;
                Ok(())
            }
        }
    }

    /// Like a real node, it takes its time, and passes over all but the last point.
    fn examine_point(&mut self, server: usize) -> Checked {
        if let Some(process) = self.machines[server].process.as_ref().filter(|it| it.paused.is_none())
            && self.dice.of(Topic::Releases).percent(60)
            && let Some((ruling, name, has_misfit)) = process.points.try_iter().last()
        {
            ensure!(
                !has_misfit || self.history.has_forked(),
                Check::Settlement,
                "s{server} would release a verdict without the edits that it rests on, at ruling {ruling}"
            );
            self.store_finding(server, Point::Settled, ruling, name);
        }
        Ok(())
    }

    pub fn store_finding(&mut self, server: usize, point: Point, ruling: u64, name: String) {
        let disk = &self.machines[server].disk;
        let disk_problem = disk.require_sound().err().map(|error| error.to_string());
        if disk_problem.is_none() {
            disk.with_files(|files| files.releases.insert(name.clone()));
            self.releases.holders.entry(name.clone()).or_default().insert(server);
        }
        self.process(server)
            .server
            .handle_finding(point, Finding { ruling, contents: name.into(), disk_problem });
    }
}
