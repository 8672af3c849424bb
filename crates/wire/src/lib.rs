//! What a copy and a server say to each other, and the version vectors that they say it in.
//!
//! Edits, rulings and snapshots are opaque bytes here: this crate knows nothing of layouts, sockets
//! or clocks. Times are microseconds since 1970. No decoder panics, and none allocates more than a
//! fixed multiple of the bytes that it was given.
//!
//! ```
//! use loft_wire::{Decoder, ToServer, encode};
//!
//! let mut decoder = Decoder::default();
//! let frames = encode(&ToServer::Sync { id: 7 });
//! assert_eq!(decoder.push(&frames[0]).unwrap(), Some(ToServer::Sync { id: 7 }));
//! ```

mod author;
mod bundle;
mod difference;
mod entries;
mod frame;
mod inbox;
mod level;
mod message;
mod nodes;
mod pack;
mod permit;
mod proof;
mod relay;
pub mod revocation;
mod seals;
mod vector;
mod writers;

pub use author::{Author, Claims, Role, StoredAt};
pub use bundle::{BUNDLES_QUERY, bundle, unbundle};
pub use difference::{put_runs, take_runs};
pub use entries::take_entry;
pub use frame::{Decoder, PIECE_BYTES, WireError, encode, in_pieces};
pub use inbox::{Bookmark, Growth, InboxRequest, Page, Reading, Whose};
pub use level::Level;
pub use message::{Dialled, ErrorKind, FeedItem, Hello, Nap, ToCopy, ToServer};
pub use nodes::{ListedNode, NodeList};
pub use pack::{Packer, Unpacker};
pub use permit::Permit;
pub use proof::{Evidence, Proof, Sent};
pub use relay::{FromRelay, Tally, ToRelay, relay_path};
pub use seals::Seals;
pub use vector::{Position, StreamId, Vector, bounded_count, vector_steps};
pub use writers::{
    ByWriter, Forked, Last, Suspects, Suspicion, Writers, long_print, print, prints, short_print,
};

/// The longest first frame that a server reads.
pub const MAX_HELLO_BYTES: usize = 64 << 10;
/// The longest frame (one binary WebSocket message). Longer messages span several frames.
pub const MAX_FRAME_BYTES: usize = 256 << 10;
/// The longest message from a copy: the largest edit, and room for what surrounds it.
pub const MAX_MESSAGE_BYTES: usize = 520 << 20;
/// The most edits, or feed items, in one list of one message.
pub const MAX_LIST_ITEMS: usize = 1 << 16;
/// A copy sends no more edits while this many bytes of them await an answer, so a laptop that returns with a day's
/// work does not delay other people's edits. A node refuses a connection that runs far past it.
pub const WINDOW_BYTES: usize = 64 << 10;

/// How much of an edit does not count towards the window. So a few wide moves can be on their way at once.
pub fn uncounted_bytes(edit: &[u8]) -> usize {
    edit.len().saturating_sub(WINDOW_BYTES / 8) / 16 * 15
}

/// The most writers that one [`Hello`] names.
pub const MAX_HELLO_WRITERS: usize = 1024;
/// A server that has sent a copy nothing for this long sends it a heartbeat.
pub const HEARTBEAT_US: u64 = 30_000;
/// Why a node that is alive and serving does not get on with a copy.
pub const LACKS_EDITS: &str = "the server lacks edits that this copy has seen";
/// Why a server takes no deposits from a copy that has no need of them.
pub const CAN_SERVE: &str = "the server can serve this copy";
/// Why it takes none from any.
pub const NO_ROOM_FOR_DEPOSITS: &str = "the servers hold their limit of edits that cannot be shown yet";
/// A copy that has deposited more edits than this leaves it to the servers to release them, and does not send them again.
pub const LONG_BACKLOG_EDITS: usize = 2_000;
/// The latest date that a clock shows, and the furthest that an edit can push the cluster's time.
pub const MAX_TIME_US: u64 = 1 << 52;
/// The latest that the time can run on to from there. Times must be exact as JavaScript numbers, with room to count on.
pub const LAST_TIME_US: u64 = (1 << 53) - (1 << 49);
/// A node takes no edit that is further than this ahead of its time, unless that only counts on from the newest edit.
/// One that a peer has saved moves the time on.
pub const MAX_AHEAD_US: u64 = 5_000_000;
/// How long an author waits for the time of an [early](ToCopy::Early) edit to come.
pub const EARLY_WAIT_US: u64 = 60_000_000;

/// The path of the WebSocket on which a node serves copies of `layout`.
pub fn copy_path(layout: &str) -> String {
    format!("/layouts/{layout}/copy")
}
