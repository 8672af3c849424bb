//! The end of a move, which writes every position of the selection.
//!
//! Its steps write one position of each set that is tied together. By themselves they would leave some shapes behind if a
//! colleague removed a tie at the same time.

use loft_layout::{AttributeView, Request, Value};

use super::translate::Translation;
use crate::geometry::Point;
use crate::{Editor, Host};

impl Editor {
    /// Writes the passengers of a move that has gone so far. What a colleague has put elsewhere since stays there.
    pub(super) fn land(&mut self, host: &mut impl Host, translation: &Translation, made: Point) {
        if translation.passengers.is_empty() {
            return;
        }
        let layout = host.layout();
        let [mut aboard, mut taken, mut interrupted] = [(); 3].map(|()| layout.reach());
        let mut targets = Vec::new();
        for lever in translation.levers.iter().filter(|it| it.has_written) {
            let Some(position) = lever.target.attribute(layout) else { continue };
            if position.value() != Value::Number(lever.at(made)) {
                taken.add_tied(position);
            } else if lever.has_passengers {
                aboard.add_tied(position);
                targets.push(&lever.target);
                if self.history.was_interrupted(position) {
                    interrupted.add_tied(position);
                }
            }
        }
        let (mut stranded, axes) = (Vec::new(), translation.written_axes());
        for passenger in translation.passengers.iter().filter(|it| axes[it.axis as usize]) {
            let Some(position) = passenger.target.attribute(layout).filter(|&it| !taken.contains(it)) else {
                continue;
            };
            if !aboard.contains(position) {
                let is_chosen = |it: &AttributeView| {
                    it.kept().is_none()
                        && self.history.sight().is_some_and(|sight| !sight.includes(layout, it.written()))
                };
                if layout.sources_behind([position].into_iter()).iter().any(is_chosen) {
                    taken.add_tied(position);
                    continue;
                }
                aboard.add_tied(position);
                stranded.push(passenger.target.placed(passenger.at(made)));
            }
            // Undo returns to the colleague's value, and nothing says where that had put the passengers.
            if !interrupted.contains(position) {
                self.history.note_carried(position, passenger.start);
            }
            targets.push(&passenger.target);
        }
        self.place_again(host, stranded);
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
        let is_made = !values.is_empty() && {
            let request = Request::Place { values }.in_gesture(self.history.gesture(loft_layout::Role::Do));
            host.edit_from(&request, self.history.sight()).map(|writer| self.note_writer(writer)).is_ok()
        };
        if is_made {
            self.history.record_frame(host.layout());
            self.layout_changed(host.layout());
        }
        is_made
    }
}
