//! Reading an inbox, a page at a time.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use loft_layout::Rejection;
use loft_settlement::Library;
use loft_settlement::lost::Key;
use loft_wire::{Bookmark, Page, Reading};

use crate::entries::{InboxRow, Lot, PageRows};
use crate::series::{Filed, Series};
use crate::{Error, Side, encode};

/// All inboxes as of one cut. It is cheap to clone, and can be read while the record grows.
#[derive(Clone, Debug, Default)]
pub struct Inboxes {
    pub(crate) series: Arc<Series>,
    pub(crate) whole_after_us: u64,
}

impl Inboxes {
    /// Where they end, in a record of this epoch.
    pub fn end(&self, epoch: u64) -> Bookmark {
        Bookmark { epoch, rows: self.series.count }
    }

    /// What has happened to an inbox since a bookmark, up to about `page_bytes` of it. A bookmark of another epoch starts
    /// from the beginning. An entry that is opened and closed within the page takes no room.
    pub fn page(
        &self,
        epoch: u64,
        Reading { whose, definers, after, .. }: &Reading,
        page_bytes: usize,
        library: &mut dyn Library,
    ) -> Result<Page, Error> {
        let after = after.filter(|after| after.epoch == epoch);
        let mut fold = Fold { is_first: after.is_none(), ..Fold::default() };
        let is_wanted = |keys: RangeInclusive<u128>| whose.meets(*keys.start() as u64..=*keys.end() as u64);
        let mut last = 0;
        let flow = self.series.read_after(after.map_or(0, |it| it.rows), is_wanted, library, |row| {
            if fold.size_bytes > page_bytes {
                return Ok(ControlFlow::Break(()));
            }
            last = row.number;
            fold.take(row, definers).map(ControlFlow::Continue)
        })?;
        let has_more = flow.is_break();
        let upto = if has_more { Bookmark { epoch, rows: last } } else { self.end(epoch) };
        let rows = PageRows {
            rejections: fold.rejections,
            closed: fold.closed,
            opened: fold.lots.into_values().map(|it| it.0).collect(),
        };
        let rows = (fold.size_bytes > 0).then(|| encode(&rows));
        Ok(Page { is_first: fold.is_first, upto, has_more, whole_after_us: self.whole_after_us, rows })
    }
}

#[derive(Default)]
struct Fold {
    is_first: bool,
    closed: Vec<(Key, Side)>,
    rejections: Vec<Rejection>,
    /// Each with its size, by the number of its row.
    lots: BTreeMap<u64, (Lot, usize)>,
    /// The lot of each open entry.
    places: BTreeMap<(Key, Side), u64>,
    size_bytes: usize,
}

impl Fold {
    fn take(&mut self, row: &Filed, definers: &[u64]) -> Result<(), Error> {
        match postcard::from_bytes(&row.body)? {
            InboxRow::Opened(lot) => {
                for entry in &lot.entries {
                    self.take_out(entry.key(), lot.side);
                    self.places.insert((entry.key(), lot.side), row.number);
                }
                self.lots.insert(row.number, (lot, row.body.len()));
                self.size_bytes += row.body.len();
            }
            InboxRow::Rejected(rejection) if definers.contains(&rejection.id.writer_number()) => {
                self.rejections.push(rejection);
                self.size_bytes += row.body.len();
            }
            InboxRow::Rejected(_) => {}
            InboxRow::Closed(key, side) => {
                self.take_out(key, side);
                if !self.is_first {
                    self.closed.push((key, side));
                    self.size_bytes += row.body.len();
                }
            }
        }
        Ok(())
    }

    fn take_out(&mut self, key: Key, side: Side) {
        let Some(number) = self.places.remove(&(key, side)) else { return };
        let Some((lot, size_bytes)) = self.lots.get_mut(&number) else { return };
        lot.entries.retain(|entry| entry.key() != key);
        if lot.entries.is_empty() {
            self.size_bytes -= *size_bytes;
            self.lots.remove(&number);
        }
    }
}
