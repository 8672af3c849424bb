//! Checks a layout file from the outside, with its own equation parser and exact arithmetic.
//!
//! It solves nothing: it takes the values in the file and asks whether they satisfy its constraints and checks,
//! and whether those constraints are a set that Loft should have accepted.
//!
//! ```
//! let file = r#"
//! {"shape":"A","kind":"box","x":0,"w":100}
//! {"shape":"B","kind":"box","x":151}
//! {"constraint":"gap","eq":"B.x = A.right + 50","computes":"B.x"}
//! "#;
//! let report = loft_check::check(file.as_bytes()).unwrap();
//! assert!(!report.ok);
//! assert_eq!(report.violated, 1);
//! assert_eq!(report.problems[0].message, "B.x is 151, and should be 150");
//! ```

mod constraint;
mod formula;
mod groups;
mod linear;
mod number;
mod parse;
mod record;
mod report;
mod rule;
mod shapes;

use std::io::{self, BufRead};

use rustc_hash::{FxHashMap, FxHashSet};

use groups::Groups;
use record::{Constraint, Record};
pub use report::{Kind, Problem, Report};
use shapes::Shapes;

/// Checks the layout file that `input` holds. Whatever is wrong with its content goes into the report.
pub fn check(input: impl BufRead) -> io::Result<Report> {
    let mut report = Report::new();
    let mut shapes = Shapes::default();
    let (mut constraints, mut checks) = (Vec::new(), Vec::new());
    for (index, bytes) in input.split(b'\n').enumerate() {
        let (line, bytes) = (index + 1, bytes?);
        if bytes.trim_ascii().is_empty() {
            continue;
        }
        match Record::parse(&bytes) {
            Ok(Record::Shape(shape)) => {
                report.shapes += 1;
                if let Err(flaw) = shapes.insert(&shape, line) {
                    report.add(line, &shape.id, flaw);
                }
            }
            Ok(Record::Constraint(constraint)) => constraints.push((line, constraint)),
            Ok(Record::Check { id, rule }) => checks.push((line, id, rule)),
            Ok(Record::OutOfRange | Record::Unset | Record::Lack) => {}
            Err(message) => report.add(line, "", Kind::Malformed.because(message)),
        }
    }
    report.constraints = constraints.len();
    check_constraints(&constraints, &mut shapes, &mut report);
    report.checks = checks.len();
    let mut ids = FxHashSet::default();
    for (line, id, rule) in &checks {
        let duplicate = (!ids.insert(id)).then(|| Kind::Duplicate.because("an earlier check has this id"));
        let flaws = duplicate.into_iter().chain(rule::judge(rule, &mut shapes).err());
        flaws.for_each(|flaw| report.add(*line, id, flaw));
    }
    for (line, name) in shapes.unexplained_errors() {
        report.add(line, &name, Kind::Violated.because("it is an error value"));
    }
    Ok(report)
}

fn check_constraints(constraints: &[(usize, Constraint)], shapes: &mut Shapes, report: &mut Report) {
    let mut ids = FxHashSet::default();
    let mut computed_by = FxHashMap::default();
    let mut groups = Groups::default();
    for (index, (line, constraint)) in constraints.iter().enumerate() {
        let mut add = |flaw| report.add(*line, &constraint.id, flaw);
        if !ids.insert(&constraint.id) {
            add(Kind::Duplicate.because("an earlier constraint has this id"));
        }
        let reading = match constraint::read(constraint, shapes) {
            Ok(reading) => reading,
            Err(flaw) => {
                add(flaw);
                continue;
            }
        };
        if let Some(message) = reading.violation {
            add(Kind::Violated.because(message));
        }
        if let Some(output) = reading.output
            && let Some(other) = computed_by.insert(output, &constraint.id)
        {
            add(Kind::Conflict.because(format!("{other} computes {} too", shapes.name(output))));
        }
        if let Err((a, b)) = groups.add(index, &reading.adjustable, &reading.only_read) {
            let (a, b) = (shapes.name(a), shapes.name(b));
            add(Kind::Cycle.because(format!("{a} and {b} are in one group already")));
        }
        report.without_computes += usize::from(constraint.computes.is_none());
    }
    for ring in groups.dependency_rings() {
        let (line, first) = &constraints[ring[0]];
        let ids: Vec<_> = ring.iter().take(20).map(|&index| constraints[index].1.id.as_str()).collect();
        let message = format!("a group depends on itself through what these read: {}", ids.join(", "));
        report.add(*line, &first.id, Kind::Cycle.because(message));
    }
}
