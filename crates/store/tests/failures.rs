//! A disk that fails at each of its operations in turn.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use loft_store::{Condition, Disk, DiskFile, Error, Folder, Identity, Stamp, Store};

/// Passes everything on to `inner`, but for the one change at which the countdown reaches zero.
struct Failing<T> {
    inner: T,
    countdown: Arc<AtomicI64>,
}

impl<T> Failing<T> {
    fn step(&self) -> io::Result<()> {
        match self.countdown.fetch_sub(1, Ordering::Relaxed) {
            0 => Err(io::ErrorKind::StorageFull.into()),
            _ => Ok(()),
        }
    }

    fn wrap(&self, inner: Box<dyn DiskFile>) -> Box<dyn DiskFile> {
        Box::new(Failing { inner, countdown: self.countdown.clone() })
    }
}

impl Disk for Failing<Arc<Folder>> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.step().and_then(|()| Ok(self.wrap(self.inner.create(name)?)))
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(self.wrap(self.inner.open(name)?))
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.step().and_then(|()| self.inner.rename(from, to))
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.step().and_then(|()| self.inner.remove(name))
    }
    fn sync_names(&self) -> io::Result<()> {
        self.step().and_then(|()| self.inner.sync_names())
    }
    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        self.inner.stamp(name)
    }
}

impl DiskFile for Failing<Box<dyn DiskFile>> {
    fn size_bytes(&self) -> io::Result<u64> {
        self.inner.size_bytes()
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, buffer)
    }
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.inner.write_at(offset, &bytes[..bytes.len() / 2])?;
        self.step().and_then(|()| self.inner.write_at(offset, bytes))
    }
    fn truncate(&mut self, size_bytes: u64) -> io::Result<()> {
        self.step().and_then(|()| self.inner.truncate(size_bytes))
    }
    fn sync(&mut self) -> io::Result<()> {
        self.step().and_then(|()| self.inner.sync())
    }
}

/// Logs 1, 2, 3, ... as a server would, keeping in a blob the last number that may be trimmed.
fn work(store: &mut Store, saved: &mut u8) -> Result<(), Error> {
    for number in 1..=6 {
        store.append(&[number])?;
        store.sync()?;
        *saved = number;
        if number % 2 == 0 {
            let segment = store.roll()?;
            store.handle().write_blob("checkpoint", &[number])?;
            store.handle().trim(segment)?;
        }
    }
    Ok(())
}

#[test]
fn any_failure_poisons_the_store_and_loses_nothing_synced() {
    let identity = Identity { cluster: "c0ffee".into(), layout: "main".into(), server: "north-1".into() };
    for failing_step in 0.. {
        let dir = tempfile::tempdir().unwrap();
        let countdown = Arc::new(AtomicI64::new(-1));
        let disk = Failing { inner: Folder::lock(dir.path()).unwrap(), countdown: countdown.clone() };
        let mut store = Store::create(Arc::new(disk), &identity).unwrap();
        store.caught_up().unwrap();
        countdown.store(failing_step, Ordering::Relaxed);
        let mut saved = 0;
        let Err(error) = work(&mut store, &mut saved) else {
            assert!(failing_step > 50, "the work took only {failing_step} steps");
            return;
        };
        assert!(error.to_string().contains("the disk is full"), "{error}");
        assert!(matches!(store.sync(), Err(Error::Poisoned(_))));
        assert!(matches!(store.handle().write_blob("checkpoint", &[]), Err(Error::Poisoned(_))));
        drop(store);

        let store = Store::open(Folder::lock(dir.path()).unwrap(), &identity).unwrap();
        assert_eq!(store.condition(), Condition::Intact, "{error}");
        let checkpoint = store.handle().read_blob("checkpoint").unwrap().map_or(0, |blob| blob[0]);
        let logged: Vec<u8> = store.handle().records().map(|item| item.unwrap().1[0]).collect();
        assert!((checkpoint + 1..=saved).all(|number| logged.contains(&number)), "{error}: {logged:?}");
    }
}
