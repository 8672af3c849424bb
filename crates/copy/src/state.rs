//! What the copy's layout is worth, how that changes, and what holds between calls.
//!
//! | from | to | when |
//! |---|---|---|
//! | `Stored` | `Empty` | a snapshot comes, or what is stored cannot be used: [`drop_stored`](State::drop_stored) |
//! | `Empty`, `Stored` | `Following` | the first layout has been loaded and examined: [`become_open`](State::become_open) |
//! | `Following` | `Stale` | for a [`Staleness`], which also ends the connections: [`become_stale`](State::become_stale) |
//! | `Stale` | `Following` | a snapshot has taken the layout's place: [`become_fresh`](State::become_fresh) |

use loft_layout::Priority;
use loft_wire::{Position, Vector};

use crate::LocalCopy;
use crate::connection::Failure;
use crate::stored::Opening;
use crate::twins::Parting;
use crate::wait::Phase;

#[derive(Clone, Default)]
pub(crate) enum State {
    /// There is no layout yet. Hellos ask for a snapshot.
    #[default]
    Empty,
    /// There is none in memory yet, but an earlier run has stored one.
    Stored(Box<Opening>),
    /// The layout is open, and the feed keeps it up to date.
    Following,
    /// The layout is open and takes edits, but only a snapshot can bring it further.
    Stale(Staleness),
}

/// Why an open layout must be loaded again.
#[derive(Clone, Debug)]
pub(crate) enum Staleness {
    /// The feed has a [twin's](crate::twins) edit under the number of an own one.
    Displaced,
    /// A server has reached the number of an own edit, with no evidence that it has that edit.
    Overtaken,
    /// The sync that [parting](crate::twins) waits for has ended.
    Parted,
    /// A fork has been mended since the layout was loaded.
    Unmended,
    /// An own edit of this time is [early](crate::early), and has waited in vain.
    Early { time_us: u64 },
    /// A node has [forbidden](crate::permit) this own edit.
    Forbidden(Priority),
    /// Edits that were [set aside](crate::aside) are on trial.
    TakenUp,
    /// A live node has sent a snapshot that is behind the copy.
    OldSnapshot,
    /// A patch could not be merged whole.
    BadPatch(Failure),
    /// The layout's digest is not the server's.
    Diverged,
}

impl Staleness {
    fn failure(&self) -> Failure {
        Failure::own(match self {
            Self::Displaced => "a clone of this client has used the number of an edit made here",
            Self::Overtaken => "the server has other edits of this client's writer",
            Self::Parted => "the copy is finding out which of its edits its clone has displaced",
            Self::Unmended => "the copy may lack one side of a fork",
            Self::Early { .. } => crate::early::CAUSE,
            Self::Forbidden(_) => "an edit was forbidden",
            Self::TakenUp => "the copy is taking up the edits that it had set aside",
            Self::OldSnapshot => "the snapshot lacks something that another server has sent",
            Self::BadPatch(failure) => return failure.clone(),
            Self::Diverged => return "this copy's digest differs from the server's".into(),
        })
    }
}

impl State {
    pub(crate) fn is_open(&self) -> bool {
        matches!(self, Self::Following | Self::Stale(_))
    }

    pub(crate) fn is_following(&self) -> bool {
        matches!(self, Self::Following)
    }

    pub(crate) fn stored(&self) -> Option<&Opening> {
        if let Self::Stored(opening) = self { Some(opening) } else { None }
    }

    pub(crate) fn drop_stored(&mut self) -> Option<Opening> {
        match std::mem::take(self) {
            Self::Stored(opening) => return Some(*opening),
            other => *self = other,
        }
        None
    }

    pub(crate) fn become_open(&mut self) {
        debug_assert!(!self.is_open(), "a layout is opened once");
        *self = Self::Following;
    }

    /// Returns what must end the connections. A copy that is not open is waiting for a layout as it is.
    #[must_use]
    pub(crate) fn become_stale(&mut self, staleness: Staleness) -> Failure {
        let failure = staleness.failure();
        if self.is_following() {
            *self = Self::Stale(staleness);
        }
        failure
    }

    /// Returns why the old layout was stale, if it was.
    pub(crate) fn become_fresh(&mut self) -> Option<Staleness> {
        let Self::Stale(staleness) = self else { return None };
        let staleness = staleness.clone();
        *self = Self::Following;
        Some(staleness)
    }
}

/// Whether the user wants the copy connected.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Online {
    Yes,
    /// Only to fetch the layout.
    UntilOpen,
    No,
}

impl LocalCopy {
    /// What holds after every [`advance`](Self::advance), which found the layout at `before`. Its cost does not grow with
    /// the layout or the unsaved edits.
    pub(crate) fn assert_invariants(&self, before: &Vector) {
        let is_live = self.connection.as_ref().is_some_and(|it| it.phase == Phase::Live);
        // Only a ruling's seal takes a stream off the list.
        let has_ruling = self.vector.rulings > before.rulings;
        let keeps = |at: Position| match self.vector.get(at.stream) {
            0 => has_ruling,
            seq => seq >= at.seq,
        };
        assert!(
            self.vector.rulings >= before.rulings && before.iter().all(keeps),
            "the layout went back from {before:?} to {:?}",
            self.vector
        );
        assert!(!is_live || self.state.is_following(), "a connection feeds a layout that cannot follow it");
        assert!(is_live || self.second.is_none(), "there is a second connection without a live first");
        assert!(self.is_online() || self.connection.is_none(), "an offline copy is connected");
        assert!(self.connection.iter().all(|it| it.names(self.writer)), "the node would refuse own edits");
        if !self.state.is_open() {
            assert_eq!((self.layout.shape_count(), self.last_seq), (0, 0), "an unopened layout has content");
            assert_eq!(self.parting, Parting::No, "only a layout can show a twin");
        }
        if !matches!(self.state, State::Stale(_)) {
            assert!(!matches!(self.parting, Parting::Settled { .. }), "no snapshot will end the parting");
            assert!(!self.trial.is_on(), "no snapshot will end the trial");
        }
        self.outbox.assert_invariants(is_live);
    }
}
