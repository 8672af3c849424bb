//! Exact numbers. A [`Number`] is a fraction of any size, in millimetres; a stored length is whole micrometres.

use dashu_int::ops::SquareRoot;
use dashu_int::{IBig, UBig};

/// An exact fraction.
pub type Number = dashu_ratio::RBig;

const MAX_MICROMETRES: i64 = 1_000_000_000_000;
const MAX_EXPONENT: u32 = 400;

/// Reads a decimal such as `-12.5` or `1e3`.
pub fn parse(text: &str) -> Result<Number, String> {
    let bad = || format!("{text} is not a number");
    let (mantissa, exponent) = match text.split_once(['e', 'E']) {
        Some((mantissa, exponent)) => (mantissa, exponent.parse::<i32>().map_err(|_| bad())?),
        None => (text, 0),
    };
    if exponent.unsigned_abs() > MAX_EXPONENT {
        return Err(bad());
    }
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits: IBig = [whole, fraction].concat().parse().map_err(|_| bad())?;
    let shift = i64::from(exponent) - fraction.len() as i64;
    let power = UBig::from(10u8).pow(shift.unsigned_abs() as usize);
    Ok(if shift < 0 { Number::from_parts(digits, power) } else { Number::from(digits * power) })
}

/// Reads a stored length, which must be in range and exact to 0.001.
pub fn parse_micrometres(text: &str) -> Result<i64, String> {
    let scaled = parse(text)? * Number::from(1000);
    if !scaled.denominator().is_one() {
        return Err(format!("{text} is finer than 0.001"));
    }
    i64::try_from(scaled.numerator())
        .ok()
        .filter(|value| (-MAX_MICROMETRES..=MAX_MICROMETRES).contains(value))
        .ok_or_else(|| format!("{text} is out of range"))
}

/// The millimetres in a stored length.
pub fn from_micrometres(micrometres: i64) -> Number {
    Number::from_parts(micrometres.into(), 1000u16.into())
}

/// One half.
pub fn half() -> Number {
    Number::from_parts(IBig::ONE, 2u8.into())
}

/// The whole micrometres nearest to `value`: the same twice, unless it is a tie.
pub fn nearest_micrometres(value: &Number) -> [IBig; 2] {
    let scaled = value * Number::from(1000);
    [(&scaled - half()).ceil(), (scaled + half()).floor()]
}

/// The square root of a number that is not negative, to the nearest 0.001. A tie goes up.
pub fn root(square: &Number) -> Number {
    let scaled = square * Number::from(1_000_000);
    let below = Number::from(scaled.floor().sqrt());
    let midway = &below + half();
    (if &midway * &midway <= scaled { below + Number::ONE } else { below }) / Number::from(1000)
}

/// Writes micrometres as plain millimetres with no trailing zeros.
pub fn format(micrometres: &IBig) -> String {
    let signed = micrometres.to_string();
    let (sign, digits) = signed.strip_prefix('-').map_or(("", &*signed), |digits| ("-", digits));
    let digits = format!("{digits:0>4}");
    let (whole, fraction) = digits.split_at(digits.len() - 3);
    match fraction.trim_end_matches('0') {
        "" => format!("{sign}{whole}"),
        fraction => format!("{sign}{whole}.{fraction}"),
    }
}
