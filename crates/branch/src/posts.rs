//! The posts that a branch is kept in.
//!
//! | under `branches/NAME/` | is |
//! |---|---|
//! | `head` | its note |
//! | `steps/TIME-WRITER` | a step. They are laid in order of name |
//! | `ended` | how the last branch of that name ended |
//!
//! A branch is open while it has a head or a step. Ending it removes those that its author has seen. So a step that comes
//! later, as from a laptop that was offline, opens the branch again, and is neither lost nor published unseen.

use loft_layout::{Id, Layout, PostView, Reason, Refusal, Request};

/// How the name of a branch begins that only shows edits which are set aside.
pub const SET_ASIDE_PREFIX: &str = "set-aside-";
const FOLDER: &str = "branches/";
const MAX_NAME_CHARS: usize = 64;
const MAX_NOTE_BYTES: usize = 2_000;

/// A branch of a layout, open or not.
#[derive(Clone, Copy)]
pub struct Branch<'a> {
    pub(crate) layout: &'a Layout,
    name: &'a str,
}

/// What has become of a branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It is in the live layout.
    Published,
    /// It has been thrown away.
    Discarded,
}

impl Ending {
    /// The word used for it in JSON.
    pub fn as_str(self) -> &'static str {
        ["published", "discarded"][self as usize]
    }
}

/// Says why a text cannot be a branch's name, if it cannot.
pub fn check_name(name: &str) -> Result<(), Refusal> {
    let is_plain = name.chars().all(|it| !it.is_control() && it != '/') && name.trim() == name;
    if is_plain && name.starts_with(char::is_alphanumeric) && name.chars().count() <= MAX_NAME_CHARS {
        return Ok(());
    }
    Err(Refusal::malformed(format!(
        "a branch's name starts with a letter or a digit, and has at most {MAX_NAME_CHARS} characters, no slash and no space at its end"
    )))
}

impl<'a> Branch<'a> {
    /// The branch with a name.
    pub fn of(layout: &'a Layout, name: &'a str) -> Self {
        Self { layout, name }
    }

    /// The same, if it is open.
    pub fn open(layout: &'a Layout, name: &'a str) -> Result<Self, Refusal> {
        check_name(name)?;
        let branch = Self::of(layout, name);
        let message = match branch.ending() {
            _ if branch.is_open() => return Ok(branch),
            Some((ending, _)) => format!("the branch {name} has been {}", ending.as_str()),
            None => format!("there is no branch {name}"),
        };
        Err(Refusal::new(Reason::Unknown, message))
    }

    /// The open ones, in order of name.
    pub fn all(layout: &'a Layout) -> impl Iterator<Item = Self> {
        let names =
            layout.posts_under(FOLDER).filter_map(|it| Some(it.name[FOLDER.len()..].split_once('/')?.0));
        std::collections::BTreeSet::from_iter(names)
            .into_iter()
            .filter_map(|name| Self::open(layout, name).ok())
    }

    /// Its name.
    pub fn name(&self) -> &'a str {
        self.name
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

    /// Refuses one that shows edits which are set aside. Their copy sends those and then discards it, so to publish it would
    /// make them twice, and a step that was added to it would be lost.
    pub(crate) fn check_changeable(&self) -> Result<(), Refusal> {
        if !self.name.starts_with(SET_ASIDE_PREFIX) {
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

    /// The identities of its earliest and its latest post, which say who made those, and when.
    pub fn span(&self) -> Option<[Id; 2]> {
        let ids = || self.head().into_iter().chain(self.steps()).map(|it| it.id);
        Some([ids().min()?, ids().max()?])
    }

    /// How it last ended, and the identity of that. Each ending has another.
    pub fn ending(&self) -> Option<(Ending, Id)> {
        let post = self.layout.post(&self.path("ended"))?;
        Some((
            if post.body == Ending::Published.as_str() { Ending::Published } else { Ending::Discarded },
            post.id,
        ))
    }

    /// The request that opens it.
    pub fn create(&self, note: &str) -> Result<Request, Refusal> {
        self.check_changeable().and_then(|()| self.begin(note))
    }

    pub(crate) fn begin(&self, note: &str) -> Result<Request, Refusal> {
        check_name(self.name)?;
        if self.is_open() {
            return Err(Refusal::new(Reason::Duplicate, format!("there is a branch {} already", self.name)));
        }
        if note.len() > MAX_NOTE_BYTES {
            return Err(Refusal::new(
                Reason::Limit,
                format!("a branch's note has at most {MAX_NOTE_BYTES} bytes"),
            ));
        }
        Ok(Request::Post { name: self.path("head"), body: note.into() })
    }

    /// The request that throws it away.
    pub fn discard(&self) -> Request {
        Request::Batch(self.end(Ending::Discarded))
    }

    pub(crate) fn end(&self, ending: Ending) -> Vec<Request> {
        let posts =
            self.head().into_iter().chain(self.steps()).map(|it| Request::Unpost { name: it.name.into() });
        posts.chain([Request::Post { name: self.path("ended"), body: ending.as_str().into() }]).collect()
    }

    pub(crate) fn steps(&self) -> impl Iterator<Item = PostView<'a>> + use<'a> {
        self.layout.posts_under(&self.path("steps/"))
    }

    pub(crate) fn step_name(&self, time_us: u64, writer: u64) -> String {
        self.path(&format!("steps/{time_us:014x}-{writer:012x}"))
    }

    fn head(&self) -> Option<PostView<'a>> {
        self.layout.post(&self.path("head"))
    }

    fn path(&self, rest: &str) -> String {
        format!("{FOLDER}{}/{rest}", self.name)
    }
}
