//! Threads as posts. Each is named `comments/THREAD/KEY/USER`, and nodes take it only from that user.
//!
//! | key | body |
//! |---|---|
//! | a comment's id | its text and its thread's anchor, so that a thread outlasts any one comment |
//! | `resolved` | the ids of the comments that the user saw on resolving it, or none on reopening it. All since the last reopening count |
//! | `read` | the ids of the comments whose mentions the user is done with |
//!
//! Any user can post anything here, so a post that cannot be read is passed over.

use std::collections::BTreeSet;

use loft_layout::{COMMENTS, PostView, Request};
use serde::{Deserialize, Serialize};

use crate::anchor::Anchor;

pub(crate) const RESOLVED: &str = "resolved";
pub(crate) const READ: &str = "read";

#[derive(Serialize, Deserialize)]
pub(crate) struct Said {
    pub on: Anchor,
    pub text: String,
}

#[derive(Clone, Copy)]
pub(crate) struct Name<'a> {
    pub thread: &'a str,
    pub key: &'a str,
    pub user: &'a str,
}

impl<'a> Name<'a> {
    pub fn of(post: PostView<'a>) -> Option<Self> {
        Self::parse(post.name)
    }

    pub fn parse(name: &'a str) -> Option<Self> {
        let (thread, rest) = name.strip_prefix(COMMENTS)?.split_once('/')?;
        let (key, user) = rest.rsplit_once('/')?;
        Some(Self { thread, key, user })
    }

    pub fn is_comment(self) -> bool {
        ![RESOLVED, READ].contains(&self.key)
    }

    pub fn text(self) -> String {
        format!("{COMMENTS}{}/{}/{}", self.thread, self.key, self.user)
    }

    pub fn post(self, body: &impl Serialize) -> Request {
        Request::Post {
            name: self.text(),
            body: serde_json::to_string(body).expect("it is plain data").into(),
        }
    }
}

/// The comments that a mark lists.
pub(crate) fn listed_in(mark: PostView) -> BTreeSet<String> {
    serde_json::from_str(mark.body).unwrap_or_default()
}
