//! Lines: what a constraint does to the slot of the body that it computes, in plain integer arithmetic.
//!
//! The compiler has shown that nothing here overflows while every slot is within [`REACH`].

use std::cell::Cell;

use crate::number::round;
use crate::{Relation, Slab, Texts};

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

/// What lines need besides the slots.
pub(super) struct Context<'a> {
    pub relations: &'a Slab<Option<Relation>>,
    pub texts: &'a mut Texts,
}

/// A stretch of a page's further lines.
#[derive(Clone, Copy, Default)]
pub(super) struct Span {
    pub start: u32,
    pub length: u32,
}

impl Span {
    #[inline]
    pub fn of(self, further: &[Line]) -> &[Line] {
        &further[self.start as usize..][..self.length as usize]
    }
}

#[derive(Clone, Copy)]
pub(super) enum Line {
    /// The sum of the two sides.
    Sum(Operands),
    /// That sum over a divisor, rounded down, by way of its reciprocal.
    Quotient { operands: Operands, reciprocal: i64, shift: u8 },
    /// The greater side, plus a constant.
    Max(Operands, i64),
    /// The lesser side, plus a constant.
    Min(Operands, i64),
    /// `a / divisor + scale × b × c / d` to the nearest, of four scratch slots. It needs 128 bits.
    Ratio { slots: [u8; 4], divisor: i64, scale: [i64; 2] },
    /// Lines that fill the scratch slots in turn. The last gives the result.
    Several(Span),
    /// The relation itself is needed. There is a line for
    /// each of its terms, and `rest` is the output's value less its slot.
    Interpreted { terms: Span, relation: u32, output: u8, gap: i64, rest: i64 },
    /// The body cannot stay on its page.
    Lost,
}

impl Line {
    /// The first scratch slot.
    pub const SCRATCH: u32 = 1;

    /// A sum `n` over `d` is worked out as `(4n + 2) / 4d`. That is at least `1 / 2d` from any whole number, and the
    /// reciprocal's error over 62 bits is less. So the result is exact, whatever the sign.
    #[inline]
    pub fn quotient(sum: Operands, divisor: i64) -> Option<Self> {
        let factors = [sum.factors[0].checked_mul(4)?, sum.factors[1].checked_mul(4)?];
        let (operands, shift) =
            (Operands { factors, constant: 4 * sum.constant + 2, ..sum }, divisor.ilog2());
        let reciprocal = ((1u128 << (62 + shift)) / divisor as u128) as i64;
        Some(Self::Quotient { operands, reciprocal, shift: shift as u8 })
    }

    /// Its result, given ways to read its two slots, if it is one of the first four kinds.
    #[inline(always)]
    pub fn run(&self, first: impl Fn(u32) -> i64, second: impl Fn(u32) -> i64) -> Option<i64> {
        let sides = |&Operands { slots, factors, constant }| {
            (first(slots[0]) * i64::from(factors[0]) + constant, second(slots[1]) * i64::from(factors[1]))
        };
        // Tests in turn are cheaper than a jump through a table.
        if let Self::Sum(operands) = self {
            let (left, right) = sides(operands);
            return Some(left + right);
        }
        if let Self::Quotient { operands, reciprocal, shift } = self {
            let (left, right) = sides(operands);
            return Some(((i128::from(left + right) * i128::from(*reciprocal)) >> 64) as i64 >> shift);
        }
        let (Self::Max(operands, constant) | Self::Min(operands, constant)) = self else { return None };
        let (left, right) = sides(operands);
        Some(if matches!(self, Self::Max(..)) { left.max(right) } else { left.min(right) } + constant)
    }

    /// Its result, if it is one of the other kinds and has one.
    #[inline(never)]
    pub fn run_further(&self, further: &[Self], slots: &[Cell<i64>], context: &mut Context) -> Option<i64> {
        let read = |slot| slots[slot as usize].get();
        let run = |line: &Self| line.run(read, read);
        match *self {
            Self::Several(span) => {
                let mut lines = span.of(further).iter().zip(&slots[Self::SCRATCH as usize..]);
                lines.try_fold(0, |_, (line, scratch)| {
                    run(line)
                        .or_else(|| line.run_further(further, slots, context))
                        .inspect(|&it| scratch.set(it))
                })
            }
            Self::Ratio { slots, divisor, scale } => {
                let [a, b, c, d] = slots.map(|slot| i128::from(read(slot.into())));
                let (divisor, below) = (i128::from(divisor), d * i128::from(scale[1]));
                let above = a * below + divisor * i128::from(scale[0]) * b * c;
                (d != 0).then(|| round(above * d.signum(), divisor * below.abs()))?.try_into().ok()
            }
            Self::Interpreted { terms, relation, output, gap, rest } => {
                let term = |index| run(&terms.of(further)[index]).expect("a term is a sum");
                let relation = context.relations[relation].as_ref().expect("a stored relation");
                relation.compute(output.into(), gap, term, context.texts).checked_sub(rest)
            }
            _ => None,
        }
    }

    /// Its further lines, if it has any.
    #[inline]
    pub fn span(&mut self) -> Option<&mut Span> {
        match self {
            Self::Several(span) | Self::Interpreted { terms: span, .. } => Some(span),
            _ => None,
        }
    }

    /// Calls `visit` with each slot that it reads, perhaps more than once, scratch slots and slot 0 included.
    #[inline(always)]
    pub fn visit_slots(&self, further: &[Self], mut visit: impl FnMut(u32)) {
        let lines = match self {
            Self::Several(span) | Self::Interpreted { terms: span, .. } => span.of(further),
            _ => std::slice::from_ref(self),
        };
        for [first, second] in lines.iter().filter_map(Self::own_slots) {
            visit(first);
            visit(second);
        }
    }

    /// The slots that it names, if it is one of the first four kinds.
    #[inline]
    pub fn own_slots(&self) -> Option<[u32; 2]> {
        match self {
            Self::Sum(operands)
            | Self::Quotient { operands, .. }
            | Self::Max(operands, _)
            | Self::Min(operands, _) => Some(operands.slots),
            _ => None,
        }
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
            for constant in [near, near / divisor * divisor, near / divisor * divisor - 1] {
                let line = Line::quotient(Operands { constant, ..Operands::default() }, divisor);
                assert_eq!(line.unwrap().run(|_| 0, |_| 0), Some(constant.div_euclid(divisor)));
            }
        }
    }
}
