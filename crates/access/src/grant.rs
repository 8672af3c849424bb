//! The provider's word for a user, which is asked for again for as long as the user is signed in.

use loft_wire::Author;
use serde::{Deserialize, Serialize};

use crate::Provider;

/// The longest that the provider's word counts before it is asked again.
const MAX_INTERVAL_S: u64 = 300;
/// After the provider has failed to answer.
const RETRY_INTERVAL_S: u64 = 10;

/// A refresh token, and how long the provider's answer holds.
pub struct Renewal {
    pub(crate) token: String,
    pub(crate) holds_s: Option<u64>,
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
}

impl Grant {
    /// Where grants are in the register. No backup has them.
    pub const PREFIX: &str = "grants/";

    /// The grant of a sign-in that lasts until then.
    pub fn new(provider: &Provider, author: Author, until_s: u64, renewal: Renewal, now_s: u64) -> Self {
        let (issuer, client_id) = (provider.issuer.clone(), provider.client_id.clone());
        Self { author, until_s, due_s: 0, issuer, client_id, token: String::new() }.renewed(renewal, now_s)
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
    pub fn renewed(self, Renewal { token, holds_s }: Renewal, now_s: u64) -> Self {
        Self { token, due_s: now_s + holds_s.unwrap_or(MAX_INTERVAL_S).clamp(1, MAX_INTERVAL_S), ..self }
    }

    /// What it becomes when the provider has not answered.
    pub fn postponed(self, now_s: u64) -> Self {
        Self { due_s: now_s + RETRY_INTERVAL_S, ..self }
    }
}
