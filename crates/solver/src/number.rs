//! Raw values. A number is a count of micrometres, and a text is an index into [`crate::Texts`].

/// The one error value, for numbers and text alike.
pub const ERROR: i64 = i64::MIN;

/// The raw form of a write that takes an attribute away. It wishes for 0 or the empty text, and is never a solved value.
pub const ABSENT: i64 = i64::MIN + 1;

/// The largest length that users can write or see: 10^9 mm.
pub const MAX_LENGTH: i64 = 1_000_000_000_000;

/// The largest magnitude that a linear equation passes on. Values between this and [`MAX_LENGTH`] show as
/// errors but stay exact, so one attribute out of range does not spoil the rest of its chain.
pub const MAX_RAW: i64 = 1 << 62;

/// The longest text value.
pub const MAX_TEXT_BYTES: usize = 16_384;

/// Whether a raw number shows as a number and not as an error.
#[inline]
pub fn in_range(raw: i64) -> bool {
    (-MAX_LENGTH..=MAX_LENGTH).contains(&raw)
}

/// Writes micrometres as millimetres, with no trailing zeros.
pub fn format_mm(micrometres: i64) -> String {
    let sign = if micrometres < 0 { "-" } else { "" };
    let magnitude = micrometres.unsigned_abs();
    if magnitude.is_multiple_of(1000) {
        return (micrometres / 1000).to_string();
    }
    format!("{sign}{}.{:03}", magnitude / 1000, magnitude % 1000).trim_end_matches('0').to_owned()
}

/// The integer nearest to `numerator / denominator`, with a tie going up. This is Loft's only rounding.
///
/// `denominator` must be positive.
#[inline]
pub(crate) fn round(numerator: i128, denominator: i128) -> i128 {
    match denominator {
        1 => numerator,
        2 => (numerator >> 1) + (numerator & 1),
        // A 128-bit division is many times slower than a 64-bit one, and is rarely needed.
        _ if (numerator.abs() | denominator) < 1 << 62 => {
            ((numerator + denominator / 2) as i64).div_euclid(denominator as i64).into()
        }
        _ => {
            let half = (denominator as u128 - u128::from(numerator < 0)) / 2;
            ((numerator.unsigned_abs() + half) / denominator as u128) as i128 * numerator.signum()
        }
    }
}

/// Half a square root, to the nearest with a tie going up. The root rounded down decides that. `None` below zero.
#[inline]
pub(crate) fn half_root(square: i128) -> Option<i128> {
    let root = u64::try_from(square).map_or_else(|_| square.checked_isqrt(), |it| Some(it.isqrt().into()))?;
    Some((root + 1) / 2)
}
