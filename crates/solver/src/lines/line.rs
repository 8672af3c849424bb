//! One line: what a constraint does to the slot of the body that it computes, in plain integer arithmetic.
//!
//! The compiler has shown that no sum here overflows while every slot is within [`REACH`].

use smallvec::SmallVec;

use super::code;
use super::pool::{Pools, Span};
use super::slots::STILL;

/// The furthest that a body may move by its slot: 550 km.
pub(super) const REACH: i64 = 1 << 39;

/// The largest sum that a line may form. A [`Divisor`] needs two more bits.
pub(super) const MOST_SUM: i64 = 1 << 60;

#[inline]
pub(crate) fn is_within_reach(distance: i64) -> bool {
    (-REACH..REACH).contains(&distance)
}

/// Division by way of a reciprocal, rounding down.
///
/// A sum `n` over `d` is worked out as `(4n + 2) / 4d`. That is at least `1 / 2d` from any whole number, and the
/// reciprocal's error over 62 bits is less. So the result is exact, whatever the sign.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
#[repr(Rust, packed)]
pub(super) struct Divisor {
    reciprocal: i64,
    shift: u8,
}

impl Divisor {
    pub fn new(divisor: i64) -> Self {
        let shift = divisor.ilog2();
        Self { reciprocal: ((1u128 << (62 + shift)) / divisor as u128) as i64, shift: shift as u8 }
    }

    #[inline(always)]
    fn divide(self, sum: i64) -> i64 {
        ((i128::from(4 * sum + 2) * i128::from(self.reciprocal)) >> 64) as i64 >> self.shift
    }
}

/// In the first three, the *sum* is that of the slots times their factors, and the constant.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(super) enum Line {
    Sum {
        slots: [u32; 2],
        factors: [i32; 2],
        constant: i64,
    },
    Quotient {
        slots: [u32; 3],
        factors: [i32; 3],
        constant: i64,
        divisor: Divisor,
    },
    /// A formula with one `min`, `max` or `abs`. Where a second sum is positive, `gain` times that is added.
    Kinked {
        slots: [u32; 2],
        factors: [i32; 2],
        constant: i64,
        kink_factors: [i16; 2],
        kink_constant: i64,
        gain: i16,
        divisor: Divisor,
    },
    /// A quotient with more slots, or larger numbers.
    Long {
        shares: Span,
        constant: i128,
        divisor: i64,
    },
    /// Any other formula, plus a constant.
    Formula {
        code: Span,
        constant: i64,
    },
    /// A term is in a wild body, or its numbers are too large. This only has the constraint evaluated in its turn, when one of these slots says so.
    Wild(SmallVec<[u32; 4]>),
}

impl Default for Line {
    fn default() -> Self {
        Self::Sum { slots: [STILL; 2], factors: [0; 2], constant: 0 }
    }
}

impl Line {
    /// The distance for its slot. `None` if that is out of reach, or takes more than a line to find.
    #[inline(always)]
    pub fn run<const SLOTS: usize>(&self, all: &mut [i64], pools: &Pools) -> Option<i64> {
        // The first slot is added last, since along a chain it is the one to wait for.
        let sum = |slots: &[u32], factors: &[i32], constant: i64| {
            let shares = slots.iter().zip(factors).take(SLOTS).rev();
            shares.fold(constant, |sum, (&slot, &factor)| sum + all[slot as usize] * i64::from(factor))
        };
        // Tests in turn are cheaper than a jump through a table.
        let distance = if let Self::Sum { slots, factors, constant } = self {
            sum(slots, factors, *constant)
        } else if let Self::Quotient { slots, factors, constant, divisor } = self {
            divisor.divide(sum(slots, factors, *constant))
        } else if let Self::Kinked { slots, factors, constant, kink_factors, kink_constant, gain, divisor } =
            self
        {
            let kink = sum(slots, &kink_factors.map(i32::from), *kink_constant).max(0);
            let sum = sum(slots, factors, *constant) + kink * i64::from(*gain);
            if divisor.shift == 0 { sum } else { divisor.divide(sum) }
        } else {
            self.run_wide(all, pools)?
        };
        is_within_reach(distance).then_some(distance)
    }

    #[inline(never)]
    fn run_wide(&self, all: &mut [i64], pools: &Pools) -> Option<i64> {
        match self {
            Self::Long { shares, constant, divisor } => {
                let shares = shares
                    .of(&pools.shares)
                    .iter()
                    .map(|&(slot, factor)| i128::from(all[slot as usize]) * i128::from(factor));
                let sum = constant.checked_add(shares.sum())?;
                let narrow = i64::try_from(sum).map(|sum| sum.div_euclid(*divisor));
                narrow.or_else(|_| sum.div_euclid((*divisor).into()).try_into()).ok()
            }
            Self::Formula { code, constant } => code::run(code.of(&pools.code), all)?.checked_add(*constant),
            _ => None,
        }
    }

    /// The slots of its sum, those that move first, if it is one of the first three kinds.
    #[inline]
    pub fn short_inputs(&self) -> Option<&[u32]> {
        match self {
            Self::Sum { slots, .. } | Self::Kinked { slots, .. } => Some(slots),
            Self::Quotient { slots, .. } => Some(slots),
            _ => None,
        }
    }

    /// Calls `visit` with each slot that it reads, once.
    #[inline]
    pub fn visit_inputs(&self, pools: &Pools, visit: impl FnMut(u32)) {
        let mut slots: SmallVec<[u32; 12]> = match self {
            Self::Long { shares, .. } => {
                return shares.of(&pools.shares).iter().map(|share| share.0).for_each(visit);
            }
            Self::Formula { code, .. } => code::inputs(code.of(&pools.code)).collect(),
            Self::Wild(slots) => slots.iter().copied().filter(|&slot| slot != STILL).collect(),
            _ => {
                return self
                    .short_inputs()
                    .into_iter()
                    .flatten()
                    .copied()
                    .take_while(|&slot| slot != STILL)
                    .for_each(visit);
            }
        };
        slots.sort_unstable();
        slots.dedup();
        slots.into_iter().for_each(visit);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_quotient_is_exact_on_either_side_of_every_multiple() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..200_000 {
            let divisor = (random.random_range(1..=MOST_SUM) >> random.random_range(0..60)).max(1);
            let near = random.random_range(-MOST_SUM..MOST_SUM) >> random.random_range(0..3);
            for sum in [near, near / divisor * divisor, near / divisor * divisor - 1] {
                assert_eq!(Divisor::new(divisor).divide(sum), sum.div_euclid(divisor));
            }
        }
    }

    #[test]
    fn a_line_is_small() {
        assert_eq!(size_of::<Line>(), 48);
    }
}
