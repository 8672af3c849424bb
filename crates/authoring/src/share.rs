//! The share of every copy's time that one author's bulk may take: an import, the sweeping of one, or a laptop's backlog.
//!
//! Each copy merges all of it, and merges colleagues' edits behind it. See journal/a-share-for-bulk.md.

use loft_layout::{Edit, Op, Request};

/// Weights count values written. These are of an edit as such, and of making or removing a shape, a constraint or a check.
const EDIT_WEIGHT: usize = 10;
pub(crate) const THING_WEIGHT: usize = 5;
/// Long texts count by their length.
const BYTES_PER_WEIGHT: usize = 32;
/// What a copy merges in a millisecond.
const WEIGHT_PER_MS: u64 = 3_200;
/// While colleagues edit, bulk takes one part in so many of that.
const PARTS: u64 = 20;
/// A colleague counts as editing for this long after an edit.
const COMPANY_US: u64 = 2_000_000;
/// The share of so long a time may be taken at once.
const BURST_US: u64 = 50_000;

/// What it costs a copy to merge a request that makes something.
pub fn weight_of(request: &Request) -> usize {
    let size = postcard::serialize_with_flavor(request, postcard::ser_flavors::Size::default());
    let values = if let Request::Create { values, .. } = request { values.len() } else { 0 };
    (THING_WEIGHT + values).max(size.expect("a request is plain data") / BYTES_PER_WEIGHT)
}

/// The same for an edit.
pub fn weight_of_edit(edit: &Edit) -> usize {
    let weigh = |op: &Op| match op {
        Op::HadRulings(_) => 0,
        Op::Write { .. } | Op::Names(_) => 1,
        _ => THING_WEIGHT,
    };
    EDIT_WEIGHT + edit.ops.iter().map(weigh).sum::<usize>()
}

/// One author's account.
#[derive(Clone, Debug, Default)]
pub struct Share {
    /// When all that it has sent is paid for.
    paid_us: u64,
    company_until_us: u64,
}

impl Share {
    /// How long it takes to pay for some weight.
    pub const fn time_for_us(weight: usize, has_company: bool) -> u64 {
        weight as u64 * 1_000 * if has_company { PARTS } else { 1 } / WEIGHT_PER_MS
    }

    /// Notes that a colleague has edited.
    pub fn note_company(&mut self, now_us: u64) {
        self.company_until_us = now_us + COMPANY_US;
    }

    /// Whether one has done so lately.
    pub fn has_company(&self, now_us: u64) -> bool {
        now_us < self.company_until_us
    }

    /// Charges some weight, unless the author must wait first. Returns whether it did.
    pub fn take(&mut self, now_us: u64, weight: usize) -> bool {
        let is_due = self.paid_us <= now_us + BURST_US;
        if is_due {
            // What one huge edit has cost others is not made good by a longer pause.
            let time_us = Self::time_for_us(weight, self.has_company(now_us)).min(COMPANY_US);
            self.paid_us = self.paid_us.max(now_us) + time_us;
        }
        is_due
    }
}
