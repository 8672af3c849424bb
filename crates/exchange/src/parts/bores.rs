//! Reading a list's lengths, whose decimal mark only the whole list shows.

use loft_drawing::length::{Unread, read_length};
use loft_formats::FormatError;

use crate::report::shown;

const MARKS: [char; 2] = ['.', ','];

/// What a list's bores, or another column's numbers, have shown of their decimal mark.
pub struct Bores {
    attribute: String,
    /// The mark that goes with the list's separator. Tabs and bars go with either.
    usual: Option<char>,
    /// For each mark, whether some bore has it where it can only be decimal.
    is_decimal: [bool; 2],
    /// For each mark, the first bore where it could also stand between thousands, and its line.
    doubtful: [Option<(String, usize)>; 2],
    /// The same, of those where only that gives a likely length.
    grouped: [Option<(String, usize)>; 2],
}

impl Bores {
    pub fn new(attribute: &str, separator: u8) -> Self {
        let usual = [(b',', '.'), (b';', ',')].into_iter().find(|it| it.0 == separator).map(|it| it.1);
        Bores {
            attribute: attribute.into(),
            usual,
            is_decimal: [false; 2],
            doubtful: [None, None],
            grouped: [None, None],
        }
    }

    /// Takes a doubtful mark for a decimal one, until the list is [checked](Self::check).
    pub fn read(&mut self, cell: &str, line: usize) -> Result<i64, String> {
        let last = cell.chars().rev().find_map(|char| MARKS.iter().position(|&mark| mark == char));
        let bore = length(cell).ok_or_else(|| no_length(cell))?;
        if let Some(mark) = last {
            if read_length(&ungrouped(cell), MARKS[1 - mark]) == Err(Unread::Ambiguous) {
                self.doubtful[mark].get_or_insert_with(|| (shown(cell), line));
            } else {
                self.is_decimal[mark] |= cell.matches(MARKS[mark]).count() == 1;
            }
        }
        Ok(bore)
    }

    /// The same, but a doubtful mark stands between thousands if no other reading is likely.
    pub fn read_likely(
        &mut self,
        cell: &str,
        line: usize,
        is_likely: impl Fn(i64) -> bool,
    ) -> Result<i64, String> {
        let is_doubtful =
            |mark: &usize| read_length(&ungrouped(cell), MARKS[1 - mark]) == Err(Unread::Ambiguous);
        if let Some((mark, decimal)) = (0..2).find(is_doubtful).zip(length(cell))
            && !is_likely(decimal)
            && is_likely(decimal * 1000)
        {
            self.grouped[mark].get_or_insert_with(|| (shown(cell), line));
            return Ok(decimal * 1000);
        }
        self.read(cell, line)
    }

    /// Refuses a list with a bore that could be read in two ways.
    pub fn check(&self) -> Result<(), FormatError> {
        for (mark, name) in ["point", "comma"].into_iter().enumerate() {
            let is_shown = self.usual.map_or(self.is_decimal[mark], |usual| usual == MARKS[mark]);
            let decimal = self.doubtful[mark].as_ref().filter(|_| !is_shown || self.is_decimal[1 - mark]);
            let grouped = self.grouped[mark]
                .as_ref()
                .filter(|_| self.is_decimal[mark] || self.doubtful[mark].is_some());
            if let Some((cell, line)) = decimal.or(grouped) {
                let cause = format!(
                    "the {} {cell} could have a decimal {name} or a thousands {name}",
                    self.attribute
                );
                return Err(FormatError::new(cause).on_line(*line));
            }
        }
        Ok(())
    }
}

pub fn no_length(cell: &str) -> String {
    format!("the bore {} is not a length in millimetres", shown(cell))
}

/// Whether a cell says that there is no value, as a dash or `n/a` does.
pub fn is_none(cell: &str) -> bool {
    let letters = cell.to_lowercase().replace(['-', '\u{2013}', '\u{2014}', '/', '.', ' '], "");
    !cell.is_empty() && ["", "na", "none"].contains(&&*letters)
}

/// Reads a length. A single point or comma is a decimal one.
pub fn length(cell: &str) -> Option<i64> {
    MARKS.into_iter().find_map(|mark| read_length(&ungrouped(cell), mark).ok())
}

/// Without the spaces or apostrophes between its thousands. Anywhere else, an apostrophe stands for feet.
fn ungrouped(number: &str) -> String {
    let mut groups = number.split([' ', '\u{a0}', '\u{202f}', '\'', '’']);
    let mut joined = groups.next().unwrap_or("").to_owned();
    for group in groups {
        if group.bytes().take_while(u8::is_ascii_digit).count() != 3 {
            joined.push(if group == "mm" { ' ' } else { '\'' });
        }
        joined += group;
    }
    joined
}
