//! Working on a branch. The copy's own layout stays the live one, and each step of the branch is an ordinary edit of that.

use loft_branch::{Branch, Late, View};
use loft_layout::{Closing, Edit, Layout, Op, Reason, Refusal, Request, Sight, Writer};

use crate::mishaps::Told;
use crate::{Applied, Event, LocalCopy};

/// A view merges live edits as they come. It is also laid afresh, which takes about 1 µs a shape, at most this often.
const RENEWAL_US_PER_SHAPE: u64 = 100;

#[derive(Clone)]
pub(crate) struct OnBranch {
    pub view: View,
    pub told: Told,
    /// When the view was laid, and whether the live layout has changed since.
    laid_us: u64,
    lag: Lag,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lag {
    None,
    /// The view has every edit, and may lack verdicts and corrections.
    Slight,
    /// It lacks edits, or one has upset it.
    Great,
}

fn calls_for_renewal(event: &Event) -> bool {
    match event {
        Event::Verdict { verdict, .. } => verdict.rejection.is_some(),
        _ => matches!(event, Event::Synced { .. }),
    }
}

/// Whether a request is about the live layout whichever branch its author is on.
fn is_always_live(request: &Request) -> bool {
    match request {
        Request::Batch(items) => !items.is_empty() && items.iter().all(is_always_live),
        _ => matches!(
            request,
            Request::Post { .. } | Request::Unpost { .. } | Request::Close { .. } | Request::TurnOn(_)
        ),
    }
}

impl LocalCopy {
    /// The branches that late work has opened again, if this copy's user did that work or had ended them.
    pub fn late_branches(&self) -> impl Iterator<Item = Late<'_>> {
        let user = loft_wire::Author::of_writer(self.writer.get());
        Late::all(&self.layout, move |writer| loft_wire::Author::of_writer(writer) == user)
    }

    /// Goes to an open branch, or with `None` back to the live layout. [Post](Self::post_step) any open step first.
    pub fn go_to_branch(&mut self, now_us: u64, name: Option<&str>) -> Result<(), Refusal> {
        name.map(|name| Branch::open(&self.layout, name)).transpose()?;
        self.on_branch = None;
        // A twin draws the same random numbers.
        let seed = rand::Rng::random::<u64>(&mut self.random) ^ now_us;
        let new = |live: &mut Layout| name.map(|name| View::new(live, name, seed));
        let view = self.layout.authoring_at_level(self.level.0, new);
        let told = Told::recalling(self.inbox.told().iter().map(|it| it.0));
        self.on_branch = view.map(|view| Box::new(OnBranch { view, told, laid_us: now_us, lag: Lag::None }));
        self.recall_renamings();
        Ok(())
    }

    /// Its view of the branch that it is on.
    pub fn branch(&self) -> Option<&View> {
        self.on_branch.as_ref().map(|it| &it.view)
    }

    /// What its user sees: that view, or else the live layout.
    pub fn shown(&self) -> &Layout {
        self.branch().map_or(&self.layout, View::layout)
    }

    /// The same, for changes that are taken back before the copy next advances.
    pub fn shown_to_rehearse(&mut self) -> &mut Layout {
        self.on_branch.as_mut().map_or(&mut self.layout, |it| it.view.layout_to_rehearse())
    }

    /// Adds a request to the open step of its branch, and gives its writer there and what is [held](Applied::held). Gives nothing if
    /// the request is for the live layout. `sight` is what its author had seen, if that is less than is shown.
    pub fn edit_branch(
        &mut self,
        now_us: u64,
        request: &Request,
        sight: Option<&Sight>,
    ) -> Option<Result<(Writer, Vec<String>), Refusal>> {
        if self.on_branch.is_some() && self.restores_entry(request) {
            let message = "that work was lost in the live layout, and this is a branch: restore it there";
            return Some(Err(Refusal::new(Reason::Forbidden, message)));
        }
        let branch = self.branch().filter(|_| !is_always_live(request))?.branch(&self.layout);
        let allowed = branch.if_open().and_then(|_| self.check_room(&Request::Batch(Vec::new())));
        self.clock.watch(now_us);
        let time_us = self.server_time(now_us);
        let view = &mut self.on_branch.as_mut()?.view;
        Some(
            allowed
                .and_then(|()| view.edit_from(&self.layout, time_us, request, sight))
                .map(|held| (view.writer(), held)),
        )
    }

    fn restores_entry(&self, request: &Request) -> bool {
        match request {
            Request::Batch(items) => items.iter().any(|it| self.restores_entry(it)),
            Request::Close { key, closing: Closing::Restored } => !self.reports(&[*key]).is_empty(),
            _ => false,
        }
    }

    /// Queues the open step to be saved, if there is one. If that is refused, the step is undone.
    pub fn post_step(&mut self, now_us: u64) -> Option<Result<Applied, Refusal>> {
        let view = &mut self.on_branch.as_mut()?.view;
        let post = self.layout.authoring_at_level(self.level.0, |live| view.post(live))?;
        let outcome = post.and_then(|post| self.edit(now_us, &post));
        self.tend_branch(now_us);
        Some(outcome)
    }

    /// Passes on edits that the live layout is to have, or has just had.
    pub(crate) fn show_on_branch(&mut self, edits: &[Edit]) {
        let Some(OnBranch { view, lag, .. }) = self.on_branch.as_deref_mut() else { return };
        let is_idle =
            |op: &Op| matches!(op, Op::Post(_) | Op::Unpost { .. } | Op::Start { .. } | Op::Names(_));
        for edit in edits {
            if view.is_upset_by(edit) {
                *lag = Lag::Great;
            } else if !edit.ops.iter().all(is_idle) {
                *lag = Lag::Slight.max(*lag);
            }
            view.merge(edit);
        }
    }

    /// Says that the live layout has changed in some other way.
    pub(crate) fn outdate_branch(&mut self, lag: Lag) {
        self.on_branch.iter_mut().for_each(|it| it.lag = lag.max(it.lag));
    }

    pub(crate) fn tend_branch(&mut self, now_us: u64) {
        let Some(OnBranch { view, laid_us, lag, .. }) = self.on_branch.as_deref_mut() else { return };
        let is_due = match lag {
            Lag::None => false,
            Lag::Slight => {
                now_us >= *laid_us + self.layout.shape_count() as u64 * RENEWAL_US_PER_SHAPE
                    || self.events.iter().any(calls_for_renewal)
            }
            Lag::Great => true,
        };
        self.layout.authoring_at_level(self.level.0, |live| match is_due {
            _ if view.has_open_step() => {}
            true => {
                view.renew(live);
                (*laid_us, *lag) = (now_us, Lag::None);
            }
            false => view.follow_steps(live),
        });
        view.solve();
        self.tell_mishaps();
    }
}
