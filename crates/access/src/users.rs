//! The users, tokens and provider that a node knows of, and their form in the register.

use std::collections::BTreeMap;

use loft_wire::{Author, Claims, Role};
use serde::{Deserialize, Serialize};

use crate::link::{Invited, Subject};
use crate::scope::Roles;
use crate::sign_outs::SignOuts;
use crate::{Provider, Scope};

const USERS: &str = "access/users/";
const TOKENS: &str = "access/tokens/";
const PROVIDER: &str = "access/provider";
const SECRET_SIGN_OUTS: &str = "access/sign-outs";
const FORBIDS_STORED_COPIES: &str = "access/forbids-stored-copies";

/// A named user. An account outlives its user, so that old edits keep their author.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Account {
    /// No other account has it, in any mixture of cases.
    pub name: String,
    /// The highest on any layout. `None` once the user has been removed.
    pub role: Option<Role>,
    #[serde(default, skip_serializing_if = "Roles::is_default")]
    pub layouts: Roles,
    /// Tokens of an earlier generation are revoked.
    pub generation: u32,
    /// The invitation to be this user.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub invited: Option<Invited>,
    /// Who it is at the provider.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub subject: Option<Subject>,
    /// The sign-ins that the provider has ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ended: Option<Ended>,
    #[serde(default, skip_serializing_if = "SignOuts::is_empty")]
    pub sign_outs: SignOuts,
}

/// The sign-ins of an earlier generation than this that would expire by this time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ended {
    pub generation: u32,
    pub until_s: u64,
}

impl Account {
    /// That of a new sign-in, which nothing has revoked or ended.
    pub fn newest_generation(&self) -> u32 {
        self.ended.map_or(self.generation, |ended| ended.generation)
    }
}

/// A token that an administrator made, or one from a sign-in that has been ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Issued {
    pub author: Author,
    pub role: Role,
    pub expires_s: u64,
    pub revoked: bool,
}

/// All that the register says about access.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Users {
    /// Numbered from 1 without a gap, so two new users compete for one key, and one hears of the other.
    pub(crate) accounts: BTreeMap<Author, Account>,
    pub(crate) tokens: BTreeMap<u64, Issued>,
    /// Of browsers that were given the cluster's secret.
    pub(crate) secret_sign_outs: SignOuts,
    /// Where people sign in, if they can.
    pub provider: Option<Provider>,
    /// Whether browsers and client folders are told to keep no layout.
    pub forbids_stored_copies: bool,
}

/// A token's id, as people see it.
pub(crate) fn id_text(id: u64) -> String {
    format!("{id:016x}")
}

fn user_key(author: &Author) -> String {
    format!("{USERS}{}", author.0)
}

fn token_key(id: &u64) -> String {
    format!("{TOKENS}{}", id_text(*id))
}

/// One row of `loft user list`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListedUser {
    /// The name.
    pub name: String,
    /// On the layout that was asked about.
    pub role: Option<Role>,
    /// Whether the user has been removed from the cluster.
    pub removed: bool,
}

/// What keeps a restore from giving back a role that has been withdrawn since its backup.
pub enum Ceiling<'a> {
    /// Nobody gets more than they now have on this layout.
    RolesOn(Scope),
    /// Only those get a role who still have the [generations](Users::generations) that they had in the backup.
    Unrevoked(&'a [u32]),
    /// Nobody gets one.
    Nobody,
}

/// One row of `loft token list`. It holds nothing secret.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListedToken {
    /// What it is revoked by.
    pub id: String,
    /// Its user's name.
    pub user: String,
    /// The most that it allows.
    pub role: Role,
    /// When it stops working, in seconds since 1970.
    pub expires_s: u64,
}

/// What an administrator is shown.
#[derive(Debug, Serialize, Deserialize)]
pub struct Listing {
    /// In the order that they were added.
    pub users: Vec<ListedUser>,
    /// Those that work, but for sign-ins.
    pub tokens: Vec<ListedToken>,
    /// The provider's issuer.
    pub provider: Option<String>,
    /// Whether browsers and client folders are told to keep no layout.
    #[serde(default)]
    pub forbids_stored_copies: bool,
}

impl Users {
    /// Where the directory is in the register.
    pub const PREFIX: &str = "access/";
    /// The start of each user's key.
    pub const USERS: &str = USERS;

    /// Reads the register's entries under [`Self::PREFIX`].
    pub fn read<'a>(entries: impl Iterator<Item = (&'a str, &'a [u8])>) -> anyhow::Result<Self> {
        let mut directory = Self::default();
        for (key, value) in entries {
            if let Some(number) = key.strip_prefix(USERS) {
                directory.accounts.insert(Author(number.parse()?), serde_json::from_slice(value)?);
            } else if let Some(id) = key.strip_prefix(TOKENS) {
                directory.tokens.insert(u64::from_str_radix(id, 16)?, serde_json::from_slice(value)?);
            } else if key == PROVIDER {
                directory.provider = Some(serde_json::from_slice(value)?);
            } else if key == SECRET_SIGN_OUTS {
                directory.secret_sign_outs = serde_json::from_slice(value)?;
            } else if key == FORBIDS_STORED_COPIES {
                directory.forbids_stored_copies = serde_json::from_slice(value)?;
            }
        }
        Ok(directory)
    }

    /// The keys that decide what a token allows.
    pub fn keys_of(claims: &Claims) -> [String; 2] {
        [user_key(&claims.author), token_key(&claims.id)]
    }

    /// The keys to set, or with `None` to remove, to turn an earlier directory into this one.
    pub fn changes_since(&self, old: &Self) -> Vec<(String, Option<Vec<u8>>)> {
        let accounts = self.accounts.iter().filter(|(author, new)| old.accounts.get(author) != Some(new));
        let tokens = self.tokens.iter().filter(|(id, new)| old.tokens.get(id) != Some(new));
        let dropped = old.tokens.keys().filter(|id| !self.tokens.contains_key(id));
        accounts
            .map(|(author, account)| (user_key(author), Some(encode(account))))
            .chain(tokens.map(|(id, issued)| (token_key(id), Some(encode(issued)))))
            .chain(dropped.map(|id| (token_key(id), None)))
            .chain(
                (self.provider != old.provider)
                    .then(|| (PROVIDER.into(), self.provider.as_ref().map(encode))),
            )
            .chain(
                (self.secret_sign_outs != old.secret_sign_outs)
                    .then(|| (SECRET_SIGN_OUTS.into(), Some(encode(&self.secret_sign_outs)))),
            )
            .chain(
                (self.forbids_stored_copies != old.forbids_stored_copies)
                    .then(|| (FORBIDS_STORED_COPIES.into(), Some(encode(&self.forbids_stored_copies)))),
            )
            .collect()
    }

    /// The entries that a layout's backup holds, for a cluster whose first layout it will be.
    /// Tokens are signed for one cluster, an invitation may have been used since, and the provider's secret opens more than the backup holds.
    pub fn into_backup(mut self, scope: &Scope) -> impl Iterator<Item = (String, Vec<u8>)> {
        (self.tokens, self.secret_sign_outs) = Default::default();
        self.provider.iter_mut().for_each(|it| it.lacks_secret |= it.client_secret.take().is_some());
        for account in self.accounts.values_mut() {
            let role = account.role_on(scope);
            account.role = role.or(account.role.and(Some(Role::Viewer)));
            (account.invited, account.layouts) = (None, Roles::only_first(role));
        }
        self.changes_since(&Self::default()).into_iter().filter_map(|(key, value)| Some((key, value?)))
    }

    /// The changes that give a backup's users their roles on a layout that is restored from it. Edits name users by number, so the
    /// backup's must be this cluster's first.
    pub fn restoring_roles(
        &self,
        scope: &Scope,
        users: &[ListedUser],
        ceiling: Ceiling,
    ) -> anyhow::Result<Vec<(String, Option<Vec<u8>>)>> {
        let mut new = self.clone();
        let mut accounts = new.accounts.values_mut();
        for (place, ListedUser { name, role, .. }) in users.iter().enumerate() {
            let Some(account) = accounts.next().filter(|account| account.name == *name) else {
                anyhow::bail!(
                    "the backup's user {name:.80} is not this cluster's, so it can only start a new cluster"
                );
            };
            let role = match &ceiling {
                Ceiling::Nobody => None,
                Ceiling::RolesOn(layout) => account.role_on(layout).min(*role),
                Ceiling::Unrevoked(then) => role.filter(|_| then.get(place) == Some(&account.generation)),
            };
            if let (Some(Role::Viewer | Role::Editor), Some(Role::Viewer | Role::Editor)) =
                (account.role, role)
            {
                account.set_role(scope, role)?;
            }
        }
        Ok(new.changes_since(self))
    }

    /// For each user, a number that grows when the user is removed or has every token revoked.
    pub fn generations(&self) -> Vec<u32> {
        self.accounts.values().map(|account| account.generation).collect()
    }

    /// The users, and the tokens that work at this time.
    pub fn list(&self, scope: &Scope, now_s: u64) -> Listing {
        let user = |account: &Account| ListedUser {
            name: account.name.clone(),
            role: account.role_on(scope),
            removed: account.role.is_none(),
        };
        let token = |(&id, &Issued { author, role, expires_s, revoked }): (&u64, &Issued)| {
            let user = self.accounts.get(&author).filter(|_| !revoked && now_s < expires_s)?.name.clone();
            Some(ListedToken { id: id_text(id), user, role, expires_s })
        };
        Listing {
            users: self.accounts.values().map(user).collect(),
            tokens: self.tokens.iter().filter_map(token).collect(),
            provider: self.provider.as_ref().map(|provider| provider.issuer.clone()),
            forbids_stored_copies: self.forbids_stored_copies,
        }
    }

    pub(crate) fn find(&self, name: &str) -> Option<(Author, &Account)> {
        let name = name.to_lowercase();
        let (&author, account) =
            self.accounts.iter().find(|(_, account)| account.name.to_lowercase() == name)?;
        Some((author, account))
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it is plain data")
}
