//! Writes one JSON object on one line, with exact numbers and fields in the order given.

use loft_layout::{Value, format_mm};
use serde::Serialize;

/// An object under construction.
#[derive(Debug)]
#[must_use]
pub struct ObjectWriter {
    text: Vec<u8>,
}

impl Default for ObjectWriter {
    fn default() -> Self {
        let mut text = Vec::with_capacity(128);
        text.push(b'{');
        ObjectWriter { text }
    }
}

impl ObjectWriter {
    /// Adds text, a count, a flag, or a list of those.
    pub fn field(mut self, name: &str, value: &(impl Serialize + ?Sized)) -> Self {
        self.name(name);
        self.push(value);
        self
    }

    /// Adds a field if it has a value.
    pub fn optional(self, name: &str, value: Option<impl Serialize>) -> Self {
        match value {
            Some(value) => self.field(name, &value),
            None => self,
        }
    }

    /// Adds a value that is JSON already.
    pub fn raw(mut self, name: &str, json: &str) -> Self {
        self.name(name);
        self.text.extend_from_slice(json.as_bytes());
        self
    }

    /// Adds an attribute's value. The error value is `null`.
    pub fn value(self, name: &str, value: &Value) -> Self {
        match value {
            Value::Number(number) => self.raw(name, &format_mm(*number)),
            Value::Text(text) => self.field(name, text),
            Value::Error => self.raw(name, "null"),
            Value::Absent => self,
        }
    }

    /// Adds several attributes' values.
    pub fn values(self, values: &[(impl AsRef<str>, Value)]) -> Self {
        values.iter().fold(self, |object, (name, value)| object.value(name.as_ref(), value))
    }

    /// The object, without a line ending.
    pub fn finish(mut self) -> String {
        self.text.push(b'}');
        String::from_utf8(self.text).expect("only text was written")
    }

    fn name(&mut self, name: &str) {
        if self.text.len() > 1 {
            self.text.push(b',');
        }
        self.push(name);
        self.text.push(b':');
    }

    fn push(&mut self, value: &(impl Serialize + ?Sized)) {
        serde_json::to_writer(&mut self.text, value).expect("fields are plain data");
    }
}

/// Bytes as lower-case hexadecimal, which is how digests are written.
pub fn hex(bytes: &[u8]) -> String {
    bytes
        .iter()
        .flat_map(|byte| [byte >> 4, byte & 15])
        .map(|digit| b"0123456789abcdef"[digit as usize] as char)
        .collect()
}
