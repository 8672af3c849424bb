//! Every server gives each user the inbox that the rule for lost work calls for.
//!
//! The rule is stated here over the whole set of saved edits and the layout at rest. It knows nothing of cuts, rows or volumes.

use std::collections::BTreeSet;

use loft_copy::LocalCopy;
use loft_layout::model::{Losses, Names, Oustings, Twins, losses};
use loft_layout::{Edit, Id, Layout, Op, Writer, WrittenBy};
use loft_record::{Inbox, OpenEntry, Record, Side};
use loft_settlement::Library;
use loft_settlement::lost::{Closing, Entry, Key, Work, holder};
use loft_wire::{Author, Level, Reading, Whose};

use super::claims::Placed;
use super::{Check, Checked, ensure, oracle};
use crate::Tally;
use crate::history::{Edits, History, Ruled};

/// A page holds an entry or two.
const PAGE_BYTES: usize = 200;

pub fn user_of(writer: Writer) -> Author {
    Author::of_writer(writer.get()).expect("a copy's writer has a user")
}

/// A user's inbox as a server's record has it, with the rejections of some writers.
pub fn read(record: &Record, library: &mut dyn Library, user: Author, definers: Vec<u64>) -> Inbox {
    let mut inbox = Inbox::new(Whose::User(user));
    let mut reading =
        Reading { ticket: 0, whose: Whose::User(user), definers, after: None, least: Default::default() };
    while !inbox.is_read() {
        let page = record.inboxes(0).page(0, &reading, PAGE_BYTES, library);
        let page = page.expect("a server has every volume of its record");
        reading.after = Some(page.upto);
        inbox.take(0, page).expect("a page decodes");
    }
    inbox
}

/// The record has each rejection that the arbiter gave to one user's definitions, and no other.
pub fn has_the_verdicts(history: &History, inbox: &Inbox) -> Checked {
    let given = history.rulings.iter().flat_map(|ruled| &ruled.ruling.verdicts.rejected).map(|it| it.id);
    let given = BTreeSet::from_iter(given.filter(|id| *inbox.whose() == Whose::User(user_of(id.writer()))));
    let recorded = BTreeSet::from_iter(inbox.rejections().map(|it| it.id));
    ensure!(given == recorded, Check::Inbox, "{given:?} were rejected, and the record has {recorded:?}");
    Ok(())
}

/// What a copy showed of its inbox, once it had synced some edits.
pub struct Shown {
    copy: usize,
    synced: Edits,
    writers: BTreeSet<Writer>,
    /// Without the provisional ones.
    entries: BTreeSet<(Key, Side)>,
    layout: Layout,
}

impl Shown {
    pub fn by(copy: usize, running: &LocalCopy, history: &History, synced: Edits) -> Self {
        let writers =
            history.edits.iter().map(|it| it.edit.writer).filter(|&it| running.is_own(it)).collect();
        let keys = running.inbox().into_iter().flat_map(|it| it.keys);
        let reports = keys.flat_map(|key| running.reports(&[key])).filter(|it| !it.is_provisional);
        let entries = reports.flat_map(|it| it.keys.into_iter().map(move |key| (key, it.side))).collect();
        Self { copy, synced, writers, entries, layout: running.layout().clone() }
    }

    /// Of the entries that are open at rest, it had those of its own writers which the synced edits alone had caused: a rejection,
    /// or work that fell to a deletion or to a write of that very attribute.
    pub fn was_complete(&self, history: &History, at_rest: &[OpenEntry], tally: &mut Tally) -> Checked {
        let synced =
            || self.synced.ones().filter(|&it| !history.is_forged(it)).map(|it| &history.edits[it].edit);
        let op = |id: Id| synced().find_map(|edit| Some((edit, edit.parts().find(|it| it.0 == id)?.1)));
        let ops = history.edits.iter().flat_map(|it| &it.edit.ops);
        let closed = BTreeSet::from_iter(
            ops.filter_map(|op| if let Op::Close { key, .. } = op { Some(*key) } else { None }),
        );
        for open @ OpenEntry { side, entry, .. } in at_rest {
            let is_caused = match (&entry.work, entry.winner.filter(|&it| it != entry.id).and_then(op)) {
                (Work::Rejected { .. } | Work::Unfrozen(_), _) => true,
                (_, Some((_, Op::Delete { .. }))) => true,
                (
                    Work::Write { shape, field, .. },
                    Some((edit, Op::Write { shape: it, field: written, .. })),
                ) => (it.resolve(edit.priority()), written) == (shape.identity(), field),
                _ => false,
            };
            let own = if *side == Side::Loser { Some(entry.id) } else { entry.winner };
            let is_own = own.is_some_and(|it| self.writers.contains(&it.writer()));
            // A colleague's name may have counted until an overdue edit showed it to be in vain.
            let is_named =
                || history.edits.iter().flat_map(|it| it.edit.named()).any(|run| run.contains(&entry.id));
            let is_final = || history.saved.is_subset(&self.synced) || !is_named();
            if is_caused
                && is_own
                && op(entry.id).is_some()
                && open.shows(&self.layout)
                && !self.has_written_over(entry)
                && !closed.contains(&entry.key())
                && is_final()
            {
                tally.check("a copy had an entry when its sync ended");
                ensure!(
                    self.entries.contains(&open.key()),
                    Check::Inbox,
                    "c{} was synced without {open:?}",
                    self.copy
                );
            }
        }
        Ok(())
    }

    /// An own later write hides an entry at once, though it may never be saved.
    fn has_written_over(&self, entry: &Entry) -> bool {
        let Work::Write { shape, field, .. } = &entry.work else { return false };
        let held = self.layout.shape_with(shape.identity()).and_then(|it| it.attribute(field.name()));
        held.is_some_and(|it| it.written() > entry.id && it.written().writer() == entry.loser())
    }

    /// It shows no entry that is closed.
    pub fn is_open(&self, at_rest: &[OpenEntry]) -> Checked {
        let open = BTreeSet::from_iter(at_rest.iter().map(OpenEntry::key));
        let closed = Vec::from_iter(self.entries.difference(&open));
        ensure!(closed.is_empty(), Check::Inbox, "c{} still shows {closed:?}", self.copy);
        Ok(())
    }
}

/// `entries` are those of all users.
pub fn follow_the_rule(
    history: &History,
    placed: &Placed,
    twins: Twins,
    at_rest: &Layout,
    entries: &[OpenEntry],
    tally: &mut Tally,
) -> Checked {
    let skipped =
        BTreeSet::from_iter(history.rulings.iter().flat_map(|ruled| ruled.ruling.verdicts.skipped()));
    let edits = Vec::from_iter(placed.edits.iter().map(|edit| edit.voiding(|id| skipped.contains(&id))));
    let edits = Vec::from_iter(edits.iter().map(|edit| &**edit));
    // Two sides of a fork can give their ops one priority, which then tells no piece of work from another.
    let is_sole = |edit: &&Edit| {
        let meets =
            |other: &Edit| other.span().start < edit.span().end && edit.span().start < other.span().end;
        !placed.fixed.contains(&edit.priority())
            && placed.edits.iter().chain(&placed.moved).all(|other| other == *edit || !meets(other))
    };
    let (sole, shared): (Vec<_>, Vec<_>) = placed.edits.iter().partition(is_sole);
    let shared = BTreeSet::from_iter(shared.into_iter().chain(&placed.moved).map(Edit::priority));
    let is_one_edits = |key: &Key| {
        !shared.contains(&key.priority().with_part(0))
            || sole.iter().any(|it| it.span().contains(&key.priority()))
    };
    if entries.iter().any(|it| !is_one_edits(&it.entry.key())) {
        tally.path("an entry's key was that of two edits");
    }
    for OpenEntry { entry, .. } in entries.iter().filter(|it| matches!(it.entry.work, Work::Ousted { .. })) {
        tally.check("what could not be made again was ousted, and its maker told");
        let has_cause = placed.fixed.contains(&entry.id.with_part(0)) && placed.is_shared(entry.id);
        ensure!(has_cause, Check::Inbox, "{entry:?} could have been made again");
        ensure!(!placed.ended[0].contains(&entry.id), Check::Inbox, "{entry:?} had gone already");
    }
    let stood = |id: &&Id| !twins.first_keeps && !skipped.contains(id) && !placed.ended[1].contains(id);
    for &id in placed.contested.iter().filter(stood) {
        let is_closing = |op: &Op| matches!(*op, Op::Close { key, .. } if key == Key::Name(id));
        let is_told =
            entries.iter().any(|it| it.entry.id == id && matches!(it.entry.work, Work::Ousted { .. }))
                || edits.iter().flat_map(|it| &it.ops).any(is_closing);
        ensure!(is_told, Check::Inbox, "{id:?} was ousted, and its maker is not told");
    }
    let (entries, further): (Vec<_>, Vec<_>) = entries.iter().partition(|it| it.reading() == 0);
    for OpenEntry { entry, grave, .. } in further {
        tally.path("work on a shared identity had an entry for each shape");
        let is_shared = grave.as_ref().is_some_and(|it| placed.is_shared(it.shape.identity()));
        ensure!(
            is_shared && !entry.sure,
            Check::Inbox,
            "{entry:?} is told again, and can have meant only one shape"
        );
    }
    let twice = entries.iter().filter(|it| {
        !it.shows(at_rest)
            && (is_made_twice_by_mending(&edits, at_rest, &it.entry)
                || is_in_force_after_all(at_rest, &it.entry))
    });
    let twice = BTreeSet::from_iter(twice.map(|it| it.entry.key()));
    let shown =
        Vec::from_iter(entries.into_iter().filter(|it| it.shows(at_rest) && is_one_edits(&it.entry.key())));
    let keys = |side| BTreeSet::from_iter(shown.iter().filter(|it| it.side == side).map(|it| it.entry.key()));
    let (losers, winners) = (keys(Side::Loser), keys(Side::Winner));
    let is_dismissed = |key: Key, closing: Closing, user: Author| {
        let mut own = edits.iter().filter(|edit| user_of(edit.writer) == user).flat_map(|edit| &edit.ops);
        own.any(|op| matches!(*op, Op::Close { key: it, closing: how } if (it, how) == (key, closing)))
    };
    let rulings = Vec::from_iter(history.rulings.iter().map(|ruled| ruled.ruling.clone()));
    let cuts = history.rulings.iter().filter(|ruled| ruled.decision.cut.is_some());
    let cuts = cuts.map(|ruled| ruled.cut.ones().map(|it| &history.edits[it].edit).collect());
    let belated = oracle::belated(history);
    let made = history.saved.ones().map(|it| &history.edits[it].edit);
    let made = made.filter(|it| twins.fixed.contains(&it.priority()));
    let made = made.map(|edit| (edit, belated.iter().find(|it| it.0 == edit).map(|it| it.1))).collect();
    let names = Names::with(
        &placed.edits,
        &rulings,
        cuts.collect(),
        Oustings { twins: twins.clone(), made: Vec::clone(&made) },
    );
    let oustings = Oustings { twins, made };
    let is_given_up = |id: Id| {
        if [&losers, &winners].iter().any(|it| it.contains(&Key::Work(id))) {
            let winners = shown.iter().filter(|it| it.entry.id == id).filter_map(|it| it.entry.winner);
            let mut winners = winners.filter(|&it| is_one_edits(&Key::Work(it)));
            return names.gives_up(id) && !names.was_spared(id) && !names.is_in_doubt(&placed.moved, id)
                || !has_forked_since(history, id)
                    && winners.any(|it| names.must_go_with_its_equal(id, it, |op| ruling_of(history, op)));
        }
        // Level 7 counted the names of an edit that had to move, whatever its verdicts.
        let names_it =
            |edit: &&Edit| placed.moved.contains(edit) && edit.named().any(|run| run.contains(&id));
        names.gives_up(id)
            || names.is_in_doubt(&placed.moved, id)
            || names.is_displaced_echo(&placed.moved, id, ruling_of(history, id))
            || cut_at_level_7(history).any(|edit| names_it(&edit))
    };
    let Losses { keys: mut lost, rewritten } = losses(&edits, at_rest, person_of);
    for key in rewritten.into_iter().filter(|it| began_at_level_7(history, it.1)).map(|it| Key::Work(it.0)) {
        tally.path("a line that began at level 7 had a write replaced");
        _ = if losers.contains(&key) || winners.contains(&key) {
            lost.insert(key)
        } else {
            lost.remove(&key)
        };
    }
    lost.retain(|key| !matches!(*key, Key::Work(id) if is_given_up(id)));
    let rejections = history.rulings.iter().flat_map(|ruled| &ruled.ruling.verdicts.rejected);
    lost.extend(
        rejections.filter(|it| it.subject == loft_layout::Subject::Freeze).map(|it| Key::Work(it.id)),
    );
    let is_open =
        |key: &Key| !is_dismissed(*key, Closing::DismissedByLoser, user_of(key.priority().writer()));
    let due = BTreeSet::from_iter(lost.iter().copied().filter(is_one_edits).filter(is_open));
    tally.check(if due.is_empty() {
        "the inboxes were rightly empty"
    } else {
        "the inboxes followed the rule"
    });
    let mut untold = Vec::from_iter(due.difference(&losers).filter(|it| !twice.contains(it)));
    untold.retain(|key| {
        let is_beyond =
            matches!(key, Key::Work(id) if was_given_up_beyond_reach(history, placed, &oustings, *id));
        if is_beyond {
            tally.path("a name that had left the stored past rested on a rejected tie");
        }
        !is_beyond
    });
    ensure!(untold.is_empty(), Check::Inbox, "no inbox has {untold:?}");

    for OpenEntry { side, entry, grave } in &shown {
        let (key, winner) =
            (entry.key(), entry.shape().and(entry.winner).filter(|it| it.writer() != entry.loser()));
        let is_unknowable = !lost.contains(&key)
            && !entry.sure
            && !is_given_up(entry.id)
            && is_lost_in_reach(history, &edits, at_rest, entry);
        if is_unknowable {
            tally.path("a write's successor had left the stored past");
        }
        let is_right = (lost.contains(&key) || is_unknowable) && (*side == Side::Winner || is_open(&key));
        ensure!(is_right, Check::Inbox, "the {side:?} has {entry:?}, which is not lost or was dismissed");
        let is_for_winner =
            winner.is_some_and(|it| !is_dismissed(key, Closing::DismissedByWinner, user_of(it.writer())));
        ensure!(
            winners.contains(&key) == is_for_winner,
            Check::Inbox,
            "only one of two people has {entry:?}"
        );
        if let Some(grave) = grave {
            tally.check("an entry had its shape's grave");
            let mut deleters = edits.iter().filter(|edit| edit.priority() == grave.deletion.with_part(0));
            let is_true = deleters.any(|edit| edit.ops.iter().any(|op| matches!(op, Op::Delete { .. })))
                || placed.is_shared(grave.shape.identity());
            ensure!(is_true && entry.winner.is_some(), Check::Inbox, "{entry:?} has the grave {grave:?}");
        }
        // A clone's edit may be saved without the one that made its shape.
        let was_made = |id: Id| history.saved.ones().any(|it| history.edits[it].edit.span().contains(&id));
        let needs_grave = matches!(&entry.work, Work::Tie { shape, .. } if history.forkers.is_empty() || was_made(shape.identity()));
        ensure!(grave.is_some() || !needs_grave, Check::Inbox, "{entry:?} has no grave");
    }
    Ok(())
}

/// Whether a belated write is lost by the rule, leaving out its user's later edits that servers had dropped when it came.
fn is_lost_in_reach(history: &History, edits: &[&Edit], at_rest: &Layout, entry: &Entry) -> bool {
    let words = history.rulings.iter().flat_map(|ruled| &ruled.ruling.belated);
    let words = words
        .filter(|it| it.writer == entry.loser() && (it.first_us..=it.last_us).contains(&entry.id.time()));
    let horizon_us = words.map(|it| it.at_us).max();
    let is_dropped = |edit: &Edit| {
        user_of(edit.writer) == user_of(entry.loser())
            && edit.span().start > entry.id
            && Some(edit.time) <= horizon_us
    };
    let kept = Vec::from_iter(edits.iter().copied().filter(|edit| !is_dropped(edit)));
    losses(&kept, at_rest, person_of).keys.contains(&entry.key())
}

/// Whether a write had been given up and overwritten, and the names for it had left the stored past, when a settled definition from
/// before them was rejected. Nothing can judge those names again.
fn was_given_up_beyond_reach(history: &History, placed: &Placed, oustings: &Oustings, write: Id) -> bool {
    let places = |edit: &Edit| {
        Vec::from_iter(edit.parts().filter_map(|(at, op)| match op {
            Op::Write { shape, field, .. } => Some((at, (shape.resolve(edit.priority()), field.clone()))),
            _ => None,
        }))
    };
    let Some((_, place)) = placed.edits.iter().flat_map(places).find(|it| it.0 == write) else {
        return false;
    };
    history.rulings.iter().enumerate().any(|(nth, late)| {
        let earlier = &history.rulings[..nth];
        let Some(cut) = earlier.iter().rfind(|it| it.decision.cut.is_some()) else { return false };
        let horizon_us = earlier.iter().flat_map(|it| &it.ruling.belated).map(|it| it.at_us).max();
        let settled = Vec::from_iter(cut.cut.ones().map(|it| &history.edits[it].edit));
        let was_settled = |id: &Id| settled.iter().any(|it| it.priority() == id.with_part(0));
        let rejected = late.ruling.verdicts.rejected.iter().map(|it| it.id);
        let Some(first) = rejected.filter(was_settled).min() else { return false };
        let is_beyond =
            |it: &Edit| first < it.priority() && Some(it.time) <= horizon_us && settled.contains(&it);
        let rulings = Vec::from_iter(earlier.iter().map(|it| it.ruling.clone()));
        let then = Names::with(
            &placed.edits,
            &rulings,
            Vec::new(),
            Oustings { twins: oustings.twins.clone(), made: oustings.made.clone() },
        );
        then.gives_up(write)
            && then.of(write).all(is_beyond)
            && settled.iter().flat_map(|it| places(it)).any(|it| it.0 > write && it.1 == place)
    })
}

/// Whether the cut of an op, or a later one, has shown its writer to have forked. No ruling then proves that a copy had it.
fn has_forked_since(history: &History, op: Id) -> bool {
    let own = history.saved.ones().filter(|&it| history.edits[it].edit.writer == op.writer());
    let cut_of = |index| history.rulings.iter().position(|it| it.cut.contains(index));
    let own = own.take_while(|_| history.forkers.contains(&op.writer()));
    let mut own = Vec::from_iter(own.map(|it| (cut_of(it), &history.edits[it].edit)));
    own.sort_by_key(|(cut, edit)| (*cut, edit.time));
    let since = own.iter().find(|it| it.1.priority() == op.with_part(0)).and_then(|it| it.0);
    own.iter().enumerate().any(|(nth, (cut, edit))| {
        *cut >= since && own[..nth].iter().any(|(_, it)| edit.seq <= it.seq || edit.time <= it.time)
    })
}

/// The number of the ruling that cut an op. All before the first cut of level 8 count as the last of them.
fn ruling_of(history: &History, op: Id) -> u64 {
    let is_at_level_8 =
        |ruled: &&Ruled| ruled.decision.cut.as_ref().is_some_and(|it| it.level >= Level::RULINGS_HAD);
    let least = history.rulings.iter().find(is_at_level_8).map_or(u64::MAX, |it| it.decision.number - 1);
    let has_cut = |ruled: &&Ruled| {
        ruled.decision.cut.as_ref().is_some_and(|it| it.bound_us >= op.time())
            && ruled.cut.ones().any(|it| history.edits[it].edit.priority() == op.with_part(0))
    };
    history.rulings.iter().find(has_cut).map_or(u64::MAX, |it| it.decision.number.max(least))
}

fn cut_at_level_7(history: &History) -> impl Iterator<Item = &Edit> {
    let last = history
        .rulings
        .iter()
        .rfind(|it| it.decision.cut.as_ref().is_some_and(|cut| cut.level < Level::PLAIN_UNDOS));
    last.into_iter().flat_map(|it| it.cut.ones()).map(|it| &history.edits[it].edit)
}

/// Level 7 followed a line only in some orders of arrival, so either answer stands for a line that it began.
fn began_at_level_7(history: &History, origin: Id) -> bool {
    cut_at_level_7(history).flat_map(Edit::returned_shapes).any(|(_, shape)| shape.origin == origin)
}

/// Whether an entry is only for a second making of what a freeze has back. That is a mending's tie which a freeze kept out, if
/// a shape that came with it is not the frozen one or the same shapes are tied anyway. Or it is a thing that lost its id to
/// another of the same lines, if a mending made either.
fn is_made_twice_by_mending(edits: &[&Edit], at_rest: &Layout, entry: &Entry) -> bool {
    let mends = |op: &Op| matches!(op, Op::Freeze(it) if it.subject() == loft_layout::Subject::Mending);
    let mending_of = |id: Id| edits.iter().find(|it| it.span().contains(&id) && it.ops.iter().any(mends));
    let lines_of = |id: Id| {
        let tied = at_rest.constraint_with(id).into_iter().flat_map(|it| it.shapes());
        let checked = at_rest.check_with(id).into_iter().flat_map(|it| it.shapes());
        BTreeSet::from_iter(
            at_rest.shape_with(id).into_iter().chain(tied).chain(checked).map(|it| it.origin()),
        )
    };
    match &entry.work {
        Work::Rejected { rejection, piece } => mending_of(entry.id).is_some_and(|mending| {
            let shapes = || piece.shapes().iter().map(|it| it.1);
            let is_spare =
                |id| mending.span().contains(&id) && at_rest.shape_with(id).is_none_or(|it| !it.is_frozen());
            let lines = BTreeSet::from_iter(shapes().map(|it| it.origin));
            let mut ties = at_rest.constraints().map(|it| it.id()).chain(at_rest.checks().map(|it| it.id()));
            rejection.freeze.is_some()
                && (shapes().any(|it| is_spare(it.shape)) || ties.any(|it| lines_of(it) == lines))
        }),
        Work::Renamed { thing, from, .. } => holder(at_rest, *thing, from).is_some_and(|holder| {
            lines_of(holder) == lines_of(entry.id) && mending_of(holder).or(mending_of(entry.id)).is_some()
        }),
        _ => false,
    }
}

/// Whether an entry is for an equation that a freeze kept out, and that another definition has put in force.
fn is_in_force_after_all(at_rest: &Layout, entry: &Entry) -> bool {
    let Work::Rejected { rejection, piece } = &entry.work else { return false };
    let eq = piece.request().stated().map(|it| it.1);
    rejection.freeze.is_some() && at_rest.constraints().any(|it| Some(&*it.eq()) == eq)
}

fn person_of(writer: Writer) -> u64 {
    *Author::writers_of_person(writer.get()).start()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use loft_authoring::Authoring;
    use loft_layout::{Request, Value};
    use loft_settlement::lost::Row;
    use loft_settlement::{Retention, Trailing};

    use super::*;

    /// Ann's write is lost, and then named by a lock that is rejected. A twin's edit may claim its identity.
    fn assert_a_rejected_lock_closes_nothing(has_twin: bool) {
        let set = |y| Request::Set { values: vec![("A.y".into(), Value::Number(y))] };
        let create =
            |name: &str| Request::Create { shape: name.into(), kind: "box".into(), values: Vec::new() };
        let lock =
            Request::Define { constraint: "c".into(), eq: "A.y := 9".into(), adjust: None, computes: None };
        let [ann, ben, cy] = [1, 2, 3].map(|user| Writer::from_random(Author(user).writer(1)));
        let (mut layout, mut trailing, mut library) = (Layout::new(), Trailing::new(), BTreeMap::new());
        trailing.add(layout.author(ben, 1, &create("A")).unwrap().edit);
        trailing.add(layout.clone().author(ben, 20, &set(6)).unwrap().edit);
        trailing.add(layout.author(ann, 10, &set(5)).unwrap().edit);
        trailing.cut(30, Some(Retention::ALL), &mut library).unwrap();

        let requests = [lock].into_iter().chain(has_twin.then(|| create("B")));
        let twins = Vec::from_iter(requests.map(|it| layout.clone().author(cy, 40, &it).unwrap().edit));
        let id = loft_layout::model::places(&twins)[0].definitions().next().unwrap();
        let mut ruling = loft_layout::Ruling::default();
        ruling.verdicts.rejected.push(loft_layout::Rejection::forgotten(id, "c".into()));
        trailing.note(&ruling);
        twins.into_iter().for_each(|edit| trailing.add(edit));
        let rows = trailing.cut(50, Some(Retention::ALL), &mut library).unwrap().rows;
        let closes = |row: &Row| matches!(row, Row::Named { first, .. } | Row::Staked { first, .. } if first.writer() == ann);
        assert!(!rows.iter().any(closes), "her loss is closed");
    }

    #[test]
    fn a_rejected_lock_closes_no_loss() {
        assert_a_rejected_lock_closes_nothing(false);
    }

    #[test]
    fn nor_does_one_that_shared_its_identity() {
        assert_a_rejected_lock_closes_nothing(true);
    }

    #[test]
    fn a_write_to_a_shape_that_had_come_back_is_lost_unless_the_next_of_its_line_shows_it() {
        let set = |y| Request::Set { values: vec![("A.y".into(), Value::Number(y))] };
        let create = Request::Create { shape: "A".into(), kind: "box".into(), values: Vec::new() };
        let delete = Request::Delete { shape: "A".into() };
        let [ann, ben] = [1, 2].map(|user| Writer::from_random(Author(user).writer(1)));
        for (next_y, is_lost) in [(None, true), (Some(6), true), (Some(5), false)] {
            let mut layout = Layout::new();
            let mut edits = vec![layout.author(ben, 1, &create).unwrap().edit];
            let origin = Request::Origin { shape: "A".into(), origin: layout.shape("A").unwrap().id() };
            let back = |y| Request::Batch(vec![create.clone(), origin.clone(), set(y)]);
            edits.extend([delete.clone(), back(0)].map(|it| layout.author(ben, 2, &it).unwrap().edit));
            let unseen = layout.clone().author(ann, 10, &set(5)).unwrap().edit;
            let ending = [delete.clone()].into_iter().chain(next_y.map(back));
            edits.extend(ending.map(|it| layout.author(ben, 20, &it).unwrap().edit).chain([unseen]));

            let mut trailing = Trailing::new();
            edits.iter().for_each(|edit| trailing.add(edit.clone()));
            let rows = trailing.cut(30, Some(Retention::ALL), &mut BTreeMap::new()).unwrap().rows;
            let told = BTreeSet::from_iter(rows.iter().filter_map(|row| match row {
                Row::Lost(entry) if !entry.is_moot(trailing.layout()) => Some(entry.key()),
                _ => None,
            }));
            assert_eq!(told.len(), usize::from(is_lost));
            assert_eq!(losses(&Vec::from_iter(&edits), trailing.layout(), person_of).keys, told);
        }
    }
}
