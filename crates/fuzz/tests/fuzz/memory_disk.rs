//! A folder in memory that never fails.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};

use loft_store::{Disk, DiskFile, Stamp};

#[derive(Clone, Default)]
struct File(Arc<Mutex<Vec<u8>>>);

#[derive(Default)]
pub struct MemoryDisk(Mutex<BTreeMap<String, File>>);

impl MemoryDisk {
    pub fn holding(files: impl Iterator<Item = (String, Vec<u8>)>) -> Arc<Self> {
        Arc::new(Self(Mutex::new(files.map(|(name, bytes)| (name, File(Arc::new(bytes.into())))).collect())))
    }

    pub fn files(&self) -> (Vec<String>, Vec<Vec<u8>>) {
        self.0
            .lock()
            .unwrap()
            .iter()
            .map(|(name, file)| (name.clone(), file.0.lock().unwrap().clone()))
            .unzip()
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().unwrap().keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.0.lock().unwrap().insert(name.into(), File::default());
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(self.0.lock().unwrap().get(name).ok_or(ErrorKind::NotFound)?.clone()))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut files = self.0.lock().unwrap();
        let file = files.remove(from).ok_or(ErrorKind::NotFound)?;
        files.insert(to.into(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.lock().unwrap().remove(name).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn sync_names(&self) -> io::Result<()> {
        Ok(())
    }

    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        self.open(name).map(|_| Stamp { born: 1, changed: 1 })
    }
}

impl DiskFile for File {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.0.lock().unwrap().len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bytes = self.0.lock().unwrap();
        io::Read::read_exact(&mut bytes.get(offset as usize..).unwrap_or_default(), buffer)
    }

    fn write_at(&mut self, offset: u64, new: &[u8]) -> io::Result<()> {
        let mut bytes = self.0.lock().unwrap();
        let end = bytes.len().min(offset as usize + new.len());
        bytes.splice(offset as usize..end, new.iter().copied());
        Ok(())
    }

    fn truncate(&mut self, size_bytes: u64) -> io::Result<()> {
        self.0.lock().unwrap().truncate(size_bytes as usize);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}
