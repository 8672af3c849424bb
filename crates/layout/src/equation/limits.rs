//! The formula that keeps an attribute within some limits, as a structure.
//!
//! It is `U.x := max(min(U.wanted_x + 0, upper, ...), lower, ...)`, less a function that has no limit. The `+ 0` tells it
//! from a formula that somebody has typed.

use std::collections::BTreeSet;

use super::lexer::{Kind, Token, attribute_name, tokens};
use super::turn::{between, terms};

/// How far an attribute may go. Two are equal if they add up the same terms, in whatever order.
#[derive(Clone, Debug)]
pub struct Limit {
    /// Whether it keeps the attribute from going lower.
    pub is_lower: bool,
    /// The expression that the attribute may not pass.
    pub at: String,
    /// Each term's tokens, with whether it is taken away, in order.
    terms: Vec<(bool, Vec<String>)>,
}

impl Limit {
    /// `None` if the expression cannot be read.
    pub fn new(is_lower: bool, at: &str) -> Option<Self> {
        let word = |token: &Token| match &token.kind {
            Kind::Attribute { shape, field, .. } => attribute_name(shape, field),
            _ => at[token.span.clone()].into(),
        };
        let term = |(sign, term): (Option<&Token>, &[Token])| {
            (sign.is_some_and(|it| it.is_symbol(&["-"])), term.iter().map(word).collect())
        };
        let mut terms = Vec::from_iter(terms(&tokens(at).ok()?).into_iter().map(term));
        terms.sort();
        Some(Self { is_lower, at: at.into(), terms })
    }
}

impl Ord for Limit {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        (self.is_lower, &self.terms).cmp(&(other.is_lower, &other.terms))
    }
}

impl PartialOrd for Limit {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Limit {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Limit {}

/// The formula that puts an attribute as near to another as some limits allow. Of two that contradict each other, the lower is met.
///
/// ```
/// use loft_layout::{Limit, limited, limits_in};
///
/// let limits = ["600", "round(F.x, 600)"].map(|at| Limit::new(true, at).unwrap()).into();
/// let eq = limited("U.x", "U.wanted_x", &limits);
/// assert_eq!(eq, "U.x := max(U.wanted_x + 0, 600, round(F.x, 600))");
/// assert_eq!(limits_in(&eq), Some(limits));
/// ```
pub fn limited(attribute: &str, wanted: &str, limits: &BTreeSet<Limit>) -> String {
    let mut value = format!("{wanted} + 0");
    for side in Vec::from_iter(limits).chunk_by(|one, next| one.is_lower == next.is_lower) {
        let all = Vec::from_iter(side.iter().map(|it| &*it.at)).join(", ");
        value = format!("{}({value}, {all})", if side[0].is_lower { "max" } else { "min" });
    }
    format!("{attribute} := {value}")
}

/// The limits of such a formula. `None` for any other.
pub fn limits_in(eq: &str) -> Option<BTreeSet<Limit>> {
    let (tokens, mut limits) = (tokens(eq).ok()?, BTreeSet::new());
    let mut value = tokens.get(2..).filter(|_| tokens[1].is_symbol(&[":="]))?;
    for (function, is_lower) in [("max", true), ("min", false)] {
        if let [Token { kind: Kind::Word(word), .. }, _, inside @ .., _] = value
            && *word == function
            && between(value, &["+", "-", "*", "/", "&"]).len() == 1
        {
            let arguments = between(inside, &[","]);
            for limit in &arguments[1..] {
                limits.insert(Limit::new(is_lower, &eq[limit.first()?.span.start..limit.last()?.span.end])?);
            }
            value = arguments[0];
        }
    }
    let [Token { kind: Kind::Attribute { .. }, .. }, plus, Token { kind: Kind::Number(zero), .. }] = value
    else {
        return None;
    };
    (plus.is_symbol(&["+"]) && zero.is_zero() && !limits.is_empty()).then_some(limits)
}
