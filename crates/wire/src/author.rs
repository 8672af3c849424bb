//! Who a writer belongs to, and what a token claims.
//!
//! A writer's top bits are its user's number. So every edit names its author for good, at every site, with no
//! table to replicate, and a node need only check that a connection's writers are its user's.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Set in the writers of named users. The cluster's secret has all the writers without it.
const NAMED: u64 = 1 << 47;
const RUN_BITS: u32 = 33;
const TOKEN_PREFIX: &str = "loft";

/// A user's number. It is never given to another user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Author(pub u16);

impl Author {
    /// Whoever holds the cluster's secret.
    pub const SECRET: Self = Self(0);
    /// The highest number. The one above it would include a writer that layouts reserve.
    pub const MAX: Self = Self((1 << 14) - 2);

    /// Whom a token, or the cluster's secret, claims to stand for.
    pub fn of_secret(secret: &str) -> Self {
        Claims::read(secret).map_or(Self::SECRET, |(claims, _)| claims.author)
    }

    /// The only user who may send a writer's edits, or `None` if nobody may.
    pub fn of_writer(writer: u64) -> Option<Self> {
        let Some(named) = writer.checked_sub(NAMED) else { return Some(Self::SECRET) };
        u16::try_from(named >> RUN_BITS).ok().map(Self).filter(|author| (1..=Self::MAX.0).contains(&author.0))
    }

    /// All of this user's writers.
    pub fn writers(self) -> RangeInclusive<u64> {
        match self {
            Self::SECRET => 0..=NAMED - 1,
            _ => self.writer(0)..=self.writer(u64::MAX),
        }
    }

    /// All writers of the person who has one. Many may share the cluster's secret, so each of its writers is a person.
    pub fn writers_of_person(writer: u64) -> RangeInclusive<u64> {
        Self::of_writer(writer).filter(|&it| it != Self::SECRET).map_or(writer..=writer, Self::writers)
    }

    /// One of this user's writers.
    pub fn writer(self, random: u64) -> u64 {
        match self {
            Self::SECRET => (random % NAMED).max(1),
            Self(number) => NAMED | u64::from(number) << RUN_BITS | (random % (1 << RUN_BITS)),
        }
    }
}

/// What a user may do. Each role may do all that the ones before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Reads.
    Viewer,
    /// Edits.
    Editor,
    /// Manages users and the cluster.
    Administrator,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Viewer => "viewer",
            Self::Editor => "editor",
            Self::Administrator => "administrator",
        })
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut roles = [Self::Viewer, Self::Editor, Self::Administrator].into_iter();
        roles.find(|role| role.to_string() == text).ok_or("the roles are viewer, editor and administrator")
    }
}

/// The readable part of a token. Only a node can tell whether it is true.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claims {
    /// Its user.
    pub author: Author,
    /// The most that it allows, whatever its user's role.
    pub role: Role,
    /// How often all its user's tokens had been revoked when it was made.
    pub generation: u32,
    /// When it stops working, in seconds since 1970.
    pub expires_s: u64,
    /// Drawn at random. It is no secret.
    pub id: u64,
    /// If a browser was given it to store, in place of the token with the same other claims.
    pub stored: Option<StoredAt>,
}

/// Where and when a browser has stored a token. It needs level 8.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredAt {
    /// A hash of the host in the page's address.
    pub host: u64,
    /// How often its user had signed out by then.
    pub sign_outs: u32,
}

impl Claims {
    /// A token's claims, and the signature that follows them.
    pub fn read(token: &str) -> Option<(Self, &str)> {
        let mut parts = token.strip_prefix(TOKEN_PREFIX)?.strip_prefix('.')?.splitn(6, '.');
        let mut claims = Self {
            author: Author(parts.next()?.parse().ok().filter(|&number| number <= Author::MAX.0)?),
            role: parts.next()?.parse().ok()?,
            generation: parts.next()?.parse().ok()?,
            expires_s: parts.next()?.parse().ok()?,
            id: u64::from_str_radix(parts.next()?, 16).ok()?,
            stored: None,
        };
        let mut rest = parts.next()?.rsplitn(3, '.');
        let signature = rest.next()?;
        if let Some(sign_outs) = rest.next() {
            let host = u64::from_str_radix(rest.next()?, 16).ok()?;
            claims.stored = Some(StoredAt { host, sign_outs: sign_outs.parse().ok()? });
        }
        Some((claims, signature))
    }
}

/// The text that is signed.
impl fmt::Display for Claims {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { author: Author(author), role, generation, expires_s, id, stored } = self;
        write!(formatter, "{TOKEN_PREFIX}.{author}.{role}.{generation}.{expires_s}.{id:016x}")?;
        stored.map_or(Ok(()), |StoredAt { host, sign_outs }| write!(formatter, ".{host:016x}.{sign_outs}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_writer_of_a_user_leads_back_to_that_user() {
        for author in [Author::SECRET, Author(1), Author(77), Author::MAX] {
            for random in [0, 1, NAMED, 0x0123_4567_89ab_cdef, u64::MAX] {
                let writer = author.writer(random);
                assert!((1..(1 << 48) - 1).contains(&writer));
                assert_eq!(Author::of_writer(writer), Some(author));
                assert!(author.writers().contains(&writer) && !Author(2).writers().contains(&writer));
            }
        }
        for nobodys in [NAMED, (1 << 48) - 1, 1 << 48, u64::MAX] {
            assert_eq!(Author::of_writer(nobodys), None);
        }
    }

    #[test]
    fn claims_read_back() {
        for stored in [None, Some(StoredAt { host: 171, sign_outs: 4 })] {
            let claims = Claims {
                author: Author(3),
                role: Role::Editor,
                generation: 2,
                expires_s: 9,
                id: 255,
                stored,
            };
            assert_eq!(Claims::read(&format!("{claims}.abc")), Some((claims, "abc")));
        }
        assert_eq!(Author::of_secret("0123456789abcdef"), Author::SECRET);
    }
}
