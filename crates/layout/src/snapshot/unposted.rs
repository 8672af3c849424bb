//! Taking the posts out of a snapshot, without building its layout.

use std::collections::BTreeMap;

use super::{Bookkeeping, Counts, MAGIC};
use crate::columns::{Column, Reader};
use crate::envelope::{BY_COLUMN, Stored, inflate, pack};
use crate::freezes::stored::StoredFreezes;
use crate::verdicts::Definition;
use crate::{DecodeError, Id, Post, Priority};

/// A snapshot of the same layout with no comments or branches.
pub fn without_posts(snapshot: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let (plain, version) = inflate(MAGIC, snapshot)?;
    if version < BY_COLUMN {
        return Ok(snapshot.into());
    }
    let mut whole = Reader::new(&plain);
    let header: (Bookkeeping, Vec<Id>) = whole.take()?;
    let counts = Stored::of_packed(whole.take()?)?.unpack()?;
    let (mut old, mut new) = (Reader::new(&counts), Column::default());
    new.put(&old.take::<(Counts, BTreeMap<Priority, Vec<Definition>>)>()?);
    if !old.rest.is_empty() {
        new.put(&old.take::<StoredFreezes>()?);
    }
    if !old.rest.is_empty() {
        old.take::<Vec<(Id, Option<Post>)>>()?;
        new.put(&Vec::<Id>::new());
        new.bytes.extend(old.rest);
    }
    let mut start = Column::default();
    start.put(&(header, pack(&new)));
    Ok([MAGIC, &[version, 0], &start.bytes, whole.rest].concat())
}
