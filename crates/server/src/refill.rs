//! Putting back into the log what a patch has skipped, so that settlement never depends on fewer disks than saving did.
//!
//! A server answers for the rulings and for its own site's batches. It *has its past* when each of those that it has
//! accepted is in its log, or behind its trailing copy's checkpoint. Until then it has not made up for a lost disk, and
//! cannot stand in for another server. Other sites' batches are read from them when their cut comes.

use loft_wire::Vector;

use crate::arbiter::Chain;
use crate::context::Context;
use crate::fetch::Purpose;
use crate::holes::Stretch;
use crate::item::{BySource, Source};
use crate::spool::Spool;
use crate::stored::Logged;

/// Whether this server would lack its past, with a trailing copy that has come to `done`.
pub(crate) fn lacks_past(cx: &Context, done: &Vector) -> bool {
    lacked(cx, done).next().is_some()
}

/// For each source that this server answers for, the first items after `done` that it lacks.
fn lacked<'a>(cx: &'a Context, done: &'a Vector) -> impl Iterator<Item = Stretch> + 'a {
    let is_own = |source| !matches!(source, Source::Stream(stream) if cx.config.is_far(stream.server.into()));
    let own = Vec::from_iter(cx.replica.floor().beyond(done).entries().filter(|&(source, _)| is_own(source)));
    own.into_iter().filter_map(|(source, _)| cx.replica.missing().first_past(source, done.at(source)))
}

/// How many rulings this server holds, and needs no consensus log for. Those up to `owed_after` are behind its trailing copy's
/// checkpoint, or have left that log already, so new voters lose nothing if it lacks them.
pub(crate) fn spared(cx: &Context, owed_after: u64) -> u64 {
    let hole = cx.replica.missing().first_past(Source::Rulings, owed_after);
    hole.map_or(u64::MAX, |it| it.after).min(cx.replica.held().rulings)
}

#[derive(Default)]
pub(crate) struct Refill {
    /// What has come, and is not yet given to the log.
    came: Option<Spool>,
    is_writing: bool,
}

impl Refill {
    pub fn came(&mut self, spool: Spool) {
        self.came = Some(spool);
    }

    pub fn written(&mut self) {
        self.is_writing = false;
    }

    /// Returns a record for the log, if one is due. The trailing copy has come to `done`.
    pub fn tick(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        done: &Vector,
        owed_after: u64,
    ) -> Option<Logged> {
        if self.is_writing || cx.awaits(Purpose::Refill) {
            return None;
        }
        let (mut after, mut upto) = (Vector::default(), Vector::default());
        for stretch in lacked(cx, done) {
            after.raise(stretch.source, stretch.after);
            upto.raise(stretch.source, stretch.last);
        }
        // A ruling stays in the consensus log until enough servers have it in their own.
        let owed = cx.replica.missing().first_past(Source::Rulings, owed_after);
        let agreed =
            || owed.map(|it| chain.rulings(it.after, it.last).collect()).filter(|it: &Spool| it.count() > 0);
        let spool = self.came.take().or_else(agreed).or_else(|| cx.passing.read(&after, &upto));
        self.is_writing = spool.is_some();
        if spool.is_none() {
            cx.ask_for_past(Purpose::Refill, after, &upto);
        }
        spool.map(Logged::Refill)
    }
}
