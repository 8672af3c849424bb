//! Definitions that await a verdict, judging them, and applying rulings.
//!
//! A definition stays on record until its verdict, even if it is removed or loses a shape first.

use loft_solver::{ClashKind, Con};
use serde::{Deserialize, Serialize};

use crate::curtains::is_reserved;
use crate::ruling::block_of;
use crate::{
    Id, Layout, MAX_NAMED, Reason, Rejection, Ruling, Subject, Verdict, VerdictState, Verdicts, Writer,
    WrittenBy,
};

/// The reserved writer that stands for every author who has stayed away.
const NOBODY: Writer = Writer(0);

/// How a definition ended before its verdict. If both happen, in either order, the greater counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum EarlyEnd {
    /// A shape that it names was deleted by someone who had not seen it.
    Missing,
    /// Someone removed it.
    Removed,
}

/// An unjudged definition in an edit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Definition {
    pub part: u32,
    /// `None` while it is among the constraints. After that, how it ended and its id.
    pub ended: Option<Box<(EarlyEnd, String)>>,
}

impl Layout {
    pub(crate) fn is_unjudged(&self, id: Id) -> bool {
        // A twin's edit of the same time may have been judged already.
        let definitions = self.unjudged.get(&id.with_part(0));
        definitions.is_some_and(|all| all.binary_search_by_key(&id.part(), |it| it.part).is_ok())
    }

    /// The id of a definition that has ended, and still awaits its verdict.
    pub(crate) fn ended_unjudged(&self, id: Id) -> Option<&str> {
        let definitions = self.unjudged.get(&id.with_part(0))?;
        let index = definitions.binary_search_by_key(&id.part(), |definition| definition.part).ok()?;
        Some(&definitions[index].ended.as_ref()?.1)
    }

    pub(crate) fn unjudged_definition(&mut self, id: Id) -> Option<&mut Definition> {
        let definitions = self.unjudged.get_mut(&id.with_part(0))?;
        let index = definitions.binary_search_by_key(&id.part(), |definition| definition.part).ok()?;
        Some(&mut definitions[index])
    }

    /// Records how a definition ended, if it has no verdict yet. Call it before the constraint is dropped.
    pub(crate) fn note_early_end(&mut self, id: Id, end: EarlyEnd) {
        if !self.is_unjudged(id) {
            return;
        }
        let name = self.find_constraint(id).map(|con| self.constraints.given_name(con.0).to_owned());
        if let Some(definition) = self.unjudged_definition(id) {
            match &mut definition.ended {
                Some(ended) => ended.0 = ended.0.max(end),
                None => definition.ended = name.map(|name| Box::new((end, name))),
            }
        }
    }

    /// Takes an edit's definitions off the record with no verdict, since they are to have other identities.
    pub(crate) fn withdraw_unjudged(&mut self, edit: &crate::Edit) {
        let mut all = Verdicts::default();
        edit.judged().into_iter().for_each(|id| all.list(id));
        edit.judged().into_iter().for_each(|id| self.drop_freeze(id));
        self.take_judged(&all);
        self.recall_reserve();
    }

    /// How many definitions have no verdict yet.
    pub fn unjudged_count(&self) -> usize {
        self.unjudged.values().map(Vec::len).sum()
    }

    /// The rejections that it still has of a writer's definitions, or `None` while one of those has no verdict.
    pub fn rejections_once_judged(&self, writer: Writer) -> Option<Vec<Rejection>> {
        let is_judged = self.unjudged.keys().all(|edit| edit.writer() != writer);
        is_judged.then(|| self.rejections_of([writer].into_iter()).cloned().collect())
    }

    /// How many of the definitions of a writer's only edit are gone, if it may have forgotten that they were rejected.
    pub fn count_forgotten(&self, writer: Writer, definitions: usize) -> usize {
        if self.last_time(writer) > self.forgotten_until_us() {
            return 0;
        }
        let active = self.constraints().filter(|it| it.id().writer() == writer).count();
        definitions.saturating_sub(active + self.rejections_of([writer].into_iter()).count())
    }

    /// Its record of rejections, for a settled layout to [take](Self::take_rejections).
    pub fn all_rejections(&self) -> Vec<Rejection> {
        self.rejections.values().cloned().collect()
    }

    /// Takes from a later layout's record the rejections of its own edits, and word of how far they have been forgotten.
    pub fn take_rejections(&mut self, mut all: Vec<Rejection>) {
        all.retain(|it| it.id.writer() == NOBODY || self.has_seen(it.id));
        self.rejections.extend(all.into_iter().map(|it| ((it.id.writer(), it.id), it)));
    }

    /// Where one of this copy's own definitions stands.
    pub fn verdict_state(&self, id: Id) -> VerdictState {
        match self.rejections.get(&(id.writer(), id)) {
            Some(rejection) => VerdictState::Rejected(rejection.clone()),
            None if self.is_unjudged(id) => VerdictState::Pending,
            None if self.find_constraint(id).is_some() => VerdictState::Accepted,
            None if id.time() <= self.forgotten_until_us() => VerdictState::Gone,
            None if self.has_seen(id) => VerdictState::Accepted,
            None => VerdictState::Unknown,
        }
    }

    /// The time of the newest definition whose rejection has been forgotten.
    fn forgotten_until_us(&self) -> u64 {
        let marks = self.rejections.keys().take_while(|key| key.0 == NOBODY);
        marks.last().map_or(0, |key| key.1.time())
    }

    /// A time for [`Ruling::forgets_before_us`], unless no rejection is from before it.
    pub fn stale_rejections(&self, before_us: u64) -> Option<u64> {
        let is_stale = |&(writer, id): &(Writer, Id)| writer != NOBODY && id.time() < before_us;
        self.rejections.keys().any(is_stale).then_some(before_us)
    }

    /// Leaves one mark in place of them all.
    fn forget_rejections(&mut self, before_us: u64) {
        let stale = self.rejections.extract_if(.., |(_, id), _| id.time() < before_us);
        if let Some(time_us) = stale.map(|((_, id), _)| id.time()).max() {
            let mark = Id::new(time_us, NOBODY.0, 0);
            self.rejections.insert((NOBODY, mark), Rejection::forgotten(mark, String::new()));
        }
    }

    /// Why a constraint is waiting, if it is. Solve first, if anything is frozen.
    pub(crate) fn clash(&self, con: Con) -> Option<Rejection> {
        let clash = self.obstacles_of(con)?;
        // A newcomer's clash is most likely with other newcomers, so the last in order are named.
        let (mut orders, more) =
            (Vec::from_iter(self.orders(&clash.with)), clash.with.len().saturating_sub(MAX_NAMED));
        if more > 0 {
            orders.select_nth_unstable(more);
        }
        let mut with: Vec<Con> = orders[more..].iter().map(|&(_, other)| other).collect();
        with.sort_unstable_by_key(|&other| self.solver.priority(other));
        let adjustable = Vec::from_iter(self.solver.terms(con).take(self.solver.adjustable(con)));
        let is_barred = clash.kind == ClashKind::Conflict && clash.bond.is_none();
        Some(Rejection {
            id: self.solver.priority(con),
            subject: Subject::Constraint,
            freeze: is_barred.then(|| self.bar_on(&adjustable)).flatten().map(|it| it.0.clone().into()),
            constraint: self.constraints.given_name(con.0).to_owned(),
            reason: match clash.kind {
                ClashKind::Cycle => Reason::Cycle,
                ClashKind::Conflict => Reason::Conflict,
            },
            with: with.into_iter().map(|other| self.constraint_name(other).into_owned()).collect(),
            more: more + clash.more,
            void: Vec::new(),
        })
    }

    /// Verdicts on every unjudged definition that is not in `in_flight`: verdicts proposed but not yet applied.
    ///
    /// A copy already enforces exactly the pending definitions that fit, so the active ones are accepted and the
    /// waiting ones rejected. That holds only if the verdicts in flight agree with what is enforced. If a newer
    /// edit has upset one, this gives `None`: see [`judge_after`](Layout::judge_after).
    pub fn judge(&self, in_flight: &[&Verdicts]) -> Option<Verdicts> {
        let verdicts = if self.needs_a_clone(in_flight) || self.waiting.barred().next().is_some() {
            self.judge_on_clone(in_flight)
        } else {
            self.judge_definitions(in_flight)?
        };
        Some(self.with_void_removals(in_flight, verdicts))
    }

    /// Whether verdicts may turn on something that is not in force here.
    fn needs_a_clone(&self, in_flight: &[&Verdicts]) -> bool {
        !self.unjudged_freezes().is_empty()
            || self.has_dormant_ties()
            || !self.fallen_imports().is_empty()
            || in_flight.iter().any(|it| it.voids_any())
            || !self.prying().is_empty()
    }

    /// The same where no freeze is pending. Solve first, if any definition is barred.
    pub(crate) fn judge_definitions(&self, in_flight: &[&Verdicts]) -> Option<Verdicts> {
        let mut verdicts = Verdicts::default();
        for (&edit, definitions) in &self.unjudged {
            for definition in definitions {
                let id = edit.with_part(definition.part);
                let con = self.find_constraint(id);
                if let Some(proposed) = in_flight.iter().find(|verdicts| verdicts.judges(id)) {
                    if con.is_some_and(|con| self.solver.is_active(con) == proposed.rejection(id).is_some()) {
                        return None;
                    }
                    continue;
                }
                verdicts.list(id);
                if let Some((EarlyEnd::Missing, name)) = definition.ended.as_deref() {
                    verdicts.rejected.push(Rejection::blameless(id, name.clone(), Reason::Missing));
                } else if let Some(clash) = con.and_then(|con| self.clash(con)) {
                    verdicts.rejected.push(clash);
                }
            }
        }
        Some(verdicts)
    }

    /// The verdicts that [`judge`](Layout::judge) would give once those in flight had been applied. It leaves the
    /// layout as it was, and solved.
    pub fn judge_after(&mut self, in_flight: &[&Verdicts]) -> Verdicts {
        let verdicts = match self.needs_a_clone(in_flight) {
            true => self.judge_on_clone(in_flight),
            false => self.judge_in_place(in_flight),
        };
        self.with_void_removals(in_flight, verdicts)
    }

    fn judge_in_place(&mut self, in_flight: &[&Verdicts]) -> Verdicts {
        let judge = |layout: &mut Self, in_flight| {
            if layout.waiting.barred().next().is_some() {
                layout.solve();
            }
            layout.judge_definitions(in_flight)
        };
        judge(self, in_flight).unwrap_or_else(|| {
            let unjudged = self.unjudged.clone();
            in_flight.iter().for_each(|verdicts| _ = self.take_judged(verdicts));
            let rejected = in_flight.iter().flat_map(|verdicts| &verdicts.rejected);
            let rejected: Vec<Con> = rejected.filter_map(|it| self.find_constraint(it.id)).collect();
            self.set_aside(&rejected);
            let verdicts = judge(self, &[]).expect("no verdict is left in flight");
            self.unjudged = unjudged;
            self.retry_all(&rejected);
            self.solve();
            verdicts
        })
    }

    /// A solved clone that has some corrections which no ruling has given yet, unless they would change nothing.
    pub fn foreseeing(&self, corrections: &[crate::Correction]) -> Option<Self> {
        let corrections = Vec::from_iter(corrections.iter().filter(|it| self.would_take(it)).cloned());
        (!corrections.is_empty()).then(|| {
            let mut layout = self.clone();
            layout.apply_ruling(&Ruling { corrections, ..Ruling::default() });
            layout.solve();
            layout
        })
    }

    /// Whether a correction would change a keep.
    pub fn would_take(&self, crate::Correction { shape, field, slot }: &crate::Correction) -> bool {
        match self.raw().attr_of(*shape, field).and_then(|attr| self.slot(attr)) {
            Some(held) => slot.version > held.version && slot.keep != held.keep,
            None => slot.keep.is_some() && self.shape_with(*shape).is_some(),
        }
    }

    /// Applies the arbiter's next ruling, after all that it depends on. Returns its verdicts.
    pub fn apply_ruling(&mut self, ruling: &Ruling) -> Vec<Verdict> {
        for &(writer, seq) in &ruling.retired {
            self.retire(writer, seq);
        }
        if let Some(before_us) = ruling.forgets_before_us {
            self.forget_rejections(before_us);
        }
        self.keep_word_of(&ruling.belated);
        for correction in &ruling.corrections {
            if let Some(attr) = self.attr_for_slot(correction.shape, &correction.field) {
                self.merge_slot(attr, &correction.slot);
            }
            self.latest_time = self.latest_time.max(correction.slot.version.time());
        }
        // A definition may be on a side of a fork that this layout lacks.
        self.apply_verdicts(&ruling.verdicts, |_, _| true)
    }

    fn take_judged(&mut self, verdicts: &Verdicts) -> Vec<(Id, Definition)> {
        let mut judged = Vec::new();
        for edit in verdicts.priorities() {
            let Some(definitions) = self.unjudged.get_mut(&edit) else { continue };
            let mut last = (None, false);
            let taken = definitions.extract_if(.., |it| {
                let id = edit.with_part(it.part);
                if last.0 != Some(block_of(id)) {
                    last = (Some(block_of(id)), verdicts.judges(id));
                }
                last.1
            });
            judged.extend(taken.map(|it| (edit.with_part(it.part), it)));
            if definitions.is_empty() {
                self.unjudged.remove(&edit);
            }
        }
        judged
    }

    /// `is_due` picks from the rejections of definitions that are not awaiting a verdict here.
    pub(crate) fn apply_verdicts(
        &mut self,
        verdicts: &Verdicts,
        is_due: impl Fn(&Self, Id) -> bool,
    ) -> Vec<Verdict> {
        let mut judged = self.take_judged(verdicts);
        let checks = Vec::from_iter(judged.extract_if(.., |it| self.is_pending_check(it.0)));
        let (mut applied, mut finger) = (Vec::with_capacity(judged.len()), Default::default());
        for (id, definition) in judged {
            let (con, rejection) =
                (self.find_constraint_near(&mut finger, id), verdicts.rejection(id).cloned());
            let live_name = con.map(|con| self.constraints.given_name(con.0).to_owned());
            let (subject, constraint) = match self.freeze_subject(id) {
                Some((subject, name)) => (subject, name.to_owned()),
                None => (
                    Subject::Constraint,
                    live_name.or(definition.ended.map(|ended| ended.1)).unwrap_or_default(),
                ),
            };
            if subject != Subject::Constraint {
                self.conclude_freeze(id, rejection.is_none());
            }
            if let Some(rejection) = &rejection {
                con.into_iter().for_each(|con| self.drop_constraint(con, None));
                self.rejections.insert((id.writer(), id), rejection.clone());
            }
            applied.push(Verdict { id, subject, constraint, rejection });
        }
        self.drop_rejected(checks.iter().filter_map(|it| verdicts.rejection(it.0)), &mut applied);
        let is_done = |id: Id| self.rejections.contains_key(&(id.writer(), id)) && !self.has_constraint(id);
        let is_left = |it: &&Rejection| is_due(self, it.id) && !is_done(it.id);
        let left: Vec<_> = verdicts.rejected.iter().filter(is_left).collect();
        self.drop_rejected(left, &mut applied);
        self.update_pins();
        self.retry_accepted();
        self.conclude_replacements(verdicts);
        self.constraints.hidden.is_current &= !applied.iter().any(|it| is_reserved(&it.constraint));
        self.draw_curtains();
        applied.retain(|it| it.subject != Subject::Loosening);
        applied
    }
}
