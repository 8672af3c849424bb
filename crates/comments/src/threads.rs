//! Reading and finding threads.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Board, COMMENTS, Id, Layout, PostView};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::anchor::{Anchor, Subject};
use crate::mention::mentions;
use crate::stored::{Name, READ, RESOLVED, Said, listed_in};

/// One comment.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Comment {
    /// Its id.
    pub comment: String,
    /// Who wrote it.
    pub user: String,
    /// When.
    pub time_ms: u64,
    /// Plain text.
    pub text: String,
}

/// A thread as it is now.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Thread {
    /// Its id.
    pub thread: String,
    /// What it is about.
    pub on: Subject,
    /// Where that is, in millimetres, unless it is a branch.
    pub at: Option<[f64; 2]>,
    /// Whether it is about a shape that the layout lacks.
    pub gone: bool,
    /// Whether it is resolved.
    pub state: State,
    /// Oldest first. There is at least one.
    pub comments: Vec<Comment>,
}

/// Whether a thread is resolved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(rename = "ThreadState"))]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// It was never resolved, or has been reopened, or has a comment that its resolver had not seen.
    Open,
    /// Somebody has resolved it.
    Resolved,
}

/// The newest comment of an open thread that mentions a user, who has neither answered nor dismissed it.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Mention {
    /// The thread's id.
    pub thread: String,
    /// What that is about.
    pub on: Subject,
    /// The comment.
    #[serde(flatten)]
    pub comment: Comment,
}

impl Mention {
    /// With a thread's id after it, this is the key of its entry.
    const KEY: &str = "mention-";

    /// As an entry of the inbox, in JSON.
    pub fn entry(&self) -> String {
        let mut entry = json!(self);
        (entry["kind"], entry["entries"]) =
            (json!("mention"), json!([format!("{}{}", Self::KEY, self.thread)]));
        entry.to_string()
    }

    /// The thread that an entry's key names, if that is a mention's.
    pub fn thread_in(key: &str) -> Option<String> {
        key.strip_prefix(Self::KEY).map(String::from)
    }
}

/// Which threads to list. Each part that is given must hold.
#[derive(Clone, Debug, Default, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Sought {
    /// What they are about.
    pub on: Option<Subject>,
    /// Their state.
    pub state: Option<State>,
    /// Each word must be in a comment's text or user, or in the name of the shape or branch.
    pub words: String,
}

/// A thread as it has been read.
#[derive(Clone)]
pub(crate) struct Held {
    posts: Vec<Id>,
    pub anchor: Anchor,
    pub state: State,
    /// Each with its user and text, folded.
    pub comments: Vec<(Comment, [String; 2])>,
}

pub(crate) fn folded(text: &str) -> String {
    let mut folded = String::new();
    loft_query::fold(text, &mut folded);
    folded
}

impl Held {
    fn read(posts: &[(Name, PostView)]) -> Option<Self> {
        let said = posts.iter().filter(|it| it.0.is_comment());
        let said = said.filter_map(|(name, post)| {
            Some((post.id, (name, serde_json::from_str::<Said>(post.body).ok()?)))
        });
        let said = BTreeMap::from_iter(said);
        let anchor = said.first_key_value().map(|(&id, (_, said))| said.on.clone().started_by(id))?;
        let marks = posts.iter().filter(|it| it.0.key == RESOLVED).map(|it| (it.1.id, listed_in(it.1)));
        let since_reopening = BTreeMap::from_iter(marks).into_values().rev().take_while(|it| !it.is_empty());
        let resolved = BTreeSet::from_iter(since_reopening.flatten());
        let is_resolved = said.values().all(|(name, _)| resolved.contains(name.key));
        let comment = |(id, (name, Said { text, .. })): (Id, (&Name, Said))| {
            let words = [folded(name.user), folded(&text)];
            (
                Comment {
                    comment: name.key.into(),
                    user: name.user.into(),
                    time_ms: id.time() / 1_000,
                    text,
                },
                words,
            )
        };
        Some(Self {
            posts: posts.iter().map(|it| it.1.id).collect(),
            anchor,
            state: if is_resolved { State::Resolved } else { State::Open },
            comments: said.into_iter().map(comment).collect(),
        })
    }

    fn is_on(&self, layout: &Layout, subject: &Subject) -> bool {
        // Another shape may have been given the id of one that is gone.
        let is_namesake = || {
            matches!(subject, Subject::Shape(id) if layout.shape(id).is_some()) && self.anchor.is_gone(layout)
        };
        self.anchor.subject(layout) == *subject && !is_namesake() || self.anchor.has_identity(layout, subject)
    }

    fn has_word(&self, layout: &Layout, word: &str) -> bool {
        self.comments.iter().flat_map(|it| &it.1).any(|text| text.contains(word))
            || matches!(self.anchor.subject(layout), Subject::Shape(name) | Subject::Branch(name) if folded(&name).contains(word))
    }

    pub fn mention(
        &self,
        layout: &Layout,
        thread: &str,
        user: &str,
        others: &BTreeSet<&str>,
    ) -> Option<&Comment> {
        let name = folded(user);
        let mut all =
            self.comments.iter().rev().filter(|(_, [_, text])| mentions(text, &name, others)).peekable();
        all.peek().filter(|_| self.state == State::Open)?;
        let read = BTreeSet::from_iter(
            layout.posts_named(&Name { thread, key: READ, user }.text()).flat_map(listed_in),
        );
        all.map(|it| &it.0).find(|it| !read.contains(&it.comment))
    }
}

/// The threads of a layout. Give each method the layout that it last [followed](Self::follow).
#[derive(Clone, Default)]
pub struct Threads {
    version: u64,
    pub(crate) all: BTreeMap<String, Held>,
}

impl Threads {
    /// Catches up with a layout, reading only the threads that have changed. Returns how many have.
    pub fn follow(&mut self, layout: &Layout) -> usize {
        if std::mem::replace(&mut self.version, layout.board_version(Board::Comments)) == self.version {
            return 0;
        }
        let posts =
            Vec::from_iter(layout.all_posts_under(COMMENTS).filter_map(|it| Some((Name::of(it)?, it))));
        let (mut before, mut changed) = (std::mem::take(&mut self.all), 0);
        for posts in posts.chunk_by(|one, next| one.0.thread == next.0.thread) {
            let thread = posts[0].0.thread;
            let kept = before
                .remove_entry(thread)
                .filter(|it| it.1.posts.iter().eq(posts.iter().map(|it| &it.1.id)));
            changed += usize::from(kept.is_none());
            self.all.extend(kept.or_else(|| Some((thread.into(), Held::read(posts)?))));
        }
        changed + before.len()
    }

    /// One thread.
    pub fn get(&self, layout: &Layout, thread: &str) -> Option<Thread> {
        let Held { anchor, state, comments, .. } = self.all.get(thread)?;
        Some(Thread {
            thread: thread.into(),
            on: anchor.subject(layout),
            at: anchor.place(layout),
            gone: anchor.is_gone(layout),
            state: *state,
            comments: comments.iter().map(|it| it.0.clone()).collect(),
        })
    }

    /// The ids of some threads, in their order.
    pub fn find(&self, layout: &Layout, sought: &Sought) -> Vec<&str> {
        let words = folded(&sought.words);
        let is_sought = |held: &Held| {
            sought.state.is_none_or(|it| it == held.state)
                && sought.on.as_ref().is_none_or(|it| held.is_on(layout, it))
                && words.split_whitespace().all(|word| held.has_word(layout, word))
        };
        self.all.iter().filter(|it| is_sought(it.1)).map(|it| it.0.as_str()).collect()
    }

    /// The same, the one with the newest comment first.
    pub fn find_newest(&self, layout: &Layout, sought: &Sought) -> Vec<&str> {
        let mut found = self.find(layout, sought);
        found.sort_by_cached_key(|&thread| Reverse(self.all[thread].comments.last().map(|it| it.0.time_ms)));
        found
    }

    /// The shapes that have a thread with a wanted post in it.
    pub fn shapes_with(&self, layout: &Layout, is_wanted: impl Fn(Id) -> bool) -> Vec<Id> {
        let wanted = self.all.values().filter(|it| it.posts.iter().any(|&post| is_wanted(post)));
        wanted.filter_map(|it| Some(it.anchor.shape(layout)?.id())).collect()
    }

    /// Where a thread is now, in millimetres, and how many comments it has.
    pub fn pin(&self, layout: &Layout, thread: &str) -> Option<([f64; 2], usize)> {
        let held = self.all.get(thread)?;
        Some((held.anchor.place(layout)?, held.comments.len()))
    }

    /// The folded names of those who have commented. A copy knows of no other users.
    pub(crate) fn authors(&self) -> BTreeSet<&str> {
        self.all.values().flat_map(|it| &it.comments).map(|(_, [user, _])| user.as_str()).collect()
    }

    /// A user's mentions, newest first.
    pub fn mentions(&self, layout: &Layout, user: &str) -> Vec<Mention> {
        let authors = self.authors();
        let mention = |(thread, held): (&String, &Held)| {
            let comment = held.mention(layout, thread, user, &authors)?.clone();
            Some(Mention { thread: thread.clone(), on: held.anchor.subject(layout), comment })
        };
        let mut all = Vec::from_iter(self.all.iter().filter_map(mention));
        all.sort_by_key(|it| Reverse(it.comment.time_ms));
        all
    }
}
