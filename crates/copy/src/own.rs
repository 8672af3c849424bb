//! What an author is still owed about its edits once they are made: verdicts, and word of belated edits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use loft_layout::{Edit, Id, Layout, Op, Rejection, Standing, Verdict, Writer, WrittenBy};

use crate::Event;

#[derive(Clone, Debug, Default)]
pub(crate) struct Own {
    /// The writers of edits from the journal. A clone of the folder may be delivering them too.
    restored: Vec<Writer>,
    /// The writers of every own edit, of which there is a new one only after an idle hour or a fork.
    writers: BTreeSet<Writer>,
    /// Own definitions without a verdict, and their names.
    definitions: BTreeMap<Id, String>,
}

impl Own {
    pub(crate) fn new(restored: Vec<Writer>) -> Self {
        Own { writers: restored.iter().copied().collect(), restored, ..Own::default() }
    }

    pub(crate) fn await_verdicts(&mut self, edit: &Edit) {
        self.writers.insert(edit.writer);
        for (id, op) in edit.parts() {
            if let Op::Define { name, .. } = op {
                self.definitions.insert(id, name.to_string());
            }
        }
    }

    pub(crate) fn writers(&self) -> &BTreeSet<Writer> {
        &self.writers
    }

    /// The rejections that a layout holds of own definitions which await no verdict.
    pub(crate) fn unawaited_rejections(&self, layout: &Layout) -> BTreeMap<Id, Verdict> {
        let all = self.writers.iter().flat_map(|&writer| layout.rejections_of(writer));
        all.filter(|it| !self.definitions.contains_key(&it.id)).map(|it| (it.id, it)).collect()
    }

    /// Returns whether the definition was an own one.
    pub(crate) fn forget(&mut self, definition: Id) -> bool {
        self.definitions.remove(&definition).is_some()
    }

    /// Reports the verdicts that came inside a patch, or inside a snapshot before `unsaved` is put on top of it.
    ///
    /// A rejection is kept only until its writer has had it. So if a restored definition is gone, it
    /// may have been rejected as well as removed, and nothing is reported.
    pub(crate) fn recover_verdicts(
        &mut self,
        layout: &Layout,
        unsaved: &[Edit],
        events: &mut VecDeque<Event>,
    ) {
        for definition in unsaved.iter().flat_map(Edit::definitions) {
            self.forget(definition);
        }
        self.definitions.retain(|&id, name| {
            let is_gone = || layout.constraint(name).is_none_or(|constraint| constraint.id() != id);
            let rejection = match layout.standing(id) {
                Standing::Pending => return true,
                Standing::Accepted | Standing::Unknown
                    if self.restored.contains(&id.writer()) && is_gone() =>
                {
                    return false;
                }
                // A snapshot leaves retired writers out, and keeps their rejections.
                Standing::Accepted | Standing::Unknown => None,
                Standing::Gone => Some(Rejection::forgotten(id, name.clone())),
                Standing::Rejected(rejection) => Some(rejection),
            };
            let verdict = Box::new(Verdict { id, constraint: std::mem::take(name), rejection });
            events.push_back(Event::Verdict { verdict, own: true });
            false
        });
    }
}
