//! What a branch would do to the live layout, and where it clashes with work that has been done there since.

use std::collections::BTreeSet;

use loft_difference::{Deed, Did, Doubt, Plan, Question, Trial, in_words, ties_on, value_of};
use loft_layout::{Id, Layout, ShapeView};
use rustc_hash::FxHashSet;

use crate::lay::lay_all;
use crate::step::{Part, Step, find, line_of, print_of};
use crate::{Branch, Ending};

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
        let (live, steps) = (self.layout, Vec::from_iter(self.steps().map(|it| Step::decode(it.body))));
        let Trial { layout: after, mut requests, mut questions, .. } = lay_all(live, &steps);
        questions.extend(clashes(live, &after, &steps));
        questions.sort_by_key(|it| it.doubt);
        let named = named_by(&steps);
        let [old, new] = [live, &after].map(|layout| {
            FxHashSet::from_iter(named.iter().filter_map(|&line| find(layout, line)).flat_map(ties_on))
        });
        let (defined, removed) = (new.difference(&old).count(), old.difference(&new).count());
        let deeds = reach(live, &after, &named)
            .into_iter()
            .filter_map(|line| deed([live, &after].map(|it| find(it, line))));
        let deeds = Vec::from_iter(deeds);
        match deeds.len() + defined + removed {
            0 => requests.clear(),
            _ => requests.extend(self.end(Ending::Published)),
        }
        if let Err(refusal) = self.check_changeable() {
            requests.clear();
            questions.insert(0, Question::new(Doubt::Misfit, refusal.message));
        }
        Comparison { plan: Plan { requests, deeds, defined, removed, questions, ..Plan::default() }, after }
    }
}

pub(crate) fn named_by<'a>(steps: impl IntoIterator<Item = &'a Step>) -> BTreeSet<Id> {
    steps.into_iter().flat_map(|it| &it.parts).flat_map(Part::lines).collect()
}

/// All the shapes that steps which name some can have changed. A ripple may have passed through a shape that was then deleted.
pub(crate) fn reach(before: &Layout, after: &Layout, named: &BTreeSet<Id>) -> BTreeSet<Id> {
    let gone =
        named.iter().filter_map(|&line| find(before, line)).filter(|it| after.shape_with(it.id()).is_none());
    let neighbours = gone.flat_map(|it| it.constraints()).flat_map(|it| it.shapes()).map(line_of);
    let seeds = named.iter().copied().chain(neighbours).filter_map(|line| find(after, line));
    let reached = after.all_after(seeds.flat_map(|it| it.attributes()));
    reached.into_iter().map(|it| line_of(it.shape())).chain(named.iter().copied()).collect()
}

fn deed(pair: [Option<ShapeView>; 2]) -> Option<Deed> {
    let [old, new] = match pair {
        [Some(old), Some(new)] => [old, new],
        [old, None] => return Some(Deed::whole(old?, Did::Delete)),
        [None, Some(new)] => return Some(Deed::whole(new, Did::Create)),
    };
    let fields = BTreeSet::from_iter(old.attributes().chain(new.attributes()).map(|it| it.field()));
    let values = fields.into_iter().map(|field| (field, [old, new].map(|it| value_of(it, field))));
    let values =
        Vec::from_iter(values.filter(|(_, [was, is])| was != is).map(|(field, both)| (field.clone(), both)));
    (!values.is_empty()).then(|| Deed {
        shape: new.name().into(),
        handle: old.handle(),
        did: Did::Alter,
        values,
    })
}

/// Wherever the live layout is no longer as the first step to change it there found it, and the branch would undo that.
fn clashes(live: &Layout, after: &Layout, steps: &[Step]) -> Vec<Question> {
    let (mut written, mut deleted, mut questions) = (FxHashSet::default(), FxHashSet::default(), Vec::new());
    for part in steps.iter().flat_map(|it| &it.parts) {
        match part {
            Part::Write(writes) | Part::Pulled(writes) => {
                let first = writes.iter().filter(|it| written.insert((it.shape.1, &it.field)));
                questions.extend(first.filter_map(|write| {
                    let (shape, replaced) = (find(live, write.shape.1)?, write.replaced.as_ref()?);
                    let [now, next] =
                        [shape, find(after, write.shape.1)?].map(|it| value_of(it, &write.field));
                    (now != *replaced && now != next).then(|| {
                        let [replaced, now, next] = [replaced, &now, &next].map(in_words);
                        let rest = format!(
                            "has since been changed from {replaced} to {now}, and would become {next}"
                        );
                        Question::about(Doubt::Changed, shape, &write.field, &rest)
                    })
                }))
            }
            Part::Delete(shapes) => {
                let first = shapes
                    .iter()
                    .filter(|(shape, _)| deleted.insert(shape.1) && find(after, shape.1).is_none());
                let changed = first.filter_map(|(shape, print)| {
                    find(live, shape.1).filter(|&it| Some(print_of(it)) != *print)
                });
                let words =
                    |it: ShapeView| format!("{} has since been changed, and would be deleted", it.name());
                questions.extend(changed.map(|it| Question::changed(words(it)).at(it)))
            }
            _ => {}
        }
    }
    questions
}
