//! The provider's word for a user, which is asked for again for as long as the user is signed in.
//!
//! A sign-in lasts no longer than the means to ask.

use loft_wire::{Author, Level};
use serde::{Deserialize, Serialize};

use crate::Provider;

/// The longest that the provider's word counts before it is asked again. It leaves time to act within five minutes.
const MAX_INTERVAL_S: u64 = 280;
/// An access token is shown so many times in its life, and its sign-in ends one such turn before it does.
const ACCESS_TURNS: u64 = 12;
/// After the provider has failed to answer.
const RETRY_INTERVAL_S: u64 = 10;

/// What the provider can be asked with.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Means {
    #[default]
    RefreshToken,
    /// At the userinfo route.
    AccessToken,
    Nothing,
}

/// The means to ask again, and how long the provider's answer holds.
pub struct Renewal {
    pub(crate) means: Means,
    pub(crate) token: String,
    pub(crate) holds_s: Option<u64>,
}

impl Renewal {
    /// How long the sign-in that it came with lasts.
    pub fn lifetime_s(&self, provider: &Provider) -> u64 {
        let holds_s = self.holds_s.unwrap_or(u64::MAX);
        provider.lifetime_s.min(match self.means {
            Means::RefreshToken => u64::MAX,
            Means::AccessToken => (holds_s - (holds_s / ACCESS_TURNS).min(MAX_INTERVAL_S)).max(1),
            Means::Nothing => holds_s.clamp(1, MAX_INTERVAL_S),
        })
    }

    /// Whether a cluster at some level keeps a grant for it.
    pub fn is_kept_at(&self, level: Level) -> bool {
        self.means == Means::RefreshToken || level >= Level::GRANTS_FOR_ALL
    }
}

/// What a user's latest sign-in left to ask the provider with. It stands for the earlier ones too.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// Its user.
    pub author: Author,
    /// When that sign-in expires, in seconds since 1970.
    pub until_s: u64,
    /// When to ask next.
    pub due_s: u64,
    issuer: String,
    client_id: String,
    pub(crate) token: String,
    #[serde(default)]
    pub(crate) means: Means,
    /// How long an access token holds.
    #[serde(default)]
    holds_s: Option<u64>,
}

impl Grant {
    /// Where grants are in the register. No backup has them.
    pub const PREFIX: &str = "grants/";

    /// The grant of a sign-in that lasts until then.
    pub fn new(provider: &Provider, author: Author, until_s: u64, renewal: Renewal, now_s: u64) -> Self {
        let (issuer, client_id) = (provider.issuer.clone(), provider.client_id.clone());
        let (token, means, holds_s) = Default::default();
        Self { author, until_s, due_s: 0, issuer, client_id, token, means, holds_s }.renewed(renewal, now_s)
    }

    /// Its place in the register.
    pub fn key(&self) -> String {
        format!("{}{}", Self::PREFIX, self.author.0)
    }

    /// Whether it may be shown to this provider.
    pub fn is_from(&self, provider: &Provider) -> bool {
        (&self.issuer, &self.client_id) == (&provider.issuer, &provider.client_id)
    }

    /// What it becomes when the provider has renewed it.
    pub fn renewed(self, Renewal { means, token, holds_s }: Renewal, now_s: u64) -> Self {
        let after = |turns| now_s + holds_s.map_or(u64::MAX, |it| it / turns).clamp(1, MAX_INTERVAL_S);
        let due_s = match means {
            Means::RefreshToken => after(1),
            Means::AccessToken => after(ACCESS_TURNS),
            Means::Nothing => self.until_s,
        };
        Self { token, means, holds_s, due_s, ..self }
    }

    pub(crate) fn unchanged(&self) -> Renewal {
        Renewal { means: self.means, token: self.token.clone(), holds_s: self.holds_s }
    }

    /// What it becomes when the provider has not answered.
    pub fn postponed(self, now_s: u64) -> Self {
        Self { due_s: now_s + RETRY_INTERVAL_S, ..self }
    }
}
