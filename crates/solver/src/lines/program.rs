//! A formula as a few sums of products of integers, with one division at the end.
//!
//! A formula's value is defined by fractions, and is the error value if one of them overflows. A program never reduces, so
//! its numbers are at least as large as theirs. It gives a result only if all would have fitted, and then that is the same.

use num_integer::Integer;
use rustc_hash::FxHashMap;

use crate::Step;

/// The register that holds 1, in place of the formula's own term. The others' follow, in micrometres, and then each op's.
pub(super) const ONE: u32 = 0;

/// A longer sum is put in a register, so that a program is in proportion to its formula.
const MOST_MONOMIALS: usize = 16;

/// Twice as many monomials of this size still add up within 127 bits.
const MOST_BITS: u32 = 120;

const LENGTH_BITS: u32 = crate::MAX_LENGTH.ilog2() + 1;

/// A factor times two registers, the higher first.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) struct Monomial {
    pub factor: i64,
    pub registers: [u32; 2],
    /// Their product must fit in so many bits, to leave room for every factor that it has had.
    pub bits: u32,
}

type Sum = Vec<Monomial>;

fn product(factor: i64, first: u32, second: u32) -> Sum {
    vec![Monomial { factor, registers: [first.max(second), first.min(second)], bits: MOST_BITS }]
}

/// How many bits a factor can add to a number.
pub(super) fn bits_of(factor: i64) -> u32 {
    factor.unsigned_abs().next_power_of_two().ilog2()
}

fn scaled(sum: &[Monomial], by: i64) -> Option<Sum> {
    sum.iter().map(|it| Some(Monomial { factor: it.factor.checked_mul(by)?, ..*it })).collect()
}

/// A monomial that cancels is kept, since it must still be seen to fit.
fn added(mut sum: Sum, more: &[Monomial]) -> Option<Sum> {
    for monomial in more {
        match sum.iter_mut().find(|it| it.registers == monomial.registers) {
            Some(like) => {
                (like.factor, like.bits) =
                    (like.factor.checked_add(monomial.factor)?, like.bits.min(monomial.bits))
            }
            None => sum.push(*monomial),
        }
    }
    Some(sum)
}

/// What an op does with its sum before it fills its register.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) enum Then {
    Keep,
    /// Gives up if it is zero.
    Insist,
    /// Makes it zero unless it has the sign of this register.
    Clip(u32),
    /// Takes half its square root, rounded to the nearest.
    Root,
}

/// A formula that is `(sum + gain × max(kink, 0)) / divisor` micrometres, whose registers are all terms.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub(super) struct Outline {
    pub sum: Sum,
    pub kink: Sum,
    pub gain: i64,
    pub divisor: i64,
}

#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Program {
    pub terms: usize,
    pub ops: Vec<(Sum, Then)>,
    /// The result in micrometres, as a fraction.
    pub above: Sum,
    pub below: Sum,
    /// The largest scale so far, for which every register that is a denominator must leave room.
    most_scale: i64,
    pub outline: Option<Outline>,
}

/// The programs of the relations that have been compiled lately.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Programs(FxHashMap<u32, Option<Vec<Program>>>);

impl Programs {
    const MOST: usize = 512;

    /// One for each number that the steps work out, or `None` if any has none.
    pub(super) fn get(&mut self, relation: u32, steps: &[Step]) -> Option<&[Program]> {
        if self.0.len() > Self::MOST {
            self.0.clear();
        }
        let numbers =
            steps.split(|it| matches!(it, Step::AppendText(_) | Step::AppendTerm(_) | Step::AppendNumber));
        let programs = || numbers.filter(|steps| !steps.is_empty()).map(Program::new).collect();
        self.0.entry(relation).or_insert_with(programs).as_deref()
    }

    pub fn forget(&mut self, relation: u32) {
        self.0.remove(&relation);
    }
}

/// `above / (scale × below)` millimetres, with a positive scale. The last is a register.
#[derive(Clone)]
struct Value {
    above: Sum,
    scale: i64,
    below: u32,
}

impl Value {
    fn negated(self) -> Option<Self> {
        Some(Self { above: scaled(&self.above, -1)?, ..self })
    }
}

impl Program {
    /// `None` if the steps give no number, round, choose or take the root of a fraction, or need constants of more than 64 bits.
    fn new(steps: &[Step]) -> Option<Self> {
        let last = steps.iter().map(|step| if let Step::Term(index) = step { *index } else { 0 }).max()?;
        let mut program = Self { terms: last + 1, ..Self::default() };
        let mut stack = Vec::new();
        for step in steps {
            let mut value = program.step(step, &mut stack).and_then(|value| program.reduced(value))?;
            if value.above.len() > MOST_MONOMIALS {
                value.above = product(1, program.op(value.above, Then::Keep), ONE);
            }
            stack.push(value);
        }
        let result = stack.pop()?;
        let result = program.reduced(Value { above: scaled(&result.above, 1_000)?, ..result })?;
        program.outline = program.outline_of(&result);
        (program.above, program.below) = (result.above, program.denominator(result.scale, result.below));
        Some(program)
    }

    fn outline_of(&self, result: &Value) -> Option<Outline> {
        let kink = match &self.ops[..] {
            [] => Sum::new(),
            [(kink, Then::Clip(ONE))] => kink.clone(),
            _ => return None,
        };
        let is_of_terms = |it: &Monomial| {
            it.registers[1] == ONE || (it.registers[0] as usize) < self.terms && it.bits > 2 * LENGTH_BITS
        };
        let is_plain = result.above.iter().chain(&kink).all(is_of_terms);
        let (gains, sum): (Sum, Sum) =
            result.above.iter().partition(|it| it.registers[0] == self.terms as u32);
        let gain = gains.first().map_or(0, |it| it.factor);
        (is_plain && result.below == ONE).then_some(Outline { sum, kink, gain, divisor: result.scale })
    }

    fn step(&mut self, step: &Step, stack: &mut Vec<Value>) -> Option<Value> {
        match step {
            Step::Constant(constant) => {
                let (above, below) = constant.lowest_terms();
                let above = product(above.try_into().ok()?, ONE, ONE);
                Some(Value { above, scale: below.try_into().ok()?, below: ONE })
            }
            Step::Term(index) => {
                Some(Value { above: product(1, *index as u32, ONE), scale: 1_000, below: ONE })
            }
            Step::Negate => stack.pop()?.negated(),
            Step::Add => {
                let [left, right] = self.aligned([stack.pop()?, stack.pop()?])?;
                Some(Value { above: added(right.above, &left.above)?, ..left })
            }
            Step::Multiply => self.times(stack.pop()?, stack.pop()?),
            Step::Divide => self.inverse(stack.pop()?).and_then(|inverse| self.times(stack.pop()?, inverse)),
            Step::Max => self.greater([stack.pop()?, stack.pop()?]),
            Step::Min => self.greater([stack.pop()?.negated()?, stack.pop()?.negated()?])?.negated(),
            Step::Abs => self.greater([stack.last()?.clone().negated()?, stack.pop()?]),
            Step::Square => self.times(stack.last()?.clone(), stack.pop()?),
            Step::Root => self.root(stack.pop()?),
            Step::Round | Step::SkipUnless { .. } | Step::Skip(_) => None,
            Step::AppendText(_) | Step::AppendTerm(_) | Step::AppendNumber => None,
        }
    }

    /// Leaves room for a value's numerator and denominator as they stand.
    fn make_room(&mut self, above: &mut [Monomial], scale: i64) {
        above.iter_mut().for_each(|it| it.bits = it.bits.min(MOST_BITS - bits_of(it.factor)));
        self.most_scale = self.most_scale.max(scale);
    }

    fn denominator(&self, factor: i64, register: u32) -> Sum {
        vec![Monomial { factor, registers: [register, ONE], bits: MOST_BITS - bits_of(self.most_scale) }]
    }

    fn reduced(&mut self, mut value: Value) -> Option<Value> {
        value.above.iter().try_for_each(|it| it.factor.checked_abs().map(drop))?;
        let common = value.above.iter().fold(value.scale, |common, it| common.gcd(&it.factor));
        value.above.iter_mut().for_each(|it| it.factor /= common);
        value.scale /= common;
        self.make_room(&mut value.above, value.scale);
        Some(value)
    }

    fn op(&mut self, sum: Sum, then: Then) -> u32 {
        let op = (sum, then);
        let index = self.ops.iter().position(|known| *known == op).unwrap_or_else(|| {
            self.ops.push(op);
            self.ops.len() - 1
        });
        (self.terms + index) as u32
    }

    /// A sum as a factor times one register.
    fn gathered(&mut self, sum: Sum) -> (i64, u32) {
        match sum[..] {
            [Monomial { factor, registers: [register, ONE], bits }]
                if bits == MOST_BITS || (register as usize) < self.terms =>
            {
                (factor, register)
            }
            _ => (1, self.op(sum, Then::Keep)),
        }
    }

    fn multiplied(&mut self, left: Sum, right: Sum) -> Option<Sum> {
        match (&left[..], &right[..]) {
            ([Monomial { factor, registers: [ONE, ONE], .. }], sum)
            | (sum, [Monomial { factor, registers: [ONE, ONE], .. }]) => scaled(sum, *factor),
            _ => {
                let (left, right) = (self.gathered(left), self.gathered(right));
                Some(product(left.0.checked_mul(right.0)?, left.1, right.1))
            }
        }
    }

    fn times(&mut self, left: Value, right: Value) -> Option<Value> {
        let (above, scale) =
            (self.multiplied(left.above, right.above)?, left.scale.checked_mul(right.scale)?);
        Some(Value { above, scale, below: self.gathered(product(1, left.below, right.below)).1 })
    }

    fn inverse(&mut self, value: Value) -> Option<Value> {
        if value.below != ONE {
            self.op(product(1, value.below, ONE), Then::Insist);
        }
        let (factor, below) = Some(self.gathered(value.above)).filter(|it| it.0 != 0)?;
        Some(Value {
            above: product(value.scale * factor.signum(), value.below, ONE),
            scale: factor.abs(),
            below,
        })
    }

    /// `None` unless the square is a whole number of square half micrometres.
    fn root(&mut self, square: Value) -> Option<Value> {
        const HALVES_SQUARED: i64 = 2_000 * 2_000;
        (square.below == ONE && HALVES_SQUARED % square.scale == 0).then_some(())?;
        let mut sum = scaled(&square.above, HALVES_SQUARED / square.scale)?;
        self.make_room(&mut sum, square.scale);
        Some(Value { above: product(1, self.op(sum, Then::Root), ONE), scale: 1_000, below: ONE })
    }

    /// Two values over one denominator.
    fn aligned(&mut self, [left, right]: [Value; 2]) -> Option<[Value; 2]> {
        let scale = (left.scale / left.scale.gcd(&right.scale)).checked_mul(right.scale)?;
        let lacks = if left.below == right.below { [ONE; 2] } else { [right.below, left.below] };
        let below = self.gathered(product(1, left.below, lacks[0])).1;
        let mut widened = |value: Value, lack| {
            let mut above = self.multiplied(value.above, product(scale / value.scale, lack, ONE))?;
            self.make_room(&mut above, scale);
            Some(Value { above, scale, below })
        };
        Some([widened(left, lacks[0])?, widened(right, lacks[1])?])
    }

    /// The shorter of two values, plus the other's lead if it has one.
    fn greater(&mut self, values: [Value; 2]) -> Option<Value> {
        let mut values = self.aligned(values)?;
        values.sort_by_key(|value| value.above.len());
        let [short, long] = values;
        let mut lead = added(long.above, &scaled(&short.above, -1)?)?;
        self.make_room(&mut lead, short.scale);
        let lead = self.op(lead, Then::Clip(short.below));
        Some(Value { above: added(short.above, &product(1, lead, ONE))?, ..short })
    }
}
