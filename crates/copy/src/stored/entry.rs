//! A stored copy's bytes: entries, each a length (8 bytes), a checksum (32) and a body in postcard form.
//!
//! The checksum is keyed by the format's version and the owner, so another's entries read as damage.

use bytes::Bytes;
use loft_layout::Writer;
use loft_wire::{Author, FeedItem, Last, Level, Position, Vector};
use serde::{Deserialize, Serialize};

const FORMAT: &str = "loft stored copy 1";
const LENGTH_BYTES: usize = 8;
const HEADER_BYTES: usize = LENGTH_BYTES + blake3::OUT_LEN;

/// Whose a stored copy is: one user's, of one layout of one cluster.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Owner([u8; 32]);

#[derive(Serialize, Deserialize)]
pub(super) enum Entry {
    Base(Base),
    Stretch(Stretch),
    /// The acknowledged edits of the next stretch rest on these, which were ahead of the feed too.
    After(Vec<Receipt>),
    /// The cluster has reached this level.
    Level(Level),
}

/// An acknowledged edit's batch and print.
pub(super) type Receipt = (Position, u64);

pub(super) fn receipt((at, edit): &(Position, Bytes)) -> Receipt {
    (*at, loft_wire::short_print(edit))
}

/// A snapshot, with what a server says beside it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Base {
    pub vector: Vector,
    pub mended_upto: u64,
    /// The last edits of own writers, since it leaves out the retired.
    pub lasts: Vec<(Writer, Last)>,
    pub snapshot: Bytes,
}

/// Some of the feed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Stretch {
    /// What it follows.
    pub from: Vector,
    pub items: Vec<FeedItem>,
    /// What is held at its end, with the sealed streams that a journal may still list.
    pub holds: Vector,
    /// Own edits that were acknowledged ahead of the feed, each with its batch.
    pub acknowledged: Vec<(Position, Bytes)>,
    pub written: Moment,
}

/// One moment, by the cluster's time and by the machine's date.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Moment {
    pub server_us: u64,
    pub date_us: u64,
}

impl Owner {
    /// The user that `secret` stands for.
    pub fn new(cluster: &str, layout: &str, secret: &str) -> Self {
        Self::of(cluster, layout, Author::of_secret(secret))
    }

    /// Every user that a cluster can have.
    pub fn all(cluster: &str, layout: &str) -> impl Iterator<Item = Self> {
        (0..=Author::MAX.0).map(|number| Self::of(cluster, layout, Author(number)))
    }

    fn of(cluster: &str, layout: &str, author: Author) -> Self {
        let names = postcard::to_stdvec(&(cluster, layout, author));
        Self(blake3::derive_key(FORMAT, &names.expect("a vector takes any bytes")))
    }

    /// The one of these who wrote a piece. It goes by the shortest entry, since it may have to try them all.
    pub fn writer_of(mut piece: &[u8], owners: &[Self]) -> Option<Self> {
        let entries = std::iter::from_fn(|| {
            let start = piece;
            loft_wire::take_entry::<HEADER_BYTES>(&mut piece, LENGTH_BYTES, |_, _| true)?;
            Some(start[..start.len() - piece.len()].split_at(HEADER_BYTES))
        });
        let (header, body) =
            entries.filter(|(_, body)| !body.is_empty()).min_by_key(|(_, body)| body.len())?;
        owners.iter().copied().find(|owner| owner.header(body) == header)
    }

    /// Twelve hexadecimal digits that tell it from others.
    pub fn name(&self) -> String {
        blake3::hash(&self.0).to_hex()[..12].into()
    }

    fn header(&self, body: &[u8]) -> [u8; HEADER_BYTES] {
        let mut header = [0; HEADER_BYTES];
        header[..LENGTH_BYTES].copy_from_slice(&(body.len() as u64).to_le_bytes());
        header[LENGTH_BYTES..].copy_from_slice(blake3::keyed_hash(&self.0, body).as_bytes());
        header
    }

    pub(super) fn encode(&self, entries: impl IntoIterator<Item = Entry>) -> Bytes {
        let mut bytes = Vec::new();
        for entry in entries {
            let start = bytes.len();
            bytes.resize(start + HEADER_BYTES, 0);
            postcard::to_io(&entry, &mut bytes).expect("a vector takes any bytes");
            let (header, body) = bytes[start..].split_at_mut(HEADER_BYTES);
            header.copy_from_slice(&self.header(body));
        }
        bytes.into()
    }

    /// The entries up to the first that is not whole and sound.
    pub(super) fn decode(&self, mut bytes: &[u8]) -> impl Iterator<Item = Entry> {
        std::iter::from_fn(move || {
            let is_sound = |header: &[u8; _], body: &[u8]| self.header(body) == *header;
            postcard::from_bytes(loft_wire::take_entry::<HEADER_BYTES>(&mut bytes, LENGTH_BYTES, is_sound)?)
                .ok()
        })
    }
}
