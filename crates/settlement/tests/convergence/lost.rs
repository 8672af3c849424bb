//! The rule for lost work in its plainest form, which shares no code with the trailing copy's.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::model::{Names, Place, replay};
use loft_layout::{Edit, Id, Layout, Op, Priority, Ruling, Value, Writer, WrittenBy};
use loft_settlement::lost::{Entry, Key, Row, Work};

use crate::support::seeds;
use crate::{Mix, Run, converge, play};

fn is_first_value(write: Priority, (shape, _): &Place) -> bool {
    write.with_part(0) == shape.with_part(0)
}

fn writes(edit: &Edit) -> impl Iterator<Item = (Priority, Place, &Value)> {
    let all = edit.parts().filter_map(|(priority, op)| match op {
        Op::Write { shape, field, value } => {
            Some((priority, (shape.resolve(edit.priority()), field.clone()), value))
        }
        _ => None,
    });
    all.filter(|(write, place, _)| !is_first_value(*write, place))
}

pub fn named(edit: &Edit) -> impl Iterator<Item = Priority> {
    edit.named().flat_map(|run| {
        let parts = (run.start().part()..=run.end().part()).step_by(Priority::PARTS_PER_OP as usize);
        parts.map(move |part| run.start().with_part(part))
    })
}

/// The writes that are sources.
pub fn sources(layout: &Layout) -> BTreeMap<Priority, Place> {
    let all = layout
        .shapes()
        .flat_map(|shape| layout.raw().attrs(shape.slot()))
        .map(|(_, attr)| layout.raw().attribute_view(attr));
    let all = all.filter(|it| it.is_source() && it.kept().is_none() && it.held_by().is_none());
    let all = all.filter(|it| layout.raw().outranking(it.attr()).is_none());
    let all = all.map(|it| (it.written(), (it.shape().id(), it.field().clone())));
    let follows_origin = |write: Priority, (shape, _): &Place| {
        let origin = layout.raw().attr_of(*shape, &loft_layout::Field::origin());
        origin.is_some_and(|it| layout.raw().solver().written(it).1 < write)
    };
    all.filter(|(write, place)| !is_first_value(*write, place) || follows_origin(*write, place)).collect()
}

/// An edit names each source before it, and each of its own writes, that is no source after it. It leaves out only
/// those that their own writer has replaced.
pub fn check_names(edit: &Edit, before: &BTreeMap<Priority, Place>, after: &Layout) {
    let mut fallen = before.clone();
    fallen.extend(writes(edit).map(|(write, place, _)| (write, place)));
    let now = sources(after);
    fallen.retain(|write, _| !now.contains_key(write));
    let is_replaced = |write: Priority, place: &Place| {
        write.writer() == edit.writer && writes(edit).any(|it| it.0 > write && it.1 == *place)
    };
    let named = BTreeSet::from_iter(named(edit));
    // A mending puts frozen values back over work that nobody has chosen to give up.
    let mends = edit.ops.iter().any(|op| matches!(op, Op::Freeze(it) if it.mends().is_some()));
    let is_wiped = |write: &Priority, place: &Place| {
        mends && *write < edit.priority() && writes(edit).any(|it| it.1 == *place)
    };
    for (write, place) in fallen.iter().filter(|(write, place)| !is_wiped(write, place)) {
        assert!(named.contains(write) || is_replaced(*write, place), "{write:?} is not named in {edit:?}");
    }
    let deletes = edit.ops.iter().any(|op| matches!(op, Op::Delete { .. }));
    assert!(deletes || named.iter().all(|it| fallen.contains_key(it)), "{edit:?} names more than {fallen:?}");
}

fn names<'a>(run: &'a Run, edits: &'a [Edit], rulings: &'a [Ruling]) -> Names<'a> {
    let cuts = run.cuts.iter().map(|cut| cut.iter().filter_map(|&index| run.edit_at(index)).collect());
    Names::new(edits, rulings, cuts.collect())
}

/// Leaves out what has been given up after all, unless it was told.
fn settle_doubts(expected: &mut BTreeSet<Key>, names: &Names, open: &BTreeMap<Key, Entry>) {
    expected.retain(|key| open.contains_key(key) || !names.gives_up(key.priority()));
}

/// The keys of all that is lost, or was once spared, from the edits and the settled result alone.
fn plainly_lost(
    edits: &[Edit],
    rulings: &[Ruling],
    names: &Names,
    user: impl Fn(Writer) -> u64,
) -> BTreeSet<Key> {
    let picture = replay(edits, rulings);
    let is_rejected = |id| rulings.iter().flat_map(|it| it.verdicts.skipped()).any(|it| it == id);
    let (mut given_up, mut last, mut ties) = (BTreeSet::new(), BTreeMap::new(), Vec::new());
    for edit in edits {
        for (write, place, value) in writes(edit) {
            let held = last.entry((user(edit.writer), place)).or_insert((write, value));
            *held = if write > held.0 { (write, value) } else { *held };
        }
        for (id, op) in edit.parts() {
            match op {
                Op::Define { .. } | Op::Check { .. } => ties.push(id),
                Op::Freeze(freeze) if freeze.mends().is_none() && is_rejected(id) => ties.push(id),
                Op::Remove { constraint: tie, .. } | Op::Uncheck { check: tie } if !is_rejected(id) => {
                    given_up.insert(tie.resolve(edit.priority()));
                }
                _ => {}
            }
        }
    }
    // A deleted shape's value may show on the first that stands for it.
    let shown = |place: &Place| {
        picture.values.get(place).or_else(|| {
            let origin = Value::Text(format!("{:?}", place.0));
            let ((shape, _), _) =
                picture.values.iter().find(|(it, value)| it.1.is_origin() && **value == origin)?;
            picture.values.get(&(*shape, place.1.clone()))
        })
    };
    // A user's write to a shape that has come back replaces theirs to the deleted one.
    let origins = BTreeMap::from_iter(edits.iter().flat_map(Edit::parts).filter_map(|(at, op)| match op {
        Op::Write { shape, field, value: Value::Text(origin) } if field.is_origin() => {
            Some((shape.resolve(at.with_part(0)), loft_layout::parse_identity(origin)?))
        }
        _ => None,
    }));
    let all = last.clone();
    last.retain(|(user, (shape, field)), (write, _)| {
        let mut line = origins.iter().filter(|it| it.1 == origins.get(shape).unwrap_or(shape));
        picture.values.keys().any(|it| it.0 == *shape)
            || !line
                .any(|(&other, _)| all.get(&(*user, (other, field.clone()))).is_some_and(|it| it.0 > *write))
    });
    last.retain(|(_, place), (_, value)| shown(place) != Some(&value.or_empty(&place.1).shown()));
    ties.retain(|id| !picture.computes.contains_key(id) && !picture.checks.contains_key(id));
    let gone = last.into_values().map(|(write, _)| write).chain(ties);
    gone.filter(|id| !given_up.contains(id) && (!names.gives_up(*id) || names.was_spared(*id)))
        .map(Key::Work)
        .collect()
}

fn renamed(layout: &Layout) -> impl Iterator<Item = Key> {
    let shapes = layout.shapes().map(|it| (it.id(), it.name()));
    let ties = layout
        .constraints()
        .map(|it| (it.id(), it.name()))
        .chain(layout.checks().map(|it| (it.id(), it.name())));
    shapes.chain(ties).filter(|(_, name)| name.contains('~')).map(|(id, _)| Key::Name(id))
}

/// The entries that a record of these rows shows.
pub fn open_entries(rows: &[Row], layout: &Layout, user: impl Fn(Writer) -> u64) -> BTreeMap<Key, Entry> {
    let (mut open, mut graves) = (BTreeMap::<Key, Entry>::new(), BTreeMap::<Id, _>::new());
    let mut stakes = BTreeSet::new();
    for row in rows {
        match row {
            &Row::Staked { first, last, by } => {
                stakes.extend(open.range(Key::Work(first)..=Key::Work(last)).map(|it| (*it.0, by)))
            }
            Row::Withdrawn { by, .. } => stakes.retain(|it| it.1 != *by),
            Row::Lost(entry) => {
                let told = open.insert(entry.key(), (**entry).clone());
                assert!(
                    told.is_none() || matches!(entry.work, Work::Renamed { .. }),
                    "told twice: {entry:?}"
                );
            }
            Row::Buried(grave) => assert!(graves.insert(grave.shape.identity(), grave).is_none()),
            Row::Named { first, last } => {
                open.retain(|key, _| !(Key::Work(*first)..=Key::Work(*last)).contains(key))
            }
            Row::Wrote { shape, field, write } => open.retain(|_, entry| {
                let is_there = matches!(&entry.work, Work::Write { shape: on, field: at, .. }
                    if on.identity() == *shape && at == field);
                !(is_there && entry.id < *write && user(entry.loser()) == user(write.writer()))
            }),
            Row::Rejected(_)
            | Row::Tied(_)
            | Row::Untied { .. }
            | Row::OnLine(_)
            | Row::WroteOnLine { .. } => {}
            Row::Replaced(_) | Row::ReplacedTooMuch => {}
            Row::Closed { .. } => unreachable!("nobody closes an entry here"),
        }
    }
    stakes.iter().for_each(|it| _ = open.remove(&it.0));
    for entry in open.values_mut() {
        entry.shapes().iter().filter_map(|it| graves.get(it)).for_each(|grave| entry.recognise(grave));
    }
    open.retain(|_, entry| !entry.is_moot(layout));
    open
}

/// The open entries, which must be those of the plain rule.
pub fn check_record(run: &Run) -> BTreeMap<Key, Entry> {
    let ((edits, rulings), settled) = (run.edits_and_rulings(), run.trailing.layout());
    let open = open_entries(&run.rows, settled, Writer::get);
    let names = names(run, &edits, &rulings);
    let mut expected = plainly_lost(&edits, &rulings, &names, Writer::get);
    settle_doubts(&mut expected, &names, &open);
    expected.extend(renamed(settled));
    assert_eq!(BTreeSet::from_iter(open.keys().copied()), expected);
    open
}

#[test]
fn the_record_and_each_running_copy_come_to_the_plain_rule_however_the_edits_arrive() {
    let (mut kinds, mut compared, mut spared) = ([0; 4], 0, 0);
    for seed in seeds(600) {
        let (mut run, overdue) = converge(seed, Mix::Plain);
        assert!(
            run.rows == play(seed, Mix::Plain, false).0.rows,
            "seed {seed}: a checkpoint changes the rows"
        );
        let open = check_record(&run);
        compared += usize::from(overdue > 0);
        for entry in open.values() {
            kinds[match entry.work {
                Work::Write { .. } => 0,
                Work::Tie { .. } => 1,
                Work::Rejected { .. } | Work::Unfrozen(_) => 2,
                Work::Renamed { .. } => 3,
                Work::Ousted { .. } => unreachable!("no identity is shared here"),
            }] += 1;
            assert!(
                entry.winner.is_some() || matches!(entry.work, Work::Rejected { .. } | Work::Unfrozen(_)),
                "{entry:?}"
            );
            assert!(entry.shape().is_none_or(|shape| shape.name.starts_with('S')), "{entry:?}");
            assert!(entry.sure || run.retention.total_bytes < u64::MAX, "{entry:?}");
        }
        // A running copy cannot tell whether a name counts, and leaves all that is named to the record.
        let all_named = BTreeSet::from_iter(run.edits_and_rulings().0.iter().flat_map(named).map(Key::Work));
        spared += open.keys().filter(|key| all_named.contains(key)).count();
        for (writer, copy) in (1..).zip(&mut run.copies[1..]) {
            while copy.provisional.is_due() {
                copy.provisional.look(&mut copy.layout, 6);
            }
            let own = open.keys().copied().filter(|key| key.priority().writer().get() == writer);
            let own = own.filter(|key| !all_named.contains(key));
            let found = copy.provisional.entries().map(Entry::key);
            assert_eq!(Vec::from_iter(found), Vec::from_iter(own), "seed {seed}, writer {writer}");
        }
    }
    println!("writes, ties, rejections and renamings: {kinds:?}; named in vain: {spared}");
    assert!(compared > 0 && spared > 0 && kinds.iter().all(|&count| count > 0));
}

#[test]
fn at_level_7_the_rows_let_the_record_tell_which_writers_are_one_user() {
    for seed in seeds(200) {
        let (run, _) = converge(seed, Mix::Level7);
        check_record(&run);
        check_two_writers_of_one_user(&run);
    }
}

/// Of a write from before the oldest edits that are kept, nothing can say whether its user wrote again. Its entry is not sure.
fn check_two_writers_of_one_user(run: &Run) {
    let ((edits, rulings), user) = (run.edits_and_rulings(), |writer: Writer| writer.get() / 2);
    let names = names(run, &edits, &rulings);
    let mut expected = plainly_lost(&edits, &rulings, &names, user);
    let mut open = open_entries(&run.rows, run.trailing.layout(), user);
    settle_doubts(&mut expected, &names, &open);
    open.retain(|key, entry| matches!(key, Key::Work(_)) && (entry.sure || expected.contains(key)));
    assert_eq!(BTreeSet::from_iter(open.into_keys()), expected);
}
