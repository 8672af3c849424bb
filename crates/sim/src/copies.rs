//! The desks that copies run on: driving a copy as the real client does, and checking what it shows.

use std::collections::BTreeMap;
use std::hash::Hasher;

use bytes::Bytes;
use loft_copy::{Action, Config, Event as CopyEvent, Link, LocalCopy, Record, SleepClock, Store};
use loft_layout::{Edit, Trace, Verdict};
use loft_wire::{Decoder, MAX_AHEAD_US, ToCopy, ToServer, Vector};

use crate::checks::inbox::{Shown, user_of};
use crate::checks::{Check, Checked, convergence, durability, ensure, forks, order, sync};
use crate::connections::{Callee, Caller, Direction};
use crate::dice::Topic;
use crate::faults::Ambush;
use crate::history::{Contents, Edits, History};
use crate::inboxes::secret_for;
use crate::queue::{MS, SECOND};
use crate::stored::{Shelf, owner};
use crate::world::{Event, World, note};

/// Less than a real copy waits, so that a run can end.
pub const EARLY_WAIT_US: u64 = 2 * SECOND;

const MOST_SLICE_US: u64 = 100 * MS;

/// One run of one copy.
#[derive(Clone)]
pub struct Desk {
    pub site: usize,
    /// `None` once it has crashed.
    pub copy: Option<LocalCopy>,
    /// The journal, as far as it is durable.
    pub folder: Option<Vec<Record>>,
    pub storing: Option<Store>,
    pub shelf: Option<Shelf>,
    pub has_opened_apart: bool,
    /// Whether the last page of each of its readings of the inbox had more to come, by their ids.
    pub readings: BTreeMap<u64, bool>,
    /// How far its monotonic clock has jumped.
    pub clock_ahead_us: u64,
    /// How far its second clock has.
    pub slept_us: u64,
    /// Its own edits, by ticket.
    pub own: Vec<usize>,
    /// Those that came from its folder.
    pub restored: Edits,
    /// What it should be showing: its vector's contents, and its own edits.
    pub holds: Contents,
    /// The syncs that it waits for, each with what had been saved and how many edits it had made when it asked.
    pub syncs: Vec<(u64, Edits, usize)>,
    /// The verdicts that it has reported.
    pub verdicts: Vec<Verdict>,
    /// The edits that it has handed back, each with how many it had by then.
    pub handed_back: Vec<(usize, usize)>,
    /// Its own edits that it has taken out of its layout, since they were from the future.
    pub withdrawn: Edits,
    /// The earliest time for which a node has held an edit of its own for as long as it waits.
    held_from_us: Option<u64>,
    /// What every server would have taken at the end of the last hold, had none been put right meanwhile.
    held_due_us: Option<u64>,
    /// Those that it has made, and reported as saved.
    told_saved: Edits,
    /// The edits from its folder, while they are set aside.
    aside: Vec<usize>,
    /// Its memory is a clone, or has been cloned.
    pub is_twin: bool,
    saved_tickets: u64,
    pub vector: Vector,
    /// While it takes a large edit in slices, how many edits have passed that, and the last ruling that has.
    passed: Option<(usize, u64)>,
    /// The nodes that it chooses from.
    nodes: Vec<Callee>,
    /// Its connections, and the node of the first.
    connections: BTreeMap<Link, usize>,
    node: usize,
    timer_us: u64,
}

impl Desk {
    pub fn duplicate(&self) -> Self {
        Self { timer_us: u64::MAX, ..self.clone() }
    }

    /// What its copy says that it shows of the feed.
    pub fn fed(&self, history: &History) -> Checked<Contents> {
        let copy = self.copy.as_ref().expect("the copy is running");
        let mut contents = history.contents(copy.vector());
        if let Some(passed) = copy.passed() {
            let edits = passed.edits.iter().map(|bytes| history.index_of(bytes)).collect::<Checked<_>>()?;
            contents.join(&Contents { edits, rulings: passed.rulings });
        }
        Ok(contents)
    }

    pub fn copy(&mut self) -> &mut LocalCopy {
        self.copy.as_mut().expect("the copy is running")
    }
}

fn is_load(event: &CopyEvent) -> bool {
    matches!(event, CopyEvent::Ready | CopyEvent::Reloaded)
}

impl World<'_> {
    /// Starts a copy, with the journal of an earlier run if it has a folder. Returns its index.
    pub fn open_copy(
        &mut self,
        site: usize,
        folder: Option<Vec<Record>>,
        mut shelf: Option<Shelf>,
    ) -> Checked<usize> {
        let copy = self.desks.len();
        let (seed, near) = (self.dice.of(Topic::Person(copy)).bits(), self.ways_in(site));
        let far = (0..self.scenario.servers()).filter(|&server| self.scenario.site_of(server) != site);
        // Half of all copies cannot reach another site, and a few have no second connection.
        let far =
            far.filter(|_| seed.is_multiple_of(2) || self.scenario.plan.closes(site)).map(Callee::Server);
        let nodes: Vec<Callee> = near.iter().copied().chain(far).collect();
        let earlier = folder.iter().flatten().flat_map(|record| &record.edits).next();
        let user = earlier.map(|edit| user_of(Edit::heading(edit).expect("a journal decodes").0));
        let mut config = Config::new("main", secret_for(seed, user), nodes.len(), seed);
        (config.far, config.has_second) = (nodes.len() - near.len(), seed % 7 > 0);
        config.relays = self.relays_at(site).len();
        config.journal = folder.is_some();
        config.early_wait_us = EARLY_WAIT_US;
        config.long_backlog_edits = self.scenario.server.release_edits;
        config.has_users_inbox = seed % 3 > 0;
        config.send_unstored = config.seed.is_multiple_of(2);
        config.check_interval_us = self.dice.of(Topic::Person(copy)).pick(&[0, SECOND]);
        config.max_pending_cut_off = self.dice.of(Topic::Person(copy)).pick(&[2, config.max_pending_cut_off]);
        let restored = folder.clone().unwrap_or_default();
        let own = restored.iter().flat_map(|record| &record.edits).map(|bytes| self.history.index_of(bytes));
        let own = own.collect::<Checked<Vec<_>>>()?;
        note!(
            self,
            Story,
            "c{copy} opens at site {site}, with edits {:?} in its folder",
            folder.as_ref().map(|_| &own)
        );
        match seed % 5 {
            0 => {}
            1 => config.dozing = None,
            // The feed is seldom as steady here as in a busy layout.
            _ => config.dozing = Some(loft_copy::Dozing { steady_us: 0, silence_us: SECOND }),
        }
        config.fold_from_bytes = 1 << (seed % 16);
        let running = match &mut shelf {
            Some(shelf) => {
                let stored = shelf.read();
                let acknowledged = stored.iter().flat_map(|it| it.acknowledged());
                shelf.acknowledged =
                    acknowledged.map(|it| self.history.index_of(it)).collect::<Checked<_>>()?;
                LocalCopy::resume(config, restored, (owner(), stored), self.now_us())
            }
            None => LocalCopy::new(config, restored, self.now_us()),
        };
        self.desks.push(Desk {
            site,
            copy: Some(running.expect("a journal decodes")),
            shelf,
            has_opened_apart: false,
            readings: BTreeMap::new(),
            folder,
            storing: None,
            clock_ahead_us: 0,
            slept_us: 0,
            restored: own.iter().copied().collect(),
            own,
            holds: Contents::default(),
            syncs: Vec::new(),
            verdicts: Vec::new(),
            handed_back: Vec::new(),
            withdrawn: Edits::new(),
            held_from_us: None,
            held_due_us: None,
            told_saved: Edits::new(),
            aside: Vec::new(),
            is_twin: false,
            saved_tickets: 0,
            vector: Vector::default(),
            passed: None,
            nodes,
            connections: BTreeMap::new(),
            node: 0,
            timer_us: u64::MAX,
        });
        self.advance_copy(copy)?;
        Ok(copy)
    }

    pub fn running_copies(&self) -> Vec<usize> {
        (0..self.desks.len()).filter(|&copy| self.desks[copy].copy.is_some()).collect()
    }

    /// Shows a copy its second clock, and returns its first.
    pub fn copy_clock_us(&mut self, copy: usize) -> u64 {
        let (now_us, desk) = (self.now_us(), &mut self.desks[copy]);
        desk.copy.iter_mut().for_each(|it| it.handle_sleep_clock(SleepClock::Uptime(now_us + desk.slept_us)));
        desk.copy.iter_mut().for_each(|it| it.handle_date(now_us));
        now_us + desk.clock_ahead_us
    }

    pub fn set_online(&mut self, copy: usize, online: bool) -> Checked {
        let Some(running) = &mut self.desks[copy].copy else { return Ok(()) };
        running.set_online(online);
        note!(self, Story, "c{copy} goes {}", if online { "online" } else { "offline" });
        self.advance_copy(copy)
    }

    pub fn copy_receives(&mut self, copy: usize, connection: usize, frame: Option<Bytes>) -> Checked {
        let link = self.connections[connection].link;
        if !self.connections[connection].wanted {
            return Ok(());
        }
        let now_us = self.copy_clock_us(copy);
        match frame {
            Some(frame) => {
                note!(self, Messages, "c{copy} < {:?}", Decoder::default().push::<ToCopy>(&frame));
                self.fingerprint.write(&frame);
                match Decoder::default().push(&frame) {
                    Ok(Some(ToCopy::Early { time_us, waited_us, .. })) => {
                        self.note_hold(copy, time_us, waited_us)
                    }
                    Ok(Some(ToCopy::Inbox { id, page })) => {
                        _ = self.desks[copy].readings.insert(id, page.has_more)
                    }
                    _ => {}
                }
                self.desks[copy].copy().handle_frame(now_us, link, &frame);
            }
            None => self.desks[copy].copy().handle_closed(link, "the connection was closed"),
        }
        // A busy client takes in several frames, and perhaps an edit, before it acts on any.
        if self.dice.of(Topic::Desk(copy)).percent(20) {
            let delay_us = self.dice.of(Topic::Desk(copy)).scale(10..=5 * MS);
            self.queue.after(delay_us, Event::Advance { copy });
            return Ok(());
        }
        self.advance_copy(copy)
    }

    pub fn copy_timer(&mut self, copy: usize) -> Checked {
        let (true_us, now_us) = (self.now_us(), self.copy_clock_us(copy));
        let desk = &mut self.desks[copy];
        let Some(running) = desk.copy.as_mut().filter(|_| desk.timer_us <= true_us) else { return Ok(()) };
        desk.timer_us = u64::MAX;
        running.handle_timer(now_us);
        self.advance_copy(copy)
    }

    pub fn copy_stored(&mut self, copy: usize) -> Checked {
        let desk = &mut self.desks[copy];
        let Some(running) = &mut desk.copy else { return Ok(()) };
        running.handle_stored();
        desk.finish_storing();
        self.advance_copy(copy)
    }

    /// Lets a copy act on its inputs, carries out what it asks for, and checks what it shows.
    pub fn advance_copy(&mut self, copy: usize) -> Checked {
        let now_us = self.copy_clock_us(copy);
        self.desks[copy].copy().advance(now_us);
        while let Some(action) = self.desks[copy].copy().poll_action() {
            self.carry_out(copy, action);
        }
        let desk = &mut self.desks[copy];
        let mut due_us =
            desk.copy().next_timer().map_or(u64::MAX, |due_us| due_us.saturating_sub(desk.clock_ahead_us));
        let passed = desk.copy().passed().map(|it| (it.edits.len(), it.rulings));
        if passed.is_some() {
            // Slices take long here, so that edits and faults come between them.
            due_us = self.queue.now_us() + self.dice.of(Topic::Desk(copy)).scale(100..=MOST_SLICE_US);
            self.tally.path("a copy took a large edit in slices");
        }
        if due_us < desk.timer_us {
            desk.timer_us = due_us;
            self.queue.at(due_us, Event::CopyTimer { copy });
        }

        let events: Vec<_> = std::iter::from_fn(|| desk.copy().poll_event()).collect();
        if events.iter().any(|event| matches!(event, CopyEvent::SetAside { .. })) {
            let restored = |edit| desk.restored.ones().find(|&it| self.history.edits[it].edit == edit);
            let aside = desk.copy.iter().flat_map(LocalCopy::aside).map(restored);
            desk.aside = aside.collect::<Option<_>>().expect("only a folder's edits are set aside");
            desk.own.retain(|edit| !desk.aside.contains(edit));
        }
        desk.has_opened_apart |= events.iter().any(|event| matches!(event, CopyEvent::OpensApart { .. }));
        let loaded = events.iter().any(is_load);
        let running = desk.copy.as_ref().expect("the copy is running");
        let has_passed = std::mem::replace(&mut desk.passed, passed) != passed;
        if loaded || has_passed || (running.is_ready() && *running.vector() != desk.vector) {
            desk.vector.clone_from(running.vector());
            if loaded {
                self.note_withdrawn(copy);
            }
            let has_met_twin = self.has_met_twin(copy);
            self.take_stock(copy, has_met_twin, &events)?;
            // Which of its unsaved edits a clone shows depends on what it has found out.
            let is_plain = !has_met_twin || loaded && self.desks[copy].copy().undelivered() == 0;
            let is_due = loaded
                || has_passed
                || events.contains(&CopyEvent::Patched)
                || self.dice.of(Topic::Desk(copy)).percent(5);
            if self.is_twin(copy) {
                self.tally.check("a clone showed its own saved edits");
                let desk = &mut self.desks[copy];
                let saved = desk.told_saved.clone();
                let unshown = forks::unshown_marks(&self.history, &saved, desk.copy().layout());
                ensure!(
                    unshown.is_empty(),
                    Check::Order,
                    "c{copy} no longer shows its own saved {unshown:?}"
                );
            }
            // Until a fork is mended, a layout depends on which side came first.
            if is_due && is_plain && !self.history.is_fork(&self.desks[copy].holds.edits) {
                self.tally.check("a copy equals a rebuild from its edits");
                let desk = &mut self.desks[copy];
                let rebuilt = self.history.rebuild(&desk.holds);
                convergence::equal(&format!("c{copy}"), desk.copy().layout(), &rebuilt)?;
            }
        }
        self.check_nothing_shows_early(copy)?;
        // Until a fork is mended, a contested identity may stand for another shape here. The layout at rest is checked in any case.
        if let Some(running) = self.desks[copy].copy.as_ref().filter(|it| it.layout().has_freezes())
            && (self.history.forkers.is_empty()
                || !running
                    .layout()
                    .freezes()
                    .flat_map(|it| it.shapes())
                    .any(|it| self.history.is_contested(it.id())))
        {
            crate::freezes::hold(
                &format!("c{copy}"),
                running.layout(),
                self.history.is_fork(&self.desks[copy].holds.edits) || self.has_met_twin(copy),
                &mut self.tally,
            )?;
        }
        events.into_iter().try_for_each(|event| self.copy_event(copy, event))?;
        if let Desk { copy: Some(running), shelf: Some(shelf), .. } = &mut self.desks[copy]
            && !running.has_own_to_keep()
        {
            shelf.owed.extend(std::mem::take(&mut shelf.soon_owed).ones());
        }
        Ok(())
    }

    fn carry_out(&mut self, copy: usize, action: Action) {
        match action {
            Action::Connect { link, server, hello } => {
                let callee = self.desks[copy].nodes[server];
                let connection = self.connect(Caller::Copy(copy), link, callee, hello);
                self.desks[copy].connections.insert(link, connection);
            }
            Action::Send { link, frame } => {
                match Decoder::default().push(&frame) {
                    Ok(Some(ToServer::After(_))) => {
                        self.tally.path("an edit rested on what its server had not fed")
                    }
                    Ok(Some(ToServer::Sync { .. })) => self.history.syncs_sent += 1,
                    _ => {}
                }
                self.transmit(self.desks[copy].connections[&link], Direction::ToServer, Some(frame))
            }
            Action::Close { link } => {
                self.desks[copy].connections.remove(&link).into_iter().for_each(|it| self.hang_up_on(it))
            }
            Action::Keep(keep) => self.keep(copy, keep),
            Action::Store(change) => {
                self.desks[copy].storing = Some(change);
                let delay_us = self.dice.of(Topic::Desk(copy)).scale(100..=20 * MS);
                self.queue.after(delay_us, Event::Stored { copy });
            }
        }
    }

    pub fn hang_up(&mut self, copy: usize) {
        self.desks[copy].connections.clone().into_values().for_each(|it| self.hang_up_on(it));
    }

    /// The nodes that a copy at this site chooses from, as it numbers them.
    pub fn ways_in(&self, site: usize) -> Vec<Callee> {
        let relays = self.relays_at(site).into_iter().map(Callee::Relay);
        relays.chain(self.scenario.servers_at(site).into_iter().map(Callee::Server)).collect()
    }

    fn note_hold(&mut self, copy: usize, time_us: u64, waited_us: u64) {
        let due_us = self.due_everywhere_us() + EARLY_WAIT_US.saturating_sub(waited_us);
        let desk = &mut self.desks[copy];
        desk.held_due_us = desk.held_due_us.filter(|_| waited_us > 0).into_iter().chain([due_us]).min();
        if waited_us >= EARLY_WAIT_US {
            desk.held_from_us = desk.held_from_us.into_iter().chain([time_us]).min();
        }
    }

    fn due_everywhere_us(&self) -> u64 {
        let running = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        running.map(|it| it.server.status().time_us + MAX_AHEAD_US - EARLY_WAIT_US).min().unwrap_or(0)
    }

    /// Finds the own edits that a freshly loaded layout lacks, that a node has held, and that some server's time has yet to come to.
    fn note_withdrawn(&mut self, copy: usize) {
        let Some(held_from_us) = self.desks[copy].held_from_us else { return };
        let (due_us, desk) = (self.due_everywhere_us(), &mut self.desks[copy]);
        // The servers' time can come right before a relay or the copy has heard so.
        let due_us = desk.held_due_us.take().map_or(due_us, |it| it.min(due_us));
        let shown_us = desk.copy().layout().latest_time().max(due_us).max(held_from_us - 1);
        for &edit in desk.own.iter().filter(|&&edit| self.history.edits[edit].edit.time > shown_us) {
            desk.withdrawn.grow_and_insert(edit);
            self.history.withdrawn.grow_and_insert(edit);
        }
        desk.holds.edits.difference_with(&desk.withdrawn);
    }

    /// Works out what a copy holds now that its vector has moved, and checks that against what it held.
    fn take_stock(&mut self, copy: usize, has_met_twin: bool, events: &[CopyEvent]) -> Checked {
        let desk = &mut self.desks[copy];
        let mut holds = desk.fed(&self.history)?;
        let is_colleagues = |edit: usize| !desk.own.contains(&edit);
        if desk.passed.is_some_and(|it| it.0 > 0)
            && holds.edits.difference(&desk.holds.edits).any(is_colleagues)
        {
            self.tally.path("an edit passed a large one");
        }
        if desk.passed.is_some_and(|it| it.1 > desk.holds.rulings) {
            self.tally.path("a ruling passed a large edit");
        }
        let shelf = desk.shelf.iter().filter(|_| desk.has_opened_apart);
        holds.edits.extend(shelf.flat_map(|it| it.acknowledged.ones()));
        if has_met_twin {
            // Its unsaved edits may be out of sight, or handed back.
            desk.holds.edits.difference_with(&desk.own.iter().copied().collect());
        } else {
            if events.iter().any(is_load) {
                let saved = desk.own.len() + desk.aside.len() - desk.copy().undelivered();
                let tickets = desk.copy.iter().flat_map(LocalCopy::saved_early);
                let early = Vec::from_iter(tickets.map(|ticket| desk.own[ticket as usize - 1]));
                for &edit in &early {
                    durability::acknowledged_is_saved(&self.history, copy, edit)?;
                }
                let tickets = desk.copy.iter().flat_map(LocalCopy::unconfirmed_early);
                let given_up = Vec::from_iter(tickets.map(|ticket| desk.own[ticket as usize - 1]));
                let is_open = |it: &usize| {
                    !early.contains(it) && !given_up.contains(it) && !desk.withdrawn.contains(*it)
                };
                let unsaved = Vec::from_iter(desk.own[saved..].iter().copied().filter(is_open));
                let layout = desk.copy.as_ref().expect("the copy is running").layout();
                let trace = |&edit: &usize| layout.trace(&self.history.edits[edit].edit);
                // A server that has yet to mend may have applied an edit without the shape that it names. The copy then
                // waits for a sync to learn of the rest.
                let lacks =
                    |edit: &usize| self.history.is_fork(&holds.edits) && trace(edit) == Trace::Lacking;
                let is_waiting = unsaved.iter().any(lacks);
                let unsaved = unsaved.into_iter().take_while(|it| !lacks(it));
                let applied =
                    Vec::from_iter(unsaved.filter(|it| !is_waiting || trace(it) != Trace::Outranked));
                convergence::applied_once(copy, &holds.edits, &applied)?;
            }
            holds.edits.extend(desk.own.iter().copied().filter(|&it| !desk.withdrawn.contains(it)));
        }
        self.tally.check("a copy is causally closed and has lost nothing");
        order::never_back(copy, &desk.holds, &holds)?;
        // A feed leaves out a side of a fork whose number it has had. A vector stands for whole batches, and so for that too.
        // So of two edits with one number, an author may have lacked either, and this copy may never be fed the other.
        let (layout, history) = (desk.copy.as_ref().expect("the copy is running").layout(), &self.history);
        let is_left_out = |&edit: &usize| {
            let Edit { writer, seq, .. } = history.edits[edit].edit;
            let is_rival = |it: usize| {
                it != edit && (history.edits[it].edit.writer, history.edits[it].edit.seq) == (writer, seq)
            };
            desk.passed.is_some()
                && history.is_forged(edit)
                && (seq <= layout.last_seq(writer) || history.saved.ones().any(is_rival))
        };
        order::causal(
            history,
            copy,
            &desk.holds,
            &holds,
            &history.saved.ones().filter(is_left_out).collect(),
        )?;
        desk.holds = holds;
        Ok(())
    }

    fn copy_event(&mut self, copy: usize, event: CopyEvent) -> Checked {
        note!(self, Story, "c{copy} {event:?}");
        if matches!(event, CopyEvent::Saved { .. }) && !self.history.deposited.is_subset(&self.history.saved)
        {
            (0..self.machines.len()).for_each(|server| self.observe_disk(server));
        }
        let is_twin = self.is_twin(copy);
        let desk = &mut self.desks[copy];
        match event {
            CopyEvent::Ready => self.check_opening(copy)?,
            CopyEvent::Stored { ticket } => {
                self.history.stored.extend(desk.own[..ticket as usize].iter().copied())
            }
            CopyEvent::TakenUp => {
                self.tally.path("a copy took up the edits that it had set aside");
                desk.own.append(&mut desk.aside);
            }
            CopyEvent::Saved { ticket, .. } | CopyEvent::Unconfirmed { ticket, .. } => {
                let edit = desk.own[ticket as usize - 1];
                desk.saved_tickets += 1;
                if let Some(shelf) = desk.shelf.as_mut().filter(|_| matches!(event, CopyEvent::Saved { .. }))
                {
                    shelf.soon_owed.grow_and_insert(edit);
                }
                ensure!(
                    ticket == desk.saved_tickets,
                    Check::Order,
                    "c{copy} had edit {edit} saved out of turn"
                );
                if matches!(event, CopyEvent::Unconfirmed { .. }) {
                    let made = |index: usize| &self.history.edits[index].edit;
                    let rests_on = |&(earlier, tickets): &(usize, usize)| {
                        ticket as usize <= tickets
                            && (made(edit).writer == made(earlier).writer && is_twin
                                || made(edit).names_any(|it| made(earlier).span().contains(&it)))
                    };
                    let is_twins =
                        |other: usize| made(other).writer == made(edit).writer && !desk.own.contains(&other);
                    let is_displaced = is_twin && self.history.saved.ones().any(is_twins);
                    let is_early = desk.withdrawn.contains(edit);
                    if is_early {
                        self.tally.path("an edit from the future was handed back");
                    }
                    let has_cause = is_displaced
                        || is_early
                        || desk.restored.contains(edit)
                        || desk.handed_back.iter().any(rests_on);
                    ensure!(has_cause, Check::Durability, "c{copy} gave up its own edit {edit}");
                    desk.handed_back.push((edit, desk.own.len()));
                    self.history.handed_back.grow_and_insert(edit);
                    self.tally.path(match is_twin {
                        true => "a twin's edit was handed back",
                        false => "an edit from a folder was unconfirmed",
                    });
                } else if let Some(mark) = self.history.marks.get(&edit) {
                    self.history.marks_saved.insert(mark.clone());
                    // A new run starts from what its server has, if that cannot prove the fork.
                    desk.told_saved.extend((!desk.restored.contains(edit)).then_some(edit));
                }
                if let CopyEvent::Saved { is_unseen, .. } = event
                    && !self.history.saved.contains(edit)
                {
                    durability::acknowledged_is_deposited(&self.history, copy, edit, is_unseen)?;
                    self.tally.path(if is_unseen {
                        "an edit was saved unseen"
                    } else {
                        "an edit was saved by proxy"
                    });
                } else if !is_twin && !desk.withdrawn.contains(edit) {
                    durability::acknowledged_is_saved(&self.history, copy, edit)?;
                }
                let server = match desk.nodes[desk.node] {
                    Callee::Server(server) => server,
                    Callee::Relay(_) => {
                        self.tally.path("an edit was acknowledged by a relay");
                        self.scenario.servers_at(desk.site)[0]
                    }
                };
                self.spring(Ambush::Acknowledgement, server);
            }
            CopyEvent::Verdict { verdict, .. } => desk.verdicts.push(*verdict),
            CopyEvent::Synced { id } => {
                for (_, mut wanted, tickets) in desk.syncs.extract_if(.., |(asked, ..)| *asked <= id) {
                    let is_kept = |&edit: &usize| {
                        !is_twin && !desk.withdrawn.contains(edit)
                            || desk.handed_back.iter().all(|it| it.0 != edit)
                    };
                    wanted.extend(desk.own[..tickets].iter().copied().filter(is_kept));
                    self.tally.check("a sync had all that it should");
                    sync::answered(&self.history, copy, &wanted, &desk.holds)?;
                    let shown = desk.copy.iter().map(|it| Shown::by(copy, it, &self.history, wanted.clone()));
                    let shown = Vec::from_iter(shown);
                    self.history.synced_inboxes.extend(shown);
                    if let Some(running) = desk.copy.as_ref().filter(|_| self.history.has_forked()) {
                        let unshown = forks::unshown_marks(&self.history, &wanted, running.layout());
                        self.history.syncs_after_forks.push((copy, unshown));
                    }
                }
            }
            CopyEvent::Checked { matched } => {
                self.tally.check("a copy's own digest check");
                ensure!(
                    matched || self.history.is_fork(&desk.holds.edits),
                    Check::Convergence,
                    "c{copy} found its digest to differ from its server's"
                );
            }
            CopyEvent::Reloaded => self.tally.path("a copy reloaded from a snapshot"),
            CopyEvent::Patched if desk.copy().undelivered() > 0 => {
                self.tally.path("a copy merged a patch beside unsaved edits")
            }
            CopyEvent::Patched => self.tally.path("a copy merged a patch"),
            CopyEvent::Connected { server } => {
                desk.node = server;
                if desk.connections.len() == 2 {
                    self.tally.path("a copy's connections changed places");
                }
                if matches!(desk.nodes[server], Callee::Server(it) if self.scenario.site_of(it) != desk.site)
                {
                    self.tally.path("a copy went to another site");
                }
            }
            CopyEvent::Disconnected { permanent, cause, .. } => {
                self.tally.path("a copy lost or left its server");
                ensure!(!permanent, Check::Liveness, "c{copy} was turned away for good: {cause}");
            }
            CopyEvent::CutOff(true) => self.tally.path("a copy was told that its site is cut off"),
            CopyEvent::Notice { .. } => self.tally.path("an author was told of an override"),
            _ => {}
        }
        Ok(())
    }
}

impl Desk {
    /// Makes the change that is under way durable.
    pub fn finish_storing(&mut self) {
        match (self.storing.take(), &mut self.folder) {
            (Some(Store::Append(records)), Some(folder)) => folder.extend(records),
            (Some(Store::Replace(records)), Some(folder)) => *folder = records,
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use loft_layout::Request;

    use super::*;

    #[test]
    fn servers_and_relays_vouch_for_the_end_of_a_journal_that_they_are_ahead_of() -> Checked {
        let (options, mut by_relay) = (crate::Options::default(), Vec::new());
        for mut world in (3_000..3_030).map(|seed| World::new(seed, &options)) {
            world.storming = false;
            world.create_nodes()?;
            world.tend_level();
            let copy = world.open_copy(0, Some(Vec::new()), None)?;
            world.run_for(3 * SECOND)?;
            world
                .edit(copy, &Request::Create { shape: "A".into(), kind: "box".into(), values: Vec::new() })?;
            let mut folder = None;
            for x in 1..=2 {
                world.run_for(50 * MS)?;
                folder.clone_from(&world.desks[copy].folder);
                world.edit(
                    copy,
                    &Request::Set { values: vec![("A.x".into(), loft_layout::Value::Number(x))] },
                )?;
            }
            world.run_for(SECOND)?;
            if Edit::journal_slot(&world.history.edits[2].bytes).is_some() {
                let next = world.open_copy(0, folder, None)?;
                world.run_for(3 * SECOND)?;
                let desk = &world.desks[next];
                assert_eq!((desk.saved_tickets, desk.handed_back.len()), (2, 0));
                by_relay.push(matches!(desk.nodes[desk.node], Callee::Relay(_)));
            }
        }
        assert!(by_relay.contains(&true) && by_relay.contains(&false), "{by_relay:?}");
        Ok(())
    }

    /// From seed 1700000892.
    #[test]
    fn an_edit_is_handed_back_by_a_time_that_the_servers_have_just_left_behind() -> Checked {
        let (options, hour_us) = (crate::Options::default(), 3_600 * SECOND);
        let mut worlds = (0..100).map(|seed| World::new(seed, &options));
        let mut world = worlds.find(|it| it.scenario.servers() == 1).unwrap();
        (world.storming, world.scenario.work_us) = (false, 300);
        world.create_server(0)?;
        let copy = world.open_copy(0, None, None)?;
        world.run_for(3 * SECOND)?;
        world.set_online(copy, false)?;
        world.desks[copy].slept_us = hour_us;
        world.edit(copy, &Request::Create { shape: "A".into(), kind: "box".into(), values: Vec::new() })?;
        world.set_online(copy, true)?;
        while world.desks[copy].held_from_us.is_none() {
            world.run_for(10)?;
        }
        world.advance_copy(copy)?;
        // The snapshot is sent by the old time, and read by the new.
        world.stall(world.connections.len() - 1, Direction::ToCopy, world.now_us() + 18 * MS);
        world.run_for(4 * MS)?;
        world.machines[0].clock_error_us = hour_us as i64;
        world.run_for(SECOND)?;
        assert_eq!(world.desks[copy].handed_back.len(), 1);
        Ok(())
    }
}
