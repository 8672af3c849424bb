//! Reading a query. `not` binds closer than `and`, and that closer than `or`.
//!
//! A word is a keyword only where one can stand, and a name alone is no condition. So a new keyword breaks no query.

use std::cmp::Ordering;

use wildmatch::WildMatch;

use crate::condition::{Condition, Constant, Reach, Region, Subject, Test, number_in};
use crate::lexer::{Token, tokens};
use crate::text::folded;
use crate::{Area, MAX_CONDITIONS, MAX_NESTING, MAX_QUERY_BYTES, QueryError};

type Read<T> = Result<T, QueryError>;

const ORDERS: [(&str, Ordering, bool); 4] = [
    ("<", Ordering::Less, false),
    ("<=", Ordering::Less, true),
    (">", Ordering::Greater, false),
    (">=", Ordering::Greater, true),
];

struct Parser<'a> {
    text: &'a str,
    tokens: Vec<(usize, Token<'a>)>,
    next: usize,
    conditions: usize,
}

pub fn parse(text: &str) -> Read<Condition> {
    if text.len() > MAX_QUERY_BYTES {
        let cause = format!("a query is at most {} KiB", MAX_QUERY_BYTES >> 10);
        return Err(QueryError::at(text, text.floor_char_boundary(MAX_QUERY_BYTES), cause));
    }
    let mut parser = Parser { text, tokens: tokens(text)?, next: 0, conditions: 0 };
    let condition = parser.any(0)?;
    match parser.peek(0) {
        Token::End => Ok(condition),
        Token::Sign(")") => Err(parser.error("this bracket closes nothing")),
        Token::Sign(",") => {
            Err(parser.error("a list is written as kind in (valve, pump), and a number as 1200.5"))
        }
        _ => Err(parser.expected("“and” or “or” between two conditions")),
    }
}

fn joined(mut parts: Vec<Condition>, join: fn(Vec<Condition>) -> Condition) -> Condition {
    if parts.len() == 1 { parts.remove(0) } else { join(parts) }
}

impl<'a> Parser<'a> {
    fn peek(&self, ahead: usize) -> &Token<'a> {
        self.tokens.get(self.next + ahead).map_or(&Token::End, |(_, token)| token)
    }

    fn is(&self, ahead: usize, wanted: &str) -> bool {
        matches!(self.peek(ahead), Token::Word(it) | Token::Sign(it) if it.eq_ignore_ascii_case(wanted))
    }

    fn take(&mut self, wanted: &str) -> bool {
        let is_next = self.is(0, wanted);
        self.next += usize::from(is_next);
        is_next
    }

    fn error_at(&self, token: usize, cause: impl Into<String>) -> QueryError {
        QueryError::at(self.text, self.tokens[token].0, cause)
    }

    fn error(&self, cause: impl Into<String>) -> QueryError {
        self.error_at(self.next, cause)
    }

    fn expected(&self, what: &str) -> QueryError {
        self.error(match self.tokens.get(self.next + 1) {
            Some((end, _)) => {
                format!("expected {what}, not “{:.40}”", self.text[self.tokens[self.next].0..*end].trim_end())
            }
            None => format!("expected {what}"),
        })
    }

    fn require(&mut self, wanted: &str, what: &str) -> Read<()> {
        if self.take(wanted) { Ok(()) } else { Err(self.expected(what)) }
    }

    fn several<T>(&mut self, between: &str, mut read: impl FnMut(&mut Self) -> Read<T>) -> Read<Vec<T>> {
        let mut items = vec![read(self)?];
        while self.take(between) && !(between == "," && self.is(0, ")")) {
            items.push(read(self)?);
        }
        Ok(items)
    }

    fn any(&mut self, depth: usize) -> Read<Condition> {
        let all =
            |parser: &mut Self| Ok(joined(parser.several("and", |it| it.factor(depth))?, Condition::All));
        Ok(joined(self.several("or", all)?, Condition::Any))
    }

    fn factor(&mut self, depth: usize) -> Read<Condition> {
        if depth == MAX_NESTING && (self.is(0, "not") || self.is(0, "(")) {
            return Err(self.error(format!("brackets and “not” nest at most {MAX_NESTING} deep")));
        }
        if self.take("not") {
            return Ok(self.factor(depth + 1)?.negated_if(true));
        }
        if self.take("(") {
            let inner = self.any(depth + 1)?;
            return self.require(")", "“and”, “or” or a closing bracket").map(|()| inner);
        }
        self.conditions += 1;
        if self.conditions > MAX_CONDITIONS {
            return Err(self.error(format!(
                "a query has at most {MAX_CONDITIONS} conditions. A list, such as id in (V1, V2), counts as one"
            )));
        }
        self.simple()
    }

    /// Takes a keyword that starts a condition, unless it is the name of an attribute that is being compared.
    fn take_opening(&mut self, keyword: &str) -> bool {
        !matches!(self.peek(1), Token::Sign(sign) if *sign != "(") && self.take(keyword)
    }

    fn simple(&mut self) -> Read<Condition> {
        if self.take_opening("has") {
            return Ok(Condition::Is(self.bracketed(Self::subject)?, Test::Has));
        }
        if self.take_opening("mentions") {
            return Ok(Condition::mentions(&self.bracketed(Self::constant)?.text));
        }
        for (keyword, reach) in [("touches", Reach::Touches), ("inside", Reach::Inside)] {
            if self.take_opening(keyword) {
                return Ok(Condition::Place(reach, self.bracketed(Self::region)?));
            }
        }
        if matches!(self.peek(0), Token::Word(word) if number_in(word).is_some()) {
            return Err(self.error("the attribute comes first, as in bore >= 100 or bore between 50 and 100"));
        }
        let subject = self.subject()?;
        self.comparison(subject)
    }

    /// Reads something that may be in brackets.
    fn bracketed<T>(&mut self, read: impl FnOnce(&mut Self) -> Read<T>) -> Read<T> {
        let (is_open, item) = (self.take("("), read(self)?);
        if is_open {
            self.require(")", "a closing bracket")?;
        }
        Ok(item)
    }

    fn subject(&mut self) -> Read<Subject> {
        let name = match self.peek(0) {
            Token::Word(name) if !self.is(0, "and") && !self.is(0, "or") => *name,
            Token::Quoted(name) => name,
            _ => return Err(self.expected("a condition, such as system = \"ballast\"")),
        };
        let subject = match name {
            "id" => Subject::Id,
            "kind" => Subject::Kind,
            "freeze" if self.is(0, name) => Subject::Freeze,
            _ => Subject::Attribute(name.into()),
        };
        self.next += 1;
        Ok(subject)
    }

    fn comparison(&mut self, subject: Subject) -> Read<Condition> {
        let is = |test| Condition::Is(subject.clone(), test);
        let equal = |constant| is(Test::Among([constant].into_iter().collect()));
        if let Some(&(_, side, or_equal)) = ORDERS.iter().find(|(sign, ..)| self.take(sign)) {
            return Ok(is(Test::Beyond(side, or_equal, self.bound()?)));
        }
        if let Some(sign) = ["=", "!="].into_iter().find(|sign| self.take(sign)) {
            return Ok(equal(self.constant()?).negated_if(sign == "!="));
        }
        let (has_is, is_negated) = (self.take("is"), self.take("not"));
        let condition = if self.take("in") {
            is(Test::Among(self.bracketed(|it| it.several(",", Self::constant))?.into_iter().collect()))
        } else if self.take("between") {
            let low = self.bound()?;
            self.require("and", "“and”, as in bore between 50 and 100")?;
            let sides = [(Ordering::Greater, low), (Ordering::Less, self.bound()?)];
            Condition::All(sides.map(|(side, bound)| is(Test::Beyond(side, true, bound))).into())
        } else if self.take("contains") {
            is(Test::Contains(folded(&self.constant()?.text)))
        } else if self.take("like") {
            is(Test::Like(WildMatch::new(&folded(&self.constant()?.text))))
        } else if !has_is {
            return Err(self.expected("=, !=, <, <=, >, >=, in, between, contains, like or is"));
        } else if self.take("error") {
            is(Test::Error)
        } else if self.take("empty") || self.take("null") || self.take("missing") {
            is(Test::Has).negated_if(true)
        } else {
            equal(self.constant()?)
        };
        Ok(condition.negated_if(is_negated))
    }

    /// A text in quotes, or else the words up to the next sign, `and` or `or`.
    fn constant(&mut self) -> Read<Constant> {
        if let Token::Quoted(text) = self.peek(0).clone() {
            self.next += 1;
            let number = number_in(&text).filter(|_| !text.contains(','));
            return Ok(Constant { number, text, is_quoted: true });
        }
        let (first, mut words) = (self.next, Vec::new());
        while let &Token::Word(word) = self.peek(0)
            && !["and", "or", "not"].iter().any(|keyword| self.is(0, keyword))
        {
            words.push(word);
            self.next += 1;
        }
        // Otherwise a condition that lacks its `and` would pass for part of a value.
        let keywords = ["has", "mentions", "touches", "inside", "contains", "like", "between", "is", "in"];
        let is_keyword = |word: &&str| keywords.iter().any(|it| it.eq_ignore_ascii_case(word));
        if let Some(place) = words.iter().skip(1).position(is_keyword) {
            return Err(self.error_at(
                first + 1 + place,
                "put “and” or “or” between conditions, or this value in quotes",
            ));
        }
        if words.is_empty() {
            return Err(self.expected("a number or a text"));
        }
        let text = words.join(" ");
        Ok(Constant { number: number_in(&text), text, is_quoted: false })
    }

    /// What something is above or below. A number that is mistyped must not pass for a text, which no number is above.
    fn bound(&mut self) -> Read<Constant> {
        match (self.next, self.constant()?) {
            (first, Constant { number: None, is_quoted: false, text }) => Err(self.error_at(
                first,
                format!("“{text:.40}” is not a number, such as 1200.5 or 2 m. A text to compare with goes in quotes"),
            )),
            (_, constant) => Ok(constant),
        }
    }

    fn region(&mut self) -> Read<Region> {
        let (first, mut parts) = (self.next, self.several(",", Self::constant)?);
        match parts.iter().map(|part| part.number).collect::<Vec<_>>()[..] {
            [_] => Ok(Region::Shape(parts.remove(0).text)),
            [Some(x1), Some(y1), Some(x2), Some(y2)] => Ok(Region::Area(Area::between([[x1, y1], [x2, y2]]))),
            _ => {
                Err(self
                    .error_at(first, "a region is a shape's id, or two opposite corners as X1, Y1, X2, Y2"))
            }
        }
    }
}
