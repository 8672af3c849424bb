//! Giving pieces the ids that their shapes have now, or will have once the edit that is being put together is made.

use std::borrow::Cow;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Piece;
use crate::{Handle, Id, Layout, Request, ShapeView, rename_shapes};

impl Request {
    /// The same creation, write, definition or check, with other ids for its shapes.
    pub fn with_shapes(&self, rename: impl Fn(&str) -> String) -> Self {
        let text = |text: &String| rename_shapes(text, |id| Some(rename(id))).unwrap_or_else(|| text.clone());
        let mut request = self.clone();
        match &mut request {
            Self::Create { shape, .. } | Self::Origin { shape, .. } => *shape = rename(shape),
            Self::Set { values } => values.iter_mut().for_each(|(name, _)| *name = text(name)),
            Self::Define { eq, adjust, computes, .. } => {
                adjust.iter_mut().flatten().chain(computes).chain([eq]).for_each(|it| *it = text(it))
            }
            Self::Check { rule, .. } => *rule = text(rule),
            _ => {}
        }
        request
    }

    /// The id and the text of a definition or a check.
    pub fn stated(&self) -> Option<(&str, &str)> {
        match self {
            Self::Define { constraint: id, eq: text, .. } | Self::Check { check: id, rule: text } => {
                Some((id, text))
            }
            _ => None,
        }
    }
}

/// An id like another, which is not taken.
pub fn free_id(id: &str, is_taken: impl Fn(&str) -> bool) -> String {
    (2..).map(|count| format!("{id:.40}_{count}")).find(|id| !is_taken(id)).expect("ids are endless")
}

/// What a constraint or a check that was put by comes to now.
pub enum Fit {
    /// One that says the same of the same shapes is there, or is in the edit already.
    There,
    /// This makes it.
    Now(Request),
    /// One of its shapes is gone. This makes it once that is back, under whatever id.
    Later(Request),
}

/// Whether a tie is a check, and its id or its text.
type Tie = (bool, String);

/// Restates pieces for one edit. Tell it of the edit's parts in their order.
pub struct Refitter<'a> {
    layout: &'a Layout,
    /// The ids of the shapes that the edit makes, by their origins.
    made: FxHashMap<Id, String>,
    made_ids: FxHashSet<String>,
    tie_ids: FxHashSet<Tie>,
    tie_texts: FxHashSet<Tie>,
    /// The shapes, constraints and checks that the edit takes away.
    dropped: FxHashSet<Id>,
    /// The ties of the shapes that have been looked at, by their texts.
    ties: FxHashMap<Id, FxHashMap<Tie, Id>>,
    renamed: Vec<[String; 2]>,
}

impl<'a> Refitter<'a> {
    /// For an edit of a solved layout.
    pub fn new(layout: &'a Layout) -> Self {
        let (made, made_ids, tie_ids, tie_texts, dropped, ties, renamed) = Default::default();
        Self { layout, made, made_ids, tie_ids, tie_texts, dropped, ties, renamed }
    }

    /// Notes that the edit takes away a shape, a constraint or a check.
    pub fn drop(&mut self, id: Id) {
        self.dropped.insert(id);
    }

    /// The shape that stands for one, unless the edit takes it away.
    pub fn shape(&self, shape: Handle) -> Option<ShapeView<'a>> {
        self.layout.shape_by(shape).filter(|it| !self.dropped.contains(&it.id()))
    }

    /// The id by which the edit names a shape, unless that is gone.
    pub fn name(&self, shape: Handle) -> Option<Cow<'_, str>> {
        self.shape(shape).map(|it| it.name()).or_else(|| Some(self.made.get(&shape.origin)?.into()))
    }

    /// The old and the new id of each shape that comes back to find its own taken.
    pub fn renamed(&self) -> &[[String; 2]] {
        &self.renamed
    }

    /// The requests that make a shape again, unless it is back.
    pub fn remake(&mut self, piece: &Piece) -> Option<[Request; 2]> {
        let (old, handle) = piece.shapes().first().filter(|(_, handle)| self.name(*handle).is_none())?;
        let is_taken = |id: &str| self.layout.shape(id).is_some() || self.made_ids.contains(id);
        let shape = if is_taken(old) { free_id(old, is_taken) } else { old.clone() };
        self.renamed.extend((shape != *old).then(|| [old.clone(), shape.clone()]));
        self.made_ids.insert(shape.clone());
        self.made.insert(handle.origin, shape.clone());
        Some([piece.restated(|_, _| shape.clone()), Request::Origin { shape, origin: handle.origin }])
    }

    /// A piece's request with today's ids. A shape that is gone gets an id that only its return will answer to.
    pub fn restate(&self, piece: &Piece) -> Request {
        piece.restated(|old, shape| self.name(shape).map_or_else(|| shape.lasting_id(old), Cow::into_owned))
    }

    /// The constraint or check that says what a piece does, of the same shapes. Nothing else identifies one that has
    /// been made again, and no two constraints in force say the same.
    pub fn find_tie(&mut self, piece: &Piece) -> Option<Id> {
        let shapes: Vec<_> = piece.shapes().iter().map(|it| self.shape(it.1)).collect::<Option<_>>()?;
        let (shape, request) = (shapes.first()?, self.restate(piece));
        let ties = self.ties.entry(shape.id()).or_insert_with(|| {
            let constraints = shape.constraints().map(|it| ((false, it.eq()), it.id()));
            constraints.chain(shape.checks().map(|it| ((true, it.rule()), it.id()))).collect()
        });
        let text = (matches!(request, Request::Check { .. }), request.stated()?.1.into());
        ties.get(&text).copied().filter(|id| !self.dropped.contains(id))
    }

    /// Fits a definition or a check. It gets another id if its own is taken.
    pub fn tie(&mut self, piece: &Piece) -> Fit {
        let mut request = self.restate(piece);
        let is_check = matches!(request, Request::Check { .. });
        if let Request::Define { constraint: id, eq: text, .. } | Request::Check { check: id, rule: text } =
            &mut request
        {
            if self.find_tie(piece).is_some() || !self.tie_texts.insert((is_check, text.clone())) {
                return Fit::There;
            }
            if self.is_tie_id_taken(is_check, id) {
                *id = free_id(id, |id| self.is_tie_id_taken(is_check, id));
            }
            self.tie_ids.insert((is_check, id.clone()));
        }
        let is_whole = piece.shapes().iter().all(|it| self.name(it.1).is_some());
        if is_whole { Fit::Now(request) } else { Fit::Later(request) }
    }

    fn is_tie_id_taken(&self, is_check: bool, id: &str) -> bool {
        let stays = |id: Id| !self.dropped.contains(&id);
        self.tie_ids.contains(&(is_check, id.into()))
            || match is_check {
                true => self.layout.checks.given(id).any(|slot| stays(self.layout.checks.get(slot).id)),
                false => {
                    let mut given = self.layout.constraints.given(id);
                    given.any(|slot| stays(self.layout.solver.priority(loft_solver::Con(slot))))
                }
            }
    }
}
