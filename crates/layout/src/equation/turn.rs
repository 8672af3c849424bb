//! Restating an equation for shapes that have all been turned or mirrored together.
//!
//! Only single tokens change: attributes, `+` and `-`, `min` and `max`, `<=` and `>=`. So a text stays as its author
//! arranged it, and doing the opposite gives it back.

use std::ops::Range;

use super::lexer::{Kind, Token, attribute_name, sign_in, tokens};
use super::parser::COMPARISONS;
use super::shift::is_relative;

/// What has become of an attribute.
pub struct Successor {
    /// The field of the same shape that now stands for it.
    pub field: &'static str,
    /// Whether that counts the other way.
    pub is_reversed: bool,
}

struct Turner<'a, F> {
    successor: &'a F,
    changes: Vec<(Range<usize>, String)>,
}

/// The pieces between the tokens outside brackets that pass a test, given their places, each with the token before it.
fn split<'t, 'a>(
    tokens: &'t [Token<'a>],
    parts: impl Fn(usize) -> bool,
) -> Vec<(Option<&'t Token<'a>>, &'t [Token<'a>])> {
    let (mut pieces, mut before, mut start, mut depth) = (Vec::new(), None, 0, 0);
    for (at, token) in tokens.iter().enumerate() {
        depth += i32::from(token.is_symbol(&["("])) - i32::from(token.is_symbol(&[")"]));
        if depth == 0 && parts(at) {
            pieces.extend((at > start).then(|| (before, &tokens[start..at])));
            (before, start) = (Some(token), at + 1);
        }
    }
    pieces.push((before, &tokens[start..]));
    pieces
}

pub(super) fn between<'t, 'a>(tokens: &'t [Token<'a>], symbols: &[&str]) -> Vec<&'t [Token<'a>]> {
    split(tokens, |at| tokens[at].is_symbol(symbols)).into_iter().map(|(_, piece)| piece).collect()
}

/// The terms of a sum, each with its sign if it has one.
pub(super) fn terms<'t, 'a>(sum: &'t [Token<'a>]) -> Vec<(Option<&'t Token<'a>>, &'t [Token<'a>])> {
    let is_after_operator = |at: usize| at > 0 && matches!(sum[at - 1].kind, Kind::Symbol(it) if it != ")");
    split(sum, |at| sum[at].is_symbol(&["+", "-"]) && !is_after_operator(at))
}

/// The factors of a term: of each, its first token after any signs, and what it has in brackets.
fn factors<'t, 'a>(term: &'t [Token<'a>]) -> impl Iterator<Item = (&'t Token<'a>, &'t [Token<'a>])> {
    between(term, &["*", "/"]).into_iter().filter_map(|factor| {
        let head = factor.iter().find(|it| !it.is_symbol(&["+", "-"]))?;
        let open = factor.iter().position(|it| it.is_symbol(&["("]));
        Some((head, open.map_or(&[][..], |open| &factor[open + 1..factor.len() - 1])))
    })
}

/// The comparison in the brackets of an `if`, and its results.
fn parts_of_choice<'t, 'a>(inside: &'t [Token<'a>]) -> (&'t [Token<'a>], &'t [Token<'a>]) {
    let comparison = between(inside, &[","])[0];
    (comparison, &inside[comparison.len() + 1..])
}

impl<F: Fn(&str, &str) -> Option<Successor>> Turner<'_, F> {
    /// Whether some expressions, separated by commas, are best restated as their negatives.
    fn reverses(&self, list: &[Token]) -> bool {
        let sums = between(list, &[","]).into_iter().filter(|it| between(it, &["&"]).len() == 1);
        sums.flat_map(terms)
            .any(|(_, term)| factors(term).filter(|&it| self.reverses_factor(it)).count() % 2 == 1)
    }

    fn reverses_factor(&self, (head, inside): (&Token, &[Token])) -> bool {
        match &head.kind {
            Kind::Attribute { shape, field, .. } => {
                (self.successor)(shape, field).is_some_and(|it| it.is_reversed)
            }
            Kind::Word("min" | "max") | Kind::Symbol(_) => self.reverses(inside),
            Kind::Word("if") => self.reverses(parts_of_choice(inside).1),
            _ => false,
        }
    }

    /// Has each of some expressions keep its value, or else come to the negative of that.
    fn restate(&mut self, list: &[Token], is_negated: bool) {
        for (sign, term) in between(list, &[",", "&"]).into_iter().flat_map(|sum| {
            terms(sum)
                .into_iter()
                .enumerate()
                .map(|(nth, (sign, term))| (sign.map(|it| (it, nth == 0)), term))
        }) {
            if factors(term).fold(false, |is_reversed, it| is_reversed ^ self.restate_factor(it))
                != is_negated
            {
                let start = term[0].span.start;
                self.changes.push(match sign {
                    None => (start..start, "-".into()),
                    Some((sign, _)) if sign.is_symbol(&["+"]) => (sign.span.clone(), "-".into()),
                    Some((sign, leads)) => (sign.span.clone(), if leads { "" } else { "+" }.into()),
                });
            }
        }
    }

    /// Returns whether it comes to the negative of its value.
    fn restate_factor(&mut self, (head, inside): (&Token, &[Token])) -> bool {
        let is_reversed = self.reverses_factor((head, inside));
        let new = match &head.kind {
            Kind::Attribute { shape, field, .. } => {
                (self.successor)(shape, field).map(|it| attribute_name(shape, it.field))
            }
            Kind::Word("min") if is_reversed => Some("max".into()),
            Kind::Word("max") if is_reversed => Some("min".into()),
            _ => None,
        };
        self.changes.extend(new.map(|new| (head.span.clone(), new)));
        match head.kind {
            Kind::Word("if") => {
                let (comparison, results) = parts_of_choice(inside);
                self.restate_sides(comparison);
                self.restate(results, is_reversed);
            }
            Kind::Word("sqrt" | "round") => self.restate(inside, false),
            _ if inside.is_empty() => {}
            _ => self.restate(inside, self.reverses(inside)),
        }
        is_reversed
    }

    /// Has two sides and the sign between them say the same.
    fn restate_sides(&mut self, tokens: &[Token]) {
        let at = sign_in(tokens).expect("it has been parsed");
        let is_negated = self.reverses(&tokens[..at]);
        self.restate(&tokens[..at], is_negated);
        self.restate(&tokens[at + 1..], is_negated);
        let mut opposites = COMPARISONS.iter().zip(COMPARISONS.iter().rev());
        let opposite = opposites.find(|(it, _)| is_negated && tokens[at].is_symbol(&[it.0]));
        self.changes.extend(opposite.map(|(_, it)| (tokens[at].span.clone(), it.0.into())));
    }
}

/// An equation or a check's rule that says of turned shapes what `text` said of them before. `successor` is given a shape
/// and a field, and gives nothing for one that stays. `None` if the text depends on where the shapes are, or cannot be read.
pub fn turn_equation(text: &str, successor: impl Fn(&str, &str) -> Option<Successor>) -> Option<String> {
    let tokens = tokens(text).ok().filter(|tokens| is_relative(text, tokens))?;
    let mut turner = Turner { successor: &successor, changes: Vec::new() };
    turner.restate_sides(&tokens);
    turner.changes.sort_by_key(|(span, _)| (span.start, span.end));
    let (mut turned, mut done) = (String::new(), 0);
    for (span, new) in &turner.changes {
        turned.extend([&text[std::mem::replace(&mut done, span.end)..span.start], new]);
    }
    Some(turned + &text[done..])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mirrored(text: &str) -> Option<String> {
        let pairs = [("x", "right"), ("right", "x"), ("cx", "cx"), ("x1", "x1"), ("x2", "x2")];
        turn_equation(text, |_, field| {
            pairs.iter().find(|it| it.0 == field).map(|it| Successor { field: it.1, is_reversed: true })
        })
    }

    #[test]
    fn each_form_has_a_mirror_image_whose_own_is_the_first_again() {
        for [one, other] in [
            ["B.x = A.right + 50", "B.right = A.x - 50"],
            ["B.x = 50 + A.x + A.w * -0.5", "B.right = -50 + A.right - A.w * -0.5"],
            ["M.cx = (A.cx + B.cx + 3) / 2", "M.cx = (A.cx + B.cx - 3) / 2"],
            ["'P-1'.y2 = P.y1 + (P.x2 - P.x1) / 100", "'P-1'.y2 = P.y1 - (P.x2 - P.x1) / 100"],
            ["C.x := max(A.right, B.right + -2) + 20", "C.right := min(A.x, B.x - -2) - 20"],
            ["P.x2 - P.x1 >= 600", "P.x2 - P.x1 <= -600"],
            ["abs(P.x1 - (A.x + 5)) <= 0.001", "abs(P.x1 - (A.right - 5)) <= 0.001"],
            ["A.n := (P.x2 - P.x1) * (B.cx - A.cx) + 1", "A.n := (P.x2 - P.x1) * (B.cx - A.cx) + 1"],
            [
                "C.x := if(A.x < B.x + 5, A.right, B.x) + 1",
                "C.right := if(A.right > B.right - 5, A.x, B.right) - 1",
            ],
            ["if(A.w <= P.x2 - P.x1, 1, 2) >= A.n", "if(A.w <= -P.x2 + P.x1, 1, 2) >= A.n"],
            [
                "A.n := round(P.x2 - P.x1, 5) + sqrt(P.x1 - A.cx)",
                "A.n := round(-P.x2 + P.x1, 5) + sqrt(-P.x1 + A.cx)",
            ],
            [r#"L.label := "a+b" & (P.x2 - P.x1)"#, r#"L.label := "a+b" & -(P.x2 - P.x1)"#],
        ] {
            assert_eq!([mirrored(one).unwrap(), mirrored(other).unwrap()], [other, one]);
        }
    }

    #[test]
    fn one_that_depends_on_where_its_shapes_are_has_none() {
        for text in [
            "A.x := 12",
            "B.x = 500 - A.x",
            "A.x = B.y",
            "A.x >= 0",
            "B.x := round(A.x, 500)",
            "A.w := if(A.x <= 0, 1, 2)",
            r#"L.label := if(A.w = 1, "a", A.x)"#,
            r#"L.label := "at " & A.x"#,
            "A.x =",
        ] {
            assert_eq!(mirrored(text), None, "{text}");
        }
    }
}
