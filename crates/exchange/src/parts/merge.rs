//! Which of a list's cells are written.
//!
//! A cell is written if its user changed it and nobody else has changed its attribute. In a row with no stamp, every
//! cell counts as its user's. Whatever else is passed over is reported, so importing a list twice changes nothing.
//! Where Loft can only guess what was meant, the cell is offered, and its user can take it.

use std::cell::LazyCell;
use std::collections::hash_map::Entry;

use loft_formats::FormatError;
use loft_layout::raw::PIPE_KIND;
use loft_layout::{Layout, Request, ShapeView, Value, attribute_name, format_mm, name_key};
use rustc_hash::{FxHashMap, FxHashSet};

use super::bores::{is_none, no_length};
use super::mangled::{
    is_date, is_ditto, is_formula_error, is_garbled, is_mangled, is_mangled_bore, may_be_mangled,
};
use super::stamp::{MARKED, Mark, Stamp};
use super::table::{SECOND_TABLE, is_heading_of_field};
use super::{Cell, PartList, Row, trial};
use crate::export::parts::{ERROR, given};
use crate::report::shown;
use crate::{CellName, Change, Choices, Offer, Report, Shown};

/// A reason to hold a cell back that its user can overrule: a note for all such cells, and a word on one.
type Doubt = (&'static str, &'static str);

const KEPT: Doubt =
    ("newer values kept, since their cells are as they were exported", "the cell is as it was exported");
const MANGLED: Doubt = (MADE_NUMBER, "the spreadsheet may have made a number or a date of it");
const OTHER_TABLE: Doubt = (
    "left as they are, since a row above names no shape, and may head another table (delete that row)",
    "it may be in another table, with other columns",
);
const MADE_NUMBER: &str = "left as they are, since the spreadsheet has turned them into numbers or dates (format the column as text)";
const GONE: &str = "rows left out, since the shape that was exported has been deleted (if you mean the one that has its id now, empty the as_exported cell)";
const CLASH: &str = "left as they are, since both the list and the layout have changed them since the export";
const UNSEEN: &str = "left as they are, since someone has changed them since the preview";
const NUMBERS: &str = "left as they are, since their attributes hold numbers";
const TEXTS: &str = "written as text, just as they are, though the attribute also holds numbers";
const FOREIGN: &str =
    "rows left out, since their as_exported cell is another shape's (if you mean the id, empty that cell)";

/// A cell that its user means.
pub(super) struct Claim<'a> {
    pub shape: ShapeView<'a>,
    row: &'a Row,
    cell: &'a Cell,
    old: Option<Value>,
    /// Whether a colleague's value stays. The claim is then to that value, so that no other cell may move it.
    pub is_clash: bool,
}

impl<'a> Claim<'a> {
    pub fn field(&self) -> &'a str {
        &self.cell.field
    }

    pub fn key(&self) -> (u32, &'a str) {
        (self.shape.slot(), self.field())
    }

    fn name(&self) -> CellName {
        CellName { line: self.row.line, field: self.cell.field.clone() }
    }

    pub fn holds(&self) -> bool {
        self.is_met_by(self.old.as_ref())
    }

    pub fn is_met_by(&self, value: Option<&Value>) -> bool {
        if self.is_clash {
            return value == self.old.as_ref();
        }
        let (value, new) = (as_text(value), as_text(Some(&self.cell.value)));
        value.trim() == new || value.trim().replace("\r\n", "\n") == new
    }

    pub fn request(&self) -> Request {
        let attribute = attribute_name(&self.shape.name(), self.field());
        Request::Set { values: vec![(attribute, self.cell.value.clone())] }
    }

    fn change(&self) -> Change {
        let attribute = attribute_name(&self.shape.name(), self.field());
        let [from, to] = [self.old.as_ref(), Some(&self.cell.value)].map(as_text);
        Change { attribute, line: self.row.line, cell: self.name(), from, to }
    }

    pub fn note(&self, text: &'static str, report: &mut Report) {
        let name = attribute_name(&self.shape.name(), self.field());
        report.note(text, format_args!("{name} on line {}", self.row.line));
    }

    fn give_way(&mut self, cause: &'static str, report: &mut Report) {
        self.note(cause, report);
        report.clashes.push(self.change());
        self.is_clash = true;
    }

    /// Refuses a pipe's bore that is given, and is no length. A spreadsheet's doing is only held back.
    fn check_bore(&self) -> Result<(), String> {
        match (&self.old, &self.cell.value) {
            (Some(_), Value::Text(new)) if self.field() == "bore" && !self.cell.is_untouched => {
                let is_excused = [is_none, is_formula_error, is_ditto, is_date].iter().any(|it| it(new));
                if new.is_empty() || is_excused { Ok(()) } else { Err(no_length(new)) }
            }
            _ => Ok(()),
        }
    }

    /// Why it cannot be written, whoever asks.
    fn trouble(&self) -> Option<&'static str> {
        Some(match (&self.old, &self.cell.value) {
            _ if self.shape.is_frozen() => "left as they are, since their shapes are frozen",
            _ if self.shape.attribute(self.field()).is_some_and(|it| it.is_locked()) => {
                "left as they are, since a constraint computes them"
            }
            (_, Value::Text(new)) if new.is_empty() && !self.cell.is_untouched => {
                "left as they are, since an emptied cell changes nothing"
            }
            (None, _) if self.field() == "bore" => "left out, since only a pipe has a bore",
            (_, Value::Text(new)) if self.field() == "bore" && is_none(new) => {
                "left as they are, since their cells give no bore"
            }
            (_, Value::Text(new)) if self.field() == "bore" || self.cell.is_untouched && new == ERROR => {
                self.doubt().map_or(MADE_NUMBER, |(note, _)| note)
            }
            (_, Value::Text(_)) if self.cell.needs_number => NUMBERS,
            _ if matches!(self.field(), "w" | "h") && self.shape.kind() != PIPE_KIND => {
                "left as they are, since a list cannot change a size"
            }
            _ if self.field() != "bore" => return None,
            (_, Value::Number(..=0)) => "left as they are, since a bore must be more than 0",
            _ => return None,
        })
    }

    /// Why its user may not mean it.
    fn doubt(&self) -> Option<Doubt> {
        let old = as_text(self.old.as_ref());
        Some(match (&self.old, &self.cell.value) {
            (_, Value::Text(new)) if is_formula_error(new) => (
                "left as they are, since their cells hold a formula's error, such as #N/A",
                "it looks like a formula's error",
            ),
            (_, Value::Text(new)) if is_ditto(new) => {
                ("left as they are, since their cells hold a ditto mark", "it looks like a ditto mark")
            }
            (_, Value::Text(new)) if is_mangled(old.trim(), new) => MANGLED,
            (_, Value::Text(new)) if is_garbled(old.trim(), new) => (
                "left as they are, since the spreadsheet has lost their accents (save the list as CSV UTF-8)",
                "the spreadsheet may have lost its accents",
            ),
            (Some(Value::Number(_)), new) if is_mangled_bore(&old, &as_text(Some(new))) => MANGLED,
            (Some(Value::Number(_)), Value::Text(new))
                if self.field() != "bore" && !new.contains(char::is_numeric) =>
            {
                (NUMBERS, "a word would replace a number")
            }
            _ => return None,
        })
    }

    fn hold_back(&self, (note, doubt): Doubt, report: &mut Report) {
        self.note(note, report);
        if !self.holds() && self.trouble().is_none() {
            report.offers.push(Offer { change: self.change(), doubt });
        }
    }
}

/// A value as a cell shows it.
pub fn as_text(value: Option<&Value>) -> String {
    match value {
        Some(Value::Text(text)) => text.clone(),
        Some(Value::Number(number)) => format_mm(*number),
        Some(Value::Error) => ERROR.into(),
        None | Some(Value::Absent) => String::new(),
    }
}

/// Makes clashes of the changes that their user has not been shown. Returns whether there were any.
pub(super) fn leave_unseen(claims: &mut [Claim], preview: Option<&Shown>, report: &mut Report) -> bool {
    let (count, Some(preview)) = (report.clashes.len(), preview) else { return false };
    for claim in claims.iter_mut().filter(|claim| !claim.holds() && !preview.has(&claim.change())) {
        claim.give_way(UNSEEN, report);
    }
    report.clashes.len() > count
}

impl Row {
    /// The shape that was exported, whatever its id is now. In another layout, or with no stamp, the one with that id.
    pub(super) fn shape<'a>(&self, layout: &'a Layout) -> Result<ShapeView<'a>, &'static str> {
        let by_id = shape_named(layout, &self.id).ok_or("ids that the layout does not have");
        match self.stamp.as_ref().and_then(|stamp| stamp.origin_in(layout, &self.id)) {
            Some(origin) if by_id.is_ok_and(|shape| shape.origin() == origin) => by_id,
            Some(origin) => layout.shape_of_origin(origin).map_or_else(|| by_id.and(Err(GONE)), Ok),
            None => match by_id? {
                shape if self.kind.as_ref().is_some_and(|kind| kind != shape.kind().trim()) => Err(GONE),
                shape if self.is_of_another(shape) => Err(FOREIGN),
                shape => Ok(shape),
            },
        }
    }

    /// Whether one of its values is the name of an attribute.
    fn is_of_headings(&self, is_further: impl Fn(&str) -> bool) -> bool {
        let is_heading = |text: &str| is_heading_of_field(text) || is_further(&name_key(text));
        self.stamp.is_none() && self.cells.iter().any(|cell| is_heading(&as_text(Some(&cell.value))))
    }

    /// Whether it could be headings that Loft does not know, if it names no shape. A row of units is right under the first,
    /// and that of a shape which is missing has some of the `traits` of the rows that name one.
    fn may_start_table(&self, is_first: bool, traits: &FxHashSet<(&str, String)>) -> bool {
        let is_like_others =
            || self.id.contains(char::is_numeric) && self.traits().any(|it| traits.contains(&it));
        self.stamp.is_none() && (self.follows_gap || !is_first && !is_like_others())
    }

    /// What rows of one table may share: an id or a text in one column but for its digits, or having a number there.
    fn traits(&self) -> impl Iterator<Item = (&str, String)> {
        let text = |value: &Value| match value {
            Value::Text(text) if !text.contains(char::is_numeric) => text.clone(),
            Value::Text(text) => text.replace(char::is_numeric, "") + "0",
            _ => "0".into(),
        };
        let cells = self.cells.iter().map(move |it| (&*it.field, text(&it.value)));
        cells.chain([("", self.id.trim().replace(char::is_numeric, ""))])
    }

    /// Whether its stamp fits nothing under this id, as when a spreadsheet has turned the id 1.10 into 1.1.
    fn is_of_another(&self, shape: ShapeView) -> bool {
        let fits = |stamp: &Stamp, field| {
            stamp.mark(&self.id, field) == Mark::of(&self.id, &as_text(shape.value(field).as_ref()))
        };
        !self.cells.iter().any(|cell| cell.is_untouched)
            && self.stamp.as_ref().is_some_and(|stamp| !MARKED.iter().any(|field| fits(stamp, field)))
    }
}

fn shape_named<'a>(layout: &'a Layout, id: &str) -> Option<ShapeView<'a>> {
    layout.shape(id).or_else(|| layout.shape(id.trim()))
}

impl PartList {
    /// A `set` for each value that changes, and its line.
    pub fn fit(
        mut self,
        layout: &Layout,
        preview: Option<&Shown>,
        Choices { take, leave }: &Choices,
        report: &mut Report,
    ) -> Result<(Vec<Request>, Vec<usize>), FormatError> {
        self.read_further(layout, report)?;
        let (mut claims, mut stated, mut knows_some) = (Vec::new(), FxHashMap::default(), false);
        let (mut kept, mut last_line, mut may_be_other_table) = (Vec::new(), None, false);
        let attributes = FxHashSet::from_iter(layout.further_names().map(name_key));
        let named = || self.rows.iter().filter(|it| it.shape(layout).is_ok());
        let traits = LazyCell::new(|| FxHashSet::from_iter(named().flat_map(Row::traits)));
        let mut chosen = &take.0 | &leave.0;
        for row in &self.rows {
            row.cells
                .iter()
                .for_each(|cell| _ = chosen.remove(&CellName { line: row.line, field: cell.field.clone() }));
        }
        if let Some(CellName { line, field }) = chosen.first() {
            return Err(
                FormatError::new(format!("the list has no {field} here to take or leave")).on_line(*line)
            );
        }
        for row @ Row { line, id, cells, swallowed, .. } in &self.rows {
            if let Some(other) = swallowed.iter().find(|other| shape_named(layout, other).is_some()) {
                let cause = format!("a cell opens a quote (\") that takes in the row of {}", shown(other));
                return Err(FormatError::new(cause).on_line(*line));
            }
            let found = row.shape(layout);
            may_be_other_table |= found.is_err() && row.may_start_table(last_line.is_none(), &traits);
            let follows_gap = last_line.replace(*line).is_some_and(|last| last + 1 < *line);
            if id.trim().is_empty() {
                continue;
            }
            if found.is_err() && row.is_of_headings(|name| follows_gap && attributes.contains(name)) {
                let cause = format!("{SECOND_TABLE}. The layout has no shape {}", shown(id));
                return Err(FormatError::new(cause).on_line(*line));
            }
            knows_some |= found.is_ok() || shape_named(layout, id).is_some();
            let note = |why: &&'static str| report.note(why, format_args!("{id:.60} on line {line}"));
            let Ok(shape) = found.inspect_err(note) else { continue };
            for cell in cells {
                let mut claim = Claim { shape, row, cell, old: given(shape, &cell.field), is_clash: false };
                let was_exported = |text: &str| cell.exported == Some(Mark::of(id, text));
                // Loft 0.6.0 exported a 0 for a number that has no value.
                let is_as_exported = |value: Option<&Value>| was_exported(&as_text(value));
                let is_newer = cell.exported.is_some()
                    && !is_as_exported(claim.old.as_ref())
                    && !is_as_exported(shape.value(&cell.field).as_ref());
                let is_taken = take.0.contains(&claim.name());
                if leave.0.contains(&claim.name()) {
                    continue;
                }
                if cell.is_untouched && !is_taken {
                    kept.extend(is_newer.then_some(claim));
                    continue;
                }
                if may_be_other_table && row.stamp.is_none() && !is_taken {
                    if !claim.holds() {
                        claim.hold_back(OTHER_TABLE, report);
                    }
                    continue;
                }
                claim.check_bore().map_err(|cause| FormatError::new(cause).on_line(*line))?;
                match stated.entry((shape.slot(), &cell.field)) {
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
                } else if is_taken {
                    claims.push(claim);
                } else if let Some(doubt) = claim.doubt() {
                    claim.hold_back(doubt, report);
                } else if is_newer && !self.overwrite {
                    claim.give_way(CLASH, report);
                    claims.push(claim);
                } else if is_newer && may_be_mangled(&as_text(Some(&cell.value)), was_exported) {
                    claim.hold_back(MANGLED, report);
                } else {
                    claims.push(claim);
                }
            }
        }
        if let Some(Row { line, id, .. }) =
            self.rows.iter().find(|row| !knows_some && !row.id.trim().is_empty())
        {
            let cause = format!("the layout has no shape {}, nor any other that the list names", shown(id));
            return Err(FormatError::new(cause).on_line(*line));
        }

        let following = trial::sift(layout, &mut claims, preview, report);
        kept.iter().filter(|it| !following.contains(&it.key())).for_each(|it| it.hold_back(KEPT, report));
        claims.retain(|claim| !claim.holds());
        claims.iter().filter(|claim| claim.cell.is_code).for_each(|claim| claim.note(TEXTS, report));
        let (edits, lines): (Vec<_>, _) =
            claims.iter().map(|claim| (claim.request(), claim.row.line)).unzip();
        report.changes = claims.iter().map(Claim::change).collect();
        report.clashed = report.clashes.len();
        report.updated = Some(edits.len());
        Ok((edits, lines))
    }
}
