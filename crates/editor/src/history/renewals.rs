//! A gesture on an old fitting first gives it a [seat](crate::seat). The old ties cannot come back once a colleague has changed
//! the pipe, but the rest of the gesture can still be taken back.

use std::collections::BTreeMap;

use loft_layout::{Handle, Id, Layout, Value};
use loft_piping::{OFFSETS, SEAT};

use super::{History, Step};
use crate::figure::axis_of;

#[derive(Default)]
pub(super) struct Renewals {
    /// Each fitting's first seat.
    seats: BTreeMap<Handle, Value>,
    /// How many constraints, checks and shapes the step had made and removed by then.
    structure: usize,
}

impl History {
    /// Says that the open step has just renewed the seats of some of these fittings.
    pub fn note_renewals(&mut self, layout: &Layout, fittings: &[Id]) {
        let Some(step) = self.open.as_mut().filter(|it| it.created.is_empty()) else { return };
        let renewed = fittings.iter().filter_map(|&it| layout.shape_with(it));
        let renewed = renewed.filter(|it| it.constraints().any(|tie| step.defined.contains_key(&tie.id())));
        let seats = renewed.filter_map(|it| Some((it.handle(), it.value(SEAT)?))).collect();
        step.renewals = Renewals { seats, structure: step.structure() };
    }
}

impl Step {
    fn structure(&self) -> usize {
        self.records() - self.values.len() - self.fallen.len()
    }

    /// What it did after its renewals, if it has some and then only wrote values.
    pub(super) fn after_renewals(&self) -> Option<Self> {
        let Renewals { seats, structure } = &self.renewals;
        (!seats.is_empty() && *structure == self.structure()).then_some(())?;
        let mut values = self.values.clone();
        values.retain(|place, change| match seats.get(&place.shape) {
            Some(seat) if *place.field == *SEAT => {
                change.before = Some(seat.clone());
                true
            }
            Some(_) => axis_of(&place.field).is_none() && !OFFSETS.contains(&&*place.field),
            None => change.before != change.after,
        });
        let (sight, fallen) = (self.sight.clone(), self.fallen.clone());
        Some(Self {
            serial: self.serial,
            is_surveyed: self.is_surveyed,
            sight,
            values,
            fallen,
            ..Self::default()
        })
    }
}
