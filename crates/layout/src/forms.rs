//! The templates in use, each compiled once and counted.

use std::borrow::Cow;
use std::sync::Arc;

use loft_solver::{RelationId, Solver};
use rustc_hash::FxHashMap;

use crate::equation::{Form, compile};
use crate::{Refusal, RelationKey, Template};

/// About what it takes to store that an equation names a shape.
pub(crate) const SHAPE_BYTES: usize = 2;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Entry {
    template: Arc<Template>,
    form: Form,
    relation_key: Option<RelationKey>,
    uses: usize,
}

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Forms {
    by_template: FxHashMap<Arc<Template>, RelationId>,
    /// By relation.
    entries: Vec<Option<Entry>>,
    /// About what it takes to store the templates, and the shapes of each use.
    pub size_bytes: usize,
}

impl Forms {
    /// Takes one use of a template, compiling it if it is new.
    pub fn acquire(&mut self, solver: &mut Solver, template: &Template) -> Result<RelationId, Refusal> {
        if let Some(&relation) = self.by_template.get(template) {
            self.share(relation);
            return Ok(relation);
        }
        let form = compile(template)?;
        let (relation, template) = (solver.add_relation(form.relation.clone()), Arc::new(template.clone()));
        self.size_bytes += template.size_bytes() + form.shapes * SHAPE_BYTES;
        self.by_template.insert(template.clone(), relation);
        self.entries.resize(self.entries.len().max(relation.0 as usize + 1), None);
        let relation_key = RelationKey::in_text(&template.text);
        self.entries[relation.0 as usize] = Some(Entry { template, form, relation_key, uses: 1 });
        Ok(relation)
    }

    /// What a template compiles to. That is done only if it is not in use.
    pub fn compiled(&self, template: &Template) -> Option<Cow<'_, Form>> {
        let known = self.by_template.get(template).map(|&relation| Cow::Borrowed(self.form(relation)));
        known.or_else(|| compile(template).ok().map(Cow::Owned))
    }

    /// Takes one more use.
    #[inline]
    pub fn share(&mut self, relation: RelationId) {
        let entry = self.entries[relation.0 as usize].as_mut().expect("a template in use");
        entry.uses += 1;
        self.size_bytes += entry.form.shapes * SHAPE_BYTES;
    }

    /// Gives one use back.
    pub fn release(&mut self, solver: &mut Solver, relation: RelationId) {
        let entry = self.entries[relation.0 as usize].as_mut().expect("a template in use");
        entry.uses -= 1;
        self.size_bytes -= entry.form.shapes * SHAPE_BYTES;
        if entry.uses == 0 {
            self.size_bytes -= entry.template.size_bytes();
            self.by_template.remove(&entry.template);
            self.entries[relation.0 as usize] = None;
            solver.remove_relation(relation);
        }
    }

    #[inline]
    fn entry(&self, relation: RelationId) -> &Entry {
        self.entries[relation.0 as usize].as_ref().expect("a template in use")
    }

    #[inline]
    pub fn relation_key(&self, relation: RelationId) -> Option<RelationKey> {
        self.entry(relation).relation_key
    }

    pub fn template(&self, relation: RelationId) -> &Arc<Template> {
        &self.entry(relation).template
    }

    #[inline]
    pub fn form(&self, relation: RelationId) -> &Form {
        &self.entry(relation).form
    }
}
