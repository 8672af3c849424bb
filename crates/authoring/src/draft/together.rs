//! Enforcing a paste's definitions together, as a receiver does.
//!
//! That is for definitions that hold already, among the edit's own shapes, and adjust only what nothing else ties. They move
//! nothing, and can meet no gear or freeze. If the edit is then refused, it is drafted again one by one, to say why.

use loft_layout::{Op, Reading, Refusal, Request, Tuning};

use super::define::WALKS_FOLLOWED;
use super::relate::Definition;
use super::{Draft, Undo, check_name};

impl Draft<'_> {
    /// Makes as many of the first of some requests as can be enforced together, and returns how many.
    pub(super) fn define_together(&mut self, items: &[Request]) -> Result<usize, Refusal> {
        let is_definition = |it: &Request| matches!(it, Request::Define { .. });
        let is_long =
            items.get(..Tuning::current().together_from_ops).is_some_and(|it| it.iter().all(is_definition));
        if self.has_gathered.is_none()
            || !is_long
            || self.has_solved_for(WALKS_FOLLOWED)
            || Reading::ALL.into_iter().any(|it| self.layout.passes_over(it))
        {
            return Ok(0);
        }
        self.catch_up();
        self.solve();
        let (first, templates, mut count) = (self.ops.len(), self.context.templates.len(), 0);
        let constraints = self.layout.size().constraints;
        for definition in items.iter().map_while(Definition::of) {
            let Some(op) = self.bind_untied(definition) else { break };
            self.has_gathered.iter_mut().for_each(|it| **it = true);
            let id = self.admit(&op)?;
            self.undo.push(Undo::DropConstraint(id));
            self.ops.push(op);
            count += 1;
        }
        // The templates among them are acquired again.
        let (held, start) =
            (Vec::from_iter(self.context.templates.drain(templates..)), self.first_op() + first);
        self.layout.raw_mut().apply_all(&mut self.context, start, &self.ops[first..]);
        held.into_iter().flatten().for_each(|it| self.layout.raw_mut().release_template(it));
        self.exposed.own.clear();
        let (raw, edit) = (self.layout.raw(), self.context.edit);
        let is_kept_out = |&con: &_| raw.constraint_id(con).with_part(0) == edit && raw.clash(con).is_some();
        let is_taken =
            |it: &Request| it.stated().is_some_and(|it| raw.constraints_given(it.0).nth(1).is_some());
        let all_fit = self.layout.size().constraints == constraints + count
            && !raw.waiting().any(is_kept_out)
            && !(raw.may_have_namesakes() && items[..count].iter().any(is_taken));
        if count == 0 || all_fit {
            Ok(count)
        } else {
            Err(Refusal::malformed("some of its definitions do not fit"))
        }
    }

    /// The op for such a definition. Its template is then in the edit, and may be even if not. Whether its id was given to another
    /// shows once it is applied.
    #[inline]
    fn bind_untied(&mut self, definition: Definition) -> Option<Op> {
        let name = definition.name;
        let is_shown = name.contains('~') && self.layout.raw().constraint_named(name).is_some();
        (!is_shown && !self.layout.claims(name)[1] && check_name("", name).is_ok()).then_some(())?;
        let is_own =
            |draft: &Self, slot| draft.layout.raw().shape_id(slot).with_part(0) == draft.context.edit;
        let read = self.read_ordinary(definition, |draft, named, _| {
            named.slots.iter().flatten().all(|&it| is_own(draft, it))
        })?;
        let (raw, solver) = (self.layout.raw(), self.layout.raw().solver());
        let form = raw.form(read.relation);
        let is_untied = |&it: &_| solver.constraints_at(it).next().is_none() && solver.pin(it).is_none();
        let is_plain = !form.is_gear()
            && read.shapes.iter().all(|&it| is_own(self, it))
            && form
                .terms
                .iter()
                .zip(&read.terms)
                .all(|(term, &it)| term.1.is_position() || !raw.is_unwritten(it))
            && read.terms[..form.relation.adjustable()].iter().all(is_untied)
            && solver.would_hold(&form.relation, read.gap, &read.terms, 0);
        is_plain.then(|| self.op_for(name, &read))
    }
}
