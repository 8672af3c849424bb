//! An equation with its shapes and its last constant taken out.
//!
//! `B.x = A.right + 50` is the template `_0.x = _1.right`, the shapes B and A, and a gap of 50. A layout has
//! few templates, so each is parsed and stored once, and the author's spelling comes back in an export.

use std::fmt::Write;

use loft_solver::{Relation, format_mm};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::lexer::{Kind, Token, quoted, template_tokens, tokens};
use super::parser::{Term, parse};
use crate::bounds::{clipped, clipped_if_any};
use crate::value::read_formatted_mm;
use crate::{Field, Refusal};

/// A shape, by its place among those that a template names, and the name of a field.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slotted(pub usize, pub String);

/// The form of an equation, shared by constraints that differ only in their shapes and one constant.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Template {
    /// The equation, with `_0`, `_1` and so on for its shapes.
    pub text: String,
    /// The adjustable terms, if its author listed them.
    #[serde(deserialize_with = "clipped_if_any")]
    pub adjust: Option<Vec<Slotted>>,
    /// The term that it computes at first, if its author chose one.
    pub computes: Option<Slotted>,
    /// The further attributes that hold text.
    #[serde(deserialize_with = "clipped")]
    pub texts: Vec<Slotted>,
}

/// How a template ends when its whole right side is the gap.
const BARE_GAP: &str = "= 0";

pub(crate) fn slot_of(placeholder: &str) -> Option<usize> {
    placeholder.strip_prefix('_')?.parse().ok().filter(|&slot| slot < Relation::MAX_TERMS)
}

/// `source` up to `end`, with each attribute rewritten from its shape's id, its field, and the text after the id.
fn rewrite(
    source: &str,
    tokens: &[Token],
    end: usize,
    mut attribute: impl FnMut(&mut String, &str, &str, &str),
) -> String {
    let (mut output, mut done) = (String::with_capacity(end + 16), 0);
    for token in tokens {
        if let Kind::Attribute { shape, shape_end, field } = &token.kind {
            output += &source[done..token.span.start];
            attribute(&mut output, shape, field, &source[*shape_end..token.span.end]);
            done = token.span.end;
        }
    }
    output + &source[done..end]
}

impl Template {
    /// What it takes to store.
    pub(crate) fn size_bytes(&self) -> usize {
        postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default())
            .expect("it is plain data")
    }

    /// The term that one of its attributes is.
    pub fn term(&self, slot: usize, field: &str) -> Term {
        (slot, Field::named(field, self.texts.iter().any(|text| text.0 == slot && text.1 == field)))
    }

    /// The terms in `adjust` and `computes`.
    pub(crate) fn named(&self) -> impl Iterator<Item = Term> {
        self.adjust.iter().flatten().chain(&self.computes).map(|Slotted(slot, field)| self.term(*slot, field))
    }

    /// The equation for a template that compiles. `names` gives a shape's id, and any new name for its field.
    pub(crate) fn fill<S: AsRef<str>>(
        &self,
        names: impl Fn(usize, &str) -> (S, Option<String>),
        gap: i64,
    ) -> String {
        let tokens = template_tokens(&self.text).expect("the template compiled");
        let text = rewrite(&self.text, &tokens, self.text.len(), |output, shape, field, typed| {
            let (shape, renamed) = names(slot_of(shape).expect("the template compiled"), field);
            *output += &quoted(shape.as_ref());
            match renamed {
                Some(field) => output.extend([".", &quoted(&field)]),
                None => *output += typed,
            }
        });
        match text.strip_suffix(BARE_GAP) {
            _ if gap == 0 => text,
            Some(left) => format!("{left}= {}", format_mm(gap)),
            None => format!("{text} {} {}", if gap < 0 { '-' } else { '+' }, format_mm(gap.abs())),
        }
    }
}

/// An equation as its author typed it.
pub struct Statement<'a> {
    source: &'a str,
    tokens: Vec<Token<'a>>,
}

impl<'a> Statement<'a> {
    /// Splits it into tokens.
    pub fn new(source: &'a str) -> Result<Self, Refusal> {
        Ok(Self { source, tokens: tokens(source)? })
    }

    /// The attributes named, as (shape, field), in order.
    pub fn attributes(&self) -> impl Iterator<Item = (&str, &str)> {
        self.tokens.iter().filter_map(|token| match &token.kind {
            Kind::Attribute { shape, field, .. } => Some((shape.as_ref(), field.as_ref())),
            _ => None,
        })
    }

    /// Its text with some attributes replaced, or `None` if `replacement` gives nothing for any. That is given a shape and a
    /// field. The left of a `:=` stays.
    pub fn replacing(&self, replacement: impl Fn(&str, &str) -> Option<String>) -> Option<String> {
        let (mut text, mut done) = (String::new(), 0);
        for token in self.tokens.iter().skip(self.is_one_way().into()) {
            if let Kind::Attribute { shape, field, .. } = &token.kind
                && let Some(new) = replacement(shape, field)
            {
                text.extend([
                    &self.source[std::mem::replace(&mut done, token.span.end)..token.span.start],
                    &new,
                ]);
            }
        }
        (done > 0).then(|| text + &self.source[done..])
    }

    /// Whether it is a one-way formula.
    pub fn is_one_way(&self) -> bool {
        self.has_symbol(":=")
    }

    /// The same as the rule of a check, which has `=` for `:=`.
    pub fn as_rule(&self) -> String {
        let mut rule = self.source.to_owned();
        if let Some(sign) = self.tokens.iter().find(|token| matches!(token.kind, Kind::Symbol(":="))) {
            rule.replace_range(sign.span.clone(), "=");
        }
        rule
    }

    /// Whether it has a text or joins texts.
    pub fn has_text(&self) -> bool {
        self.has_symbol("&") || self.tokens.iter().any(|token| matches!(token.kind, Kind::Text(_)))
    }

    fn has_symbol(&self, wanted: &str) -> bool {
        self.tokens.iter().any(|token| matches!(token.kind, Kind::Symbol(symbol) if symbol == wanted))
    }

    /// Finds mistakes of grammar, with their place in the text as typed.
    pub fn check_grammar(&self) -> Result<(), Refusal> {
        parse(self.source, &self.tokens, |_, _| Some((0, Field::X))).map(drop)
    }

    /// The template's text and the gap. A shape that is not in `shapes` has its attributes replaced by 0.
    pub fn template_text(&self, shapes: &[&str], numeric: bool) -> (String, i64) {
        let (end, ending, gap) = self.gap().filter(|_| numeric).unwrap_or((self.source.len(), "", 0));
        let text = rewrite(self.source, &self.tokens, end, |output, shape, _, field| {
            match shapes.iter().position(|&known| known == shape) {
                Some(slot) => {
                    push_placeholder(output, slot);
                    *output += field;
                }
                None => output.push('0'),
            }
        });
        (text + ending, gap)
    }

    /// Its text with other ids for its shapes, unless `rename` lacks one.
    pub(crate) fn renamed(&self, rename: impl Fn(&str) -> Option<String>) -> Option<String> {
        // Where the text makes no sense, an id may run into what stands before it.
        let runs_in = |[before, token]: &[Token; 2]| {
            matches!(
                (&before.kind, &token.kind),
                (Kind::Word(_) | Kind::Attribute { .. }, Kind::Attribute { .. })
            ) && before.span.end == token.span.start
                && !self.source[..before.span.end].ends_with('\'')
        };
        let mut names = SmallVec::<[&str; 4]>::from_iter(self.attributes().map(|(shape, _)| shape));
        names.sort_unstable();
        names.dedup();
        (names.len() <= Relation::MAX_TERMS && !self.tokens.array_windows().any(runs_in)).then_some(())?;
        let renamed: SmallVec<[String; 4]> = names.iter().map(|it| rename(it)).collect::<Option<_>>()?;
        Some(rewrite(self.source, &self.tokens, self.source.len(), |output, shape, _, field| {
            output.extend([&*quoted(&renamed[names.partition_point(|it| *it < shape)]), field])
        }))
    }

    /// The same as [`last_constant`], unless the sign is the constant's own.
    fn gap(&self) -> Option<(usize, &'static str, i64)> {
        let is_added = || matches!(&self.tokens[..], [.., operand, _, _] if !matches!(operand.kind, Kind::Symbol(it) if it != ")"));
        last_constant(self.source).filter(|it| it.1 == BARE_GAP || is_added())
    }
}

#[inline]
pub(super) fn push_placeholder(text: &mut String, slot: usize) {
    match slot {
        ..10 => text.extend(['_', char::from(b'0' + slot as u8)]),
        _ => write!(text, "_{slot}").expect("a string takes any text"),
    }
}

/// Where a last constant starts, what replaces it, and its value, if `fill` would spell it the same.
#[inline]
pub(super) fn last_constant(source: &str) -> Option<(usize, &'static str, i64)> {
    let length = source.bytes().rev().position(|it| !matches!(it, b'0'..=b'9' | b'.' | b'-'))?;
    let (before, number) = source.split_at(source.len() - length);
    let (before, gap) = (before.strip_suffix(' ')?, read_formatted_mm(number).filter(|&it| it != 0)?);
    if let Some(left) = before.strip_suffix('=') {
        return Some((left.len(), BARE_GAP, gap));
    }
    let signed = before
        .strip_suffix(" +")
        .map(|rest| (rest, gap))
        .or(before.strip_suffix(" -").map(|rest| (rest, -gap)));
    signed.filter(|_| gap > 0).map(|(rest, gap)| (rest.len(), "", gap))
}
