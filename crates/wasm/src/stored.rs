//! The stored copy, as the browser reads and folds it.

use std::sync::Mutex;

use loft_copy::{Held, Memo, Owner, StoredCopy};
use loft_layout::Layout;
use wasm_bindgen::prelude::*;

use crate::Session;
use crate::network::Task;

/// A layout, and the hash of its snapshot. It reaches a later instance in an image of the whole memory.
static BUILT: Mutex<Option<(blake3::Hash, Layout)>> = Mutex::new(None);

/// What a browser has stored of a layout.
#[wasm_bindgen]
pub struct Pieces {
    owner: Owner,
    pieces: Vec<Vec<u8>>,
}

#[wasm_bindgen]
impl Pieces {
    /// None yet, for the user that `secret` stands for.
    #[wasm_bindgen(constructor)]
    pub fn new(cluster: &str, layout: &str, secret: &str) -> Self {
        Self { owner: Owner::new(cluster, layout, secret), pieces: Vec::new() }
    }

    /// Takes in the next.
    pub fn add(&mut self, piece: Vec<u8>) {
        self.pieces.push(piece);
    }

    /// Builds the layout of their snapshot, for an image, and says whether that worked.
    pub fn build(self) -> bool {
        let build = |it: StoredCopy| Some((blake3::hash(it.snapshot()), Layout::load(it.snapshot()).ok()?));
        let mut built = BUILT.lock().expect("there is one thread");
        *built = self.read().1.and_then(build);
        built.is_some()
    }

    /// One piece to put in the place of all these, unless they do not load.
    pub fn fold(self) -> Option<Vec<u8>> {
        Some(self.read().1?.fold()?.entries.into())
    }

    /// What must stay of these when a new snapshot replaces them, if anything.
    pub fn remnant(self) -> Option<Vec<u8>> {
        Some(self.read().1?.remnant().to_vec()).filter(|it| !it.is_empty())
    }

    /// The same, with all that the snapshot's piece lacks, since another tab may go on from that.
    #[wasm_bindgen(js_name = sidesBeside)]
    pub fn sides_beside(self, piece: &[u8]) -> Option<Vec<u8>> {
        Some(self.read().1?.sides_beside(piece).to_vec()).filter(|it| !it.is_empty())
    }
}

impl Pieces {
    pub(crate) fn read(self) -> (Owner, Option<StoredCopy>) {
        (self.owner, StoredCopy::read(self.owner, self.pieces))
    }
}

/// What a browser holds for earlier tabs.
#[wasm_bindgen]
#[derive(Default)]
pub struct HeldCopies(Vec<Held>);

#[wasm_bindgen]
impl HeldCopies {
    /// None yet.
    #[wasm_bindgen(constructor)]
    pub fn new() -> Self {
        Self::default()
    }

    /// Takes in one, unless it cannot be read.
    pub fn add(&mut self, held: &[u8]) {
        self.0.extend(Held::decode(held));
    }

    /// Takes in all that some pieces showed.
    #[wasm_bindgen(js_name = addStored)]
    pub fn add_stored(&mut self, pieces: Pieces) {
        self.0.extend(pieces.read().1.iter().flat_map(|it| it.all_held(&[])));
    }

    /// Takes one out, as the task of holding it for a later cluster.
    #[wasm_bindgen(js_name = takeForLaterCluster)]
    pub fn take_for_later_cluster(&mut self) -> Option<Task> {
        Some(Task::hold(&self.0.pop()?.for_later_cluster()))
    }
}

/// Gives a stored copy the image's layout, and says whether that is the right one.
pub(crate) fn with_image(stored: Option<StoredCopy>) -> (Option<StoredCopy>, bool) {
    match (stored, BUILT.lock().expect("there is one thread").take()) {
        (Some(stored), Some((hash, layout))) if hash == blake3::hash(stored.snapshot()) => {
            let layout = Mutex::new(Some(layout));
            (Some(stored.with_built(move |_| layout.lock().ok()?.take())), true)
        }
        (stored, _) => (stored, false),
    }
}

pub(crate) fn read_memos(memos: &[String]) -> Vec<Memo> {
    memos.iter().flat_map(|memo| serde_json::from_str(memo)).collect()
}

#[wasm_bindgen]
impl Session {
    /// Has it open no node's layout that lacks a stored edit of the tabs that gave out these memos.
    #[wasm_bindgen(js_name = insistOn)]
    pub fn insist_on(&mut self, memos: Vec<String>) {
        self.copy.copy.insist_on(&read_memos(&memos));
    }

    /// Has it hold what it would drop of the stored copy, unless that has one of these names. Call it first.
    pub fn hold(&mut self, held: HeldCopies, ended: Vec<String>) {
        self.copy.copy.hold(held.0, ended);
        self.copy.copy.hold_sides();
    }

    /// The task of holding all that it shows, unless that is forbidden.
    #[wasm_bindgen(js_name = asHeld)]
    pub fn as_held(&self) -> Option<Task> {
        self.copy.copy.as_held().as_ref().map(Task::hold)
    }

    /// Has the layout stored from now on, for the owner of some pieces. Without any, it is erased.
    pub fn keep(&mut self, pieces: Option<Pieces>) {
        match pieces {
            Some(Pieces { owner, .. }) => self.copy.copy.start_keeping(owner),
            None => self.copy.copy.stop_keeping(),
        }
    }

    /// Whether an own saved edit has yet to be given out for the stored copy.
    #[wasm_bindgen(js_name = hasOwnToKeep)]
    pub fn has_own_to_keep(&self) -> bool {
        self.copy.copy.has_own_to_keep()
    }
}
