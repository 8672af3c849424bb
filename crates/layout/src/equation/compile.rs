//! From a template to its terms and relation: which attribute follows, and which may be adjusted.

use loft_solver::Relation;

use super::lexer::{Kind, Token, template_tokens};
use super::linear::Sum;
use super::parser::{Equation, Expr, Sign, Term, parse};
use super::template::slot_of;
use super::{Slotted, Template, formula};
use crate::field::Class;
use crate::{Reason, Refusal};

/// A compiled template.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Form {
    /// The adjustable terms, the follower first, and then those that are only read.
    pub terms: Vec<Term>,
    /// What the solver enforces.
    pub relation: Relation,
    /// How many shapes the template names. One whose attributes all cancel out has no term.
    pub shapes: usize,
    /// The positions that it names and that cancel out. Only some kinds of shape have each.
    pub cancelled: Vec<Term>,
    /// The first term on each shape.
    first_terms: Vec<Option<usize>>,
}

impl Form {
    /// The first term on each shape.
    #[inline]
    pub fn term_of_shape(&self, slot: usize) -> Option<usize> {
        *self.first_terms.get(slot)?
    }
}

/// Refuses an equation of too many terms.
pub fn check_term_count(count: usize) -> Result<(), Refusal> {
    if count > Relation::MAX_TERMS {
        return Err(Refusal::new(
            Reason::Limit,
            format!("it names more than {} attributes", Relation::MAX_TERMS),
        ));
    }
    Ok(())
}

/// A template's equation, and how many shapes it names.
pub(super) fn parse_template(template: &Template, tokens: &[Token]) -> Result<(Equation, usize), Refusal> {
    let mut shapes = 0;
    let equation = parse(&template.text, tokens, |shape, field| {
        let slot = slot_of(shape)?;
        shapes = shapes.max(slot + 1);
        Some(template.term(slot, field))
    })?;
    Ok((equation, shapes))
}

pub(crate) fn compile(template: &Template) -> Result<Form, Refusal> {
    let tokens = template_tokens(&template.text)?;
    let (equation, shapes) = parse_template(template, &tokens)?;
    if matches!(equation.sign, Sign::AtMost | Sign::AtLeast) {
        return Err(Refusal::malformed("a constraint cannot enforce <= or >="));
    }
    let mut cancelled = Vec::new();
    let (terms, relation) = if equation.sign == Sign::OneWay {
        if !matches!(tokens.get(1).map(|token| &token.kind), Some(Kind::Symbol(":="))) {
            return Err(formula::not_an_attribute());
        }
        let (terms, relation) = formula::compile(equation.left, equation.right)?;
        if template.named().any(|term| term != terms[0]) {
            return Err(Refusal::malformed("a one-way formula computes its left side and nothing else"));
        }
        (terms, relation)
    } else {
        multi_way(template, &equation, &mut cancelled)?
    };
    let first_terms = (0..shapes).map(|slot| terms.iter().position(|term| term.0 == slot)).collect();
    Ok(Form { terms, relation, shapes, cancelled, first_terms })
}

fn multi_way(
    template: &Template,
    equation: &Equation,
    cancelled: &mut Vec<Term>,
) -> Result<(Vec<Term>, Relation), Refusal> {
    if let (Expr::Attribute(left), Expr::Attribute(right)) = (&equation.left, &equation.right)
        && left.1.is_text()
        && right.1.is_text()
    {
        let mut terms =
            if left == right { Vec::new() } else { vec![(left.clone(), ()), (right.clone(), ())] };
        let adjustable = arrange(template, &mut terms, Some(left.clone()))?;
        return Ok((
            terms.into_iter().map(|term| term.0).collect(),
            Relation::linear(vec![1, -1], adjustable, 0, 0),
        ));
    }
    let left = Sum::of(&equation.left)?;
    let on_left = left.terms.len();
    let mut sum = left.minus(Sum::of(&equation.right)?)?;
    let first = sum.terms[..on_left]
        .iter()
        .find(|(_, coefficient)| !coefficient.is_zero())
        .map(|term| term.0.clone());
    let zeros = sum.terms.extract_if(.., |(_, coefficient)| coefficient.is_zero());
    cancelled.extend(zeros.map(|(term, _)| term).filter(|term| term.1.class() == Class::Position));
    let adjustable = arrange(template, &mut sum.terms, first)?;
    let relation = sum.relation(adjustable)?;
    Ok((sum.terms.into_iter().map(|term| term.0).collect(), relation))
}

/// Puts the follower first and the other adjustable terms next, and says how many are adjustable.
fn arrange<T>(
    template: &Template,
    terms: &mut [(Term, T)],
    first_on_left: Option<Term>,
) -> Result<usize, Refusal> {
    if terms.is_empty() {
        return Err(Refusal::malformed("no attribute is left once like terms are combined"));
    }
    if let Some(stray) = template.named().find(|named| terms.iter().all(|term| term.0 != *named)) {
        let field = stray.1.name();
        return Err(Refusal::malformed(format!(
            "it cannot adjust .{field}, which is not in it or cancels out"
        )));
    }
    let to_term = |Slotted(slot, field): &Slotted| template.term(*slot, field);
    let listed: Option<Vec<Term>> = template.adjust.as_ref().map(|list| list.iter().map(to_term).collect());
    let follower = match (&template.computes, &listed) {
        (Some(computes), _) => Some(to_term(computes)),
        (None, Some(list)) => list.first().cloned(),
        (None, None) => first_on_left,
    };
    let adjusts = |term: &Term, follower: &Term| match &listed {
        Some(list) => list.contains(term),
        None => term.1.class() == follower.1.class(),
    };
    let follower = follower.filter(|follower| adjusts(follower, follower)).ok_or_else(|| {
        Refusal::malformed(
            "it has no follower: the first attribute on the left, or in `adjust`, which must list `computes`",
        )
    })?;
    terms.sort_by_key(|(term, _)| (*term != follower, !adjusts(term, &follower)));
    Ok(terms.iter().filter(|(term, _)| adjusts(term, &follower)).count())
}
