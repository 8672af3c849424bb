//! The live layout with a branch on top, to look at and to edit.

use loft_authoring::Authoring;
use loft_layout::{
    Board, Edit, Gesture, Id, Layout, Op, Piece, Priority, Refusal, Request, Role, Sight, Writer,
};
use rustc_hash::FxHashMap;

use crate::lay::{AHEAD_US, Notes, lay, lay_rankings, lay_step, next_time_us, writer_in_views};
use crate::note::{Asked, Kind, check_unfrozen, part_for, pulled, terms_of};
use crate::outset::Outset;
use crate::posts::stamp_in;
use crate::ranks::{Ranking, ranks_after};
use crate::reader::Reader;
use crate::seen::Stamp;
use crate::sighted::Sighted;
use crate::stack::Stack;
use crate::step::{Part, Shape, Step};
use crate::undo::cancels;
use crate::{Branch, Identity, Mishap};

/// One person's view of a branch. Every `live` is the solved layout that holds the branch.
#[derive(Clone)]
pub struct View {
    identity: Identity,
    stack: Stack,
    /// The step that is laid on top of those, and not posted yet.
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
    /// Of the branch that a name means now. `seed` must differ from that of every other view.
    pub fn new(live: &Layout, name: &str, seed: u64) -> Self {
        let (identity, writer) = (Branch::of(live, name).identity(), Writer::from_random(seed));
        let (stack, (open, own, shapes_made, generation, followed)) =
            (Stack::on(&Layout::new(), []), Default::default());
        let mut view = Self { identity, stack, open, own, writer, shapes_made, generation, followed };
        view.renew(live);
        view
    }

    /// The writer that its steps have in any view.
    pub fn writer(&self) -> Writer {
        writer_in_views(self.writer.get())
    }

    /// The same for the step with a name.
    pub fn writer_of(step: &str) -> Writer {
        writer_in_views(stamp_in(step).writer)
    }

    /// Its branch, which may have ended.
    pub fn branch<'a>(&'a self, live: &'a Layout) -> Branch<'a> {
        Branch::with(live, &self.identity)
    }

    /// What has befallen anybody's steps.
    pub fn mishaps(&self) -> impl Iterator<Item = &Mishap> {
        self.stack.mishaps()
    }

    /// What makes each shape, constraint and check of the branch, after the name of its step's post.
    pub fn pieces(&self) -> impl Iterator<Item = (&str, &Piece)> {
        self.stack.steps.iter().flat_map(|step| {
            let pieces = step.parts.iter().flat_map(|part| match part {
                Part::Create(pieces) | Part::Tie(pieces) => &pieces[..],
                _ => &[],
            });
            pieces.map(|piece| (step.name.as_str(), piece))
        })
    }

    /// What it shows, solved.
    pub fn layout(&self) -> &Layout {
        &self.stack.trial.layout
    }

    /// The same, for rehearsals, which leave it as it was.
    pub fn layout_to_rehearse(&mut self) -> &mut Layout {
        &mut self.stack.trial.layout
    }

    /// Takes in a live edit, beneath the branch, at no more than that costs any copy. [Solve](Self::solve) next. What the
    /// branch has untied stays behind, and what no longer fits may stay, until it is [renewed](Self::renew).
    pub fn merge(&mut self, edit: &Edit) {
        self.stack.trial.layout.apply(edit);
    }

    /// Whether it must be renewed as soon as it has merged a live edit: one that freezes or thaws, or takes an id which it shows.
    pub fn is_upset_by(&self, edit: &Edit) -> bool {
        let is_laid = |id: Option<Id>| id.is_some_and(|it| it.time() >= AHEAD_US);
        edit.ops.iter().any(|op| match op {
            Op::Create { name, .. } => is_laid(self.layout().shape(name).map(|it| it.id())),
            Op::Define { name, .. } => is_laid(self.layout().constraint(name).map(|it| it.id())),
            Op::Check { name, .. } => is_laid(self.layout().check(name).map(|it| it.id())),
            _ => matches!(op, Op::Freeze(_) | Op::Thaw(_)),
        })
    }

    /// Brings its values up to date.
    pub fn solve(&mut self) {
        self.stack.trial.layout.solve();
    }

    /// Takes in the steps that have come or gone. Those that only follow its own are laid with no new clone.
    pub fn follow_steps(&mut self, live: &Layout) {
        let version = Some(live.board_version(Board::Branches));
        if std::mem::replace(&mut self.followed, version) == version {
            return;
        }
        let mut posts = Vec::from_iter(Branch::with(live, &self.identity).steps());
        let new = posts.split_off(self.stack.steps.len().min(posts.len()));
        if !posts.iter().map(|it| it.name).eq(self.stack.steps.iter().map(|it| &it.name)) {
            return self.renew(live);
        }
        self.stack.reader.all(new.into_iter()).for_each(|step| self.stack.lay(step));
        self.forget_requests();
    }

    /// Whether there are edits that have not been [posted](Self::post).
    pub fn has_open_step(&self) -> bool {
        self.open.is_some()
    }

    /// Lays the branch afresh, on a new clone.
    pub fn renew(&mut self, live: &Layout) {
        let mut known = FxHashMap::from_iter(self.stack.steps.drain(..).map(|it| (it.name.clone(), it)));
        // The new clone can then have the old one's memory.
        self.stack.trial.layout = Layout::new();
        let mut reader = Reader::BOUNDED;
        let steps = self.branch(live).steps().map(|post| reader.read(post, known.remove(post.name)));
        let mut stack = Stack::on(live, steps);
        if let Some((step, _)) = &self.open {
            lay_step(&mut stack.trial, self.stamp(step), step, &mut Notes::default());
        }
        self.show(stack);
    }

    /// Makes an edit on the branch, as part of the open step, at the time that a live edit would have. A refusal changes nothing.
    /// Gives the attributes that are [held](loft_authoring::Authored::held).
    pub fn edit(&mut self, live: &Layout, now_us: u64, request: &Request) -> Result<Vec<String>, Refusal> {
        self.edit_from(live, now_us, request, None)
    }

    /// The same for one that was worked out from an earlier sight of its [layout](Self::layout), as a typed value is.
    pub fn edit_from(
        &mut self,
        live: &Layout,
        now_us: u64,
        request: &Request,
        sight: Option<&Sight>,
    ) -> Result<Vec<String>, Refusal> {
        self.branch(live).check_changeable()?;
        let (mut asked, writer) = (Asked::default(), self.writer());
        asked.add(request)?;
        let spelled;
        let shown = &mut self.stack.trial.layout;
        let (rehearsed, may_rank) = if loft_authoring::may_imply_more(shown, request) {
            let rehearsed;
            ((spelled, rehearsed), asked) = (shown.spell_out(writer, request)?, Asked::default());
            asked.add(&spelled)?;
            (rehearsed, asked.runs.iter().any(|it| it.0 != Kind::Write))
        } else {
            (shown.rehearse(writer, 0, request)?, true)
        };
        let ranks = if may_rank { ranks_after(shown, &asked, &rehearsed.edit) } else { Vec::new() };
        asked.runs.iter().flat_map(|it| &it.1).try_for_each(|it| check_unfrozen(self.layout(), it))?;
        let live = Sighted { layout: live, sight };
        let mut step = self.take_open_step(live, now_us);
        let since_us = next_time_us(self.layout());
        for (at, (kind, run)) in asked.runs.iter().enumerate() {
            let Self { stack, writer, shapes_made, .. } = self;
            let origin = |name: &str| {
                asked.origins.get(name).copied().unwrap_or_else(|| {
                    *shapes_made += 1;
                    Id::new(live.layout.latest_time().max(1), writer.get(), *shapes_made & Priority::MAX_PART)
                })
            };
            let part = part_for((&mut stack.trial.layout, live), (*kind, run), origin);
            let terms = terms_of(self.layout(), live, run);
            self.add(&mut step, part, (at > 0).then_some(since_us));
            pulled(self.layout(), terms)
                .into_iter()
                .for_each(|part| self.add(&mut step, part, Some(since_us)));
        }
        let (known, after) = (step.rankings.len(), step.parts.len());
        step.rankings.extend(ranks.into_iter().filter_map(|(name, ranks)| {
            Some(Ranking { after, shape: Shape::of(self.layout().shape(&name)?), ranks })
        }));
        lay_rankings(&mut self.stack.trial, &step.rankings[known..]);
        self.forget_requests();
        self.open = Some((step, asked.gesture));
        Ok(rehearsed.held)
    }

    /// A part that is not the first of its edit comes with the time at which that began.
    fn add(&mut self, step: &mut Step, part: Part, since_us: Option<u64>) {
        let stamp = self.stamp(step);
        lay(&mut self.stack.trial, stamp, &part, &mut Notes::default());
        since_us.into_iter().for_each(|it| self.stack.trial.layout.join_edits_since(it));
        self.forget_requests();
        step.push(part, since_us.is_some());
    }

    /// Ends the open step, and gives the edit of the live layout that saves it. A step that is too large is undone. If the
    /// edit is refused, [renew](Self::renew) the view.
    pub fn post(&mut self, live: &Layout) -> Option<Result<Request, Refusal>> {
        let (step, gesture) = self.open.take()?;
        self.followed = None;
        Some(self.request_for(live, step, gesture).inspect_err(|_| self.renew(live)))
    }

    fn request_for(
        &mut self,
        live: &Layout,
        mut step: Step,
        gesture: Option<Gesture>,
    ) -> Result<Request, Refusal> {
        let body = step.encode()?.into();
        if let Some(undone) = gesture.and_then(|gesture| self.take_undone(live, &step, gesture)) {
            let name = undone.first().map(|it| self.branch(live).undo_name(self.stamp(&step), stamp_in(it)));
            let removals = undone.into_iter().map(|name| Request::Unpost { name });
            return Ok(Request::Batch(
                removals.chain(name.map(|name| Request::Post { name, body })).collect(),
            ));
        }
        self.stack.reader.check_room(&step)?;
        let name = self.branch(live).step_name(self.stamp(&step), Some(self.identity.mark));
        step.name = name.clone();
        self.own.push((name.clone(), gesture.map(|it| it.number)));
        self.stack.push_laid(step);
        Ok(Request::Post { name, body })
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
            self.stack.steps.iter().partition(|step| self.own[kept..].iter().any(|it| it.0 == step.name));
        let without = Stack::on(live, rest.into_iter().cloned());
        cancels(undo, &undone, &self.stack.trial, &without.trial.layout).then(|| {
            self.show(without);
            self.own.drain(kept..).map(|it| it.0).collect()
        })
    }

    /// How many steps are laid.
    pub fn step_count(&self) -> usize {
        self.stack.steps.len()
    }

    /// How often its layout has been replaced by another.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    fn show(&mut self, stack: Stack) {
        self.stack = stack;
        self.generation += 1;
        self.forget_requests();
    }

    fn forget_requests(&mut self) {
        (self.stack.trial.requests, self.stack.trial.questions) = Default::default();
    }

    fn stamp(&self, step: &Step) -> Stamp {
        Stamp { time_us: step.time_us, writer: self.writer.get() }
    }

    /// A drag has the time of its last frame. A step that has made something keeps its time, since identities come from that.
    fn take_open_step(&mut self, live: Sighted, now_us: u64) -> Step {
        let Some((mut step, _)) = self.open.take() else { return self.new_step(live, now_us) };
        if step.parts.iter().all(|it| matches!(it, Part::Write(_))) {
            step.time_us = now_us.max(step.time_us);
        }
        step
    }

    fn new_step(&self, live: Sighted, now_us: u64) -> Step {
        let laid_us = self.layout().latest_time().saturating_sub(AHEAD_US);
        let last_us = self.stack.steps.last().map_or(0, |it| it.time_us);
        let time_us = now_us.max(live.layout.latest_time().max(laid_us).max(last_us) + 1);
        let shown = Sighted { layout: self.layout(), ..live };
        let outset = self.stack.steps.iter().all(|it| !shown.had_step(it)).then(|| Outset::of(live));
        let seen = self.stack.seen(|stamp, step| stamp.writer == self.writer.get() || shown.had_step(step));
        Step { time_us, seen: Some(seen), outset, live_us: Some(live.latest_us() + 1), ..Step::default() }
    }
}
