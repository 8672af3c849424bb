//! Whether the live layout may depend on the order in which its edits came. It is part of the ledger.
//!
//! A doubt is raised by every sign of a fork that cannot be shown to be harmless:
//!
//! | sign | proves a fork if |
//! |---|---|
//! | a second edit under one number, unless the two have the same fingerprint | the prints differ, or it is later than all its writer's |
//! | an edit that is no later than its writer's last | always |
//! | a patch, where each side's last edit of a writer came in a batch that the other lacks | they cannot be of one run |
//! | a patch from a server in doubt, or across a doubt that one side never had | never |
//! | a released deposit that follows or names a lost edit, which a copy may yet bring | never |
//! | a rebase after any doubt, since it takes one live layout for the truth | never |

use std::collections::BTreeMap;

use loft_layout::Edit;
use loft_wire::{ByWriter, Last, Position, Suspects, Suspicion, Vector, Writers};
use serde::{Deserialize, Serialize};

use super::{Forks, Prints};
use crate::item::Entry;
use crate::ledger::Ledger;
use crate::register::Register;

const MAX_SUSPECTS: usize = 64;

/// All that was visible at some moment, and the time of its newest edit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub vector: Vector,
    pub time_us: u64,
}

/// The last sign against a writer. A proof outranks any suspicion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Sign {
    pub is_proof: bool,
    pub seq: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Doubts {
    /// What was visible when a doubt was last raised. It stays when that is closed.
    pub raised: Span,
    /// Whether the live layout has yet to be audited against a trailing copy that has settled `raised`.
    pub is_open: bool,
    /// The writers that the open doubt is about.
    pub suspects: BTreeMap<u64, Sign>,
    /// An audit has changed the live layout, or may have changed a lost peer's, and copies have yet to reload.
    pub is_mended: bool,
    /// The live layout has been compared with a trailing copy that has settled `raised`.
    #[serde(skip)]
    is_compared: bool,
    /// The last doubt that the live layout has had every side of, whether or not that was settled.
    #[serde(skip)]
    pub rebuilt_for: Option<Span>,
    /// The audit needs something that no server in reach has.
    #[serde(skip)]
    pub is_stuck: bool,
    /// How many audits have ended in this run.
    #[serde(skip)]
    pub audits: u64,
    /// A ruling that depends on all that they were about.
    #[serde(skip)]
    pub audited_upto: u64,
    /// How many times in this run a patch or rebase has raised a doubt. Those can undo what has been mended.
    #[serde(skip)]
    pub upsets: u64,
    /// Until the doubt is cleared, a ruling whose batches the live layout has every side of.
    #[serde(skip)]
    mended_upto: u64,
    /// The batch that brought each writer's last edit.
    tips: ByWriter<Position>,
}

impl Doubts {
    /// Counts an edit of the batch at `at`. Returns whether it is new, and whether it calls for a doubt.
    pub fn examine(
        &mut self,
        writers: &mut Writers,
        prints: &mut Prints,
        at: Position,
        edit: &Entry,
    ) -> (bool, bool) {
        let time_us = Edit::heading(&edit.bytes).map_or(0, |(.., time_us)| time_us);
        let own = Last::of(edit.seq, time_us, &edit.bytes);
        let (is_later, is_new) = writers.0.update(edit.writer, |last| {
            (time_us > last.time_us, last.count(own, Edit::journal_slot(&edit.bytes)))
        });
        let is_proof = if is_new {
            self.tips.insert(edit.writer, at);
            prints.add(edit);
            (!is_later).then_some(true)
        } else {
            prints.is_same(edit).map_or(Some(is_later), |is_same| (!is_same).then_some(true))
        };
        is_proof.inspect(|&is_proof| self.suspect(edit.writer, Sign { is_proof, seq: edit.seq }));
        (is_new, is_proof.is_some())
    }

    /// Takes in another ledger's, before the rest of the two is merged. Returns whether that calls for a doubt.
    pub fn merge(&mut self, vector: &Vector, writers: &Writers, prints: &Prints, other: &Ledger) -> bool {
        let theirs = &other.doubts;
        let mut is_doubtful = theirs.is_open
            || !vector.covers(&theirs.raised.vector)
            || !other.vector.covers(&self.raised.vector);
        theirs.suspects.iter().for_each(|(&writer, &sign)| self.suspect(writer, sign));
        let lacks = |vector: &Vector, at: Position| vector.get(at.stream) < at.seq;
        for (writer, their_tip) in theirs.tips.iter() {
            let (own, their) = (writers.last(writer), other.writers.last(writer));
            let own_tip = self.tips.get(writer);
            if lacks(vector, their_tip) && own_tip.is_some_and(|tip| lacks(&other.vector, tip)) {
                // If its last edit there is one that was saved here too, it loses nothing by the merge. The audit makes sure.
                if !prints.has(writer, their) {
                    self.suspect(
                        writer,
                        Sign { is_proof: own.clashes_with(their), seq: own.seq.min(their.seq) },
                    );
                }
                is_doubtful = true;
            }
            if their.seq > own.seq {
                self.tips.insert(writer, their_tip);
            }
        }
        is_doubtful
    }

    pub fn was_ever_raised(&self) -> bool {
        self.raised != Span::default()
    }

    /// The last of `rulings` rulings whose batches the live layout is known to have every side of.
    pub fn mended_upto(&self, rulings: u64) -> u64 {
        if self.is_cleared() { rulings } else { self.mended_upto }
    }

    pub fn upset(&mut self, visible: Span) {
        self.raise(visible);
        (self.upsets, self.mended_upto) = (self.upsets + 1, 0);
    }

    pub fn raise(&mut self, visible: Span) {
        self.mended_upto = self.mended_upto(visible.vector.rulings);
        (self.raised, self.is_open, self.is_compared) = (visible, true, false);
    }

    /// Whether the live layout is right, though copies may have yet to reload.
    pub fn is_cleared(&self) -> bool {
        !self.is_open || self.is_compared
    }

    /// The trailing copy had come to ruling `upto`, and there had been so many `upsets`.
    pub fn compared(&mut self, audited: &Span, upto: u64, upsets: u64, differed: bool) {
        self.is_compared = self.raised == *audited;
        self.is_mended |= differed;
        if self.upsets == upsets {
            self.mended_upto = upto;
        }
    }

    /// Closes the doubt, unless another has been raised since the one that was audited.
    pub fn close(&mut self, audited: &Span, upto: u64) {
        (self.audits, self.audited_upto) = (self.audits + 1, upto);
        if self.raised == *audited {
            self.is_open = false;
            self.suspects.clear();
        }
    }

    /// The writers whose saved edits the live layout may lack. A patch can undo the mending of any recorded fork.
    pub fn unmended_writers(&self, register: &Register) -> Suspects {
        if !self.is_open || self.rebuilt_for.as_ref() == Some(&self.raised) {
            return Suspects::new();
        }
        let recorded = Forks::of(register).latest.into_iter().map(|fork| (fork.writer, Suspicion::Open));
        let suspicion =
            |sign: &Sign| if sign.is_proof || !self.is_stuck { Suspicion::Open } else { Suspicion::Moot };
        self.suspects.iter().map(|(&writer, sign)| (writer, suspicion(sign))).chain(recorded).collect()
    }

    /// Takes the trailing copy's proof.
    pub fn convict(&mut self, writer: u64, seq: u64) {
        self.suspect(writer, Sign { is_proof: true, seq });
    }

    /// When there is no room, a proof takes the place of a suspicion.
    fn suspect(&mut self, writer: u64, sign: Sign) {
        let held = self.suspects.entry(writer).or_insert(sign);
        *held = sign.max(*held);
        if self.suspects.len() > MAX_SUSPECTS {
            let weakest = self.suspects.iter().min_by_key(|(_, sign)| **sign).map(|(&writer, _)| writer);
            self.suspects.retain(|&writer, _| Some(writer) != weakest);
        }
    }
}
