//! What an unsaved edit rests on, for a copy whose cluster may have lost some of that.

use rustc_hash::FxHashSet;

use crate::equation::{Form, Rule, compile};
use crate::{Edit, Field, Id, Layout, Op, Ref, Writer, WrittenBy};

/// The shapes and attributes that some unsaved edits make.
#[derive(Default)]
pub struct Made {
    shapes: FxHashSet<Id>,
    attributes: FxHashSet<(Id, Field)>,
}

impl Layout {
    /// The makers of what an edit names and this layout knows nothing of. That is lost, or else it is deleted and its
    /// maker has been [forgotten](Self::forget_retired).
    pub fn unknown_makers(&self, edit: &Edit) -> impl Iterator<Item = Writer> {
        let is_known = |id: Id| {
            self.has_seen(id)
                || self.shapes.find(id).is_some()
                || self.find_constraint(id).is_some()
                || self.checks.find(id).is_some()
                || self.freezes.has(id)
                || self.posts.get(id).is_some()
        };
        edit.names().filter(move |&id| !is_known(id)).map(WrittenBy::writer)
    }

    /// Whether a definition or a check of an edit reads an attribute that its shape lacks, both here and in what is
    /// `made` before it. If none does, what the edit makes is added to that.
    ///
    /// One that was [given](Op::Given) by a constraint does not count. The edit names that, which may have been rejected.
    pub fn lacks_input_of(&self, edit: &Edit, made: &mut Made) -> bool {
        let (mut own, mut forms) = (Made::default(), Vec::<Option<Form>>::new());
        let place = |shapes: &[Ref], (slot, field): &(usize, Field)| {
            Some((shapes.get(*slot)?.resolve(edit.priority()), field.clone()))
        };
        for (id, op) in edit.parts() {
            let mut inputs = Vec::new();
            match op {
                Op::Create { kind, .. } => {
                    own.shapes.insert(id);
                    own.attributes.extend(Field::standard(kind).iter().map(|field| (id, field.clone())));
                }
                Op::Write { shape, field, .. } | Op::Given { shape, field, .. } => {
                    own.attributes.insert((shape.resolve(edit.priority()), field.clone()));
                }
                Op::Template(template) => forms.push(compile(template).ok()),
                Op::Define { template, shapes, .. } => {
                    let Some(Some(form)) = forms.get(*template as usize) else { continue };
                    let mut terms = form.terms.iter().filter_map(|term| place(shapes, term));
                    own.attributes.extend(terms.by_ref().take(usize::from(form.relation.adjustable() == 1)));
                    inputs.extend(terms);
                }
                Op::Check { rule, shapes, .. } => {
                    let terms = Rule::compile(rule).map_or(Vec::new(), |rule| rule.terms);
                    inputs.extend(terms.iter().filter_map(|term| place(shapes, term)));
                }
                _ => {}
            }
            let is_lacking = |input: &(Id, Field)| {
                let is_absent = match self.shapes.find(input.0) {
                    Some(shape) => self.attr(shape, &input.1).is_none(),
                    None => made.shapes.contains(&input.0),
                };
                is_absent && !made.attributes.contains(input) && !own.attributes.contains(input)
            };
            if inputs.iter().any(is_lacking) {
                return true;
            }
        }
        made.shapes.extend(own.shapes);
        made.attributes.extend(own.attributes);
        false
    }
}
