//! What a branch would do to the live layout, and where it clashes with work that has been done there since.

use loft_difference::{Base, Doubt, Plan, Question, Trial, judge};
use loft_layout::{Layout, Request};

use crate::granted::Granted;
use crate::reader::Reader;
use crate::stack::Stack;
use crate::step::{Step, find};
use crate::{Branch, What};

/// A branch, fitted to the live layout.
pub struct Comparison {
    /// Its requests publish the branch, and end it. There are none if it would change nothing, or is only for show.
    pub plan: Plan,
    /// The layout as they would leave it.
    pub after: Layout,
}

impl Branch<'_> {
    /// Lays it on a clone of its layout.
    pub fn compare(&self) -> Comparison {
        self.compare_by(Reader::BOUNDED)
    }

    /// The same, with steps of any size and number. A modified client's can take gigabytes, so only an administrator may ask for it.
    pub fn compare_unlimited(&self) -> Comparison {
        self.compare_by(Reader::UNLIMITED)
    }

    fn compare_by(&self, reader: Reader) -> Comparison {
        let (live, stack) = (self.layout, Stack::on(self.layout, reader.all(self.steps())));
        let losses = Vec::from_iter(stack.mishaps().filter_map(|it| match &it.what {
            What::Lost { work, .. } => Some(work.question(&stack.trial.layout)),
            What::Renamed { .. } => None,
        }));
        let granted = Granted::by(self, &stack.steps, &stack.gone);
        let aims = &stack.displaced(live, |cause| granted.is_news(cause));
        let mut trial = stack.trial;
        // What is published is what was seen.
        if live.has_relations() || trial.layout.has_relations() {
            trial.requests.insert(0, Request::Verbatim);
        }
        trial.questions.extend(losses.into_iter().chain(self.awaited()));
        let base = Base { aims, kept: &[], may_ripple: true, work_since: &|it| granted.work_since(it) };
        let (mut plan, after) = judge(&base, live, trial);
        add_freezes(&stack.steps, &after, &mut plan);
        if let Err(refusal) = self.check_changeable() {
            plan.requests.clear();
            plan.questions.insert(0, Question::new(Doubt::Misfit, refusal.message));
        } else if !plan.requests.is_empty() {
            plan.requests.extend(self.end_as_published());
        }
        Comparison { plan, after }
    }
}

fn add_freezes(steps: &[Step], after: &Layout, plan: &mut Plan) {
    let mut trial = None;
    for (sign, shapes) in steps.iter().flat_map(|it| &it.freezes) {
        let shapes = shapes.iter().filter_map(|it| Some(find(after, it.1)?.name().into())).collect();
        let freeze = Request::Freeze { sign: sign.clone().into(), shapes };
        trial.get_or_insert_with(|| Trial::on(after, 0)).make(&[freeze]);
    }
    if let Some(Trial { requests, questions, .. }) = trial {
        plan.requests.extend(requests);
        plan.questions.extend(questions);
    }
}
