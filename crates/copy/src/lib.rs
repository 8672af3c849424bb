//! One full copy of a layout, as a state machine with no I/O and no clock.
//!
//! The native client, the browser and the simulator all drive a [`LocalCopy`] the same way: hand it
//! what happened (`handle_*`, [`edit`](LocalCopy::edit)), call [`advance`](LocalCopy::advance), then
//! carry out its [`Action`]s in order and pass its [`Event`]s on.
//!
//! Invariants (`state.rs` has its states, and those that debug builds assert at every step):
//! - Between calls the layout is solved, and holds everything fed so far plus every unsaved edit that is not
//!   [set aside](Event::SetAside). Only a large edit, and what waits for it, may take a few more: see `slicing.rs`.
//! - An edit is reported as saved only on evidence that servers have that very edit, and never for its number.
//! - The layout never goes back: a server must cover all that this copy has seen before it serves it.
//! - Every run writes under a new writer, so a restored or cloned journal can only cause resends. An edit has one
//!   writer and number for life. One that cannot be saved under them is handed back, and never made again.
//!
//! ```
//! use loft_copy::{Action, Config, LocalCopy};
//!
//! let mut copy = LocalCopy::new(Config::new("main", "secret", 3, 42), Vec::new(), 0).unwrap();
//! copy.advance(0);
//! assert!(matches!(copy.poll_action(), Some(Action::Connect { .. })));
//! ```

mod aside;
mod branch;
mod breaches;
mod clock;
mod config;
mod connection;
mod copy;
mod courtesy;
mod depot;
mod dialer;
mod early;
mod holdup;
mod inbox;
mod level;
mod mishaps;
mod nap;
mod outbox;
mod output;
mod own;
pub mod pair;
mod permit;
mod receive;
mod relocation;
mod room;
mod saving;
mod second;
mod send;
mod shelving;
mod slicing;
mod state;
mod stored;
mod streak;
mod syncs;
mod telling;
mod twins;
mod uplink;
pub mod wait;
mod waiting;

pub use clock::{Clock, SleepClock};
pub use config::Config;
pub use copy::LocalCopy;
pub use dialer::Dialer;
pub use loft_record::{Matter, Report, Side};
pub use mishaps::{Renaming, ToldId};
pub use nap::Dozing;
pub use output::{Action, Applied, Event, Link, Record, STRANDED, Store, set_aside_message};
pub use slicing::Passed;
pub use stored::{Folded, Held, Keep, Owner, StoredCopy};
pub use telling::Memo;
pub use uplink::Uplink;
