//! What nodes and machines say of themselves, as JSON and as gauges, and the client that asks them.

pub mod gauges;
mod machine;
mod node;
mod survey;

pub use machine::{ListedLayout, ListedLayouts, MachineRun};
pub use node::{NamedFork, NodeStatus, PATIENCE, RegisterDigest, SettledDigest};
pub use survey::StatusClient;
