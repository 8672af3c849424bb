//! A cut's new volumes, held back until it is known which the record keeps. A long cut makes far more than a disk has room for.

use std::collections::BTreeMap;
use std::io;

use loft_settlement::Library;

pub(crate) struct Staged<'a> {
    new: BTreeMap<String, Vec<u8>>,
    library: &'a mut dyn Library,
}

impl<'a> Staged<'a> {
    pub fn over(library: &'a mut dyn Library) -> Self {
        Self { new: BTreeMap::new(), library }
    }

    /// Writes those of the new volumes that are kept.
    pub fn store<'n>(mut self, kept: impl Iterator<Item = &'n String>) -> io::Result<()> {
        if self.new.is_empty() {
            return Ok(());
        }
        let mut kept = kept.filter_map(|name| self.new.remove_entry(name));
        kept.try_for_each(|(name, contents)| self.library.write(&name, contents))
    }
}

impl Library for Staged<'_> {
    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        self.new.get(name).cloned().map_or_else(|| self.library.read(name), Ok)
    }

    fn write(&mut self, name: &str, contents: Vec<u8>) -> io::Result<()> {
        self.new.insert(name.into(), contents);
        Ok(())
    }
}
