//! Compiling a body's driver to a line.
//!
//! The relation is worked through with each term as a fixed number plus a slot. All that is fixed folds into
//! constants over one denominator. Whatever might overflow, or leave the range of lengths, is left to be interpreted.

use smallvec::SmallVec;

use super::PAGE_SLOTS;
use super::forms::{Affine, Share, Value};
use super::line::{Line, MOST_SUM, Operands, REACH, Span};
use crate::bodies::Body;
use crate::graph::PASSIVE;
use crate::slab::NONE;
use crate::{ERROR, MAX_LENGTH, MAX_RAW, Solver, Step};

/// The operands of a line, and the most that its result can be either way.
#[inline]
fn operands(shares: [Option<&Share>; 2], constant: i64) -> Option<(Operands, i64)> {
    let (mut operands, mut reach) = (Operands { constant, ..Operands::default() }, constant.checked_abs()?);
    for (side, share) in shares.into_iter().enumerate() {
        if let Some(share) = share {
            (operands.slots[side], operands.factors[side]) = (share.slot, share.factor.try_into().ok()?);
            reach = reach.checked_add(share.reach.checked_mul(share.factor.abs())?)?;
        }
    }
    (reach < MOST_SUM).then_some((operands, reach))
}

/// The lines so far, each of which fills a scratch slot. They are a page's further lines, from `start` on.
struct Lines<'a> {
    further: &'a mut Vec<Line>,
    start: usize,
}

impl Lines<'_> {
    fn span(&self) -> Span {
        Span { start: self.start as u32, length: (self.further.len() - self.start) as u32 }
    }

    fn push(&mut self, line: Line, reach: i64) -> Option<Share> {
        let slot = Line::SCRATCH + self.span().length;
        self.further.push(line);
        (slot + 1 < PAGE_SLOTS).then_some(Share { slot, factor: 1, reach })
    }

    /// Sums shares until so many are left.
    #[inline]
    fn narrow(&mut self, value: &mut Affine, most: usize) -> Option<()> {
        while value.shares.len() > most {
            let pair = [value.shares.pop(), value.shares.pop()];
            let (operands, reach) = operands(pair.each_ref().map(Option::as_ref), 0)?;
            value.shares.push(self.push(Line::Sum(operands), reach)?);
        }
        Some(())
    }

    fn extreme(&mut self, mut left: Affine, mut right: Affine, is_max: bool) -> Option<Affine> {
        left.align(&mut right)?;
        if left.shares.is_empty() && right.shares.is_empty() {
            return Some(if (left.constant > right.constant) == is_max { left } else { right });
        }
        self.narrow(&mut left, 1)?;
        self.narrow(&mut right, 1)?;
        let lead = left.constant.checked_sub(right.constant)?;
        let (operands, reach) = operands([left.shares.first(), right.shares.first()], lead)?;
        let line = if is_max { Line::Max(operands, 0) } else { Line::Min(operands, 0) };
        right.shares.clear();
        right.shares.push(self.push(line, reach)?);
        Some(right)
    }

    fn formula(&mut self, steps: &[Step], term: impl Fn(usize) -> (u32, i64)) -> Option<Value> {
        let mut stack = SmallVec::<[Value; 4]>::new();
        for step in steps {
            let result = match step {
                Step::Constant(constant) => {
                    let (above, below) = constant.lowest_terms();
                    Affine::fixed(1_000).times(above.try_into().ok()?, below.try_into().ok()?)?.into()
                }
                Step::Term(index) => {
                    let (slot, fixed) = term(*index);
                    let mut value = stays_in_range(fixed).then(|| Affine::fixed(fixed))?;
                    value.add_share(Share { slot, factor: 1, reach: REACH })?;
                    value.into()
                }
                Step::Negate => stack.pop()?.scaled(-1, 1)?,
                Step::Abs => {
                    let mut value = stack.pop()?.into_affine()?;
                    self.narrow(&mut value, 1)?;
                    self.extreme(value.clone().times(-1, 1)?, value, true)?.into()
                }
                Step::Add | Step::Multiply | Step::Divide | Step::Min | Step::Max => {
                    let (right, left) = (stack.pop()?, stack.pop()?);
                    self.combine(step, left, right)?
                }
                Step::AppendText(_) | Step::AppendTerm(_) | Step::AppendNumber => return None,
            };
            stack.push(result);
        }
        stack.pop()
    }

    fn combine(&mut self, step: &Step, left: Value, right: Value) -> Option<Value> {
        match step {
            Step::Add => left.plus(right),
            Step::Multiply => left.times(right),
            Step::Divide => left.over(right),
            _ => self
                .extreme(left.into_affine()?, right.into_affine()?, matches!(step, Step::Max))
                .map(Value::from),
        }
    }

    /// The line that gives a formula's value to the nearest micrometre.
    fn finish_formula(&mut self, Value { affine, ratio }: Value) -> Option<Line> {
        let Some(ratio) = ratio else { return self.finish(affine, true) };
        let (divisor, mut above) = (affine.denominator, ratio.above.into_iter());
        let mut slots = [0; 4];
        for (slot, part) in slots.iter_mut().zip([Some(affine), above.next(), above.next(), ratio.below]) {
            let mut part = part.unwrap_or(Affine::fixed(1));
            self.narrow(&mut part, 2)?;
            let (operands, reach) = operands([part.shares.first(), part.shares.get(1)], part.constant)?;
            *slot = self.push(Line::Sum(operands), reach)?.slot as u8;
        }
        self.further.push(Line::Ratio {
            slots,
            divisor,
            scale: [ratio.scale.constant, ratio.scale.denominator],
        });
        Some(Line::Several(self.span()))
    }

    /// The line that gives a value to the nearest micrometre, with a tie going up if `tie_up` and else down.
    #[inline]
    fn finish(&mut self, mut value: Affine, tie_up: bool) -> Option<Line> {
        let divisor = value.denominator;
        value.constant = value.constant.checked_add((divisor - i64::from(!tie_up)) / 2)?;
        let divides = divisor == 1 || value.shares.iter().all(|share| share.factor % divisor == 0);
        if divides && divisor > 1 {
            value.shares.iter_mut().for_each(|share| share.factor /= divisor);
            value.constant = value.constant.div_euclid(divisor);
        }
        self.narrow(&mut value, 2)?;
        let (last, _) = operands([value.shares.first(), value.shares.get(1)], value.constant)?;
        let line = if divides { Line::Sum(last) } else { Line::quotient(last, divisor)? };
        let length = self.span().length;
        if length == 0 {
            return Some(line);
        }
        let only_adds = divides && last.factors == [1, 0] && last.slots[0] + 1 == Line::SCRATCH + length;
        match self.further.last_mut() {
            Some(Line::Max(_, constant) | Line::Min(_, constant)) if only_adds => *constant = last.constant,
            _ => self.further.push(line),
        }
        if self.span().length == 1 { self.further.pop() } else { Some(Line::Several(self.span())) }
    }
}

/// Whether a value is a length wherever its slot takes it.
fn stays_in_range(fixed: i64) -> bool {
    fixed.unsigned_abs() <= (MAX_LENGTH - REACH) as u64
}

impl Solver {
    /// The line of a body that has a slot. Any that it is made of are added to `further`.
    pub(super) fn compile(&self, handle: u32, further: &mut Vec<Line>) -> Line {
        let (body, lines) = (&self.bodies.slab[handle], &mut Lines { start: further.len(), further });
        let rest = body.base.wrapping_add(self.graph.nodes[body.entry].offset);
        let line =
            || self.compile_exactly(body, rest, lines).or_else(|| self.interpret(body.driver, rest, lines));
        (!body.wild).then(line).flatten().unwrap_or(Line::Lost)
    }

    fn interpret(&self, driver: u32, rest: i64, lines: &mut Lines) -> Option<Line> {
        let stored = (driver != NONE).then(|| &self.graph.constraints[driver])?;
        lines.further.truncate(lines.start);
        for index in 0..stored.terms {
            let (slot, constant) =
                if index == stored.output { (0, 0) } else { self.slot_and_rest(driver, index.into()) };
            (slot == 0 || constant.unsigned_abs() <= MAX_RAW as u64).then_some(())?;
            lines.further.push(Line::Sum(Operands { slots: [slot, 0], factors: [1, 0], constant }));
        }
        let (relation, output, gap) = (stored.relation(), stored.output, self.graph.gap(driver));
        Some(Line::Interpreted { terms: lines.span(), relation, output, gap, rest })
    }

    /// The slot that moves a term, and the rest of its value.
    #[inline]
    fn slot_and_rest(&self, constraint: u32, index: usize) -> (u32, i64) {
        match self.graph.any_node(constraint, index) {
            PASSIVE => (0, self.graph.attributes.wished(self.graph.attr(constraint, index))),
            node => {
                let node = &self.graph.nodes[node];
                let slot = self.bodies.slot_moving(node.body);
                (slot, self.bodies.value(node).wrapping_sub(self.bodies.pages.slots[slot as usize]))
            }
        }
    }

    /// `own_rest` is the value of the body's entry, less its slot.
    #[inline]
    fn compile_exactly(&self, body: &Body, own_rest: i64, lines: &mut Lines) -> Option<Line> {
        if body.driver == NONE {
            let distance =
                self.graph.attributes.wished(self.graph.nodes[body.entry].attr()).checked_sub(own_rest)?;
            return lines.finish(Affine::fixed(distance), true);
        }
        let (stored, gap) = (&self.graph.constraints[body.driver], self.graph.gap(body.driver));
        let (relation, term) =
            (self.relation(stored.relation()), |index| self.slot_and_rest(body.driver, index));
        let Some(coefficients) = relation.coefficients() else {
            let added = stays_in_range(own_rest).then_some(gap)?.checked_sub(own_rest)?;
            let value = lines.formula(relation.number_steps()?, term)?.plus(Affine::fixed(added).into())?;
            return lines.finish_formula(value);
        };
        let (output, mut value) = (usize::from(stored.output), Affine::fixed(0));
        let own = coefficients[output];
        let mut constant = relation.right_side(gap)? - i128::from(own) * i128::from(own_rest);
        for (index, &coefficient) in coefficients.iter().enumerate().filter(|&(index, _)| index != output) {
            let (slot, rest) = Some(term(index)).filter(|&(_, rest)| rest != ERROR)?;
            constant -= i128::from(coefficient) * i128::from(rest);
            value.add_share(Share { slot, factor: -coefficient, reach: REACH })?;
        }
        value.constant = constant.try_into().ok()?;
        value.scale(own.signum(), own.abs())?;
        lines.finish(value, own > 0)
    }
}
