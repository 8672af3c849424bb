//! A relation as its author typed it, and the check that keeps it beside the constraint which enforces it.
//!
//! The check is an ordinary one, and is the relation: it has what was typed, names the shapes that this was typed with, and is
//! never replaced when the relation is enforced in another way. Its rule ends with its **marks** and its
//! [key](RelationKey), each times 0.

use std::borrow::Cow;

use loft_solver::{Fraction, format_mm};

use super::RelationKey;
use super::lexer::{Kind, Token, sign_in, tokens};
use super::linear::Sum;
use super::normal::read;

/// An attribute as an equation names it: a shape's id, and a field or a shorthand.
pub type Mention = (String, String);

/// How the left side of a relation stands to its right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each is its name")]
pub enum Sense {
    Equal,
    AtLeast,
    AtMost,
}

/// An equation or an inequality, in its author's words.
///
/// ```
/// use loft_layout::AsTyped;
///
/// let typed = AsTyped::parse("C.x - B.x = B.x - A.x").unwrap();
/// let rule = typed.rule(1, &[], None);
/// assert_eq!(rule, "abs((C.x - B.x) - (B.x - A.x)) <= 0.001 + 0 * (0)");
/// assert_eq!(loft_layout::Kept::of(&rule).unwrap().typed, typed);
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each is its name")]
pub struct AsTyped {
    pub left: String,
    pub sense: Sense,
    pub right: String,
}

/// What the check of a relation says.
#[derive(Clone, Debug)]
pub struct Kept {
    /// The relation.
    pub typed: AsTyped,
    /// By how many micrometres roundings may put it out.
    pub slack: i64,
    /// For an inequality, what it pushes, and then the end and the start of each pipe whose length it takes along one axis.
    /// For an equation that has no key, all that its constraint names.
    pub marks: Vec<Mention>,
    /// Its identity. Those from before level 9 have none, nor do those between texts, which no constraint enforces.
    pub key: Option<RelationKey>,
}

/// The left side of a linear equation less its right, as weighted attributes in order of appearance, and a constant.
pub fn linear_terms(eq: &str) -> Option<(Vec<(Mention, Fraction)>, Fraction)> {
    let (equation, shapes) = read(eq)?;
    let sum = Sum::of(&equation.left).ok()?.minus(Sum::of(&equation.right).ok()?).ok()?;
    let terms = sum.terms.into_iter().filter(|(_, weight)| !weight.is_zero());
    let named = terms.map(|((slot, field), weight)| ((shapes[slot].clone(), field.name().into()), weight));
    Some((named.collect(), sum.constant))
}

/// Each token outside brackets, and each outermost bracket, with its place.
fn outermost<'t, 'a>(tokens: &'t [Token<'a>]) -> impl Iterator<Item = (usize, &'t Token<'a>)> {
    let mut depth = 0;
    tokens.iter().enumerate().filter(move |(_, token)| {
        depth -= i32::from(token.is_symbol(&[")"]));
        let is_outside = depth == 0;
        depth += i32::from(token.is_symbol(&["("]));
        is_outside
    })
}

/// The tokens on each side of the sign, and its sense.
fn sides<'t, 'a>(tokens: &'t [Token<'a>]) -> Option<(&'t [Token<'a>], Sense, &'t [Token<'a>])> {
    let at = sign_in(tokens)?;
    let senses = [("=", Sense::Equal), (">=", Sense::AtLeast), ("<=", Sense::AtMost)];
    let (_, sense) = senses.into_iter().find(|(symbol, _)| tokens[at].is_symbol(&[symbol]))?;
    Some((&tokens[..at], sense, &tokens[at + 1..]))
}

fn spelling(source: &str, tokens: &[Token]) -> Option<String> {
    Some(source[tokens.first()?.span.start..tokens.last()?.span.end].into())
}

impl AsTyped {
    /// `None` for a formula, and for what has no two sides.
    pub fn parse(eq: &str) -> Option<Self> {
        let tokens = tokens(eq).ok()?;
        let (left, sense, right) = sides(&tokens)?;
        Some(Self { left: spelling(eq, left)?, sense, right: spelling(eq, right)? })
    }

    /// The same, only if it is an inequality. It is quick on any other.
    pub fn inequality(eq: &str) -> Option<Self> {
        let may_have_sign = eq.bytes().fold(false, |any, it| any | matches!(it, b'<' | b'>' | 0x80..));
        Self::parse((may_have_sign && eq.contains(['<', '>', '≤', '≥'])).then_some(eq)?)
            .filter(|it| it.sense != Sense::Equal)
    }

    /// The rule of its check, if it is between numbers.
    pub fn rule(&self, slack: i64, marks: &[String], key: Option<RelationKey>) -> String {
        let marks = if marks.is_empty() { "0".into() } else { marks.join(" + ") };
        // Among the marks, a program of level 8 passes over it, and still knows a bound.
        let marks = key.map(|it| it.added_to(&marks)).unwrap_or(marks);
        let difference = format!("({}) - ({})", self.left, self.right);
        match self.sense {
            Sense::Equal => format!("abs({difference}) <= {} + 0 * ({marks})", format_mm(slack)),
            Sense::AtMost => format!("{difference} <= {} + 0 * ({marks})", format_mm(slack)),
            Sense::AtLeast => format!("{difference} >= {} + 0 * ({marks})", format_mm(-slack)),
        }
    }

    /// The rule of its check, if it is between texts.
    pub fn rule_for_texts(&self) -> String {
        format!("{self}{TEXTS_END}")
    }
}

const TEXTS_END: &str = r#" & "" & """#;

impl std::fmt::Display for AsTyped {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} {} {}", self.left, ["=", ">=", "<="][self.sense as usize], self.right)
    }
}

impl Kept {
    /// `None` unless it is the rule of such a check. A turn may have changed any of its signs.
    pub fn of(rule: &str) -> Option<Self> {
        if let Some(eq) = rule.strip_suffix(TEXTS_END) {
            return Some(Self { typed: AsTyped::parse(eq)?, slack: 0, marks: Vec::new(), key: None });
        }
        let key = RelationKey::in_text(rule);
        let rule = &key.map_or(rule.into(), |_| Cow::from(RelationKey::replaced_in(rule, None)));
        let tokens = tokens(rule.contains(" 0 * (").then_some(rule)?).ok()?;
        let (left, sense, right) = sides(&tokens)?;
        let is_sign = |token: &Token| token.is_symbol(&["+", "-"]);
        let right = Vec::from_iter(right.iter().skip_while(|it| is_sign(it)));
        let [Token { kind: Kind::Number(slack), .. }, sign, zero, times, _, marks @ .., close] = &right[..]
        else {
            return None;
        };
        let is_zero = matches!(zero.kind, Kind::Number(it) if it.is_zero());
        (is_sign(sign) && is_zero && times.is_symbol(&["*"]) && close.is_symbol(&[")"])).then_some(())?;
        let (sense, difference) = match left {
            [Token { kind: Kind::Word("abs"), .. }, _, inside @ .., _] => (Sense::Equal, inside),
            _ => (sense, left),
        };
        let outline = Vec::from_iter(outermost(difference));
        let is_negated = outline.first()?.1.is_symbol(&["-"]);
        let [(open, _), (shut, _), (_, between), (reopen, _), (end, _)] = outline[usize::from(is_negated)..]
        else {
            return None;
        };
        (is_sign(between) && [open, reopen].iter().all(|&at| difference[at].is_symbol(&["("])))
            .then_some(())?;
        let left = spelling(rule, &difference[open + 1..shut])?;
        let right = spelling(rule, &difference[reopen + 1..end])?;
        let right = if between.is_symbol(&["-"]) == is_negated { format!("-({right})") } else { right };
        let sense = match sense {
            Sense::AtLeast if is_negated => Sense::AtMost,
            Sense::AtMost if is_negated => Sense::AtLeast,
            sense => sense,
        };
        let marks = marks.iter().filter_map(|token| match &token.kind {
            Kind::Attribute { shape, field, .. } => Some((shape.to_string(), field.to_string())),
            _ => None,
        });
        Some(Self {
            typed: AsTyped { left, sense, right },
            slack: slack.to_micrometres()?,
            marks: marks.collect(),
            key,
        })
    }
}
