//! The later edits of a drag, which write what its step has notes on already, and so need no new ones.

use loft_layout::{AttributeView, Layout, Value};

use super::History;
use super::step::{Change, Place, Step};

impl Step {
    /// Takes in where its later edits have led what the constraints that it replaced had placed.
    pub(super) fn follow_riders(&mut self, layout: &Layout) {
        for place in self.removed.values().map(|it| &it.terms[0]) {
            let rider = place.attribute(layout).filter(|it| it.is_locked());
            if let Some((rider, change)) = rider.zip(self.values.get_mut(place)) {
                change.after = Some(rider.value());
            }
        }
    }
}

impl History {
    /// Whether all that the open step has notes on, and could still write, is as the step left it.
    pub fn is_undisturbed(&self, layout: &Layout) -> bool {
        self.open.iter().flat_map(|step| &step.values).all(|(place, change)| {
            let attribute = layout.shape_with(place.shape.shape).and_then(|it| it.attribute(&place.field));
            attribute.is_none_or(|it| {
                Some(it.value()) == change.after && it.is_source() == change.is_source || it.is_locked()
            })
        })
    }

    /// Takes in an edit that has written only what the open step has notes on.
    pub fn record_frame(&mut self, layout: &Layout) {
        let Some(step) = &mut self.open else { return };
        for (place, change) in &mut step.values {
            let attribute = layout.shape_with(place.shape.shape).and_then(|it| it.attribute(&place.field));
            if let Some((it, write)) = attribute.map(|it| (it, it.written()))
                && write.time() == layout.latest_time()
            {
                (change.after, change.write, change.is_source) =
                    (Some(it.value()), Some(write), it.is_source());
            }
        }
        step.read_fallen(layout);
        step.follow_riders(layout);
    }

    /// Whether a colleague has changed an attribute in the middle of the open step.
    pub fn was_interrupted(&self, attribute: AttributeView) -> bool {
        let change = self.open.as_ref().and_then(|step| step.values.get(&Place::of(attribute)));
        change.is_some_and(|it| !it.interrupters.is_empty())
    }

    /// Notes that the open step has moved an attribute from `start` by way of constraints, and is about to write it.
    pub fn note_carried(&mut self, attribute: AttributeView, start: i64) {
        let (Some(step), place) = (&mut self.open, Place::of(attribute)) else { return };
        let was_source = step.fallen.remove(&place).is_some();
        step.values.entry(place).or_insert_with(|| Change {
            before: Some(Value::Number(start)),
            was_source,
            is_meant: true,
            ..Change::of(attribute.shape(), Some(attribute))
        });
    }
}
