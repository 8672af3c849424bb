//! The layout in loro: a map of shapes, each a map, and a map of constraint records.
//!
//! The file is a snapshot, which loro decodes lazily. A shallow one leaves out the history, as Loft's does.

use anyhow::{Context, Result};
use loro::{ExportMode, LoroDoc, LoroMap, LoroValue, ValueOrContainer};
use scene::Change;

use crate::store::{Peer, Plain, Store, entry};

pub struct Loro<const SHALLOW: bool>(LoroDoc);

fn as_map(value: ValueOrContainer) -> Option<LoroMap> {
    value.into_container().ok()?.into_map().ok()
}

fn hash_entry(id: &str, field: &str, value: ValueOrContainer) -> u64 {
    match value.into_value().expect("a value") {
        LoroValue::String(text) => entry(id, field, Plain::Text(&text)),
        LoroValue::I64(number) => entry(id, field, Plain::Millimetres(number as f64)),
        number => entry(id, field, Plain::Millimetres(number.into_double().expect("a number"))),
    }
}

impl<const SHALLOW: bool> Store for Loro<SHALLOW> {
    const NAME: &str = if SHALLOW { "loro, shallow" } else { "loro" };

    fn open(file: &[u8]) -> Result<Self> {
        Ok(Self(LoroDoc::from_snapshot(file)?))
    }

    /// One at a time, because `import_batch` was 5 to 10 times slower on this document and doubled the heap.
    fn merge(&mut self, edits: &[Vec<u8>]) -> Result<()> {
        edits.iter().try_for_each(|edit| Ok(self.0.import(edit).map(drop)?))
    }

    fn read_shapes(&self) -> u64 {
        let mut sum = 0_u64;
        self.0.get_map("shapes").for_each(|id, shape| {
            as_map(shape)
                .expect("a map")
                .for_each(|field, value| sum = sum.wrapping_add(hash_entry(id, field, value)));
        });
        sum
    }

    fn fingerprint(&self) -> u64 {
        let mut sum = self.read_shapes();
        self.0
            .get_map("constraints")
            .for_each(|id, record| sum = sum.wrapping_add(hash_entry(id, "", record)));
        sum
    }
}

impl<const SHALLOW: bool> Peer for Loro<SHALLOW> {
    fn new() -> Self {
        Self(LoroDoc::new())
    }

    fn author(&mut self, changes: &[Change]) -> Result<Vec<u8>> {
        let (before, shapes, constraints) =
            (self.0.oplog_vv(), self.0.get_map("shapes"), self.0.get_map("constraints"));
        for change in changes {
            match change {
                Change::Create { shape } => _ = shapes.insert_container(shape, LoroMap::new())?,
                Change::Write { shape, field, value } => {
                    let value = match value.into() {
                        Plain::Millimetres(number) if number.fract() == 0.0 => LoroValue::from(number as i64),
                        Plain::Millimetres(number) => number.into(),
                        Plain::Text(text) => text.into(),
                    };
                    shapes.get(shape).and_then(as_map).context("no such shape")?.insert(field, value)?;
                }
                Change::Delete { shape } => shapes.delete(shape)?,
                Change::Define { constraint, record } => constraints.insert(constraint, record.as_str())?,
                Change::Remove { constraint } => constraints.delete(constraint)?,
            }
        }
        self.0.commit();
        Ok(self.0.export(ExportMode::updates(&before))?)
    }

    fn save(&self) -> Result<Vec<u8>> {
        let frontiers = self.0.oplog_frontiers();
        Ok(self.0.export(if SHALLOW {
            ExportMode::shallow_snapshot(&frontiers)
        } else {
            ExportMode::Snapshot
        })?)
    }
}
