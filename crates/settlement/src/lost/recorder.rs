//! The rule as the trailing copy applies it. It is shown each edit before that is settled, and the layout after each cut.

mod drags;
mod ending;
mod rejudging;
mod vacating;
mod winners;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use loft_layout::{
    Edit, Field, Id, Layout, Op, Piece, Priority, Reason, Rejection, Subject, Template, Writer, WrittenBy,
};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use self::drags::Drag;
pub(crate) use self::vacating::GivenUp;
use super::causes::Causes;
use super::open::{Open, Place, Rules, Write, watched_in};
use super::reading::{self, Ties};
use super::spared::{always_counts, covers_all, is_void, naming, only_defines, still_sources};
use super::stirred::Stirred;
use super::successors::Overdue;
use super::{
    Aftermath, BuriedTie, Closing, Entry, Grave, Key, Lines, Namings, Row, Shape, Spared, Thing, Work,
};
use crate::Encoded;
use crate::annals::{Annals, AnnalsError, Library};
use crate::deferred::Deferred;
use crate::forked::Forked;
use crate::replay::Replayed;
use crate::severed::Severed;

/// Of the names that come before their writes, those of the oldest writes are forgotten beyond this many.
const MOST_EARLY_NAMES: usize = 1 << 16;

/// An attribute that has had a loss.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Contest {
    newest_lost: Priority,
    /// The last writer that a row has shown to have written it since.
    told: Option<Writer>,
}

/// A definition that was rejected since a shape of its own is deleted, and that comes before the deletion.
#[derive(Clone, Serialize, Deserialize)]
struct Doomed {
    piece: Piece,
    sure: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Recorder {
    open: Open,
    /// By shape, and then field.
    contests: BTreeMap<Id, BTreeMap<Field, Contest>>,
    /// The runs that were named before their edit came, each last by its first. A server need not have what an edit names.
    early: BTreeMap<Priority, Priority>,
    /// The rejections of definitions that are still to come.
    rejections: BTreeMap<Id, Rejection>,
    doomed: BTreeMap<Id, Doomed>,
    gestures: super::replaced::Gestures,
    /// Those since the last cut.
    rows: Vec<Row>,
    #[serde(skip)]
    cut: Cut,
    #[serde(skip)]
    stirred: Stirred,
    /// Those of the step in hand.
    #[serde(skip)]
    drags: Vec<Drag>,
    /// A checkpoint has it apart from the rest.
    #[serde(skip)]
    pub aftermath: Aftermath,
    /// So it has these.
    #[serde(skip)]
    pub lines: Lines,
    #[serde(skip)]
    pub namings: Namings,
    /// Each cut states it.
    #[serde(skip)]
    pub is_before_level_9: bool,
}

/// What is gathered during a cut.
#[derive(Clone, Default)]
struct Cut {
    /// What may have lost its id.
    namesakes: BTreeSet<(Id, Thing)>,
    wrote: BTreeMap<(Place, Writer), Priority>,
    overdue: Overdue,
    causes: Causes,
    /// The lost writes that have been named, and the writes that are watched again.
    forgiven: FxHashSet<Priority>,
    spared: FxHashSet<Priority>,
    /// These come last, since one may be for a provisional entry whose row is in this same cut.
    closed: Vec<Row>,
    /// The size of the rows for what gestures have replaced.
    replaced_bytes: usize,
    rules: Rules,
    winners: winners::Winners,
    /// The number of its ruling, unless it is only a forecast.
    ruling: Option<u64>,
    /// The same as `wrote` for the shapes that have others in their lines, by origin.
    wrote_on_lines: BTreeMap<(Place, Writer), Priority>,
    /// The starts of its edits that will move, since a twin's claims the same identities.
    moving: BTreeSet<Priority>,
    /// What those of an earlier step had named, if that rested on their verdicts. Each run has its edit's time.
    withdrawn: Vec<(u64, RangeInclusive<Priority>)>,
    /// The shapes that it has deleted.
    deleted: Vec<Id>,
}

/// When an edit is settled.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Timing {
    OnTime,
    Overdue,
    Belated,
}

/// What is needed of an edit while its ops are settled.
#[derive(Default)]
pub(crate) struct Reading<'a> {
    /// What it names of itself, if it deletes anything.
    own_names: Vec<RangeInclusive<Priority>>,
    templates: Vec<&'a Template>,
    /// Whether its removals are to be noted as meant for their own sake.
    unties: bool,
    sure: bool,
    /// The colleagues' writes that it names, and that were watched or lost.
    named: Vec<(Priority, Place)>,
    /// Whether only a replay can tell if a name counts, since that or its write is out of order.
    pub needs_replay: bool,
    /// What the annals must note, in case a name is [withdrawn](vacating).
    pub given_up: Vec<GivenUp>,
}

impl Recorder {
    /// One that goes on with its gestures, and watches none of its work.
    pub fn for_gestures(&self) -> Self {
        let aftermath = Aftermath { is_upgraded: self.aftermath.is_upgraded, ..Aftermath::default() };
        let is_before_level_9 = self.is_before_level_9;
        Self { gestures: self.gestures.clone(), aftermath, is_before_level_9, ..Self::default() }
    }

    /// Takes in a rejection, before its constraint is dropped.
    fn note_rejection(&mut self, layout: &mut Layout, rejection: &Rejection) {
        self.rows.push(Row::Rejected(rejection.clone().into()));
        if rejection.subject == Subject::Freeze {
            let work = Work::Unfrozen(rejection.clone().into());
            return self.lose(Entry { id: rejection.id, work, winner: None, sure: true });
        }
        layout.solve();
        if self.aftermath.is_upgraded && layout.has_constraint(rejection.id) {
            self.rows.push(Row::Replaced(super::Replaced::rejecting(layout, rejection.id).into()));
        }
        match layout.constraint_with(rejection.id) {
            Some(constraint) => self.reject(rejection.clone(), constraint.piece(None), true),
            None => _ = self.rejections.insert(rejection.id, rejection.clone()),
        }
    }

    fn reject(&mut self, rejection: Rejection, piece: Piece, sure: bool) {
        let (id, work) = (rejection.id, Work::Rejected { rejection: rejection.into(), piece: piece.into() });
        self.lose(Entry { id, work, winner: None, sure });
    }

    /// Tells of the doomed definitions that none of the edits which wait for a later cut will end. Their shapes were
    /// not deleted, but came after the verdict, in lost edits that were sent again.
    pub fn reject_undeleted(&mut self, waiting: &[Edit]) {
        if self.doomed.is_empty() || self.cut.is_at_level_6() {
            return;
        }
        let ends = waiting.iter().flat_map(|edit| edit.deletions().map(|it| it.1).chain(edit.removals()));
        let ends = FxHashSet::from_iter(ends);
        let stays = |id: &Id, it: &mut Doomed| {
            !ends.contains(id) && it.piece.shapes().iter().all(|(_, on)| !ends.contains(&on.shape))
        };
        for (id, Doomed { piece, sure }) in Vec::from_iter(self.doomed.extract_if(.., stays)) {
            let name = piece.request().stated().unwrap_or_default().0.into();
            self.reject(Rejection { reason: Reason::Missing, ..Rejection::forgotten(id, name) }, piece, sure);
        }
    }

    /// Notes that a write of an attribute is lost.
    pub fn contest(&mut self, shape: Id, field: loft_layout::Field, lost: Priority) {
        let new = Contest { newest_lost: lost, told: None };
        let held = self.contests.entry(shape).or_default().entry(field).or_insert(new);
        *held = Contest { newest_lost: held.newest_lost.max(lost), ..new };
    }

    fn lose(&mut self, entry: Entry) {
        self.rows.push(Row::Lost(entry.into()));
    }

    /// Notes what an edit is about to replace, given each attribute's write.
    pub fn note_replaced(
        &mut self,
        layout: &Layout,
        edit: &Edit,
        is_overdue: bool,
        written: impl Fn(loft_solver::Attr) -> (i64, Priority),
    ) {
        let row = self.gestures.row(
            layout,
            edit,
            is_overdue,
            [self.cut.is_at_level_6(), self.is_at_level_9()],
            written,
        );
        let row = if self.is_at_level_9() { self.gestures.complete(row, edit) } else { row };
        if is_overdue && !self.cut.is_at_level_6() {
            let change = self.gestures.change_of_overdue(edit.priority()).filter(|_| self.divides_keeps());
            self.cut.causes.note(layout, edit, change);
        }
        let Some(row) = row else { return };
        if !self.cut.is_at_level_6() {
            self.gestures.note_ties(edit, &row);
        }
        if self.cut.is_at_level_6() && self.cut.replaced_bytes > super::replaced::MOST_BYTES_IN_A_CUT {
            self.rows.retain(|row| !matches!(row, Row::Replaced(_) | Row::ReplacedTooMuch));
            self.rows.push(Row::ReplacedTooMuch);
            self.cut.replaced_bytes = 0;
        }
        self.cut.replaced_bytes += row.size_bytes();
        self.rows.push(Row::Replaced(row.into()));
    }

    pub fn record_as_at_level_6(&mut self) {
        self.cut.rules = Rules::Level6;
    }

    /// Whether the cut in hand is.
    pub fn is_at_level_9(&self) -> bool {
        self.cut.rules == Rules::Level8 && !self.is_before_level_9
    }

    pub fn settle_as_at_level_7(&mut self) {
        self.cut.rules = self.cut.rules.min(Rules::Level7);
    }

    /// Call it before any of a cut's edits is settled, with the time up to which others have been.
    pub fn go_on_from(&mut self, settled_us: u64) {
        if self.cut.rules == Rules::Level8 {
            self.open.ruling = self.cut.ruling.unwrap_or(u64::MAX);
            if !self.namings.has_begun() {
                self.open.begin_rulings();
            }
            self.namings.go_on_from(settled_us);
            for (at, write) in std::mem::take(&mut self.namings.shown_again) {
                self.watch_again(at, write);
            }
        }
    }

    /// Call it before an edit is settled that shows its writer to have forked.
    pub fn note_fork(&mut self, writer: Writer) {
        self.open.forkers.insert(writer);
    }

    /// Call it once a step's edits are settled.
    pub fn end_step(&mut self) {
        self.end_drags();
        self.open.end_step();
    }

    pub fn set_ruling(&mut self, number: u64) {
        self.cut.ruling = Some(number);
    }

    /// The ruling that has cut each edit with open writes. A checkpoint has those apart.
    pub fn rulings(&self) -> Vec<u64> {
        self.open.rulings().collect()
    }

    pub fn take_rulings(&mut self, rulings: Vec<u64>) {
        self.open.take_rulings(rulings);
    }

    /// Whether it has rows for the next cut.
    pub fn has_rows(&self) -> bool {
        !self.rows.is_empty()
    }

    /// Those of the cut in hand.
    pub fn rules(&self) -> Rules {
        self.cut.rules
    }

    pub fn take_replaced(&mut self, least_bytes: usize) -> Option<Vec<super::Replaced>> {
        if self.cut.replaced_bytes < least_bytes {
            return None;
        }
        self.cut.replaced_bytes = 0;
        let rows = self.rows.extract_if(.., |row| matches!(row, Row::Replaced(_)));
        rows.map(|row| if let Row::Replaced(row) = row { Some(*row) } else { None }).collect()
    }

    /// Notes the keeps that a cut's replay is about to replace.
    pub fn note_replayed(
        &mut self,
        layout: &Layout,
        Replayed { keeps, sharing, .. }: &Replayed,
        severed: &mut Severed,
    ) {
        let (shared, mut keeps) = (
            super::shared_keeps::insert(&mut self.rows, &self.gestures, layout, &sharing.shares),
            keeps.clone(),
        );
        keeps.retain(|place, _| !shared.contains(place));
        self.gestures.leave_to_removals(layout, &mut keeps);
        for row in &mut self.rows {
            if let Row::Replaced(row) = row {
                self.gestures.amend_removal(row, |edit, place| sharing.slot_before(edit, place));
            }
        }
        let causes = std::mem::take(&mut self.cut.causes).of(layout, &keeps, severed);
        let rows = self.gestures.rows_for_keeps(layout, &keeps, &causes, self.cut.is_at_level_6());
        self.rows.extend(rows.into_iter().map(|row| Row::Replaced(row.into())));
    }

    /// Whether the cut in hand [divides](crate::shares) those.
    pub fn divides_keeps(&self) -> bool {
        self.cut.rules == Rules::Level8
    }

    /// Takes in an edit that is about to be settled. The shapes that it deletes must be up to date. It `is_repeat` if it is
    /// a frame that writes what its writer's last one did.
    pub fn begin<'a>(
        &mut self,
        layout: &Layout,
        edit: &'a Arc<Edit>,
        (timing, is_repeat): (Timing, bool),
        rejected: &BTreeSet<Id>,
    ) -> Reading<'a> {
        let (here, sure) = (edit.priority(), timing != Timing::Belated);
        let may_drag = timing == Timing::OnTime && self.cut.rules == Rules::Level8 && !layout.has_seen(here);
        match may_drag {
            true if is_repeat && self.continue_drag(edit) => return Reading { sure, ..Reading::default() },
            true => self.end_drags_met_by(layout, edit),
            false => self.end_drags(),
        }
        if let Some(had) = edit.rulings_had().filter(|_| self.cut.rules == Rules::Level8) {
            let is_void =
                LazyCell::new(|| is_void(edit, rejected) || self.cut.moving.contains(&edit.span().start));
            self.open.take_echoes(edit, had, |run| always_counts(edit, run, rejected) || !*is_void);
        }
        let mut given_up = self.at_stake(edit);
        let named = self.take_names(layout, edit, rejected);
        let mut needs_replay = timing != Timing::OnTime && !covers_all(edit, &named);
        let restores = !self.cut.is_at_level_6() && loft_layout::restores_work(&edit.ops);
        let is_alone = self.open.take_writes(edit, self.cut.rules, sure);
        let early = self.early.extract_if(here..=here.with_part(Priority::MAX_PART), |_, _| true);
        for (first, last) in Vec::from_iter(early) {
            given_up.extend(self.named_early(first..=last));
            needs_replay |= !self.open.take_name(first..=last).is_empty() && !self.cut.is_at_level_6();
        }
        if self.cut.rules == Rules::Level8 {
            self.note_returns(edit, timing != Timing::OnTime);
        }
        let is_noted_for_good = self.note_writes(layout, edit, restores);
        if may_drag && is_alone && is_noted_for_good && edit.is_frame() {
            self.begin_drag(edit);
        }
        self.bury(layout, edit, sure);
        let template = |op: &'a Op| if let Op::Template(it) = op { Some(&**it) } else { None };
        let deletes = edit.deletions().next().is_some();
        let own_names = edit.named().filter(|run| deletes && run.start().with_part(0) == here).collect();
        let unties = !deletes && !self.cut.is_at_level_6();
        let templates = edit.ops.iter().filter_map(template).collect();
        Reading { own_names, templates, unties, sure, named, needs_replay, given_up }
    }

    /// Takes in the shapes that an edit brings back.
    fn note_returns(&mut self, edit: &Edit, is_overdue: bool) {
        for (op, handle) in edit.returned_shapes() {
            if self.lines.note_shape(handle, op) && is_overdue {
                self.cut.overdue.origins.insert(handle.origin, op);
            }
        }
    }

    /// Notes the writes of an edit that may close their person's entries. Returns whether its writer's next of the same
    /// attributes would add nothing.
    fn note_writes(&mut self, layout: &Layout, edit: &Edit, restores: bool) -> bool {
        let (Cut { rules, wrote, wrote_on_lines, .. }, mut last) = (&mut self.cut, None);
        let (mut is_here, mut origin, mut contests, mut is_for_good) = (false, None, None, true);
        for (write, shape, field, _) in watched_in(edit, restores) {
            self.aftermath.lost.supersede(shape, field, write, *rules);
            if last.replace(shape) != Some(shape) {
                self.stirred.shapes.insert(shape);
                is_here = self.gestures.has_found_all || layout.shape_with(shape).is_some();
                debug_assert_eq!(is_here, layout.shape_with(shape).is_some());
                origin = self.lines.origin_of(layout, shape);
                contests = self.contests.get_mut(&shape);
            }
            match (origin, *rules) {
                (Some(origin), Rules::Level7) => note_write(wrote, (origin, field.clone()), write),
                (Some(origin), Rules::Level8) => note_write(wrote_on_lines, (origin, field.clone()), write),
                _ => {}
            }
            let contest = contests.as_mut().and_then(|fields| fields.get_mut(field));
            let is_older = contest.as_ref().is_some_and(|it| write <= it.newest_lost);
            is_for_good &= is_here && origin.is_none() && !is_older;
            let is_due =
                contest.map_or(!is_here, |it| is_older || it.told.replace(edit.writer) != Some(edit.writer));
            if is_due {
                note_write(wrote, (shape, field.clone()), write);
            }
        }
        is_for_good
    }

    /// Once an edit is settled, watches again the colleagues' writes that it has named and not displaced, unless a replay is to.
    pub fn end(
        &mut self,
        layout: &mut Layout,
        deferred: &mut Deferred,
        edit: Priority,
        reading: Reading,
        is_replayed: bool,
    ) {
        for (write, (shape, field)) in reading.named.iter().filter(|_| self.cut.rules == Rules::Level8) {
            let latest = layout.raw().attr_of(*shape, field).map(|attr| deferred.written(layout, attr).1);
            if latest.is_none_or(|it| it.with_part(0) != edit) {
                self.namings.note(*write, edit);
            }
        }
        if is_replayed {
            return;
        }
        let spared = still_sources(layout, deferred, edit, reading.named, self.cut.rules);
        spared.into_iter().for_each(|(priority, write)| self.watch_again(priority, write));
    }

    /// The same for those that a replay has found. It overrules the cut in hand, which judged before the keeps were right.
    pub fn note_spared(&mut self, spared: Spared) {
        for write in spared.displaced.into_iter().filter(|it| self.cut.spared.remove(it)) {
            self.open.remove(write);
        }
        for (at, write) in spared.writes.iter() {
            if spared.replayed.contains(&at.with_part(0)) || self.namings.may_be_by(at, &spared.replayed) {
                self.watch_again(at, write.clone());
            }
        }
    }

    /// Whether the cut in hand looks for those.
    pub fn judges_names(&self) -> bool {
        !self.cut.is_at_level_6()
    }

    /// Whether it has found any, and is of level 8.
    pub fn has_spared(&self) -> bool {
        self.cut.rules == Rules::Level8 && !self.cut.spared.is_empty()
    }

    fn watch_again(&mut self, priority: Priority, write: Write) {
        self.end_drags();
        if [&self.open, &self.aftermath.lost].iter().all(|it| it.get(priority).is_none()) {
            self.stirred.shapes.insert(write.place.0);
            self.cut.spared.insert(priority);
            self.open.insert(priority, write);
        }
    }

    /// Shows the overdue writes that are open the later ones that were settled before them. Any may be the same user's.
    pub fn meet_successors(
        &mut self,
        layout: &Layout,
        annals: &Annals,
        forked: &Forked,
        library: &mut dyn Library,
    ) -> Result<(), AnnalsError> {
        let watch = (&mut self.open, &mut self.lines, self.cut.rules);
        std::mem::take(&mut self.cut.overdue).meet(watch, layout, annals, forked, library)
    }

    /// Notes that an edit may be settled after later ones.
    pub fn note_overdue(&mut self, edit: &Edit) {
        self.cut.overdue.note(edit);
    }

    /// Gives up what an edit names of others. Returns the colleagues' writes among that, which it may yet spare.
    fn take_names(
        &mut self,
        layout: &Layout,
        edit: &Edit,
        rejected: &BTreeSet<Id>,
    ) -> Vec<(Priority, Place)> {
        if self.cut.moving.contains(&edit.span().start) {
            return Vec::new();
        }
        let (mut named, is_void) = (Vec::new(), LazyCell::new(|| is_void(edit, rejected)));
        let rules = self.cut.rules;
        let has_names_at_stake = LazyCell::new(|| rules == Rules::Level8 && only_defines(edit));
        for run in edit.named().filter(|run| run.start().with_part(0) != edit.priority()) {
            let is_final = self.cut.is_at_level_6() || always_counts(edit, &run, rejected);
            if is_final || !*is_void {
                let ops = (run.end().part() - run.start().part()) / Priority::PARTS_PER_OP + 1;
                let [open, lost] =
                    [&mut self.open, &mut self.aftermath.lost].map(|it| it.take_name(run.clone()));
                if open.len() != ops as usize {
                    let is_staked = !is_final && *has_names_at_stake;
                    self.name_unwatched(layout, run, is_staked.then(|| edit.span().start));
                }
                self.cut.forgiven.extend(lost.iter().map(|it| it.0));
                named.extend(open.into_iter().chain(lost).filter(|_| !is_final));
            }
        }
        named
    }

    fn name_unwatched(&mut self, layout: &Layout, run: RangeInclusive<Priority>, by: Option<Priority>) {
        let (first, last) = (*run.start(), *run.end());
        if layout.has_seen(first) {
            self.doomed.extract_if(run, |_, _| true).for_each(drop);
            return self.rows.push(naming(first, last, by));
        }
        self.early.entry(first).and_modify(|held| *held = last.max(*held)).or_insert(last);
        if self.early.len() > MOST_EARLY_NAMES {
            self.early.pop_first();
        }
    }

    /// Writes the graves of the shapes that an edit deletes, and the entries for what goes with them unseen.
    fn bury(&mut self, layout: &Layout, edit: &Edit, sure: bool) {
        let mut deleted =
            edit.deletions().filter_map(|(by, id)| Some((by, layout.shape_with(id)?))).peekable();
        if deleted.peek().is_none() {
            return;
        }
        let mut accounted = FxHashSet::from_iter(edit.removals());
        let named = BTreeMap::from_iter(edit.named().map(RangeInclusive::into_inner));
        let is_named = |id: Id| named.range(..=id).next_back().is_some_and(|(_, &last)| id <= last);
        let mut ties = Ties::new(layout);
        for (deletion, view) in deleted {
            if layout.is_hidden(view.id()) || !accounted.insert(view.id()) {
                continue;
            }
            let (shape, ties) = (Shape::of(view), ties.on(view.slot()));
            let is_seen = |id, thing| is_named(id) || thing == Thing::Check && !edit.has_names();
            let unseen = ties.iter().filter(|&&(id, thing, _)| !is_seen(id, thing));
            let unseen = unseen.map(|(id, _, piece)| (*id, Doomed { piece: piece.clone(), sure }));
            let is_on_it = |it: &Doomed| it.piece.shapes().iter().any(|(_, on)| on.shape == view.id());
            let doomed = self.doomed.extract_if(.., |_, it| is_on_it(it));
            let lost = Vec::from_iter(unseen.chain(doomed).filter(|(id, _)| accounted.insert(*id)));
            let buried =
                ties.iter().filter(|_| !self.cut.is_at_level_6()).filter_map(|&(id, thing, ref piece)| {
                    Some(BuriedTie { id, shape: view.id(), thing, name: piece.request().stated()?.0.into() })
                });
            self.rows.extend(Some(Encoded::from_iter(buried)).filter(|it| !it.is_empty()).map(Row::Tied));
            let own =
                if self.cut.rules == Rules::Level8 { view.piece() } else { view.piece().with_turns_of(None) };
            let pieces = [own].into_iter().chain(ties.into_iter().map(|(.., piece)| piece)).collect();
            self.rows.push(Row::Buried(Grave { shape: shape.clone(), deletion, pieces }.into()));
            for (id, Doomed { piece, sure }) in lost {
                let work = Work::Tie { shape: shape.clone(), piece: piece.into() };
                self.lose(Entry { id, work, winner: Some(deletion), sure });
            }
            self.stirred.shapes.insert(view.id());
            self.contests.remove(&view.id());
            if self.cut.rules == Rules::Level8 {
                self.lines.note_shape(shape.handle, deletion);
                self.cut.deleted.push(view.id());
            }
        }
    }

    /// Takes in an op that is about to be settled, or skipped as rejected.
    pub fn before(&mut self, layout: &Layout, reading: &Reading, (id, op): (Id, &Op), is_rejected: bool) {
        let (edit, sure) = (id.with_part(0), reading.sure);
        match op {
            // Its edit goes on to delete one of its shapes.
            Op::Check { .. } if reading.own_names.iter().any(|run| run.contains(&id)) => {}
            Op::Define { shapes, .. } | Op::Check { shapes, .. } => {
                let gone =
                    shapes.iter().map(|it| it.resolve(edit)).find(|&it| layout.shape_with(it).is_none());
                let rejection = if is_rejected { self.rejections.remove(&id) } else { None };
                if gone.is_some() || is_rejected {
                    let Some(piece) = reading::stated(layout, edit, op, &reading.templates) else { return };
                    return match (rejection, gone.map(Shape::gone)) {
                        (Some(it), _) if it.reason != Reason::Missing => self.reject(it, piece, sure),
                        (_, Some(shape)) => {
                            let work = Work::Tie { shape, piece: piece.into() };
                            self.lose(Entry { id, work, winner: None, sure })
                        }
                        (Some(_), None) => _ = self.doomed.insert(id, Doomed { piece, sure }),
                        // Its verdict came before the watch began.
                        (None, None) => {}
                    };
                }
            }
            Op::Remove { constraint: tie, .. } | Op::Uncheck { check: tie } => {
                let tie = tie.resolve(edit);
                let is_here = layout.has_constraint(tie) || layout.check_with(tie).is_some();
                self.rows.extend((!is_here && reading.unties).then(|| Row::Untied { tie, by: id.writer() }));
                if !is_here && self.doomed.remove(&tie).is_none() {
                    self.rows.push(Row::Named { first: tie, last: tie });
                }
            }
            // If it is overdue, it may end what later edits had left side by side.
            Op::OneValue => self.stirred.shapes.extend(self.open.shapes()),
            &Op::Close { key, closing } => {
                if let (Key::Work(write), Closing::Restored) = (key, closing) {
                    self.open.remove(write);
                    self.aftermath.lost.remove(write);
                }
                self.cut.closed.push(Row::Closed { key, closing, by: id.writer() });
            }
            _ => {}
        }
        if reading::made_by(op) == Some((Thing::Constraint, loft_layout::raw::RAISED)) {
            self.cut.namesakes.extend(reading::contenders(layout, id.writer()));
        }
        if let Some((thing, name)) = reading::made_by(op)
            && let Some(holder) = reading::holder_of(layout, thing, name)
        {
            self.cut.namesakes.insert((holder.max(id), thing));
        }
    }
}

/// What [level 7](crate::level_7) needs of it.
impl Recorder {
    /// Whether the cut in hand is of that level.
    pub fn has_undos_give_way(&self) -> bool {
        self.cut.rules == Rules::Level7
    }

    /// Notes that keeps may be put down to the edit in hand.
    pub fn note_undo(&mut self, edit: &Edit) {
        self.gestures.note_undo(edit);
    }

    /// The open writes that a solved layout does not show. They stay open.
    pub fn falling(&mut self, layout: &Layout) -> Vec<(Priority, Place)> {
        let fallen = self.stirred.fallen(layout, &self.open).into_iter();
        let fallen =
            Vec::from_iter(fallen.map(|at| (at, self.open.get(at).expect("it is open").place.clone())));
        self.stirred.shapes.extend(fallen.iter().map(|(_, (shape, _))| shape));
        fallen
    }

    /// All writes that nobody has given up.
    pub fn unnamed(&self) -> [&Open; 2] {
        [&self.open, &self.aftermath.lost]
    }

    /// Closes a write's entry, if it was lost, and watches it again.
    pub fn forgive(&mut self, at: Priority) {
        if let Some(write) = self.aftermath.lost.remove(at) {
            self.rows.push(Row::Named { first: at, last: at });
            self.cut.forgiven.insert(at);
            self.watch_again(at, write);
        }
    }
}

impl Cut {
    fn is_at_level_6(&self) -> bool {
        self.rules == Rules::Level6
    }
}

/// Keeps each writer's last write of each attribute.
fn note_write(wrote: &mut BTreeMap<(Place, Writer), Priority>, place: Place, write: Priority) {
    let held = wrote.entry((place, write.writer())).or_insert(write);
    *held = write.max(*held);
}
