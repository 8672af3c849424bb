//! Specifications as JSON.

use std::collections::BTreeMap;

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Layout, Reading, Value};
use loft_piping::spec::{Row, columns, spec_of, specifications};

use crate::ObjectWriter;

fn row_json(row: &Row) -> String {
    let cells = columns().into_iter().zip(row.cells()).filter_map(|(name, it)| Some((name, it?)));
    let object = ObjectWriter::default().value("bore", &Value::Number(row.bore));
    object.values(&Vec::from_iter(cells)).field("frozen", &row.shape.is_frozen()).finish()
}

/// A layout's specifications with their rows and how many pipes name each, how many name none, and what is not turned on.
/// One that pipes name and that it lacks has no rows.
pub fn specs_json(layout: &Layout) -> ObjectWriter {
    let (rows, mut without) = (specifications(layout), 0);
    let mut pipes = BTreeMap::from_iter(rows.keys().map(|&name| (name.into(), 0)));
    for pipe in layout.shapes().filter(|it| it.kind() == PIPE_KIND) {
        *spec_of(pipe).map_or(&mut without, |name| pipes.entry(name).or_default()) += 1;
    }
    let specs = Vec::from_iter(pipes.iter().map(|(name, pipes)| {
        let rows = Vec::from_iter(rows.get(&**name).into_iter().flatten().map(row_json));
        let object = ObjectWriter::default().field("name", name).field("pipes", pipes);
        object.raw("rows", &format!("[{}]", rows.join(","))).finish()
    }));
    let off = Reading::ALL.into_iter().filter(|&it| layout.passes_over(it)).map(Reading::as_str);
    ObjectWriter::default()
        .raw("specs", &format!("[{}]", specs.join(",")))
        .field("pipes_without", &without)
        .field("turned_off", &Vec::from_iter(off))
}
