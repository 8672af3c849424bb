//! A formula's program as one line has it: in one piece of memory, with all that stands still worked out beforehand.

use smallvec::SmallVec;

use super::line::{MOST_SUM, REACH};
use super::pool::Span;
use super::program::{Monomial, Program, Then};
use super::slots::{SCRATCH, STILL};
use crate::number::{half_root, round};

/// A slot plus something fixed, which is at most [`MOST_SUM`].
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
#[repr(Rust, packed(4))]
struct Operand {
    slot: u32,
    rest: i64,
}

impl Operand {
    /// Its value, and the place of that one's highest bit.
    #[inline(always)]
    fn read<const WIDE: bool>(self, distances: &[i64], wide: &[i128]) -> (i128, u32) {
        let Self { slot, rest } = self;
        if WIDE && SCRATCH.contains(&slot) {
            let value = wide[slot as usize] + i128::from(rest);
            return (value, (value.unsigned_abs() | 1).ilog2());
        }
        let value = distances[slot as usize] + rest;
        (value.into(), (value.unsigned_abs() | 1).ilog2())
    }
}

const UNIT: Operand = Operand { slot: STILL, rest: 1 };

/// A register of the program: a factor times an operand.
type Known = (i128, Operand);

/// What becomes of the sum so far.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
enum End {
    Open,
    /// It is the numerator of the result, and what follows is the denominator.
    Above,
    /// It goes in the next scratch slot. The last three are as in [`Then`], and `Clip` takes its sign from the slot before.
    Keep,
    Insist,
    Clip,
    Root,
}

/// Adds to a sum a factor times two operands, whose product must leave `room` of its 128 bits.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
#[repr(Rust, packed(4))]
pub(super) struct Instruction {
    factor: i128,
    operands: [Operand; 2],
    room: u8,
    end: End,
}

struct Writer {
    code: SmallVec<[Instruction; 16]>,
    scratch: std::ops::Range<u32>,
    known: SmallVec<[Known; 16]>,
}

fn small(number: i128) -> Option<i64> {
    (number.unsigned_abs() <= MOST_SUM as u128).then_some(number as i64)
}

impl Writer {
    fn push(&mut self, factor: i128, operands: [Operand; 2], room: u32) {
        self.code.push(Instruction { factor, operands, room: room as u8, end: End::Open });
    }

    /// Writes a sum's monomials that move, and returns the total of the others.
    fn add_up(&mut self, sum: &[Monomial]) -> Option<i128> {
        let mut constant = 0;
        for monomial in sum {
            let [first, second] = monomial.registers.map(|it| self.known[it as usize]);
            let fixed = first.0.checked_mul(second.0)?;
            let bits = monomial.bits.checked_sub(u128::BITS - fixed.unsigned_abs().leading_zeros())?;
            let factor = fixed * i128::from(monomial.factor);
            match [first.1, second.1] {
                [UNIT, UNIT] => constant += factor,
                [UNIT, operand] => self.push(factor, [operand, UNIT], u128::BITS - bits),
                operands => self.push(factor, operands, u128::BITS - bits),
            }
        }
        Some(constant)
    }

    /// Ends the sum that began at `start`.
    fn end(&mut self, start: usize, constant: i128, end: End) {
        if constant != 0 || self.code.len() == start {
            self.push(constant, [UNIT; 2], 0);
        }
        self.code.last_mut().expect("the sum has an instruction").end = end;
    }

    fn op(&mut self, sum: &[Monomial], then: Then) -> Option<Known> {
        if let Then::Clip(sign) = then {
            let (factor, operand) = self.known[sign as usize];
            self.push(factor.signum(), [operand, UNIT], 0);
            self.end(0, 0, End::Keep);
            self.scratch.next()?;
        }
        let (start, constant) = (self.code.len(), self.add_up(sum)?);
        let end = match (then, self.as_known(start, constant)) {
            (Then::Keep, Some(known)) => {
                self.code.truncate(start);
                return Some(known);
            }
            (Then::Keep, None) => End::Keep,
            (Then::Insist, _) => End::Insist,
            (Then::Clip(_), _) => End::Clip,
            (Then::Root, Some((square, UNIT))) => {
                self.code.truncate(start);
                return Some((half_root(square)?, UNIT));
            }
            (Then::Root, _) => End::Root,
        };
        self.end(start, constant, end);
        Some((1, Operand { slot: self.scratch.next()?, rest: 0 }))
    }

    /// The sum that began at `start`, if it needs no instruction: it has one operand at most, which is sure to fit.
    fn as_known(&self, start: usize, constant: i128) -> Option<Known> {
        match self.code[start..] {
            [] => Some((constant, UNIT)),
            [Instruction { factor, operands: [Operand { slot, rest }, UNIT], room, .. }] => {
                let most = (!SCRATCH.contains(&slot)).then_some(rest.abs() + REACH)?;
                (most.leading_zeros() + 63 >= room.into() && (constant == 0 || factor.abs() == 1))
                    .then_some(())?;
                Some((factor, Operand { slot, rest: small(i128::from(rest) + constant * factor)? }))
            }
            _ => None,
        }
    }
}

/// Each term is a slot and the rest of its value, and is a length wherever the slot takes it.
pub(super) fn write(program: &Program, terms: &[(u32, i64)], pool: &mut Vec<Instruction>) -> Option<Span> {
    let term = |&(slot, rest): &(u32, i64)| {
        if slot == STILL { (rest.into(), UNIT) } else { (1, Operand { slot, rest }) }
    };
    let known = [(1, UNIT)].into_iter().chain(terms[1..program.terms].iter().map(term)).collect();
    let mut writer = Writer { code: SmallVec::new(), scratch: SCRATCH, known };
    for (sum, then) in &program.ops {
        let result = writer.op(sum, *then)?;
        writer.known.push(result);
    }
    for (sum, end) in [(&program.above, End::Above), (&program.below, End::Open)] {
        let (start, constant) = (writer.code.len(), writer.add_up(sum)?);
        writer.end(start, constant, end);
    }
    Some(Span::store(&writer.code, pool))
}

/// The slots that it reads, some perhaps twice.
pub(super) fn inputs(code: &[Instruction]) -> impl Iterator<Item = u32> {
    code.iter().flat_map(|it| it.operands).map(|it| it.slot).filter(|&slot| slot >= SCRATCH.end)
}

/// The formula's value. `None` if that is the error value, or if only fractions can tell.
#[inline]
pub(super) fn run(code: &[Instruction], distances: &mut [i64]) -> Option<i64> {
    run_in::<false>(code, distances, &mut []).or_else(|| run_wide(code, distances))
}

#[inline(never)]
fn run_wide(code: &[Instruction], distances: &mut [i64]) -> Option<i64> {
    run_in::<true>(
        code,
        distances,
        &mut SmallVec::<[i128; 16]>::from_elem(0, SCRATCH.start as usize + code.len()),
    )
}

/// If `WIDE`, `wide` stands in for the scratch slots.
#[inline(always)]
fn run_in<const WIDE: bool>(code: &[Instruction], distances: &mut [i64], wide: &mut [i128]) -> Option<i64> {
    let (mut scratch, mut last, mut above, mut sum) = (SCRATCH.start as usize, 0, 0, 0);
    for instruction in code {
        let [first, second] = instruction.operands;
        let (first, second) = (first.read::<WIDE>(distances, wide), second.read::<WIDE>(distances, wide));
        (first.1 + second.1 + 2 + u32::from(instruction.room) <= u128::BITS).then_some(())?;
        sum += first.0 * second.0 * instruction.factor;
        match instruction.end {
            End::Open => {}
            End::Above => above = std::mem::take(&mut sum),
            end => {
                (sum != 0 || !matches!(end, End::Insist)).then_some(())?;
                last = match end {
                    End::Clip if (sum < 0) != (last < 0) => 0,
                    End::Root => half_root(sum)?,
                    _ => sum,
                };
                if WIDE {
                    wide[scratch] = last
                } else {
                    distances[scratch] = small(last)?
                }
                (scratch, sum) = (scratch + 1, 0);
            }
        }
    }
    (sum != 0).then(|| round(if sum < 0 { -above } else { above }, sum.abs()))?.try_into().ok()
}
