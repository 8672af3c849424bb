//! A cell's label as plain text.

use loft_layout::MAX_TEXT_BYTES;

use super::cell::Cell;
use super::html::from_html;

/// In a style's `fontStyle`.
const STRUCK_BIT: u32 = 8;
/// No more of a label than this is looked at. A pasted picture can make one large.
const MOST_MARKUP_BYTES: usize = 64 * MAX_TEXT_BYTES;
/// How far a placeholder is looked for, in ancestors and in their data.
const MOST_ANCESTORS: usize = 16;
const MOST_INHERITED: usize = 200;

/// The label, and whether struck-out text was left out of it. `ancestors` run from its parent to the page's root.
pub fn label_of<'a>(cell: &'a Cell, ancestors: impl Iterator<Item = &'a Cell>) -> (String, bool) {
    let label = crate::text::cut(&cell.label, MOST_MARKUP_BYTES);
    let label =
        if cell.datum("placeholders") == Some("1") { filled(label, cell, ancestors) } else { label.into() };
    if cell.style.number("fontStyle").is_some_and(|bits| bits as u32 & STRUCK_BIT != 0) {
        return (String::new(), !label.is_empty());
    }
    if cell.style.is("html", "1") {
        return from_html(&label);
    }
    (label, false)
}

/// Whether a label still has one of the placeholders that draw.io fills from the page, the file, the clock or a size.
pub fn has_unfilled(cell: &Cell, label: &str) -> bool {
    const NAMES: &str = "date time timestamp page pagenumber pagecount filename width height length";
    let is_known = |name: &str| {
        let stem = name.split(['{', '_', '+', '-']).next().unwrap_or(name).trim();
        NAMES.split(' ').any(|known| known == stem)
    };
    let between = label.split_once('%').and_then(|(_, rest)| rest.rsplit_once('%'));
    cell.datum("placeholders") == Some("1")
        && between.is_some_and(|(inner, _)| inner.split('%').any(is_known))
}

/// Puts data in the place of each `%name%`: the cell's own, or else that of its nearest ancestor that has some.
fn filled<'a>(mut label: &str, cell: &'a Cell, ancestors: impl Iterator<Item = &'a Cell>) -> String {
    let inherited =
        Vec::from_iter(ancestors.take(MOST_ANCESTORS).flat_map(|it| &it.data).take(MOST_INHERITED));
    let datum = |name: &str| match name {
        "id" => Some(&*cell.id),
        _ => cell.datum(name).or_else(|| Some(&*inherited.iter().find(|(known, _)| known == name)?.1)),
    };
    let mut text = String::new();
    while let Some((before, rest)) = label.split_once('%').filter(|_| text.len() <= 2 * MAX_TEXT_BYTES) {
        let known = rest.split_once('%').and_then(|(name, after)| Some((datum(name)?, after)));
        let (value, after) = known.unwrap_or(("%", rest));
        text.extend([before, value]);
        label = after;
    }
    text + label
}
