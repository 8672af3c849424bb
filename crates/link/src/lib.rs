//! Reaching a node, and being reached. No other crate chooses between plain TCP and TLS.
//!
//! A cluster with TLS has its own authority, whose certificate is in the cluster file. It signs one certificate
//! for each node, which the node shows both when it is called and when it calls another. Clients have none.

mod authority;
mod behind;
mod connector;
mod early;
mod lingering;
mod listener;
mod outside;
mod places;
mod prompt;
mod quic;
mod racing;
mod roaming;
mod scope;
mod shortcut;
mod sparing;
mod strangers;
mod tap;
mod tcp;
mod tls;
mod unread;
mod window;
mod woken;

pub use authority::{Authority, certificate_path};
pub use behind::{Child, Inward, serve_behind};
pub use connector::{
    Connector, Endpoint, READ_BUFFER_BYTES, Socket, Unanswered, ends_of, frames_up_to, message_in,
};
pub use listener::{Caller, serve, serve_with_shortcuts};
pub use outside::outside_client;
pub use places::{Place, Places};
pub use quic::{Quic, UdpPort};
pub use racing::first_answer;
pub use shortcut::{Knock, Shortcuts, no_shortcuts};
pub use sparing::warn_sparingly;
pub use tap::{Tap, Tapped};
pub use tls::{Acceptor, Certificate, check_plain, host_of, is_loopback};
pub use woken::when_woken;
pub use {quinn, reqwest};
