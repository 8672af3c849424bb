//! Which user somebody at the provider is.
//!
//! An address can pass to another person, and a provider's `sub` never does. So a user is **linked** to an issuer and
//! a `sub`, and is known by those alone. Only an administrator links one who exists: by naming the `sub`, or by an
//! **invitation**, which works once. A link can be forwarded or misdirected, so a user who is named by an address also
//! needs the provider's word for that. By itself, a name from the provider only ever names a new user.

use anyhow::{Context, Result, bail, ensure};
use loft_wire::{Author, Role};
use serde::{Deserialize, Serialize};

use crate::Users;
use crate::users::Account;

/// The most that OpenID Connect allows.
const MAX_SUBJECT_BYTES: usize = 255;
const INVITATION_S: u64 = 7 * 24 * 3600;

/// One person at one provider.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Subject {
    pub issuer: String,
    pub sub: String,
}

/// An invitation that has yet to be used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Invited {
    /// Of its code.
    hash: String,
    expires_s: u64,
}

/// An invitation that has just been made. Its code is stored nowhere.
#[derive(Serialize, Deserialize)]
pub struct NewInvitation {
    /// The code.
    pub invitation: String,
    /// When it stops working, in seconds since 1970.
    pub expires_s: u64,
}

/// Somebody who has signed in at the provider.
#[derive(Clone, Debug)]
pub struct Identity {
    pub(crate) subject: Subject,
    /// `None` if the provider gives none, or says that it is not verified.
    pub(crate) name: Option<String>,
    /// The code of the invitation that they came with.
    pub(crate) invitation: Option<String>,
}

fn hash_of(code: &str) -> String {
    blake3::hash(code.as_bytes()).to_string()
}

/// Two that differ in any other way than by the case of plain letters may be two mailboxes.
fn is_same_address(one: &str, other: &str) -> bool {
    one.eq_ignore_ascii_case(other)
}

impl Users {
    /// The name of the user who is linked to somebody, unless they bring an invitation that still works.
    pub fn linked(&self, identity: &Identity, now_s: u64) -> Option<String> {
        let author = self.linked_to(&identity.subject).filter(|_| self.invited(identity, now_s).is_none())?;
        Some(self.accounts[&author].name.clone())
    }

    fn linked_to(&self, subject: &Subject) -> Option<Author> {
        let is_linked =
            |account: &Account| account.subject.as_ref() == Some(subject) && !subject.sub.is_empty();
        self.accounts.iter().find(|(_, account)| is_linked(account)).map(|(&author, _)| author)
    }

    fn invited(&self, identity: &Identity, now_s: u64) -> Option<Author> {
        let hash = hash_of(identity.invitation.as_ref()?);
        let is_open = |invited: &Invited| invited.hash == hash && now_s < invited.expires_s;
        let mut accounts = self.accounts.iter();
        accounts.find(|(_, it)| it.invited.as_ref().is_some_and(is_open)).map(|(&author, _)| author)
    }

    /// Invites whoever gets the code to be a user. That ends any earlier invitation.
    pub(crate) fn invite(&mut self, name: &str, now_s: u64, random: u128) -> Result<NewInvitation> {
        ensure!(self.provider.is_some(), "this cluster has no provider");
        let (invitation, expires_s) = (format!("{random:032x}"), now_s + INVITATION_S);
        self.account(self.present(name)?.0).invited = Some(Invited { hash: hash_of(&invitation), expires_s });
        Ok(NewInvitation { invitation, expires_s })
    }

    /// Links somebody to the user whom they are invited to be, or else to a new user with a role. Returns the user's name.
    pub fn enrol(&mut self, identity: &Identity, new_users: Option<Role>, now_s: u64) -> Result<String> {
        if let Some(name) = self.linked(identity, now_s) {
            return Ok(name);
        }
        let remedy = format!(
            "ask an administrator for an invitation, or to run `loft user link` with your name and {:?}",
            identity.subject.sub
        );
        let author = match (self.invited(identity, now_s), &identity.name, new_users) {
            (Some(author), ..) => author,
            _ if identity.invitation.is_some() => {
                bail!("that invitation has been used, or has ended; {remedy}")
            }
            (None, Some(name), _) if self.find(name).is_some() => {
                bail!("the user {name} is not linked to this account at the provider; {remedy}")
            }
            (None, Some(name), Some(role)) => self.add(name, role).and_then(|()| self.present(name))?.0,
            (None, Some(name), None) => bail!("there is no user {name} here; {remedy}"),
            (None, None, _) => bail!("the provider gave no verified email address or user name; {remedy}"),
        };
        let name = self.accounts[&author].name.clone();
        // Whoever tries out an invitation that they are about to send would lose their own user.
        let own =
            self.linked_to(&identity.subject).filter(|&own| own != author).map(|it| &self.accounts[&it]);
        if let Some(Account { name: own, role: Some(_), .. }) = own {
            bail!("that invitation is for {name}, and this account at the provider is {own} already");
        }
        let is_addressee = identity.name.as_ref().is_some_and(|it| is_same_address(it, &name));
        ensure!(
            is_addressee || !name.contains('@'),
            "that invitation is for another address than the provider gives for this account; {remedy}"
        );
        self.set_subject(author, identity.subject.clone())?;
        Ok(name)
    }

    /// Links a user to a `sub` at the present provider. Whoever signed in as that user before is signed out, and so
    /// is the user whom that `sub` was linked to.
    pub(crate) fn link(&mut self, name: &str, sub: &str) -> Result<()> {
        let issuer = self.provider.as_ref().context("this cluster has no provider")?.issuer.clone();
        self.set_subject(self.present(name)?.0, Subject { issuer, sub: sub.into() })
    }

    fn set_subject(&mut self, author: Author, subject: Subject) -> Result<()> {
        ensure!(
            (1..=MAX_SUBJECT_BYTES).contains(&subject.sub.len()),
            "a subject has 1 to {MAX_SUBJECT_BYTES} bytes"
        );
        if let Some(earlier) = self.linked_to(&subject).filter(|&earlier| earlier != author) {
            self.revoke_all(earlier);
            self.account(earlier).subject = None;
        }
        if self.accounts[&author].subject.as_ref().is_some_and(|other| *other != subject) {
            self.revoke_all(author);
        }
        let account = self.account(author);
        (account.subject, account.invited) = (Some(subject), None);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, Provider};

    const KARI: &str = "kari@yard.example";

    /// As version 0.1.0 stored it.
    fn with_kari() -> Users {
        let account = format!(r#"{{"name":"{KARI}","role":"editor","generation":0}}"#);
        let mut directory = Users::read([("access/users/1", account.as_bytes())].into_iter()).unwrap();
        let (issuer, client_id) = ("https://id".into(), "loft".into());
        directory.provider = Some(Provider {
            issuer,
            client_id,
            client_secret: Some("hush".into()),
            lacks_secret: false,
            by_username: false,
            new_users: None,
            lifetime_s: 1,
        });
        directory
    }

    fn person(sub: &str, name: &str, invitation: Option<&str>) -> Identity {
        let subject = Subject { issuer: "https://id".into(), sub: sub.into() };
        Identity { subject, name: Some(name.into()), invitation: invitation.map(Into::into) }
    }

    fn invite(directory: &mut Users, name: &str, random: u128) -> String {
        directory.invite(name, 0, random).unwrap().invitation
    }

    fn with_kari_linked() -> Users {
        let mut directory = with_kari();
        let code = invite(&mut directory, KARI, 1);
        assert_eq!(directory.enrol(&person("1", KARI, Some(&code)), None, 0).unwrap(), KARI);
        directory
    }

    #[test]
    fn no_name_claims_a_user() {
        for name in [KARI, "KARI@yard.example", "\u{212a}ari@yard.example"] {
            let mut directory = with_kari();
            invite(&mut directory, KARI, 1);
            let refusal = directory.enrol(&person("2", name, None), Some(Role::Viewer), 0).unwrap_err();
            assert!(refusal.to_string().contains(r#"`loft user link` with your name and "2""#), "{refusal}");
        }
        let newcomer = person("3", "ola@yard.example", None);
        assert!(with_kari().enrol(&newcomer, None, 0).is_err());
        assert_eq!(with_kari().enrol(&newcomer, Some(Role::Viewer), 0).unwrap(), "ola@yard.example");
    }

    #[test]
    fn an_invitation_for_an_address_is_good_only_with_that_address() {
        let mut directory = with_kari();
        let code = invite(&mut directory, KARI, 1);
        let nameless = Identity { name: None, ..person("2", "", Some(&code)) };
        let others = ["ola@yard.example", "\u{212a}ari@yard.example"].map(|it| person("2", it, Some(&code)));
        for other in others.iter().chain([&nameless]) {
            assert!(directory.enrol(other, Some(Role::Viewer), 0).is_err(), "{other:?}");
        }
        assert_eq!(directory.enrol(&person("1", "Kari@yard.example", Some(&code)), None, 0).unwrap(), KARI);
    }

    #[test]
    fn an_invitation_works_once_and_the_user_then_follows_the_subject() {
        let (mut directory, code) = (with_kari_linked(), format!("{:032x}", 1));
        assert!(directory.enrol(&person("2", "new", Some(&code)), Some(Role::Viewer), 0).is_err());
        for invitation in [None, Some(code.as_str())] {
            assert_eq!(directory.linked(&person("1", "married@yard.example", invitation), 0).unwrap(), KARI);
        }
    }

    #[test]
    fn an_invitation_ends_with_time_a_newer_one_a_link_a_revocation_or_a_removal() {
        let user = || KARI.to_owned();
        for (change, now_s) in [
            (Change::SetRole { user: user(), role: Role::Viewer }, INVITATION_S),
            (Change::Invite { user: user() }, 0),
            (Change::Link { user: user(), subject: "9".into() }, 0),
            (Change::RevokeAll { user: user() }, 0),
            (Change::RemoveUser { user: user() }, 0),
        ] {
            let mut directory = with_kari();
            let invited = person("1", KARI, Some(&invite(&mut directory, KARI, 1)));
            assert!(directory.clone().enrol(&invited, None, INVITATION_S - 1).is_ok());
            directory.apply(&change, 0, 2).unwrap();
            assert!(directory.enrol(&invited, None, now_s).is_err(), "{change}");
        }
    }

    #[test]
    fn a_backup_has_the_links_and_no_invitation_or_client_secret() {
        let mut directory = with_kari_linked();
        let code = invite(&mut directory, KARI, 2);
        let entries = Vec::from_iter(directory.into_backup(&crate::Scope::First));
        let mut restored = Users::read(entries.iter().map(|(key, value)| (&**key, &**value))).unwrap();
        assert!(entries.iter().all(|(_, value)| !String::from_utf8_lossy(value).contains("hush")));
        assert!(restored.provider.as_ref().is_some_and(|it| it.lacks_secret));
        assert!(restored.enrol(&person("2", KARI, Some(&code)), None, 0).is_err());
        assert_eq!(restored.linked(&person("1", KARI, None), 0).unwrap(), KARI);
    }

    #[test]
    fn a_new_invitation_signs_out_whoever_was_the_user() {
        let mut directory = with_kari_linked();
        let code = invite(&mut directory, KARI, 2);
        assert_eq!(directory.enrol(&person("2", KARI, Some(&code)), None, 0).unwrap(), KARI);
        assert_eq!(directory.accounts[&Author(1)].generation, 1);
        assert!(directory.enrol(&person("1", KARI, None), None, 0).is_err());
    }

    #[test]
    fn a_user_who_opens_a_colleagues_invitation_stays_who_they_are_and_leaves_it_unused() {
        let mut directory = with_kari_linked();
        directory.add("jon", Role::Viewer).unwrap();
        let code = invite(&mut directory, "jon", 2);
        let refusal = directory.enrol(&person("1", KARI, Some(&code)), None, 0).unwrap_err();
        assert!(refusal.to_string().contains("is for jon"), "{refusal}");
        assert_eq!(directory.enrol(&person("2", "any", Some(&code)), None, 0).unwrap(), "jon");
    }

    #[test]
    fn a_user_whose_link_moves_to_another_is_signed_out_and_cannot_be_claimed() {
        let mut directory = with_kari_linked();
        directory.add("jon", Role::Viewer).unwrap();
        directory.apply(&Change::Link { user: "jon".into(), subject: "1".into() }, 0, 0).unwrap();
        assert_eq!(directory.accounts[&Author(1)].generation, 1);
        for sub in ["2", ""] {
            assert!(directory.enrol(&person(sub, KARI, None), None, 0).is_err());
        }
    }

    #[test]
    fn a_link_outlasts_removal_and_not_being_added_again_and_holds_at_one_provider() {
        let (mut directory, kari) = (with_kari_linked(), person("1", KARI, None));
        let moved =
            Identity { subject: Subject { issuer: "https://new".into(), sub: "1".into() }, ..kari.clone() };
        assert!(directory.enrol(&moved, None, 0).is_err());
        directory.apply(&Change::RemoveUser { user: KARI.into() }, 0, 0).unwrap();
        assert_eq!(directory.linked(&kari, 0).unwrap(), KARI);
        directory.apply(&Change::AddUser { user: KARI.into(), role: Role::Viewer }, 0, 0).unwrap();
        assert_eq!(directory.linked(&kari, 0), None);
    }
}
