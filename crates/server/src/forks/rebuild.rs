//! Rebuilding a layout that has every side of every fork: the trailing copy's, with all that is visible on top.
//!
//! What a patch has kept out of this server's log is read from its peers', so no cut is needed. It reads all that
//! settlement could.

use loft_settlement::Understudy;

use super::{Asked, Merge, Round};
use crate::context::Context;
use crate::fetch::{Purpose, Supply};
use crate::item::BySource;
use crate::settlement::Settlement;
use crate::shelf::Shelf;
use crate::spool::Spool;
use crate::stored::Place;
use crate::workers::{JudgeTask, LiveTask, Need, RebuildTask, TrailingTask};

/// It is stuck once no log has had anything for it, and no server has come within reach, for this many silences.
const PATIENCE_SILENCES: u64 = 5;

/// The parts of a server that a rebuild reads from.
pub(crate) struct Sources<'a> {
    pub settlement: &'a Settlement,
    pub shelf: &'a Shelf,
    pub supply: &'a mut Supply,
}

#[derive(Default)]
enum Stage {
    #[default]
    Due,
    /// For the trailing lane to end its cut.
    Asked,
    Replaying(Box<Replay>),
}

#[derive(Default)]
struct Replay {
    /// Where the trailing copy was.
    place: Place,
    merge: Merge,
    /// It starts again whenever anything comes.
    round: Round,
    next_round_us: u64,
}

pub(crate) struct Rebuild {
    /// Which lane has the understudy: the judge's, or for an audit the live one.
    purpose: Purpose,
    stage: Stage,
    moved_us: u64,
    reached: usize,
}

impl Rebuild {
    pub fn new(cx: &Context, purpose: Purpose) -> Self {
        Self { purpose, stage: Stage::Due, moved_us: cx.now_us(), reached: 0 }
    }

    /// Whether it needs something that no server in reach has.
    pub fn is_stuck(&self, cx: &Context) -> bool {
        cx.since(self.moved_us) >= PATIENCE_SILENCES * cx.config.silence_us
    }

    pub fn understudy_made(&mut self, cx: &mut Context, place: Place, understudy: Box<Understudy>) {
        if matches!(self.stage, Stage::Asked) {
            self.work(cx, RebuildTask::Begin(understudy));
            self.stage =
                Stage::Replaying(Box::new(Replay { merge: Merge::from(&place), place, ..Replay::default() }));
        }
    }

    /// Takes the answer to a read of a server's log.
    pub fn read(&mut self, cx: &Context, server: usize, spool: Spool) {
        let Stage::Replaying(replay) = &mut self.stage else { return };
        replay.round.answered(cx, server);
        if replay.merge.take(spool) {
            replay.round.start_again();
            self.moved_us = cx.now_us();
        }
    }

    /// Goes on. Once the understudy has been given all that is visible, returns the trailing copy's last ruling.
    pub fn tick(&mut self, cx: &mut Context, sources: &mut Sources) -> Option<u64> {
        let settlement = sources.settlement;
        if std::mem::replace(&mut self.reached, cx.reachable().count()) < self.reached
            || cx.is_answering(self.purpose)
        {
            self.moved_us = cx.now_us();
        }
        loop {
            let replay = match &mut self.stage {
                Stage::Replaying(replay) => replay,
                Stage::Due if settlement.is_current(cx) => {
                    self.stage = Stage::Asked;
                    cx.work(TrailingTask::Understudy(self.purpose));
                    return None;
                }
                Stage::Asked if !settlement.is_hopeless(cx) => {
                    self.moved_us = cx.now_us();
                    return None;
                }
                Stage::Due | Stage::Asked => return None,
            };
            let visible = cx.replica.visible();
            if cx.replica.ledger().rulings.epoch > replay.place.epoch {
                self.stage = Stage::Due;
                continue;
            }
            let is_busy = replay.round.is_waiting(cx, self.purpose) || cx.is_backlogged();
            let is_ahead = !visible.covers(&replay.place.done) || !visible.covers(&replay.place.judged);
            if is_busy || is_ahead || cx.now_us() < replay.next_round_us {
                return None;
            } else if replay.merge.given().covers(visible) {
                return Some(replay.place.done.rulings);
            }
            let starved = match replay.merge.next(visible) {
                Ok(task) => {
                    self.work(cx, task);
                    continue;
                }
                Err(starved) => starved,
            };
            let after = replay.merge.loaded().clone();
            let upto = visible
                .beyond(replay.merge.loaded())
                .only(|source, _| replay.merge.has_room(source, cx.config.window_bytes));
            match replay.round.ask(
                cx,
                sources,
                self.purpose,
                &Need { starved, after, upto, is_scouting: false },
            ) {
                Asked::Here(spool) => {
                    self.read(cx, cx.config.me, spool);
                    continue;
                }
                Asked::Later => {}
                Asked::Nobody => {
                    cx.starved_us = Some(cx.now_us());
                    replay.round.start_again();
                    replay.next_round_us = cx.now_us() + cx.config.request_timeout_us;
                    // Starting again is of use only if the trailing copy has got past what no log has.
                    if settlement.place().done.at(starved) > replay.merge.loaded().at(starved) {
                        self.stage = Stage::Due;
                    }
                }
            }
            return None;
        }
    }

    fn work(&self, cx: &mut Context, task: RebuildTask) {
        match self.purpose {
            Purpose::Judge => cx.work(JudgeTask::Rebuild(task)),
            _ => cx.work(LiveTask::Rebuild(task)),
        }
    }
}
