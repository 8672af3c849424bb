//! The shapes that were deleted last, as they were then, for a copy that had work on one and never got the deletion.
//!
//! It takes no solving. A deletion first removes the shape's constraints, and their keeps hold the values that its author saw.
//! What others did to its constraints meanwhile is kept apart, since each brings back only their own.
//! Like the casualties, it depends on the order in which edits arrived, and is in no digest.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::others_edits::tie_in;
use super::remakes::Neighbours;
use super::stakes::Remains;
use crate::{Edit, Id, Layout, Op, Priority, Request, ShapeView, Value};

/// Beyond this, the oldest deletions are forgotten. Shapes with lost work have as much again to themselves.
const MOST_BYTES: usize = 1 << 20;
/// Of one edit's deletions, and of one shape's constraints.
const MOST_DELETIONS: usize = 8_192;
pub(super) const MOST_TIES: usize = 1_024;
/// Each new gap removes the last.
const MOST_REMOVED_STRAYS: usize = 32;
/// Of the shapes that one has been brought back as, by people who had not seen each other do so.
const MOST_REMAKES: usize = 8;
/// What a shape, a value or a constraint counts for, without its texts.
const ITEM_BYTES: usize = 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Buried {
    pub shape: Id,
    pub deletion: Priority,
    pub name: String,
    pub kind: String,
    pub values: Vec<(String, Value)>,
    ties: Vec<(Id, Tie)>,
    /// The constraints and checks that were made for it without sight of the deletion.
    strays: BTreeMap<Id, Tie>,
    /// Those of either kind that were removed so, each with the edit that did it.
    removals: BTreeSet<(Id, Priority)>,
    pub neighbours: Neighbours,
    /// The shapes that it has been brought back as.
    pub remakes: BTreeSet<Id>,
}

/// Unlike a [`Request`], it cannot nest, and so is safe to decode.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Tie {
    Define { constraint: String, eq: String, adjust: Option<Vec<String>>, computes: Option<String> },
    Check { check: String, rule: String },
}

impl Tie {
    fn of(request: Request) -> Option<Self> {
        match request {
            Request::Define { constraint, eq, adjust, computes } => {
                Some(Self::Define { constraint, eq, adjust, computes })
            }
            Request::Check { check, rule } => Some(Self::Check { check, rule }),
            _ => None,
        }
    }

    fn request(self) -> Request {
        match self {
            Self::Define { constraint, eq, adjust, computes } => {
                Request::Define { constraint, eq, adjust, computes }
            }
            Self::Check { check, rule } => Request::Check { check, rule },
        }
    }

    fn name_and_text(&self) -> (&str, &str) {
        let (Self::Define { constraint: name, eq: text, .. } | Self::Check { check: name, rule: text }) =
            self;
        (name, text)
    }
}

impl Buried {
    /// What would make it again, and then tie it as it was.
    pub fn remake(&self) -> Vec<Request> {
        let Self { name, kind, values, ties, .. } = self.clone();
        [Request::Create { shape: name, kind, values }]
            .into_iter()
            .chain(ties.into_iter().map(|(_, tie)| tie.request()))
            .collect()
    }

    /// Changes a remake by what one author did to the shape's ties. A stray takes the place of one with its id, as a new gap does.
    pub fn amend(&self, remake: &mut Vec<Request>, is_by_author: impl Fn(Priority) -> bool) {
        let removed = self.ties.iter().filter(|(id, _)| self.removers_of(*id).any(&is_by_author));
        let strays = self.strays.iter().filter(|&(&id, _)| is_by_author(id) && !self.is_removed(id));
        let strays = strays.map(|(_, tie)| (tie, true));
        for (tie, stands) in removed.map(|(_, tie)| (tie, false)).chain(strays) {
            remake.retain(|it| tie_in(it).is_none_or(|(name, _)| name != tie.name_and_text().0));
            remake.extend(stands.then(|| tie.clone().request()));
        }
    }

    /// Whether every tie with some text has been removed, and so was not lost.
    pub fn was_taken_back(&self, text: &str) -> bool {
        let mut alike = self.all_ties().filter(|(_, tie)| tie.name_and_text().1 == text).peekable();
        alike.peek().is_some() && alike.all(|(id, _)| self.is_removed(id))
    }

    /// The ids of its constraints and checks.
    pub fn tie_names(&self) -> impl Iterator<Item = &str> {
        self.all_ties().map(|(_, tie)| tie.name_and_text().0)
    }

    /// Whether one of some edits has removed a tie of it, or brought it back.
    pub fn has_news_among(&self, edits: impl Fn(Priority) -> bool) -> bool {
        self.removals.iter().map(|&(_, by)| by).chain(self.remakes.iter().copied()).any(edits)
    }

    fn all_ties(&self) -> impl Iterator<Item = (Id, &Tie)> {
        self.ties.iter().map(|(id, tie)| (*id, tie)).chain(self.strays.iter().map(|(id, tie)| (*id, tie)))
    }

    fn removers_of(&self, tie: Id) -> impl Iterator<Item = Priority> {
        let from = self.removals.range((tie, Priority::default())..);
        from.take_while(move |it| it.0 == tie).map(|it| it.1)
    }

    fn is_removed(&self, tie: Id) -> bool {
        self.removers_of(tie).next().is_some()
    }

    fn bytes(&self) -> usize {
        let text = |value: &Value| if let Value::Text(text) = value { text.len() } else { 0 };
        let values = self.values.iter().map(|(field, value)| field.len() + text(value));
        let ties = self.all_ties().map(|(_, it)| it.name_and_text());
        let ties = ties.map(|(name, text)| name.len() + 2 * text.len());
        let items = values.chain(ties).chain([self.name.len(), self.kind.len()]);
        let items = items.chain(self.neighbours.values().map(String::len));
        items.map(|it| it + ITEM_BYTES).sum::<usize>() + self.removals.len() * ITEM_BYTES
    }

    fn add_neighbours(&mut self, neighbours: Neighbours) {
        self.neighbours.extend(neighbours.into_iter().take(MOST_TIES.saturating_sub(self.neighbours.len())));
    }

    /// They do not count as bytes, so that bringing shapes back has none forgotten.
    fn add_remakes(&mut self, remakes: impl IntoIterator<Item = Id>) {
        self.remakes.extend(remakes);
        while self.remakes.len() > MOST_REMAKES {
            self.remakes.pop_last();
        }
    }

    fn add_stray(&mut self, id: Id, tie: Tie) {
        if self.strays.len() < MOST_TIES && self.ties.iter().all(|it| it.0 != id) {
            self.strays.insert(id, tie);
        }
    }

    fn add_removals(&mut self, removals: impl IntoIterator<Item = (Id, Priority)>) {
        self.removals.extend(removals);
        let removed = self.strays.keys().rev().copied().filter(|&id| self.is_removed(id));
        let old = BTreeSet::from_iter(removed.skip(MOST_REMOVED_STRAYS));
        self.strays.retain(|id, _| !old.contains(id));
        self.removals.retain(|(id, _)| !old.contains(id));
    }
}

/// Shapes in the order of their deletion.
#[derive(Clone, Default)]
struct Plot {
    shapes: BTreeMap<(Priority, Id), Buried>,
    deletions: FxHashMap<Id, Priority>,
    bytes: usize,
}

impl Plot {
    fn get(&self, shape: Id) -> Option<&Buried> {
        self.shapes.get(&(*self.deletions.get(&shape)?, shape))
    }

    fn take(&mut self, shape: Id) -> Option<Buried> {
        let buried = self.shapes.remove(&(self.deletions.remove(&shape)?, shape))?;
        self.bytes -= buried.bytes();
        Some(buried)
    }

    fn put(&mut self, buried: Buried) {
        let bytes = buried.bytes();
        if bytes > MOST_BYTES / 8 {
            return;
        }
        self.bytes += bytes;
        self.deletions.insert(buried.shape, buried.deletion);
        self.shapes.insert((buried.deletion, buried.shape), buried);
        while let Some(&(_, oldest)) = self.shapes.keys().next().filter(|_| self.bytes > MOST_BYTES) {
            self.take(oldest);
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Graveyard {
    recent: Plot,
    with_losses: Plot,
}

impl Graveyard {
    pub fn get(&self, shape: Id) -> Option<&Buried> {
        self.with_losses.get(shape).or_else(|| self.recent.get(shape))
    }

    /// Each with whether work was lost with it.
    pub fn all(&self) -> impl Iterator<Item = (&Buried, bool)> {
        let recent = self.recent.shapes.values().map(|it| (it, false));
        recent.chain(self.with_losses.shapes.values().map(|it| (it, true)))
    }

    pub fn add(&mut self, buried: Buried, has_losses: bool) {
        if self.get(buried.shape).is_none() {
            if has_losses { self.with_losses.put(buried) } else { self.recent.put(buried) }
        } else {
            self.change(buried.shape, has_losses, |known| {
                buried.ties.into_iter().chain(buried.strays).for_each(|(id, tie)| known.add_stray(id, tie));
                known.add_removals(buried.removals);
                known.add_neighbours(buried.neighbours);
                known.add_remakes(buried.remakes);
            });
        }
    }

    /// Adds the shapes that an edit which was made here has deleted.
    pub fn add_own(&mut self, deletion: Priority, deleted: &[(Id, Remains)]) {
        for (shape, remains) in deleted.iter().take(MOST_DELETIONS).filter(|it| it.1.ties.len() <= MOST_TIES)
        {
            let mut remake = remains.remake.iter().cloned();
            let Some(Request::Create { shape: name, kind, values }) = remake.next() else { continue };
            let ties = remains.ties.iter().copied().zip(remake.filter_map(Tie::of)).collect();
            let (shape, neighbours) = (*shape, remains.neighbours.clone());
            self.add(
                Buried { shape, deletion, name, kind, values, ties, neighbours, ..Buried::default() },
                false,
            );
        }
    }

    /// Notes that work was lost with a shape.
    pub fn note_loss(&mut self, shape: Id) {
        self.change(shape, true, |_| ());
    }

    pub fn note_stray(&mut self, shape: Id, id: Id, request: Request) {
        self.change(shape, true, |it| Tie::of(request).into_iter().for_each(|tie| it.add_stray(id, tie)));
    }

    pub fn note_neighbours(&mut self, shape: Id, neighbours: Neighbours) {
        if !neighbours.is_empty() {
            self.change(shape, false, |it| it.add_neighbours(neighbours));
        }
    }

    pub fn note_remake(&mut self, shape: Id, again: Id) {
        self.change(shape, false, |it| it.add_remakes([again]));
    }

    fn change(&mut self, shape: Id, has_losses: bool, change: impl FnOnce(&mut Buried)) {
        let has_losses = has_losses || self.with_losses.get(shape).is_some();
        if let Some(mut buried) = self.recent.take(shape).or_else(|| self.with_losses.take(shape)) {
            change(&mut buried);
            self.add(buried, has_losses);
        }
    }
}

/// The shapes that an edit deletes, with the ids, ties and neighbours that they had before it.
#[derive(Default)]
pub(crate) struct Doomed(BTreeMap<Id, Buried>);

impl Layout {
    /// Call it before a new edit is applied.
    pub(crate) fn doomed_by(&self, edit: &Edit) -> Doomed {
        let shapes = edit.ops.iter().filter_map(|op| match op {
            Op::Delete { shape } => self.shape_with(shape.resolve(edit.priority())),
            _ => None,
        });
        let shapes = shapes.take(MOST_DELETIONS).filter(|it| it.constraints().nth(MOST_TIES).is_none());
        let ties = |it: ShapeView| it.remake_ties().filter_map(|(id, it)| Some((id, Tie::of(it)?))).collect();
        let doomed = |it: ShapeView| Buried {
            name: it.name().into(),
            ties: ties(it),
            neighbours: it.neighbours(),
            ..Buried::default()
        };
        Doomed(shapes.map(|it| (it.id(), doomed(it))).collect())
    }

    /// Notes which ties of deleted shapes a new edit removes. Call it before that is applied.
    pub(crate) fn note_late_removals(&mut self, edit: &Edit) {
        let (here, mut gone) = (edit.priority(), BTreeSet::new());
        for op in &edit.ops {
            match op {
                // A second deletion removes them all, and takes nothing back.
                Op::Delete { shape } if self.casualties.graveyard.get(shape.resolve(here)).is_some() => {
                    return;
                }
                Op::Remove { constraint: id, .. } | Op::Uncheck { check: id } => {
                    let id = id.resolve(here);
                    gone.extend(
                        (self.find_constraint(id).is_none() && self.checks.find(id).is_none()).then_some(id),
                    );
                }
                _ => {}
            }
        }
        if gone.is_empty() {
            return;
        }
        let graveyard = &mut self.casualties.graveyard;
        let removals_in = |buried: &Buried| {
            let removals =
                Vec::from_iter(buried.all_ties().filter(|it| gone.contains(&it.0)).map(|it| (it.0, here)));
            (!removals.is_empty()).then_some((buried.shape, removals))
        };
        for (shape, removals) in Vec::from_iter(graveyard.all().filter_map(|(it, _)| removals_in(it))) {
            graveyard.change(shape, false, |it| it.add_removals(removals));
        }
    }

    /// Call it just before a shape is deleted.
    pub(super) fn bury(&mut self, shape: Id, deletion: Priority, doomed: &mut Doomed) {
        let Some((doomed, view)) = doomed.0.remove(&shape).zip(self.shape_with(shape)) else { return };
        let values = view.values_to_make(|attr| {
            let keep = self.solver.keep(attr).filter(|_| self.attribute_view(attr).kept().is_some());
            keep.map_or(self.solver.written(attr).0, |it| it.value)
        });
        let buried = Buried { shape, deletion, kind: view.kind().into(), values, ..doomed };
        self.casualties.graveyard.add(buried, false);
    }
}
