//! An address shows all that it has shown or called saved before, whichever server answers for it.
//!
//! A relay or a machine may pass two requests to different servers. So it [remembers](Answered) what the last answer
//! covered, and the next server [waits](keep_up) until it shows that too.
//!
//! An address that has just started may have **forgotten** answers. So the first server to answer finds out all that its site has
//! saved, or every site if the address is at another. A machine may have used another site while its own was down, so it also
//! reads in its [`Notebook`] what that had answered.

mod answered;
mod notebook;
mod server;

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use loft_wire::Vector;

pub use self::answered::{Answered, is_about_edits};
pub use self::notebook::Notebook;
pub use self::server::keep_up;

/// A compact vector, on a request and on its answer.
const SHOWN: HeaderName = HeaderName::from_static("loft-shown");
/// The site of an address that has forgotten. An answer repeats it, unless its server has made up for that.
const FORGOTTEN: HeaderName = HeaderName::from_static("loft-forgotten");
/// It names no site, so any server asks them all.
const ANY_SITE: HeaderValue = HeaderValue::from_static("*");

pub fn put(headers: &mut HeaderMap, vector: &Vector) {
    let text = serde_json::to_vec(vector).expect("a vector is plain data");
    headers.insert(SHOWN, HeaderValue::from_bytes(&text).expect("it has only numbers and names"));
}

pub fn take(headers: &mut HeaderMap) -> Option<Vector> {
    serde_json::from_slice(headers.remove(SHOWN)?.as_bytes()).ok()
}
