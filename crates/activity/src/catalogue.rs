//! What each volume of steps is about, so that a question reads only those that bear on it.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};
use std::sync::{Arc, Mutex, MutexGuard};

use loft_layout::raw::RAISED;
use loft_record::{Changes, Sheaf, Step};
use loft_settlement::Library;
use loft_settlement::lost::Replaced;
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::Error;
use crate::measure::moves_curtain;

/// A hash of an identity, of a deleted shape's id, or of an edit's priority. Two that share one cost only time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Subject(u64);

pub(crate) type Subjects = FxHashSet<Subject>;

impl Subject {
    pub fn of(thing: impl Hash) -> Self {
        Self(FxBuildHasher.hash_one(thing))
    }

    /// That of the step in which an edit made something, and of every step of the change that it began.
    pub fn edit(edit: loft_layout::Priority) -> Self {
        Self::of((edit, "edit"))
    }

    /// That of the one step that took a shape, a constraint or a check away.
    pub fn end_of(id: loft_layout::Id) -> Self {
        Self(!Self::of(id).0)
    }

    /// A step's change, its edit if that made something, all that it took away, each shape that it has a part of, and the
    /// origins of those that it deleted. Curtains are one subject.
    pub fn all_of(row: &Replaced) -> impl Iterator<Item = Self> {
        let placed = row.writes.iter().map(|it| it.0).chain(row.keeps.iter().map(|it| it.0));
        let tied = row.ties().flat_map(|it| it.1);
        let edits = [&row.change].into_iter().chain(row.made().next().map(|_| &row.edit));
        let gone = row.shapes.iter().map(|it| it.id);
        let ends = gone.chain(row.ties().map(|it| it.0)).map(Self::end_of);
        let names = row.shapes.iter().map(|it| it.name).chain(moves_curtain(row).then(|| RAISED.into()));
        let ids = placed.chain(tied).chain(row.shapes.iter().flat_map(|it| [it.id, it.origin()]));
        ids.map(Self::of).chain(edits.copied().map(Self::edit)).chain(ends).chain(names.map(Self::of))
    }
}

/// What one volume is about.
pub(crate) struct Card {
    pub subjects: Box<[Subject]>,
    pub writers: Box<[u64]>,
}

/// A card for each volume that has been read. It is only a cache, of about 8 bytes a step.
#[derive(Default)]
pub struct Catalogue(Mutex<BTreeMap<String, Arc<Card>>>);

impl Catalogue {
    /// Reads the volumes that it has no card for, and forgets those that have gone.
    pub fn follow(&self, changes: &Changes, library: &mut dyn Library) -> Result<(), Error> {
        let sheaves = changes.stretches().concat();
        let names = FxHashSet::from_iter(sheaves.iter().filter_map(Sheaf::name));
        self.lock().retain(|name, _| names.contains(&**name));
        for sheaf in sheaves.iter().filter(|it| it.name().is_some() && self.card(it).is_none()) {
            self.add(sheaf, &sheaf.steps(library)?);
        }
        Ok(())
    }

    pub(crate) fn card(&self, sheaf: &Sheaf) -> Option<Arc<Card>> {
        self.lock().get(sheaf.name()?).cloned()
    }

    pub(crate) fn add(&self, sheaf: &Sheaf, steps: &[Step]) {
        let Some(name) = sheaf.name().filter(|_| self.card(sheaf).is_none()) else { return };
        let subjects = Subjects::from_iter(steps.iter().flat_map(|step| Subject::all_of(&step.row)));
        let writers = FxHashSet::from_iter(steps.iter().map(|step| step.row.change.writer_number()));
        let card = Card { subjects: subjects.into_iter().collect(), writers: writers.into_iter().collect() };
        self.lock().insert(name.into(), card.into());
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Arc<Card>>> {
        self.0.lock().expect("a panic ends the process")
    }
}
