//! The `loft` program as its users run it: real processes, sockets and data folders.
//!
//! No test asserts how long anything takes. A wait that outlasts `harness::PATIENCE` is taken for a hang.

mod access;
mod api;
mod branches;
mod changes;
mod client;
mod commands;
mod comments;
mod disks;
mod door;
mod editing;
mod elsewhere;
mod files;
mod floods;
mod folders;
mod forks;
mod freezes;
mod gestures;
mod harness;
mod ids;
mod imports;
mod inbox;
mod levels;
mod load;
mod papers;
mod past;
mod presence;
mod provider;
mod queries;
mod relays;
mod seeds;
mod slopes;
mod slow_lines;
mod tls;
mod watching;
mod yard;
