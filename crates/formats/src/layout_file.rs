//! The layout file: one shape, constraint or check a line.
//!
//! Reading what [`write_layout`] wrote, and authoring it as one batch, gives the same values.

use std::io::{self, BufRead, Write};

use loft_layout::{CheckView, ConstraintView, Layout, Request, ShapeView};

use crate::edit::{read_check, read_constraint, read_shape};
use crate::{FormatError, Lines, Object, ObjectWriter};

/// A layout file as edits: every shape, then every constraint and check, each in file order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LayoutFile {
    /// The edits, to be made as one batch.
    pub edits: Vec<Request>,
    /// The line that each edit came from.
    pub lines: Vec<usize>,
    /// How many of the edits create shapes.
    pub shapes: usize,
}

/// Reads a whole layout file, or names its first bad line.
pub fn read_layout(input: impl BufRead) -> Result<LayoutFile, FormatError> {
    let (mut shapes, mut constraints) = (LayoutFile::default(), LayoutFile::default());
    let mut lines = Lines::new(input);
    while let Some((line, text)) = lines.next_line().map_err(|error| FormatError::new(error.to_string()))? {
        let edit = text.and_then(read_line).map_err(|error| error.on_line(line))?;
        let part = if matches!(edit, Request::Create { .. }) { &mut shapes } else { &mut constraints };
        part.edits.push(edit);
        part.lines.push(line);
    }
    shapes.shapes = shapes.edits.len();
    shapes.edits.append(&mut constraints.edits);
    shapes.lines.append(&mut constraints.lines);
    Ok(shapes)
}

fn read_line(text: &str) -> Result<Request, FormatError> {
    match Object::parse(text)? {
        object if object.has("shape") => read_shape(object),
        object if object.has("constraint") => read_constraint(object),
        object if object.has("check") => read_check(object),
        _ => Err(FormatError::new(r#"the object has no "shape", "constraint" or "check""#)),
    }
}

/// Writes every shape with its solved values, then every active constraint, then every check. Give it a buffered writer.
pub fn write_layout(layout: &Layout, mut output: impl Write) -> io::Result<()> {
    let lines = layout.shapes().map(shape_line).chain(layout.constraints().filter_map(constraint_line));
    for line in lines.chain(layout.checks().map(check_line)) {
        writeln!(output, "{line}")?;
    }
    output.flush()
}

/// A shape's line, without a line ending.
pub fn shape_line(shape: ShapeView) -> String {
    shape_json(&shape).finish()
}

/// A constraint's line, if it is active.
pub fn constraint_line(constraint: ConstraintView) -> Option<String> {
    constraint.output().map(|_| constraint_json(&constraint).finish())
}

/// A check's line.
pub fn check_line(check: CheckView) -> String {
    check_json(&check).finish()
}

/// A check, as a layout file has it.
pub fn check_json(check: &CheckView) -> ObjectWriter {
    ObjectWriter::default().field("check", &check.name()).field("rule", &check.rule())
}

/// A shape with its solved values.
pub fn shape_json(shape: &ShapeView) -> ObjectWriter {
    let object = ObjectWriter::default().field("shape", &shape.name()).field("kind", &shape.kind());
    let null_texts = Some(shape.failed_texts()).filter(|names| !names.is_empty());
    object.values(&shape.values()).optional("null_texts", null_texts)
}

/// A constraint, with what it computes if it is active.
pub fn constraint_json(constraint: &ConstraintView) -> ObjectWriter {
    let object =
        ObjectWriter::default().field("constraint", &constraint.name()).field("eq", &constraint.eq());
    object.optional("adjust", constraint.adjust()).optional("computes", constraint.computes())
}
