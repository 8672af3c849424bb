//! How long edits take to reach the last copy while something is slow, in virtual time.
//!
//! Sites of three real servers, with their default settings, serve real copies. Processors take no time, so
//! the figures are what the protocol costs, and are the same on any machine.

mod hosts;
mod paths;

use clap::builder::RangedU64ValueParser;
use loft_server::{LineStatus, MAX_SITES};
use rustc_hash::{FxHashMap, FxHashSet};

use self::hosts::Host;
use self::paths::{Event, Paths};
use crate::dice::Dice;
use crate::queue::{MS, SECOND};

const SITE_SIZE: usize = 3;
/// Servers start, copies open and make a shape each, and the traffic gets going.
const OPEN_US: u64 = 2 * SECOND;
const SHAPES_US: u64 = 3 * SECOND;
const TRAFFIC_US: u64 = 4 * SECOND;
/// The trouble, and the counting, begin.
const START_US: u64 = 5 * SECOND;
/// How long the last edit has to arrive.
const END_US: u64 = 30 * SECOND;

/// What goes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Trouble {
    /// Nothing.
    Calm,
    /// One server at each site sends everything 40 ms late.
    SlowNetwork,
    /// One server at each site takes 40 ms longer to sync its disk.
    SlowDisk,
    /// Every second, some server stands still for 250 ms.
    Stalls,
    /// One packet in a hundred is lost on the copies' own links.
    Loss,
    /// One server at each site stands still for 2 s.
    Hang,
    /// One server at each site is cut off from its peers for 2 s.
    CutOff,
    /// Two servers of one site stand still for 4 s.
    SiteDown,
    /// At each site, a rack with one server and every third relay stands still for 2 s.
    RackDown,
    /// All share one machine, so hops are short and the disk is uneven.
    OneMachine,
    /// Each packet to or from a copy waits up to 8 ms for a processor, and half of them under 2.
    BusyHosts,
}

/// One run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Setting {
    /// How many sites.
    #[arg(long, default_value_t = 3, value_parser = RangedU64ValueParser::<usize>::from(2..=MAX_SITES as u64))]
    pub sites: usize,
    /// Give each pair of sites its own round trip, from 20 to 300 ms, in place of 80.
    #[arg(long)]
    pub far_flung: bool,
    /// The speed of each line between sites, once the traffic has got going.
    #[arg(long)]
    pub mbit: Option<f64>,
    /// The share of their packets that those then lose.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=50))]
    pub loss_percent: u8,
    /// Use no QUIC between them.
    #[arg(long)]
    pub tcp: bool,
    /// How many copies.
    #[arg(long, default_value_t = 400)]
    pub copies: usize,
    /// How many relays each site has.
    #[arg(long, default_value_t = 0)]
    pub relays: usize,
    /// Edits a second.
    #[arg(long, default_value_t = 3_000)]
    pub rate: u64,
    /// How long to count for.
    #[arg(long, default_value_t = 5)]
    pub seconds: u64,
    /// Put the first site's copies on one host, which then takes only so many packets a second, in and out together.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    pub host_packets: Option<u64>,
    /// Give copies and relays no second connection.
    #[arg(long)]
    pub single: bool,
    /// The interval between a server's sends of the feed, for each copy [default: the server's].
    #[arg(long)]
    pub feed_interval_per_copy_us: Option<u64>,
    /// The beat of every node, as if all were short of processor time.
    #[arg(long, default_value_t = 0)]
    pub beat_us: u64,
    /// Which dice decide the traffic and each packet's luck.
    #[arg(long, default_value_t = 0)]
    pub seed: u32,
}

impl Setting {
    /// One of a run's few sets.
    fn dice(&self, nth: u64) -> Dice {
        Dice::new(u64::from(self.seed) << 32 | nth)
    }

    fn beat(&self) -> loft_server::Beat {
        loft_server::Beat { period_us: self.beat_us }
    }

    /// In all.
    pub fn servers(&self) -> usize {
        self.sites * SITE_SIZE
    }
}

/// What a run measured.
#[derive(Clone, Debug, Default)]
pub struct Delays {
    /// Each edit's time to the last copy, in order. One that never got there has `u64::MAX`.
    pub visible_us: Vec<u64>,
    /// The same for the edits of the second half.
    pub later_us: Vec<u64>,
    /// What the busiest line between sites carried in that half, one way and with headers.
    pub line_mbit: f64,
    /// What the first server then said of its lines.
    pub lines: Vec<LineStatus>,
    /// The age of the oldest edit that some copy then lacked.
    pub backlog_us: u64,
    /// The longest that an edit took to a copy at its author's site.
    pub near_us: u64,
    /// The longest that an author waited to hear that an edit was saved.
    pub saving_us: u64,
    /// The packets that servers sent each other.
    pub peer_packets: u64,
    /// Those of them that crossed between sites.
    pub far_packets: u64,
    /// The servers' fsyncs.
    pub syncs: u64,
    /// The writes to copies' connections, and by copies.
    pub packets: u64,
    /// What those held.
    pub bytes: u64,
    /// The longest that a packet of the second half waited for the host that takes only so many.
    pub queue_us: u64,
    /// The edits in all batches, so one that was saved twice counts twice.
    pub saves: u64,
    /// How often a copy lost or left its first connection.
    pub disconnects: u64,
    /// The copies whose first connection is to another site at the end.
    pub away: usize,
}

impl Delays {
    /// The time that this many edits in a thousand kept to.
    pub fn within_us(&self, per_thousand: usize) -> u64 {
        self.visible_us[(self.visible_us.len() - 1) * per_thousand / 1_000]
    }

    /// The same in the second half.
    pub fn later_within_us(&self, per_thousand: usize) -> u64 {
        self.later_us[(self.later_us.len() - 1) * per_thousand / 1_000]
    }
}

struct Run {
    setting: Setting,
    /// Servers, then relays, then copies. Each kind is dealt round the sites.
    hosts: Vec<Host>,
    paths: Paths,
    /// For what the edits do.
    dice: Dice,
    /// The connections that bring a relay's feed.
    uplinks: FxHashSet<usize>,
    /// By writer and number.
    travelling: FxHashMap<(u64, u64), Journey>,
    /// When each was made.
    unsaved: FxHashMap<(u64, u64), u64>,
    delays: Delays,
}

/// An edit that some copies lack.
struct Journey {
    made_us: u64,
    author: usize,
    lacking: usize,
}

/// Plays the same traffic whatever the trouble.
pub fn measure(setting: Setting, trouble: Trouble) -> Delays {
    let mut run = Run {
        setting,
        hosts: Vec::new(),
        paths: Paths::new(setting, trouble),
        dice: setting.dice(3),
        uplinks: FxHashSet::default(),
        travelling: FxHashMap::default(),
        unsaved: FxHashMap::default(),
        delays: Delays::default(),
    };
    (0..setting.servers()).for_each(|_| run.start_server());
    (0..setting.sites * setting.relays).for_each(|_| run.start_relay());
    run.until(OPEN_US);
    let first = run.hosts.len();
    (0..setting.copies).for_each(|_| run.start_copy());
    run.until(SHAPES_US);
    (first..run.hosts.len()).for_each(|copy| run.edit(copy, false));
    run.until(TRAFFIC_US);

    let (mut dice, stop_us) = (setting.dice(1), START_US + setting.seconds * SECOND);
    let [before, after] = [stop_us.midpoint(START_US), stop_us].map(|end_us| {
        run.paths.queue_us = 0;
        while run.paths.now_us() < end_us {
            run.edit(first + dice.index(setting.copies), run.paths.now_us() >= START_US);
            run.until(run.paths.now_us() + dice.within(0..=2 * SECOND / setting.rate));
        }
        run.paths.carried_bytes()
    });
    let most_bytes = after.iter().zip(before).map(|(after, before)| after - before).max().unwrap_or(0);
    run.delays.line_mbit = (8 * most_bytes) as f64 / (setting.seconds * SECOND / 2) as f64;
    (run.delays.lines, run.delays.peer_packets) = (run.lines(), run.paths.peer_packets);
    (run.delays.far_packets, run.delays.syncs) = (run.paths.far_packets, run.paths.syncs);
    run.delays.backlog_us =
        run.travelling.values().map(|it| run.paths.now_us() - it.made_us).max().unwrap_or(0);
    (run.delays.packets, run.delays.bytes) = (run.paths.packets, run.paths.bytes);
    run.delays.queue_us = run.paths.queue_us;
    while run.paths.now_us() < stop_us + END_US && (!run.travelling.is_empty() || run.away() > 0) {
        run.until(run.paths.now_us() + 100 * MS);
    }
    run.delays.away = run.away();
    std::mem::take(&mut run.travelling).into_values().for_each(|it| run.count(it.made_us, u64::MAX));
    run.delays.later_us.sort_unstable();
    run.delays.visible_us.sort_unstable();
    run.delays
}

impl Run {
    fn until(&mut self, end_us: u64) {
        while let Some((host, event)) = self.paths.next(end_us) {
            self.handle(host, event);
        }
    }

    fn applied(&mut self, copy: usize, edit: (u64, u64)) {
        let Some(Journey { made_us, author, lacking }) = self.travelling.get_mut(&edit) else { return };
        if *author % self.setting.sites == copy % self.setting.sites {
            self.delays.near_us = self.delays.near_us.max(self.paths.now_us() - *made_us);
        }
        *lacking -= 1;
        if *lacking == 0 {
            let made_us = *made_us;
            self.count(made_us, self.paths.now_us() - made_us);
            self.travelling.remove(&edit);
        }
    }

    fn count(&mut self, made_us: u64, took_us: u64) {
        self.delays.visible_us.push(took_us);
        self.delays
            .later_us
            .extend((made_us >= START_US + self.setting.seconds * SECOND / 2).then_some(took_us));
    }

    fn add(&mut self, host: Host) {
        self.hosts.push(host);
        self.handle(self.hosts.len() - 1, Event::Timer);
    }
}
