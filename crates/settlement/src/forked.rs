//! Telling an edit that was sent again from a [twin's](crate::twins). The trailing copy keeps both sides of a fork.
//!
//! It takes edits in order of time, so one that is later than its writer's last is new, whatever its number. Any other
//! is overdue, or shares its time with a twin's:
//!
//! | the edit | is new if |
//! |---|---|
//! | makes a shape or constraint, and the writer's like it are remembered back to its time | it is not among them |
//! | makes one that is not there, and the annals go back to its time | it is not in them |
//! | any other | the layout [lacks](Trace) it, or lacks what it makes and its number does not fit its time |

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use loft_layout::raw::overlap;
use loft_layout::{Edit, Id, Layout, Priority, Trace, Writer, WrittenBy};
use serde::{Deserialize, Serialize};

use crate::annals::{Annals, AnnalsError, Library};
use crate::claims::{Dropped, Printing, Step, Vacated};

const MAX_WRITERS: usize = 64;
/// One generation is dropped when a cut ends and the next has this many writers and edits. Cuts wait for every site, so
/// an edit that was saved at the same time as another is in the same cut or the next, however long a partition lasts.
const GENERATION_ENTRIES: usize = 1 << 14;

/// All of a writer's edits after some time that make something, each with its time and print.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Makers {
    after_us: u64,
    edits: Vec<(u64, u64)>,
    /// The parts that the last of those claim: all since level 8. A checkpoint has them apart.
    #[serde(skip)]
    claims: Vec<Range<u32>>,
}

/// The other edits that may have an edit's priorities.
pub(crate) enum Rivals<'a> {
    None,
    /// For one that makes something, those like it that are known, in their [places](super::claims). It is kept up to date.
    Among(&'a mut Vec<Edit>),
    /// There may be some, and they stay where they are. So they do in all cuts of releases up to 0.3.0.
    Fixed,
}

/// What is known of the priorities that several edits have.
#[derive(Default)]
pub(crate) struct Ties {
    /// The edits that hold their claims there.
    pub holders: BTreeMap<Priority, Vec<Edit>>,
    /// Where an edit with no start of its own would meet another.
    pub crowded: BTreeSet<Priority>,
}

impl Ties {
    pub fn rivals_of(&mut self, edit: &Edit) -> Rivals<'_> {
        match edit.makes_something() {
            true => self.holders.get_mut(&edit.priority()).map_or(Rivals::None, Rivals::Among),
            false if self.crowded.contains(&edit.priority()) => Rivals::Fixed,
            false => Rivals::None,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Forked {
    /// The newer first.
    generations: [BTreeMap<Writer, Makers>; 2],
    newer_entries: usize,
    /// A checkpoint has them apart, since earlier formats lack them.
    #[serde(skip)]
    pub vacated: Vacated,
    /// That of the cut in hand.
    #[serde(skip)]
    pub printing: Printing,
    /// Whether it [ousts](super::claims), which needs level 8.
    #[serde(skip)]
    pub ousts: bool,
    /// The priority and print of each edit in hand that the annals do not have. It is empty between cuts.
    #[serde(skip)]
    unrecorded: BTreeSet<(Id, u64)>,
    /// Writers, each with the highest number under which it is known to have forked. It is no part of the state.
    #[serde(skip)]
    pub writers: BTreeMap<Writer, u64>,
    /// The one that was last found to have, until that is taken.
    #[serde(skip)]
    pub latest: Option<Writer>,
    /// The numbers that writers have skipped in this cut, since a later step may bring those: each stretch's end by its start.
    #[serde(skip)]
    skipped: BTreeMap<(Writer, u64), u64>,
}

impl Forked {
    /// Whether its count is of entries that it has.
    pub fn is_in_range(&self) -> bool {
        self.newer_entries <= self.generations[0].values().map(|makers| 1 + makers.edits.len()).sum()
    }

    /// The claims that it remembers, for a checkpoint.
    pub fn claims(&self) -> Vec<&[Range<u32>]> {
        self.generations.iter().flat_map(BTreeMap::values).map(|it| &*it.claims).collect()
    }

    pub fn take_claims(&mut self, claims: Vec<Vec<Range<u32>>>) {
        let all = self.generations.iter_mut().flat_map(BTreeMap::values_mut);
        all.zip(claims).for_each(|(makers, claims)| makers.claims = claims);
    }

    /// Whether a layout has yet to be given an edit.
    pub fn is_new(&self, layout: &Layout, edit: &Edit) -> bool {
        let last = layout.raw().progress(edit.writer);
        if edit.time > last.time
            || !self.unrecorded.is_empty()
                && self.unrecorded.contains(&(edit.priority(), self.printing.of(edit)))
        {
            return true;
        }
        if let Some(mut prints) = self.prints_at(edit.priority()).filter(|_| edit.makes_something()) {
            // An earlier cut may have noted it.
            let own = [self.printing.of(edit), edit.short_print()];
            return prints.all(|print| !own.contains(&print));
        }
        match layout.raw().trace_in_contents(edit) {
            Trace::Outranked | Trace::Found => false,
            Trace::Gone => edit.seq.cmp(&last.seq) != edit.time.cmp(&last.time),
            Trace::Lacking | Trace::Displaced => true,
        }
    }

    /// Whether only the annals can tell if an edit is new, or what it makes has been removed.
    pub fn has_forgotten(&self, layout: &Layout, annals: &Annals, edit: &Edit) -> bool {
        layout.has_seen(edit.priority())
            && edit.time > annals.horizon_us()
            && edit.makes_something()
            && self.prints_at(edit.priority()).is_none()
            && layout.raw().trace_in_contents(edit) <= Trace::Gone
    }

    /// Whether an edit may have priorities that one which has been applied has had.
    pub fn may_have_rival(&self, layout: &Layout, edit: &Edit) -> bool {
        let here = edit.priority();
        let may_meet = || match edit.makes_something() {
            true => self.prints_at(here).is_none_or(|mut prints| prints.next().is_some()),
            false => edit.span().start == here,
        };
        layout.has_seen(here) && may_meet() && self.is_new(layout, edit)
    }

    /// Whether an edit that has been applied makes something, and has not had to move since.
    pub fn holds_claim(&self, edit: &Edit) -> bool {
        edit.makes_something() && !self.vacated.meets(&edit.claim())
    }

    /// Looks up the forgotten edits, and leaves out those that have been applied.
    pub fn recall(
        &mut self,
        layout: &Layout,
        annals: &Annals,
        edits: &mut Vec<Edit>,
        library: &mut dyn Library,
    ) -> Result<(), AnnalsError> {
        let forgotten: Vec<_> =
            edits.extract_if(.., |edit| self.has_forgotten(layout, annals, edit)).collect();
        let mut unrecorded: BTreeMap<_, _> =
            forgotten.into_iter().map(|edit| ((edit.priority(), self.printing.of(&edit)), edit)).collect();
        let Some(&(first, _)) = unrecorded.keys().next() else { return Ok(()) };
        annals.read_edits(first.time(), library, |edit| {
            if edit.makes_something() {
                unrecorded.remove(&(edit.priority(), self.printing.of(&edit)));
            }
        })?;
        self.unrecorded = unrecorded.keys().copied().collect();
        edits.extend(unrecorded.into_values());
        Ok(())
    }

    /// Whether the edit that made something may still come.
    pub fn may_come(&self, layout: &Layout, id: Id) -> bool {
        !layout.has_seen(id) || self.prints_at(id).is_some_and(|mut prints| prints.next().is_none())
    }

    /// Whether it could still tell a new edit with this priority from one that was sent again.
    pub fn remembers(&self, priority: Id) -> bool {
        self.prints_at(priority).is_some()
    }

    /// Counts an edit if it is new, and says what the layout must be given for it.
    pub fn admit(&mut self, layout: &Layout, annals: &Annals, edit: Edit, rivals: Rivals) -> Vec<Step> {
        if !self.is_new(layout, &edit) {
            return Vec::new();
        }
        let (last, here) = (layout.raw().progress(edit.writer), edit.priority());
        if edit.seq > last.seq.saturating_add(1) {
            self.skipped.insert((edit.writer, last.seq + 1), edit.seq);
        }
        if edit.seq <= last.seq || edit.time <= last.time {
            if !self.take_skipped(&edit) {
                self.note(&edit);
            }
            self.unrecorded.remove(&(here, self.printing.of(&edit)));
        }
        let is_first_maker = || {
            edit.makes_something() && self.prints_at(here).is_none_or(|mut prints| prints.next().is_none())
        };
        let is_first_maker = edit.time <= last.time && is_first_maker();
        let dropped = match self.ousts {
            false => Dropped::Stays,
            true if edit.time <= last.time.min(annals.horizon_us()) && self.may_have_been_claimed(&edit) => {
                Dropped::Unseen
            }
            true => Dropped::Shown,
        };
        let rules = (self.printing, dropped);
        self.remember(&edit, last.time);
        let is_alone = matches!(rivals, Rivals::None) && !edit.makes_something();
        match rivals {
            Rivals::Among(holders) => {
                let is_known = edit.time > last.time || is_first_maker || !holders.is_empty();
                if self.ousts || is_known || self.has_moved_any(here) {
                    return self.vacated.place(layout, edit, holders, rules);
                }
            }
            Rivals::None if is_first_maker => {
                return self.vacated.place(layout, edit, &mut Vec::new(), rules);
            }
            _ => {}
        }
        // Nothing that is in the layout can move, so this edit does if it may be in the way.
        let stays = edit.time > last.time
            || (edit.span().start > here || is_first_maker || is_alone)
                && layout.raw().trace_in_contents(&edit) != Trace::Displaced
                && !layout.raw().has_identity_of(&edit);
        let is_free = |edit: &Edit| {
            !matches!(layout.raw().trace_in_contents(edit), Trace::Found | Trace::Displaced)
                && !layout.raw().has_identity_of(edit)
        };
        Vec::from_iter(
            if stays { Some(edit) } else { Some(self.printing.set_aside(edit)).filter(is_free) }
                .map(Step::Apply),
        )
    }

    fn has_moved_any(&self, priority: Priority) -> bool {
        self.vacated.meets(&(priority..priority.with_part(Priority::MAX_PART)))
    }

    /// Whether an edit makes something, and it cannot rule out that another has had a part of its claim.
    fn may_have_been_claimed(&self, edit: &Edit) -> bool {
        let (here, claim) = (edit.priority(), edit.claim());
        let meets = |it: &Range<u32>| overlap(&(here.with_part(it.start)..here.with_part(it.end)), &claim);
        let may_meet = |makers: &Makers| {
            let claims = makers.claims.iter().rev().map(Some).chain(std::iter::repeat(None));
            makers
                .edits
                .iter()
                .rev()
                .zip(claims)
                .any(|(it, claim)| it.0 == edit.time && claim.is_none_or(meets))
        };
        let mut all = self.generations.iter().filter_map(|it| it.get(&edit.writer));
        edit.makes_something() && (!self.remembers(here) || self.has_moved_any(here) || all.any(may_meet))
    }

    /// The prints of the edits that have a priority's writer and time and make something, if they are remembered.
    fn prints_at(&self, priority: Id) -> Option<impl Iterator<Item = u64>> {
        let all = self.generations.iter().filter_map(move |it| it.get(&priority.writer()));
        let is_remembered = all.clone().any(|makers| makers.after_us < priority.time());
        let at_its_time = all.flat_map(|makers| &makers.edits).filter(move |it| it.0 == priority.time());
        is_remembered.then(|| at_its_time.map(|&(_, print)| print))
    }

    pub fn end_cut(&mut self) {
        self.skipped.clear();
        if self.newer_entries >= GENERATION_ENTRIES {
            self.generations = [BTreeMap::new(), std::mem::take(&mut self.generations[0])];
            self.newer_entries = 0;
        }
    }

    fn remember(&mut self, edit: &Edit, last_us: u64) {
        let makers = self.generations[0].entry(edit.writer).or_insert_with(|| {
            self.newer_entries += 1;
            Makers { after_us: last_us, edits: Vec::new(), claims: Vec::new() }
        });
        if edit.makes_something() {
            makers.edits.push((edit.time, self.printing.of(edit)));
            let claim = edit.claim();
            makers.claims.extend(self.ousts.then(|| claim.start.part()..claim.end.part()));
            self.newer_entries += 1;
        }
    }

    /// Whether an edit is the first of some that its writer had skipped.
    fn take_skipped(&mut self, edit: &Edit) -> bool {
        let Some(end) = self.skipped.remove(&(edit.writer, edit.seq)) else { return false };
        self.skipped.extend((edit.seq + 1 < end).then_some(((edit.writer, edit.seq + 1), end)));
        true
    }

    fn note(&mut self, edit: &Edit) {
        self.latest = Some(edit.writer);
        if self.writers.len() < MAX_WRITERS || self.writers.contains_key(&edit.writer) {
            let seq = self.writers.entry(edit.writer).or_default();
            *seq = edit.seq.max(*seq);
        }
    }
}
