//! Handing out what has changed in the two rasters, in colour.

use super::raster::{HALO, TILE_PX};
use super::stroke::{COLOUR_BITS, Ink, STRONGEST};
use crate::Editor;
use crate::figure::COLOURS;

const HALO_STRENGTH: u32 = 10;

/// Colours as `0xAABBGGRR`, which is RGBA in memory.
#[derive(Clone, Copy, Default, PartialEq, Eq, serde::Deserialize)]
pub struct Palette {
    /// The background.
    pub paper: u32,
    /// What lies behind the shapes that would move.
    pub follow: u32,
    /// One for each colour that a shape can have.
    pub inks: [u32; COLOURS],
}

impl Palette {
    fn pixel(&self, ink: Ink) -> u32 {
        let (colour, strength) = match self.inks.get(usize::from(ink) % (1 << COLOUR_BITS)) {
            Some(&colour) => (colour, u32::from(ink >> COLOUR_BITS)),
            None => (self.follow, HALO_STRENGTH * u32::from(ink == HALO)),
        };
        let [paper, colour] = [self.paper, colour].map(|pixel| pixel.to_le_bytes().map(u32::from));
        let whole = u32::from(STRONGEST);
        let mix = |at: usize| ((paper[at] * (whole - strength) + colour[at] * strength) / whole) as u8;
        u32::from_le_bytes([mix(0), mix(1), mix(2), u8::MAX])
    }
}

pub(super) struct Patches {
    /// The pixel for each ink.
    colours: [u32; 1 << Ink::BITS],
    /// The pixels of the last patch.
    pixels: Vec<u32>,
}

impl Default for Patches {
    fn default() -> Self {
        Self { colours: [0; 1 << Ink::BITS], pixels: Vec::new() }
    }
}

/// One of the two rasters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Surface {
    /// It lies under the symbols of a crowded view, and leaves large shapes to them.
    Backdrop,
    /// It shows every shape.
    Minimap,
}

/// A part of a raster that has changed. It may reach past the raster's right and bottom edges.
pub struct Patch<'a> {
    /// Its left and top pixel.
    pub corner: [usize; 2],
    /// How many pixels each row has.
    pub width: usize,
    /// Its pixels, row by row.
    pub pixels: &'a [u32],
}

impl Editor {
    /// Sets the colours of the rasters.
    pub fn set_palette(&mut self, palette: &Palette) {
        self.scene.patches.colours = std::array::from_fn(|ink| palette.pixel(ink as Ink));
        self.scene.backdrop.forget();
        self.scene.minimap.forget();
    }

    /// Takes one of the parts of a raster that painting has changed.
    pub fn take_patch(&mut self, surface: Surface) -> Option<Patch<'_>> {
        let (corner, rows) = match surface {
            Surface::Backdrop => self.scene.backdrop.raster.take()?,
            Surface::Minimap => self.scene.minimap.raster.take()?,
        };
        let Patches { colours, pixels } = &mut self.scene.patches;
        pixels.clear();
        rows.for_each(|row| pixels.extend(row.iter().map(|&ink| colours[usize::from(ink)])));
        Some(Patch { corner, width: pixels.len() / TILE_PX, pixels })
    }
}
