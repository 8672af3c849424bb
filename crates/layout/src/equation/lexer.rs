//! The tokens of an equation, and the names of attributes.

use std::borrow::Cow;
use std::ops::Range;

use loft_solver::Fraction;

use crate::value::parse_decimal;
use crate::{Reason, Refusal};

#[derive(Clone, Debug)]
pub(crate) enum Kind<'a> {
    Number(Fraction),
    Text(String),
    /// `shape_end` is where the shape's id ends in the equation.
    Attribute {
        shape: Cow<'a, str>,
        shape_end: usize,
        field: Cow<'a, str>,
    },
    Word(&'a str),
    Symbol(&'a str),
}

#[derive(Clone, Debug)]
pub(crate) struct Token<'a> {
    pub kind: Kind<'a>,
    pub span: Range<usize>,
}

impl Token<'_> {
    pub fn is_symbol(&self, symbols: &[&str]) -> bool {
        matches!(self.kind, Kind::Symbol(symbol) if symbols.contains(&symbol))
    }
}

/// The place of the sign between two sides: the first that is outside all brackets.
pub(super) fn sign_in(tokens: &[Token]) -> Option<usize> {
    let mut depth = 0;
    tokens.iter().position(|token| {
        depth += i32::from(token.is_symbol(&["("])) - i32::from(token.is_symbol(&[")"]));
        depth == 0 && token.is_symbol(&["=", ":=", "<=", ">=", "<", ">"])
    })
}

/// A refusal that points at a byte of the equation.
pub(crate) fn error_at(source: &str, at: usize, problem: &str) -> Refusal {
    Refusal::malformed(format!("{problem}, at column {}", source[..at].chars().count() + 1))
}

#[inline]
fn identifier_length(text: &str) -> usize {
    const IS_LETTER: [bool; 256] = {
        let (mut table, mut byte) = ([false; 256], 0u8);
        while byte.is_ascii() {
            table[byte as usize] = byte.is_ascii_alphanumeric() || byte == b'_';
            byte += 1;
        }
        table
    };
    if text.as_bytes().first().is_some_and(u8::is_ascii_digit) {
        return 0;
    }
    text.bytes().position(|byte| !IS_LETTER[byte as usize]).unwrap_or(text.len())
}

/// Reads an identifier or a quoted name from the start of `text`, and says how many bytes it took.
#[inline]
pub(super) fn name(text: &str) -> Option<(Cow<'_, str>, usize)> {
    match identifier_length(text) {
        0 => quoted_name(text),
        length => Some((text[..length].into(), length)),
    }
}

fn quoted_name(text: &str) -> Option<(Cow<'_, str>, usize)> {
    let mut end = 0;
    while text[end..].starts_with('\'') {
        end += text[end + 1..].find('\'')? + 2;
    }
    let inner = text.get(1..end.checked_sub(1)?)?;
    Some((if inner.contains('\'') { inner.replace("''", "'").into() } else { inner.into() }, end))
}

pub(crate) fn quoted(name: &str) -> Cow<'_, str> {
    if identifier_length(name) == name.len() {
        name.into()
    } else {
        format!("'{}'", name.replace('\'', "''")).into()
    }
}

/// Names an attribute as equations and edits do, such as `V1.x` or `'P-101'.y1`.
pub fn attribute_name(shape: &str, field: &str) -> String {
    [&*quoted(shape), ".", &*quoted(field)].concat()
}

/// The shape and field in an attribute's name.
pub fn split_attribute(text: &str) -> Result<(Cow<'_, str>, Cow<'_, str>), Refusal> {
    let parts = name(text).and_then(|(shape, length)| {
        let field = text[length..].strip_prefix('.').filter(|field| !field.is_empty())?;
        let whole = name(field).filter(|(_, length)| *length == field.len());
        Some((shape, whole.map_or(field.into(), |(field, _)| field)))
    });
    parts.ok_or_else(|| {
        Refusal::malformed(format!("{text:.80} does not name an attribute, as V1.x and 'P-101'.y1 do"))
    })
}

fn number_length(text: &str) -> usize {
    let digits = |text: &str| text.bytes().take_while(|byte| byte.is_ascii_digit() || *byte == b'.').count();
    let mantissa = digits(text);
    let exponent =
        text[mantissa..].strip_prefix(['e', 'E']).map(|rest| rest.strip_prefix(['+', '-']).unwrap_or(rest));
    exponent.filter(|rest| digits(rest) > 0).map_or(mantissa, |rest| text.len() - rest.len() + digits(rest))
}

/// Why a text does not start with a name.
fn no_name(text: &str, otherwise: &'static str) -> &'static str {
    match text.chars().next() {
        Some('\'') => "this quote is never closed",
        Some(letter) if letter.is_alphabetic() => {
            "a name with letters beyond A to Z goes in single quotes, as in A.'größe'"
        }
        _ => otherwise,
    }
}

fn token(rest: &str, at: usize) -> Result<(Kind<'_>, usize), &'static str> {
    match rest.as_bytes()[0] {
        b'0'..=b'9' | b'.' => {
            let length = number_length(rest);
            let number = parse_decimal(&rest[..length]).ok_or("this is not a number, or is too large")?;
            Ok((Kind::Number(number), length))
        }
        b'"' => {
            let mut strings = serde_json::Deserializer::from_str(rest).into_iter::<String>();
            let text =
                strings.next().and_then(Result::ok).ok_or("this text is not a complete JSON string")?;
            Ok((Kind::Text(text), strings.byte_offset()))
        }
        b':' if rest.starts_with(":=") => Ok((Kind::Symbol(&rest[..2]), 2)),
        b'<' | b'>' if rest[1..].starts_with('=') => Ok((Kind::Symbol(&rest[..2]), 2)),
        _ if rest.starts_with('≤') => Ok((Kind::Symbol("<="), '≤'.len_utf8())),
        _ if rest.starts_with('≥') => Ok((Kind::Symbol(">="), '≥'.len_utf8())),
        b'=' | b'<' | b'>' | b'+' | b'-' | b'*' | b'/' | b'&' | b'(' | b')' | b',' => {
            Ok((Kind::Symbol(&rest[..1]), 1))
        }
        _ => {
            let (shape, length) = name(rest).ok_or_else(|| no_name(rest, "this character cannot be here"))?;
            let Some(after) = rest[length..].strip_prefix('.') else {
                return Ok((Kind::Word(&rest[..length]), length));
            };
            let (field, more) =
                name(after).ok_or_else(|| no_name(after, "an attribute's name must follow the dot"))?;
            Ok((Kind::Attribute { shape, shape_end: at + length, field }, length + 1 + more))
        }
    }
}

pub(crate) fn tokens(source: &str) -> Result<Vec<Token<'_>>, Refusal> {
    tokens_within(source, super::MAX_EQUATION_BYTES)
}

/// A template's placeholders may be longer than the ids that were typed, by up to three bytes in four.
pub(crate) fn template_tokens(text: &str) -> Result<Vec<Token<'_>>, Refusal> {
    tokens_within(text, 2 * super::MAX_EQUATION_BYTES)
}

fn tokens_within(source: &str, most_bytes: usize) -> Result<Vec<Token<'_>>, Refusal> {
    if source.len() > most_bytes {
        return Err(Refusal::new(
            Reason::Limit,
            format!("it is longer than {} bytes", super::MAX_EQUATION_BYTES),
        ));
    }
    let mut found = Vec::with_capacity(8);
    let mut rest = source.trim_start();
    while !rest.is_empty() {
        let at = source.len() - rest.len();
        let (kind, length) = token(rest, at).map_err(|problem| error_at(source, at, problem))?;
        found.push(Token { kind, span: at..at + length });
        rest = rest[length..].trim_start();
    }
    Ok(found)
}
