//! The one judge of plans. It looks only at the result of an edit, so it needs no list of the ways to do harm.

use std::collections::BTreeMap;

use loft_authoring::{Authoring, is_wanted};
use loft_layout::{
    AttributeView, Field, Handle, Hold, Id, Layout, Piece, Request, attribute_name, limits_in,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::change::{deeds, ties_only_in};
use crate::plan::tie_in_words;
use crate::{
    Aim, Change, Deed, Did, Doubt, Plan, Question, Trial, attribute_of, in_words, shows, value_by_name,
};

/// What an edit is meant to do, and what its maker took for granted.
#[derive(Clone, Copy)]
pub struct Base<'a> {
    /// The values that are to show.
    pub aims: &'a [Aim],
    /// Those that were left out of it.
    pub kept: &'a [Kept],
    /// Whether values that are no aims may be pulled along unasked.
    pub may_ripple: bool,
    /// The other work that a change would override, in words that go on from the thing's name: "has since been set".
    pub work_since: &'a dyn Fn(&Change) -> Option<String>,
}

/// A value that is left as it is, for the sake of other work.
#[derive(Clone, Debug)]
pub struct Kept {
    /// Its shape.
    pub shape: Handle,
    /// Which attribute it is.
    pub field: Field,
    /// Why, in words that go on from its name.
    pub why: String,
}

/// Makes a trial's requests as one edit of a solved layout, and gives the plan and that result.
///
/// The plan asks about all other work that would be overridden, and about every aim that would be missed.
pub fn judge(base: &Base, now: &Layout, trial: Trial) -> (Plan, Layout) {
    let Trial { layout: mut after, time_us, mut requests, mut questions, .. } = trial;
    let checks = after.check_count();
    let make = |after: &mut Layout, requests: &[Request]| {
        after.clone_from(now);
        let batch = (!requests.is_empty()).then(|| Request::Batch(requests.into()));
        batch.iter().try_for_each(|it| after.author(Trial::writer(), time_us, it).map(drop))
    };
    let mut outcome = make(&mut after, &requests);
    // A relation that is only to lose its constraint has gone with that.
    if outcome.is_ok() && now.has_relations() && after.check_count() < checks {
        requests.insert(0, Request::Verbatim);
        outcome = make(&mut after, &requests);
    }
    if let Err(refusal) = outcome {
        questions.push(Question::new(Doubt::Misfit, format!("it cannot be done as one edit: {refusal}")));
    }
    let (deeds, untied, tied) = (deeds(now, &after), ties_only_in(now, &after), ties_only_in(&after, now));
    if deeds.is_empty() && untied.is_empty() && tied.is_empty() {
        requests.clear();
    }

    let mut hearing = Hearing { base, now, after: &after, questions, asked: FxHashSet::default() };
    hearing.ask_about_shapes(&deeds);
    hearing.ask_about_values(&deeds);
    hearing.ask_about_ties(&untied, &tied);
    let mut questions = hearing.questions;
    questions.extend(base.aims.iter().filter_map(|aim| miss(&after, aim)));
    questions.sort_by_key(|it| it.doubt);

    let ties = untied.values().chain(tied.values()).filter_map(|it| it.request().stated());
    let ties = ties.map(|(id, text)| format!("{id}: {text}")).collect();
    (Plan { requests, deeds, defined: tied.len(), removed: untied.len(), ties, questions }, after)
}

struct Hearing<'a> {
    base: &'a Base<'a>,
    now: &'a Layout,
    after: &'a Layout,
    questions: Vec<Question>,
    /// The origins of the shapes whose coming or going is asked about. That covers their ties.
    asked: FxHashSet<Id>,
}

impl Hearing<'_> {
    fn ask_about_shapes(&mut self, deeds: &[Deed]) {
        let work_since = self.base.work_since;
        for deed in deeds.iter().filter(|it| it.did != Did::Alter) {
            let goes = deed.did == Did::Delete;
            let layout = if goes { self.now } else { self.after };
            let Some(shape) = layout.shape_by(deed.handle) else { continue };
            let (change, fate) = match goes {
                true => (Change::Deletion(shape), "deleted"),
                false => (Change::Creation(shape), "made"),
            };
            let count = self.questions.len();
            if let Some(work) = work_since(&change) {
                let message = format!("{} {work}, and would be {fate}", shape.name());
                self.questions.push(Question::changed(message).at(shape));
            } else if goes {
                self.questions.extend(deed.values.iter().filter_map(|(field, _)| {
                    let rest = work_since(&Change::Value(shape, field))? + ", and would be deleted";
                    Some(Question::about(Doubt::Changed, shape, field, &rest))
                }));
            }
            self.asked.extend((self.questions.len() > count).then(|| shape.origin()));
        }
    }

    fn ask_about_values(&mut self, deeds: &[Deed]) {
        let Self { base, now, after, .. } = *self;
        let place = |shape: Handle, field| Some((now.shape_by(shape)?.id(), field));
        let aimed = FxHashSet::from_iter(base.aims.iter().filter_map(|it| place(it.shape.1, &it.field)));
        let mut kept = FxHashMap::from_iter(
            base.kept.iter().filter_map(|it| Some((place(it.shape, &it.field)?, &it.why))),
        );
        let mut holds = now.holds();
        let mut ask = |doubt, shape, field: &Field, rest: String| {
            self.questions.push(Question::about(doubt, shape, field, &rest))
        };
        for deed in deeds.iter().filter(|it| it.did == Did::Alter) {
            let Some(shape) = now.shape_by(deed.handle) else { continue };
            let Some(result) = after.shape_by(deed.handle) else { continue };
            // A change of type is to two fields, and gets one question.
            let mut clashes = FxHashSet::default();
            for (field, [was, is]) in &deed.values {
                let work = kept.remove(&(shape.id(), field)).cloned();
                if let Some(work) = work.or_else(|| (base.work_since)(&Change::Value(shape, field))) {
                    let becomes = in_words(&value_by_name(result, field));
                    if clashes.insert((field.name(), becomes.clone())) {
                        ask(Doubt::Changed, shape, field, format!("{work}, and would become {becomes}"));
                    }
                    continue;
                }
                let is_meant = base.may_ripple
                    || [shape, result].into_iter().any(|it| attribute_of(it, field).is_some_and(is_wanted))
                    || aimed.contains(&(shape.id(), field))
                    || was.or_empty(field) == is.or_empty(field)
                    || attribute_of(shape, field)
                        .is_some_and(|it| holds.on(it.attr()) != Hold::Free && keeps_its_formula(it, after));
                if !is_meant {
                    let [was, is] = [shape, result].map(|it| in_words(&value_by_name(it, field)));
                    if clashes.insert((field.name(), is.clone())) {
                        ask(
                            Doubt::Missed,
                            shape,
                            field,
                            format!("would be pulled along, from {was} to {is}"),
                        );
                    }
                }
            }
        }
        let mut names = FxHashSet::default();
        for Kept { shape, field, why } in base.kept {
            if let Some(shape) = now.shape_by(*shape).filter(|it| kept.contains_key(&(it.id(), field)))
                && names.insert((shape.id(), field.name()))
            {
                ask(Doubt::Changed, shape, field, format!("{why}, and is left out"));
            }
        }
    }

    fn ask_about_ties(&mut self, untied: &BTreeMap<Id, Piece>, tied: &BTreeMap<Id, Piece>) {
        let going = untied.iter().map(|(&id, tie)| (tie, Change::Untying(id, tie), "removed"));
        for (tie, change, fate) in going.chain(tied.values().map(|tie| (tie, Change::Tying(tie), "made"))) {
            // The formula for some bounds is nobody's work, and their checks are asked about.
            if tie.request().stated().is_none_or(|it| limits_in(it.1).is_none())
                && !tie.shapes().iter().any(|it| self.asked.contains(&it.1.origin))
                && let Some(work) = (self.base.work_since)(&change)
            {
                let message = format!("{} {work}, and would be {fate}", tie_in_words(tie));
                self.questions.push(Question::changed(message));
            }
        }
    }
}

/// Whether the constraint that computes it now would still do so. Then it follows as its author meant it to.
fn keeps_its_formula(old: AttributeView, after: &Layout) -> bool {
    let formula = |it: AttributeView| it.derivation().next().map(|(constraint, _)| constraint.id());
    let new = after.shape_with(old.shape().id()).and_then(|shape| attribute_of(shape, old.field()));
    new.is_some_and(|new| old.ties().eq(new.ties()) || formula(old) == formula(new))
}

fn miss(after: &Layout, Aim { shape, field, to, .. }: &Aim) -> Option<Question> {
    let shape = after.shape_by(shape.1).filter(|&it| !shows(it, field, to))?;
    let (found, wanted) = (in_words(&value_by_name(shape, field)), in_words(to));
    Some(match attribute_of(shape, field).and_then(|it| it.held_by()).or(shape.freeze()) {
        Some(freeze) => {
            let name = attribute_name(&shape.name(), field.name());
            let refusal = freeze.refusal(&format!("{name} cannot become {wanted}: it is held by"));
            Question::new(Doubt::Frozen, refusal.message)
        }
        None => Question::about(Doubt::Missed, shape, field, &format!("would be {found}, and not {wanted}")),
    })
}
