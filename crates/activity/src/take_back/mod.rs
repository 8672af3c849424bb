//! Taking a change back: its shapes and ties are inverted, and each position or size is aimed at where it is now, less the
//! distance that is still in force of the change. So a later nudge stays.

mod fates;
mod force;
mod inverse;
mod rounding;
mod since;
mod sums;
mod things;
mod trail;
mod values;
mod watched;

use std::collections::BTreeSet;

use loft_difference::{Change, Doubt, Plan, Question, Setting, gist_of};
use loft_layout::{Layout, Priority, Request};

use self::fates::Fates;
use self::inverse::{Gathering, Inverse};
use self::since::{Sequel, Since};
use self::things::Things;
pub(crate) use self::values::goes_by_distance;
use self::values::{Courses, courses};
use crate::catalogue::Subject;
use crate::rewind::is_first;
use crate::{ChangeId, Error, Past, Rewind};

/// What the past says about taking one change back.
pub struct TakeBack {
    change: ChangeId,
    inverse: Inverse,
    sequel: Sequel,
    fates: Fates,
}

impl Past<'_> {
    /// What a change did, and what has become of that.
    pub fn take_back(&mut self, change: ChangeId) -> Result<TakeBack, Error> {
        let (mut known, mut measures_shifts) = (Inverse::default(), false);
        // What to watch for on the way back is known only at its end, so it is gone again.
        let (sequel, fates) = self.attempt(Some(&|_| false), |rewind| {
            let (inverse, sequel, fates) = go_back(rewind, change, &known, measures_shifts)?;
            let was_watched =
                inverse.difference.aims == known.difference.aims && inverse.distances == known.distances;
            known = inverse;
            measures_shifts |= sequel.needs_shifts;
            Ok((was_watched && !sequel.needs_shifts).then_some((sequel, fates)))
        })?;
        Ok(TakeBack { change, inverse: known, sequel, fates })
    }
}

fn go_back(
    rewind: &mut Rewind,
    change: ChangeId,
    known: &Inverse,
    measures_shifts: bool,
) -> Result<(Inverse, Sequel, Fates), Error> {
    rewind.need([Subject::edit(change.0)]);
    let (mut since, mut gathering) = (Since::new(rewind, change, known, measures_shifts), None);
    let mut fates = Fates::new(rewind.layout());
    while let Some(step) = rewind.next_step_since(change.0.time())? {
        if ChangeId::of(&step) != change {
            since.cross(rewind, &step);
            fates.note(rewind, &step.row);
            continue;
        }
        let gathering = gathering.get_or_insert_with(Gathering::default);
        gathering.cross(rewind, &step, |before, shifts| since.note_own(&step, before, shifts));
        if is_first(&step) {
            break;
        }
    }
    let inverse = gathering.ok_or(Error::UnknownChange(change))?.finish(rewind.layout());
    let needs = fates.needs(rewind.layout(), &inverse);
    rewind.need(needs);
    since.reach_grounds(rewind)?;
    Ok((inverse, since.finish(), fates))
}

impl TakeBack {
    /// The first edits of the change, and of all that has taken it back, undone it or redone it.
    pub fn family(&self) -> &BTreeSet<Priority> {
        &self.sequel.family
    }

    /// Works out the edit for the live layout. `name_of` gives a writer's user.
    ///
    /// `reversal` is an edit that may be of its [family](Self::family), and that the past lacked. How far that went is not known
    /// yet, so only the values that are still as they were can be moved.
    pub fn plan(self, now: &Layout, reversal: Option<Priority>, name_of: impl Fn(u64) -> String) -> Plan {
        let Self { change, inverse, sequel: Sequel { aftermaths, family, .. }, fates } = self;
        let Inverse { mut difference, imports, made, has_freeze, .. } = inverse;
        let user_of = &|edit: Priority| name_of(edit.writer_number());
        for import in &imports {
            let shapes = now.shapes().filter(|it| import.covers(it.id()) || import.covers(it.origin()));
            difference.delete.extend(shapes.map(|it| (it.name().into(), it.handle())));
        }
        let gists = difference.untie.iter().map(gist_of).collect();
        let mut fitter = loft_authoring::Refitter::new(now);
        let dropped = difference.untie.iter().filter(|it| !fitter.has_tie(it));
        let dropped = dropped.filter_map(|it| Some((it.request().stated()?.0.into(), gist_of(it)))).collect();
        let things = Things { fates, family, made, imports, gists, dropped, user_of };
        let mut questions = things.leave_out_repeats(&mut difference, now);
        let message = "a freeze or a thaw is not taken back: thaw it, or freeze again".into();
        questions.extend(has_freeze.then_some(Question::new(Doubt::Frozen, message)));

        let Courses { aims, kept, work } =
            courses(difference.aims.into_iter().zip(aftermaths), now, reversal, user_of);
        difference.aims = aims;
        let work_since = &|change: &Change| match *change {
            Change::Value(shape, field) => work.get(&(shape.id(), field.clone())).cloned(),
            _ => things.work_since(change),
        };
        let mut plan =
            difference.fit(now, Setting { work_since, kept, questions, whole: Default::default() });
        if !plan.requests.is_empty() {
            plan.requests.push(Request::TakeBack { change: change.0 });
        }
        plan
    }
}
