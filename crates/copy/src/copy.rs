//! The copy's interface, and the order in which it does its work.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use loft_authoring::Author;
use loft_layout::{DecodeError, Layout, Priority, Refusal, Remarks, Request, Sight, Writer};
use loft_wire::{LACKS_EDITS, ToCopy, ToServer, Vector};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::aside::Trial;
use crate::clock::{Clock, SleepClock};
use crate::connection::Connection;
use crate::dialer::Dialer;
use crate::holdup::Holdup;
use crate::inbox::Inbox;
use crate::outbox::{Fate, Outbox, Unsaved};
use crate::own::Own;
use crate::pair::Redial;
use crate::state::{Online, State};
use crate::stored::Keeper;
use crate::syncs::Syncs;
use crate::telling::Telling;
use crate::twins::Parting;
use crate::{Action, Applied, Config, Event, Link, Record};

/// A journal is emptied in a pause this long, not between the steps of a drag.
const TIDY_AFTER_US: u64 = 1_000_000;

/// One full copy of a layout. Every `now_us` is the driver's monotonic clock, from any epoch.
#[derive(Clone)]
pub struct LocalCopy {
    pub(crate) config: Config,
    pub(crate) random: ChaCha8Rng,
    pub(crate) layout: Layout,
    /// Empty between calls.
    pub(crate) frames: loft_layout::Frames,
    pub(crate) overheard: loft_layout::Overheard,
    /// What the layout and `slicing` hold of the feed. Own edits that have not come back in it are extra.
    pub(crate) vector: Vector,
    pub(crate) slicing: Option<Box<crate::slicing::Slicing>>,
    pub(crate) latest_large: crate::slicing::LatestLarge,
    /// What the layout, or a restored edit, rests on beyond `vector`.
    pub(crate) needs: Vector,
    pub(crate) state: State,
    pub(crate) writer: Writer,
    pub(crate) last_seq: u64,
    pub(crate) outbox: Outbox,
    pub(crate) own: Own,
    author: Author,
    streak: crate::streak::Streak,
    pub(crate) on_branch: Option<Box<crate::branch::OnBranch>>,
    pub(crate) shelving: crate::shelving::Shelving,
    pub(crate) inbox: Inbox,
    pub(crate) telling: Telling,
    pub(crate) syncs: Syncs,
    pub(crate) parting: Parting,
    pub(crate) trial: Trial,
    /// The edits that were reported as unconfirmed, each with its span and the last ticket by then. So is one up to that
    /// which names what they make. A later one can name only what the layout has.
    pub(crate) unconfirmed: BTreeMap<Priority, (std::ops::Range<Priority>, u64)>,
    pub(crate) dialer: Dialer,
    pub(crate) connection: Option<Connection>,
    /// There is one only beside a first that is live.
    pub(crate) second: Option<Connection>,
    pub(crate) redial: Redial,
    /// The second connection is to become the first, once it is live.
    pub(crate) wants_to_move: bool,
    pub(crate) relocation: crate::relocation::Relocation,
    /// The layout may have retired writers to forget.
    pub(crate) has_retired: bool,
    /// The messages in hand tell of what another site has saved.
    pub(crate) hears_elsewhere: bool,
    pub(crate) depot: Option<crate::depot::Depot>,
    pub(crate) receipts: crate::depot::Receipts,
    pub(crate) holdup: Holdup,
    pub(crate) cut_off: bool,
    /// The highest that a node has said the cluster is at.
    pub(crate) level: loft_wire::Level,
    pub(crate) permit: Option<loft_wire::Permit>,
    pub(crate) is_viewer: bool,
    pub(crate) is_unvouched: bool,
    /// The [losses](loft_layout::FreezeView::losses) of its user's freezes, as it last looked.
    pub(crate) freeze_losses: BTreeMap<Priority, usize>,
    /// From when the whole digest is to be checked.
    pub(crate) check_us: u64,
    pub(crate) keeper: Option<Keeper>,
    pub(crate) may_keep: bool,
    pub(crate) holding: crate::stored::Holding,
    pub(crate) date_us: u64,
    pub(crate) events: VecDeque<Event>,
    /// Empty between calls; kept for its allocation.
    pub(crate) messages: Vec<ToCopy>,
    pub(crate) actions: VecDeque<Action>,
    online: Online,
    pub(crate) links: u64,
    /// From when the journal may be emptied.
    tidy_us: u64,
    pub(crate) clock: Clock,
    /// The time and the dialer's round after which the copy is stranded, unless a server takes it first.
    pub(crate) stranding: Option<(u64, u64)>,
}

impl LocalCopy {
    /// A copy that will open the layout, and deliver the edits that an earlier run left in `restored`.
    ///
    /// # Panics
    /// If `config.servers` is 0.
    pub fn new(config: Config, restored: Vec<Record>, now_us: u64) -> Result<Self, DecodeError> {
        let mut random = ChaCha8Rng::seed_from_u64(config.seed);
        let (mut needs, mut edits) = (Vector::default(), Vec::new());
        for record in restored {
            needs.join(&record.needs);
            for bytes in record.edits {
                edits.push(Unsaved::restored(bytes)?.1);
            }
        }
        let outbox = Outbox::new(config.journal, edits);
        let mut copy = LocalCopy {
            layout: Layout::new(),
            frames: Default::default(),
            overheard: Default::default(),
            vector: Vector::default(),
            slicing: None,
            latest_large: Default::default(),
            needs,
            state: State::Empty,
            writer: config.writer(random.random()),
            last_seq: 0,
            own: Own::new(outbox.writers()),
            shelving: crate::shelving::Shelving::new(outbox.writers()),
            outbox,
            author: Author::default(),
            streak: Default::default(),
            on_branch: None,
            inbox: Inbox::new(config.inbox_user()),
            telling: Telling::default(),
            syncs: Syncs::default(),
            parting: Parting::No,
            trial: Trial::default(),
            permit: None,
            is_viewer: false,
            is_unvouched: false,
            freeze_losses: BTreeMap::new(),
            unconfirmed: BTreeMap::new(),
            dialer: Dialer::new(config.servers, config.relays, config.far, &mut random),
            connection: None,
            second: None,
            redial: Redial::default(),
            wants_to_move: false,
            relocation: Default::default(),
            has_retired: false,
            hears_elsewhere: false,
            depot: None,
            receipts: Default::default(),
            holdup: Holdup::default(),
            cut_off: false,
            level: loft_wire::Level::own().lowest_spoken(),
            check_us: now_us,
            keeper: None,
            may_keep: true,
            holding: Default::default(),
            date_us: 0,
            events: VecDeque::new(),
            messages: Vec::new(),
            actions: VecDeque::new(),
            online: Online::Yes,
            links: 0,
            tidy_us: now_us + TIDY_AFTER_US,
            clock: Clock::default(),
            stranding: None,
            config,
            random,
        };
        copy.outbox.writers().into_iter().for_each(|writer| copy.adopt(writer));
        Ok(copy)
    }

    /// Applies and solves an edit here, and queues it to be saved.
    pub fn edit(&mut self, now_us: u64, request: &Request) -> Result<Applied, Refusal> {
        self.edit_from(now_us, request, None)
    }

    /// The same, for a step of a gesture that was worked out from an earlier [sight](Layout::sight) of the layout.
    pub fn edit_from(
        &mut self,
        now_us: u64,
        request: &Request,
        sight: Option<&Sight>,
    ) -> Result<Applied, Refusal> {
        self.clock.watch(now_us);
        self.check_room(request)?;
        let request = &*self.signed(request)?;
        let request = &*request.with_loosening(&self.layout);
        let stamp = (self.writer, self.server_time(now_us));
        let author = |layout: &mut Layout| self.author.edit(layout, stamp, request, sight);
        let mut authored = self.layout.authoring_at_level(self.level.0, author)?;
        let goes_on = self.streak.goes_on_with(&authored.edit, self.syncs.last_id());
        if !goes_on || authored.edit.named_of_others().next().is_some() {
            authored.state_rulings(self.vector().rulings);
        }
        self.layout.keep_in_reserve(authored.state_in_full());
        let edit = Bytes::from(authored.edit.encode_with(Remarks {
            journal_slot: self.config.send_unstored.then(|| self.outbox.take_journal_slot()).flatten(),
            calm_ticks: self.latest_large.calm_ticks(&authored.edit, self.level),
        }));
        self.latest_large.note(&authored.edit);
        let ticket = self.outbox.push(&authored.edit, edit.clone());
        self.own.await_verdicts(&authored.edit, self.syncs.last_id());
        self.note_own(&authored.edit, ticket);
        self.show_on_branch(std::slice::from_ref(&authored.edit));
        self.last_seq = authored.edit.seq;
        self.tidy_us = now_us + TIDY_AFTER_US;
        Ok(Applied {
            ticket,
            writer: self.writer,
            seq: self.last_seq,
            time_us: authored.edit.time,
            ops: authored.edit.ops.len(),
            definitions: authored.edit.definitions().count(),
            changed: authored.changed,
            moved: authored.moved,
            left_out: authored.left_out,
            held: authored.held,
            edit,
        })
    }

    /// Asks for [`Event::Synced`] once the edits made so far are saved, and the copy has all that
    /// any site has saved by now, with its verdicts and corrections.
    pub fn sync(&mut self) -> u64 {
        self.syncs.request(self.outbox.last_ticket())
    }

    /// Offline, a copy has no connection and goes on taking edits.
    pub fn set_online(&mut self, online: bool) {
        self.online = if online { Online::Yes } else { Online::No };
        if !online {
            self.disconnect("the copy went offline".into());
        }
    }

    /// Has the copy go offline as soon as the layout is open, before it sends any restored edit.
    pub fn open_offline(&mut self) {
        if self.is_online() {
            self.online = Online::UntilOpen;
        }
    }

    pub(crate) fn is_online(&self) -> bool {
        self.online != Online::No
    }

    /// Takes the names of all nodes, by the driver's indices. Its two connections then keep to different racks.
    pub fn name_nodes(&mut self, names: impl IntoIterator<Item = impl AsRef<str>>) {
        self.dialer.name_nodes(names);
    }

    /// Chooses among these nodes from now on, by the driver's indices. A list without a server is ignored.
    pub fn set_nodes(&mut self, now_us: u64, relays: &[usize], servers: &[usize], far: &[usize]) {
        if servers.is_empty() {
            return;
        }
        self.relocation.draw(now_us, relays, |relay| !self.dialer.has(relay), &mut self.random);
        if let Some(depot) = &mut self.depot {
            depot.dialer.set_nodes(&[], servers, far, &mut self.random);
            depot.dialer.reserves = relays.to_vec();
        }
        self.dialer.set_nodes(relays, servers, far, &mut self.random);
        if self.second.as_ref().is_some_and(|it| !self.dialer.has(it.node)) {
            self.close_second();
        }
        if self.connection.as_ref().is_some_and(|it| !self.dialer.has(it.node)) {
            let failure = "the node has left the cluster".into();
            if self.has_live_second(now_us) {
                self.lose_first(now_us, failure)
            } else {
                self.disconnect(failure)
            }
        }
    }

    /// Empties the journal without waiting for a pause, if all is saved. For the end of a run.
    pub fn tidy_journal(&mut self) {
        self.tidy_us = 0;
        self.keep_at_once();
    }

    /// Whether its server may lack edits that it had saved, and then so may this copy.
    pub fn is_unvouched(&self) -> bool {
        self.is_unvouched
    }

    /// What a [new](Self::new) copy needs to go on in place of this one: it delivers these edits, and shows no older state.
    pub fn records(&self) -> Vec<Record> {
        self.outbox.records(joined(&self.vector, &self.needs))
    }

    /// Takes what the driver's second clock shows. Call it before each edit and each frame, or time for which the copy
    /// was not running goes uncounted.
    pub fn handle_sleep_clock(&mut self, sleep_clock: SleepClock) {
        self.clock.hear(sleep_clock);
    }

    /// Queues a frame from a server. A probe is answered at once.
    pub fn handle_frame(&mut self, now_us: u64, link: Link, frame: &[u8]) {
        let is_first = self.connection.as_ref().is_some_and(|it| it.link == link);
        let answer = if self.config.dozing.is_some() { ToServer::Echo } else { ToServer::Unpaced };
        let Some(connection) = self.working_connection(link) else { return };
        let (dialled_us, outcome) = (connection.dialled_time_us, connection.receive(now_us, frame));
        let answers = std::mem::take(&mut connection.own.is_probed).then(|| connection.sends(&answer));
        match outcome {
            Ok(Some(server_us)) if is_first => self.clock.read(now_us, link, dialled_us, server_us),
            Ok(_) => {}
            Err(failure) => connection.own.failure = Some(failure),
        }
        self.actions.extend(answers.into_iter().flatten());
    }

    /// Queues the end of a connection, or the failure to open it.
    pub fn handle_closed(&mut self, link: Link, cause: &str) {
        if let Some(connection) = self.working_connection(link) {
            connection.own.failure = Some(cause.into());
        }
    }

    /// The last [`Action::Store`] is durable.
    pub fn handle_stored(&mut self) {
        self.events.extend(self.outbox.stored(true).map(|ticket| Event::Stored { ticket }));
    }

    /// It has failed, and the driver will make up for that with the next. The copy goes on without it.
    pub fn handle_not_stored(&mut self) {
        self.events.extend(self.outbox.stored(false).map(|ticket| Event::Stored { ticket }));
    }

    /// Merges all that is queued, solves once, and works out what to send. Call it after any input.
    pub fn advance(&mut self, now_us: u64) {
        let before = cfg!(debug_assertions).then(|| self.vector.clone());
        self.clock.watch(now_us);
        match self.receive(now_us) {
            Err(failure) if failure.is_own => self.disconnect(failure),
            Err(failure) => self.fail_over(now_us, failure),
            Ok(()) => {}
        }
        if self.slicing.is_some() {
            self.take_slice(now_us);
            self.settle_merged();
        }
        if let Some(failure) = self.connection.as_mut().and_then(|it| it.own.failure.take()) {
            self.lose_first(now_us, failure);
        }
        self.tend_opening(now_us, self.online != Online::Yes);
        if self.state.is_open() && self.layout.last_seq(self.writer) != self.last_seq {
            // The writer was retired while idle, or a twin has used it.
            self.become_new_writer(now_us);
        }
        if self.connection.as_ref().is_some_and(|connection| !connection.names(self.writer)) {
            self.disconnect("the copy has a new writer to introduce".into());
        }
        if self.state.is_open() && self.online == Online::UntilOpen {
            self.set_online(false);
        }
        self.shelve(now_us);
        self.tend_second(now_us);
        self.tend_nap(now_us);
        self.tend_depot(now_us);
        self.watch_holdup(now_us);
        self.watch_breaches();
        self.tend_inbox(now_us);
        self.tend_branch(now_us);
        self.store(now_us, now_us >= self.tidy_us);
        if self.connection.is_some() {
            self.send(now_us);
        } else if self.is_online() && now_us >= self.redial_us() {
            self.connection = Some(self.dial(now_us, self.dialer.server(), false));
        }
        if let Some(before) = before {
            self.assert_invariants(&before);
        }
    }

    /// Whether the next [`advance`](Self::advance) loads a snapshot, merges an import or a patch, or takes a
    /// digest, and so should not run where it would hold up other work.
    pub fn has_heavy_work(&self, now_us: u64) -> bool {
        self.state.stored().is_some()
            || self.connection.iter().chain(&self.second).any(|it| it.is_heavy(self.check_is_due(now_us)))
    }

    /// When to call [`handle_timer`](Self::handle_timer).
    pub fn next_timer(&self) -> Option<u64> {
        let network_us = match self.deadline() {
            Some((deadline_us, _)) => Some(self.dialer.timer(deadline_us)),
            None => self.is_online().then_some(self.redial_us()),
        };
        let clock_us = self.state.is_open().then(|| self.clock.timer_us());
        let third_us = self.third_due().map(|(due_us, _)| due_us);
        let waking_us =
            self.second.as_ref().zip(self.connection.as_ref()).and_then(|(it, first)| it.waking_us(first));
        [
            network_us,
            third_us,
            waking_us,
            clock_us,
            self.opening_timer(),
            self.keeping_timer(),
            self.depot_timer(),
            self.slicing_timer(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Advances, and gives up on a server that is overdue. Hand over any waiting frames first.
    pub fn handle_timer(&mut self, now_us: u64) {
        self.advance(now_us);
        self.expire_depot(now_us);
        if let Some((deadline_us, cause)) = self.deadline()
            && self.dialer.expire(now_us, deadline_us)
        {
            if cause == LACKS_EDITS {
                self.find_lacking(now_us);
            }
            self.fail_over(now_us, cause.into());
            self.advance(now_us);
        }
    }

    /// The next thing for the driver to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// The next thing to tell the user.
    pub fn poll_event(&mut self) -> Option<Event> {
        let event = self.events.pop_front().map(|event| match event {
            Event::Verdict { verdict, .. } if self.layout.hides(&verdict) => Event::ImportJudged,
            event => event,
        });
        if event.is_none() {
            // An import's verdicts would otherwise hold their memory for good.
            self.events.shrink_to(1024);
        }
        event
    }

    /// The layout, solved. It is empty until the copy is ready.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Whether the layout has been opened.
    pub fn is_ready(&self) -> bool {
        self.state.is_open()
    }

    /// Whether the verdict on some own definition is still to be told.
    pub fn awaits_verdicts(&self) -> bool {
        self.own.awaits_verdicts()
    }

    /// How many own edits are not yet saved, with any that are set aside.
    pub fn unsaved(&self) -> usize {
        self.outbox.unreported().len() + self.edits_aside()
    }

    /// The same, with the saved ones that no node has shown it yet.
    pub fn undelivered(&self) -> usize {
        self.outbox.edits().len() + self.edits_aside()
    }

    /// The tickets of those unsaved edits that are known to be saved, and wait for earlier ones to be reported first.
    pub fn saved_early(&self) -> impl Iterator<Item = u64> {
        self.outbox.edits().iter().filter(|edit| edit.fate == Fate::Saved).map(|edit| edit.ticket)
    }

    /// The same for those that are to be handed back.
    pub fn unconfirmed_early(&self) -> impl Iterator<Item = u64> {
        self.outbox.edits().iter().filter(|edit| edit.fate == Fate::Unconfirmed).map(|edit| edit.ticket)
    }

    /// How many edits are [set aside](Event::SetAside).
    pub fn edits_aside(&self) -> usize {
        self.outbox.aside().len()
    }

    /// The writer of the latest own edit.
    pub fn writer(&self) -> Writer {
        self.writer
    }

    /// The writers of own edits, with those that it recalls, oldest first.
    pub fn writers(&self) -> impl Iterator<Item = Writer> {
        self.inbox.writers()
    }

    /// The time at this copy's server.
    pub fn server_time(&self, now_us: u64) -> u64 {
        self.clock.time_us(now_us)
    }

    /// The next welcome says whether an earlier run drew the same one. A twin draws the same random numbers, so the
    /// clock tells them apart.
    pub(crate) fn become_new_writer(&mut self, now_us: u64) {
        self.random = ChaCha8Rng::seed_from_u64(self.random.random::<u64>() ^ now_us);
        (self.writer, self.last_seq) = (self.config.writer(self.random.random()), 0);
    }

    /// Asks for the next change to the journal. An edit that is handed back stays there until the driver has had it.
    pub(crate) fn store(&mut self, now_us: u64, tidy: bool) {
        let is_free = !self.events.iter().any(|event| matches!(event, Event::Unconfirmed { .. }));
        let store =
            is_free.then(|| self.outbox.take_store(tidy, || joined(&self.vector, &self.needs))).flatten();
        self.keep_before(now_us, store.as_ref());
        self.actions.extend(store.map(Action::Store));
    }

    pub(crate) fn check_is_due(&self, now_us: u64) -> bool {
        now_us >= self.check_us
    }

    fn working_connection(&mut self, link: Link) -> Option<&mut Connection> {
        self.connection
            .iter_mut()
            .chain(&mut self.second)
            .chain(self.depot.iter_mut().flat_map(|it| &mut it.connection))
            .find(|it| it.link == link && it.own.failure.is_none())
    }
}

pub(crate) fn joined(vector: &Vector, other: &Vector) -> Vector {
    let mut joined = vector.clone();
    joined.join(other);
    joined
}
