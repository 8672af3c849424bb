//! Problems as JSON.

use loft_layout::Value;
use loft_piping::{Problem, ProblemKind, Remedy};

use crate::ObjectWriter;

/// One problem. Only a broken check has `check`, and it always has `by`, which is `null` if there is no distance.
pub fn problem_json(problem: &Problem) -> ObjectWriter {
    let subject = match problem.kind {
        ProblemKind::Check => "check",
        ProblemKind::Waiting | ProblemKind::Slope | ProblemKind::Bound => "constraint",
        ProblemKind::Error | ProblemKind::Negative | ProblemKind::Flat | ProblemKind::Branch => "attr",
        ProblemKind::Loose | ProblemKind::Unset | ProblemKind::Twin => "attr",
        ProblemKind::Overlap | ProblemKind::Through | ProblemKind::Tag => "shape",
        ProblemKind::Height | ProblemKind::Belated => "attr",
        ProblemKind::System
        | ProblemKind::Spec
        | ProblemKind::Joint
        | ProblemKind::Short
        | ProblemKind::Recut => "shape",
        ProblemKind::Fitting | ProblemKind::Order | ProblemKind::Double | ProblemKind::Breach => "shape",
    };
    let object = ObjectWriter::default().field(subject, &problem.subject);
    let object = match problem.by {
        None if problem.kind != ProblemKind::Check => object,
        by => object.value("by", &by.map_or(Value::Error, Value::Number)),
    };
    let object = match &problem.remedy {
        Some(Remedy::Declare(attr)) => object.field("declare", attr),
        Some(Remedy::Undeclare(attr)) => object.field("undeclare", attr),
        Some(Remedy::Mend(freeze)) => object.field("freeze", freeze),
        Some(Remedy::Rank) | None => object,
    };
    object
        .field("name", &problem.name())
        .field("kind", problem.kind.as_str())
        .field("shapes", &problem.shapes)
        .field("message", &problem.message)
}

/// Adds the first `limit` of some problems to an object, and how many there are.
pub fn with_problems(object: ObjectWriter, problems: &[Problem], limit: usize) -> ObjectWriter {
    let listed: Vec<_> = problems.iter().take(limit).map(|problem| problem_json(problem).finish()).collect();
    object.raw("problems", &format!("[{}]", listed.join(","))).field("count", &problems.len())
}
