//! What is known about each run's edits from the requests and acknowledgements alone.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeInclusive;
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
    /// Once it is acknowledged, the sites of which one has saved it, less those that have been seen to lack it.
    pub savers: BTreeSet<String>,
}

/// A notice of belated edits. It gives their count, and the order of events gives the rest.
pub struct Belated {
    pub count: usize,
    /// For each run, the numbers that it can be about.
    pub among: Vec<(Run, RangeInclusive<usize>)>,
}

#[derive(Default)]
pub struct Author {
    pub site: String,
    /// Every edit that it was sent and did not refuse. If it was killed, the last may never have been applied.
    pub edits: Vec<Made>,
    /// For each chain, the numbers of the edits that drag it.
    pub drags: [Vec<usize>; CHAINS],
    /// The highest number that was acknowledged to it.
    pub acknowledged: usize,
    /// The highest number that it had made when it asked for a `sync` that has ended.
    pub settled: usize,
    /// The edits of earlier runs that its folder may hold unsaved.
    pub inherited: Vec<EditId>,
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
    pub belated: Vec<Belated>,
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

    /// Takes a run's word that `count` edits were belated: its own that it has not seen settled, or inherited ones.
    pub fn note_belated(&mut self, told: Run, count: usize) {
        let author = &self.authors[&told];
        let own = (told, author.settled + 1..=author.edits.len());
        let inherited =
            author.inherited.iter().map(|&(run, last)| (run, self.authors[&run].settled + 1..=last + 1));
        self.belated.push(Belated { count, among: inherited.chain([own]).collect() });
    }

    /// Whether the author of `later` had seen `earlier`.
    pub fn follows(&self, later: EditId, earlier: EditId) -> bool {
        (later.0 == earlier.0 && later.1 > earlier.1)
            || self.edit(later).is_some_and(|made| includes(&made.after, earlier))
    }

    pub fn add(&mut self, run: Run, Edit { number, action }: Edit, after: Rc<Vector>, sent_ms: u64) {
        let id = (run, number);
        self.author(run).edits.push(Made { action, after, sent_ms, savers: BTreeSet::new() });
        match action {
            Action::SetUp { duels } => self.duels = duels,
            Action::Drag { chain, token, .. } => {
                self.author(run).drags[chain % CHAINS].push(number);
                self.tokens.insert(token, id);
            }
            Action::Delete { mark } => self.deleters.entry(mark).or_default().push(id),
            Action::Duel { duel, role } => drop(self.plays.insert((duel, role), id)),
            Action::Mark | Action::Lock | Action::Touch { .. } => {}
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
