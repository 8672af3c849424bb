//! The values of a branch that have given way to others of its own, through a tie or a freeze that its authors had not seen.

use std::collections::{BTreeMap, BTreeSet};

use loft_authoring::Refitter;
use loft_difference::{Aim, attribute_of};
use loft_layout::{AttributeView, Field, Id, Request, Value};
use rustc_hash::FxHashMap;

use crate::lay::AHEAD_US;
use crate::stack::Stack;
use crate::step::{Part, find, line_of};
use crate::{What, Work};

/// The origin of a shape, and one of its attributes.
type Place = (Id, Field);

impl Stack {
    /// Each as an aim, which is missed. `is_news` tells whether a live constraint or freeze was unseen.
    pub fn displaced(&self, is_news: impl Fn(Id) -> bool) -> Vec<Aim> {
        let (hidden, unseen) = (self.hidden_values(), self.unseen_ties());
        let last_unaware = |cause: Id| match cause.time() < AHEAD_US {
            true => is_news(cause).then_some(usize::MAX),
            false => unseen.get(&cause).copied(),
        };
        let unaware = self.trial.layout.greatest_behind(hidden.iter().map(|it| it.0), last_unaware);
        let displaced = hidden.into_iter().filter(|(it, step, _)| unaware.get(&it.attr()) >= Some(step));
        Vec::from_iter(displaced.map(|(it, _, value)| Aim {
            shape: (it.shape().name().into(), it.shape().handle()),
            field: it.field().clone(),
            from: it.value(),
            to: value.clone(),
            is_source: true,
        }))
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

    /// For each tie of a step, the place of the last step whose author lacked that one.
    fn unseen_ties(&self) -> FxHashMap<Id, usize> {
        let mut last_unaware = vec![None; self.steps.len()];
        for (at, unseen) in self.unseen.iter().enumerate() {
            unseen.iter().for_each(|&earlier| last_unaware[earlier] = Some(at));
        }
        let (mut fitter, mut ties) = (Refitter::new(&self.trial.layout), FxHashMap::default());
        for (step, last) in self.steps.iter().zip(last_unaware).filter_map(|(step, it)| Some((step, it?))) {
            for work in Work::of(step) {
                if let Work::Tie(piece) = work {
                    ties.extend(fitter.find_tie(&piece).map(|tie| (tie, last)));
                }
            }
        }
        ties
    }
}
