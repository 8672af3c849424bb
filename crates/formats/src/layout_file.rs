//! The layout file: one shape, constraint or check a line.
//!
//! Reading what [`write_layout`] wrote, and authoring it as one batch, gives the same values.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, Write};

use loft_layout::{
    CheckView, ConstraintView, Crew, Layout, Request, ShapeView, Value, attribute_name, parse_held_mm,
    split_attribute,
};

use crate::edit::{read_check, read_constraint, read_shape};
use crate::lack::{LACKS, Lack};
use crate::meanings::{DIVIDER, Meanings, take_counted};
use crate::unset::{UNSET, Unset, unset_lines};
use crate::{FormatError, Lines, Object, ObjectWriter};

const OUT_OF_RANGE: &str = "out_of_range";
/// A thread writes so many lines at a time.
const JOB_LINES: usize = 1024;

/// A layout file as edits: every shape, then every constraint and check, each in file order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LayoutFile {
    /// The edits, to be made as one batch.
    pub edits: Vec<Request>,
    /// The line that each edit came from.
    pub lines: Vec<usize>,
    /// How many of the edits create shapes.
    pub shapes: usize,
    /// What it says has no value. The last edits take that from its own shapes.
    pub unset: Unset,
}

/// Reads a whole layout file, or names its first bad line.
pub fn read_layout(input: impl BufRead) -> Result<LayoutFile, FormatError> {
    let (mut shapes, mut constraints) = (LayoutFile::default(), LayoutFile::default());
    let (mut lines, mut numbers) = (Lines::new(input), Footnotes::default());
    while let Some((line, text)) = lines.next_line().map_err(|error| FormatError::new(error.to_string()))? {
        let read = text.and_then(|text| numbers.read_line(text)).map_err(|error| error.on_line(line))?;
        let Some(edit) = read else { continue };
        let part = if matches!(edit, Request::Create { .. }) { &mut shapes } else { &mut constraints };
        part.edits.push(edit);
        part.lines.push(line);
    }
    shapes.edits.iter_mut().for_each(|shape| numbers.put_in(shape));
    shapes.shapes = shapes.edits.len();
    shapes.edits.extend(numbers.meanings.leaving_off()?);
    shapes.lines.resize(shapes.edits.len(), 1);
    constraints.edits.extend(shapes.edits.iter().filter_map(|it| numbers.unset.emptying(it, None)));
    constraints.lines.resize(constraints.edits.len(), 1);
    shapes.edits.append(&mut constraints.edits);
    shapes.lines.append(&mut constraints.lines);
    shapes.unset = numbers.unset;
    Ok(shapes)
}

/// The lines of a file that are not edits.
#[derive(Default)]
pub struct Footnotes {
    /// The numbers that its `null`s stand for, by attribute.
    numbers: BTreeMap<String, i64>,
    /// The attributes that have no value.
    pub unset: Unset,
    /// The fittings that it lacks.
    pub lacks: Vec<Lack>,
    /// What counted in the layout that it came from.
    pub meanings: Meanings,
}

impl Footnotes {
    /// Reads one line. It keeps a footnote, and returns anything else as an edit.
    pub fn read_line(&mut self, text: &str) -> Result<Option<Request>, FormatError> {
        match Object::parse(text)? {
            object if object.has("shape") => {
                self.meanings.hear_shape(text, &object);
                read_shape(object).map(Some)
            }
            object if object.has("constraint") => {
                self.meanings.hear_constraint(text, &object);
                read_constraint(object).map(Some)
            }
            object if object.has("check") => read_check(object).map(Some),
            object if object.has(OUT_OF_RANGE) => {
                self.numbers.extend([read_out_of_range(object)?]);
                Ok(None)
            }
            object if object.has(UNSET) => self.unset.read(object).map(|()| None),
            object if object.has(LACKS) => {
                self.lacks.push(Lack::read(object)?);
                Ok(None)
            }
            object if Meanings::is_stated_by(&object) => self.meanings.hear_statement(object).map(|()| None),
            _ => Err(FormatError::new(r#"the object has no "shape", "constraint" or "check""#)),
        }
    }

    /// Takes those of later lines.
    pub fn append(&mut self, later: Self) {
        self.numbers.extend(later.numbers);
        self.unset.append(later.unset);
        self.lacks.extend(later.lacks);
        self.meanings.add(later.meanings);
    }

    /// Whether any is a number.
    pub fn has_numbers(&self) -> bool {
        !self.numbers.is_empty()
    }

    /// Gives a shape its numbers.
    pub fn put_in(&self, shape: &mut Request) {
        let Request::Create { shape, values, .. } = shape else { return };
        for at in (0..values.len()).rev() {
            if let (field, Value::Error) = &values[at]
                && let Some(&number) = self.numbers.get(&attribute_name(shape, field))
            {
                values.insert(at + 1, (field.clone(), Value::Number(number)));
            }
        }
    }
}

fn read_out_of_range(mut object: Object) -> Result<(String, i64), FormatError> {
    let attribute = object.require(OUT_OF_RANGE, Object::take_str)?;
    let (shape, field) = split_attribute(&attribute).map_err(|refusal| FormatError::new(refusal.message))?;
    let number = object.take_raw("value").and_then(parse_held_mm);
    let number = number.ok_or_else(|| FormatError::new(r#""value" must be a number within ±2^62 µm"#))?;
    object.finish().map(|()| (attribute_name(&shape, &field), number))
}

/// Writes every shape with its solved values, then every active constraint, then every check, and last the
/// [numbers that are out of range](out_of_range_lines) and [what has no value](unset_lines). Give it a buffered writer.
pub fn write_layout(layout: &Layout, output: impl Write) -> io::Result<()> {
    write_part(layout, |_| true, true, output)
}

/// The same without those numbers, which is the file that Loft wrote before 0.3.0.
pub fn write_shown(layout: &Layout, output: impl Write) -> io::Result<()> {
    write_part(layout, |_| true, false, output)
}

/// Either of those, for some shapes and the constraints and checks among them.
pub fn write_part(
    layout: &Layout,
    holds: impl Fn(ShapeView) -> bool + Sync,
    has_numbers: bool,
    mut output: impl Write,
) -> io::Result<()> {
    let mut shapes = Vec::from_iter(layout.shapes().filter(|&shape| holds(shape)));
    if !layout.is_as_in_0_6_0() {
        // Ties between pipes go by origin, and a file has only its order to say that.
        shapes.sort_by_cached_key(ShapeView::origin);
    }
    let (constraints, mut unsound) = (Vec::from_iter(layout.constraints()), Vec::new());
    let crew = Crew::for_items(shapes.len() + constraints.len());
    let lines = |shapes: &[ShapeView]| {
        let shapes = shapes.iter().copied();
        (joined(shapes.clone().filter(|_| has_numbers).flat_map(unset_lines)), joined(shapes.map(shape_line)))
    };
    let mut unset = String::new();
    crew.try_in_order(shapes.chunks(JOB_LINES), lines, |(more, text)| {
        unset += &more;
        output.write_all(text.as_bytes())
    })?;
    let lines = |job| {
        let held = <[ConstraintView]>::iter(job).copied().filter(|it| it.shapes().all(&holds));
        let unsound =
            held.clone().filter(|it| has_numbers && it.terms().any(|term| term.out_of_range().is_some()));
        (Vec::from_iter(unsound), joined(held.filter_map(constraint_line)))
    };
    crew.try_in_order(constraints.chunks(JOB_LINES), lines, |(more, text)| {
        unsound.extend(more);
        output.write_all(text.as_bytes())
    })?;
    let checks = layout.checks().filter(|it| it.shapes().all(&holds)).map(check_line);
    checks.chain(out_of_range_lines(unsound.into_iter())).try_for_each(|line| writeln!(output, "{line}"))?;
    output.write_all(unset.as_bytes())?;
    output.flush()
}

fn joined(lines: impl Iterator<Item = String>) -> String {
    lines.fold(String::new(), |text, line| text + &line + "\n")
}

/// A line for each number that shows as `null`, and that these constraints compute from and do not compute.
pub fn out_of_range_lines<'a>(
    constraints: impl Iterator<Item = ConstraintView<'a>>,
) -> impl Iterator<Item = String> {
    let (mut numbers, mut computed) = (BTreeMap::new(), BTreeSet::new());
    for constraint in constraints {
        let Some(output) = constraint.output() else { continue };
        for term in constraint.terms() {
            let Some(number) = term.out_of_range() else { continue };
            numbers.insert(term.name(), number);
            computed.extend((term == output).then(|| term.name()));
        }
    }
    numbers.into_iter().filter(move |(name, _)| !computed.contains(name)).map(|(name, number)| {
        ObjectWriter::default().field(OUT_OF_RANGE, &name).value("value", &Value::Number(number)).finish()
    })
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
    let mut values = shape.given_values();
    let counted = take_counted(shape, &mut values);
    let (early, late) = values.split_at(values.iter().position(|it| it.0 == DIVIDER).unwrap_or(0));
    object.values(early).values(&counted).values(late).optional("null_texts", null_texts)
}

/// A constraint, with what it computes if it is active.
pub fn constraint_json(constraint: &ConstraintView) -> ObjectWriter {
    let object =
        ObjectWriter::default().field("constraint", &constraint.name()).field("eq", &constraint.eq());
    object.optional("adjust", constraint.adjust()).optional("computes", constraint.computes())
}
