//! Keeping on a branch the edits that are [handed back](Event::Unconfirmed) or [set aside](Event::SetAside).
//!
//! The step is an edit like any other. It is made before the journal next changes, so that always holds one or the other.

use std::collections::{BTreeMap, BTreeSet};

use loft_branch::{Branch, SET_ASIDE_PREFIX, name_to_repost};
use loft_layout::{Board, Edit, Op, Post, Reason, Refusal, Request, Writer};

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
    /// The names of the branches that may show the edits which this run has restored. They end once none is set aside.
    sent: BTreeSet<String>,
    /// The version of the branches, when it last looked for those.
    looked: u64,
    /// The names that have been posted again. That is tried only once, since a node may forbid it every time.
    reposted: BTreeSet<String>,
}

impl Shelving {
    pub(crate) fn new(restored: impl IntoIterator<Item = Writer>) -> Self {
        Self {
            sent: restored.into_iter().map(|it| name_for(SET_ASIDE_PREFIX, it)).collect(),
            ..Self::default()
        }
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
        if self.edits_aside() > 0 && !self.is_viewer && self.shelving.aside.is_none() {
            let edits = Vec::from_iter(self.aside());
            let name = self.shelving.aside.insert(name_for(SET_ASIDE_PREFIX, edits[0].writer)).clone();
            let branch = Some(Branch::of(&self.layout, &name)).filter(|it| it.ending().is_none());
            let request = branch.and_then(|it| it.shelve(self.date_of_edits(now_us), &edits, SET_ASIDE));
            self.make_unasked(now_us, request, Some(name));
        } else if self.edits_aside() == 0 {
            self.end_aside_branches(now_us);
        }
    }

    /// Such a branch may have been made at another site, and come only after its edits have been sent, or in a later run.
    fn end_aside_branches(&mut self, now_us: u64) {
        let (Shelving { aside, sent, looked, .. }, version) =
            (&mut self.shelving, self.layout.board_version(Board::Branches));
        if std::mem::replace(looked, version) == version && aside.is_none() {
            return;
        }
        sent.extend(aside.take());
        let is_done = |branch: &Branch| {
            let name = branch.identity().name;
            let is_own = || self.writers().any(|it| name == name_for(SET_ASIDE_PREFIX, it));
            self.shelving.sent.contains(&name) || branch.is_delivered() && is_own()
        };
        let done = Branch::all_named(&self.layout, SET_ASIDE_PREFIX).filter(is_done);
        for request in Vec::from_iter(done.map(|it| it.remove())) {
            self.make_unasked(now_us, Some(Ok(request)), None);
        }
    }

    /// A comment, or a step of a branch, is only posted or removed again, and heights are only turned on again. The rest goes on a branch.
    fn shelve_handed_back(&mut self, now_us: u64) {
        let mut edits = std::mem::take(&mut self.shelving.handed_back);
        // A tab that is closed during a drag leaves such steps behind. One that follows another edit may undo that.
        edits.drain(..edits.iter().take_while(|it| self.layout.has_superseded(it)).count());
        let Some(name) = edits.first().map(|first| name_for("unsaved-", first.writer)) else { return };
        let mut posts = BTreeMap::new();
        for (id, op) in edits.iter().flat_map(Edit::parts) {
            match op {
                Op::Post(Post { name, body }) => posts
                    .insert(&**name, Request::Post { name: name_to_repost(id, name), body: body.clone() }),
                Op::Unpost { name, post } => {
                    match self.layout.post(name).map(|it| it.id) == Some(post.resolve(id.with_part(0))) {
                        true => posts.insert(&**name, Request::Unpost { name: name.to_string() }),
                        false => posts.remove(&**name),
                    }
                }
                &Op::TurnOn(reading) => posts.insert(reading.as_str(), Request::TurnOn(reading)),
                Op::Create { .. } | Op::Write { .. } | Op::Delete { .. } | Op::Freeze(_) | Op::Thaw(_) => {
                    None
                }
                Op::Define { .. } | Op::Remove { .. } | Op::Check { .. } | Op::Uncheck { .. } => None,
                Op::Template(_) | loft_layout::attendant_op!() => None,
            };
        }
        for (name, _) in posts.extract_if(.., |&name, _| !self.shelving.reposted.insert(name.into())) {
            let refusal = Refusal::new(Reason::Forbidden, format!("{name} has been handed back twice"));
            self.events.push_back(Event::Shelved { branch: None, outcome: Err(refusal.into()) });
        }
        let posts = Vec::from_iter(posts.into_values());
        self.make_unasked(now_us, (!posts.is_empty()).then_some(Ok(Request::Batch(posts))), None);
        self.make_unasked(
            now_us,
            Branch::of(&self.layout, &name).shelve(self.date_of_edits(now_us), &edits, HANDED_BACK),
            Some(name),
        );
    }

    fn date_of_edits(&self, now_us: u64) -> u64 {
        self.server_time(now_us).max(self.layout.latest_time())
    }

    fn make_unasked(
        &mut self,
        now_us: u64,
        request: Option<Result<Request, Refusal>>,
        branch: Option<String>,
    ) {
        let Some(request) = request else { return };
        let outcome = request.and_then(|it| self.edit(now_us, &it)).map(|it| it.ticket).map_err(Box::new);
        if let Ok(ticket) = outcome {
            self.syncs.include(ticket);
        }
        self.events.push_back(Event::Shelved { branch, outcome });
    }
}
