//! Giving pieces the ids that their shapes have now, or will have once the edit that is being put together is made.

use std::borrow::Cow;

use loft_layout::{Handle, Id, Layout, Piece, Request, ShapeView, identity_in};
use rustc_hash::{FxHashMap, FxHashSet};

/// An id without the suffix that tells it from a namesake's.
fn plain(id: &str) -> &str {
    id.rsplit_once('~').filter(|_| identity_in(id).is_some()).map_or(id, |(plain, _)| plain)
}

/// What an id has in common with those that [`free_id`] gives for it.
fn stem(id: &str) -> &str {
    let id = plain(id);
    let id =
        id.rsplit_once('_').filter(|(_, count)| count.parse::<u32>().is_ok()).map_or(id, |(stem, _)| stem);
    id.char_indices().nth(40).map_or(id, |(end, _)| &id[..end])
}

/// An id like another, which is not taken.
pub fn free_id(id: &str, is_taken: impl Fn(&str) -> bool) -> String {
    (2..).map(|number| numbered_id(id, number)).find(|id| !is_taken(id)).expect("ids are endless")
}

/// One of those that [`free_id`] tries.
pub fn numbered_id(id: &str, number: u32) -> String {
    format!("{:.40}_{number}", plain(id))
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

/// A shape's ties by their texts, each with its identity and id.
type Ties<'a> = FxHashMap<Tie, Vec<(Id, Cow<'a, str>)>>;

/// Restates pieces for one edit. Tell it of the edit's parts in their order.
pub struct Refitter<'a> {
    layout: &'a Layout,
    /// The ids of the shapes that the edit makes, by the identities that they had and by their origins.
    made: FxHashMap<Id, String>,
    made_lines: FxHashMap<Id, String>,
    made_ids: FxHashSet<String>,
    tie_ids: FxHashSet<Tie>,
    tie_texts: FxHashSet<(Tie, String)>,
    /// The shapes, constraints and checks that the edit takes away.
    dropped: FxHashSet<Id>,
    /// Those of the shapes that have been looked at.
    ties: FxHashMap<Id, Ties<'a>>,
    renamed: Vec<[String; 2]>,
}

impl<'a> Refitter<'a> {
    /// For an edit of a solved layout.
    pub fn new(layout: &'a Layout) -> Self {
        let (made, made_lines, made_ids, tie_ids, tie_texts, dropped, ties, renamed) = Default::default();
        Self { layout, made, made_lines, made_ids, tie_ids, tie_texts, dropped, ties, renamed }
    }

    /// Notes that the edit takes away a shape, a constraint or a check.
    pub fn drop(&mut self, id: Id) {
        self.dropped.insert(id);
    }

    /// The shape that stands for one, unless the edit takes it away.
    pub fn shape(&self, shape: Handle) -> Option<ShapeView<'a>> {
        let stays = |it: &ShapeView| !self.dropped.contains(&it.id());
        let itself = self.layout.shape_with(shape.shape).filter(stays);
        itself.or_else(|| self.layout.shape_of_origin(shape.origin).filter(stays))
    }

    /// The id by which the edit names a shape, unless that is gone.
    pub fn name(&self, shape: Handle) -> Option<Cow<'_, str>> {
        let made = self.made.get(&shape.shape).map(Into::into);
        made.or_else(|| self.shape(shape).map(|it| it.name()))
            .or_else(|| Some(self.made_lines.get(&shape.origin)?.into()))
    }

    /// The old and the new id of each shape that comes back to find its own taken.
    pub fn renamed(&self) -> &[[String; 2]] {
        &self.renamed
    }

    /// The requests that make a shape again. If another stands for its line, it starts one of its own.
    pub fn remake(&mut self, piece: &Piece) -> Vec<Request> {
        let Some(&(ref old, handle)) = piece.shapes().first() else { return Vec::new() };
        let raw = self.layout.raw();
        let is_taken = |id: &str| {
            let mut holders = raw.shapes_given(id).chain(raw.shape_named(id));
            self.made_ids.contains(id)
                || holders.any(|it| !self.dropped.contains(&raw.shape_id(it)))
                || identity_in(id).is_some_and(|origin| self.made_lines.contains_key(&origin))
        };
        let shape = if is_taken(old) { free_id(old, is_taken) } else { old.clone() };
        let origin = Request::Origin { shape: shape.clone(), origin: handle.origin };
        let origin = self.name(handle).is_none().then_some(origin);
        self.renamed.extend((shape != *old).then(|| [old.clone(), shape.clone()]));
        self.made_ids.insert(shape.clone());
        self.made.insert(handle.shape, shape.clone());
        self.made_lines.entry(handle.origin).or_insert_with(|| shape.clone());
        let ranks = piece.ranks().map(|ranks| Request::Rank { shape: shape.clone(), ranks });
        [piece.restated(|_, _| shape.clone())].into_iter().chain(origin).chain(ranks).collect()
    }

    /// A piece's request with today's ids. A shape that is gone gets an id that only its return will answer to.
    pub fn restate(&self, piece: &Piece) -> Request {
        piece.restated(|old, shape| self.name(shape).map_or_else(|| shape.lasting_id(old), Cow::into_owned))
    }

    /// The constraint or check that says what a piece does, of the same shapes. Nothing else identifies one that has
    /// been made again. Its id must be like the piece's own, since a colleague's may say the same.
    pub fn find_tie(&mut self, piece: &Piece) -> Option<Id> {
        self.find_saying(piece, false)
    }

    /// Whether a piece need not be made again. Two checks may say the same, but no two constraints in force.
    pub fn has_tie(&mut self, piece: &Piece) -> bool {
        self.find_saying(piece, matches!(piece.request(), Request::Define { .. })).is_some()
    }

    fn find_saying(&mut self, piece: &Piece, with_any_id: bool) -> Option<Id> {
        let shapes: Vec<_> = piece
            .shapes()
            .iter()
            .map(|it| self.shape(it.1).filter(|_| !self.made.contains_key(&it.1.shape)))
            .collect::<Option<_>>()?;
        let (shape, request) = (shapes.first()?, self.restate(piece));
        let ties = self.ties.entry(shape.id()).or_insert_with(|| {
            let constraints = shape.constraints().map(|it| ((false, it.eq()), (it.id(), it.name())));
            let checks = shape.checks().map(|it| ((true, it.rule()), (it.id(), it.name())));
            let mut ties = Ties::default();
            constraints.chain(checks).for_each(|(text, tie)| ties.entry(text).or_default().push(tie));
            ties
        });
        let (is_check, (id, text)) = (matches!(request, Request::Check { .. }), request.stated()?);
        let alike = ties.get(&(is_check, text.into()))?.iter().filter(|it| !self.dropped.contains(&it.0));
        let alike = alike.filter(|(_, name)| with_any_id || stem(name) == stem(id));
        alike.min_by_key(|(_, name)| name != id).map(|&(id, _)| id)
    }

    /// Fits a definition or a check. It gets another id if its own is taken.
    pub fn tie(&mut self, piece: &Piece) -> Fit {
        let mut request = self.restate(piece);
        let is_check = matches!(request, Request::Check { .. });
        if let Request::Define { constraint: id, eq: text, .. } | Request::Check { check: id, rule: text } =
            &mut request
        {
            if self.has_tie(piece) || !self.tie_texts.insert(((is_check, id.clone()), text.clone())) {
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
                true => {
                    self.layout.raw().checks_given(id).any(|slot| stays(self.layout.raw().check_id(slot)))
                }
                false => {
                    let mut given = self.layout.raw().constraints_given(id);
                    given.any(|con| stays(self.layout.raw().constraint_id(con)))
                }
            }
    }
}
