//! **Posts**: named texts that lie beside the shapes. Comments and branches are made of them.
//!
//! Edits make and end them as they do checks, so they are saved, merged, mended and backed up with the layout. Nothing is
//! solved from one, and no export has any. A post never changes: its author ends it and makes another of its name. So
//! nothing stays of one that has ended, and concurrent posts can share a name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::columns::{Column, Reader};
use crate::edit::{is_name, require};
use crate::{DecodeError, Edit, Id, Layout, Op, Reason, Refusal, Request};

/// The longest body of a post.
pub const MAX_POST_BYTES: usize = 8 << 20;
/// What the names of comments start with.
pub const COMMENTS: &str = "comments/";
/// About what a post takes besides its name and body.
const OVERHEAD_BYTES: usize = 128;

/// A class of posts, with its own rights and room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Board {
    /// Those under [`COMMENTS`]. Only its [`commenter`] may make one, and only that user or an administrator may end it.
    Comments,
    /// All others, which any editor may make and end.
    Branches,
}

impl Board {
    /// The one that has the posts with a name.
    pub fn of(name: &str) -> Self {
        if name.starts_with(COMMENTS) { Self::Comments } else { Self::Branches }
    }

    /// The longest body of one post.
    pub fn max_post_bytes(self) -> usize {
        match self {
            Self::Comments => 32 << 10,
            Self::Branches => MAX_POST_BYTES,
        }
    }

    /// No author may take it past this size.
    pub fn max_bytes(self) -> usize {
        match self {
            Self::Comments => 16 << 20,
            Self::Branches => 64 << 20,
        }
    }

    /// What to tell somebody whose post it has no room for.
    pub fn fullness(self) -> String {
        format!(
            "a layout holds at most {} MiB of {}: delete some first",
            self.max_bytes() >> 20,
            self.contents()
        )
    }

    fn contents(self) -> &'static str {
        match self {
            Self::Comments => "comments",
            Self::Branches => "branches",
        }
    }
}

/// The user whose comment a post is. That is the last part of its name.
pub fn commenter(name: &str) -> Option<&str> {
    name.strip_prefix(COMMENTS)?.rsplit('/').next()
}

/// What a post says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Post {
    /// A path, such as `comments/THREAD/KEY/USER`.
    pub name: Arc<str>,
    /// The layout does not read it.
    pub body: Arc<str>,
}

impl Post {
    pub(crate) fn is_valid(&self) -> bool {
        is_name(&self.name) && self.body.len() <= Board::of(&self.name).max_post_bytes()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        PostView { id: Id::default(), name: &self.name, body: &self.body }.size_bytes()
    }
}

/// A post of a layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PostView<'a> {
    /// Its identity, which gives its writer and time.
    pub id: Id,
    /// Its name.
    pub name: &'a str,
    /// Its text.
    pub body: &'a str,
}

impl PostView<'_> {
    /// What it counts for against its board's limit.
    pub fn size_bytes(&self) -> usize {
        OVERHEAD_BYTES + self.name.len() + self.body.len()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Posts {
    all: BTreeMap<Id, Post>,
    by_name: BTreeSet<(Arc<str>, Id)>,
    /// By [`Board`].
    size_bytes: [usize; 2],
    /// The hashes of the identities, combined by exclusive or, by [`Board`].
    versions: [u64; 2],
}

impl Posts {
    pub fn get(&self, id: Id) -> Option<&Post> {
        self.all.get(&id)
    }

    pub fn has(&self, id: Id, name: &str) -> bool {
        self.get(id).is_some_and(|post| *post.name == *name)
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    fn toggle(&mut self, id: Id, board: Board) {
        let hash = blake3::hash(&postcard::to_stdvec(&id).expect("a vector takes any bytes"));
        self.versions[board as usize] ^=
            u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
    }
}

impl Layout {
    /// The newest post with a name.
    pub fn post(&self, name: &str) -> Option<PostView<'_>> {
        self.posts_named(name).last()
    }

    /// All the posts with a name, oldest first.
    pub fn posts_named(&self, name: &str) -> impl Iterator<Item = PostView<'_>> {
        self.all_posts_under(name).take_while(move |post| post.name == name)
    }

    /// The newest post of each name that starts with a prefix, in order of name.
    pub fn posts_under<'a>(&'a self, prefix: &str) -> impl Iterator<Item = PostView<'a>> + use<'a> {
        let mut all = self.all_posts_under(prefix).peekable();
        std::iter::from_fn(move || {
            let first = all.next()?;
            std::iter::from_fn(|| all.next_if(|next| next.name == first.name)).last().or(Some(first))
        })
    }

    /// All the posts whose names start with a prefix, in order of name and then of age.
    pub fn all_posts_under<'a>(&'a self, prefix: &str) -> impl Iterator<Item = PostView<'a>> + use<'a> {
        let prefix = Arc::<str>::from(prefix);
        let from = self.posts.by_name.range((prefix.clone(), Id::default())..);
        from.take_while(move |(name, _)| name.starts_with(&*prefix)).map(|&(ref name, id)| PostView {
            id,
            name,
            body: &self.posts.all[&id].body,
        })
    }

    /// A hash of which posts there are, in constant time. It is 0 if there are none.
    pub fn posts_version(&self) -> u64 {
        self.board_version(Board::Comments) ^ self.board_version(Board::Branches)
    }

    /// The same for the posts of one board.
    pub fn board_version(&self, board: Board) -> u64 {
        self.posts.versions[board as usize]
    }

    /// The size of a board's posts.
    pub fn board_bytes(&self, board: Board) -> usize {
        self.posts.size_bytes[board as usize]
    }

    /// Refuses a post that is too long, or for which its board has no room.
    pub fn check_room_for(&self, post: &Post) -> Result<(), Refusal> {
        let board = Board::of(&post.name);
        let what = board.contents();
        let message = if post.body.len() > board.max_post_bytes() {
            format!(
                "one edit can add at most {} KiB to the {what} under one name",
                board.max_post_bytes() >> 10
            )
        } else if self.board_bytes(board) + post.size_bytes() > board.max_bytes() {
            board.fullness()
        } else {
            return Ok(());
        };
        Err(Refusal::new(Reason::Limit, message))
    }

    /// Forgets every post, in a layout that is to start a new life.
    pub fn clear_posts(&mut self) {
        self.posts = Arc::default();
    }

    pub(crate) fn add_post(&mut self, id: Id, post: Post) {
        if self.posts.get(id).is_none() {
            let posts = Arc::make_mut(&mut self.posts);
            posts.toggle(id, Board::of(&post.name));
            posts.size_bytes[Board::of(&post.name) as usize] += post.size_bytes();
            posts.by_name.insert((post.name.clone(), id));
            posts.all.insert(id, post);
        }
    }

    /// Nodes go by the name in allowing this, so it does nothing to a post with another.
    pub(crate) fn remove_post(&mut self, id: Id, name: &str) {
        if self.posts.has(id, name) {
            let posts = Arc::make_mut(&mut self.posts);
            let post = posts.all.remove(&id).expect("it is there");
            posts.toggle(id, Board::of(name));
            posts.size_bytes[Board::of(name) as usize] -= post.size_bytes();
            posts.by_name.remove(&(post.name, id));
        }
    }

    /// They follow the freezes, and take no bytes in a layout that has none. One that is not new is only listed.
    pub(crate) fn put_posts(&self, column: &mut Column, is_new: impl Fn(Id) -> bool) {
        if !self.posts.is_empty() || self.has_sequel_to_posts() {
            column
                .put(&Vec::from_iter(self.posts.all.iter().map(|(&id, it)| (id, is_new(id).then_some(it)))));
        }
    }

    /// Takes in the posts of another layout that are new to this one, and drops those that it has seen and lacks.
    pub(crate) fn merge_posts(
        &mut self,
        column: &mut Reader,
        has_seen: impl Fn(Id) -> bool,
        is_new: impl Fn(&Self, Id) -> bool,
    ) -> Result<(), DecodeError> {
        let all: BTreeMap<Id, Option<Post>> =
            if column.rest.is_empty() { BTreeMap::new() } else { column.take()? };
        require(
            all.iter().all(|(id, post)| id.time() <= self.latest_time && post.iter().all(Post::is_valid)),
            "a post is past a limit or in the future",
        )?;
        let ended = self.posts.by_name.iter().filter(|(_, id)| has_seen(*id) && !all.contains_key(id));
        for (name, id) in Vec::from_iter(ended.cloned()) {
            self.remove_post(id, &name);
        }
        for (id, post) in all {
            post.filter(|_| is_new(self, id)).into_iter().for_each(|post| self.add_post(id, post));
        }
        Ok(())
    }
}

impl Request {
    /// Whether it makes or ends any post.
    pub fn has_posts(&self) -> bool {
        match self {
            Self::Batch(items) => items.iter().any(Self::has_posts),
            _ => matches!(self, Self::Post { .. } | Self::Unpost { .. }),
        }
    }

    /// Whether it does nothing but make and end comments, so that a viewer may make it.
    pub fn only_comments(&self) -> bool {
        match self {
            Self::Batch(items) => !items.is_empty() && items.iter().all(Self::only_comments),
            Self::Post { name, .. } | Self::Unpost { name } => Board::of(name) == Board::Comments,
            _ => false,
        }
    }
}

impl Op {
    /// The user in whose name it makes or ends a comment.
    pub fn commenter(&self) -> Option<&str> {
        let (Self::Post(Post { name, .. }) | Self::Unpost { name, .. }) = self else { return None };
        commenter(name)
    }
}

impl Edit {
    /// Whether it does nothing but make and end comments, so that a viewer may send it.
    pub fn only_comments(&self) -> bool {
        let is_comment = |op: &Op| op.commenter().is_some();
        let is_idle = |op: &Op| match op {
            Op::Names(runs) => runs.is_empty(),
            _ => matches!(op, Op::Start { .. }),
        };
        self.ops.iter().any(is_comment) && self.ops.iter().all(|op| is_comment(op) || is_idle(op))
    }
}
