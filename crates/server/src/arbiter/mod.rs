//! The arbiter: whichever server leads the consensus group makes the rulings.

mod ageing;
mod chain;
mod docket;
mod marks;
mod office;
mod outlet;

pub(crate) use ageing::Aged;
pub(crate) use chain::{Chain, Event, Link, Tag};
pub(crate) use docket::Docket;
pub(crate) use marks::Marks;
pub(crate) use office::Office;
