//! The equation grammar. Chains of operators are flat lists and nesting is limited, so recursion is bounded.
//!
//! ```text
//! equation = join ("=" | ":=") join
//! rule     = join ("=" | "<=" | ">=") join
//! join     = sum {"&" sum}
//! sum      = product {("+" | "-") product}
//! product  = factor {("*" | "/") factor}
//! factor   = ("-" | "+") factor | number | string | "(" join ")" | function "(" join {"," join} ")" | id "." id
//!          | "if" "(" join ("<" | "<=" | "=" | ">=" | ">") join "," join "," join ")"
//! ```

use std::borrow::Cow;
use std::cmp::Ordering;

use crate::number::{self, Number};

const MAX_DEPTH: usize = 256;

/// An attribute as it is written.
pub struct Name<'a> {
    pub shape: Cow<'a, str>,
    pub attr: Cow<'a, str>,
}

pub enum Expr<'a> {
    Number(Number),
    Text(String),
    Name(Name<'a>),
    Negate(Box<Expr<'a>>),
    Invert(Box<Expr<'a>>),
    Abs(Box<Expr<'a>>),
    Sum(Vec<Expr<'a>>),
    Product(Vec<Expr<'a>>),
    Min(Vec<Expr<'a>>),
    Max(Vec<Expr<'a>>),
    Hypot(Vec<Expr<'a>>),
    Sqrt(Box<Expr<'a>>),
    /// A number and a step.
    Round(Vec<Expr<'a>>),
    /// The orders in which the first two parts choose the third. Otherwise it is the fourth.
    If(&'static [Ordering], Vec<Expr<'a>>),
    Join(Vec<Expr<'a>>),
}

impl<'a> Expr<'a> {
    /// Adds every name in this expression to `names`.
    pub fn collect_names<'e>(&'e self, names: &mut Vec<&'e Name<'a>>) {
        match self {
            Expr::Number(_) | Expr::Text(_) => {}
            Expr::Name(name) => names.push(name),
            Expr::Negate(inner) | Expr::Invert(inner) | Expr::Abs(inner) | Expr::Sqrt(inner) => {
                inner.collect_names(names)
            }
            Expr::Sum(parts)
            | Expr::Product(parts)
            | Expr::Min(parts)
            | Expr::Max(parts)
            | Expr::Hypot(parts)
            | Expr::Round(parts)
            | Expr::If(_, parts)
            | Expr::Join(parts) => {
                parts.iter().for_each(|part| part.collect_names(names));
            }
        }
    }
}

pub struct Equation<'a> {
    pub left: Expr<'a>,
    pub one_way: bool,
    pub right: Expr<'a>,
}

pub fn equation(text: &str) -> Result<Equation<'_>, String> {
    let mut parser = Parser { rest: text, depth: 0 };
    let left = parser.join()?;
    let one_way = parser.eat(":=");
    if !one_way {
        parser.expect("=")?;
    }
    let right = parser.join()?;
    parser.end()?;
    Ok(Equation { left, one_way, right })
}

/// The two sides of a check, and how the left may compare with the right besides being equal.
pub fn rule(text: &str) -> Result<(Expr<'_>, Ordering, Expr<'_>), String> {
    let mut parser = Parser { rest: text, depth: 0 };
    let left = parser.join()?;
    let allowed = if parser.eat("<=") || parser.eat("≤") {
        Ordering::Less
    } else if parser.eat(">=") || parser.eat("≥") {
        Ordering::Greater
    } else {
        parser.expect("=").map(|()| Ordering::Equal)?
    };
    let right = parser.join()?;
    parser.end().map(|()| (left, allowed, right))
}

pub fn name(text: &str) -> Result<Name<'_>, String> {
    let mut parser = Parser { rest: text, depth: 0 };
    let shape = parser.id()?;
    let name = parser.attr_of(shape)?;
    parser.end()?;
    Ok(name)
}

type Parsed<'a> = Result<Expr<'a>, String>;

struct Parser<'a> {
    rest: &'a str,
    depth: usize,
}

impl<'a> Parser<'a> {
    fn join(&mut self) -> Parsed<'a> {
        let mut parts = vec![self.sum()?];
        while self.eat("&") {
            parts.push(self.sum()?);
        }
        Ok(single_or(parts, Expr::Join))
    }

    fn sum(&mut self) -> Parsed<'a> {
        self.chain(Self::product, ["+", "-"], Expr::Negate).map(|parts| single_or(parts, Expr::Sum))
    }

    fn product(&mut self) -> Parsed<'a> {
        self.chain(Self::factor, ["*", "/"], Expr::Invert).map(|parts| single_or(parts, Expr::Product))
    }

    /// Operands joined by an operator or its opposite, with those after the opposite wrapped in `reverse`.
    fn chain(
        &mut self,
        operand: fn(&mut Self) -> Parsed<'a>,
        [operator, opposite]: [&str; 2],
        reverse: fn(Box<Expr<'a>>) -> Expr<'a>,
    ) -> Result<Vec<Expr<'a>>, String> {
        let mut parts = vec![operand(self)?];
        loop {
            if self.eat(operator) {
                parts.push(operand(self)?);
            } else if self.eat(opposite) {
                parts.push(reverse(Box::new(operand(self)?)));
            } else {
                return Ok(parts);
            }
        }
    }

    fn factor(&mut self) -> Parsed<'a> {
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            return Err(format!("nested more than {MAX_DEPTH} deep"));
        }
        let factor = if self.eat("-") {
            Expr::Negate(Box::new(self.factor()?))
        } else if self.eat("+") {
            self.factor()?
        } else if self.eat("(") {
            let inner = self.join()?;
            self.expect(")")?;
            inner
        } else if self.rest.starts_with('"') {
            self.string()?
        } else if self.rest.starts_with(|c: char| c.is_ascii_digit() || c == '.') {
            self.number()?
        } else {
            let id = self.id()?;
            if self.eat("(") { self.call(&id)? } else { Expr::Name(self.attr_of(id)?) }
        };
        self.depth -= 1;
        Ok(factor)
    }

    fn call(&mut self, function: &str) -> Parsed<'a> {
        let mut arguments = vec![self.join()?];
        let orders = if function == "if" { self.comparison()? } else { &[] };
        if !orders.is_empty() {
            arguments.push(self.join()?);
        }
        while self.eat(",") {
            arguments.push(self.join()?);
        }
        self.expect(")")?;
        match (function, arguments.len()) {
            ("min", _) => Ok(Expr::Min(arguments)),
            ("max", _) => Ok(Expr::Max(arguments)),
            ("hypot", _) => Ok(Expr::Hypot(arguments)),
            ("round", 2) => Ok(Expr::Round(arguments)),
            ("if", 4) => Ok(Expr::If(orders, arguments)),
            ("sqrt", 1) => Ok(Expr::Sqrt(Box::new(arguments.remove(0)))),
            ("abs", 1) => Ok(Expr::Abs(Box::new(arguments.remove(0)))),
            (_, count) => Err(format!("there is no function {function} of {count} arguments")),
        }
    }

    fn comparison(&mut self) -> Result<&'static [Ordering], String> {
        use Ordering::{Equal, Greater, Less};
        let signs: [(&str, &[Ordering]); 7] = [
            ("<=", &[Less, Equal]),
            ("≤", &[Less, Equal]),
            (">=", &[Greater, Equal]),
            ("≥", &[Greater, Equal]),
            ("<", &[Less]),
            (">", &[Greater]),
            ("=", &[Equal]),
        ];
        let found = signs.into_iter().find(|(sign, _)| self.eat(sign));
        found.map(|(_, orders)| orders).ok_or_else(|| self.expected("a comparison"))
    }

    fn string(&mut self) -> Parsed<'a> {
        let mut strings = serde_json::Deserializer::from_str(self.rest).into_iter::<String>();
        let Some(Ok(text)) = strings.next() else { return Err(self.expected("a JSON string")) };
        self.rest = &self.rest[strings.byte_offset()..];
        Ok(Expr::Text(text))
    }

    fn number(&mut self) -> Parsed<'a> {
        let mut previous = ' ';
        let digits = self.take_while(|c| {
            let signs_exponent = matches!(c, '+' | '-') && matches!(previous, 'e' | 'E');
            previous = c;
            c.is_ascii_digit() || matches!(c, '.' | 'e' | 'E') || signs_exponent
        });
        number::parse(digits).map(Expr::Number)
    }

    fn attr_of(&mut self, shape: Cow<'a, str>) -> Result<Name<'a>, String> {
        self.expect(".")?;
        Ok(Name { shape, attr: self.id()? })
    }

    fn id(&mut self) -> Result<Cow<'a, str>, String> {
        if self.eat("'") {
            let mut id = String::new();
            loop {
                id.push_str(self.take_while(|c| c != '\''));
                self.expect("'")?;
                let Some(rest) = self.rest.strip_prefix('\'') else { return Ok(id.into()) };
                self.rest = rest;
                id.push('\'');
            }
        }
        if !self.rest.starts_with(|c: char| c.is_ascii_alphabetic() || c == '_') {
            return Err(self.expected("a name"));
        }
        Ok(self.take_while(|c| c.is_ascii_alphanumeric() || c == '_').into())
    }

    fn take_while(&mut self, mut wanted: impl FnMut(char) -> bool) -> &'a str {
        let (taken, rest) = self.rest.split_at(self.rest.find(|c| !wanted(c)).unwrap_or(self.rest.len()));
        self.rest = rest;
        taken
    }

    /// Skips blanks, and then `token` if it is next.
    fn eat(&mut self, token: &str) -> bool {
        self.rest = self.rest.trim_start();
        self.rest.strip_prefix(token).map(|rest| self.rest = rest).is_some()
    }

    fn expect(&mut self, token: &str) -> Result<(), String> {
        if self.eat(token) { Ok(()) } else { Err(self.expected(token)) }
    }

    fn end(&self) -> Result<(), String> {
        if self.rest.trim().is_empty() { Ok(()) } else { Err(self.expected("the end")) }
    }

    fn expected(&self, what: &str) -> String {
        match self.rest.chars().take(20).collect::<String>() {
            here if here.is_empty() => format!("expected {what} at the end"),
            here => format!("expected {what} at `{here}`"),
        }
    }
}

fn single_or<'a>(mut parts: Vec<Expr<'a>>, combine: fn(Vec<Expr<'a>>) -> Expr<'a>) -> Expr<'a> {
    if parts.len() == 1 { parts.remove(0) } else { combine(parts) }
}
