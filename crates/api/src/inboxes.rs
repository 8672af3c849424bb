//! Inboxes that are kept from one page to the next, so that each page reads only what the record has gained since.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use loft_record::Inbox;
use loft_wire::{Author, Whose};
use tokio::time::{Instant, sleep_until};

const KEPT_FOR: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
pub(crate) struct Inboxes(Arc<Mutex<BTreeMap<Author, (Instant, Inbox)>>>);

impl Inboxes {
    /// A user's inbox as it was last read, or else one that is unread.
    pub fn take(&self, user: Author) -> Inbox {
        let kept = self.0.lock().expect("a panic ends the process").remove(&user);
        kept.map_or_else(|| Inbox::new(Whose::User(user)), |(_, inbox)| inbox)
    }

    pub fn keep(&self, user: Author, inbox: Inbox) {
        let (until, all) = (Instant::now() + KEPT_FOR, self.0.clone());
        all.lock().expect("a panic ends the process").insert(user, (until, inbox));
        tokio::spawn(async move {
            sleep_until(until).await;
            all.lock().expect("a panic ends the process").retain(|_, (other, _)| *other > until);
        });
    }
}
