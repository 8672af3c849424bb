//! Multi-way equations: combining like terms, and scaling to whole coefficients.

use loft_solver::{Fraction, Relation};
use num_integer::Integer;

use super::parser::{Expr, Term};
use crate::{Reason, Refusal};

/// `Σ coefficient × term + constant`, with terms in order of first appearance.
pub(crate) struct Sum {
    pub terms: Vec<(Term, Fraction)>,
    pub constant: Fraction,
}

fn exact<T>(result: Option<T>) -> Result<T, Refusal> {
    result.ok_or_else(|| {
        Refusal::new(Reason::Limit, "its constants are too large or too finely divided to keep exact")
    })
}

impl Sum {
    fn constant(constant: Fraction) -> Self {
        Self { terms: Vec::new(), constant }
    }

    pub fn of(expr: &Expr) -> Result<Self, Refusal> {
        let [zero, one] = [0, 1].map(Fraction::whole);
        match expr {
            Expr::Number(number) => Ok(Self::constant(*number)),
            Expr::Attribute(term) if !term.1.is_text() => {
                Ok(Self { terms: vec![(term.clone(), one)], constant: zero })
            }
            Expr::Negate(inner) => Self::of(inner)?.scaled(one.negated()),
            Expr::Sum(items) => {
                items.iter().try_fold(Self::constant(zero), |sum, item| sum.plus(Self::of(item)?))
            }
            Expr::Product(factors) => {
                factors.iter().try_fold(Self::constant(one), |product, (divides, factor)| {
                    product.times(*divides, Self::of(factor)?)
                })
            }
            Expr::Call(..) => {
                Err(Refusal::malformed("a function or a pipe's length works one way only: use :="))
            }
            Expr::Attribute(_) | Expr::Text(_) | Expr::Join(_) => Err(Refusal::malformed(
                "with =, text can only be one text attribute on each side: use := for anything else",
            )),
        }
    }

    pub fn minus(self, other: Self) -> Result<Self, Refusal> {
        self.plus(other.scaled(Fraction::whole(-1))?)
    }

    fn plus(mut self, other: Self) -> Result<Self, Refusal> {
        for (term, coefficient) in other.terms {
            match self.terms.iter_mut().find(|(known, _)| *known == term) {
                Some((_, sum)) => *sum = exact(sum.plus(coefficient))?,
                None => self.terms.push((term, coefficient)),
            }
        }
        super::compile::check_term_count(self.terms.len())?;
        Ok(Self { constant: exact(self.constant.plus(other.constant))?, ..self })
    }

    fn scaled(mut self, factor: Fraction) -> Result<Self, Refusal> {
        for value in self.terms.iter_mut().map(|(_, coefficient)| coefficient).chain([&mut self.constant]) {
            *value = exact(value.times(factor))?;
        }
        Ok(self)
    }

    fn is_constant(&self) -> bool {
        self.terms.iter().all(|(_, coefficient)| coefficient.is_zero())
    }

    fn times(self, divides: bool, other: Self) -> Result<Self, Refusal> {
        match (divides, self.is_constant(), other.is_constant()) {
            (true, _, true) => {
                let inverse = Fraction::whole(1).over(other.constant);
                self.scaled(inverse.ok_or_else(|| Refusal::malformed("it divides by zero"))?)
            }
            (false, _, true) => self.scaled(other.constant),
            (false, true, false) => other.scaled(self.constant),
            _ => Err(Refusal::malformed("it is not linear, so it can work one way only: use :=")),
        }
    }

    /// The relation "this sum equals the gap", over the terms as they are now ordered.
    pub fn relation(&self, adjustable: usize) -> Result<Relation, Refusal> {
        let constant = exact(self.constant.times(Fraction::whole(1000)))?;
        let fractions = || self.terms.iter().map(|(_, coefficient)| *coefficient).chain([constant]);
        let bounded = |number: i128| {
            i64::try_from(number).ok().filter(|n| n.unsigned_abs() <= Relation::MAX_COEFFICIENT as u64)
        };
        let scale = exact(fractions().try_fold(1i64, |scale, fraction| {
            let denominator = bounded(fraction.lowest_terms().1)?;
            bounded(i128::from(scale).lcm(&denominator.into()))
        }))?;
        let whole = |fraction: Fraction| Some(fraction.times(Fraction::whole(scale))?.lowest_terms().0);
        let coefficients =
            exact(self.terms.iter().map(|(_, coefficient)| bounded(whole(*coefficient)?)).collect())?;
        let constant = exact(whole(constant).filter(|constant| constant.abs() < 1 << 116))?;
        Ok(Relation::linear(coefficients, adjustable, constant, scale))
    }
}
