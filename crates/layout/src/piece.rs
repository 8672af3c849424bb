//! Work that is put by for later, and knows which shapes it is about.

use serde::{Deserialize, Serialize};

use crate::turns::{Marks, Way};
use crate::{
    AttributeView, CheckView, ConstraintView, Handle, Id, Key, Ranks, Request, ShapeView, Value,
    attribute_name, attributes_in, rename_shapes, split_attribute,
};

/// A creation, a write, a definition or a check, with the shapes that its ids meant when it was noted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// A creation that has recorded ranks is a batch of the two, so that a piece without any is stored as it always was.
    request: Request,
    /// In order of id.
    shapes: Vec<(String, Handle)>,
    #[serde(rename = "was_in_force")]
    marks: Marks,
    #[serde(skip)]
    entry: Option<Key>,
    #[serde(skip)]
    replaces: Vec<Id>,
}

impl Piece {
    /// `None` if the request is of another kind, or if `meant` does not know one of its shapes.
    pub fn new(request: Request, meant: impl Fn(&str) -> Option<Handle>) -> Option<Self> {
        let names: Vec<String> = match &request {
            Request::Create { shape, .. } => vec![shape.clone()],
            Request::Set { values } => values
                .iter()
                .map(|(name, _)| Some(split_attribute(name).ok()?.0.into()))
                .collect::<Option<_>>()?,
            Request::Define { eq: text, .. } | Request::Check { rule: text, .. } => {
                attributes_in(text).ok()?.into_iter().map(|(shape, _)| shape).collect()
            }
            _ => return None,
        };
        let shapes = names.into_iter().map(|name| meant(&name).map(|handle| (name, handle)));
        Some(Self::of(request, shapes.collect::<Option<_>>()?))
    }

    /// A write of one attribute of the shape that had an id.
    pub fn write(name: &str, shape: Handle, field: &str, value: Value) -> Self {
        Self::of(
            Request::Set { values: vec![(attribute_name(name, field), value)] },
            vec![(name.into(), shape)],
        )
    }

    fn of(request: Request, mut shapes: Vec<(String, Handle)>) -> Self {
        shapes.sort_unstable();
        shapes.dedup();
        Self { request, shapes, marks: Marks::default(), entry: None, replaces: Vec::new() }
    }

    /// The same, as the work of an entry in an inbox.
    pub fn for_entry(self, key: Key) -> Self {
        Self { entry: Some(key), ..self }
    }

    /// The same, in the place of some constraints.
    pub fn replacing(self, replaces: Vec<Id>) -> Self {
        Self { replaces, ..self }
    }

    /// The constraints that go if it comes back.
    pub fn replaces(&self) -> &[Id] {
        &self.replaces
    }

    /// The entry that its return closes.
    pub fn entry(&self) -> Option<Key> {
        self.entry
    }

    /// What it does, with the ids of its own time.
    pub fn request(&self) -> &Request {
        match &self.request {
            Request::Batch(items) if let [creation, _] = &items[..] => creation,
            request => request,
        }
    }

    /// The recorded ranks that its shape comes back with, if it has any.
    pub fn ranks(&self) -> Option<Ranks> {
        match &self.request {
            Request::Batch(items) if let [_, Request::Rank { ranks, .. }] = &items[..] => Some(*ranks),
            _ => None,
        }
    }

    /// The same creation, with those.
    pub fn with_ranks(self, ranks: Option<Ranks>) -> Self {
        let (Request::Create { shape, .. }, Some(ranks)) = (&self.request, ranks) else { return self };
        let rank = Request::Rank { shape: shape.clone(), ranks };
        Self { request: Request::Batch(vec![self.request, rank]), ..self }
    }

    /// Those ids, each with the shape that it meant.
    pub fn shapes(&self) -> &[(String, Handle)] {
        &self.shapes
    }

    /// Whether it is a constraint that was in force, so that its return is not meant to move any other shape.
    pub fn was_in_force(&self) -> bool {
        self.marks.is_set && self.request().stated().is_some()
    }

    /// Whether it is a shape that differed in [`TURNED_ROUND`](crate::TURNED_ROUND) from a pipe which it was tied to.
    pub fn had_missed_a_turn(&self) -> bool {
        self.marks.is_set && self.request().stated().is_none()
    }

    /// How [its pipe ran](ShapeView::way_of_its_pipe), if it is a fitting at an offset and that was noted.
    pub fn way_of_its_pipe(&self) -> Option<Way> {
        self.marks.way
    }

    /// The same creation, with what another says of its pipe. With none, it is as release 0.5.0 has it.
    pub fn with_turns_of(self, other: Option<&Self>) -> Self {
        Self { marks: other.map_or_else(Marks::default, |it| it.marks), ..self }
    }

    /// Its request, with the ids that `rename` gives for each old id and the shape that it meant.
    pub fn restated(&self, rename: impl Fn(&str, Handle) -> String) -> Request {
        self.request().with_shapes(|name| match self.shapes.binary_search_by_key(&name, |it| &it.0) {
            Ok(at) => rename(name, self.shapes[at].1),
            Err(_) => name.into(),
        })
    }
}

impl Request {
    /// The same creation, write, definition or check, with other ids for its shapes.
    pub fn with_shapes(&self, rename: impl Fn(&str) -> String) -> Self {
        let text = |text: &String| rename_shapes(text, |id| Some(rename(id))).unwrap_or_else(|| text.clone());
        let mut request = self.clone();
        match &mut request {
            Self::Create { shape, .. } | Self::Origin { shape, .. } | Self::Rank { shape, .. } => {
                *shape = rename(shape)
            }
            Self::Set { values } => values.iter_mut().for_each(|(name, _)| *name = text(name)),
            Self::Define { eq, adjust, computes, .. } | Self::Restate { eq, adjust, computes, .. } => {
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
            Self::Define { constraint: id, eq: text, .. }
            | Self::Restate { constraint: id, eq: text, .. }
            | Self::Check { check: id, rule: text } => Some((id, text)),
            _ => None,
        }
    }
}

fn meaning(shape: ShapeView) -> (String, Handle) {
    (shape.name().into(), shape.handle())
}

impl ShapeView<'_> {
    /// What would make it again as it is now.
    pub fn piece(&self) -> Piece {
        let piece = Piece::of(self.request(), vec![meaning(*self)]).with_ranks(self.recorded_ranks());
        Piece { marks: self.marks(), ..piece }
    }

    /// Its [recorded ranks](crate::raw::RECORDED_RANKS), if it has any.
    pub fn recorded_ranks(&self) -> Option<Ranks> {
        let (raw, mut ranks) = (self.layout().raw(), Ranks::default());
        for (field, attr) in raw.further_attrs(self.slot()) {
            if let Some(at) = field.recorded_rank_index() {
                ranks[at] = Some(raw.solver().value(attr)).filter(|&rank| loft_solver::in_range(rank));
            }
        }
        (ranks != Ranks::default()).then_some(ranks)
    }

    /// That, and then its constraints and checks. Where a constraint may move it, it is the follower.
    pub fn pieces(&self) -> Vec<Piece> {
        let constraints = self.constraints().map(|constraint| {
            let mut adjustable = constraint.terms().take(constraint.adjustable());
            constraint.piece(adjustable.find(|term| term.shape().slot() == self.slot()))
        });
        [self.piece()].into_iter().chain(constraints).chain(self.checks().map(|it| it.piece())).collect()
    }
}

impl ConstraintView<'_> {
    /// What would define it again, with one of its adjustable terms as the follower, or else its own.
    pub fn piece(&self, follower: Option<AttributeView>) -> Piece {
        let shapes = self.shapes().map(meaning).collect();
        let marks = Marks { is_set: self.output().is_some(), way: None };
        Piece { marks, ..Piece::of(self.request_for(follower), shapes) }
    }
}

impl CheckView<'_> {
    /// What would add it again.
    pub fn piece(&self) -> Piece {
        Piece::of(self.request(), self.shapes().map(meaning).collect())
    }
}
