//! Values as users see them, and exact decimal numbers.

use loft_solver::{ABSENT, ERROR, Fraction, MAX_RAW, MAX_TEXT_BYTES, Texts, in_range};
use serde::{Deserialize, Serialize};

/// The value of an attribute.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    /// A length in micrometres.
    Number(i64),
    /// A text.
    Text(String),
    /// Out of range, too long, or divided by zero.
    Error,
    /// Only in a write, which takes a further attribute away. That is empty while a constraint or a check names it.
    Absent,
}

impl Value {
    /// The value of an attribute that is left out.
    pub fn empty(field: &crate::Field) -> Self {
        if field.is_text() { Self::Text(String::new()) } else { Self::Number(0) }
    }

    /// What an attribute that is written so is read as.
    pub fn or_empty(&self, field: &crate::Field) -> Self {
        if *self == Self::Absent { Self::empty(field) } else { self.clone() }
    }

    pub(crate) fn from_raw(raw: i64, text: bool, texts: &Texts) -> Self {
        match raw {
            ERROR => Self::Error,
            ABSENT => Self::Absent,
            _ if text => texts.get(raw).map_or(Self::Error, |text| Self::Text(text.to_owned())),
            _ => Self::Number(raw),
        }
    }

    /// The solver's form of this value. One that cannot be held is the error value.
    #[inline]
    pub(crate) fn to_raw(&self, text: bool, texts: &mut Texts) -> i64 {
        match self {
            Self::Number(number) if !text && (-MAX_RAW..=MAX_RAW).contains(number) => *number,
            Self::Text(string) if text && string.len() <= MAX_TEXT_BYTES => texts.intern(string),
            Self::Absent => ABSENT,
            _ => ERROR,
        }
    }

    /// What users see: a number out of range shows as an error.
    pub fn shown(self) -> Self {
        match self {
            Self::Number(number) if !in_range(number) => Self::Error,
            value => value,
        }
    }
}

/// Digits past this many decimal places are dropped.
const MOST_DECIMALS: i64 = 24;

/// Reads a decimal number with an optional sign and exponent. `None` if it is not one, or is too large to hold.
pub fn parse_decimal(text: &str) -> Option<Fraction> {
    let (sign, text) = text.strip_prefix('-').map_or((1, text), |rest| (-1, rest));
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, decimals) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = || whole.bytes().chain(decimals.bytes());
    if digits().next().is_none() || !digits().all(|digit| digit.is_ascii_digit()) {
        return None;
    }
    let places = decimals.len() as i64 - i64::from(exponent.parse::<i32>().ok()?);
    let kept =
        digits().count().saturating_sub((places - MOST_DECIMALS).max(0).try_into().unwrap_or(usize::MAX));
    let number = digits()
        .take(kept)
        .try_fold(0i128, |n, digit| n.checked_mul(10)?.checked_add((digit - b'0').into()))?;
    let power = 10i128.checked_pow(places.min(MOST_DECIMALS).unsigned_abs().try_into().ok()?)?;
    if places >= 0 {
        Fraction::new(sign * number, power)
    } else {
        Fraction::new(number.checked_mul(sign * power)?, 1)
    }
}

/// Reads millimetres, written as a decimal number, to the nearest micrometre.
pub fn parse_mm(text: &str) -> Result<i64, String> {
    let micrometres = parse_decimal(text).and_then(Fraction::to_micrometres).filter(|&raw| in_range(raw));
    micrometres.ok_or_else(|| format!("{text:.40} is not a length within ±1,000,000,000 mm"))
}

/// The same, for any number that an attribute can hold out of sight.
pub fn parse_held_mm(text: &str) -> Option<i64> {
    parse_decimal(text).and_then(Fraction::to_micrometres).filter(|raw| (-MAX_RAW..=MAX_RAW).contains(raw))
}
