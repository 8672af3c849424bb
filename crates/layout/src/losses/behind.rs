//! Looking through the constraints, writes and keeps that decide an attribute, for many neighbouring attributes at once.

use loft_solver::{Attr, Flow};
use rustc_hash::FxHashMap;

use super::stakes::Stake;
use crate::{Layout, Priority};

/// How many attributes back from a write a share of the blame for it is looked for, at least. This is on the path of
/// merging. A search goes twice as far, so that it answers for the nearer half too.
const LEAST_STEPS: usize = 512;

/// Searches in a solved layout for the edits that `counts` accepts.
pub(super) struct Behind<'a, F> {
    layout: &'a Layout,
    counts: F,
    flow: Flow<'a>,
    known: FxHashMap<Attr, Option<Priority>>,
}

struct Step {
    attr: Attr,
    /// The index of the step that follows from it.
    after: usize,
    newest: Option<Priority>,
}

impl<'a, F: Fn(Priority) -> bool> Behind<'a, F> {
    pub fn new(layout: &'a Layout, counts: F) -> Self {
        Self { layout, counts, flow: layout.solver.flow(), known: FxHashMap::default() }
    }

    /// The newest that decides a write's attribute, unless another value has been written to it and no keep has this one.
    pub fn newest(&mut self, write: &Stake) -> Option<Priority> {
        let attr = self.layout.attr_of(write.shape, &write.field)?;
        let mut wishes = self.layout.latest_write(attr).into_iter().chain(self.layout.keep_at_stake(attr));
        wishes.find(|it| it.priority == write.priority || it.value == write.value)?;
        let kept = self.layout.attribute_view(attr).kept().filter(|&it| (self.counts)(it));
        if self.layout.solver.is_source(attr) { kept } else { kept.max(self.search(attr)) }
    }

    fn search(&mut self, attr: Attr) -> Option<Priority> {
        let (mut steps, mut done) = (vec![Step { attr, after: 0, newest: None }], 0);
        while done < steps.len().min(2 * LEAST_STEPS) {
            let attr = steps[done].attr;
            steps[done].newest = match self.known.get(&attr) {
                Some(&newest) => newest,
                None => self.look_at(attr, |attr| steps.push(Step { attr, after: done, newest: None })),
            };
            done += 1;
        }
        for index in (1..done).rev() {
            let Step { after, newest, .. } = steps[index];
            steps[after].newest = steps[after].newest.max(newest);
        }
        let sure = if done == steps.len() { done } else { LEAST_STEPS };
        self.known.extend(steps[..sure].iter().map(|step| (step.attr, step.newest)));
        steps[0].newest
    }

    /// The newest of the constraint that computes an attribute and the sources in it. Lists its other inputs.
    fn look_at(&mut self, attr: Attr, mut list: impl FnMut(Attr)) -> Option<Priority> {
        let solver = &self.layout.solver;
        let con = solver.constraints_at(attr).find(|&con| self.flow.output(con) == attr)?;
        let inputs = || solver.terms(con).filter(|&input| input != attr);
        inputs().filter(|&input| !solver.is_source(input)).for_each(&mut list);
        let sources =
            inputs().filter(|&input| solver.is_source(input)).map(|it| self.layout.attribute_view(it));
        let edits = sources.map(|source| source.kept().unwrap_or(source.written()));
        edits.chain([solver.priority(con)]).filter(|&edit| (self.counts)(edit)).max()
    }
}
