//! The directory: a cluster's layouts and machines, and which servers are placed on which machine.
//!
//! - It is a part of the first layout's register, beside the users. Every machine keeps a [`Mirror`] of both on disk,
//!   and acts on that alone.
//! - A layout's own roster says who its servers are. The directory has the latest that the [`Planner`] has seen.
//! - Nothing in it changes while all is well: what machines [`Report`] stays in the planner's memory.
//!
//! This crate has no I/O and no clock.

mod change;
mod health;
mod mirror;
mod moves;
mod placing;
mod planner;
mod racks;
mod records;
mod relays;
mod restoring;
mod split;

pub use change::{Change, Refusal, servers_by_site};
pub use health::{Memo, Receipt, Report, Usage};
pub use mirror::{Mirror, Taken, Update};
pub use moves::{MOVES_PER_SITE, Step};
pub use planner::Planner;
pub use racks::CrowdedRack;
pub use records::{Directory, Duty, Layout, Life, Machine, Placement, Seeding, Source, Wanted};
pub use relays::Crowd;
pub use restoring::Staffing;
