//! Edits as JSON, both ways.

use std::collections::BTreeMap;

use loft_layout::{Gesture, Request, Role, Sign, Value, format_mm, parse_held_mm, parse_identity};
use loft_settlement::lost::Closing;

use crate::object::{quoted, read_value, wrong_type};
use crate::{FormatError, Object, ObjectWriter};

/// How deep batches may nest.
pub const MAX_BATCH_DEPTH: usize = 16;

const RANKED_PARTS: [&str; 3] = ["start", "end", "sits"];

/// Drops `id`, `at` and `client`, which belong to the request or script line that carries an edit.
pub fn pass_over_envelope(object: &mut Object) {
    for name in ["id", "at", "client"] {
        object.take_raw(name);
    }
}

/// Reads an edit from the text of one object.
pub fn parse_edit(text: &str) -> Result<Request, FormatError> {
    read_edit(Object::parse(text)?)
}

/// Reads an edit from an object, passing over `id`, `at` and `client`.
pub fn read_edit(object: Object) -> Result<Request, FormatError> {
    read_nested(object, 0)
}

fn read_nested(mut object: Object, depth: usize) -> Result<Request, FormatError> {
    pass_over_envelope(&mut object);
    let request = match object.require("op", Object::take_str)?.as_str() {
        "create" => return read_create(object),
        "set" => Request::Set { values: read_written(object.require("values", Object::take_object)?)? },
        "move" => Request::Move {
            shapes: object.require("shapes", Object::take_strs)?,
            dx: object.take_thousandths("dx")?.unwrap_or(0),
            dy: object.take_thousandths("dy")?.unwrap_or(0),
        },
        "define" => return read_constraint(object).map(as_typed),
        "check" => return read_check(object).map(as_typed),
        "remove" if object.has("check") => {
            Request::Uncheck { check: object.require("check", Object::take_str)? }
        }
        "remove" => Request::Remove { constraint: object.require("constraint", Object::take_str)? },
        "delete" => Request::Delete { shape: object.require("shape", Object::take_str)? },
        "origin" => Request::Origin {
            shape: object.require("shape", Object::take_str)?,
            origin: parse_identity(&object.require("origin", Object::take_str)?)
                .ok_or_else(|| FormatError::new("\"origin\" must be a shape's origin, as Loft gave it"))?,
        },
        "rank" => {
            let [start, end, sits] = RANKED_PARTS.map(|part| object.take_thousandths(part));
            Request::Rank { shape: object.require("shape", Object::take_str)?, ranks: [start?, end?, sits?] }
        }
        "freeze" => Request::Freeze {
            sign: read_sign(&mut object)?,
            shapes: object.require("shapes", Object::take_strs)?,
        },
        "thaw" => Request::Thaw { freeze: object.require("freeze", Object::take_str)? },
        "mend" => Request::Mend { freeze: object.require("freeze", Object::take_str)? },
        "post" => Request::Post {
            name: object.require("name", Object::take_str)?,
            body: object.require("body", Object::take_str)?.into(),
        },
        "unpost" => Request::Unpost { name: object.require("name", Object::take_str)? },
        "verbatim" => Request::Verbatim,
        "shift" => Request::Shift,
        "leave_off" => {
            Request::LeaveOff(object.require("what", Object::take_str)?.parse().map_err(FormatError::new)?)
        }
        "turn_on" => {
            Request::TurnOn(object.require("what", Object::take_str)?.parse().map_err(FormatError::new)?)
        }
        "takes_back" => Request::TakeBack {
            change: parse_identity(&object.require("edit", Object::take_str)?)
                .ok_or_else(|| FormatError::new("\"edit\" must be as Loft gave it"))?,
        },
        "incidental" => Request::Incidental,
        "gesture" => Request::Gesture(read_gesture(&mut object)?),
        "close" => read_close(&mut object)?,
        "batch" if depth == MAX_BATCH_DEPTH => {
            return Err(FormatError::new(format!("batches nest more than {MAX_BATCH_DEPTH} deep")));
        }
        "batch" => {
            let edits = object.require("edits", Object::take_list)?.into_iter().enumerate();
            let edits = edits.map(|(index, raw)| {
                Object::parse(raw.get())
                    .and_then(|edit| read_nested(edit, depth + 1))
                    .map_err(|error| FormatError::new(format!("edits[{index}]: {error}")))
            });
            Request::Batch(edits.collect::<Result<_, _>>()?)
        }
        other => return Err(FormatError::new(format!("unknown op {}", quoted(other)))),
    };
    object.finish()?;
    Ok(request)
}

/// Takes a new freeze's name and note. Its owner is whoever makes the edit.
pub fn read_sign(object: &mut Object) -> Result<Box<Sign>, FormatError> {
    let (name, note) = (object.require("freeze", Object::take_str)?, object.take_str("note")?);
    Ok(Sign { name, note: note.unwrap_or_default(), ..Sign::default() }.into())
}

fn read_close(object: &mut Object) -> Result<Request, FormatError> {
    let (key, word) = (object.require("entry", Object::take_str)?, object.require("as", Object::take_str)?);
    let key =
        key.parse().map_err(|_| FormatError::new("\"entry\" must be an entry's key, as Loft gave it"))?;
    let unknown =
        || FormatError::new(format!("\"as\" must be loser, winner or restored, not {}", quoted(&word)));
    let closing = Closing::ALL.into_iter().find(|it| it.as_str() == word).ok_or_else(unknown)?;
    Ok(Request::Close { key, closing })
}

fn read_gesture(object: &mut Object) -> Result<Gesture, FormatError> {
    let number = u32::try_from(object.require("gesture", Object::take_u64)?)
        .map_err(|_| FormatError::new(format!("\"gesture\" must be at most {}", u32::MAX)))?;
    let role = object.take_str("role")?.map_or(Ok(Role::Do), |word| {
        let unknown = || format!("\"role\" must be do, undo, redo or cancel, not {}", quoted(&word));
        Role::ALL.into_iter().find(|it| it.as_str() == word).ok_or_else(|| FormatError::new(unknown()))
    })?;
    Ok(Gesture { number, role })
}

/// A script's `null` is more often a slip than an error value, so an edit has to [spell those out](read_create).
fn unless_error((name, value): (String, Value)) -> Result<(String, Value), FormatError> {
    match value {
        Value::Error => {
            Err(FormatError::new(format!("{} must be a number or text, not null", quoted(&name))))
        }
        _ => Ok((name, value)),
    }
}

/// An attribute that is to be taken away is `{"absent":true}`.
fn read_written(values: Object) -> Result<Vec<(String, Value)>, FormatError> {
    let is_absent = |raw: &str| {
        let says_so = |mut it: Object| it.take_raw("absent") == Some("true") && it.finish().is_ok();
        raw.starts_with('{') && Object::parse(raw).is_ok_and(says_so)
    };
    let read = |(name, raw): (String, &str)| {
        let value = if is_absent(raw) { Value::Absent } else { read_value(&name, raw)? };
        Ok((name, value))
    };
    values
        .into_raw()
        .map(read)
        .collect::<Result<Vec<_>, FormatError>>()?
        .into_iter()
        .map(unless_error)
        .collect()
}

/// Some values as [`read_written`] reads them.
fn written_json(values: &[(String, Value)]) -> String {
    let add = |object: ObjectWriter, (name, value): &(String, Value)| match value {
        Value::Absent => object.raw(name, r#"{"absent":true}"#),
        _ => object.value(name, value),
    };
    values.iter().fold(ObjectWriter::default(), add).finish()
}

/// An attribute that is in error is `{"error":"text"}` or `{"error":"number"}`. One that is out of range has its number too.
fn read_create(mut object: Object) -> Result<Request, FormatError> {
    let (shape, kind) =
        (object.require("shape", Object::take_str)?, object.require("kind", Object::take_str)?);
    let mut values = Vec::with_capacity(object.names().count());
    for (name, raw) in object.into_raw() {
        if !raw.starts_with('{') {
            let value = read_value(&name, raw)?;
            values.push(unless_error((name, value))?);
            continue;
        }
        let mut error = Object::parse(raw)?;
        let number = error.take_str("value")?.map(|number| parse_held_mm(&number));
        let written = match (error.take_str("error")?.as_deref(), number) {
            (Some("text"), None) => vec![Value::Text(String::new()), Value::Error],
            (Some("number"), None) => vec![Value::Error],
            (Some("number"), Some(Some(number))) => vec![Value::Error, Value::Number(number)],
            _ => return Err(wrong_type(&name, "a number or valid text", raw)),
        };
        error.finish()?;
        values.extend(written.into_iter().map(|value| (name.clone(), value)));
    }
    Ok(Request::Create { shape, kind, values })
}

/// Adds a new shape's values as [`read_create`] reads them.
fn with_created(object: ObjectWriter, values: &[(String, Value)]) -> ObjectWriter {
    let mut written: BTreeMap<&str, Vec<&Value>> = BTreeMap::new();
    values.iter().for_each(|(name, value)| written.entry(name).or_default().push(value));
    let error = |class| ObjectWriter::default().field("error", class);
    values.iter().fold(object, |object, (name, _)| match written.remove(&**name).as_deref() {
        Some([.., Value::Text(_), Value::Error]) => object.raw(name, &error("text").finish()),
        Some([.., Value::Error]) => object.raw(name, &error("number").finish()),
        // As a text it passes through JavaScript unrounded.
        Some([.., Value::Error, Value::Number(number)]) => {
            object.raw(name, &error("number").field("value", &format_mm(*number)).finish())
        }
        Some([.., value]) => object.value(name, value),
        _ => object,
    })
}

pub(crate) fn read_shape(mut object: Object) -> Result<Request, FormatError> {
    let (shape, kind) =
        (object.require("shape", Object::take_str)?, object.require("kind", Object::take_str)?);
    // Writing an empty text first gives the attribute its type, which the `null` after it does not say.
    let texts = object.take_strs("null_texts")?.into_iter().flatten();
    let mut values: Vec<_> = texts.map(|name| (name, Value::Text(String::new()))).collect();
    values.append(&mut object.into_values()?);
    Ok(Request::Create { shape, kind, values })
}

/// A layout file has equations as they were stored, and an edit as somebody types them.
fn as_typed(mut request: Request) -> Request {
    if let Request::Define { eq, .. } | Request::Restate { eq, .. } | Request::Check { rule: eq, .. } =
        &mut request
        && eq.contains('(')
    {
        *eq = loft_layout::with_finer_roots(eq);
    }
    request
}

pub(crate) fn read_constraint(mut object: Object) -> Result<Request, FormatError> {
    let (constraint, eq) =
        (object.require("constraint", Object::take_str)?, object.require("eq", Object::take_str)?);
    let (adjust, computes) = (object.take_strs("adjust")?, object.take_str("computes")?);
    let request = match object.take_bool("restate")? {
        Some(true) => Request::Restate { constraint, eq, adjust, computes },
        _ => Request::Define { constraint, eq, adjust, computes },
    };
    object.finish()?;
    Ok(request)
}

pub(crate) fn read_check(mut object: Object) -> Result<Request, FormatError> {
    let (check, rule) =
        (object.require("check", Object::take_str)?, object.require("rule", Object::take_str)?);
    object.finish().map(|()| Request::Check { check, rule })
}

/// An edit as one JSON object, without a line ending.
pub fn edit_json(request: &Request) -> String {
    let op = |name: &str| ObjectWriter::default().field("op", name);
    let object = match request {
        Request::Create { shape, kind, values } => {
            with_created(op("create").field("shape", shape).field("kind", kind), values)
        }
        Request::Set { values } => op("set").raw("values", &written_json(values)),
        Request::Place { values } => {
            let named = |(shape, field, number): &loft_layout::Placed| {
                (loft_layout::attribute_name(&format!("~{shape:?}"), field.name()), Value::Number(*number))
            };
            return edit_json(&Request::Set { values: values.iter().map(named).collect() });
        }
        Request::Move { shapes, dx, dy } => op("move")
            .field("shapes", shapes)
            .value("dx", &Value::Number(*dx))
            .value("dy", &Value::Number(*dy)),
        Request::Define { constraint, eq, adjust, computes }
        | Request::Restate { constraint, eq, adjust, computes } => op("define")
            .field("constraint", constraint)
            .field("eq", eq)
            .optional("adjust", adjust.as_ref())
            .optional("computes", computes.as_ref())
            .optional("restate", matches!(request, Request::Restate { .. }).then_some(&true)),
        Request::Remove { constraint } => op("remove").field("constraint", constraint),
        Request::Check { check, rule } => op("check").field("check", check).field("rule", rule),
        Request::Uncheck { check } => op("remove").field("check", check),
        Request::Delete { shape } => op("delete").field("shape", shape),
        Request::Origin { shape, origin } => {
            op("origin").field("shape", shape).field("origin", &format!("{origin:?}"))
        }
        Request::Rank { shape, ranks } => {
            let given = RANKED_PARTS.into_iter().zip(ranks).filter_map(|(part, rank)| Some((part, (*rank)?)));
            given.fold(op("rank").field("shape", shape), |it, (part, rank)| {
                it.value(part, &Value::Number(rank))
            })
        }
        Request::Import(_) => op("import"),
        Request::Freeze { sign, shapes } => {
            op("freeze").field("freeze", &sign.name).field("note", &sign.note).field("shapes", shapes)
        }
        Request::Thaw { freeze } => op("thaw").field("freeze", freeze),
        Request::Mend { freeze } => op("mend").field("freeze", freeze),
        Request::Post { name, body } => op("post").field("name", name).field("body", &&**body),
        Request::Unpost { name } => op("unpost").field("name", name),
        Request::Shift => op("shift"),
        Request::Verbatim => op("verbatim"),
        Request::Loosen => op("loosen"),
        Request::KeepCuts => op("keep_cuts"),
        Request::Repair { .. } => op("repair"),
        Request::RecordOrder { .. } => op("record_order"),
        Request::LeaveOff(reading) => op("leave_off").field("what", reading.as_str()),
        Request::TurnOn(reading) => op("turn_on").field("what", reading.as_str()),
        Request::TakeBack { change } => op("takes_back").field("edit", &format!("{change:?}")),
        Request::Incidental => op("incidental"),
        Request::Gesture(Gesture { number, role }) => {
            op("gesture").field("gesture", number).field("role", role.as_str())
        }
        Request::Close { key, closing } => {
            op("close").field("entry", &key.to_string()).field("as", closing.as_str())
        }
        Request::Batch(edits) => op("batch")
            .raw("edits", &format!("[{}]", edits.iter().map(edit_json).collect::<Vec<_>>().join(","))),
    };
    object.finish()
}
