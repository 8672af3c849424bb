//! The targets, one file for each crate that reads bytes from outside.

mod consensus;
mod edits;
mod equations;
mod json;
mod machines;
mod memory_disk;
mod sample;
mod snapshots;
mod store;
mod wire;
