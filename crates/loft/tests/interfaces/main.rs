//! The public interfaces, tested as a user meets them: through the `loft` command and a real cluster.

mod client;
mod commands;
mod concurrent;
mod constraints;
mod edits;
mod harness;
mod layout_files;
mod losses;
mod random;
mod values;
