//! A name has one value, though a shape stores its number and its text apart. Plans go by the name.

use loft_layout::{Field, Id, Layout, ShapeView, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Aim, Difference, Kept, attribute_of, in_words, value_of};

/// Whether an attribute shows only to the equations that read it, since the other type has taken its name.
pub(crate) fn is_outranked(shape: ShapeView, field: &Field) -> bool {
    field.is_further()
        && attribute_of(shape, field).is_some_and(|it| shape.layout().raw().outranking(it.attr()).is_some())
        && field.rival().is_some_and(|it| value_of(shape, &it) != Value::Absent)
}

/// An attribute's value, unless it has lost its name.
pub(crate) fn named_value(shape: ShapeView, field: &Field) -> Value {
    if is_outranked(shape, field) { Value::Absent } else { value_of(shape, field) }
}

/// What its name shows, which may be of the other type.
pub fn value_by_name(shape: ShapeView, field: &Field) -> Value {
    match (named_value(shape, field), field.rival()) {
        (Value::Absent, Some(rival)) => value_of(shape, &rival),
        (value, _) => value,
    }
}

/// By a shape's origin and a name, what that showed and is to show. A change of type has an aim for each.
pub(crate) fn by_names(aims: &[Aim]) -> FxHashMap<(Id, String), [Value; 2]> {
    let mut names = FxHashMap::default();
    for aim in aims.iter().filter(|it| it.field.is_further()) {
        let known = names
            .entry((aim.shape.1.origin, aim.field.name().into()))
            .or_insert([Value::Absent, Value::Absent]);
        for (known, value) in known.iter_mut().zip([&aim.from, &aim.to]).filter(|it| *it.0 == Value::Absent) {
            known.clone_from(value);
        }
    }
    names
}

impl Difference {
    /// Leaves out each aim that would take its name from a value of the other type which no aim takes away.
    pub(crate) fn spare_other_types(&mut self, now: &Layout, kept: &mut Vec<Kept>) {
        let other_of = |aim: &Aim| {
            let (rival, shape) =
                (aim.field.rival().filter(|_| aim.to != Value::Absent)?, now.shape_by(aim.shape.1)?);
            let other = named_value(shape, &rival);
            (other != Value::Absent && named_value(shape, &aim.field) == Value::Absent)
                .then_some((rival, other))
        };
        if self.aims.iter().all(|it| other_of(it).is_none()) {
            return;
        }
        let aimed = FxHashSet::from_iter(self.aims.iter().map(|it| (it.shape.1.origin, it.field.clone())));
        self.aims.retain(|aim| {
            let origin = aim.shape.1.origin;
            let Some((field, other)) = other_of(aim).filter(|it| !aimed.contains(&(origin, it.0.clone())))
            else {
                return true;
            };
            if !kept.iter().any(|it| it.shape.origin == origin && it.field == field) {
                kept.push(Kept { shape: aim.shape.1, field, why: format!("is now {}", in_words(&other)) });
            }
            false
        });
    }
}
