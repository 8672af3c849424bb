//! The one thread that runs the engine and the connections that edits travel on.
//!
//! Waking another thread costs more than all that the engine does for a message, and that thread may wait milliseconds
//! for a processor. So a message is read, handled and answered here. See journal/one-thread-for-an-edit.md.
//!
//! Whatever would hold this thread up goes to the pool of socket threads: a connection while it carries large frames,
//! and connections beyond so many.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::timeout;

/// Writing to this many takes a millisecond or two.
const MAX_CONNECTIONS: usize = 128;
const LARGE_FRAME_BYTES: usize = 128 << 10;
/// A connection comes back once it has carried no large frame for this long.
const CALM: Duration = Duration::from_millis(20);

tokio::task_local! {
    static HAS_LARGE_FRAME: Arc<Notify>;
}

/// A handle to it.
#[derive(Clone)]
pub struct EngineThread {
    /// Runs tasks on it.
    pub runtime: Handle,
    pool: Handle,
    places: Arc<Semaphore>,
}

impl EngineThread {
    /// Call it from the pool.
    pub fn start() -> Result<Self> {
        let runtime = Builder::new_current_thread().thread_name("sockets").enable_all().build()?;
        let (handle, places) = (runtime.handle().clone(), Arc::new(Semaphore::new(MAX_CONNECTIONS)));
        let run = move || runtime.block_on(std::future::pending::<()>());
        std::thread::Builder::new().name("engine".into()).spawn(run)?;
        Ok(Self { runtime: handle, pool: Handle::current(), places })
    }

    /// Runs a connection to its end, on this thread whenever it may. Dropping this ends it.
    pub async fn converse<T: Send + 'static>(
        self,
        connection: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let large_frames = Arc::new(Notify::new());
        let mut connection = Box::pin(HAS_LARGE_FRAME.scope(large_frames.clone(), connection));
        let mut place = self.places.clone().try_acquire_owned().ok();
        loop {
            let runtime = if place.is_some() { &self.runtime } else { &self.pool };
            let (large_frames, places) = (large_frames.clone(), self.places.clone());
            let next_place = async move {
                if let Some(_place) = place {
                    large_frames.notified().await;
                    return None;
                }
                while timeout(CALM, large_frames.notified()).await.is_ok() {}
                places.acquire_owned().await.ok()
            };
            let stay = async move {
                tokio::select! {
                    biased;
                    place = loft_link::when_woken(next_place) => Err((connection, place)),
                    outcome = &mut connection => Ok(outcome),
                }
            };
            let mut task = JoinSet::new();
            task.spawn_on(stay, runtime);
            match task.join_next().await.expect("there is one").expect("a panic ends the process") {
                Ok(outcome) => return outcome,
                Err(moving) => (connection, place) = moving,
            }
        }
    }
}

/// Moves the calling connection off the engine's thread, if a frame of this size calls for that.
pub async fn make_way_for(frame_bytes: usize) {
    if frame_bytes >= LARGE_FRAME_BYTES && HAS_LARGE_FRAME.try_with(|it| it.notify_one()).is_ok() {
        tokio::task::yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_beside_engine() -> bool {
        std::thread::current().name() == Some("engine")
    }

    #[tokio::test]
    async fn a_connection_leaves_for_a_large_frame_and_comes_back() {
        let connection = async {
            make_way_for(100).await;
            let before = is_beside_engine();
            make_way_for(LARGE_FRAME_BYTES).await;
            let during = is_beside_engine();
            while !is_beside_engine() {
                tokio::time::sleep(CALM / 10).await;
            }
            [before, during]
        };
        assert_eq!(EngineThread::start().unwrap().converse(connection).await, [true, false]);
    }

    #[tokio::test]
    async fn connections_beyond_the_limit_stay_in_the_pool() {
        let (thread, count) = (EngineThread::start().unwrap(), MAX_CONNECTIONS + 5);
        let all_open = Arc::new(tokio::sync::Barrier::new(count));
        let connections = std::iter::repeat_n(all_open, count).map(|all_open| {
            thread.clone().converse(async move { (is_beside_engine(), all_open.wait().await).0 })
        });
        let places = futures_util::future::join_all(connections).await;
        assert_eq!(places.into_iter().filter(|&it| it).count(), MAX_CONNECTIONS);
    }
}
