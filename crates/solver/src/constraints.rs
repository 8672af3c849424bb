//! Adding, activating and removing constraints, and asking about them.

use crate::bodies::towards_root;
use crate::{Attr, Keep, Priority, Relation, Solver};

/// The handle of a constraint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct Con(pub u32);

/// The handle of a relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct RelationId(pub u32);

/// A constraint does not fit with the active ones. [`Solver::clash`] says why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Misfit;

impl Solver {
    /// Stores a relation for constraints to share.
    pub fn add_relation(&mut self, relation: Relation) -> RelationId {
        RelationId(self.relations.insert(Some(relation)))
    }

    /// Removes a relation that no constraint uses.
    pub fn remove_relation(&mut self, relation: RelationId) {
        self.relations[relation.0] = None;
        self.relations.remove(relation.0);
        self.bodies.lines.programs.forget(relation.0);
    }

    /// Stores an inactive constraint, with one attribute for each term of its relation.
    pub fn add_constraint(
        &mut self,
        priority: Priority,
        relation: RelationId,
        gap: i64,
        attrs: &[Attr],
    ) -> Con {
        let adjustable = self.relation(relation.0).adjustable();
        for &attr in &attrs[..adjustable] {
            let attr = self.graph.attributes.give_cell(attr);
            if self.node_of(attr).is_none() {
                self.enlist(attr, self.value(attr));
            }
        }
        let constraint = self.graph.add_constraint(priority, relation.0, gap, attrs, adjustable);
        self.newest.list(priority, self.graph.node(constraint, 0), self.graph.tuning.part_edges.into());
        Con(constraint)
    }

    /// Removes an inactive constraint.
    pub fn remove_constraint(&mut self, con: Con) {
        self.graph.remove_constraint(con.0);
    }

    /// Enforces an inactive constraint, if it fits with the active ones.
    pub fn activate(&mut self, con: Con) -> Result<(), Misfit> {
        self.guarded(Some(con), |solver| solver.attach(con))
    }

    pub(crate) fn attach(&mut self, con: Con) -> Result<(), Misfit> {
        self.recall_spared();
        let is_conflict = self.graph.adjustable(con.0).all(|node| self.is_locked_node(node));
        let only_takes_a_source = self.only_takes_a_source(con.0);
        self.graph.constraints[con.0].set_rigid(false);
        if is_conflict || !self.groups.attach(&mut self.graph, con.0) {
            return Err(Misfit);
        }
        self.groups.parts.lock(&mut self.graph, con.0);
        self.join_bodies(con.0);
        if only_takes_a_source {
            self.take_source(con.0);
        }
        Ok(())
    }

    /// Stops enforcing an active constraint, and sets `keep` as [`Solver::set_keep`] would.
    pub fn deactivate(&mut self, con: Con, keep: Option<(Attr, Keep)>) {
        self.guarded(Some(con), |solver| solver.detach(con));
        keep.into_iter().for_each(|(attr, keep)| self.set_keep(attr, Some(keep)));
    }

    fn detach(&mut self, con: Con) {
        self.recall_spared();
        let freed = self.settled_output(con.0);
        self.bodies.lines.remove(&mut self.graph.constraints[con.0]);
        self.groups.parts.unlock(&mut self.graph, con.0);
        self.groups.detach(&mut self.graph, con.0);
        self.part_bodies(con.0);
        freed.into_iter().for_each(|node| self.plan_only_at(node));
    }

    /// Does what removing an active constraint with a keep would, and enforcing one of the same relation and attributes in
    /// its place. Its group and its body stay whole.
    pub fn redefine(&mut self, con: Con, priority: Priority, gap: i64, keep: Option<(Attr, Keep)>) {
        let follower = self.graph.node(con.0, 0);
        self.guarded(None, |solver| {
            solver.recall_spared();
            // A definition that is granted and rises turns nothing.
            if priority > solver.priority(con) && solver.settled_output(con.0) == Some(follower) {
                solver.groups.parts.stir_constraint(&solver.graph, con.0);
            } else {
                solver.groups.parts.touch_constraint(&solver.graph, con.0);
            }
            solver.bodies.make_stale(con.0);
        });
        self.graph.restate(con.0, priority, gap);
        self.newest.list(priority, follower, self.graph.tuning.part_edges.into());
        self.graph.adjustable(con.0).for_each(|node| self.bodies.log.changed(self.graph.nodes[node].attr()));
        keep.into_iter().for_each(|(attr, keep)| self.set_keep(attr, Some(keep)));
        // A wish that the definition outranks is refused, however it has risen.
        let is_refused = self.graph.definition(con.0) > self.graph.wish(follower);
        self.groups.parts.risen.pop_if(|(_, node)| is_refused && *node == follower);
    }

    /// Whether the constraint is enforced.
    pub fn is_active(&self, con: Con) -> bool {
        self.graph.constraints[con.0].attached != 0
    }

    /// Whether a number is the handle of one that is.
    #[inline]
    pub fn is_active_slot(&self, slot: u32) -> bool {
        slot < self.graph.constraints.len() && self.is_active(Con(slot))
    }

    /// The priority of the constraint's definition.
    #[inline]
    pub fn priority(&self, con: Con) -> Priority {
        self.graph.priority(con.0)
    }

    /// The constraint's relation and gap.
    #[inline]
    pub fn equation(&self, con: Con) -> (RelationId, i64) {
        (RelationId(self.graph.constraints[con.0].relation()), self.graph.gap(con.0))
    }

    /// The attribute in the constraint's term number `index`.
    #[inline]
    pub fn term(&self, con: Con, index: usize) -> Attr {
        self.graph.attr(con.0, index)
    }

    /// The attributes in all the constraint's terms.
    pub fn terms(&self, con: Con) -> impl Iterator<Item = Attr> + '_ {
        (0..self.graph.constraints[con.0].terms.into()).map(move |index| self.term(con, index))
    }

    /// The active constraints that name an attribute.
    pub fn constraints_at(&self, attr: Attr) -> impl Iterator<Item = Con> + '_ {
        self.graph.constraints_at(attr).map(Con)
    }

    /// Whether no write can take the attribute.
    pub fn is_locked(&self, attr: Attr) -> bool {
        self.node_of(attr).is_some_and(|node| self.is_locked_node(node))
    }

    /// Whether the attribute shows its own wish, as of the last solve.
    pub fn is_source(&self, attr: Attr) -> bool {
        self.node_of(attr).is_none_or(|node| self.is_source_node(node))
    }

    /// Whether the values of the last solve satisfy the constraint, taking `output` as the one that is rounded.
    pub fn holds(&self, con: Con, output: Attr) -> bool {
        let ((relation, gap), attrs) =
            (self.equation(con), smallvec::SmallVec::<[Attr; 8]>::from_iter(self.terms(con)));
        let index = attrs.iter().position(|&attr| attr == output).expect("the output is a term");
        self.would_hold(self.relation(relation.0), gap, &attrs, index)
    }

    /// The same of a relation over some attributes, given the number of its output.
    #[inline]
    pub fn would_hold(&self, relation: &Relation, gap: i64, attrs: &[Attr], output: usize) -> bool {
        if self.is_text(attrs[output]) && relation.coefficients().is_some() {
            let shown = self.value(attrs[output]);
            return shown != crate::ERROR
                && attrs.iter().all(|&it| self.texts.are_equal(self.value(it), shown));
        }
        relation.holds(output, gap, |term| self.value(attrs[term]), &self.texts)
    }

    /// Whether such a relation gives the error value, and its output has that already.
    pub fn would_fail_alike(&self, relation: &Relation, gap: i64, attrs: &[Attr], output: usize) -> bool {
        self.value(attrs[output]) == crate::ERROR
            && relation.fails(output, gap, |term| self.value(attrs[term]), &self.texts)
    }

    /// The attribute that an active constraint computes, as of the last solve.
    ///
    /// This can cost the depth of a rigid group. [`Solver::outputs`] answers for all constraints at once.
    pub fn output(&self, con: Con) -> Attr {
        let entry = self.bodies.slab[self.graph.nodes[self.graph.node(con.0, 0)].body].entry;
        let turned = self.graph.constraints[con.0].is_rigid()
            && towards_root(&self.graph, entry).any(|(_, up)| up == con.0);
        self.graph.nodes[self.output_node(con.0, turned)].attr()
    }

    /// A function that gives [`Solver::output`] in constant time.
    pub fn outputs(&self) -> impl Fn(Con) -> Attr + '_ {
        let mut turned = vec![false; self.graph.constraints.len() as usize];
        for body in self.bodies.slab.iter().filter(|body| body.size > 1) {
            towards_root(&self.graph, body.entry).for_each(|(_, up)| turned[up as usize] = true);
        }
        move |con| self.graph.nodes[self.output_node(con.0, turned[con.0 as usize])].attr()
    }

    #[inline]
    pub(crate) fn relation(&self, relation: u32) -> &Relation {
        self.relations[relation].as_ref().expect("a stored relation")
    }

    #[inline]
    pub(crate) fn node_of(&self, attr: Attr) -> Option<u32> {
        self.graph.attributes.node(attr)
    }

    pub(crate) fn remove_node(&mut self, node: u32) {
        self.leave_group(node);
        self.bodies.release(self.graph.nodes[node].body);
        self.graph.nodes.remove(node);
    }
}
