//! A pipe's length. It is no attribute: an author spells `P.length` out, so every copy sees an ordinary formula.

use crate::raw::Statement;
use crate::{Layout, Reading, ShapeView, attribute_name, replacing_lengths};

/// The name by which formulas and the inspector know a pipe's length.
pub const LENGTH: &str = "length";

impl ShapeView<'_> {
    /// The attributes of a pipe's start and end along each axis that its length is measured in. `None` for another shape,
    /// and for a pipe that has an attribute called `length`.
    pub fn measured_between(&self) -> Option<Vec<[&'static str; 2]>> {
        (self.kind() == "pipe" && self.attribute(LENGTH).is_none()).then_some(())?;
        let mut axes = vec![["x1", "x2"], ["y1", "y2"]];
        // Before level 9, the arbiter may reject whatever names a height that a frozen pipe lacks.
        let is_flat = self.layout().is_at_level_8
            && self.is_frozen()
            && ["z1", "z2"].iter().all(|it| self.attribute(it).is_none());
        axes.extend((self.layout().would_read(Reading::Heights) && !is_flat).then_some(["z1", "z2"]));
        Some(axes)
    }

    /// The formula that its `length` stands for.
    pub fn length_formula(&self) -> Option<String> {
        let name = |field| attribute_name(&self.name(), field);
        let sides =
            self.measured_between()?.into_iter().map(|[from, to]| format!("{} - {}", name(to), name(from)));
        Some(format!("hypot({})", Vec::from_iter(sides).join(", ")))
    }
}

impl Layout {
    /// A statement with each pipe's length spelled out, if it names any. That needs `hypot`, and so level 8.
    pub fn with_lengths(&self, statement: &Statement) -> Option<String> {
        statement.replacing(|shape, field| {
            (field == LENGTH && !self.is_at_level_7).then(|| self.shape(shape)?.length_formula())?
        })
    }
}

/// An equation or a rule over some shapes as a person would type it, with `P.length` for the formula that this stands for.
pub fn as_typed<'a>(text: String, shapes: impl Iterator<Item = ShapeView<'a>>) -> String {
    let text = crate::equation::with_roots_as_typed(&text);
    if !text.contains("hypot(") {
        return text;
    }
    let pipes = Vec::from_iter(shapes.filter_map(|it| Some((it.name(), it.measured_between()?.len() == 3))));
    replacing_lengths(&text, |pipe, is_in_space| {
        pipes.contains(&(pipe.into(), is_in_space)).then(|| attribute_name(pipe, LENGTH))
    })
}
