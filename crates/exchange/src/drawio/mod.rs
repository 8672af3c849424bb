//! Importing draw.io files. Each vertex becomes a shape, and each edge a run of pipes.
//!
//! ```text
//! bytes ─ wrapping ─ document ─ place ─ sketch ─ ties ─ fit ─ requests
//!                    (cells)   (routes) (shapes)       (ids)
//! ```

mod body;
mod cell;
mod document;
mod fit;
mod html;
mod kinds;
mod label;
mod piece;
mod place;
mod route;
mod rows;
mod sketch;
mod square;
pub(crate) mod stance;
mod ties;
mod touch;
mod wrapping;

use std::io::Read;

use loft_formats::{FormatError, Meanings};
use loft_layout::{Layout, Request};

use self::document::Document;
use self::sketch::{Sketch, Sketcher};
pub use self::wrapping::PNG;
use crate::{ImportOptions, Report, text};

const MAX_FILE_BYTES: usize = 256 << 20;

pub struct Drawing {
    pages: Vec<Sketch>,
    options: ImportOptions,
}

impl Drawing {
    pub fn read(
        input: impl Read,
        size_bytes: u64,
        options: ImportOptions,
        report: &mut Report,
    ) -> Result<Self, FormatError> {
        let (bytes, mut document) =
            (text::read_at_most(input, size_bytes, MAX_FILE_BYTES, "the drawing")?, Document::default());
        if bytes.starts_with(PNG) {
            let xml = document.inflater.png(&bytes)?;
            document.read(&xml, 1, report)?;
        } else {
            document.read(&options.encoding.decode(&bytes)?, 0, report)?;
        }
        drop(bytes);
        if document.pages.is_empty() {
            return Err(FormatError::new("it holds no draw.io diagram"));
        }
        let mut sketcher = Sketcher { report, unit: options.scale.0 * 1000.0, shapes: 0, bytes: 0 };
        let pages: Vec<Sketch> =
            document.pages.into_iter().map(|page| sketcher.sketch(page)).collect::<Result<_, _>>()?;
        match report.notes.first().filter(|_| pages.iter().all(|page| page.pieces.is_empty())) {
            Some(note) => Err(FormatError::new(format!("nothing in it can be imported: {note}"))),
            None => Ok(Drawing { pages, options }),
        }
    }

    pub fn fit(self, layout: &Layout, report: &mut Report) -> Result<(Vec<Request>, Meanings), FormatError> {
        fit::fit(self.pages, self.options, layout, report)
    }
}
