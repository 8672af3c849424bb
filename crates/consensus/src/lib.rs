//! The arbiter's log: Raft (raft-rs) over the fixed set of all servers, as a state machine with no I/O,
//! clock or randomness of its own, so that a seed replays exactly.
//!
//! Unlike plain Raft it stays safe when a server returns with an empty, damaged or older disk: see [`rejoin`].
//!
//! ```
//! use loft_consensus::{Config, Consensus, Disk, Output};
//!
//! let config = Config { me: 0, sites: vec![0], seed: 7 };
//! let mut log = Consensus::start(config, Disk::New, Vec::<Vec<u8>>::new(), 0).unwrap();
//! let mut committed = Vec::new();
//! for now_us in (0..100_000).step_by(10_000) {
//!     log.tick(now_us);
//!     while let Some(output) = log.poll() {
//!         match output {
//!             Output::Persist { ticket, .. } => log.persisted(ticket), // after a real fsync
//!             Output::Leading(true) => log.propose("a ruling".into()).unwrap(),
//!             Output::Committed { data, .. } => committed.push(data),
//!             _ => {}
//!         }
//!     }
//! }
//! assert_eq!(committed, ["a ruling"]);
//! ```

mod durable;
mod election;
mod lobby;
mod log;
mod machine;
mod message;
mod outbox;
pub mod rejoin;
mod replica;
mod translate;

use bytes::Bytes;

pub use lobby::Lobby;
pub use machine::{Consensus, LONGEST_TICK_US};
pub use message::Message;

/// Who the servers are. They are numbered from 0, in the same order everywhere.
#[derive(Clone, Debug)]
pub struct Config {
    /// This server's number.
    pub me: usize,
    /// The site of every server.
    pub sites: Vec<usize>,
    /// Fresh randomness for every start: it tells this start from others that found the same disk.
    pub seed: u64,
}

/// What the caller knows about the disk that the records came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// Made for a cluster that is being created. It looks unused, as it would after going back to that moment.
    New,
    /// The same, and a memory that did not go back with it shows that this server has never taken part.
    Unused,
    /// Known to hold all that the last run wrote, and that run was voting when it stopped. This one goes on in its place.
    Kept,
    /// Looks like a normal restart, as a clean but older disk does too.
    Intact,
    /// Known to be empty, damaged or copied.
    Suspect,
}

/// Something for the caller to do, from [`Consensus::poll`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Append a record, and call [`Consensus::persisted`] once it and all earlier ones are on disk.
    Persist {
        /// Increases with every record.
        ticket: u64,
        /// Opaque bytes, to be handed to the next [`Consensus::start`].
        record: Bytes,
    },
    /// Send a message now. It may be lost, duplicated or reordered.
    Send {
        /// The receiving server.
        to: usize,
        /// For its [`Consensus::handle`].
        message: Message,
    },
    /// The next committed entry. After a restart, entries are repeated from the last compaction on disk.
    Committed {
        /// Increasing, with gaps.
        index: u64,
        /// What was proposed.
        data: Bytes,
    },
    /// Entries were compacted away, here before a restart or by the leader, and will not be delivered.
    Restored {
        /// The last of them.
        index: u64,
        /// What was given to [`Consensus::compact`].
        state: Bytes,
    },
    /// `true`: this server leads, and every earlier entry has been delivered.
    /// `false`: it no longer does. Proposals in flight may or may not commit.
    Leading(bool),
}

/// Why [`Consensus::start`] failed. Damaged records are not an error: peers make up for them.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    /// [`Config::me`] is not one of the servers.
    #[error("server {me} is not one of the cluster's {servers} servers")]
    NotAMember {
        /// [`Config::me`].
        me: usize,
        /// How many there are.
        servers: usize,
    },
    /// The records belong to a cluster of another size.
    #[error("the arbiter's log was written by a cluster of {recorded} servers, but this one has {servers}")]
    Resized {
        /// The size on disk.
        recorded: usize,
        /// The size in the configuration.
        servers: usize,
    },
    /// The records were written by a later version of Loft.
    #[error("the arbiter's log has format version {0}, which is newer than this program")]
    NewerFormat(u8),
}

/// Why [`Consensus::propose`] did not take an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// The last [`Output::Leading`] was not `true`.
    #[error("this server is not the arbiter")]
    NotLeading,
    /// 64 MiB of proposals are waiting to commit.
    #[error("too many proposals are waiting to commit")]
    Busy,
    /// Raft keeps empty entries for itself.
    #[error("a proposal must not be empty")]
    Empty,
}
