//! A short list of rows of numbers, in as few bytes as their spread needs.
//!
//! Each *lane* of the rows has a base and a width, and a row holds its distances from the bases. A lane whose numbers
//! are all equal takes no room. A row that does not fit has the whole list packed again.

/// The most rows in a list.
pub(super) const MOST_ROWS: usize = 64;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(super) struct Packed<const LANES: usize> {
    #[serde(with = "crate::image::bytes")]
    bytes: Box<[u8]>,
    #[serde(with = "crate::image::list")]
    bases: [i64; LANES],
    #[serde(with = "crate::image::list")]
    widths: [u8; LANES],
    len: u8,
}

#[inline]
fn mask(width: u8) -> u64 {
    u64::MAX.checked_shr(u64::BITS - 8 * u32::from(width)).unwrap_or(0)
}

/// The eight bytes from `at` on, with zeros for any past the end.
#[inline(always)]
fn word_at(bytes: &[u8], at: usize) -> u64 {
    match bytes[at..].first_chunk() {
        Some(&word) => u64::from_le_bytes(word),
        None => bytes[at..].iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// The last three lanes of a list, made ready for reading many rows.
pub(super) struct Lanes<'a> {
    bytes: &'a [u8],
    row_bytes: usize,
    /// Each one's place in a row, its mask and its base.
    lanes: [(usize, u64, i64); 3],
}

impl Lanes<'_> {
    #[inline(always)]
    pub fn get(&self, index: usize, lane: usize) -> i64 {
        let (before, mask, base) = self.lanes[lane];
        base.wrapping_add_unsigned(word_at(self.bytes, index * self.row_bytes + before) & mask)
    }
}

impl<const LANES: usize> Packed<LANES> {
    /// Packs at least one row.
    pub fn new(rows: &[[i64; LANES]]) -> Self {
        let (mut bases, mut widths) = ([0; LANES], [0; LANES]);
        for lane in 0..LANES {
            let spread =
                |(low, high): (i64, i64), row: &[i64; LANES]| (low.min(row[lane]), high.max(row[lane]));
            let (low, high) = rows.iter().fold((i64::MAX, i64::MIN), spread);
            widths[lane] = (u64::BITS - high.abs_diff(low).leading_zeros()).div_ceil(8) as u8;
            // What is to spare lies half on each side.
            bases[lane] = low.wrapping_sub_unsigned((mask(widths[lane]) - high.abs_diff(low)) / 2);
        }
        let mut packed = Self { bytes: Box::default(), bases, widths, len: rows.len() as u8 };
        // Each number is written as a whole word, of which the next overwrites the excess.
        let (mut room, mut at) = ([[[0; 8]; LANES]; MOST_ROWS + 1], 0);
        let room = room.as_flattened_mut().as_flattened_mut();
        for row in rows {
            for lane in 0..LANES {
                room[at..at + 8].copy_from_slice(&row[lane].wrapping_sub(bases[lane]).to_le_bytes());
                at += usize::from(widths[lane]);
            }
        }
        packed.bytes = room[..Self::room_for(rows.len()) * packed.row_bytes()].into();
        packed
    }

    fn room_for(rows: usize) -> usize {
        rows.next_power_of_two().min(rows.next_multiple_of(16))
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len.into()
    }

    #[inline]
    fn row_bytes(&self) -> usize {
        self.widths.iter().map(|&width| usize::from(width)).sum()
    }

    /// The memory that it takes beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn lane(&self, index: usize, lane: usize) -> i64 {
        let before: usize = self.widths[..lane].iter().map(|&width| usize::from(width)).sum();
        let word = word_at(&self.bytes, index * self.row_bytes() + before);
        self.bases[lane].wrapping_add_unsigned(word & mask(self.widths[lane]))
    }

    #[inline]
    pub fn lanes(&self) -> Lanes<'_> {
        let before = |lane| self.widths[..lane].iter().map(|&width| usize::from(width)).sum();
        let lanes =
            [LANES - 3, LANES - 2, LANES - 1].map(|it| (before(it), mask(self.widths[it]), self.bases[it]));
        Lanes { bytes: &self.bytes, row_bytes: self.row_bytes(), lanes }
    }

    #[inline]
    pub fn row(&self, index: usize) -> [i64; LANES] {
        std::array::from_fn(|lane| self.lane(index, lane))
    }

    fn unpacked(&self) -> [[i64; LANES]; MOST_ROWS] {
        let mut rows = [[0; LANES]; MOST_ROWS];
        (0..self.len()).for_each(|index| rows[index] = self.row(index));
        rows
    }

    /// Adds to every number in a lane.
    pub fn raise(&mut self, lane: usize, by: i64) {
        self.bases[lane] = self.bases[lane].wrapping_add(by);
    }

    pub fn set(&mut self, index: usize, row: [i64; LANES]) {
        let distances: [u64; LANES] =
            std::array::from_fn(|lane| row[lane].wrapping_sub(self.bases[lane]) as u64);
        if distances.iter().zip(self.widths).any(|(&distance, width)| distance > mask(width)) {
            let mut rows = self.unpacked();
            rows[index] = row;
            return *self = Self::new(&rows[..self.len()]);
        }
        let mut at = index * self.row_bytes();
        for (distance, width) in distances.into_iter().zip(self.widths) {
            let word = word_at(&self.bytes, at) & !mask(width) | distance;
            match self.bytes[at..].first_chunk_mut() {
                Some(bytes) => *bytes = word.to_le_bytes(),
                None => self.bytes[at..].iter_mut().zip(word.to_le_bytes()).for_each(|(to, byte)| *to = byte),
            }
            at += usize::from(width);
        }
    }

    pub fn insert(&mut self, index: usize, row: [i64; LANES]) {
        let (len, row_bytes) = (self.len(), self.row_bytes());
        if self.bytes.len() < (len + 1) * row_bytes {
            let mut bytes = vec![0; Self::room_for(len + 1) * row_bytes];
            bytes[..self.bytes.len()].copy_from_slice(&self.bytes);
            self.bytes = bytes.into();
        }
        self.bytes.copy_within(index * row_bytes..len * row_bytes, (index + 1) * row_bytes);
        self.len += 1;
        self.set(index, row);
    }

    pub fn remove(&mut self, index: usize) {
        let (len, row_bytes) = (self.len(), self.row_bytes());
        self.bytes.copy_within((index + 1) * row_bytes..len * row_bytes, index * row_bytes);
        self.len -= 1;
    }

    /// Gives up the second half of its rows.
    pub fn split(&mut self) -> Self {
        let rows = self.unpacked();
        let (first, second) = rows[..self.len()].split_at(self.len() / 2);
        *self = Self::new(first);
        Self::new(second)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_list_whatever_the_spread() {
        for seed in 0..200 {
            let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let middles = [i64::MIN, random.random(), i64::MAX];
            let shifts: [u32; 3] = std::array::from_fn(|_| random.random_range(0..64));
            let (mut packed, mut plain) = (Packed::new(&[middles]), vec![middles]);
            for _ in 0..300 {
                let row = [0, 1, 2].map(|it| middles[it].wrapping_add(random.random::<i64>() >> shifts[it]));
                let index = random.random_range(0..plain.len());
                match random.random_range(0..4) {
                    0 if plain.len() > 1 => _ = (packed.remove(index), plain.remove(index)),
                    1 | 2 if plain.len() < MOST_ROWS => {
                        _ = (packed.insert(index, row), plain.insert(index, row))
                    }
                    _ => _ = (packed.set(index, row), plain[index] = row),
                }
                assert_eq!(packed.unpacked()[..packed.len()], plain);
            }
        }
    }
}
