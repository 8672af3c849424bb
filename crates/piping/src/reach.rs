//! Which shapes can have a problem that names some others, so that a part's problems are found without a search of all.
//!
//! A problem is found from its first shape. It names what that is tied to or touches, a few steps on, or what it has the name
//! or the origin of. A new kind of problem that looks further must be added here.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Crew, ShapeView};
use rustc_hash::FxHashSet;

use crate::Plant;
use crate::geometry::{Area, ROUNDING, grown};
use crate::tree::Tree;

/// A pipe's problem names at most what is against a flange of it in the next pipe, which is three steps away. That may be a
/// fitting, which stands for its own pipes too.
const STEPS: usize = 4;
/// More than the ends at one joint can be apart.
const MARGIN: i64 = 8 * ROUNDING;
/// Searching a shape costs about as much as meeting so many.
const MEETINGS_A_SHAPE: usize = 1_000;

impl Plant<'_> {
    /// By slot, whether a shape may be the first of a problem that names one of `shapes` or a fitting of one, or that is a
    /// breach of one's freeze. `None` if finding that would cost more than a search of all, as on a pile.
    pub(crate) fn within_reach_of(self, tree: &Tree, shapes: &[u32]) -> Option<Vec<bool>> {
        let (mut is_in, mut fresh) = (vec![false; self.layout.shape_slots() as usize], shapes.to_vec());
        shapes.iter().for_each(|&it| is_in[it as usize] = true);
        let freezes = self.layout.freezes().filter(|it| it.shapes().any(|it| is_in[it.slot() as usize]));
        let freezes = FxHashSet::from_iter(freezes.map(|it| it.id()));
        let crew = Crew::for_items(self.layout.shape_count());
        let (mut afar, meetings) = (Vec::new(), AtomicUsize::new(0));
        let most_meetings = MEETINGS_A_SHAPE * self.layout.shape_count();
        for step in 0..STEPS {
            let next_to = |job: &[u32]| {
                let mut next = FxHashSet::default();
                for &shape in job.iter().take_while(|_| meetings.load(Relaxed) <= most_meetings) {
                    let near = self.surroundings(shape).into_iter().flat_map(|it| tree.meeting(it));
                    let met = self.piping_tied_to(shape).chain(near);
                    let met = met.inspect(|&it| next.extend((!is_in[it as usize]).then_some(it)));
                    meetings.fetch_add(met.count(), Relaxed);
                }
                next
            };
            fresh = crew.map(fresh.chunks(1024), next_to).into_iter().flatten().collect();
            if meetings.load(Relaxed) > most_meetings {
                return None;
            }
            fresh.retain(|&it| !std::mem::replace(&mut is_in[it as usize], true));
            if step == 0 {
                let own = Tree::of(&Vec::from_iter(
                    shapes.iter().filter_map(|&it| Some((self.surroundings(it)?, it))),
                ));
                afar = self.gather(|slot| {
                    let shape = self.layout.shape_at(slot)?;
                    let is_held = shape.freeze().is_some_and(|it| freezes.contains(&it.id()));
                    (is_held || self.may_name(shape, &is_in) || self.may_be_passed(shape, &own))
                        .then_some(slot)
                });
            }
        }
        afar.into_iter().for_each(|it| is_in[it as usize] = true);
        Some(is_in)
    }

    /// An index of the surroundings of all the piping.
    pub(crate) fn all_surroundings(self) -> Tree {
        Tree::of(&self.gather(|slot| Some((self.surroundings(slot)?, slot))))
    }

    /// Two pipes or fittings are looked at together only if they are tied, or these meet.
    fn surroundings(self, shape: u32) -> Option<Area> {
        let (bounds, reach) = match self.parts_of(shape).next()?.is_end() {
            true => (self.line(shape)?.bounds(), self.radius(shape)),
            false => self.body(shape).map(|it| (it.bounds, it.size()[0].max(it.size()[1])))?,
        };
        Some(grown(bounds, reach + MARGIN))
    }

    fn piping_tied_to(self, shape: u32) -> impl Iterator<Item = u32> {
        let solver = self.solver();
        let terms =
            self.raw().cells(shape).flat_map(|it| solver.constraints_at(it)).flat_map(|it| solver.terms(it));
        terms.map(|it| solver.owner(it)).filter(move |&it| self.parts_of(it).next().is_some())
    }

    /// Whether it was put on one of some shapes, or may be the double of one.
    fn may_name(self, shape: ShapeView, is_in: &[bool]) -> bool {
        let mounts = self.parts_of(shape.slot()).filter_map(|it| self.raw().shape_named(self.mount_of(it)?));
        let double = shape.double_of().map(|it| it.slot());
        mounts.chain(double).chain(self.raw().shapes_given(shape.given_name())).any(|it| is_in[it as usize])
    }

    /// Whether one of some pipes may pass through it.
    fn may_be_passed(self, shape: ShapeView, pipes: &Tree) -> bool {
        shape.kind() != PIPE_KIND
            && self.body(shape.slot()).is_some_and(|it| pipes.meeting(it.bounds).next().is_some())
    }
}
