//! The rule as a running copy applies it to the work of its own run, while settlement is behind or has stopped.
//!
//! Merging only tells it which of that work has been named. It reads the layout afterwards, so much at a time.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use loft_layout::{
    ByEdit, Edit, Id, Layout, Op, Priority, Reason, Ref, Template, Verdict, Writer, WrittenBy,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::open::{HIGHEST, Open, Rules};
use super::{Closing, Entry, Key, Shape, Thing, Work, reading};

/// How the provisional entries have changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// There is a new one.
    Found(Box<Entry>),
    /// One is gone: its work shows again, or has been named, written again or closed.
    Withdrawn(Key),
}

/// An own shape, constraint or check.
#[derive(Clone)]
struct Made {
    thing: Thing,
    /// For a constraint or check: its op, and its edit's templates.
    stated: Option<Box<(Op, Arc<[Template]>)>>,
}

/// One copy's watch on its own work. It is never stored.
#[derive(Clone, Default)]
pub struct Provisional {
    writers: FxHashSet<Writer>,
    open: Open,
    made: ByEdit<Made>,
    /// The shapes that own edits have written or tied, each with its deletion once that has been merged.
    shapes: FxHashMap<Id, (Shape, Option<Priority>)>,
    /// How much work it has let go of since it last looked for shapes to forget.
    forgotten: usize,
    /// Own rejections that have not been looked at.
    verdicts: Vec<Verdict>,
    entries: BTreeMap<Key, Entry>,
    /// Whether an edit has come since the round in hand began, and the priority that this has come down to.
    has_news: bool,
    round: Option<Priority>,
    /// Whether an entry's work may have been named, written again or closed.
    may_have_ended: bool,
    work: u64,
}

fn shapes_in(op: &Op) -> &[Ref] {
    if let Op::Define { shapes, .. } | Op::Check { shapes, .. } = op { shapes } else { &[] }
}

impl Provisional {
    /// Takes in an own edit that the layout has applied: a new one, or an unsaved one that is put on top of a snapshot.
    pub fn note_own(&mut self, layout: &Layout, edit: &Edit) {
        let here = edit.priority();
        // Nobody can touch it until the arbiter has raised its curtain.
        if layout.is_hidden(edit.span().end) {
            return;
        }
        self.writers.insert(edit.writer);
        self.open.take_writes(edit, Rules::Level8, true);
        let mut note_shape =
            |id| _ = self.shapes.entry(id).or_insert_with(|| (reading::shape(layout, id), None));
        self.open.listed(here..=here.with_part(Priority::MAX_PART)).for_each(|(_, id)| note_shape(id));
        let mut templates = None::<Arc<[Template]>>;
        let made = edit.parts().filter_map(|(id, op)| {
            let (thing, _) = reading::made_by(op).filter(|it| !loft_layout::is_reserved(it.1))?;
            let shapes = shapes_in(op);
            // Whoever can touch a shape has seen all that was made with it.
            let stated = shapes.iter().any(|it| it.resolve(here).with_part(0) != here).then(|| {
                shapes.iter().for_each(|it| note_shape(it.resolve(here)));
                let template = |op: &Op| if let Op::Template(it) = op { Some((**it).clone()) } else { None };
                let all = templates.get_or_insert_with(|| edit.ops.iter().filter_map(template).collect());
                Box::new((op.clone(), all.clone()))
            });
            Some((id, Made { thing, stated }))
        });
        self.made.extend(here, made);
        self.may_have_ended = true;
        self.note(edit);
    }

    /// Takes in an edit that is merged. It reads no layout.
    pub fn note(&mut self, edit: &Edit) {
        if self.writers.is_empty() {
            return;
        }
        self.has_news = true;
        for (priority, op) in edit.parts() {
            let here = priority.with_part(0);
            match op {
                Op::Names(runs) => runs.iter().for_each(|run| self.give_up(run.resolve(here))),
                Op::Remove { constraint: tie, .. } | Op::Uncheck { check: tie } => {
                    self.give_up_tie(tie.resolve(here))
                }
                Op::Close { key, closing: Closing::DismissedByLoser | Closing::Restored } => {
                    self.give_up(key.priority()..=key.priority())
                }
                Op::Delete { shape } => {
                    if let Some((_, deletion)) = self.shapes.get_mut(&shape.resolve(here)) {
                        deletion.get_or_insert(priority);
                    }
                }
                _ => {}
            }
        }
    }

    fn give_up(&mut self, run: RangeInclusive<Priority>) {
        if self.writers.contains(&run.start().writer()) {
            self.work += 1;
            self.forgotten += self.open.take_name(run.clone()).len() + self.made.remove_if(run, |_, _| true);
            self.may_have_ended = true;
        }
    }

    fn give_up_tie(&mut self, tie: Id) {
        if self.writers.contains(&tie.writer()) {
            self.work += 1;
            self.forgotten += usize::from(self.made.remove(tie));
            self.may_have_ended = true;
        }
    }

    /// Takes in the verdicts of a ruling that is merged. Its corrections may have moved something, even if there are none.
    pub fn note_verdicts(&mut self, verdicts: &[Verdict]) {
        let own = verdicts.iter().filter(|it| it.rejection.is_some() && self.made.contains(it.id));
        self.verdicts.extend(own.cloned());
        self.has_news = !self.writers.is_empty();
    }

    /// Says that the solved layout has taken edits in a snapshot or a patch, which does not say what they named. Saved work
    /// that they may have named is left to settlement. The own edits from a time on are not saved, so nobody has named them.
    pub fn skip(&mut self, layout: &Layout, unsaved_from_us: u64) {
        let is_kept = |id: Id| id.time() >= unsaved_from_us || self.entries.contains_key(&Key::Work(id));
        let may_be_named = self.open.iter().filter(|&(priority, write)| {
            let attr = layout.raw().attr_of(write.place.0, &write.place.1);
            !is_kept(priority) && attr.and_then(|attr| layout.raw().write_in_force(attr)) != Some(priority)
        });
        for priority in Vec::from_iter(may_be_named.map(|(priority, _)| priority)) {
            self.open.remove(priority);
        }
        self.made.retain(|id, made| is_kept(id) || reading::ids_of(layout, made.thing, id).is_some());
        (self.has_news, self.may_have_ended) = (!self.writers.is_empty(), true);
    }

    /// Leaves to the record the work from before a time that has no entry on which that `is_awaited`, so that the watch does not
    /// grow with a long run.
    pub fn forget_before(&mut self, time_us: u64, is_awaited: impl Fn(&Key) -> bool) {
        let end = Priority::new(time_us, 0, 0);
        let is_calm = |id| {
            ![Key::Work(id), Key::Name(id)]
                .iter()
                .any(|key| self.entries.contains_key(key) && is_awaited(key))
        };
        let old = self.open.within(Id::default()..=end).map(|(id, _)| id).filter(|&id| is_calm(id));
        let old = Vec::from_iter(old).into_iter().filter_map(|id| self.open.remove(id)).count();
        let old = old + self.made.remove_if(Id::default()..=end, |id, _| id < end && is_calm(id));
        self.may_have_ended |= old > 0;
        self.forgotten += old;
        if self.forgotten > self.shapes.len() / 2 {
            let stated = self.made.iter().filter_map(|(id, made)| Some((id, &made.stated.as_ref()?.0)));
            let tied =
                stated.flat_map(|(id, op)| shapes_in(op).iter().map(move |it| it.resolve(id.with_part(0))));
            let tied = FxHashSet::from_iter(tied);
            self.shapes.retain(|id, _| tied.contains(id) || self.open.on(*id).next().is_some());
            self.forgotten = 0;
        }
    }

    /// How many writes, makings and shapes it holds.
    pub fn held(&self) -> usize {
        self.open.len() + self.made.len() + self.shapes.len()
    }

    /// Whether own work that nobody has named would go with a shape. It needs no solve.
    pub fn has_work_on(&self, layout: &Layout, shape: Id) -> bool {
        let Some(slot) = self.shapes.get(&shape).and_then(|_| layout.raw().find_shape(shape)) else {
            return false;
        };
        let constraints =
            layout.raw().constraints_on(slot).into_iter().map(|con| layout.raw().constraint_id(con));
        let checks = layout.raw().checks_on(slot).into_iter().map(|check| layout.raw().check_id(check));
        self.open.on(shape).next().is_some()
            || constraints.chain(checks).any(|id| self.made.get(id).is_some_and(|it| it.stated.is_some()))
    }

    /// Whether [`look`](Self::look) has anything to do.
    pub fn is_due(&self) -> bool {
        self.has_news || self.round.is_some()
    }

    /// Reads a solved layout for about `budget` own writes and makings: the newest, and then the next in turn.
    pub fn look(&mut self, layout: &mut Layout, budget: usize) -> Vec<Change> {
        let mut changes = Vec::new();
        if std::mem::take(&mut self.may_have_ended) {
            let is_over = |id| self.open.get(id).is_none() && !self.made.contains(id);
            let over = self.entries.extract_if(.., |key, _| is_over(key.priority()));
            changes.extend(over.map(|(key, _)| Change::Withdrawn(key)));
        }
        for Verdict { id, rejection, .. } in std::mem::take(&mut self.verdicts) {
            if let Some(rejection) = rejection.filter(|it| it.reason != Reason::Missing)
                && let Some(piece) = self.stated(layout, id)
            {
                let work = Work::Rejected { rejection: Box::new(rejection), piece: Box::new(piece) };
                self.find(Entry { id, work, winner: None, sure: true }, &mut changes);
            }
        }
        let half = budget.div_ceil(2).max(1);
        let below_newest = if self.has_news { self.read(layout, HIGHEST, half, &mut changes) } else { None };
        let from = self.round.or_else(|| below_newest.filter(|_| std::mem::take(&mut self.has_news)));
        self.has_news &= below_newest.is_some();
        self.round = from.and_then(|from| self.read(layout, from, half, &mut changes));
        changes
    }

    /// Reads so many from just below a priority downwards, and returns the last if there may be more.
    fn read(&mut self, layout: &mut Layout, from: Id, most: usize, changes: &mut Vec<Change>) -> Option<Id> {
        let writes =
            self.open.within(Id::default()..=from).rev().map(|(id, _)| id).filter(|&id| id < from).take(most);
        let mut ids = Vec::from_iter(writes.chain(self.made.below(from).take(most)));
        ids.sort_unstable_by(|a, b| b.cmp(a));
        ids.truncate(most);
        self.work += ids.len() as u64;
        let mut found = Vec::new();
        for &id in ids.iter().rev() {
            if let Some(write) = self.open.get(id) {
                if reading::shows(layout, write.place.0, &write.place.1, &write.value) {
                    self.withdraw(Key::Work(id), changes);
                } else if !self.entries.contains_key(&Key::Work(id)) {
                    found.push(reading::entry(layout, id, write));
                }
                continue;
            }
            let thing = self.made.get(id).expect("it was just listed").thing;
            if let Some(renaming) = reading::renaming(layout, thing, id) {
                found.push(renaming);
            } else {
                self.withdraw(Key::Name(id), changes);
                let stray = self.stray(layout, id);
                let is_gone = reading::ids_of(layout, thing, id).is_none();
                if is_gone && stray.is_none() && !self.entries.contains_key(&Key::Work(id)) {
                    self.made.remove(id);
                }
                found.extend(stray);
            }
        }
        for mut entry in found {
            let gone = entry.shapes().into_iter().filter(|&it| layout.shape_with(it).is_none());
            for (shape, deletion) in gone.filter_map(|it| self.shapes.get(&it)) {
                entry.recognise_shape(shape, *deletion);
            }
            self.find(entry, changes);
        }
        ids.last().copied().filter(|_| ids.len() == most)
    }

    fn stated(&self, layout: &Layout, id: Id) -> Option<loft_layout::Piece> {
        let (op, templates) = self.made.get(id)?.stated.as_deref()?;
        reading::stated(layout, id.with_part(0), op, &Vec::from_iter(templates.iter()))
    }

    /// The entry for a constraint or check whose shape has gone.
    fn stray(&self, layout: &Layout, id: Id) -> Option<Entry> {
        let (Op::Define { shapes, .. } | Op::Check { shapes, .. }, _) =
            self.made.get(id)?.stated.as_deref()?
        else {
            return None;
        };
        let gone =
            shapes.iter().map(|it| it.resolve(id.with_part(0))).find(|&it| layout.shape_with(it).is_none());
        let shape = Shape::gone(gone.filter(|_| !self.entries.contains_key(&Key::Work(id)))?);
        Some(Entry {
            id,
            work: Work::Tie { shape, piece: self.stated(layout, id)?.into() },
            winner: None,
            sure: true,
        })
    }

    fn withdraw(&mut self, key: Key, changes: &mut Vec<Change>) {
        changes.extend(self.entries.remove(&key).map(|_| Change::Withdrawn(key)));
    }

    fn find(&mut self, entry: Entry, changes: &mut Vec<Change>) {
        self.entries.entry(entry.key()).or_insert_with(|| {
            changes.push(Change::Found(entry.clone().into()));
            entry
        });
    }

    /// The entries that hold, as of the last look at each.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    /// How many own writes and makings it has read or been told of so far.
    pub fn work(&self) -> u64 {
        self.work
    }
}
