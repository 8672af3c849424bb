//! A scratch copy of the settled layout, on its way back through the record.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Attr, Id, Layout, Priority};
use loft_record::{Changes, Sheaf, Step};
use loft_settlement::Library;
use loft_settlement::lost::Replaced;
use rustc_hash::FxHashSet;

use crate::catalogue::Subject;
use crate::focus::Focus;
use crate::measure::{
    downstream, is_behind_curtain, is_plain_thaw, measure, moves_curtain, only_writes, reach, strays,
    takes_nothing_away,
};
use crate::ripple::{Ripples, Shared};
use crate::tally::Tally;
use crate::trial::pass_unless_it_changed;
use crate::{ChangeId, Effect, Error};

/// Steps that are passed are taken back only once something older is looked at, or so many wait.
const MOST_PASSED: usize = 1 << 15;

/// Give each step from [`next_step`](Self::next_step) to [`pass`](Self::pass) or to [`measure`](Self::measure).
pub struct Rewind<'a> {
    layout: Layout,
    library: &'a mut dyn Library,
    focus: Option<Focus<'a>>,
    ripples: Ripples,
    pub(crate) step_count: u64,
    oldest: Vec<Sheaf>,
    /// What is still to come, the oldest first.
    stretches: Vec<Vec<Sheaf>>,
    steps: Vec<Step>,
    passed: Vec<Step>,
}

impl<'a> Rewind<'a> {
    /// The layout must be the trailing copy's or a forecast's, as of the same cut as the changes.
    pub fn new(layout: Layout, changes: &Changes, library: &'a mut dyn Library) -> Self {
        let (stretches, step_count, (steps, passed)) =
            (changes.stretches(), changes.count(), Default::default());
        Self {
            layout,
            library,
            focus: None,
            ripples: Ripples::default(),
            step_count,
            oldest: stretches[0].clone(),
            stretches,
            steps,
            passed,
        }
    }

    /// The newest step that it has not given yet.
    pub fn next_step(&mut self) -> Result<Option<Step>, Error> {
        loop {
            while let Some(step) = self.steps.pop() {
                if self.focus.as_mut().is_none_or(|focus| focus.admits(&step, self.layout.shape_count())) {
                    return Ok(Some(step));
                }
            }
            let Some(stretch) = self.stretches.pop() else { return Ok(None) };
            for sheaf in stretch {
                self.steps.append(&mut match &mut self.focus {
                    Some(focus) => focus.read(&sheaf, self.library, self.layout.shape_count())?,
                    None => sheaf.steps(self.library)?,
                });
            }
            self.steps.sort_by_cached_key(|step| step.number);
        }
    }

    /// The same, unless that was settled before a time.
    pub(crate) fn next_step_since(&mut self, time_us: u64) -> Result<Option<Step>, Error> {
        let step = self.next_step()?;
        if step.as_ref().is_some_and(|it| it.cut_us < time_us) {
            self.steps.extend(step);
            return Ok(None);
        }
        Ok(step)
    }

    /// The last edit of a change, among the steps that it has not given yet.
    pub(crate) fn last_edit_of(&mut self, change: ChangeId) -> Result<Option<Priority>, Error> {
        for stretch in self.stretches.iter().rev() {
            let (mut last, mut is_reached) = (None, false);
            for sheaf in stretch {
                for step in sheaf.steps(self.library)? {
                    last = last.max(
                        Some(step.row.edit)
                            .filter(|_| ChangeId::of(&step) == change && !corrects_keeps(&step.row)),
                    );
                    is_reached |= step.cut_us < change.0.time();
                }
            }
            if last.is_some() || is_reached {
                return Ok(last);
            }
        }
        Ok(None)
    }

    /// Goes back past a step.
    pub fn pass(&mut self, step: Step) {
        let may_widen_focus = self.focus.is_some() && !step.row.constraints.is_empty();
        self.passed.push(step);
        if may_widen_focus || self.passed.len() >= MOST_PASSED {
            self.catch_up();
        }
    }

    /// Goes back past a step, and says what it did.
    pub fn measure(&mut self, step: &Step) -> Effect {
        let mut tally = Tally::new(step);
        if let Some(reach) = self.approach(&step.row, &mut tally) {
            self.cross(&step.row, reach, &mut tally);
        }
        tally.finish()
    }

    /// The same, with the steps just before it that are frames of the same drag. Returns the earliest of them.
    pub(crate) fn measure_drag(&mut self, mut step: Step, tally: &mut Tally) -> Result<Step, Error> {
        let Some(reach) = self.approach(&step.row, tally) else { return Ok(step) };
        while !is_first(&step)
            && let Some(earlier) = self.next_step()?
        {
            if !are_frames(&earlier.row, &step.row) {
                self.steps.push(earlier);
                break;
            }
            step = earlier;
        }
        self.cross(&step.row, reach, tally);
        Ok(step)
    }

    /// Goes back past a step if it is plain that it left a few shapes as they were, and says whether it did.
    pub(crate) fn pass_unless_it_changed(
        &mut self,
        row: &Replaced,
        shapes: &FxHashSet<Id>,
        may_stay: impl FnOnce(&Layout) -> bool,
    ) -> bool {
        if is_unseen(self.layout(), row) {
            return true;
        }
        // What the step made gets new handles either way.
        self.ripples.release(row);
        let has_passed = pass_unless_it_changed(&mut self.layout, row, shapes, may_stay);
        if has_passed {
            self.follow(row);
        }
        has_passed
    }

    /// The layout from before all the steps so far, solved. An import that is taken back stays, behind its curtain.
    pub fn layout(&mut self) -> &Layout {
        self.layout_mut()
    }

    /// The same, for a trial that leaves it as it was.
    pub(crate) fn layout_mut(&mut self) -> &mut Layout {
        self.catch_up();
        self.layout.solve();
        &mut self.layout
    }

    /// Goes back to before a change, and says what it did.
    pub fn effect_of(&mut self, change: ChangeId) -> Result<Effect, Error> {
        self.effects_of([change].into())?.remove(&change).ok_or(Error::UnknownChange(change))
    }

    /// The same for those of several changes that it knows.
    pub(crate) fn effects_of(
        &mut self,
        mut changes: BTreeSet<ChangeId>,
    ) -> Result<BTreeMap<ChangeId, Effect>, Error> {
        self.need(changes.iter().map(|change| Subject::edit(change.0)));
        let mut tallies = BTreeMap::new();
        while let Some(oldest) = changes.first()
            && let Some(step) = self.next_step_since(oldest.0.time())?
        {
            let change = ChangeId::of(&step);
            if !changes.contains(&change) {
                self.pass(step);
                continue;
            }
            let tally = tallies.entry(change).or_insert_with(|| Tally::new(&step));
            if is_first(&self.measure_drag(step, tally)?) {
                changes.remove(&change);
            }
        }
        Ok(tallies.into_iter().map(|(change, tally)| (change, tally.finish())).collect())
    }

    /// If some steps are no longer kept, a time that none of those is after.
    pub(crate) fn forgotten_us(&mut self) -> Result<Option<u64>, Error> {
        let mut first = (self.step_count + 1, self.layout.latest_time());
        for sheaf in &self.oldest {
            first = sheaf.steps(self.library)?.iter().map(|it| (it.number, it.cut_us)).fold(first, Ord::min);
        }
        Ok((first.0 > 1).then_some(first.1))
    }

    pub(crate) fn with_focus(self, focus: Option<Focus<'a>>) -> Self {
        Self { focus, ..self }
    }

    pub(crate) fn into_focus(self) -> Option<Focus<'a>> {
        self.focus
    }

    /// Asks for the steps with some subjects.
    pub(crate) fn need(&mut self, subjects: impl IntoIterator<Item = Subject>) {
        if let Some(focus) = &mut self.focus {
            focus.needed.subjects.extend(subjects);
        }
    }

    /// Asks for those that bear on a shape. All else that its movers reach is likely to be needed too.
    pub(crate) fn need_shape(&mut self, slot: u32) {
        if let Self { layout, focus: Some(focus), .. } = self {
            focus.needed.add_shape(layout, slot);
            let solver = layout.raw().solver();
            let movers = focus.needed.attrs(layout).filter(|&attr| !solver.is_locked(attr));
            focus.needed.add(layout, downstream(layout, movers));
        }
    }

    fn catch_up(&mut self) {
        for Step { row, .. } in std::mem::take(&mut self.passed) {
            if !is_unseen(&self.layout, &row) {
                row.rewind(&mut self.layout);
                if moves_curtain(&row) {
                    self.layout.solve();
                }
                self.follow(&row);
            }
        }
    }

    fn follow(&mut self, row: &Replaced) {
        if !only_writes(row) {
            self.focus.iter_mut().for_each(|focus| focus.needed.widen(&self.layout, row));
            self.ripples.follow(&self.layout, row);
        }
    }

    /// Gets ready to measure a step, and gives its reach. One that nobody saw has none, and is passed.
    fn approach(&mut self, row: &Replaced, tally: &mut Tally) -> Option<Reach> {
        if is_unseen(self.layout(), row) {
            return None;
        }
        tally.add_freezes(&self.layout, row);
        if is_plain_thaw(&self.layout, row) && strays(&self.layout, row).is_empty() {
            row.rewind(&mut self.layout);
            self.layout.solve();
            self.follow(row);
            return None;
        }
        self.need(Subject::all_of(row).chain(row.made().map(Subject::end_of)));
        let Self { layout, focus, ripples, .. } = self;
        let mut ripple = ripples.find(layout, row);
        if ripple.is_none() {
            let (raw, mut reach) = (layout.raw(), reach(layout, row));
            let made = row.made().last().zip(row.made().next()).map(|(first, last)| first..=last);
            made.inspect(|made| {
                reach.retain(|&attr| !made.contains(&raw.shape_id(raw.solver().owner(attr))))
            });
            focus.iter_mut().for_each(|focus| focus.needed.add(layout, reach.clone()));
            ripple = ripples.add(layout, row, &reach);
            if ripple.is_none() {
                return Some(Reach { rest: reach, ripple });
            }
        }
        let rest = ripple.as_ref()?.borrow().rest(layout);
        focus.iter_mut().for_each(|focus| focus.needed.add(layout, rest.clone()));
        Some(Reach { rest, ripple })
    }

    fn cross(&mut self, row: &Replaced, Reach { ripple, rest }: Reach, tally: &mut Tally) {
        let ripples = ripple.is_some().then_some(&self.ripples);
        ripples.inspect(|it| it.refresh(&self.layout));
        tally.add(&mut self.layout, ripple, |layout| {
            let effect = measure(layout, row, rest);
            ripples.inspect(|it| it.refresh(layout));
            effect
        });
        self.follow(row);
    }
}

/// What a step can have changed.
struct Reach {
    ripple: Option<Shared>,
    /// All that is not among the ripple's lengths.
    rest: Vec<Attr>,
}

/// Whether a step only made things behind a curtain. Taking an import apart costs as much as making it, and shows nothing.
fn is_unseen(layout: &Layout, row: &Replaced) -> bool {
    row.writes.is_empty() && row.keeps.is_empty() && takes_nothing_away(row) && is_behind_curtain(layout, row)
}

/// Whether two steps of one change only wrote, and the same attributes.
fn are_frames(a: &Replaced, b: &Replaced) -> bool {
    let [of_a, of_b] = [a, b].map(|row| row.writes.iter().map(|(shape, field, _)| (shape, field)));
    a.change == b.change && only_writes(a) && only_writes(b) && of_a.eq(of_b)
}

/// Whether no earlier step can be of its change. The step for the keeps that an overdue edit changes follows that edit's own.
pub(crate) fn is_first(Step { row, .. }: &Step) -> bool {
    row.edit == row.change && !corrects_keeps(row)
}

pub(crate) fn corrects_keeps(row: &Replaced) -> bool {
    !row.keeps.is_empty() && takes_nothing_away(row)
}
