//! A digest that can be compared between servers while people edit.
//!
//! No two live layouts hold the same edits under load. Trailing copies do, cut for cut, and they run a second or
//! more behind. So servers that are all asked for the first cut past a recent time hash the same state. Each
//! live layout is then compared with its own server's trailing copy and log, in a [checkup](crate::checkups).

use std::sync::Mutex;

use loft_server::{Lane, Server};
use loft_status::{PATIENCE, SettledDigest};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::inbox::Input;
use crate::process::Node;

/// The last digest taken, which spares an idle cluster the work.
static LAST: Mutex<Option<SettledDigest>> = Mutex::new(None);

/// The digest at the first cut that reaches `time_us`, or where settlement stands if that does not come.
pub(crate) async fn settled_up_to(node: &Node, time_us: u64) -> Option<SettledDigest> {
    inspect(node, |server| server.has_settled_layout()).await.filter(|&has_it| has_it)?;
    for time_us in [time_us, 0] {
        if let Ok(answer) = timeout(PATIENCE, ask(node, time_us)).await {
            return answer.ok();
        }
    }
    None
}

pub(crate) async fn inspect<T: Send + 'static>(
    node: &Node,
    read: impl FnOnce(&mut Server) -> T + Send + 'static,
) -> Option<T> {
    let (reply, answer) = oneshot::channel();
    node.send(Input::Inspect(Box::new(move |server| _ = reply.send(read(server)))));
    answer.await.ok()
}

fn ask(node: &Node, time_us: u64) -> oneshot::Receiver<SettledDigest> {
    let (reply, answer) = oneshot::channel();
    let take = move |layout: &loft_layout::Layout, done: &loft_wire::Vector, _: &_| {
        if !reply.is_closed() {
            let ruling = done.rulings;
            let mut last = LAST.lock().expect("a panic ends the process");
            last.take_if(|last| last.ruling != ruling);
            let hex = |hash| blake3::Hash::from_bytes(hash).to_string();
            let hash = || SettledDigest {
                ruling,
                digest: hex(layout.digest()),
                ranks: Some(hex(layout.ranks_digest())),
            };
            _ = reply.send(last.get_or_insert_with(hash).clone());
        }
    };
    node.send(Input::Visit(Lane::Trailing, Box::new(move |worker, _| worker.when_settled(time_us, take))));
    answer
}
