//! One JSON object, taken apart a field at a time.
//!
//! Values stay as their source text until they are asked for, so numbers are read exactly and
//! nesting costs no stack.

use std::borrow::Cow;

use loft_layout::{Value, parse_mm};
use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::FormatError;

type Result<T> = std::result::Result<T, FormatError>;

/// The fields of an object that have not been taken yet, in source order.
#[derive(Debug)]
pub struct Object<'a> {
    fields: Vec<(Cow<'a, str>, &'a RawValue)>,
}

impl<'a> Object<'a> {
    /// Parses text that holds one object with distinct field names.
    pub fn parse(text: &'a str) -> Result<Self> {
        let object: Object = serde_json::from_str(text).map_err(syntax_error)?;
        let mut names: Vec<&str> = object.fields.iter().map(|(name, _)| &**name).collect();
        names.sort_unstable();
        match names.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(FormatError::new(format!("{} appears twice", quoted(pair[0])))),
            None => Ok(object),
        }
    }

    /// Whether the field is there.
    pub fn has(&self, name: &str) -> bool {
        self.fields.iter().any(|(field, _)| field == name)
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = &str> {
        self.fields.iter().map(|(name, _)| &**name)
    }

    /// The `op` field, which stays in place.
    pub fn op(&self) -> Option<String> {
        let (_, raw) = self.fields.iter().find(|(field, _)| field == "op")?;
        serde_json::from_str(raw.get()).ok()
    }

    /// Takes a field as its JSON text.
    pub fn take_raw(&mut self, name: &str) -> Option<&'a str> {
        let index = self.fields.iter().position(|(field, _)| field == name)?;
        Some(self.fields.remove(index).1.get())
    }

    /// Takes a text field. Here and below, `null` is the same as leaving a field out.
    pub fn take_str(&mut self, name: &str) -> Result<Option<String>> {
        self.take(name, "text")
    }

    /// Takes a field that is a list of texts.
    pub fn take_strs(&mut self, name: &str) -> Result<Option<Vec<String>>> {
        self.take(name, "a list of texts")
    }

    /// Takes a field that is true or false.
    pub fn take_bool(&mut self, name: &str) -> Result<Option<bool>> {
        self.take(name, "true or false")
    }

    /// Takes a field that is a whole number.
    pub fn take_u64(&mut self, name: &str) -> Result<Option<u64>> {
        self.take(name, "a whole number, 0 or more")
    }

    /// Takes a field that is a number, in thousandths: millimetres as micrometres, milliseconds as
    /// microseconds.
    pub fn take_thousandths(&mut self, name: &str) -> Result<Option<i64>> {
        match self.take_raw(name).map(|raw| (raw, read_value(name, raw))) {
            None => Ok(None),
            Some((_, Ok(Value::Number(number)))) => Ok(Some(number)),
            Some((raw, Err(error))) if is_number(raw) => Err(error),
            Some((raw, _)) => Err(wrong_type(name, "a number", raw)),
        }
    }

    /// Takes a field with `take`, and fails if it is not there.
    pub fn require<T>(&mut self, name: &str, take: fn(&mut Self, &str) -> Result<Option<T>>) -> Result<T> {
        take(self, name)?.ok_or_else(|| FormatError::new(format!("{} is missing", quoted(name))))
    }

    /// Fails if any field is left, so that a misspelt one is not silently dropped.
    pub fn finish(self) -> Result<()> {
        match self.fields.first() {
            Some((name, _)) => Err(FormatError::new(format!("unknown field {}", quoted(name)))),
            None => Ok(()),
        }
    }

    pub(crate) fn take_list(&mut self, name: &str) -> Result<Option<Vec<&'a RawValue>>> {
        self.take(name, "a list")
    }

    pub(crate) fn take_object(&mut self, name: &str) -> Result<Option<Object<'a>>> {
        match self.take_raw(name) {
            Some(raw) if raw.starts_with('{') => Object::parse(raw).map(Some),
            Some(raw) => Err(wrong_type(name, "an object", raw)),
            None => Ok(None),
        }
    }

    /// All remaining fields, each with its JSON text.
    pub(crate) fn into_raw(self) -> impl Iterator<Item = (String, &'a str)> {
        self.fields.into_iter().map(|(name, raw)| (name.into_owned(), raw.get()))
    }

    /// All remaining fields as attribute values, with `null` as the error value.
    pub fn into_values(self) -> Result<Vec<(String, Value)>> {
        self.into_raw().map(|(name, raw)| read_value(&name, raw).map(|value| (name, value))).collect()
    }

    fn take<T: Deserialize<'a>>(&mut self, name: &str, expected: &str) -> Result<Option<T>> {
        let Some(raw) = self.take_raw(name) else { return Ok(None) };
        serde_json::from_str(raw).map_err(|_| wrong_type(name, expected, raw))
    }
}

pub(crate) fn read_value(name: &str, raw: &str) -> Result<Value> {
    if is_number(raw) {
        parse_mm(raw)
            .map(Value::Number)
            .map_err(|cause| FormatError::new(format!("{}: {cause}", quoted(name))))
    } else if raw == "null" {
        Ok(Value::Error)
    } else {
        serde_json::from_str(raw)
            .map(Value::Text)
            .map_err(|_| wrong_type(name, "a number or valid text", raw))
    }
}

fn is_number(raw: &str) -> bool {
    raw.starts_with(|first: char| first == '-' || first.is_ascii_digit())
}

pub(crate) fn wrong_type(name: &str, expected: &str, raw: &str) -> FormatError {
    FormatError::new(format!("{} must be {expected}, not {}", quoted(name), excerpt(raw)))
}

/// The text is one line, so serde's "line 1" would contradict the line of the file.
fn syntax_error(error: serde_json::Error) -> FormatError {
    let text = error.to_string();
    let cause = text.rsplit_once(" at line ").map_or(&*text, |(cause, _)| cause);
    match error.classify() {
        serde_json::error::Category::Data => FormatError::new("expected a JSON object"),
        _ => FormatError::new(format!("not valid JSON at column {}: {cause}", error.column())),
    }
}

/// A name, short enough for an error message.
pub(crate) fn quoted(name: &str) -> String {
    format!("{:?}", excerpt(name))
}

fn excerpt(text: &str) -> Cow<'_, str> {
    match text.char_indices().nth(60) {
        Some((end, _)) => format!("{}...", &text[..end]).into(),
        None => text.into(),
    }
}

impl<'de> Deserialize<'de> for Object<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

        struct Fields;

        impl<'de> Visitor<'de> for Fields {
            type Value = Object<'de>;

            fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.write_str("an object")
            }

            fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> std::result::Result<Self::Value, A::Error> {
                let mut fields = Vec::with_capacity(12);
                while let Some((Name(name), raw)) = map.next_entry()? {
                    fields.push((name, raw));
                }
                Ok(Object { fields })
            }
        }

        deserializer.deserialize_map(Fields)
    }
}
