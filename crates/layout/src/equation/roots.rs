//! A root is rounded to a micrometre, which is too coarse for a factor. So one that is typed as a factor is spelled as the root
//! of a larger number, which is then divided. Every copy sees an ordinary formula, and stored ones keep their values.

use super::lexer::{Kind, Token, tokens};
use super::turn::between;

const MILLION: &str = "1000000";

/// A call of `sqrt` or `hypot`.
struct Root<'t, 'a> {
    eq: &'a str,
    tokens: &'t [Token<'a>],
    /// The places of its name and of its last bracket.
    head: usize,
    close: usize,
}

/// The place of the bracket that closes another.
fn closing(tokens: &[Token], open: usize) -> Option<usize> {
    let mut depth = 0;
    (open..tokens.len()).find(|&at| {
        depth += i32::from(tokens[at].is_symbol(&["("])) - i32::from(tokens[at].is_symbol(&[")"]));
        depth == 0
    })
}

fn is_root(token: &Token) -> bool {
    matches!(token.kind, Kind::Word("sqrt" | "hypot"))
}

impl<'t, 'a> Root<'t, 'a> {
    fn name(&self) -> &'a str {
        &self.eq[self.tokens[self.head].span.clone()]
    }

    fn arguments(&self) -> Vec<&'t [Token<'a>]> {
        between(&self.tokens[self.head + 2..self.close], &[","])
    }

    fn spelled_arguments(&self) -> Option<Vec<&'a str>> {
        let spelling = |it: &[Token]| Some(&self.eq[it.first()?.span.start..it.last()?.span.end]);
        self.arguments().into_iter().map(spelling).collect()
    }

    /// What follows each argument in the finer spelling.
    fn scale(&self) -> String {
        format!(" * {MILLION}").repeat(if self.name() == "sqrt" { 2 } else { 1 })
    }

    /// Whether it, or a bracket around it, is multiplied, divided or under another root.
    fn is_a_factor(&self) -> bool {
        let Self { tokens, head, close, .. } = *self;
        let opens = (0..=head + 1).filter(|&at| tokens[at].is_symbol(&["("]));
        let mut around =
            opens.filter_map(|open| Some((open, closing(tokens, open).filter(|&it| it >= close)?)));
        around.any(|(open, shut)| {
            let is_passed = |it: &&Token| matches!(it.kind, Kind::Word(_)) || it.is_symbol(&["-"]);
            let before = tokens[..open].iter().rev().find(|it| !is_passed(it));
            before.into_iter().chain(tokens.get(shut + 1)).any(|it| it.is_symbol(&["*", "/"]))
                || (1..head).contains(&open) && is_root(&tokens[open - 1])
        })
    }

    /// A `hypot` of nothing but attributes is a length, for which a micrometre is fine.
    fn finer(&self) -> Option<String> {
        let is_number = |it: &&[Token]| !it.iter().any(|it| matches!(it.kind, Kind::Attribute { .. }));
        ((self.name() == "sqrt" || self.arguments().iter().any(is_number)) && self.is_a_factor())
            .then_some(())?;
        let scaled =
            Vec::from_iter(self.spelled_arguments()?.iter().map(|it| format!("({it}){}", self.scale())));
        let (start, end) = (self.tokens[self.head].span.start, self.tokens[self.close].span.end);
        let (before, after) = (&self.eq[..start], &self.eq[end..]);
        Some(format!("{before}({}({}) / {MILLION}){after}", self.name(), scaled.join(", ")))
    }

    fn as_typed(&self) -> Option<String> {
        let before = self.eq[..self.tokens[self.head].span.start].strip_suffix('(')?;
        let after = self.eq[self.tokens[self.close].span.end..].strip_prefix(&format!(" / {MILLION})"))?;
        let is_call =
            self.head.checked_sub(2).is_some_and(|at| matches!(self.tokens[at].kind, Kind::Word(_)));
        let plain = |(spelled, tokens): (&'a str, &[Token])| {
            let inside = spelled.strip_suffix(&self.scale())?.strip_prefix('(')?.strip_suffix(')')?;
            (tokens[closing(tokens, 0)?].span.start == tokens[0].span.end + inside.len()).then_some(inside)
        };
        let plain: Option<Vec<_>> =
            self.spelled_arguments()?.into_iter().zip(self.arguments()).map(plain).collect();
        Some(format!("{before}{}({}){after}", self.name(), plain.filter(|_| !is_call)?.join(", ")))
    }
}

/// More roots than this in one equation stay as they are typed, since each takes a reading of all of it.
const MOST_ROOTS: usize = 256;

/// An equation with each root in the spelling that a function gives the whole for it.
fn respelled(eq: &str, respell: impl Fn(&Root) -> Option<String>) -> String {
    let mut eq = eq.to_owned();
    for nth in (0..MOST_ROOTS).take(eq.matches("sqrt").count() + eq.matches("hypot").count()) {
        let next = || {
            let tokens = &tokens(&eq).ok()?;
            let (head, _) = tokens.iter().enumerate().filter(|it| is_root(it.1)).nth(nth)?;
            let close = closing(tokens, head + 1).filter(|&it| it > head + 2)?;
            respell(&Root { eq: &eq, tokens, head, close })
        };
        eq = next().unwrap_or(eq);
    }
    eq
}

/// An equation or a rule as it is stored when somebody types it.
///
/// ```
/// let finer = loft_layout::with_finer_roots("A.x := 10000 * sqrt(2) + sqrt(A.w)");
/// assert_eq!(finer, "A.x := 10000 * (sqrt((2) * 1000000 * 1000000) / 1000000) + sqrt(A.w)");
/// assert_eq!(loft_layout::with_finer_roots(&finer), finer);
/// ```
pub fn with_finer_roots(eq: &str) -> String {
    let may_have_roots = eq.contains("sqrt") || eq.contains("hypot");
    // A mistake is reported with its place in the text as typed.
    if !may_have_roots || super::Statement::new(eq).and_then(|it| it.check_grammar()).is_err() {
        return eq.into();
    }
    respelled(eq, |root| root.as_typed().is_none().then(|| root.finer())?)
}

/// The reverse.
pub(crate) fn with_roots_as_typed(eq: &str) -> String {
    respelled(eq, |root| root.as_typed())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_root_that_is_a_factor_is_spelled_otherwise_and_it_reads_as_typed() {
        for (right, roots) in [
            ("sqrt(2) + hypot(1, 1)", 0),
            ("3 * hypot(A.w, A.h)", 0),
            ("A.w / -sqrt(2)", 1),
            ("A.w * hypot(1, A.fall)", 1),
            ("(1 + sqrt(5)) / 2 * A.w", 1),
            ("A.w * max(1, sqrt(A.n))", 1),
            ("sqrt(sqrt(2))", 1),
            ("sqrt(2 + sqrt(3)) * sqrt((A.w) * (A.h))", 3),
        ] {
            let typed = format!("A.x := {right}");
            let finer = with_finer_roots(&typed);
            assert_eq!(finer.matches(" / 1000000)").count(), roots, "{finer}");
            assert_eq!([with_finer_roots(&finer), with_roots_as_typed(&finer)], [finer, typed]);
        }
    }
}
