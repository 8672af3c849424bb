//! Tests a real cluster from the outside.
//!
//! It has three parts, which meet only in the [`history`]:
//!
//! - clients that work on a [`workload`] in which every wrong answer shows, and record all that they see,
//!   and [`Errand`]s that do the same for the HTTP API, releases, backups and users;
//! - an injector of [`Fault`]s, for a [`LocalCluster`]; faults on any other cluster come from elsewhere;
//! - a [`Judge`] that holds the history against the promises.
//!
//! Loft itself is reached only through its commands, its HTTP API, its data folders and signals.

mod client;
pub mod duel;
mod errands;
mod exports;
pub mod history;
mod http;
mod inject;
mod judge;
mod load;
mod local;
mod patience;
mod roster;
mod session;
mod stage;
mod trial;
mod worker;
pub mod workload;

pub use client::Client;
pub use errands::Errand;
pub use inject::Fault;
pub use judge::{FaultCost, Judge, Report, Rule, Violation, judge_file};
pub use local::LocalCluster;
pub use roster::{Node, Roster};
pub use trial::{Target, Trial};
