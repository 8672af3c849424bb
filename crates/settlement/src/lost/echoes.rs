//! Equal writes that were made apart. Only the later is a source, so whoever changes the value knowingly can name only that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use loft_layout::{Edit, Priority, Value, Writer, WrittenBy, takes_back};
use serde::{Deserialize, Serialize};

use super::open::{HIGHEST, Open, Place, Write, writes_in};
use super::spared::is_void;
use crate::annals::{Annals, AnnalsError, Library};

/// An *echo* of a write gives its attribute the same value, in another writer's first gesture that writes there since.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Echoes {
    /// Each echo, with a write that it repeats.
    pairs: BTreeSet<(Priority, Priority)>,
    /// Those that their writers have not replaced, each with the first edit of its gesture.
    standing: BTreeMap<(Writer, Place), (Priority, Priority)>,
}

impl Write {
    pub fn is_repeated_by(&self, value: &Value) -> bool {
        self.value == *value
    }
}

impl Echoes {
    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty()
    }

    /// Takes in an edit of the gesture `change`, before `unnamed` does. Returns the writes whose echoes it gives up.
    pub fn take(&mut self, edit: &Edit, change: Priority, unnamed: &[&Open]) -> Vec<Priority> {
        let named = edit.named().take_while(|_| !self.is_empty());
        let mut given_up = Vec::from_iter(named.flat_map(|run| self.repeated_by(run)));
        for (echo, shape, field, value) in writes_in(edit) {
            let key = (edit.writer, (shape, field.clone()));
            if let Some((old, _)) = self.standing.remove(&key).filter(|it| it.1 != change) {
                given_up.extend(self.repeated_by(old..=old));
            }
            let is_first = |it: &Write| it.later.iter().all(|&it| it.writer() != edit.writer || it >= change);
            for (at, write) in unnamed.iter().flat_map(|it| it.on(shape)) {
                let is_equal = write.place.1 == *field && write.is_repeated_by(value);
                if is_equal && at < echo && at.writer() != edit.writer && is_first(write) {
                    self.pairs.insert((echo, at));
                    self.standing.insert(key.clone(), (echo, change));
                }
            }
        }
        if takes_back(edit.span().start) { Vec::new() } else { given_up }
    }

    pub fn repeated_by(&self, run: RangeInclusive<Priority>) -> impl Iterator<Item = Priority> {
        self.pairs.range((*run.start(), Priority::default())..=(*run.end(), HIGHEST)).map(|it| it.1)
    }

    /// [Takes](Self::take) the edits since some overdue writes.
    pub fn recall(
        &mut self,
        mut overdue: Open,
        annals: &Annals,
        library: &mut dyn Library,
    ) -> Result<Vec<Priority>, AnnalsError> {
        let Some(from_us) = overdue.iter().next().map(|it| it.0.time()) else { return Ok(Vec::new()) };
        let (mut found, mut given_up, mut gestures) = (Self::default(), Vec::new(), BTreeMap::new());
        annals.read_from(from_us, library, |chapter| {
            let rejected = BTreeSet::from_iter(chapter.notes()?.rejected);
            chapter.visit_edits(|edit| {
                let number = edit.gesture().map(|it| it.number);
                let gesture = gestures.entry(edit.writer).or_insert((None, edit.priority()));
                if number.is_none() || gesture.0 != number {
                    *gesture = (number, edit.priority());
                }
                if !is_void(&edit, &rejected) {
                    given_up.extend(found.take(&edit, gesture.1, &[&overdue]));
                }
                for (write, shape, field, _) in writes_in(&edit) {
                    overdue.supersede(&(shape, field.clone()), write);
                }
            })
        })?;
        self.pairs.extend(found.pairs);
        self.standing.extend(found.standing);
        Ok(given_up)
    }

    /// Forgets those that repeat no write which is still unnamed.
    pub fn trim(&mut self, unnamed: [&Open; 2]) {
        self.pairs.retain(|&(_, write)| unnamed.iter().any(|it| it.get(write).is_some()));
        let is_echo = |echo| self.pairs.range((echo, Priority::default())..=(echo, HIGHEST)).next().is_some();
        self.standing.retain(|_, &mut (echo, _)| is_echo(echo));
    }

    pub fn len(&self) -> usize {
        self.pairs.len()
    }
}
