//! Which of a list's cells are written.
//!
//! A cell is written if its user changed it and nobody else has changed its attribute. In a row with no stamp, every
//! cell counts as its user's. Whatever else is passed over is reported, so importing a list twice changes nothing.

use std::collections::hash_map::Entry;

use loft_formats::FormatError;
use loft_layout::{AttributeView, Layout, Request, ShapeView, Value, attribute_name, format_mm};
use rustc_hash::{FxHashMap, FxHashSet};

use super::mangled::{is_ditto, is_formula_error, is_garbled, is_mangled};
use super::stamp::Mark;
use super::{Cell, PartList, Row};
use crate::report::shown;
use crate::{Change, Report};

const KEPT: &str = "newer values kept, since their cells are as they were exported";
const CLASH: &str = "left as they are, since both the list and the layout have changed them since the export";
const TIED: &str = "left as they are, since they are tied to other cells of the list that say otherwise";

/// A cell that its user means.
struct Claim<'a> {
    shape: ShapeView<'a>,
    row: &'a Row,
    cell: &'a Cell,
    old: Option<Value>,
}

impl Claim<'_> {
    fn holds(&self) -> bool {
        let (old, new) = (as_text(self.old.as_ref()), as_text(Some(&self.cell.value)));
        old.trim() == new || old.trim().replace("\r\n", "\n") == new
    }

    fn change(&self) -> Change {
        let attribute = attribute_name(&self.shape.name(), self.cell.field);
        let [from, to] = [self.old.as_ref(), Some(&self.cell.value)].map(as_text);
        Change { attribute, line: self.row.line, from, to }
    }

    fn note(&self, text: &'static str, report: &mut Report) {
        let name = attribute_name(&self.shape.name(), self.cell.field);
        report.note(text, format_args!("{name} on line {}", self.row.line));
    }

    /// Why it is not to be written, whatever others have done.
    fn trouble(&self) -> Option<&'static str> {
        let old = as_text(self.old.as_ref());
        Some(match (&self.old, &self.cell.value) {
            _ if self.shape.attribute(self.cell.field).is_some_and(|it| it.is_locked()) => {
                "left as they are, since a constraint computes them"
            }
            (_, Value::Text(new)) if new.is_empty() => {
                "left as they are, since an emptied cell changes nothing"
            }
            (_, Value::Text(new)) if is_formula_error(new) => {
                "left as they are, since their cells hold a formula's error, such as #N/A"
            }
            (_, Value::Text(new)) if is_ditto(new) => "left as they are, since their cells hold a ditto mark",
            (_, Value::Text(new)) if is_mangled(old.trim(), new) => MANGLED,
            (_, Value::Text(new)) if is_garbled(old.trim(), new) => {
                "left as they are, since the spreadsheet has lost their accents (save the list as CSV UTF-8)"
            }
            (None, Value::Number(_)) => "left out, since only a pipe has a bore",
            (_, Value::Number(..=0)) => "left as they are, since a bore must be more than 0",
            // Where the decimal mark is a comma, 60.325 is read as sixty thousand.
            (Some(Value::Number(old)), Value::Number(new)) if old % 10 != 0 && old * 1000 == *new => MANGLED,
            _ => return None,
        })
    }
}

const MANGLED: &str = "left as they are, since the spreadsheet has turned them into numbers or dates (format the column as text)";

/// A value as a cell shows it.
pub fn as_text(value: Option<&Value>) -> String {
    match value {
        Some(Value::Text(text)) => text.clone(),
        Some(Value::Number(number)) => format_mm(*number),
        Some(Value::Error) => crate::export::parts::ERROR.into(),
        None => String::new(),
    }
}

impl PartList {
    /// A `set` for each value that changes, and its line.
    pub fn fit(
        self,
        layout: &Layout,
        report: &mut Report,
    ) -> Result<(Vec<Request>, Vec<usize>), FormatError> {
        let (mut claims, mut given, mut knows_some) = (Vec::new(), FxHashMap::default(), false);
        let find = |id: &str| layout.shape(id).or_else(|| layout.shape(id.trim()));
        for row @ Row { line, id, cells, swallowed } in &self.rows {
            if let Some(other) = swallowed.iter().find(|other| find(other).is_some()) {
                let cause = format!("a cell opens a quote (\") that takes in the row of {}", shown(other));
                return Err(FormatError::new(cause).on_line(*line));
            }
            let Some(shape) = find(id) else {
                report.note("ids that the layout does not have", format_args!("{id:.60} on line {line}"));
                continue;
            };
            knows_some = true;
            for cell in cells {
                let claim = Claim { shape, row, cell, old: shape.value(cell.field) };
                let is_newer =
                    cell.exported.is_some_and(|it| it != Mark::of(id, &as_text(claim.old.as_ref())));
                if cell.is_untouched {
                    if is_newer {
                        claim.note(KEPT, report);
                    }
                    continue;
                }
                match given.entry((shape.slot(), cell.field)) {
                    Entry::Vacant(entry) => _ = entry.insert((line, &cell.value)),
                    Entry::Occupied(first) if *first.get().1 == cell.value => continue,
                    Entry::Occupied(first) => {
                        let cause =
                            format!("{} has a different {} on line {}", shown(id), cell.field, first.get().0);
                        return Err(FormatError::new(cause).on_line(*line));
                    }
                }
                if claim.holds() {
                    claims.push(claim);
                } else if let Some(trouble) = claim.trouble() {
                    claim.note(trouble, report);
                } else if is_newer && !self.overwrite {
                    claim.note(CLASH, report);
                    report.clashes.push(claim.change());
                } else {
                    claims.push(claim);
                }
            }
        }
        if let Some(Row { line, id, .. }) = self.rows.first().filter(|_| !knows_some) {
            let cause = format!("the layout has no shape {}, nor any other that the list names", shown(id));
            return Err(FormatError::new(cause).on_line(*line));
        }

        let (mut edits, mut lines, at_odds) = (Vec::new(), Vec::new(), at_odds(&claims));
        report.clashed = report.clashes.len();
        for (index, claim) in claims.iter().enumerate().filter(|(_, claim)| !claim.holds()) {
            if at_odds.contains(&index) {
                claim.note(TIED, report);
                continue;
            }
            let change = claim.change();
            edits.push(Request::Set { values: vec![(change.attribute.clone(), claim.cell.value.clone())] });
            lines.push(change.line);
            report.changes.push(change);
        }
        report.updated = Some(edits.len());
        Ok((edits, lines))
    }
}

/// The claims on attributes that follow each other, and that cannot all hold.
fn at_odds<'a>(claims: &[Claim<'a>]) -> FxHashSet<usize> {
    let key = |attribute: &AttributeView<'a>| (attribute.shape().slot(), attribute.field().name());
    let claimed: FxHashMap<_, _> =
        claims.iter().enumerate().map(|(index, it)| ((it.shape.slot(), it.cell.field), index)).collect();
    // Tied texts are equal, and tied bores change together.
    let effect = |&index: &usize| match (&claims[index].old, &claims[index].cell.value) {
        (Some(Value::Number(old)), Value::Number(new)) => Value::Number(new - old),
        (_, new) => new.clone(),
    };
    let (mut seen, mut found) = (FxHashSet::default(), FxHashSet::default());
    for start in claims.iter().filter(|it| !it.holds()).filter_map(|it| it.shape.attribute(it.cell.field)) {
        let (mut waiting, mut group) = (vec![start], Vec::new());
        while let Some(attribute) = waiting.pop() {
            if !seen.insert(key(&attribute)) {
                continue;
            }
            group.extend(claimed.get(&key(&attribute)));
            for tie in attribute.shape().constraints().filter(|tie| tie.output().is_some()) {
                let tied = || tie.terms().take(tie.adjustable());
                if tied().any(|it| key(&it) == key(&attribute)) {
                    waiting.extend(tied());
                }
            }
        }
        if group.windows(2).any(|pair| effect(&pair[0]) != effect(&pair[1])) {
            found.extend(group);
        }
    }
    found
}
