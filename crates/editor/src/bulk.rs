//! Work on very many selected shapes at once.

use loft_layout::{Field, Request, ShapeView, Value};
use loft_piping::DECLARATIONS;

use crate::explain::{Problem, noun};
use crate::figure::{SYSTEM, term};
use crate::filter::FACETS;
use crate::length::{is_plainly_a_length, parse_length};
use crate::{Editor, Host, count};

/// The most shapes that can be dragged, copied or pasted at once. Every frame of a drag goes to every copy.
pub const MAX_HANDLED: usize = 20_000;

impl Editor {
    /// Whether the selection is small enough to be `handled` so. If not, the problem says so.
    pub(crate) fn can_be(&mut self, handled: &str) -> bool {
        let is_small = self.selection.len() <= MAX_HANDLED;
        if !is_small {
            let message = format!("at most {} can be {handled} at once", count(MAX_HANDLED, "shape"));
            self.trouble.problem = Some(Problem::malformed(message));
        }
        is_small
    }

    /// Sets one attribute of every selected shape, as one edit. A shape that lacks it gets it, unless it is a standard
    /// one of another kind.
    pub(crate) fn set_all(&mut self, host: &mut impl Host, field: &str, typed: &str) -> bool {
        let shapes = self.selection.shapes(host.layout());
        let writes = writes(host.layout(), &shapes, field, typed);
        let (selected, written) = (shapes.len(), writes.as_ref().map_or(0, Vec::len));
        let request = writes.map(|values| Request::Set { values });
        let sight = self.history.end_typing();
        self.history.enter(sight.filter(|_| request.is_ok()));
        let is_done = self.commit_parsed(host, &format!("Change {field}"), request);
        self.trouble.remark = is_done.then(|| match selected - written {
            0 => format!("Set {field} on {}.", count(written, "shape")),
            left => format!(
                "Set {field} on {}, and left out {} where it is frozen, locked, computed or does not apply.",
                count(written, "shape"),
                count(left, "shape")
            ),
        });
        is_done
    }
}

fn writes(
    layout: &loft_layout::Layout,
    shapes: &[ShapeView],
    field: &str,
    typed: &str,
) -> Result<Vec<(String, Value)>, String> {
    let is_standard = |name: &str| !matches!(Field::named(name, true), Field::Text(_));
    // The inspector shows `x` as X, `label` as Label and `system` as System.
    let lower = field.to_lowercase();
    let field = if is_standard(&lower) || lower == SYSTEM { &lower } else { field };
    if !is_standard(field) && !Field::named(field, true).can_be_added() {
        return Err(format!("“{field:.40}” cannot be set"));
    }
    let length = parse_length(typed).and_then(|length| match length {
        ..0 if ["w", "h", "bore"].contains(&field) => {
            Err(format!("a {} cannot be less than zero", noun(field)))
        }
        length => Ok(length),
    });
    // A new one gets the type that the others have.
    let is_new_text = shapes.iter().find_map(|shape| shape.attribute(field)).map_or_else(
        || FACETS.contains(&field) || DECLARATIONS.contains(&field) || !is_plainly_a_length(typed),
        |attribute| attribute.field().is_text(),
    );
    let (mut writes, mut holds) = (Vec::new(), layout.holds());
    for &shape in shapes {
        let is_text = match shape.attribute(field) {
            Some(attribute) if attribute.is_locked_by(&mut holds) => continue,
            Some(attribute) => attribute.field().is_text(),
            None if is_standard(field) || shape.is_frozen() => continue,
            None => is_new_text,
        };
        let value = if is_text { Value::Text(typed.into()) } else { Value::Number(length.clone()?) };
        writes.push((term(shape, field), value));
    }
    if writes.is_empty() {
        return Err(format!("no selected shape has a {field:.40} that can be set"));
    }
    Ok(writes)
}
