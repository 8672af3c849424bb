//! Workloads for Loft: generated layouts ([`ship`]) and scripts of people editing them ([`script`]).

pub mod script;
pub mod ship;
