//! A digest that can be compared between servers while people edit.
//!
//! No two live layouts hold the same edits under load. Trailing copies do, cut for cut, and they run a second or
//! more behind. So servers that are all asked for the first cut past a recent time hash the same state. Each
//! live layout is then compared with its own server's trailing copy and log, in a checkup.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use loft_server::{Checkup, Lane, Server};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::inbox::Input;
use crate::process::Node;

/// How long to wait for settlement to reach the time, and then for a digest of whatever is settled.
pub(crate) const PATIENCE: Duration = Duration::from_secs(4);

const CHECKUP_POLL: Duration = Duration::from_millis(10);
const DAMAGE_POLL: Duration = Duration::from_secs(10);
/// Each attempt costs every server a checkup.
const MENDING_PAUSE: Duration = Duration::from_secs(600);

/// The last digest taken, which spares an idle cluster the work.
static LAST: Mutex<Option<SettledDigest>> = Mutex::new(None);

/// The digest of the settled layout. At rest it is that of every copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettledDigest {
    /// The last ruling in it. Digests at one ruling must be equal.
    pub ruling: u64,
    /// In hexadecimal.
    pub digest: String,
}

/// The digest at the first cut that reaches `time_us`, or where settlement stands if that does not come.
pub(crate) async fn settled_up_to(node: &Node, time_us: u64) -> Option<SettledDigest> {
    for time_us in [time_us, 0] {
        if let Ok(answer) = timeout(PATIENCE, ask(node, time_us)).await {
            return answer.ok();
        }
    }
    None
}

/// Checks the live layout, unless that takes too long. See [`Server::ask_checkup`].
pub(crate) async fn checkup(node: &Node, may_mend: bool) -> Option<Checkup> {
    let outcome = async {
        let number = inspect(node, move |server| server.ask_checkup(may_mend)).await?;
        loop {
            sleep(CHECKUP_POLL).await;
            if let Some(outcome) = inspect(node, move |server| server.checkup(number)).await? {
                return Some(outcome);
            }
        }
    };
    timeout(2 * PATIENCE, outcome).await.ok()?
}

/// Mends a live layout that the server has found damaged, as `loft status` would: if a majority agrees on the settled one.
pub(crate) async fn mend_if_damaged(node: Arc<Node>) {
    loop {
        sleep(DAMAGE_POLL).await;
        if crate::status::of_server(&node).await.is_ok_and(|server| server.is_damaged)
            && let Ok(client) = crate::StatusClient::new(&node.listing().file)
        {
            tracing::error!(
                "the live layout differs from the settled one, so the other servers are asked for theirs"
            );
            client.all_with_digests().await;
            sleep(MENDING_PAUSE).await;
        }
    }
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
    let take = move |layout: &loft_layout::Layout, ruling| {
        if !reply.is_closed() {
            let mut last = LAST.lock().expect("a panic ends the process");
            last.take_if(|last| last.ruling != ruling);
            let hash = || SettledDigest { ruling, digest: blake3::Hash::from(layout.digest()).to_string() };
            _ = reply.send(last.get_or_insert_with(hash).clone());
        }
    };
    node.send(Input::Visit(Lane::Trailing, Box::new(move |worker, _| worker.when_settled(time_us, take))));
    answer
}
