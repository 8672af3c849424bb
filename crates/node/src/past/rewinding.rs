//! Giving a route this server's past. The trailing copy is only cloned, and all else happens at low priority.

use std::io;
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use loft_activity::{Catalogue, Error, Listed, Past};
use loft_api::Problem;
use loft_layout::{Correction, Layout};
use loft_record::{Forecast, Record};
use loft_server::{Forecaster, Lack, Lane, Portion, Server, Stacks};
use loft_settlement::Library;
use loft_wire::Vector;
use tokio::sync::oneshot;

use super::backup::last_record;
use super::{aside, inspect, unknown};
use crate::inbox::Input;
use crate::process::Node;

const CATALOGUE_INTERVAL: Duration = Duration::from_secs(10);
/// Clones take at most this part of the trailing copy's time, in any stretch much longer than `CLONING_SPAN`.
const CLONING_SHARE: u32 = 4;
const CLONING_SPAN: Duration = Duration::from_secs(10);
/// A question goes without the edits that take longer than this to read.
const READ_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Shared {
    catalogue: Catalogue,
    /// When the clones so far will have been paid for.
    paid: Mutex<Option<Instant>>,
    /// While settlement stands still, each question goes on from the last one's forecast.
    kept: Mutex<Option<Forecaster>>,
}

/// Which edits a question goes by.
#[derive(Clone, Copy)]
pub(super) enum Scope {
    Settled,
    /// All that this server shows.
    Visible,
}

/// What a question went by.
#[derive(Default)]
pub(super) struct Extent {
    pub listed: Listed,
    /// The time up to which that was settled.
    pub settled_us: u64,
    /// What settlement would correct in the live layout.
    pub corrections: Vec<Correction>,
}

/// Does work on the past. Dropping this ends the work at its next volume, or its next read of the log.
pub(super) async fn with_past<T: Send + 'static>(
    node: &Arc<Node>,
    scope: Scope,
    work: impl FnOnce(&mut Past) -> Result<T, Error> + Send + 'static,
) -> Result<(T, Extent), Problem> {
    let turn = node.past.layout_turns.take().await;
    let ((_, stacks), node, request) = (last_record(node).await?, node.clone(), Arc::new(()));
    let mut library = WhileAsked { stacks, request: Arc::downgrade(&request) };
    let (visible, _) = inspect(&node, Server::extent).await?;
    let answer = aside::light(move || {
        let (_turn, mut extent, mut volumes) = (turn, Extent::default(), library.clone());
        let settled = &mut || {
            let mut forecast = match scope {
                Scope::Settled => return Ok(begin(&node)?.into_forecast().into_cut()),
                Scope::Visible => forecast(&node, &visible, &mut volumes)?,
            };
            forecast.close(&mut volumes)?;
            let (settled_us, corrections) = (forecast.settled_us(), forecast.corrections().collect());
            let (layout, changes) = forecast.finish(&mut volumes)?;
            let settled_us = settled_us.min(layout.latest_time());
            extent = Extent { listed: Listed::of(&layout), settled_us, corrections };
            Ok((layout, changes))
        };
        let answer =
            work(&mut Past { settled, library: &mut library, catalogue: &node.past.rewinding.catalogue });
        answer.map(|answer| (answer, extent))
    });
    answer.await.map_err(problem)
}

pub(super) fn problem(error: Error) -> Problem {
    match error {
        Error::UnknownShape(_) | Error::UnknownChange(_) => unknown(error.to_string()),
        Error::Gap | Error::Restored(_) => Problem::new(StatusCode::GONE, "gap", error.to_string()),
        Error::Record(_) | Error::Unavailable => Problem::unavailable(error.to_string()),
    }
}

/// Blocks.
fn forecast(node: &Node, visible: &Vector, library: &mut WhileAsked) -> Result<Forecast, Error> {
    let request = library.request.clone();
    let mut catch_up = |mut forecaster: Forecaster| {
        let read = |lack| request.upgrade().and_then(|_| read_log(node, lack));
        forecaster.catch_up(visible, library, read).map(|()| forecaster)
    };
    let mut kept = node.past.rewinding.kept.lock().expect("a panic ends the process");
    let is_ahead = |it: &Forecaster| is_ahead(node, it);
    let forecaster = match kept.take().filter(is_ahead).map(&mut catch_up).transpose()?.filter(is_ahead) {
        Some(forecaster) => forecaster,
        None => catch_up(begin(node)?)?,
    };
    Ok(match forecaster.forecast().is_ahead_of(forecaster.forecast().settled_us()) {
        true => kept.insert(forecaster).forecast().clone(),
        false => forecaster.into_forecast(),
    })
}

/// Blocks.
fn is_ahead(node: &Node, forecaster: &Forecaster) -> bool {
    let bound_us = with_trailing(node, |bound_us, _| bound_us);
    bound_us.is_ok_and(|bound_us| forecaster.forecast().is_ahead_of(bound_us))
}

/// Blocks.
pub(super) fn read_log(node: &Node, lack: Lack) -> Option<Portion> {
    let (reply, answer) = mpsc::channel();
    node.send(Input::Inspect(Box::new(|server| {
        server.read_for_forecast(lack, move |it| _ = reply.send(it))
    })));
    answer.recv_timeout(READ_PATIENCE).ok()
}

/// Blocks.
fn begin(node: &Node) -> Result<Forecaster, Error> {
    let mut paid = node.past.rewinding.paid.lock().expect("a panic ends the process");
    let began = paid.map_or(Instant::now(), |it| it.max(Instant::now()));
    std::thread::sleep(began.duration_since(Instant::now() + CLONING_SPAN));
    let (forecaster, taken) = with_trailing(node, |_, begin| {
        let began = Instant::now();
        (begin(), began.elapsed())
    })?;
    *paid = Some(began + taken * CLONING_SHARE);
    Ok(forecaster)
}

/// Blocks.
fn with_trailing<T: Send + 'static>(
    node: &Node,
    read: impl FnOnce(u64, &dyn Fn() -> Forecaster) -> T + Send + 'static,
) -> Result<T, Error> {
    let (reply, answer) = oneshot::channel();
    let watcher = move |bound_us, begin: &dyn Fn() -> _| _ = reply.send(read(bound_us, begin));
    node.send(Input::Visit(Lane::Trailing, Box::new(move |worker, _| worker.offer_forecast(watcher))));
    answer.blocking_recv().map_err(|_| Error::Unavailable)
}

/// Reads the trailing copy and the record as of one cut.
pub(super) fn between_cuts<T: Send + 'static>(
    node: &Node,
    read: impl FnOnce(&Layout, &Record) -> T + Send + 'static,
) -> oneshot::Receiver<T> {
    let (reply, answer) = oneshot::channel();
    let watcher = move |layout: &Layout, _: &_, record: &Record| _ = reply.send(read(layout, record));
    node.send(Input::Visit(Lane::Trailing, Box::new(move |worker, _| worker.when_settled(0, watcher))));
    answer
}

#[derive(Clone)]
struct WhileAsked {
    stacks: Stacks,
    request: Weak<()>,
}

impl Library for WhileAsked {
    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        self.request.upgrade().ok_or(io::ErrorKind::TimedOut)?;
        self.stacks.read(name)
    }

    fn write(&mut self, _: &str, _: Vec<u8>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// Reads each new volume once, so that no question has to read them all. After a failure, a question reads what it lacks.
/// It also lets go of a forecast once settlement has gone on.
pub(super) async fn keep_catalogue(node: Arc<Node>) {
    let mut followed = 0;
    loop {
        tokio::time::sleep(CATALOGUE_INTERVAL).await;
        if node.past.rewinding.kept.try_lock().is_ok_and(|kept| kept.is_some()) {
            let node = node.clone();
            aside::light(move || {
                _ = node
                    .past
                    .rewinding
                    .kept
                    .try_lock()
                    .map(|mut kept| kept.take_if(|it| !is_ahead(&node, it)));
            })
            .await;
        }
        let Ok((record, mut stacks)) = last_record(&node).await else { continue };
        let (node, changes) = (node.clone(), record.changes());
        if std::mem::replace(&mut followed, changes.count()) != followed {
            _ = aside::light(move || node.past.rewinding.catalogue.follow(&changes, &mut stacks)).await;
        }
    }
}
