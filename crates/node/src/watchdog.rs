//! A disk that knows how long its calls are taking, so that a server can tell one that hangs from long work.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use loft_store::{Disk, DiskFile, Stamp};

use crate::cuts::DiskDelay;

#[derive(Clone)]
pub struct Watchdog {
    /// When each call that has yet to return began.
    calls: Arc<Mutex<Vec<Instant>>>,
    delay: DiskDelay,
}

impl Watchdog {
    pub fn new(delay: DiskDelay) -> Self {
        Self { calls: Arc::default(), delay }
    }

    pub fn watch(&self, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(Watched(disk, self.clone()))
    }

    /// How long the oldest call has been waiting.
    pub fn longest_wait(&self) -> Duration {
        self.calls().first().map_or(Duration::ZERO, Instant::elapsed)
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
        self.time(|| {
            self.delay.wait();
            call()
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
        let watchdog = Watchdog::new(DiskDelay::default());
        watchdog.time(|| {
            let began = watchdog.calls()[0];
            watchdog.time(|| assert_eq!(watchdog.calls().len(), 2));
            assert_eq!(*watchdog.calls(), [began]);
        });
        assert_eq!(watchdog.longest_wait(), Duration::ZERO);
    }
}
