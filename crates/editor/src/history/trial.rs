//! Trying a reversal out before it is made. It is made only if a trial shows that it does as it should.
//!
//! - Which attributes are sources decides all else, rounding included. So if all is as the step left it, the edit makes
//!   the same ones sources again, with the same values.
//! - Otherwise it brings back what values it can, unless the step is rigid. Nor does it take back a part of a replacement,
//!   which could leave neither the old constraints nor the new.
//! - Either way it moves no other source, and nothing that a colleague has since chosen or tied. Nor does it take a height
//!   away from what they have since joined to it.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{AttributeView, Id, Layout, Refusal, Request, Value, WrittenBy};

use super::Step;
use super::known::Forerunners;
use super::revert::{Case, Deed, Held, Reversal};
use crate::{Editor, Host};

/// Undoing gives up when this many of its parts have been refused.
const MOST_REFUSALS: usize = 32;
/// A write may make another source give way, which is then written too, at most so many times.
const MOST_ROUNDS: usize = 8;

/// What an attribute must show afterwards.
struct Aim {
    value: Value,
    /// It must be a source.
    is_source: bool,
    /// It is written if it would not be as it must otherwise, or in any case.
    may_write: bool,
    is_written: bool,
}

type Aims = BTreeMap<String, Aim>;

enum Outcome {
    /// The edit, and those of the colleagues' later writes that it makes followers, with the values that they have.
    Works(Request, Vec<Id>),
    /// The attributes that miss their aims, and those that they could follow from.
    Misses(Vec<String>, Vec<String>),
}

impl Case<'_> {
    /// The aims for all to be exactly as before, unless anything has changed since.
    fn exact_aims(&self, reversal: &Reversal) -> Option<Aims> {
        let (Step { values, fallen, created, .. }, mut aims) = (self.step, Aims::new());
        reversal.left.is_empty().then_some(())?;
        for (place, change) in values.iter().filter(|(place, _)| !created.contains_key(&place.shape)) {
            (self.value(place) == change.after).then_some(())?;
            let (Some(value), Some(name)) = (change.before.clone(), self.name(reversal, place)) else {
                continue;
            };
            let is_source = change.was_source;
            aims.insert(name, Aim { value, is_source, may_write: is_source, is_written: false });
        }
        for (place, [before, after]) in fallen {
            let attribute = self.attribute(place)?;
            let is_as_left = attribute.value() == *after && !self.is_colleagues(attribute, None);
            (is_as_left && (!attribute.is_source() || self.is_own(attribute))).then_some(())?;
            aims.extend(self.name(reversal, place).map(|name| (name, Aim::written(before, true))));
        }
        for (name, value, _) in reversal.values.iter().filter(|(.., was_source)| *was_source) {
            aims.insert(name.clone(), Aim::written(value, true));
        }
        self.guard(reversal, &mut aims, |_| false, true);
        Some(aims)
    }

    fn loose_aims(&self, reversal: &Reversal) -> Aims {
        let (mut aims, mut tied) = (Aims::new(), self.layout.reach());
        for (name, value, was_source) in &reversal.values {
            aims.insert(name.clone(), Aim { is_written: *was_source, ..Aim::written(value, false) });
            self.layout.attribute(name).into_iter().for_each(|it| _ = tied.add_tied(it));
        }
        // Undoing a later step may have left another end of the same rigid group as its source.
        self.guard(reversal, &mut aims, |it| tied.contains(it) && self.is_own(it), false);
        aims
    }

    fn is_own(&self, source: AttributeView) -> bool {
        let wish = source.kept().unwrap_or(source.written());
        self.own.contains(&wish.writer())
    }

    /// Adds what must stay as it is.
    fn guard(
        &self,
        reversal: &Reversal,
        aims: &mut Aims,
        may_move: impl Fn(AttributeView) -> bool,
        is_exact: bool,
    ) {
        let touched = self.step.values.keys().chain(self.step.fallen.keys());
        let near = self.layout.all_after(touched.filter_map(|place| self.attribute(place)));
        // A colleague's constraint may turn the ripple towards a value that it used to leave alone.
        let tied = near.iter().copied().filter(|it| it.ties().any(|id| self.is_new_tie(id)));
        let turned = self.layout.all_after(tied).into_iter().filter(AttributeView::shows_its_write);
        let turned = BTreeSet::from_iter(turned.map(|it| it.written()));
        for attribute in near {
            let is_source = attribute.is_source();
            let is_turned = !is_source
                && attribute.shows_its_write()
                && (self.own.contains(&attribute.written().writer())
                    || !self.overheard.only_follows(attribute))
                && (turned.contains(&attribute.written())
                    || (!attribute.has_first_value()
                        && self.is_news(attribute.kept().unwrap_or(attribute.written()))));
            if ((is_source && !may_move(attribute)) || is_turned || self.is_colleagues(attribute, None))
                && !reversal.doomed.contains(&attribute.shape().id())
            {
                let (value, may_write) = (attribute.value(), is_source);
                let aim = Aim { value, is_source: is_source && is_exact, may_write, is_written: false };
                aims.entry(attribute.name()).or_insert(aim);
            }
        }
    }
}

impl Aim {
    fn written(value: &Value, is_source: bool) -> Self {
        Self { value: value.clone(), is_source, may_write: true, is_written: true }
    }

    fn is_met_by(&self, attribute: AttributeView) -> bool {
        attribute.value() == self.value.or_empty(attribute.field())
            && (attribute.is_source() || !self.is_source)
    }
}

/// The writes for some aims, the weakest first.
///
/// What the step set is set back even where it is to follow again, so that each shape's history has the undo beside the
/// step. Whatever else has to be written is incidental.
fn writes(layout: &Layout, aims: &Aims, reversal: &Reversal) -> Vec<Request> {
    let defines = reversal.requests.iter().any(|it| matches!(it, Request::Define { .. }));
    let may_be_locked = |name: &str| defines || layout.attribute(name).is_none_or(|it| it.is_locked());
    let (mut followers, mut meant, mut incidental) = (Vec::new(), Vec::new(), Vec::new());
    for (name, aim) in aims {
        let list = match (reversal.meant.contains(name), aim.is_written) {
            (true, false) if !may_be_locked(name) => &mut followers,
            (true, true) => &mut meant,
            (false, true) => &mut incidental,
            _ => continue,
        };
        list.push((name.clone(), aim.value.clone()));
    }
    let set = |values: Vec<_>| (!values.is_empty()).then_some(Request::Set { values });
    let incidental = set(incidental).map(|set| [Request::Incidental, set]);
    set(followers).into_iter().chain(set(meant)).chain(incidental.into_iter().flatten()).collect()
}

/// Finds the writes with which some requests meet their aims.
fn try_out(
    host: &mut impl Host,
    reversal: &Reversal,
    mut aims: Aims,
    theirs: &[(String, Id)],
) -> Result<Outcome, Refusal> {
    // There is nothing to look at, and no part that a refusal could have left out.
    if aims.is_empty() && reversal.ties.is_empty() {
        return Ok(Outcome::Works(Request::Batch(reversal.requests.clone()), Vec::new()));
    }
    for round in 1.. {
        let request = Request::Batch(
            reversal.requests.iter().cloned().chain(writes(host.layout(), &aims, reversal)).collect(),
        );
        let (mut more, mut outcome) = (BTreeSet::new(), None);
        let mut tied = Vec::new();
        host.foresee(&request, &mut |layout: &Layout| {
            let follows = |name: &str| layout.attribute(name).is_some_and(|it| !it.is_source());
            tied.extend(theirs.iter().filter(|(name, _)| follows(name)).map(|&(_, write)| write));
            let missed =
                aims.iter().filter_map(|(name, aim)| layout.attribute(name).filter(|&it| !aim.is_met_by(it)));
            let missed = Vec::from_iter(missed);
            let next_in_line = layout.sources_behind(missed.iter().copied().filter(|_| round > 2));
            let is_open = |name: &String| aims.get(name).is_some_and(|it| it.may_write && !it.is_written);
            let unlocked = missed.iter().chain(&next_in_line).filter(|it| !it.is_locked());
            more.extend(unlocked.map(|it| it.name()).filter(is_open));
            if !missed.is_empty() && (more.is_empty() || round == MOST_ROUNDS) {
                let names = |all: &[AttributeView]| all.iter().map(|it| it.name()).collect();
                outcome =
                    Some(Outcome::Misses(names(&missed), names(&layout.all_before(missed.iter().copied()))));
            }
        })?;
        if outcome.is_some() || more.is_empty() {
            return Ok(outcome.unwrap_or(Outcome::Works(request, tied)));
        }
        aims.iter_mut().for_each(|(name, aim)| aim.is_written |= more.contains(name));
    }
    unreachable!("the last round has an outcome")
}

impl Editor {
    fn case<'a>(&'a self, host: &'a impl Host, step: &'a Step, forerunners: &'a Forerunners) -> Case<'a> {
        Case { step, layout: host.layout(), overheard: host.overheard(), own: &self.writers, forerunners }
    }

    /// The edit that takes back as much of a step as can be, which may be empty, and what it leaves out.
    pub(super) fn reverse(
        &mut self,
        host: &mut impl Host,
        step: &Step,
    ) -> Result<(Request, Reversal), Refusal> {
        let (mut held, mut may_be_exact, mut stranded) = (Held::default(), true, Vec::<String>::new());
        if !step.created.is_empty() {
            let is_news = |post| step.is_news(host.layout(), &self.writers, post);
            held.discussed.extend(self.comments.threads(host.layout()).shapes_with(host.layout(), is_news));
        }
        let forerunners = self.history.known.gone_since(host.layout(), step);
        loop {
            let case = self.case(host, step, &forerunners);
            let mut reversal = case.reversal(&held);
            let parted = case.parted_by(&reversal);
            if !parted.is_empty() {
                // The heights of a step go back together, or other joints would part.
                held.attributes.extend(case.heights_in(&reversal).map(|(attribute, _)| attribute.name()));
                may_be_exact = false;
                stranded.extend(parted);
                continue;
            }
            reversal.left.splice(..0, stranded.iter().map(|it| (it.clone(), Deed::Changed)));
            let swaps_ties = step.is_replacement() && !reversal.requests.is_empty();
            if (step.is_rigid || swaps_ties) && !reversal.left.is_empty() {
                return Ok((
                    Request::Batch(Vec::new()),
                    Reversal { left: reversal.left, ..Reversal::default() },
                ));
            }
            let exact = std::mem::take(&mut may_be_exact).then(|| case.exact_aims(&reversal)).flatten();
            let is_exact = exact.is_some();
            let aims = exact.unwrap_or_else(|| case.loose_aims(&reversal));
            let sources =
                aims.keys().filter_map(|name| host.layout().attribute(name)).filter(|it| it.is_source());
            let theirs = sources.filter(|it| step.is_news(host.layout(), &self.writers, it.written()));
            let theirs =
                Vec::from_iter(theirs.filter(|it| !it.has_first_value()).map(|it| (it.name(), it.written())));
            let touched = step.values.keys().take_while(|_| !is_exact);
            let touched = Vec::from_iter(touched.filter_map(|it| case.name(&reversal, it)));
            let restored = || reversal.values.iter().map(|(name, ..)| name);
            let blamed: Vec<&String> = match try_out(host, &reversal, aims, &theirs) {
                Ok(Outcome::Works(request, tied)) => {
                    reversal.still_shown.extend(tied);
                    return Ok((request, reversal));
                }
                _ if is_exact => continue,
                Ok(Outcome::Misses(missed, before)) => {
                    // As little as can be to blame: the values that miss, or those behind a miss, or the ties behind it.
                    let [missed, before] = [missed, before].map(BTreeSet::from_iter);
                    let suspects: [Vec<_>; 3] = [
                        restored().filter(|name| missed.contains(*name)).collect(),
                        restored().filter(|name| before.contains(*name)).collect(),
                        touched.iter().filter(|name| before.contains(*name)).collect(),
                    ];
                    let is_new =
                        |names: &Vec<&String>| names.iter().any(|name| !held.attributes.contains(*name));
                    let Some(blamed) = suspects.into_iter().find(is_new) else {
                        let shapes = missed.iter().filter_map(|name| host.layout().attribute(name));
                        reversal.left.extend(shapes.map(|it| (it.shape().name().into(), Deed::Changed)));
                        return Ok((Request::Batch(Vec::new()), reversal));
                    };
                    blamed
                }
                Err(refusal) => {
                    match refusal.item.map(|item| (reversal.ties.get(&item), reversal.requests.get(item))) {
                        Some((Some(&tie), _)) if held.ties.len() < MOST_REFUSALS && held.ties.insert(tie) => {
                            continue;
                        }
                        // All that it writes is locked.
                        Some((_, None)) if refusal.reason == loft_layout::Reason::Locked => {
                            let written = reversal.values.iter().filter(|(.., was_source)| *was_source);
                            let written = Vec::from_iter(written.map(|(name, ..)| name));
                            if written.iter().all(|name| held.attributes.contains(*name)) {
                                return Err(refusal);
                            }
                            written
                        }
                        _ => return Err(refusal),
                    }
                }
            };
            held.attributes.extend(blamed.into_iter().cloned());
        }
    }
}
