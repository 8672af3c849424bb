//! What a constraint says about its terms, and how one term is computed from the others.
//!
//! A relation is shared by all constraints of the same form. Each constraint supplies its attributes and one
//! constant, its *gap*, which is added to the right side. The adjustable terms come first, the follower
//! first of all.

use std::cmp::Ordering;

use smallvec::SmallVec;

use crate::number::round;
use crate::{ERROR, Fraction, MAX_RAW, MAX_TEXT_BYTES, Texts, format_mm, in_range};

/// One instruction of a formula, which runs on a stack of numbers and appends to one text.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum Step {
    /// Pushes a constant.
    Constant(Fraction),
    /// Pushes the number in a term.
    Term(usize),
    /// Replaces the top two numbers with their sum.
    Add,
    /// Replaces the top two numbers with their product.
    Multiply,
    /// Replaces the top two numbers with their quotient.
    Divide,
    /// Keeps the lesser of the top two numbers.
    Min,
    /// Keeps the greater of the top two numbers.
    Max,
    /// Negates the top number.
    Negate,
    /// Drops the sign of the top number.
    Abs,
    /// Appends a constant text.
    AppendText(String),
    /// Appends the text in a term.
    AppendTerm(usize),
    /// Pops a number and appends it, in millimetres.
    AppendNumber,
    /// Squares the top number.
    Square,
    /// Replaces the top number with its square root, to the nearest micrometre.
    Root,
    /// Replaces the top two numbers with the multiple of the upper that is nearest to the lower.
    Round,
    /// Pops two numbers, and skips so many steps unless the lower compares with the upper in one of the allowed ways.
    SkipUnless {
        /// Whether it may be less, equal, and greater.
        allowed: [bool; 3],
        /// How many.
        steps: usize,
    },
    /// Skips so many steps.
    Skip(usize),
}

/// An equation over numbered terms.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Relation {
    adjustable: usize,
    kind: Kind,
}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
enum Kind {
    Linear { coefficients: Vec<i64>, constant: i128, gap_scale: i64 },
    Formula { steps: Vec<Step>, text: bool },
}

enum Outcome {
    Raw(i64),
    Text(String),
}

impl Relation {
    /// The most terms in a relation.
    pub const MAX_TERMS: usize = 255;
    /// The largest coefficient or gap scale, chosen so that no sum of terms overflows 128 bits.
    pub const MAX_COEFFICIENT: i64 = 1 << 54;

    /// `Σ coefficient × term + constant = gap_scale × gap`, with no coefficient zero.
    ///
    /// Equality of texts is the linear relation `a − b = 0` on their indices.
    pub fn linear(coefficients: Vec<i64>, adjustable: usize, constant: i128, gap_scale: i64) -> Self {
        Self { adjustable, kind: Kind::Linear { coefficients, constant, gap_scale } }
    }

    /// Term 0 is the text that `steps` append, or else the number that they leave, plus the gap.
    pub fn formula(steps: Vec<Step>, text: bool) -> Self {
        Self { adjustable: 1, kind: Kind::Formula { steps, text } }
    }

    /// How many of the leading terms may be computed.
    pub fn adjustable(&self) -> usize {
        self.adjustable
    }

    /// The coefficient of each term, if it is linear.
    pub fn coefficients(&self) -> Option<&[i64]> {
        match &self.kind {
            Kind::Linear { coefficients, .. } => Some(coefficients),
            Kind::Formula { .. } => None,
        }
    }

    /// Its steps, if it is a formula.
    pub(crate) fn steps(&self) -> Option<&[Step]> {
        match &self.kind {
            Kind::Formula { steps, .. } => Some(steps),
            _ => None,
        }
    }

    /// Its steps, if it is a formula for a text.
    #[inline]
    pub(crate) fn text_steps(&self) -> Option<&[Step]> {
        match &self.kind {
            Kind::Formula { steps, text: true } => Some(steps),
            _ => None,
        }
    }

    /// What its terms, times their coefficients, add up to, if it is linear.
    #[inline]
    pub(crate) fn right_side(&self, gap: i64) -> Option<i128> {
        match &self.kind {
            Kind::Linear { constant, gap_scale, .. } => {
                Some(i128::from(*gap_scale) * i128::from(gap) - constant)
            }
            Kind::Formula { .. } => None,
        }
    }

    /// Whether it holds two adjustable terms a fixed distance apart, given the terms that it only reads.
    pub(crate) fn is_rigid(&self) -> bool {
        matches!(&self.kind, Kind::Linear { coefficients, .. }
            if self.adjustable == 2 && coefficients[0] == -coefficients[1])
    }

    /// The value of term `output`, given the others.
    ///
    /// A tie is rounded so that the left side is the greater. That is a property of the equation and not of
    /// the direction of flow, so a rigid group is the same shape whichever end it is dragged from.
    #[inline]
    pub fn compute(&self, output: usize, gap: i64, term: impl Fn(usize) -> i64, texts: &mut Texts) -> i64 {
        match self.evaluate(output, gap, term, texts) {
            Some(Outcome::Raw(raw)) => raw,
            Some(Outcome::Text(text)) => texts.intern(&text),
            None => ERROR,
        }
    }

    /// Whether term `output` has the value that the others give it, and that is not the error value.
    pub(crate) fn holds(&self, output: usize, gap: i64, term: impl Fn(usize) -> i64, texts: &Texts) -> bool {
        self.evaluate(output, gap, &term, texts).is_some_and(|outcome| match outcome {
            Outcome::Raw(raw) => raw == term(output),
            Outcome::Text(text) => texts.get(term(output)) == Some(&text),
        })
    }

    /// Whether the other terms give term `output` the error value.
    pub(crate) fn fails(&self, output: usize, gap: i64, term: impl Fn(usize) -> i64, texts: &Texts) -> bool {
        self.evaluate(output, gap, term, texts).is_none()
    }

    #[inline]
    fn evaluate(
        &self,
        output: usize,
        gap: i64,
        term: impl Fn(usize) -> i64,
        texts: &Texts,
    ) -> Option<Outcome> {
        match &self.kind {
            Kind::Formula { steps, text } => run(steps, *text, gap, term, texts),
            Kind::Linear { .. } => self.balance(output, gap, term).map(Outcome::Raw),
        }
    }

    /// The value of term `output`, if it is linear and that is not the error value.
    #[inline]
    pub(crate) fn balance(&self, output: usize, gap: i64, term: impl Fn(usize) -> i64) -> Option<i64> {
        let (coefficients, mut rest) = (self.coefficients()?, self.right_side(gap)?);
        for (index, &coefficient) in coefficients.iter().enumerate().filter(|&(i, _)| i != output) {
            rest -= i128::from(coefficient) * i128::from(Some(term(index)).filter(|&value| value != ERROR)?);
        }
        let own = coefficients[output];
        let value = round(rest, own.abs().into()) * i128::from(own.signum());
        (value.abs() <= MAX_RAW.into()).then_some(value as i64)
    }
}

fn checked(raw: i64) -> Option<i64> {
    in_range(raw).then_some(raw)
}

fn run(steps: &[Step], text: bool, gap: i64, term: impl Fn(usize) -> i64, texts: &Texts) -> Option<Outcome> {
    let (number, output) = run_exactly(steps, term, texts)?;
    if text {
        return Some(Outcome::Text(output));
    }
    checked(number?.to_micrometres()?.checked_add(gap)?).map(Outcome::Raw)
}

/// The number that some steps leave, not rounded, and the text that they append. `None` is the error value.
#[inline]
pub fn run_exactly(
    steps: &[Step],
    term: impl Fn(usize) -> i64,
    texts: &Texts,
) -> Option<(Option<Fraction>, String)> {
    run_with(steps, term, |output, raw| texts.get(raw).map(|text| *output += text))
}

/// The same, given a way to append a raw text.
#[inline]
pub(crate) fn run_with(
    steps: &[Step],
    term: impl Fn(usize) -> i64,
    mut append: impl FnMut(&mut String, i64) -> Option<()>,
) -> Option<(Option<Fraction>, String)> {
    let mut stack = SmallVec::<[Fraction; 8]>::new();
    let mut output = String::new();
    let mut rest = steps;
    while let Some(step) = rest.split_off_first() {
        match step {
            Step::Skip(steps) => rest = rest.get(*steps..)?,
            Step::SkipUnless { allowed, steps } => {
                let (right, left) = (stack.pop()?, stack.pop()?);
                if !allowed[(left.compare(right)? as isize + 1) as usize] {
                    rest = rest.get(*steps..)?;
                }
            }
            Step::Constant(constant) => stack.push(*constant),
            Step::Term(index) => stack.push(Fraction::from_micrometres(checked(term(*index))?)),
            Step::Negate | Step::Abs | Step::Square | Step::Root => {
                let top = stack.last_mut()?;
                *top = match step {
                    Step::Negate => top.negated(),
                    Step::Abs => top.abs(),
                    Step::Square => top.times(*top)?,
                    _ => top.root()?,
                };
            }
            Step::Add | Step::Multiply | Step::Divide | Step::Min | Step::Max | Step::Round => {
                let (right, left) = (stack.pop()?, stack.pop()?);
                stack.push(combine(step, left, right)?);
            }
            Step::AppendText(constant) => output += constant,
            Step::AppendTerm(index) => append(&mut output, term(*index))?,
            Step::AppendNumber => output += &format_mm(checked(stack.pop()?.to_micrometres()?)?),
        }
        if output.len() > MAX_TEXT_BYTES {
            return None;
        }
    }
    Some((stack.pop(), output))
}

fn combine(step: &Step, left: Fraction, right: Fraction) -> Option<Fraction> {
    let pick = |wanted: Ordering| Some(if left.compare(right)? == wanted { left } else { right });
    match step {
        Step::Add => left.plus(right),
        Step::Multiply => left.times(right),
        Step::Divide => left.over(right),
        Step::Round => left.rounded_to(right),
        Step::Min => pick(Ordering::Less),
        _ => pick(Ordering::Greater),
    }
}
