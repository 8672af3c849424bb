//! What turns with a selection: the piping and riders that hang on it, and on nothing else.

use loft_layout::{AttributeView, ConstraintView, ShapeView};
use rustc_hash::FxHashSet;

use crate::bulk::MAX_HANDLED;
use crate::figure::{Symbol, axis_of};

fn is_position(term: &AttributeView) -> bool {
    axis_of(term.field().name()).is_some()
}

/// The shapes whose positions a constraint may compute. What a bound pushes does not hang on it.
fn movable<'a>(tie: &ConstraintView<'a>) -> impl Iterator<Item = ShapeView<'a>> + use<'a> {
    let adjustable = if loft_authoring::wanted_by(tie).is_some() { 0 } else { tie.adjustable() };
    tie.terms().take(adjustable).filter(is_position).map(|term| term.shape())
}

/// Whether a shape is piping or rides on another, and is free to go.
fn can_hang(shape: ShapeView) -> bool {
    let symbol = Symbol::of(shape.kind());
    let places_it =
        |tie: ConstraintView| tie.adjustable() == 1 && movable(&tie).any(|it| it.slot() == shape.slot());
    let is_held = shape.is_frozen() || shape.attributes().take(4).any(|it| is_position(&it) && it.has_lock());
    !is_held
        && (matches!(symbol, Symbol::Pipe | Symbol::Text)
            || symbol.is_fitting()
            || shape.constraints().any(places_it))
}

/// The selected shapes, and then those that hang on them.
pub fn with_load<'a>(selected: &[ShapeView<'a>]) -> Vec<ShapeView<'a>> {
    let own = FxHashSet::from_iter(selected.iter().map(ShapeView::slot));
    let (mut all, mut seen) = (selected.to_vec(), own.clone());
    for first in selected.iter().flat_map(ShapeView::constraints).flat_map(|tie| movable(&tie)) {
        let (mut group, mut slots, mut next) = (vec![first], FxHashSet::from_iter([first.slot()]), 0);
        // A shape that an earlier search came to is taken already, or hangs on something else too.
        while let Some(&shape) =
            group.get(next).filter(|it| next < MAX_HANDLED && seen.insert(it.slot()) && can_hang(**it))
        {
            let tied =
                shape.constraints().flat_map(|tie| tie.terms()).filter(is_position).map(|it| it.shape());
            group.extend(tied.filter(|it| !own.contains(&it.slot()) && slots.insert(it.slot())));
            next += 1;
        }
        if next == group.len() {
            all.extend(group);
        }
    }
    all
}
