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
mod engine_thread;
mod express;
mod folder;
mod gauges;
mod http;
mod in_use;
mod inbox;
mod lanes;
mod level;
mod listing;
mod live;
mod machine;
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
mod socket;
mod splice;
mod status;
mod strain;
mod supervisor;
mod survey;
mod sweeping;
mod tls;
mod wan;
mod watchdog;

pub use access::NamedFork;
pub use digest::SettledDigest;
pub use directory::{ListedMachine, ListedMachines, Restored, Restoring};
pub use in_use::once_released;
pub use loft_server::Bookmark;
pub use loft_server::Checkup;
pub use machine::{
    Joining, ListedLayout, ListedLayouts, MachineOptions, MachineRun, create_first_folder, has_servers,
    run_machine,
};
pub use members::{check_cluster, check_name, create_folder, editor_url, identity, port_of};
pub use past::{Restore, create_folder_from};
pub use peers::peer_path;
pub use process::{Ending, Options, REMOVED, max_connections, run};
pub use register::RegisterHandle;
pub use rest::Waking;
pub use restart::{installed_level, program};
pub use status::NodeStatus;
pub use survey::StatusClient;
pub use tls::Certificates;
pub use wan::{LINES_FILE, read_rules};
