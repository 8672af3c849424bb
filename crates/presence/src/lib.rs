//! Who is in a layout, where they point and what they have selected. It has no I/O and no clock, and knows
//! nothing of layouts or edits.
//!
//! Each server has a [`Hub`]. People report their [`Pose`] to it, and it watches the other servers' hubs. Nothing
//! is stored or queued: when a connection can take a frame, it gets the difference between what it was last told
//! and what it should see now. So a slow reader gets fewer frames, and costs no memory.
//!
//! ```
//! use loft_presence::{Card, Hub, Report};
//!
//! let tint = Default::default();
//! let card = |id, name: &str| Card { id, visit: 1, name: name.into(), writer: 0, tint, site: "oslo".into() };
//! let mut hub = Hub::default();
//! let (ada, bo) = (hub.admit_person(card(1, "Ada"))?, hub.admit_person(card(2, "Bo"))?);
//! hub.report(ada, vec![Report::Cursor(Some([40, 30]))])?;
//! hub.report(bo, vec![Report::View(Some([0, 0, 100, 100]))])?;
//! assert_eq!(hub.news(bo)?.cursors, [(1, Some([40, 30]))]);
//! assert!(hub.news(bo)?.is_empty());
//! # Ok::<(), String>(())
//! ```

mod hub;
mod message;
mod room;
mod sight;

use std::time::Duration;

pub use hub::{Connection, Hub};
pub use message::{Card, Guest, Hello, News, PersonId, Point, Pose, Rect, Report, Selection, Tint, encode};
pub use room::{Person, Room};

/// The version of this protocol. It is part of every [`Hello`].
pub const VERSION: u32 = 1;
/// The most people connected to one server or relay.
pub const MAX_LOCAL_PEOPLE: usize = 1024;
/// The most people that one server tells another node of.
pub const MAX_PEOPLE: usize = 16_384;
/// The most people whose cursors and selections one person is sent, besides one that they follow.
pub const MAX_SHOWN: usize = 24;
/// The longest name.
pub const MAX_NAME_CHARS: usize = 40;
/// The most shapes that a selection names. Its bounds stand for the rest.
pub const MAX_SELECTION_IDS: usize = 64;
/// The most bytes in the ids of one selection.
pub const MAX_SELECTION_BYTES: usize = 1024;
/// The longest frame that a server reads from a person, or as a [`Hello`].
pub const MAX_REPORT_BYTES: usize = 8 << 10;
/// The longest [`News`] about one server's people.
pub const MAX_NEWS_BYTES: usize = MAX_PEOPLE * (MAX_REPORT_BYTES + 1024);
/// Either end sends at most one frame in this time.
pub const SEND_INTERVAL: Duration = Duration::from_millis(100);
/// A server reads at most one frame from a person in this time.
pub const READ_INTERVAL: Duration = Duration::from_millis(25);
/// Either end sends an empty frame when it has sent nothing for this long.
pub const BEAT_INTERVAL: Duration = Duration::from_secs(2);
/// Either end gives up a connection that is silent for this long.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// The path of the WebSocket on which a node serves presence for `layout`.
pub fn presence_path(layout: &str) -> String {
    format!("/layouts/{layout}/presence")
}
