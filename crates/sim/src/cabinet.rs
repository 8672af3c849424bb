//! A server's releases and history, reduced to which of them it has. They share the fate of its disk.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use loft_server::{Cabinet, FileKind, Item, Lacks, Look, Source};
use loft_wire::Vector;

use crate::disk::SimDisk;
use crate::releases::named_in;

/// A part of the history has this many items at most.
const PART_ITEMS: usize = 20;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Files {
    pub releases: BTreeSet<String>,
    /// The items' numbers, by the name of their source.
    pub history: BTreeMap<String, BTreeSet<u64>>,
}

impl Files {
    pub fn record(&mut self, item: &Item) {
        self.history.entry(format!("{:?}", item.source())).or_default().insert(item.seq());
    }

    /// A name for each run of these items that the history lacks.
    pub fn missing_history(&self, visible: &Vector) -> Vec<String> {
        let streams = visible.iter().map(|at| (Source::Stream(at.stream), at.seq));
        let mut names = Vec::new();
        for (source, last) in streams.chain([(Source::Rulings, visible.rulings)]) {
            let held = self.history.get(&format!("{source:?}"));
            let has = |seq| seq == 0 || held.is_some_and(|it| it.contains(&seq));
            names.extend(
                (1..=last).filter(|&seq| has(seq - 1) && !has(seq)).map(|seq| format!("{seq} {source:?}")),
            );
        }
        names
    }
}

fn snapshot(name: &str) -> Vec<u8> {
    name.repeat(30).into()
}

fn first_item(name: &str) -> (u64, &str) {
    let (seq, source) = name.split_once(' ').expect("only cabinets make names");
    (seq.parse().expect("only cabinets make names"), source)
}

impl Cabinet for SimDisk {
    fn look(&mut self, kind: FileKind, look: &Look) -> io::Result<Lacks> {
        let names = self.with_files(|files| match kind {
            FileKind::Release => named_in(&look.register).filter(|it| !files.releases.contains(it)).collect(),
            FileKind::History => files.missing_history(&look.visible),
        });
        Ok(Lacks { words: names.join(", "), names, extras: Vec::new() })
    }

    fn record(&mut self, items: &[Arc<Item>]) -> io::Result<()> {
        self.require_sound().map(|()| self.with_files(|files| items.iter().for_each(|it| files.record(it))))
    }

    fn read(&mut self, kind: FileKind, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.require_sound()?;
        Ok(self.with_files(|files| match kind {
            FileKind::Release => files.releases.contains(name).then(|| snapshot(name)),
            FileKind::History => {
                let (seq, source) = first_item(name);
                let held = files.history.get(source).filter(|held| held.contains(&seq))?;
                postcard::to_stdvec(&Vec::from_iter(held.range(seq..).take(PART_ITEMS))).ok()
            }
        }))
    }

    fn store(&mut self, kind: FileKind, name: &str, file: &[u8]) -> io::Result<()> {
        self.require_sound()?;
        match kind {
            FileKind::Release => {
                assert_eq!(file, snapshot(name), "a peer's file came under another's name");
                self.with_files(|files| files.releases.insert(name.into()));
            }
            FileKind::History => {
                let part: Vec<u64> = postcard::from_bytes(file).map_err(|_| ErrorKind::InvalidData)?;
                let (seq, source) = first_item(name);
                assert_eq!(part.first(), Some(&seq), "a peer's file came under another's name");
                self.with_files(|files| files.history.entry(source.into()).or_default().extend(part));
            }
        }
        Ok(())
    }
}
