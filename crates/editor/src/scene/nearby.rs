//! The index, as the search for problems reads it.

use std::cell::RefCell;

use loft_piping::{Area, Nearby, Sort};

use super::Scene;
use super::cells::NOWHERE;
use crate::geometry::{MM, Point, Rect};

/// How far beyond what is asked for it reads: so many times the size of that, and at most so far.
const MARGINS: i64 = 8;
const WIDEST_MARGIN: i64 = 3000 * MM;

/// Shapes in neighbouring slots are mostly near each other, so it keeps the surroundings of the last area that it searched.
pub struct Surroundings<'a> {
    scene: &'a Scene,
    known: RefCell<(Rect, Vec<(Rect, u32)>)>,
}

impl Scene {
    pub fn surroundings(&self) -> Surroundings<'_> {
        Surroundings { scene: self, known: RefCell::new((NOWHERE, Vec::new())) }
    }
}

impl Nearby for Surroundings<'_> {
    fn near(&self, [low, high]: Area, _: Sort) -> Box<dyn Iterator<Item = u32> + '_> {
        let (area, (known, shapes)) = (Rect::between(Point(low), Point(high)), &mut *self.known.borrow_mut());
        if !known.contains(area) {
            *known = area.grown((MARGINS * area.size().0.iter().sum::<i64>()).min(WIDEST_MARGIN));
            let placed = |slot| Some((self.scene.bounds_of([slot].into_iter())?, slot));
            *shapes = self.scene.near(*known, 0).filter_map(placed).collect();
        }
        let slots = shapes.iter().filter(|(bounds, _)| bounds.meets(area)).map(|&(_, slot)| slot);
        Box::new(Vec::from_iter(slots).into_iter())
    }
}
