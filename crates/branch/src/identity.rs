//! What tells a branch from the others that have had its name.

use std::fmt;

use loft_layout::{Id, Refusal};
use serde::{Deserialize, Serialize};

const MAX_NAME_CHARS: usize = 64;

/// A hash of the identity of the post that started a branch. One from release 0.4.0 that has lost that post has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark(u32);

/// One branch, whatever becomes of its name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The name that it was given.
    pub name: String,
    /// Which of the branches with that name it is.
    pub mark: Mark,
}

impl Mark {
    pub(crate) fn of(head: Id) -> Self {
        let hash = blake3::hash(format!("{head:?}").as_bytes());
        Self(u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")))
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        u32::from_str_radix(text, 16).ok().map(Self).filter(|it| it.to_string() == text)
    }

    /// The parts of a name such as `aft~0a1b2c3d`.
    pub(crate) fn split(name: &str) -> Option<(&str, Self)> {
        name.rsplit_once('~').and_then(|(given, mark)| Some((given, Self::parse(mark)?)))
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}", self.0)
    }
}

/// A name that means no other branch.
impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}~{}", self.name, self.mark)
    }
}

/// Says why a text cannot be a branch's name, if it cannot.
pub fn check_name(name: &str) -> Result<(), Refusal> {
    let name = Mark::split(name).map_or(name, |it| it.0);
    let is_plain = name.chars().all(|it| !it.is_control() && it != '/') && name.trim() == name;
    if is_plain && name.starts_with(char::is_alphanumeric) && name.chars().count() <= MAX_NAME_CHARS {
        return Ok(());
    }
    Err(Refusal::malformed(format!(
        "a branch's name starts with a letter or a digit, and has at most {MAX_NAME_CHARS} characters, no slash and no space at its end"
    )))
}
