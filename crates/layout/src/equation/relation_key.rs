//! The identity of a relation, as its check and the constraint that enforces it spell it.
//!
//! It stands in their texts as a term that comes to 0. So whatever makes one of them again from its text, as an undo, a turn, a
//! branch or a file does, makes it for the same relation, and any reader of equations gets the same values.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::lexer::{Kind, template_tokens};

const DIGITS: usize = 15;
/// Its last two digits are a checksum, so a number that somebody has typed is not taken for one.
const MODULUS: u64 = 97;

/// The identity of a relation. It is never 0, and a float holds it exactly.
///
/// ```
/// use loft_layout::RelationKey;
///
/// let key = RelationKey::drawn_from(&("row", "C.x - B.x = B.x - A.x"));
/// let eq = key.added_to("C.x = 2 * B.x - A.x");
/// assert_eq!(RelationKey::in_text(&eq), Some(key));
/// assert_eq!(RelationKey::replaced_in(&eq, None), "C.x = 2 * B.x - A.x");
/// assert_eq!(RelationKey::in_text("C.x = B.x + 0 * 100000000000000"), None);
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelationKey(u64);

impl RelationKey {
    /// One that depends only on a seed.
    pub fn drawn_from(seed: &impl Serialize) -> Self {
        let hash = blake3::hash(&postcard::to_stdvec(seed).expect("it is plain data"));
        let least = 10u64.pow(DIGITS as u32 - 3);
        let drawn = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer"));
        let body = least + drawn % (9 * least);
        Self(100 * body + body % MODULUS)
    }

    fn read(digits: &str) -> Option<Self> {
        let number: u64 =
            Some(digits).filter(|it| it.len() == DIGITS && !it.starts_with('0'))?.parse().ok()?;
        (number % 100 == number / 100 % MODULUS).then_some(Self(number))
    }

    /// The one in a text, and the place of its whole term with the sign before that.
    fn find(text: &str) -> Option<(Self, Range<usize>)> {
        let tokens = template_tokens(text.contains(" 0 * ").then_some(text)?).ok()?;
        tokens.windows(5).find_map(|window| {
            let [before, sign, zero, times, number] = window else { return None };
            let is_zero = matches!(zero.kind, Kind::Number(it) if it.is_zero());
            (sign.is_symbol(&["+", "-"]) && is_zero && times.is_symbol(&["*"])).then_some(())?;
            Some((Self::read(&text[number.span.clone()])?, before.span.end..number.span.end))
        })
    }

    /// The one that an equation, a rule or a template names. It is quick on any that names none.
    pub fn in_text(text: &str) -> Option<Self> {
        Self::find(text).map(|it| it.0)
    }

    /// An equation or a rule that names it.
    pub fn added_to(self, text: &str) -> String {
        format!("{text} + 0 * {}", self.0)
    }

    /// A text that names another in place of its own, or none. One that names none stays as it is.
    pub fn replaced_in(text: &str, other: Option<Self>) -> String {
        let Some((_, term)) = Self::find(text) else { return text.into() };
        let before = &text[..term.start];
        other.map_or_else(|| before.into(), |it| it.added_to(before)) + &text[term.end..]
    }
}
