//! Keeping on a branch the edits that are [handed back](Event::Unconfirmed) or [set aside](Event::SetAside).
//!
//! The step is an edit like any other. It is made before the journal next changes, so that always holds one or the other.

use std::collections::{BTreeMap, BTreeSet};

use loft_branch::{Branch, SET_ASIDE_PREFIX};
use loft_layout::{Edit, Op, Reason, Refusal, Request, Writer};

use crate::{Event, LocalCopy};

const HANDED_BACK: &str =
    "Edits that could not be saved as they were, or were undone since. Publish them if they are wanted.";
const SET_ASIDE: &str = "Edits that rest on changes which no server in reach has.";

#[derive(Clone, Default)]
pub(crate) struct Shelving {
    /// Those since the last advance.
    handed_back: Vec<Edit>,
    /// The branch for the edits that are set aside.
    aside: Option<String>,
    /// Earlier runs, whose edits a run since may have set aside. Their branches end once none is.
    restored: Vec<Writer>,
    /// The names that have been posted again. That is tried only once, since a node may forbid it every time.
    reposted: BTreeSet<String>,
}

impl Shelving {
    pub(crate) fn new(restored: impl IntoIterator<Item = Writer>) -> Self {
        Self { restored: Vec::from_iter(restored), ..Self::default() }
    }
}

fn name_for(prefix: &str, first: Writer) -> String {
    format!("{prefix}{:012x}", first.get())
}

impl LocalCopy {
    pub(crate) fn note_handed_back(&mut self, edit: Edit) {
        self.shelving.handed_back.extend(self.config.shelves.then_some(edit));
    }

    pub(crate) fn shelve(&mut self, now_us: u64) {
        if !self.config.shelves || !self.is_ready() {
            return;
        }
        self.shelve_handed_back(now_us);
        if self.edits_aside() > 0 && self.shelving.aside.is_none() {
            let edits = Vec::from_iter(self.aside());
            let name = self.shelving.aside.insert(name_for(SET_ASIDE_PREFIX, edits[0].writer)).clone();
            let branch = Some(Branch::of(&self.layout, &name)).filter(|it| it.ending().is_none());
            let request = branch.and_then(|it| it.shelve(self.date_of_edits(now_us), &edits, SET_ASIDE));
            self.make_unasked(now_us, request, Some(name));
        } else if self.edits_aside() == 0 {
            let earlier = std::mem::take(&mut self.shelving.restored).into_iter();
            for name in earlier.map(|it| name_for(SET_ASIDE_PREFIX, it)).chain(self.shelving.aside.take()) {
                self.make_unasked(
                    now_us,
                    Branch::open(&self.layout, &name).ok().map(|it| it.discard()),
                    None,
                );
            }
        }
    }

    /// A comment, or a step of a branch, is only posted again.
    fn shelve_handed_back(&mut self, now_us: u64) {
        let mut edits = std::mem::take(&mut self.shelving.handed_back);
        // A tab that is closed during a drag leaves such steps behind.
        edits.retain(|it| !self.layout.has_superseded(it));
        let Some(name) = edits.first().map(|first| name_for("unsaved-", first.writer)) else { return };
        let mut posts = BTreeMap::new();
        for op in edits.iter().flat_map(|it| &it.ops) {
            match op {
                Op::Post(post) => _ = posts.insert(&*post.name, post.body.clone()),
                Op::Unpost { name, .. } => _ = posts.remove(&**name),
                _ => {}
            }
        }
        for (name, _) in posts.extract_if(.., |&name, _| !self.shelving.reposted.insert(name.into())) {
            let refusal = Refusal::new(Reason::Forbidden, format!("{name} has been handed back twice"));
            self.events.push_back(Event::Shelved { branch: None, outcome: Err(refusal.into()) });
        }
        let posts =
            Vec::from_iter(posts.into_iter().map(|(name, body)| Request::Post { name: name.into(), body }));
        self.make_unasked(now_us, (!posts.is_empty()).then_some(Request::Batch(posts)), None);
        self.make_unasked(
            now_us,
            Branch::of(&self.layout, &name).shelve(self.date_of_edits(now_us), &edits, HANDED_BACK),
            Some(name),
        );
    }

    fn date_of_edits(&self, now_us: u64) -> u64 {
        self.server_time(now_us).max(self.layout.latest_time())
    }

    fn make_unasked(&mut self, now_us: u64, request: Option<Request>, branch: Option<String>) {
        let Some(outcome) =
            request.map(|it| self.edit(now_us, &it).map(|applied| applied.ticket).map_err(Box::new))
        else {
            return;
        };
        if let Ok(ticket) = outcome {
            self.syncs.include(ticket);
        }
        self.events.push_back(Event::Shelved { branch, outcome });
    }
}
