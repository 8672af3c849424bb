//! What really happened: every edit made, what its author had seen, and every batch and ruling ever shown.
//!
//! It is recorded from outside, so it does not forget when servers do. It turns any version vector into the set of
//! edits that the vector claims, which is what the checkers compare.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use loft_layout::{Edit, Layout, Ruling, Writer, model};
use loft_server::{Batch, Decision};
use loft_wire::{Level, Seals, StreamId, Vector};

use crate::checks::{Check, Checked, Violation, ensure};
use crate::{Section, Tally};

/// A set of edits, by their indexes in [`History::edits`].
pub type Edits = FixedBitSet;

/// Some edits and a prefix of the rulings.
#[derive(Clone, Debug, Default)]
pub struct Contents {
    pub edits: Edits,
    pub rulings: u64,
}

impl Contents {
    pub fn join(&mut self, other: &Contents) {
        self.edits.union_with(&other.edits);
        self.rulings = self.rulings.max(other.rulings);
    }
}

/// An edit as its author made it.
pub struct Made {
    pub edit: Edit,
    pub bytes: Bytes,
    /// What its author's copy held.
    pub after: Contents,
}

/// A committed ruling.
pub struct Ruled {
    pub decision: Decision,
    pub ruling: Ruling,
    /// The edits that its cut settles, if it has one.
    pub cut: Edits,
    /// The edits whose corrections, if they have any, are out once it is applied.
    pub released: Edits,
    /// How many edits had been made when it was first seen.
    edits_before: usize,
}

impl fmt::Display for Ruled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} {:?}", Decision { ruling: Bytes::new(), ..self.decision.clone() }, self.ruling)
    }
}

/// One batch, and the edits of its stream up to it.
struct Step {
    edits: Vec<usize>,
    so_far: Edits,
}

#[derive(Default)]
pub struct History {
    /// In the order they were made, which is a causal order.
    pub edits: Vec<Made>,
    pub rulings: Vec<Ruled>,
    /// The edits that some server has shown or acknowledged.
    pub saved: Edits,
    /// Those that some server has had in a visible deposit.
    pub deposited: Edits,
    /// Each of those, with each batch that holds it.
    pub deposits: BTreeSet<(usize, loft_wire::Position)>,
    /// All that each server has been seen to show, and so to know that most of its site holds.
    pub shown_at: BTreeMap<usize, Vector>,
    /// For each saved edit, the earliest time of a batch that has it. A cut takes batches in by that.
    pub batched_us: BTreeMap<usize, u64>,
    /// The edits that a copy has said are in its folder.
    pub stored: Edits,
    /// The marks of twins' edits, and those that a twin has been told are saved.
    pub marks: BTreeMap<usize, String>,
    pub marks_saved: BTreeSet<String>,
    /// The writers of the modified client, and of twins.
    pub forkers: BTreeSet<Writer>,
    /// Whether any server has replaced its live layout.
    pub has_mended: bool,
    /// The edits that some copy has handed back.
    pub handed_back: Edits,
    /// The edits that some copy has given up, since they were from the future.
    pub withdrawn: Edits,
    /// For each `sync` that ended after a fork, its copy and the marks that it lacked.
    pub syncs_after_forks: Vec<(usize, Vec<String>)>,
    /// The bounds of the cuts that a `sync` asked for, ahead of the marks.
    pub hurried_us: BTreeSet<u64>,
    /// The same for those that a release asked for, since the settled layout was torn.
    pub full_cuts_us: BTreeSet<u64>,
    /// How many requests for a `sync` copies have sent.
    pub syncs_sent: usize,
    /// What each copy's inbox was when a `sync` ended.
    pub synced_inboxes: Vec<crate::checks::inbox::Shown>,
    /// All that each site's servers have been seen to have on disk.
    pub held_at: BTreeMap<usize, Vector>,
    /// The highest level that a server has known the cluster to have.
    pub level: Option<Level>,
    by_identity: BTreeMap<(u64, u64), Vec<usize>>,
    streams: BTreeMap<StreamId, Vec<Step>>,
    seals: Seals,
    /// All that the rulings depend on.
    ruled_on: Vector,
}

impl History {
    /// Records a new edit, and returns its index.
    pub fn made(&mut self, bytes: Bytes, after: Contents) -> Checked<usize> {
        let (index, edit) = (self.edits.len(), Edit::decode(&bytes).expect("a copy's own edit decodes"));
        let earlier = self.by_identity.entry((edit.writer.get(), edit.seq)).or_default();
        ensure!(
            earlier.is_empty() || self.forkers.contains(&edit.writer),
            Check::Order,
            "edit {index} has the writer and number of edit {earlier:?}"
        );
        earlier.push(index);
        self.edits.push(Made { edit, bytes, after });
        Ok(index)
    }

    /// The edit that has exactly these bytes.
    pub fn index_of(&self, bytes: &Bytes) -> Checked<usize> {
        let index =
            Edit::decode(bytes).ok().and_then(|edit| self.by_identity.get(&(edit.writer.get(), edit.seq)));
        let index = index.into_iter().flatten().copied().find(|&index| self.edits[index].bytes == *bytes);
        index.ok_or_else(|| Violation::new(Check::Convergence, format!("nobody made the edit {bytes:?}")))
    }

    /// Whether the modified client or a twin made an edit.
    pub fn is_forged(&self, edit: usize) -> bool {
        self.forkers.contains(&self.edits[edit].edit.writer)
    }

    /// Whether some edits could not all have come from runs that each have a writer to themselves.
    pub fn is_fork(&self, edits: &Edits) -> bool {
        let mut last = BTreeMap::new();
        !self.forkers.is_empty()
            && edits.ones().map(|index| &self.edits[index].edit).any(|edit| {
                let (seq, time) = last.insert(edit.writer, (edit.seq, edit.time)).unwrap_or_default();
                edit.seq != seq + 1 || edit.time <= time
            })
    }

    /// Whether a fork has been saved.
    pub fn has_forked(&self) -> bool {
        self.is_fork(&self.saved)
    }

    /// Whether two edits that make something claim this identity.
    pub fn is_contested(&self, id: loft_layout::Id) -> bool {
        let makers = self.edits.iter().map(|made| &made.edit).filter(|edit| edit.makes_something());
        makers.filter(|edit| edit.priority() == id.with_part(0)).count() > 1
    }

    /// An edit as it takes effect beside those saved so far, which may claim the same identities.
    pub fn placed(&self, index: usize) -> Edit {
        let edit = &self.edits[index].edit;
        let others = self.saved.ones().filter(|&it| it != index).map(|it| &self.edits[it].edit);
        let rivals = others
            .filter(|it| it.priority() == edit.priority() && edit.makes_something() && it.makes_something());
        model::places(&Vec::from_iter([edit].into_iter().chain(rivals).cloned())).swap_remove(0)
    }

    /// The edits saved through any of these servers.
    pub fn saved_through(&self, servers: &[usize]) -> Edits {
        let theirs = self.streams.iter().filter(|(stream, _)| servers.contains(&stream.server.into()));
        theirs.filter_map(|(_, steps)| steps.last()).flat_map(|step| step.so_far.ones()).collect()
    }

    /// Records that a server shows this batch. Returns its edits if no server has shown it before.
    pub fn saw_batch(
        &mut self,
        server: usize,
        batch: &Batch,
        tally: &mut Tally,
    ) -> Checked<Option<Vec<usize>>> {
        let edits =
            batch.edits.iter().map(|entry| self.index_of(&entry.bytes)).collect::<Checked<Vec<_>>>()?;
        for &edit in &edits {
            let came_us = self.batched_us.entry(edit).or_insert(batch.time_us);
            *came_us = batch.time_us.min(*came_us);
        }
        let (stream, seq) = (batch.stream, batch.seq);
        let steps = self.streams.entry(stream).or_default();
        if let Some(Step { edits: known, .. }) = steps.get(seq as usize - 1) {
            ensure!(
                *known == edits,
                Check::Recovery,
                "batch {stream}@{seq} was {known:?}; s{server} has {edits:?}"
            );
            return Ok(None);
        }
        ensure!(seq as usize == steps.len() + 1, Check::Order, "s{server} skipped to batch {stream}@{seq}");
        let mut so_far = steps.last().map(|step| step.so_far.clone()).unwrap_or_default();
        for &edit in &edits {
            if self.saved.contains(edit) {
                tally.path("an edit was saved again after a retry");
            }
            so_far.grow_and_insert(edit);
            self.saved.grow_and_insert(edit);
        }
        steps.push(Step { edits: edits.clone(), so_far });
        Ok(Some(edits))
    }

    /// Records that a server shows this ruling. Returns whether no server has shown it before.
    pub fn saw_ruling(&mut self, server: usize, decision: &Decision, tally: &mut Tally) -> Checked<bool> {
        let number = decision.number;
        if let Some(known) = self.rulings.get(number as usize - 1) {
            let same = known.decision == *decision;
            ensure!(same, Check::Verdicts, "ruling {number} was {known}; s{server} has {decision:?}");
            return Ok(false);
        }
        ensure!(
            number as usize == self.rulings.len() + 1,
            Check::Order,
            "s{server} skipped to ruling {number}"
        );
        let ruling = Ruling::decode(&decision.ruling).expect("a committed ruling decodes");
        tally.work("rulings");
        tally.add(Section::Path, "corrected a keep", ruling.corrections.len() as u64);
        if let Some(cut) = &decision.cut {
            let is_newest = cut.level == loft_wire::Level::NEWEST;
            tally.path(if is_newest { "a cut was of this level" } else { "a cut was of the level before" });
        }
        self.seals.record(number, &decision.sealed);
        self.ruled_on.join(&decision.deps);
        let in_bounds = |&edit: &usize| {
            decision.cut.as_ref().is_some_and(|cut| self.edits[edit].edit.time <= cut.bound_us)
        };
        let cut: Edits = self.contents(&self.ruled_on).edits.ones().filter(in_bounds).collect();
        let mut released = Edits::new();
        self.rulings
            .iter()
            .take(decision.released as usize)
            .for_each(|earlier| released.union_with(&earlier.cut));
        let edits_before = self.edits.len();
        self.rulings.push(Ruled { decision: decision.clone(), ruling, cut, released, edits_before });
        Ok(true)
    }

    pub fn saw_held(&mut self, site: usize, held: &Vector) {
        self.held_at.entry(site).or_default().join(&self.seals.expand(held));
    }

    pub fn saw_shown(&mut self, server: usize, visible: &Vector) {
        self.shown_at.entry(server).or_default().join(&self.seals.expand(visible));
    }

    /// What a vector covers, leaving out batches that no server has shown.
    pub fn contents(&self, vector: &Vector) -> Contents {
        let mut edits = Edits::new();
        for at in self.seals.expand(vector).iter() {
            if let Some(step) =
                self.streams.get(&at.stream).and_then(|steps| steps.iter().take(at.seq as usize).next_back())
            {
                edits.union_with(&step.so_far);
            }
        }
        Contents { edits, rulings: vector.rulings }
    }

    /// The edits that are saved, seen or unseen.
    pub fn durable(&self) -> Edits {
        &self.saved | &self.deposited
    }

    /// All that has been saved or committed.
    pub fn everything(&self) -> Contents {
        Contents { edits: self.saved.clone(), rulings: self.rulings.len() as u64 }
    }

    /// A new layout with these contents, applied in the order they came about. No copy saw them in that order.
    pub fn rebuild(&self, contents: &Contents) -> Layout {
        let mut layout = Layout::new();
        let mut edits = contents.edits.ones().peekable();
        for ruled in self.rulings.iter().take(contents.rulings as usize) {
            while let Some(edit) = edits.next_if(|&edit| edit < ruled.edits_before) {
                layout.apply(&self.edits[edit].edit);
            }
            layout.apply_ruling(&ruled.ruling);
        }
        edits.for_each(|edit| _ = layout.apply(&self.edits[edit].edit));
        layout.solve();
        layout
    }
}

/// The edits of `wanted` that `held` lacks.
pub fn lacking(held: &Edits, wanted: &Edits) -> Vec<usize> {
    wanted.difference(held).collect()
}
