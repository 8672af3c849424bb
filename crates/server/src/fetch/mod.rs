//! The one way in which a server gets from a peer what it lacks.
//!
//! ```text
//! requests    who is asked, whose turn it is to ask another site, and for how long
//! search      files, by their names
//! past        items for settlement
//! supply      the peer's answer, from its memory or its disk
//! transfers   a large message, packed and in pieces, within the link's room
//! ```
//!
//! - A peer of this site is asked first. Only one server of a site asks other sites for a kind of thing at a time, and its
//!   neighbours then get that from it. So each byte crosses to a site once.
//! - Pieces give way to all other traffic, and to pieces with a more urgent [`Purpose`].
//! - All of that only saves time and traffic. Whoever still lacks something asks again.

mod past;
mod requests;
mod room;
mod search;
mod supply;
mod transfers;

use std::sync::Arc;

use bytes::Bytes;
use loft_layout::Base;
use loft_wire::Vector;
use serde::{Deserialize, Serialize};

pub(crate) use self::past::Passing;
pub(crate) use self::requests::{Choice, Requests, Ticket};
pub(crate) use self::search::Search;
pub(crate) use self::supply::{Reader, Supply};
pub(crate) use self::transfers::{Piece, Receipt, Transfers};
use crate::files::FileKind;
use crate::holes::Holes;
use crate::item::Item;
use crate::message::Extent;
use crate::spool::Spool;
use crate::stored::Patch;
use crate::workers::Loan;

/// Why something is asked for, the most urgent first. A server has one request open for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// A [gap](crate::gaps) that this site can fill. It is apart, so that a slow link does not delay saving.
    NearGap,
    FarGap,
    Patch,
    /// A [rebuild](crate::forks::Rebuild) of the judge's layout.
    Judge,
    Trailing,
    /// A rebuild of the live layout.
    Audit,
    /// To [put back](crate::refill) what a patch has skipped.
    Refill,
    Volume,
    File(FileKind),
    /// For a [forecast](crate::Forecaster).
    Forecast,
    /// For an [interim](crate::interim).
    Interim,
    /// The [files](crate::safe) that a patch names.
    Deposits,
    /// As `FarGap`, from a third site while a full line brings that answer. It is sent as `FarGap`.
    OtherFarGap,
}

/// What is asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Want {
    /// The first items in `upto` (compact) that are neither in `after` nor `had`, in causal order.
    Items { after: Vector, upto: Vector, had: Holes },
    /// The first items in `upto` that are not in `after`, as settlement needs them.
    Spool { after: Vector, upto: Vector },
    /// What a live layout at `vector` (in full) lacks.
    Patch { vector: Vector, base: Base },
    /// A trailing copy that has come at least this far.
    Trailing(Extent),
    /// The purpose says of what kind.
    File(String),
    /// The first of these volumes, and as many of the next as make up a window.
    Volumes(Vec<String>),
}

/// The answer to a [`Want`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Goods {
    /// The sender lacks it.
    Nothing,
    /// It cannot tell, for its disk.
    Unreadable,
    Items(Vec<Arc<Item>>),
    Spool(Spool),
    /// `pending` is what the sender had accepted and did not yet show, if it is of the receiver's site.
    Patch {
        patch: Arc<Patch>,
        pending: Vec<Arc<Item>>,
    },
    Trailing(Arc<Loan>),
    File(Bytes),
    Volumes(Vec<Bytes>),
}

impl Want {
    pub fn size_bytes(&self) -> usize {
        if let Want::Patch { base, .. } = self { base.size_bytes() } else { 0 }
    }
}

impl Goods {
    pub fn size_bytes(&self) -> usize {
        match self {
            Goods::Nothing | Goods::Unreadable => 0,
            Goods::Items(items) => items.iter().map(|item| item.size_bytes()).sum(),
            Goods::Spool(spool) => spool.size_bytes,
            Goods::Patch { patch, .. } => patch.layout.len(),
            Goods::Trailing(loan) => {
                loan.checkpoint.trailing.len().saturating_add(loan.checkpoint.record.size_bytes())
            }
            Goods::File(contents) => contents.len(),
            Goods::Volumes(volumes) => volumes.iter().map(Bytes::len).sum(),
        }
    }
}
