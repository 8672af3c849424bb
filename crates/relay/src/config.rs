//! A relay's settings. No promise rests on any of them.

use loft_server::serving::Limits;

/// Whom a relay talks to, how long it waits, and how much it holds.
#[derive(Clone)]
pub struct Config {
    /// The layout's name.
    pub layout: String,
    /// The cluster's secret.
    pub secret: String,
    /// How many servers it can choose from. Actions name them by index.
    pub servers: usize,
    /// Whether to keep a second connection, so that no one server can delay an edit.
    pub has_second: bool,
    /// Decides the choice of servers. It must be fresh randomness for every run.
    pub seed: u64,
    /// A server that sends nothing for this long is left for another.
    pub silence_us: u64,
    /// So is one that takes this long to answer a hello or to save an edit. A copy waits longer.
    pub stall_us: u64,
    /// How long an edit that a copy has sent to another relay may take to be fed, before its spare is passed on.
    /// It is longer while this relay's own edits take nearly as long.
    pub spare_us: u64,
    /// After this long without a server, the relay sends its copies away.
    pub give_up_us: u64,
    /// After this long it forgets its feed too, in case that holds something that no server has any more.
    pub forget_us: u64,
    /// How it serves its copies.
    pub limits: Limits,
}

impl Config {
    /// The default settings.
    pub fn new(layout: impl Into<String>, secret: impl Into<String>, servers: usize, seed: u64) -> Self {
        Self {
            layout: layout.into(),
            secret: secret.into(),
            servers,
            seed,
            silence_us: 60_000,
            stall_us: 100_000,
            spare_us: 8_000,
            has_second: true,
            give_up_us: 500_000,
            forget_us: 10_000_000,
            limits: loft_server::Config::new(0, vec![0], 0).limits(),
        }
    }
}
