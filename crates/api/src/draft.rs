//! An edit that has been worked out and not yet sent.
//!
//! A draft is final: it has its writer, number, time and every value. Servers take a writer's edit once, so it can
//! be sent any number of times, to any of them.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bytes::Bytes;
use loft_authoring::Authored;
use loft_cluster::ClusterFile;
use loft_layout::{Edit, Writer};
use loft_wire::{Sent, Vector};
use serde::{Deserialize, Serialize};

use crate::Problem;

/// An edit, ready for [`Live::save`](crate::Live::save).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Draft {
    /// About how many attributes it changes.
    pub changed: usize,
    /// How many of its definitions do not hold, and so move their follower.
    pub moved: usize,
    /// What a mending has left out. It is not sealed.
    #[serde(skip)]
    pub left_out: Vec<String>,
    /// The attributes that it cannot give their values, since they are locked or frozen. It is not sealed.
    #[serde(skip)]
    pub held: Vec<String>,
    pub(crate) id: EditId,
    pub(crate) edit: Bytes,
    /// What it was made on top of.
    pub(crate) needs: Vector,
}

impl Draft {
    pub(crate) fn new(mut authored: Authored, needs: Vector) -> Self {
        authored.state_in_full();
        let Authored { edit, changed, moved, left_out, held, .. } = authored;
        let id = EditId { writer: edit.writer, seq: edit.seq };
        Self { changed, moved, left_out, held, id, edit: edit.encode().into(), needs }
    }

    /// Whose edit it is.
    pub fn writer(&self) -> Writer {
        self.id.writer
    }

    pub(crate) fn sent(&self) -> Sent<'_> {
        let (_, seq, time_us) = Edit::heading(&self.edit).expect("a server encoded it");
        Sent { seq, time_us, bytes: &self.edit }
    }

    pub(crate) fn decode(&self) -> Edit {
        Edit::decode(&self.edit).expect("a server encoded it")
    }
}

/// Names an edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EditId {
    pub writer: Writer,
    pub seq: u64,
}

impl EditId {
    pub fn read(text: &str) -> Option<Self> {
        let (writer, seq) = text.split_once('-').filter(|(writer, _)| writer.len() == 12)?;
        Some(Self {
            writer: Writer::from_random(u64::from_str_radix(writer, 16).ok()?),
            seq: seq.parse().ok()?,
        })
    }

    pub fn text(self) -> String {
        format!("{:012x}-{}", self.writer.get(), self.seq)
    }
}

/// Makes drafts into text that any server of the layout can tell from an altered one. Two edits that differ and
/// have the same writer and number would leave copies that differ.
#[derive(Clone)]
pub struct Seal([u8; 32]);

impl Seal {
    pub(crate) fn of(cluster: &ClusterFile) -> Self {
        let material = format!("{} {} {}", cluster.cluster, cluster.layout, cluster.secret);
        Self(blake3::derive_key("Loft API draft, version 1", material.as_bytes()))
    }

    pub(crate) fn close(&self, draft: &Draft) -> String {
        let mut bytes = postcard::to_stdvec(draft).expect("a draft is plain data");
        bytes.extend(blake3::keyed_hash(&self.0, &bytes).as_bytes());
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    pub(crate) fn open(&self, sealed: &str) -> Result<Draft, Problem> {
        let open = || {
            let bytes = BASE64_URL_SAFE_NO_PAD.decode(sealed).ok()?;
            let (body, tag) = bytes.split_last_chunk::<32>()?;
            (blake3::keyed_hash(&self.0, body) == *tag).then(|| postcard::from_bytes(body).ok())?
        };
        open().ok_or_else(|| Problem::malformed("the draft is cut short, altered, or from another layout"))
    }
}
