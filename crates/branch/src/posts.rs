//! The posts that a branch is kept in.
//!
//! | under `branches/NAME/` | is |
//! |---|---|
//! | `head` | its note. The post's identity gives the branch its [`Mark`] |
//! | `head-MARK` | the same, once it has had to be posted again |
//! | `head-second-MARK` | the same, of a branch that does not hold the name |
//! | `steps/TIME-WRITER-MARK` | a step. They are laid in order of name |
//! | `undos/TIME-WRITER-TIME-MARK` | an undo that has removed the step with the second time. It is a step if that was published meanwhile |
//! | `published-MARK`, `discarded-MARK`, `ended` | its [endings](crate::Ending) |
//!
//! A branch is open while it has a head or a step. Ending it removes those that its author has seen. So a step that comes
//! later, as from a laptop that was offline, [opens the branch again](crate::Late), and is neither lost nor published unseen.
//!
//! Of the branches with one name, that with the earliest head **holds** the name, and any step without a mark. It keeps the
//! name when it ends, until another is started, so a request that is repeated never reaches a namesake.

use std::collections::BTreeSet;

use loft_layout::{Id, Layout, PostView, Reason, Refusal, Request};

use crate::seen::Stamp;
use crate::{Identity, Mark, check_name};

/// How the name of a branch begins that only shows edits which are set aside.
pub const SET_ASIDE_PREFIX: &str = "set-aside-";
const FOLDER: &str = "branches/";
const SECOND_HEAD: &str = "head-second";
const MAX_NOTE_BYTES: usize = 2_000;

/// A branch of a layout, open or not.
#[derive(Clone, Copy)]
pub struct Branch<'a> {
    pub(crate) layout: &'a Layout,
    given: &'a str,
    pub(crate) mark: Mark,
    pub(crate) holds_name: bool,
}

/// The name under which to make a post again that could not be saved. A head keeps its branch's mark.
pub fn name_to_repost(id: Id, name: &str) -> String {
    let is_head = name.starts_with(FOLDER) && name.ends_with("/head");
    if is_head { format!("{name}-{}", Mark::of(id)) } else { name.into() }
}

/// The parts of the last piece of a post's name.
fn words_in(name: &str) -> impl Iterator<Item = &str> {
    name.rsplit('/').next().unwrap_or(name).split('-')
}

pub(crate) fn stamp_in(name: &str) -> Stamp {
    let mut numbers = words_in(name).map(|it| u64::from_str_radix(it, 16).unwrap_or(0));
    Stamp { time_us: numbers.next().unwrap_or(0), writer: numbers.next().unwrap_or(0) }
}

pub(crate) fn mark_in(post: PostView) -> Option<Mark> {
    words_in(post.name).last().and_then(Mark::parse)
}

pub(crate) fn mark_of_head(head: PostView) -> Mark {
    mark_in(head).unwrap_or_else(|| Mark::of(head.id))
}

impl<'a> Branch<'a> {
    /// The branch that a name means.
    pub fn of(layout: &'a Layout, name: &'a str) -> Self {
        let marked = Mark::split(name).map(|(given, mark)| Self::marked(layout, given, mark));
        let holder = || Self::marked(layout, name, Self::any(layout, name).holder().unwrap_or_default());
        marked.filter(|it| it.is_open() || it.has_ending()).unwrap_or_else(holder)
    }

    /// The branch with an identity.
    pub fn with(layout: &'a Layout, identity: &'a Identity) -> Self {
        Self::marked(layout, &identity.name, identity.mark)
    }

    fn marked(layout: &'a Layout, given: &'a str, mark: Mark) -> Self {
        Self { layout, given, mark, holds_name: Self::any(layout, given).holder() == Some(mark) }
    }

    /// For reading the posts of all the branches with a name.
    fn any(layout: &'a Layout, given: &'a str) -> Self {
        Self { layout, given, mark: Mark::default(), holds_name: false }
    }

    /// The branch that a name means, if it is open.
    pub fn open(layout: &'a Layout, name: &'a str) -> Result<Self, Refusal> {
        check_name(name).and_then(|()| Self::of(layout, name).if_open())
    }

    /// Itself, or what has become of it.
    pub fn if_open(self) -> Result<Self, Refusal> {
        if self.is_open() {
            return Ok(self);
        }
        let message = match self.ending() {
            Some(ending) => format!("the branch {} has been {ending}", self.given),
            None => format!("there is no branch {}", self.given),
        };
        Err(Refusal::new(Reason::Unknown, message))
    }

    /// The open ones, in order of name.
    pub fn all(layout: &'a Layout) -> impl Iterator<Item = Self> {
        Self::all_named(layout, "").filter(|it| !it.is_delivered())
    }

    /// Those whose names start with a prefix, even if they only show edits that have been [delivered](Self::is_delivered).
    pub fn all_named(layout: &'a Layout, prefix: &str) -> impl Iterator<Item = Self> + use<'a> {
        let names = layout
            .posts_under(&format!("{FOLDER}{prefix}"))
            .filter_map(|it| Some(it.name[FOLDER.len()..].split_once('/')?.0));
        BTreeSet::from_iter(names).into_iter().filter(|it| check_name(it).is_ok()).flat_map(|given| {
            let any = Self::any(layout, given);
            let (holder, steps) = (any.holder(), any.marks_of_steps().flatten());
            let marks = BTreeSet::from_iter(any.posts("head").map(mark_of_head).chain(steps));
            let others = marks.into_iter().filter(move |&it| Some(it) != holder);
            holder
                .into_iter()
                .chain(others)
                .map(|mark| Self::marked(layout, given, mark))
                .filter(Self::is_open)
        })
    }

    /// The name that means it now. That has its mark, if the given one means another.
    pub fn name(&self) -> String {
        let is_meant = self.holder().is_none_or(|it| it == self.mark);
        if is_meant { self.given.into() } else { self.identity().to_string() }
    }

    /// What finds it later.
    pub fn identity(&self) -> Identity {
        Identity { name: self.given.into(), mark: self.mark }
    }

    /// The live layout.
    pub fn layout(&self) -> &'a Layout {
        self.layout
    }

    /// A hash of which steps it has.
    pub fn version(&self) -> String {
        let steps = format!("{:?}", Vec::from_iter(self.steps().map(|it| it.id)));
        blake3::hash(steps.as_bytes()).to_hex()[..16].into()
    }

    /// Whether it can be worked on.
    pub fn is_open(&self) -> bool {
        self.head().is_some() || self.steps().next().is_some()
    }

    /// Refuses one that shows edits which are set aside. Their copy sends those and then ends it, so to publish it would
    /// make them twice, a step that was added to it would be lost, and to discard it would not stop them.
    pub(crate) fn check_changeable(&self) -> Result<(), Refusal> {
        if !self.given.starts_with(SET_ASIDE_PREFIX) {
            return Ok(());
        }
        let message = format!(
            "a branch named {SET_ASIDE_PREFIX}… only shows edits that their copy will send once every site has been heard from"
        );
        Err(Refusal::new(Reason::Forbidden, message))
    }

    /// What its maker has said of it.
    pub fn note(&self) -> &'a str {
        self.head().map_or("", |it| it.body)
    }

    /// How many steps it has.
    pub fn step_count(&self) -> usize {
        self.steps().count()
    }

    /// The writers of its steps.
    pub fn writers(&self) -> BTreeSet<u64> {
        self.steps().map(|it| it.id.writer_number()).collect()
    }

    /// The identity of the post that started it, while that is there.
    pub fn start(&self) -> Option<Id> {
        self.head().map(|it| it.id)
    }

    /// The identities of its earliest and its latest post, which say who made those, and when.
    pub fn span(&self) -> Option<[Id; 2]> {
        let ids = || self.head().into_iter().chain(self.steps()).map(|it| it.id);
        Some([ids().min()?, ids().max()?])
    }

    /// The request that starts a new branch with its name.
    pub fn create(&self, note: &str) -> Result<Request, Refusal> {
        self.check_changeable().and_then(|()| self.begin(note))
    }

    pub(crate) fn begin(&self, note: &str) -> Result<Request, Refusal> {
        check_name(self.given)?;
        if Self::of(self.layout, self.given).is_open() {
            return Err(Refusal::new(Reason::Duplicate, format!("there is a branch {} already", self.given)));
        }
        if note.len() > MAX_NOTE_BYTES {
            return Err(Refusal::new(
                Reason::Limit,
                format!("a branch's note has at most {MAX_NOTE_BYTES} bytes"),
            ));
        }
        Ok(Request::Post { name: self.path("head"), body: note.into() })
    }

    /// The requests that take away its head and its steps. That ends every post named `head`, so namesakes' are made again.
    pub(crate) fn removal(&self) -> Vec<Request> {
        let (own, others): (Vec<_>, Vec<_>) =
            self.posts("head").partition(|&it| mark_of_head(it) == self.mark);
        let others =
            others.into_iter().filter(|other| self.holds_name || own.iter().any(|it| it.name == other.name));
        let kept = others.flat_map(|it| {
            let name = self.path(&format!("{SECOND_HEAD}-{}", mark_of_head(it)));
            let name = if self.holds_name { name } else { name_to_repost(it.id, it.name) };
            [Request::Unpost { name: it.name.into() }, Request::Post { name, body: it.body.into() }]
        });
        let posts = own.iter().copied().chain(self.own_posts("steps/")).chain(self.own_posts("undos/"));
        posts.map(|it| Request::Unpost { name: it.name.into() }).chain(kept).collect()
    }

    /// The posts of its steps, in the order in which they are laid.
    pub fn steps(&self) -> impl Iterator<Item = PostView<'a>> + use<'a> {
        let undos = self.late_undos().filter(|&it| mark_in(it) == Some(self.mark));
        let mut steps = Vec::from_iter(self.own_posts("steps/").chain(undos));
        steps.sort_by_key(|it| it.name.rsplit('/').next());
        steps.into_iter()
    }

    /// Those that came too late, with its namesakes'.
    fn late_undos(&self) -> impl Iterator<Item = PostView<'a>> + use<'a> {
        let any = *self;
        self.posts("undos/").filter(move |&post| {
            let time_us = words_in(post.name).nth(2).and_then(|it| u64::from_str_radix(it, 16).ok());
            let undone = time_us.map(|time_us| Stamp { time_us, ..stamp_in(post.name) });
            mark_in(post).zip(undone).is_some_and(|(mark, undone)| Self { mark, ..any }.has_published(undone))
        })
    }

    /// The mark of each of its steps, and of its namesakes'.
    fn marks_of_steps(&self) -> impl Iterator<Item = Option<Mark>> + use<'a> {
        self.posts("steps/").chain(self.late_undos()).map(mark_in)
    }

    fn own_posts(&self, prefix: &str) -> impl Iterator<Item = PostView<'a>> + use<'a> {
        let Self { mark, holds_name, .. } = *self;
        let all = self.layout.posts_under(&self.path(prefix));
        all.filter(move |&post| mark_in(post).map_or(holds_name, |it| it == mark))
    }

    pub(crate) fn step_name(&self, Stamp { time_us, writer }: Stamp, mark: Option<Mark>) -> String {
        let mark = mark.map_or(String::new(), |it| format!("-{it}"));
        self.path(&format!("steps/{time_us:014x}-{writer:012x}{mark}"))
    }

    pub(crate) fn undo_name(&self, Stamp { time_us, writer }: Stamp, undone: Stamp) -> String {
        self.path(&format!("undos/{time_us:014x}-{writer:012x}-{:014x}-{}", undone.time_us, self.mark))
    }

    fn head(&self) -> Option<PostView<'a>> {
        self.posts("head").find(|&it| mark_of_head(it) == self.mark)
    }

    fn holder(&self) -> Option<Mark> {
        let second = self.path(SECOND_HEAD);
        let head = self.posts("head").filter(|it| !it.name.starts_with(&second)).min_by_key(|it| it.id);
        // Release 0.4.0 does not say which branch it has ended.
        let reopened = || self.marks_of_steps().max().map(Option::unwrap_or_default);
        head.map(mark_of_head).or_else(|| self.last_to_end()).or_else(reopened)
    }

    /// Some of its posts, with those of its namesakes.
    pub(crate) fn posts(&self, prefix: &str) -> impl Iterator<Item = PostView<'a>> + use<'a> {
        self.layout.all_posts_under(&self.path(prefix))
    }

    pub(crate) fn path(&self, rest: &str) -> String {
        format!("{FOLDER}{}/{rest}", self.given)
    }
}
