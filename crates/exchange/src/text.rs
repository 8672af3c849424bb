//! From a file's bytes to text.

use std::borrow::Cow;
use std::io::Read;
use std::str::FromStr;

use loft_formats::FormatError;

/// Reads everything, or refuses once it is clear that there is too much. `size` is 0 if it is not known.
pub fn read_at_most(
    input: impl Read,
    size: u64,
    limit_bytes: usize,
    what: &str,
) -> Result<Vec<u8>, FormatError> {
    let too_large =
        || FormatError::new(format!("{what} is larger than the limit of {} MiB", limit_bytes >> 20));
    if size > limit_bytes as u64 {
        return Err(too_large());
    }
    let mut bytes = Vec::with_capacity(size as usize);
    input
        .take(limit_bytes as u64 + 1)
        .read_to_end(&mut bytes)
        .map_err(|error| FormatError::new(error.to_string()))?;
    if bytes.len() > limit_bytes { Err(too_large()) } else { Ok(bytes) }
}

/// The encoding of a file that has no byte order mark. It is never guessed, since most bytes are text in any.
#[derive(Clone, Copy, Debug)]
pub struct Encoding(pub(crate) &'static encoding_rs::Encoding);

impl Default for Encoding {
    fn default() -> Self {
        Encoding(encoding_rs::UTF_8)
    }
}

impl FromStr for Encoding {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let known = encoding_rs::Encoding::for_label_no_replacement(name.as_bytes());
        known.map(Encoding).ok_or_else(|| format!("an encoding is named like {SOME_ENCODINGS}"))
    }
}

const SOME_ENCODINGS: &str =
    "windows-1252 (Western Europe), windows-1250 (Central Europe), shift_jis or utf-16le";

impl Encoding {
    pub(crate) fn decode(self, bytes: &[u8]) -> Result<Cow<'_, str>, FormatError> {
        let (text, used, is_damaged) = self.0.decode(bytes);
        let Some(at) = text.find(|char| char == '\0' || is_damaged && char == '\u{fffd}') else {
            return Ok(text);
        };
        let cause = format!(
            "it is not text in {}: save it as UTF-8, or name its encoding, such as {SOME_ENCODINGS}",
            used.name()
        );
        Err(FormatError::new(cause).on_line(text[..at].matches('\n').count() + 1))
    }
}

/// UTF-8 as it is, and UTF-16 as UTF-8 if it has a byte order mark.
pub fn by_its_mark(input: impl Read) -> impl Read {
    encoding_rs_io::DecodeReaderBytesBuilder::new().utf8_passthru(true).build(input)
}

/// The start of a text, in at most so many bytes.
pub fn cut(text: &str, bytes: usize) -> &str {
    &text[..text.floor_char_boundary(bytes)]
}
