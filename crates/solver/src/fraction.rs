//! Exact arithmetic for formulas and coefficients. Every operation gives `None` when 128 bits cannot hold it.

use std::cmp::Ordering;

use num_integer::Integer;

use crate::number::{half_root, round};

/// A number of millimetres, as a fraction with a positive denominator.
///
/// It is reduced only when an operation would otherwise overflow, because most formulas only add and
/// compare thousandths, and a greatest common divisor costs more than all the rest.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Fraction {
    numerator: i128,
    denominator: i128,
}

/// Most factors fit in 64 bits, and then need one instruction and no check.
#[inline]
pub(crate) fn multiply(first: i128, second: i128) -> Option<i128> {
    match (i64::try_from(first), i64::try_from(second)) {
        (Ok(first), Ok(second)) => Some(i128::from(first) * i128::from(second)),
        _ => first.checked_mul(second),
    }
}

/// Euclid's steps bring the numbers down to 64 bits, where the rest is several times quicker.
fn gcd(first: i128, second: i128) -> i128 {
    let (mut first, mut second) = (first.unsigned_abs(), second.unsigned_abs());
    while second != 0 {
        (first, second) = (second, first % second);
        if let (Ok(first), Ok(second)) = (u64::try_from(first), u64::try_from(second)) {
            return first.gcd(&second).into();
        }
    }
    first as i128
}

impl Fraction {
    /// `numerator / denominator`, or `None` for a division by zero.
    pub fn new(numerator: i128, denominator: i128) -> Option<Self> {
        let sign = denominator.signum();
        (sign != 0 && numerator != i128::MIN && denominator != i128::MIN)
            .then(|| Self { numerator: numerator * sign, denominator: denominator * sign })
    }

    /// A whole number.
    pub const fn whole(number: i64) -> Self {
        Self { numerator: number as i128, denominator: 1 }
    }

    /// A length given in micrometres.
    pub const fn from_micrometres(raw: i64) -> Self {
        Self { numerator: raw as i128, denominator: 1000 }
    }

    /// The nearest number of micrometres.
    pub fn to_micrometres(self) -> Option<i64> {
        if self.denominator == 1000 {
            return self.numerator.try_into().ok();
        }
        let scaled = self.times(Self::whole(1000))?;
        round(scaled.numerator, scaled.denominator).try_into().ok()
    }

    /// The numerator and denominator, in lowest terms.
    pub fn lowest_terms(self) -> (i128, i128) {
        let divisor = gcd(self.numerator, self.denominator);
        (self.numerator / divisor, self.denominator / divisor)
    }

    /// Whether this is zero.
    pub fn is_zero(self) -> bool {
        self.numerator == 0
    }

    /// How it compares with zero.
    pub fn sign(self) -> Ordering {
        self.numerator.cmp(&0)
    }

    /// The opposite.
    pub fn negated(self) -> Self {
        Self { numerator: -self.numerator, ..self }
    }

    /// The magnitude.
    pub fn abs(self) -> Self {
        Self { numerator: self.numerator.abs(), ..self }
    }

    /// The sum.
    pub fn plus(self, other: Self) -> Option<Self> {
        if self.denominator == other.denominator
            && let Some(sum) = self.numerator.checked_add(other.numerator)
            && sum != i128::MIN
        {
            return Self::new(sum, self.denominator);
        }
        // Each numerator has a factor that brings it to the common denominator.
        let sum = |(a, b): (i128, i128), c: i128, factors: [i128; 2]| {
            let sum = multiply(a, factors[0])?.checked_add(multiply(c, factors[1])?)?;
            Self::new(sum, multiply(b, factors[0])?)
        };
        let own = (self.numerator, self.denominator);
        sum(own, other.numerator, [other.denominator, self.denominator]).or_else(|| {
            let ((a, b), (c, d)) = (self.lowest_terms(), other.lowest_terms());
            let shared = gcd(b, d);
            sum((a, b), c, [d / shared, b / shared])
        })
    }

    /// The product.
    pub fn times(self, other: Self) -> Option<Self> {
        let product = |a: i128, b: i128, c: i128, d: i128| Self::new(multiply(a, c)?, multiply(b, d)?);
        product(self.numerator, self.denominator, other.numerator, other.denominator).or_else(|| {
            let ((a, b), (c, d)) = (self.lowest_terms(), other.lowest_terms());
            let (first, second) = (gcd(a, d), gcd(c, b));
            product(a / first, b / second, c / second, d / first)
        })
    }

    /// The quotient, or `None` for a division by zero.
    pub fn over(self, other: Self) -> Option<Self> {
        self.times(Self::new(other.denominator, other.numerator)?)
    }

    /// The square root, to the nearest micrometre with a tie going up, or `None` below zero.
    pub fn root(self) -> Option<Self> {
        let halves = self.times(Self::whole(2000 * 2000))?;
        Some(Self {
            numerator: half_root(halves.numerator.div_euclid(halves.denominator))?,
            denominator: 1000,
        })
    }

    /// The nearest multiple of a step, with a tie going up, or `None` for a step of zero.
    pub fn rounded_to(self, step: Self) -> Option<Self> {
        let steps = self.over(step.abs())?;
        Self::new(round(steps.numerator, steps.denominator), 1)?.times(step.abs())
    }

    /// Which is greater.
    pub fn compare(self, other: Self) -> Option<Ordering> {
        Some(self.plus(other.negated())?.sign())
    }
}
