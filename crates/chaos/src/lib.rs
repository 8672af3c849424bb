//! Tests a real cluster from the outside.
//!
//! It has three parts, which meet only in the [`history`]:
//!
//! - clients that work on a [`workload`] in which every wrong answer shows, and record all that they see;
//! - an injector of [`Fault`]s, for a [`LocalCluster`]; faults on any other cluster come from elsewhere;
//! - a [`Judge`] that holds the history against the promises.
//!
//! Loft itself is reached only through its commands, its data folders and signals.

mod client;
pub mod duel;
pub mod history;
mod inject;
mod judge;
mod local;
mod session;
mod trial;
mod worker;
pub mod workload;

pub use client::Client;
pub use inject::Fault;
pub use judge::{FaultCost, Judge, Report, Rule, Violation, judge_file};
pub use local::{LocalCluster, Node, Roster};
pub use trial::{Target, Trial};
