//! This copy as a file. It leaves in pieces, since memory that the heap has once taken is never given back.

use std::io::{self, BufWriter, Write};

use loft_copy::Held;
use wasm_bindgen::prelude::*;

use crate::{Host, Session};

const PIECE_BYTES: usize = 1 << 20;

#[wasm_bindgen]
extern "C" {
    /// An object of the page's that takes a file's pieces.
    pub type Sink;

    /// The bytes hold only during the call.
    #[wasm_bindgen(method)]
    fn add(this: &Sink, piece: &[u8]);
}

impl Write for Sink {
    fn write(&mut self, piece: &[u8]) -> io::Result<usize> {
        self.add(piece);
        Ok(piece.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[wasm_bindgen]
impl Session {
    /// Writes a held copy or else this one as a layout file, unsaved edits included.
    #[wasm_bindgen(js_name = writeLayout)]
    pub fn write_layout(&self, pieces: Sink, held: Option<Vec<u8>>) -> Result<(), JsError> {
        let load = |held: Vec<u8>| Held::decode(&held)?.layout();
        let held = held.map(|it| load(it).ok_or_else(|| JsError::new("the copy is damaged"))).transpose()?;
        Ok(loft_formats::write_layout(
            held.as_ref().unwrap_or(self.copy.layout()),
            BufWriter::with_capacity(PIECE_BYTES, pieces),
        )?)
    }
}
