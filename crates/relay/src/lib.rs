//! A relay: many copies on one side, one server on the other. It has no I/O, no clock and no layout.
//!
//! Copies cannot tell it from a server, since it runs the server's own sessions and feed. A driver hands a
//! [`Relay`] what happened, [`poll`](Relay::poll)s it once, and carries out its [`Action`]s in order.
//!
//! Invariants:
//! - It shows only what a server has shown it, in causal order, and each edit once. So it acknowledges only
//!   saved edits, and losing all its memory loses nothing.
//! - A server takes its edits only once that server shows all that the relay has shown.
//! - It keeps an edit until the feed brings it back, and resends it to each new server.
//!
//! ```
//! use loft_relay::{Action, Config, Relay};
//!
//! let mut relay = Relay::new(Config::new("main", "secret", 3, 42), 0);
//! assert!(matches!(relay.poll(0)[..], [Action::Connect { .. }]));
//! assert!(relay.status().problem.is_some());
//! ```
//!
//! `journal/relays.md` has the reasons for this design.

mod config;
mod desk;
mod driver;
mod fetch;
mod follow;
mod readings;
mod relay;
mod second;
mod syncs;
mod unsaved;

pub use config::Config;
pub use driver::{Action, Notice, Purpose, Status};
pub use loft_copy::Link;
pub use loft_server::CopyId;
pub use loft_server::serving::{Vetted, vet};
pub use relay::Relay;
