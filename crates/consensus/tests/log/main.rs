//! The arbiter's log on a simulated network and simulated disks.

mod cluster;
mod faults;
mod recovery;
mod scenarios;
