//! Splits input into lines without ever holding more than [`MAX_LINE_BYTES`] of it.

use std::io::{self, BufRead, Read};

use crate::FormatError;

/// The longest line of a layout file or of a client's input.
pub const MAX_LINE_BYTES: usize = 64 << 20;

/// The lines of JSON Lines input. Blank lines, a byte order mark and `\r\n` endings are passed over.
#[derive(Debug)]
pub struct Lines<R> {
    input: R,
    line: Vec<u8>,
    number: usize,
    /// The rest of an overlong line is only read if the caller goes on after the error.
    inside_long_line: bool,
}

impl<R: BufRead> Lines<R> {
    /// Starts at line 1.
    pub fn new(input: R) -> Self {
        Lines { input, line: Vec::new(), number: 0, inside_long_line: false }
    }

    /// The next line's number and text, or `None` at the end. Reading can go on after a bad line.
    pub fn next_line(&mut self) -> io::Result<Option<(usize, Result<&str, FormatError>)>> {
        if std::mem::take(&mut self.inside_long_line) {
            self.input.skip_until(b'\n')?;
        }
        loop {
            self.line.clear();
            self.number += 1;
            if self.input.by_ref().take(MAX_LINE_BYTES as u64 + 1).read_until(b'\n', &mut self.line)? == 0 {
                return Ok(None);
            }
            if self.line.len() > MAX_LINE_BYTES && !self.line.ends_with(b"\n") {
                self.inside_long_line = true;
                let cause = format!("the line is longer than the limit of {} MiB", MAX_LINE_BYTES >> 20);
                return Ok(Some((self.number, Err(FormatError::new(cause)))));
            }
            if !self.content().is_empty() {
                let text = std::str::from_utf8(self.content()).map_err(|error| {
                    FormatError::new(format!("not UTF-8 text at byte {}", error.valid_up_to() + 1))
                });
                return Ok(Some((self.number, text)));
            }
        }
    }

    /// Files that were joined end to end can have a byte order mark on any line.
    fn content(&self) -> &[u8] {
        self.line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&self.line).trim_ascii_end()
    }
}
