//! Edits as a store that solves nothing would record them.

use loft_layout::{Layout, Request, Value};

/// One change to a map of shapes, each a map of attributes, or to a map of constraints, each an opaque record.
#[expect(missing_docs, reason = "the fields are named as in a request")]
pub enum Change {
    /// Makes an empty shape.
    Create { shape: String },
    /// Writes one attribute.
    Write { shape: String, field: String, value: Value },
    /// Deletes a shape. Its constraints are left dangling.
    Delete { shape: String },
    /// Stores a constraint.
    Define { constraint: String, record: String },
    /// Removes a constraint.
    Remove { constraint: String },
}

/// A check is one more opaque record, kept among the constraints.
fn key_of_check(check: &str) -> String {
    format!("check {check}")
}

/// What a request writes, given the layout that has just taken it.
pub fn changes(request: &Request, layout: &Layout) -> Vec<Change> {
    let write =
        |shape: &str, field: &str, value| Change::Write { shape: shape.into(), field: field.into(), value };
    match request {
        Request::Create { shape, kind, values } => {
            let start =
                [Change::Create { shape: shape.clone() }, write(shape, "kind", Value::Text(kind.clone()))];
            start
                .into_iter()
                .chain(values.iter().map(|(field, value)| write(shape, field, value.clone())))
                .collect()
        }
        Request::Set { values } => {
            let set = |(name, value): &(String, Value)| {
                let (shape, field) = name.split_once('.').expect("an attribute's name");
                write(shape, field, value.clone())
            };
            values.iter().map(set).collect()
        }
        Request::Move { shapes, dx, dy } => {
            let fields = [("x", dx), ("x1", dx), ("x2", dx), ("y", dy), ("y1", dy), ("y2", dy)];
            let moved = fields.iter().filter(|field| *field.1 != 0).flat_map(|&(field, _)| {
                shapes
                    .iter()
                    .filter_map(move |shape| Some(write(shape, field, layout.shape(shape)?.value(field)?)))
            });
            moved.collect()
        }
        Request::Define { constraint, eq, adjust, .. } | Request::Restate { constraint, eq, adjust, .. } => {
            let record = adjust.iter().flatten().fold(eq.clone(), |record, name| record + ";" + name);
            vec![Change::Define { constraint: constraint.clone(), record }]
        }
        Request::Remove { constraint } => vec![Change::Remove { constraint: constraint.clone() }],
        Request::Check { check, rule } => {
            vec![Change::Define { constraint: key_of_check(check), record: rule.clone() }]
        }
        Request::Uncheck { check } => vec![Change::Remove { constraint: key_of_check(check) }],
        Request::Delete { shape } => vec![Change::Delete { shape: shape.clone() }],
        Request::Import(_)
        | Request::Origin { .. }
        | Request::Gesture(_)
        | Request::Incidental
        | Request::Shift
        | Request::Loosen
        | Request::Verbatim
        | Request::RecordOrder { .. }
        | Request::Rank { .. }
        | Request::TurnOn(_)
        | Request::LeaveOff(_)
        | Request::TakeBack { .. }
        | Request::Freeze { .. }
        | Request::Thaw { .. }
        | Request::Post { .. }
        | Request::Unpost { .. }
        | Request::Mend { .. }
        | Request::KeepCuts
        | Request::Repair { .. }
        | Request::Close { .. } => Vec::new(),
        Request::Place { .. } => unreachable!("a script names shapes by id"),
        Request::Batch(requests) => requests.iter().flat_map(|request| changes(request, layout)).collect(),
    }
}
