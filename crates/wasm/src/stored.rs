//! The stored copy, as the browser reads and folds it.

use loft_copy::{Owner, StoredCopy};
use wasm_bindgen::prelude::*;

use crate::Session;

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

    /// One piece to put in the place of all these, unless they do not load.
    pub fn fold(self) -> Option<Vec<u8>> {
        Some(self.read().1?.fold()?.entries.into())
    }
}

impl Pieces {
    pub(crate) fn read(self) -> (Owner, Option<StoredCopy>) {
        (self.owner, StoredCopy::read(self.owner, self.pieces))
    }
}

#[wasm_bindgen]
impl Session {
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
