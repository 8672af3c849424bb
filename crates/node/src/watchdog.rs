//! A disk that knows how long its calls are taking, so that a server can tell one that hangs from long work.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use loft_store::{Disk, DiskFile, Stamp};

use crate::ailments::Ailment;
use crate::cuts::DiskDelay;

/// A release waits 20 s for several syncs in a row.
const SLOW_SYNC: Duration = Duration::from_secs(5);
/// An idle server makes no sync that could show its disk to be quick again.
const SLOWNESS_LASTS: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Watchdog {
    /// When each call that has yet to return began.
    calls: Arc<Mutex<Vec<Instant>>>,
    delay: DiskDelay,
    /// When the first and the last of the latest syncs ended, if they have all been slow.
    slow_syncs: Arc<Mutex<Option<[Instant; 2]>>>,
    slowness: Ailment,
}

impl Watchdog {
    pub fn new(delay: DiskDelay, slowness: Ailment) -> Self {
        Self { calls: Arc::default(), delay, slow_syncs: Arc::default(), slowness }
    }

    pub fn watch(&self, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(Watched(disk, self.clone()))
    }

    /// How long the oldest call has been waiting.
    pub fn longest_wait(&self) -> Duration {
        self.calls().first().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Stops calling an idle disk slow. Its next slow sync brings that back.
    pub fn forget_old_slowness(&self, now: Instant) {
        let is_old = self.slow_syncs().is_some_and(|[_, last]| now >= last + SLOWNESS_LASTS);
        if is_old && self.calls().is_empty() {
            self.slowness.set(None);
        }
    }

    fn slow_syncs(&self) -> MutexGuard<'_, Option<[Instant; 2]>> {
        self.slow_syncs.lock().expect("nothing panics under this lock")
    }

    fn calls(&self) -> MutexGuard<'_, Vec<Instant>> {
        self.calls.lock().expect("nothing panics under this lock")
    }

    fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.calls().push(began);
        self.delay.wait_if_hung();
        let result = call();
        self.calls().extract_if(.., |other| *other == began).next();
        result
    }

    fn sync(&self, call: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let began = Instant::now();
        let result = self.time(|| {
            self.delay.wait();
            call()
        });
        self.slowness.set(self.slowness_after(began, Instant::now()));
        result
    }

    /// One stall, as when the machine is paused, does not make a disk slow, however many syncs it holds up.
    fn slowness_after(&self, began: Instant, ended: Instant) -> Option<String> {
        let mut slow = self.slow_syncs();
        *slow = (ended - began >= SLOW_SYNC).then(|| [slow.map_or(ended, |[first, _]| first), ended]);
        let seconds = (ended - began).as_secs();
        slow.is_some_and(|[first, _]| first <= began).then(|| {
            format!("its disk is slow, at {seconds} s for an fsync: verdicts and releases may time out")
        })
    }

    fn file(&self, open: impl FnOnce() -> io::Result<Box<dyn DiskFile>>) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(Watched(self.time(open)?, self.clone())))
    }
}

struct Watched<T>(T, Watchdog);

impl Disk for Watched<Arc<dyn Disk>> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.1.time(|| self.0.list())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.1.file(|| self.0.create(name))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.1.file(|| self.0.open(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.1.time(|| self.0.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.1.time(|| self.0.remove(name))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.1.sync(|| self.0.sync_names())
    }

    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        self.1.time(|| self.0.stamp(name))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.1.time(|| self.0.free_bytes())
    }

    fn total_bytes(&self) -> io::Result<u64> {
        self.1.time(|| self.0.total_bytes())
    }
}

impl DiskFile for Watched<Box<dyn DiskFile>> {
    fn size_bytes(&self) -> io::Result<u64> {
        self.1.time(|| self.0.size_bytes())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.1.time(|| self.0.read_at(offset, buffer))
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.time(|| self.0.write_at(offset, bytes))
    }

    fn truncate(&mut self, size_bytes: u64) -> io::Result<()> {
        self.1.time(|| self.0.truncate(size_bytes))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.1.sync(|| self.0.sync())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_waited_for_until_it_returns_whatever_others_do() {
        let watchdog = Watchdog::new(DiskDelay::default(), Ailment::default());
        watchdog.time(|| {
            let began = watchdog.calls()[0];
            watchdog.time(|| assert_eq!(watchdog.calls().len(), 2));
            assert_eq!(*watchdog.calls(), [began]);
        });
        assert_eq!(watchdog.longest_wait(), Duration::ZERO);
    }

    #[test]
    fn a_disk_is_slow_from_its_second_slow_sync_in_a_row_until_a_quick_one() {
        let (watchdog, start) = (Watchdog::new(DiskDelay::default(), Ailment::default()), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let syncs = [(0, 9), (1, 9), (9, 18), (18, 19), (19, 28)];
        let is_slow = syncs.map(|(began, ended)| watchdog.slowness_after(at(began), at(ended)).is_some());
        assert_eq!(is_slow, [false, false, true, false, false]);
    }

    #[test]
    fn or_until_it_has_been_idle_for_a_while() {
        let (watchdog, start) = (Watchdog::new(DiskDelay::default(), Ailment::default()), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        for (began, ended) in [(0, 9), (9, 18)] {
            watchdog.slowness.set(watchdog.slowness_after(at(began), at(ended)));
        }
        let is_slow = [47, 48].map(|seconds| {
            watchdog.forget_old_slowness(at(seconds));
            watchdog.slowness.text().is_some()
        });
        assert_eq!(is_slow, [true, false]);
        assert!(watchdog.slowness_after(at(100), at(109)).is_some());
    }
}
