//! A change of servers can always end, whenever it is cancelled.
//!
//! The rosters and their steps are the product's. Consensus is cut down to what it promises: an entry is committed once a majority of
//! the panel holds it, and after a power cut the panel needs all its voters. A server learns of rosters and panels from anybody, ahead of the
//! entries that made them. It ignores a server that it knows to be retired, and stops if that is itself.
//!
//! The arbiter goes by the last roster that it has adopted, so it may hand over to the new servers just after a cancellation.

use loft_roster::{Node, Request, Roster, Stage};
use stateright::{Model, Property};

/// One site, at which some servers replace the first few.
#[derive(Clone, Copy, Debug)]
pub struct Retiring {
    /// The servers before the change.
    pub old: usize,
    /// How many of them are replaced.
    pub replaced: usize,
    /// How many disks may be lost.
    pub losses: usize,
    /// A deliberate fault.
    pub mutant: Option<Mutant>,
}

/// A way of getting it wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// A cancellation retires the new servers at once.
    RetireAtOnce,
    /// The arbiter retires them whoever the voters are.
    RetireVoters,
    /// A withdrawn server stops answering.
    WithdrawnStop,
}

/// An entry of the consensus log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Entry {
    /// The new sets count too.
    Overlap,
    /// An administrator gives the change up.
    Cancel,
    /// All but the new sets are retired.
    Finish,
    /// These servers are the voters.
    HandOver(Vec<usize>),
}

/// The whole cluster.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    log: Vec<Entry>,
    /// By server, whether it has all of those entries on disk, and how many it has heard the outcome of.
    holds: Vec<bool>,
    knows: Vec<usize>,
    losses: usize,
}

/// One step.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// These voters commit an entry.
    Commit(Entry, Vec<usize>),
    /// A server hears of the newest roster and panel.
    Hear(usize),
    /// The first server gives the second its entries.
    Give(usize, usize),
    /// A server starts again on an empty folder.
    Wipe(usize),
}

impl Retiring {
    fn servers(&self) -> std::ops::Range<usize> {
        0..self.old + self.replaced
    }

    /// The roster and the voters after some entries.
    fn after(&self, log: &[Entry]) -> (Roster, Vec<usize>) {
        let node = |at: usize| Node { name: at.to_string(), site: "yard".into(), address: at.to_string() };
        let request = Request {
            add_servers: self.servers().skip(self.old).map(node).collect(),
            remove: (0..self.replaced).map(|at| at.to_string()).collect(),
            ..Request::default()
        };
        let mut roster = Roster::founding((0..self.old).map(node), []).begin(&request).expect("it is sound");
        let mut voters = roster.voters();
        for entry in log {
            match entry {
                Entry::Overlap => roster = roster.overlap(),
                Entry::Finish => roster = roster.finish(),
                Entry::HandOver(next) => voters.clone_from(next),
                Entry::Cancel => {
                    roster = roster.cancel().expect("it was tried");
                    if self.mutant == Some(Mutant::RetireAtOnce) {
                        roster = roster.finish();
                    }
                }
            }
        }
        (roster, voters)
    }

    /// The servers that no longer answer under a roster.
    fn gone(&self, roster: &Roster) -> Vec<usize> {
        let is_gone = |stage| {
            stage == Stage::Retired || stage == Stage::Withdrawn && self.mutant == Some(Mutant::WithdrawnStop)
        };
        roster.servers(is_gone).collect()
    }

    /// What an arbiter that goes by `roster` does next.
    fn step(&self, roster: &Roster, voters: &[usize]) -> Option<Entry> {
        let is_hasty = self.mutant == Some(Mutant::RetireVoters) && roster.has_withdrawn();
        if roster.voters() != voters && !is_hasty {
            Some(Entry::HandOver(roster.voters()))
        } else if roster.is_overlapping || roster.has_withdrawn() {
            Some(Entry::Finish)
        } else {
            roster.is_changing().then_some(Entry::Overlap)
        }
    }

    fn commit(state: &mut State, entry: Entry, quorum: &[usize]) {
        state.log.push(entry);
        state.holds.iter_mut().enumerate().for_each(|(server, holds)| *holds = quorum.contains(&server));
    }

    /// Whether the change ends if all power fails, every server is then started, and nothing else goes wrong.
    fn can_end(&self, state: &State) -> bool {
        let (mut log, mut holds) = (state.log.clone(), state.holds.clone());
        // A new panel starts on an empty log, once its voters have heard of it.
        if matches!(log.last(), Some(Entry::HandOver(_)))
            && (holds.contains(&true) || state.knows.contains(&log.len()))
        {
            holds.fill(true);
        }
        loop {
            let (roster, voters) = self.after(&log);
            let gone = self.gone(&roster);
            if voters.iter().any(|voter| gone.contains(voter)) || !voters.iter().any(|&voter| holds[voter]) {
                return false;
            }
            let Some(entry) = self.step(&roster, &voters) else { return true };
            log.push(entry);
            holds.fill(true);
        }
    }
}

impl Model for Retiring {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let count = self.servers().len();
        vec![State { log: Vec::new(), holds: vec![true; count], knows: vec![0; count], losses: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (roster, voters) = self.after(&state.log);
        let mut entries = Vec::from_iter(self.step(&roster, &voters));
        entries.extend(roster.cancel().is_ok().then_some(Entry::Cancel));
        // A step of the roster is a compare-and-set, and a hand-over is not.
        if let [earlier @ .., Entry::Cancel] = &state.log[..] {
            let late = self.step(&self.after(earlier).0, &voters);
            entries.extend(late.filter(|it| matches!(it, Entry::HandOver(_))));
        }
        let gone =
            Vec::from_iter(state.knows.iter().map(|&known| self.gone(&self.after(&state.log[..known]).0)));
        let hears = |from: usize, to: usize| {
            !gone[from].contains(&from) && !gone[to].contains(&to) && !gone[to].contains(&from)
        };
        let seated = state.log.iter().rposition(|it| matches!(it, Entry::HandOver(_))).map_or(0, |at| at + 1);
        for chosen in (0..1u32 << voters.len()).filter(|it| it.count_ones() as usize == voters.len() / 2 + 1)
        {
            let quorum =
                Vec::from_iter((0..voters.len()).filter(|at| chosen >> at & 1 == 1).map(|at| voters[at]));
            let leads = |&leader: &usize| {
                state.holds[leader] && quorum.iter().all(|&it| state.knows[it] >= seated && hears(it, leader))
            };
            if quorum.iter().any(leads) {
                actions.extend(entries.iter().map(|entry| Action::Commit(entry.clone(), quorum.clone())));
            }
        }
        for (from, to) in self.servers().flat_map(|from| self.servers().map(move |to| (from, to))) {
            if state.holds[from] && !state.holds[to] && hears(from, to) {
                actions.push(Action::Give(from, to));
            }
        }
        actions.extend(self.servers().filter(|&to| state.knows[to] < state.log.len()).map(Action::Hear));
        actions.extend(self.servers().filter(|_| state.losses < self.losses).map(Action::Wipe));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Commit(entry, quorum) => Self::commit(&mut next, entry, &quorum),
            Action::Hear(server) => next.knows[server] = state.log.len(),
            Action::Give(from, to) => next.holds[to] = state.holds[from],
            Action::Wipe(server) => {
                (next.holds[server], next.knows[server], next.losses) =
                    (state.log.is_empty(), 0, state.losses + 1)
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the change can end", |model: &Self, state| model.can_end(state)),
            Property::sometimes("a hand-over crosses a cancellation, and all ends", |_, state: &State| {
                matches!(
                    state.log[..],
                    [.., Entry::Cancel, Entry::HandOver(_), Entry::HandOver(_), Entry::Finish]
                )
            }),
        ]
    }
}
