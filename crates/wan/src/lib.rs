//! A model of the lines between sites: a speed that all traffic shares, a queue, a delay and loss. It has no I/O or clock.
//!
//! A [`Line`] is one direction between two sites. [`Wan`] has all of a cluster's, in virtual time. The nodes of `loft up`
//! keep each in a file instead, and get its [`Quality`] from [`Rule`]s.
//!
//! Packets' headers, acknowledgements and repeats are counted. The windows of TCP and QUIC are not modelled: a
//! connection sends whenever the queue has room.

mod line;
mod rule;
mod wan;

pub use line::{Line, Progress, Quality, Transfer};
pub use rule::{Rule, spread};
pub use wan::{Passage, Wan};
