//! Loft's server, as state machines with no sockets, threads or clock.
//!
//! [`start`] turns a data folder into a [`Server`] and its [`Worker`]s. The server is the path of an
//! edit: it holds no layout and never waits. Whatever takes time is a [`Job`] for a worker. A driver (the
//! real process, or the simulator) only moves things between them:
//!
//! ```
//! use loft_server::{Action, Config, Now};
//! use loft_store::{Folder, Identity, Store};
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let dir = tempfile::tempdir()?;
//! let identity = Identity { cluster: "c0ffee".into(), layout: "main".into(), server: "solo".into() };
//! let store = Store::create(Folder::lock(dir.path())?, &identity)?;
//! let mut now = Now::default();
//! let (mut server, mut workers) = loft_server::start(Config::new(0, vec![0], 7), store, now)?;
//! while !server.is_serving() {
//!     for action in server.poll(now) {
//!         if let Action::Work(lane, job) = action {
//!             workers[lane as usize].run(vec![job]).into_iter().for_each(|done| server.handle_done(now, done));
//!         }
//!     }
//!     now.monotonic_us = server.next_deadline_us();
//! }
//! # Ok(()) }
//! ```
//!
//! `docs/replication.md` describes the protocol.

mod arbiter;
mod beat;
mod cadence;
mod calendar;
mod clock;
mod config;
mod context;
mod copies;
mod crossing;
mod deposits;
mod driver;
mod fetch;
mod files;
mod forecast;
mod forks;
mod gaps;
mod holes;
mod interim;
mod item;
mod join;
mod ledger;
mod line;
mod members;
mod message;
mod pace;
mod packed;
mod packing;
mod peers;
mod recent;
mod recovery;
mod refill;
mod register;
mod replica;
mod routes;
mod runs;
mod safe;
mod seed;
mod sequels;
mod server;
mod settlement;
mod shelf;
mod spool;
mod status;
mod stored;
mod stragglers;
mod workers;

pub use beat::{Beat, Strain};
pub use calendar::Calendar;
pub use config::Config;
#[cfg(feature = "planted")]
pub use config::Planted;
pub use copies::{Inquiry, Panel};
pub use deposits::{Custody, Deposit};
pub use driver::{Action, CopyId, Notice, Now};
pub use files::{Agreement, Cabinet, FileKind, Finding, Lacks, Look, Point, short_sites};
pub use forecast::{Forecaster, Lack, Portion, read_edits};
pub use forks::{Checkup, FORKS_ALLOWED, Fork, Forks};
pub use interim::{Found, Indispensable, Quest};
pub use item::{Batch, Cut, Decision, Entry, Item, Source};
pub use join::LACKS_ITS_ESTATE;
pub use line::LineStatus;
pub use loft_roster::{MAX_SITE_SERVERS, MAX_SITES, Roster, Stage};
pub use message::{Channel, PeerMessage};
pub use recovery::{StartError, start};
pub use register::{Change, Register, RegisterError, Spell, Stored, Write};
pub use safe::Unseen;
pub use seed::Seed;
pub use server::{BRIEFING_US, Bookmark, LAPSE_US, Lapse, MAX_REPLAYED_US, Server};
pub use status::{Role, Status};
pub use stragglers::Stragglers;
pub use workers::{Done, Interim, Job, Lane, Stacks, Worker, is_volume};

/// The part of serving copies that a relay shares with a server.
pub mod serving {
    pub use crate::copies::{Audience, Host, LARGE_BATCH_BYTES, Limits, News, Spread, Vetted, vet};
}

/// Whether this build can be told to misbehave. A program for users must check that it cannot.
pub const PLANTED: bool = cfg!(feature = "planted");
