//! A list that holds its items as they are stored, in a fifth to a tenth of the memory. One edit can end a whole layout.

use std::fmt;
use std::marker::PhantomData;

use postcard::ser_flavors::Flavor;
use serde::de::{DeserializeOwned, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The most that a number takes in `postcard`.
pub(crate) const MOST_NUMBER_BYTES: usize = 10;

/// In `postcard`, and in no other format, it is written and read as a `Vec` of its items is.
#[derive(Clone, PartialEq, Eq)]
pub struct Encoded<T> {
    len: usize,
    bytes: Vec<u8>,
    item: PhantomData<T>,
}

impl<T> Default for Encoded<T> {
    fn default() -> Self {
        Self { len: 0, bytes: Vec::new(), item: PhantomData }
    }
}

impl<T: Serialize + DeserializeOwned> Encoded<T> {
    /// How many items it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Adds an item at the end.
    pub fn push(&mut self, item: &T) {
        put(&mut self.bytes, item);
        self.len += 1;
    }

    /// Decodes its items, one at a time.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = T> + Clone {
        let mut rest = &self.bytes[..];
        (0..self.len).map(move |_| {
            let item;
            (item, rest) = postcard::take_from_bytes(rest).expect("it was encoded here");
            item
        })
    }
}

/// Appends a value's stored form.
pub fn put(bytes: &mut Vec<u8>, value: &impl Serialize) {
    postcard::serialize_with_flavor(value, Appending(bytes)).expect("a vector takes any bytes");
}

/// Stored forms are mostly numbers, and a call to copy a few bytes that were just written takes longer than a loop.
struct Appending<'a>(&'a mut Vec<u8>);

impl Flavor for Appending<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes.len() <= MOST_NUMBER_BYTES {
            true => bytes.iter().for_each(|&byte| self.0.push(byte)),
            false => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// How many bytes that has.
pub(crate) fn size_of_stored(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("it is plain data")
}

impl<T: Serialize + DeserializeOwned> Extend<T> for Encoded<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        items.into_iter().for_each(|item| self.push(&item));
    }
}

impl<T: Serialize + DeserializeOwned> FromIterator<T> for Encoded<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut list = Self::default();
        list.extend(items);
        list.bytes.shrink_to_fit();
        list
    }
}

impl<T: Serialize + DeserializeOwned + fmt::Debug> fmt::Debug for Encoded<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl<T> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        assert!(!serializer.is_human_readable(), "only postcard takes these bytes for the items");
        let mut parts = serializer.serialize_tuple(1 + self.bytes.len())?;
        parts.serialize_element(&self.len)?;
        self.bytes.iter().try_for_each(|byte| parts.serialize_element(byte))?;
        parts.end()
    }
}

impl<'de, T: Serialize + DeserializeOwned> Visitor<'de> for Encoded<T> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(item) = items.next_element()? {
            self.push(&item);
        }
        self.bytes.shrink_to_fit();
        Ok(self)
    }
}

impl<'de, T: Serialize + DeserializeOwned> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_stored_and_read_as_a_vector_is() {
        for count in [0, 1, 127, 128, 20_000] {
            let plain = Vec::from_iter((0..count).map(|it: u64| (it * it, it.to_string())));
            let (list, bytes) = (Encoded::from_iter(plain.clone()), postcard::to_stdvec(&plain).unwrap());
            assert_eq!(postcard::to_stdvec(&list).unwrap(), bytes);
            assert_eq!(postcard::from_bytes(&bytes), Ok(list.clone()));
            assert_eq!(Vec::from_iter(list.iter()), plain);
            assert!(postcard::from_bytes::<Encoded<(u64, String)>>(&bytes[..bytes.len() - 1]).is_err());
        }
    }
}
