//! The HTTP API, and the way in which any route gets at the layout.
//!
//! A server already keeps a solved layout, on a thread that no edit waits for. [`Live`] reads that one, and
//! hands edits to the server as a copy would. So the API holds no layout, thread or connection between requests.

mod attempts;
mod branches;
mod call;
mod chores;
mod comments;
mod consent;
mod delivery;
mod draft;
mod edits;
mod files;
mod freezes;
mod host;
mod inbox;
mod inboxes;
mod live;
mod oversight;
mod plans;
mod previews;
mod problem;
mod publishing;
mod reads;
mod returns;
mod routes;
mod specs;
mod turns;
mod writers;

pub use attempts::{IMPORTS_KEY, all_attempts};
pub use call::Call;
pub use chores::{Chore, while_awaited};
pub use draft::{Draft, Seal};
pub use files::{Download, layout_for_export, paper_of_a_part, take_export_options};
pub use host::{Goal, Host, Link, Moment, Update, Visit};
pub use live::Live;
pub use loft_authoring::{LOOK_INTERVAL_US, Sweeper};
pub use oversight::{MAX_REQUESTS_PER_USER, Place, stream_until};
pub use plans::Planning;
pub use problem::{Json, Problem};
pub use reads::{ProblemListing, catch_up, catch_up_for_work, settle};
pub use routes::router;
pub use turns::{Turn, Turns};
