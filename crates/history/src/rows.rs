//! What is remembered of an edit: a row for each shape or constraint that it touches.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use loft_layout::{
    Edit, Field, Gesture, Id, Intent, Layout, Op, Priority, Role, Ruling, Value, Verdicts, parse_identity,
};
use loft_server::Item;
use loft_settlement::{lost, put};
use serde::{Deserialize, Serialize};

use crate::frame::{Frame, Written};
use crate::segment::Footer;
use crate::{Coverage, invalid};

/// What rows are looked up by. The rare kinds sort together, so all of a shape's are cheap to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Key {
    /// A hash of the id that a shape was given.
    Name(u64),
    /// All but the writes to a shape or constraint.
    Structure(Id),
    Writes(Id),
    /// The time of a write that later edits say they had seen.
    Seen(u64),
    /// A writer whose edits say what they are for, or have been taken back.
    Roles(u64),
    /// An origin, or a shape that has another than itself.
    Line(Id),
}

impl Key {
    pub fn name(name: &str) -> Self {
        Self::Name(u64::from_le_bytes(
            *blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("32 bytes"),
        ))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Fact {
    /// The shape made at the row's priority has this id.
    Named(Box<str>),
    Created {
        kind: Box<str>,
        values: Box<[Value]>,
    },
    /// What formats 1 and 2 have in place of a `Frame`, as has any edit without a list of names.
    Wrote(Vec<(Field, Value)>),
    /// What format 1 has in place of a constraint's `Rule`.
    Defined(Box<str>),
    Removed(Id),
    Rejected(String),
    Deleted,
    /// The same for a check.
    Checked(Box<str>),
    Unchecked,
    Rule(Rule),
    /// The edit at the row's priority knowingly displaced a write with this tag.
    Saw(u8),
    Frame(Frame),
    /// The edit at the row's priority named these parts of a writer's edit.
    NamedRun {
        writer: u64,
        first: u32,
        last: u32,
        /// It brought their work back, so that it does not matter what had become of it.
        restores: bool,
    },
    /// The gesture of the edit at the row's priority, which has a list of names, and is no new work or deletes a shape.
    Role(Option<Gesture>),
    /// The shape made at the row's priority has this origin.
    Returns(Id),
    /// The edit at the row's priority takes back the change that began with this one.
    TakesBack(Priority),
    /// The removal at the row's priority was void.
    Void,
    /// The constraint that had replaced this one was removed. That ends this one too, if it was back.
    Outlived,
}

/// The constraint or check made at the row's priority, which names the shape.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Rule {
    pub name: Box<str>,
    pub is_check: bool,
    /// The other shapes that it names, and goes with.
    pub others: Box<[Id]>,
    /// Whether its definition is past the retention, so that only its end is listed.
    pub is_old: bool,
}

impl Rule {
    /// Its row under each of its shapes.
    pub fn rows(self, at: Priority, shapes: BTreeSet<Id>) -> impl Iterator<Item = Row> {
        shapes.clone().into_iter().map(move |shape| {
            let others = shapes.iter().copied().filter(|&other| other != shape).collect();
            Row { key: Key::Structure(shape), at, fact: Fact::Rule(Rule { others, ..self.clone() }) }
        })
    }
}

impl Fact {
    pub fn rule(&self) -> Option<Rule> {
        let bare =
            |name: &str, is_check| Rule { name: name.into(), is_check, others: [].into(), is_old: false };
        match self {
            Fact::Rule(rule) => Some(rule.clone()),
            Fact::Defined(name) => Some(bare(name, false)),
            Fact::Checked(name) => Some(bare(name, true)),
            _ => None,
        }
    }
}

/// The two sides of a fork can have one key and priority, so only the whole row tells two apart.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Row {
    pub key: Key,
    pub at: Priority,
    pub fact: Fact,
}

/// What format 1 did not record.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Legacy {
    /// It recorded edits up to this time, without what their authors had seen.
    pub until_us: u64,
    /// It forgot edits up to this time, without keeping the names of their constraints and checks.
    pub forgot_us: u64,
    /// Of those from up to this time, the ones that still stood have been taken from the layout.
    pub recalled_us: u64,
}

impl Legacy {
    pub fn join(self, other: Self) -> Self {
        Self {
            until_us: self.until_us.max(other.until_us),
            forgot_us: self.forgot_us.max(other.forgot_us),
            recalled_us: self.recalled_us.max(other.recalled_us),
        }
    }
}

/// Rows in any order, packed so that an import's million take little memory.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Rows {
    /// The items that they came from.
    pub coverage: Coverage,
    /// The time of the newest edit among those, or that they reject.
    pub newest_us: u64,
    #[serde(skip)]
    pub legacy: Legacy,
    index: Vec<Indexed>,
    #[serde(serialize_with = "as_bytes")]
    facts: Vec<u8>,
}

/// A row's key and priority, and where its fact is.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Indexed {
    key: Key,
    at: Priority,
    start: u32,
    /// It is [measured](Rows::measured) again after decoding.
    #[serde(skip)]
    end: u32,
}

/// `postcard` writes these as it does a vector's items, but at once.
fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Rows {
    pub fn size_bytes(&self) -> usize {
        size_of_val(self.index.as_slice()) + self.facts.len()
    }

    pub fn push(&mut self, key: Key, at: Priority, fact: &Fact) {
        let start = self.end();
        put(&mut self.facts, fact);
        self.index.push(Indexed { key, at, start, end: self.end() });
    }

    fn end(&self) -> u32 {
        self.facts.len().try_into().expect("rows become a segment long before that")
    }

    pub fn append(&mut self, other: Rows) {
        self.cover(&other.coverage, other.newest_us);
        if self.index.capacity() == 0 {
            (self.index, self.facts) = (other.index, other.facts);
            return;
        }
        self.facts.extend(&other.facts);
        let shift = self.end() - other.end();
        let shifted = |it: Indexed| Indexed { start: it.start + shift, end: it.end + shift, ..it };
        self.index.extend(other.index.into_iter().map(shifted));
    }

    /// Empties it, and keeps its memory for the next rows.
    pub fn clear(&mut self) {
        (self.coverage, self.newest_us) = (Coverage::default(), 0);
        self.index.clear();
        self.facts.clear();
    }

    pub fn cover(&mut self, coverage: &Coverage, newest_us: u64) {
        self.coverage.join(coverage);
        self.newest_us = self.newest_us.max(newest_us);
    }

    /// Stands for a segment's items too.
    pub fn replace(&mut self, footer: &Footer) {
        self.cover(&footer.coverage, footer.newest_us);
        self.legacy = self.legacy.join(footer.legacy());
    }

    pub fn retain(&mut self, keep: impl Fn(&Row) -> bool) {
        let mut index = std::mem::take(&mut self.index);
        index.retain(|at| self.row(at).is_ok_and(|row| keep(&row)));
        self.index = index;
    }

    /// Files a constraint or check under each of its shapes.
    pub fn add_rule(
        &mut self,
        at: Priority,
        name: &str,
        shapes: impl Iterator<Item = Id>,
        is_check: bool,
        is_old: bool,
    ) {
        let rule = Rule { name: name.into(), is_check, others: [].into(), is_old };
        rule.rows(at, shapes.collect()).for_each(|row| self.push(row.key, row.at, &row.fact));
    }

    /// Files a layout's constraints and checks from up to a time, as past the retention.
    pub fn add_old_rules(&mut self, layout: &Layout, until_us: u64) {
        for constraint in layout.constraints().filter(|it| it.id().time() <= until_us) {
            let shapes = constraint.terms().map(|term| term.shape().id());
            self.add_rule(constraint.id(), &constraint.name(), shapes, false, true);
        }
        for check in layout.checks().filter(|it| it.id().time() <= until_us) {
            self.add_rule(check.id(), &check.name(), check.shapes().map(|shape| shape.id()), true, true);
        }
    }

    /// The rows under some keys, which are in order.
    pub fn find(&self, keys: &[Key]) -> io::Result<Vec<Row>> {
        self.index.iter().filter(|it| keys.binary_search(&it.key).is_ok()).map(|at| self.row(at)).collect()
    }

    /// Every row once, by key and then by priority, with its fact as that is stored.
    pub fn sorted(&mut self) -> impl Iterator<Item = (Key, Priority, &[u8])> {
        let mut index = std::mem::take(&mut self.index);
        let order = |a: &Indexed, b: &Indexed| {
            (a.key, a.at).cmp(&(b.key, b.at)).then_with(|| self.row(a).ok().cmp(&self.row(b).ok()))
        };
        // A wide edit's rows are in order already, and this sort only merges those.
        index.sort_by(order);
        index.dedup_by(|a, b| order(a, b).is_eq());
        self.index = index;
        self.index.iter().map(|it| (it.key, it.at, &self.facts[it.start as usize..it.end as usize]))
    }

    /// Rows that have just been decoded, if each can be read.
    pub fn measured(mut self) -> Option<Self> {
        for it in &mut self.index {
            let (_, rest) = postcard::take_from_bytes::<Fact>(self.facts.get(it.start as usize..)?).ok()?;
            it.end = (self.facts.len() - rest.len()).try_into().ok()?;
        }
        Some(self)
    }

    fn row(&self, &Indexed { key, at, start, end }: &Indexed) -> io::Result<Row> {
        let fact = postcard::from_bytes(&self.facts[start as usize..end as usize]).map_err(invalid)?;
        Ok(Row { key, at, fact })
    }

    pub fn add_item(&mut self, item: &Item) -> io::Result<()> {
        match item {
            Item::Batch(batch) => {
                for entry in &batch.edits {
                    self.add_edit(&Edit::decode(&entry.bytes).map_err(invalid)?);
                }
            }
            Item::Ruling(decision) if decision.ruling.is_empty() => {}
            Item::Ruling(decision) => {
                let ruling = Ruling::decode(&decision.ruling).map_err(invalid)?;
                self.add_verdicts(&ruling.verdicts);
            }
        }
        self.coverage.join(&Coverage::item(item.source(), item.seq()));
        Ok(())
    }

    pub fn add_verdicts(&mut self, verdicts: &Verdicts) {
        for rejection in &verdicts.rejected {
            self.newest_us = self.newest_us.max(rejection.id.time());
            self.push(Key::Structure(rejection.id), rejection.id, &Fact::Rejected(rejection.message()));
            rejection.void.iter().for_each(|it| self.push(Key::Structure(it.id), it.removal, &Fact::Void));
        }
    }

    pub fn add_edit(&mut self, edit: &Edit) {
        let here = edit.priority();
        self.newest_us = self.newest_us.max(edit.time);
        let (has_names, gesture) = (edit.has_names(), edit.gesture());
        let own = edit.named().filter(|run| run.start().with_part(0) == here);
        let (mut own, mut named_to) =
            (BTreeMap::from_iter(own.map(|run| run.into_inner())).into_iter().peekable(), None);
        let (mut writes, mut is_incidental) = (Vec::new(), false);
        let mut has_role = gesture.is_some_and(|it| it.role != Role::Do);
        for (at, op, is_asked_for) in edit.parts_asked_for() {
            match op {
                Op::Write { shape, field, value: Value::Text(origin) } if field.is_origin() => {
                    let shape = shape.resolve(here);
                    parse_identity(origin).into_iter().for_each(|origin| self.add_return(shape, origin));
                }
                Op::Write { field, .. } if field.is_hidden() || !is_asked_for => {}
                Op::Write { shape, field, value } => {
                    while let Some((_, end)) = own.next_if(|&(start, _)| start <= at) {
                        named_to = Some(end);
                    }
                    let (field, value, is_named) = (field.clone(), value.clone(), Some(at) <= named_to);
                    let written =
                        Written { field, value, age_us: 0, part: at.part(), is_named, is_incidental };
                    writes.push((shape.resolve(here), written));
                }
                Op::Incidental => is_incidental = true,
                Op::Create { name, kind, values } => {
                    self.push(Key::name(name), at, &Fact::Named(name.clone()));
                    let created = Fact::Created { kind: kind.clone(), values: values.clone() };
                    self.push(Key::Structure(at), at, &created);
                }
                Op::Define { name, shapes, .. } | Op::Check { name, shapes, .. } => {
                    let shapes = shapes.iter().map(|shape| shape.resolve(here));
                    self.add_rule(at, name, shapes, matches!(op, Op::Check { .. }), false);
                }
                Op::Remove { constraint, .. } if !is_asked_for => {
                    self.push(Key::Structure(constraint.resolve(here)), at, &Fact::Outlived)
                }
                Op::Remove { constraint, keep } => {
                    // The shape that it frees lists it even when the definition is no longer remembered.
                    let constraint = constraint.resolve(here);
                    for subject in keep.iter().map(|keep| keep.shape.resolve(here)).chain([constraint]) {
                        self.push(Key::Structure(subject), at, &Fact::Removed(constraint));
                    }
                }
                Op::Uncheck { check } => self.push(Key::Structure(check.resolve(here)), at, &Fact::Unchecked),
                Op::Delete { shape } => {
                    has_role |= has_names;
                    self.push(Key::Structure(shape.resolve(here)), at, &Fact::Deleted);
                }
                Op::Saw { age_us, tag } if !has_names => {
                    self.push(Key::Seen(edit.time.saturating_sub(*age_us)), here, &Fact::Saw(*tag));
                }
                &Op::Close { key: lost::Key::Work(write), closing: lost::Closing::Restored } => {
                    self.add_run(here, write, write, true)
                }
                &Op::Intent(Intent::TakeBack(change)) => {
                    self.push(Key::Roles(change.writer_number()), here, &Fact::TakesBack(change))
                }
                Op::Template(_)
                | Op::OneValue
                | Op::TurnOn(_)
                | Op::Heard { .. }
                | Op::Start { .. }
                | loft_layout::note_op!()
                | Op::Given { .. }
                | Op::Post(_)
                | Op::Unpost { .. }
                | Op::Freeze(_)
                | Op::Thaw(_) => {}
            }
        }
        for run in edit.named().filter(|run| run.start().with_part(0) != here) {
            self.add_run(here, *run.start(), *run.end(), false);
        }
        if has_role {
            self.push(Key::Roles(here.writer_number()), here, &Fact::Role(gesture));
        }
        self.add_writes(here, &writes, has_names.then_some(gesture.map(|it| it.number)));
    }

    /// Adds a row for each shape that an edit writes. If that has a list of names, they are frames, perhaps of a gesture.
    fn add_writes(&mut self, edit: Priority, writes: &[(Id, Written)], gesture: Option<Option<u32>>) {
        let mut runs = Vec::from_iter(writes.chunk_by(|one, next| one.0 == next.0).map(|it| (it[0].0, it)));
        runs.sort_by_key(|it| it.0);
        self.index.reserve(runs.len());
        let mut written = Vec::new();
        for runs in runs.chunk_by(|one, next| one.0 == next.0) {
            written.clear();
            written.extend(runs.iter().flat_map(|it| it.1).map(|it| it.1.clone()).rev());
            let (key, at) = (Key::Writes(runs[0].0), edit.with_part(written[0].part));
            written.sort_by(|one, other| one.field.cmp(&other.field));
            written.dedup_by(|earlier, last| earlier.field == last.field);
            let fact = match gesture {
                Some(gesture) => Fact::Frame(Frame { gesture, writes: std::mem::take(&mut written) }),
                None => Fact::Wrote(written.drain(..).map(|it| (it.field, it.value)).collect()),
            };
            self.push(key, at, &fact);
            if let Fact::Frame(frame) = fact {
                written = frame.writes;
            }
        }
    }

    fn add_run(&mut self, at: Priority, first: Priority, last: Priority, restores: bool) {
        let run = Fact::NamedRun {
            writer: first.writer_number(),
            first: first.part(),
            last: last.part(),
            restores,
        };
        self.push(Key::Seen(first.time()), at, &run);
    }

    pub fn add_return(&mut self, shape: Id, origin: Id) {
        [shape, origin].into_iter().for_each(|key| self.push(Key::Line(key), shape, &Fact::Returns(origin)));
    }
}
