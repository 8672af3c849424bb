//! Cells that a spreadsheet wrote, and its user did not.

use encoding_rs::WINDOWS_1252;

/// The months as spreadsheets shorten them in those languages.
const MONTHS: [&str; 12] = [
    "jan january janv gen ene sty tammi",
    "feb february févr lut helmi",
    "mar march mär mrz märz mars mrt maalis",
    "apr april avr abr kwi huhti",
    "may mai mei maj mag touko",
    "jun june juni juin giu cze kesä",
    "jul july juli juil lug lip heinä",
    "aug august août ago sie elo",
    "sep sept september set wrz syys",
    "oct october okt ott paź loka",
    "nov november lis marras",
    "dec december dez déc des dic gru joulu",
];
/// What they make of `true`, and of `false`.
const TRUTHS: [&str; 2] = [
    "TRUE WAHR VRAI WAAR SAND SANN SANT TOSI VERO VERDADERO VERDADEIRO PRAWDA",
    "FALSE FALSCH FAUX ONWAAR FALSK USANN FALSKT EPÄTOSI FALSO FAŁSZ",
];
/// Ditto marks, which may stand between dashes and have spaces in them.
const DITTOS: &str = "\" \"\" '' ’’ ‘’ ´´ ,, “ ” „ “” ″ » « 〃 || ditto dito do. dto. idem";
/// These are ditto marks only between dashes.
const DASHED_DITTOS: &str = "// ii ll";
const DASHES: [char; 4] = ['-', '–', '—', '−'];
/// A spreadsheet keeps this many digits of a number, and shows at least this many of a fraction that it rounds.
const KEPT_DIGITS: usize = 15;
const SHOWN_DIGITS: usize = 8;
/// Its numbers for the days from 1900 to 2099 that have five digits.
const DAY_NUMBERS: std::ops::Range<u32> = 10_000..73_051;

/// In every language an error is `#` and capitals, as in `#N/A`, and has a digit only if it ends in a mark, as `#DIV/0!`
/// does. A column that is too narrow is saved as `####`, and LibreOffice has errors such as `Err:502`.
pub fn is_formula_error(cell: &str) -> bool {
    let is_overflow = cell.len() > 2 && cell.bytes().all(|byte| byte == b'#');
    let is_shouted = cell.matches(char::is_uppercase).count() > 1
        && !cell.contains(|it: char| it.is_lowercase() || it == ' ');
    is_overflow
        || cell.starts_with('#')
            && is_shouted
            && (cell.ends_with(['!', '?']) || !cell.contains(char::is_numeric))
        || cell.strip_prefix("Err:").is_some_and(|code| code.parse::<u16>().is_ok())
}

/// Two ditto marks side by side are read as quotes round the separator.
pub fn is_ditto(cell: &str) -> bool {
    let mark = cell.trim_matches(DASHES).replace(char::is_whitespace, "");
    let is_among = |marks: &str| marks.split(' ').any(|it| it.eq_ignore_ascii_case(&mark));
    matches!(cell, "," | ";" | "|")
        || is_among(DITTOS)
        || cell.starts_with(DASHES) && cell.ends_with(DASHES) && is_among(DASHED_DITTOS)
}

/// Whether `cell` is what a spreadsheet makes of `old`, or is a form that only a spreadsheet writes.
pub fn is_mangled(old: &str, cell: &str) -> bool {
    let is_among = |words: &str, text: &str| words.split(' ').any(|word| word == text);
    let is_truth = TRUTHS.iter().any(|words| is_among(words, cell) && is_among(words, &old.to_uppercase()));
    is_truth
        || is_renumbered(old, cell)
        || is_regrouped(old, cell)
        || is_dated(old, cell)
        || is_timed(old, cell)
}

/// Whether `cell` is the bore `old` with its decimal mark dropped, or taken for a day and a month.
pub fn is_mangled_bore(old: &str, cell: &str) -> bool {
    old.split_once('.').is_some_and(|(whole, fraction)| {
        cell == [whole, fraction].concat() || whole.len() <= 2 && fraction.len() <= 2 && is_day_number(cell)
    })
}

/// Whether `cell` could be what a spreadsheet makes of a value that is known only by a test of its text.
pub fn may_be_mangled(cell: &str, was: impl Fn(&str) -> bool) -> bool {
    if is_date(cell) || is_day_number(cell) || cell.contains(':') && date_parts(cell).is_some() {
        return true;
    }
    let mut forms = vec![cell.to_lowercase(), format!("+{cell}"), cell.replace(',', ".")];
    forms.extend([cell, &forms[2]].map(|form| form.replacen('0', "", 1)));
    forms.extend(cell.strip_prefix('-').into_iter().flat_map(|it| [format!("{it}-"), format!("({it})")]));
    for zeros in (1..=KEPT_DIGITS).map(|count| "0".repeat(count)) {
        forms.extend([format!("{zeros}{cell}"), format!("{}{zeros}", forms[2]), format!("{cell}.{zeros}")]);
    }
    let ungrouped = cell.replace(['.', ','], "");
    let marked = [cell, &ungrouped]
        .into_iter()
        .flat_map(|it| it.char_indices().skip(1).take(KEPT_DIGITS).map(|(at, _)| it.split_at(at)));
    forms.extend(
        marked.flat_map(|(whole, fraction)| [".", ",", "E"].map(|mark| [whole, mark, fraction].concat())),
    );
    forms.iter().any(|form| was(form) && (is_mangled(form, cell) || is_mangled_bore(form, cell)))
}

/// Whether it is a date as spreadsheets write them, with a month's name or a year.
pub fn is_date(cell: &str) -> bool {
    date_parts(cell).is_some_and(|(numbers, is_named)| is_named || numbers.len() == 3 && cell.len() >= 8)
}

fn is_day_number(cell: &str) -> bool {
    cell.len() == 5 && cell.parse().is_ok_and(|day| DAY_NUMBERS.contains(&day))
}

/// `10 A` becomes `10:00 AM`, and `5P` becomes `17:00`.
fn is_timed(old: &str, cell: &str) -> bool {
    let hour = old.trim_end_matches(['m', 'M']).strip_suffix(['a', 'A', 'p', 'P']);
    hour.is_some_and(|hour| hour.trim().parse::<u8>().is_ok())
        && cell.contains(":00")
        && date_parts(cell).is_some()
}

/// Whether `cell` has lost its accents, by saving or opening it in the wrong encoding, and `old` had not.
pub fn is_garbled(old: &str, cell: &str) -> bool {
    let is_lost = |(was, is): (char, char)| was == is || !was.is_ascii() && is == '?';
    let has_lost = |was: &str, is: &str| {
        !was.is_ascii()
            && was.chars().count() == is.chars().count()
            && was.chars().zip(is.chars()).all(is_lost)
    };
    let has_lost_a_word = cell
        .split_whitespace()
        .filter(|word| word.contains('?'))
        .any(|is| old.split_whitespace().any(|was| was != is && has_lost(was, is) && !cell.contains(was)));
    // `Ø½` is UTF-8 too, so only a letter of Latin-1, a mark or a letter that the value had counts.
    let is_likely = |char: char| {
        !char.is_ascii() && (matches!(char, '¡'..='ÿ' | '\u{2000}'..='\u{22ff}') || old.contains(char))
    };
    let misread = |text: &str| {
        let bytes = WINDOWS_1252.encode(text).0;
        let chars = bytes.utf8_chunks().flat_map(|chunk| chunk.valid().chars());
        chars.filter(|&char| is_likely(char)).count() + text.matches('\u{fffd}').count()
    };
    has_lost_a_word || misread(cell) > misread(old)
}

/// What a spreadsheet could take a text to be worth, with a decimal point or a decimal comma.
fn worths(text: &str) -> Vec<f64> {
    if let Some(inner) = text.strip_prefix('(').and_then(|rest| rest.strip_suffix(')')) {
        return worths(inner.trim_matches(['(', ')'])).into_iter().map(|worth| -worth).collect();
    }
    if let Some(inner) = text.strip_suffix('-').filter(|inner| !inner.contains('-')) {
        return worths(inner).into_iter().map(|worth| -worth).collect();
    }
    if let Some((above, below)) = text.split_once('/') {
        let (whole, above) = above.split_once(' ').unwrap_or(("0", above));
        let parts = [whole, above, below].map(|part| part.parse::<u32>().map(f64::from));
        return if let [Ok(whole), Ok(above), Ok(below)] = parts {
            vec![whole + above / below]
        } else {
            vec![]
        };
    }
    let scale = if text.ends_with('%') { 0.01 } else { 1.0 };
    let bare =
        text.trim_matches('%').replace(['$', '€', '£', '¥', ' ', '\u{a0}', '\u{202f}'], "").replace('−', "-");
    let readings = [(',', '.'), ('.', ',')].into_iter().filter_map(|(thousands, decimal)| {
        let mut groups = bare.split(decimal).next()?.split(thousands).skip(1);
        let is_sound = groups.all(|group| group.len() == 3)
            && !bare.split_once(decimal).is_some_and(|it| it.1.contains(thousands));
        is_sound.then(|| bare.replace(thousands, "").replace(decimal, ".").parse::<f64>().ok())?
    });
    readings.filter(|worth| worth.is_finite()).map(|worth| worth * scale).collect()
}

/// `00420` becomes `420`, `4711.10` becomes `4711.1`, and a long number is rounded or becomes `1.23457E+14`.
fn is_renumbered(old: &str, cell: &str) -> bool {
    let now = worths(cell);
    let digits = |text: &str| text.replace(|char: char| !char.is_ascii_digit(), "").trim_matches('0').len();
    let is_whole = cell.bytes().all(|byte| byte.is_ascii_digit());
    let is_cut =
        is_whole && cell.len() > KEPT_DIGITS + 1 && digits(cell) <= KEPT_DIGITS && !cell.starts_with('0');
    let has_exponent = ["E+", "e+"].iter().any(|sign| cell.contains(sign));
    if !now.is_empty() && (is_cut || has_exponent) {
        return true;
    }
    // No spreadsheet adds zeros in front, or to a fraction: that is someone putting them back.
    let is_padded = cell.starts_with('0')
        && !old.starts_with(['.', ','])
        && cell.trim_start_matches('0') == old.trim_start_matches('0')
        && cell.len() > old.len()
        || old.contains(['.', ','])
            && cell.strip_prefix(old).is_some_and(|rest| rest.bytes().all(|it| it == b'0'));
    let tolerance = match digits(cell) {
        same if same == digits(old) && same > KEPT_DIGITS => return false,
        fewer if fewer < digits(old) && fewer >= SHOWN_DIGITS && !is_whole => 10f64.powi(1 - fewer as i32),
        fewer if fewer < digits(old) && digits(old) > KEPT_DIGITS => 1e-14,
        _ => 4e-16,
    };
    let is_near = |was: &f64| now.iter().any(|is| (was - is).abs() <= was.abs() * tolerance);
    !is_padded && worths(old).iter().any(is_near)
}

/// Where a mark sets thousands apart, it may stand before more than three digits: `1.4404` becomes `14.404`.
fn is_regrouped(old: &str, cell: &str) -> bool {
    ['.', ','].into_iter().any(|mark| {
        let whole = |text: &str| text.replace(mark, "").parse::<i64>().ok();
        let groups = |text: &str| Vec::from_iter(text.split(mark).skip(1).map(str::len));
        whole(old).is_some_and(|it| whole(cell) == Some(it))
            && groups(old).iter().any(|&digits| digits > 3)
            && groups(cell).iter().all(|&digits| digits == 3)
    })
}

/// The numbers of a text that could be a date or a time, with a month's name as its number, and whether it has one.
fn date_parts(text: &str) -> Option<(Vec<u32>, bool)> {
    let chars = Vec::from_iter(text.to_lowercase().chars().take(41));
    let (mut numbers, mut is_named) = (Vec::new(), false);
    let class = |char: &char| (char.is_ascii_digit(), char.is_alphabetic());
    for run in chars.chunk_by(|a, b| class(a) == class(b)).map(String::from_iter) {
        match MONTHS.iter().position(|names| names.split(' ').any(|name| name == run)) {
            Some(month) if !std::mem::replace(&mut is_named, true) => numbers.push(month as u32 + 1),
            _ if matches!(&*run, "am" | "pm" | "年" | "月" | "日")
                || run.chars().all(|it| " -/.:,".contains(it)) => {}
            _ => numbers.push(run.parse().ok().filter(|_| run.len() <= 4)?),
        }
    }
    (chars.len() <= 40 && numbers.len() >= 2).then_some((numbers, is_named))
}

/// `10-12` becomes `12-Oct`, `10/12/2027` or `46672`, `MAR1` becomes `01-Mar`, and `1:50` becomes `01:50:00`.
fn is_dated(old: &str, cell: &str) -> bool {
    let was = date_parts(old).filter(|(numbers, _)| numbers.len() <= 3).map(|(numbers, _)| numbers);
    let Some((mut now, is_named)) = date_parts(cell) else {
        let is_number = !old.contains('/') && !worths(old).is_empty();
        let is_date = |was: Vec<u32>| !is_number && was.iter().any(|part| (1..=12).contains(part));
        return was.is_some_and(is_date) && is_day_number(cell);
    };
    // People write part numbers in capitals, and spreadsheets do not write months so.
    if is_named && now.len() == 2 && cell.contains(['-', '.']) && cell.contains(char::is_lowercase) {
        return true;
    }
    let Some(was) = was else { return false };
    let is_full = is_named || now.len() >= 3 || cell.contains(':') || cell.contains('月');
    let has_all = was.iter().all(|part| {
        let found = now.iter().position(|it| it == part || *it.max(part) >= 1900 && it % 100 == part % 100);
        found.map(|index| now.remove(index)).is_some()
    });
    // All that a spreadsheet adds is this year, the first of the month, and zeros in a time.
    let has_long_year = cell.split(|it: char| !it.is_ascii_digit()).any(|run| run.len() == 4);
    let is_added = |&part: &u32| {
        part <= 1 || !has_long_year && (20..100).contains(&part) || (1900..2100).contains(&part)
    };
    let has_year = cell.contains('/') || cell.contains(':') || has_long_year;
    // Only a date with a year is put in another order.
    let is_shuffled = now.is_empty() && !is_named && !has_year && cell.len() == old.len();
    is_full
        && has_all
        && !is_shuffled
        && now.iter().all(is_added)
        && (now.is_empty() || is_named || has_year || cell.len() == 8)
}
