//! What is known about each run's edits from the requests and acknowledgements alone.

use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;

use crate::duel::Duel;
use crate::history::Run;
use crate::workload::{Action, CHAINS, Edit, EditId};

/// For each run, a count of its edits. A run past the end is one that nothing is known about.
pub type Vector = Vec<usize>;

pub fn includes(vector: &Vector, (run, number): EditId) -> bool {
    vector.get(run).is_some_and(|&count| count >= number)
}

pub fn raise(vector: &mut Vector, (run, number): EditId) {
    if vector.len() <= run {
        vector.resize(run + 1, 0);
    }
    vector[run] = vector[run].max(number);
}

pub struct Made {
    pub action: Action,
    /// What its author had read before making it.
    pub after: Rc<Vector>,
    pub sent_ms: u64,
}

#[derive(Default)]
pub struct Author {
    pub site: String,
    /// Every edit that it was sent and did not refuse. If it was killed, the last may never have been applied.
    pub edits: Vec<Made>,
    /// For each chain, the numbers of the edits that drag it.
    pub drags: [Vec<usize>; CHAINS],
    /// The highest number acknowledged to it that only its own site can have saved.
    pub saved_here: usize,
    /// The highest number that a copy of its folder took to another site, which may be the one that saved it.
    pub taken_away: usize,
    /// The edits of earlier runs that its folder may hold unsaved.
    pub inherited: Vec<EditId>,
    /// Whether it was told that some of its edits were older than the servers' reach.
    pub was_belated: bool,
}

#[derive(Default)]
pub struct Ledger {
    pub authors: BTreeMap<Run, Author>,
    /// The edits that are certainly saved.
    pub saved: Vector,
    pub deleters: HashMap<EditId, Vec<EditId>>,
    pub tokens: HashMap<i64, EditId>,
    pub plays: BTreeMap<(Duel, usize), EditId>,
    pub duels: usize,
}

impl Ledger {
    pub fn author(&mut self, run: Run) -> &mut Author {
        self.authors.entry(run).or_default()
    }

    pub fn edit(&self, (run, number): EditId) -> Option<&Made> {
        self.authors.get(&run)?.edits.get(number.checked_sub(1)?)
    }

    /// Whether `reader` may hold unsaved edits of `run`.
    pub fn is_own(&self, reader: Run, run: Run) -> bool {
        reader == run || self.authors[&reader].inherited.iter().any(|(ancestor, _)| *ancestor == run)
    }

    /// Whether the run that made an edit, or one that took it over, was told that it may be belated.
    pub fn may_be_belated(&self, (run, _): EditId) -> bool {
        self.authors.iter().any(|(&told, author)| author.was_belated && self.is_own(told, run))
    }

    /// Whether the author of `later` had seen `earlier`.
    pub fn follows(&self, later: EditId, earlier: EditId) -> bool {
        (later.0 == earlier.0 && later.1 > earlier.1)
            || self.edit(later).is_some_and(|made| includes(&made.after, earlier))
    }

    pub fn add(&mut self, run: Run, Edit { number, action }: Edit, after: Rc<Vector>, sent_ms: u64) {
        let id = (run, number);
        self.author(run).edits.push(Made { action, after, sent_ms });
        match action {
            Action::SetUp { duels } => self.duels = duels,
            Action::Drag { chain, token, .. } => {
                self.author(run).drags[chain % CHAINS].push(number);
                self.tokens.insert(token, id);
            }
            Action::Delete { mark } => self.deleters.entry(mark).or_default().push(id),
            Action::Duel { duel, role } => drop(self.plays.insert((duel, role), id)),
            Action::Mark | Action::Touch { .. } => {}
        }
    }

    /// Forgets a run's latest edit, which it refused.
    pub fn withdraw(&mut self, run: Run) {
        let id = (run, self.author(run).edits.len());
        match self.author(run).edits.pop().map(|made| made.action) {
            Some(Action::Drag { chain, token, .. }) => {
                self.author(run).drags[chain % CHAINS].pop();
                self.tokens.remove(&token);
            }
            Some(Action::Delete { mark }) => {
                self.deleters.entry(mark).or_default().retain(|other| *other != id)
            }
            Some(Action::Duel { duel, role }) => drop(self.plays.remove(&(duel, role))),
            _ => {}
        }
    }

    /// Notes what `reader` has shown. Another run's edit is visible only once it is saved.
    pub fn note_shown(&mut self, reader: Run, vector: &Vector) {
        for (run, &count) in vector.iter().enumerate() {
            if count == 0 || self.is_own(reader, run) {
                continue;
            }
            raise(&mut self.saved, (run, count));
        }
    }
}
