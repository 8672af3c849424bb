//! Opening from a stored copy: as a cache while some node serves, and apart once none does.

use bytes::Bytes;
use loft_layout::{DecodeError, Writer};
use loft_wire::{LACKS_EDITS, Vector};

use super::{Keeper, Owner, StoredCopy};
use crate::connection::Failure;
use crate::receive::Reload;
use crate::state::State;
use crate::wait::Phase;
use crate::{Config, Event, LocalCopy, Record};

/// The longest that a copy which could open apart waits for a node to answer.
const PATIENCE_US: u64 = 3_000_000;
/// And then for the layout, which a node holds back while it may lack this folder's saved edits.
const HELD_PATIENCE_US: u64 = 10_000_000;

/// A stored copy, until the layout is open.
#[derive(Clone)]
pub(crate) struct Opening {
    pub(crate) stored: StoredCopy,
    /// Hellos ask only for the feed since. That ends when a node lacks some of it.
    is_offered: bool,
    /// What each record of the journal rests on, and how many edits it has.
    records: Vec<(Vector, usize)>,
    /// Since when no node has served, and how many have been tried.
    unserved_us: u64,
    failures: usize,
    has_tried_all: bool,
}

impl Opening {
    /// How many restored edits there are, up to the last that rests on more than is stored.
    pub(super) fn beyond(&self) -> usize {
        let holds = self.stored.holds();
        self.records.iter().rev().skip_while(|(needs, _)| holds.covers(needs)).map(|(_, edits)| edits).sum()
    }

    pub(super) fn join_sides(&mut self, writers: &[Writer]) -> Option<Bytes> {
        self.stored.join_sides(writers, &Vec::from_iter(self.records.iter().map(|it| it.0.clone())))
    }
}

impl LocalCopy {
    /// Like [`new`](Self::new), for a copy that stores the layout, and goes on from what earlier runs have `stored`.
    pub fn resume(
        config: Config,
        restored: Vec<Record>,
        (owner, stored): (Owner, Option<StoredCopy>),
        now_us: u64,
    ) -> Result<Self, DecodeError> {
        let keeper = Keeper::new(owner, stored.as_ref());
        let state = stored.map_or(State::Empty, |stored| {
            State::Stored(Box::new(Opening {
                stored,
                is_offered: true,
                records: restored.iter().map(|it| (it.needs.clone(), it.edits.len())).collect(),
                unserved_us: now_us,
                failures: 0,
                has_tried_all: false,
            }))
        });
        let mut copy = Self::new(config, restored, now_us)?;
        (copy.keeper, copy.state) = (Some(keeper), state);
        Ok(copy)
    }

    /// What a hello says that the copy has, while that is only stored.
    pub(crate) fn offered(&self) -> Option<&Vector> {
        self.state.stored().filter(|it| it.is_offered).map(|it| &it.stored.feed.holds)
    }

    /// Loads what is stored, or else forgets it.
    pub(crate) fn load_stored(&mut self) -> Result<Reload, Failure> {
        let loaded = self.state.stored().expect("a copy is stored").stored.load();
        let mut reload = loaded.map_err(|failure| {
            self.state.drop_stored();
            Failure::own(&format!("the stored copy cannot be used: {}", failure.cause))
        })?;
        reload.source.vector.clone_from(&reload.vector);
        self.has_retired = true;
        Ok(reload)
    }

    /// When to stop waiting for a node that has not answered, or sends no layout.
    pub(crate) fn opening_timer(&self) -> Option<u64> {
        let opening = self.state.stored().filter(|_| self.keeper.is_some())?;
        match self.connection.as_ref().filter(|it| it.own.answered_us.is_some()) {
            Some(it) => (it.phase == Phase::CatchingUp).then_some(it.progress_us + HELD_PATIENCE_US),
            None => Some(opening.unserved_us + PATIENCE_US),
        }
    }

    /// Takes the failure of a connection, before the dialer moves on.
    pub(crate) fn note_unserved(&mut self, now_us: u64, failure: &Failure) {
        let State::Stored(opening) = &mut self.state else { return };
        if failure.permanent || failure.cause == LACKS_EDITS {
            (opening.unserved_us, opening.failures, opening.is_offered) = (now_us, 0, false);
            return;
        }
        opening.failures += 1;
        let Config { servers, far, .. } = self.config;
        opening.has_tried_all = opening.failures >= servers - far && (far == 0 || self.dialer.is_far());
    }

    /// Opens the layout apart, if it is time to.
    pub(crate) fn tend_opening(&mut self, now_us: u64, is_offline: bool) {
        let Some((opening, timer_us)) = self.state.stored().zip(self.opening_timer()) else { return };
        if !(is_offline || opening.has_tried_all || now_us >= timer_us) {
            return;
        }
        if self.connection.is_some() {
            self.fail_over(now_us, "the server has not answered".into());
        }
        let Ok(mut reload) = self.load_stored() else { return };
        let opening = self.state.drop_stored().expect("it has just been loaded");
        let (beyond, stored) = (opening.beyond(), opening.stored);
        super::held::show_own(&mut reload.layout, stored.acknowledged());
        let needs = self.trial.waived.take().unwrap_or_else(|| std::mem::take(&mut self.needs));
        if beyond > 0 {
            self.set_first_aside(needs, beyond);
        }
        stored.level.into_iter().for_each(|level| self.hear_level(level));
        let written = stored.feed.written;
        self.events.push_back(Event::OpensApart { stored_us: written.date_us });
        self.clock.resume(now_us, written.server_us, self.date_us.saturating_sub(written.date_us));
        self.keep_loaded(now_us, &mut reload);
        self.keeper.iter_mut().for_each(|keeper| keeper.build_on(&stored));
        self.needs = stored.needs();
        let writers = stored.lasts_of(self.outbox.writers(), stored.acknowledged());
        // An error would only end a connection.
        _ = self.take_over(now_us, reload, writers);
    }
}
