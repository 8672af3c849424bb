//! Exact arithmetic for formulas and coefficients. Every operation gives `None` when 128 bits cannot hold it.

use std::cmp::Ordering;

use num_integer::Integer;

use crate::number::round;

/// A number of millimetres, as a fraction with a positive denominator.
///
/// It is reduced only when an operation would otherwise overflow, because most formulas only add and
/// compare thousandths, and a greatest common divisor costs more than all the rest.
#[derive(Clone, Copy, Debug)]
pub struct Fraction {
    numerator: i128,
    denominator: i128,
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
        let divisor = self.numerator.gcd(&self.denominator);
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
        {
            return Self::new(sum, self.denominator);
        }
        let ((a, b), (c, d)) = (self.lowest_terms(), other.lowest_terms());
        let shared = b.gcd(&d);
        let sum = a.checked_mul(d / shared)?.checked_add(c.checked_mul(b / shared)?)?;
        Self::new(sum, b.checked_mul(d / shared)?)
    }

    /// The product.
    pub fn times(self, other: Self) -> Option<Self> {
        let product = |a: i128, b: i128, c: i128, d: i128| Self::new(a.checked_mul(c)?, b.checked_mul(d)?);
        product(self.numerator, self.denominator, other.numerator, other.denominator).or_else(|| {
            let ((a, b), (c, d)) = (self.lowest_terms(), other.lowest_terms());
            let (first, second) = (a.gcd(&d), c.gcd(&b));
            product(a / first, b / second, c / second, d / first)
        })
    }

    /// The quotient, or `None` for a division by zero.
    pub fn over(self, other: Self) -> Option<Self> {
        self.times(Self::new(other.denominator, other.numerator)?)
    }

    /// Which is greater.
    pub fn compare(self, other: Self) -> Option<Ordering> {
        Some(self.plus(other.negated())?.sign())
    }
}
