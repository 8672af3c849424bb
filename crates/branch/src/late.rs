//! Work that has reached a branch after it ended. It is in nobody's layout, so its authors are told, and whoever ended the branch.
//!
//! That is read from the posts. So it holds on every copy, until the branch is published or discarded again.

use loft_layout::{Id, Layout};

use crate::{Branch, Ending};

/// A branch that late work has opened again.
#[derive(Clone, Copy)]
pub struct Late<'a> {
    /// It has only that work.
    pub branch: Branch<'a>,
    ending: Ending,
}

impl<'a> Late<'a> {
    /// Those that somebody is to be told of, given which writers are theirs.
    pub fn all(layout: &'a Layout, is_own: impl Fn(u64) -> bool) -> impl Iterator<Item = Self> {
        let late = Branch::all(layout).filter(|it| it.start().is_none() && it.check_changeable().is_ok());
        late.filter(move |it| it.writers().into_iter().chain(it.enders()).any(&is_own))
            .filter_map(|branch| Some(Self { branch, ending: branch.ending()? }))
    }

    /// The identity of its first step.
    pub fn id(&self) -> Id {
        self.branch.span().unwrap_or_default()[0]
    }

    /// It, in words.
    pub fn message(&self) -> String {
        let (name, ending) = (self.branch.name(), self.ending);
        let steps = match self.branch.step_count() {
            1 => "1 step that is".into(),
            count => format!("{count} steps that are"),
        };
        format!(
            "Work reached the branch {name} after it was {ending}. It is open again, with {steps} not live"
        )
    }

    /// It as an entry of an inbox, in JSON.
    pub fn entry(&self) -> String {
        let (name, message) = (self.branch.name(), self.message());
        serde_json::json!({"kind": "late", "branch": name, "message": message, "entries": []}).to_string()
    }
}
