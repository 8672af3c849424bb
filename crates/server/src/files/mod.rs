//! The files that a driver keeps beside the log: releases' snapshots, and the history.
//!
//! The server knows nothing of what is in them. It finds out from the [`Cabinet`] which are lacking, and gets them from peers.

mod agreement;
mod mending;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use loft_wire::Vector;
use serde::{Deserialize, Serialize};

pub(crate) use self::agreement::Findings;
pub use self::agreement::{Agreement, Finding, Point, short_sites};
pub(crate) use self::mending::Mending;
use crate::{Item, Register};

/// What a file is. Each kind is mended apart, so that many of one do not hold up the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileKind {
    /// A release's snapshot.
    Release,
    /// A part of the history.
    History,
}

/// A driver's files. Every call blocks, on [`Lane::Files`](crate::Lane::Files).
///
/// A name means something only to cabinets. It may stand for any one of several files.
pub trait Cabinet: Send {
    /// What it lacks. It must first take in all the items that [`Notice::Visible`](crate::Notice::Visible) has given.
    fn look(&mut self, kind: FileKind, look: &Look) -> io::Result<Lacks>;

    /// Takes items that came in a patch, and have now been read for settlement. Batches have only their places, times and edits.
    fn record(&mut self, items: &[Arc<Item>]) -> io::Result<()>;

    /// A sound file for a peer, or `None` if it surely has none.
    fn read(&mut self, kind: FileKind, name: &str) -> io::Result<Option<Vec<u8>>>;

    /// Checks and keeps a peer's file. If that is not sound, the error is [`InvalidData`](io::ErrorKind::InvalidData).
    fn store(&mut self, kind: FileKind, name: &str, file: &[u8]) -> io::Result<()>;
}

/// What a cabinet should have the files of.
#[derive(Debug)]
pub struct Look {
    /// Every visible item, with sealed streams listed.
    pub visible: Vector,
    /// The register after those.
    pub register: Arc<Register>,
    /// See [`Server::settled_date_us`](crate::Server::settled_date_us).
    pub settled_date_us: u64,
    /// Of the names that it last lacked, those that are lost. Each has the departing servers that have not said so.
    pub lost: BTreeMap<String, Vec<usize>>,
}

/// What a cabinet lacks.
#[derive(Debug, Default)]
pub struct Lacks {
    /// The server is not whole until each of these has come, or is lost.
    pub names: Vec<String>,
    /// Those, for a person.
    pub words: String,
    /// These are asked for as well, but nothing waits for them.
    pub extras: Vec<String>,
}
