//! Which shapes a release of a part speaks for.

use loft_layout::{Id, Layout, ShapeView};
use loft_query::Query;
use rustc_hash::FxHashSet;

/// The origins of the shapes that are on a part's papers.
fn covered(part: &Query, layout: &Layout) -> FxHashSet<Id> {
    part.on_papers(layout).iter().map(ShapeView::origin).collect()
}

/// A released part, seen from another state. Its query may no longer find it there, as after a thaw or a move.
pub(crate) struct Part {
    /// The origins of its shapes in the release.
    pub released: FxHashSet<Id>,
    /// Those of what its query finds in the other state.
    pub matching: FxHashSet<Id>,
    /// Those of its shapes that the other state has, and the query has lost.
    pub lost: FxHashSet<Id>,
    /// Those of the shapes that the release lacks, and that are tied to a lost one, also through each other.
    added: FxHashSet<Id>,
}

impl Part {
    pub fn of(query: &Query, release: &Layout, state: &Layout) -> Self {
        let (released, matching) = (covered(query, release), covered(query, state));
        let mut stack =
            Vec::from_iter(released.difference(&matching).filter_map(|&it| state.shape_of_origin(it)));
        let (lost, mut added) = (stack.iter().map(ShapeView::origin).collect(), FxHashSet::default());
        while let Some(shape) = stack.pop() {
            let tied = shape.constraints().flat_map(|it| it.shapes());
            stack.extend(
                tied.filter(|it| release.shape_by(it.handle()).is_none() && added.insert(it.origin())),
            );
        }
        Self { released, matching, lost, added }
    }

    /// Whether a shape that the release lacks is known to belong to it.
    pub fn takes_in(&self, shape: ShapeView) -> bool {
        self.matching.contains(&shape.origin()) || self.added.contains(&shape.origin())
    }

    /// Whether its query has lost all of it, and so tells nothing of any other shape.
    pub fn is_lost(&self) -> bool {
        !self.lost.is_empty() && self.released.is_disjoint(&self.matching)
    }
}
