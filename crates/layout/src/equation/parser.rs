//! The grammar of equations. From loosest to tightest: `&`, then `+ -`, then `* /`, then signs.
//!
//! Chains of one operator become one node, so the tree is never deeper than the nesting limit allows.

use loft_solver::Fraction;

use super::MAX_NESTING;
use super::lexer::{Kind, Token, error_at};
use crate::field::shorthand;
use crate::{Field, Reason, Refusal};

/// A shape, by its place among those that the equation names, and one of its fields.
pub(crate) type Term = (usize, Field);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Function {
    Min,
    Max,
    Abs,
    Hypot,
    Sqrt,
    Round,
    /// Its arguments are the two that it compares, and its two results. It takes the first of those if the first that it compares
    /// is less, equal or greater, as these allow.
    If([bool; 3]),
}

/// The signs that `if` compares with, each with whether it allows less, equal and greater.
pub(super) const COMPARISONS: [(&str, [bool; 3]); 5] = [
    ("<", [true, false, false]),
    ("<=", [true, true, false]),
    ("=", [false, true, false]),
    (">=", [false, true, true]),
    (">", [false, false, true]),
];

pub(crate) enum Expr {
    Number(Fraction),
    Text(String),
    Attribute(Term),
    Negate(Box<Expr>),
    Sum(Vec<Expr>),
    /// Factors, each with whether it divides. The first never does.
    Product(Vec<(bool, Expr)>),
    Join(Vec<Expr>),
    Call(Function, Vec<Expr>),
}

impl Expr {
    /// Whether it gives a text.
    pub fn is_text(&self) -> bool {
        match self {
            Self::Text(_) | Self::Join(_) => true,
            Self::Attribute(term) => term.1.is_text(),
            Self::Call(Function::If(_), arguments) => arguments[2..].iter().any(Self::is_text),
            _ => false,
        }
    }
}

/// What stands between the two sides.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sign {
    Equal,
    OneWay,
    AtMost,
    AtLeast,
}

pub(crate) struct Equation {
    pub left: Expr,
    pub sign: Sign,
    pub right: Expr,
}

struct Parser<'a, F> {
    source: &'a str,
    rest: &'a [Token<'a>],
    depth: usize,
    resolve: F,
}

/// Parses an equation. `resolve` gives the term for a shape's id and a field's name.
pub(crate) fn parse<'a>(
    source: &'a str,
    tokens: &'a [Token<'a>],
    resolve: impl FnMut(&str, &str) -> Option<Term>,
) -> Result<Equation, Refusal> {
    let mut parser = Parser { source, rest: tokens, depth: 0, resolve };
    let left = parser.join()?;
    let sign = match parser.take(&["=", ":=", "<=", ">="]) {
        Some("=") => Sign::Equal,
        Some(":=") => Sign::OneWay,
        Some("<=") => Sign::AtMost,
        Some(_) => Sign::AtLeast,
        None if parser.is_at(&["<", ">"]) => {
            return Err(parser.error("only `if` can compare with < or >: use <=, >= or ="));
        }
        None => return Err(parser.error("expected = or :=, or in a check =, <= or >=")),
    };
    let right = parser.join()?;
    if parser.rest.is_empty() {
        Ok(Equation { left, sign, right })
    } else {
        Err(parser.error("expected the end"))
    }
}

fn one_or(mut items: Vec<Expr>, many: fn(Vec<Expr>) -> Expr) -> Expr {
    if items.len() == 1 { items.remove(0) } else { many(items) }
}

impl<'a, F: FnMut(&str, &str) -> Option<Term>> Parser<'a, F> {
    fn error(&self, problem: &str) -> Refusal {
        let at = self.rest.first().map_or(self.source.len(), |token| token.span.start);
        let is_digit = |char: char| char.is_ascii_digit();
        let (before, after) = self.source.split_at(at);
        let advice = match self.rest.first().map(|token| &token.kind) {
            Some(Kind::Symbol(",")) if before.ends_with(is_digit) && after[1..].starts_with(is_digit) => {
                " (write a number with a decimal point and no comma, like 1200.5)"
            }
            Some(Kind::Word(_)) if before.trim_end().ends_with(is_digit) => {
                " (write a length in millimetres, with no unit)"
            }
            _ => "",
        };
        error_at(self.source, at, &format!("{problem}{advice}"))
    }

    fn is_at(&self, symbols: &[&str]) -> bool {
        self.rest.first().is_some_and(|token| token.is_symbol(symbols))
    }

    fn take(&mut self, symbols: &[&str]) -> Option<&'a str> {
        let Kind::Symbol(symbol) = self.rest.first()?.kind else { return None };
        symbols.contains(&symbol).then(|| {
            self.rest = &self.rest[1..];
            symbol
        })
    }

    fn expect(&mut self, symbol: &str) -> Result<(), Refusal> {
        self.take(&[symbol]).map(drop).ok_or_else(|| self.error(&format!("expected {symbol}")))
    }

    fn separated(
        &mut self,
        by: &str,
        item: fn(&mut Self) -> Result<Expr, Refusal>,
    ) -> Result<Vec<Expr>, Refusal> {
        let mut items = vec![item(self)?];
        while self.take(&[by]).is_some() {
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn join(&mut self) -> Result<Expr, Refusal> {
        Ok(one_or(self.separated("&", Self::sum)?, Expr::Join))
    }

    fn sum(&mut self) -> Result<Expr, Refusal> {
        let mut terms = vec![self.product()?];
        while let Some(sign) = self.take(&["+", "-"]) {
            let term = self.product()?;
            terms.push(if sign == "-" { Expr::Negate(term.into()) } else { term });
        }
        Ok(one_or(terms, Expr::Sum))
    }

    fn product(&mut self) -> Result<Expr, Refusal> {
        let mut factors = vec![(false, self.nested()?)];
        while let Some(operator) = self.take(&["*", "/"]) {
            factors.push((operator == "/", self.nested()?));
        }
        Ok(if factors.len() == 1 { factors.remove(0).1 } else { Expr::Product(factors) })
    }

    fn nested(&mut self) -> Result<Expr, Refusal> {
        if self.depth > MAX_NESTING {
            let problem = format!("it is nested more than {MAX_NESTING} deep");
            return Err(Refusal { reason: Reason::Limit, ..self.error(&problem) });
        }
        self.depth += 1;
        let expr = match self.take(&["+", "-", "("]) {
            Some("+") => self.nested()?,
            Some("-") => Expr::Negate(self.nested()?.into()),
            Some(_) => self.join().and_then(|inner| self.expect(")").map(|()| inner))?,
            None => self.operand()?,
        };
        self.depth -= 1;
        Ok(expr)
    }

    fn operand(&mut self) -> Result<Expr, Refusal> {
        let expr = match self.rest.first().map(|token| &token.kind) {
            Some(Kind::Number(number)) => Expr::Number(*number),
            Some(Kind::Text(text)) => Expr::Text(text.clone()),
            Some(Kind::Attribute { shape, field, .. }) => {
                self.attribute(shape, field).ok_or_else(|| self.error("this attribute is not known"))?
            }
            Some(Kind::Word("min")) => return self.call(Function::Min),
            Some(Kind::Word("max")) => return self.call(Function::Max),
            Some(Kind::Word("abs")) => return self.call(Function::Abs),
            Some(Kind::Word("hypot")) => return self.call(Function::Hypot),
            Some(Kind::Word("sqrt")) => return self.call(Function::Sqrt),
            Some(Kind::Word("round")) => return self.call(Function::Round),
            Some(Kind::Word("if")) => return self.choice(),
            Some(Kind::Word(word)) => {
                let forms =
                    "an attribute, like V1.x or 'P-101'.y1, nor min, max, abs, sqrt, hypot, round or if";
                return Err(self.error(&format!("{word:.80} is neither {forms}")));
            }
            Some(Kind::Symbol(_)) | None => {
                return Err(self.error("expected a number, a text or an attribute"));
            }
        };
        self.rest = &self.rest[1..];
        Ok(expr)
    }

    fn attribute(&mut self, shape: &str, field: &str) -> Option<Expr> {
        let mut term = |field: &str| (self.resolve)(shape, field).map(Expr::Attribute);
        let Some((position, halves, size)) = shorthand(field) else { return term(field) };
        let position = term(position.name())?;
        if halves == 0 {
            return Some(position);
        }
        let share = Expr::Number(Fraction::new(halves.into(), 2)?);
        let size = term(size.name())?;
        let size = if halves == 2 { size } else { Expr::Product(vec![(false, size), (false, share)]) };
        Some(Expr::Sum(vec![position, size]))
    }

    fn call(&mut self, function: Function) -> Result<Expr, Refusal> {
        self.rest = &self.rest[1..];
        self.expect("(")?;
        let arguments = match function {
            Function::Abs | Function::Sqrt => vec![self.join()?],
            Function::Round => vec![self.join()?, self.next_argument("a step, as in round(A.x, 600)")?],
            _ => self.separated(",", Self::join)?,
        };
        self.expect(")")?;
        Ok(Expr::Call(function, arguments))
    }

    fn choice(&mut self) -> Result<Expr, Refusal> {
        const EXAMPLE: &str = "as in if(A.w <= 100, 20, 30)";
        self.rest = &self.rest[1..];
        self.expect("(")?;
        let left = self.join()?;
        let Some((_, allowed)) = COMPARISONS.into_iter().find(|(sign, _)| self.take(&[sign]).is_some())
        else {
            return Err(self.error(&format!("expected <, <=, =, >= or >, {EXAMPLE}")));
        };
        let (right, result) = (self.join()?, format!("a result, {EXAMPLE}"));
        let arguments = vec![left, right, self.next_argument(&result)?, self.next_argument(&result)?];
        self.expect(")")?;
        Ok(Expr::Call(Function::If(allowed), arguments))
    }

    fn next_argument(&mut self, what: &str) -> Result<Expr, Refusal> {
        self.take(&[","]).ok_or_else(|| self.error(&format!("expected a comma and {what}")))?;
        self.join()
    }
}
