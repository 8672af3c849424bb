//! One-way formulas: from a tree to the solver's steps.

use loft_solver::{Relation, Step};

use super::parser::{Expr, Function, Term};
use crate::Refusal;

#[derive(Default)]
pub(super) struct Program {
    /// The output if there is one, then the inputs. An input may repeat the output, which the solver finds to be a
    /// cycle.
    pub terms: Vec<Term>,
    outputs: usize,
    pub steps: Vec<Step>,
}

/// The terms and relation for `left := right`.
pub(crate) fn compile(left: Expr, right: Expr) -> Result<(Vec<Term>, Relation), Refusal> {
    // `A.right := e` means `A.x := e - A.w`.
    let (output, right) = match left {
        Expr::Attribute(output) => (output, right),
        Expr::Sum(mut parts) => match parts.remove(0) {
            Expr::Attribute(output) => {
                (output, Expr::Sum(vec![right, Expr::Negate(Expr::Sum(parts).into())]))
            }
            _ => return Err(not_an_attribute()),
        },
        _ => return Err(not_an_attribute()),
    };
    let text = output.1.is_text();
    let mut program = Program { terms: vec![output], outputs: 1, steps: Vec::new() };
    if text { program.text(&right) } else { program.number(&right) }?;
    Ok((program.terms, Relation::formula(program.steps, text)))
}

pub(crate) fn not_an_attribute() -> Refusal {
    Refusal::malformed("the left of := must be one attribute")
}

impl Program {
    fn input(&mut self, term: &Term) -> Result<usize, Refusal> {
        let known = self.terms[self.outputs..].iter().position(|input| input == term);
        let index = known.map_or(self.terms.len(), |index| index + self.outputs);
        if known.is_none() {
            self.terms.push(term.clone());
        }
        super::compile::check_term_count(self.terms.len()).map(|()| index)
    }

    pub fn text(&mut self, expr: &Expr) -> Result<(), Refusal> {
        let step = match expr {
            Expr::Join(parts) => return parts.iter().try_for_each(|part| self.text(part)),
            Expr::Call(Function::If(allowed), arguments) => {
                return self.choose(*allowed, arguments, Self::text);
            }
            Expr::Text(text) => Step::AppendText(text.clone()),
            Expr::Attribute(term) if term.1.is_text() => Step::AppendTerm(self.input(term)?),
            number => self.number(number).map(|()| Step::AppendNumber)?,
        };
        self.steps.push(step);
        Ok(())
    }

    pub fn number(&mut self, expr: &Expr) -> Result<(), Refusal> {
        let step = match expr {
            Expr::Number(number) => Step::Constant(*number),
            Expr::Attribute(term) if !term.1.is_text() => Step::Term(self.input(term)?),
            Expr::Negate(inner) => self.number(inner).map(|()| Step::Negate)?,
            Expr::Call(Function::Abs, arguments) => self.number(&arguments[0]).map(|()| Step::Abs)?,
            Expr::Call(Function::Sqrt, arguments) => self.number(&arguments[0]).map(|()| Step::Root)?,
            Expr::Call(Function::Round, arguments) => {
                return self.fold(arguments.iter().map(|a| (a, Step::Round)));
            }
            Expr::Call(Function::If(allowed), arguments) => {
                return self.choose(*allowed, arguments, Self::number);
            }
            Expr::Call(Function::Min, arguments) => {
                return self.fold(arguments.iter().map(|a| (a, Step::Min)));
            }
            Expr::Call(Function::Max, arguments) => {
                return self.fold(arguments.iter().map(|a| (a, Step::Max)));
            }
            Expr::Call(Function::Hypot, arguments) => {
                for (index, argument) in arguments.iter().enumerate() {
                    self.number(argument)?;
                    self.steps.extend([Step::Square].into_iter().chain((index > 0).then_some(Step::Add)));
                }
                Step::Root
            }
            Expr::Sum(items) => return self.fold(items.iter().map(|item| (item, Step::Add))),
            Expr::Product(factors) => {
                let step = |divides| if divides { Step::Divide } else { Step::Multiply };
                return self.fold(factors.iter().map(|(divides, factor)| (factor, step(*divides))));
            }
            Expr::Attribute(_) | Expr::Text(_) | Expr::Join(_) => {
                return Err(Refusal::malformed("it has text where a number is needed"));
            }
        };
        self.steps.push(step);
        Ok(())
    }

    /// Only the result that is chosen is worked out, so an error in the other does not show.
    fn choose(
        &mut self,
        allowed: [bool; 3],
        arguments: &[Expr],
        result: fn(&mut Self, &Expr) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        arguments[..2].iter().try_for_each(|it| self.number(it))?;
        let mut apart = |expr| {
            let start = self.steps.len();
            result(self, expr).map(|()| self.steps.split_off(start))
        };
        let (first, second) = (apart(&arguments[2])?, apart(&arguments[3])?);
        self.steps.push(Step::SkipUnless { allowed, steps: first.len() + 1 });
        self.steps.extend(first.into_iter().chain([Step::Skip(second.len())]).chain(second));
        Ok(())
    }

    /// Combines each operand after the first with the result so far.
    fn fold<'a>(&mut self, operands: impl Iterator<Item = (&'a Expr, Step)>) -> Result<(), Refusal> {
        for (index, (operand, step)) in operands.enumerate() {
            self.number(operand)?;
            self.steps.extend((index > 0).then_some(step));
        }
        Ok(())
    }
}
