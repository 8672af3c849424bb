//! One line of a layout file. Numbers are read from their digits, never through a float.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use crate::number;

/// The value of an attribute.
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Micrometres(i64),
    Text(String),
    Error,
}

pub struct Shape {
    pub id: String,
    pub kind: String,
    pub values: Vec<(String, Value)>,
}

pub struct Constraint {
    pub id: String,
    pub eq: String,
    pub adjust: Option<Vec<String>>,
    pub computes: Option<String>,
}

pub enum Record {
    Shape(Shape),
    Constraint(Constraint),
    Check {
        id: String,
        rule: String,
    },
    /// The number behind some `null`. That is judged as an error all the same.
    OutOfRange,
    /// An attribute that has no value. It is judged as the 0 or the empty text that it shows.
    Unset,
    /// A fitting outside the part that the file has.
    Lack,
}

type Fields<'a> = BTreeMap<String, &'a RawValue>;

impl Record {
    pub fn parse(line: &[u8]) -> Result<Record, String> {
        let mut fields: Fields =
            serde_json::from_slice(line).map_err(|e| format!("not a JSON object: {e}"))?;
        if fields.contains_key("shape") {
            let (id, kind) = (take_text(&mut fields, "shape")?, take_text(&mut fields, "kind")?);
            fields.remove("null_texts");
            let values = fields.into_iter().map(|(name, raw)| match parse_value(raw.get()) {
                Ok(value) => Ok((name, value)),
                Err(cause) => Err(format!("{id}.{name}: {cause}")),
            });
            let values = values.collect::<Result<_, _>>()?;
            Ok(Record::Shape(Shape { id, kind, values }))
        } else if fields.contains_key("constraint") {
            Ok(Record::Constraint(Constraint {
                id: take_text(&mut fields, "constraint")?,
                eq: take_text(&mut fields, "eq")?,
                adjust: take(&mut fields, "adjust")?,
                computes: take(&mut fields, "computes")?,
            }))
        } else if fields.contains_key("check") {
            Ok(Record::Check { id: take_text(&mut fields, "check")?, rule: take_text(&mut fields, "rule")? })
        } else if fields.contains_key("out_of_range") {
            take_text(&mut fields, "out_of_range")?;
            take::<f64>(&mut fields, "value")?.ok_or("\"value\" is missing")?;
            Ok(Record::OutOfRange)
        } else if fields.contains_key("unset") {
            take_text(&mut fields, "unset").map(|_| Record::Unset)
        } else if fields.contains_key("lacks") {
            take_text(&mut fields, "lacks").and(take_text(&mut fields, "pipe")).map(|_| Record::Lack)
        } else {
            Err("not a shape, a constraint or a check".into())
        }
    }
}

fn take<T: DeserializeOwned>(fields: &mut Fields, name: &str) -> Result<Option<T>, String> {
    let Some(raw) = fields.remove(name) else { return Ok(None) };
    serde_json::from_str(raw.get()).map_err(|e| format!("\"{name}\": {e}"))
}

fn take_text(fields: &mut Fields, name: &str) -> Result<String, String> {
    take::<String>(fields, name)?
        .filter(|text| !text.is_empty())
        .ok_or_else(|| format!("\"{name}\" is missing or empty"))
}

fn parse_value(json: &str) -> Result<Value, String> {
    if json == "null" {
        Ok(Value::Error)
    } else if json.starts_with('"') {
        serde_json::from_str(json).map(Value::Text).map_err(|e| e.to_string())
    } else {
        number::parse_micrometres(json).map(Value::Micrometres)
    }
}
