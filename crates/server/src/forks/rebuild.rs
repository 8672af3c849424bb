//! Rebuilding a layout that has every side of every fork: the trailing copy's, with all that is visible on top.
//!
//! What a patch has kept out of this server's log is read from its peers', so no cut is needed.

use std::collections::BTreeSet;
use std::sync::Arc;

use loft_layout::Understudy;
use loft_wire::Vector;

use crate::context::Context;
use crate::item::{BySource, Item};
use crate::message::{Message, Purpose};
use crate::record::Place;
use crate::request::Request;
use crate::settlement::Settlement;
use crate::shelf::Shelf;
use crate::supply::{Reader, Supply};
use crate::workers::{JudgeTask, LiveTask, RebuildTask, TrailingTask};

/// It is stuck once no log has had anything for it for this many silences.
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
    given: Vector,
    is_reading: bool,
    request: Request,
    /// The server that was last asked, and those whose logs have had nothing that comes next.
    asked: usize,
    tried: BTreeSet<usize>,
    has_moved: bool,
    next_round_us: u64,
}

pub(crate) struct Rebuild {
    /// Which lane has the understudy: the judge's, or for an audit the live one.
    purpose: Purpose,
    stage: Stage,
    moved_us: u64,
}

impl Rebuild {
    pub fn new(cx: &Context, purpose: Purpose) -> Self {
        Self { purpose, stage: Stage::Due, moved_us: cx.now_us() }
    }

    /// Whether it needs something that no server in reach has.
    pub fn is_stuck(&self, cx: &Context) -> bool {
        cx.since(self.moved_us) >= PATIENCE_SILENCES * cx.config.silence_us
    }

    pub fn understudy_made(&mut self, cx: &mut Context, place: Place, understudy: Box<Understudy>) {
        if matches!(self.stage, Stage::Asked) {
            self.work(cx, RebuildTask::Begin(understudy));
            self.stage =
                Stage::Replaying(Box::new(Replay { given: place.done.clone(), place, ..Replay::default() }));
        }
    }

    /// Takes the answer to a read of a server's log, and goes on with the items that come next.
    pub fn read(&mut self, cx: &mut Context, server: usize, id: u64, mut items: Vec<Arc<Item>>) {
        let Stage::Replaying(replay) = &mut self.stage else { return };
        if server == cx.config.me {
            replay.is_reading = false;
        } else {
            replay.request.answered(server, Some(id));
        }
        let (goal, are_judged) = (replay.goal(cx), !replay.given.covers(&replay.place.judged));
        items.retain(|item| {
            let is_next = item.is_in(&goal) && item.follows(&replay.given);
            if is_next {
                replay.given.raise(item.source(), item.seq());
            }
            is_next
        });
        if !items.is_empty() {
            replay.tried.remove(&server);
            (replay.has_moved, self.moved_us) = (true, cx.now_us());
            self.work(cx, RebuildTask::Replay { items, are_judged });
        }
    }

    /// Goes on. Once the understudy has been given all that is visible, returns the trailing copy's last ruling.
    pub fn tick(&mut self, cx: &mut Context, sources: &mut Sources) -> Option<u64> {
        let settlement = sources.settlement;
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
            let is_busy = replay.is_reading || replay.request.is_open(cx) || cx.is_backlogged();
            let is_ahead = !visible.covers(&replay.place.done) || !visible.covers(&replay.place.judged);
            if is_busy || is_ahead || cx.now_us() < replay.next_round_us {
                return None;
            } else if replay.given.covers(visible) {
                return Some(replay.place.done.rulings);
            }
            let Some((server, upto)) = replay.next_read(cx) else {
                replay.tried.clear();
                if std::mem::take(&mut replay.has_moved) {
                    continue;
                }
                replay.next_round_us = cx.now_us() + cx.config.request_timeout_us;
                if !replay.given.covers(&settlement.place().done) {
                    self.stage = Stage::Due;
                }
                return None;
            };
            let (purpose, after) = (self.purpose, replay.given.clone());
            replay.asked = server;
            replay.tried.insert(server);
            if server != cx.config.me {
                let id = replay.request.open(cx, server, 1);
                cx.send(server, Message::Ask { id, purpose, after, upto: Some(upto) });
                return None;
            }
            match sources.supply.read(cx, sources.shelf, Reader { server, purpose, id: 0 }, after, upto) {
                Some(items) => self.read(cx, server, 0, items),
                None => replay.is_reading = true,
            }
        }
    }

    fn work(&self, cx: &mut Context, task: RebuildTask) {
        match self.purpose {
            Purpose::Judge => cx.work(JudgeTask::Rebuild(task)),
            _ => cx.work(LiveTask::Rebuild(task)),
        }
    }
}

impl Replay {
    /// An edit may be in two batches, and only the first ruling to depend on either has its verdicts. And a ruling
    /// takes a twin's edit for one that it has judged, if the two have one time. So what has been judged comes first.
    fn goal(&self, cx: &Context) -> Vector {
        let ledger = cx.replica.ledger();
        let mut ruled = ledger.rulings.judged.clone();
        ruled.rulings = ledger.rulings.count;
        let goals = [&self.place.judged, &ruled];
        goals.into_iter().find(|goal| !self.given.covers(goal)).unwrap_or(&ledger.vector).clone()
    }

    /// A server that has yet to be tried, and what its log may have of the goal.
    fn next_read(&self, cx: &Context) -> Option<(usize, Vector)> {
        let (goal, me) = (self.goal(cx), cx.config.me);
        let supply = |server: usize| {
            let (floor, offer) = match server == me {
                true => (cx.replica.floor(), cx.replica.visible()),
                false => (&cx.peers[server].floor, cx.offer_of(server)),
            };
            let mut part = goal.only(|source, _| self.given.at(source) >= floor.at(source));
            part.meet(offer);
            part
        };
        let may_help = |server: &usize| !self.tried.contains(server) && !self.given.covers(&supply(*server));
        let last = cx.reachable().find(|&peer| peer == self.asked).filter(|_| self.has_moved);
        let server = last.into_iter().chain([me]).find(may_help);
        let server = server.or_else(|| self.request.choose(cx, cx.reachable().filter(may_help)))?;
        Some((server, supply(server)))
    }
}
