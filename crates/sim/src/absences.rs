//! Somebody who will not wait for a site, and asks for one answer and release after another without it.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, Receiver, TryRecvError};

use loft_layout::model;
use loft_server::{Agreement, Change, Interim, Lane, Point, Quest, Worker};

use crate::checks::interims::Answer;
use crate::checks::{Check, Checked, ensure, files};
use crate::dice::Topic;
use crate::history::{Edits, lacking};
use crate::network::Network;
use crate::queue::{MS, SECOND};
use crate::releases::{name_of, naming};
use crate::world::{Event, World, note};

/// An errand that has come no further in this time is begun again.
const PATIENCE_US: u64 = 8 * SECOND;

#[derive(Default)]
pub struct Absences {
    errand: Option<Errand>,
    released: usize,
    pub answers: Vec<Answer>,
    /// The edits of the laptop that is taken offline while a site is away.
    pub made_offline: Vec<usize>,
}

struct Errand {
    leader: usize,
    /// That server's run, and its roster's version.
    term: (u64, u64),
    without: Vec<String>,
    /// What the other sites had saved when it began.
    wanted: Edits,
    since_us: u64,
    stage: Stage,
}

enum Stage {
    Seeking(Quest),
    Asking(Receiver<Interim>),
    /// For the points after so many rulings.
    Canvassing(u64),
}

pub fn watch_interims(workers: &mut [Worker]) -> Receiver<Interim> {
    let (sender, interims) = mpsc::channel();
    workers[Lane::Trailing as usize].watch_interims(move |interim| _ = sender.send(interim));
    interims
}

impl World<'_> {
    pub fn tend_absences(&mut self) -> Checked {
        self.dice.turn(Topic::Absences);
        let gap_us = self.dice.of(Topic::Absences).scale(20 * MS..=200 * MS);
        self.queue.after(gap_us, Event::Absence);
        if self.now_us() < self.lull_until_us {
            return Ok(());
        }
        let leader = self.dice.of(Topic::Absences).index(self.machines.len());
        let mut without = self.status(leader).map(|it| it.absent).unwrap_or_default();
        if without.is_empty() {
            let site = self.dice.of(Topic::Absences).index(self.scenario.sites());
            without.push(self.scenario.plan.last().sites[site].clone());
        }
        self.run_errand(leader, without)
    }

    /// A minority of the servers is cut off, by whole sites, while people work on both sides. The rest must release.
    pub fn check_a_release_without_a_site(&mut self) -> Checked {
        let (present, mut sites) = (self.present(), BTreeSet::new());
        for _ in 0..2 {
            let mut more = sites.clone();
            more.insert(self.scenario.site_of(self.dice.of(Topic::Absences).pick(&present)));
            let away = present.iter().filter(|&&it| more.contains(&self.scenario.site_of(it)));
            sites = if 2 * away.count() < present.len() { more } else { sites };
        }
        let (away, rest): (Vec<_>, Vec<_>) =
            present.iter().partition(|&&it| sites.contains(&self.scenario.site_of(it)));
        if away.is_empty() || BTreeSet::from_iter(rest.iter().map(|&it| self.scenario.site_of(it))).len() < 2
        {
            return Ok(());
        }
        note!(self, Story, "SITES {sites:?} ARE AWAY");
        self.network.cut(&away, true, u64::MAX);
        let without = Vec::from_iter(sites.iter().map(|&it| self.scenario.plan.last().sites[it].clone()));
        let copies = self.running_copies();
        let laptop = self.dice.of(Topic::Absences).choose(&copies).copied();
        laptop.into_iter().try_for_each(|copy| self.set_online(copy, false))?;
        for is_offline in [true, false] {
            for _ in 0..4 {
                for copy in self.running_copies() {
                    let first = self.history.edits.len();
                    self.edit_at_random(copy)?;
                    if is_offline && laptop == Some(copy) {
                        self.absences.made_offline.extend(first..self.history.edits.len());
                    }
                }
                let pause_us = self.dice.of(Topic::Absences).scale(10 * MS..=2 * SECOND);
                self.run_for(pause_us)?;
            }
            let (leader, released) = (self.dice.of(Topic::Absences).pick(&rest), self.absences.released);
            self.absences.errand = None;
            let deadline_us = self.now_us() + crate::ending::PATIENCE_US;
            while self.absences.released == released {
                ensure!(
                    self.now_us() < deadline_us,
                    Check::Liveness,
                    "s{leader} does not release without {without:?}"
                );
                self.run_errand(leader, without.clone())?;
                self.run_for(50 * MS)?;
            }
            laptop.into_iter().try_for_each(|copy| self.set_online(copy, true))?;
        }
        self.tally.check(match self.scenario.sites() {
            ..5 => "released while one of three or four sites was away",
            _ => "released while some of five or more sites were away",
        });
        self.network = Network::whole(self.scenario.servers());
        self.wait_until(Check::Liveness, |world| world.why_not_at_rest().or_else(|| world.why_unsaved()))
    }

    /// Takes the errand in hand a step further, or else begins this one.
    fn run_errand(&mut self, leader: usize, without: Vec<String>) -> Checked {
        (0..self.machines.len()).for_each(|server| self.examine_interim(server));
        let now_us = self.now_us();
        let errand = self.absences.errand.take().filter(|it| now_us < it.since_us + PATIENCE_US);
        let leader = errand.as_ref().map_or(leader, |it| it.leader);
        let (now, id) = (self.machines[leader].now_at(now_us), self.dice.of(Topic::Absences).bits());
        let run = self.machines[leader].runs;
        let running = self.machines[leader].process.as_mut().filter(|it| it.paused.is_none());
        let Some(server) = running.map(|it| &mut it.server) else { return Ok(()) };
        let (Some(register), roster) = (server.register().cloned(), server.roster().clone()) else {
            return Ok(());
        };
        let is_current = register.roster().is_none_or(|it| it.version <= roster.version);
        let Some(mut errand) = errand.filter(|it| it.term == (run, roster.version) && is_current) else {
            let others =
                Vec::from_iter(roster.present().filter(|&it| !without.contains(&roster.node(it).site)));
            let (wanted, term) = (self.history.saved_through(&others), (run, roster.version));
            let stage = server.seek_without(&without).ok().map(Stage::Seeking);
            self.absences.errand =
                stage.map(|stage| Errand { leader, term, without, wanted, since_us: now_us, stage });
            return Ok(());
        };
        match &mut errand.stage {
            Stage::Seeking(quest) => {
                if server.pursue(quest).is_some() {
                    let (reply, answer) = mpsc::channel();
                    server.ask_interim(move |interim| _ = reply.send(interim));
                    errand.stage = Stage::Asking(answer);
                }
            }
            Stage::Asking(answer) => match answer.try_recv() {
                Ok(interim) => {
                    errand.stage = Stage::Canvassing(server.extent().0.rulings);
                    server.handle_change(
                        now,
                        Change { id, writes: Point::Interim.writes(loft_wire::Level::own()) },
                    );
                    self.note_answer(interim);
                    errand.require_all_in(self.absences.answers.last().expect("it has been noted"))?;
                }
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => return Ok(()),
            },
            Stage::Canvassing(rulings) => match server.canvass(*rulings, &errand.without) {
                Agreement::Reached(contents) => {
                    let name = String::from_utf8_lossy(&contents).into_owned();
                    server.handle_change(now, Change { id, writes: naming(&register, contents) });
                    note!(self, Story, "s{leader} releases {name} without {:?}", errand.without);
                    self.tally.check("a majority of every other site had stored a release");
                    self.absences.released += 1;
                    let answer = self.absences.answers.iter().rfind(|it| it.name == name);
                    errand.require_all_in(answer.expect("some server has found it"))?;
                    return files::held_by_most(
                        &roster,
                        &errand.without,
                        &name,
                        &self.releases.holders[&name],
                    );
                }
                Agreement::Differ(one, other) => return files::differed(one, other),
                Agreement::Lacking(..) => {}
            },
        }
        self.absences.errand = Some(errand);
        Ok(())
    }

    fn examine_interim(&mut self, server: usize) {
        let running = self.machines[server].process.as_ref().filter(|it| it.paused.is_none());
        if let Some(interim) = running.and_then(|it| it.interims.try_iter().last()) {
            let (ruling, name) = (interim.vector.rulings, self.note_answer(interim));
            self.store_finding(server, Point::Interim, ruling, name);
        }
    }

    /// Gives the name of its state.
    fn note_answer(&mut self, Interim { forecast, vector }: Interim) -> String {
        let (settled_us, belated) = (forecast.settled_us(), forecast.belated().to_vec());
        let layout = forecast.into_state();
        let (name, contents) = (name_of(&layout), self.history.contents(&vector));
        let is_new = |last: &Answer| last.name != name || last.contents.edits != contents.edits;
        if self.absences.answers.last().is_none_or(is_new) {
            let found = model::observe(&layout);
            self.absences.answers.push(Answer { name: name.clone(), contents, settled_us, belated, found });
        }
        name
    }
}

impl Errand {
    fn require_all_in(&self, answer: &Answer) -> Checked {
        let (missing, Self { leader, without, .. }) = (lacking(&answer.contents.edits, &self.wanted), self);
        ensure!(
            missing.is_empty(),
            Check::Sync,
            "s{leader} answered without {without:?}, and lacked edits {missing:?}"
        );
        Ok(())
    }
}
