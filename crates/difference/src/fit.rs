//! Working out the edit for a difference: first its shapes and ties, and then as few writes as meet its aims.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use loft_authoring::{Fit, Refitter};
use loft_layout::{Field, Id, Layout, Piece, Request, Value, attribute_name};
use rustc_hash::FxHashSet;

use crate::plan::in_words;
use crate::trial::Trial;
use crate::{Deed, Did, Difference, Doubt, Plan, Question, attribute_of, removal_of, value_of};

/// A write may make another source give way, which is then written too, at most so many times over.
const MOST_ROUNDS: usize = 8;

/// An attribute of the trial's layout.
type Place = (Id, Field);

struct Target {
    place: Place,
    value: Value,
    is_written: bool,
}

fn value_at(layout: &Layout, (shape, field): &Place) -> Option<Value> {
    layout.shape_with(*shape).map(|shape| value_of(shape, field))
}

impl Target {
    fn is_met(&self, layout: &Layout) -> bool {
        // An attribute that a constraint names cannot be absent.
        let is_it = |value: Value| {
            value == self.value || self.is_written && value == self.value.or_empty(&self.place.1)
        };
        value_at(layout, &self.place).is_some_and(is_it)
    }

    fn is_held(&self, layout: &Layout) -> bool {
        let raw = layout.raw();
        raw.attr_of(self.place.0, &self.place.1).is_some_and(|attr| raw.attribute_view(attr).is_locked())
    }
}

impl Difference {
    /// Works out the edit for a solved layout. Its shapes and ties come back under their own ids, where those are free.
    pub fn fit(&self, now: &Layout, mut questions: Vec<Question>) -> Plan {
        // A shape from a sister may be newer than anything here.
        let origins = self.make.iter().flat_map(|it| it.shapes()).map(|it| it.1.origin.time() + 1);
        let mut trial = Trial::on(now, origins.max().unwrap_or(0));
        let ties = |layout: &Layout| layout.constraint_count() + layout.check_count();
        let mut deeds = self.take_away(now, &mut trial);
        let fewest_ties = ties(&trial.layout);
        self.bring(&mut trial);

        let (mut targets, aimed) = self.targets(now, &trial);
        let places = BTreeSet::from_iter(targets.iter().map(|it| it.place.clone()));
        let (mut holds, raw, mut index) = (trial.layout.holds(), trial.layout.raw(), 0..);
        targets.retain(|Target { place: (shape, field), .. }| {
            index.next() < Some(aimed)
                || raw.attr_of(*shape, field).is_none_or(|attr| holds.on(attr) == loft_layout::Hold::Free)
        });
        aim(&mut trial, &mut targets, aimed, |layout| alterations(now, layout, &places), &mut deeds);

        let Trial { layout, requests, questions: more, .. } = trial;
        questions.extend(more);
        questions.sort_by_key(|it| it.doubt);
        let (defined, removed) = (ties(&layout) - fewest_ties, ties(now) - fewest_ties);
        Plan { requests, deeds, defined, removed, questions }
    }

    /// The newest go first, since an id passes to a newer namesake.
    fn take_away(&self, now: &Layout, trial: &mut Trial) -> Vec<Deed> {
        let doomed = self.delete.iter().filter_map(|it| now.shape_by(it.1));
        let doomed = BTreeMap::from_iter(doomed.map(|it| (Reverse(it.id()), it)));
        let deletions = doomed.values().map(|it| Request::Delete { shape: it.name().into() });
        trial.make(&Vec::from_iter(deletions));

        let (layout, mut fitter) = (&trial.layout, Refitter::new(&trial.layout));
        let mut ties = BTreeSet::new();
        for tie in &self.untie {
            let Some(id) = fitter.find_tie(tie) else { continue };
            fitter.drop(id);
            match frozen_with(layout, tie, |shape| doomed.contains_key(&Reverse(shape))) {
                Some(question) => trial.questions.push(question),
                None => _ = ties.insert(id),
            }
        }
        trial.make(&Vec::from_iter(ties.into_iter().rev().filter_map(|id| removal_of(layout, id))));
        let gone = doomed.into_values().rev().filter(|it| trial.layout.shape_with(it.id()).is_none());
        gone.map(|it| Deed::whole(it, Did::Delete)).collect()
    }

    fn bring(&self, trial: &mut Trial) {
        let (mut fitter, mut requests) = (Refitter::new(&trial.layout), Vec::new());
        let mut misfit = |message| trial.questions.push(Question::new(Doubt::Misfit, message));
        for piece in &self.make {
            if piece.shapes().iter().all(|it| fitter.shape(it.1).is_none()) {
                requests.extend(fitter.remake(piece));
            }
        }
        for [old, new] in fitter.renamed() {
            misfit(format!("{old} comes as {new}, since another shape has its id"));
        }
        for piece in &self.tie {
            match (fitter.tie(piece), piece.request().stated()) {
                (Fit::Now(tie), _) => requests.push(tie),
                (Fit::Later(_), Some((id, text))) => {
                    misfit(format!("left out: {id}, `{text:.120}`, names a shape that is not there"))
                }
                _ => {}
            }
        }
        trial.make(&requests);
    }

    /// Its aims, and how many those are. Then, to stay as it is, all else that they and the new constraints could move.
    fn targets(&self, now: &Layout, Trial { layout, requests, .. }: &Trial) -> (Vec<Target>, usize) {
        let target = |place, value| Target { place, value, is_written: false };
        let (sources, followers): (Vec<_>, Vec<_>) = self.aims.iter().partition(|it| it.is_source);
        let aims =
            sources.into_iter().chain(followers).filter_map(|it| Some((layout.shape_by(it.shape.1)?, it)));
        let mut targets = Vec::from_iter(
            aims.clone().map(|(shape, it)| target((shape.id(), it.field.clone()), it.to.clone())),
        );
        let aimed = FxHashSet::from_iter(aims.clone().map(|(shape, it)| (shape.id(), &it.field)));

        let defined = requests.iter().filter_map(|it| match it {
            Request::Define { constraint, .. } => layout.raw().constraint_named(constraint),
            _ => None,
        });
        let terms = defined
            .flat_map(|con| layout.raw().solver().terms(con))
            .map(|it| layout.raw().attribute_view(it));
        let mut near =
            layout.all_after(aims.filter_map(|(shape, it)| attribute_of(shape, &it.field)).chain(terms));
        near.retain(|it| !aimed.contains(&(it.shape().id(), it.field())));
        near.sort_by_cached_key(|it| {
            let was = now.shape_with(it.shape().id()).and_then(|shape| attribute_of(shape, it.field()));
            !was.is_some_and(|it| it.is_source())
        });
        let (places, count) = (near.iter().map(|it| (it.shape().id(), it.field().clone())), targets.len());
        targets.extend(places.filter_map(|place| value_at(now, &place).map(|value| target(place, value))));
        (targets, count)
    }
}

/// A tie stays if all its shapes are frozen, or if it was to go with a shape that a freeze has spared.
fn frozen_with(layout: &Layout, tie: &Piece, is_doomed: impl Fn(Id) -> bool) -> Option<Question> {
    let shapes = Vec::from_iter(tie.shapes().iter().filter_map(|it| layout.shape_by(it.1)));
    let are_all_frozen = shapes.iter().all(|it| it.freeze().is_some());
    let freeze =
        shapes.iter().filter(|it| are_all_frozen || is_doomed(it.id())).find_map(|it| it.freeze())?;
    let what = format!("{} stays: it ties a shape in", tie.request().stated()?.0);
    Some(Question::new(Doubt::Frozen, freeze.refusal(&what).message))
}

/// Writes each target that is missed, at most once. Returns whether all are then met.
fn write_missed(trial: &mut Trial, targets: &mut [Target]) -> bool {
    for _ in 0..MOST_ROUNDS {
        let made = trial.requests.len();
        for target in targets.iter_mut() {
            let layout = &trial.layout;
            if target.is_written || target.is_met(layout) || target.is_held(layout) {
                continue;
            }
            let Some(shape) = layout.shape_with(target.place.0) else { continue };
            let name = attribute_of(shape, &target.place.1)
                .map_or_else(|| attribute_name(&shape.name(), target.place.1.name()), |it| it.name());
            trial.make(&[Request::Set { values: vec![(name, target.value.clone())] }]);
            target.is_written = true;
        }
        if trial.requests.len() == made {
            break;
        }
    }
    targets.iter().all(|it| it.is_met(&trial.layout))
}

/// Meets every target if it can. If not, the first `aimed` win, and pull along what was to stay.
fn aim(
    trial: &mut Trial,
    targets: &mut [Target],
    aimed: usize,
    look: impl Fn(&Trial) -> Vec<Deed>,
    deeds: &mut Vec<Deed>,
) {
    write_missed(trial, &mut targets[aimed..]);
    write_missed(trial, &mut targets[..aimed]);
    let (layout, mut seen) = (&trial.layout, look(trial));
    let missed = targets.iter().enumerate().filter(|(_, it)| !it.is_met(layout));
    let missed = Vec::from_iter(missed.filter_map(|(at, it)| miss(layout, it, at < aimed)));
    let (made, asked) = (trial.requests.len(), trial.questions.len());
    if !missed.is_empty() {
        targets[aimed..].iter_mut().for_each(|it| it.is_written = false);
        if write_missed(trial, targets) {
            seen = look(trial);
        } else {
            trial.requests.truncate(made);
            trial.questions.splice(asked.., missed);
        }
    }
    deeds.append(&mut seen);
}

fn miss(
    layout: &Layout,
    Target { place: (shape, field), value, .. }: &Target,
    is_aim: bool,
) -> Option<Question> {
    let shape = layout.shape_with(*shape)?;
    let (found, wanted) = (in_words(&value_of(shape, field)), in_words(value));
    Some(match attribute_of(shape, field).and_then(|it| it.held_by()).or(shape.freeze()) {
        Some(freeze) => {
            let what = format!(
                "{} cannot become {wanted}: it is held by",
                attribute_name(&shape.name(), field.name())
            );
            Question::new(Doubt::Frozen, freeze.refusal(&what).message)
        }
        None if is_aim => {
            Question::about(Doubt::Missed, shape, field, &format!("would be {found}, and not {wanted}"))
        }
        None => Question::about(
            Doubt::Missed,
            shape,
            field,
            &format!("would be pulled along, from {wanted} to {found}"),
        ),
    })
}

/// The shapes that a trial has made, and those that it has altered in some places.
fn alterations(now: &Layout, Trial { layout, requests, .. }: &Trial, places: &BTreeSet<Place>) -> Vec<Deed> {
    let made = requests.iter().filter_map(|it| match it {
        Request::Create { shape, .. } => layout.shape(shape),
        _ => None,
    });
    let mut deeds = Vec::from_iter(made.map(|it| Deed::whole(it, Did::Create)));
    for (id, field) in places {
        let Some((old, new)) = now.shape_with(*id).zip(layout.shape_with(*id)) else { continue };
        let values = [old, new].map(|shape| value_of(shape, field));
        if values[0] == values[1] {
            continue;
        }
        match deeds.last_mut().filter(|it| it.handle == old.handle()) {
            Some(deed) => deed.values.push((field.clone(), values)),
            None => {
                let values = vec![(field.clone(), values)];
                deeds.push(Deed { shape: old.name().into(), handle: old.handle(), did: Did::Alter, values })
            }
        }
    }
    deeds
}
