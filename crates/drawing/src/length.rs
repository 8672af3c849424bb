//! Lengths as people type them. One that could be read in two ways is refused, never guessed at.

use loft_layout::{parse_mm, plain_equation, with_finer_roots};

/// Why some text is not read as a length.
#[derive(Debug, PartialEq, Eq)]
pub enum Unread {
    /// Its one mark could be a decimal one, or stand between thousands.
    Ambiguous,
    /// It is no length, or out of range.
    Malformed,
}

/// Reads a length with a decimal point or comma, and with or without its unit. Where `1.200` or `1,200` has the
/// `usual` decimal mark, that is what the mark is.
pub fn read_length(text: &str, usual: char) -> Result<i64, Unread> {
    parse_mm(&plain_number(text, usual)?).map_err(|_| Unread::Malformed)
}

/// The same text as digits with a decimal point, if it is a length. Nothing is rounded.
fn plain_number(text: &str, usual: char) -> Result<String, Unread> {
    // The interface writes a true minus sign, which can be copied from it.
    let number = text.trim().trim_end_matches("mm").trim_end().trim_start_matches('+').replace('−', "-");
    let number = match number.matches([',', '.']).count() {
        1 if number.contains(usual) => number.replace(usual, "."),
        1 if is_grouped(&number, ',') || is_grouped(&number, '.') => return Err(Unread::Ambiguous),
        _ => with_point(&number),
    };
    if parse_mm(&number).is_ok() { Ok(number) } else { Err(Unread::Malformed) }
}

/// Reads a length that is typed into the editor.
pub fn parse_length(typed: &str) -> Result<i64, String> {
    read_length(typed, '.').map_err(|unread| advice(typed, unread))
}

/// Reads an equation that is typed into the editor, whose lengths may be typed as anywhere else in it.
pub fn parse_equation(typed: &str) -> Result<String, String> {
    plain_equation(&with_plain_signs(typed.trim()), parse_number).map(|it| with_finer_roots(&it))
}

/// The same equation with the keyboard's signs for `−`, `×` and `÷`, except within quotes.
fn with_plain_signs(typed: &str) -> String {
    let (mut quote, mut is_escaped) = (None, false);
    let plain = |char| {
        match (quote, char) {
            _ if std::mem::take(&mut is_escaped) => {}
            (None, '−') => return '-',
            (None, '×') => return '*',
            (None, '÷') => return '/',
            (None, '"' | '\'') => quote = Some(char),
            (Some('"'), '\\') => is_escaped = true,
            (Some(open), _) if open == char => quote = None,
            _ => {}
        }
        char
    };
    typed.chars().map(plain).collect()
}

/// A number that is typed into the editor, as digits with a decimal point, unrounded.
pub fn parse_number(typed: &str) -> Result<String, String> {
    plain_number(typed, '.').map_err(|unread| advice(typed, unread))
}

fn advice(typed: &str, unread: Unread) -> String {
    match unread {
        Unread::Ambiguous => {
            let [whole, decimal] = ["", "."].map(|mark| typed.trim().replace(',', mark));
            format!(
                "“{typed:.40}” could have a decimal comma or a thousands comma. Type {decimal:.40} or {whole:.40}"
            )
        }
        Unread::Malformed => format!(
            "“{typed:.40}” is not a length. Type millimetres, such as 1200 or 12.5, up to a thousand kilometres"
        ),
    }
}

/// The same number with a decimal point, and no marks between its thousands.
fn with_point(number: &str) -> String {
    let whole = |decimal| number.split(decimal).next().unwrap_or(number);
    if is_grouped(whole('.'), ',') {
        number.replacen(',', "", whole('.').matches(',').count())
    } else if number.contains(',') && is_grouped(whole(','), '.') {
        number.replacen('.', "", whole(',').matches('.').count()).replace(',', ".")
    } else {
        number.replace(',', ".")
    }
}

/// Whether this is a whole number with `mark` between its thousands.
fn is_grouped(number: &str, mark: char) -> bool {
    let is_digits = |group: &str| group.bytes().all(|byte| byte.is_ascii_digit());
    number.trim_start_matches('-').split_once(mark).is_some_and(|(first, rest)| {
        (1..=3).contains(&first.len())
            && is_digits(first)
            && !first.starts_with('0')
            && rest.split(mark).all(|group| group.len() == 3 && is_digits(group))
    })
}

#[cfg(test)]
mod tests {
    use super::parse_length;

    #[test]
    fn a_comma_is_read_where_it_can_mean_only_one_thing() {
        for (typed, micrometres) in [
            ("114,3", 114_300),
            ("−114,3 mm", -114_300),
            ("0,125", 125),
            ("1200,125", 1_200_125),
            ("1.200", 1_200),
            ("1,200.5", 1_200_500),
            ("1.200,5", 1_200_500),
            ("1,200,000", 1_200_000_000),
        ] {
            assert_eq!(parse_length(typed), Ok(micrometres), "{typed}");
        }
        for typed in ["1,200", "-114,300"] {
            assert!(
                parse_length(typed).unwrap_err().contains("decimal comma or a thousands comma"),
                "{typed}"
            );
        }
        for typed in ["1,2,3", "1,2.5", "1.2,5", "1,200.5,5", ",", "a,bcd"] {
            assert!(parse_length(typed).unwrap_err().contains("is not a length"), "{typed}");
        }
    }
}
