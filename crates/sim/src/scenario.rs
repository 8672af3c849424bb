//! Everything that a seed decides before its run starts: the cluster, its settings, the people and the faults.
//!
//! Each seed switches on only some kinds of fault, so that no kind is always hidden behind a harsher one.

use loft_server::Config;

use crate::changes::Plan;
use crate::dice::Dice;
use crate::faults::Fault;
use crate::lines::FAR_FLUNG;
use crate::queue::{MS, SECOND};
use crate::rings::RINGS;
use crate::workload::Habits;

/// Longer than any run.
const NEVER_US: u64 = 1_000_000 * SECOND;

/// More than any run writes.
const ROOMY_BYTES: u64 = 1 << 30;

/// The most that a window has, where it is not the usual.
pub const TINY_WINDOW_BYTES: usize = 1_000;

/// The servers at each site.
const CLUSTERS: &[&[usize]] = &[
    &[1],
    &[3],
    &[3],
    &[3],
    &[3],
    &[5],
    &[1, 1],
    &[3, 1],
    &[3, 3],
    &[1, 1, 1],
    &[1, 1, 1],
    &[3, 1, 1],
    &[3, 1, 1],
    &[5, 3, 1],
    &[3, 3, 3],
    &[3, 3, 3],
];

/// The plan of one run.
#[derive(Debug)]
pub struct Scenario {
    /// Every server's settings, but for its index and seed.
    pub server: Config,
    pub plan: Plan,
    pub vanishing: crate::missing::Vanishing,
    pub lapse: crate::lapse::Lapse,
    pub is_ring: bool,
    pub is_thin: bool,
    pub copies: usize,
    /// How long edits and faults go on.
    pub storm_us: u64,
    /// The mean time between two edits, in the whole cluster.
    pub edit_gap_us: u64,
    pub habits: Habits,
    pub faults: Vec<Fault>,
    /// The mean time between two faults.
    pub fault_gap_us: u64,
    /// One way, between sites.
    pub wan_us: u64,
    /// The longest that a worker usually takes to start or finish its jobs.
    pub work_us: u64,
    /// Whether peers' messages go through their wire encoding, which is slower.
    pub encode_peer_messages: bool,
}

impl Scenario {
    pub fn draw(dice: &mut Dice, is_ring: bool, is_thin: bool) -> Self {
        let cluster = dice.pick(if is_ring {
            RINGS
        } else if is_thin {
            FAR_FLUNG
        } else {
            CLUSTERS
        });
        let sites = cluster.iter().enumerate().flat_map(|(site, &servers)| [site].repeat(servers)).collect();
        let length = if dice.percent(3) { 5 } else { 1 };
        let storm_us = length * dice.within(3 * SECOND..=9 * SECOND);
        let share = dice.pick(&[0, 10, 10, 20, 20, 20, 35, 35, 35, 60, 60, 100]);
        let faults: Vec<_> = Fault::ALL.iter().copied().filter(|_| dice.percent(share)).collect();
        let server = server_config(dice, sites);
        Self {
            plan: Plan::none(&server.roster),
            vanishing: Default::default(),
            lapse: Default::default(),
            is_ring,
            is_thin,
            server,
            copies: dice.within(2..=5) as usize,
            storm_us,
            edit_gap_us: storm_us / (length * dice.within(30..=180)),
            habits: Habits::draw(dice),
            faults,
            fault_gap_us: dice.scale(100 * MS..=SECOND),
            wan_us: dice.pick(&[2 * MS, 15 * MS, 40 * MS]),
            work_us: dice.pick(&[300, 2 * MS, 8 * MS]),
            encode_peer_messages: dice.percent(10),
        }
    }

    pub fn servers(&self) -> usize {
        self.plan.last().seats.len()
    }

    pub fn sites(&self) -> usize {
        self.plan.last().sites.len()
    }

    pub fn site_of(&self, server: usize) -> usize {
        self.plan.last().seats[server].site
    }

    pub fn servers_at(&self, site: usize) -> Vec<usize> {
        (0..self.servers()).filter(|&server| self.site_of(server) == site).collect()
    }

    /// Whether nothing should keep an edit from its cut.
    pub fn is_calm(&self) -> bool {
        self.faults.is_empty()
            && !self.is_thin
            && self.plan.last().version == 0
            && self.server.rest_after_us.is_none()
            && self.server.grace_us >= 300 * MS
            && self.server.disk_budget_bytes == ROOMY_BYTES
            && self.server.merge_after_batches > 1_000
    }

    /// Whether a disk may go back in time without a trace.
    pub fn allows_unseen_loss(&self) -> bool {
        self.faults.contains(&Fault::RollBackUnseen)
    }
}

/// Timers are short and sizes tiny, so that a few seconds and a hundred edits reach every path. Reports are
/// rarer than by default, since they are most of a run's cost.
fn server_config(dice: &mut Dice, sites: Vec<usize>) -> Config {
    let usual = Config::new(0, sites, 0);
    // Half of all runs give settlement all the time and disk that it could want.
    let hasty = dice.percent(50);
    let segment_bytes = dice.pick(&[300, 1_000, 4_000]);
    let mut tiny_or = |tiny: usize, usual: usize| if dice.percent(40) { dice.index(tiny) + 1 } else { usual };
    let sizes = Config {
        recent_bytes: tiny_or(2_000, usual.recent_bytes),
        feed_bytes: tiny_or(2_000, usual.feed_bytes),
        early_bytes: tiny_or(2_000, usual.early_bytes),
        backlog_bytes: tiny_or(4_000, usual.backlog_bytes).max(1_000),
        window_bytes: tiny_or(TINY_WINDOW_BYTES, usual.window_bytes),
        inline_bytes: tiny_or(200, usual.inline_bytes),
        cut_step_edits: tiny_or(10, 20_000) as u64,
        merge_after_batches: if hasty { tiny_or(20, 100_000) as u64 } else { usual.merge_after_batches },
        ..usual
    };
    Config {
        release_edits: sizes.release_edits.min(sizes.cut_step_edits as usize),
        tick_us: 25 * MS,
        report_interval_us: dice.pick(&[50 * MS, 100 * MS, 100 * MS]),
        request_timeout_us: dice.pick(&[100 * MS, 300 * MS]),
        silence_us: dice.pick(&[400 * MS, SECOND]),
        clock_wait_us: usual.clock_wait_us / (loft_wire::EARLY_WAIT_US / crate::copies::EARLY_WAIT_US),
        join_wait_us: dice.pick(&[200 * MS, 600 * MS]),
        cut_off_us: dice.pick(&[500 * MS, 3 * SECOND]),
        grace_us: if hasty {
            dice.pick(&[20 * MS, 80 * MS, 300 * MS])
        } else {
            dice.pick(&[300 * MS, SECOND, 2 * SECOND])
        },
        cut_interval_us: dice.pick(&[30 * MS, 250 * MS]),
        retire_after_us: dice.pick(&[20 * MS, 300 * MS, SECOND, NEVER_US]),
        // Every clock may be years ahead, and authors must still hear each verdict.
        keep_rejections_us: u64::MAX,
        keep_record_us: u64::MAX,
        keep_for_absent_us: dice.pick(&[300 * MS, 2 * SECOND, NEVER_US]),
        reuse_us: dice.pick(&[10 * MS, 500 * MS, 10 * SECOND]),
        digest_quiet_us: dice.pick(&[100 * MS, 5 * SECOND]),
        digest_period_us: dice.pick(&[SECOND, NEVER_US]),
        segment_bytes,
        index_step_bytes: dice.pick(&[100, 1_000]),
        checkpoint_bytes: segment_bytes * dice.within(1..=4),
        disk_budget_bytes: if hasty { dice.pick(&[4_000, 12_000, ROOMY_BYTES]) } else { ROOMY_BYTES },
        bulk_bytes: sizes.inline_bytes * 8 + 100,
        observe: true,
        asserts_vectors: true,
        ..sizes
    }
}
