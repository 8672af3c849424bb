//! Names and codes that look alike and are not the same. A query for one misses the other.

use std::collections::BTreeMap;

use loft_layout::{AttributeView, BLOCK_SLOTS, Cell, Field, ShapeView, places, stem_key, tidied};
use rustc_hash::FxHashSet;

use crate::{Plant, Problem, ProblemKind};

/// The standard attributes that nobody would mean another by. `H` may be a pump's head.
const WORDS: [&str; 3] = ["bore", "label", "part"];

fn twin(subject: String, shapes: &[ShapeView], message: String) -> Problem {
    let (id, shapes) = (shapes[0].id(), shapes.iter().map(|it| it.name().into()).collect());
    Problem { kind: ProblemKind::Twin, subject, id, by: None, shapes, gap: None, remedy: None, message }
}

/// A text in quotes, with its marks spelt out.
fn spelt_out(text: &str) -> String {
    let is_plain = |char: char| char.is_ascii() || char.is_alphanumeric();
    let spelt = text
        .chars()
        .take(80)
        .map(|it| if is_plain(it) { it.into() } else { format!("<U+{:04X}>", u32::from(it)) });
    format!("“{}”", String::from_iter(spelt))
}

impl<'a> Plant<'a> {
    /// One for each spelling of a name but the commonest.
    pub(crate) fn twin_names(self) -> Vec<Problem> {
        let mut spellings = BTreeMap::<_, BTreeMap<&str, Vec<ShapeView>>>::new();
        for name in self.layout.further_names().chain(WORDS) {
            spellings.entry(stem_key(name)).or_default().entry(name).or_default();
        }
        let mut found = Vec::new();
        for mut names in spellings.into_values().filter(|names| names.len() > 1) {
            for (name, shapes) in names.iter_mut().filter(|(name, _)| !WORDS.contains(name)) {
                let has_it =
                    |shape: &ShapeView| shape.attribute(name).is_some_and(|it| it.field().name() == *name);
                shapes.extend(self.layout.shapes().filter(has_it));
            }
            let rank = |(name, shapes): (&&'a str, &Vec<_>)| {
                (WORDS.contains(name), shapes.len(), **name == stem_key(name), *name)
            };
            let Some((.., usual)) = names.iter().map(rank).max() else { continue };
            for (name, shapes) in names.iter().filter(|(name, shapes)| **name != usual && !shapes.is_empty())
            {
                let (first, [odd, usual]) = (shapes[0].name(), [*name, usual].map(spelt_out));
                let more =
                    if shapes.len() > 1 { format!(" and {} more", shapes.len() - 1) } else { String::new() };
                found.push(twin(
                    name.to_string(),
                    shapes,
                    format!("{odd}, on {first}{more}, is another attribute than {usual}"),
                ));
            }
        }
        found
    }

    /// One for each code of some shapes that has hidden marks, if another shape has been given the same without them.
    pub(crate) fn twin_codes(self, shapes: impl Iterator<Item = u32>) -> Vec<Problem> {
        let mut marked = BTreeMap::<&str, Vec<(AttributeView, String)>>::new();
        for (field, attr) in shapes.flat_map(|it| self.raw().attrs(it)) {
            if matches!(field, Field::Part | Field::Text(_))
                && let attribute = self.raw().attribute_view(attr)
                && let Some(text) = attribute.text()
                && let plain = tidied(text)
                && (plain != text && !plain.is_empty() && self.solver().texts.may_hold(&plain))
                && !self.raw().is_absent(attr)
            {
                marked.entry(field.name()).or_default().push((attribute, plain.into()));
            }
        }
        let mut found = Vec::new();
        for (name, marked) in marked {
            let lacking = self.lacking(name, marked.iter().map(|(_, plain)| &**plain).collect());
            for (attribute, plain) in marked.iter().filter(|(_, plain)| !lacking.contains(&**plain)) {
                let (subject, odd) = (attribute.name(), spelt_out(attribute.text().unwrap_or_default()));
                let message = format!(
                    "{subject} is {odd}, which only looks like another shape's “{plain}”: type it again"
                );
                found.push(twin(subject, &[attribute.shape()], message));
            }
        }
        found
    }

    /// Those of some texts that no shape has been given under a name.
    fn lacking<'t>(self, name: &str, mut texts: FxHashSet<&'t str>) -> FxHashSet<&'t str> {
        let (mut scan, mut cells) = (self.layout.scan(), [Cell::Missing; BLOCK_SLOTS]);
        let column = scan.column(name);
        for block in 0..self.layout.shape_blocks() {
            let occupied = scan.go_to(block, u64::MAX);
            scan.read(column, occupied, &mut cells);
            for place in places(occupied) {
                let attribute = || self.layout.shape_at(block * u64::BITS + place as u32)?.attribute(name);
                if let Cell::Text(key) = cells[place]
                    && texts.contains(scan.text(key))
                    && attribute().is_some_and(|it| it.is_source())
                {
                    texts.remove(scan.text(key));
                }
            }
            if texts.is_empty() {
                break;
            }
        }
        texts
    }
}
