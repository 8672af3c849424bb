//! The arbiter's part in a change of servers: taking each step once it is safe. It keeps nothing that a new
//! arbiter could not work out again.
//!
//! 1. The sets *overlap* once every newcomer keeps up and is whole, and enough of the new sets are.
//! 2. The panel hands over to one of the new sets.
//! 3. The change *finishes* once a majority of each old set has the overlap on disk, and a majority of each new
//!    set holds all that those servers held by then. A batch that only an old set saved was held by one of
//!    them before it knew of the overlap, so it is among those. That majority is still whole.
//!
//! Any disk but a [witness's](crate::join) may have lost that batch. So the servers that leave are retired only on the word of a
//! majority of witnesses, or of the whole old set. Otherwise they are left *missing*, until they [hand over](super::estates).
//!
//! An administrator may *withdraw* servers, by cancelling the change or abandoning their site. They stop counting for their site at
//! once. They are retired only once the panel has handed over, since a retired voter never answers again.
//!
//! Where servers have been *given up*, the old set is those that are left, if any, and the change starts at step 2.
//! If it retires nobody there, the new set needs only the edits: the missing may be alone in having their past.
//! A site that is closed has no new set, so another site must hold its edits in step 3.

use std::sync::Arc;

use loft_roster::{Roster, Stage};
use loft_wire::{Level, Vector};

use super::estates::{Estates, noting_closure, vouch};
use super::{Membership, Panel};
use crate::arbiter::Office;
use crate::config::planted;
use crate::context::Context;
use crate::register::{Change, Write};

const COPY_ALL: &str = "copy the releases, the history and the stored past";
const LEARN: &str = "learn of the change";

/// What a step waits for, for a person.
type Awaited = String;

#[derive(Default)]
pub(crate) struct Steward {
    /// The roster that the rest is about.
    version: u64,
    /// A server that holds this many rulings has that roster on disk.
    rulings: u64,
    /// What new servers must hold, and since when. It may name unsaved batches that are lost for good.
    target: Option<(Vector, u64)>,
    /// The sites that may have saved more than the target has.
    doubted: Vec<usize>,
    retargets: u64,
    estates: Estates,
    awaited: Option<Awaited>,
}

impl Steward {
    pub fn awaited(&self) -> Option<&String> {
        self.awaited.as_ref()
    }

    /// `whole` is what this server would report of itself, and its trailing copy has come to `settled`.
    pub fn tick(&mut self, cx: &Context, office: &mut Office, whole: Option<u64>, settled: &Vector) {
        let roster = &*cx.config.roster;
        if self.version != roster.version {
            *self = Self { version: roster.version, ..Self::default() };
        }
        let register = &cx.replica.ledger().rulings.register;
        office.hand_over(None);
        let is_ahead = || register.roster().is_some_and(|next| next.version > roster.version);
        let voters = roster.voters();
        let is_steady = !roster.is_changing() && cx.panel().voters == voters;
        let mut spent = if is_steady { self.estates.handed_over(cx, settled, whole) } else { Vec::new() };
        if is_steady && spent.is_empty() || is_ahead() {
            // The last step is taken, though it may have yet to reach the disks.
            self.awaited = None;
            return;
        }
        if cx.panel().voters != voters {
            let ready = match roster.is_overlapping {
                true => new_sets_answer(cx),
                false => majority(roster, voters.iter().copied(), &|server| answers(cx, server), "be up"),
            };
            self.awaited = ready.map(|()| office.hand_over(Some(successor(cx, voters)))).err();
            return;
        }
        let mut step_to = |next: &Roster, mut writes: Vec<Write>| {
            writes.push(register.replacing_roster(next));
            office.request(Change { id: cx.stream.run.reverse_bits() ^ register.version(), writes });
        };
        if is_steady {
            let writes = vouch(cx, &mut spent);
            return roster.let_go(&spent).map_or((), |next| step_to(&next, writes));
        }
        if roster.has_withdrawn() && !roster.is_overlapping {
            return step_to(&roster.finish(), Vec::new());
        }
        if self.rulings == 0 {
            if register.roster().is_none_or(|visible| visible.version != roster.version) {
                return;
            }
            self.rulings = cx.replica.visible().rulings;
        }
        let patience_us = (1 + self.retargets) * cx.config.silence_us;
        self.retargets +=
            u64::from(self.target.take_if(|(_, at_us)| cx.since(*at_us) > patience_us).is_some());
        let rulings = self.rulings;
        let is_whole = |server: usize| {
            let whole = if server == cx.config.me { whole } else { cx.peers[server].whole };
            answers(cx, server) && whole >= Some(rulings)
        };
        let new_sets_are_whole = |()| {
            let mut sites = roster.changing_sites().filter(|&site| !only_rebuilds(roster, site));
            sites.try_for_each(|site| majority(roster, roster.set(site, Stage::is_new), &is_whole, COPY_ALL))
        };
        let next = if !roster.is_overlapping {
            let ready = self.newcomers_keep_up(cx, &is_whole).and_then(|()| new_sets_answer(cx));
            ready.and_then(new_sets_are_whole).map(|()| roster.overlap())
        } else {
            let ready = self.new_sets_hold_all(cx).and_then(new_sets_are_whole);
            ready.map(|()| roster.finish_doubting(&self.doubted))
        };
        let closure =
            noting_closure(register, roster).filter(|_| register.level() >= Some(Level::CLOSED_SETS));
        self.awaited = next.map(|next| step_to(&next, closure.collect())).err();
    }

    fn newcomers_keep_up(&mut self, cx: &Context, is_whole: &dyn Fn(usize) -> bool) -> Result<(), Awaited> {
        let roster = &*cx.config.roster;
        let newcomers = roster.servers(|stage| stage == Stage::Joining);
        let all =
            |is_done: &dyn Fn(usize) -> bool, what| all_but(0, roster, newcomers.clone(), is_done, what);
        all(&|server| cx.reaches(server), "start")?;
        all(&|server| answers(cx, server) && !cx.peers[server].stuck, "catch up")?;
        all(is_whole, COPY_ALL)?;
        let (target, _) = self.target.get_or_insert_with(|| (cx.replica.visible().clone(), cx.now_us()));
        all(&|server| holds(cx, server, target), "catch up")
    }

    fn new_sets_hold_all(&mut self, cx: &Context) -> Result<(), Awaited> {
        let roster = &*cx.config.roster;
        if self.target.is_none() {
            let knows = |server| cx.held_by(server).is_some_and(|held| held.rulings >= self.rulings);
            let (mut target, mut doubted) = (cx.replica.visible().clone(), Vec::new());
            for site in roster.changing_sites() {
                // A new set that no old majority leads to must be known to a majority elsewhere, so that every `sync` comes to ask it.
                let is_new = !cx.members.serving_sites.contains(&site) || roster.is_rebuilding(site);
                for site in best_other_site(cx, site, &knows).filter(|_| is_new).into_iter().chain([site]) {
                    let elders = roster.set(site, Stage::is_old);
                    majority(roster, elders.clone(), &knows, LEARN)?;
                    let informed = elders.filter(|&server| knows(server));
                    informed.filter_map(|server| cx.held_by(server)).for_each(|held| target.join(held));
                }
                if !has_told_all(cx, site, &knows)? {
                    doubted.push(site);
                }
            }
            (self.target, self.doubted) = (Some((target, cx.now_us())), doubted);
        }
        let (target, _) = self.target.as_ref().expect("it has been taken");
        roster.changing_sites().try_for_each(|site| {
            let has_all = |server| match only_rebuilds(roster, site) {
                true => cx.held_by(server).is_some_and(|held| held.covers(target)),
                false => holds(cx, server, target),
            };
            let heir =
                best_other_site(cx, site, &has_all).filter(|_| roster.is_closing(site)).unwrap_or(site);
            majority(
                roster,
                roster.set(heir, Stage::is_new),
                &has_all,
                "hold the edits from before the change",
            )
        })
    }
}

fn only_rebuilds(roster: &Roster, site: usize) -> bool {
    roster.is_rebuilding(site) && roster.set(site, |stage| stage == Stage::Leaving).next().is_none()
}

/// Whether the old servers of a site that know of the overlap are sure to hold, between them, all that it saved before.
fn has_told_all(cx: &Context, site: usize, knows: &dyn Fn(usize) -> bool) -> Result<bool, Awaited> {
    let roster = &*cx.config.roster;
    let elders = roster.set(site, Stage::is_old);
    let most = |passes: &dyn Fn(usize) -> bool| majority(roster, elders.clone(), passes, LEARN);
    if elders.clone().all(knows) || planted!(cx.config, RetireWithoutWitnesses) {
        return Ok(true);
    }
    if most(&|server| cx.reaches_witness(server)).is_ok() {
        return most(&|server| cx.reaches_witness(server) && knows(server)).map(|()| true);
    }
    // Too few witnesses for the old set may be enough for a smaller one, and then nothing would wait for its silent servers.
    if roster.set(site, Stage::is_new).count() < elders.clone().count() {
        all_but(0, roster, roster.set(site, |stage| stage == Stage::Serving), knows, LEARN)?;
    }
    Ok(false)
}

/// Another site than this. A majority of it passes the test, if that is so anywhere.
fn best_other_site(cx: &Context, site: usize, passes: &dyn Fn(usize) -> bool) -> Option<usize> {
    let others = cx.members.serving_sites.iter().copied().filter(|&other| other != site);
    others.max_by_key(|&other| cx.majority_at(other, |server| passes(server).into()))
}

/// Whether saving and voting would go on with the new sets.
fn new_sets_answer(cx: &Context) -> Result<(), Awaited> {
    let (roster, answers) = (&*cx.config.roster, |server| answers(cx, server));
    let mut sets = roster.changing_sites().map(|site| roster.set(site, Stage::is_new));
    sets.try_for_each(|set| majority(roster, set, &answers, "be up"))?;
    majority(roster, roster.servers(Stage::is_new), &answers, "be up")
}

fn successor(cx: &Context, voters: Vec<usize>) -> Membership {
    let runs = cx.peers.iter().filter_map(|peer| peer.run).chain([cx.stream.run]).collect();
    let panel = Panel { number: cx.panel().number + 1, voters, runs, ..Panel::default() };
    Membership { roster: cx.config.roster.clone(), panel: Arc::new(panel) }
}

/// A server that died just before the last step still seems to be in reach, but has not answered since.
pub(super) fn answers(cx: &Context, server: usize) -> bool {
    let peer = &cx.peers[server];
    server == cx.config.me
        || cx.reaches(server) && peer.is_member() && peer.answered_us >= Some(cx.members.since_us)
}

pub(super) fn holds(cx: &Context, server: usize, target: &Vector) -> bool {
    cx.kept_by(server).is_some_and(|kept| kept.covers(target))
}

fn majority(
    roster: &Roster,
    set: impl Iterator<Item = usize> + Clone,
    is_done: &dyn Fn(usize) -> bool,
    what: &str,
) -> Result<(), Awaited> {
    let spare = set.clone().count().saturating_sub(1) / 2;
    all_but(spare, roster, set, is_done, what)
}

fn all_but(
    spare: usize,
    roster: &Roster,
    servers: impl Iterator<Item = usize>,
    is_done: &dyn Fn(usize) -> bool,
    what: &str,
) -> Result<(), Awaited> {
    let late = Vec::from_iter(servers.filter(|&server| !is_done(server)));
    if late.len() <= spare {
        return Ok(());
    }
    let names = Vec::from_iter(late.iter().map(|&server| roster.seats[server].name.as_str()));
    Err(format!("waiting for {} to {what}", names.join(", ")))
}
