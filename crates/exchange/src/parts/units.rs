//! What a list says of its unit, anywhere outside its figures. Only millimetres will do.

use csv::StringRecord;

use crate::report::shown;

/// Words that mean nothing but another unit of length.
const NAMES: &str =
    "inch inches zoll pouces tommer metre metres centimetre centimetres centimeter centimeters";
/// These do only where a unit is expected. A `meter` is also an instrument.
const SIGNS: &str = "in ins m cm dm ft feet meter meters imperial";
/// What stands before a unit.
const LEADS: &str = "in unit units dimensions uom";
pub const INCH_MARKS: [char; 3] = ['"', '″', '”'];

fn is_among(words: &str, word: &str) -> bool {
    words.split(' ').any(|it| it == word)
}

/// Each other unit, as the letters that a heading could end in.
pub fn other_units() -> impl Iterator<Item = &'static str> {
    NAMES.split(' ').chain(SIGNS.split(' '))
}

/// Whether a text is such a unit and no more, as `in`, `[m]` and `"` are.
fn is_unit(text: &str) -> bool {
    let bare = text.trim_matches(|it: char| it.is_whitespace() || "()[].".contains(it)).to_lowercase();
    other_units().any(|it| it == bare)
        || !bare.is_empty() && bare.chars().all(|it| INCH_MARKS.contains(&it) || "'′".contains(it))
}

/// Whether a text has one in brackets, as `Dimensions (in)` has.
fn has_unit_in_brackets(text: &str) -> bool {
    text.split(['(', '[']).skip(1).any(|it| it.split_once([')', ']']).is_some_and(|it| is_unit(it.0)))
}

/// Whether a sentence says that lengths are in another unit. `2 inch and up` gives a size, and does not.
fn states_unit(text: &str) -> bool {
    let text = text.to_lowercase();
    let words = text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty());
    let words = Vec::from_iter([""].into_iter().chain(words));
    words.array_windows().any(|&[before, word]| match is_among(SIGNS, word) {
        true => is_among(LEADS, before) && (word != "in" || words.last() == Some(&word)),
        false => is_among(NAMES, word) && !before.ends_with(char::is_numeric),
    })
}

/// Refuses a row that gives another unit. One with no sentence round it counts only if it is alone in its row, or in a
/// column that `has_lengths`, or says what they are in.
pub fn check_unit(row: &StringRecord, has_lengths: impl Fn(usize) -> bool) -> Result<(), String> {
    let is_alone = row.iter().filter(|it| !it.trim().is_empty()).count() == 1;
    let gives_unit = |&(column, cell): &(usize, &str)| {
        let follows_lead = || column > 0 && states_unit(&format!("{} {cell}", &row[column - 1]));
        match is_unit(cell) {
            true => is_alone || has_lengths(column) || follows_lead(),
            false => states_unit(cell) || (is_alone || has_lengths(column)) && has_unit_in_brackets(cell),
        }
    };
    row.iter().enumerate().find(gives_unit).map_or(Ok(()), |(_, cell)| {
        Err(format!(
            "lengths must be in millimetres, and this says “{}”: convert them, or take that out if it is not about them",
            shown(cell.trim())
        ))
    })
}
