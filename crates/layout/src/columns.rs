//! The building blocks of a snapshot: byte columns of like values, which compress far better than rows.
//!
//! Every value is as `postcard` writes it. Numbers and strings, which are nearly all of them, take a short cut.

use std::hash::Hash;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::edit::require;
use crate::{DecodeError, Priority};

/// A column being written.
#[derive(Default)]
pub(crate) struct Column {
    pub bytes: Vec<u8>,
    last_number: i64,
    last_priority: Priority,
}

impl Column {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    #[inline]
    pub fn put<T: Serialize + ?Sized>(&mut self, value: &T) {
        self.bytes =
            postcard::to_extend(value, std::mem::take(&mut self.bytes)).expect("a vector takes any bytes");
    }

    #[inline]
    pub fn put_unsigned(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.bytes.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.bytes.push(number as u8);
    }

    #[inline]
    pub fn put_signed(&mut self, number: i64) {
        self.put_unsigned((number << 1 ^ number >> 63) as u64);
    }

    #[inline]
    pub fn put_str(&mut self, text: &str) {
        self.put_unsigned(text.len() as u64);
        self.bytes.extend_from_slice(text.as_bytes());
    }

    /// Writes a number as its distance from the last.
    #[inline]
    pub fn put_near(&mut self, number: i64) {
        self.put_signed(number.wrapping_sub(self.last_number));
        self.last_number = number;
    }

    /// Writes a priority as its distance from the last, which takes one byte within an edit.
    #[inline]
    pub fn put_priority(&mut self, priority: Priority, writers: &mut Dictionary<u64>) {
        let last = std::mem::replace(&mut self.last_priority, priority);
        if last.with_part(0) == priority.with_part(0) && priority > last {
            return self.put_unsigned((priority.part() - last.part()).into());
        }
        self.put(&(0u32, priority.time() as i64 - last.time() as i64, priority.part()));
        writers.put(self, priority.writer_number(), &priority.writer_number());
    }
}

/// Numbers things in order of first use, and writes each in full only then.
pub(crate) struct Dictionary<K>(FxHashMap<K, usize>);

impl<K: Hash + Eq> Dictionary<K> {
    pub fn new() -> Self {
        Self(FxHashMap::default())
    }

    pub fn put<T: Serialize + ?Sized>(&mut self, column: &mut Column, key: K, full: &T) {
        let next = self.0.len();
        let index = *self.0.entry(key).or_insert(next);
        column.put_unsigned(index as u64);
        if index == next {
            column.put(full);
        }
    }
}

/// A column being read.
#[derive(Default)]
pub(crate) struct Reader<'a> {
    pub rest: &'a [u8],
    last_number: i64,
    last_priority: Priority,
}

impl<'a> Reader<'a> {
    pub fn new(rest: &'a [u8]) -> Self {
        Self { rest, ..Self::default() }
    }

    pub fn take<T: Deserialize<'a>>(&mut self) -> Result<T, DecodeError> {
        let (value, rest) = postcard::take_from_bytes(self.rest)?;
        self.rest = rest;
        Ok(value)
    }

    #[inline]
    pub fn take_unsigned(&mut self) -> Result<u64, DecodeError> {
        let (number, rest) = match *self.rest {
            [low @ ..0x80, ref rest @ ..] => (low.into(), rest),
            [low, high @ ..0x80, ref rest @ ..] => (u64::from(low & 0x7f) | u64::from(high) << 7, rest),
            [low, middle, high @ ..0x80, ref rest @ ..] => {
                (u64::from(low & 0x7f) | u64::from(middle & 0x7f) << 7 | u64::from(high) << 14, rest)
            }
            _ => return self.take(),
        };
        self.rest = rest;
        Ok(number)
    }

    /// A count or an index. One that is too large for this machine is too large for any use.
    #[inline]
    pub fn take_count(&mut self) -> Result<usize, DecodeError> {
        Ok(self.take_unsigned()?.try_into().unwrap_or(usize::MAX))
    }

    #[inline]
    pub fn take_signed(&mut self) -> Result<i64, DecodeError> {
        self.take_unsigned().map(|number| (number >> 1) as i64 ^ -((number & 1) as i64))
    }

    #[inline]
    pub fn take_str(&mut self) -> Result<&'a str, DecodeError> {
        let length = self.take_count()?;
        let bytes = self.rest.split_off(..length).ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        str::from_utf8(bytes).map_err(|_| postcard::Error::DeserializeBadUtf8.into())
    }

    #[inline]
    pub fn take_near(&mut self) -> Result<i64, DecodeError> {
        self.last_number = self.last_number.wrapping_add(self.take_signed()?);
        Ok(self.last_number)
    }

    #[inline]
    pub fn take_priority(&mut self, writers: &mut Vec<u64>) -> Result<Priority, DecodeError> {
        let (last, step) = (self.last_priority, self.take_unsigned()?);
        require(step <= (Priority::MAX_PART - last.part()).into(), "a priority is out of range")?;
        self.last_priority = match step {
            0 => self.take_far_priority(writers)?,
            _ => last.with_part(last.part() + step as u32),
        };
        Ok(self.last_priority)
    }

    fn take_far_priority(&mut self, writers: &mut Vec<u64>) -> Result<Priority, DecodeError> {
        let (later, part): (i64, u32) = self.take()?;
        let time = self.last_priority.time().wrapping_add_signed(later);
        (time, *self.take_listed(writers, Ok)?, part).try_into().map_err(DecodeError::Invalid)
    }

    /// Reads what a [`Dictionary`] wrote. `adopt` turns each new thing into the form that `list` holds.
    #[inline]
    pub fn take_listed<'l, T: Deserialize<'a>, K>(
        &mut self,
        list: &'l mut Vec<K>,
        adopt: impl FnOnce(T) -> Result<K, DecodeError>,
    ) -> Result<&'l K, DecodeError> {
        self.take_place(list, adopt).map(|place| &list[place])
    }

    /// The same, giving its place in `list`.
    #[inline]
    pub fn take_place<T: Deserialize<'a>, K>(
        &mut self,
        list: &mut Vec<K>,
        adopt: impl FnOnce(T) -> Result<K, DecodeError>,
    ) -> Result<usize, DecodeError> {
        let index = self.take_count()?;
        require(index <= list.len(), "a snapshot names something before stating it")?;
        if index == list.len() {
            list.push(adopt(self.take()?)?);
        }
        Ok(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_short_cuts_write_and_read_what_postcard_does() {
        let near_powers = (0..64).flat_map(|bits| [-1, 0, 1].map(|by| (1i64 << bits).wrapping_add(by)));
        for number in near_powers.flat_map(|number| [number, number.wrapping_neg()]) {
            let (mut column, text) = (Column::default(), "é".repeat(number as usize % 200));
            column.put_signed(number);
            column.put_unsigned(number as u64);
            column.put_str(&text);
            assert_eq!(column.bytes, postcard::to_stdvec(&(number, number as u64, &text)).unwrap());
            let mut reader = Reader::new(&column.bytes);
            let read = (reader.take_signed(), reader.take_unsigned(), reader.take_str());
            assert_eq!(read, (Ok(number), Ok(number as u64), Ok(&*text)));
            assert!(reader.take_unsigned().is_err());
        }
    }
}
