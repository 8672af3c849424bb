//! Giving a constraint another gap. That is a removal and a definition, which one by one would split its group and join it again.
//!
//! The new constraint has the old one's terms, so it fits where that did. Unless another is waiting, it takes that one's place.

use loft_solver::{Attr, Con, Hold, Keep};
use smallvec::SmallVec;

use crate::apply::Context;
use crate::verdicts::EarlyEnd;
use crate::{Id, Layout, Op, is_reserved};

impl Layout {
    /// The constraint that one op removes, if the next can take its place. It changes nothing.
    pub(crate) fn redefined_by(&mut self, context: &Context, [removal, definition]: [&Op; 2]) -> Option<Con> {
        let (Op::Remove { constraint, .. }, Op::Define { name, template, shapes, .. }) =
            (removal, definition)
        else {
            return None;
        };
        (self.waiting.is_empty() && self.rising.is_empty()).then_some(())?;
        let con = self.find_constraint(constraint.resolve(context.edit))?;
        let relation = self.solver.equation(con).0;
        (context.templates.get(*template as usize) == Some(&Some(relation))).then_some(())?;
        let (named, shapes) = (shapes, SmallVec::<[u32; 4]>::from_iter(self.shapes_of(con)));
        let (form, follower) = (self.forms.form(relation), self.solver.term(con, 0));
        let is_alike =
            shapes.iter().map(|&it| self.shapes.id(it)).eq(named.iter().map(|it| it.resolve(context.edit)))
                && self.has_cancelled_terms(relation, &shapes)
                && !form.is_gear()
                && !self.solver.is_text(follower)
                && self.unwritten_in(con).is_empty()
                && !is_reserved(name)
                && !is_reserved(self.constraints.given_name(con.0));
        (is_alike && (!self.has_freezes() || self.solver.hold_on(follower) == Hold::Free)).then_some(con)
    }

    /// Removes such a constraint with a keep, and applies the definition.
    pub(crate) fn redefine(
        &mut self,
        context: &Context,
        con: Con,
        keep: Option<(Attr, Keep)>,
        (id, definition): (Id, &Op),
    ) {
        let Op::Define { name, gap, .. } = definition else { unreachable!("it redefines") };
        let old = self.solver.priority(con);
        self.note_early_end(old, EarlyEnd::Removed);
        self.reserve.forget(old);
        self.await_verdict(context, id);
        self.constraints.remove(con.0, old);
        self.solver.redefine(con, id, *gap, keep);
        self.register(con);
        self.constraints.insert_name(con.0, name);
    }
}
