//! What a node allows one connection, beyond editing.

use serde::{Deserialize, Serialize};

use crate::{Author, Level};

/// The node checks each freeze, thaw and post against it, and tells the copy, which then makes none that would fail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit {
    /// The user's number.
    pub author: Author,
    /// The user's name, which a freeze or a comment must give.
    pub name: String,
    /// Whether the user may thaw anybody's freeze.
    pub is_administrator: bool,
    /// The cluster's level when the connection began.
    pub level: Level,
}

impl Permit {
    /// Checks that the user may thaw the freeze with a name, which a writer made.
    pub fn check_thaw(&self, name: &str, writer: u64) -> Result<(), String> {
        let is_allowed = self.is_administrator || Author::of_writer(writer) == Some(self.author);
        is_allowed.then_some(()).ok_or_else(|| format!("only its owner or an administrator may thaw {name}"))
    }

    /// Checks that the user may make a post, which may be some user's comment.
    pub fn check_post(&self, commenter: Option<&str>) -> Result<(), String> {
        let is_allowed = commenter.is_none_or(|it| it == self.name);
        is_allowed.then_some(()).ok_or_else(|| format!("{} cannot comment in another user's name", self.name))
    }

    /// Checks that the user may end one.
    pub fn check_unpost(&self, commenter: Option<&str>) -> Result<(), String> {
        let is_allowed = self.is_administrator || commenter.is_none_or(|it| it == self.name);
        is_allowed
            .then_some(())
            .ok_or_else(|| "only its author or an administrator may delete a comment".into())
    }
}
