//! The difference between two states of one layout.

use std::collections::{BTreeMap, BTreeSet};

use loft_authoring::{Refitter, adjust_alike};
use loft_layout::{ConstraintView, Field, Id, Layout, Piece, Request, ShapeView, Value};
use loft_query::Query;

use crate::names::{is_outranked, named_value};
use crate::part::Part;
use crate::{Aim, Difference, attribute_of};

impl Difference {
    /// What would make one state into another. With a query, that is only for the shapes that match in either, and their ties.
    pub fn between(from: &Layout, to: &Layout, part: Option<&Query>) -> Self {
        Self::between_parts([from, to], [None; 2], part).unwrap_or_default()
    }

    /// The same for two releases, each of which may be of a part. It is for the shapes that both cover, if there are any.
    pub fn between_parts(
        states: [&Layout; 2],
        parts: [Option<&Query>; 2],
        asked: Option<&Query>,
    ) -> Option<Self> {
        let parts = [0, 1].map(|at| parts[at].map(|query| Part::of(query, states[at], states[1 - at])));
        let mut pairs = pairs(states[0], states[1], |layout| chosen(asked, layout));
        let (mut unplaced, mut assumed) = (None, None);
        for (at, other) in [(0, 1), (1, 0)] {
            let Some(part) = &parts[at] else { continue };
            // The shapes that its query has lost lead to the other part, which is then the same block.
            let same = parts[other].as_ref().filter(|it| !it.released.is_disjoint(&part.lost));
            let is_unbounded = parts[other].is_none() && part.is_lost();
            pairs.retain(|pair| match (pair[at].map(|it| it.origin()), pair[other]) {
                (Some(origin), _) => part.released.contains(&origin) || part.matching.contains(&origin),
                (None, Some(shape)) if !part.takes_in(shape) => {
                    unplaced = unplaced.or(is_unbounded.then_some(shape));
                    same.is_some_and(|it| it.released.contains(&shape.origin()))
                }
                (None, shape) => {
                    let is_doubtful =
                        |it: &ShapeView| parts[other].is_none() && !part.matching.contains(&it.origin());
                    assumed = assumed.or(shape.filter(is_doubtful));
                    true
                }
            });
        }
        let [unplaced, assumed] = [unplaced, assumed].map(|shape| shape.map(|it| it.name().into()));
        pairs.first().map(|_| Self { unplaced, assumed, ..Self::of_pairs(states[0], states[1], &pairs) })
    }

    pub(crate) fn of_pairs(from: &Layout, to: &Layout, pairs: &[Pair]) -> Self {
        let mut difference = Self {
            untie: lacking_ties(pairs.iter().filter_map(|it| it[0]), to),
            tie: lacking_ties(pairs.iter().filter_map(|it| it[1]), from),
            ..Self::default()
        };
        for pair in pairs {
            match *pair {
                [Some(old), Some(new)] if values(old).eq(values(new)) => {}
                [Some(old), Some(new)] => difference.aims.extend(aims(old, new, |from, to| from != to)),
                [old, new] => {
                    difference.make.extend(new.map(|it| it.piece()));
                    difference.delete.extend(old.map(|it| (it.name().into(), it.handle())));
                    // Those of a shape that goes tell a sister whether its own is the same.
                    difference.aims.extend(old.or(new).into_iter().flat_map(|it| aims(it, it, |_, _| true)));
                }
            }
        }
        difference
    }
}

fn chosen<'a>(query: Option<&Query>, layout: &'a Layout) -> Vec<ShapeView<'a>> {
    query.map_or_else(|| layout.shapes().collect(), |it| it.shapes(layout).collect())
}

/// One shape in two states.
pub(crate) type Pair<'a> = [Option<ShapeView<'a>>; 2];

pub(crate) fn pairs<'a>(
    from: &'a Layout,
    to: &'a Layout,
    chosen: impl Fn(&'a Layout) -> Vec<ShapeView<'a>>,
) -> Vec<Pair<'a>> {
    // A double stands for nothing but itself.
    let twin = |shape: ShapeView, other: &'a Layout| {
        other
            .shape_by(shape.handle())
            .filter(|it| shape.layout().shape_by(it.handle()).is_some_and(|it| it.id() == shape.id()))
    };
    let mut pairs = Vec::from_iter(chosen(to).into_iter().map(|it| [twin(it, from), Some(it)]));
    pairs.extend(chosen(from).into_iter().map(|it| [Some(it), twin(it, to)]));
    let key = |&[old, new]: &Pair| [new, old].map(|it| it.map(|shape| shape.id()));
    pairs.sort_by_cached_key(key);
    pairs.dedup_by_key(|it| key(it));
    pairs
}

pub(crate) fn values(shape: ShapeView<'_>) -> impl Iterator<Item = (&Field, Value)> {
    shape.attributes().map(|it| (it.field(), it.value()))
}

fn aims(old: ShapeView, new: ShapeView, counts: impl Fn(&Value, &Value) -> bool) -> Vec<Aim> {
    let fields = BTreeSet::from_iter(old.attributes().chain(new.attributes()).map(|it| it.field()));
    let aim = |field| {
        let (from, to) = (named_value(old, field), named_value(new, field));
        (counts(&from, &to) && !(is_outranked(old, field) && is_outranked(new, field))).then(|| Aim {
            shape: (old.name().into(), old.handle()),
            field: field.clone(),
            from,
            to,
            is_source: attribute_of(new, field).is_none_or(|it| it.is_source()),
        })
    };
    fields.into_iter().filter_map(aim).collect()
}

/// The identities of a shape's constraints and checks.
pub fn ties_on(shape: ShapeView) -> impl Iterator<Item = Id> {
    let raw = shape.layout().raw();
    let constraints = raw.constraints_on(shape.slot()).into_iter().map(move |con| raw.constraint_id(con));
    constraints.chain(shape.checks().map(|it| it.id()))
}

/// What would make those of some constraints and checks again that a layout has.
pub fn pieces_of(layout: &Layout, ties: impl IntoIterator<Item = Id>) -> BTreeMap<Id, Piece> {
    let (raw, mut flow) = (layout.raw(), layout.raw().solver().flow());
    let piece = |id| match raw.find_constraint(id) {
        Some(con) => Some((id, raw.view_of(con, &mut flow).piece(None))),
        None => Some((id, layout.check_with(id)?.piece())),
    };
    ties.into_iter().filter_map(piece).collect()
}

/// What a constraint or a check says of which shapes. It is the same for one that has been made again.
pub fn gist_of(tie: &Piece) -> String {
    let request = tie.restated(|_, shape| shape.lasting_id("S"));
    let (is_check, text) = (matches!(request, Request::Check { .. }), request.stated().unwrap_or_default().1);
    format!("{is_check} {text} {:?}", adjust_of(&request))
}

fn adjust_of(request: &Request) -> Option<&Vec<String>> {
    if let Request::Define { adjust, .. } = request { adjust.as_ref() } else { None }
}

/// The constraint or check of a fitter's layout that says what a piece does, and may adjust the same attributes.
pub fn find_same(fitter: &mut Refitter, layout: &Layout, tie: &Piece) -> Option<Id> {
    let found = fitter.find_tie(tie)?;
    let is_alike = |it: ConstraintView| adjust_alike(layout, &it.request_for(None), &fitter.restate(tie));
    layout.constraint_with(found).is_none_or(is_alike).then_some(found)
}

/// What would remove a constraint or a check, if a layout has it.
pub fn removal_of(layout: &Layout, tie: Id) -> Option<Request> {
    Some(match layout.raw().find_constraint(tie) {
        Some(con) => Request::Remove { constraint: layout.raw().constraint_name(con).into() },
        None => Request::Uncheck { check: layout.check_with(tie)?.name().into() },
    })
}

/// The ties of some shapes that another state has nothing like, the oldest first.
fn lacking_ties<'a>(shapes: impl Iterator<Item = ShapeView<'a>>, other: &Layout) -> Vec<Piece> {
    let (mut shapes, mut fitter) = (shapes.peekable(), Refitter::new(other));
    let Some(layout) = shapes.peek().map(|it| it.layout()) else { return Vec::new() };
    let ties =
        shapes.flat_map(ties_on).filter(|&id| !other.has_constraint(id) && other.check_with(id).is_none());
    let is_own = |id| layout.has_constraint(id) || layout.check_with(id).is_some();
    pieces_of(layout, BTreeSet::from_iter(ties))
        .into_values()
        .filter(|it| find_same(&mut fitter, other, it).is_none_or(is_own))
        .collect()
}
