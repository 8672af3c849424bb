//! A server or a relay as a process. This crate has the sockets, threads and clocks, and takes no decision about edits.
//!
//! ```text
//! copies ── copies.rs ──┐                     ┌── log, archive, live and trailing workers, a thread each
//! peers ─── peers.rs ───┼── inbox ── engine.rs┼── an outbox for each copy
//! status ── http.rs ────┘         (one thread)└── two outboxes for each peer, emptied by dial.rs
//! ```
//!
//! The engine shares its thread with the connections that edits travel on.
//! It never waits for a socket or a disk. Readers wait for it, each within its own allowance of bytes,
//! and a full outbox loses its messages or its connection.

mod access;
mod ailments;
mod alarm;
mod brief;
mod changes;
mod checkups;
mod copies;
mod copy_links;
mod crowd;
mod cuts;
mod dial;
mod digest;
mod directory;
mod engine;
mod express;
mod folder;
pub mod hosting;
mod http;
mod inbox;
mod lanes;
mod level;
mod listing;
mod live;
mod machine_folder;
mod members;
mod metrics;
mod open_ends;
mod outbox;
mod past;
mod peers;
mod presence;
mod process;
mod register;
mod relay;
mod rest;
mod restart;
mod shown;
mod size;
mod split;
mod status;
mod strain;
mod supervisor;
mod sweeping;
mod unvouched;
mod wan;
mod watchdog;

use loft_sockets::{engine_thread, in_use, socket, splice, tls};
use loft_status::gauges;

pub use directory::{ListedMachine, ListedMachines, Restored, Restoring};
pub use loft_server::Bookmark;
pub use loft_server::{Checkup, Seed};
pub use machine_folder::has_servers;
pub use members::{check_cluster, check_name, create_folder, editor_url, identity};
pub use past::{Restore, create_seeded_folder, seed_of_backup, seed_of_release};
pub use peers::peer_path;
pub use process::{Ending, Options, REMOVED, serve};
pub use register::RegisterHandle;
pub use rest::Waking;
pub use restart::{installed_level, program};
pub use unvouched::UNVOUCHED;
pub use wan::{LINES_FILE, read_rules};
