//! A scratch copy of the settled layout, on its way back through the record.

use loft_layout::{Attr, Layout};
use loft_record::{Changes, Sheaf, Step};
use loft_settlement::Library;
use loft_settlement::lost::Replaced;

use crate::catalogue::Subject;
use crate::focus::Focus;
use crate::measure::{downstream, is_behind_curtain, measure, moves_curtain, reach};
use crate::{ChangeId, Effect, Error};

/// Steps that are passed are taken back only once something older is looked at, or so many wait.
const MOST_PASSED: usize = 1 << 15;

/// Give each step from [`next_step`](Self::next_step) to [`pass`](Self::pass) or to [`measure`](Self::measure).
pub struct Rewind<'a> {
    layout: Layout,
    library: &'a mut dyn Library,
    focus: Option<Focus<'a>>,
    pub(crate) step_count: u64,
    oldest: Vec<Sheaf>,
    /// What is still to come, the oldest first.
    stretches: Vec<Vec<Sheaf>>,
    steps: Vec<Step>,
    passed: Vec<Step>,
}

impl<'a> Rewind<'a> {
    /// The layout must be the trailing copy's, as of the same cut as the changes.
    pub fn new(layout: Layout, changes: &Changes, library: &'a mut dyn Library) -> Self {
        let (stretches, step_count, (steps, passed)) =
            (changes.stretches(), changes.count(), Default::default());
        Self {
            layout,
            library,
            focus: None,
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
                if self.focus.as_mut().is_none_or(|focus| focus.admits(&step)) {
                    return Ok(Some(step));
                }
            }
            let Some(stretch) = self.stretches.pop() else { return Ok(None) };
            for sheaf in stretch {
                self.steps.append(&mut match &mut self.focus {
                    Some(focus) => focus.read(&sheaf, self.library)?,
                    None => sheaf.steps(self.library)?,
                });
            }
            self.steps.sort_by_cached_key(|step| step.number);
        }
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
        let reach = self.approach(&step.row);
        reach.map(|reach| self.cross(&step.row, reach)).unwrap_or_default()
    }

    /// The same, with the steps just before it that are frames of the same drag. Gives the earliest of them too.
    pub(crate) fn measure_drag(&mut self, mut step: Step) -> Result<(Effect, Step), Error> {
        let Some(reach) = self.approach(&step.row) else { return Ok((Effect::default(), step)) };
        while !is_first(&step)
            && let Some(earlier) = self.next_step()?
        {
            if !are_frames(&earlier.row, &step.row) {
                self.steps.push(earlier);
                break;
            }
            step = earlier;
        }
        Ok((self.cross(&step.row, reach), step))
    }

    /// The layout from before all the steps so far, solved. An import that is taken back stays, behind its curtain.
    pub fn layout(&mut self) -> &Layout {
        self.catch_up();
        self.layout.solve();
        &self.layout
    }

    /// Goes back to before a change, and says what it did.
    pub fn effect_of(&mut self, change: ChangeId) -> Result<Effect, Error> {
        self.need([Subject::of(change.0)]);
        let mut whole: Option<Effect> = None;
        while let Some(step) = self.next_step()? {
            if step.cut_us < change.0.time() {
                self.steps.push(step);
                break;
            } else if ChangeId::of(&step) != change {
                self.pass(step);
                continue;
            }
            let whole = whole.get_or_insert_with(|| Effect { role: step.row.role, ..Effect::default() });
            let (effect, step) = self.measure_drag(step)?;
            whole.precede(effect);
            if is_first(&step) {
                break;
            }
        }
        whole.ok_or(Error::UnknownChange(change))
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

    /// Asks for those that bear on a shape. Whatever moves it moves all that hangs on it, so that will be needed too.
    pub(crate) fn need_shape(&mut self, slot: u32) {
        if let Self { layout, focus: Some(focus), .. } = self {
            focus.needed.add_shape(layout, slot);
            focus.needed.add(layout, downstream(layout.raw().solver(), layout.raw().cells(slot)));
        }
    }

    fn catch_up(&mut self) {
        for Step { row, .. } in self.passed.drain(..) {
            if !is_unseen(&self.layout, &row) {
                row.rewind(&mut self.layout);
                if moves_curtain(&row) {
                    self.layout.solve();
                }
                self.focus.iter_mut().for_each(|focus| focus.needed.widen(&self.layout, &row));
            }
        }
    }

    /// Gets ready to measure a step, and gives its reach, unless nobody saw it.
    fn approach(&mut self, row: &Replaced) -> Option<Vec<Attr>> {
        let layout = Some(self.layout()).filter(|layout| !is_unseen(layout, row))?;
        let (raw, mut reach) = (layout.raw(), reach(layout, row));
        let made = row.made().last().zip(row.made().next()).map(|(first, last)| first..=last);
        made.inspect(|made| reach.retain(|&attr| !made.contains(&raw.shape_id(raw.solver().owner(attr)))));
        self.need(Subject::all_of(row).chain(row.made().map(Subject::end_of)));
        self.focus.iter_mut().for_each(|focus| focus.needed.add(&self.layout, reach.clone()));
        Some(reach)
    }

    fn cross(&mut self, row: &Replaced, reach: Vec<Attr>) -> Effect {
        let effect = measure(&mut self.layout, row, reach);
        self.focus.iter_mut().for_each(|focus| focus.needed.widen(&self.layout, row));
        effect
    }
}

fn takes_nothing_away(row: &Replaced) -> bool {
    row.shapes.is_empty() && row.constraints.is_empty() && row.checks().next().is_none()
}

/// Whether a step only made things behind a curtain. Taking an import apart costs as much as making it, and shows nothing.
fn is_unseen(layout: &Layout, row: &Replaced) -> bool {
    row.writes.is_empty() && row.keeps.is_empty() && takes_nothing_away(row) && is_behind_curtain(layout, row)
}

/// Whether two steps of one change only wrote, and the same attributes.
fn are_frames(a: &Replaced, b: &Replaced) -> bool {
    let only_writes =
        |it: &Replaced| it.keeps.is_empty() && takes_nothing_away(it) && it.made().next().is_none();
    let [of_a, of_b] = [a, b].map(|row| row.writes.iter().map(|(shape, field, _)| (shape, field)));
    a.change == b.change && only_writes(a) && only_writes(b) && of_a.eq(of_b)
}

/// Whether no earlier step can be of its change. The step for the keeps that an overdue edit changes follows that edit's own.
pub(crate) fn is_first(Step { row, .. }: &Step) -> bool {
    row.edit == row.change && (row.keeps.is_empty() || !takes_nothing_away(row))
}
