//! The passengers of a move: the positions of the selection that its steps do not write, since ties carry them.
//!
//! Those that a colleague cuts loose are picked up once that is heard of. The drop writes them all, in case it has not been.

use loft_layout::{AttributeView, Layout, Request, Value, WrittenBy};

use super::translate::{Lever, Translation};
use crate::geometry::Point;
use crate::{Editor, Host};

/// How many passengers a step looks at, so that its cost does not grow with the selection.
const WATCHED: usize = 256;

impl Translation {
    /// Where some passengers are that a step from `made` to `delta` should carry. Successive steps take turns over all.
    pub(super) fn watched(&self, layout: &Layout, step: usize, made: Point, delta: Point) -> Vec<Value> {
        let stride = self.passengers.len() / WATCHED + 1;
        (self.passengers.iter().skip(step % stride).step_by(stride))
            .filter(|it| delta[it.axis] != made[it.axis])
            .filter_map(|it| Some(it.target.attribute(layout)?.value()))
            .collect()
    }
}

impl Editor {
    /// Gives each set of passengers that has been cut loose a lever, and brings it as far as the move has gone.
    /// One that a colleague has put elsewhere stays there.
    pub(super) fn pick_up(&mut self, host: &mut impl Host, translation: &mut Translation, made: Point) {
        if translation.passengers.is_empty() {
            return;
        }
        let (layout, axes) = (host.layout(), translation.written_axes());
        let [mut aboard, mut taken] = [(); 2].map(|()| layout.reach());
        for position in translation.levers.iter().filter_map(|it| it.target.attribute(layout)) {
            aboard.add_tied(position);
        }
        let mut values = Vec::new();
        for passenger in std::mem::take(&mut translation.passengers) {
            let Some(position) = passenger.target.attribute(layout).filter(|&it| !aboard.contains(it)) else {
                translation.passengers.push(passenger);
                continue;
            };
            let is_chosen = |it: &AttributeView| {
                it.kept().is_none()
                    && !self.writers.contains(&it.written().writer())
                    && self.history.sight().is_some_and(|sight| !sight.includes(layout, it.written()))
            };
            if taken.contains(position) || layout.sources_behind([position].into_iter()).iter().any(is_chosen)
            {
                taken.add_tied(position);
                continue;
            }
            aboard.add_tied(position);
            let has_written = axes[passenger.axis as usize];
            if has_written {
                self.history.note_carried(position, passenger.start);
                values.push(passenger.target.placed(passenger.at(made)));
            }
            translation.levers.push(passenger.promoted(has_written));
        }
        self.place_again(host, values);
    }

    /// Writes the passengers of a move that has gone so far. What a colleague has put elsewhere since stays there.
    pub(super) fn land(&mut self, host: &mut impl Host, translation: &mut Translation, made: Point) {
        self.pick_up(host, translation, made);
        if translation.passengers.is_empty() {
            return;
        }
        let layout = host.layout();
        let [mut aboard, mut interrupted] = [(); 2].map(|()| layout.reach());
        let mut targets = Vec::new();
        for lever in translation.levers.iter().filter(|it| it.has_written && it.has_passengers) {
            let Some(position) = lever.target.attribute(layout) else { continue };
            if position.value() == Value::Number(lever.at(made)) {
                aboard.add_tied(position);
                targets.push(&lever.target);
                if self.history.was_interrupted(position) {
                    interrupted.add_tied(position);
                }
            }
        }
        for Lever { target, start, .. } in &translation.passengers {
            let Some(position) = target.attribute(layout).filter(|&it| aboard.contains(it)) else { continue };
            // Undo returns to the colleague's value, and nothing says where that had put the passengers.
            if !interrupted.contains(position) {
                self.history.note_carried(position, *start);
            }
            targets.push(target);
        }
        let values =
            targets.into_iter().filter_map(|target| match target.attribute(host.layout())?.value() {
                Value::Number(number) => Some(target.placed(number)),
                _ => None,
            });
        let values = values.collect();
        self.place_again(host, values);
    }

    /// Writes some numbers that the open step has notes on. Returns whether there were any, and they were not refused.
    pub(super) fn place_again(&mut self, host: &mut impl Host, values: Vec<loft_layout::Placed>) -> bool {
        let layout = host.layout();
        let attribute =
            |(shape, field, _): &loft_layout::Placed| layout.shape_with(*shape)?.attribute(field.name());
        let is_locked = |it: AttributeView| layout.raw().solver().is_locked(it.attr());
        // One that goes through may write a lever that the step has no notes on.
        if layout.has_relations() && values.iter().filter_map(attribute).any(is_locked) {
            let values =
                values.iter().filter_map(|it| Some((attribute(it)?.name(), Value::Number(it.2)))).collect();
            return self.edit(host, &Request::Set { values }).is_ok();
        }
        let is_made = !values.is_empty() && {
            let request = Request::Place { values }
                .into_shift()
                .in_gesture(self.history.gesture(loft_layout::Role::Do));
            host.edit_from(&request, self.history.sight()).map(|writer| self.note_writer(writer)).is_ok()
        };
        if is_made {
            self.history.record_frame(host.layout());
            self.layout_changed(host.layout());
        }
        is_made
    }
}
