//! A server's place in its cluster, and every size and time that it works by.
//!
//! No promise rests on a value here: each trades memory, disk, latency or patience.

use std::sync::Arc;

use loft_roster::{Node, Roster};

/// The settings of one server. Start from [`Config::new`].
#[derive(Clone, Debug)]
pub struct Config {
    /// This server's index in the roster.
    pub me: usize,
    /// The cluster's servers. It may be out of date: the server learns better from its log and its peers.
    pub roster: Arc<Roster>,
    /// Fresh randomness for each start. It names the new stream.
    pub seed: u64,
    /// What the last run gave as it came to rest, if this is the first start since.
    pub bookmark: Option<crate::Bookmark>,
    /// Whether its driver knows that it has never run, by a memory that cannot go back with its disk.
    pub is_first_start: bool,
    /// How long it must be unused before it comes to rest, if its driver can wake it.
    pub rest_after_us: Option<u64>,

    /// How often timers are checked, unless the server is idle. Keep it under [`loft_wire::HEARTBEAT_US`].
    pub tick_us: u64,
    /// What its driver has [last set](crate::Server::set_beat).
    pub beat: crate::Beat,
    /// How long after it is closed a batch with a copy's edit may take to come from a peer, before the edit's spare is saved.
    pub spare_us: u64,
    /// Under a steady load, sends of the feed are this far apart for each copy, since each is a packet for each copy.
    /// A short burst of batches does not wait.
    pub feed_interval_per_copy_us: u64,
    /// But the feed waits no longer than this, unless there are very many edits.
    pub feed_interval_us: u64,
    /// How often an alert server sends each peer a report. With many servers at other sites, those take turns.
    pub report_interval_us: u64,
    /// How long a batch that a peer has may be missing here before it is asked for. A quarter of it, if the peer
    /// is of this site.
    pub gap_us: u64,
    /// How long to wait for a peer's answer at first. Each failure in a row doubles it.
    pub request_timeout_us: u64,
    /// A peer that has been silent this long is taken to be out of reach.
    pub silence_us: u64,
    /// How long a starting server waits for all of its site before it makes do with enough of it.
    pub join_wait_us: u64,
    /// For how long after a start early edits are held for the clocks of a site's minority, if those could move the time.
    pub clock_wait_us: u64,
    /// How long without an arbiter before copies are told that the site is cut off.
    pub cut_off_us: u64,
    /// How long a change to the register waits for its ruling with no majority in reach.
    pub change_timeout_us: u64,
    /// How long an edit may take to reach a server and still be settled in priority order.
    pub grace_us: u64,
    /// The least time between two cuts.
    pub cut_interval_us: u64,
    /// The least time between two reloads for forks, once there have been three.
    pub reload_pause_us: u64,
    /// A writer is retired once its last edit is this much older than the newest edit, and than the date.
    pub retire_after_us: u64,
    /// A rejection that its author has not had is forgotten at this age.
    pub keep_rejections_us: u64,
    /// How long the record keeps what a cut has found.
    pub keep_record_us: u64,
    /// How long a silent peer keeps the log from being trimmed, within the disk budget.
    pub keep_for_absent_us: u64,
    /// How often the live layout is compared with the settled one.
    pub checkup_interval_us: u64,
    /// The longest time between two checkpoints, each of which has the live layout compared with the data folder.
    pub scrub_interval_us: u64,
    /// How long a snapshot or checkpoint is kept in memory for the next copy or peer that needs one.
    pub reuse_us: u64,
    /// Copies are offered a digest to check once the feed has been quiet this long.
    pub digest_quiet_us: u64,
    /// Until then, they are offered that of one slice whenever the time passes a multiple of this.
    pub digest_period_us: u64,

    /// The most copies that are served at once.
    pub max_copies: usize,
    /// Memory for recent batches, which fill peers' gaps without a disk read.
    pub recent_bytes: usize,
    /// Memory for the recent feed, which lets a copy resume without a snapshot.
    pub feed_bytes: usize,
    /// Memory for batches that arrived before something that they depend on.
    pub early_bytes: usize,
    /// How much may wait for the disk, for a majority or for the live layout before input is shed.
    pub backlog_bytes: usize,
    /// Memory for reading the log. A read for the trailing copy gets half of it, and one that fills a gap a quarter.
    pub window_bytes: usize,
    /// Edits that arrive in a larger message than this are checked off the path of other edits.
    pub inline_bytes: usize,
    /// A message to a peer that is larger than this goes in pieces, however much room the link has.
    pub bulk_bytes: usize,
    /// About the most that a ruling has of corrections, and of the names that its rejections blame.
    pub ruling_bytes: usize,
    /// A server that lacks more batches than this merges a patch instead. Batches of many edits count as that many.
    pub merge_after_batches: u64,
    /// The trailing copy works through a long cut in steps of this many edits.
    pub cut_step_edits: u64,
    /// Room for deposits, which is nearly all on disk. No more are taken beyond it.
    pub deposit_bytes: usize,
    /// The most edits in one release of deposits. A copy with more than this waiting goes on depositing until they are out.
    pub release_edits: usize,
    /// After a large release, the next waits this long for each of its edits.
    pub release_us_per_edit: u64,
    /// The size of one file of the log, which is the unit of trimming.
    pub segment_bytes: u64,
    /// The log's index has one entry for about this many bytes.
    pub index_step_bytes: u64,
    /// A checkpoint is written each time the log has grown by this much.
    pub checkpoint_bytes: u64,
    /// That interval is taken once more for each time that this fits into the checkpoints. Edits wait for a large one, so
    /// their cost must keep in step with the log's.
    pub checkpoint_step_bytes: u64,
    /// The log is trimmed to keep the data folder under this, but for what settlement still needs. Up to half of it holds
    /// the past edits from which settlement is taken up again. A small disk lowers it.
    pub disk_budget_bytes: u64,
    /// The most that the record may take, but for inboxes. Past it, the oldest graves go.
    pub record_budget_bytes: u64,
    /// How much the history may yet grow on the same disk, besides that.
    pub history_growth_bytes: u64,
    /// While settlement waits, edits are refused once the disk has only this much free besides the room to settle.
    pub disk_margin_bytes: u64,

    /// Whether to give a [`Notice::Visible`](crate::Notice::Visible) for every batch and ruling.
    pub observe: bool,
    /// Whether each poll also asserts the invariants that take whole vectors to check. Debug builds and the simulator do.
    pub asserts_vectors: bool,
    /// A deliberate fault.
    #[cfg(feature = "planted")]
    pub planted: Option<Planted>,
}

/// A deliberate fault, which the simulator's checkers must catch.
#[cfg(feature = "planted")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
pub enum Planted {
    /// A batch counts as held as soon as it is on its way to the disk.
    AckBeforeFsync,
    /// Batches name no dependencies.
    SkipDependency,
    /// The server votes without confirming its disk.
    VoteOnOldDisk,
    /// The server takes a proposal into its log without the batches that it depends on.
    VoteWithoutBatches,
    /// The arbiter releases cuts without their corrections.
    DropCorrection,
    /// The log is trimmed before a checkpoint covers it.
    TrimTooEarly,
    /// A doubt about a fork is closed unseen.
    SkipAudit,
    /// A `Sync` is answered while a doubt is open.
    SyncInDoubt,
    /// A trailing copy is taken over without its record.
    DropRecord,
    /// A `Sync` is answered without waiting for the record.
    SyncBeforeRecord,
    /// A server is whole before it has the releases and the history.
    WholeWithoutFiles,
    /// Servers are retired on the word of members that are not witnesses.
    RetireWithoutWitnesses,
    /// Copies are told a time that is 15 s ahead.
    TimeAhead,
    /// Cuts keep the whole past, whatever the disk budget.
    KeepWholePast,
}

/// Whether a deliberate fault is switched on. Without the `planted` feature this is `false`.
macro_rules! planted {
    ($config:expr, $fault:ident) => {{
        #[cfg(feature = "planted")]
        let on = $config.planted == Some($crate::config::Planted::$fault);
        #[cfg(not(feature = "planted"))]
        let on = false;
        on
    }};
}
pub(crate) use planted;

const MILLISECOND: u64 = 1_000;
const SECOND: u64 = 1_000_000;

impl Config {
    /// What tells the driver of a visible item, if it observes those.
    pub(crate) fn observation(&self, item: Arc<crate::Item>) -> Option<crate::Action> {
        self.observe.then_some(crate::Action::Notice(crate::Notice::Visible(item)))
    }

    /// The defaults, for server `me` of a new cluster whose servers, `s0`, `s1` and so on, are at `sites`.
    pub fn new(me: usize, sites: Vec<usize>, seed: u64) -> Self {
        let node = |(server, site): (usize, usize)| Node {
            name: format!("s{server}"),
            site: site.to_string(),
            address: format!("s{server}"),
        };
        Self::of(me, Arc::new(Roster::founding(sites.into_iter().enumerate().map(node), [])), seed)
    }

    /// The defaults, for server `me` of a roster.
    pub fn of(me: usize, roster: Arc<Roster>, seed: u64) -> Self {
        Self {
            me,
            roster,
            seed,
            bookmark: None,
            is_first_start: false,
            rest_after_us: None,
            tick_us: 10 * MILLISECOND,
            beat: crate::Beat::default(),
            spare_us: 3 * MILLISECOND,
            feed_interval_per_copy_us: 25,
            feed_interval_us: 16 * MILLISECOND,
            report_interval_us: 20 * MILLISECOND,
            gap_us: 20 * MILLISECOND,
            request_timeout_us: 300 * MILLISECOND,
            silence_us: SECOND,
            join_wait_us: 2 * SECOND,
            clock_wait_us: 600 * SECOND,
            cut_off_us: 3 * SECOND,
            change_timeout_us: 5 * SECOND,
            grace_us: SECOND,
            cut_interval_us: 250 * MILLISECOND,
            reload_pause_us: 3 * SECOND,
            retire_after_us: 3_600 * SECOND,
            keep_record_us: loft_record::RETENTION_US,
            keep_rejections_us: loft_layout::REJECTIONS_KEPT_US,
            keep_for_absent_us: 60 * SECOND,
            checkup_interval_us: 3_600 * SECOND,
            scrub_interval_us: 3_600 * SECOND,
            reuse_us: 10 * SECOND,
            digest_quiet_us: 5 * SECOND,
            digest_period_us: 3 * SECOND,
            max_copies: 4_096,
            recent_bytes: 8 << 20,
            feed_bytes: 24 << 20,
            early_bytes: 8 << 20,
            backlog_bytes: 64 << 20,
            window_bytes: 8 << 20,
            inline_bytes: 64 << 10,
            bulk_bytes: 512 << 10,
            ruling_bytes: 16 << 20,
            merge_after_batches: 100_000,
            cut_step_edits: 20_000,
            deposit_bytes: 384 << 20,
            release_edits: loft_wire::LONG_BACKLOG_EDITS,
            release_us_per_edit: 50,
            segment_bytes: 16 << 20,
            index_step_bytes: 512 << 10,
            checkpoint_bytes: 64 << 20,
            checkpoint_step_bytes: 64 << 20,
            disk_budget_bytes: 4 << 30,
            record_budget_bytes: 256 << 20,
            history_growth_bytes: 0,
            disk_margin_bytes: 64 << 20,
            observe: false,
            asserts_vectors: cfg!(debug_assertions),
            #[cfg(feature = "planted")]
            planted: None,
        }
    }

    /// Says what is wrong, if the server could not run with these settings.
    pub fn check(&self) -> Result<(), String> {
        if self.me >= self.roster.seats.len() {
            return Err(format!("there is no server {} among {}", self.me, self.roster.seats.len()));
        }
        self.roster.check().map_err(|refusal| refusal.to_string())?;
        let positive = [
            ("tick_us", self.tick_us),
            ("request_timeout_us", self.request_timeout_us),
            ("digest_period_us", self.digest_period_us),
            ("ruling_bytes", self.ruling_bytes as u64),
            ("cut_step_edits", self.cut_step_edits),
            ("release_edits", self.release_edits as u64),
            ("segment_bytes", self.segment_bytes),
            ("checkpoint_step_bytes", self.checkpoint_step_bytes),
        ];
        positive.iter().find(|(_, value)| *value == 0).map_or(Ok(()), |(name, _)| Err(format!("{name} is 0")))
    }

    /// The settings that concern serving copies.
    pub fn limits(&self) -> crate::serving::Limits {
        crate::serving::Limits {
            tick_us: self.tick_us,
            beat: self.beat,
            feed_interval_per_copy_us: self.feed_interval_per_copy_us,
            feed_interval_us: self.feed_interval_us,
            reuse_us: self.reuse_us,
            max_copies: self.max_copies,
            feed_bytes: self.feed_bytes,
            backlog_bytes: self.backlog_bytes,
            inline_bytes: self.inline_bytes,
        }
    }

    /// Items that fill a gap are taken in between one edit and the next, so they come in small windows.
    pub(crate) fn gap_window_bytes(&self) -> usize {
        self.window_bytes / 4
    }

    pub(crate) fn site(&self) -> usize {
        self.roster.seats[self.me].site
    }

    /// Every server but this one and the retired.
    pub(crate) fn peers(&self) -> impl Iterator<Item = usize> + '_ {
        self.roster.present().filter(|&server| server != self.me)
    }

    /// The same but for the missing, whom nobody waits for.
    pub(crate) fn expected_peers(&self) -> impl Iterator<Item = usize> + '_ {
        self.peers().filter(|&peer| self.roster.seats[peer].stage != loft_roster::Stage::Missing)
    }

    /// Whether `server` is at this server's site.
    pub(crate) fn is_near(&self, server: usize) -> bool {
        self.roster.seats.get(server).is_some_and(|seat| seat.site == self.site())
    }

    /// Whether `server` is at another site. One that the roster does not list yet is neither near nor far.
    pub(crate) fn is_far(&self, server: usize) -> bool {
        server < self.roster.seats.len() && !self.is_near(server)
    }
}
