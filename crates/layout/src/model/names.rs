//! Which names count, in the plainest form.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use super::{Model, Twins, play, word_on};
use crate::{Belated, Edit, Field, Id, Layout, Op, Priority, Ruling, Value, WrittenBy};

/// Some writes, each with the start of an edit that names it and after which it is still a source. Twins' edits share a priority.
type Idle = BTreeSet<(Priority, Priority)>;

/// The priorities at which an edit could not move for its twin. Its work was in force until that came.
#[derive(Default)]
pub struct Oustings<'a> {
    /// How they were settled.
    pub twins: Twins,
    /// The edits there as they were made, each with word of it if it was belated.
    pub made: Vec<(&'a Edit, Option<&'a Belated>)>,
}

/// The names in a run's edits.
pub struct Names<'a> {
    edits: &'a [Edit],
    rulings: &'a [Ruling],
    oustings: Oustings<'a>,
    idle: Idle,
    /// What had been settled before each cut with overdue edits.
    stages: Vec<(Vec<&'a Edit>, OnceCell<Idle>)>,
}

impl<'a> Names<'a> {
    /// `cuts` has all that was settled by the end of each cut.
    pub fn new(edits: &'a [Edit], rulings: &'a [Ruling], cuts: Vec<Vec<&'a Edit>>) -> Self {
        Self::with(edits, rulings, cuts, Oustings::default())
    }

    /// The same, where some edits could not move.
    pub fn with(
        edits: &'a [Edit],
        rulings: &'a [Ruling],
        cuts: Vec<Vec<&'a Edit>>,
        oustings: Oustings<'a>,
    ) -> Self {
        let is_amended = |pair: &&[Vec<&Edit>]| {
            let last = pair[0].iter().map(|it| it.priority()).max();
            pair[1].iter().filter(|it| Some(it.priority()) <= last).count() > pair[0].len()
        };
        let stages = cuts.windows(2).filter(is_amended).map(|pair| (pair[0].clone(), OnceCell::new()));
        let others = edits.iter().filter(|it| !oustings.twins.fixed.contains(&it.priority()));
        let idle = idle_names(others.chain(oustings.made.iter().map(|it| it.0)), rulings, &oustings);
        Self { edits, rulings, oustings, idle, stages: stages.collect() }
    }

    /// The edits that name some work.
    pub fn of(&self, work: Id) -> impl Iterator<Item = &'a Edit> + use<'a> {
        self.edits.iter().filter(move |edit| edit.named().any(|run| run.contains(&work)))
    }

    /// Whether its own writer names some work, or a colleague whose name counts.
    pub fn gives_up(&self, work: Id) -> bool {
        let freezes =
            |edit: &Edit| matches!(edit.ops.iter().find(|op| op.subject().is_some()), Some(Op::Freeze(_)));
        let is_final = |edit: &Edit| edit.writer == work.writer() && !(freezes(edit) && self.is_void(edit));
        self.of(work).any(|edit| is_final(edit) || !self.spares(edit, work))
    }

    /// Whether a colleague names a write, and settlement has at some time found it spared by each edit that does. It may have
    /// shown after all of them, so its loss can be told whatever arrived afterwards.
    pub fn was_spared(&self, write: Id) -> bool {
        let once_spared = |edit: &Edit| {
            let has_it = |edits: &[&Edit]| edits.iter().any(|it| it.priority() == edit.priority());
            self.stages.iter().filter(|(edits, _)| has_it(edits)).any(|(edits, idle)| {
                let find = || idle_names(edits.iter().copied(), self.rulings, &self.oustings);
                // It may have had another place then.
                let places = [0, Priority::MAX_PART].map(|part| (write, edit.priority().with_part(part)));
                idle.get_or_init(find).range(places[0]..=places[1]).next().is_some()
            })
        };
        self.of(write).any(|edit| edit.writer != write.writer())
            && self.of(write).all(|edit| self.spares(edit, write) || once_spared(edit))
    }

    /// Whether one of some edits that have had to move names some work, and was accepted in one of its places. That name may
    /// count or not, since no order is promised among such edits.
    pub fn is_in_doubt(&self, moved: &[Edit], work: Id) -> bool {
        let is_judged = |id| self.rulings.iter().any(|it| it.verdicts.judges(id));
        moved.iter().filter(|edit| edit.named().any(|run| run.contains(&work))).any(|edit| {
            edit.judged().into_iter().any(is_judged) && !self.is_void(edit)
                || self.of(work).any(|it| it.priority() == edit.priority() && !self.is_void(it))
        })
    }

    /// Whether an edit whose author had a write's ruling names or replaces a later write of that attribute and value. It
    /// gives up both, unless an edit that had less has given up the later one first.
    pub fn is_displaced_echo(&self, moved: &[Edit], write: Priority, ruling: u64) -> bool {
        let writes = || writes_in(self.edits.iter().chain(moved));
        let Some((_, place, value)) = writes().find(|it| it.0 == write) else { return false };
        let later = Vec::from_iter(writes().filter(|it| it.1 == place && it.0 > write));
        self.edits.iter().chain(moved).filter(|it| it.rulings_had() >= Some(ruling)).any(|edit| {
            let overwrites = later.iter().any(|it| edit.span().contains(&it.0));
            let mut equal = later.iter().filter(|it| it.2.clone().shown() == value.clone().shown());
            equal.any(|&(at, ..)| {
                overwrites && at.writer() == edit.writer && at < edit.priority()
                    || edit.named().any(|run| run.contains(&at))
            })
        })
    }

    /// Whether a write that has fallen to `winner` must have been given up by that very edit: its author had the write's ruling,
    /// and it is the only one to name or replace an equal write that was settled by then. `ruling_of` gives an op's.
    pub fn must_go_with_its_equal(
        &self,
        write: Priority,
        winner: Priority,
        ruling_of: impl Fn(Id) -> u64,
    ) -> bool {
        let Some(edit) = self.edits.iter().find(|it| it.span().contains(&winner)) else { return false };
        let Some((_, place, value)) = writes_in(self.edits.iter()).find(|it| it.0 == write) else {
            return false;
        };
        let later = Vec::from_iter(writes_in(self.edits.iter()).filter(|it| it.1 == place && it.0 > write));
        let is_alone = |at: Priority| {
            let is_watched = self.edits.iter().any(|it| it.span().contains(&at) && it.has_names());
            let is_replaced =
                at.writer() == edit.writer && later.iter().any(|it| edit.span().contains(&it.0));
            is_watched
                && (is_replaced || self.of(at).next().is_some())
                && self.of(at).all(|it| it == edit)
                && later.iter().all(|it| it.0 == at || edit.span().contains(&it.0))
        };
        let is_settled = |at: Priority| at < edit.priority() && ruling_of(at) <= ruling_of(winner);
        edit.rulings_had() >= Some(ruling_of(write))
            && !self.is_void(edit)
            && self.of(write).next().is_none()
            && later.iter().any(|it| it.2 == value && is_settled(it.0) && is_alone(it.0))
    }

    fn spares(&self, edit: &Edit, work: Id) -> bool {
        self.idle.contains(&(work, edit.span().start)) || self.is_void(edit)
    }

    fn is_void(&self, edit: &Edit) -> bool {
        let is_rejected = |id| self.rulings.iter().any(|it| it.verdicts.rejection(id).is_some());
        let displaces = |(id, op): (Id, &Op)| match op {
            Op::Write { field, .. } => !field.is_recorded_rank(),
            Op::Delete { .. } => true,
            _ => op.subject().is_some() && !is_rejected(id),
        };
        edit.definitions().any(is_rejected) && !edit.parts().any(displaces)
    }
}

fn writes_in<'a>(
    edits: impl Iterator<Item = &'a Edit>,
) -> impl Iterator<Item = (Priority, (Id, &'a Field), &'a Value)> {
    edits.flat_map(Edit::parts).filter_map(|(at, op)| match op {
        Op::Write { shape, field, value } => Some((at, (shape.resolve(at.with_part(0)), field), value)),
        _ => None,
    })
}

fn idle_names<'a>(edits: impl Iterator<Item = &'a Edit>, rulings: &[Ruling], oustings: &Oustings) -> Idle {
    let (mut idle, mut edits) = (Idle::new(), Vec::from_iter(edits.cloned()));
    edits.sort_by_key(|it| it.span().start);
    let look = |model: &Model, edit: &Edit| {
        let mut named = model.writes.clone();
        model.pin(&mut named);
        named.retain(|place, (rank, _)| {
            edit.named().any(|run| run.contains(&rank.wish))
                && model.keeps.get(place).is_none_or(|keep| keep.0 < *rank)
        });
        if !named.is_empty() {
            model.solve().outputs.values().for_each(|(output, _)| _ = named.remove(output));
            idle.extend(named.values().map(|(rank, _)| (rank.wish, edit.span().start)));
        }
    };
    let word = |edit: &Edit| {
        oustings.made.iter().find(|it| it.0 == edit).map_or_else(|| word_on(edit, rulings), |it| it.1)
    };
    play(&Layout::new(), &edits, rulings, &oustings.twins, word, look);
    idle
}
