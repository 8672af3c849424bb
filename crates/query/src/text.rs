//! Texts without case, and texts in quotes.

/// Writes a text without case, and with one space for each run of spaces and line breaks between its words.
pub fn fold(text: &str, folded: &mut String) {
    folded.clear();
    // Most texts need only their case changed. These loops have no early exit, so that they take many bytes a step.
    let (text, bytes) = (text.trim(), text.as_bytes());
    let is_plain = bytes.iter().fold(true, |all, byte| all & (b' '..=b'~').contains(byte));
    let has_gap =
        bytes.iter().zip(bytes.iter().skip(1)).fold(false, |any, (&a, &b)| any | (a == b' ') & (b == b' '));
    if is_plain && !has_gap {
        folded.push_str(text);
        return folded.make_ascii_lowercase();
    }
    for char in text.chars() {
        if char.is_whitespace() {
            if !folded.ends_with(' ') {
                folded.push(' ');
            }
        } else if char.is_ascii() {
            folded.push(char.to_ascii_lowercase());
        } else {
            // Through both cases, ß meets SS and ς meets σ. Turkish İ leaves a dot behind.
            let chars = char.to_lowercase().flat_map(char::to_uppercase).flat_map(char::to_lowercase);
            folded.extend(chars.filter(|&char| char != '\u{307}'));
        }
    }
}

/// Whether a text, once it is folded, has some folded words in it.
pub(crate) fn contains(text: &str, words: &str, room: &mut String) -> bool {
    // Most texts can be passed over without folding, since they lack the first two letters.
    if let &[first, second, ..] = words.as_bytes()
        && second != b' '
    {
        let pairs = text.as_bytes().windows(2);
        let starts = |pair: &[u8]| (pair[0] | 0x20 == first | 0x20) & (pair[1] | 0x20 == second | 0x20);
        if !pairs.fold(false, |any, pair| any | starts(pair)) && text.is_ascii() {
            return false;
        }
    }
    fold(text, room);
    room.contains(words)
}

/// Whether any of some texts that lie end to end may [contain](contains) the words.
pub(crate) fn may_contain(texts: &str, words: &str, room: &mut String) -> bool {
    texts.clone_into(room);
    room.make_ascii_lowercase();
    !texts.is_ascii() || words.split(' ').all(|word| room.contains(word))
}

pub(crate) fn folded(text: &str) -> String {
    let mut folded = String::new();
    fold(text, &mut folded);
    folded
}

/// A text as a query spells it.
pub fn quoted(text: &str) -> String {
    format!(
        "\"{}\"",
        text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n").replace('\r', r"\r")
    )
}
