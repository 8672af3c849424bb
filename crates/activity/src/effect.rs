//! What a change, or one step of it, did.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use loft_layout::{Field, Freeze, Id, Role, Subject, Value};
use loft_settlement::lost::Import;

/// How many shapes a summary names.
pub(crate) const MOST_SUBJECTS: usize = 3;

/// A shape, and the id that it showed.
pub type Named = (Id, String);

/// How one attribute's value changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shift {
    /// Whose it is.
    pub shape: Id,
    /// Which it is.
    pub field: Field,
    /// Its value before the first step. One that did not show is [absent](Value::Absent).
    pub before: Value,
    /// Its value after the last.
    pub after: Value,
    /// How far the steps moved a number in all. That leaves out what others did between them.
    pub distance: i64,
    /// Whether others changed it between two steps.
    pub is_interrupted: bool,
}

/// How the layout differs for some steps. Nothing behind a curtain counts until that is raised.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Effect {
    /// What its gesture was for, as of the last of them.
    pub role: Role,
    /// Whether any of them is [provisional](loft_record::Step::is_provisional).
    pub is_provisional: bool,
    /// Whether any of them is [joint](loft_settlement::lost::Replaced::is_joint).
    pub is_joint: bool,
    /// The freezes that it made, mended or thawed.
    pub freezes: Vec<(Subject, Id, Arc<Freeze>)>,
    /// The values that changed, of shapes that were there both before and after, in order of shape and field.
    pub shifts: Vec<Shift>,
    /// The imports that it showed. No list below has what came with those.
    pub imports: Vec<Import>,
    /// The shapes that came.
    pub created: Vec<Named>,
    /// Those that went.
    pub deleted: Vec<Named>,
    /// The standard attributes of each of those, as it went.
    pub last_values: BTreeMap<Id, Vec<(&'static Field, Value)>>,
    /// Both ids of each shape that took or lost an id as a namesake came or went, and the id of one whose number and text have swapped names.
    pub renamed: Vec<String>,
    /// The constraints and checks that came.
    pub defined: Vec<Id>,
    /// Those that went.
    pub removed: Vec<Id>,
    /// The shapes that those name, some perhaps twice.
    pub tied: Vec<Id>,
    /// A few of the shapes that its author set or tied, rather than pulled along.
    pub subjects: Vec<Named>,
    /// The attributes that its author set.
    pub written: BTreeSet<Field>,
}

/// An effect in a few words and numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// How many shapes have another position or size.
    pub moved: usize,
    /// How many have any other value, those included.
    pub altered: usize,
    /// How many shapes came.
    pub created: usize,
    /// How many went.
    pub deleted: usize,
    /// How many constraints and checks came.
    pub defined: usize,
    /// How many went.
    pub removed: usize,
    /// A few of the shapes that came, or else that went, or else that its author altered, or else tied or untied.
    pub subjects: Vec<String>,
    /// A few of the attributes that its author set.
    pub attributes: Vec<String>,
    /// The names of the freezes that it made, mended or thawed.
    pub freezes: Vec<(Subject, String)>,
    /// Whether settlement may yet find otherwise.
    pub is_provisional: bool,
    /// Whether it counts a move that it made together with other changes that arrived with it.
    pub is_joint: bool,
}

impl Shift {
    /// Whether it is of a position or a size.
    pub fn is_movement(&self) -> bool {
        is_length(&self.field)
    }

    fn place(&self) -> (Id, &Field) {
        (self.shape, &self.field)
    }
}

impl Effect {
    /// Whether the layout is as it was.
    pub fn is_empty(&self) -> bool {
        self.shapes().next().is_none()
            && self.imports.is_empty()
            && self.defined.is_empty()
            && self.removed.is_empty()
            && self.freezes.is_empty()
    }

    /// The shifts of each shape that has any.
    pub fn altered(&self) -> impl Iterator<Item = &[Shift]> {
        self.shifts.chunk_by(|a, b| a.shape == b.shape)
    }

    /// The shapes that came, went or have another value, but for those of imports.
    pub fn shapes(&self) -> impl Iterator<Item = Id> {
        let whole = self.created.iter().chain(&self.deleted).map(|(shape, _)| *shape);
        whole.chain(self.altered().map(|shifts| shifts[0].shape))
    }

    /// Takes in an earlier step of the same change. What one step did and another undid drops out.
    pub fn precede(&mut self, mut earlier: Self) {
        cancel(&mut earlier.created, &mut self.deleted, |it| it.0);
        cancel(&mut earlier.defined, &mut self.removed, |it| *it);
        let (came, went) = (identities(&earlier.created), identities(&self.deleted));
        if !(came.is_empty() && went.is_empty()) {
            self.shifts.retain(|it| !came.contains(&it.shape));
            earlier.shifts.retain(|it| !went.contains(&it.shape));
        }
        match self.shifts.is_empty() {
            true => self.shifts = earlier.shifts,
            false if earlier.shifts.is_empty() => {}
            false => self.merge(earlier.shifts),
        }
        self.is_joint |= earlier.is_joint;
        self.freezes.append(&mut earlier.freezes);
        self.imports.append(&mut earlier.imports);
        self.created.append(&mut earlier.created);
        self.deleted.append(&mut earlier.deleted);
        self.last_values.append(&mut earlier.last_values);
        self.renamed.append(&mut earlier.renamed);
        self.defined.append(&mut earlier.defined);
        self.removed.append(&mut earlier.removed);
        self.tied.append(&mut earlier.tied);
        self.written.append(&mut earlier.written);
        self.subjects.retain(|it| !earlier.subjects.contains(it));
        self.subjects.splice(..0, earlier.subjects);
    }

    fn merge(&mut self, mut earlier: Vec<Shift>) {
        self.shifts.append(&mut earlier);
        self.shifts.sort_by(|a, b| a.place().cmp(&b.place()));
        self.shifts.dedup_by(|earlier, later| {
            let is_same = earlier.place() == later.place();
            if is_same {
                later.is_interrupted |= earlier.after != later.before;
                later.distance = later.distance.saturating_add(earlier.distance);
                std::mem::swap(&mut later.before, &mut earlier.before);
            }
            is_same
        });
        self.shifts.retain(|it| it.is_interrupted || it.before != it.after);
    }

    /// Counts it up.
    pub fn summary(&self) -> Summary {
        let is_altered = |shape: &Id| self.shifts.binary_search_by_key(shape, |it| it.shape).is_ok();
        let worked_on = Vec::from_iter(self.subjects.iter().filter(|it| is_altered(&it.0)).cloned());
        let kinds =
            [&self.created, &self.deleted, if self.shifts.is_empty() { &self.subjects } else { &worked_on }];
        let created = self.created.len() + self.imports.iter().map(|it| it.shapes).sum::<usize>();
        // An import's shapes are not listed, and no others may be named in their place.
        let subjects = kinds.into_iter().find(|it| created > 0 || !it.is_empty()).into_iter().flatten();
        let mut freezes =
            Vec::from_iter(self.freezes.iter().map(|(deed, _, it)| (*deed, it.sign.name.clone())));
        // A thaw also ends the parts that have mended its freeze.
        freezes.dedup();
        let mut names = BTreeSet::new();
        let attributes = self.written.iter().map(Field::name).filter(|&it| names.insert(it));
        Summary {
            moved: self.altered().filter(|shifts| shifts.iter().any(Shift::is_movement)).count(),
            altered: self.altered().count(),
            created,
            deleted: self.deleted.len(),
            defined: self.defined.len() + self.imports.iter().map(|it| it.ties).sum::<usize>(),
            removed: self.removed.len(),
            subjects: subjects.take(MOST_SUBJECTS).map(|(_, name)| name.clone()).collect(),
            attributes: attributes.take(2 * MOST_SUBJECTS).map(Into::into).collect(),
            freezes,
            is_provisional: self.is_provisional,
            is_joint: self.is_joint,
        }
    }
}

pub(crate) fn is_length(field: &Field) -> bool {
    !matches!(field, Field::Label | Field::Part | Field::Number(_) | Field::Text(_))
}

fn identities(shapes: &[Named]) -> BTreeSet<Id> {
    shapes.iter().map(|(shape, _)| *shape).collect()
}

/// Takes out of both lists what is in both.
fn cancel<T>(came: &mut Vec<T>, went: &mut Vec<T>, id: impl Fn(&T) -> Id) {
    let gone = BTreeSet::from_iter(went.iter().map(&id));
    let both = BTreeSet::from_iter(came.extract_if(.., |it| gone.contains(&id(it))).map(|it| id(&it)));
    went.retain(|it| !both.contains(&id(it)));
}
