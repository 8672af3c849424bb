//! The API in front of a server whose every word the test chooses.

mod importing;
mod oversight;
mod saving;
mod server;
