//! A node's account of itself.

use std::time::Duration;

use loft_server::{Register, Spell};
use loft_wire::Level;
use serde::{Deserialize, Serialize};

/// How long a server waits for settlement to reach the time, and then for a digest of whatever is settled.
pub const PATIENCE: Duration = Duration::from_secs(4);

/// What `GET /layouts/NAME/status` answers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Which node this is. Before 0.3.0, none said.
    pub answered_by: Option<String>,
    /// The program's version.
    pub version: String,
    /// The program's level. Before 0.4.0, none said.
    pub program_level: Option<Level>,
    /// The cluster's, once it knows that.
    pub level: Option<Level>,
    /// The process.
    pub pid: u32,
    /// Drawn at random at each start.
    pub run: u32,
    /// The version of the roster that it knows.
    pub roster: u64,
    /// That roster's digest. Two of one version must be equal.
    #[serde(default)]
    pub roster_digest: Option<String>,
    /// A server's, once it has caught up.
    #[serde(default)]
    pub register: Option<RegisterDigest>,
    /// A sentence on the repair of a register that had split, if there was one lately.
    #[serde(default)]
    pub repair: Option<String>,
    /// Whether it has been asked to restart, and has not refused.
    #[serde(default)]
    pub is_restarting: bool,
    /// Whether it rests. Its machine then answers for it.
    #[serde(default)]
    pub is_resting: bool,
    /// Whether it has yet to run since its machine started or its folder changed, so that waking it would count as a restart.
    #[serde(default)]
    pub awaits_turn: bool,
    /// How long it has run.
    pub uptime_s: u64,
    /// Its resident memory.
    pub memory_bytes: u64,
    /// The days until its certificate expires, if they are under 14.
    #[serde(default)]
    pub certificate_days: Option<u64>,
    /// Whether it was at its limit of connections when it was asked.
    #[serde(default)]
    pub is_full: bool,
    /// What is wrong with its disks, though it may save.
    #[serde(default)]
    pub ailments: Vec<String>,
    /// Which of its work has gone on for far too long.
    #[serde(default)]
    pub stuck: Vec<String>,
    /// Why it does not take edits, or `None` if it does.
    pub problem: Option<String>,
    /// The server's own account. There is none while its data folder is being read, or cannot be written.
    pub server: Option<loft_server::Status>,
    /// The size of a server's layout, as it is counted against its limit.
    pub layout_bytes: Option<u64>,
    /// What it has, if it is near one of its limits.
    pub fullness: Option<String>,
    /// A relay's own account. Its `server` counts among the servers of its site.
    pub relay: Option<loft_relay::Status>,
    /// The forks of the last hour, if it is a server.
    pub forks: Vec<NamedFork>,
    /// The releases whose snapshots no server has.
    #[serde(default)]
    pub lost_releases: Vec<String>,
    /// How many batches' history no server has.
    #[serde(default)]
    pub lost_history: u64,
    /// The time up to which its history may have forgotten edits.
    #[serde(default)]
    pub forgotten_us: Option<u64>,
    /// Only if `digest_at_us` asked for it, or it rests.
    pub settled_digest: Option<SettledDigest>,
    /// Only if an administrator's `checkup` asked for it.
    pub live_layout: Option<loft_server::Checkup>,
}

impl NodeStatus {
    /// Whether it serves, votes and is a witness for `sync`, and is not about to restart.
    pub fn is_back(&self) -> bool {
        let votes = self.server.as_ref().is_none_or(|it| it.voting && it.witness && it.arbiter.is_some());
        self.problem.is_none() && votes && !self.is_restarting
    }

    /// Whether it rests without something that another server has settled, as after a cut.
    pub fn rests_behind(&self, other: &Self) -> bool {
        let (Some(own), Some(theirs)) = (&self.settled_digest, &other.settled_digest) else { return false };
        self.is_resting && own.ruling < theirs.ruling && (other.is_resting || own.digest != theirs.digest)
    }

    /// That of a server with no process. `last` is what it said as it came to rest.
    pub fn at_rest(name: &str, roster: u64, last: Option<&Self>) -> Self {
        Self {
            answered_by: Some(name.into()),
            version: env!("CARGO_PKG_VERSION").into(),
            program_level: Some(Level::own()),
            pid: std::process::id(),
            roster,
            roster_digest: last.filter(|it| it.roster == roster).and_then(|it| it.roster_digest.clone()),
            is_resting: true,
            is_restarting: false,
            uptime_s: 0,
            memory_bytes: 0,
            certificate_days: None,
            forks: Vec::new(),
            ailments: Vec::new(),
            stuck: Vec::new(),
            awaits_turn: last.is_none(),
            ..last.cloned().unwrap_or_default()
        }
    }
}

/// The digest of the settled layout. At rest it is that of every copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettledDigest {
    /// The last ruling in it. Digests at one ruling must be equal.
    pub ruling: u64,
    /// In hexadecimal.
    pub digest: String,
    /// That of the noted ranks, which the other leaves out. Before 0.7.0, no server gave it.
    #[serde(default)]
    pub ranks: Option<String>,
}

/// The digest of a server's register.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterDigest {
    /// The rulings at which it held.
    pub rulings: Spell,
    /// In hexadecimal.
    pub digest: String,
}

impl RegisterDigest {
    /// Takes it.
    pub fn of(register: &Register, rulings: Spell) -> Self {
        Self { rulings, digest: blake3::Hash::from_bytes(register.digest()).to_string() }
    }

    /// Whether the two show that the register has split.
    pub fn contradicts(&self, other: &Self) -> bool {
        self.rulings.meets(other.rulings) && self.digest != other.digest
    }
}

/// A fork of the last hour.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamedFork {
    /// Whose client made it.
    pub user: String,
    /// Its writer.
    pub writer: u64,
    /// How long ago it was mended.
    pub age_s: u64,
    /// Whether that writer's edits are refused now.
    pub refused: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_came_to_rest_while_its_machine_was_leaving_is_back() {
        let last = NodeStatus { is_restarting: true, ..NodeStatus::default() };
        assert!(NodeStatus::at_rest("a-1", 0, Some(&last)).is_back());
    }
}
