//! What reading an edit may cost. Its limits are checked as it is read, since two bytes can stand for a whole op.
//!
//! An edit that has been saved must be read for ever, so only a new one is held to the present limits.

use serde::de::{DeserializeOwned, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::edit::require;
use crate::{DecodeError, Field, MAX_OPS, Op, Template, Value};

/// The most attributes that an author may bring an existing shape to.
pub const MAX_ATTRIBUTES: usize = 255;

/// The most ops in a new edit.
pub const MAX_NEW_OPS: usize = 4_000_000;
/// The most memory that a new edit may take once it is decoded.
pub const MAX_DECODED_BYTES: usize = 1 << 30;
/// The most shapes or attributes that an op lists.
pub(crate) const MAX_LISTED: usize = loft_solver::Relation::MAX_TERMS;
/// The most memory that a byte of a packed or deflated edit may stand for.
const MAX_DECODED_RATIO: usize = 64;
/// About what a byte of an equation takes once it is compiled.
const COMPILED_BYTES: usize = 16;

/// Why an edit with more than [`MAX_NEW_OPS`] is refused.
pub const TOO_MANY_PARTS: &str = "the edit has more than 4,000,000 parts";
/// Why one of more than [`MAX_DECODED_BYTES`] is.
pub const TOO_HEAVY: &str = "the edit would take too much memory";

/// The limits that an edit is read within.
#[derive(Clone, Copy)]
pub(crate) enum Bounds {
    Saved,
    New { decoded_bytes: usize },
}

impl Bounds {
    /// Reads `count` ops, which must be all of `bytes`.
    pub fn read_ops(self, count: usize, mut bytes: &[u8]) -> Result<Vec<Op>, DecodeError> {
        let ops = self.collect(count, bytes.len(), || take(&mut bytes))?;
        require(bytes.is_empty(), "bytes follow the edit").map(|()| ops)
    }

    /// The bounds for an edit that is packed or deflated to a length.
    pub fn for_length(self, length: usize) -> Self {
        let Self::New { decoded_bytes } = self else { return self };
        Self::New { decoded_bytes: decoded_bytes.min(length.saturating_mul(MAX_DECODED_RATIO)) }
    }

    /// Takes `count` ops from a reader of `length` bytes.
    #[inline]
    pub fn collect(
        self,
        count: usize,
        length: usize,
        mut read: impl FnMut() -> Result<Op, DecodeError>,
    ) -> Result<Vec<Op>, DecodeError> {
        let (most, mut room_bytes) = match self {
            Self::Saved => (MAX_OPS, None),
            Self::New { decoded_bytes } => (MAX_NEW_OPS, Some(decoded_bytes)),
        };
        require(count <= most, TOO_MANY_PARTS)?;
        require(room_bytes.is_none_or(|room_bytes| count * size_of::<Op>() <= room_bytes), TOO_HEAVY)?;
        let mut ops = Vec::with_capacity(count.min(length / 2));
        for _ in 0..count {
            let op = read()?;
            if let Some(room_bytes) = &mut room_bytes {
                require(op.longest_list() <= MAX_LISTED, "an equation names more than 255 attributes")?;
                *room_bytes =
                    room_bytes.checked_sub(op.decoded_bytes()).ok_or(DecodeError::Invalid(TOO_HEAVY))?;
            }
            ops.push(op);
        }
        Ok(ops)
    }
}

/// Whether some ops may be packed or deflated to a length. Nodes judge how much work an edit is by that.
pub(crate) fn is_light(ops: &[Op], length: usize) -> bool {
    decoded_bytes(ops) <= length.saturating_mul(MAX_DECODED_RATIO)
}

pub(crate) fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, DecodeError> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}

/// About how much memory some ops take at a node.
pub fn decoded_bytes(ops: &[Op]) -> usize {
    ops.iter().map(Op::decoded_bytes).fold(0, usize::saturating_add)
}

impl Op {
    #[inline]
    fn decoded_bytes(&self) -> usize {
        let text = |value: &Value| if let Value::Text(text) = value { text.len() } else { 0 };
        let write = |field: &Field, value| field.name().len() + text(value);
        let equation = |it: &Template| size_of::<Template>() + COMPILED_BYTES * it.size_bytes();
        // The history lists a definition's id under each of its shapes.
        let listed = |name: &str, shapes| size_of_val(shapes) + name.len() * <[_]>::len(shapes).max(1);
        size_of::<Self>()
            + match self {
                Self::Write { field, value, .. } => write(field, value),
                Self::Create { name, kind, values } => {
                    name.len() + kind.len() + size_of_val(&**values) + values.iter().map(text).sum::<usize>()
                }
                Self::Template(template) => equation(template),
                Self::Names(runs) => size_of_val(&**runs),
                Self::Provisos(all) => all.iter().map(crate::Proviso::size_bytes).sum(),
                Self::Post(post) => post.size_bytes(),
                Self::Unpost { name, .. } => name.len(),
                Self::Freeze(freeze) => freeze.size_bytes(),
                Self::Thaw(thaw) => size_of_val(&*thaw.ended) + size_of_val(&*thaw.strays),
                Self::Define { name, shapes, .. } => listed(name, &**shapes),
                Self::Check { name, rule, shapes, .. } => listed(name, &**shapes) + equation(rule),
                Self::Remove { keep: Some(keep), .. } => {
                    size_of_val(&**keep) + write(&keep.field, &keep.value)
                }
                _ => 0,
            }
    }

    fn longest_list(&self) -> usize {
        let terms = |it: &Template| it.texts.len().max(it.adjust.as_ref().map_or(0, Vec::len));
        match self {
            Self::Template(template) => terms(template),
            Self::Define { shapes, .. } => shapes.len(),
            Self::Check { rule, shapes, .. } => shapes.len().max(terms(rule)),
            _ => 0,
        }
    }
}

/// A list that is cut off one item past the limit. It is then as unfit as the whole, and takes no room.
struct Clipped<T>(Vec<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Clipped<T> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        self.0.reserve_exact(items.size_hint().unwrap_or(0).min(MAX_LISTED + 1));
        while let Some(item) = items.next_element()? {
            self.0.extend((self.0.len() <= MAX_LISTED).then_some(item));
        }
        Ok(self)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Clipped<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self(Vec::new()))
    }
}

pub(crate) fn clipped<'de, D, T, L>(deserializer: D) -> Result<L, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
    L: From<Vec<T>> + std::ops::Deref<Target = [T]>,
{
    Ok(Clipped::deserialize(deserializer)?.0.into())
}

pub(crate) fn clipped_if_any<'de, D, T>(deserializer: D) -> Result<Option<Vec<T>>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    Ok(Option::<Clipped<T>>::deserialize(deserializer)?.map(|list| list.0))
}
