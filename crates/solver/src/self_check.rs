//! Comparing the incremental solver with the reference solver.

use crate::{Attr, Con, Rank, Solver, reference};

/// Each rank costs a walk over a part, so a large layout has about this many checked, evenly spread.
const RANKS_CHECKED: usize = 1_000;

impl Solver {
    /// States a stored constraint for the reference solver, numbering attributes by [`Attr::index`].
    pub fn to_reference(&self, con: Con) -> reference::Constraint {
        let (relation, gap) = self.equation(con);
        reference::Constraint {
            priority: self.priority(con),
            relation: self.relation(relation.0).clone(),
            gap,
            attributes: self.terms(con).map(Attr::index).collect(),
        }
    }

    /// One more than the highest [`Attr::index`] so far.
    pub fn attribute_slots(&self) -> usize {
        self.graph.attributes.slots() as usize
    }

    /// Solves everything again with the reference solver, and names the first difference. Solve first.
    pub fn self_check(&self) -> Result<(), String> {
        if self.recoveries > 0 {
            return Err(format!("the solver has recovered from {} panics", self.recoveries));
        }
        let active: Vec<Con> =
            (0..self.graph.constraints.len()).map(Con).filter(|&con| self.is_active(con)).collect();
        let constraints: Vec<_> = active.iter().map(|&con| self.to_reference(con)).collect();
        let attrs = || (0..self.attribute_slots() as u32).map(Attr::of_cell);
        let wishes: Vec<_> = attrs().map(|attr| self.graph.attributes.wish(attr)).collect();
        reference::check(wishes.len(), &constraints)
            .map_err(|kind| format!("the active constraints have a {kind:?}"))?;
        let (mut texts, mut computed_bytes) = (self.texts.clone(), 0);
        let expected = reference::solve(&wishes, &constraints, &mut texts);

        for attr in attrs() {
            let mut found = (self.value(attr), self.is_locked(attr));
            if let Some(text) = self.is_text(attr).then(|| self.texts.get(found.0)).flatten() {
                let wishes = [
                    self.written(attr).0,
                    self.keep(attr).map_or(0, |keep| keep.value),
                    self.pin(attr).map_or(0, |pin| pin.value),
                ];
                computed_bytes +=
                    text.len().saturating_sub(wishes.into_iter().map(|raw| texts.bytes(raw)).sum());
                found.0 = texts.intern(text);
            }
            let wanted = (expected.values[attr.index()], expected.ranks[attr.index()] == Rank::LOCKED);
            if found != wanted {
                return Err(format!("{attr:?} has (value, locked) {found:?}, not {wanted:?}"));
            }
        }
        if computed_bytes != self.computed_bytes {
            return Err(format!("computed texts count {} bytes, not {computed_bytes}", self.computed_bytes));
        }
        let mut parts = self.groups.parts.clone();
        for (attr, node) in attrs()
            .filter_map(|attr| Some((attr, self.node_of(attr)?)))
            .step_by(1 + wishes.len() / RANKS_CHECKED)
        {
            let (found, wanted) = (parts.claim_on(&self.graph, node).rank, expected.ranks[attr.index()]);
            if found != wanted {
                return Err(format!("{attr:?} is taken at {found:?}, not {wanted:?}"));
            }
        }
        let outputs = self.outputs();
        for (&con, &wanted) in active.iter().zip(&expected.outputs) {
            if outputs(con).index() != wanted {
                return Err(format!("{con:?} computes {:?}, not attribute {wanted}", outputs(con)));
            }
        }
        Ok(())
    }
}
