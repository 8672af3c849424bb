//! Which user somebody at the provider is.
//!
//! An address can pass to another person, and a provider's `sub` never does. So a user is **linked** to an issuer and
//! a `sub` at the first sign-in, and is known by those alone from then on. Until then the name decides, but only if
//! the provider vouches for it, and for an administrator only just after the appointment.

use anyhow::{Context, Result, bail, ensure};
use loft_wire::{Author, Role};
use serde::{Deserialize, Serialize};

use crate::Directory;

/// The most that OpenID Connect allows.
const MAX_SUBJECT_BYTES: usize = 255;
/// Whoever appoints an administrator knows who has the address then, and not for long.
const INVITATION_S: u64 = 7 * 24 * 3600;

/// One person at one provider.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Subject {
    pub issuer: String,
    pub sub: String,
}

/// What a provider says of the name that it gives.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Name {
    /// There is none, or the provider says that it is not verified.
    Unusable,
    /// The provider does not say whether it is this person's.
    Stated(String),
    /// It does not say so, but the person signs in with it.
    Implied(String),
    Vouched(String),
}

/// Somebody who has signed in at the provider.
#[derive(Clone, Debug)]
pub struct Identity {
    pub(crate) subject: Subject,
    pub(crate) name: Name,
}

impl Name {
    /// Some providers never say whether an address is verified. One that is also the name that the person signs in
    /// with is unique there, and at most of them is not the person's to choose.
    pub fn of_address(email: Option<&str>, is_verified: Option<bool>, username: Option<&str>) -> Self {
        match (email, is_verified, username) {
            (Some(email), Some(true), _) => Self::Vouched(email.into()),
            (_, Some(false), _) => Self::Unusable,
            (Some(email), None, Some(username)) if differ_only_in_case(email, username) => {
                Self::Implied(email.into())
            }
            _ => email.or(username).map_or(Self::Unusable, |name| Self::Stated(name.into())),
        }
    }
}

/// Lower case alone would take the Kelvin sign for a K, and so one mailbox for another.
fn differ_only_in_case(one: &str, other: &str) -> bool {
    one.to_lowercase() == other.to_lowercase() && one.to_uppercase() == other.to_uppercase()
}

impl Directory {
    /// The name of the user who is linked to somebody.
    pub fn linked(&self, identity: &Identity) -> Option<String> {
        let subject = Some(&identity.subject).filter(|it| !it.sub.is_empty())?;
        let account = self.accounts.values().find(|it| it.subject.as_ref() == Some(subject))?;
        Some(account.name.clone())
    }

    /// Links somebody to the user of that name, or else to a new user with a role. Returns the user's name.
    pub fn enrol(&mut self, identity: &Identity, new_users: Option<Role>, now_s: u64) -> Result<String> {
        if let Some(name) = self.linked(identity) {
            return Ok(name);
        }
        let Subject { issuer, sub } = &identity.subject;
        let remedy =
            format!("if that is you, an administrator can run `loft user link` with the name and {sub:?}");
        let (Name::Stated(name) | Name::Implied(name) | Name::Vouched(name)) = &identity.name else {
            bail!(
                "the provider gave no verified email address or user name; an administrator can run `loft user link` with your name and {sub:?}"
            );
        };
        match (self.find(name), new_users) {
            (Some((_, account)), _) => {
                let is_taken = account.subject.as_ref().is_some_and(|other| other.issuer == *issuer);
                ensure!(!is_taken, "the user {name} is another account at the provider; {remedy}");
                ensure!(
                    differ_only_in_case(name, &account.name),
                    "{name} only looks like a user's name; {remedy}"
                );
                let is_vouched = !matches!(identity.name, Name::Stated(_));
                ensure!(is_vouched, "the provider does not say that {name} is verified; {remedy}");
                let is_invited = matches!(identity.name, Name::Vouched(_))
                    && account.appointed_s.is_some_and(|at_s| now_s < at_s + INVITATION_S);
                ensure!(
                    account.role < Some(Role::Administrator) || is_invited,
                    "{name} is an administrator, whom a name alone does not prove; {remedy}"
                );
            }
            (None, Some(role)) => self.add(name, role)?,
            (None, None) => bail!("there is no user {name} here; an administrator can add you"),
        }
        self.set_subject(self.present(name)?.0, identity.subject.clone())?;
        Ok(name.clone())
    }

    /// Links a user to a `sub` at the present provider. Whoever signed in as that user before is signed out, and so
    /// is the user whom that `sub` was linked to.
    pub(crate) fn link(&mut self, name: &str, sub: &str) -> Result<()> {
        let issuer = self.provider.as_ref().context("this cluster has no provider")?.issuer.clone();
        let (author, subject) = (self.present(name)?.0, Subject { issuer, sub: sub.into() });
        if self.accounts[&author].subject.as_ref().is_some_and(|other| *other != subject) {
            self.revoke_all(author);
        }
        self.set_subject(author, subject)
    }

    fn set_subject(&mut self, author: Author, subject: Subject) -> Result<()> {
        ensure!(
            (1..=MAX_SUBJECT_BYTES).contains(&subject.sub.len()),
            "a subject has 1 to {MAX_SUBJECT_BYTES} bytes"
        );
        let earlier = self
            .accounts
            .iter()
            .find(|(other, it)| **other != author && it.subject.as_ref() == Some(&subject));
        if let Some((&earlier, _)) = earlier {
            self.revoke_all(earlier);
            // It stays linked, to nobody, or the next person with its address would get it.
            self.account(earlier).subject = Some(Subject { sub: String::new(), ..subject.clone() });
        }
        self.account(author).subject = Some(subject);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, Provider};

    const KARI: &str = "kari@yard.example";

    /// As version 0.1.0 stored it.
    fn with_kari() -> Directory {
        let account = format!(r#"{{"name":"{KARI}","role":"editor","generation":0}}"#);
        let mut directory = Directory::read([("access/users/1", account.as_bytes())].into_iter()).unwrap();
        let (issuer, client_id) = ("https://id".into(), "loft".into());
        directory.provider = Some(Provider {
            issuer,
            client_id,
            client_secret: None,
            by_username: false,
            new_users: None,
            lifetime_s: 1,
        });
        directory
    }

    fn person(sub: &str, email: &str, is_verified: Option<bool>, username: Option<&str>) -> Identity {
        let subject = Subject { issuer: "https://id".into(), sub: sub.into() };
        Identity { subject, name: Name::of_address(Some(email), is_verified, username) }
    }

    #[test]
    fn a_user_follows_the_subject_and_not_the_address() {
        let mut directory = with_kari();
        assert_eq!(directory.enrol(&person("1", KARI, Some(true), None), None, 0).unwrap(), KARI);
        assert_eq!(directory.enrol(&person("1", "married@yard.example", None, None), None, 0).unwrap(), KARI);
        let heir = person("2", KARI, Some(true), None);
        let refusal = directory.enrol(&heir, Some(Role::Viewer), 0).unwrap_err().to_string();
        assert!(refusal.contains("another account") && refusal.contains(r#""2""#), "{refusal}");

        directory.apply(&Change::Link { user: KARI.into(), subject: "2".into() }, 0, 0).unwrap();
        assert_eq!(
            (directory.linked(&heir).unwrap(), directory.accounts[&Author(1)].generation),
            (KARI.into(), 1)
        );
        assert!(directory.enrol(&person("1", KARI, Some(true), None), None, 0).is_err());
    }

    #[test]
    fn only_a_name_that_the_provider_vouches_for_claims_a_user() {
        for (is_verified, username, is_let_in) in [
            (None, Some("Kari@Yard.example"), true),
            (None, Some("mallory@yard.example"), false),
            (None, None, false),
            (Some(false), Some(KARI), false),
        ] {
            let (mut directory, person) = (with_kari(), person("1", KARI, is_verified, username));
            let outcome = directory.enrol(&person, Some(Role::Viewer), 0);
            assert_eq!(outcome.is_ok(), is_let_in, "{is_verified:?} {username:?}");
        }
        let newcomer = person("3", "ola@yard.example", None, None);
        assert!(with_kari().enrol(&newcomer, None, 0).is_err());
        assert_eq!(with_kari().enrol(&newcomer, Some(Role::Viewer), 0).unwrap(), "ola@yard.example");
    }

    #[test]
    fn an_address_claims_an_administrator_only_if_it_is_verified_and_the_appointment_is_new() {
        for (is_verified, appointed_s, is_let_in) in [
            (Some(true), Some(1), true),
            (Some(true), Some(0), false),
            (Some(true), None, false),
            (None, Some(1), false),
        ] {
            let (mut directory, person) = (with_kari(), person("1", KARI, is_verified, Some(KARI)));
            directory.account(Author(1)).role = Some(Role::Administrator);
            if let Some(at_s) = appointed_s {
                directory
                    .apply(&Change::SetRole { user: KARI.into(), role: Role::Administrator }, at_s, 0)
                    .unwrap();
            }
            assert_eq!(directory.enrol(&person, None, INVITATION_S).is_ok(), is_let_in, "{appointed_s:?}");
            directory.apply(&Change::Link { user: KARI.into(), subject: "1".into() }, 0, 0).unwrap();
            assert_eq!(directory.enrol(&person, None, INVITATION_S).unwrap(), KARI);
        }
    }

    /// A known issue. The provider says just what it would say of Kari herself.
    #[test]
    #[should_panic(expected = "the heir got the user")]
    fn whoever_inherits_an_address_before_its_users_first_sign_in_claims_nothing() {
        let heir = person("2", KARI, Some(true), None);
        assert!(with_kari().enrol(&heir, None, 0).is_err(), "the heir got the user");
    }

    #[test]
    fn an_address_that_only_looks_like_a_users_claims_nothing() {
        let kelvin = person("1", "\u{212a}ari@yard.example", Some(true), None);
        assert!(with_kari().enrol(&kelvin, Some(Role::Viewer), 0).is_err());
        assert!(with_kari().enrol(&person("1", "KARI@yard.example", Some(true), None), None, 0).is_ok());
    }

    #[test]
    fn a_user_whose_link_moves_to_another_is_signed_out_and_cannot_be_claimed() {
        let mut directory = with_kari();
        directory.enrol(&person("1", KARI, Some(true), None), None, 0).unwrap();
        directory.apply(&Change::AddUser { user: "jon".into(), role: Role::Viewer }, 0, 0).unwrap();
        directory.apply(&Change::Link { user: "jon".into(), subject: "1".into() }, 0, 0).unwrap();
        assert_eq!(directory.accounts[&Author(1)].generation, 1);
        for sub in ["2", ""] {
            assert!(directory.enrol(&person(sub, KARI, Some(true), None), None, 0).is_err());
        }
    }

    #[test]
    fn a_link_outlasts_removal_and_not_another_provider_or_being_added_again() {
        let (mut directory, kari) = (with_kari(), person("1", KARI, Some(true), None));
        directory.enrol(&kari, None, 0).unwrap();
        let moved =
            Identity { subject: Subject { issuer: "https://new".into(), sub: "9".into() }, ..kari.clone() };
        assert!(directory.clone().enrol(&moved, None, 0).is_ok());
        directory.apply(&Change::RemoveUser { user: KARI.into() }, 0, 0).unwrap();
        assert_eq!(directory.linked(&kari).unwrap(), KARI);
        directory.apply(&Change::AddUser { user: KARI.into(), role: Role::Viewer }, 0, 0).unwrap();
        assert_eq!(directory.linked(&kari), None);
    }
}
