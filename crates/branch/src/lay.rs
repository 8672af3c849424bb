//! Laying steps on a layout, with the ids that their shapes have there. What no longer fits is left out, with a question.

use std::collections::BTreeSet;

use loft_authoring::{Authoring, Fit, Refitter, is_wanted, repairs_of_bounds_on};
use loft_difference::{Doubt, Question, Trial, attribute_of, frozen_with, in_words, removal_of};
use loft_layout::{Hold, Id, Kept, Layout, Piece, Request, Value, Writer, attribute_name};

use crate::ranks::Ranking;
use crate::seen::Stamp;
use crate::step::{Locked, Part, Step, Write, find, line_of, lines_of};

/// A view's edits are dated this far ahead, so that they outrank the live edits which it merges later.
pub(crate) const AHEAD_US: u64 = 3 << 50;
/// That leaves steps room until the year 2130.
pub(crate) const MAX_TIME_US: u64 = 9 << 49;

/// The writer that a view's steps have in every view. It is none of the live layout's.
pub(crate) fn writer_in_views(writer: u64) -> Writer {
    Writer::from_random(!writer)
}

/// What laying finds, besides its questions.
#[derive(Default)]
pub(crate) struct Notes {
    /// Each piece whose id was taken, and the id that it has.
    pub renamed: Vec<(Piece, String)>,
    /// The ties that were to be removed, and were gone.
    pub gone: Vec<Piece>,
}

pub(crate) fn lay_step(trial: &mut Trial, stamp: Stamp, step: &Step, notes: &mut Notes) {
    let (mut rankings, mut since_us) = (&step.rankings[..], next_time_us(&trial.layout));
    for (count, part) in (1..).zip(&step.parts) {
        lay(trial, stamp, part, notes);
        if step.joined.contains(&(count - 1)) {
            trial.layout.join_edits_since(since_us);
        }
        let due;
        (due, rankings) =
            rankings.split_at(rankings.partition_point(|it| it.after.min(step.parts.len()) <= count));
        lay_rankings(trial, due);
        if !step.joined.contains(&count) {
            since_us = next_time_us(&trial.layout);
        }
    }
    repair_bounds(trial, step);
}

/// A step has the formula for the bounds that its author knew of. No server repairs a branch, so this does what one would.
fn repair_bounds(trial: &mut Trial, step: &Step) {
    let pieces = step.parts.iter().flat_map(|part| match part {
        Part::Tie(pieces) | Part::Untie(pieces) if trial.layout.has_relations() => &pieces[..],
        _ => &[],
    });
    let relations =
        pieces.filter(|it| matches!(it.request(), Request::Check { rule, .. } if Kept::of(rule).is_some()));
    let lines = BTreeSet::from_iter(relations.flat_map(lines_of));
    for repair in repairs_of_bounds_on(lines.into_iter().filter_map(|it| find(&trial.layout, it))) {
        if let Ok((Request::Batch(mut spelled), _)) = trial.layout.spell_out(trial.writer, &repair) {
            spelled.retain(|it| !matches!(it, Request::Verbatim | Request::Repair { .. }));
            trial.make(&spelled);
        }
    }
}

/// The earliest time that the next part can have. No live edit's is as late.
pub(crate) fn next_time_us(layout: &Layout) -> u64 {
    AHEAD_US.max(layout.latest_time() + 1)
}

/// They take the writer and the time of the part before.
pub(crate) fn lay_rankings(trial: &mut Trial, rankings: &[Ranking]) {
    trial.make(&Vec::from_iter(rankings.iter().filter_map(|it| it.request(&trial.layout))));
}

pub(crate) fn lay(trial: &mut Trial, Stamp { time_us, writer }: Stamp, part: &Part, notes: &mut Notes) {
    let Trial { layout, questions, .. } = trial;
    let requests = match part {
        Part::Create(pieces) => creations(layout, pieces, questions, &mut notes.renamed),
        Part::Tie(pieces) => ties(layout, pieces, questions, &mut notes.renamed),
        Part::Untie(pieces) => removals(layout, pieces, questions, &mut notes.gone),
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
    (trial.time_us, trial.writer) = (time_us.min(MAX_TIME_US) + AHEAD_US, writer_in_views(writer));
    trial.make(&requests);
    if let Part::Write(writes) = part {
        trial
            .questions
            .extend(writes.iter().flat_map(|it| &it.locked).filter_map(|it| miss(&trial.layout, it)));
    }
}

/// The question about a write that went through, if what it was worked out from has changed, so that it comes to another value.
fn miss(layout: &Layout, write: &Locked) -> Option<Question> {
    let (shape, aim) = (find(layout, write.line)?, write.value.as_ref()?);
    let found = attribute_of(shape, &write.field).map(|it| it.value()).filter(|it| it != aim)?;
    Some(Question::about(
        Doubt::Missed,
        shape,
        &write.field,
        &format!("would be {}, and not {}", in_words(&found), in_words(aim)),
    ))
}

fn misfit(message: String) -> Question {
    Question::new(Doubt::Misfit, message)
}

fn creations(
    layout: &Layout,
    pieces: &[Piece],
    questions: &mut Vec<Question>,
    renamed: &mut Vec<(Piece, String)>,
) -> Vec<Request> {
    let (mut fitter, mut requests) = (Refitter::new(layout), Vec::new());
    for piece in pieces.iter().filter(|it| matches!(it.request(), Request::Create { .. })) {
        if piece.shapes().iter().all(|it| fitter.shape(it.1).is_none()) {
            let known = fitter.renamed().len();
            requests.extend(fitter.remake(piece));
            if let Some([old, new]) = fitter.renamed().get(known) {
                questions.push(misfit(format!("{old} comes as {new}, since another shape has its id")));
                renamed.push((piece.clone(), new.clone()));
            }
        }
    }
    requests
}

fn ties(
    layout: &Layout,
    pieces: &[Piece],
    questions: &mut Vec<Question>,
    renamed: &mut Vec<(Piece, String)>,
) -> Vec<Request> {
    let (mut fitter, mut requests) = (Refitter::new(layout), Vec::new());
    for piece in pieces {
        let Some((id, text)) = piece.request().stated() else { continue };
        match fitter.tie(piece) {
            Fit::There => {}
            Fit::Now(request) => {
                renamed
                    .extend(request.stated().filter(|it| it.0 != id).map(|it| (piece.clone(), it.0.into())));
                requests.push(request)
            }
            Fit::Later(_) => questions
                .push(misfit(format!("left out: {id}, `{text:.120}`, names a shape that has been deleted"))),
        }
    }
    requests
}

fn removals(
    layout: &Layout,
    pieces: &[Piece],
    questions: &mut Vec<Question>,
    gone: &mut Vec<Piece>,
) -> Vec<Request> {
    let (mut fitter, mut requests) = (Refitter::new(layout), Vec::new());
    let found = Vec::from_iter(pieces.iter().map(|it| fitter.find_tie(it).inspect(|&id| fitter.drop(id))));
    for (piece, &id) in pieces.iter().zip(&found) {
        let id = id.or_else(|| successor(layout, piece).filter(|&id| !found.contains(&Some(id))));
        match (id, frozen_with(layout, piece, |_| false)) {
            (None, _) => gone.push(piece.clone()),
            (Some(_), Some(question)) => questions.push(question),
            (Some(id), None) => requests.extend(removal_of(layout, id)),
        }
    }
    requests
}

/// The tie that has another's id and shapes, and says something else by now, as when its gap has been changed.
fn successor(layout: &Layout, tie: &Piece) -> Option<Id> {
    let (id, lines): (_, BTreeSet<_>) = match tie.request() {
        Request::Define { constraint, .. } => {
            layout.constraint(constraint).map(|it| (it.id(), it.shapes().map(line_of).collect()))?
        }
        Request::Check { check, .. } => {
            layout.check(check).map(|it| (it.id(), it.shapes().map(line_of).collect()))?
        }
        _ => return None,
    };
    (lines == lines_of(tie)).then_some(id)
}

fn set(layout: &Layout, writes: &[Write], questions: &mut Vec<Question>) -> Option<Request> {
    let (mut holds, mut values) = (layout.holds(), Vec::with_capacity(writes.len()));
    let is_given = |it: &&Write| it.field.is_further() && it.value != Value::Absent;
    let given = BTreeSet::from_iter(writes.iter().filter(is_given).map(|it| (it.shape.1, it.field.name())));
    for Write { shape, field, value, .. } in writes {
        if *value == Value::Absent && given.contains(&(shape.1, field.name())) {
            continue;
        }
        let cannot = |name: &str, why| format!("{name} cannot become {}: {why}", in_words(value));
        let Some(found) = find(layout, shape.1) else {
            questions
                .push(misfit(cannot(&attribute_name(&shape.0, field.name()), "its shape has been deleted")));
            continue;
        };
        let attribute = attribute_of(found, field);
        // A colleague's bound has come to need it.
        if *value == Value::Absent && attribute.is_some_and(is_wanted) {
            continue;
        }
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
    // By themselves they would be refused.
    (!values.is_empty()).then_some(())?;
    values.extend(writes.iter().flat_map(|it| &it.locked).filter_map(|write| {
        let attribute = attribute_of(find(layout, write.line)?, &write.field)?;
        let value = match holds.on(attribute.attr()) {
            Hold::Locked => write.value.clone().unwrap_or_else(|| attribute.value()),
            Hold::Free => write.value.clone()?,
            _ => return None,
        };
        Some((attribute.name(), value))
    }));
    Some(Request::Set { values })
}
