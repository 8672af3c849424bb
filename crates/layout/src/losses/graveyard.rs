//! The shapes that were deleted last, as they were then, for a copy that had work on one and never got the deletion.
//!
//! It takes no solving. A deletion first removes the shape's constraints, and their keeps hold the values that its author saw.
//! Like the casualties, it depends on the order in which edits arrived, and is in no digest.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Edit, Id, Layout, Op, Priority, Request, Value};

/// Beyond this, the oldest deletions are forgotten. Shapes with lost work have as much again to themselves.
const MOST_BYTES: usize = 1 << 20;
/// Of one edit's deletions, and of one shape's constraints.
const MOST_DELETIONS: usize = 8_192;
pub(super) const MOST_TIES: usize = 1_024;
/// What a shape, a value or a constraint counts for, without its texts.
const ITEM_BYTES: usize = 10;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Buried {
    pub shape: Id,
    pub deletion: Priority,
    pub name: String,
    kind: String,
    values: Vec<(String, Value)>,
    ties: Vec<Tie>,
}

/// Unlike a [`Request`], it cannot nest, and so is safe to decode.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Tie {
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
            .chain(ties.into_iter().map(Tie::request))
            .collect()
    }

    fn bytes(&self) -> usize {
        let text = |value: &Value| if let Value::Text(text) = value { text.len() } else { 0 };
        let values = self.values.iter().map(|(field, value)| field.len() + text(value));
        let ties = self.ties.iter().map(Tie::name_and_text).map(|(name, text)| name.len() + 2 * text.len());
        values.chain(ties).chain([self.name.len(), self.kind.len()]).map(|it| it + ITEM_BYTES).sum()
    }

    /// A later one takes the place of one with its id, as a new gap does.
    fn add_tie(&mut self, tie: Tie) {
        self.ties.retain(|it| it.name_and_text().0 != tie.name_and_text().0);
        self.ties.extend((self.ties.len() < MOST_TIES).then_some(tie));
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
        } else if has_losses {
            self.note_loss(buried.shape, buried.ties);
        }
    }

    /// Notes that work was lost with a shape, and the constraints and checks among that.
    pub fn note_loss(&mut self, shape: Id, ties: impl IntoIterator<Item = Tie>) {
        if let Some(mut buried) = self.recent.take(shape).or_else(|| self.with_losses.take(shape)) {
            ties.into_iter().for_each(|tie| buried.add_tie(tie));
            self.with_losses.put(buried);
        }
    }

    pub fn note_stray(&mut self, shape: Id, request: Request) {
        self.note_loss(shape, Tie::of(request));
    }
}

/// The shapes that an edit deletes, with the ids and ties that they had before it.
#[derive(Default)]
pub(crate) struct Doomed(BTreeMap<Id, (String, Vec<Tie>)>);

impl Layout {
    /// Call it before a new edit is applied.
    pub(crate) fn doomed_by(&self, edit: &Edit) -> Doomed {
        let shapes = edit.ops.iter().filter_map(|op| match op {
            Op::Delete { shape } => self.shape_with(shape.resolve(edit.priority())),
            _ => None,
        });
        let shapes = shapes.take(MOST_DELETIONS).filter(|it| it.constraints().nth(MOST_TIES).is_none());
        Doomed(
            shapes
                .map(|it| (it.id(), (it.name().into(), it.remake_ties().filter_map(Tie::of).collect())))
                .collect(),
        )
    }

    /// Call it just before a shape is deleted.
    pub(super) fn bury(&mut self, shape: Id, deletion: Priority, doomed: &mut Doomed) {
        let Some(((name, ties), view)) = doomed.0.remove(&shape).zip(self.shape_with(shape)) else { return };
        let values = view.values_to_make(|attr| {
            let keep = self.solver.keep(attr).filter(|_| self.attribute_view(attr).kept().is_some());
            keep.map_or(self.solver.written(attr).0, |it| it.value)
        });
        let buried = Buried { shape, deletion, name, kind: view.kind().into(), values, ties };
        self.casualties.graveyard.add(buried, false);
    }
}
