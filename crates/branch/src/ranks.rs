//! The ranks along pipes that a step's author recorded. Laid again, its ties would record the order of a later day.

use loft_layout::{Edit, Field, Layout, Op, Ranks, Request, Value, attributes_in};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::note::{Asked, Kind};
use crate::step::{Shape, find};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ranking {
    /// How many of its step's parts come before it, unless the step has fewer.
    pub after: usize,
    pub shape: Shape,
    pub ranks: Ranks,
}

impl Ranking {
    pub fn request(&self, layout: &Layout) -> Option<Request> {
        Some(Request::Rank { shape: find(layout, self.shape.1)?.name().into(), ranks: self.ranks })
    }
}

/// What a write records, if that is a rank.
pub(crate) fn ranks_in(field: &Field, value: &Value) -> Option<Ranks> {
    let (at, &Value::Number(rank)) = (field.recorded_rank_index()?, value) else { return None };
    Some(std::array::from_fn(|index| (index == at).then_some(rank)))
}

/// By shape's id, the ranks that an edit would leave, which has been rehearsed on `shown`.
pub(crate) fn ranks_after(shown: &Layout, asked: &Asked, edit: &Edit) -> Vec<(String, Ranks)> {
    let (mut found, mut made) = (Vec::new(), FxHashMap::default());
    // What it ties again keeps its rank, though the tie is laid apart from the removal or the return before it.
    if !asked.origins.is_empty() || asked.runs.iter().any(|it| it.0 == Kind::Untie) {
        let ties = asked.runs.iter().flat_map(|it| &it.1).filter_map(|it| attributes_in(it.stated()?.1).ok());
        let named = std::collections::BTreeSet::from_iter(ties.flatten().map(|(shape, _)| shape));
        found.extend(
            named.into_iter().filter_map(|it| shown.shape(&it)?.recorded_ranks().map(|ranks| (it, ranks))),
        );
    }
    for (id, op) in edit.parts() {
        match op {
            Op::Create { name, .. } => _ = made.insert(id, name),
            Op::Write { shape, field, value } if let Some(ranks) = ranks_in(field, value) => {
                let shape = shape.resolve(edit.priority());
                let name = made.get(&shape).map(|it| it.to_string());
                found.extend(name.or_else(|| Some(shown.shape_with(shape)?.name().into())).zip(Some(ranks)));
            }
            _ => {}
        }
    }
    found
}
