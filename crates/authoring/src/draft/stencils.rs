//! Reading the many ordinary definitions of a batch. The first with each template is read in full, and leaves a **stencil**. The rest
//! are only matched with that.

use loft_layout::raw::{Filling, Slotted, Statement, shorthand, strip_equation};
use loft_layout::{AsTyped, LENGTH, Op, RelationKey, Template, split_attribute};
use loft_solver::{Attr, RelationId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Draft;
use super::define::{Named, Source};
use super::relate::Definition;

/// The templates of the edit that have stencils.
#[derive(Default)]
pub(super) struct Stencils {
    /// Each with its number in the edit.
    by_text: FxHashMap<Box<str>, SmallVec<[(RelationId, u32); 2]>>,
    /// That of the definition in hand.
    text: String,
}

/// A definition that is no bound, relation or slope, whose shapes all take part, and whose template is in the edit.
pub(super) struct Ordinary {
    pub relation: RelationId,
    template: u32,
    pub gap: i64,
    pub shapes: SmallVec<[u32; 4]>,
    pub terms: SmallVec<[Attr; 6]>,
}

impl Draft<'_> {
    /// Reads a definition, if it is an ordinary one. A template that the edit lacks is added if it `is_wanted` on those shapes.
    #[inline]
    pub(super) fn read_ordinary(
        &mut self,
        definition: Definition,
        is_wanted: impl Fn(&Self, &Named, &Template) -> bool,
    ) -> Option<Ordinary> {
        let filling = strip_equation(definition.eq, &mut self.stencils.text);
        let matched = filling.as_ref().and_then(|it| self.match_stencil(definition, it));
        matched.or_else(|| self.read_in_full(definition, filling, is_wanted))
    }

    pub(super) fn op_for(&self, name: &str, read: &Ordinary) -> Op {
        let shapes = read.shapes.iter().map(|&it| self.shape_ref(it)).collect();
        Op::Define { name: name.into(), template: read.template, shapes, gap: read.gap }
    }

    fn match_stencil(&self, definition: Definition, filling: &Filling) -> Option<Ordinary> {
        let (raw, stencils) = (self.layout.raw(), self.stencils.by_text.get(&*self.stencils.text)?);
        let mut shapes = SmallVec::new();
        filling.ids.iter().try_for_each(|id| raw.shape_named(id).map(|it| shapes.push(it)))?;
        let says = |Slotted(slot, field): &Slotted, name: &str| {
            split_attribute(name).is_ok_and(|it| it.0 == filling.ids[*slot] && it.1 == **field)
        };
        stencils.iter().find_map(|&(relation, template)| {
            let Template { adjust, computes, .. } = raw.template(relation);
            let lists = |(own, named): (&Vec<Slotted>, &[String])| {
                own.len() == named.len() && own.iter().zip(named).all(|(it, name)| says(it, name))
            };
            let is_alike = (adjust.is_some(), computes.is_some())
                == (definition.adjust.is_some(), definition.computes.is_some())
                && adjust.as_ref().zip(definition.adjust).is_none_or(lists)
                && computes.as_ref().zip(definition.computes).is_none_or(|(it, name)| says(it, name));
            let terms = is_alike.then(|| self.shown_terms(relation, &shapes))??;
            Some(Ordinary {
                relation,
                template,
                gap: filling.gap,
                shapes: std::mem::take(&mut shapes),
                terms,
            })
        })
    }

    /// A template's attributes on some shapes, if each is there, and is what its name means.
    fn shown_terms(&self, relation: RelationId, shapes: &[u32]) -> Option<SmallVec<[Attr; 6]>> {
        let (raw, mut terms) = (self.layout.raw(), SmallVec::new());
        for (slot, field) in &raw.form(relation).terms {
            terms.push(match raw.standard_attr(shapes[*slot], field) {
                Some(attr) => attr,
                None => raw.attr_named(shapes[*slot], field.name()).filter(|it| it.0 == field)?.1,
            });
        }
        Some(terms)
    }

    #[inline(never)]
    fn read_in_full(
        &mut self,
        Definition { eq, adjust, computes, .. }: Definition,
        filling: Option<Filling>,
        is_wanted: impl Fn(&Self, &Named, &Template) -> bool,
    ) -> Option<Ordinary> {
        (AsTyped::inequality(eq).is_none() && RelationKey::in_text(eq).is_none()).then_some(())?;
        let statement = &Statement::new(eq).ok().filter(|it| self.layout.with_lengths(it).is_none())?;
        let named = self.shapes_in(statement).ok()?;
        let shapes: SmallVec<[u32; 4]> = named.slots.iter().copied().collect::<Option<_>>()?;
        let (template, gap) = self.template_for(&Source { statement, adjust, computes }, &named).ok()?;
        let relation = is_wanted(self, &named, &template).then(|| self.add_template(template))?.ok()?;
        let (raw, template) = (self.layout.raw(), self.templates[&relation]);
        let form = raw.form(relation);
        let all_take_part = (0..shapes.len()).all(|at| form.term_of_shape(at).is_some());
        let terms =
            (all_take_part && form.rise().is_none()).then(|| self.shown_terms(relation, &shapes))??;

        // A stencil looks only at the terms, so whatever else is named would go unchecked.
        let is_term = |(shape, name): (&str, &str)| {
            let position = shorthand(name).map(|it| it.0);
            let name = position.as_ref().map_or(name, |it| it.name());
            name != LENGTH
                && form.terms.iter().any(|it| Some(it.0) == named.place(shape) && it.1.name() == name)
        };
        let Stencils { by_text, text } = &mut self.stencils;
        if filling.is_some_and(|it| it.gap == gap)
            && *text == raw.template(relation).text
            && statement.attributes().all(is_term)
        {
            let stencils = by_text.entry(text.as_str().into()).or_default();
            if stencils.len() < MOST_ALIKE && !stencils.contains(&(relation, template)) {
                stencils.push((relation, template));
            }
        }
        Some(Ordinary { relation, template, gap, shapes, terms })
    }
}

/// So many stencils with one text are tried in turn.
const MOST_ALIKE: usize = 8;
