//! The order of an import's edits. Its driver makes them under one writer that does nothing else.

use std::collections::VecDeque;

use loft_layout::{Hanging, Id, ImportStep, Layout, Load, Reason, Refusal, Request, Writer};

use super::given_up;
use super::rehearsal::{GESTURE, LOAD_WEIGHT};
use crate::Share;

/// It waits while the arbiter is this far behind.
const MOST_UNJUDGED: usize = 100_000;

/// What a [`Delivery`] asks of its driver.
#[derive(Debug)]
pub enum Next {
    /// To make this edit before it asks again. After a refusal, it is over.
    Make(Request),
    /// To ask again once a ruling has come.
    Wait,
    /// Nothing: the import shows for good.
    Done,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Rehearsed,
    Loading,
    Raising,
}

/// An import that has been rehearsed, and is on its way.
#[derive(Clone)]
pub struct Delivery {
    stage: Stage,
    loads: VecDeque<Load>,
    /// What its last edit defines.
    ties: Vec<Request>,
    given: usize,
    /// Of the loads that have been made.
    times: Vec<u64>,
    /// How many edits other writers had made when it last looked.
    others_edits: Option<u64>,
    share: Share,
    /// The sum of its intervals.
    elapsed_us: u64,
}

impl Delivery {
    pub(super) fn new(loads: Vec<Load>, ties: Vec<Request>) -> Self {
        Self {
            stage: Stage::Rehearsed,
            loads: loads.into(),
            ties,
            given: 0,
            times: Vec::new(),
            others_edits: None,
            share: Share::default(),
            elapsed_us: 0,
        }
    }

    /// How many loads it has given out, and of how many.
    pub fn progress(&self) -> (usize, usize) {
        (self.given, self.given + self.loads.len())
    }

    /// How long after one call of [`next`](Self::next) the next may be.
    pub fn interval_us(&self) -> u64 {
        Share::time_for_us(LOAD_WEIGHT, self.share.has_company(self.elapsed_us))
    }

    /// The memory that its loads take.
    pub fn size_bytes(&self) -> usize {
        self.loads.iter().map(|load| load.rehearsed.len()).sum()
    }

    /// Its first edit, which [`next`](Self::next) gives otherwise.
    pub fn start(&mut self) -> Request {
        self.stage = Stage::Loading;
        Request::Import(ImportStep::Lower).in_gesture(GESTURE)
    }

    /// What to do, given a layout that has all the writer's edits.
    pub fn next(&mut self, layout: &Layout, writer: Writer) -> Result<Next, Refusal> {
        let others =
            layout.last_edits().filter(|it| it.0 != writer).fold(0, |sum, it| it.1.wrapping_add(sum));
        self.elapsed_us += self.interval_us();
        if self.others_edits.replace(others).is_some_and(|before| before != others) {
            self.share.note_company(self.elapsed_us);
        }
        Ok(match (self.stage, layout.curtain_of(writer).map(|it| (it.hanging, it.id))) {
            (Stage::Rehearsed, _) => Next::Make(self.start()),
            (Stage::Loading, Some((Hanging::Down, _))) if layout.unjudged_count() > MOST_UNJUDGED => {
                Next::Wait
            }
            (Stage::Loading, Some((Hanging::Down, curtain))) => {
                Next::Make(self.after(curtain, layout.last_time(writer)))
            }
            (Stage::Raising, Some((Hanging::Pending, _))) => Next::Wait,
            (Stage::Raising, Some((Hanging::Raised, curtain))) => {
                Next::Make(Request::Import(ImportStep::Sweep(curtain, 1)))
            }
            (Stage::Raising, None) => Next::Done,
            _ => return Err(forestalled(layout, writer).unwrap_or_else(given_up)),
        })
    }

    /// The edit that follows one of this time.
    fn after(&mut self, curtain: Id, time_us: u64) -> Request {
        self.times.resize(self.given, time_us);
        let Some(load) = self.loads.pop_front() else {
            self.stage = Stage::Raising;
            let requests =
                [Request::Import(ImportStep::Raise(curtain, true))].into_iter().chain(self.ties.drain(..));
            return Request::Batch(requests.collect()).in_gesture(GESTURE);
        };
        self.given += 1;
        Request::Import(ImportStep::Load(curtain, Box::new(Load { times: self.times.clone(), ..load })))
    }
}

/// The refusal of an import that the arbiter has rejected for one of its ids.
fn forestalled(layout: &Layout, writer: Writer) -> Option<Refusal> {
    let rejections = layout.rejections_once_judged(writer)?;
    let id = rejections.iter().find(|it| it.reason == Reason::Duplicate)?.with.first()?;
    let message =
        format!("another import or a colleague took the id {id} at the same time. Nothing has changed");
    Some(Refusal::new(Reason::Duplicate, message))
}
