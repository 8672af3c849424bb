//! Workloads for Loft.
//!
//! [`ship`] generates layouts, and [`script`] people editing them. [`hard`] and [`habits`] add the costliest kinds of both.
//! [`load`] plays a script against a cluster, and [`report`] sums up and merges what it measured. [`demo`] keeps a sample layout alive.

pub mod demo;
pub mod habits;
pub mod hard;
pub mod load;
pub mod report;
pub mod script;
pub mod ship;
pub mod slipway;
