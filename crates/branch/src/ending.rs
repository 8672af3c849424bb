//! How a branch ends, and what is remembered of that.
//!
//! A discard needs no arbiter, so a branch can be both published and discarded. Each says which steps it had.

use std::fmt;

use loft_layout::{Id, Refusal, Request};
use serde::{Deserialize, Serialize};

use crate::posts::{mark_in, stamp_in};
use crate::seen::{Seen, Stamp};
use crate::{Branch, Mark};

const PUBLISHED: &str = "published";
const DISCARDED: &str = "discarded";
/// It has one of those words, for the last branch to end that held the name. Release 0.4.0 knows no other.
const ENDED: &str = "ended";

/// What has become of a branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It is in the live layout.
    Published,
    /// It has been thrown away.
    Discarded,
    /// Its publisher lacked some steps, which have been thrown away.
    PartlyPublished,
}

impl fmt::Display for Ending {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Published => PUBLISHED,
            Self::Discarded => DISCARDED,
            Self::PartlyPublished => "published in part, and the rest discarded",
        })
    }
}

/// The steps that an ending took away. They include those of earlier endings of its kind.
#[derive(Serialize, Deserialize)]
struct Ended {
    version: String,
    steps: Seen,
}

impl Branch<'_> {
    /// How it has ended, if it ever has.
    pub fn ending(&self) -> Option<Ending> {
        match [PUBLISHED, DISCARDED].map(|how| self.ended(how)) {
            [Some((_, live)), Some((_, gone))] if !live.steps.covers(&gone.steps) => {
                Some(Ending::PartlyPublished)
            }
            [Some(_), _] => Some(Ending::Published),
            [None, Some(_)] => Some(Ending::Discarded),
            [None, None] if self.posts(ENDED).any(|it| it.body == PUBLISHED) => Some(Ending::Published),
            [None, None] => self.last_ending_of_name().map(|_| Ending::Discarded),
        }
    }

    /// The identity of its last publication, and the [version](Self::version) that this had.
    pub fn publication(&self) -> Option<(Id, String)> {
        self.ended(PUBLISHED).map(|(id, it)| (id, it.version))
    }

    /// The identity of the last ending of any branch with its name.
    fn last_ending_of_name(&self) -> Option<Id> {
        self.posts(ENDED).map(|it| it.id).max()
    }

    /// The request that throws it away.
    pub fn discard(&self) -> Result<Request, Refusal> {
        if !self.is_delivered() {
            self.check_changeable()?;
        }
        Ok(self.remove())
    }

    /// The same, even if it shows edits that are still to be sent.
    pub fn remove(&self) -> Request {
        Request::Batch(self.end(DISCARDED))
    }

    /// What ends it in the edit that publishes it.
    pub(crate) fn end_as_published(&self) -> Vec<Request> {
        let earlier = Request::Unpost { name: self.name_of_ending(DISCARDED) };
        self.end(PUBLISHED).into_iter().chain([earlier]).collect()
    }

    /// Whether its publications may have had a step.
    pub(crate) fn has_published(&self, step: Stamp) -> bool {
        self.ended(PUBLISHED).is_some_and(|(_, it)| it.steps.has(step) != Some(false))
    }

    /// The writers of its last publication and its last discard.
    pub(crate) fn enders(&self) -> impl Iterator<Item = u64> {
        [PUBLISHED, DISCARDED].into_iter().filter_map(|how| Some(self.ended(how)?.0.writer_number()))
    }

    pub(crate) fn has_ending(&self) -> bool {
        [PUBLISHED, DISCARDED].iter().any(|how| self.ended(how).is_some())
    }

    /// Of the branches that have held its name.
    pub(crate) fn last_to_end(&self) -> Option<Mark> {
        let last = self.last_ending_of_name()?.with_part(0);
        self.posts(PUBLISHED)
            .chain(self.posts(DISCARDED))
            .find(|it| it.id.with_part(0) == last)
            .and_then(mark_in)
    }

    fn end(&self, how: &str) -> Vec<Request> {
        let mut steps = Seen::of(&Vec::from_iter(self.steps().map(|it| stamp_in(it.name))));
        self.ended(how).into_iter().for_each(|(_, earlier)| steps.widen(&earlier.steps));
        let ended =
            serde_json::to_string(&Ended { version: self.version(), steps }).expect("it is plain data");
        let mut requests = self.removal();
        requests.push(Request::Post { name: self.name_of_ending(how), body: ended.into() });
        requests.extend(self.holds_name.then(|| Request::Post { name: self.path(ENDED), body: how.into() }));
        requests
    }

    fn ended(&self, how: &str) -> Option<(Id, Ended)> {
        let post = self.layout.post(&self.name_of_ending(how))?;
        Some((post.id, serde_json::from_str(post.body).ok()?))
    }

    fn name_of_ending(&self, how: &str) -> String {
        self.path(&format!("{how}-{}", self.mark))
    }
}
