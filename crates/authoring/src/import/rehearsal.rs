//! Making an import on a clone of the layout, load by load.

use loft_layout::{Crew, Edit, Gesture, Id, Layout, Load, Op, Priority, Refusal, Request, Role, Writer};
use loft_solver::Con;
use rustc_hash::FxHashMap;

use super::Delivery;
use crate::Authoring;
use crate::share::THING_WEIGHT;

/// The [weight](crate::weight_of) of a load. A copy merges one in about 5 ms.
pub const LOAD_WEIGHT: usize = 16_000;
pub(super) const GESTURE: Gesture = Gesture { number: 0, role: Role::Do };

fn packed((edit, _): (Edit, Request)) -> Load {
    Load { rehearsed: edit.encode().into(), withheld: Vec::new(), times: Vec::new() }
}

/// An import in the making. Nothing else may edit its layout meanwhile.
pub struct Rehearsal {
    writer: Writer,
    first_us: u64,
    loads: Vec<Load>,
    /// The newest, which is packed and freed while the next is made.
    last: Option<(Edit, Request)>,
    /// Its constraints and checks that name a shape which was there before.
    outward: Vec<Id>,
    /// How many of its definitions did not hold on the values that they found.
    pub moved: usize,
}

impl Rehearsal {
    /// Starts one, in which `writer` makes the edits.
    pub fn new(layout: &Layout, writer: Writer) -> Self {
        let (loads, last, outward, moved) = Default::default();
        Self { writer, first_us: layout.latest_time() + 1, loads, last, outward, moved }
    }

    /// Whether it made what has an identity.
    pub fn has_made(&self, id: Id) -> bool {
        id.time() >= self.first_us
    }

    /// Makes the next load. Its requests may make things, and write to the shapes that the import has made.
    pub fn add(&mut self, layout: &mut Layout, requests: Vec<Request>) -> Result<(), Refusal> {
        let (request, last) = (Request::Batch(requests).in_gesture(GESTURE), self.last.take());
        let crew = Crew::for_items(last.as_ref().map_or(0, |(edit, _)| THING_WEIGHT * edit.ops.len()));
        let (packed, authored) = crew.both(|| last.map(packed), || layout.author(self.writer, 0, &request));
        self.loads.extend(packed);
        let authored = authored?;
        assert_eq!(authored.edit.time, self.first_us + self.loads.len() as u64, "somebody else has edited");
        self.moved += authored.moved;
        self.note_outward(&authored.edit);
        self.last = Some((authored.edit, request));
        Ok(())
    }

    fn note_outward(&mut self, edit: &Edit) {
        for (id, op) in edit.parts() {
            if let Op::Define { shapes, .. } | Op::Check { shapes, .. } = op
                && !shapes.iter().all(|it| self.has_made(it.resolve(edit.priority())))
            {
                self.outward.push(id);
            }
        }
    }

    /// What is tied to the layout cannot be hidden, so it waits for the last edit. So do the later definitions in its
    /// group, since their order decides what moves.
    pub fn finish(mut self, layout: &Layout) -> Delivery {
        self.loads.extend(self.last.map(packed));
        let (raw, mut withheld) = (layout.raw(), self.outward);
        let group_of = |con: Con| raw.solver().group_of(raw.solver().term(con, 0));
        let tied = withheld.iter().rev().filter_map(|&id| Some((group_of(raw.find_constraint(id)?)?, id)));
        let first_ties = FxHashMap::from_iter(tied);
        if !first_ties.is_empty() {
            let follows = |&con: &Con| {
                group_of(con)
                    .and_then(|it| first_ties.get(&it))
                    .is_some_and(|&it| it < raw.constraint_id(con))
            };
            withheld.extend(raw.constraints().filter(follows).map(|con| raw.constraint_id(con)));
        }
        withheld.sort_unstable();
        withheld.dedup();
        let (mut flow, mut ties) = (raw.solver().flow(), Vec::new());
        for id in withheld {
            let load = &mut self.loads[(id.time() - self.first_us) as usize];
            load.withheld.push((id.part() / Priority::PARTS_PER_OP) as usize);
            let constraint = raw.find_constraint(id).map(|con| raw.view_of(con, &mut flow).request_for(None));
            ties.extend(constraint.or_else(|| Some(layout.check_with(id)?.request())));
        }
        Delivery::new(self.loads, ties)
    }
}
