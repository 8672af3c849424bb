//! Who is asking, and whether they may.
//!
//! A caller shows the cluster's secret, which makes it an administrator, or a token signed with that secret.
//! A node judges a token by its own clock and its own [`Users`], so it needs no other node to do so.

mod answers;
mod bucket;
mod certainty;
mod change;
mod denied;
mod gate;
mod grant;
mod link;
mod provider;
mod quota;
mod scope;
mod sign_outs;
mod split;
mod user;
mod users;

pub use certainty::Certainty;
pub use change::{Change, Made, NewToken};
pub use denied::Denied;
pub use gate::Gate;
pub use grant::{Grant, Renewal};
pub use link::{Identity, NewInvitation};
pub use loft_wire::{Author, Role};
pub use provider::{Begin, Begun, Finish, Provider};
pub use quota::Pass;
pub use scope::{Guarded, Scope};
pub use sign_outs::Slip;
pub use user::{AnyLayout, Diagnosis, User, bearer};
pub use users::{Ceiling, ListedToken, ListedUser, Listing, Users};
