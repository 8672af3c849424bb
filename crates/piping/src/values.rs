//! The problems of single attributes.

use loft_layout::{Attr, Field, attribute_name, format_mm};
use loft_solver::{ERROR, in_range};

use crate::{Plant, Problem, ProblemKind};

impl Plant<'_> {
    #[inline]
    pub(crate) fn value_problem(self, field: &Field, attr: Attr) -> Option<Problem> {
        let (raw, value) = (self.raw(), self.solver().value(attr));
        let kind = match field {
            _ if raw.rival(attr).is_some() && raw.attribute_view(attr).field_name() != field.name() => {
                ProblemKind::Twin
            }
            _ if value == ERROR || !(field.is_text() || in_range(value)) => ProblemKind::Error,
            _ if value == 0 && raw.is_unset(attr) && !self.is_height(field, attr) => ProblemKind::Unset,
            Field::W | Field::H | Field::Bore if value < 0 => ProblemKind::Negative,
            _ => return None,
        };
        (!raw.is_absent(attr)).then(|| self.describe(kind, field, attr))
    }

    #[cold]
    fn describe(self, kind: ProblemKind, field: &Field, attr: Attr) -> Problem {
        let (raw, shape, value) = (self.raw(), self.solver().owner(attr), self.solver().value(attr));
        let (subject, id) = (raw.attr_name(attr), raw.shape_name(shape));
        let [own, other] = if field.is_text() { ["text", "number"] } else { ["number", "text"] };
        let message = match (kind, attribute_name(&id, field.name())) {
            (ProblemKind::Twin, name) if raw.outranking(attr).is_some() => {
                format!("{name} is a {other}, and a constraint or a check takes it for a {own}")
            }
            (ProblemKind::Twin, name) => {
                format!("{name} is both a number and a text: set it to the one that is right")
            }
            (ProblemKind::Error, _) => format!("the value of {subject} is an error"),
            (ProblemKind::Unset, _) => {
                let empty = if field.is_text() { "the empty text" } else { "0" };
                format!("{subject} has been given no value, and counts as {empty}")
            }
            _ => format!("{subject} is {} mm, below zero", format_mm(value)),
        };
        let by = (kind == ProblemKind::Negative).then(|| -value);
        Problem {
            kind,
            subject,
            id: raw.shape_id(shape),
            by,
            shapes: vec![id.into()],
            gap: None,
            remedy: None,
            message,
        }
    }
}
