//! Working on a branch. The copy's own layout stays the live one, and each step of the branch is an ordinary edit of that.

use loft_branch::{Branch, View};
use loft_layout::{Edit, Layout, Op, Refusal, Request};

use crate::{Applied, Event, LocalCopy};

/// A view merges live edits as they come. It is also laid afresh, which takes about 1 µs a shape, at most this often.
const RENEWAL_US_PER_SHAPE: u64 = 100;

#[derive(Clone)]
pub(crate) struct OnBranch {
    view: View,
    /// When the view was laid, and whether the live layout has changed since.
    laid_us: u64,
    lag: Lag,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lag {
    None,
    /// The view has every edit, and may lack verdicts and corrections.
    Slight,
    /// It lacks edits.
    Great,
}

/// Whether a request is about the live layout whichever branch its author is on.
fn is_always_live(request: &Request) -> bool {
    match request {
        Request::Batch(items) => !items.is_empty() && items.iter().all(is_always_live),
        _ => matches!(request, Request::Post { .. } | Request::Unpost { .. } | Request::Close { .. }),
    }
}

impl LocalCopy {
    /// Goes to an open branch, or with `None` back to the live layout. [Post](Self::post_step) any open step first.
    pub fn go_to_branch(&mut self, now_us: u64, name: Option<&str>) -> Result<(), Refusal> {
        name.map(|name| Branch::open(&self.layout, name)).transpose()?;
        self.on_branch = None;
        // A twin draws the same random numbers.
        let seed = rand::Rng::random::<u64>(&mut self.random) ^ now_us;
        let view = name.map(|name| View::new(&self.layout, name, seed));
        self.on_branch = view.map(|view| Box::new(OnBranch { view, laid_us: now_us, lag: Lag::None }));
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

    pub(crate) fn shown_to_rehearse(&mut self) -> &mut Layout {
        self.on_branch.as_mut().map_or(&mut self.layout, |it| it.view.layout_to_rehearse())
    }

    /// Adds a request to the open step of its branch. Gives nothing if the request is for the live layout.
    pub fn edit_branch(&mut self, request: &Request) -> Option<Result<(), Refusal>> {
        let name = self.branch().filter(|_| !is_always_live(request))?.name();
        let allowed =
            Branch::open(&self.layout, name).and_then(|_| self.check_room(&Request::Batch(Vec::new())));
        let view = &mut self.on_branch.as_mut()?.view;
        Some(allowed.and_then(|()| view.edit(&self.layout, request)))
    }

    /// Queues the open step to be saved, if there is one. If that is refused, the step is undone.
    pub fn post_step(&mut self, now_us: u64) -> Option<Result<Applied, Refusal>> {
        let post = self.on_branch.as_mut()?.view.post(&self.layout)?;
        let outcome = self.edit(now_us, &post);
        self.tend_branch(now_us);
        Some(outcome)
    }

    /// Passes on edits that the live layout is to have, or has just had.
    pub(crate) fn show_on_branch(&mut self, edits: &[Edit]) {
        let Some(OnBranch { view, lag, .. }) = self.on_branch.as_deref_mut() else { return };
        let is_idle =
            |op: &Op| matches!(op, Op::Post(_) | Op::Unpost { .. } | Op::Start { .. } | Op::Names(_));
        for edit in edits {
            view.merge(edit);
            if !edit.ops.iter().all(is_idle) {
                *lag = Lag::Slight.max(*lag);
            }
        }
    }

    /// Says that the live layout has changed in some other way.
    pub(crate) fn outdate_branch(&mut self, lag: Lag) {
        self.on_branch.iter_mut().for_each(|it| it.lag = lag.max(it.lag));
    }

    pub(crate) fn tend_branch(&mut self, now_us: u64) {
        let Some(OnBranch { view, laid_us, lag }) = self.on_branch.as_deref_mut() else { return };
        let is_due = match lag {
            Lag::None => false,
            Lag::Slight => {
                now_us >= *laid_us + self.layout.shape_count() as u64 * RENEWAL_US_PER_SHAPE
                    || self.events.iter().any(|it| matches!(it, Event::Synced { .. }))
            }
            Lag::Great => true,
        };
        match is_due {
            _ if view.has_open_step() => {}
            true => {
                view.renew(&self.layout);
                (*laid_us, *lag) = (now_us, Lag::None);
            }
            false => view.follow_steps(&self.layout),
        }
        view.solve();
    }
}
