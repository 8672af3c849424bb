//! Ticking values in lists, as a way to write a query. The text is all the state there is: a tick is a value in one of
//! the conditions that `and` joins at the top, and whatever else was typed stays as it was.

use crate::condition::{Condition, Subject, Test};
use crate::lexer::{Token, tokens};
use crate::parser::parse;
use crate::quoted;

/// The texts between the outermost `and`s, or the whole in brackets if an `or` joins it.
fn parts(query: &str) -> Vec<String> {
    if matches!(parse(query), Ok(Condition::Any(_))) && !is_bracketed(query) {
        return vec![format!("({})", query.trim())];
    }
    let (mut parts, mut start) = (Vec::new(), 0);
    for pair in outermost(query).windows(2) {
        if matches!(pair[0].1, Token::Word(word) | Token::Sign(word) if word.eq_ignore_ascii_case("and")) {
            parts.push(&query[start..pair[0].0]);
            start = pair[1].0;
        }
    }
    let parts = parts.into_iter().chain([&query[start..]]).map(str::trim);
    parts.filter(|part| !part.is_empty()).map(Into::into).collect()
}

fn is_bracketed(query: &str) -> bool {
    matches!(outermost(query)[..], [(_, Token::Sign("(")), (_, Token::End)])
}

/// The tokens that are in no brackets. An opening bracket stands for all up to its closing one.
fn outermost(query: &str) -> Vec<(usize, Token<'_>)> {
    let (mut tokens, mut depth) = (tokens(query).unwrap_or_default(), 0);
    tokens.retain(|(_, token)| {
        let is_outermost = depth == 0;
        depth += i32::from(*token == Token::Sign("(")) - i32::from(*token == Token::Sign(")"));
        is_outermost
    });
    tokens
}

fn values_in(part: &str, attribute: &str) -> Option<Vec<String>> {
    match parse(part).ok()? {
        Condition::Is(Subject::Kind, Test::Among(list)) if attribute == "kind" => Some(list.texts()),
        Condition::Is(Subject::Attribute(name), Test::Among(list)) if name == attribute => Some(list.texts()),
        _ => None,
    }
}

/// The values of `kind`, or of an attribute, that a query picks.
pub fn chosen(query: &str, attribute: &str) -> Vec<String> {
    parts(query).iter().find_map(|part| values_in(part, attribute)).unwrap_or_default()
}

/// A query that picks these values instead, or any value if none is given. It may be empty, and so may `query`.
/// The attribute's name is one plain word.
pub fn choosing(query: &str, attribute: &str, values: &[String]) -> String {
    let mut parts = parts(query);
    let choice = match values {
        [] => None,
        [value] => Some(format!("{attribute} = {}", quoted(value))),
        _ => Some(format!(
            "{attribute} in ({})",
            Vec::from_iter(values.iter().map(|it| quoted(it))).join(", ")
        )),
    };
    match parts.iter().position(|part| values_in(part, attribute).is_some()) {
        Some(place) => drop(parts.splice(place..=place, choice)),
        None => parts.extend(choice),
    }
    parts.join(" and ")
}
