//! Roles by layout. An administrator has that role on every layout, and anybody else only the roles that were given.

use std::collections::BTreeMap;

use loft_wire::Role;
use serde::{Deserialize, Serialize};

use crate::users::Account;

/// The layout that a role is on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// The one that the cluster was created with, whatever it is called.
    First,
    /// Any other, by its id.
    Later(String),
}

/// What a gate must know of a layout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guarded {
    /// Which roles count.
    pub scope: Scope,
    /// Every name that leads to it.
    pub names: Vec<String>,
    /// Whether nobody may edit it.
    pub is_archived: bool,
}

impl Guarded {
    /// What it is called now.
    pub fn name(&self) -> &str {
        self.names.last().map_or("", String::as_str)
    }

    /// Whether a name leads to it.
    pub fn is_called(&self, name: &str) -> bool {
        self.names.iter().any(|own| own == name)
    }
}

/// One user's roles. None counts for more than the account's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roles {
    first: Option<Role>,
    later: BTreeMap<String, Role>,
}

/// Those of a user of the first layout alone.
impl Default for Roles {
    fn default() -> Self {
        Self::only_first(Some(Role::Editor))
    }
}

impl Roles {
    pub fn only_first(first: Option<Role>) -> Self {
        Self { first: first.map(|role| role.min(Role::Editor)), later: BTreeMap::new() }
    }

    pub fn keep_within(&mut self, other: &Self) {
        self.first = self.first.min(other.first);
        let lower = |(id, role): (&String, &Role)| Some((id.clone(), *role.min(other.later.get(id)?)));
        self.later = self.later.iter().filter_map(lower).collect();
    }

    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Account {
    pub fn role_on(&self, scope: &Scope) -> Option<Role> {
        match (self.role?, scope) {
            (Role::Administrator, _) => Some(Role::Administrator),
            (most, Scope::First) => Some(most.min(self.layouts.first?)),
            (most, Scope::Later(id)) => Some(most.min(*self.layouts.later.get(id)?)),
        }
    }

    /// Gives or takes a role, and makes the account's own the highest that is left.
    pub fn set_role(&mut self, scope: &Scope, role: Option<Role>) -> anyhow::Result<()> {
        anyhow::ensure!(
            *scope == Scope::First || ![role, self.role].contains(&Some(Role::Administrator)),
            "an administrator has that role on every layout, so it is given and taken on the cluster's first"
        );
        self.layouts.first = self.layouts.first.min(self.role);
        match (scope, role) {
            (Scope::First, _) => self.layouts.first = Roles::only_first(role).first,
            (Scope::Later(id), Some(role)) => _ = self.layouts.later.insert(id.clone(), role),
            (Scope::Later(id), None) => _ = self.layouts.later.remove(id),
        }
        let all = self.layouts.later.values().copied().chain(self.layouts.first).chain(role);
        self.role = Some(all.max().unwrap_or(Role::Viewer));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use loft_wire::Author;

    use super::*;
    use crate::{Change, Users};

    #[test]
    fn a_role_on_one_layout_changes_none_on_another() {
        let stored = br#"{"name":"ann","role":"viewer","generation":0}"#;
        let mut users = Users::read([("access/users/1", &stored[..])].into_iter()).unwrap();
        let scopes = [Scope::First, Scope::Later("b".into()), Scope::Later("c".into())];
        let (user, [viewer, editor, administrator]) =
            (|| "ann".to_owned(), [Role::Viewer, Role::Editor, Role::Administrator].map(Some));
        let steps = [
            (1, Change::AddUser { user: user(), role: Role::Editor }, true, [viewer, editor, None]),
            (1, Change::AddUser { user: user(), role: Role::Viewer }, false, [viewer, editor, None]),
            (2, Change::SetRole { user: user(), role: Role::Administrator }, false, [viewer, editor, None]),
            (0, Change::SetRole { user: user(), role: Role::Administrator }, true, [administrator; 3]),
            (2, Change::RemoveRole { user: user() }, false, [administrator; 3]),
            (0, Change::RemoveRole { user: user() }, true, [None, editor, None]),
            (0, Change::RemoveUser { user: user() }, true, [None; 3]),
            (2, Change::AddUser { user: user(), role: Role::Viewer }, true, [None, None, viewer]),
        ];
        for (scope, change, is_made, roles) in steps {
            assert_eq!(users.apply_on(&scopes[scope], &change, 0, 0).is_ok(), is_made, "{change}");
            assert_eq!(scopes.each_ref().map(|it| users.accounts[&Author(1)].role_on(it)), roles, "{change}");
        }
        for (scope, role) in scopes.iter().zip([None, None, viewer]) {
            let backup = Vec::from_iter(users.clone().into_backup(scope));
            let restored = Users::read(backup.iter().map(|(key, value)| (&key[..], &value[..]))).unwrap();
            assert_eq!(
                scopes.each_ref().map(|it| restored.accounts[&Author(1)].role_on(it)),
                [role, None, None]
            );
        }
    }
}
