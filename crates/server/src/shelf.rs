//! The log as the server sees it: where things are in it, and when to checkpoint and trim it.
//!
//! Nothing is trimmed before checkpoints of both the live layout and the trailing copy cover it, whatever the disk
//! budget. Within the budget, trimming also waits for peers that are not long gone.
//!
//! All servers keep the same volumes of past edits. So each reports how much of them it has room for, and a cut keeps the least
//! of those. Only its budget and its disk's size can put that below what is kept already. Lack of free space stops it growing.

use std::collections::VecDeque;
use std::sync::Arc;

use loft_settlement::Retention;
use loft_store::Position;
use loft_wire::Vector;

use crate::Notice;
use crate::config::planted;
use crate::context::Context;
use crate::item::{BySource, Item};
use crate::packing::Packing;
use crate::safe::FILES_IN_A_WINDOW;
use crate::stored::Checkpoint;
use crate::workers::{ArchiveTask, Blobs, Candidate, ScrubTask};

/// A batch is large if this many of them would make a checkpoint due.
const LARGE_SHARE: u64 = 16;
/// A server rests with no more to replay than one part in so many of what would make a checkpoint due.
const REPLAYED_SHARE: u64 = 64;
/// Volumes of past edits are smaller than segments, since the newest is in memory and in every checkpoint.
const VOLUMES_IN_A_SEGMENT: u64 = 4;
/// However fast the log grows, it takes only one part in so many of the room before that is measured again.
const UNMEASURED_SHARE: u64 = 32;
/// At worst, overdue edits make a server keep its checkpoint's volumes and a cut's while it takes over a peer's.
const SETS_OF_VOLUMES: u64 = 3;

/// A place in the log.
#[derive(Clone, Default)]
pub(crate) struct Mark {
    pub position: Position,
    /// Covers every item before it, and none after.
    pub before: Vector,
    /// How much was written before it, from some fixed point.
    pub written_bytes: u64,
}

/// One measure of the disk.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// By the log and the blobs.
    pub used_bytes: u64,
}

/// How much room the disk has while settlement waits. What goes for one state goes for the later ones too.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) enum Room {
    #[default]
    Ample,
    /// Edits must be refused, so that it keeps the room to settle those that it has.
    Short,
    /// It is down to the room for the cut that ends the wait, however much other sites save until then.
    Cramped,
    /// What others save has gone on filling it since it ran short.
    Full,
}

#[derive(Default)]
enum Saving {
    #[default]
    Idle,
    Making,
    /// A checkpoint ahead of the log would leave a hole in the log after a crash.
    AwaitingLog(Candidate),
    Scrubbing,
    Writing,
}

#[derive(Default)]
pub(crate) struct Shelf {
    /// The index. The first is the start of the log, and each segment's start is among them.
    marks: VecDeque<Mark>,
    /// The start of every segment but the first.
    boundaries: VecDeque<Mark>,
    written_bytes: u64,
    pub blobs: Blobs,
    pub packing: Packing,
    saving: Saving,
    /// What the two checkpoints on disk cover.
    pub live: Vector,
    pub trailing: Vector,
    /// How much of what was written the last checkpoint of the live layout covers.
    checkpointed_bytes: u64,
    /// When that was begun, or this run.
    pub checkpointed_us: u64,
    /// A batch, such as an import, that would be slow to replay. It is checkpointed once it has its verdicts.
    large: Option<loft_wire::Position>,
    /// The live layout or its ledger has changed in a way that the log does not show.
    is_outdated: bool,
    /// The server is about to rest.
    pub is_packing: bool,
    /// The most that the log and the blobs could take, by the last measure of the disk.
    capacity_bytes: Option<u64>,
    /// The disk's size.
    total_bytes: u64,
    /// How much of the past it keeps room for, however little is free.
    granted_bytes: Option<u64>,
    /// When the disk's free space was last asked for, how much may be written before the next time, and whether the
    /// answer has yet to come.
    measured_us: u64,
    unmeasured_until_bytes: u64,
    is_measuring: bool,
    pub room: Room,
    /// How much had been written when the disk last ran short.
    short_at_bytes: u64,
    /// What was free at the last measure, beyond the room to settle.
    spare_bytes: u64,
}

impl Shelf {
    /// Notes where the log now ends.
    pub fn extend(&mut self, step_bytes: u64, position: Position, before: &Vector, written_bytes: u64) {
        self.written_bytes = written_bytes;
        let last = self.marks.back();
        let is_boundary = last.is_some_and(|last| last.position.segment < position.segment);
        if is_boundary || last.is_none_or(|last| written_bytes - last.written_bytes > step_bytes) {
            let mark = Mark { position, before: before.clone(), written_bytes };
            self.boundaries.extend(is_boundary.then(|| mark.clone()));
            self.marks.push_back(mark);
        }
    }

    /// Once the log has been read, takes the streams that had left it, so that its marks can stand on the seals.
    pub fn begin_after(&mut self, mut trimmed: Vector, visible: &Vector) {
        trimmed.fold_like(visible);
        for mark in self.marks.iter_mut().chain(&mut self.boundaries) {
            mark.before.join(&trimmed);
            mark.before.fold_like(visible);
        }
    }

    /// Where to start reading for the items in `upto` and not in `after`.
    pub fn start_of(&self, after: &Vector, upto: &Vector) -> Position {
        let skipped = self.marks.partition_point(|mark| after.covers_both(upto, &mark.before));
        self.marks[skipped.saturating_sub(1)].position
    }

    pub fn index_len(&self) -> usize {
        self.marks.len()
    }

    /// As it was written.
    pub fn log_bytes(&self) -> u64 {
        self.written_bytes - self.marks[0].written_bytes
    }

    pub fn disk_bytes(&self) -> u64 {
        self.log_bytes() - self.packing.spared_bytes(0)
            + self.blobs.checkpoint_bytes
            + self.blobs.volume_bytes
            + self.blobs.waiting_bytes
    }

    /// What a cut may keep: the least that any serving server has room for.
    pub fn retention(&self, cx: &Context) -> Retention {
        let total_bytes = if planted!(cx.config, KeepWholePast) { u64::MAX } else { self.least_room(cx).0 };
        Retention { total_bytes, volume_bytes: cx.config.segment_bytes / VOLUMES_IN_A_SEGMENT }
    }

    /// The server that holds the retention well below what this one's budget allows, if one does.
    pub fn shortened_by(&self, cx: &Context) -> Option<usize> {
        let (least_bytes, server) = self.least_room(cx);
        (least_bytes < self.share_of(cx, cx.config.disk_budget_bytes) / 4 * 3).then_some(server)
    }

    /// A server that is away counts by its last word, since it will have to take the volumes when it returns.
    fn least_room(&self, cx: &Context) -> (u64, usize) {
        let serving = cx.members.sets.iter().flatten().flatten();
        let rooms = serving.filter_map(|&server| Some((cx.peers[server].volume_room_bytes?, server)));
        let own_bytes = self.volume_room_bytes(cx).unwrap_or(self.share_of(cx, cx.config.disk_budget_bytes));
        rooms.fold((own_bytes, cx.config.me), Ord::min)
    }

    /// How much of the past this server has room for, once it has measured its disk.
    pub fn volume_room_bytes(&self, cx: &Context) -> Option<u64> {
        let by_size_bytes = self.share_of(cx, budget_within(cx, self.total_bytes));
        let by_space_bytes = self.volume_room_within(cx, self.capacity_bytes?);
        Some(by_size_bytes.min(by_space_bytes.max(self.granted_bytes.unwrap_or(u64::MAX))))
    }

    fn volume_room_within(&self, cx: &Context, capacity_bytes: u64) -> u64 {
        let others_bytes = self.disk_bytes() - self.blobs.volume_bytes
            + self.reserve_bytes(cx)
            + cx.config.history_growth_bytes;
        let left_bytes =
            capacity_bytes.saturating_sub(cx.config.disk_margin_bytes).saturating_sub(others_bytes);
        self.share_of(cx, budget_within(cx, capacity_bytes)).min(left_bytes / SETS_OF_VOLUMES)
    }

    /// Whether the disk can take another volume from a peer, whose copy may be from cuts that did not know its size.
    pub fn can_take_volume(&self, cx: &Context) -> bool {
        self.capacity_bytes.is_none_or(|it| self.disk_bytes() + self.reserve_bytes(cx) <= it)
    }

    /// Whether a cut that has come to so much of the past is about to fill the disk, though a peer has room for that. Then
    /// the cut was made before this server's room was known.
    pub fn is_overrun_by(&self, cx: &Context, past_bytes: u64) -> bool {
        let has_room = |peer: usize| cx.peers[peer].volume_room_bytes >= Some(past_bytes);
        let needed_bytes =
            cx.config.disk_margin_bytes.saturating_add(self.disk_bytes() + self.reserve_bytes(cx));
        self.capacity_bytes.is_some_and(|it| it < needed_bytes)
            && self.volume_room_bytes(cx).is_some_and(|it| it < past_bytes)
            && cx.config.peers().any(has_room)
    }

    /// Past edits get half of what the checkpoints leave. The rest is for a log that must outlast a partition.
    fn share_of(&self, cx: &Context, budget_bytes: u64) -> u64 {
        budget_bytes.saturating_sub(self.reserve_bytes(cx)) / 2
    }

    /// The disk budget, lowered on a small disk so that this holds every set of volumes.
    fn budget_bytes(&self, cx: &Context) -> u64 {
        budget_within(cx, self.capacity_bytes.unwrap_or(u64::MAX))
    }

    /// Takes an item that has become visible.
    pub fn note(&mut self, cx: &Context, item: &Item) {
        if let Item::Batch(batch) = item
            && batch.settles
            && item.size_bytes() as u64 > cx.config.checkpoint_bytes / LARGE_SHARE
        {
            self.large = Some(loft_wire::Position { stream: batch.stream, seq: batch.seq });
        }
    }

    /// Whether a checkpoint of the live layout should be made now. If so, it must be given to `save`.
    pub fn wants_checkpoint(&mut self, cx: &Context, settled: &Vector) -> bool {
        let is_judged =
            |at: &loft_wire::Position| cx.replica.ledger().rulings.judged.get(at.stream) >= at.seq;
        let intervals = 1 + self.blobs.checkpoint_bytes / cx.config.checkpoint_step_bytes;
        let is_due = self.written_bytes >= self.checkpointed_bytes + intervals * cx.config.checkpoint_bytes
            || self.large.as_ref().is_some_and(is_judged);
        let is_needed = self.is_over_budget(cx)
            && self.first_boundary_past(&self.live).is_some_and(|next| settled.covers(&next.before));
        let is_stale = cx.is_member() && cx.since(self.checkpointed_us) >= cx.config.scrub_interval_us;
        let wanted = !self.is_saving()
            && (is_needed
                || is_stale
                || self.is_outdated
                || self.is_packing && self.is_far_behind(cx, &self.live, cx.replica.visible())
                || is_due && !self.live.covers(cx.replica.accepted()));
        if wanted {
            (self.saving, self.is_outdated) = (Saving::Making, false);
            (self.checkpointed_bytes, self.checkpointed_us) = (self.written_bytes, cx.now_us());
            self.large.take_if(|at| is_judged(at));
        }
        wanted
    }

    /// Whether a start would have little to replay, for the live layout or for a trailing copy that has come to `done`.
    pub fn is_packed(&self, cx: &Context, done: &Vector) -> bool {
        !self.is_far_behind(cx, &self.live, cx.replica.visible())
            && !self.is_far_behind(cx, &self.trailing, done)
    }

    /// Whether much of the log lies between a checkpoint and one that could be made now.
    pub fn is_far_behind(&self, cx: &Context, checkpoint: &Vector, now: &Vector) -> bool {
        let covered = self.marks.partition_point(|mark| checkpoint.covers_both(now, &mark.before));
        let replayed_bytes = self.written_bytes - self.marks[covered.saturating_sub(1)].written_bytes;
        !checkpoint.covers(now) && replayed_bytes > cx.config.checkpoint_bytes / REPLAYED_SHARE
    }

    pub fn is_saving(&self) -> bool {
        !matches!(self.saving, Saving::Idle)
    }

    pub fn outdate(&mut self) {
        self.is_outdated = true;
    }

    pub fn save(&mut self, candidate: Candidate) {
        self.saving = Saving::AwaitingLog(candidate);
    }

    pub fn poll_saving(&mut self, cx: &mut Context) {
        if let Saving::AwaitingLog(candidate) = &self.saving
            && cx.replica.held().covers(&candidate.checkpoint.covered())
        {
            let from = self.start_of(&self.live, &candidate.checkpoint.ledger.vector);
            cx.work(ScrubTask::Compare {
                candidate: candidate.clone(),
                from,
                config: cx.config.clone().into(),
            });
            self.saving = Saving::Scrubbing;
        }
    }

    pub fn scrubbed(&mut self, cx: &mut Context, checkpoint: Arc<Checkpoint>) {
        cx.work(ArchiveTask::Save(checkpoint, cx.config.window_bytes.div_ceil(FILES_IN_A_WINDOW)));
        self.saving = Saving::Writing;
    }

    pub fn saved(&mut self, cx: &mut Context, vector: Vector) {
        self.live = vector;
        self.saving = Saving::Idle;
        cx.notice(Notice::Checkpointed);
    }

    /// Whether a checkpoint of a trailing copy that has come to `done` would let more be trimmed.
    pub fn wants_trailing_checkpoint(&self, done: &Vector) -> bool {
        let blocked = self.first_boundary_past(&self.trailing);
        blocked.is_some_and(|next| done.covers(&next.before) && self.live.covers(&next.before))
    }

    /// Forgets the segments that can go, and returns the first to keep.
    pub fn trim(&mut self, cx: &mut Context) -> Option<u64> {
        let (mut start, mut forced) = (&self.marks[0], false);
        for next in &self.boundaries {
            let is_spare = peers_have_passed(cx, &next.before, self.trailing.rulings);
            let is_covered = self.live.covers(&next.before) && self.trailing.covers(&next.before)
                || planted!(cx.config, TrimTooEarly);
            if !is_covered || !is_spare && !self.is_over_budget_from(cx, start) {
                break;
            }
            (start, forced) = (next, forced || !is_spare);
        }
        // Trimming writes a record, which may end a segment. It would never rest if that alone set it off.
        let (first, first_kept) = (&self.marks[0], start.position.segment);
        if first.before.covers(&start.before) && first_kept - first.position.segment < 2 {
            return None;
        }
        cx.replica.trim(first_kept, &start.before);
        self.boundaries.retain(|mark| mark.position.segment > first_kept);
        self.marks.retain(|mark| mark.position.segment >= first_kept);
        self.packing.trim(first_kept);
        cx.notice(Notice::Trimmed { forced });
        Some(first_kept)
    }

    /// Takes a segment's size as it was written, and now that it is packed.
    pub fn packed(&mut self, cx: &mut Context, segment: u64, [written_bytes, stored_bytes]: [u64; 2]) {
        self.packing.packed(segment, written_bytes, stored_bytes);
        self.packing.trim(self.marks[0].position.segment);
        if stored_bytes < written_bytes {
            cx.notice(Notice::PackedLog);
        }
    }

    /// Whether it could store a layout and so much more, twice over, and still take edits.
    pub fn can_spare(&self, size_bytes: u64) -> bool {
        self.spare_bytes / 2 >= self.blobs.checkpoint_bytes + size_bytes
    }

    /// While settlement waits, how long it will take edits if the log grows as it has of late.
    pub fn room_left_us(&self, cx: &Context) -> Option<u64> {
        let sites = cx.members.serving_sites.len() as u64;
        self.packing.time_to_grow_us(cx, self.written_bytes, self.spare_bytes / (1 + sites))
    }

    /// Has the disk's free space measured now and then, and the log packed if settlement holds it up. `is_waiting` says that
    /// no cut can be made.
    pub fn watch_room(&mut self, cx: &mut Context, settled: &Vector, is_waiting: bool) {
        let is_held_up = self.is_held_up(cx, settled);
        self.packing.watch(cx, (is_waiting || is_held_up).then_some(self.written_bytes));
        if !is_held_up {
            self.room = Room::Ample;
        } else if is_waiting
            && let (Some(first), Some(last)) = (self.first_boundary_past(settled), self.boundaries.back())
        {
            self.packing.tick(cx, first.position.segment - 1..last.position.segment);
        }
        let is_due = self.capacity_bytes.is_none()
            || cx.since(self.measured_us) >= cx.config.silence_us
            || is_held_up && self.written_bytes > self.unmeasured_until_bytes;
        if !self.is_measuring && is_due {
            (self.is_measuring, self.measured_us) = (true, cx.now_us());
            cx.work(ArchiveTask::MeasureRoom);
        }
    }

    pub fn measured(&mut self, cx: &Context, settled: &Vector, past_bytes: Option<u64>, space: Space) {
        let Space { total_bytes, free_bytes, used_bytes } = space;
        // With room for one more volume, each new one takes only the place of the oldest.
        let kept_bytes = past_bytes.map(|it| it + cx.config.segment_bytes / VOLUMES_IN_A_SEGMENT);
        self.granted_bytes = kept_bytes.into_iter().chain(self.volume_room_bytes(cx)).min();
        self.total_bytes = total_bytes;
        (self.is_measuring, self.capacity_bytes) = (false, Some(free_bytes.saturating_add(used_bytes)));
        let needed_bytes = self.reserve_bytes(cx) + self.settling_bytes(cx, settled);
        let room_bytes = free_bytes.saturating_sub(cx.config.disk_margin_bytes);
        self.spare_bytes = room_bytes.saturating_sub(needed_bytes);
        if !self.is_held_up(cx, settled) {
            self.unmeasured_until_bytes = self.written_bytes;
            return;
        }
        self.unmeasured_until_bytes = self.written_bytes + room_bytes / UNMEASURED_SHARE;
        if self.room == Room::Ample {
            self.short_at_bytes = self.written_bytes;
        }
        let volume_bytes = (SETS_OF_VOLUMES - 1)
            * self.share_of(cx, self.budget_bytes(cx)).max(self.volume_room_bytes(cx).unwrap_or(0));
        let cut_bytes = self.reserve_bytes(cx) + volume_bytes + cx.config.history_growth_bytes;
        self.room = if room_bytes >= needed_bytes {
            Room::Ample
        } else if room_bytes >= cut_bytes {
            Room::Short
        } else if self.written_bytes < self.short_at_bytes + cx.config.segment_bytes {
            Room::Cramped
        } else {
            Room::Full
        };
    }

    /// The cut that ends the wait may have to keep volumes of all that it settles, and every site may have saved as much.
    /// Those beyond their share are packed, as the log is.
    fn settling_bytes(&self, cx: &Context, settled: &Vector) -> u64 {
        let (sites, written_bytes) = (cx.members.serving_sites.len() as u64, self.unsettled_bytes(settled));
        let spared_bytes =
            self.first_boundary_past(settled).map_or(0, |it| self.packing.spared_bytes(it.position.segment));
        let share_bytes = self.share_of(cx, self.budget_bytes(cx));
        (sites * written_bytes).min(share_bytes + sites * (written_bytes - spared_bytes))
    }

    /// Whether the log is held up by what `settled` lacks.
    fn is_held_up(&self, cx: &Context, settled: &Vector) -> bool {
        self.unsettled_bytes(settled) >= cx.config.segment_bytes
    }

    /// The size of the log from the first finished segment that has something which `settled` lacks.
    pub fn pinned_bytes(&self, settled: &Vector) -> u64 {
        let free = self.boundaries.partition_point(|next| settled.covers(&next.before));
        let start = free.checked_sub(1).map_or(&self.marks[0], |last| &self.boundaries[last]);
        if free < self.boundaries.len() { self.written_bytes - start.written_bytes } else { 0 }
    }

    /// The size of the log after the first segment that has something which `settled` lacks.
    fn unsettled_bytes(&self, settled: &Vector) -> u64 {
        self.first_boundary_past(settled).map_or(0, |next| self.written_bytes - next.written_bytes)
    }

    /// The end of the first segment that has something which `vector` lacks.
    fn first_boundary_past(&self, vector: &Vector) -> Option<&Mark> {
        self.boundaries.get(self.boundaries.partition_point(|next| vector.covers(&next.before)))
    }

    /// Room is left for a checkpoint being replaced, and for what is written meanwhile.
    fn reserve_bytes(&self, cx: &Context) -> u64 {
        2 * (self.blobs.checkpoint_bytes + cx.config.segment_bytes)
    }

    pub fn is_over_budget(&self, cx: &Context) -> bool {
        self.is_over_budget_from(cx, &self.marks[0])
    }

    fn is_over_budget_from(&self, cx: &Context, start: &Mark) -> bool {
        let log_bytes = self.written_bytes - start.written_bytes;
        log_bytes + self.blobs.volume_bytes + self.blobs.waiting_bytes + self.reserve_bytes(cx)
            > self.budget_bytes(cx)
    }
}

fn budget_within(cx: &Context, capacity_bytes: u64) -> u64 {
    let kept_bytes = cx.config.disk_margin_bytes.saturating_add(cx.config.history_growth_bytes);
    cx.config.disk_budget_bytes.min(capacity_bytes.saturating_sub(kept_bytes) / SETS_OF_VOLUMES * 2)
}

/// Whether the peers that are not long gone hold `vector`, and their trailing copies have worked through `rulings`.
fn peers_have_passed(cx: &Context, vector: &Vector, rulings: u64) -> bool {
    let peers = cx.config.peers().map(|peer| &cx.peers[peer]);
    let mut present =
        peers.filter(|peer| peer.run.is_some() && cx.since(peer.heard_us) <= cx.config.keep_for_absent_us);
    present.all(|peer| peer.held.covers(vector) && peer.trailing_rulings >= rulings)
}
