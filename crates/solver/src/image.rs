//! What it takes to store a built solver as it is, caches and all, for the same build of the program to take up again.
//!
//! Every structure derives its form with `serde`. The few at the top are [`InPieces`], so that their fields can be
//! written and read on different threads. Hash tables of handles are left out, and [filled again](crate::reindexed).

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Takes each piece to be written.
pub trait Writes<'a> {
    /// Takes the next.
    fn piece(&mut self, piece: &'a (impl Serialize + Sync));
}

/// Takes the place for each piece to be read.
pub trait Reads<'a> {
    /// Takes the next.
    fn piece(&mut self, piece: &'a mut (impl DeserializeOwned + Send));
}

/// A structure that is stored field by field.
pub trait InPieces {
    /// Lists its pieces.
    fn write<'a>(&'a self, to: &mut impl Writes<'a>);
    /// Lists them in the same order.
    fn read<'a>(&'a mut self, from: &mut impl Reads<'a>);
}

/// Implements [`InPieces`], given the fields that implement it too, all others, and any that are stored in another way.
#[macro_export]
macro_rules! in_pieces {
    ($type:ty: $($nested:ident),*; $($field:ident),+ $(; $($left_out:ident),+)?) => {
        impl $crate::image::InPieces for $type {
            fn write<'a>(&'a self, to: &mut impl $crate::image::Writes<'a>) {
                let Self { $($nested,)* $($field,)+ $($($left_out: _),+)? } = self;
                $($nested.write(to);)*
                $(to.piece($field);)+
            }

            fn read<'a>(&'a mut self, from: &mut impl $crate::image::Reads<'a>) {
                $(self.$nested.read(from);)*
                $(from.piece(&mut self.$field);)+
            }
        }
    };
}

/// Has a type that derives its form with `#[serde(remote = "Self")]` call its own `reindex` once it has been read.
#[macro_export]
macro_rules! reindexed {
    ([$($generics:tt)*] $type:ty) => {
        impl<$($generics)*> serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                Self::serialize(self, serializer)
            }
        }

        impl<'de, $($generics)*> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let mut read = Self::deserialize(deserializer)?;
                read.reindex();
                Ok(read)
            }
        }
    };
}

/// The form of a vector, which is read into just the room that it needs, or of an array of any length.
pub mod list {
    use serde::de::{Error, SeqAccess, Visitor};

    use super::*;

    struct Exact<T>(Vec<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Exact<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("a list")
        }

        fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Vec<T>, A::Error> {
            self.0.try_reserve_exact(items.size_hint().unwrap_or(0)).map_err(A::Error::custom)?;
            while let Some(item) = items.next_element()? {
                self.0.push(item);
            }
            Ok(self.0)
        }
    }

    /// Writes one.
    pub fn serialize<S: Serializer>(items: &[impl Serialize], serializer: S) -> Result<S::Ok, S::Error> {
        items.serialize(serializer)
    }

    /// Reads one.
    pub fn deserialize<'de, D, L>(deserializer: D) -> Result<L, D::Error>
    where
        D: Deserializer<'de>,
        L: IntoIterator<Item: Deserialize<'de>> + TryFrom<Vec<L::Item>>,
    {
        L::try_from(deserializer.deserialize_seq(Exact(Vec::new()))?)
            .map_err(|_| D::Error::custom("a wrong length"))
    }
}

/// The form of some bytes, which are copied all at once.
pub(crate) mod bytes {
    use super::*;

    struct Copied;

    impl serde::de::Visitor<'_> for Copied {
        type Value = Box<[u8]>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("bytes")
        }

        fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Box<[u8]>, E> {
            Ok(bytes.into())
        }
    }

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Box<[u8]>, D::Error> {
        deserializer.deserialize_byte_buf(Copied)
    }
}

/// The form of a set of bits.
pub mod bits {
    use fixedbitset::{Block, FixedBitSet};

    use super::*;

    /// Writes one.
    pub fn serialize<S: Serializer>(set: &FixedBitSet, serializer: S) -> Result<S::Ok, S::Error> {
        (set.len(), set.as_slice()).serialize(serializer)
    }

    /// Reads one.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<FixedBitSet, D::Error> {
        let (len, blocks): (usize, Vec<Block>) = Deserialize::deserialize(deserializer)?;
        Ok(FixedBitSet::with_capacity_and_blocks(len, blocks))
    }
}
