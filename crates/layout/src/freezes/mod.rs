//! Freezes, which keep some shapes as they are. `docs/freezes.md` has the rules.
//!
//! The state is only the freezes and the pending thaws. The solver's pins follow from those:
//!
//! - Each freeze has a **tier**. The accepted ones come first and then the pending ones, each oldest first.
//! - An attribute has the pin of the first freeze that lists it, or that freezes its shape. If that one does not list it,
//!   it was added in ignorance of the freeze, and is pinned as absent.
//!
//! | module | job |
//! |---|---|
//! | `op`, `blueprint`, `stored` | what edits, snapshots and patches carry |
//! | `cuts` | how its pipes were cut |
//! | `survey` | choosing the pins |
//! | `barring` | keeping out a pending definition that would move something frozen |
//! | `loosening` | ending the pins of inputs whose ties are gone |
//! | `verdict` | judging freezes and thaws |
//! | `view`, `breach` | reading them |

mod barring;
mod blueprint;
mod breach;
mod cuts;
mod loosening;
mod op;
pub(crate) mod stored;
mod survey;
mod verdict;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use loft_solver::{ABSENT, Attr, Con, Pin, Solver, Tier};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::blueprint::{Original, OriginalTie};
pub use self::breach::{Breach, Damage, Missing};
pub use self::cuts::{Cuts, KeptCut};
pub use self::op::{Freeze, MAX_NOTE_BYTES, MAX_PINS, Sign, Thaw};
pub use self::view::FreezeView;
use crate::edit::PARTS_PER_OP;
use crate::unwritten::unwritten_priority;
use crate::{Field, Id, Layout, Priority, Value};

/// Set in the place of a pin that no freeze lists, which puts it after those that are listed.
const UNLISTED: u32 = 1 << 26;
/// Each of a thaw's writes has this part of an op, which no other write has.
const THAWED: u32 = PARTS_PER_OP - 1;

/// Whether a write is a thaw's, and so nobody's choice of a value.
pub fn is_thawed(write: Priority) -> bool {
    write.part() % PARTS_PER_OP == THAWED
}

/// What stands for a freeze's pins as the winner of a loss. Like a thaw's write, it [shows](is_thawed) that it is no choice.
pub fn pins_of(freeze: Id) -> Priority {
    freeze.with_part(freeze.part() - freeze.part() % PARTS_PER_OP + THAWED)
}

#[derive(Clone, Serialize, Deserialize)]
struct Held {
    freeze: Arc<Freeze>,
    /// `None` until its pins are set.
    tier: Option<Tier>,
    /// Whether some may be lacking.
    is_stale: bool,
    /// The tiers that have pins or shapes in place of its own.
    under: BTreeSet<Tier>,
    /// At least those of its shapes that are not here.
    gone: BTreeSet<Id>,
    /// Those that an earlier freeze has too.
    shared: Vec<Id>,
    /// Those of its shapes that an earlier freeze holds at another value, each with the first such attribute.
    disputed: BTreeMap<Id, Field>,
    /// Its blueprint's [border](blueprint::Blueprint::border), once that has been read.
    #[serde(skip)]
    border: Arc<OnceLock<FxHashSet<[Id; 2]>>>,
    /// The same for its cuts.
    #[serde(skip)]
    kept: Arc<OnceLock<cuts::Kept>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Freezes {
    all: BTreeMap<Id, Held>,
    thaws: BTreeMap<Id, Arc<Thaw>>,
    tiers: BTreeMap<Tier, Id>,
    next_tier: u32,
    last_accepted: Option<Tier>,
    /// By slot, the first that freezes each shape.
    of_shapes: Vec<Option<Tier>>,
    /// The edit whose ties are [exempt](barring), while its author is choosing them.
    #[serde(skip)]
    mending_in_hand: Option<Id>,
    /// Whether the pins may not be what they should.
    is_stale: bool,
}

impl Freezes {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.all.is_empty() && self.thaws.is_empty()
    }

    /// Whether a freeze or a pending thaw has an identity.
    pub fn has(&self, id: Id) -> bool {
        self.all.contains_key(&id) || self.thaws.contains_key(&id)
    }

    pub fn get(&self, id: Id) -> Option<&Arc<Freeze>> {
        self.all.get(&id).map(|held| &held.freeze)
    }

    /// Every freeze and part of one, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (Id, &Arc<Freeze>)> {
        self.all.iter().map(|(&id, held)| (id, &held.freeze))
    }

    #[inline]
    fn of_shape(&self, shape: u32) -> Option<Tier> {
        *self.of_shapes.get(shape as usize)?
    }

    /// The parts that have mended a freeze, oldest first.
    fn parts_of(&self, id: Id) -> impl Iterator<Item = Id> {
        self.all.range(id..).filter(move |(_, held)| held.freeze.mends() == Some(id)).map(|(&id, _)| id)
    }
}

/// The terms that must be pinned if a constraint is on the way to a pin.
fn terms_to_pin(solver: &Solver, con: Con) -> impl Iterator<Item = Attr> {
    solver.terms(con).skip(if solver.is_reversible(con) { solver.adjustable(con) } else { 0 })
}

/// What an attribute reads as under a pin.
fn shown_by(pin: Pin) -> i64 {
    if pin.value == ABSENT { 0 } else { pin.value }
}

/// The place of the pin that hides an attribute.
pub(crate) fn unlisted_place(shape: Id, field: &Field) -> u32 {
    unwritten_priority(shape, field).part() | UNLISTED
}

impl Layout {
    /// Adds a freeze, unless it is here already.
    pub(crate) fn add_freeze(&mut self, id: Id, freeze: Arc<Freeze>) {
        self.insert_freeze(id, freeze);
        self.update_pins();
    }

    fn insert_freeze(&mut self, id: Id, freeze: Arc<Freeze>) {
        let held = Held {
            freeze,
            tier: None,
            is_stale: true,
            under: BTreeSet::new(),
            gone: BTreeSet::new(),
            shared: Vec::new(),
            disputed: BTreeMap::new(),
            border: Arc::default(),
            kept: Arc::default(),
        };
        self.freezes.all.entry(id).or_insert(held);
        self.end_pins(id);
        self.freezes.is_stale = true;
    }

    /// Takes away a freeze or a pending thaw, as if it had never been made.
    pub(crate) fn drop_freeze(&mut self, id: Id) {
        self.freezes.thaws.remove(&id);
        if self.freezes.all.contains_key(&id) {
            self.clear_pins(id);
            let part = self.freezes.all.remove(&id).filter(|it| it.freeze.loosens());
            if let Some(whole) =
                part.and_then(|it| it.freeze.mends()).filter(|it| self.freezes.all.contains_key(it))
            {
                self.clear_pins(whole);
            }
        }
    }

    pub(crate) fn add_thaw(&mut self, id: Id, thaw: &Arc<Thaw>, is_accepted: bool) {
        if is_accepted { self.thaw(id, thaw) } else { drop(self.freezes.thaws.insert(id, thaw.clone())) }
    }

    /// What a thaw writes, the weakest first.
    pub(crate) fn thawed_values(&self, thaw: &Thaw) -> Vec<(Id, Field, Value)> {
        let mut values = Vec::new();
        for (id, freeze) in thaw.ended().filter_map(|id| Some((id, self.freezes.get(id)?))) {
            let pins = freeze.values_if(self.test_of_pins(id, thaw.ended().collect())).into_iter();
            values.extend(pins.map(|(shape, field, value)| (shape.resolve(id.with_part(0)), field, value)));
        }
        values.extend(thaw.strays.iter().map(|(shape, field)| (*shape, field.clone(), Value::Absent)));
        values.reverse();
        values
    }

    fn thaw(&mut self, id: Id, thaw: &Thaw) {
        let parts = (id.part() + THAWED..=Priority::MAX_PART).step_by(PARTS_PER_OP as usize);
        for ((shape, field, value), part) in self.thawed_values(thaw).into_iter().zip(parts) {
            if let Some(shape) = self.shapes.find(shape) {
                self.merge_write(shape, &field, &value, id.with_part(part));
            }
        }
        thaw.ended().for_each(|id| self.drop_freeze(id));
    }

    /// Follows up the verdict on a freeze or a thaw.
    pub(crate) fn conclude_freeze(&mut self, id: Id, is_accepted: bool) {
        self.freezes.is_stale = true;
        match self.freezes.thaws.remove(&id) {
            Some(thaw) if is_accepted => self.thaw(id, &thaw),
            None if !is_accepted => self.drop_freeze(id),
            _ => {}
        }
    }

    /// Brings the pins up to date. Every edit, ruling and solve ends with this.
    #[inline]
    pub(crate) fn update_pins(&mut self) {
        if self.freezes.is_stale {
            self.arrange_tiers();
        }
    }

    #[cold]
    fn arrange_tiers(&mut self) {
        let mut order = Vec::from_iter(self.freezes.all.keys().map(|&id| (self.is_unjudged(id), id)));
        order.sort_unstable();
        let is_in_order = |last: &mut Option<Tier>, (_, id): &(bool, Id)| {
            Some(self.freezes.all[id].tier).filter(|&tier| std::mem::replace(last, tier) < tier)
        };
        let in_order = order.iter().scan(None, is_in_order).count();
        order[in_order..].iter().for_each(|&(_, id)| self.clear_pins(id));
        self.freezes.last_accepted = None;
        for (is_pending, id) in order {
            if self.freezes.all[&id].is_stale {
                self.set_pins(id);
            }
            if !is_pending {
                self.freezes.last_accepted = self.freezes.all[&id].tier;
            }
        }
        self.freezes.is_stale = false;
        self.bar_afresh();
    }

    /// Sets a freeze's pins, once those of all before it are set.
    fn set_pins(&mut self, id: Id) {
        let Held { freeze, tier, border, kept, .. } = self.freezes.all[&id].clone();
        let tier = tier.unwrap_or(Tier(self.freezes.next_tier));
        self.freezes.next_tier = self.freezes.next_tier.max(tier.0 + 1);
        self.freezes.tiers.insert(tier, id);
        let (ids, mut under) = (freeze.shapes.iter().map(|it| it.resolve(id.with_part(0))), BTreeSet::new());
        let slots = Vec::from_iter(ids.clone().map(|id| self.shapes.find(id)));
        let (mut disputed, mut outranked) = (BTreeMap::new(), FxHashSet::default());
        let mut pin = |layout: &mut Self, attr, pin: Pin| match layout.solver.pin(attr) {
            Some(held) if held.tier < tier => {
                under.insert(held.tier);
                if outranked.insert(attr) && shown_by(held) != shown_by(pin) {
                    let (shape, field) = layout.place(attr);
                    let first = disputed.entry(layout.shapes.id(shape)).or_insert_with(|| field.clone());
                    *first = field.min(first).clone();
                }
            }
            Some(held) if held.tier == tier && held.place <= pin.place => {}
            _ => layout.solver.set_pin(attr, Some(pin)),
        };
        let stands = self.test_of_pins(id, self.freezes.parts_of(id).collect());
        freeze.visit(|index, field, place, value| {
            if let Some(attr) = slots[index]
                .filter(|_| stands(index, field))
                .and_then(|shape| self.attr_or_unwritten(shape, field))
            {
                let value = value.raw(&mut self.solver.texts);
                pin(self, attr, Pin { tier, place, value });
                self.drop_unheld(&[attr]);
            }
        });
        for &shape in slots[..freeze.frozen].iter().flatten() {
            let further = self.further_attrs(shape).filter(|(field, _)| !field.is_hidden());
            let unlisted =
                further.filter(|&(_, attr)| self.solver.pin(attr).is_none_or(|it| it.tier != tier));
            let unlisted = unlisted.map(|(field, attr)| (attr, unlisted_place(self.shapes.id(shape), field)));
            for (attr, place) in Vec::from_iter(unlisted) {
                pin(self, attr, Pin { tier, place, value: ABSENT });
                self.drop_unheld(&[attr]);
            }
        }
        let mut shared = Vec::new();
        self.freezes.of_shapes.resize(self.shape_slots() as usize, None);
        for &shape in slots[..freeze.frozen].iter().flatten() {
            match &mut self.freezes.of_shapes[shape as usize] {
                Some(first) if *first < tier => {
                    under.insert(*first);
                    shared.push(self.shapes.id(shape));
                }
                first => *first = Some(tier),
            }
        }
        let gone = ids.zip(slots).filter(|it| it.1.is_none()).map(|it| it.0).collect();
        let frozen =
            |shape: &Id| freeze.frozen().binary_search_by_key(shape, |it| it.resolve(id.with_part(0)));
        disputed.retain(|shape, _| frozen(shape).is_ok());
        let held =
            Held { freeze, tier: Some(tier), is_stale: false, under, gone, shared, disputed, border, kept };
        self.freezes.all.insert(id, held);
    }

    fn clear_pins(&mut self, id: Id) {
        let held = self.freezes.all.get_mut(&id).expect("it is here");
        let (Some(tier), freeze) = (held.tier.take(), held.freeze.clone()) else { return };
        (held.is_stale, self.freezes.is_stale) = (true, true);
        self.freezes.all.values_mut().for_each(|other| other.is_stale |= other.under.remove(&tier));
        self.freezes.tiers.remove(&tier);
        for shape in &freeze.shapes {
            let Some(shape) = self.shapes.find(shape.resolve(id.with_part(0))) else { continue };
            if self.freezes.of_shape(shape) == Some(tier) {
                self.freezes.of_shapes[shape as usize] = None;
            }
            let own =
                self.cells(shape).filter(|&attr| self.solver.pin(attr).is_some_and(|it| it.tier == tier));
            let own = SmallVec::<[Attr; 24]>::from_iter(own);
            own.iter().for_each(|&attr| self.solver.set_pin(attr, None));
            self.drop_unheld(&own);
        }
    }

    /// Hides an attribute that a frozen shape has just been given, and returns its handle.
    #[inline]
    pub(crate) fn pin_if_frozen(&mut self, shape: u32, field: &Field, attr: Attr) -> Attr {
        let Some(tier) = self.freezes.of_shape(shape).filter(|_| !field.is_hidden()) else { return attr };
        let place = unlisted_place(self.shapes.id(shape), field);
        self.solver.set_pin(attr, Some(Pin { tier, place, value: ABSENT }));
        self.solver.give_cell(attr)
    }

    /// Call it before a shape is dropped.
    #[inline]
    pub(crate) fn note_going(&mut self, shape: u32) {
        if self.freezes.all.is_empty() {
            return;
        }
        let tiers =
            BTreeSet::from_iter(self.cells(shape).filter_map(|attr| Some(self.solver.pin(attr)?.tier)));
        for held in self.freezes.all.values_mut().take_while(|_| !tiers.is_empty()) {
            if held.tier.is_some_and(|it| tiers.contains(&it)) || !held.under.is_disjoint(&tiers) {
                held.gone.insert(self.shapes.id(shape));
            }
        }
        self.freezes.of_shapes.get_mut(shape as usize).into_iter().for_each(|tier| *tier = None);
    }

    /// Call it when a shape is made, since that may only be taking its deletion back.
    #[inline]
    pub(crate) fn note_coming(&mut self, shape: Id) {
        for held in self.freezes.all.range_mut(shape..).map(|it| it.1).filter(|it| it.gone.contains(&shape)) {
            (held.is_stale, self.freezes.is_stale) = (true, true);
        }
    }
}
