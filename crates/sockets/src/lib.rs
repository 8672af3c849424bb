//! The ports, WebSockets and threads on which nodes and machines serve. It knows nothing of what they serve.

pub mod engine_thread;
pub mod in_use;
pub mod listening;
pub mod socket;
pub mod splice;
pub mod tls;
