//! What a list says of its unit, anywhere outside its figures. Only millimetres will do.

use csv::StringRecord;

use crate::report::shown;

/// Words that mean nothing but another unit of length.
const NAMES: &str = "inch inches zoll pouces tommer cm centimetre centimetres centimeter centimeters";
/// These do only where a unit is expected. Pipe is sold and weighed by the metre.
const SIGNS: &str = "in ins dm ft feet imperial";
const METRES: &str = "m metre metres meter meters";
/// What stands before a unit.
const LEADS: &str = "in unit units dimensions lengths uom";
/// What stands before one in a size or a rate.
const COUNTS: &str = "per square cubic half quarter one two three four five six eight ten twelve";
/// What no list's figures give.
const OTHER_SUBJECTS: &str = "weight weights price prices quantity quantities pressure threads bolts";
/// Nor do a specification's, whose bores are checked by its other figures.
pub const NOT_IN_A_SPECIFICATION: &str = "nps";
/// Nor do a part list's bores.
pub const NOT_A_BORE: &str = "length lengths";
pub const INCH_MARKS: [char; 3] = ['"', '″', '”'];

fn is_among(words: &str, word: &str) -> bool {
    words.split(' ').any(|it| it == word)
}

/// Each other unit, as the letters that a heading could end in.
pub fn other_units() -> impl Iterator<Item = &'static str> {
    [NAMES, SIGNS, METRES].into_iter().flat_map(|it| it.split(' '))
}

pub fn is_metres(text: &str) -> bool {
    is_among(METRES, &text.trim().to_lowercase())
}

/// Whether a text is such a unit and no more, as `in`, `[m]` and `"` are.
fn is_unit(text: &str) -> bool {
    let bare = text.trim_matches(|it: char| it.is_whitespace() || "()[].".contains(it)).to_lowercase();
    other_units().any(|it| it == bare)
        || !bare.is_empty() && bare.chars().all(|it| INCH_MARKS.contains(&it) || "'′".contains(it))
}

fn words_of(text: &str) -> Vec<String> {
    text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()).map(str::to_lowercase).collect()
}

/// Whether the words before a unit end in a subject that does not matter, and in that alone.
fn is_beside_the_point(before: &[String], others: &str) -> bool {
    let mut words = before.iter().rev().skip_while(|it| *it == "in");
    words.next().is_some_and(|it| is_among(OTHER_SUBJECTS, it) || is_among(others, it))
        && words.next().is_none_or(|it| it != "and")
}

/// Whether a text has one in brackets, as `Dimensions (in)` has.
fn has_unit_in_brackets(text: &str, others: &str) -> bool {
    text.match_indices(['(', '[']).any(|(at, _)| {
        text[at + 1..].split_once([')', ']']).is_some_and(|it| is_unit(it.0))
            && !is_beside_the_point(&words_of(&text[..at]), others)
    })
}

/// Whether a sentence says that lengths are in another unit. `2 inch and up` gives a size, and does not.
fn states_unit(text: &str, others: &str) -> bool {
    let words = words_of(text);
    words.iter().enumerate().any(|(at, word)| {
        let (before, after) = (words[..at].last().map_or("", String::as_str), words.get(at + 1));
        let is_unit = if is_among(SIGNS, word) || is_among(METRES, word) {
            // `M 16` is a thread.
            let is_thread = |it: &String| word == "m" && it.starts_with(char::is_numeric);
            is_among(LEADS, before) && after.is_none_or(|it| word != "in" && !is_thread(it))
        } else {
            is_among(NAMES, word) && !before.ends_with(char::is_numeric) && !is_among(COUNTS, before)
        };
        is_unit && !is_beside_the_point(&words[..at], others)
    })
}

/// Refuses a row that gives another unit, unless that is of one of some `others`. One with no sentence round it counts only if it
/// is alone in its row, or in a column that `has_lengths`, or says what they are in.
pub fn check_unit(
    row: &StringRecord,
    has_lengths: impl Fn(usize) -> bool,
    others: &str,
) -> Result<(), String> {
    let is_alone = row.iter().filter(|it| !it.trim().is_empty()).count() == 1;
    let gives_unit = |&(column, cell): &(usize, &str)| {
        let follows_lead = || column > 0 && states_unit(&format!("{} {cell}", &row[column - 1]), others);
        match is_unit(cell) {
            true => is_alone || has_lengths(column) || follows_lead(),
            false => {
                states_unit(cell, others)
                    || (is_alone || has_lengths(column)) && has_unit_in_brackets(cell, others)
            }
        }
    };
    row.iter().enumerate().find(gives_unit).map_or(Ok(()), |(_, cell)| {
        Err(format!(
            "lengths must be in millimetres, and this says “{}”: convert them, or take that out if it is not about them",
            shown(cell.trim())
        ))
    })
}
