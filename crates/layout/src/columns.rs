//! The building blocks of a snapshot: byte columns of like values, which compress far better than rows.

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
    #[inline]
    pub fn put<T: Serialize + ?Sized>(&mut self, value: &T) {
        self.bytes =
            postcard::to_extend(value, std::mem::take(&mut self.bytes)).expect("a vector takes any bytes");
    }

    /// Writes a number as its distance from the last.
    pub fn put_near(&mut self, number: i64) {
        self.put(&number.wrapping_sub(self.last_number));
        self.last_number = number;
    }

    /// Writes a priority as its distance from the last, which takes one byte within an edit.
    pub fn put_priority(&mut self, priority: Priority, writers: &mut Dictionary<u64>) {
        let last = std::mem::replace(&mut self.last_priority, priority);
        if last.with_part(0) == priority.with_part(0) && priority > last {
            return self.put(&(priority.part() - last.part()));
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
        column.put(&index);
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

    #[inline]
    pub fn take<T: Deserialize<'a>>(&mut self) -> Result<T, DecodeError> {
        let (value, rest) = postcard::take_from_bytes(self.rest)?;
        self.rest = rest;
        Ok(value)
    }

    pub fn take_near(&mut self) -> Result<i64, DecodeError> {
        self.last_number = self.last_number.wrapping_add(self.take()?);
        Ok(self.last_number)
    }

    pub fn take_priority(&mut self, writers: &mut Vec<u64>) -> Result<Priority, DecodeError> {
        let last = self.last_priority;
        let fields = match self.take::<u32>()? {
            0 => {
                let (later, part): (i64, u32) = self.take()?;
                (last.time().wrapping_add_signed(later), *self.take_listed(writers, Ok)?, part)
            }
            step => (last.time(), last.writer_number(), last.part().saturating_add(step)),
        };
        self.last_priority = fields.try_into().map_err(DecodeError::Invalid)?;
        Ok(self.last_priority)
    }

    /// Reads what a [`Dictionary`] wrote. `adopt` turns each new thing into the form that `list` holds.
    pub fn take_listed<'l, T: Deserialize<'a>, K>(
        &mut self,
        list: &'l mut Vec<K>,
        adopt: impl FnOnce(T) -> Result<K, DecodeError>,
    ) -> Result<&'l K, DecodeError> {
        let index: usize = self.take()?;
        require(index <= list.len(), "a snapshot names something before stating it")?;
        if index == list.len() {
            list.push(adopt(self.take()?)?);
        }
        Ok(&list[index])
    }
}
