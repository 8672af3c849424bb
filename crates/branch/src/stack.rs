//! Steps that have been laid one on another, and what that has cost each.

use std::collections::BTreeMap;
use std::sync::Arc;

use loft_authoring::Refitter;
use loft_difference::Trial;
use loft_layout::{Field, Id, Layout, Piece};
use rustc_hash::FxHashSet;

use crate::lay::{Notes, lay_step};
use crate::mishap::{Mishap, What, Work};
use crate::posts::stamp_in;
use crate::reader::Reader;
use crate::seen::{Seen, Stamp, sum_of};
use crate::step::{Part, Step, find};

#[derive(Clone)]
pub(crate) struct Stack {
    pub trial: Trial,
    pub steps: Vec<Step>,
    /// What reads the next.
    pub reader: Reader,
    /// The steps' stamps, and the sum of those.
    pub stamps: Vec<Stamp>,
    sum: u64,
    /// For each step, the places of the earlier ones that its author lacked.
    pub unseen: Vec<Arc<[usize]>>,
    /// The lost values, by writer, origin and field. One ends when its loser writes the attribute again.
    lost: BTreeMap<(u64, Id, Field), Mishap>,
    /// The other mishaps.
    others: Vec<Mishap>,
    /// The ties that were to be removed, and were gone.
    pub gone: Vec<Piece>,
}

impl Stack {
    pub fn on(live: &Layout, steps: impl IntoIterator<Item = Step>) -> Self {
        let (stamps, sum, unseen, lost, others, gone) = Default::default();
        let (trial, reader) = (Trial::on(live, 0), Reader::BOUNDED);
        let mut stack = Self { trial, steps: Vec::new(), reader, stamps, sum, unseen, lost, others, gone };
        steps.into_iter().for_each(|step| stack.lay(step));
        stack
    }

    pub fn lay(&mut self, step: Step) {
        let unseen = self.unseen_by(&step);
        let work = unseen.iter().flat_map(|&at| Work::of(&self.steps[at]).map(move |it| (at, it)));
        let exposed = self.where_showing(true, work);
        let (stamp, mut notes) = (Stamp { time_us: step.time_us, ..stamp_in(&step.name) }, Notes::default());
        lay_step(&mut self.trial, stamp, &step, &mut notes);
        let mishap = |(piece, to)| Mishap { step: step.name.clone(), what: What::Renamed { piece, to } };
        self.others.extend(notes.renamed.into_iter().map(mishap));
        self.gone.extend(notes.gone);
        let last = self.steps.len();
        self.push(step, unseen.clone());
        for (loser, work) in self.where_showing(false, exposed) {
            self.lose(loser, work, last);
        }
        for (winner, work) in self.work_on_deleted(last, &unseen) {
            self.lose(last, work, winner);
        }
    }

    fn unseen_by(&self, step: &Step) -> Arc<[usize]> {
        let seen = step.seen.as_ref().filter(|it| it.sum != self.sum);
        seen.map_or_else(Arc::default, |it| it.lacking(&self.stamps, &self.unseen).into())
    }

    /// What the author of a new step on top has seen, given which steps they had.
    pub fn seen(&self, had: impl Fn(Stamp, &Step) -> bool) -> Seen {
        let stamp = |at: usize| Some(self.stamps[at]).filter(|&it| had(it, &self.steps[at]));
        let newest = (0..self.steps.len()).rfind(|&at| stamp(at).is_some());
        let late = newest.into_iter().flat_map(|at| self.unseen[at].iter().copied());
        Seen::of(&Vec::from_iter((0..self.steps.len()).filter_map(stamp))).with_late(late.filter_map(stamp))
    }

    /// Takes a step whose parts are in the trial already.
    pub fn push_laid(&mut self, step: Step) {
        let unseen = self.unseen_by(&step);
        self.push(step, unseen);
    }

    fn push(&mut self, step: Step, unseen: Arc<[usize]>) {
        let stamp = stamp_in(&step.name);
        for write in step.writes() {
            self.lost.remove(&(stamp.writer, write.shape.1, write.field.clone()));
        }
        self.sum = self.sum.wrapping_add(sum_of([stamp]));
        self.reader.pass(&step);
        self.stamps.push(stamp);
        self.unseen.push(unseen);
        self.steps.push(step);
    }

    /// A loss is left out while its work shows again.
    pub fn mishaps(&self) -> impl Iterator<Item = &Mishap> {
        let (layout, mut fitter) = (&self.trial.layout, Refitter::new(&self.trial.layout));
        let all = self.others.iter().chain(self.lost.values());
        all.filter(move |it| !matches!(&it.what, What::Lost { work, .. } if work.shows(layout, &mut fitter)))
    }

    fn where_showing(
        &self,
        shows: bool,
        work: impl IntoIterator<Item = (usize, Work)>,
    ) -> Vec<(usize, Work)> {
        let (layout, mut fitter) = (&self.trial.layout, Refitter::new(&self.trial.layout));
        work.into_iter().filter(|it| it.1.shows(layout, &mut fitter) == shows).collect()
    }

    /// A step's work on shapes that some earlier steps have deleted, each with the place of that one.
    fn work_on_deleted(&self, step: usize, earlier: &[usize]) -> Vec<(usize, Work)> {
        let mut found = Vec::new();
        for &at in earlier {
            let deletions = self.steps[at].parts.iter().filter(|it| matches!(it, Part::Delete(_)));
            let gone = deletions.flat_map(Part::lines).filter(|&it| find(&self.trial.layout, it).is_none());
            let gone = FxHashSet::from_iter(gone);
            if !gone.is_empty() {
                let is_lost = |work: &Work| work.shapes().iter().any(|it| gone.contains(&it.1));
                found.extend(Work::of(&self.steps[step]).filter(is_lost).map(|work| (at, work)));
            }
        }
        found
    }

    fn lose(&mut self, loser: usize, work: Work, winner: usize) {
        let place = match &work {
            Work::Value { shape, field, .. } => Some((self.stamps[loser].writer, shape.1, field.clone())),
            Work::Tie(_) => None,
        };
        let [step, to] = [loser, winner].map(|at| self.steps[at].name.clone());
        let mishap = Mishap { step, what: What::Lost { work, to } };
        match place {
            Some(place) => _ = self.lost.insert(place, mishap),
            None => self.others.push(mishap),
        }
    }
}
