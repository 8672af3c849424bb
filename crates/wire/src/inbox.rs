//! How a copy follows an inbox, and how a relay does that for its copies.
//!
//! ```text
//! copy:  Follow        More        More  ..  Sync
//! node:          Page        Page        ..        [Page] Synced
//! ```
//!
//! - A `Follow` is always answered, with no less than had been settled when it came. A `More` is answered once there is news.
//! - A page never takes a copy back from its bookmark, whichever node that came from.
//! - While a connection follows an inbox, `Synced` comes after the pages for all that it covers.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Author;
use crate::frame::bounded_list;

/// A place in the record. It means the same at every server of a cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bookmark {
    /// The ruling that settlement last started again at. Rows are counted only within one epoch.
    pub epoch: u64,
    /// How many rows have been written for inboxes.
    pub rows: u64,
}

/// Which inbox. A user may follow only their own, and the cluster's secret any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Whose {
    /// That of all a user's writers.
    User(Author),
    /// That of at most [`MAX_HELLO_WRITERS`](crate::MAX_HELLO_WRITERS) writers. Many people may share the cluster's secret.
    Writers(#[serde(deserialize_with = "bounded_list")] Vec<u64>),
}

impl Whose {
    /// Whether it has any of some writers.
    pub fn meets(&self, writers: RangeInclusive<u64>) -> bool {
        match self {
            Self::User(user) => {
                user.writers().start() <= writers.end() && writers.start() <= user.writers().end()
            }
            Self::Writers(own) => own.iter().any(|writer| writers.contains(writer)),
        }
    }

    /// The same for a set.
    pub fn meets_any(&self, writers: &BTreeSet<u64>) -> bool {
        match self {
            Self::User(user) => writers.range(user.writers()).next().is_some(),
            Self::Writers(own) => own.iter().any(|writer| writers.contains(writer)),
        }
    }

    /// Whether a user may follow it.
    pub fn is_open_to(&self, reader: Author) -> bool {
        let is_own = match self {
            Self::User(user) => *user == reader,
            Self::Writers(writers) => writers.iter().all(|&it| Author::of_writer(it) == Some(reader)),
        };
        is_own || reader == Author::SECRET
    }
}

/// What a copy says about an inbox, once it is welcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InboxRequest {
    /// Starts to follow an inbox, in place of any other.
    Follow {
        /// The pages repeat it.
        id: u64,
        /// Which.
        whose: Whose,
        /// Where the last page of the same inbox ended. `None` asks for all that is open.
        after: Option<Bookmark>,
        /// How far the copy has seen the record. The node waits until it has that much.
        least: Bookmark,
    },
    /// Takes a page, and asks for the next.
    More,
}

/// What happened to an inbox between two bookmarks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Whether it starts at the beginning, and so replaces all earlier pages.
    pub is_first: bool,
    /// Where it ends.
    pub upto: Bookmark,
    /// Whether it was full before the record's end.
    pub has_more: bool,
    /// The record has the rejection of every definition that is later than this.
    pub whole_after_us: u64,
    /// Its encoded rows, or `None` if it has none.
    pub rows: Option<Bytes>,
}

/// A request for one page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// Its answer repeats it.
    pub ticket: u64,
    /// Which inbox.
    pub whose: Whose,
    /// The writers that the connection's hello names. The page also has their rejections, open or closed.
    #[serde(deserialize_with = "bounded_list")]
    pub definers: Vec<u64>,
    /// Where the page starts, if not at the beginning.
    pub after: Option<Bookmark>,
    /// It waits until the record has come this far.
    pub least: Bookmark,
}

/// Word that the record has grown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Growth {
    /// Where it ended before.
    pub after: Bookmark,
    /// Where it ends now.
    pub upto: Bookmark,
    /// The writers that the new rows are for, or `None` if they may be for any.
    pub writers: Option<BTreeSet<u64>>,
}
