//! Releases' files in memory.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};

use loft_server::{Cabinet, FileKind, Item, Lacks, Look};

use crate::cluster::Cluster;

#[derive(Default)]
pub struct Drawer {
    pub wanted: Vec<String>,
    pub files: BTreeMap<String, Vec<u8>>,
    pub recorded: Vec<Arc<Item>>,
    pub is_broken: bool,
    pub is_full: bool,
}

#[derive(Clone, Default)]
pub struct Shared(Arc<Mutex<Drawer>>);

impl Shared {
    pub fn open(&self) -> MutexGuard<'_, Drawer> {
        self.0.lock().unwrap()
    }

    fn sound(&self) -> io::Result<MutexGuard<'_, Drawer>> {
        Some(self.open()).filter(|it| !it.is_broken).ok_or(ErrorKind::Other.into())
    }
}

impl Cabinet for Shared {
    fn look(&mut self, kind: FileKind, _: &Look) -> io::Result<Lacks> {
        let drawer = self.sound()?;
        let is_lacking = |name: &&String| kind == FileKind::Release && !drawer.files.contains_key(*name);
        let names = Vec::from_iter(drawer.wanted.iter().filter(is_lacking).cloned());
        Ok(Lacks { words: format!("{} releases", names.len()), names, extras: Vec::new() })
    }

    fn record(&mut self, items: &[Arc<Item>]) -> io::Result<()> {
        self.sound().map(|mut drawer| drawer.recorded.extend_from_slice(items))
    }

    fn read(&mut self, _: FileKind, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(self.sound()?.files.get(name).cloned())
    }

    fn store(&mut self, _: FileKind, name: &str, file: &[u8]) -> io::Result<()> {
        let mut drawer = Some(self.sound()?).filter(|it| !it.is_full).ok_or(ErrorKind::StorageFull)?;
        drawer.files.insert(name.into(), file.into());
        Ok(())
    }
}

impl Cluster {
    /// Gives a server an empty cabinet, until it stops.
    pub fn give_cabinet(&mut self, at: usize) -> Shared {
        let (cabinet, (server, workers)) = (Shared::default(), self.parts(at));
        server.keep_files(workers, cabinet.clone());
        cabinet
    }

    /// Keeps a server from being whole, until it stops or is given a cabinet.
    pub fn withhold_files(&mut self, at: usize) {
        self.give_cabinet(at).open().is_broken = true;
    }
}
