//! Finding the shapes whose open writes may have ceased to show, so that a cut costs what it changed and not what is open.

use loft_layout::{Id, Layout, Priority};
use loft_solver::Mover;
use rustc_hash::{FxHashMap, FxHashSet};

use super::open::{Open, Write};
use super::reading;

/// The lists are made afresh once they are this many times as long as they need be.
const MOST_SLACK: usize = 4;

#[derive(Clone, Default)]
pub(super) struct Stirred {
    /// The shapes that edits have written or deleted since the last cut.
    pub shapes: FxHashSet<Id>,
    /// The shapes with open writes that each mover moves, and some that it once moved.
    by_mover: FxHashMap<Mover, Vec<Id>>,
    listed: usize,
}

impl Stirred {
    /// The open writes that a solved layout does not show, in order. Nothing else may take the layout's changes.
    pub fn fallen(&mut self, layout: &Layout, open: &Open) -> Vec<Priority> {
        let fallen = self.fallen_since(layout, open);
        let is_hidden = |it: &Write| !reading::shows(layout, it.place.0, &it.place.1, &it.value);
        debug_assert_eq!(fallen.len(), open.unlisted().filter(|it| is_hidden(it)).count());
        fallen
    }

    /// The same, but perhaps without those that it has given before, unless their shapes have been listed again.
    pub fn fallen_since(&mut self, layout: &Layout, open: &Open) -> Vec<Priority> {
        let mut shapes = std::mem::take(&mut self.shapes);
        self.shapes.reserve(shapes.len());
        match layout.take_changes().filter(|_| self.listed <= MOST_SLACK * open.len()) {
            Some(changes) => {
                for moved in changes.movers.iter().filter_map(|mover| self.by_mover.remove(mover)) {
                    self.listed -= moved.len();
                    shapes.extend(moved);
                }
                let owners = changes.owners.into_iter().filter_map(|slot| layout.shape_at(slot));
                shapes.extend(owners.map(|shape| shape.id()).filter(|&id| open.on(id).next().is_some()));
            }
            None => {
                *self = Self::default();
                shapes.extend(open.shapes());
            }
        }
        // Shapes lie in memory mostly in this order.
        let (mut shapes, mut fallen) = (Vec::from_iter(shapes), Vec::new());
        shapes.sort_unstable();
        for shape in shapes {
            let has_fallen = |write: &Write| {
                let shows = reading::shows(layout, shape, &write.place.1, &write.value);
                if let Some(mover) = shows.then(|| reading::mover(layout, &write.place)).flatten() {
                    self.by_mover.entry(mover).or_default().push(shape);
                    self.listed += 1;
                }
                !shows
            };
            open.pick(shape, has_fallen, &mut fallen);
        }
        fallen.sort_unstable();
        fallen
    }
}
