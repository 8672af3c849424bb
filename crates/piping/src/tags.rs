//! Tags, by which a yard knows one piece of equipment from the next.

use std::borrow::Cow;

use loft_layout::{BLOCK_SLOTS, Cell, ShapeView, places, tidied};
use rustc_hash::FxHashMap;

use crate::{Plant, Problem, ProblemKind};

/// The texts that can hold a tag. The first wins.
pub const TAGS: [&str; 2] = ["tag", "label"];

const EQUIPMENT: [&str; 4] = ["pump", "tank", "exchanger", "valve"];
/// A word that starts so is a size or a rating.
const NO_TAGS: [&str; 2] = ["DN", "PN"];
/// So is one that has a number straight after these, or else a steel.
const GRADES: [&str; 12] = ["SS", "CS", "CL", "SCH", "NPS", "NB", "TP", "AISI", "ANSI", "ASME", "ДУ", "РУ"];

/// Whether a word is a size, a rating or a material, as `DN50`, `2"`, `150#` and `SS316` are.
pub fn is_a_grade(word: &str) -> bool {
    let has_a_number =
        |it: &&str| word.strip_prefix(it).is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit()));
    NO_TAGS.iter().any(|it| word.starts_with(it))
        || GRADES.iter().any(has_a_number)
        || word.ends_with(['"', '″', '#'])
}

/// Whether a label is one word of capitals, digits and hyphens, with a number after a letter.
fn looks_like_a_tag(label: &str) -> bool {
    label.chars().all(|it| it.is_uppercase() || it.is_ascii_digit() || it == '-')
        && label.chars().skip_while(|it| !it.is_uppercase()).any(|it| it.is_ascii_digit())
        && !is_a_grade(label)
}

pub(crate) fn tag_of(shape: ShapeView<'_>) -> Option<Cow<'_, str>> {
    EQUIPMENT.contains(&shape.kind()).then(|| stated_tag(shape))?
}

/// The same for any shape. A pipe's is that of its line, which others share.
pub(crate) fn stated_tag(shape: ShapeView<'_>) -> Option<Cow<'_, str>> {
    let text = |name| Some(tidied(shape.attribute(name)?.text()?.trim())).filter(|it| !it.is_empty());
    text(TAGS[0])
        .or_else(|| text(TAGS[1]).filter(|it| looks_like_a_tag(it) && Some(it) != text("part").as_ref()))
}

impl<'a> Plant<'a> {
    /// The equipment that has a tag, by tag.
    pub(crate) fn tagged(self) -> FxHashMap<Cow<'a, str>, Vec<ShapeView<'a>>> {
        let (mut scan, mut cells) = (self.layout.scan(), [Cell::Missing; BLOCK_SLOTS]);
        let (columns, mut found) = (TAGS.map(|name| scan.column(name)), FxHashMap::<_, Vec<_>>::default());
        for block in 0..self.layout.shape_blocks() {
            let occupied = places(scan.go_to(block, u64::MAX));
            let equipment = occupied.filter(|&it| EQUIPMENT.contains(&scan.kind(it)));
            let (equipment, mut named) = (equipment.fold(0, |all, place| all | 1 << place), 0);
            for column in columns {
                scan.read(column, equipment, &mut cells);
                let has_text =
                    |&it: &usize| matches!(cells[it], Cell::Text(key) if !scan.text(key).is_empty());
                named = places(equipment).filter(has_text).fold(named, |all, place| all | 1 << place);
            }
            for shape in places(named).filter_map(|it| self.layout.shape_at(block * u64::BITS + it as u32)) {
                tag_of(shape).into_iter().for_each(|tag| found.entry(tag).or_default().push(shape));
            }
        }
        found
    }

    /// One for each piece of equipment that has the tag of an older one.
    pub(crate) fn shared_tags(self) -> Vec<Problem> {
        let mut found = Vec::new();
        for (tag, mut shapes) in self.tagged().into_iter().filter(|(_, shapes)| shapes.len() > 1) {
            shapes.sort_by_key(|it| (it.origin(), it.id()));
            // A shape that came back twice is a problem of its own.
            shapes.dedup_by_key(|it| it.origin());
            let first = shapes[0].name();
            found.extend(shapes[1..].iter().map(|shape| Problem {
                kind: ProblemKind::Tag,
                subject: shape.name().into(),
                id: shape.id(),
                by: None,
                shapes: vec![shape.name().into(), first.to_string()],
                gap: None,
                remedy: None,
                message: format!("{} and {first} both have the tag “{tag:.80}”", shape.name()),
            }));
        }
        found.sort_by_key(Problem::order);
        found
    }
}
