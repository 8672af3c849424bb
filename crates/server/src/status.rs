//! A server's account of itself, for operators and tests.

use loft_wire::Vector;
use serde::{Deserialize, Serialize};

use crate::{Forks, LineStatus};

/// Where a server is in its life.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It has stopped until it is needed.
    Resting,
    /// It has started, and does not yet acknowledge, serve or vote.
    #[default]
    CatchingUp,
    /// It has caught up.
    Member,
    /// It has caught up, and leads the consensus group.
    Arbiter,
    /// It has stopped for good.
    Failed,
}

/// What [`Server::status`](crate::Server::status) returns. Vectors are compact.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Where it is in its life.
    pub role: Role,
    /// Whether it takes copies and their edits now.
    pub serving: bool,
    /// Why not, if it does not.
    pub problem: Option<String>,
    /// Whether it is up to date and answers reads, as it also does while it only lacks room for edits.
    #[serde(default)]
    pub readable: bool,
    /// What it has yet to do before it holds the layout, the register, the releases, the history and the stored past.
    pub unfinished: Option<String>,
    /// Whether its site has confirmed that its disk lost nothing while it was down. Only then does `sync` take its word.
    #[serde(default)]
    pub witness: bool,
    /// The arbiter, if one is known.
    pub arbiter: Option<usize>,
    /// Whether it votes for the arbiter.
    pub voting: bool,
    /// The version of its roster, whose seats the indices here refer to.
    pub roster: u64,
    /// At the arbiter, what the change of servers in hand is waiting for.
    pub awaited: Option<String>,
    /// The peers that it has lately been in touch with directly.
    pub reachable: Vec<usize>,
    /// Those that it is in touch with only through other servers.
    #[serde(default)]
    pub routed: Vec<usize>,
    /// Its lines to the other sites.
    #[serde(default)]
    pub lines: Vec<LineStatus>,
    /// The copies that are connected.
    pub copies: usize,
    /// Those that it feeds, by itself or through relays.
    #[serde(default)]
    pub fed_copies: usize,
    /// The rate at which edits became visible a moment ago.
    #[serde(default)]
    pub edits_per_s: u64,
    /// What it has fsynced.
    pub held: Vector,
    /// What its copies have been shown.
    pub visible: Vector,
    /// The batches and rulings that a peer has shown to its copies and this server has not.
    pub lag_batches: u64,
    /// The time that it gives edits. A wrong clock can put it ahead for good.
    pub time_us: u64,
    /// The date, which no one site can push ahead.
    #[serde(default)]
    pub date_us: u64,
    /// The time of the newest visible edit.
    pub latest_us: u64,
    /// Edits up to this time are settled, and their corrections are out.
    pub settled_us: u64,
    /// How far settlement is behind the newest edit, not counting the quiet time before the edits that wait.
    pub unsettled_us: u64,
    /// Whether every visible edit is settled, and none is in doubt.
    pub settled: bool,
    /// What settlement waits for, if that is more than its turn. `sync`, exports and releases wait with it.
    #[serde(default)]
    pub awaits: Option<String>,
    /// The sites that a `sync` would wait for.
    #[serde(default)]
    pub absent: Vec<String>,
    /// Whether it could answer without those.
    #[serde(default)]
    pub can_do_without: bool,
    /// The last ruling that its trailing copy has worked through.
    pub trailing_rulings: u64,
    /// While a site is away, the batches that it must work through before it can answer without that.
    #[serde(default)]
    pub interim_lag_batches: u64,
    /// Edits that missed their cut, since the cluster began. After a rebase it is a lower bound.
    pub overdue: u64,
    /// How late an edit can be, and still be settled in priority order from this server's past edits. `None` if
    /// they go back to the layout's beginning.
    pub reach_us: Option<u64>,
    /// The server whose small disk or budget holds every server's reach well below what this one's budget allows.
    #[serde(default)]
    pub reach_shortened_by: Option<String>,
    /// How often settlement has restarted from the live layout.
    pub rebases: u64,
    /// Whether its live layout was last found to differ from its settled one.
    #[serde(default)]
    pub is_damaged: bool,
    /// Whether its layout may differ from others' because of a fork. A `Sync` waits meanwhile.
    pub in_doubt: bool,
    /// The cluster's record of forks.
    pub forks: Forks,
    /// The size of the log and the checkpoints.
    pub disk_bytes: u64,
    /// Whether that is more than its disk budget, as when settlement waits.
    #[serde(default)]
    pub over_budget: bool,
    /// While settlement waits, how long its disk has room for edits at their recent rate.
    #[serde(default)]
    pub room_left_us: Option<u64>,
    /// The edits that are saved and cannot be shown yet, or wait their turn.
    #[serde(default)]
    pub unseen_edits: u64,
    /// The memory that those take.
    #[serde(default)]
    pub unseen_bytes: u64,
    /// The most that they may take, past which no more are saved.
    #[serde(default)]
    pub unseen_room_bytes: u64,
}

impl Status {
    /// How much of their room the unseen edits take.
    pub fn unseen_percent(&self) -> u64 {
        100 * self.unseen_bytes / self.unseen_room_bytes.max(1)
    }

    /// Whether it is in touch with a peer, by any route.
    pub fn reaches(&self, peer: usize) -> bool {
        self.reachable.contains(&peer) || self.routed.contains(&peer)
    }
}
