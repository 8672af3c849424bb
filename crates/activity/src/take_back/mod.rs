//! Taking a change back: its shapes and ties are inverted, and each number is aimed at where it is now, less the distance
//! that the change moved it. So a later nudge stays.

mod inverse;
mod since;

use std::collections::BTreeSet;

use loft_difference::{Difference, Doubt, Plan, Question, ties_on, value_of};
use loft_layout::{Field, Layout, Priority, Request, ShapeView, Value};

use self::inverse::{Gathering, Inverse};
use self::since::{Aftermath, Sequel, Since};
use crate::catalogue::Subject;
use crate::rewind::is_first;
use crate::{ChangeId, Error, Past, Rewind};

/// What the past says about taking one change back.
pub struct TakeBack {
    change: ChangeId,
    inverse: Inverse,
    sequel: Sequel,
}

impl Past<'_> {
    /// What a change did, and what has become of that.
    pub fn take_back(&mut self, change: ChangeId) -> Result<TakeBack, Error> {
        let mut known = Inverse::default();
        // What to watch for on the way back is known only at its end, so it is gone again.
        let sequel = self.attempt(Some(&|_| false), |rewind| {
            let (inverse, sequel) = go_back(rewind, change, &known)?;
            let was_watched =
                inverse.difference.aims == known.difference.aims && inverse.distances == known.distances;
            known = inverse;
            Ok(was_watched.then_some(sequel))
        })?;
        Ok(TakeBack { change, inverse: known, sequel })
    }
}

fn go_back(rewind: &mut Rewind, change: ChangeId, known: &Inverse) -> Result<(Inverse, Sequel), Error> {
    rewind.need([Subject::edit(change.0)]);
    let (mut since, mut gathering) = (Since::new(rewind, change, known), None);
    while let Some(step) = rewind.next_step()?.filter(|step| step.cut_us >= change.0.time()) {
        if ChangeId::of(&step) != change {
            since.cross(rewind, step);
            continue;
        }
        gathering.get_or_insert_with(Gathering::default).cross(rewind, &step);
        if is_first(&step) {
            break;
        }
    }
    Ok((gathering.ok_or(Error::UnknownChange(change))?.finish(rewind.layout()), since.finish()))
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
        let Self { change, inverse: Inverse { mut difference, imports, last_edit, has_freeze, .. }, sequel } =
            self;
        for import in imports {
            let shapes = now.shapes().filter(|it| import.covers(it.id()) || import.covers(it.origin()));
            difference.delete.extend(shapes.map(|it| (it.name().into(), it.handle())));
        }
        let message = "a freeze or a thaw is not taken back: thaw it, or freeze again".into();
        let mut questions = Vec::from_iter(has_freeze.then_some(Question::new(Doubt::Frozen, message)));
        for shape in difference.delete.iter().filter_map(|it| now.shape_by(it.1)) {
            questions.extend(work_on(shape, last_edit).map(|edit| {
                let (shape, user) = (shape.name(), name_of(edit.writer_number()));
                Question::changed(format!(
                    "{shape} has since been changed or tied by {user}, and would be deleted"
                ))
            }));
        }
        aim_from_now(&mut difference, sequel.aftermaths, reversal, now, &name_of, &mut questions);
        let mut plan = difference.fit(now, questions);
        if !plan.requests.is_empty() {
            plan.requests.push(Request::TakeBack { change: change.0 });
        }
        plan
    }
}

/// An edit after another that has written or tied a shape, other than by making it again.
fn work_on(shape: ShapeView, after: Priority) -> Option<Priority> {
    let edits = shape.attributes().map(|it| it.written()).chain(ties_on(shape)).map(|it| it.with_part(0));
    edits.filter(|&edit| edit > after && edit != shape.id().with_part(0)).max()
}

fn aim_from_now(
    difference: &mut Difference,
    aftermaths: Vec<Aftermath>,
    reversal: Option<Priority>,
    now: &Layout,
    name_of: impl Fn(u64) -> String,
    questions: &mut Vec<Question>,
) {
    let mut aftermaths = aftermaths.into_iter();
    difference.aims.retain_mut(|aim| {
        let Some((Aftermath { settled, distance, placed_by }, shape)) =
            aftermaths.next().zip(now.shape_by(aim.shape.1))
        else {
            return false;
        };
        let mut ask = |rest: &str| questions.push(Question::about(Doubt::Changed, shape, &aim.field, rest));
        let (value, placer) =
            (value_of(shape, &aim.field), || placed_by.map(|it| name_of(it.0.writer_number())));
        match (&value, &settled, [&aim.from, &aim.to]) {
            // A bore that somebody has chosen is no sum of distances.
            (&Value::Number(live), &Some(Value::Number(settled)), [Value::Number(_), Value::Number(_)])
                if placed_by.is_none() || !matches!(aim.field, Field::Bore | Field::Number(_)) =>
            {
                if distance == 0 || live == settled.saturating_sub(distance) {
                    return false;
                } else if let Some(edit) = reversal.filter(|_| live != settled) {
                    let user = name_of(edit.writer_number());
                    ask(&format!(
                        "is left out until {user}'s take-back or undo is settled: that may have moved it back"
                    ));
                    return false;
                } else if let Some(user) = placer() {
                    ask(&format!("has since been set or tied by {user}, and would move from there"));
                } else if live != settled {
                    ask("has just changed, by an edit that is not settled yet, and would move from there");
                }
                aim.to = Value::Number(live.saturating_sub(distance));
                true
            }
            _ if value == aim.to || value == aim.from && placed_by.is_none() => true,
            _ => {
                let by = placer().map(|user| format!(" by {user}")).unwrap_or_default();
                ask(&format!("has since been set{by}, and is left out"));
                false
            }
        }
    });
}
