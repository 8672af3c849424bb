//! The promise of settlement in its plainest form, for tests to compare layouts with.
//!
//! [`replay`] applies edits one at a time in priority order, solves everything from scratch with the reference
//! solver at each removal, and ignores the keeps that authors sent. It shares only the equation compiler with
//! [`Layout`].

use std::collections::{BTreeMap, BTreeSet};

use loft_solver::{Rank, Texts, reference};

use crate::equation::{Form, compile};
use crate::{Edit, Field, Id, Layout, Op, Priority, Ruling, Value};

/// An attribute: its shape's identity and its field.
pub type Place = (Id, Field);

/// What a layout shows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Picture {
    /// Every attribute's solved value.
    pub values: BTreeMap<Place, Value>,
    /// What each active constraint computes.
    pub computes: BTreeMap<Id, Place>,
    /// The shapes that each check names.
    pub checks: BTreeMap<Id, Vec<Id>>,
}

/// What a solved layout shows.
pub fn observe(layout: &Layout) -> Picture {
    let place = |attr| {
        let (shape, field) = layout.place(attr);
        (layout.shapes.id(shape), field.clone())
    };
    let attrs = layout.shapes.in_order().into_iter().flat_map(|shape| layout.shapes.attrs(shape));
    let active = layout.constraints_in_order().into_iter().filter(|&con| layout.solver.is_active(con));
    let attrs = attrs.filter(|&(_, attr)| !layout.is_unwritten(attr));
    Picture {
        values: attrs.map(|(_, attr)| (place(attr), layout.shown(attr))).collect(),
        computes: active.map(|con| (layout.solver.priority(con), place(layout.solver.output(con)))).collect(),
        checks: layout
            .checks()
            .map(|check| (check.id(), check.shapes().map(|it| it.id()).collect()))
            .collect(),
    }
}

#[derive(Default)]
struct Model {
    shapes: BTreeSet<Id>,
    writes: BTreeMap<Place, (Rank, Value)>,
    keeps: BTreeMap<Place, (Rank, Value)>,
    constraints: BTreeMap<Id, (Form, Vec<Id>, i64)>,
    checks: BTreeMap<Id, Vec<Id>>,
}

struct Solved {
    values: BTreeMap<Place, Value>,
    outputs: BTreeMap<Id, (Place, Rank)>,
}

impl Model {
    fn solve(&self) -> Solved {
        let mut texts = Texts::default();
        let places: Vec<&Place> = self.writes.keys().collect();
        let wish = |(place, write): (&Place, &(Rank, Value))| {
            let (rank, value) = self.keeps.get(place).filter(|keep| keep.0 > write.0).unwrap_or(write);
            (*rank, value.to_raw(place.1.is_text(), &mut texts))
        };
        let wishes: Vec<_> = self.writes.iter().map(wish).collect();
        let mut active = Vec::new();
        for (&priority, (form, shapes, gap)) in &self.constraints {
            let index =
                |(slot, field): &(usize, Field)| places.binary_search(&&(shapes[*slot], field.clone()));
            // It waits while one of its attributes is unwritten.
            let Ok(attributes) = form.terms.iter().map(index).collect() else { continue };
            active.push(reference::Constraint {
                priority,
                relation: form.relation.clone(),
                gap: *gap,
                attributes,
            });
            if reference::check(places.len(), &active).is_err() {
                active.pop();
            }
        }
        let solution = reference::solve(&wishes, &active, &mut texts);
        let value = |(&place, &raw): (&&Place, &i64)| {
            (place.clone(), Value::from_raw(raw, place.1.is_text(), &texts))
        };
        let output = |&index: &usize| (places[index].clone(), solution.ranks[index]);
        Solved {
            values: places.iter().zip(&solution.values).map(value).collect(),
            outputs: active
                .iter()
                .map(|constraint| constraint.priority)
                .zip(solution.outputs.iter().map(output))
                .collect(),
        }
    }

    fn remove(&mut self, id: Id, priority: Priority, lift: Priority) {
        let solved = self.solve();
        if let Some((place, rank)) = solved.outputs.get(&id) {
            let wish = if *rank == Rank::LOCKED { priority } else { rank.wish };
            self.keeps.insert(place.clone(), (Rank { wish, lift }, solved.values[place].clone()));
        }
        self.constraints.remove(&id);
    }

    fn apply(&mut self, edit: &Edit, rejected: &BTreeSet<Id>) {
        let base = edit.priority();
        let (mut forms, mut lifts) = (Vec::new(), (1..).map(|count| base.with_part(count)));
        for (priority, op) in edit.parts() {
            match op {
                Op::Create { kind, values, .. } => {
                    self.shapes.insert(priority);
                    for ((field, value), index) in Field::standard(kind).iter().zip(values).zip(0..) {
                        let rank = priority.with_part(priority.part() + index).into();
                        self.writes.insert((priority, field.clone()), (rank, value.clone()));
                    }
                }
                Op::Write { shape, field, value } if self.shapes.contains(&shape.resolve(base)) => {
                    let place = (shape.resolve(base), field.clone());
                    if field.can_be_added() || self.writes.contains_key(&place) {
                        self.writes.insert(place, (priority.into(), value.clone()));
                    }
                }
                Op::Template(template) => {
                    forms.push(compile(template).expect("an author's template compiles"))
                }
                Op::Define { template, shapes, gap, .. } if !rejected.contains(&priority) => {
                    let shapes: Vec<Id> = shapes.iter().map(|shape| shape.resolve(base)).collect();
                    if shapes.iter().all(|shape| self.shapes.contains(shape)) {
                        self.constraints.insert(priority, (forms[*template as usize].clone(), shapes, *gap));
                    }
                }
                Op::Remove { constraint, .. } => {
                    self.remove(constraint.resolve(base), priority, lifts.next().expect("endless"));
                }
                Op::Check { shapes, .. } => {
                    let shapes: Vec<Id> = shapes.iter().map(|shape| shape.resolve(base)).collect();
                    if shapes.iter().all(|shape| self.shapes.contains(shape)) {
                        self.checks.insert(priority, shapes);
                    }
                }
                Op::Uncheck { check } => drop(self.checks.remove(&check.resolve(base))),
                Op::Delete { shape } => {
                    let shape = shape.resolve(base);
                    let named =
                        self.constraints.iter().filter(|(_, constraint)| constraint.1.contains(&shape));
                    for (id, lift) in named.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().zip(&mut lifts)
                    {
                        self.remove(id, priority, lift);
                    }
                    self.shapes.remove(&shape);
                    self.checks.retain(|_, shapes| !shapes.contains(&shape));
                    self.writes.retain(|place, _| place.0 != shape);
                }
                Op::Write { .. } | Op::Define { .. } | Op::Heard { .. } => {}
            }
        }
    }
}

/// What every copy must show once these edits are settled, none of them overdue. Duplicates are ignored.
pub fn replay(edits: &[Edit], rulings: &[Ruling]) -> Picture {
    let rejected =
        rulings.iter().flat_map(|ruling| &ruling.verdicts.rejected).map(|rejection| rejection.id).collect();
    let in_order: BTreeMap<Priority, &Edit> = edits.iter().map(|edit| (edit.priority(), edit)).collect();
    let mut model = Model::default();
    in_order.values().for_each(|edit| model.apply(edit, &rejected));
    let Solved { values, outputs } = model.solve();
    Picture {
        values: values.into_iter().map(|(place, value)| (place, value.shown())).collect(),
        computes: outputs.into_iter().map(|(id, (place, _))| (id, place)).collect(),
        checks: model.checks,
    }
}
