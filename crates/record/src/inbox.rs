//! One inbox, as its reader holds it.

use std::collections::BTreeMap;

use loft_layout::{Id, Rejection};
use loft_settlement::lost::Key;
use loft_wire::{Bookmark, InboxRequest, Page, ToServer, Whose};

use crate::entries::PageRows;
use crate::{Error, OpenEntry, Side};

/// What a page has done to an inbox.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// An entry is new, or has taken the place of one with its key.
    Opened(OpenEntry),
    /// It has been closed.
    Closed(OpenEntry),
}

/// What the record says of a definition that is gone from the layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding<'a> {
    /// It was rejected.
    Rejected(&'a Rejection),
    /// It was accepted.
    Accepted,
    /// It is from before the record, or its retention, or a rebase.
    Unknown,
}

/// The open entries of one user, or of some writers. It changes only once it has read to the record's end, so it never shows
/// an entry that a later page closes. It never goes back, whichever nodes it is read from.
#[derive(Clone, Debug)]
pub struct Inbox {
    whose: Whose,
    /// That of the last request to follow.
    id: u64,
    upto: Option<Bookmark>,
    /// Where `entries` is as of, once it has been read to the end.
    complete: Option<Bookmark>,
    entries: BTreeMap<(Key, Side), OpenEntry>,
    /// What the pages since then have opened or closed.
    unfinished: BTreeMap<(Key, Side), Option<OpenEntry>>,
    /// Those of the connections' writers, and the time after which they are complete.
    rejections: BTreeMap<Id, Rejection>,
    whole_after_us: u64,
}

impl Inbox {
    /// An inbox of which nothing has been read.
    pub fn new(whose: Whose) -> Self {
        let (entries, unfinished, rejections) = Default::default();
        Self {
            whose,
            id: 0,
            upto: None,
            complete: None,
            entries,
            unfinished,
            rejections,
            whole_after_us: u64::MAX,
        }
    }

    /// Whose it is.
    pub fn whose(&self) -> &Whose {
        &self.whose
    }

    /// Becomes another's, or that of more writers. It must then [`follow`](Self::follow) again.
    pub fn set_whose(&mut self, whose: Whose) {
        (self.whose, self.id, self.upto) = (whose, self.id + 1, None);
    }

    /// The request to send on the connection that it is to be read by, before any `Sync`. Pages for earlier ones are ignored.
    pub fn follow(&mut self) -> ToServer {
        self.id += 1;
        let (id, whose, after) = (self.id, self.whose.clone(), self.upto);
        ToServer::Inbox(InboxRequest::Follow { id, whose, after, least: self.complete.unwrap_or_default() })
    }

    /// Takes a page. Unless that is for an earlier request, it gives the changes, and the answer to send.
    pub fn take(&mut self, id: u64, page: Page) -> Result<Option<(Vec<Change>, ToServer)>, Error> {
        if id != self.id {
            return Ok(None);
        }
        let rows: PageRows = page.rows.as_deref().map(postcard::from_bytes).transpose()?.unwrap_or_default();
        if page.is_first {
            self.unfinished = self.entries.keys().map(|&key| (key, None)).collect();
        }
        self.unfinished.extend(rows.closed.into_iter().map(|key| (key, None)));
        let opened = rows.opened.into_iter().flat_map(|lot| lot.into_entries());
        self.unfinished.extend(opened.map(|entry| (entry.key(), Some(entry))));
        self.rejections.extend(rows.rejections.into_iter().map(|it| (it.id, it)));
        (self.upto, self.whole_after_us) = (Some(page.upto), page.whole_after_us);
        let changes = if page.has_more { Vec::new() } else { self.finish() };
        Ok(Some((changes, ToServer::Inbox(InboxRequest::More))))
    }

    fn finish(&mut self) -> Vec<Change> {
        self.complete = self.upto;
        let change = |(key, entry): (_, Option<OpenEntry>)| match entry {
            Some(entry) => (self.entries.insert(key, entry.clone()).as_ref() != Some(&entry))
                .then_some(Change::Opened(entry)),
            None => self.entries.remove(&key).map(Change::Closed),
        };
        std::mem::take(&mut self.unfinished).into_iter().filter_map(change).collect()
    }

    /// Whether it has ever been read to the record's end.
    pub fn is_read(&self) -> bool {
        self.complete.is_some()
    }

    /// The open entries, in order of key. Leave out those that do not [show](OpenEntry::shows).
    pub fn entries(&self) -> impl Iterator<Item = &OpenEntry> {
        self.entries.values()
    }

    /// The verdict on a definition that a `Sync` has covered. Its writer must have been in the hello of every connection that
    /// this inbox was read by since the definition was made, and of the first.
    pub fn verdict_on(&self, definition: Id) -> Finding<'_> {
        let is_followed = self.whose.meets(definition.writer_number()..=definition.writer_number());
        match self.rejections.get(&definition) {
            Some(rejection) => Finding::Rejected(rejection),
            None if is_followed && definition.time() > self.whole_after_us => Finding::Accepted,
            None => Finding::Unknown,
        }
    }

    /// The rejections of those writers' definitions, oldest first.
    pub fn rejections(&self) -> impl Iterator<Item = &Rejection> {
        self.rejections.values()
    }

    /// One open entry.
    pub fn get(&self, key: Key, side: Side) -> Option<&OpenEntry> {
        self.entries.get(&(key, side))
    }
}
