//! One connection from a copy, or from a relay.
//!
//! - It is welcomed only once the node shows all that the copy has seen or depends on.
//! - Each writer's edits are passed on in order and without a gap.
//! - An edit from the future is *early*. It waits for its time, and its sender is told and decides for how long.
//! - An edit is acknowledged only by being visible, and never by its number alone.
//! - An edit is not passed on behind a twin's that has the number of the one before it, or of the last that
//!   came from a writer that it names.
//! - An edit is passed on only behind all that it names.
//! - A depositor is never welcomed. What its edits follow and name is checked when they are [released](super::release).
//! - A second connection is [sent](super::outlet) the feed later than a first, or not at all. Its edits wait as spares.
//! - A relay may send any writer's edits. It has checked what they name. One that may differ from another
//!   edit with its number is saved beside that, since the relay has passed on those that follow it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use loft_layout::Op;
use loft_wire::{
    Author, Dialled, Forked, HEARTBEAT_US, Hello, InboxRequest, Last, Level, MAX_AHEAD_US, MAX_LIST_ITEMS,
    Permit, Position, ToCopy, ToServer, Vector, Whose,
};

use super::feed::Run;
use super::host::{Host, News};
use super::intake::Vetted;
use super::outlet::Outlet;
use crate::CopyId;
use crate::item::{ENTRY_BYTES, Entry};

/// A copy is told the time at least this often, however busy its feed.
const TIME_INTERVAL_US: u64 = 500_000;
/// A spare waits no longer than this for a batch that has its edit and is not yet saved.
const MAX_SPARE_US: u64 = 100_000;

/// The wait of an early edit.
#[derive(Clone, Copy)]
struct Early {
    since_us: u64,
    /// When to tell its sender again.
    tell_us: u64,
}

pub(super) enum Stage {
    /// Until the node shows all that the hello names.
    Waiting { have: Option<Vector>, needs: Vector },
    /// Until there is a snapshot to send.
    Loading,
    /// It has been sent the whole feed.
    Live,
    /// For good. Its edits rest on this.
    Depositing(Vector),
}

pub(super) struct Session {
    id: CopyId,
    /// Whom its secret stands for. The driver has checked that.
    pub user: Author,
    permit: Option<Permit>,
    pub is_relay: bool,
    pub is_second: bool,
    /// Whether its copy shows a layout.
    is_open: bool,
    pub stage: Stage,
    /// The hello's writers, in its order.
    writers: Vec<u64>,
    /// The others that it asks about.
    makers: Vec<u64>,
    /// Each writer's last edit that this connection has passed on. A relay's are dropped once visible.
    taken: BTreeMap<u64, Last>,
    /// The writer, number and print of a relay's edits, until those numbers are visible. It may serve two clones.
    relayed: BTreeSet<(u64, u64, u64)>,
    /// Each writer's last edit that a copy has sent on this connection.
    previous: BTreeMap<u64, Last>,
    /// Writers that are owed a `Reached`, because the feed will not bring their edits.
    owed: Vec<u64>,
    /// Edits that have yet to be passed on, each with when it came: spares, or an early one and those behind it.
    queue: VecDeque<(u64, Vetted)>,
    queue_bytes: usize,
    early: Option<Early>,
    pub outlet: Outlet,
    /// What the node must show before it takes more, and since when.
    pub awaited: Option<(Vector, u64)>,
    /// The messages that wait for that, or for a large one to be checked elsewhere.
    pub held_up: Option<VecDeque<ToServer>>,
    pub held_up_bytes: usize,
    /// What its `Has` asks about, until that is answered.
    pub sought: Option<Vector>,
    /// When it was last asked to move.
    pub nudged_us: u64,
    told_time_us: u64,
    /// Whether it was last told that the server is unvouched, if its program can be.
    told_unvouched: Option<bool>,
}

pub(super) fn message_bytes(message: &ToServer) -> usize {
    match message {
        ToServer::Edits(edits) => {
            ENTRY_BYTES + edits.iter().map(|edit| ENTRY_BYTES + edit.len()).sum::<usize>()
        }
        ToServer::After(vector) | ToServer::Has(vector) => ENTRY_BYTES * (1 + vector.iter().len()),
        ToServer::Inbox(InboxRequest::Follow { whose: Whose::Writers(writers), .. }) => {
            ENTRY_BYTES + size_of_val(&writers[..])
        }
        _ => ENTRY_BYTES,
    }
}

impl Session {
    /// Whether it can send no edit.
    pub fn only_reads(&self) -> bool {
        self.writers.is_empty() && !self.is_relay && !self.is_depositor()
    }

    /// Answers its `Has`, unless a missing server could still change the answer.
    pub fn answer_sought(&mut self, host: &mut impl Host, has_missing: bool) {
        if let Some(vector) = self.sought.take_if(|it| !has_missing || host.visible().covers(it)) {
            self.send(host, &ToCopy::Has(host.visible().covers(&vector)));
        }
    }

    pub fn new(host: &impl Host, id: CopyId, hello: Hello, is_relay: bool) -> Self {
        Self {
            id,
            user: Author::of_secret(&hello.secret),
            is_relay,
            is_second: hello.purpose == Dialled::Second,
            is_open: hello.purpose != Dialled::Opening,
            stage: Stage::Waiting { have: hello.have, needs: hello.needs },
            taken: hello.writers.iter().map(|&writer| (writer, Last::default())).collect(),
            relayed: BTreeSet::new(),
            writers: hello.writers,
            makers: hello.makers,
            permit: hello.permit,
            previous: BTreeMap::new(),
            owed: Vec::new(),
            queue: VecDeque::new(),
            queue_bytes: 0,
            early: None,
            outlet: Outlet::new(id, host.now_us(), !is_relay),
            awaited: None,
            sought: None,
            nudged_us: 0,
            held_up: None,
            held_up_bytes: 0,
            told_time_us: host.now_us(),
            told_unvouched: (hello.level >= Level::UNVOUCHED && hello.purpose != Dialled::Second)
                .then_some(false),
        }
    }

    /// Makes a new session a depositor's, whose writers have saved these edits.
    pub fn become_depositor(&mut self, lasts: &[(u64, Last)]) {
        self.stage = Stage::Depositing(Vector::default());
        self.taken.extend(lasts.iter().copied());
    }

    pub fn is_depositor(&self) -> bool {
        matches!(self.stage, Stage::Depositing(_))
    }

    /// All that its hello names.
    pub fn named_writers(&self) -> Vec<u64> {
        [&self.writers[..], &self.makers].concat()
    }

    /// Whether the hello named a writer.
    pub fn names(&self, writer: u64) -> bool {
        self.writers.contains(&writer) || self.makers.contains(&writer)
    }

    pub fn is_live(&self) -> bool {
        matches!(self.stage, Stage::Live)
    }

    /// Whether it is live, and the connection that its copy goes by.
    pub fn is_first(&self) -> bool {
        self.is_live() && !self.is_second
    }

    pub fn is_loading(&self) -> bool {
        matches!(self.stage, Stage::Loading)
    }

    pub fn is_at_rest(&self, host: &impl Host) -> bool {
        let is_saved = |(&writer, last): (&u64, &Last)| last.seq <= host.last_seq(writer);
        self.is_first() && self.held_up.is_none() && self.queue.is_empty() && self.taken.iter().all(is_saved)
    }

    /// Whether it has something to be sent as soon as the feed has been.
    pub fn is_due(&self, host: &impl Host) -> bool {
        match &self.stage {
            Stage::Waiting { have, needs } => {
                host.may_welcome() && have.iter().chain([needs]).all(|it| host.visible().covers(it))
            }
            Stage::Loading | Stage::Depositing(_) => false,
            Stage::Live => !self.owed.is_empty(),
        }
    }

    pub fn send(&mut self, host: &mut impl Host, message: &ToCopy) {
        self.send_frames(host, &loft_wire::encode(message));
    }

    pub fn send_frames(&mut self, host: &mut impl Host, frames: &[Bytes]) {
        self.outlet.send(host, frames);
    }

    /// Answers the hello, and returns what the copy has, in full.
    pub fn welcome(&mut self, host: &mut impl Host) -> Option<Vector> {
        let last_seqs = self.writers.iter().map(|&writer| host.last_seq(writer)).collect();
        let time_us = host.time_us();
        if let Some(permit) = self.permit.clone() {
            self.send(host, &ToCopy::Permit(permit));
        }
        self.send(host, &ToCopy::Welcome { time_us, last_seqs });
        match std::mem::replace(&mut self.stage, Stage::Loading) {
            Stage::Waiting { have, .. } => have.map(|have| host.expand(&have)),
            Stage::Loading | Stage::Live | Stage::Depositing(_) => None,
        }
    }

    /// Sends a snapshot, or none, and the feed after it.
    pub fn catch_up(&mut self, host: &mut impl Host, snapshot: &[Bytes], feed: &[Bytes]) {
        self.send_frames(host, snapshot);
        self.send_frames(host, feed);
        self.outlet.run = Some(Run::Main);
        // At `CaughtUp` the copy puts its unsaved edits back on top, and a snapshot cannot tell it which of a
        // retired writer's are in there already. Nor can the stored copy that it opens from.
        if !snapshot.is_empty() || !self.is_open && !self.is_relay {
            self.owed = self.named_writers();
            self.pay(host);
        }
        self.tell_of_forks(host);
        self.tell_if_unvouched(host);
        self.send(host, &ToCopy::CaughtUp);
        (self.stage, self.is_open) = (Stage::Live, true);
        host.note(News::CaughtUp { by_snapshot: !snapshot.is_empty() });
    }

    pub fn owe(&mut self, is_concerned: impl Fn(u64) -> bool) {
        for &writer in &self.writers {
            if is_concerned(writer) && !self.owed.contains(&writer) {
                self.owed.push(writer);
            }
        }
    }

    /// Tells of edits that were saved without passing through this feed. The feed must be sent first.
    pub fn pay(&mut self, host: &mut impl Host) {
        for writer in std::mem::take(&mut self.owed) {
            let last = host.writers().last(writer);
            if last.seq > 0 {
                self.send(host, &ToCopy::Reached { writer, last });
            }
        }
    }

    /// The feed must be sent first.
    pub fn answer_sync(&mut self, host: &mut impl Host, id: u64, mended_upto: u64) {
        self.tell_of_forks(host);
        self.send(host, &ToCopy::Synced { id, mended_upto });
    }

    fn tell_if_unvouched(&mut self, host: &mut impl Host) {
        let is_unvouched = host.is_unvouched();
        if self.told_unvouched == Some(!is_unvouched) && host.level() >= Level::UNVOUCHED {
            self.told_unvouched = Some(is_unvouched);
            self.send(host, &ToCopy::Unvouched(is_unvouched));
        }
    }

    fn tell_of_forks(&mut self, host: &mut impl Host) {
        let mut forked = host.forked();
        forked.writers.retain(|it| self.is_relay || self.names(*it));
        if forked != Forked::default() {
            self.send(host, &ToCopy::Forked(forked));
        }
    }

    /// Acknowledges its edits in a batch that is now visible, without waiting for the feed.
    pub fn acknowledge(&mut self, host: &mut impl Host, at: Position, edits: &[Entry]) {
        let own = edits.iter().filter(|edit| self.taken.contains_key(&edit.writer));
        let prints: Vec<u64> = own.map(|edit| loft_wire::print(&edit.bytes)).collect();
        for prints in prints.chunks(MAX_LIST_ITEMS) {
            self.send(host, &ToCopy::Saved { at, prints: prints.to_vec() });
        }
    }

    /// The size of an early edit and of those behind it.
    pub fn early_bytes(&self) -> usize {
        self.early.map_or(0, |_| self.queue_bytes)
    }

    /// Counts an early edit's wait from now.
    pub fn wait_anew(&mut self, now_us: u64) {
        self.early.iter_mut().for_each(|early| early.since_us = now_us);
    }

    /// Takes a message's edits. An error is the copy's breach of the protocol.
    pub fn take(&mut self, host: &mut impl Host, edits: Vec<Vetted>) -> Result<(), String> {
        self.queue_bytes += edits.iter().map(|edit| ENTRY_BYTES + edit.entry.bytes.len()).sum::<usize>();
        self.queue.extend(edits.into_iter().map(|edit| (host.now_us(), edit)));
        self.poll_queue(host).map(drop)
    }

    /// Passes on the edits that need wait no longer, and drops the spares that have been saved. Returns when to look again.
    pub fn poll_queue(&mut self, host: &mut impl Host) -> Result<Option<u64>, String> {
        while let Some((came_us, Vetted { entry, time_us, .. })) = self.queue.front() {
            if self.is_second && entry.seq > host.last_seq(entry.writer) {
                let (now_us, spare_us) = (host.now_us(), host.spare_us());
                if now_us < came_us + spare_us {
                    return Ok(Some(came_us + spare_us));
                } else if now_us < came_us + MAX_SPARE_US && host.is_saving(entry) {
                    return Ok(Some(now_us + spare_us));
                }
            }
            let left_us = time_us.saturating_sub(host.time_us().saturating_add(MAX_AHEAD_US));
            if left_us > 0 && *time_us > host.latest_us() + 1 {
                return Ok(Some(self.hold_early(host, *time_us, left_us)));
            }
            let (_, edit) = self.queue.pop_front().expect("there is a first");
            self.queue_bytes -= ENTRY_BYTES + edit.entry.bytes.len();
            self.early = None;
            self.pass_on(host, edit)?;
        }
        Ok(None)
    }

    /// Returns when to look again.
    fn hold_early(&mut self, host: &mut impl Host, time_us: u64, left_us: u64) -> u64 {
        let now_us = host.now_us();
        let mut early = self.early.unwrap_or_else(|| {
            host.note(News::Early(left_us));
            Early { since_us: now_us, tell_us: now_us }
        });
        if now_us >= early.tell_us {
            early.tell_us = now_us + HEARTBEAT_US;
            self.send(host, &ToCopy::Early { time_us, left_us, waited_us: now_us - early.since_us });
        }
        self.early = Some(early);
        early.tell_us.min(now_us + left_us)
    }

    fn pass_on(&mut self, host: &mut impl Host, edit: Vetted) -> Result<(), String> {
        let (writer, seq) = (edit.entry.writer, edit.entry.seq);
        if self.is_relay {
            self.taken.entry(writer).or_default();
        }
        let taken =
            self.taken.get(&writer).ok_or_else(|| format!("the hello did not name writer {writer}"))?.seq;
        if self.is_depositor() {
            return if seq > taken { self.accept(host, edit) } else { Ok(()) };
        }
        let saved = host.last_seq(writer);
        let follows_a_twin = !self.is_relay && self.follows_a_twin(host, &edit);
        if seq <= saved && !(self.is_relay && host.has_another(&edit.entry)) {
            self.owed.extend((!self.is_second && !self.owed.contains(&writer)).then_some(writer));
        } else if follows_a_twin {
            return Err(format!("a clone of this client has displaced an edit before number {seq}"));
        } else if seq - 1 > saved.max(taken) {
            return Err(format!("edit {seq} of writer {writer} came after edit {}", saved.max(taken)));
        } else if !self.is_relay && !self.has_all_named(host, &edit) {
            return Err(format!(
                "edit {seq} of writer {writer} names something that its author cannot have seen"
            ));
        } else if self.is_first_sight(&edit.entry, taken) {
            self.accept(host, edit)?;
        }
        Ok(())
    }

    fn accept(&mut self, host: &mut impl Host, edit: Vetted) -> Result<(), String> {
        edit.guarded.iter().try_for_each(|op| self.check_permit(host, &edit, op))?;
        let last = Last::unprinted(edit.entry.seq, edit.time_us);
        self.taken.entry(edit.entry.writer).or_default().advance(last);
        match &self.stage {
            Stage::Depositing(after) => host.deposit(self.id, after, edit.entry),
            _ => host.save(edit),
        }
        Ok(())
    }

    fn check_permit(&mut self, host: &mut impl Host, edit: &Vetted, op: &Op) -> Result<(), String> {
        let Some(permit) = &self.permit else { return Ok(()) };
        let outcome = match op {
            Op::Thaw(thaw) => permit.check_thaw(&thaw.name, thaw.freeze().writer_number()),
            _ if op.is_erratum() => Err("only a node may make an erratum".into()),
            Op::Post(_) => permit.check_post(op.commenter()),
            Op::Unpost { .. } => permit.check_unpost(op.commenter()),
            Op::Freeze(it) if it.mends().is_none() && it.sign.owner != permit.name => {
                Err(format!("{} cannot freeze in another user's name", permit.name))
            }
            _ => Ok(()),
        };
        let (writer, time_us) = (edit.entry.writer, edit.time_us);
        outcome.inspect_err(|cause| {
            self.send(host, &ToCopy::Forbidden { writer, time_us, cause: cause.clone() })
        })
    }

    fn is_first_sight(&mut self, edit: &Entry, taken: u64) -> bool {
        match self.is_relay {
            true => self.relayed.insert((edit.writer, edit.seq, loft_wire::print(&edit.bytes))),
            false => edit.seq > taken,
        }
    }

    /// Notes an edit, and says whether a twin's has been saved in place of the last before it, of its writer or of
    /// one that it names.
    fn follows_a_twin(&mut self, host: &impl Host, Vetted { entry, time_us, named, .. }: &Vetted) -> bool {
        let is_displaced = |writer: u64| {
            let (previous, last) = (self.previous.get(&writer), host.writers().last(writer));
            previous.is_some_and(|it| it.seq == last.seq && it.print != last.print && it.clashes_with(last))
        };
        let follows = is_displaced(entry.writer) || named.iter().any(|(it, _)| is_displaced(it.get()));
        self.previous.insert(entry.writer, Last::of(entry.seq, *time_us, &entry.bytes));
        follows
    }

    /// Whether every copy will get what an edit names before the edit: it is visible, or came on this connection.
    fn has_all_named(&self, host: &impl Host, edit: &Vetted) -> bool {
        edit.named.iter().all(|&(writer, time_us)| {
            time_us <= host.writers().last(writer.get()).time_us
                || self.taken.get(&writer.get()).is_some_and(|last| time_us <= last.time_us)
        })
    }

    pub fn keep_alive(&mut self, host: &mut impl Host, heartbeat: &ToCopy) {
        if self.is_live() {
            self.tell_if_unvouched(host);
        }
        let now_us = host.now_us();
        if self.outlet.is_quiet(host, self.is_second)
            || now_us.saturating_sub(self.told_time_us) >= TIME_INTERVAL_US
        {
            self.told_time_us = now_us;
            self.outlet.send_heartbeat(host, heartbeat);
            if self.is_relay {
                self.taken.retain(|&writer, last| last.seq > host.last_seq(writer));
                self.relayed.retain(|&(writer, seq, _)| seq > host.last_seq(writer));
            }
        }
    }
}
