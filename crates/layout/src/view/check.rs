//! Reading checks.

use std::borrow::Cow;

use super::ShapeView;
use crate::equation::{Kept, Outcome};
use crate::{Id, Layout, Request};

/// One check.
#[derive(Clone, Copy)]
pub struct CheckView<'a> {
    layout: &'a Layout,
    check: u32,
}

impl<'a> CheckView<'a> {
    /// Its identity.
    pub fn id(&self) -> Id {
        self.layout.checks.get(self.check).id
    }

    /// The id that it shows.
    pub fn name(&self) -> Cow<'a, str> {
        self.layout.checks.name(self.check)
    }

    /// Its rule as its author wrote it, with the ids that its shapes show now.
    pub fn rule(&self) -> String {
        let check = self.layout.checks.get(self.check);
        let template = &check.compiled.template;
        template.fill(self.layout.names_in(template, check.shapes.to_vec()), check.gap)
    }

    /// The relation that it keeps as that was typed, if it does.
    pub fn kept(&self) -> Option<Kept> {
        Kept::of(&self.layout.checks.get(self.check).compiled.keeps.then(|| self.rule())?)
    }

    /// That relation, or else its rule, as a person would type it.
    pub fn wording(&self) -> String {
        super::as_typed(self.kept().map_or_else(|| self.rule(), |it| it.typed.to_string()), self.shapes())
    }

    /// The request that adds one like it.
    pub fn request(&self) -> Request {
        Request::Check { check: self.name().into(), rule: self.rule() }
    }

    /// The shapes that it names, in the order of its rule.
    pub fn shapes(&self) -> impl Iterator<Item = ShapeView<'a>> + use<'a> {
        let layout = self.layout;
        layout.checks.get(self.check).shapes.iter().map(move |&shape| ShapeView { layout, shape })
    }

    /// What it says of the solved values.
    pub fn outcome(&self) -> Outcome {
        self.layout.judge_check(self.check)
    }
}

impl<'a> ShapeView<'a> {
    /// The checks that name it, oldest first.
    pub fn checks(&self) -> impl ExactSizeIterator<Item = CheckView<'a>> + use<'a> {
        let layout = self.layout;
        let mut shown = layout.checks.on(self.shape);
        shown.retain(|&check| !layout.checks.registry.hidden.contains(check));
        shown.into_iter().map(move |check| CheckView { layout, check })
    }
}

impl Layout {
    pub(crate) fn check_at(&self, check: u32) -> CheckView<'_> {
        CheckView { layout: self, check }
    }

    /// The check that shows an id.
    pub fn check(&self, name: &str) -> Option<CheckView<'_>> {
        self.checks.named(name).map(|check| CheckView { layout: self, check })
    }

    /// The check with an identity.
    pub fn check_with(&self, id: Id) -> Option<CheckView<'_>> {
        self.checks.find(id).map(|check| CheckView { layout: self, check })
    }

    /// Every check, oldest first.
    pub fn checks(&self) -> impl Iterator<Item = CheckView<'_>> {
        self.checks
            .in_order()
            .into_iter()
            .filter(|&check| !self.checks.registry.hidden.contains(check))
            .map(|check| CheckView { layout: self, check })
    }

    /// Whether any check [keeps a relation](CheckView::kept), or any constraint names one.
    #[inline]
    pub fn has_relations(&self) -> bool {
        self.checks.keep_relations() || !self.enforcers.is_empty()
    }

    /// How many checks there are.
    pub fn check_count(&self) -> usize {
        self.checks.registry.shown_len()
    }
}
