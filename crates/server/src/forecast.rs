//! Bringing a [forecast](Forecast) up to all that a server shows.
//!
//! The driver does that work on a thread of its own, and asks the server for one portion of its log at a time. So no lane
//! waits for it, and nothing is done until somebody asks.

use loft_layout::Edit;
use loft_record::{Error, Forecast};
use loft_settlement::{AnnalsError, Library};
use loft_wire::Vector;

use crate::context::Context;
use crate::fetch::Purpose;
use crate::forks::{Asked, Merge, Round, Sources};
use crate::item::{BySource, Item};
use crate::spool::Spool;
use crate::stored::Place;
use crate::workers::{Need, RebuildTask};

/// It reads no more of a stream while a quarter of this waits.
const WINDOW_BYTES: usize = 8 << 20;

/// A forecast, and its place in the log.
pub struct Forecaster {
    forecast: Forecast,
    merge: Merge,
    /// All that it has been asked to take in, and that its trailing copy had verdicts on.
    aim: Vector,
}

/// What a forecaster [waits for](crate::Server::read_for_forecast).
pub struct Lack(pub(crate) Need);

/// The first part of that.
pub struct Portion(Spool);

impl Forecaster {
    pub(crate) fn new(forecast: Forecast, place: &Place) -> Self {
        let mut aim = place.done.clone();
        aim.join(&place.judged);
        Self { forecast, merge: place.into(), aim }
    }

    /// From now on it passes over the edits that a layout lacks.
    pub fn limit_to(&mut self, layout: &loft_layout::Layout) {
        self.forecast.limit_to(layout);
    }

    /// Takes in the items up to a vector. If `read` gives nothing, it stops short, and can go on another time.
    pub fn catch_up(
        &mut self,
        visible: &Vector,
        library: &mut dyn Library,
        mut read: impl FnMut(Lack) -> Option<Portion>,
    ) -> Result<(), Error> {
        self.aim.join(visible);
        while !self.merge.given().covers(&self.aim) {
            match self.merge.next(&self.aim) {
                Ok(task) => self.take(task, library)?,
                Err(starved) => {
                    let portion = read(Lack(self.merge.need(starved, &self.aim, WINDOW_BYTES)));
                    if !portion.is_some_and(|Portion(spool)| self.merge.take(spool)) {
                        break;
                    }
                }
            }
        }
        self.forecast.advance(library)
    }

    fn take(&mut self, task: RebuildTask, library: &mut dyn Library) -> Result<(), Error> {
        match task {
            RebuildTask::Edits { edits, are_judged } => {
                // Not after them, since their verdicts come next.
                self.forecast.advance(library)?;
                for bytes in edits {
                    self.forecast.add(Edit::decode(&bytes).map_err(AnnalsError::Decode)?, are_judged);
                }
            }
            RebuildTask::Ruling(item) => {
                if let Item::Ruling(decision) = &*item
                    && !decision.ruling.is_empty()
                {
                    self.forecast.note(&loft_layout::Ruling::decode(&decision.ruling)?);
                }
            }
            RebuildTask::Begin(_) => {}
        }
        Ok(())
    }

    /// What it has come to.
    pub fn forecast(&self) -> &Forecast {
        &self.forecast
    }

    /// The same, if it is to go no further.
    pub fn into_forecast(self) -> Forecast {
        self.forecast
    }
}

/// Shows `take` the edits of some [batches](crate::Server::saved_at), in the order of their batches' times. Says whether `read` has
/// given all that they have saved. It has not if one is a deposit, whose edits any server may have shown.
pub fn read_edits(
    [after, upto]: [Vector; 2],
    mut read: impl FnMut(Lack) -> Option<Portion>,
    mut take: impl FnMut(Edit),
) -> bool {
    let mut merge = Merge::from(&Place { done: after, judged: upto.clone(), ..Place::default() });
    while !merge.given().covers(&upto) {
        match merge.next(&upto) {
            Ok(RebuildTask::Edits { edits, .. }) => {
                edits.iter().flat_map(|it| Edit::decode(it)).for_each(&mut take)
            }
            Ok(_) => {}
            Err(starved) => {
                if !read(Lack(merge.need(starved, &upto, WINDOW_BYTES)))
                    .is_some_and(|it| !it.0.has_empty_batch() && merge.take(it.0))
                {
                    return false;
                }
            }
        }
    }
    true
}

/// The read that a forecaster waits for, if any.
#[derive(Default)]
pub(crate) struct Errand {
    asked: Option<(Need, Reply)>,
    round: Round,
}

type Reply = Box<dyn FnOnce(Portion) + Send>;

impl Errand {
    pub fn ask(&mut self, Lack(need): Lack, reply: Reply) {
        self.asked = Some((need, reply));
        self.round.start_again();
    }

    /// Takes the answer to a read of a server's log. It may be for an earlier errand.
    pub fn read(&mut self, cx: &Context, server: usize, spool: Spool) {
        self.round.answered(cx, server);
        let goes_on = |need: &Need| spool.stretches().any(|it| it.after == need.after.at(it.source));
        if let Some((_, reply)) = self.asked.take_if(|(need, _)| goes_on(need)) {
            reply(Portion(spool));
        }
    }

    pub fn tick(&mut self, cx: &mut Context, sources: &mut Sources) {
        let Some((need, _)) = &self.asked else { return };
        if !self.round.is_waiting(cx, Purpose::Forecast) {
            match self.round.ask(cx, sources, Purpose::Forecast, need) {
                Asked::Here(spool) => self.read(cx, cx.config.me, spool),
                Asked::Later => {}
                Asked::Nobody => self.asked = None,
            }
        }
    }
}
