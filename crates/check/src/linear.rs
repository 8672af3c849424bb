//! Linear forms: a constant plus attributes with constant coefficients, in the order of first mention.

use rustc_hash::FxHashMap;

use crate::number::{self, Number};
use crate::parse::Expr;
use crate::report::{Flaw, Kind};
use crate::shapes::{Attr, Meaning, Shapes};

#[derive(Clone, Default)]
pub struct Linear {
    terms: Vec<(Attr, Number)>,
    constant: Number,
}

impl Linear {
    /// Multiplies `expr` out. Like terms are not combined yet.
    pub fn of(expr: &Expr, shapes: &mut Shapes) -> Result<Linear, Flaw> {
        let not_linear = || Kind::Malformed.because("a multi-way equation must be linear");
        match expr {
            Expr::Number(value) => Ok(Linear::constant(value.clone())),
            Expr::Name(name) => Ok(Linear::of_meaning(shapes.resolve(name)?)),
            Expr::Negate(inner) => Ok(Linear::of(inner, shapes)?.times(&Number::NEG_ONE)),
            Expr::Invert(inner) => match Linear::of(inner, shapes)?.combined() {
                divisor if !divisor.terms.is_empty() => Err(not_linear()),
                divisor if divisor.constant.is_zero() => Err(Kind::Malformed.because("it divides by zero")),
                divisor => Ok(Linear::constant(Number::ONE / divisor.constant)),
            },
            Expr::Sum(parts) => {
                parts.iter().try_fold(Linear::default(), |sum, part| Ok(sum.plus(Linear::of(part, shapes)?)))
            }
            Expr::Product(parts) => parts.iter().try_fold(Linear::constant(Number::ONE), |product, part| {
                match Linear::of(part, shapes)?.combined() {
                    factor if factor.terms.is_empty() => Ok(product.times(&factor.constant)),
                    factor if product.terms.is_empty() => Ok(factor.times(&product.constant)),
                    _ => Err(not_linear()),
                }
            }),
            Expr::Text(_)
            | Expr::Abs(_)
            | Expr::Min(_)
            | Expr::Max(_)
            | Expr::Hypot(_)
            | Expr::Sqrt(_)
            | Expr::Round(_)
            | Expr::If(..)
            | Expr::Join(_) => Err(not_linear()),
        }
    }

    pub fn of_meaning(meaning: Meaning) -> Linear {
        let terms = match meaning {
            Meaning::Attr(attr) => vec![(attr, Number::ONE)],
            Meaning::FarEdge(position, size) => vec![(position, Number::ONE), (size, Number::ONE)],
            Meaning::Centre(position, size) => vec![(position, Number::ONE), (size, number::half())],
        };
        Linear { terms, constant: Number::ZERO }
    }

    pub fn constant(constant: Number) -> Linear {
        Linear { terms: Vec::new(), constant }
    }

    /// `self - other`, with like terms combined and those that cancel left out.
    pub fn minus(self, other: Linear) -> Linear {
        self.plus(other.times(&Number::NEG_ONE)).combined()
    }

    pub fn attrs(&self) -> impl Iterator<Item = Attr> {
        self.terms.iter().map(|(attr, _)| *attr)
    }

    pub fn value(&self, shapes: &Shapes) -> Result<Number, String> {
        self.terms.iter().try_fold(self.constant.clone(), |sum, (attr, coefficient)| {
            Ok(sum + coefficient * number::from_micrometres(shapes.micrometres(*attr)?))
        })
    }

    /// Checks that `output` is the nearest 0.001 to the value that would make this form zero.
    pub fn check_zero(&self, output: Attr, shapes: &Shapes) -> Result<(), String> {
        let residual = self.value(shapes)?;
        if residual.is_zero() {
            return Ok(());
        }
        let Some((_, coefficient)) = self.terms.iter().find(|(attr, _)| *attr == output) else {
            return Err(format!("{} takes no part in it", shapes.name(output)));
        };
        let actual = shapes.micrometres(output)?;
        let nearest =
            number::nearest_micrometres(&(number::from_micrometres(actual) - residual / coefficient));
        if nearest.contains(&actual.into()) {
            return Ok(());
        }
        let (actual, wanted) = (number::format(&actual.into()), number::format(&nearest[0]));
        Err(format!("{} is {actual}, and should be {wanted}", shapes.name(output)))
    }

    fn plus(mut self, other: Linear) -> Linear {
        self.terms.extend(other.terms);
        self.constant += other.constant;
        self
    }

    fn times(mut self, factor: &Number) -> Linear {
        self.terms.iter_mut().for_each(|(_, coefficient)| *coefficient *= factor);
        self.constant *= factor;
        self
    }

    fn combined(self) -> Linear {
        let mut places = FxHashMap::default();
        let mut terms: Vec<(Attr, Number)> = Vec::with_capacity(self.terms.len());
        for (attr, coefficient) in self.terms {
            let place = *places.entry(attr).or_insert(terms.len());
            match terms.get_mut(place) {
                Some((_, total)) => *total += coefficient,
                None => terms.push((attr, coefficient)),
            }
        }
        terms.retain(|(_, coefficient)| !coefficient.is_zero());
        Linear { terms, constant: self.constant }
    }
}
