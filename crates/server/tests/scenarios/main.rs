//! Scripted scenarios for a whole cluster, in virtual time, on real data folders.

mod arbiter;
mod cabinet;
mod cluster;
mod copy;
mod crossing;
mod dates;
mod disk;
mod failover;
mod fetching;
mod forecast;
mod forks;
mod history;
mod inbox;
mod lasting;
mod members;
mod missing;
mod overdue;
mod register;
mod rest;
mod restart;
mod restored;
mod room;
mod saving;
mod scrub;
mod verdicts;
mod waiting;
