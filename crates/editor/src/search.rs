//! Finding shapes by words or by a query, and completing equations.

use std::collections::BTreeSet;

use loft_layout::{Layout, ShapeView, attribute_name, format_mm};
use loft_piping::{HEIGHTS, OFFSETS};
use loft_query::{Matcher, Query, fold, quoted};
use serde::Serialize;

use crate::Editor;
use crate::figure::{Figure, Symbol, text};
use crate::geometry::Rect;
use crate::length::parse_length;
use crate::panel::shown;
use crate::typed::is_own;

const PAGE_SHAPES: usize = 100;
/// Whoever types one of these means a query.
const QUERY_SIGNS: [char; 6] = ['=', '<', '>', '~', '(', '"'];
const QUOTES: [char; 3] = ['"', '“', '”'];
const MOST_COMPLETIONS: usize = 8;

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Found {
    pub name: String,
    #[serde(flatten)]
    figure: Figure,
    label: String,
    part: String,
    bounds: Rect,
}

impl Found {
    pub fn of(layout: &Layout, shape: ShapeView) -> Self {
        let (figure, [label, part]) =
            (Figure::of(layout, shape), ["label", "part"].map(|it| text(shape, it).into()));
        Self { name: shape.name().into(), figure, label, part, bounds: figure.bounds() }
    }
}

#[derive(Default, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Matches {
    found: Vec<Found>,
    total: usize,
    /// What was typed, as a query.
    query: String,
    /// Why it may not mean what was meant.
    note: Option<String>,
}

fn all(layout: &Layout) -> impl Iterator<Item = ShapeView<'_>> {
    (0..layout.shape_slots()).filter_map(|slot| layout.shape_at(slot))
}

/// What is looked for, and room to fold each text that it is held against.
#[derive(Default)]
struct Words {
    wanted: String,
    text: String,
}

impl Words {
    fn new(typed: &str) -> Self {
        let mut query = Self::default();
        fold(typed, &mut query.wanted);
        query
    }

    /// How well a text matches: 0 if wholly, 1 at its start, and else 2.
    fn fit(&mut self, text: &str) -> Option<u8> {
        let (mut text, wanted) = (text, self.wanted.as_bytes());
        // Most texts can be compared where they lie, which is quicker.
        if !text.is_ascii() || wanted.contains(&b' ') {
            fold(text, &mut self.text);
            text = &self.text;
        }
        let at =
            text.as_bytes().windows(wanted.len().max(1)).position(|it| it.eq_ignore_ascii_case(wanted))?;
        Some(u8::from(text.len() > wanted.len()) + u8::from(at > 0))
    }
}

/// The slots of the shapes that match a query.
pub fn matching(layout: &Layout, query: &Query) -> Vec<u32> {
    Matcher::new(query, layout).slots().collect()
}

/// What is inside one pair of quotes, or else the whole.
fn unquoted(typed: &str) -> &str {
    let inner = typed.strip_prefix(QUOTES).and_then(|it| it.strip_suffix(QUOTES));
    inner.filter(|it| !it.is_empty() && !it.contains(QUOTES)).unwrap_or(typed)
}

/// The query for the shapes that mention some words, or that somebody has given the number which those are.
fn showing(layout: &Layout, words: &str) -> Query {
    let (mentioning, number) = (Query::mentioning(words), parse_length(words));
    let Ok(number) = number else { return mentioning };
    let is_given = |name: &&str| layout.has_had_numbers(name) && !is_own(name) && !is_loft_name(name);
    let names = BTreeSet::from_iter(layout.further_names().filter(is_given));
    let having = names.into_iter().map(|name| format!(" or {} = {}", quoted(name), format_mm(number)));
    format!("{mentioning}{}", String::from_iter(having)).parse().unwrap_or(mentioning)
}

/// Whether a number is a height, an offset or a specification's.
fn is_loft_name(name: &str) -> bool {
    HEIGHTS.contains(&name) || OFFSETS.contains(&name) || name.starts_with("spec_")
}

/// A page of the shapes that match, after the first `skip`. What was typed is a query if it reads as one whose names the
/// layout has, so that the label “valve in tank” is still found. Otherwise it is words, and the best fits come first.
pub fn search(layout: &Layout, typed: &str, skip: usize) -> Matches {
    if typed.trim().is_empty() {
        return Matches::default();
    }
    let read = typed.parse::<Query>();
    let (query, slots, note) = match read.map(|query| (query.doubt(layout), query)) {
        Ok((None, query)) => (query.to_string(), matching(layout, &query), None),
        doubted => {
            let sought = unquoted(typed.trim());
            let (query, mut words) = (showing(layout, sought), Words::new(sought));
            let mut slots = matching(layout, &query);
            slots.sort_by_cached_key(|&slot| {
                let shape = layout.shape_at(slot).expect("it has matched");
                let texts = [shape.given_name(), text(shape, "part"), text(shape, "label")];
                let fits =
                    texts.into_iter().zip(0u8..).filter_map(|(text, place)| Some((words.fit(text)?, place)));
                fits.min().unwrap_or((u8::MAX, 0))
            });
            match doubted {
                Ok((doubt, query)) if slots.is_empty() => {
                    (query.to_string(), matching(layout, &query), doubt)
                }
                Err(error) if slots.is_empty() && sought.contains(QUERY_SIGNS) => {
                    (query.to_string(), slots, Some(error.to_string()))
                }
                _ => (query.to_string(), slots, None),
            }
        }
    };
    let page = slots.iter().skip(skip).take(PAGE_SHAPES).filter_map(|&slot| layout.shape_at(slot));
    Matches { found: page.map(|shape| Found::of(layout, shape)).collect(), total: slots.len(), query, note }
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Completion {
    /// The whole text before the caret, with the completion made.
    text: String,
    label: String,
    detail: String,
}

impl Editor {
    /// Ways to finish the shape's id or attribute that the text before the caret ends with.
    pub(crate) fn complete(&self, layout: &Layout, typed: &str) -> Vec<Completion> {
        let mut quoted = false;
        let ends_word = |&(_, char): &(usize, char)| {
            quoted ^= char == '\'';
            !(quoted || char.is_alphanumeric() || "_.'".contains(char))
        };
        let start =
            typed.char_indices().filter(ends_word).last().map_or(0, |(at, char)| at + char.len_utf8());
        let (before, word) = typed.split_at(start);
        let offer =
            |label: String, detail: String| Completion { text: format!("{before}{label}"), label, detail };
        let unquoted = |name: &str| name.trim_matches('\'').replace("''", "'");
        if word.starts_with(|char: char| char.is_ascii_digit()) || before.matches('"').count() % 2 == 1 {
            return Vec::new();
        }
        if let Some((shape, field)) =
            word.rsplit_once('.').and_then(|(id, it)| Some((layout.shape(&unquoted(id))?, it)))
        {
            let shorthand = ["left", "right", "top", "bottom", "cx", "cy"].into_iter();
            let is_box = Figure::of(layout, shape).symbol != Symbol::Pipe;
            let fields = shape.attributes().map(|it| it.field().name()).chain(shorthand.filter(|_| is_box));
            let fields = fields.filter(|name| name.starts_with(field) && *name != field);
            let value = |name| shape.value(name).as_ref().map(shown).unwrap_or_default();
            return fields.map(|name| offer(attribute_name(&shape.name(), name), value(name))).collect();
        }
        let prefix = unquoted(word);
        let mut query = Words::new(&prefix);
        let fits =
            |shape: &ShapeView| prefix.is_empty() || query.fit(shape.given_name()).is_some_and(|fit| fit < 2);
        let others =
            all(layout).take_while(|_| !prefix.is_empty()).filter(|it| !self.selection.contains(it.slot()));
        let exact = layout.shape(&prefix).filter(|it| !self.selection.contains(it.slot()));
        let others = exact.into_iter().chain(others.filter(|it| it.given_name() != prefix));
        let shapes = self.selection.shapes(layout).into_iter().chain(others).filter(fits);
        let offer_shape = |shape: ShapeView| {
            let name = attribute_name(&shape.name(), "x");
            let known_as = ["label", "part"].map(|it| text(shape, it)).into_iter().find(|it| !it.is_empty());
            let known_as = known_as.unwrap_or("");
            offer(name[..name.len() - 1].into(), format!("{} {}", shape.kind(), known_as))
        };
        shapes.take(MOST_COMPLETIONS).map(offer_shape).collect()
    }
}
