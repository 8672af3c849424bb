//! Rebuilding a live layout from the trailing copy.
//!
//! The settled layout, with every unsettled edit and later ruling on top, is the live layout. Where they differ,
//! the trailing copy is right: it is the same on every server, whatever order the edits came in.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use loft_layout::raw::Context;
use loft_layout::{Edit, Id, Layout, Priority, Writer};

use crate::annals::{Annals, Library};
use crate::claims::Step;
use crate::forked::{Forked, Rivals};
use crate::{Trailing, settling_order};

/// A trailing copy's layout on its way to being a live one. It keeps both sides of a fork. Give it the judged edits first.
pub struct Understudy {
    layout: Layout,
    forked: Forked,
    /// Rejected definitions in judged edits that are still to be applied.
    rejected: BTreeSet<Id>,
    /// The edits that make something, encoded: all that it has been given, and those that it has looked up.
    makers: BTreeMap<Priority, BTreeSet<Vec<u8>>>,
    /// The time from which it has looked up each writer's.
    recalled_us: BTreeMap<Writer, u64>,
    annals: Annals,
    library: Remaining,
}

/// Takes a volume that cannot be read for empty. If it has been dropped since, the trailing copy will do without it too.
/// If not, the audit after settlement finds the difference.
struct Remaining(Box<dyn Library + Send>);

impl Library for Remaining {
    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        Ok(self.0.read(name).unwrap_or_default())
    }

    fn write(&mut self, _: &str, _: Vec<u8>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl std::fmt::Debug for Understudy {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Understudy").finish_non_exhaustive()
    }
}

impl Trailing {
    /// The writers that it has found to have forked since the last call, each with a number that it forked under.
    pub fn take_forked(&mut self) -> Vec<(Writer, u64)> {
        std::mem::take(&mut self.forked.writers).into_iter().collect()
    }

    /// A layout with every edit that it has been given, and every correction that it has made.
    /// It reads volumes only if two edits may claim one identity.
    pub fn understudy(&self, library: impl Library + Send + 'static) -> Understudy {
        let mut understudy = Understudy {
            layout: self.layout.clone(),
            forked: self.forked.clone(),
            rejected: self.progress.rejected.clone(),
            makers: BTreeMap::new(),
            recalled_us: BTreeMap::new(),
            annals: self.annals.clone(),
            library: Remaining(Box::new(library)),
        };
        let mut buffered = self.progress.buffered.clone();
        buffered.sort_by(settling_order);
        buffered.into_iter().for_each(|edit| understudy.apply_judged(edit));
        understudy
    }
}

impl Understudy {
    /// Applies an edit whose verdicts the trailing copy had [noted](Trailing::note).
    pub fn apply_judged(&mut self, edit: Edit) {
        self.admit(edit, true);
    }

    /// Applies any other edit.
    pub fn apply(&mut self, edit: Edit) {
        self.admit(edit, false);
    }

    fn admit(&mut self, edit: Edit, accepted: bool) {
        let mut holders;
        let rivals = match self.forked.may_have_rival(&self.layout, &edit) {
            false => Rivals::None,
            true if edit.makes_something() => {
                holders = self.holders_at(&edit);
                Rivals::Among(&mut holders)
            }
            // Where it goes bears on no verdict, and settlement will decide it.
            true => Rivals::Fixed,
        };
        for step in self.forked.admit(&self.layout, &self.annals, edit, rivals) {
            match step {
                Step::Apply(edit) => {
                    self.play(&edit, accepted);
                    if edit.makes_something() {
                        keep(&mut self.makers, &edit);
                    }
                }
                Step::Bury(_) | Step::LeaveOut(_) => {}
                Step::Oust(rival) => {
                    for (id, _) in self.layout.raw().standing_in(&rival.claim()) {
                        self.layout.raw_mut().drop_freeze(id);
                    }
                    self.play(&self.layout.raw().ousting(&rival), accepted);
                }
                Step::Vacate(holder) => {
                    self.layout.raw_mut().withdraw_unjudged(&holder);
                    self.play(&holder.vacating(), accepted);
                }
            }
        }
    }

    /// The other edits of its priority that hold their claims.
    fn holders_at(&mut self, edit: &Edit) -> Vec<Edit> {
        let Self { forked, makers, recalled_us, annals, library, .. } = self;
        let from_us = recalled_us.entry(edit.writer).or_insert(u64::MAX);
        if edit.time < *from_us {
            *from_us = edit.time;
            // The trailing copy reports a volume that does not decode.
            _ = annals.read_edits(edit.time, library, |holder| {
                if holder.writer == edit.writer && holder.makes_something() {
                    keep(makers, &holder);
                }
            });
        }
        let known = makers.get(&edit.priority()).into_iter().flatten();
        let known = known.map(|bytes| postcard::from_bytes::<Edit>(bytes).expect("it was encoded here"));
        known.filter(|it| forked.holds_claim(it)).collect()
    }

    fn play(&mut self, edit: &Edit, accepted: bool) {
        let mut context = Context { accepted, ..Context::new(edit.priority()) };
        let replaced = if accepted { Default::default() } else { self.layout.raw().replaced_by(edit) };
        for (priority, op) in edit.voiding(|id| self.rejected.remove(&id)).parts() {
            if !(op.may_be_rejected() && self.rejected.remove(&priority)) {
                self.layout.raw_mut().apply_op(&mut context, priority, op);
            }
        }
        self.layout.keep_in_reserve(replaced);
        self.layout.raw_mut().release_templates(context);
        self.layout.raw_mut().count_edit(edit);
    }

    /// The layout, for the rulings that the trailing copy had not come to.
    pub fn layout_mut(&mut self) -> &mut Layout {
        &mut self.layout
    }

    /// Takes the place of a live layout of the same edits and rulings if the two differ and it may, and returns
    /// whether they did. What a trailing copy does not track, retirements, removals and unheard rejections, stays as it was.
    pub fn mend(self, live: &mut Layout, may_replace: bool) -> bool {
        live.raw_mut().mend(self.layout, may_replace)
    }
}

fn keep(makers: &mut BTreeMap<Priority, BTreeSet<Vec<u8>>>, edit: &Edit) {
    let bytes = postcard::to_stdvec(edit).expect("an edit can always be encoded");
    makers.entry(edit.priority()).or_default().insert(bytes);
}
