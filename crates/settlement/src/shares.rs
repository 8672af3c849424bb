//! Dividing a corrected keep among the overdue gestures that have moved it, for the activity. No value depends on this.
//!
//! A replay comes to a removal with the constraint still there. Their writes upstream of it are then taken back, the newest
//! gesture first, to see what the keep would have been without each. That costs a solve for each removal and gesture.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::raw::{Slot, UNWRITTEN};
use loft_layout::{Edit, Layout, Op, Priority, Value, Writer};
use loft_solver::{Attr, Con, Rank};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::deferred::Deferred;
use crate::notes::{self, Kept, Place, place_of};
use crate::upstream::{adjustable, walk};

/// A cut divides no further keep once it has done so much work, in attributes walked. It is counted alike on every server.
const MOST_WORK: usize = 1 << 22;
/// What it costs to remember an edit or a write.
const NOTE_WORK: usize = 16;
/// What a solve costs, besides a sixteenth of the walk.
const SOLVE_WORK: usize = 64;

/// For some keeps, the oldest first: an edit of each gesture that has changed it, and what it was before that.
pub(crate) type Shares = BTreeMap<Place, Vec<(Priority, Kept)>>;

/// One gesture's writes of an attribute, with no other between them.
#[derive(Clone)]
struct Run {
    /// The first edit of the gesture's frames.
    gesture: Priority,
    last: Priority,
    before: (Priority, Value),
}

#[derive(Clone, Default)]
pub(crate) struct Sharing {
    /// The cut's overdue edits.
    overdue: FxHashSet<Priority>,
    /// The removals up to this time were settled without those.
    settled_us: u64,
    /// Each writer's latest gesture, and the first edit of that.
    gestures: FxHashMap<Writer, (u32, Priority)>,
    runs: FxHashMap<Place, Vec<Run>>,
    work: usize,
    pub shares: Shares,
}

impl Sharing {
    /// Takes in an overdue edit, given the trailing copy's bound.
    pub fn expect(&mut self, edit: &Edit, bound_us: u64) {
        if self.overdue.is_empty() {
            self.settled_us = bound_us;
        }
        if self.spend(NOTE_WORK) {
            self.overdue.insert(edit.priority());
        }
    }

    /// Takes in an edit that a replay is about to apply.
    pub fn note(&mut self, layout: &Layout, deferred: &Deferred, edit: &Edit) {
        let here = edit.priority();
        if !self.overdue.contains(&here) {
            return;
        }
        let gesture = edit.gesture().map_or(here, |gesture| {
            let latest = self.gestures.entry(edit.writer).or_insert((gesture.number, here));
            *latest = if latest.0 == gesture.number { *latest } else { (gesture.number, here) };
            latest.1
        });
        for (last, op) in edit.parts() {
            let Op::Write { shape, field, .. } = op else { continue };
            let (place, raw) = ((shape.resolve(here), field.clone()), layout.raw());
            let attr = raw.attr_of(place.0, field).filter(|&it| !raw.is_unwritten(it));
            let written = attr.map(|attr| (attr, deferred.written(layout, attr)));
            let before =
                written.map_or((UNWRITTEN, Value::empty(field)), |(attr, it)| (it.1, raw.typed(attr, it.0)));
            let going = self.runs.get_mut(&place).and_then(|it| it.last_mut());
            if let Some(run) = going.filter(|it| it.gesture == gesture && it.last == before.0) {
                run.last = last;
            } else if self.spend(NOTE_WORK) {
                self.runs.entry(place).or_default().push(Run { gesture, last, before });
            }
        }
    }

    /// Takes in a removal that is about to set a keep of some version. `is_as_carried` if its author had that too. The layout
    /// begins and ends solved, and as it was.
    pub fn divide(
        &mut self,
        layout: &mut Layout,
        con: Con,
        [removal, version]: [Priority; 2],
        is_as_carried: bool,
    ) {
        if self.runs.is_empty() {
            return;
        }
        let places = Vec::from_iter(adjustable(layout.raw().solver(), con).map(|it| place_of(layout, it)));
        let keeps = |layout: &mut Layout| {
            let own = layout.raw_mut().keep_for(con, removal);
            let edit = removal.with_part(0);
            Vec::from_iter(places.iter().map(|place| match &own {
                Some(own) if (own.shape.resolve(edit), &own.field) == (place.0, &place.1) => {
                    Some((Rank { wish: own.above.resolve(edit), lift: version }, own.value.clone()))
                }
                _ => notes::kept(layout, place),
            }))
        };
        let mut after = keeps(layout);
        let was_settled = removal.time() <= self.settled_us && !self.overdue.contains(&removal.with_part(0));
        let Some(steps) = (was_settled && !is_as_carried).then(|| self.steps_behind(layout, con)).flatten()
        else {
            let replaced =
                places.iter().zip(after).filter(|(place, keep)| notes::kept(layout, place) != *keep);
            return replaced.for_each(|(place, _)| _ = self.shares.remove(place));
        };
        let (mut shares, mut undo) = (vec![Vec::new(); places.len()], Vec::new());
        for (gesture, steps) in steps.into_iter().rev() {
            undo.extend(steps.into_iter().rev().filter_map(|it| it.take(layout)));
            layout.solve();
            let before = keeps(layout);
            for (at, share) in shares.iter_mut().enumerate().filter(|it| before[it.0] != after[it.0]) {
                share.insert(0, (gesture, before[at].clone()));
            }
            after = before;
        }
        undo.into_iter().rev().for_each(|it| _ = it.take(layout));
        layout.solve();
        self.shares.extend(places.into_iter().zip(shares));
    }

    /// What takes each gesture back upstream of a constraint, the oldest first, if there is work left for that.
    fn steps_behind(&mut self, layout: &Layout, con: Con) -> Option<BTreeMap<Priority, Vec<Step>>> {
        let (mut upstream, mut steps) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        self.spend(0).then(|| walk(layout.raw().solver(), con, |attr| upstream.insert(attr)))?;
        for &attr in &upstream {
            let place = place_of(layout, attr);
            for Run { gesture, last, before } in self.runs.get(&place).into_iter().flatten() {
                steps.entry(*gesture).or_default().push(Step::Write { attr, of: *last, to: before.clone() });
            }
            for (gesture, before) in self.shares.get(&place).into_iter().flatten() {
                let to = Some(Slot { version: Priority::default(), keep: before.clone() });
                steps.entry(*gesture).or_default().push(Step::Keep { attr, to });
            }
        }
        self.spend(upstream.len() + steps.len() * (SOLVE_WORK + upstream.len() / 16)).then_some(steps)
    }

    fn spend(&mut self, work: usize) -> bool {
        self.work = self.work.saturating_add(work);
        self.work <= MOST_WORK
    }
}

/// A change to one attribute's wishes.
enum Step {
    /// It does nothing unless the attribute has a certain write.
    Write {
        attr: Attr,
        of: Priority,
        to: (Priority, Value),
    },
    Keep {
        attr: Attr,
        to: Option<Slot>,
    },
}

impl Step {
    /// Returns what reverses it.
    fn take(self, layout: &mut Layout) -> Option<Self> {
        match self {
            Self::Write { attr, of, to: (priority, value) } => {
                let (raw, _) = Some(layout.raw().solver().written(attr)).filter(|it| it.1 == of)?;
                let (back, field) = (layout.raw().typed(attr, raw), layout.raw().place(attr).1.clone());
                let raw = layout.raw_mut().raw_value(&field, &value);
                layout.raw_mut().set_write(attr, raw, priority);
                // What is unwritten is stored under another priority.
                Some(Self::Write { attr, of: layout.raw().solver().written(attr).1, to: (of, back) })
            }
            Self::Keep { attr, to } => {
                let back = layout.raw().slot(attr);
                layout.raw_mut().set_slot(attr, to.as_ref());
                Some(Self::Keep { attr, to: back })
            }
        }
    }
}
