//! The values of a branch that have given way to others of its own, through a tie or a freeze that its authors had not seen.
//! That holds even if the branch goes on to remove the tie, since a removal leaves values where they are.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use loft_authoring::Refitter;
use loft_difference::{Aim, Trial, attribute_of, removal_of, value_of};
use loft_layout::{AttributeView, Field, Id, Layout, Request, Value};
use rustc_hash::FxHashMap;

use crate::lay::AHEAD_US;
use crate::stack::Stack;
use crate::step::{Part, find, line_of};
use crate::{What, Work};

/// The origin of a shape, and one of its attributes.
type Place = (Id, Field);

impl Stack {
    /// Each as an aim, which is missed. `is_news` tells whether a live constraint or freeze was unseen.
    pub fn displaced(&self, live: &Layout, is_news: impl Fn(Id) -> bool) -> Vec<Aim> {
        let (hidden, unseen) = (self.hidden_values(), self.unseen_ties());
        let last_unaware = |cause: Id| match cause.time() < AHEAD_US {
            true => is_news(cause).then_some(usize::MAX),
            false => unseen.get(&cause).copied(),
        };
        let unaware = self.trial.layout.greatest_behind(hidden.iter().map(|it| it.0), last_unaware);
        let untied = LazyCell::new(|| self.without_passing_ties(live, &is_news));
        let displaced = hidden.into_iter().filter(|&(it, step, value)| {
            let shows_there = |layout| {
                find(layout, line_of(it.shape())).is_some_and(|shape| value_of(shape, it.field()) == *value)
            };
            unaware.get(&it.attr()) >= Some(&step) || untied.as_ref().is_some_and(shows_there)
        });
        Vec::from_iter(displaced.map(|(it, _, value)| Aim {
            shape: (it.shape().name().into(), it.shape().handle()),
            field: it.field().clone(),
            from: it.value(),
            to: value.clone(),
            is_source: true,
        }))
    }

    /// The branch as it would be if the unseen constraints that it has ended had never come, if there are any.
    fn without_passing_ties(&self, live: &Layout, is_news: impl Fn(Id) -> bool) -> Option<Layout> {
        let (after, mut steps) = (&self.trial.layout, self.steps.clone());
        let ties = live.raw().constraints().map(|it| live.raw().constraint_id(it));
        let ended = ties.filter(|&it| !after.has_constraint(it) && is_news(it));
        let removals = Vec::from_iter(ended.filter_map(|it| removal_of(live, it)));
        let (mut fitter, mut has_any) = (Refitter::new(after), !removals.is_empty());
        for (step, _) in steps.iter_mut().zip(self.last_unaware()).filter(|it| it.1.is_some()) {
            for part in &mut step.parts {
                if let Part::Tie(pieces) = part {
                    has_any |= pieces.extract_if(.., |it| !fitter.has_tie(it)).count() > 0;
                }
            }
        }
        has_any.then(|| {
            let mut trial = Trial::on(live, 0);
            trial.make(&removals);
            Self::on(&trial.layout, steps).trial.layout
        })
    }

    /// The attributes that do not show the last value that they were given, each with that step's place and that value.
    /// Those that were left out or lost have their own questions.
    fn hidden_values(&self) -> Vec<(AttributeView<'_>, usize, &Value)> {
        let lost = BTreeSet::from_iter(self.mishaps().filter_map(|it| match &it.what {
            What::Lost { work: Work::Value { shape, field, .. }, .. } => Some((shape.1, field.clone())),
            _ => None,
        }));
        let values = self.last_values().into_iter().filter(|(place, _)| !lost.contains(place));
        Vec::from_iter(values.filter_map(|((line, field), (step, value))| {
            let attribute = attribute_of(find(&self.trial.layout, line)?, &field)?;
            let is_hidden = attribute.written().time() >= AHEAD_US && attribute.value() != *value;
            let is_hidden = is_hidden && self.trial.layout.raw().outranking(attribute.attr()).is_none();
            is_hidden.then_some((attribute, step, value))
        }))
    }

    fn last_values(&self) -> BTreeMap<Place, (usize, &Value)> {
        let mut last = BTreeMap::new();
        for (at, step) in self.steps.iter().enumerate() {
            let values = step.parts.iter().flat_map(|part| self.values_in(part));
            last.extend(values.map(|(place, value)| (place, (at, value))));
        }
        last
    }

    fn values_in<'a>(&self, part: &'a Part) -> Vec<(Place, &'a Value)> {
        let mut found = Vec::new();
        match part {
            Part::Write(writes) => {
                found.extend(writes.iter().map(|it| ((it.shape.1, it.field.clone()), &it.value)))
            }
            Part::Create(pieces) => {
                for piece in pieces {
                    let shape = piece.shapes().first().and_then(|it| find(&self.trial.layout, it.1.origin));
                    if let (Request::Create { values, .. }, Some(shape)) = (piece.request(), shape) {
                        let place =
                            |name: &str| Some((line_of(shape), shape.attribute(name)?.field().clone()));
                        found.extend(values.iter().filter_map(|(name, value)| Some((place(name)?, value))));
                    }
                }
            }
            _ => {}
        }
        found
    }

    /// For each step, the place of the last one whose author lacked it.
    fn last_unaware(&self) -> Vec<Option<usize>> {
        let mut last_unaware = vec![None; self.steps.len()];
        for (at, unseen) in self.unseen.iter().enumerate() {
            unseen.iter().for_each(|&earlier| last_unaware[earlier] = Some(at));
        }
        last_unaware
    }

    /// The same for each tie of a step.
    fn unseen_ties(&self) -> FxHashMap<Id, usize> {
        let (mut fitter, mut ties) = (Refitter::new(&self.trial.layout), FxHashMap::default());
        for (step, last) in
            self.steps.iter().zip(self.last_unaware()).filter_map(|(step, it)| Some((step, it?)))
        {
            for work in Work::of(step) {
                if let Work::Tie(piece) = work {
                    ties.extend(fitter.find_tie(&piece).map(|tie| (tie, last)));
                }
            }
        }
        ties
    }
}
