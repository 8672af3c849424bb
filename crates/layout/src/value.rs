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
    match read_short(text) {
        Some((digits, places)) => Fraction::new(digits.into(), 10i64.pow(places).into()),
        None => parse_any_decimal(text),
    }
}

/// The digits and the decimal places of a number as most are written: short, starting with a digit or its sign, and with no exponent.
#[inline]
fn read_short(text: &str) -> Option<(i64, u32)> {
    let (sign, bytes) = match text.as_bytes() {
        [b'-', rest @ ..] => (-1, rest),
        bytes => (1, bytes),
    };
    (bytes.len() <= 15 && bytes.first()?.is_ascii_digit()).then_some(())?;
    let (mut digits, mut places) = (0, None);
    for (at, &byte) in bytes.iter().enumerate() {
        match byte {
            b'0'..=b'9' => digits = 10 * digits + i64::from(byte - b'0'),
            b'.' if places.is_none() => places = Some((bytes.len() - 1 - at) as u32),
            _ => return None,
        }
    }
    Some((sign * digits, places.unwrap_or(0)))
}

/// The micrometres of such a number, unless they need rounding.
#[inline]
fn read_short_mm(text: &str) -> Option<i64> {
    let (digits, places) = read_short(text)?;
    Some(digits * 10i64.pow(3u32.checked_sub(places)?)).filter(|&raw| in_range(raw))
}

/// The length for which [`format_mm`](crate::format_mm) gives a text.
#[inline]
pub(crate) fn read_formatted_mm(text: &str) -> Option<i64> {
    let raw = read_short_mm(text)?;
    let is_padded = matches!(text.trim_start_matches('-').as_bytes(), [b'0', b'0'..=b'9', ..])
        || text.ends_with(['0', '.']) && text.contains('.');
    (!is_padded && text != "-0").then_some(raw)
}

fn parse_any_decimal(text: &str) -> Option<Fraction> {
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
    let micrometres = read_short_mm(text).or_else(|| parse_held_mm(text).filter(|&raw| in_range(raw)));
    micrometres.ok_or_else(|| format!("{text:.40} is not a length within ±1,000,000,000 mm"))
}

/// The same, for any number that an attribute can hold out of sight.
pub fn parse_held_mm(text: &str) -> Option<i64> {
    parse_decimal(text).and_then(Fraction::to_micrometres).filter(|raw| (-MAX_RAW..=MAX_RAW).contains(raw))
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::format_mm;

    #[test]
    fn a_short_number_is_read_as_any_is() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for _ in 0..200_000 {
            let letters =
                (0..random.random_range(0..18)).map(|_| *b"00001112345999..-e".choose(random).unwrap());
            let text = String::from_iter(letters.map(char::from));
            let any = parse_any_decimal(&text);
            assert_eq!(
                parse_decimal(&text).map(Fraction::lowest_terms),
                any.map(Fraction::lowest_terms),
                "{text}"
            );
            let raw = any.and_then(Fraction::to_micrometres).filter(|&raw| in_range(raw));
            assert_eq!(parse_mm(&text).ok(), raw, "{text}");
            assert_eq!(read_formatted_mm(&text), raw.filter(|&raw| format_mm(raw) == text), "{text}");
        }
    }
}
