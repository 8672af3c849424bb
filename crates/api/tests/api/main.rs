//! The API in front of a server whose every word the test chooses.

mod importing;
mod inbox;
mod oversight;
mod publishing;
mod reading;
mod saving;
mod server;
mod sweeping;
