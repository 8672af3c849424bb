//! The live layout with a branch on top, to look at and to edit.

use std::collections::BTreeMap;

use loft_authoring::Authoring;
use loft_difference::Trial;
use loft_layout::{Board, Edit, Gesture, Id, Layout, Priority, Refusal, Request, Role, Writer};

use crate::Branch;
use crate::compare::{named_by, reach};
use crate::lay::{AHEAD_US, lay, lay_all};
use crate::note::{Asked, part_for, pulled, terms_of};
use crate::step::{Part, Step, find, print_of};

/// One person's view of a branch. Every `live` is the solved layout that holds the branch.
#[derive(Clone)]
pub struct View {
    name: String,
    trial: Trial,
    /// The steps that are laid, by the names of their posts, and then the one that is not posted yet.
    steps: BTreeMap<String, Step>,
    open: Option<(Step, Option<Gesture>)>,
    /// The steps that were made here, oldest first, each with the number of its gesture.
    own: Vec<(String, Option<u32>)>,
    /// It keeps steps' names, and the origins of new shapes, apart from those of other views.
    writer: Writer,
    shapes_made: u32,
    generation: u64,
    /// The version of the live posts that its steps are known to match.
    followed: Option<u64>,
}

impl View {
    /// `seed` must differ from that of every other view.
    pub fn new(live: &Layout, name: &str, seed: u64) -> Self {
        let (trial, writer) = (Trial::on(&Layout::new(), 0), Writer::from_random(seed));
        let (steps, open, own, shapes_made, generation) = Default::default();
        let mut view = Self {
            name: name.into(),
            trial,
            steps,
            open,
            own,
            writer,
            shapes_made,
            generation,
            followed: None,
        };
        view.renew(live);
        view
    }

    /// The writer that a branch's steps have in any view.
    pub fn writer() -> Writer {
        Trial::writer()
    }

    /// The branch's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// What it shows, solved.
    pub fn layout(&self) -> &Layout {
        &self.trial.layout
    }

    /// The same, for rehearsals, which leave it as it was.
    pub fn layout_to_rehearse(&mut self) -> &mut Layout {
        &mut self.trial.layout
    }

    /// Takes in a live edit, beneath the branch, at no more than that costs any copy. [Solve](Self::solve) next. What the
    /// branch has untied stays behind, and what no longer fits may stay, until it is [renewed](Self::renew).
    pub fn merge(&mut self, edit: &Edit) {
        self.trial.layout.apply(edit);
    }

    /// Brings its values up to date.
    pub fn solve(&mut self) {
        self.trial.layout.solve();
    }

    /// Takes in the steps that have come or gone. Those that only follow its own are laid with no new clone.
    pub fn follow_steps(&mut self, live: &Layout) {
        let version = Some(live.board_version(Board::Branches));
        if std::mem::replace(&mut self.followed, version) == version {
            return;
        }
        let mut posts = Vec::from_iter(Branch::of(live, &self.name).steps());
        let new = posts.split_off(self.steps.len().min(posts.len()));
        if !posts.iter().map(|it| it.name).eq(self.steps.keys()) {
            return self.renew(live);
        }
        for post in new {
            let step = self.steps.entry(post.name.into()).or_insert(Step::decode(post.body));
            step.parts.iter().for_each(|part| lay(&mut self.trial, step.time_us, part));
        }
        self.forget_requests();
    }

    /// Whether there are edits that have not been [posted](Self::post).
    pub fn has_open_step(&self) -> bool {
        self.open.is_some()
    }

    /// Lays the branch afresh, on a new clone.
    pub fn renew(&mut self, live: &Layout) {
        let mut known = std::mem::take(&mut self.steps);
        for post in Branch::of(live, &self.name).steps() {
            self.steps
                .insert(post.name.into(), known.remove(post.name).unwrap_or_else(|| Step::decode(post.body)));
        }
        // The new clone can then have the old one's memory.
        self.trial.layout = Layout::new();
        self.show(lay_all(live, self.steps.values().chain(self.open.as_ref().map(|it| &it.0))));
    }

    /// Makes an edit on the branch, as part of the open step. A refusal changes nothing.
    pub fn edit(&mut self, live: &Layout, request: &Request) -> Result<(), Refusal> {
        Branch::of(live, &self.name).check_changeable()?;
        let mut asked = Asked::default();
        asked.add(request)?;
        self.trial.layout.rehearse(Trial::writer(), 0, request)?;
        for (kind, run) in &asked.runs {
            let Self { trial, writer, shapes_made, .. } = self;
            let origin = |name: &str| {
                asked.origins.get(name).copied().unwrap_or_else(|| {
                    *shapes_made += 1;
                    Id::new(live.latest_time().max(1), writer.get(), *shapes_made & Priority::MAX_PART)
                })
            };
            let part = part_for((&mut trial.layout, live), (*kind, run), origin);
            let terms = terms_of(self.layout(), live, run);
            self.add(live, part);
            pulled(self.layout(), terms).into_iter().for_each(|part| self.add(live, part));
        }
        self.open_step(live).1 = asked.gesture;
        Ok(())
    }

    fn add(&mut self, live: &Layout, part: Part) {
        let time_us = self.open_step(live).0.time_us;
        lay(&mut self.trial, time_us, &part);
        self.forget_requests();
        self.open_step(live).0.push(part);
    }

    /// Ends the open step, and gives the edit of the live layout that saves it. If that is refused, [renew](Self::renew) the view.
    pub fn post(&mut self, live: &Layout) -> Option<Request> {
        let (step, gesture) = self.open.take()?;
        self.followed = None;
        if let Some(undone) = gesture.and_then(|gesture| self.take_undone(live, &step, gesture)) {
            return Some(Request::Batch(undone.into_iter().map(|name| Request::Unpost { name }).collect()));
        }
        let name = Branch::of(live, &self.name).step_name(step.time_us, self.writer.get());
        let body = step.encode().into();
        self.own.push((name.clone(), gesture.map(|it| it.number)));
        self.steps.insert(name.clone(), step);
        Some(Request::Post { name, body })
    }

    /// An undo that leaves all as it would be without the last gesture takes that out of the branch. Otherwise the two would
    /// hold their values still, and clash with colleagues' work.
    fn take_undone(&mut self, live: &Layout, undo: &Step, gesture: Gesture) -> Option<Vec<String>> {
        let number = match gesture.role {
            Role::Undo => self.own.last()?.1,
            Role::Cancel => Some(gesture.number),
            Role::Do | Role::Redo => return None,
        };
        let count = number.map_or(1, |_| self.own.iter().rev().take_while(|it| it.1 == number).count());
        let kept = self.own.len() - count;
        let (undone, rest): (Vec<_>, Vec<_>) =
            self.steps.iter().partition(|(name, _)| self.own[kept..].iter().any(|it| it.0 == **name));
        let without = lay_all(live, rest.into_iter().map(|it| it.1));
        let (before, after) = (&without.layout, &self.trial.layout);
        let reached = reach(before, after, &named_by(undone.into_iter().map(|it| it.1).chain([undo])));
        if reached.into_iter().any(|line| find(before, line).map(print_of) != find(after, line).map(print_of))
        {
            return None;
        }
        self.show(without);
        let names = Vec::from_iter(self.own.drain(kept..).map(|it| it.0));
        self.steps.retain(|name, _| !names.contains(name));
        Some(names)
    }

    /// How often its layout has been replaced by another.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    fn show(&mut self, trial: Trial) {
        self.trial = trial;
        self.generation += 1;
        self.forget_requests();
    }

    fn forget_requests(&mut self) {
        (self.trial.requests, self.trial.questions) = Default::default();
    }

    fn open_step(&mut self, live: &Layout) -> &mut (Step, Option<Gesture>) {
        let Self { open, trial, steps, .. } = self;
        open.get_or_insert_with(|| {
            let laid_us = trial.layout.latest_time().saturating_sub(AHEAD_US);
            let last_us = steps.last_key_value().map_or(0, |it| it.1.time_us);
            (Step { time_us: live.latest_time().max(laid_us).max(last_us) + 1, parts: Vec::new() }, None)
        })
    }
}
