//! The layout in yrs: a map of shapes, each a map, and a map of constraint records.
//!
//! The file has the second encoding, which is smaller for a document. Edits have the first, which is smaller for them.

use anyhow::{Context, Result};
use scene::Change;
use yrs::updates::decoder::Decode;
use yrs::{Any, Doc, Map, MapPrelim, MapRef, Out, ReadTxn, StateVector, Transact, Update};

use crate::store::{Peer, Plain, Store, entry};

pub struct Yrs {
    doc: Doc,
    shapes: MapRef,
    constraints: MapRef,
}

fn hash_entry(id: &str, field: &str, value: Out) -> u64 {
    match value {
        Out::Any(Any::String(text)) => entry(id, field, Plain::Text(&text)),
        number => entry(id, field, Plain::Millimetres(number.cast().expect("a number"))),
    }
}

impl Store for Yrs {
    const NAME: &str = "yrs";

    fn open(file: &[u8]) -> Result<Self> {
        let store = Self::new();
        store.doc.transact_mut().apply_update(Update::decode_v2(file)?)?;
        Ok(store)
    }

    fn merge(&mut self, edits: &[Vec<u8>]) -> Result<()> {
        let mut txn = self.doc.transact_mut();
        edits.iter().try_for_each(|edit| Ok(txn.apply_update(Update::decode_v1(edit)?)?))
    }

    fn read_shapes(&self) -> u64 {
        let txn = self.doc.transact();
        self.shapes.iter(&txn).fold(0, |sum, (id, shape)| {
            let shape: MapRef = shape.cast().expect("a map");
            shape.iter(&txn).map(|(field, value)| hash_entry(id, field, value)).fold(sum, u64::wrapping_add)
        })
    }

    fn fingerprint(&self) -> u64 {
        let (shapes, txn) = (self.read_shapes(), self.doc.transact());
        self.constraints
            .iter(&txn)
            .map(|(id, record)| hash_entry(id, "", record))
            .fold(shapes, u64::wrapping_add)
    }
}

impl Peer for Yrs {
    fn new() -> Self {
        let doc = Doc::new();
        Self {
            shapes: doc.get_or_insert_map("shapes"),
            constraints: doc.get_or_insert_map("constraints"),
            doc,
        }
    }

    fn author(&mut self, changes: &[Change]) -> Result<Vec<u8>> {
        let mut txn = self.doc.transact_mut();
        for change in changes {
            match change {
                Change::Create { shape } => {
                    _ = self.shapes.insert(&mut txn, shape.as_str(), MapPrelim::default())
                }
                Change::Write { shape, field, value } => {
                    let shape = self.shapes.get(&txn, shape).and_then(|shape| shape.cast::<MapRef>().ok());
                    let value = match value.into() {
                        Plain::Millimetres(number) => Any::from(number),
                        Plain::Text(text) => Any::from(text),
                    };
                    shape.context("no such shape")?.insert(&mut txn, field.as_str(), value);
                }
                Change::Delete { shape } => _ = self.shapes.remove(&mut txn, shape),
                Change::Define { constraint, record } => {
                    self.constraints.insert(&mut txn, constraint.as_str(), record.as_str());
                }
                Change::Remove { constraint } => _ = self.constraints.remove(&mut txn, constraint),
            }
        }
        txn.commit();
        Ok(txn.encode_update_v1())
    }

    fn save(&self) -> Result<Vec<u8>> {
        Ok(self.doc.transact().encode_state_as_update_v2(&StateVector::default()))
    }
}
