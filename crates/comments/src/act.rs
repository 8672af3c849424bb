//! What a user can do to threads, as requests.

use loft_layout::{COMMENTS, Layout, Reason, Refusal, Request};
use serde::{Deserialize, Serialize};

use crate::anchor::{Anchor, Subject, unknown};
use crate::stored::{Name, READ, RESOLVED, Said};
use crate::threads::{Held, Threads};

/// The longest comment.
pub const MAX_TEXT_CHARS: usize = 4_000;
/// The most comments that an author may bring a thread to.
pub const MAX_COMMENTS: usize = 500;

/// So that a deletion stays a small edit.
const MOST_CLEARED: usize = 100;

/// Who acts.
#[derive(Clone, Debug, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct User {
    /// As the cluster has it.
    pub name: String,
    /// Whether the user may delete anybody's comment.
    pub is_administrator: bool,
}

/// One thing to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(tag = "op", rename_all = "lowercase", deny_unknown_fields)]
#[expect(missing_docs, reason = "the fields are those of the JSON form")]
pub enum Act {
    /// Starts a thread.
    Start { on: Subject, text: String },
    /// Adds to one, which reopens it and answers its mentions of the user.
    Reply { thread: String, text: String },
    /// Resolves one, as far as the user has seen it.
    Resolve { thread: String },
    /// Reopens one.
    Reopen { thread: String },
    /// Takes its mentions out of the user's inbox.
    Dismiss { thread: String },
    /// Deletes a comment. A thread goes with its last.
    Delete { comment: String },
}

fn said(on: Anchor, text: &str) -> Result<Said, Refusal> {
    if text.trim().is_empty() {
        Err(Refusal::malformed("a comment cannot be empty"))
    } else if text.chars().count() > MAX_TEXT_CHARS {
        Err(Refusal::new(Reason::Limit, format!("a comment has at most {MAX_TEXT_CHARS} characters")))
    } else {
        Ok(Said { on, text: text.into() })
    }
}

impl Act {
    /// Refuses a comment with a mention that does not name exactly one of the layout's people.
    pub fn check_mentions(&self, people: &[String]) -> Result<(), Refusal> {
        match self {
            Self::Start { text, .. } | Self::Reply { text, .. } if text.chars().count() <= MAX_TEXT_CHARS => {
                crate::mention::check(text, people)
            }
            _ => Ok(()),
        }
    }
}

impl Held {
    fn check_room(&self) -> Result<(), Refusal> {
        if self.comments.len() < MAX_COMMENTS {
            return Ok(());
        }
        Err(Refusal::new(
            Reason::Limit,
            format!("a thread has at most {MAX_COMMENTS} comments: start another"),
        ))
    }

    fn ids(&self) -> Vec<&str> {
        self.comments.iter().map(|it| it.0.comment.as_str()).collect()
    }
}

impl Threads {
    /// Refuses a post with a name if it is a comment, and its thread is full.
    pub fn check_room_for(&self, post: &str) -> Result<(), Refusal> {
        let held = Name::parse(post).filter(|it| it.is_comment()).and_then(|it| self.all.get(it.thread));
        held.map_or(Ok(()), Held::check_room)
    }

    /// The request for an act, and the id of the thread that it is about. A new comment takes its id from `random`.
    pub fn request(
        &self,
        layout: &Layout,
        by: &User,
        act: &Act,
        random: u64,
    ) -> Result<(Request, String), Refusal> {
        let (user, key) = (by.name.as_str(), &format!("{:012x}", random >> 16));
        let held = |thread: &str| self.all.get(thread).ok_or_else(|| unknown("thread", thread));
        let (request, thread) = match act {
            Act::Start { on, text } => {
                (Name { thread: key, key, user }.post(&said(Anchor::of(layout, on)?, text)?), key)
            }
            Act::Reply { thread, text } => {
                let held = held(thread)?;
                held.check_room()?;
                let reply = Name { thread, key, user }.post(&said(held.anchor.clone(), text)?);
                let read = held
                    .mention(layout, thread, user, &self.authors())
                    .map(|_| Name { thread, key: READ, user }.post(&held.ids()));
                (Request::Batch([reply].into_iter().chain(read).collect()), thread)
            }
            Act::Resolve { thread } => {
                (Name { thread, key: RESOLVED, user }.post(&held(thread)?.ids()), thread)
            }
            Act::Reopen { thread } => {
                (held(thread).map(|_| Name { thread, key: RESOLVED, user }.post(&[""; 0]))?, thread)
            }
            Act::Dismiss { thread } => (Name { thread, key: READ, user }.post(&held(thread)?.ids()), thread),
            Act::Delete { comment } => return self.deletion(layout, by, comment),
        };
        Ok((request, thread.clone()))
    }

    /// It also clears away what it may of the marks of threads that are gone.
    fn deletion(&self, layout: &Layout, by: &User, comment: &str) -> Result<(Request, String), Refusal> {
        let names = || layout.posts_under(COMMENTS).filter_map(Name::of);
        let may_end = |name: &Name| by.is_administrator || name.user == by.name;
        let mut named = names().filter(|it| it.is_comment() && it.key == comment).peekable();
        named.peek().ok_or_else(|| unknown("comment", comment))?;
        let forbidden =
            || Refusal::new(Reason::Forbidden, "only its author or an administrator may delete a comment");
        let doomed = named.find(may_end).ok_or_else(forbidden)?;
        let is_gone =
            |thread| self.all.get(thread).is_none_or(|it| thread == doomed.thread && it.comments.len() == 1);
        let marks = names().filter(|it| !it.is_comment() && may_end(it) && is_gone(it.thread));
        let ends = [doomed]
            .into_iter()
            .chain(marks.take(MOST_CLEARED))
            .map(|it| Request::Unpost { name: it.text() });
        Ok((Request::Batch(ends.collect()), doomed.thread.into()))
    }
}
