//! Checks: rules that are watched and never enforced.
//!
//! The solver does not know of them, and they hold no outcome: each is worked out when it is read. So they cost an
//! edit nothing unless it adds or removes one, or deletes a shape that one names.

pub(crate) mod stored;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use loft_solver::{Attr, Slab};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::equation::{Kept, Outcome, Rule};
use crate::forms::SHAPE_BYTES;
use crate::registry::Registry;
use crate::{Id, Layout, Refusal, RelationKey, Template};

/// A template and its rule, which many checks share.
pub struct Compiled {
    /// The rule as its author wrote it.
    pub template: Template,
    pub(crate) rule: Rule,
    /// Whether it [keeps a relation](Kept).
    pub(crate) keeps: bool,
    pub(crate) relation_key: Option<RelationKey>,
}

#[derive(Clone)]
pub(crate) struct Check {
    pub id: Id,
    pub compiled: Arc<Compiled>,
    pub shapes: SmallVec<[u32; 4]>,
    pub gap: i64,
}

/// A check apart from any one copy's slots.
pub struct CheckRecord {
    /// Its identity.
    pub id: Id,
    /// The id that it was given.
    pub name: String,
    /// Its rule.
    pub compiled: Arc<Compiled>,
    /// The identities of its shapes, in its rule's order.
    pub shapes: SmallVec<[Id; 2]>,
    /// Its rule's constant.
    pub gap: i64,
}

#[derive(Clone, Default)]
pub(crate) struct Checks {
    slab: Slab<Check>,
    pub registry: Registry<true>,
    /// The templates in use, each with how many checks use it.
    rules: FxHashMap<Template, (Arc<Compiled>, usize)>,
    /// Each shape, with each check that names it.
    naming: BTreeSet<(u32, u32)>,
    rules_bytes: usize,
    /// How many keep relations.
    keeping: usize,
    /// Those of them that have keys.
    keyed: BTreeSet<(RelationKey, u32)>,
}

impl Checks {
    pub fn len(&self) -> usize {
        self.registry.len()
    }

    #[inline]
    pub fn keep_relations(&self) -> bool {
        self.keeping > 0
    }

    pub fn size_bytes(&self) -> usize {
        self.registry.size_bytes() + self.rules_bytes + self.naming.len() * SHAPE_BYTES
    }

    pub fn get(&self, check: u32) -> &Check {
        &self.slab[check]
    }

    pub fn find(&self, id: Id) -> Option<u32> {
        self.registry.find(id, |slot| self.slab[slot].id)
    }

    pub fn given<'a>(&'a self, name: &'a str) -> impl Iterator<Item = u32> {
        self.registry.given(name)
    }

    pub fn named(&self, name: &str) -> Option<u32> {
        self.registry.named(name, |slot| self.slab[slot].id)
    }

    pub fn name(&self, check: u32) -> Cow<'_, str> {
        self.registry.name(check, |slot| self.slab[slot].id)
    }

    pub fn given_name(&self, check: u32) -> &str {
        self.registry.given_name(check)
    }

    pub fn in_order(&self) -> Vec<u32> {
        self.registry.in_order(|slot| self.slab[slot].id)
    }

    /// The checks that name a shape, in order of identity.
    pub fn on(&self, shape: u32) -> Vec<u32> {
        let mut found: Vec<u32> = self.naming.range((shape, 0)..=(shape, u32::MAX)).map(|it| it.1).collect();
        found.sort_unstable_by_key(|&check| self.slab[check].id);
        found
    }

    pub fn of_relation(&self, key: RelationKey) -> impl Iterator<Item = u32> {
        self.keyed.range((key, 0)..=(key, u32::MAX)).map(|it| it.1)
    }

    /// The checks whose first shape is in some slots.
    pub fn first_in(&self, shapes: Range<u32>) -> impl Iterator<Item = u32> {
        let naming = self.naming.range((shapes.start, 0)..(shapes.end, 0));
        naming.filter(|&&(shape, check)| self.slab[check].shapes[0] == shape).map(|&(_, check)| check)
    }

    pub fn compile(&self, template: &Template) -> Result<Arc<Compiled>, Refusal> {
        match self.rules.get(template) {
            Some((compiled, _)) => Ok(compiled.clone()),
            None => {
                let (rule, kept) = (Rule::compile(template)?, Kept::of(&template.text));
                let (keeps, relation_key) = (kept.is_some(), kept.and_then(|it| it.key));
                Ok(Arc::new(Compiled { template: template.clone(), rule, keeps, relation_key }))
            }
        }
    }

    fn insert(&mut self, check: Check, name: &str) {
        match self.rules.get_mut(&check.compiled.template) {
            Some((_, uses)) => *uses += 1,
            None => {
                self.rules_bytes += check.compiled.template.size_bytes();
                self.rules.insert(check.compiled.template.clone(), (check.compiled.clone(), 1));
            }
        }
        self.keeping += usize::from(check.compiled.keeps);
        let slot = self.slab.insert(check);
        self.keyed.extend(self.slab[slot].compiled.relation_key.map(|key| (key, slot)));
        self.naming.extend(self.slab[slot].shapes.iter().map(|&shape| (shape, slot)));
        self.registry.insert_identity(slot, |slot| self.slab[slot].id);
        self.registry.insert_name(slot, name);
    }

    pub fn remove(&mut self, check: u32) {
        let Check { id, compiled, shapes, .. } = &self.slab[check];
        for &shape in shapes {
            self.naming.remove(&(shape, check));
        }
        self.keeping -= usize::from(compiled.keeps);
        if let Some(key) = compiled.relation_key {
            self.keyed.remove(&(key, check));
        }
        let (_, uses) = self.rules.get_mut(&compiled.template).expect("a template in use");
        *uses -= 1;
        if *uses == 0 {
            self.rules_bytes -= compiled.template.size_bytes();
            self.rules.remove(&compiled.template);
        }
        self.registry.remove(check, *id);
        self.slab.remove(check);
    }
}

impl Layout {
    /// Adds a check, unless it is here already, a shape that it names is gone, or its rule needs other shapes.
    pub(crate) fn add_check(&mut self, record: CheckRecord) -> bool {
        let CheckRecord { id, name, compiled, shapes, gap } = record;
        let shapes: Option<SmallVec<_>> = shapes.iter().map(|&shape| self.shapes.find(shape)).collect();
        let fits =
            |shapes: &SmallVec<_>| shapes.len() == compiled.rule.shapes && self.checks.find(id).is_none();
        let Some(shapes) = shapes.filter(fits) else { return false };
        let may_have = |(slot, field): &(usize, crate::Field)| {
            field.can_be_added() || self.attr(shapes[*slot], field).is_some()
        };
        if !compiled.rule.terms.iter().all(may_have) {
            return false;
        }
        for (slot, field) in &compiled.rule.terms {
            self.attr_or_unwritten(shapes[*slot], field);
        }
        self.checks.insert(Check { id, compiled, shapes, gap }, &name);
        true
    }

    /// Removes a check if it is here, and any [unwritten](crate::unwritten) attribute that only it held.
    pub(crate) fn remove_check(&mut self, id: Id) {
        self.reserve.forget(id);
        let Some(check) = self.checks.find(id) else { return };
        let attrs: BTreeSet<Attr> = self.attrs_in_check(check).collect();
        self.checks.remove(check);
        self.drop_unheld(&Vec::from_iter(attrs));
    }

    /// The attribute in each of a check's terms.
    pub(crate) fn attrs_in_check(&self, check: u32) -> impl Iterator<Item = Attr> {
        let Check { compiled, shapes, .. } = self.checks.get(check);
        let attr = |(slot, field): &(usize, _)| self.attr(shapes[*slot], field).expect("a check holds it");
        compiled.rule.terms.iter().map(attr)
    }

    pub(crate) fn check_record(&self, check: u32) -> CheckRecord {
        let Check { id, compiled, shapes, gap } = self.checks.get(check);
        CheckRecord {
            id: *id,
            name: self.checks.given_name(check).to_owned(),
            compiled: compiled.clone(),
            shapes: shapes.iter().map(|&shape| self.shapes.id(shape)).collect(),
            gap: *gap,
        }
    }

    /// What a check says of the solved values.
    pub(crate) fn judge_check(&self, check: u32) -> Outcome {
        let Check { compiled, gap, .. } = self.checks.get(check);
        let values: SmallVec<[i64; 8]> =
            self.attrs_in_check(check).map(|attr| self.solver.value(attr)).collect();
        compiled.rule.judge(&values, *gap, &self.solver.texts)
    }
}
