//! The rules for changing the directory. Its size is bounded, so there is always room to take access away.

use anyhow::{Context, Result, bail, ensure};
use loft_wire::{Author, Claims, Role};
use serde::{Deserialize, Serialize};

use crate::gate::SECRET_NAME;
use crate::scope::Roles;
use crate::users::{Account, Ended, Issued};
use crate::{Grant, NewInvitation, Provider, Scope, Users};

const MAX_NAME_CHARS: usize = 100;
const MAX_TOKENS_PER_USER: usize = 100;
const MAX_TOKENS: usize = 10_000;
pub(crate) const MAX_LIFETIME_S: u64 = 10 * 366 * 24 * 3600;
/// An expired token's record is kept this long, for nodes whose clocks are behind.
const KEPT_AFTER_EXPIRY_S: u64 = 24 * 3600;
const MAX_PRUNED: usize = 500;

/// What an administrator can ask for.
#[derive(Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum Change {
    /// Adds a user to a layout, and if need be to the cluster. A removed one comes back without the old tokens or link.
    AddUser { user: String, role: Role },
    /// Changes a user's role. No token allows more than the role that it was made with.
    SetRole { user: String, role: Role },
    /// Takes away a user's role on one layout.
    RemoveRole { user: String },
    /// Removes a user and ends all the user's tokens.
    RemoveUser { user: String },
    /// Makes a token, with the user's role or a lower one.
    CreateToken { user: String, role: Option<Role>, lifetime_s: u64 },
    /// Ends one token.
    RevokeToken { id: String },
    /// Ends all of a user's tokens and sign-ins, and any invitation.
    RevokeAll { user: String },
    /// Makes an invitation, which links a user to whoever first signs in at the provider with it.
    Invite { user: String },
    /// Says who a user is at the provider, by the `sub` that it gives.
    Link { user: String, subject: String },
    /// Sets or removes the OpenID Connect provider.
    SetProvider { provider: Option<Provider> },
    /// Forbids browsers and client folders to keep the layout, or allows that again.
    SetStoredCopies { forbidden: bool },
}

impl Change {
    /// Whether somebody may be allowed less after it.
    pub fn may_take_rights(&self) -> bool {
        !matches!(self, Self::AddUser { .. } | Self::CreateToken { .. } | Self::Invite { .. })
    }
}

/// For the log, after the administrator's name.
impl std::fmt::Display for Change {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::AddUser { user, role } => write!(formatter, "added {user}, with the {role} role"),
            Self::SetRole { user, role } => write!(formatter, "gave {user} the {role} role"),
            Self::RemoveRole { user } => write!(formatter, "took away the role of {user}"),
            Self::RemoveUser { user } => write!(formatter, "removed {user}"),
            Self::CreateToken { user, .. } => write!(formatter, "made a token for {user}"),
            Self::RevokeToken { id } => write!(formatter, "revoked the token {id}"),
            Self::RevokeAll { user } => write!(formatter, "revoked all tokens of {user}"),
            Self::Invite { user } => write!(formatter, "made an invitation for {user}"),
            Self::Link { user, subject } => write!(formatter, "linked {user} to the subject {subject:?}"),
            Self::SetProvider { .. } => write!(formatter, "changed the provider"),
            Self::SetStoredCopies { forbidden: true } => write!(formatter, "forbade stored copies"),
            Self::SetStoredCopies { forbidden: false } => write!(formatter, "allowed stored copies"),
        }
    }
}

/// A token that has just been made. It is stored nowhere.
#[derive(Serialize, Deserialize)]
pub struct NewToken {
    /// The token itself.
    pub token: String,
    /// What it is revoked by.
    pub id: String,
    /// When it stops working, in seconds since 1970.
    pub expires_s: u64,
}

/// What a change has made, for its caller alone. A token is first its [`Claims`], and then a [`NewToken`].
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Made<Token> {
    Token(Token),
    Invitation(NewInvitation),
    Nothing,
}

impl Users {
    /// Makes a change on the first layout.
    pub fn apply(&mut self, change: &Change, now_s: u64, random: u128) -> Result<Made<Claims>> {
        self.apply_on(&Scope::First, change, now_s, random)
    }

    /// Makes a change, whose roles are on one layout. A new token's id and an invitation's code come from `random`.
    pub fn apply_on(
        &mut self,
        scope: &Scope,
        change: &Change,
        now_s: u64,
        random: u128,
    ) -> Result<Made<Claims>> {
        self.prune(now_s);
        match change {
            Change::AddUser { user, role } => self.add_on(scope, user, *role)?,
            Change::SetRole { user, role } => {
                self.account(self.present(user)?.0).set_role(scope, Some(*role))?
            }
            Change::RemoveRole { user } => self.account(self.present(user)?.0).set_role(scope, None)?,
            Change::RemoveUser { user } => {
                let author = self.present(user)?.0;
                self.revoke_all(author);
                self.account(author).role = None;
            }
            Change::CreateToken { user, role, lifetime_s } => {
                let claims = self.claims(user, *role, now_s, *lifetime_s, random as u64)?;
                ensure!(
                    self.has_room_for(claims.author),
                    "a user can have {MAX_TOKENS_PER_USER} tokens, and a cluster {MAX_TOKENS}; each counts until a day after it expires"
                );
                self.record(&claims, false);
                return Ok(Made::Token(claims));
            }
            Change::RevokeToken { id } => {
                let issued = u64::from_str_radix(id, 16).ok().and_then(|id| self.tokens.get_mut(&id));
                issued.context("no token has that id; `loft token list` shows the ids")?.revoked = true;
            }
            Change::RevokeAll { user } => self.revoke_all(self.present(user)?.0),
            Change::Invite { user } => return self.invite(user, now_s, random).map(Made::Invitation),
            Change::Link { user, subject } => self.link(user, subject)?,
            Change::SetProvider { provider } => self.provider = provider.clone(),
            Change::SetStoredCopies { forbidden } => self.forbids_stored_copies = *forbidden,
        }
        Ok(Made::Nothing)
    }

    /// Ends a sign-in. A token that an administrator made may be in use elsewhere, and stays.
    pub fn sign_out(&mut self, claims: &Claims, now_s: u64) {
        self.prune(now_s);
        match (self.lists(claims), self.has_room_for(claims.author)) {
            (true, _) => {}
            (false, true) => self.record(claims, true),
            (false, false) => self.revoke_all(claims.author),
        }
    }

    /// Ends the sign-ins that a grant stands for, and no token that an administrator made. Returns their user's name.
    pub fn end_sign_ins(&mut self, grant: &Grant) -> Result<String> {
        let account = self.accounts.get_mut(&grant.author).context("there is no such user")?;
        let until_s = grant.until_s.max(account.ended.map_or(0, |ended| ended.until_s));
        account.ended = Some(Ended { generation: account.newest_generation() + 1, until_s });
        Ok(account.name.clone())
    }

    /// The claims of a new sign-in, which is not among those that have been ended.
    pub fn sign_in(&self, name: &str, now_s: u64, lifetime_s: u64, id: u64) -> Result<Claims> {
        let claims = self.claims(name, None, now_s, lifetime_s, id)?;
        Ok(Claims { generation: self.accounts[&claims.author].newest_generation(), ..claims })
    }

    /// Whether an administrator made a token, or it has been signed out.
    pub fn lists(&self, claims: &Claims) -> bool {
        self.tokens.contains_key(&claims.id)
    }

    /// The claims of a new token. They are recorded nowhere.
    pub fn claims(
        &self,
        name: &str,
        role: Option<Role>,
        now_s: u64,
        lifetime_s: u64,
        id: u64,
    ) -> Result<Claims> {
        ensure!((1..=MAX_LIFETIME_S).contains(&lifetime_s), "a token lasts from a second to ten years");
        let (author, own) = self.present(name)?;
        let role = role.unwrap_or(own);
        ensure!(role <= own, "{name} has only the {own} role");
        let generation = self.accounts[&author].generation;
        Ok(Claims { author, role, generation, expires_s: now_s + lifetime_s, id, stored: None })
    }

    fn add_on(&mut self, scope: &Scope, name: &str, role: Role) -> Result<()> {
        if self.find(name).is_none_or(|(_, it)| it.role.is_none() || it.role_on(scope).is_some()) {
            self.add(name, Role::Viewer)?;
            self.account(self.present(name)?.0).layouts = Roles::only_first(None);
        }
        self.account(self.present(name)?.0).set_role(scope, Some(role))
    }

    pub(crate) fn add(&mut self, name: &str, role: Role) -> Result<()> {
        check_name(name)?;
        match self.find(name) {
            Some((_, Account { name, role: Some(_), .. })) => bail!("there is a user {name} already"),
            Some((author, _)) => {
                let account = self.account(author);
                (account.role, account.subject, account.layouts) = (Some(role), None, Roles::default());
            }
            None => {
                let author = Author(self.accounts.len() as u16 + 1);
                ensure!(
                    author <= Author::MAX,
                    "a cluster can have {} users, removed ones included",
                    Author::MAX.0
                );
                self.accounts.insert(
                    author,
                    Account {
                        name: name.into(),
                        role: Some(role),
                        layouts: Roles::default(),
                        generation: 0,
                        invited: None,
                        subject: None,
                        ended: None,
                        sign_outs: Default::default(),
                    },
                );
            }
        }
        Ok(())
    }

    pub(crate) fn present(&self, name: &str) -> Result<(Author, Role)> {
        let (author, account) = self.find(name).with_context(|| format!("there is no user {name:?}"))?;
        Ok((author, account.role.with_context(|| format!("the user {name} has been removed"))?))
    }

    pub(crate) fn account(&mut self, author: Author) -> &mut Account {
        self.accounts.get_mut(&author).expect("accounts are never dropped")
    }

    fn has_room_for(&self, author: Author) -> bool {
        let own = self.tokens.values().filter(|issued| issued.author == author).count();
        own < MAX_TOKENS_PER_USER && self.tokens.len() < MAX_TOKENS
    }

    fn record(&mut self, &Claims { author, role, expires_s, id, .. }: &Claims, revoked: bool) {
        self.tokens.insert(id, Issued { author, role, expires_s, revoked });
    }

    pub(crate) fn revoke_all(&mut self, author: Author) {
        let account = self.account(author);
        (account.generation, account.ended, account.invited) = (account.newest_generation() + 1, None, None);
        self.tokens.retain(|_, issued| issued.author != author);
    }

    fn prune(&mut self, now_s: u64) {
        let stale = self.tokens.extract_if(.., |_, issued| issued.expires_s + KEPT_AFTER_EXPIRY_S < now_s);
        stale.take(MAX_PRUNED).for_each(drop);
    }
}

fn check_name(name: &str) -> Result<()> {
    let is_plain = |letter: char| letter.is_alphanumeric() || " .,'@+_-|".contains(letter);
    let is_tidy = name.starts_with(char::is_alphanumeric) && !name.ends_with(' ') && !name.contains("  ");
    ensure!(
        is_tidy && name.chars().all(is_plain) && name.chars().count() <= MAX_NAME_CHARS,
        "a user's name starts with a letter or digit, and has up to {MAX_NAME_CHARS} of those, single spaces and .,'@+_-|"
    );
    ensure!(
        !name.eq_ignore_ascii_case(SECRET_NAME),
        "the name {SECRET_NAME} stands for the cluster's secret"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_ann() -> Users {
        let mut directory = Users::default();
        directory.apply(&Change::AddUser { user: "Ann".into(), role: Role::Editor }, 0, 0).unwrap();
        directory
    }

    #[test]
    fn expired_tokens_make_room_for_new_ones() {
        let (mut directory, create) =
            (with_ann(), Change::CreateToken { user: "ann".into(), role: None, lifetime_s: 10 });
        (0..MAX_TOKENS_PER_USER as u128).for_each(|id| assert!(directory.apply(&create, 0, id).is_ok()));
        assert!(directory.apply(&create, 20, 500).is_err());
        let full = directory.clone();
        directory.apply(&create, 20 + KEPT_AFTER_EXPIRY_S, 500).unwrap();
        let removals = directory.changes_since(&full).into_iter().filter(|(_, value)| value.is_none());
        assert_eq!((removals.count(), directory.tokens.len()), (MAX_TOKENS_PER_USER, 1));
    }

    #[test]
    fn signing_out_for_ever_cannot_fill_the_register() {
        let mut directory = with_ann();
        for id in 0..3 * MAX_TOKENS_PER_USER as u64 {
            let claims = directory.claims("Ann", None, 0, 3600, id).unwrap();
            directory.sign_out(&claims, 0);
            assert!(
                directory.lists(&claims) || directory.accounts[&claims.author].generation > claims.generation
            );
            assert!(directory.tokens.len() <= MAX_TOKENS_PER_USER);
        }
    }
}
