//! Work on other threads: ending it once nobody waits for it, and naming any that is stuck.

use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use loft_layout::{Layout, Leash};

/// Work that has kept its thread for so long is called stuck.
const PATIENCE: Duration = Duration::from_secs(60);

/// A process runs one node.
static ALL: Mutex<Vec<Weak<Chore>>> = Mutex::new(Vec::new());

/// A thread's work. It is watched until the thread drops it.
pub struct Chore {
    /// As in "its trailing worker has been on one job".
    words: String,
    since: Mutex<Option<Instant>>,
    leash: Leash,
}

impl Chore {
    /// For the worker of a lane, which [says](Self::set_busy_since) when it has a job.
    pub fn of_worker(name: &str) -> Arc<Self> {
        Self::watched(format!("its {name} worker has been on one job"))
    }

    fn watched(words: String) -> Arc<Self> {
        let (chore, mut all) =
            (Arc::new(Self { words, since: None.into(), leash: Leash::default() }), lock(&ALL));
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&chore));
        chore
    }

    /// States when the job in hand began, if there is one.
    pub fn set_busy_since(&self, since: Option<Instant>) {
        *lock(&self.since) = since;
    }

    /// Has searches of a layout [end](Layout::put_on) with it.
    pub fn adopt(&self, layout: &mut Layout) {
        layout.put_on(self.leash.clone());
    }

    /// Says what each chore is that was stuck at a time.
    pub fn stuck(now: Instant) -> Vec<String> {
        let describe = |chore: Arc<Self>| {
            let taken = Some(now.duration_since((*lock(&chore.since))?)).filter(|&it| it >= PATIENCE)?;
            Some(format!("{} for {} s", chore.words, taken.as_secs()))
        };
        lock(&ALL).iter().filter_map(Weak::upgrade).filter_map(describe).collect()
    }
}

/// Awaits work that `start` hands to a thread, with its chore. If this is dropped first, the chore's searches end.
pub async fn while_awaited<F: Future>(what: &str, start: impl FnOnce(Arc<Chore>) -> F) -> F::Output {
    struct Awaiting(Option<Arc<Chore>>);

    impl Drop for Awaiting {
        fn drop(&mut self) {
            if let Some(chore) = &self.0 {
                chore.leash.cut();
                chore.set_busy_since(Some(Instant::now()));
            }
        }
    }

    let chore = Chore::watched(format!("its work on {what}, which nobody waits for, has gone on"));
    let mut awaiting = Awaiting(Some(chore.clone()));
    let result = start(chore).await;
    // The result may be the layout itself.
    awaiting.0 = None;
    result
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn is_stuck(name: &str) -> bool {
        Chore::stuck(Instant::now() + PATIENCE).iter().any(|it| it.contains(name))
    }

    #[test]
    fn a_worker_is_stuck_only_while_it_has_one_job_for_long() {
        let chore = Chore::of_worker("tested");
        assert!(!is_stuck("tested"));
        chore.set_busy_since(Some(Instant::now()));
        assert!(is_stuck("tested") && !Chore::stuck(Instant::now()).iter().any(|it| it.contains("tested")));
        chore.set_busy_since(None);
        assert!(!is_stuck("tested"));
    }

    #[test]
    fn work_is_ended_only_if_its_answer_was_not_taken_and_is_named_if_it_goes_on() {
        for is_taken in [false, true] {
            let (mut layout, mut held) = (Layout::new(), None);
            let asking = while_awaited("a trial", async |chore| {
                chore.adopt(&mut layout);
                held = Some(chore);
                if !is_taken {
                    std::future::pending::<()>().await;
                }
            });
            asking.now_or_never();
            assert_eq!([layout.is_unwanted(), is_stuck("a trial")], [!is_taken; 2]);
            drop(held);
            assert!(!is_stuck("a trial"));
        }
    }
}
