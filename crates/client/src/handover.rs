//! What a client leaves to the one that goes on in its place, which may be of the next release.

use anyhow::Result;
use loft_copy::{LocalCopy, Memo, Record};
use serde::{Deserialize, Serialize};

use crate::given::Given;

/// All that a [`Client`](crate::Client) knows and its folder does not, or would not. Pass it on in a form with named fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handover {
    /// In a journal's encoding. There are none if it has a folder.
    records: Vec<u8>,
    pub(crate) memos: Vec<Memo>,
    pub(crate) given: Given,
    /// The cluster has lost edits that the client showed, so the next one takes the cluster's layout.
    #[serde(default)]
    pub starts_afresh: bool,
}

impl Handover {
    pub(crate) fn of(copy: &LocalCopy, given: &Given, has_folder: bool) -> Self {
        let records = if has_folder { Vec::new() } else { copy.records() };
        Self {
            records: postcard::to_stdvec(&records).expect("they are plain data"),
            memos: copy.memos().into_iter().collect(),
            given: given.clone(),
            starts_afresh: false,
        }
    }

    pub(crate) fn records(&self) -> Result<Vec<Record>> {
        let mut records: Vec<Record> = postcard::from_bytes(&self.records)?;
        // The last may only say what the client had seen, which no server will ever have.
        records.pop_if(|last| self.starts_afresh && last.edits.is_empty());
        Ok(records)
    }
}
