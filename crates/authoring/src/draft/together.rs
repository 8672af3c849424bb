//! Enforcing a paste's definitions together, as a receiver does.
//!
//! That is for definitions that hold already, among the edit's own shapes, and adjust only what nothing else ties. They move
//! nothing, and can meet no gear or freeze. If the edit is then refused, it is drafted again one by one, to say why.

use loft_layout::raw::{FETCHED_OPS, Statement};
use loft_layout::{AsTyped, Op, Reading, Refusal, RelationKey, Request, Tuning};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::define::{Source, WALKS_FOLLOWED};
use super::{Draft, Undo, check_name, op_priority};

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
        let (first, templates, mut names) =
            (self.ops.len(), self.context.templates.len(), FxHashSet::default());
        for (nth, item) in items.iter().enumerate() {
            if nth > 0 && nth % FETCHED_OPS == 0 {
                self.fetch(&items[nth..items.len().min(nth + FETCHED_OPS)]);
            }
            let name = item.stated().map(|it| it.0).filter(|it| !names.contains(it));
            let Some((name, op)) = name.and_then(|name| Some((name, self.bind_untied(item)?))) else { break };
            self.has_gathered.iter_mut().for_each(|it| **it = true);
            let id = self.admit(&op)?;
            self.undo.push(Undo::DropConstraint(id));
            self.ops.push(op);
            names.insert(name);
        }
        // The templates among them are acquired again.
        let (held, start) =
            (Vec::from_iter(self.context.templates.drain(templates..)), self.first_op() + first);
        self.layout.raw_mut().apply_all(&mut self.context, start, &self.ops[first..]);
        held.into_iter().flatten().for_each(|it| self.layout.raw_mut().release_template(it));
        self.exposed.own.clear();
        let (raw, edit) = (self.layout.raw(), self.context.edit);
        let mut made = self.ops[first..].iter().zip(start..).filter(|it| matches!(it.0, Op::Define { .. }));
        match made.all(|(_, at)| {
            raw.find_constraint(op_priority(edit, at)).is_some_and(|it| raw.clash(it).is_none())
        }) {
            true => Ok(names.len()),
            false => Err(Refusal::malformed("some of its definitions do not fit")),
        }
    }

    /// The op for a request, if that is such a definition. Its template is then in the edit, and may be even if not.
    fn bind_untied(&mut self, request: &Request) -> Option<Op> {
        let Request::Define { constraint: name, eq, adjust, computes } = request else { return None };
        let is_free = !self.layout.claims(name)[1] && self.layout.raw().constraint_named(name).is_none();
        let is_ordinary = AsTyped::inequality(eq).is_none() && RelationKey::in_text(eq).is_none();
        (is_free && check_name("", name).is_ok() && is_ordinary).then_some(())?;
        let statement = &Statement::new(eq).ok().filter(|it| self.layout.with_lengths(it).is_none())?;
        let named = self.shapes_in(statement).ok()?;
        let is_own = |slot: &u32| self.layout.raw().shape_id(*slot).with_part(0) == self.context.edit;
        let shapes: SmallVec<[u32; 4]> =
            named.slots.iter().map(|it| it.filter(is_own)).collect::<Option<_>>()?;
        let source = Source { statement, adjust: adjust.as_deref(), computes: computes.as_deref() };
        let (relation, gap) = self.template(&source, &named).ok()?;
        let (raw, solver) = (self.layout.raw(), self.layout.raw().solver());
        let form = raw.form(relation);
        let terms = form
            .terms
            .iter()
            .map(|(at, field)| raw.attr(shapes[*at], field).filter(|&it| !raw.is_unwritten(it)));
        let terms: SmallVec<[_; 8]> = terms.collect::<Option<_>>()?;
        let is_untied = |&it: &_| solver.constraints_at(it).next().is_none() && solver.pin(it).is_none();
        let is_plain = !form.is_gear()
            && form.rise().is_none()
            && (0..shapes.len()).all(|at| form.term_of_shape(at).is_some())
            && terms[..form.relation.adjustable()].iter().all(is_untied)
            && solver.would_hold(&form.relation, gap, &terms, 0);
        let shapes = is_plain.then(|| shapes.iter().map(|&it| self.shape_ref(it)).collect())?;
        Some(Op::Define { name: name.as_str().into(), template: self.templates[&relation], shapes, gap })
    }
}
