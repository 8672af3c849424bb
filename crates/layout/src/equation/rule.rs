//! The rule of a check: two formulas, compared exactly.

use std::cmp::Ordering;

use loft_solver::{Fraction, Step, Texts, run_exactly};

use super::Template;
use super::compile::parse_template;
use super::formula::Program;
use super::lexer::template_tokens;
use super::parser::{Sign, Term};
use crate::Refusal;

/// A compiled template of a check.
#[derive(Clone)]
pub(crate) struct Rule {
    pub terms: Vec<Term>,
    /// How many shapes the template names.
    pub shapes: usize,
    sign: Sign,
    is_text: bool,
    sides: [Vec<Step>; 2],
}

/// What a rule says of some values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It is met.
    Holds,
    /// It is out by so many micrometres, to the nearest and never by 0.
    Misses(i64),
    /// It compares two texts, which differ.
    TextsDiffer,
    /// It reads an error value, or divides by zero.
    Fails,
}

impl Rule {
    pub fn compile(template: &Template) -> Result<Self, Refusal> {
        let (equation, shapes) = parse_template(template, &template_tokens(&template.text)?)?;
        let (sign, text) = (equation.sign, equation.left.is_text());
        let mistake = match sign {
            Sign::OneWay => Some("a check computes nothing, so it uses =, <= or >= and not :="),
            _ if shapes == 0 => Some("it names no attribute"),
            _ if text != equation.right.is_text() => Some("it compares a text with a number"),
            Sign::AtMost | Sign::AtLeast if text => Some("texts can only be compared with ="),
            _ => None,
        };
        mistake.map_or(Ok(()), |mistake| Err(Refusal::malformed(mistake)))?;
        let mut program = Program::default();
        let mut steps = |side| {
            if text { program.text(side) } else { program.number(side) }?;
            Ok::<_, Refusal>(std::mem::take(&mut program.steps))
        };
        let sides = [steps(&equation.left)?, steps(&equation.right)?];
        Ok(Self { terms: program.terms, shapes, sign, is_text: text, sides })
    }

    /// Compares the sides, given each term's raw value and the gap, which is added to the right.
    pub fn judge(&self, values: &[i64], gap: i64, texts: &Texts) -> Outcome {
        let outcome = || {
            let side = |index: usize| run_exactly(&self.sides[index], |term| values[term], texts);
            let (left, right) = (side(0)?, side(1)?);
            if self.is_text {
                return Some(if left.1 == right.1 { Outcome::Holds } else { Outcome::TextsDiffer });
            }
            let excess = left.0?.plus(right.0?.plus(Fraction::from_micrometres(gap))?.negated())?;
            Some(match (excess.sign(), self.sign) {
                (Ordering::Equal, _)
                | (Ordering::Less, Sign::AtMost)
                | (Ordering::Greater, Sign::AtLeast) => Outcome::Holds,
                _ => Outcome::Misses(excess.abs().to_micrometres()?.max(1)),
            })
        };
        outcome().unwrap_or(Outcome::Fails)
    }
}
