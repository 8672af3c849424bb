//! A step that could not be undone, or that would push earlier ones out of the history, says so before it is made.

use loft_layout::Request;

use super::{MOST_RECORDS, MOST_STEPS, Step, Way};
use crate::bulk::MAX_HANDLED;
use crate::explain::Problem;
use crate::{Editor, Host, count, items};

/// The history always has room for a step of this size.
const SMALL_RECORDS: usize = MOST_RECORDS / MOST_STEPS / 2;

impl Editor {
    /// Whether an edit may be made as a step, given the notes on it. If not, the problem says why, and a second try goes ahead.
    pub(crate) fn has_room_for(&mut self, host: &impl Host, request: &Request, step: &Step) -> bool {
        let count_of = |is_it: fn(&&Request) -> bool| items(request).iter().filter(is_it).count();
        let defined = count_of(|it| matches!(it, Request::Define { .. }));
        let made = defined + count_of(|it| matches!(it, Request::Create { .. } | Request::Check { .. }));
        let is_stuck = step.removed.len() > host.room_for_definitions().saturating_sub(defined);
        let warning = (is_stuck && !step.removed.is_empty()).then(|| {
            let lost = count(step.removed.len(), "constraint");
            format!("This removes {lost}, and cannot be undone until most servers are in reach again. By then colleagues have it.")
        });
        let deleted = count_of(|it| matches!(it, Request::Delete { .. }));
        let is_large = (deleted > MAX_HANDLED).then(|| format!("This deletes {}.", count(deleted, "shape")));
        self.make_room(step.records() + made, warning.or(is_large))
    }

    /// The same for a step of about so many records.
    pub(crate) fn make_room(&mut self, records: usize, warning: Option<String>) -> bool {
        let steps = &mut self.history.stacks[Way::Undo as usize];
        let (mut total, mut forgotten) = (records + steps.iter().map(Step::records).sum::<usize>(), 0);
        if records > SMALL_RECORDS && total > MOST_RECORDS {
            // It frees half, so that it seldom has to ask.
            while let Some(oldest) = steps.get(forgotten).filter(|_| total > MOST_RECORDS / 2) {
                (total, forgotten) = (total - oldest.records(), forgotten + 1);
            }
        }
        let forgets = (forgotten > 0).then(|| {
            format!(
                "After a step this large, your earliest {} can no longer be undone.",
                count(forgotten, "step")
            )
        });
        let warning = warning.into_iter().chain(forgets).reduce(|first, second| format!("{first} {second}"));
        let warned = std::mem::replace(&mut self.history.warned, warning.clone());
        if let Some(warning) = warning.filter(|it| warned.as_ref() != Some(it)) {
            self.trouble.problem = Some(Problem::warning(warning));
            self.focus.invalidate();
            return false;
        }
        self.history.warned = None;
        steps.drain(..forgotten);
        true
    }
}
