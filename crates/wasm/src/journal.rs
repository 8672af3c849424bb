//! Unsaved edits as the browser stores them: a version byte, some records, and a checksum of both.
//!
//! All the tabs of one browser share a store, and a new tab delivers whatever it finds there, since a resent edit
//! does no harm. So entries may repeat edits and come in any order, and are put in order of priority here.

use std::collections::BTreeMap;

use loft_copy::Record;
use loft_layout::{Edit, Layout, Priority, WrittenBy};
use wasm_bindgen::prelude::*;

const VERSION: u8 = 2;
/// Version 1 has no checksum.
const UNCHECKED_VERSION: u8 = 1;

pub fn encode(records: &[Record]) -> Vec<u8> {
    let mut entry = postcard::to_extend(records, vec![VERSION]).expect("a vector takes any bytes");
    entry.extend(*blake3::hash(&entry).as_bytes());
    entry
}

/// The edits that earlier runs left.
#[wasm_bindgen]
#[derive(Default)]
pub struct Journal {
    edits: BTreeMap<Priority, Record>,
}

#[wasm_bindgen]
impl Journal {
    /// An empty journal.
    #[wasm_bindgen(constructor)]
    pub fn new() -> Self {
        Self::default()
    }

    /// Takes in one stored entry, or none of it.
    pub fn add(&mut self, entry: &[u8]) -> Result<(), JsError> {
        self.read(entry).map_err(|error| JsError::new(&error.to_string()))
    }
}

impl Journal {
    fn read(&mut self, entry: &[u8]) -> Result<(), Box<dyn std::error::Error>> {
        let records = match (entry, entry.split_last_chunk()) {
            (_, Some((checked @ [VERSION, records @ ..], sum)))
                if blake3::hash(checked).as_bytes() == sum =>
            {
                records
            }
            ([UNCHECKED_VERSION, records @ ..], _) => records,
            _ => return Err("it is damaged, or from another release of Loft".into()),
        };
        let mut edits = Vec::new();
        for Record { needs, edits: encoded } in postcard::from_bytes::<Vec<Record>>(records)? {
            for edit in encoded {
                edits.push((
                    Edit::decode(&edit)?.priority(),
                    Record { needs: needs.clone(), edits: vec![edit] },
                ));
            }
        }
        self.edits.extend(edits);
        Ok(())
    }

    /// How many of its edits a layout lacks.
    pub(crate) fn lacking_in(&self, layout: &Layout) -> usize {
        let sight = layout.sight();
        self.edits
            .keys()
            .filter(|&&edit| !sight.includes(layout, edit) || layout.last_seq(edit.writer()) == 0)
            .count()
    }

    pub(crate) fn into_records(self) -> Vec<Record> {
        self.edits.into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use loft_authoring::Authoring;
    use loft_layout::{Request, Writer};

    use super::*;

    #[test]
    fn an_entry_that_release_0_2_0_stored_is_read() {
        let mut journal = Journal::new();
        journal.read(include_bytes!("../../loft/tests/stored/0.2.0/browser-entry")).unwrap();
        let [record] = &journal.into_records()[..] else { panic!("the entry has one step of a drag") };
        let edit = Edit::decode(&record.edits[0]).unwrap();
        assert_eq!((edit.writer.get(), edit.seq), (41592941152517, 5));
    }

    #[test]
    fn entries_from_several_tabs_are_ordered_and_deduplicated() {
        let mut layout = Layout::new();
        let records = ["A", "B", "C"].map(|name| {
            let request = Request::Create { shape: name.into(), kind: "box".into(), values: Vec::new() };
            let edit = layout.author(Writer::from_random(7), 0, &request).unwrap().edit;
            Record { needs: Default::default(), edits: vec![edit.encode().into()] }
        });
        let mut journal = Journal::new();
        journal.read(&encode(&records[1..])).unwrap();
        journal.read(&encode(&records[..2])).unwrap();
        assert_eq!([journal.lacking_in(&layout), journal.lacking_in(&Layout::new())], [0, 3]);
        let entry = encode(&records);
        for index in 0..entry.len() {
            let mut damaged = entry.clone();
            damaged[index] ^= 1;
            assert!(journal.read(&damaged).is_err(), "flipped byte {index}");
        }
        let mut released = Journal::new();
        released.read(&postcard::to_extend(&records[..], vec![1]).unwrap()).unwrap();
        assert_eq!(released.into_records(), records);
        assert!(journal.read(&[VERSION + 1, 0]).is_err());
        assert!(journal.read(&encode(&records)[..20]).is_err());
        assert_eq!(journal.into_records(), records);
    }
}
