//! Problems as JSON.

use loft_layout::{Problem, ProblemKind, Value};

use crate::ObjectWriter;

/// One problem. Only a broken check has `check`, and it always has `by`, which is `null` if there is no distance.
pub fn problem_json(problem: &Problem) -> ObjectWriter {
    let subject = match problem.kind {
        ProblemKind::Check => "check",
        ProblemKind::Waiting => "constraint",
        ProblemKind::Error | ProblemKind::Negative | ProblemKind::Branch => "attr",
        ProblemKind::Fitting => "shape",
    };
    let object = ObjectWriter::default().field(subject, &problem.subject);
    let object = match problem.by {
        None if problem.kind != ProblemKind::Check => object,
        by => object.value("by", &by.map_or(Value::Error, Value::Number)),
    };
    object
        .field("name", &problem.name())
        .field("kind", problem.kind.as_str())
        .field("shapes", &problem.shapes)
        .field("message", &problem.message)
}

/// A list of problems.
pub fn problems_json(problems: &[Problem]) -> String {
    let objects: Vec<_> = problems.iter().map(|problem| problem_json(problem).finish()).collect();
    format!("[{}]", objects.join(","))
}
