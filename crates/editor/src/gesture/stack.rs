//! Which pipe takes a fitting, where several lie over each other in the drawing.

use loft_layout::{ShapeView, Value};
use loft_piping::{HEIGHTS, MOUNTS, ROUNDING, ShapePiping};
use rustc_hash::FxHashMap;

use crate::count;
use crate::figure::{Figure, text};
use crate::geometry::Point;

/// Pipes at different heights or on different decks have the same claim.
pub struct Unsure;

/// What some new shapes are copies of.
#[derive(Default)]
pub struct Originals {
    /// By the ids of the copies.
    pub names: FxHashMap<String, String>,
    /// Whether the user has pointed at their place. If not, they stay at their originals' heights and on their decks.
    pub are_aimed: bool,
}

impl Originals {
    pub fn of<'a>(&self, copy: ShapeView<'a>) -> Option<ShapeView<'a>> {
        copy.layout().shape(self.names.get(&*copy.name())?).filter(|it| it.kind() == copy.kind())
    }
}

/// Chooses among the first of some pipes, which is nearest to a point, and those that overlap it there. One that `model` is
/// in comes first, then one at its height and on its deck, and then one that runs its way.
pub(super) fn pick<'a>(
    near: &[(ShapeView<'a>, Figure)],
    point: Point,
    model: Option<ShapeView>,
) -> Result<Option<(ShapeView<'a>, Figure)>, Unsure> {
    let Some((_, nearest)) = near.first() else { return Ok(None) };
    let at = nearest.abreast_of(point);
    let stack = near.iter().filter(|(_, it)| it.distance(at) <= nearest.bore.abs() / 2 + ROUNDING);
    let rank = |(pipe, line): &&(ShapeView, Figure)| {
        model.map(|model| {
            let is_across = model.is_flow_upright().is_some_and(|it| it != line.course().pick(false, true));
            (!is_in(model, *pipe), model.is_clear_of(*pipe, at.0), is_across)
        })
    };
    let Some(best) = stack.clone().min_by_key(rank) else { return Ok(None) };
    let mut rivals = stack.filter(|it| rank(it) == rank(&best));
    if rivals.any(|(pipe, _)| best.0.is_clear_of(*pipe, at.0)) { Err(Unsure) } else { Ok(Some(*best)) }
}

/// Whether a fitting is tied to a pipe, or names it as its own.
pub(super) fn is_in(fitting: ShapeView, pipe: ShapeView) -> bool {
    fitting.tied_slots().any(|it| it == pipe.slot()) || text(fitting, MOUNTS[2]) == pipe.name()
}

/// The write that brings a copy with a height of its own as far down its original's pipe as that falls.
pub(super) fn falling([copy, original]: [ShapeView; 2], pipe: ShapeView) -> Option<(String, Value)> {
    let own = copy.attribute(HEIGHTS[2]).filter(|it| !it.is_locked() && is_in(original, pipe))?;
    let under = |it| pipe.run()?.height_at(Figure::of(pipe.layout(), it).bounds().centre().0);
    let fall = Some(under(original)? - under(copy)?).filter(|&it| it != 0)?;
    Some((own.name(), Value::Number(copy.height()? - fall)))
}

/// The remark on fittings that have been left out of the pipes under them.
pub(super) fn unseated(names: &[String]) -> Option<String> {
    let (first, rest) = names.split_first()?;
    let rest = if rest.is_empty() {
        String::new()
    } else {
        format!(", like {}", count(rest.len(), "other fitting"))
    };
    Some(format!(
        "{first} is in no pipe{rest}: one there is at another height or on another deck. Give it a z or a deck, or hide the other pipes, and move it."
    ))
}
