//! What a linear equation says, however it was arranged.

use loft_solver::{Fraction, format_mm};

use super::lexer::{attribute_name, tokens};
use super::linear::Sum;
use super::parser::{Equation, Expr, Sign, parse};
use crate::Field;
use crate::field::shorthand;

/// A linear equation solved for its first attribute: `lead = Σ weight × other + constant`.
///
/// Like terms are combined, and a position with its size becomes the edge that they make, such as `right`.
///
/// ```
/// let form = loft_layout::NormalForm::of("2 * B.x - 100 = 2 * (A.w + A.x)").unwrap();
/// assert_eq!(form.to_string(), "B.x = A.right + 50");
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NormalForm {
    /// The lead and then the others, as (shape, field).
    pub named: Vec<(String, String)>,
    /// The weight of each of the others, as a numerator and a denominator in lowest terms.
    pub weights: Vec<(i128, i128)>,
    /// To the nearest micrometre.
    pub constant: i64,
    one_way: bool,
}

/// An equation's tree, with every attribute taken for a number, and the ids of its shapes.
pub(super) fn read(eq: &str) -> Option<(Equation, Vec<String>)> {
    let mut shapes: Vec<String> = Vec::new();
    let equation = parse(eq, &tokens(eq).ok()?, |shape, field| {
        let slot = shapes.iter().position(|known| known == shape).unwrap_or_else(|| {
            shapes.push(shape.into());
            shapes.len() - 1
        });
        Some((slot, Field::Number(field.into())))
    });
    Some((equation.ok()?, shapes))
}

/// Replaces each position and size that make an edge with that edge, in the place of the earlier.
fn join_edges(terms: &mut Vec<(usize, String, Fraction)>, from: usize) {
    for edge in ["cx", "right", "cy", "bottom"] {
        let (position, halves, size) = shorthand(edge).expect("these are shorthand");
        let pair = |terms: &[(usize, String, Fraction)]| {
            (from..terms.len()).filter(|&at| terms[at].1 == position.name()).find_map(|at| {
                let share = terms[at].2.times(Fraction::new(halves.into(), 2)?)?.lowest_terms();
                let fits = |it: &(usize, String, Fraction)| {
                    it.0 == terms[at].0 && it.1 == size.name() && it.2.lowest_terms() == share
                };
                Some((at, (from..terms.len()).find(|&other| fits(&terms[other]))?))
            })
        };
        while let Some((at, other)) = pair(terms) {
            terms[at.min(other)] = (terms[at].0, edge.into(), terms[at].2);
            terms.remove(at.max(other));
        }
    }
}

impl NormalForm {
    /// `None` if the equation cannot be read, is an inequality, or is not linear.
    pub fn of(eq: &str) -> Option<Self> {
        let (Equation { left, sign, right }, shapes) = read(eq)?;
        let one_way = sign == Sign::OneWay;
        (one_way || sign == Sign::Equal).then_some(())?;
        let sum = Sum::of(&left).ok()?.minus(Sum::of(&right).ok()?).ok()?;
        let terms = sum.terms.iter().filter(|(_, coefficient)| !coefficient.is_zero());
        let mut terms: Vec<_> = terms.map(|((slot, field), by)| (*slot, field.name().into(), *by)).collect();
        // The left of a formula must stay one attribute.
        join_edges(&mut terms, one_way.into());
        let divisor = terms.first()?.2.negated();
        let weights = terms[1..].iter().map(|term| Some(term.2.over(divisor)?.lowest_terms()));
        Some(Self {
            weights: weights.collect::<Option<_>>()?,
            constant: sum.constant.over(divisor)?.to_micrometres()?,
            named: terms.into_iter().map(|(slot, field, _)| (shapes[slot].clone(), field)).collect(),
            one_way,
        })
    }
}

impl std::fmt::Display for NormalForm {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let mut names = self.named.iter().map(|(shape, field)| attribute_name(shape, field));
        let lead = names.next().unwrap_or_default();
        let part = |(name, &(numerator, denominator)): (String, &(i128, i128))| {
            let times = if numerator.abs() == 1 { String::new() } else { format!(" * {}", numerator.abs()) };
            let over = if denominator == 1 { String::new() } else { format!(" / {denominator}") };
            (numerator < 0, format!("{name}{times}{over}"))
        };
        let mut parts: Vec<_> = names.zip(&self.weights).map(part).collect();
        if self.constant != 0 || parts.is_empty() {
            let leads = self.constant > 0 && parts.first().is_some_and(|(negative, _)| *negative);
            let constant = (self.constant < 0, format_mm(self.constant.abs()));
            parts.insert(if leads { 0 } else { parts.len() }, constant);
        }
        write!(f, "{lead} {} ", if self.one_way { ":=" } else { "=" })?;
        parts.iter().enumerate().try_for_each(|(at, (negative, part))| {
            write!(f, "{}{part}", [["", "-"], [" + ", " - "]][at.min(1)][usize::from(*negative)])
        })
    }
}

/// Whether a constant is among the things that an equation's right side adds up.
pub fn adds_constant(eq: &str) -> bool {
    fn adds(expr: &Expr) -> bool {
        match expr {
            Expr::Sum(items) => items.iter().any(adds),
            Expr::Negate(inner) => adds(inner),
            _ => Sum::of(expr).is_ok_and(|sum| !sum.constant.is_zero()),
        }
    }
    read(eq).is_some_and(|(equation, _)| adds(&equation.right))
}
