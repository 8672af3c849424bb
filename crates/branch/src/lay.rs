//! Laying steps on a layout, with the ids that their shapes have there. What no longer fits is left out, with a question.

use loft_authoring::{Fit, Refitter};
use loft_difference::{Doubt, Question, Trial, attribute_of, in_words, removal_of};
use loft_layout::{Hold, Layout, Piece, Request, attribute_name};

use crate::step::{Part, Step, Write, find};

/// A view's edits are dated this far ahead, so that they outrank the live edits which it merges later.
pub(crate) const AHEAD_US: u64 = 3 << 50;
/// That leaves steps room until the year 2130.
pub(crate) const MAX_TIME_US: u64 = 9 << 49;

pub(crate) fn lay_all<'a>(live: &Layout, steps: impl IntoIterator<Item = &'a Step>) -> Trial {
    let mut trial = Trial::on(live, 0);
    for step in steps {
        step.parts.iter().for_each(|part| lay(&mut trial, step.time_us, part));
    }
    trial
}

pub(crate) fn lay(trial: &mut Trial, time_us: u64, part: &Part) {
    let Trial { layout, questions, .. } = trial;
    let requests = match part {
        Part::Create(pieces) => creations(layout, pieces, questions),
        Part::Tie(pieces) => ties(layout, pieces, questions),
        Part::Untie(pieces) => {
            let mut fitter = Refitter::new(layout);
            let found = pieces.iter().filter_map(|it| fitter.find_tie(it).inspect(|&id| fitter.drop(id)));
            found.filter_map(|id| removal_of(layout, id)).collect()
        }
        Part::Delete(shapes) => {
            let found = shapes.iter().filter_map(|(shape, _)| find(layout, shape.1));
            found.map(|it| Request::Delete { shape: it.name().into() }).collect()
        }
        Part::Write(writes) => Vec::from_iter(set(layout, writes, questions)),
        Part::Pulled(_) => Vec::new(),
        Part::Caution(message) => {
            questions.push(misfit(message.clone()));
            Vec::new()
        }
    };
    trial.time_us = time_us + AHEAD_US;
    trial.make(&requests);
}

fn misfit(message: String) -> Question {
    Question::new(Doubt::Misfit, message)
}

fn creations(layout: &Layout, pieces: &[Piece], questions: &mut Vec<Question>) -> Vec<Request> {
    let (mut fitter, mut requests) = (Refitter::new(layout), Vec::new());
    for piece in pieces.iter().filter(|it| matches!(it.request(), Request::Create { .. })) {
        if piece.shapes().iter().all(|it| fitter.shape(it.1).is_none()) {
            requests.extend(fitter.remake(piece));
        }
    }
    let renamed =
        |[old, new]: &[String; 2]| misfit(format!("{old} comes as {new}, since another shape has its id"));
    questions.extend(fitter.renamed().iter().map(renamed));
    requests
}

fn ties(layout: &Layout, pieces: &[Piece], questions: &mut Vec<Question>) -> Vec<Request> {
    let (mut fitter, mut requests) = (Refitter::new(layout), Vec::new());
    for piece in pieces {
        let Some((id, text)) = piece.request().stated() else { continue };
        match fitter.tie(piece) {
            Fit::There => {}
            Fit::Now(request) => requests.push(request),
            Fit::Later(_) => questions
                .push(misfit(format!("left out: {id}, `{text:.120}`, names a shape that has been deleted"))),
        }
    }
    requests
}

fn set(layout: &Layout, writes: &[Write], questions: &mut Vec<Question>) -> Option<Request> {
    let (mut holds, mut values) = (layout.holds(), Vec::with_capacity(writes.len()));
    for Write { shape, field, value, .. } in writes {
        let cannot = |name: &str, why| format!("{name} cannot become {}: {why}", in_words(value));
        let Some(found) = find(layout, shape.1) else {
            questions
                .push(misfit(cannot(&attribute_name(&shape.0, field.name()), "its shape has been deleted")));
            continue;
        };
        let attribute = attribute_of(found, field);
        let name = attribute.map_or_else(|| attribute_name(&found.name(), field.name()), |it| it.name());
        if attribute.map_or_else(|| !found.is_frozen(), |it| holds.on(it.attr()) == Hold::Free) {
            values.push((name, value.clone()));
        } else if attribute.is_none_or(|it| it.value() != *value) {
            questions.push(
                match attribute.and_then(|it| it.held_by()).or(found.freeze()) {
                    Some(freeze) => {
                        Question::new(Doubt::Frozen, freeze.refusal(&cannot(&name, "it is held by")).message)
                    }
                    None => misfit(cannot(&name, "a constraint holds it")),
                }
                .at(found),
            );
        }
    }
    (!values.is_empty()).then_some(Request::Set { values })
}
