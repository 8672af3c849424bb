//! Sharing out a pass over a large layout. The results never depend on the threads, and no thread outlives its call.

use std::panic::resume_unwind;
use std::sync::mpsc::sync_channel;
use std::sync::{LazyLock, Mutex, PoisonError};
use std::thread::{available_parallelism, scope};

const MOST_THREADS: usize = 12;
/// A browser has one.
static THREADS: LazyLock<usize> =
    LazyLock::new(|| available_parallelism().map_or(1, |it| it.get().min(MOST_THREADS)));
/// With fewer shapes and constraints, starting threads costs more than it gains.
const SHARE_FROM: usize = 30_000;

/// How many threads a pass is worth.
#[derive(Clone, Copy)]
pub struct Crew(usize);

impl Crew {
    /// For so many shapes and constraints.
    pub fn for_items(count: usize) -> Self {
        Self(if count < SHARE_FROM { 1 } else { *THREADS })
    }

    /// Does two things, the second of them on this thread.
    pub fn both<A: Send, B>(self, first: impl FnOnce() -> A + Send, second: impl FnOnce() -> B) -> (A, B) {
        if self.0 == 1 {
            return (first(), second());
        }
        scope(|scope| {
            let (first, second) = (scope.spawn(first), second());
            (first.join().unwrap_or_else(|panic| resume_unwind(panic)), second)
        })
    }

    /// Does jobs of very different sizes, each as soon as a thread is free.
    pub fn share<J: Send, T: Send>(self, jobs: Vec<J>, work: impl Fn(J) -> T + Sync) -> Vec<T> {
        let mut results = Vec::from_iter(jobs.iter().map(|_| None));
        let queue = Mutex::new(jobs.into_iter().zip(&mut results));
        let next = || queue.lock().unwrap_or_else(PoisonError::into_inner).next();
        self.map(0..self.0, |_| std::iter::from_fn(next).for_each(|(job, result)| *result = Some(work(job))));
        results.into_iter().flatten().collect()
    }

    /// Gives `take` what `make` makes of each job, in order, until it fails. Only a few are made ahead.
    pub fn try_in_order<J, T: Send, E>(
        self,
        mut jobs: impl Iterator<Item = J> + Clone + Send,
        make: impl Fn(J) -> T + Sync,
        mut take: impl FnMut(T) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.0 == 1 {
            return jobs.try_for_each(|job| take(make(job)));
        }
        scope(|scope| {
            let start = |first| {
                let ((sender, receiver), make) = (sync_channel(0), &make);
                let mut own = jobs.clone().skip(first).step_by(self.0);
                scope.spawn(move || own.all(|job| sender.send(make(job)).is_ok()));
                receiver
            };
            let receivers = Vec::from_iter((0..jobs.clone().take(self.0).count()).map(start));
            receivers.iter().cycle().map_while(|receiver| receiver.recv().ok()).try_for_each(take)
        })
    }

    /// The same, if that cannot fail.
    pub fn in_order<J, T: Send>(
        self,
        jobs: impl Iterator<Item = J> + Clone + Send,
        make: impl Fn(J) -> T + Sync,
        mut take: impl FnMut(T),
    ) {
        let Ok(()) = self.try_in_order(jobs, make, |made| {
            take(made);
            Ok::<_, std::convert::Infallible>(())
        });
    }

    /// The same, gathering all that is made.
    pub fn map<J, T: Send>(
        self,
        jobs: impl Iterator<Item = J> + Clone + Send,
        make: impl Fn(J) -> T + Sync,
    ) -> Vec<T> {
        let mut all = Vec::new();
        self.in_order(jobs, make, |made| all.push(made));
        all
    }
}

impl crate::Layout {
    pub(crate) fn crew(&self) -> Crew {
        Crew::for_items(self.shapes.len() + self.constraints.len())
    }
}
