//! Evaluating texts as [captions](crate::captions). A carrier that others follow shares its text.

use crate::bodies::Body;
use crate::captions::Pattern;
use crate::relation::run_with;
use crate::slab::NONE;
use crate::strings::{as_caption, of_caption};
use crate::{ERROR, Solver, Step};

impl Solver {
    /// The raw value by which a carrier's entry is to show a text.
    pub(crate) fn share(&mut self, handle: u32, wanted: i64) -> i64 {
        let Body { entry, driver, .. } = self.bodies.slab[handle];
        let is_followed = self.graph.terms_at(entry).nth(usize::from(driver != NONE)).is_some();
        if !is_followed || wanted == ERROR || as_caption(wanted).is_some() {
            return wanted;
        }
        let shown = self.bodies.value(&self.graph.nodes[entry]);
        let is_ours = |node: u32| self.graph.nodes[node].body == handle;
        let own =
            as_caption(shown).and_then(|caption| self.texts.captions.take_over(caption, entry, is_ours));
        if self.texts.are_equal(shown, wanted) {
            return if own.is_some() { shown } else { wanted };
        }
        let text = self.texts.get(wanted).expect("it is no error").to_owned();
        let Some(replaced) = own.and_then(|shared| self.texts.captions.replace(shared, &text)) else {
            return of_caption(self.texts.captions.share(text, entry));
        };
        self.changed += replaced.attributes;
        self.computed_bytes = self.computed_bytes.wrapping_add_signed(replaced.growth_bytes);
        self.bodies.log.typed();
        shown
    }

    /// The value of a formula that reads captions, unless it must be computed in full. Its follower must show it next.
    #[inline(never)]
    pub(crate) fn compose(&mut self, constraint: u32) -> Option<i64> {
        let stored = &self.graph.constraints[constraint];
        let steps = self.relation(stored.relation()).text_steps()?;
        let term = |index| self.bodies.value_in(&self.graph, stored, index);
        let reads_caption =
            |step: &Step| matches!(step, Step::AppendTerm(index) if as_caption(term(*index)).is_some());
        steps.iter().any(reads_caption).then_some(())?;
        let mut pattern = Pattern::default();
        let append = |text: &mut String, raw| {
            let inner = as_caption(raw).map(|caption| self.texts.captions.pattern(caption));
            let holes = inner.into_iter().flat_map(|inner| &inner.holes);
            pattern.holes.extend(holes.map(|&(place, shared)| (place + text.len() as u32, shared)));
            *text += inner.map_or_else(|| self.texts.get(raw), |inner| Some(&inner.fixed))?;
            Some(())
        };
        let Some((_, fixed)) = run_with(steps, term, append) else { return Some(ERROR) };
        pattern.fixed = fixed;
        let shown = as_caption(term(0)).filter(|&caption| *self.texts.captions.pattern(caption) == pattern);
        shown.or_else(|| self.texts.captions.add(pattern)).map(of_caption)
    }
}
