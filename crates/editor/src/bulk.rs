//! Work on very many selected shapes at once.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Field, Request, ShapeView, Value};
use loft_piping::{FIELD_WELDS, Run, ShapePiping};

use crate::explain::Problem;
use crate::figure::term;
use crate::measure::length;
use crate::specs::PipeBox;
use crate::typed::Typed;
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
        if let Some(meant) = shapes.iter().find_map(|&it| PipeBox::named(it, field)) {
            return self.set_all_pipes(host, meant, field, typed);
        }
        let writes = writes(host.layout(), &shapes, field, typed);
        let (selected, wanted) = (shapes.len(), writes.clone().unwrap_or_default());
        let request = writes.map(|values| Request::Set { values });
        let is_done = self.commit_parsed(host, &format!("Change {field}"), request);
        // Of shapes that are tied together, only some can have the value.
        let has_it =
            |(name, value): &&(String, Value)| host.layout().get(name).unwrap_or(Value::Absent) == *value;
        let written = wanted.iter().filter(has_it).count();
        self.trouble.remark = is_done.then(|| tally(field, written, selected));
        is_done
    }

    /// Does for all the selected pipes what a box of the inspector does for one.
    fn set_all_pipes(&mut self, host: &mut impl Host, meant: PipeBox, field: &str, typed: &str) -> bool {
        let shapes = self.selection.shapes(host.layout());
        let (selected, pipes) = (shapes.len(), shapes.into_iter().filter(|it| it.kind() == PIPE_KIND));
        let is_riser = |it: &ShapeView| it.run().is_some_and(Run::is_riser);
        let written = match meant {
            PipeBox::Length => {
                let pipes = Vec::from_iter(pipes.filter(|it| length(*it).is_some()).map(|it| it.id()));
                self.set_lengths(host, &pipes, typed)
            }
            PipeBox::Height(last) => {
                let count = pipes.filter(|it| last.is_some() || !is_riser(it)).count();
                self.set_height(host, last, typed).then_some(count)
            }
            PipeBox::Spec => return self.set_spec(host, typed),
            PipeBox::FieldWelds => return self.set_all(host, FIELD_WELDS, typed),
        };
        self.trouble.remark = written.map(|written| tally(field, written, selected));
        written.is_some()
    }
}

/// What to say of an attribute that some of the selected shapes have been given.
pub fn tally(field: &str, written: usize, selected: usize) -> String {
    match selected - written {
        0 => format!("Set {field} on {}.", count(written, "shape")),
        left => format!(
            "Set {field} on {}, and left out {} where it is frozen, locked, computed or does not apply.",
            count(written, "shape"),
            count(left, "shape")
        ),
    }
}

fn writes(
    layout: &loft_layout::Layout,
    shapes: &[ShapeView],
    field: &str,
    typed: &str,
) -> Result<Vec<(String, Value)>, String> {
    let meant = Typed::in_form(layout, field);
    let field = &*meant.name;
    let is_standard = !matches!(Field::named(field, true), Field::Text(_));
    if !is_standard && !Field::named(field, true).can_be_added() {
        return Err(format!("“{field:.40}” cannot be set"));
    }
    let (mut writes, mut holds) = (Vec::new(), layout.holds());
    // What one of them takes for a number is that number for all that can hold it.
    let with_number = shapes.iter().find(|it| it.attribute(field).is_some_and(|it| !it.field().is_text()));
    let number = with_number.and_then(|&shape| meant.value_in_form(Some(shape), typed).ok());
    let number = number.filter(|it| matches!(it, Value::Number(_)));
    for &shape in shapes {
        let is_left_out = match shape.attribute(field) {
            Some(attribute) => attribute.is_locked_by(&mut holds),
            None => is_standard || shape.is_frozen(),
        };
        if !is_left_out {
            let named = |cause| if is_standard { cause } else { format!("for {}, {cause}", shape.name()) };
            let value = meant.value_in_form(Some(shape), typed).map_err(named)?;
            let number = number
                .clone()
                .filter(|_| meant.fixed_as_text(Some(shape)).is_none() || meant.is_loose_text(shape));
            writes.push((term(shape, field), number.unwrap_or(value)));
        }
    }
    if writes.is_empty() {
        return Err(format!("no selected shape has a {field:.40} that can be set"));
    }
    Ok(writes)
}
