//! What an edit's author meant, where its ops do not show that. It changes no layout, and is read only to take a change back.

use serde::{Deserialize, Serialize};

use crate::{Field, Priority, Request};

/// Why an edit writes what it does. Without one, its author chose those very values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    /// A [`Shift`](Self::Shift) as it was stated before level 7, with a checksum of 16 bits.
    RoughShift([u8; 2]),
    /// To take back the change that began with this edit.
    TakeBack(Priority),
    /// To move things by a distance, from where its author had them. It has the checksum of that [`Outset`].
    Shift([u8; 8]),
}

impl Intent {
    /// Whether it is a shift of either form.
    pub fn is_shift(&self) -> bool {
        !matches!(self, Self::TakeBack(_))
    }
}

/// The checksums of the values that some attributes had, in any order. No two values of one attribute give the same full one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outset {
    rough: u16,
    full: u64,
}

impl Outset {
    /// The same with one more raw value.
    #[inline]
    pub fn with(self, shape: Priority, field: &Field, raw: i64) -> Self {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let is_vertical = matches!(field, Field::Y | Field::Y1 | Field::Y2 | Field::H);
        let mix = |bits: u64| {
            let mixed = bits.wrapping_mul(ODD);
            (mixed ^ mixed >> 29).wrapping_mul(ODD)
        };
        let rough = mix((raw as u64) << 1 | u64::from(is_vertical)) >> 48;
        let name = field.name().bytes().fold(0, |name: u64, byte| name.rotate_left(8) ^ u64::from(byte));
        let words = [shape.time(), shape.writer_number(), shape.part().into(), name, raw as u64];
        let full = words.into_iter().fold(0, |hash, word| mix(hash ^ word));
        Self { rough: self.rough.wrapping_add(rough as u16), full: self.full.wrapping_add(full ^ full >> 32) }
    }

    /// A shift from here.
    pub fn shift(self) -> Intent {
        Intent::Shift(self.full.to_le_bytes())
    }

    /// The same below level 7.
    pub fn rough_shift(self) -> Intent {
        Intent::RoughShift(self.rough.to_le_bytes())
    }
}

impl Request {
    /// Whether it only moves shapes, or [says](Self::Shift) that its writes do.
    pub fn is_shift(&self) -> bool {
        let Self::Batch(items) = self else { return matches!(self, Self::Move { .. }) };
        let mut deeds = items.iter().filter(|it| !matches!(it, Self::Gesture(_))).peekable();
        deeds.peek().is_some() && deeds.all(Self::is_shift) || items.contains(&Self::Shift)
    }

    /// The same as a batch that says so. The items of a batch keep their places.
    pub fn into_shift(self) -> Self {
        let mut items = if let Self::Batch(items) = self { items } else { vec![self] };
        items.push(Self::Shift);
        Self::Batch(items)
    }
}
