//! Giving a route this server's settled past. The trailing copy is only cloned, and all else happens at low priority.

use std::io;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use loft_activity::{Catalogue, Error, Past, Settled};
use loft_api::Problem;
use loft_layout::Layout;
use loft_record::{Changes, Record};
use loft_server::{Lane, Stacks};
use loft_settlement::Library;
use tokio::sync::oneshot;

use super::backup::last_record;
use super::{aside, unknown};
use crate::inbox::Input;
use crate::process::Node;

const CATALOGUE_INTERVAL: Duration = Duration::from_secs(10);
/// Clones take at most this part of the trailing copy's time, in any stretch much longer than `CLONING_SPAN`.
const CLONING_SHARE: u32 = 4;
const CLONING_SPAN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Shared {
    catalogue: Catalogue,
    /// When the clones so far will have been paid for.
    paid: Mutex<Option<Instant>>,
}

/// Does work on the past, and also gives how far that was settled. Dropping this ends the work at its next volume.
pub(super) async fn with_past<T: Send + 'static>(
    node: &Arc<Node>,
    work: impl FnOnce(&mut Past) -> Result<T, Error> + Send + 'static,
) -> Result<(T, Settled), Problem> {
    let turn = node.past.layout_turns.clone().acquire_owned().await;
    let ((_, stacks), node, request) = (last_record(node).await?, node.clone(), Arc::new(()));
    let mut library = WhileAsked { stacks, request: Arc::downgrade(&request) };
    let answer = aside::light(move || {
        let (_turn, mut extent) = (turn, Settled::default());
        let settled = &mut || clone_settled(&node).inspect(|(layout, _)| extent = Settled::of(layout));
        let answer =
            work(&mut Past { settled, library: &mut library, catalogue: &node.past.rewinding.catalogue });
        answer.map(|answer| (answer, extent))
    });
    answer.await.map_err(|error| match error {
        Error::UnknownShape(_) | Error::UnknownChange(_) => unknown(error.to_string()),
        Error::Gap => Problem::new(StatusCode::GONE, "gap", error.to_string()),
        Error::Record(_) | Error::Unavailable => Problem::unavailable(error.to_string()),
    })
}

/// Blocks.
fn clone_settled(node: &Node) -> Option<(Layout, Changes)> {
    let mut paid = node.past.rewinding.paid.lock().expect("a panic ends the process");
    let began = paid.map_or(Instant::now(), |it| it.max(Instant::now()));
    std::thread::sleep(began.duration_since(Instant::now() + CLONING_SPAN));
    let cloned = between_cuts(node, |layout, record| {
        let began = Instant::now();
        (layout.clone(), record.changes(), began.elapsed())
    });
    let (layout, changes, taken) = cloned.blocking_recv().ok()?;
    *paid = Some(began + taken * CLONING_SHARE);
    Some((layout, changes))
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
pub(super) async fn keep_catalogue(node: Arc<Node>) {
    let mut followed = 0;
    loop {
        tokio::time::sleep(CATALOGUE_INTERVAL).await;
        let Ok((record, mut stacks)) = last_record(&node).await else { continue };
        let (node, changes) = (node.clone(), record.changes());
        if std::mem::replace(&mut followed, changes.count()) != followed {
            _ = aside::light(move || node.past.rewinding.catalogue.follow(&changes, &mut stacks)).await;
        }
    }
}
