//! Counting a server's copies and what they are sent, so that its site can be given relays.

use std::sync::Arc;
use std::time::Duration;

use loft_directory::Crowd;
use tokio::sync::watch;

use crate::process::Node;

const INTERVAL: Duration = Duration::from_millis(500);
/// The rate is the median of so many, since each is of a moment.
const SAMPLES: usize = 5;

pub fn watch(node: Arc<Node>) -> watch::Receiver<Crowd> {
    let (sender, receiver) = watch::channel(Crowd::default());
    tokio::spawn(async move {
        let mut rates = [0; SAMPLES];
        for oldest in (0..SAMPLES).cycle() {
            tokio::time::sleep(INTERVAL).await;
            let status = crate::status::of_server(&node).await;
            let copies = status.as_ref().map_or(0, |it| it.fed_copies as u32);
            rates[oldest] = status.map_or(0, |it| it.edits_per_s as u32);
            let crowd = Crowd { copies, edits_per_s: *{ rates }.select_nth_unstable(SAMPLES / 2).1 };
            sender.send_if_modified(|last| std::mem::replace(last, crowd) != crowd);
        }
    });
    receiver
}
