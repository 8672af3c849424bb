//! Turns at work that holds a whole layout.
//!
//! - Each user has one place in the queue, however many of the user's requests wait.
//! - A read with a costly query is ended when it has kept another user waiting.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use loft_access::Author;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Place;

const PATIENCE: Duration = Duration::from_secs(2);

/// So many turns. Clones share them.
#[derive(Clone)]
pub struct Turns {
    free: Arc<Semaphore>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// The server's own work has no user.
    queues: HashMap<Option<Author>, Arc<tokio::sync::Mutex<()>>>,
    holders: Vec<Weak<Place>>,
}

/// It lasts until it is dropped, and keeps its request's place for as long.
pub struct Turn {
    _permit: OwnedSemaphorePermit,
    _place: Arc<Place>,
}

impl Turns {
    /// All are free at first.
    pub fn new(count: usize) -> Self {
        Self { free: Semaphore::new(count).into(), state: Arc::default() }
    }

    /// Waits for one, on behalf of the request whose route is running.
    pub async fn take(&self) -> Turn {
        let place = Arc::new(Place::current().unwrap_or_default());
        let queue = self.state().queues.entry(place.author()).or_default().clone();
        let _first = queue.lock().await;
        let permit = tokio::select! {
            permit = self.free.clone().acquire_owned() => permit.expect("it is never closed"),
            never = self.press(place.author()) => match never {},
        };
        let holders = &mut self.state().holders;
        holders.retain(|holder| holder.strong_count() > 0);
        holders.push(Arc::downgrade(&place));
        Turn { _permit: permit, _place: place }
    }

    async fn press(&self, waiter: Option<Author>) -> std::convert::Infallible {
        loop {
            let holders = self.state().holders.clone();
            tokio::time::sleep(PATIENCE).await;
            let slow = holders.iter().filter_map(Weak::upgrade);
            slow.filter(|it| waiter.is_some() && it.author() != waiter)
                .for_each(|it| it.give_way_if_costly());
        }
    }

    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}
