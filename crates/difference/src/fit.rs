//! Working out the edit for a difference: first its shapes and ties, and then as few writes as meet its aims.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use loft_authoring::{Fit, Refitter, is_wanted};
use loft_layout::{FreezeView, Id, Layout, Piece, Request, Value};
use loft_piping::ShapePiping;
use rustc_hash::FxHashSet;

use crate::meet::{Target, meet, meet_through_bounds, writable, write_missed};
use crate::plan::tie_in_words;
use crate::{
    Aim, Base, Change, Difference, Doubt, Kept, Plan, Question, Trial, attribute_of, find_same, gist_of,
    judge, pieces_of, removal_of, value_of,
};

/// What has happened to a layout apart from a difference.
pub struct Setting<'a> {
    /// As in a [`Base`].
    pub work_since: &'a dyn Fn(&Change) -> Option<String>,
    /// The values that have been left out of the difference.
    pub kept: Vec<Kept>,
    /// What is to be asked in any case.
    pub questions: Vec<Question>,
    /// The origins of the shapes of which every value is an aim, also one that is right already.
    pub whole: FxHashSet<Id>,
}

impl Difference {
    /// Works out the edit for a solved layout. Its shapes and ties come back under their own ids, where those are free.
    pub fn fit(self, now: &Layout, setting: Setting) -> Plan {
        self.fit_with_result(now, setting).0
    }

    pub(crate) fn fit_with_result(mut self, now: &Layout, mut setting: Setting) -> (Plan, Layout) {
        self.spare_other_types(now, &mut setting.kept);
        loop {
            let (plan, after) = self.attempt(now, &setting);
            let (spoilers, count) = (spoilers(now, &after, &setting.kept), self.tie.len());
            self.tie.retain(|tie| {
                let Some(name) = spoilers.iter().next().and_then(|_| spoilers.get(&gist_of(tie))) else {
                    return true;
                };
                let message = format!("left out: {} would change {name}", tie_in_words(tie));
                setting.questions.push(Question::new(Doubt::Misfit, message));
                false
            });
            if self.tie.len() == count {
                return (plan, after);
            }
        }
    }

    fn attempt(&self, now: &Layout, setting: &Setting) -> (Plan, Layout) {
        let Setting { work_since, kept, questions, whole } = setting;
        // A shape from a sister may be newer than anything here.
        let origins = self.make.iter().flat_map(|it| it.shapes()).map(|it| it.1.origin.time() + 1);
        let mut trial = Trial::on(now, origins.max().unwrap_or(0));
        trial.questions.clone_from(questions);
        trial.questions.extend(self.unplaced.iter().map(|name| {
            let why = "the release's query no longer finds its part, and nothing ties them to that";
            Question::new(Doubt::Misfit, format!("left out: {name:.80}, and any such shape: {why}"))
        }));
        trial.questions.extend(self.assumed.iter().map(|name| {
            let why = "the release's query no longer finds its part, and they are tied to that";
            Question::new(Doubt::Misfit, format!("carried too: {name:.80}, and any such shape: {why}"))
        }));
        self.take_away(now, &mut trial);
        self.add_attributes(&mut trial);
        self.mend(&mut trial);
        self.bring(&mut trial);

        let mut stays = self.near(now, &trial);
        let mut aims = self.aims.clone();
        aims.extend(stays.extract_if(.., |it| whole.contains(&it.shape.1.origin)));
        // The bounds that stay need it.
        aims.retain(|it| it.to != Value::Absent || !is_for_wanted(&trial.layout, it));
        aims.sort_by_key(|it| !it.is_source);
        let own = FxHashSet::from_iter(kept.iter().map(|it| (it.shape.origin, &it.field)));
        let own = Vec::from_iter(
            stays.extract_if(.., |it| it.is_source && own.contains(&(it.shape.1.origin, &it.field))),
        );
        let (firm, mut stays) =
            (targets(&trial.layout, aims.iter().chain(&own)), targets(&trial.layout, &stays));
        stays.extend(self.make.iter().flat_map(|piece| rounded_on_return(&trial.layout, piece)));
        meet(&mut trial, &firm, &stays);
        if trial.layout.has_relations() {
            let places = aims.iter().filter(|it| !is_for_wanted(&trial.layout, it));
            let places = targets(&trial.layout, places);
            meet_through_bounds(&mut trial, &places);
        }
        self.turn_with_pipes(now, &mut trial, &mut aims);
        aims.retain(|it| !is_for_wanted(&trial.layout, it));
        judge(&Base { aims: &aims, kept, may_ripple: false, work_since }, now, trial)
    }

    /// The newest go first, since an id passes to a newer namesake.
    fn take_away(&self, now: &Layout, trial: &mut Trial) {
        let doomed = self.delete.iter().filter_map(|it| now.shape_by(it.1));
        let doomed = BTreeMap::from_iter(doomed.map(|it| (Reverse(it.id()), it)));
        let deletions = doomed.values().map(|it| Request::Delete { shape: it.name().into() });
        trial.make(&Vec::from_iter(deletions));

        let (layout, mut fitter) = (&trial.layout, Refitter::new(&trial.layout));
        let mut ties = BTreeSet::new();
        let coming = std::cell::LazyCell::new(|| FxHashSet::from_iter(self.tie.iter().map(gist_of)));
        let id_of = |tie: &Piece| tie.request().stated().map(|it| it.0.to_owned());
        let returning = std::cell::LazyCell::new(|| {
            FxHashSet::from_iter(self.tie.iter().map(|it| (id_of(it), gist_of(it))))
        });
        for tie in self.untie.iter().filter(|it| !returning.contains(&(id_of(it), gist_of(it)))) {
            let Some(id) = find_same(&mut fitter, layout, tie) else {
                let other =
                    pieces_of(layout, fitter.find_tie(tie)).into_values().map(|it| gist_of(&it)).next();
                if other.is_some_and(|other| !coming.contains(&other)) {
                    let message =
                        format!("{} now adjusts other attributes, and is left out", tie_in_words(tie));
                    trial.questions.push(Question::changed(message));
                }
                continue;
            };
            fitter.drop(id);
            match frozen_with(layout, tie, |shape| doomed.contains_key(&Reverse(shape))) {
                Some(question) => trial.questions.push(question),
                None => _ = ties.insert(id),
            }
        }
        trial.make(&Vec::from_iter(ties.into_iter().rev().filter_map(|id| removal_of(layout, id))));
    }

    /// A constraint cannot be defined while an attribute that it reads is absent.
    fn add_attributes(&self, trial: &mut Trial) {
        let absent =
            self.aims.iter().filter(|it| it.is_source && it.value_in(&trial.layout) == Some(Value::Absent));
        let absent = targets(&trial.layout, absent);
        write_missed(trial, &writable(&trial.layout, &absent));
    }

    /// The shapes that a freeze lacks come back by a mending, so that it holds them again.
    fn mend(&self, trial: &mut Trial) {
        let (layout, mut fitter) = (&trial.layout, Refitter::new(&trial.layout));
        let lacking = |freeze: FreezeView| {
            let gone =
                FxHashSet::from_iter(freeze.deletions().iter().filter(|it| !it.is_back).map(|it| it.origin));
            let is_lacking = |piece: &&Piece| piece.shapes().iter().any(|it| gone.contains(&it.1.origin));
            let pieces = Vec::from_iter(self.make.iter().filter(is_lacking));
            (!pieces.is_empty()).then(|| (freeze.sign().clone(), pieces))
        };
        let Some((sign, pieces)) = layout.freezes().find_map(lacking) else { return };
        let mut requests = Vec::from_iter(pieces.iter().flat_map(|it| fitter.remake(it)));
        requests.push(Request::Mend { freeze: sign.name.clone() });
        let renamed = Vec::from_iter(fitter.renamed().iter().map(renaming));
        if trial.make_whole(requests).is_err() {
            return;
        }
        trial.questions.extend(renamed);
        for piece in pieces {
            let Some(shape) = piece.shapes().first().and_then(|it| trial.layout.shape_by(it.1)) else {
                continue;
            };
            if piece.restated(|_, _| shape.name().into()) != shape.request() {
                let message = format!("{} comes with the values that it has in {sign}", shape.name());
                trial.questions.push(Question::new(Doubt::Frozen, message).at(shape));
            }
        }
    }

    fn bring(&self, trial: &mut Trial) {
        let (mut fitter, mut requests) = (Refitter::new(&trial.layout), Vec::new());
        for piece in &self.make {
            if piece.shapes().iter().all(|it| fitter.shape(it.1).is_none()) {
                requests.extend(fitter.remake(piece));
            }
        }
        trial.questions.extend(fitter.renamed().iter().map(renaming));
        let mut misfit = |message| trial.questions.push(Question::new(Doubt::Misfit, message));
        for piece in &self.tie {
            match fitter.tie(piece) {
                Fit::Now(tie) => requests.push(tie),
                Fit::Later(_) => {
                    misfit(format!("left out: {} names a shape that is not there", tie_in_words(piece)))
                }
                Fit::There => {}
            }
        }
        trial.make(&requests);
    }

    /// Mirrors the old fittings that come back onto pipes which have been mirrored since. They are then not meant to be as they were.
    fn turn_with_pipes(&self, now: &Layout, trial: &mut Trial, aims: &mut Vec<Aim>) {
        let (mut turned, mut values) = (FxHashSet::default(), Vec::new());
        for piece in &self.make {
            let shape = piece.shapes().first().map(|it| it.1).filter(|it| now.shape_by(*it).is_none());
            let Some((shape, fitting)) = shape.and_then(|it| Some((it, trial.layout.shape_by(it)?))) else {
                continue;
            };
            // A sister's difference from release 0.5.0 does not say, and its fittings have never been on these pipes.
            let is_returning = piece.had_missed_a_turn() || piece.way_of_its_pipe().is_some();
            let writes =
                if is_returning { fitting.writes_on_return(piece) } else { fitting.turning_with_its_pipe() };
            turned.extend((!writes.is_empty()).then_some(shape));
            values.extend(writes);
        }
        trial.make((!values.is_empty()).then_some(Request::Set { values }).as_slice());
        aims.retain(|it| !turned.contains(&it.shape.1));
    }

    /// To stay as it is, all else that its aims and the new constraints could move. Sources come first.
    fn near(&self, now: &Layout, Trial { layout, requests, .. }: &Trial) -> Vec<Aim> {
        let aims = self.aims.iter().filter_map(|it| Some((layout.shape_by(it.shape.1)?, &it.field)));
        let aimed = FxHashSet::from_iter(aims.clone().map(|(shape, field)| (shape.id(), field)));
        let defined = requests.iter().filter_map(|it| match it {
            Request::Define { constraint, .. } => layout.raw().constraint_named(constraint),
            _ => None,
        });
        let terms = defined
            .flat_map(|con| layout.raw().solver().terms(con))
            .map(|it| layout.raw().attribute_view(it));
        let near =
            layout.all_after(aims.filter_map(|(shape, field)| attribute_of(shape, field)).chain(terms));
        let near = near.into_iter().filter(|it| !aimed.contains(&(it.shape().id(), it.field())));
        let mut stays = Vec::from_iter(near.filter_map(|it| {
            let (shape, field) = (now.shape_with(it.shape().id())?, it.field().clone());
            let (to, is_source) =
                (value_of(shape, &field), attribute_of(shape, &field).is_some_and(|it| it.is_source()));
            Some(Aim { shape: (shape.name().into(), shape.handle()), field, from: to.clone(), to, is_source })
        }));
        stays.sort_by_key(|it| !it.is_source);
        stays
    }
}

/// The numbers of a returning shape that its ties have only rounded, since they now flow the other way.
fn rounded_on_return(layout: &Layout, piece: &Piece) -> Vec<Target> {
    const ROUNDING: u64 = 5;
    let shape = piece.shapes().first().and_then(|it| layout.shape_by(it.1));
    let (Request::Create { values, .. }, Some(shape)) = (piece.request(), shape) else { return Vec::new() };
    let target = |(name, value): &(String, Value)| {
        let attribute = shape.attribute(name)?;
        let (Value::Number(now), Value::Number(then)) = (attribute.value(), value) else { return None };
        let target = || Target { shape: shape.id(), field: attribute.field().clone(), value: value.clone() };
        (1..=ROUNDING).contains(&now.abs_diff(*then)).then(target)
    };
    values.iter().filter_map(target).collect()
}

/// Whether an aim is for where a bounded shape is wanted. That only serves the aim for where the shape is.
fn is_for_wanted(layout: &Layout, aim: &Aim) -> bool {
    layout.shape_by(aim.shape.1).and_then(|it| attribute_of(it, &aim.field)).is_some_and(is_wanted)
}

fn renaming([old, new]: &[String; 2]) -> Question {
    Question::new(Doubt::Misfit, format!("{old} comes as {new}, since another shape has its id"))
}

fn targets<'a>(layout: &Layout, aims: impl IntoIterator<Item = &'a Aim>) -> Vec<Target> {
    let target = |it: &Aim| {
        Some(Target {
            shape: layout.shape_by(it.shape.1)?.id(),
            field: it.field.clone(),
            value: it.to.clone(),
        })
    };
    aims.into_iter().filter_map(target).collect()
}

/// The gists of the new constraints on each source that was to be kept and has changed, with that source's name.
fn spoilers(now: &Layout, after: &Layout, kept: &[Kept]) -> BTreeMap<String, String> {
    let mut spoilers = BTreeMap::new();
    for Kept { shape, field, .. } in kept {
        if let [Some(old), Some(new)] = [now, after].map(|it| attribute_of(it.shape_by(*shape)?, field))
            && old.is_source()
            && old.value() != new.value()
        {
            let ties = pieces_of(after, new.ties().filter(|&id| !now.has_constraint(id)));
            spoilers.extend(ties.values().map(|tie| (gist_of(tie), old.name())));
        }
    }
    spoilers
}

/// A tie stays if all its shapes are frozen, or if it was to go with a shape that a freeze has spared.
pub fn frozen_with(layout: &Layout, tie: &Piece, is_doomed: impl Fn(Id) -> bool) -> Option<Question> {
    let shapes = Vec::from_iter(tie.shapes().iter().filter_map(|it| layout.shape_by(it.1)));
    let are_all_frozen = shapes.iter().all(|it| it.freeze().is_some());
    let freeze =
        shapes.iter().filter(|it| are_all_frozen || is_doomed(it.id())).find_map(|it| it.freeze())?;
    let what = format!("{} stays: it ties a shape in", tie.request().stated()?.0);
    Some(Question::new(Doubt::Frozen, freeze.refusal(&what).message))
}
