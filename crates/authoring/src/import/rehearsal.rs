//! Making an import on a clone of the layout, load by load.

use std::collections::BTreeSet;

use loft_layout::{
    Crew, Edit, Gesture, Handle, Id, Layout, Load, Op, Priority, Reading, Refusal, Request, Role, Writer,
};
use rustc_hash::FxHashSet;

use super::Delivery;
use crate::draft::commit_load;
use crate::has_unrecorded_order;
use crate::share::THING_WEIGHT;

/// The [weight](crate::weight_of) of a load. A copy merges one in about 5 ms.
pub const LOAD_WEIGHT: usize = 16_000;
const PIPES_PER_RECORD: usize = LOAD_WEIGHT / 16;
pub(super) const GESTURE: Gesture = Gesture { number: 0, role: Role::Do };

fn packed((edit, _): (Edit, Request)) -> Load {
    Load { rehearsed: edit.encode().into(), withheld: Vec::new(), times: Vec::new(), left_off: Vec::new() }
}

/// An import in the making. Nothing else may edit its layout meanwhile.
pub struct Rehearsal {
    writer: Writer,
    first_us: u64,
    loads: Vec<Load>,
    /// The newest, which is packed and freed while the next is made.
    last: Option<(Edit, Request)>,
    /// Its constraints and checks that name a shape which was there before.
    outward: BTreeSet<Id>,
    /// Each op that says which formula has [given](Op::Given) an attribute, with that formula.
    givens: Vec<(Id, Id)>,
    left_off: Vec<Reading>,
    /// How many of its definitions did not hold on the values that they found.
    pub moved: usize,
}

impl Rehearsal {
    /// Starts one, in which `writer` makes the edits.
    pub fn new(layout: &Layout, writer: Writer) -> Self {
        let (loads, last, outward, givens, left_off, moved) = Default::default();
        Self { writer, first_us: layout.latest_time() + 1, loads, last, outward, givens, left_off, moved }
    }

    /// Whether it made what has an identity.
    pub fn has_made(&self, id: Id) -> bool {
        id.time() >= self.first_us
    }

    /// Makes the next load. Its requests may make things, and write to the shapes that the import has made.
    pub fn add(&mut self, layout: &mut Layout, mut requests: Vec<Request>) -> Result<(), Refusal> {
        self.left_off
            .extend(Reading::ALL.into_iter().filter(|&it| requests.contains(&Request::LeaveOff(it))));
        // Any load may be the first that has such an attribute.
        requests.extend(self.left_off.iter().copied().map(Request::LeaveOff));
        let (request, last) = (Request::Batch(requests).in_gesture(GESTURE), self.last.take());
        let crew = Crew::for_items(last.as_ref().map_or(0, |(edit, _)| THING_WEIGHT * edit.ops.len()));
        let in_use = Reading::ALL.map(|it| layout.passes_over(it));
        // Its ops are sent as they are, at any level, and nobody else can write to its shapes.
        let author =
            || layout.authoring_with_fixed_types(|layout| commit_load(layout, self.writer, &request));
        let (packed, authored) = crew.both(|| last.map(packed), author);
        self.loads.extend(packed);
        let authored = authored?;
        assert_eq!(authored.edit.time, self.first_us + self.loads.len() as u64, "somebody else has edited");
        // The load itself will turn them on, when it is made for good.
        for (reading, was_in_use) in Reading::ALL.into_iter().zip(in_use) {
            if !was_in_use && layout.passes_over(reading) && !self.left_off.contains(&reading) {
                layout.raw_mut().set_reading(reading, true);
            }
        }
        self.moved += authored.moved;
        self.note_outward(&authored.edit);
        self.last = Some((authored.edit, request));
        Ok(())
    }

    /// Makes the loads that record the order along its pipes, which is known only once all are tied.
    pub fn record_order(&mut self, layout: &mut Layout) -> Result<(), Refusal> {
        let own = layout.shapes().take_while(|_| layout.raw().may_record_ranks());
        let due = own.filter(|&it| self.has_made(it.id()) && has_unrecorded_order(it));
        let pipes = Vec::from_iter(due.map(|it| it.id()));
        let mut loads = pipes.chunks(PIPES_PER_RECORD);
        loads.try_for_each(|pipes| self.add(layout, vec![Request::RecordOrder { pipes: pipes.into() }]))
    }

    fn note_outward(&mut self, edit: &Edit) {
        for (id, op) in edit.parts() {
            if let Op::Define { shapes, .. } | Op::Check { shapes, .. } = op
                && !shapes.iter().all(|it| self.has_made(it.resolve(edit.priority())))
            {
                self.outward.insert(id);
            } else if let Op::Given { by, .. } = op {
                self.givens.push((id, by.resolve(edit.priority())));
            }
        }
    }

    /// What is tied to the layout cannot be hidden, so it waits for the last edit. So do the later definitions in its
    /// group, since their order decides what moves, and whatever names an attribute that one of those has given.
    fn withheld(&self, layout: &Layout) -> BTreeSet<Id> {
        let (raw, mut withheld) = (layout.raw(), self.outward.clone());
        let Some(&first) = withheld.first() else { return withheld };
        let mut later = Vec::from_iter(raw.constraints().filter(|&con| raw.constraint_id(con) >= first));
        later.sort_by_key(|&con| raw.constraint_id(con));
        let (solver, mut groups, mut given) = (raw.solver(), FxHashSet::default(), FxHashSet::default());
        for con in later {
            let (id, group) = (raw.constraint_id(con), solver.group_of(solver.term(con, 0)));
            if withheld.contains(&id)
                || group.is_some_and(|it| groups.contains(&it))
                || solver.terms(con).any(|attr| given.contains(&attr))
            {
                withheld.insert(id);
                groups.extend(group);
                given.extend(solver.terms(con).filter(|&attr| raw.is_unwritten(attr)));
            }
        }
        for shape in given.into_iter().filter_map(|attr| layout.shape_at(solver.owner(attr))) {
            withheld.extend(shape.checks().map(|it| it.id()).filter(|&id| id > first));
        }
        let givens = Vec::from_iter(self.givens.iter().filter(|it| withheld.contains(&it.1)).map(|it| it.0));
        withheld.extend(givens);
        withheld
    }

    /// Ends it, given the layout on which it was made.
    pub fn finish(mut self, layout: &Layout) -> Delivery {
        let (raw, withheld) = (layout.raw(), self.withheld(layout));
        self.loads.extend(self.last.take().map(packed));
        self.loads.iter_mut().for_each(|it| it.left_off.clone_from(&self.left_off));
        let (mut flow, mut ties) = (raw.solver().flow(), Vec::new());
        for id in withheld {
            let load = &mut self.loads[(id.time() - self.first_us) as usize];
            load.withheld.push((id.part() / Priority::PARTS_PER_OP) as usize);
            let constraint = raw.find_constraint(id).map(|con| raw.view_of(con, &mut flow).request_for(None));
            let tie = constraint.or_else(|| Some(layout.check_with(id)?.request()));
            ties.extend(tie.map(|it| it.with_shapes(|name| self.lasting_id(layout, name))));
        }
        Delivery::new(self.loads, ties)
    }

    /// What the last edit calls a shape. By then an older one's id may be another's.
    fn lasting_id(&self, layout: &Layout, name: &str) -> String {
        match layout.shape(name).filter(|it| !self.has_made(it.id())) {
            Some(older) if older.double_of().is_some() => Handle::first(older.id()).lasting_id(name),
            Some(older) => older.handle().lasting_id(name),
            None => name.into(),
        }
    }
}
