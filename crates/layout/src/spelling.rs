//! When two names, or two codes, are the same to whoever reads them. A layout keeps them apart letter by letter, and its state
//! never depends on this, since Unicode's tables change.

use std::borrow::Cow;

use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::CodePointSetData;
use icu_properties::props::{DefaultIgnorableCodePoint, JoinControl, VariationSelector};

use crate::underived;

/// A longer text is prose, and is left as it is.
const MOST_CODE_BYTES: usize = 128;

/// A name or a code as it looks: trimmed, with plain spaces, its accents composed, and no marks that take no room.
pub fn tidied(text: &str) -> Cow<'_, str> {
    let text = text.trim();
    if text.is_ascii() || text.len() > MOST_CODE_BYTES {
        return text.into();
    }
    // Joiners and selectors shape the letters of some scripts.
    let shapes_letters = |at: usize, char| {
        (CodePointSetData::new::<JoinControl>().contains(char)
            || CodePointSetData::new::<VariationSelector>().contains(char))
            && text[..at].chars().next_back().is_some_and(|before| !before.is_ascii())
    };
    let is_unseen = |char| CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(char);
    let seen = text.char_indices().filter(|&(at, char)| !is_unseen(char) || shapes_letters(at, char));
    let plain = seen.map(|(_, char)| if char.is_whitespace() && !char.is_ascii() { ' ' } else { char });
    String::from_iter(ComposingNormalizerBorrowed::new_nfc().normalize_iter(plain)).trim().to_owned().into()
}

/// What all the spellings of an attribute's name have in common.
pub fn name_key(name: &str) -> String {
    tidied(name).to_lowercase()
}

/// The same, but a name such as `steel~text` counts as `steel`. A file or a paste makes an attribute of such a name.
pub fn stem_key(name: &str) -> String {
    name_key(underived(name).map_or(name, |(stem, _)| stem))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marks_that_shape_letters_stay_and_so_does_prose() {
        let prose = "50\u{a0}mm ".repeat(30) + "long";
        for text in ["می\u{200c}شود", "❤\u{fe0f}", "a\nb\tü", "m²", &prose] {
            assert_eq!(tidied(text), text);
        }
        assert_eq!(tidied("\u{200b} K\u{200d}W\u{202f}e\u{2060}\u{301}\u{200e}"), "KW é");
    }
}
