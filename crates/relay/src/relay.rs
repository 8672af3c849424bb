//! The relay's interface, and the order in which it does its work.

use loft_copy::Dialer;
use loft_copy::pair::Redial;
use loft_copy::wait::{Phase, time_to_save_us};
use loft_server::serving::{Audience, Host, Spread, Vetted};
use loft_wire::{ErrorKind, FromRelay, Hello, Suspects, Tally, ToCopy, ToServer};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::desk::Desk;
use crate::fetch::Fetch;
use crate::unsaved::Unsaved;
use crate::{Action, Config, CopyId, Link, Notice, Purpose, Status};

/// A relay puts up with this many times the copies of another.
const UNEVENNESS: usize = 2;
const LOAD_INTERVAL_US: u64 = 250_000;
const FETCH_RETRY_US: u64 = 50_000;

/// A connection to a server.
pub(crate) type Uplink = loft_copy::Uplink<ServerSays>;

#[derive(Default)]
pub(crate) struct ServerSays {
    /// The server's id for the last mark.
    pub marked: Option<u64>,
    /// The writers whose saved edits its server's layout may lack.
    pub unmended: Suspects,
    /// Whether its server says that another is missing.
    pub has_missing: bool,
}

/// The message that a frame completes. An error is why the connection must end.
pub(crate) fn hear(uplink: &mut Uplink, now_us: u64, frame: &[u8]) -> Result<Option<ToCopy>, String> {
    match uplink.hear(now_us, frame).map_err(|error| error.to_string())? {
        Some(ToCopy::Error { message, .. }) => Err(message),
        message => Ok(message),
    }
}

/// One relay of one layout. Every `now_us` is the driver's monotonic clock, from any epoch.
pub struct Relay {
    pub(crate) desk: Desk,
    pub(crate) audience: Audience,
    pub(crate) dialer: Dialer,
    pub(crate) random: ChaCha8Rng,
    pub(crate) uplink: Option<Uplink>,
    /// There is one only beside an uplink that is live.
    pub(crate) second: Option<Uplink>,
    pub(crate) redial: Redial,
    /// The second connection is to become the first, once it is live.
    pub(crate) wants_to_move: bool,
    /// Whether a server has given it a tally to start from.
    pub(crate) has_feed: bool,
    /// When it last had a server.
    served_us: u64,
    /// When an edit was last saved, or none was waiting to be.
    saved_us: u64,
    /// Why it takes no copies.
    problem: Option<String>,
    last_cause: String,
    fetch: Option<Fetch>,
    next_fetch_us: u64,
    pub(crate) cut_off: bool,
    /// Its server's time is well behind the one by which it has taken edits.
    pub(crate) is_ahead_in_time: bool,
    pub(crate) marks: u64,
    pub(crate) awaits_verdicts: bool,
    /// Its own copies, and the fewest that any relay of the site had at the same time.
    pub(crate) loads: Option<(usize, usize)>,
    spread: Spread,
    next_load_us: u64,
    next_tick_us: u64,
}

impl Relay {
    /// A relay that will look for a server.
    ///
    /// # Panics
    /// If `config.servers` is 0.
    pub fn new(config: Config, now_us: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(config.seed);
        Self {
            dialer: Dialer::new(config.servers, 0, 0, &mut random),
            desk: Desk::new(config, now_us),
            audience: Audience::default(),
            random,
            uplink: None,
            second: None,
            redial: Redial::default(),
            wants_to_move: false,
            has_feed: false,
            served_us: now_us,
            saved_us: now_us,
            problem: Some("the relay is starting".into()),
            last_cause: "no answer yet".into(),
            fetch: None,
            next_fetch_us: now_us,
            cut_off: false,
            is_ahead_in_time: false,
            marks: 0,
            awaits_verdicts: false,
            loads: None,
            spread: Spread::default(),
            next_load_us: now_us,
            next_tick_us: now_us,
        }
    }

    /// Takes the first message of a copy. The driver has checked its version, secret and layout.
    pub fn handle_hello(&mut self, now_us: u64, copy: CopyId, hello: Hello) {
        self.set_now(now_us);
        self.desk.level = hello.permit.iter().map(|it| it.level).fold(self.desk.level, Ord::max);
        match &self.problem {
            Some(problem) => self.desk.refuse(copy, ErrorKind::Unavailable, problem.clone()),
            // Its last server may have died with another site's edits that the next one lacks. A copy that was shown
            // those could not save until they came again.
            None if !self.is_live() => {
                self.desk.refuse(copy, ErrorKind::Unavailable, "the relay is changing its server".into())
            }
            // So may the server of its second connection.
            None if self.is_ahead_of_its_servers() => {
                self.desk.refuse(copy, ErrorKind::Unavailable, "the relay's server is behind it".into())
            }
            None => self.audience.hello(&mut self.desk, copy, hello),
        }
    }

    /// Takes a later message. One for a connection that has been closed is ignored.
    pub fn handle_copy(&mut self, now_us: u64, copy: CopyId, message: ToServer) {
        self.set_now(now_us);
        self.audience.handle(&mut self.desk, copy, message);
    }

    /// Takes the outcome of an [`Action::Vet`].
    pub fn handle_vetted(&mut self, now_us: u64, copy: CopyId, edits: Result<Vec<Vetted>, String>) {
        self.set_now(now_us);
        self.audience.vetted(&mut self.desk, copy, edits);
    }

    /// Forgets a connection that the copy or the driver has closed.
    pub fn handle_copy_closed(&mut self, copy: CopyId) {
        self.audience.forget(copy);
    }

    /// Takes a frame from a server.
    pub fn handle_frame(&mut self, now_us: u64, link: Link, frame: &[u8]) {
        self.set_now(now_us);
        let mut outcome = Ok(());
        if let Some(mut uplink) = self.uplink.take_if(|it| it.link == link) {
            outcome = self.receive(&mut uplink, frame);
            self.uplink = Some(uplink);
        } else if self.second.as_ref().is_some_and(|it| it.link == link) {
            outcome = self.receive_second(frame);
        } else if let Some(fetch) = self.fetch.as_mut().filter(|it| it.uplink.link == link && !it.is_complete)
        {
            outcome = fetch.receive(now_us, frame);
        }
        if let Err(cause) = outcome {
            self.handle_closed(now_us, link, &cause);
        }
    }

    /// Takes the end of a connection to a server, or the failure to open it.
    pub fn handle_closed(&mut self, now_us: u64, link: Link, cause: &str) {
        self.set_now(now_us);
        if self.uplink.as_ref().is_some_and(|it| it.link == link) {
            self.leave_server(cause);
        } else if self.second.as_ref().is_some_and(|it| it.link == link) {
            self.give_up_second();
        } else if self.fetch.as_ref().is_some_and(|it| it.uplink.link == link && !it.is_complete) {
            self.abandon_fetch();
        }
    }

    /// Chooses among these servers from now on, by the driver's indices.
    ///
    /// # Panics
    /// If there are none.
    pub fn set_servers(&mut self, servers: &[usize]) {
        if self.second.as_ref().is_some_and(|it| !servers.contains(&it.node)) {
            self.close_second();
        }
        if !servers.contains(&self.dialer.server()) {
            self.leave_server("the server has left the cluster");
        }
        self.dialer.set_nodes(&[], servers, &[], &mut self.random);
    }

    /// Acts on the inputs since the last call and on the time, and returns what the driver must do.
    pub fn poll(&mut self, now_us: u64) -> Vec<Action> {
        self.set_now(now_us);
        self.audience.poll_edits(&mut self.desk);
        self.poll_uplink();
        if let Some(uplink) = self.uplink.as_ref().filter(|it| it.phase == Phase::Live) {
            self.audience.set_unmended(&mut self.desk, &uplink.own.unmended);
            self.audience.set_missing(&mut self.desk, uplink.own.has_missing);
        }
        self.finish_fetch();
        self.audience.poll(&mut self.desk);
        if let Some(uplink @ Uplink { phase: Phase::Live, .. }) = &self.uplink {
            let readings = self.desk.readings.take_unsent();
            self.desk.say(uplink, readings);
        }
        if self.desk.wants_snapshot && self.fetch.is_none() && self.is_live() && now_us >= self.next_fetch_us
        {
            self.desk.wants_snapshot = false;
            self.fetch =
                Some(Fetch::new(self.desk.dial(self.dialer.server(), Purpose::Snapshot, false, false)));
        }
        if now_us >= self.next_tick_us {
            self.next_tick_us = now_us + self.desk.config.limits.tick_us;
            self.tick();
        }
        std::mem::take(&mut self.desk.actions)
    }

    /// When to poll next if no input comes first. Hand over any waiting frames before that.
    pub fn next_deadline_us(&self) -> u64 {
        let uplink_us = self.deadline().map_or(self.dialer.retry_us, |(at_us, _)| self.dialer.timer(at_us));
        self.audience.deadline_us().unwrap_or(u64::MAX).min(uplink_us).min(self.next_tick_us)
    }

    /// Takes how much it is to gather before it sends.
    pub fn set_beat(&mut self, beat: loft_server::Beat) {
        self.desk.config.limits.beat = beat;
    }

    /// Its server, its copies, and what it has done.
    pub fn status(&self) -> Status {
        Status {
            problem: self.problem.clone(),
            server: self.is_live().then(|| self.dialer.server()),
            copies: self.audience.count(),
            visible: self.desk.compact_visible(),
            latest_us: self.desk.tally.latest_us,
            unsaved: self.desk.unsaved.len(),
            ..self.desk.counts.clone()
        }
    }

    /// The memory that its recent feed takes.
    pub fn feed_bytes(&self) -> usize {
        self.audience.feed_bytes()
    }

    /// A long pause cannot be told from a jump of the clock, nor can what waited in a connection say which it was. So the
    /// relay then tells no time until it has a new connection.
    fn set_now(&mut self, now_us: u64) {
        self.desk.now_us = now_us;
        let has_lost_count = self.desk.clock.would_lose_count(now_us);
        self.desk.clock.watch(now_us);
        if has_lost_count && self.uplink.is_some() {
            self.start_afresh("the relay was paused, or its clock jumped");
        } else if std::mem::take(&mut self.is_ahead_in_time) {
            self.start_afresh("the relay's time was ahead of its server's");
        }
    }

    /// Ends every connection, and drops the edits that it holds.
    fn start_afresh(&mut self, cause: &str) {
        self.close_second();
        self.leave_server(cause);
        self.give_up();
    }

    fn is_live(&self) -> bool {
        self.uplink.as_ref().is_some_and(|it| it.phase == Phase::Live)
    }

    fn has_live_second(&self) -> bool {
        self.second.as_ref().is_some_and(|it| it.phase == Phase::Live)
    }

    /// Whether a connection that has ended brought something that the remaining one has yet to.
    fn is_ahead_of_its_servers(&self) -> bool {
        !self.has_live_second() && self.uplink.as_ref().is_some_and(|it| !it.arrears.is_clear())
    }

    /// When to give up on the server, and what it will then have failed to do.
    fn deadline(&self) -> Option<(u64, &'static str)> {
        let (uplink, config) = (self.uplink.as_ref()?, &self.desk.config);
        let wait = uplink.wait(self.desk.unsaved.size_bytes(), self.dialer.slowness());
        let patience = uplink.patience(self.second.as_ref(), &self.dialer);
        Some(wait.deadline(config.silence_us, config.stall_us, patience))
    }

    fn poll_uplink(&mut self) {
        let has_saved = self.desk.unsaved.drop_saved(self.desk.now_us, &self.desk.tally);
        self.tend_second();
        let (now_us, desk) = (self.desk.now_us, &mut self.desk);
        if has_saved || desk.unsaved.len() == 0 {
            self.saved_us = now_us;
        }
        if let Some(uplink @ Uplink { phase: Phase::Live, .. }) = &mut self.uplink {
            (self.served_us, self.problem) = (now_us, None);
            if has_saved || desk.unsaved.len() == 0 {
                self.dialer.succeed(now_us);
            }
            if has_saved || !desk.unsaved.is_in_flight() {
                uplink.progress_us = now_us;
            }
            let edits = desk.unsaved.take_unsent(false, &uplink.arrears);
            let sync = desk.syncs.take_due().map(|id| ToServer::Sync { id });
            let load = (now_us >= self.next_load_us).then(|| {
                self.next_load_us = now_us + LOAD_INTERVAL_US;
                ToServer::Relay(FromRelay::Load { copies: self.audience.count() })
            });
            desk.say(uplink, edits.into_iter().chain(sync).chain(load.clone()));
            if let Some(uplink @ Uplink { phase: Phase::Live, .. }) = &self.second {
                let spares = desk.unsaved.take_unsent(true, &uplink.arrears);
                desk.say(uplink, spares.into_iter().chain(load));
            }
        }
        if let Some((deadline_us, cause)) = self.deadline()
            && self.dialer.expire(now_us, deadline_us)
        {
            self.close_second();
            self.leave_server(cause);
        }
        if self.uplink.is_none() && now_us >= self.dialer.retry_us {
            if now_us >= self.served_us + self.desk.config.forget_us && self.problem.is_some() {
                (self.desk.tally, self.audience, self.has_feed) =
                    (Tally::default(), Audience::default(), false);
            }
            self.uplink = Some(self.desk.dial(self.dialer.server(), Purpose::Feed, self.has_feed, false));
        }
    }

    /// The second connection takes the first's place if it can.
    pub(crate) fn leave_server(&mut self, cause: &str) {
        let Some(uplink) = self.uplink.take() else { return };
        let left = Notice::Left(self.dialer.server(), cause.into());
        self.desk.actions.extend([Action::HangUp(uplink.link), Action::Notice(left)]);
        self.desk.unsaved.disconnect();
        self.desk.syncs.disconnect();
        self.desk.readings.disconnect();
        self.abandon_fetch();
        (self.last_cause, self.loads) = (cause.into(), None);
        let (now_us, silence_us) = (self.desk.now_us, self.desk.config.silence_us);
        if self.second.as_ref().is_some_and(|it| it.can_take_over(now_us, silence_us)) {
            self.redial.fail(now_us, uplink.node, uplink.dialled_us, &mut self.random);
            return self.change_places();
        }
        self.close_second();
        self.wants_to_move = false;
        self.dialer.fail(now_us, &mut self.random);
    }

    /// A fetched snapshot may be a little ahead of the feed, and is shown to nobody until that has passed it.
    fn finish_fetch(&mut self) {
        let desk = &mut self.desk;
        if let Some(fetch) = self.fetch.take_if(|it| it.is_complete && desk.visible().covers(&it.vector)) {
            desk.actions.push(Action::HangUp(fetch.uplink.link));
            desk.counts.snapshots_fetched += 1;
            self.audience.snapshot_made(desk, desk.expand(&fetch.vector), fetch.mended_upto, fetch.frames);
        }
    }

    fn abandon_fetch(&mut self) {
        if let Some(fetch) = self.fetch.take() {
            self.desk.actions.push(Action::HangUp(fetch.uplink.link));
            self.next_fetch_us = self.desk.now_us + FETCH_RETRY_US;
            self.audience.snapshot_failed(&mut self.desk);
        }
    }

    /// Sends the copies away. They have their unsaved edits, and will send them elsewhere.
    fn give_up(&mut self) {
        let problem = format!("the relay has no server: {}", self.last_cause);
        self.audience.close_all(&mut self.desk, &problem);
        self.desk.unsaved = Unsaved::default();
        if self.problem.replace(problem).is_none() {
            self.desk.actions.push(Action::Notice(Notice::GaveUp));
        }
    }

    fn tick(&mut self) {
        let now_us = self.desk.now_us;
        if self.fetch.as_ref().is_some_and(|fetch| fetch.is_overdue(now_us)) {
            self.abandon_fetch();
        }
        let (config, unsaved_bytes) = (&self.desk.config, self.desk.unsaved.size_bytes());
        if now_us >= self.saved_us + config.forget_us + time_to_save_us(unsaved_bytes) && unsaved_bytes > 0 {
            self.start_afresh("no server saves the relay's edits");
        } else if now_us >= self.served_us + config.give_up_us {
            self.give_up();
        }
        let Self { desk, audience, .. } = self;
        audience.expire(desk);
        desk.syncs.retain(|copy| audience.has(copy));
        desk.readings.retain(|copy, ticket| audience.awaits_page(copy, ticket));
        let (copies, least) = self.loads.unzip();
        // Copies draw their relays at random, and each move holds one up, so chance alone must not cause any.
        let least = least.map(|least| least.saturating_mul(UNEVENNESS));
        if self.spread.should_shed(now_us, copies.unwrap_or(0).min(audience.count()), least) {
            let syncing: Vec<CopyId> = audience.at_rest(desk).filter(|&copy| desk.syncs.has(copy)).collect();
            audience.nudge(desk, |copy| !syncing.contains(&copy));
        }
        audience.keep_alive(desk, self.cut_off);
    }
}
