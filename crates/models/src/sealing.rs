//! The rule by which ended streams leave version vectors, on the product's own [`Vector`], [`Seals`] and
//! [`FeedItem`], used as servers and copies use them.
//!
//! The arbiter may seal any stream that it lists, ended or not, and wherever it happens to stand in it. Beside
//! each compact vector the model keeps the true set in full, and requires that the two never mislead.

use loft_wire::{FeedItem, Position, Seals, StreamId, Vector};
use stateright::{Model, Property};

/// A way to get the rule wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// A seal removes its stream from a copy's vector even if that has gone further.
    SealIsFinal,
    /// A ruling does not depend on the positions that it seals.
    RulingNeedsNothing,
    /// A vector is expanded with seals from rulings that it has not reached.
    EverySealCounts,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct Sealing {
    /// Each writes one stream.
    pub servers: usize,
    /// Batches in all.
    pub batches: usize,
    /// Rulings in all.
    pub rulings: u64,
    /// None checks the rule itself.
    pub mutant: Option<Mutant>,
}

/// One step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A server appends a batch to its stream.
    Append(usize),
    /// A server that has every ruling makes one, and seals the streams whose bits are set.
    Rule(usize, u8),
    /// A server is offered the item at this place in [`State`]'s list.
    Offer(usize, usize),
    /// The first server merges the second's checkpoint.
    Merge(usize, usize),
    /// A server welcomes the copy and feeds it that item.
    Feed(usize, usize),
    /// A server welcomes the copy and sends it a snapshot.
    Snapshot(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Item {
    /// The batch, or None for a ruling.
    stream: Option<StreamId>,
    seq: u64,
    /// As sent: only what is new since the item before, and compact.
    deps: Vector,
    sealed: Vec<Position>,
    /// All that its maker had.
    true_deps: Vector,
}

/// All items made, each server's vector in full, and one copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    items: Vec<Item>,
    servers: Vec<Vector>,
    copy: Vector,
    /// What the copy has really applied.
    applied: Vector,
}

fn stream(server: usize) -> StreamId {
    StreamId { server: server as u16, run: 1 }
}

/// The entries of `vector` that are ahead of `other`'s.
fn beyond(vector: &Vector, other: &Vector) -> Vector {
    let mut new: Vector = vector.iter().filter(|at| at.seq > other.get(at.stream)).collect();
    new.rulings = if vector.rulings > other.rulings { vector.rulings } else { 0 };
    new
}

impl Item {
    fn is_next(&self, vector: &Vector) -> bool {
        self.seq == 1 + self.stream.map_or(vector.rulings, |stream| vector.get(stream))
    }

    fn add_to(&self, vector: &mut Vector) {
        match self.stream {
            Some(stream) => vector.advance(stream, self.seq),
            None => vector.rulings = self.seq,
        }
    }

    fn for_feed(&self) -> FeedItem {
        match self.stream {
            Some(stream) => FeedItem::Batch { stream, seq: self.seq, edits: Vec::new() },
            None => {
                FeedItem::Ruling { number: self.seq, ruling: Default::default(), sealed: self.sealed.clone() }
            }
        }
    }
}

impl State {
    fn rulings(&self) -> impl Iterator<Item = &Item> {
        self.items.iter().filter(|item| item.stream.is_none())
    }

    /// A server's table is a function of the rulings that it has.
    fn seals(&self, server: usize) -> Seals {
        let mut seals = Seals::default();
        let known = self.rulings().filter(|ruling| ruling.seq <= self.servers[server].rulings);
        known.for_each(|ruling| seals.record(ruling.seq, &ruling.sealed));
        seals
    }

    fn make(&mut self, server: usize, stream: Option<StreamId>, sealed: Vec<Position>) -> &mut Item {
        let before = self.items.iter().rfind(|item| item.stream == stream);
        let true_deps = self.servers[server].clone();
        let new = beyond(&true_deps, &before.map(|item| item.true_deps.clone()).unwrap_or_default());
        let deps = if stream.is_some() { self.seals(server).compact(&new) } else { new };
        let item = Item { stream, seq: before.map_or(1, |item| item.seq + 1), deps, sealed, true_deps };
        item.add_to(&mut self.servers[server]);
        // Kept sorted, so that the order in which unrelated items were made is no part of the state.
        let place = self.items.partition_point(|other| other.stream <= stream);
        self.items.insert(place, item);
        &mut self.items[place]
    }
}

impl Sealing {
    fn expand(&self, state: &State, server: usize, vector: &Vector) -> Vector {
        let mut vector = vector.clone();
        let rulings = vector.rulings;
        if self.mutant == Some(Mutant::EverySealCounts) {
            vector.rulings = u64::MAX;
        }
        vector = state.seals(server).expand(&vector);
        vector.rulings = rulings;
        vector
    }

    fn servers(&self) -> std::ops::Range<usize> {
        0..self.servers
    }
}

impl Model for Sealing {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { servers: vec![Vector::default(); self.servers], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let rulings = state.rulings().count();
        for (me, has) in state.servers.iter().enumerate() {
            actions.extend((state.items.len() - rulings < self.batches).then_some(Action::Append(me)));
            if has.rulings == rulings as u64 && has.rulings < self.rulings {
                actions.extend((0..1 << self.servers).map(|streams| Action::Rule(me, streams)));
            }
            actions.extend((0..state.items.len()).map(|item| Action::Offer(me, item)));
            actions.extend(self.servers().filter(|&peer| peer != me).map(|peer| Action::Merge(me, peer)));
            if has.covers(&state.copy) {
                actions.extend((0..state.items.len()).map(|item| Action::Feed(me, item)));
                actions.push(Action::Snapshot(me));
            }
        }
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let mut state = old.clone();
        match action {
            Action::Append(me) => _ = state.make(me, Some(stream(me)), Vec::new()),
            Action::Rule(me, streams) => {
                let listed = old.seals(me).compact(&old.servers[me]);
                let sealed = listed.iter().filter(|at| streams >> at.stream.server & 1 == 1).collect();
                let ruling = state.make(me, None, sealed);
                if self.mutant == Some(Mutant::RulingNeedsNothing) {
                    ruling.sealed.clone().into_iter().for_each(|seal| ruling.deps.seal(seal));
                }
            }
            Action::Offer(me, item) => {
                let (item, has) = (&old.items[item], &mut state.servers[me]);
                (item.is_next(has) && has.covers(&item.deps)).then(|| item.add_to(has))?;
            }
            Action::Merge(me, peer) => state.servers[me].join(&old.servers[peer]),
            Action::Feed(me, item) => {
                let (item, have) = (&old.items[item], self.expand(old, me, &old.copy));
                let is_due = item.is_next(&have) && have.covers(&item.deps);
                item.add_to(&mut state.applied);
                (is_due && old.servers[me].covers(&state.applied))
                    .then(|| item.for_feed().advance(&mut state.copy))?;
                if self.mutant == Some(Mutant::SealIsFinal) {
                    item.sealed.iter().for_each(|&seal| state.copy.seal(Position { seq: u64::MAX, ..seal }));
                }
            }
            Action::Snapshot(me) => {
                (state.copy, state.applied) =
                    (old.seals(me).compact(&old.servers[me]), old.servers[me].clone());
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "an item is taken exactly when all that its maker had is there",
                |_, state: &State| {
                    state.servers.iter().all(|has| {
                        let mut next = state.items.iter().filter(|item| item.is_next(has));
                        next.all(|item| has.covers(&item.deps) == has.covers(&item.true_deps))
                    })
                },
            ),
            Property::always("a server welcomes a copy exactly when it has all of it", |_, state: &State| {
                state.servers.iter().all(|has| has.covers(&state.copy) == has.covers(&state.applied))
            }),
            Property::always(
                "a welcomed copy is fed exactly what it lacks",
                |model: &Self, state: &State| {
                    let mut welcoming = model.servers().filter(|&me| state.servers[me].covers(&state.copy));
                    welcoming.all(|me| model.expand(state, me, &state.copy) == state.applied)
                },
            ),
            Property::always(
                "a report never overstates, and is exact given its rulings",
                |model: &Self, state: &State| {
                    model.servers().all(|from| {
                        let (truth, report) =
                            (&state.servers[from], state.seals(from).compact(&state.servers[from]));
                        model.servers().all(|to| {
                            let read = model.expand(state, to, &report);
                            truth.covers(&read)
                                && (read == *truth || state.servers[to].rulings < truth.rulings)
                        })
                    })
                },
            ),
            Property::sometimes("a stream is sealed, listed again, and sealed again", |_, state: &State| {
                let seals =
                    state.rulings().flat_map(|ruling| &ruling.sealed).filter(|at| at.stream == stream(0));
                seals.count() == 2 && state.applied.rulings == 2 && state.copy.iter().len() == 0
            }),
        ]
    }
}
