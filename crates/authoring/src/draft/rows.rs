//! Naming what a fitting is [against](AGAINST), in a script's edit that seats two together from opposite ends of their pipe.
//! A stretch parts those, and only the name shows afterwards that they touched. An editor keeps its rows by itself, and
//! only its edits come with a sight.

use loft_layout::raw::{MAX_ATTRIBUTES, PIPE_KIND};
use loft_layout::{Field, Op, Refusal, ShapeView, Value};
use loft_piping::{AGAINST, SEAT, ShapePiping};

use super::Draft;

fn can_name(fitting: ShapeView) -> bool {
    match fitting.attribute(AGAINST) {
        Some(it) => it.field().is_text() && it.is_source() && !it.is_locked(),
        None => !fitting.is_frozen() && fitting.attributes().count() < MAX_ATTRIBUTES,
    }
}

impl Draft<'_> {
    /// `pipes` are those that the edit's definitions name.
    pub(super) fn name_straddlers(&mut self, mut pipes: Vec<u32>) -> Result<(), Refusal> {
        let (raw, here) = (self.layout.raw(), self.context.edit);
        if self.sight.is_some() {
            return Ok(());
        }
        for op in &self.ops {
            match op {
                Op::Write { shape, field, .. }
                    if matches!(field, Field::W | Field::H) || field.name() == SEAT =>
                {
                    let fitting = raw.find_shape(shape.resolve(here)).and_then(|it| self.layout.shape_at(it));
                    let ties = fitting
                        .filter(|it| it.attribute(SEAT).is_some())
                        .into_iter()
                        .flat_map(|it| it.constraints());
                    pipes.extend(
                        ties.flat_map(|it| it.shapes())
                            .filter(|it| it.kind() == PIPE_KIND)
                            .map(|it| it.slot()),
                    );
                }
                _ => {}
            }
        }
        let pipes = self.solved(pipes);
        if pipes.is_empty() || !self.layout.raw().has_number_named(SEAT) {
            return Ok(());
        }
        let pairs =
            pipes.into_iter().filter_map(|it| self.layout.shape_at(it)).flat_map(ShapePiping::straddlers);
        let namings = pairs
            .filter_map(|[one, other]| [(other, one), (one, other)].into_iter().find(|it| can_name(it.0)));
        let mut namings = Vec::from_iter(namings);
        namings.sort_by_key(|(fitting, _)| fitting.id());
        let write = |(fitting, other): (ShapeView, ShapeView)| Op::Write {
            shape: self.shape_ref(fitting.slot()),
            field: Field::Text(AGAINST.into()),
            value: Value::Text(other.name().into_owned()),
        };
        Vec::from_iter(namings.into_iter().map(write)).into_iter().try_for_each(|op| self.push(op))
    }
}
