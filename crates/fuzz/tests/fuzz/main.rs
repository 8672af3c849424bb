//! The targets, one file for each kind of input.

mod backups;
mod consensus;
mod edits;
mod equations;
mod files;
mod history;
mod json;
mod machines;
mod memory_disk;
mod presence;
mod relays;
mod sample;
mod snapshots;
mod store;
mod tokens;
mod wire;
