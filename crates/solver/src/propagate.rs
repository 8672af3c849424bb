//! A solve: planning, following up what has changed, and running the lines.
//!
//! One rule keeps everything true. Whatever changes a value otherwise than by its slot, or gives it another slot, makes each
//! constraint on it *stale*. A stale constraint is compiled again if it computes a carrier. Otherwise its body is dirty,
//! and is [settled](crate::roles) at once.

use crate::Solver;
use crate::anticipate::FETCHED;
use crate::bodies::Role;

/// A list with room for more gives it back after a solve.
const MOST_KEPT: usize = 1 << 14;

/// The work of the solve in progress. It is kept between solves only for its buffers.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Agenda {
    /// Constraints to compile once every body is settled.
    outdated: Vec<u32>,
    pub members: Vec<(u32, u32)>,
    pub ports: Vec<u32>,
    /// Past this size, bodies of texts are put off until the next solve.
    most_bytes: usize,
    put_off: Vec<u32>,
    /// How many nodes and ports all solves have walked.
    #[serde(skip)]
    pub walked: u64,
}

impl Agenda {
    pub fn unlimited() -> Self {
        Self { most_bytes: usize::MAX, ..Self::default() }
    }
}

impl Solver {
    /// Brings every value up to date, and returns about how many attributes have changed since the last solve.
    pub fn solve(&mut self) -> usize {
        self.solve_within(usize::MAX)
    }

    /// The same, but it computes no more texts once the [size](Self::size_bytes) is past a limit. If it is past that
    /// afterwards, texts may be out of date until the next solve.
    pub fn solve_within(&mut self, most_bytes: usize) -> usize {
        self.guarded(None, |solver| solver.propagate(most_bytes));
        self.texts.free_unheld();
        std::mem::take(&mut self.changed)
    }

    /// How many solves it has made, plus the bodies settled and lines run in them: a measure of work that no clock disturbs.
    pub fn effort(&self) -> u64 {
        self.effort
    }

    /// That, and the nodes and ports that those solves have walked.
    pub fn steps(&self) -> u64 {
        self.effort + self.agenda.walked
    }

    fn propagate(&mut self, most_bytes: usize) {
        let mut agenda = Agenda { most_bytes, ..std::mem::take(&mut self.agenda) };
        self.effort += 1;
        self.plan();
        let is_preparing = !self.bodies.rebuilt.is_empty();
        self.prepare_rebuilt(&mut agenda);
        self.follow_up(is_preparing, &mut agenda);
        while let Some(constraint) = self.run_lines() {
            let body = self.target(constraint);
            if !self.puts_off(body, &mut agenda) {
                self.evaluate(body, &mut agenda);
                self.follow_up(false, &mut agenda);
            }
        }
        self.bodies.dirty.shrink_to(MOST_KEPT);
        agenda.outdated.shrink_to(MOST_KEPT);
        agenda.put_off.drain(..).for_each(|body| self.bodies.mark_dirty(body));
        self.agenda = agenda;
    }

    /// Leaves no constraint stale and no body dirty. New lines are placed in the order of their groups, and within one
    /// as the changes came to them.
    #[inline]
    pub(crate) fn follow_up(&mut self, with_twins: bool, agenda: &mut Agenda) {
        for next in 0.. {
            self.follow_all_stale(agenda);
            let Some(&body) = self.bodies.dirty.get(next) else { break };
            if let Some(coming) = self.bodies.dirty.get(next..next + FETCHED).filter(|_| next % FETCHED == 0)
            {
                self.fetch_entries(coming);
            }
            if std::mem::take(&mut self.bodies.slab[body].dirty) && !self.puts_off(body, agenda) {
                self.settle(body, agenda);
            }
        }
        self.bodies.dirty.clear();
        if agenda.outdated.iter().filter(|&&it| !self.graph.constraints[it].has_line()).nth(1).is_some() {
            agenda.outdated.sort_by_cached_key(|&it| self.groups.order(&self.graph, self.graph.node(it, 0)));
        }
        if with_twins {
            self.make_places(&agenda.outdated);
        }
        for constraint in agenda.outdated.drain(..) {
            self.bodies.is_stale.remove(constraint as usize);
            self.recompile(constraint);
        }
        if agenda.put_off.is_empty() {
            self.bodies.lines.slots.free_released();
        }
    }

    #[inline]
    pub(crate) fn follow_all_stale(&mut self, agenda: &mut Agenda) {
        while let Some(constraint) = self.bodies.stale.pop() {
            self.follow_stale(constraint, agenda);
        }
    }

    #[inline]
    fn follow_stale(&mut self, constraint: u32, agenda: &mut Agenda) {
        let stored = &self.graph.constraints[constraint];
        if stored.attached != 0 {
            let target = self.target(constraint);
            if stored.is_rigid() {
                self.follow_strain(constraint, target);
            } else if self.bodies.slab[target].role == Role::Carrier {
                return agenda.outdated.push(constraint);
            } else {
                agenda.outdated.extend(stored.has_line().then_some(constraint));
                self.bodies.mark_dirty(target);
            }
        }
        self.bodies.is_stale.remove(constraint as usize);
    }

    #[inline]
    fn puts_off(&self, body: u32, agenda: &mut Agenda) -> bool {
        let must_wait =
            self.size_bytes() > agenda.most_bytes && self.holds_text(self.bodies.slab[body].entry);
        agenda.put_off.extend(must_wait.then_some(body));
        must_wait
    }

    /// The body that a constraint computes, or holds together.
    #[inline]
    pub(crate) fn target(&self, constraint: u32) -> u32 {
        self.graph.nodes[self.graph.node(constraint, self.graph.constraints[constraint].output.into())].body
    }
}
