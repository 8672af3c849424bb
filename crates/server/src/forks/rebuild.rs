//! Rebuilding a layout that has every side of every fork: the trailing copy's, with all that is visible on top.
//!
//! What a patch has kept out of this server's log is read from its peers', so no cut is needed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use loft_layout::Understudy;
use loft_wire::Vector;

use crate::context::Context;
use crate::item::{BySource, Item, Source};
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
    /// What has been read, and those of it that wait for another source. No more is read of a source while any wait.
    loaded: Vector,
    waiting: BTreeMap<Source, VecDeque<Arc<Item>>>,
    is_reading: bool,
    request: Request,
    /// The servers that have been asked since anything last came.
    tried: BTreeSet<usize>,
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
            self.stage = Stage::Replaying(Box::new(Replay {
                given: place.done.clone(),
                loaded: place.done.clone(),
                place,
                ..Replay::default()
            }));
        }
    }

    /// Takes the answer to a read of a server's log.
    pub fn read(&mut self, cx: &Context, server: usize, id: u64, items: Vec<Arc<Item>>) {
        let Stage::Replaying(replay) = &mut self.stage else { return };
        if server == cx.config.me {
            replay.is_reading = false;
        } else {
            replay.request.answered(server, Some(id));
        }
        for item in items {
            if item.extends(&replay.loaded) {
                replay.loaded.raise(item.source(), item.seq());
                replay.waiting.entry(item.source()).or_default().push_back(item);
                replay.tried.clear();
                self.moved_us = cx.now_us();
            }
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
            let are_judged = !replay.given.covers(&replay.place.judged);
            let items = replay.take_next(cx);
            if !items.is_empty() {
                self.work(cx, RebuildTask::Replay { items, are_judged });
                continue;
            }
            let Some((server, upto)) = replay.next_read(cx) else {
                replay.tried.clear();
                replay.next_round_us = cx.now_us() + cx.config.request_timeout_us;
                if !replay.given.covers(&settlement.place().done) {
                    self.stage = Stage::Due;
                }
                return None;
            };
            let (purpose, after) = (self.purpose, replay.loaded.clone());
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

    /// The items of the goal that need wait no longer, in causal order.
    fn take_next(&mut self, cx: &Context) -> Vec<Arc<Item>> {
        let (goal, mut items) = (self.goal(cx), Vec::new());
        // An item names a ruling in place of the streams that it has sealed. The trailing copy may have passed
        // that ruling without their batches.
        let lacks_judged = !self.given.covers(&self.place.judged);
        let is_next = |item: &Item, given: &Vector| {
            item.is_in(&goal)
                && item.follows(given)
                && (!lacks_judged || given.covers(&cx.replica.ledger().expand(item.deps())))
        };
        while let Some(item) =
            self.waiting.values_mut().find_map(|queue| queue.pop_front_if(|item| is_next(item, &self.given)))
        {
            self.given.raise(item.source(), item.seq());
            items.push(item);
        }
        self.waiting.retain(|_, queue| !queue.is_empty());
        items
    }

    /// A server that has yet to be tried, and what its log may have of the goal.
    fn next_read(&self, cx: &Context) -> Option<(usize, Vector)> {
        let (goal, me) = (self.goal(cx), cx.config.me);
        let supply = |server: usize| {
            let (floor, offer) = match server == me {
                true => (cx.replica.floor(), cx.replica.visible()),
                false => (&cx.peers[server].floor, cx.offer_of(server)),
            };
            let mut part = goal.only(|source, _| {
                !self.waiting.contains_key(&source) && self.given.at(source) >= floor.at(source)
            });
            part.meet(offer);
            part
        };
        let may_help = |server: &usize| !self.tried.contains(server) && !self.given.covers(&supply(*server));
        let server = Some(me).filter(may_help);
        let server = server.or_else(|| self.request.choose(cx, cx.reachable().filter(may_help)))?;
        Some((server, supply(server)))
    }
}
