//! HTML as plain text that reads the same: `10<sup>5</sup>` is not 105, and what is struck out no longer counts.

use html5gum::{StartTag, Token, Tokenizer};

/// The elements that start and end a line.
const BLOCKS: &str = "br div p li tr hr h1 h2 h3 h4 h5 h6 pre table blockquote center dt dd caption ol ul";
/// The elements that have no end tag.
const VOIDS: &str = "br hr img wbr col input meta link";
/// Elements that are nested deeper have no effect of their own.
const MAX_DEPTH: usize = 64;
/// The characters that Unicode has raised and lowered forms of, and those forms.
const LEVEL: &str = "0123456789+-−=()";
const RAISED: &str = "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁼⁽⁾";
const LOWERED: &str = "₀₁₂₃₄₅₆₇₈₉₊₋₋₌₍₎";

/// An element's text has the last of these that it, or any element around it, has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Manner {
    Plain,
    Lowered,
    Raised,
    Struck,
    Hidden,
}

struct Open {
    name: String,
    manner: Manner,
    /// For a numbered list, the number of its next item.
    next_item: u32,
    /// Its `type`, such as `a` or `I`.
    numbering: char,
}

/// The text, and whether any was left out for being struck out.
pub fn from_html(html: &str) -> (String, bool) {
    let (mut open, mut runs, mut was_struck) = (Vec::<Open>::new(), Vec::<(Manner, String)>::new(), false);
    let is_one_of = |names: &str, name: &str| names.split(' ').any(|known| known == name);
    let gap = |name: &str| match name {
        "td" | "th" => " ",
        _ if is_one_of(BLOCKS, name) => "\n",
        _ => "",
    };
    for Ok(token) in Tokenizer::new(html) {
        let around = open.last().map_or(Manner::Plain, |it| it.manner);
        let (manner, text) = match &token {
            Token::String(text) => (around, String::from_utf8_lossy(text).into_owned()),
            Token::StartTag(tag) => {
                let name = String::from_utf8_lossy(&tag.name).into_owned();
                let mut text = gap(&name).to_owned();
                let list = open.iter_mut().rfind(|it| matches!(&*it.name, "ol" | "ul"));
                if let Some(list) = list.filter(|list| name == "li" && list.name == "ol") {
                    let item =
                        attribute(tag, "value").and_then(|it| it.parse().ok()).unwrap_or(list.next_item);
                    text += &format!("{}. ", numbered(item, list.numbering));
                    list.next_item = item.saturating_add(1);
                }
                if !is_one_of(VOIDS, &name) && open.len() < MAX_DEPTH {
                    let next_item = attribute(tag, "start").and_then(|it| it.parse().ok()).unwrap_or(1);
                    let numbering = tag
                        .attributes
                        .get(&b"type"[..])
                        .and_then(|it| it.first())
                        .map_or('1', |&it| it.into());
                    open.push(Open { manner: around.max(manner_of(&name, tag)), name, next_item, numbering });
                }
                (Manner::Plain, text)
            }
            Token::EndTag(tag) => {
                let name = String::from_utf8_lossy(&tag.name);
                open.truncate(open.iter().rposition(|it| it.name == name).unwrap_or(open.len()));
                (Manner::Plain, gap(&name).to_owned())
            }
            _ => continue,
        };
        was_struck |= manner == Manner::Struck && !text.trim().is_empty();
        match runs.last_mut() {
            _ if text.is_empty() || manner >= Manner::Struck => {}
            Some((last, run)) if *last == manner => *run += &text,
            _ => runs.push((manner, text)),
        }
    }
    let text = joined(&runs);
    let lines = text.lines().map(|line| line.split_whitespace().collect::<Vec<_>>().join(" "));
    (lines.filter(|line| !line.is_empty()).collect::<Vec<_>>().join("\n"), was_struck)
}

/// An item's number as a list of some `type` shows it.
fn numbered(item: u32, numbering: char) -> String {
    const UNITS: [&str; 10] = ["", "i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix"];
    let text = match (numbering.to_ascii_lowercase(), item as usize) {
        ('a', item @ 1..=26) => char::from(b'a' + item as u8 - 1).into(),
        ('i', item @ 1..40) => "x".repeat(item / 10) + UNITS[item % 10],
        _ => item.to_string(),
    };
    if numbering.is_uppercase() { text.to_uppercase() } else { text }
}

fn attribute(tag: &StartTag<()>, name: &str) -> Option<String> {
    Some(String::from_utf8_lossy(tag.attributes.get(name.as_bytes())?).to_lowercase())
}

fn manner_of(name: &str, tag: &StartTag<()>) -> Manner {
    let style = attribute(tag, "style").unwrap_or_default();
    let declared = style.split(';').filter_map(|it| it.split_once(':'));
    let styled = declared.map(|(property, value)| match (property.trim(), value.trim()) {
        ("display", "none") | ("visibility", "hidden") => Manner::Hidden,
        ("text-decoration" | "text-decoration-line", lines) if lines.contains("line-through") => {
            Manner::Struck
        }
        ("vertical-align", "super") => Manner::Raised,
        ("vertical-align", "sub") => Manner::Lowered,
        _ => Manner::Plain,
    });
    let own = match name {
        "style" | "script" | "title" => Manner::Hidden,
        _ if attribute(tag, "hidden").is_some() => Manner::Hidden,
        "s" | "strike" | "del" => Manner::Struck,
        "sup" => Manner::Raised,
        "sub" => Manner::Lowered,
        _ => Manner::Plain,
    };
    styled.fold(own, Manner::max)
}

fn joined(mut runs: &[(Manner, String)]) -> String {
    let mut text = String::new();
    let is_number = |run: &str| run.trim().parse::<u32>().is_ok();
    while let [(manner, run), rest @ ..] = runs {
        runs = rest;
        match (manner, rest) {
            (Manner::Raised, [(Manner::Plain, slash), (Manner::Lowered, under), rest @ ..])
                if matches!(slash.trim(), "/" | "⁄") && is_number(run) && is_number(under) =>
            {
                let gap = if text.ends_with(|char: char| char.is_ascii_digit()) { " " } else { "" };
                text.extend([gap, run.trim_end(), "/", under.trim_start()]);
                runs = rest;
            }
            (Manner::Raised, _) => text += &shifted(run, RAISED, '^'),
            (Manner::Lowered, _) => text += &shifted(run, LOWERED, '_'),
            _ => text += run,
        }
    }
    text
}

/// Text in its raised or lowered forms, or, if it lacks some, after a sign.
fn shifted(run: &str, forms: &str, sign: char) -> String {
    let form = |char: char| match LEVEL.chars().position(|level| level == char) {
        Some(index) => forms.chars().nth(index),
        None => (char.is_whitespace() || "®™°*".contains(char)).then_some(char),
    };
    run.chars().map(form).collect::<Option<String>>().unwrap_or_else(|| {
        let word = run.trim();
        run.replacen(word, &format!("{sign}({word})"), 1)
    })
}
