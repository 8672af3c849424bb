//! Splitting a query into words, texts in quotes, and signs. Each sign has the spellings that people bring with them.

use crate::QueryError;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Token<'a> {
    Word(&'a str),
    Quoted(String),
    /// In its usual spelling, which may be a word's.
    Sign(&'static str),
    End,
}

/// The longer of two that start alike is first.
#[rustfmt::skip]
const SIGNS: [(&str, &str); 24] = [
    ("==", "="), ("=>", ">="), ("=<", "<="), ("=", "="), ("!=", "!="), ("<>", "!="), ("≠", "!="),
    ("<=", "<="), ("≤", "<="), ("<", "<"), (">=", ">="), ("≥", ">="), (">", ">"), ("~", "contains"),
    ("&&", "and"), ("&", "and"), ("||", "or"), ("|", "or"), ("!", "not"),
    ("(", "("), ("[", "("), (")", ")"), ("]", ")"), (",", ","),
];

/// What may close a text that a character opens. Mail and word processors curl quotes.
fn closers(opener: char) -> Option<&'static str> {
    Some(match opener {
        '"' => "\"",
        '\'' => "'",
        '“' | '”' | '„' => "”“\"",
        '‘' | '’' => "’‘'",
        _ => return None,
    })
}

/// Each token with the byte at which it starts. The last is the end.
pub fn tokens(text: &str) -> Result<Vec<(usize, Token<'_>)>, QueryError> {
    let (mut tokens, mut rest) = (Vec::new(), text.trim_start());
    while let Some(first) = rest.chars().next() {
        let at = text.len() - rest.len();
        let (token, after) = if let Some(closers) = closers(first) {
            let unclosed = || QueryError::at(text, at, "this quote is never closed");
            unquote(&rest[first.len_utf8()..], closers).ok_or_else(unclosed)?
        } else if let Some((typed, sign)) = SIGNS.iter().find(|(typed, _)| rest.starts_with(typed)) {
            (Token::Sign(sign), &rest[typed.len()..])
        } else {
            // An id may have a tilde in it.
            let ends = |it: char| it.is_whitespace() || "=!<>≠≤≥&|()[],\"'“”„‘’".contains(it);
            let end = rest.find(ends).unwrap_or(rest.len());
            let (word, after) = rest.split_at(end - usize::from(rest[..end].ends_with('~')));
            (Token::Word(word), after)
        };
        tokens.push((at, token));
        rest = after.trim_start();
    }
    tokens.push((text.trim_end().len(), Token::End));
    Ok(tokens)
}

/// Reads up to a closing quote. JSON's escapes hold, a quote may be doubled, and any other backslash is itself.
fn unquote<'a>(mut rest: &'a str, closers: &str) -> Option<(Token<'a>, &'a str)> {
    let mut text = String::new();
    loop {
        let char = rest.chars().next()?;
        if let Some((escaped, after)) = escape(rest) {
            text.push(escaped);
            rest = after;
            continue;
        }
        rest = &rest[char.len_utf8()..];
        if closers.contains(char) {
            let Some(after) = rest.strip_prefix(char) else { return Some((Token::Quoted(text), rest)) };
            rest = after;
        }
        text.push(char);
    }
}

/// The character that an escape at the start of a text stands for, and what follows it.
fn escape(text: &str) -> Option<(char, &str)> {
    let letter = text.strip_prefix('\\')?.chars().next()?;
    if let Some(place) = "\"'\\/bfnrt".find(letter) {
        return Some((b"\"'\\/\x08\x0c\n\r\t"[place].into(), &text[2..]));
    }
    let unit = |at: usize| u16::from_str_radix(text.get(at..at + 6)?.strip_prefix("\\u")?, 16).ok();
    let char = char::decode_utf16([0, 6].into_iter().map_while(unit)).next()?.ok()?;
    Some((char, &text[6 * char.len_utf16()..]))
}
