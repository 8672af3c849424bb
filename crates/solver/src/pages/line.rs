//! Lines: what a constraint does to the slot of the body that it computes, in plain 64-bit arithmetic.
//!
//! The compiler has shown that nothing here overflows while every slot is within [`REACH`].

use std::cell::Cell;

/// The furthest that a body may move from where it was put on its page: 68 km.
pub(super) const REACH: i64 = 1 << 36;

/// The largest sum that a line may form. [`Line::quotient`] needs two more bits.
pub(super) const MOST_SUM: i64 = 1 << 60;

pub(super) fn is_within_reach(distance: i64) -> bool {
    (-REACH..REACH).contains(&distance)
}

/// Two slots, each with a factor, and a constant that goes with the first. Slot 0 stands for nothing.
#[derive(Clone, Copy, Default)]
pub(super) struct Operands {
    pub slots: [u32; 2],
    pub factors: [i32; 2],
    pub constant: i64,
}

impl Operands {
    #[inline(always)]
    fn sides(&self, first: i64, slots: &[Cell<i64>]) -> (i64, i64) {
        let second = slots[self.slots[1] as usize].get();
        (first * i64::from(self.factors[0]) + self.constant, second * i64::from(self.factors[1]))
    }
}

#[derive(Clone)]
pub(super) enum Line {
    /// The sum of the two sides.
    Sum(Operands),
    /// That sum over a divisor, rounded down, by way of its reciprocal.
    Quotient { operands: Operands, reciprocal: i64, shift: u8 },
    /// The greater side, plus a constant.
    Max(Operands, i64),
    /// The lesser side, plus a constant.
    Min(Operands, i64),
    /// Lines that fill the scratch slots in turn. The last gives the result.
    Several(Box<[Line]>),
    /// The relation itself is needed, as for a text or a product of two things that move. It reads these slots.
    Interpreted(Box<[u32]>),
}

impl Line {
    /// The first scratch slot.
    pub const SCRATCH: u32 = 1;

    /// A sum `n` over `d` is worked out as `(4n + 2) / 4d`. That is at least `1 / 2d` from any whole number, and the
    /// reciprocal's error over 62 bits is less. So the result is exact, whatever the sign.
    pub fn quotient(operands: Operands, divisor: i64) -> Self {
        let shift = divisor.ilog2();
        let reciprocal = ((1u128 << (62 + shift)) / divisor as u128) as i64;
        Self::Quotient { operands, reciprocal, shift: shift as u8 }
    }

    /// Its result, given a way to read its first slot. `None` if it must be interpreted.
    #[inline(always)]
    pub fn run(&self, slots: &[Cell<i64>], first: impl Fn(u32) -> i64) -> Option<i64> {
        let sides = |operands: &Operands| operands.sides(first(operands.slots[0]), slots);
        Some(match self {
            Self::Sum(operands) => {
                let (left, right) = sides(operands);
                left + right
            }
            Self::Quotient { operands, reciprocal, shift } => {
                let (left, right) = sides(operands);
                ((i128::from(4 * (left + right) + 2) * i128::from(*reciprocal)) >> 64) as i64 >> shift
            }
            Self::Max(operands, constant) => {
                let (left, right) = sides(operands);
                left.max(right) + constant
            }
            Self::Min(operands, constant) => {
                let (left, right) = sides(operands);
                left.min(right) + constant
            }
            Self::Several(lines) => run_several(lines, slots)?,
            Self::Interpreted(_) => return None,
        })
    }

    /// Calls `visit` with each slot that it reads, perhaps more than once, scratch slots and slot 0 included.
    #[inline]
    pub fn visit_slots(&self, mut visit: impl FnMut(u32)) {
        let lines = if let Self::Several(lines) = self { &lines[..] } else { std::slice::from_ref(self) };
        lines.iter().flat_map(Self::own_slots).for_each(|&slot| visit(slot));
    }

    /// Whether it is plain that two lines read the same slots.
    #[inline]
    pub fn reads_like(&self, other: &Self) -> bool {
        ![self, other].iter().any(|line| matches!(line, Self::Several(_)))
            && self.own_slots() == other.own_slots()
    }

    /// The slots that it names itself.
    #[inline]
    pub fn own_slots(&self) -> &[u32] {
        match self {
            Self::Sum(operands)
            | Self::Quotient { operands, .. }
            | Self::Max(operands, _)
            | Self::Min(operands, _) => &operands.slots,
            Self::Several(_) => &[],
            Self::Interpreted(slots) => slots,
        }
    }
}

#[inline(never)]
fn run_several(lines: &[Line], slots: &[Cell<i64>]) -> Option<i64> {
    let mut result = 0;
    for (line, scratch) in lines.iter().zip(&slots[Line::SCRATCH as usize..]) {
        result = line.run(slots, |slot| slots[slot as usize].get())?;
        scratch.set(result);
    }
    Some(result)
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
            for constant in [near, near / divisor * divisor, near / divisor * divisor - 1] {
                let line = Line::quotient(Operands { constant, ..Operands::default() }, divisor);
                assert_eq!(line.run(&[Cell::new(0)], |_| 0), Some(constant.div_euclid(divisor)));
            }
        }
    }
}
