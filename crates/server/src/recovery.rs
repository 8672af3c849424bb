//! Starting a server from its data folder: the two checkpoints, then the log.
//!
//! The log is replayed as if its items had just arrived. Those that nothing in the log shows to be saved
//! stay pending until the site's reports say so.
//!
//! Somebody waits for a server that wakes. So its workers build their layouts later, and its first copies get the checkpoint itself.

use bytes::Bytes;
use loft_consensus::Disk;
use loft_settlement::Trailing;
use loft_store::{Condition, Handle, Position, Store};
use loft_wire::{StreamId, Vector};

use crate::context::Context;
use crate::copies::Feed;
use crate::forks::Forks;
use crate::item::BySource;
use crate::members::{Members, Membership};
use crate::message::Standing;
use crate::peers::Peer;
use crate::replica::{Merged, Replica};
use crate::runs::{RUNS_BLOB, Runs};
use crate::safe::Safe;
use crate::shelf::Shelf;
use crate::stored::{self, Checkpoint, LIVE_BLOB, Logged, TRAILING_BLOB, TrailingCheckpoint};
use crate::workers::{
    Archive, Blobs, DAMAGE_BLOB, Failure, Judge, Keeper, Lane, Live, Log, Machine, Pager, Scrubber, Settler,
};
use crate::{Action, Bookmark, Config, Notice, Now, Server, Worker};

/// Why a server cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The settings make no sense.
    #[error("bad server settings: {0}")]
    Config(String),
    /// The data folder could not be read.
    #[error(transparent)]
    Store(#[from] loft_store::Error),
    /// Part of the data folder passed its checksum, and is still not what this program writes.
    #[error("cannot use {part} in the data folder: {cause}")]
    Unusable {
        /// Which part.
        part: String,
        /// What is wrong with it.
        cause: String,
    },
}

fn unusable(part: impl ToString, cause: impl ToString) -> StartError {
    StartError::Unusable { part: part.to_string(), cause: cause.to_string() }
}

/// Reads the data folder, blocking, and returns the server and its workers, in the order of
/// [`Lane::ALL`]. The server serves nobody until it has caught up with its site.
pub fn start(
    mut config: Config,
    store: Store,
    now: Now,
) -> Result<(Server, [Worker; Lane::ALL.len()]), StartError> {
    config.check().map_err(StartError::Config)?;
    let folder = store.handle().clone();
    let (replica, checkpoint) = load_checkpoint(&folder, &config)?;
    let is_waking = config.bookmark.is_some();
    let first_snapshot =
        checkpoint.clone().filter(|_| is_waking).map(|layout| (replica.ledger().clone(), layout));
    let mut live = Box::new(Live::at_checkpoint(checkpoint));
    if !is_waking {
        live.build().map_err(|cause| unusable("the live layout", cause))?;
    }
    let (mut place, trailing, record, lookups, unbuilt) =
        match read_blob(&folder, TRAILING_BLOB, TrailingCheckpoint::decode)? {
            Some(it) => {
                let (trailing, layout) = Trailing::load_all_but_layout(&it.trailing)
                    .map_err(|cause| unusable("the trailing copy", cause))?;
                (it.place, trailing, it.record, it.lookups, Some(it.trailing.slice_ref(layout)))
            }
            None => Default::default(),
        };
    let runs = read_blob(&folder, RUNS_BLOB, stored::decode::<Runs>)?.unwrap_or_default();
    let mut shelf = Shelf::default();
    shelf.checkpointed_us = now.monotonic_us;
    shelf.live = replica.accepted().clone();
    shelf.blobs = Blobs::of(&folder);
    let mut replay = Replay {
        feed: Feed::starting_at(replica.visible().clone()),
        forks_version: Forks::version(&replica.ledger().rulings.register),
        replica,
        live,
        logged: Vector::default(),
        consensus: Vec::new(),
        bookmark: None,
        membership: Membership::new(config.roster.clone()),
        register_version: 0,
        actions: vec![Action::Notice(Notice::Recovered(store.condition()))],
    };
    replay.follow_register(&mut config);
    replay.read_log(&mut config, &folder, &mut shelf)?;
    place.fold(&replay.replica.ledger().rulings.seals);
    shelf.trailing.clone_from(&place.done);

    let condition = store.condition();
    let disk = match condition {
        Condition::Fresh if config.is_first_start => Disk::Unused,
        Condition::Fresh => Disk::New,
        Condition::Intact if config.bookmark.is_some() && config.bookmark == replay.bookmark => Disk::Kept,
        _ => Disk::Intact,
    };
    let cx = Context {
        now,
        cadence: Default::default(),
        handouts: Default::default(),
        requests: Default::default(),
        transfers: Default::default(),
        passing: Default::default(),
        lines: crate::line::Lines::of(&config.roster),
        stream: StreamId { server: config.me as u16, run: config.seed },
        standing: match condition {
            Condition::Fresh | Condition::Intact => Standing::Sound,
            Condition::Copied => Standing::Old,
            Condition::Empty | Condition::Damaged => Standing::Blank,
        },
        is_witness: false,
        is_hung: false,
        is_full: false,
        is_unvouched: false,
        is_cramped: false,
        starts_heard: 0,
        has_counted: false,
        arbiter_known_us: now.monotonic_us,
        owed: Vec::new(),
        lacks_past: false,
        starved_us: None,
        kept: Vector::default(),
        spared: 0,
        members: Members::new(replay.membership, now.monotonic_us),
        replica: replay.replica,
        peers: vec![Peer::default(); config.roster.seats.len()],
        backlog_bytes: 0,
        actions: replay.actions,
        config,
    };
    let mut settler = Settler::new(folder.clone(), cx.config.window_bytes, trailing, place, record, lookups);
    (settler.unbuilt, settler.interim) = (unbuilt, Keeper::new(&cx.config));
    if !is_waking {
        settler.build().map_err(|cause| unusable("the trailing copy", cause))?;
    }
    let progress = settler.progress();
    let was_damaged = folder.read_blob(DAMAGE_BLOB)?.is_some();
    let safe = Safe::new(folder.clone(), cx.replica.visible());
    let machines = [
        Machine::Log(Box::new(Log::new(store, cx.config.segment_bytes))),
        Machine::Archive(Archive { folder: folder.clone() }),
        Machine::Live(replay.live),
        Machine::Trailing(Box::new(settler)),
        Machine::Judge(Judge::default()),
        Machine::Inbox(Pager { folder: folder.clone(), page_bytes: cx.config.window_bytes / 16 }),
        Machine::Scrub(Scrubber { folder }),
        Machine::Pack(Default::default()),
        Machine::Files(None),
    ];
    let mut server = Server::new(cx, (shelf, safe), replay.feed, progress, replay.consensus, runs, disk);
    server.damage = was_damaged.then(Default::default);
    first_snapshot.into_iter().for_each(|(ledger, layout)| server.offer_checkpoint(&ledger, layout));
    Ok((server, machines.map(Worker::new)))
}

/// The live layout's checkpoint, if there is one, and a replica at that.
pub(crate) fn load_checkpoint(
    folder: &Handle,
    config: &Config,
) -> Result<(Replica, Option<Bytes>), StartError> {
    let Some(checkpoint) = read_blob(folder, LIVE_BLOB, stored::decode::<Checkpoint>)? else {
        return Ok((Replica::default(), None));
    };
    let mut replica = Replica::at_checkpoint(checkpoint.ledger);
    replica.offer(config, checkpoint.pending);
    Ok((replica, Some(checkpoint.layout)))
}

fn read_blob<T>(
    folder: &Handle,
    name: &str,
    decode: fn(&[u8]) -> Result<T, String>,
) -> Result<Option<T>, StartError> {
    let decode =
        |bytes: Vec<u8>| decode(&bytes).map_err(|cause| unusable(format!("the {name} checkpoint"), cause));
    folder.read_blob(name)?.map(decode).transpose()
}

struct Replay {
    replica: Replica,
    live: Box<Live>,
    feed: Feed,
    /// The version of the record of forks that the feed starts after.
    forks_version: u64,
    /// The last item of each source that the log has shown so far.
    logged: Vector,
    consensus: Vec<Bytes>,
    /// The last record so far, if it is one.
    bookmark: Option<Bookmark>,
    membership: Membership,
    register_version: u64,
    actions: Vec<Action>,
}

impl Replay {
    fn read_log(
        &mut self,
        config: &mut Config,
        folder: &Handle,
        shelf: &mut Shelf,
    ) -> Result<(), StartError> {
        let (mut finished_bytes, packed) = (0, folder.packed_segments());
        for (segment, size_bytes) in folder.segments() {
            let step_bytes = config.index_step_bytes;
            let mut index = |logged: &Vector, at: Position| {
                shelf.extend(step_bytes, at, logged, finished_bytes + at.offset);
            };
            index(&self.logged, Position::start_of(segment));
            for entry in folder.records_from(Position::start_of(segment)) {
                let (at, bytes) = entry?;
                if at.segment > segment {
                    break;
                }
                index(&self.logged, at);
                let part = || format!("the record at byte {} of log segment {segment}", at.offset);
                self.apply(config, at, &bytes).map_err(|cause| unusable(part(), cause))?;
            }
            index(&self.logged, Position { segment, offset: size_bytes });
            finished_bytes += size_bytes;
            packed
                .get(&segment)
                .inspect(|&&stored_bytes| shelf.packing.packed(segment, size_bytes, stored_bytes));
        }
        let accepted = self.replica.accepted().clone();
        let trimmed = accepted.ahead_of(&self.logged).filter(|at| self.logged.get(at.stream) == 0).collect();
        shelf.begin_after(trimmed, self.replica.visible());
        self.skip_to(&accepted);
        self.replica.fold();
        self.replica.hold_recovered(config);
        Ok(())
    }

    fn apply(&mut self, config: &mut Config, at: Position, bytes: &[u8]) -> Result<(), Failure> {
        self.bookmark = None;
        match stored::decode(bytes)? {
            Logged::Bookmark(bookmark) => self.bookmark = Some(bookmark),
            Logged::Consensus(record) => self.consensus.push(record),
            Logged::ConsensusState(records) => self.consensus = records,
            Logged::Membership(news) => self.adopt(config, &news),
            Logged::Refill(spool) => {
                // Were its merge trimmed, it would be behind the trailing copy.
                let wanted = spool.stretches().filter(|it| it.last <= self.logged.at(it.source));
                wanted.for_each(|stretch| self.replica.refilled(stretch, at))
            }
            Logged::Merge(patch) => {
                self.skip_to(&patch.ledger.vector);
                // The base was visible here, though nothing else in the log may show it to be saved.
                self.replica.learn_saved(&patch.base);
                self.show(config)?;
                if !self.replica.visible().covers(&patch.base) {
                    return Err("it builds on batches that are in neither the log nor the checkpoint".into());
                }
                if !self.replica.visible().covers(&patch.ledger.vector) {
                    let Merged { shown, suits_copies, overtaken } = self.replica.merge(config, patch);
                    self.actions.extend(overtaken.into_iter().filter_map(|item| config.observation(item)));
                    // One that was merged in doubt could take a clone's own edits out of its sight.
                    match suits_copies && !self.replica.ledger().doubts.is_open {
                        true => self.feed.push(shown.clone(), false),
                        false => self.feed = Feed::starting_at(self.replica.visible().clone()),
                    }
                    self.live.replay(shown)?;
                }
            }
            Logged::Item(item) => {
                if !item.extends(&self.logged) {
                    let mut before = Vector::default();
                    before.raise(item.source(), item.seq().saturating_sub(1));
                    self.skip_to(&before);
                }
                self.logged.raise(item.source(), item.seq());
                if item.is_in(self.replica.accepted()) {
                    return Ok(());
                }
                if self.replica.offer(config, [item]) == 0 {
                    return Err("it depends on batches that are in neither the log nor the checkpoint".into());
                }
            }
        }
        self.replica.hold_recovered(config);
        // At a site of one server, to be on this disk is to be saved.
        if config.roster.sets(config.site()).flatten().eq([config.me]) {
            self.replica.learn_saved(&self.replica.accepted().clone());
        }
        self.show(config)?;
        self.logged.fold_like(self.replica.visible());
        self.follow_register(config);
        let version = Forks::version(&self.replica.ledger().rulings.register);
        if std::mem::replace(&mut self.forks_version, version) != version {
            self.feed = Feed::starting_at(self.replica.visible().clone());
        }
        self.feed.take_unsent(0, &Default::default());
        self.feed.shrink(config.feed_bytes, self.replica.visible());
        Ok(())
    }

    fn show(&mut self, config: &Config) -> Result<(), Failure> {
        for (item, shown) in self.replica.promote(|_| true) {
            self.feed.push(shown.clone(), item.retires());
            self.actions.extend(config.observation(item));
            self.live.replay(shown)?;
        }
        Ok(())
    }

    fn follow_register(&mut self, config: &mut Config) {
        let register = &self.replica.ledger().rulings.register;
        let news = self.membership.following(register, &mut self.register_version);
        if let Some(news) = news.filter(|news| self.membership.heirs(news, config.site()).is_none()) {
            self.adopt(config, &news);
        }
    }

    fn adopt(&mut self, config: &mut Config, news: &Membership) {
        let Some(next) = self.membership.updated_by(news) else { return };
        if next.panel.number > self.membership.panel.number {
            self.consensus.clear();
        }
        (config.roster, self.membership) = (next.roster.clone(), next);
    }

    /// Notes that the log does not have the items up to `vector` that it has not shown yet.
    fn skip_to(&mut self, vector: &Vector) {
        self.replica.skip(&self.logged, vector);
        self.logged.join(vector);
    }
}
