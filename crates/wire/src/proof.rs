//! What a node's words prove about an edit that was sent to it. Whoever reports an edit as saved asks here.
//!
//! A number proves nothing: a writer's earlier edits have been saved too, and a clone uses the same numbers.

use std::collections::BTreeSet;

use crate::{Last, prints};

/// An edit that awaits saving.
#[derive(Clone, Copy, Debug)]
pub struct Sent<'a> {
    /// Its number.
    pub seq: u64,
    /// Its time.
    pub time_us: u64,
    /// Its encoding.
    pub bytes: &'a [u8],
}

/// All that a node can say of saved edits.
#[derive(Clone, Copy, Debug)]
pub enum Evidence<'a> {
    /// An edit in the feed.
    Fed(&'a [u8]),
    /// The prints in a [`Saved`](crate::ToCopy::Saved).
    Acknowledged(&'a BTreeSet<u64>),
    /// The last saved edit of the same writer.
    Reached(Last),
}

/// What follows for the edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// Nothing does.
    Nothing,
    /// This very edit is saved.
    Saved,
    /// An edit with its number is saved, and a later one. It is this edit only if nobody else can use its writer.
    Passed,
    /// Its writer has a saved edit that cannot have been made in one run with this one.
    Displaced,
}

impl Sent<'_> {
    /// Whether no one run of a client could have made both.
    pub fn clashes_with(self, last: Last) -> bool {
        let Self { seq, time_us, bytes } = self;
        prints(bytes).all(|print| {
            last.clashes_with(Last { print: print.try_into().ok(), ..Last::unprinted(seq, time_us) })
        })
    }

    /// What the evidence proves.
    pub fn weigh(self, evidence: Evidence) -> Proof {
        let Self { seq, bytes, .. } = self;
        match evidence {
            Evidence::Fed(fed) if fed == bytes => Proof::Saved,
            Evidence::Acknowledged(told) if prints(bytes).any(|it| told.contains(&it)) => Proof::Saved,
            Evidence::Fed(_) | Evidence::Acknowledged(_) => Proof::Nothing,
            Evidence::Reached(last) if last.seq < seq => Proof::Nothing,
            Evidence::Reached(last) if self.clashes_with(last) => Proof::Displaced,
            Evidence::Reached(last) if last.seq == seq => Proof::Saved,
            Evidence::Reached(_) => Proof::Passed,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{print, short_print};

    #[test]
    fn a_large_edit_is_known_by_its_print_and_by_the_short_one_that_was_stored() {
        let sent = Sent { seq: 2, time_us: 20, bytes: &[7; 1 << 17] };
        for print in [print(sent.bytes), short_print(sent.bytes)] {
            let (told, last) =
                ([print].into(), Last { print: print.try_into().ok(), ..Last::unprinted(2, 20) });
            assert_eq!(
                [Evidence::Acknowledged(&told), Evidence::Reached(last)].map(|it| sent.weigh(it)),
                [Proof::Saved; 2]
            );
        }
    }

    #[test]
    fn only_an_edits_own_contents_prove_it_saved() {
        let sent = Sent { seq: 2, time_us: 20, bytes: b"own" };
        let reached = |seq, time_us, bytes: &[u8]| Evidence::Reached(Last::of(seq, time_us, bytes));
        let (own, others) = (BTreeSet::from([print(b"own")]), BTreeSet::from([print(b"other")]));
        for (evidence, proof) in [
            (Evidence::Fed(b"own"), Proof::Saved),
            (Evidence::Fed(b"other"), Proof::Nothing),
            (Evidence::Acknowledged(&own), Proof::Saved),
            (Evidence::Acknowledged(&others), Proof::Nothing),
            (reached(1, 10, b"earlier"), Proof::Nothing),
            (reached(2, 20, b"own"), Proof::Saved),
            (Evidence::Reached(Last::unprinted(2, 20)), Proof::Saved),
            (Evidence::Reached(Last::unprinted(2, 21)), Proof::Displaced),
            (reached(2, 20, b"a clone's"), Proof::Displaced),
            (reached(3, 30, b"later"), Proof::Passed),
            (reached(3, 15, b"a clone's"), Proof::Displaced),
        ] {
            assert_eq!(sent.weigh(evidence), proof, "{evidence:?}");
        }
    }
}
