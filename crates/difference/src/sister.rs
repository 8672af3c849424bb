//! Carrying a difference to another layout. Where that has gone its own way, its own values stay.

use std::collections::{BTreeMap, BTreeSet};

use loft_authoring::Refitter;
use loft_layout::{Field, Handle, Id, Layout, Piece, Request, ShapeView, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::carried::{Carried, Print};
use crate::names::by_names;
use crate::{
    Change, Difference, Doubt, Kept, Plan, Question, Setting, attribute_of, find_same, in_words,
    tie_in_words, value_by_name, value_of,
};

fn otherwise(own: &Value, released: &Value) -> Option<String> {
    (own != released).then(|| format!("is {} here, and not {}", in_words(own), in_words(released)))
}

fn are_spellings(a: &str, b: &str) -> bool {
    a != b && loft_layout::name_key(a) == loft_layout::name_key(b)
}

/// `going` has the attributes that a difference takes away, by origin.
fn spelt_otherwise(shape: ShapeView, field: &Field, going: &FxHashSet<(Id, Field)>) -> Option<String> {
    let mut twins = shape.attributes().filter(|it| are_spellings(it.field().name(), field.name()));
    let twin = twins.find(|it| !going.contains(&(shape.origin(), it.field().clone())))?;
    Some(format!("is spelt {} here, which is {}", twin.field_name(), in_words(&twin.value())))
}

impl Difference {
    /// Fits it to a sister of the layout that it is from. It may have come from anywhere.
    pub fn fit_to_sister(mut self, sister: &Layout) -> Plan {
        let mut questions = self.match_by_id(sister);
        let going =
            FxHashSet::from_iter(self.delete.iter().filter_map(|it| Some(sister.shape_by(it.1)?.id())));
        let whole = self.make.iter().flat_map(|it| it.shapes()).chain(&self.delete);
        let (whole, mut absent) = (FxHashSet::from_iter(whole.map(|it| it.1)), BTreeSet::new());
        let (mut kept, mut released) = (Vec::new(), FxHashMap::default());
        let erased = self
            .aims
            .iter()
            .filter(|it| it.to == Value::Absent && it.value_in(sister).as_ref() == Some(&it.from));
        let erased = FxHashSet::from_iter(erased.map(|it| (it.shape.1.origin, it.field.clone())));
        let names = by_names(&self.aims);
        self.aims.retain(|aim| {
            let (name, handle) = &aim.shape;
            let Some(shape) = sister.shape_by(*handle) else {
                absent.extend((!whole.contains(handle)).then(|| name.clone()));
                return true;
            };
            let named = names.get(&(handle.origin, aim.field.name().into()));
            let [from, to] = named.map_or([&aim.from, &aim.to], |it| it.each_ref());
            if going.contains(&shape.id()) {
                released.insert((shape.id(), aim.field.name().to_owned()), from.clone());
                return false;
            }
            let own = value_by_name(shape, &aim.field);
            let why = otherwise(&own, from)
                .or_else(|| spelt_otherwise(shape, &aim.field, &erased).filter(|_| own == Value::Absent));
            let Some(why) = why.filter(|_| own != *to) else { return true };
            kept.push(Kept { shape: shape.handle(), field: aim.field.clone(), why });
            false
        });
        let absent = absent.into_iter().map(|name| format!("left out: there is no {name} here"));
        questions.extend(absent.map(|message| Question::new(Doubt::Misfit, message)));

        let known = self.leave_out_dropped_ties(sister, &mut questions);
        let carried = Carried::to(sister);
        let altered = self.aims.iter().filter(|it| !whole.contains(&it.shape.1));
        let values = BTreeMap::from_iter(altered.map(|it| ((it.shape.1.origin, &it.field), it)));
        let print_of = |change: &Change| match *change {
            Change::Value(shape, field) => {
                let leads_here = attribute_of(shape, field).is_none_or(|it| it.is_source());
                let aim = values.get(&(shape.origin(), field)).filter(|it| it.is_source || leads_here)?;
                Some(Print::of_value(shape.origin(), field, &aim.to))
            }
            Change::Creation(shape) => Some(Print::of_shape(shape.origin(), true)),
            Change::Deletion(shape) => Some(Print::of_shape(shape.origin(), false)),
            Change::Tying(tie) => Some(Print::of_tie(tie, true)),
            Change::Untying(_, tie) => Some(Print::of_tie(tie, false)),
        };
        let work_since = &|change: &Change| match *change {
            Change::Value(shape, field) if going.contains(&shape.id()) => {
                let was = released.get(&(shape.id(), field.name().into())).unwrap_or(&Value::Absent);
                otherwise(&value_by_name(shape, field), was)
            }
            Change::Untying(tie, _) if !known.contains(&tie) => Some("is only here".into()),
            _ => {
                carried.has(&print_of(change)?).then(|| "has been changed back since an earlier apply".into())
            }
        };
        let setting = Setting { work_since, kept, questions, whole: FxHashSet::default() };
        let (mut plan, after) = self.clone().fit_with_result(sister, setting);
        if !plan.requests.is_empty() {
            plan.questions.extend(self.second_spellings(sister, &after));
            let met = values.iter().filter(|&(&(origin, field), aim)| {
                after.shape_of_origin(origin).is_some_and(|it| value_of(it, field) == aim.to)
            });
            let met = met.map(|(&(origin, field), aim)| Print::of_value(origin, field, &aim.to));
            plan.requests.extend(carried.adding(self.things_met_in(&after).into_iter().chain(met)));
        }
        plan
    }

    /// About the names that it brings beside the sister's own. A query or a bill by either would miss the other.
    fn second_spellings(&self, sister: &Layout, after: &Layout) -> Vec<Question> {
        let names = BTreeSet::from_iter(self.aims.iter().map(|it| it.field.name()));
        let question = |name: &str| {
            let own =
                after.further_fields(|it| are_spellings(it, name)).into_iter().map(Field::name).min()?;
            let is_new =
                [sister, after].map(|it| it.further_fields(|it| it == name).is_empty()) == [true, false];
            is_new.then(|| format!("{name} is spelt {own} here, and would come as a second attribute"))
        };
        names.into_iter().filter_map(question).map(Question::changed).collect()
    }

    /// The prints of those of its shapes and ties that a layout has, or lacks, as it should.
    fn things_met_in(&self, layout: &Layout) -> Vec<Print> {
        let made = self.make.iter().flat_map(|it| it.shapes()).map(|it| (it.1, true));
        let shapes = made.chain(self.delete.iter().map(|it| (it.1, false)));
        let shapes = shapes.filter(|&(shape, is_there)| layout.shape_by(shape).is_some() == is_there);
        let mut fitter = Refitter::new(layout);
        let ties = self.untie.iter().map(|it| (it, false)).chain(self.tie.iter().map(|it| (it, true)));
        let ties = ties.filter(|&(tie, is_there)| find_same(&mut fitter, layout, tie).is_some() == is_there);
        let shapes = shapes.map(|(shape, is_there)| Print::of_shape(shape.origin, is_there));
        shapes.chain(ties.map(|(tie, is_there)| Print::of_tie(tie, is_there))).collect()
    }

    /// A tie that the sister has removed or changed is not replaced. Returns the sister's ties that are to go.
    fn leave_out_dropped_ties(&mut self, sister: &Layout, questions: &mut Vec<Question>) -> FxHashSet<Id> {
        let id_of = |tie: &Piece| tie.request().stated().map(|it| it.0.to_owned());
        let (mut fitter, mut known, mut dropped) =
            (Refitter::new(sister), FxHashSet::default(), BTreeSet::new());
        for tie in &self.untie {
            match find_same(&mut fitter, sister, tie) {
                Some(id) => _ = known.insert(id),
                None => {
                    let stays = fitter.find_tie(tie).is_none() && fitter.has_tie(tie);
                    let message = || {
                        format!("{} was made separately here, under another id, and stays", tie_in_words(tie))
                    };
                    questions.extend(stays.then(message).map(Question::changed));
                    dropped.extend(id_of(tie));
                }
            }
        }
        self.tie.retain(|tie| {
            let fits = id_of(tie).is_none_or(|id| !dropped.contains(&id)) || fitter.has_tie(tie);
            let message = || {
                format!(
                    "{} replaces one that was removed or changed here, and is left out",
                    tie_in_words(tie)
                )
            };
            questions.extend((!fits).then(message).map(Question::changed));
            fits
        });
        known
    }

    /// A sister that was imported, or has had the same fix by hand, has shapes of other origins. Those are asked about.
    fn match_by_id(&mut self, sister: &Layout) -> Vec<Question> {
        self.make.retain(|it| matches!(it.request(), Request::Create { .. }));
        [&mut self.tie, &mut self.untie]
            .into_iter()
            .for_each(|ties| ties.retain(|it| it.request().stated().is_some()));
        let pieces = [&self.untie, &self.make, &self.tie].into_iter().flatten().flat_map(|it| it.shapes());
        let all = BTreeSet::from_iter(pieces.chain(&self.delete).chain(self.aims.iter().map(|it| &it.shape)));
        let mut taken = FxHashSet::from_iter(all.iter().filter_map(|it| Some(sister.shape_by(it.1)?.id())));
        let (mut matches, mut questions) = (FxHashMap::default(), Vec::new());
        for (name, handle) in all.into_iter().filter(|it| sister.shape_by(it.1).is_none()) {
            if let Some(namesake) = sister.shape(name).filter(|it| taken.insert(it.id())) {
                matches.insert(*handle, namesake.handle());
                questions.push(Question::changed(format!(
                    "{name} was made separately here, and is matched only by its id"
                )));
            }
        }
        let matched = |handle: Handle| *matches.get(&handle).unwrap_or(&handle);
        for (_, handle) in self.delete.iter_mut().chain(self.aims.iter_mut().map(|it| &mut it.shape)) {
            *handle = matched(*handle);
        }
        let rematched = |piece: &Piece| {
            let meant = |name: &str| piece.shapes().iter().find(|it| it.0 == name).map(|it| matched(it.1));
            Piece::new(piece.request().clone(), meant)
        };
        for pieces in [&mut self.untie, &mut self.make, &mut self.tie] {
            *pieces = pieces.iter().filter_map(rematched).collect();
        }
        questions
    }
}
