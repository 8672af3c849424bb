//! Delivering a large import from a server, and clearing up after any.

use std::time::Duration;

use loft_authoring::{
    Authored, Authoring, Delivery, LOAD_WEIGHT, Next, Share, Sweeper, has_unrecorded_order,
};
use loft_layout::{Edit, Erratum, Hanging, ImportStep, Layout, Load, Request, Writer};
use loft_wire::Author;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, sleep_until};

use crate::writers::new_writer;
use crate::{Draft, Live, Moment, Problem};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The shapes whose order is looked at in one visit, which takes about a millisecond.
const SLICE_SLOTS: u32 = 1024;

enum Step {
    /// It needs no layout, so its edit is filled in on another thread.
    Load(Box<Load>, Edit),
    Save(Authored),
    Wait,
    Done,
}

fn step(delivery: &mut Delivery, layout: &mut Layout, writer: Writer, now_us: u64) -> Result<Step, Problem> {
    Ok(match delivery.next(layout, writer)? {
        Next::Make(Request::Import(ImportStep::Load(_, load))) => {
            let (seq, time) = (layout.last_seq(writer) + 1, now_us.max(layout.latest_time() + 1));
            Step::Load(load, Edit { writer, seq, time, ops: Vec::new() })
        }
        Next::Make(request) => Step::Save(layout.rehearse(writer, now_us, &request)?),
        Next::Wait => Step::Wait,
        Next::Done => Step::Done,
    })
}

impl Live {
    /// Makes the rest of an import whose curtain is saved, and returns once it shows for good.
    pub(crate) async fn deliver(&self, writer: Writer, mut delivery: Delivery) -> Result<(), Problem> {
        let mut due = Instant::now();
        loop {
            sleep_until(due).await;
            due = Instant::now() + Duration::from_micros(delivery.interval_us());
            let ask = || {
                let mut delivery = delivery.clone();
                self.visit(move |layout, Moment { visible, time_us }| {
                    (step(&mut delivery, layout, writer, time_us), delivery, visible)
                })
            };
            let (next, visible);
            (next, delivery, visible) = while_unavailable(ask).await?;
            let authored = match next? {
                Step::Load(load, edit) => {
                    let ops = block_in_place(|| load.ops(edit.priority())).expect("this server encoded it");
                    Edit { ops, ..edit }.into()
                }
                Step::Save(authored) => authored,
                Step::Wait => continue,
                Step::Done => return Ok(()),
            };
            let draft = block_in_place(|| Draft::new(authored, visible));
            while_unavailable(|| self.save(&draft)).await?;
        }
    }

    /// Waits until the import of a writer that has arrived shows or never will. Says whether it is the latter.
    pub(crate) async fn is_abandoned(&self, writer: Writer) -> Result<bool, Problem> {
        loop {
            match self.read(move |layout| layout.curtain_of(writer).map(|it| it.hanging)).await? {
                Some(Hanging::Down | Hanging::Pending) => sleep(RETRY_INTERVAL).await,
                Some(Hanging::Raised) | None => return Ok(false),
                Some(Hanging::Abandoned) => return Ok(true),
            }
        }
    }

    /// Repairs each relation that edits have left at odds with its constraints, once.
    pub async fn repair_relations(&self) -> Result<(), Problem> {
        for repair in self.read(loft_authoring::repairs_for).await? {
            match self.draft(Author::SECRET, repair).await {
                Ok(draft) => self.save(&draft).await?,
                Err(problem) if problem.is_unavailable() => return Err(problem),
                Err(problem) => tracing::debug!("a relation is not repaired: {problem:?}"),
            }
        }
        Ok(())
    }

    /// Has a sweeper look once, and makes all the edits that it then asks for. It clears up after breaches too,
    /// and ends the pins that were untied unheard. Those show, so they wait while the layout is archived.
    pub async fn sweep(&self, sweeper: &mut Sweeper, is_archived: bool) -> Result<(), Problem> {
        if self.read(Sweeper::is_needed).await? {
            self.sync().await?;
            let mut looking = sweeper.clone();
            *sweeper = self.read(move |layout| (looking.look(layout), looking).1).await?;
        }
        loop {
            let (asked, keeps_cuts) = (sweeper.clone(), self.host.level() >= loft_wire::Level::KEPT_CUTS);
            let next = move |layout: &Layout| {
                let is_loose = || layout.freezes().any(|it| !it.loose_pins().is_empty());
                let lacks_cuts = || keeps_cuts && loft_piping::freeze_lacking_cuts(layout).is_some();
                match asked.next(layout) {
                    None if !is_archived => loft_authoring::deleting_spares(layout)
                        .or_else(|| loft_authoring::mending_returns(layout))
                        .or_else(|| is_loose().then_some(Request::Loosen))
                        .or_else(|| lacks_cuts().then_some(Request::KeepCuts)),
                    next => next,
                }
            };
            let Some(request) = self.read(next).await? else { return Ok(()) };
            if matches!(request, Request::Import(ImportStep::Abandon(_))) {
                tracing::warn!(
                    "an import has stopped half way, so it is given up and what it sent is deleted"
                );
            }
            self.save(&self.draft(Author::SECRET, request).await?).await?;
            sleep(Duration::from_micros(Share::time_for_us(LOAD_WEIGHT, true))).await;
        }
    }

    /// Records the order along the pipes in a slice of the layout, where no author has, as none did before level 8.
    /// Gives the next slice, which is the first again after the last, or `None` below that level.
    pub async fn record_order(&self, slice: u32) -> Result<Option<u32>, Problem> {
        let look = move |layout: &Layout| {
            layout.raw().may_record_ranks().then_some(())?;
            let end = layout.shape_slots().min((slice + 1) * SLICE_SLOTS);
            let shapes = (slice * SLICE_SLOTS..end).filter_map(|slot| layout.shape_at(slot));
            let pipes = Vec::from_iter(shapes.filter(|&it| has_unrecorded_order(it)).map(|it| it.id()));
            Some((pipes, if end < layout.shape_slots() { slice + 1 } else { 0 }))
        };
        let Some((pipes, next)) = self.read(look).await? else { return Ok(None) };
        if !pipes.is_empty() {
            // Another site may have recorded them, as they stood earlier.
            self.sync().await?;
            self.save(&self.draft(Author::SECRET, Request::RecordOrder { pipes }).await?).await?;
        }
        Ok(Some(next))
    }

    /// Gives the hidden writes and keeps from up to a time the values that show, by errata, which need level 8.
    /// Says for how many attributes.
    pub async fn forget_hidden(&self, until_us: u64) -> Result<usize, Problem> {
        let mut total = 0;
        loop {
            self.sync().await?;
            let drafting = self.visit_clone(move |layout, Moment { visible, time_us }| {
                if layout.unjudged_count() > 0 {
                    return Err(Problem::unavailable("a definition awaits its verdict"));
                }
                layout.solve();
                Ok(layout.erratum(until_us).map(|Erratum { op, count, is_last }| {
                    let (writer, time) =
                        (new_writer(Author::SECRET, layout), time_us.max(layout.latest_time() + 1));
                    (Draft::new(Edit { writer, seq: 1, time, ops: vec![op] }.into(), visible), count, is_last)
                }))
            });
            let Some((draft, count, is_last)) = drafting.await?? else { return Ok(total) };
            self.save(&draft).await?;
            total += count;
            if is_last {
                return Ok(total);
            }
        }
    }
}

/// An import outlasts a server's spell out of service, unless a sweeper gives it up meanwhile.
async fn while_unavailable<T, F>(attempt: impl Fn() -> F) -> Result<T, Problem>
where
    F: Future<Output = Result<T, Problem>>,
{
    loop {
        match attempt().await {
            Err(problem) if problem.is_unavailable() => sleep(RETRY_INTERVAL).await,
            outcome => return outcome,
        }
    }
}
