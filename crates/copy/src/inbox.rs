//! The user's inbox: the notices that the servers have recorded, and provisional ones while they are slow to say.
//!
//! ```text
//! Found ── no entry in time ──> Asked ── no answer in time ──> Shown
//!   └────────────────────────────┴── the record has spoken ─────┴──> Settled
//! ```
//!
//! Invariants:
//! - A provisional notice and its final entry have one key, and a key is told once while it is open.
//! - A provisional notice shows only until the record has spoken: by an entry, or by a sync that ends without one.
//! - Merging only tells the tracker what has been named. The layout is read afterwards, so much at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use loft_layout::{Edit, Frames, Id, Layout, Op, Priority, Writer, WrittenBy};
use loft_record::{Change, OpenEntry, Side};
use loft_settlement::lost::{self, Closing, Entry, Grave, Key, Provisional, Shape, Work};
use loft_wire::{Author, MAX_HELLO_WRITERS, Page, ToServer, Whose};

use crate::Link;

/// Settlement usually speaks within this. A finding waits so long before it asks, and as long again before it shows.
const PATIENCE_US: u64 = 1_000_000;
/// How many own writes are read at one look while the copy is apart, and while the record is likely to speak first.
const LOOK_BUDGET: usize = 400;
const CALM_LOOK_BUDGET: usize = 100;

/// One person's side of an entry.
pub(crate) type Half = (Key, Side);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Found { at_us: u64 },
    Asked { at_us: u64, sync: u64 },
    Shown { sync: u64 },
    Settled,
}

#[derive(Clone)]
pub(crate) struct Inbox {
    pub(crate) record: loft_record::Inbox,
    /// The user whose whole inbox is followed, if it is not only that of `writers`.
    user: Option<Author>,
    /// The newest writers of this copy and of those that it recalls, oldest first.
    writers: VecDeque<Writer>,
    /// The connection that the record is followed on, and whether it has been read to its end there.
    followed: Option<(Link, bool)>,
    pub(crate) tracker: Provisional,
    findings: BTreeMap<Key, (OpenEntry, Stage)>,
    /// The shapes that own work went with, until that is settled.
    graves: BTreeMap<Id, Arc<Grave>>,
    /// Closed by own edits, which the record has yet to show.
    closed: BTreeSet<Half>,
    /// Open notices of own writers that have yet to be told.
    untold: BTreeSet<Half>,
    /// Those that have been, by this copy or one that it recalls.
    told: BTreeSet<Half>,
    /// Those that were told while provisional, and have since ceased to hold.
    withdrawn: Vec<Key>,
    version: u64,
}

impl Inbox {
    pub(crate) fn new(user: Option<Author>) -> Self {
        let (writers, tracker, findings, graves, closed, untold, told, withdrawn) = Default::default();
        let record = loft_record::Inbox::new(user.map_or(Whose::Writers(Vec::new()), Whose::User));
        let (followed, version) = (None, 0);
        Self {
            record,
            user,
            writers,
            followed,
            tracker,
            findings,
            graves,
            closed,
            untold,
            told,
            withdrawn,
            version,
        }
    }

    /// It changes whenever a notice opens or closes.
    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    pub(crate) fn writers(&self) -> impl Iterator<Item = Writer> {
        self.writers.iter().copied()
    }

    pub(crate) fn is_own(&self, writer: Writer) -> bool {
        self.writers.iter().rev().any(|&it| it == writer)
    }

    /// Takes writers for own ones, and says whether any is new. Past the limit, those that come first are forgotten.
    pub(crate) fn adopt(&mut self, earlier: &[Writer], present: Option<Writer>) -> bool {
        let earlier = Vec::from_iter(earlier.iter().rev().copied().filter(|&it| !self.is_own(it)));
        let room = MAX_HELLO_WRITERS - self.writers.len();
        let present = present.filter(|&it| !self.is_own(it));
        if present.is_none() && earlier.is_empty() {
            return false;
        }
        earlier.into_iter().take(room).for_each(|writer| self.writers.push_front(writer));
        self.writers.extend(present);
        self.writers.drain(..self.writers.len().saturating_sub(MAX_HELLO_WRITERS));
        if self.user.is_none() {
            self.record.set_whose(Whose::Writers(self.writers().map(Writer::get).collect()));
            self.followed = None;
        }
        let open = Vec::from_iter(self.record.entries().filter(|it| self.is_for_own(it)).map(OpenEntry::key));
        self.untold.extend(open);
        true
    }

    /// Work that fell to another own writer is told once, as lost.
    fn is_for_own(&self, OpenEntry { side, entry, .. }: &OpenEntry) -> bool {
        let has_lost = self.is_own(entry.loser());
        match side {
            Side::Loser => has_lost,
            Side::Winner => !has_lost && entry.winner.is_some_and(|op| self.is_own(op.writer())),
        }
    }

    /// Whether there is anything to follow. A copy that only watches costs the servers nothing.
    pub(crate) fn is_wanted(&self) -> bool {
        self.user.is_some() || !self.writers.is_empty()
    }

    /// The request to send, unless the record is followed on this connection already.
    pub(crate) fn follow(&mut self, link: Link) -> Option<ToServer> {
        (self.is_wanted() && self.followed.is_none_or(|it| it.0 != link)).then(|| {
            self.followed = Some((link, false));
            self.record.follow()
        })
    }

    /// Whether a sync that ends on this connection has come after all its notices.
    pub(crate) fn is_current(&self, link: Link) -> bool {
        !self.is_wanted() || self.followed == Some((link, true))
    }

    /// Returns the answer to send.
    pub(crate) fn take_page(&mut self, id: u64, page: Page) -> Result<Option<ToServer>, loft_record::Error> {
        let is_last = !page.has_more;
        let Some((changes, answer)) = self.record.take(id, page)? else { return Ok(None) };
        self.followed.iter_mut().for_each(|(_, is_read)| *is_read |= is_last);
        for change in changes {
            self.version += 1;
            let (Change::Opened(notice) | Change::Closed(notice)) = &change;
            let (key, side) = notice.key();
            if let Some((_, stage)) = self.findings.get_mut(&key).filter(|_| side == Side::Loser) {
                *stage = Stage::Settled;
            }
            match change {
                Change::Opened(notice) => self.untold.extend(self.is_for_own(&notice).then_some((key, side))),
                Change::Closed(_) => {
                    for set in [&mut self.closed, &mut self.untold, &mut self.told] {
                        set.remove(&(key, side));
                    }
                }
            }
        }
        Ok(Some(answer))
    }

    /// Takes in an own edit that the layout has applied.
    pub(crate) fn note_own(&mut self, layout: &Layout, edit: &Edit) {
        self.tracker.note_own(layout, edit);
        for op in &edit.ops {
            let &Op::Close { key, closing } = op else { continue };
            let closes = |side: &Side| [Closing::Restored, side.dismissal()].contains(&closing);
            self.closed
                .extend([Side::Loser, Side::Winner].into_iter().filter(closes).map(|side| (key, side)));
            self.version += 1;
        }
    }

    /// Takes in a colleague's edit, just before it is applied. Only one that deletes own work unseen has the layout read.
    pub(crate) fn note(&mut self, layout: &mut Layout, frames: &mut Frames, edit: &Edit) {
        self.tracker.note(edit);
        for (deletion, op) in edit.parts() {
            if let Op::Delete { shape } = op {
                self.keep_grave(layout, frames, shape.resolve(edit.priority()), deletion);
            }
        }
    }

    fn keep_grave(&mut self, layout: &mut Layout, frames: &mut Frames, shape: Id, deletion: Priority) {
        if self.tracker.has_work_on(layout, shape) {
            frames.finish(layout);
            layout.solve();
            let grave = |it: loft_layout::ShapeView| {
                Arc::new(Grave { shape: Shape::of(it), deletion, pieces: it.pieces().into_iter().collect() })
            };
            self.graves.extend(layout.shape_with(shape).map(|it| (shape, grave(it))));
        }
    }

    /// Reads some of the solved layout, and moves the findings on. `ask` requests a sync.
    pub(crate) fn look(
        &mut self,
        layout: &mut Layout,
        now_us: u64,
        is_apart: bool,
        mut ask: impl FnMut() -> u64,
    ) {
        let budget = if is_apart { LOOK_BUDGET } else { CALM_LOOK_BUDGET };
        let changes = if self.tracker.is_due() { self.tracker.look(layout, budget) } else { Vec::new() };
        for change in changes {
            match change {
                lost::Change::Found(entry) => self.find(*entry, now_us),
                lost::Change::Withdrawn(key) => {
                    self.settle(key);
                    self.findings.remove(&key);
                }
            }
        }
        let mut asked = None;
        for (&key, (notice, stage)) in &mut self.findings {
            let mut ask = || *asked.get_or_insert_with(&mut ask);
            // A verdict is final, and so is what an id shows until somebody acts.
            let is_urgent = is_apart || notice.entry.shape().is_none();
            let can_return = || {
                notice.grave.is_some()
                    || notice.entry.shapes().iter().all(|&it| layout.shape_with(it).is_some())
            };
            let next = match *stage {
                Stage::Found { at_us } if is_urgent || now_us >= at_us + PATIENCE_US => (now_us, ask()),
                Stage::Asked { at_us, sync } => (at_us, sync),
                _ => continue,
            };
            let (at_us, sync) = next;
            *stage = Stage::Asked { at_us, sync };
            if (is_urgent || now_us >= at_us + PATIENCE_US) && can_return() {
                *stage = Stage::Shown { sync };
                self.untold.insert((key, Side::Loser));
                self.version += 1;
            }
        }
    }

    fn find(&mut self, entry: Entry, now_us: u64) {
        let key = entry.key();
        let grave = entry.shape().and_then(|shape| self.graves.get(&shape.identity())).cloned();
        let stage = match self.record.get(key, Side::Loser) {
            Some(_) => Stage::Settled,
            None => Stage::Found { at_us: now_us },
        };
        self.findings.insert(key, (OpenEntry { side: Side::Loser, entry, grave }, stage));
    }

    /// Ends a finding for which the record has no entry.
    fn settle(&mut self, key: Key) {
        let Some((_, stage)) = self.findings.get_mut(&key) else { return };
        if let Stage::Shown { .. } = std::mem::replace(stage, Stage::Settled) {
            let half = (key, Side::Loser);
            self.untold.remove(&half);
            self.withdrawn.extend((self.told.remove(&half) && !self.closed.contains(&half)).then_some(key));
            self.version += 1;
        }
    }

    /// A sync has ended, so the record has spoken on all that was saved before it was asked for.
    pub(crate) fn synced(&mut self, id: u64, is_all_saved: bool) {
        let is_answered =
            |stage: &Stage| matches!(*stage, Stage::Asked { sync, .. } | Stage::Shown { sync } if sync <= id);
        let answered = self.findings.iter().filter(|(_, it)| is_answered(&it.1)).map(|(&key, _)| key);
        Vec::from_iter(answered).into_iter().for_each(|key| self.settle(key));
        let is_waiting = |key: &Key| self.findings.get(key).is_some_and(|it| it.1 != Stage::Settled);
        let is_open = |&(key, side): &Half| self.record.get(key, side).is_some() || is_waiting(&key);
        self.told.retain(is_open);
        self.closed.retain(|half| !is_all_saved || is_open(half));
        if !self.tracker.is_due() && !self.findings.keys().any(is_waiting) {
            self.graves.clear();
        }
    }

    /// An open notice that a reader of this solved layout is to be shown, and whether it is provisional.
    pub(crate) fn get(&self, layout: &Layout, (key, side): Half) -> Option<(&OpenEntry, bool)> {
        let shown = || {
            let found = self.findings.get(&key).filter(|it| matches!(it.1, Stage::Shown { .. }));
            found.filter(|_| side == Side::Loser).map(|(notice, _)| (notice, true))
        };
        let (notice, is_provisional) = self.record.get(key, side).map(|it| (it, false)).or_else(shown)?;
        let shows = !self.closed.contains(&(key, side)) && notice.shows(layout);
        (shows && !is_written_again(&notice.entry, layout)).then_some((notice, is_provisional))
    }

    /// All of those.
    pub(crate) fn notices<'a>(&'a self, layout: &'a Layout) -> impl Iterator<Item = (&'a OpenEntry, bool)> {
        let found = self.findings.keys().filter(|&&key| self.record.get(key, Side::Loser).is_none());
        let halves = self.record.entries().map(OpenEntry::key).chain(found.map(|&key| (key, Side::Loser)));
        halves.filter_map(|half| self.get(layout, half))
    }

    /// Whether the record has yet to speak on a provisional notice that shows.
    pub(crate) fn is_waiting(&self) -> bool {
        self.findings.values().any(|it| matches!(it.1, Stage::Shown { .. }))
    }

    /// Stops watching the own work from before a time, unless it has a finding that is not settled.
    pub(crate) fn forget_before(&mut self, time_us: u64) {
        self.tracker
            .forget_before(time_us, |key| self.findings.get(key).is_some_and(|it| it.1 != Stage::Settled));
    }

    /// How many notices the next look and telling will go through.
    pub(crate) fn backlog(&self) -> usize {
        self.untold.len() + self.findings.len()
    }

    /// Takes for told those notices of own writers that show and have not been, and returns them.
    pub(crate) fn take_untold(&mut self, layout: &Layout) -> Vec<Half> {
        let mut untold = std::mem::take(&mut self.untold);
        untold.retain(|half| !self.told.contains(half));
        let due = Vec::from_iter(untold.extract_if(.., |&half| self.get(layout, half).is_some()));
        self.untold = untold;
        self.told.extend(&due);
        due
    }

    pub(crate) fn take_withdrawn(&mut self) -> Vec<Key> {
        std::mem::take(&mut self.withdrawn)
    }

    pub(crate) fn told(&self) -> &BTreeSet<Half> {
        &self.told
    }

    pub(crate) fn recall_told(&mut self, half: Half) {
        self.told.insert(half);
    }
}

/// Whether the loser has gone on to write the attribute, as in a drag. The record closes the entry once that is settled.
fn is_written_again(entry: &Entry, layout: &Layout) -> bool {
    let Work::Write { shape, field, .. } = &entry.work else { return false };
    let attribute = layout.shape_with(shape.identity()).and_then(|shape| shape.attribute(field.name()));
    let write = attribute.map(|it| it.written()).filter(|&it| !loft_layout::is_thawed(it));
    write.is_some_and(|it| it > entry.id && it.writer() == entry.loser())
}
