//! The first checkpoints of a cluster that starts from a backup.
//!
//! The layout stands for the batches of a stream that no server ever runs. They are judged, settled and
//! trimmed already, so the cluster starts as an old one would, and a server that lacks them merges a peer's checkpoint.
//!
//! No ruling depends on the seed, so each message names the *origin* of its sender's data: the seed's id, or 0 in a
//! cluster that began with nothing. A server that has lost its data has none, until it merges a checkpoint.
//!
//! - A seed's id is a hash of all the rest of it, so two programs that work out different seeds give different origins.
//! - Servers of different origins take nothing from each other, and only those in a majority serve.
//! - A server with no origin takes no items from a seeded one, since they would apply to an empty layout. It counts for
//!   no seed, and takes one only from a server that has found it to be the cluster's.

use std::sync::Arc;

use bytes::Bytes;
use loft_layout::Layout;
use loft_record::Record;
use loft_settlement::{Library, Trailing, Volume};
use loft_store::Store;
use loft_wire::{Level, StreamId, Vector};
use serde::{Deserialize, Serialize};

use crate::Stacks;
use crate::context::Context;
use crate::fetch::Goods;
use crate::ledger::Ledger;
use crate::message::{Message, PeerMessage, Standing};
use crate::peers::Peer;
use crate::register::{Change, Register, Write};
use crate::stored::{self, Checkpoint, LIVE_BLOB, Place, TRAILING_BLOB, TrailingCheckpoint};

const UNSEEDED: u64 = 0;
/// It makes an empty trailing copy as useless as one from before a rebase.
const EPOCH: u64 = 1;

/// Where the register has the level of the program that worked the seed out.
const MAKER_KEY: &str = "members/seeded-at";

/// A settled layout, its record and a register, for every founding server to start from.
#[derive(Serialize, Deserialize)]
pub struct Seed {
    vector: Vector,
    live: Bytes,
    trailing: Bytes,
}

impl Seed {
    /// Where the register has its id.
    pub const KEY: &str = "members/origin";

    /// The layout must have no pending definition. An id is `given` only in a cluster at level 8, where each founder works
    /// out its own seed. That must then be the very one that 0.6.0 works out.
    pub fn new(
        given: Option<u64>,
        batches: u64,
        layout: &Layout,
        record: Record,
        records: impl Iterator<Item = (String, Bytes)>,
    ) -> Result<Self, String> {
        if layout.unjudged_count() > 0 {
            return Err("the layout has definitions with no verdict".into());
        }
        let maker = given.is_none().then(|| (MAKER_KEY.into(), Level::own().to_string().into()));
        let records = Vec::from_iter(records.chain(maker));
        let mut trailing = Trailing::rebase(layout.clone());
        record.brief(&mut trailing);
        let (live, trailing) = (Bytes::from(layout.checkpoint()), Bytes::from(trailing.checkpoint()));
        let with_id = |id| {
            let ledger = first_ledger(id, batches, layout, &records)?;
            let vector = ledger.vector.clone();
            let place =
                Place { epoch: EPOCH, done: vector.clone(), judged: vector.clone(), ..Place::default() };
            let trailing = TrailingCheckpoint::new(place, trailing.clone(), record.clone());
            let live = Checkpoint { ledger, layout: live.clone(), pending: Vec::new() };
            Ok(Self {
                vector,
                live: stored::encode(&live).into(),
                trailing: stored::encode(&trailing).into(),
            })
        };
        let hashed = || with_id(UNSEEDED).map(|it| Self::short_hash(blake3::hash(&it.encode()).as_bytes()));
        with_id(given.map_or_else(hashed, Ok::<_, String>)?)
    }

    /// The id that a hash stands for.
    pub fn short_hash(hash: &[u8; 32]) -> u64 {
        u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer")).max(UNSEEDED + 1)
    }

    /// All of it, for another founder.
    pub fn encode(&self) -> Vec<u8> {
        stored::encode(self)
    }

    /// Reads that.
    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        stored::decode(bytes)
    }

    /// Its layout.
    pub fn layout(&self) -> Result<Layout, String> {
        Layout::load(&stored::decode::<Checkpoint>(&self.live)?.layout).map_err(|error| error.to_string())
    }

    /// The id of the one that a register began with.
    pub fn id_in(register: &Register) -> Option<u64> {
        register.get(Self::KEY)?.value.first_chunk().map(|id| u64::from_le_bytes(*id))
    }

    /// What a server that starts from it shows.
    pub fn vector(&self) -> &Vector {
        &self.vector
    }

    /// Writes one of its record's volumes into a store that has just been created.
    pub fn plant_volume(store: &Store, contents: Vec<u8>) -> std::io::Result<()> {
        Stacks(store.handle().clone()).write(&Volume::name_of(&contents), contents)
    }

    /// Writes the rest of it there.
    pub fn plant(&self, store: &Store) -> Result<(), loft_store::Error> {
        store.handle().write_blob(TRAILING_BLOB, &self.trailing)?;
        store.handle().write_blob(LIVE_BLOB, &self.live)
    }
}

fn first_ledger(
    id: u64,
    batches: u64,
    layout: &Layout,
    records: &[(String, Bytes)],
) -> Result<Ledger, String> {
    let records = records.iter().cloned().chain([(Seed::KEY.into(), id.to_le_bytes().to_vec().into())]);
    let writes = records.map(|(key, value)| Write { key, expected: None, value: Some(value) }).collect();
    let mut register = Register::default();
    register.apply(&Change { id, writes });
    register.outcome(id).expect("it was just applied").map_err(|error| error.to_string())?;

    let mut ledger = Ledger { latest_us: layout.latest_time(), ..Ledger::default() };
    ledger.vector.advance(StreamId { server: 0, run: id }, batches);
    for (writer, seq, time_us) in layout.last_edits() {
        ledger.writers.advance(writer.get(), loft_wire::Last::unprinted(seq, time_us));
    }
    ledger.rulings.judged = ledger.vector.clone();
    ledger.rulings.released = ledger.reach();
    ledger.rulings.epoch = EPOCH;
    ledger.rulings.register = Arc::new(register);
    Ok(ledger)
}

impl Context {
    pub fn origin(&self) -> Option<u64> {
        let id = Seed::id_in(&self.replica.ledger().rulings.register);
        let has_nothing = self.standing == Standing::Blank && *self.replica.accepted() == Vector::default();
        id.or((!has_nothing).then_some(UNSEEDED))
    }

    /// Whether a peer's message may be acted on. A peer of another origin is noted.
    pub fn admits(&mut self, from: usize, PeerMessage(message, origin): &PeerMessage) -> bool {
        self.peers.get_mut(from).into_iter().for_each(|peer| peer.has_origin = origin.is_some());
        match (self.origin(), *origin) {
            (Some(own), Some(other)) if own != other => {
                let foreign = Peer { foreign_us: Some(self.now_us()), ..Peer::default() };
                self.peers.get_mut(from).into_iter().for_each(|peer| *peer = foreign.clone());
                false
            }
            (None, Some(other)) if other != UNSEEDED => match message {
                Message::Push(items) | Message::Answer(Goods::Items(items), _) => items.is_empty(),
                Message::Patch(_) | Message::Answer(Goods::Patch { .. }, _) => {
                    self.peers.get(from).is_some_and(|peer| peer.is_member() || peer.visible.rulings > 0)
                }
                _ => true,
            },
            _ => true,
        }
    }

    /// Whether it was seeded, and nothing shows yet that most servers had the same seed. Empty ones count on an administrator's word.
    pub fn is_origin_unconfirmed(&self, may_refill: bool) -> bool {
        let rulings = &self.replica.ledger().rulings;
        rulings.count == 0 && rulings.epoch == EPOCH && !self.reaches_most(may_refill)
    }

    /// Why it must not serve, if servers of another origin may be the cluster.
    pub fn mismatch(&self) -> Option<String> {
        let is_recent = |at_us| self.since(at_us) <= self.config.silence_us;
        let is_foreign = |&peer: &usize| self.peers[peer].foreign_us.is_some_and(is_recent);
        let name = &self.config.roster.seats[self.config.peers().find(is_foreign)?].name;
        (!self.reaches_most(false)).then(|| {
            format!(
                "the server's data and {name}'s are not from the same backup, restored by the same release: if other \
                 servers are serving, start this one on an empty folder, and otherwise restore them all from one"
            )
        })
    }

    fn reaches_most(&self, counts_empty: bool) -> bool {
        let alike = self.reachable().filter(|&peer| counts_empty || self.peers[peer].has_origin);
        2 * (alike.count() + 1) > self.config.expected_peers().count() + 1
    }
}
