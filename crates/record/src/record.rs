//! Writing a cut's rows into the record.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use loft_layout::{Id, Layout, Writer, WrittenBy};
use loft_settlement::lost::{BuriedTie, Entry, Grave, Key, Replaced, Row};
use loft_settlement::{Library, Trailing};
use serde::{Deserialize, Serialize};

use crate::entries::{InboxRow, Lot};
use crate::graves::Graves;
use crate::open::{Closed, Open, people_of};
use crate::series::Series;
use crate::staged::Staged;
use crate::untied::Untied;
use crate::{Changes, Error, Inboxes, Side, encode};

/// What the arbiter states with each cut, so that all servers keep the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// What cuts up to this time found has passed the retention.
    pub forgotten_us: u64,
    /// The most that the volumes may take, leaving out those of the inboxes. No entry is dropped for lack of room.
    pub budget_bytes: u64,
    /// The most of that for what gestures have replaced, which ordinary work adds to all the time.
    pub changes_bytes: u64,
    /// How much of a topic is held in memory before it is bound into volumes.
    pub run_bytes: u64,
}

/// What a series is about. New topics go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Topic {
    /// [`InboxRow`]s, by the writer who is told.
    Inboxes,
    /// [`Grave`]s, by their shape's identity. Those of shapes that shared one lie in one row.
    Graves,
    /// What each gesture [replaced](Changes), by the priority of its first edit.
    Changes,
    /// [`BuriedTie`]s, by their identity.
    Tied,
    /// Those of them that were [removed](Untied) as well, by their shape's.
    Untied,
}

/// The record, without its volumes' contents. Whoever has one must have all of those.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    topics: BTreeMap<Topic, Arc<Series>>,
    open: Open,
    /// Once it has begun, the time after which it has every rejection: settlement up to then did not write here.
    whole_after_us: Option<u64>,
}

/// A key that sorts as identities do.
pub(crate) fn key_of(id: Id) -> u128 {
    let per_time = (u128::from(Id::MAX_WRITER) + 1) * (u128::from(Id::MAX_PART) + 1);
    u128::from(id.time()) * per_time
        + u128::from(id.writer_number()) * (u128::from(Id::MAX_PART) + 1)
        + u128::from(id.part())
}

impl Record {
    /// The names of its volumes.
    pub fn volumes(&self) -> impl Iterator<Item = &String> {
        self.topics.values().flat_map(|series| series.volumes())
    }

    /// Tells a trailing copy that has just been rebased what it must know to go on with this record.
    pub fn brief(&self, trailing: &mut Trailing) {
        trailing.resume_contests(self.open.writes());
    }

    /// Roughly its size, without the volumes.
    pub fn size_bytes(&self) -> usize {
        self.topics
            .values()
            .map(|series| series.unbound_bytes as usize)
            .fold(self.open.size_bytes(), usize::saturating_add)
    }

    /// The form in which a backup holds it.
    pub fn encode(&self) -> Bytes {
        encode(self)
    }

    /// Reads that form.
    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        Ok(postcard::from_bytes(bytes)?)
    }

    /// The size of each of its [volumes](Self::volumes).
    pub fn volume_sizes(&self) -> impl Iterator<Item = u64> {
        self.topics.values().flat_map(|series| series.volume_sizes())
    }

    /// Notes that settlement has gone up to a time without writing here, as a rebase does.
    pub fn skip_to(&mut self, time_us: u64) {
        self.whole_after_us = self.whole_after_us.max(Some(time_us));
        Arc::make_mut(self.topics.entry(Topic::Changes).or_default()).break_off();
    }

    /// All inboxes, once settlement has come to a time.
    pub fn inboxes(&self, settled_us: u64) -> Inboxes {
        let series = self.topics.get(&Topic::Inboxes).cloned().unwrap_or_default();
        Inboxes { whole_after_us: self.whole_after_us.unwrap_or(settled_us).max(series.forgotten_us), series }
    }

    /// Takes the rows of the cut that has settled a layout over some times. Returns the writers whose inboxes it changes.
    ///
    /// The rule is a function of the set of edits, so a row closes an entry of its cut whichever comes first.
    pub fn write(
        &mut self,
        rows: Vec<Row>,
        layout: &Layout,
        times_us: Range<u64>,
        terms: Terms,
        library: &mut dyn Library,
    ) -> Result<BTreeSet<Writer>, Error> {
        let (bound_us, mut rejections) = (times_us.end, Vec::new());
        let mut staged = Staged::over(library);
        let library = &mut staged;
        self.whole_after_us.get_or_insert(if times_us.start == 0 { 0 } else { bound_us });
        let (mut entries, mut graves, mut closings) = (Vec::new(), Graves::default(), Vec::new());
        let (mut changes, mut tied, mut withdrawn) = (Vec::new(), Vec::new(), Vec::new());
        let (mut removers, mut on_lines) = (BTreeMap::new(), BTreeSet::new());
        for row in rows {
            match row {
                Row::Replaced(row) => changes.push((key_of(row.change), encode(&row))),
                Row::ReplacedTooMuch => {
                    Arc::make_mut(self.topics.entry(Topic::Changes).or_default()).break_off()
                }
                Row::Lost(entry) => entries.push(*entry),
                Row::Buried(grave) => graves.add(*grave),
                Row::Tied(ties) => tied.push(ties),
                Row::Untied { tie, by } => _ = removers.insert(tie, by),
                Row::OnLine(key) => _ = on_lines.insert(key),
                Row::Rejected(it) => rejections.push((it.id.writer(), InboxRow::Rejected(*it))),
                Row::Withdrawn { first, last, by } => withdrawn.push((first, last, by)),
                Row::Named { .. }
                | Row::Staked { .. }
                | Row::Wrote { .. }
                | Row::WroteOnLine { .. }
                | Row::Closed { .. } => closings.push(row),
            }
        }
        self.append(Topic::Changes, changes.into_iter(), bound_us, terms, library)?;
        self.graves(graves.vacated(), library)?.into_iter().for_each(|grave| graves.add(grave));
        let buried = graves.encoded().map(|(shape, body)| (key_of(shape), body));
        self.append(Topic::Graves, buried, bound_us, terms, library)?;
        let is_unknown = |shape: &Id| graves.of(*shape).is_empty() && layout.shape_with(*shape).is_none();
        let earlier = self.graves(entries.iter().flat_map(Entry::shapes).filter(is_unknown), library)?;
        earlier.into_iter().for_each(|grave| graves.add(grave));
        let rows = tied.into_iter().flat_map(|ties| Vec::from_iter(ties.iter()));
        self.append_any(Topic::Tied, rows.map(|it| (key_of(it.id), encode(&it))), bound_us, terms, library)?;
        let untied: Vec<BuriedTie> =
            self.find_all(Topic::Tied, removers.keys().map(|&it| key_of(it)), library)?;
        let rows = untied.iter().map(|tie| (key_of(tie.shape), encode(tie)));
        self.append_any(Topic::Untied, rows, bound_us, terms, library)?;
        let amended = self.amended_lots(&untied, &removers, library)?;
        let buried = entries.iter().flat_map(Entry::shapes).filter(|&it| !graves.of(it).is_empty());
        graves.take_out(&Untied::of(&self.find_all(Topic::Untied, buried.map(key_of), library)?));

        let (mut replaced, mut opened) = (Vec::new(), Vec::with_capacity(entries.len()));
        for (entry, grave) in entries.into_iter().flat_map(|entry| graves.readings(entry)) {
            replaced.extend(self.open.open(&entry, on_lines.contains(&entry.key()), bound_us));
            opened.push((entry, grave));
        }
        let mut last_of_each = Vec::from_iter(opened.iter().rev().map(|(entry, grave)| (entry, *grave)));
        last_of_each.sort_by_key(|it| it.0.key());
        last_of_each.dedup_by_key(|it| it.0.key());
        let closed = Vec::from_iter(closings.into_iter().flat_map(|row| self.close(row, layout)));
        let freed = withdrawn.into_iter().flat_map(|(first, last, by)| self.open.withdrawn(first, last, by));
        let freed = BTreeSet::from_iter(freed);
        let reopened = self.lots_of(&freed, library)?;
        let closing = |(writer, key, side): Closed| (writer, InboxRow::Closed(key, side));
        let lots = amended
            .into_iter()
            .chain(lots(last_of_each.into_iter()))
            .map(|(writer, lot)| (writer, InboxRow::Opened(lot)));
        let mut writers = BTreeSet::new();
        let rows = replaced
            .into_iter()
            .map(closing)
            .chain(lots)
            .chain(closed.into_iter().map(closing))
            .chain(reopened.into_iter().map(|(writer, lot)| (writer, InboxRow::Opened(lot))))
            .chain(rejections);
        let rows = rows.inspect(|&(writer, _)| _ = writers.insert(writer));
        let rows = rows.map(|(writer, row)| (writer.get().into(), encode(&row)));
        self.append(Topic::Inboxes, rows, bound_us, terms, library)?;
        self.keep_to(terms);
        staged.store(self.volumes())?;
        Ok(writers)
    }

    /// Takes the first steps of a long cut with this bound, before the rest of its rows.
    pub fn write_steps(
        &mut self,
        rows: &[Replaced],
        bound_us: u64,
        terms: Terms,
        library: &mut dyn Library,
    ) -> Result<(), Error> {
        let (mut staged, rows) =
            (Staged::over(library), rows.iter().map(|row| (key_of(row.change), encode(row))));
        self.append(Topic::Changes, rows, bound_us, terms, &mut staged)?;
        self.trim_changes(terms);
        Ok(staged.store(self.volumes())?)
    }

    /// The graves that it has of some shapes.
    pub fn graves(
        &self,
        shapes: impl IntoIterator<Item = Id>,
        library: &mut dyn Library,
    ) -> Result<Vec<Grave>, Error> {
        let Some(series) = self.topics.get(&Topic::Graves) else { return Ok(Vec::new()) };
        let found = series.find(shapes.into_iter().map(key_of).collect(), library)?;
        let mut graves = Vec::new();
        for mut body in found.iter().map(|body| &body[..]) {
            while !body.is_empty() {
                let grave;
                (grave, body) = postcard::take_from_bytes(body)?;
                graves.push(grave);
            }
        }
        Ok(graves)
    }

    /// What gestures have replaced, as far as it still has that.
    pub fn changes(&self) -> Changes {
        let series = self.topics.get(&Topic::Changes).cloned().unwrap_or_default();
        Changes { settled: series.count, series, unshelved: BTreeMap::new() }
    }

    fn find_all<T: serde::de::DeserializeOwned>(
        &self,
        topic: Topic,
        keys: impl Iterator<Item = u128>,
        library: &mut dyn Library,
    ) -> Result<Vec<T>, Error> {
        let keys = BTreeSet::from_iter(keys);
        let series = self.topics.get(&topic).filter(|_| !keys.is_empty());
        series.map_or(Ok(Vec::new()), |series| series.find_all(&keys, library))
    }

    /// The open entries whose graves have some ties, without those. They are sought among the removers' own, and among those
    /// of everybody who has lost a write to such a shape.
    fn amended_lots(
        &self,
        ties: &[BuriedTie],
        removers: &BTreeMap<Id, Writer>,
        library: &mut dyn Library,
    ) -> Result<Vec<(Writer, Lot)>, Error> {
        let writers = ties.iter().flat_map(|tie| self.open.losers_on(tie.shape).chain([removers[&tie.id]]));
        let (untied, mut amended) = (Untied::of(ties), BTreeMap::new());
        for row in self.find_all(Topic::Inboxes, writers.map(|it| it.get().into()), library)? {
            if let InboxRow::Opened(Lot { entries, grave: Some(mut grave), .. }) = row
                && untied.take_from(&mut grave)
            {
                amended.extend(entries.into_iter().map(|entry| (entry.key(), (entry, grave.clone()))));
            }
        }
        Ok(self.open_lots(amended.values().map(|(entry, grave)| (entry, Some(grave)))))
    }

    /// Some entries of earlier cuts, as they were last told.
    fn lots_of(&self, keys: &BTreeSet<Key>, library: &mut dyn Library) -> Result<Vec<(Writer, Lot)>, Error> {
        let (losers, mut told) = (keys.iter().map(|it| it.priority().writer().get().into()), BTreeMap::new());
        for row in self.find_all(Topic::Inboxes, losers, library)? {
            if let InboxRow::Opened(lot) = row {
                let entries = lot.into_entries().filter(|it| keys.contains(&it.entry.key()));
                told.extend(entries.map(|it| (it.entry.key(), it)));
            }
        }
        Ok(self.open_lots(told.values().map(|it| (&it.entry, it.grave.as_ref()))))
    }

    /// The lots of some entries, for those of their people who have them open.
    fn open_lots<'a>(
        &self,
        entries: impl Iterator<Item = (&'a Entry, Option<&'a Arc<Grave>>)>,
    ) -> Vec<(Writer, Lot)> {
        let mut lots = Vec::from_iter(lots(entries));
        lots.retain_mut(|(_, Lot { side, entries, .. })| {
            entries.retain(|entry| self.open.is_open(entry.key(), *side));
            !entries.is_empty()
        });
        lots
    }

    /// It begins no topic for nothing, since release 0.4.0 could not read the record then.
    fn append_any(
        &mut self,
        topic: Topic,
        rows: impl Iterator<Item = (u128, Bytes)>,
        time_us: u64,
        terms: Terms,
        library: &mut dyn Library,
    ) -> Result<(), Error> {
        let mut rows = rows.peekable();
        if rows.peek().is_none() { Ok(()) } else { self.append(topic, rows, time_us, terms, library) }
    }

    fn close(&mut self, row: Row, layout: &Layout) -> Vec<Closed> {
        match row {
            Row::Named { first, last } => self.open.named(first, last),
            Row::Staked { first, last, by } => self.open.staked(first, last, by),
            Row::Wrote { shape, field, write } => {
                self.open.wrote(shape, field, write, |on| on == shape || layout.shape_with(on).is_none())
            }
            Row::WroteOnLine { origin, field, write } => {
                self.open.wrote(origin, field, write, |on| layout.shape_with(on).is_none())
            }
            Row::Closed { key, closing, by } => self.open.closed(key, closing, by),
            _ => Vec::new(),
        }
    }

    fn append(
        &mut self,
        topic: Topic,
        rows: impl Iterator<Item = (u128, Bytes)>,
        time_us: u64,
        terms: Terms,
        library: &mut dyn Library,
    ) -> Result<(), Error> {
        Arc::make_mut(self.topics.entry(topic).or_default()).append(rows, time_us, terms.run_bytes, library)
    }

    /// Changes give way first, so that no amount of work costs a grave.
    fn trim_changes(&mut self, terms: Terms) {
        let others =
            self.topics.iter().filter(|(topic, _)| ![Topic::Inboxes, Topic::Changes].contains(topic));
        let left_bytes = terms.budget_bytes.saturating_sub(others.map(|(_, it)| it.bound_bytes()).sum());
        if let Some(changes) = self.topics.get_mut(&Topic::Changes) {
            while changes.bound_bytes() > left_bytes.min(terms.changes_bytes) {
                Arc::make_mut(changes).drop_oldest_run();
            }
        }
    }

    fn keep_to(&mut self, terms: Terms) {
        self.open.forget(terms.forgotten_us);
        self.topics.values_mut().for_each(|series| Arc::make_mut(series).forget(terms.forgotten_us));
        self.trim_changes(terms);
        let spare = self.topics.iter_mut().filter(|(topic, _)| **topic != Topic::Inboxes);
        let mut spare = Vec::from_iter(spare.map(|(_, series)| series));
        while spare.iter().map(|series| series.bound_bytes()).sum::<u64>() > terms.budget_bytes
            && let Some(largest) = spare.iter_mut().max_by_key(|series| series.bound_bytes())
        {
            Arc::make_mut(largest).drop_oldest_run();
        }
    }
}

/// Each writer's entries, with those about one deleted shape together.
fn lots<'a>(
    entries: impl Iterator<Item = (&'a Entry, Option<&'a Arc<Grave>>)>,
) -> impl Iterator<Item = (Writer, Lot)> {
    let place = |&(person, entry, grave): &((Writer, Side), &Entry, Option<&Arc<Grave>>)| {
        let about = grave.map_or(entry.id, |grave| grave.shape.identity());
        (person, grave.is_some(), about, entry.id.part() % Id::PARTS_PER_OP)
    };
    let told = entries.flat_map(|(entry, grave)| people_of(entry).map(move |person| (person, entry, grave)));
    let mut told = Vec::from_iter(told);
    told.sort_by_key(place);
    let mut told = told.into_iter().peekable();
    std::iter::from_fn(move || {
        let first @ ((writer, side), entry, grave) = told.next()?;
        let others = std::iter::from_fn(|| told.next_if(|it| place(it) == place(&first)));
        let entries = [entry].into_iter().chain(others.map(|it| it.1)).cloned().collect();
        Some((writer, Lot { side, entries, grave: grave.cloned() }))
    })
}

#[cfg(test)]
mod tests {
    use loft_authoring::Authoring;
    use loft_layout::{Gesture, Request, Role, Value};
    use loft_settlement::{Retention, Trailing};

    use super::*;

    fn replaced(record: &Record, library: &mut dyn Library) -> Vec<Replaced> {
        let sheaves = record.changes().stretches().into_iter().flatten();
        sheaves.flat_map(|it| it.steps(library).unwrap()).map(|step| step.row).collect()
    }

    #[test]
    fn each_drag_is_kept_once_a_cut_and_is_read_back_in_order_from_volumes_and_from_memory() {
        [1, 8, 20, 50].into_iter().for_each(drag_and_read_back);
    }

    fn drag_and_read_back(frames_a_cut: i64) {
        let (mut live, mut trailing, mut record) = (Layout::new(), Trailing::new(), Record::default());
        let (mut library, mut firsts) = (BTreeMap::new(), Vec::new());
        let terms = Terms { forgotten_us: 0, budget_bytes: 1 << 20, changes_bytes: 1 << 20, run_bytes: 500 };
        let retention = Some(Retention { total_bytes: 1 << 20, volume_bytes: 1 << 20 });
        let create = Request::Create { shape: "A".into(), kind: "box".into(), values: Vec::new() };
        trailing.add(live.author(Writer::from_random(1), 1, &create).unwrap().edit);
        for frame in 0..400 {
            let set = Request::Set { values: vec![("A.x".into(), Value::Number(frame))] };
            let request = set.in_gesture(Gesture { number: frame as u32 / 20, role: Role::Do });
            let edit = live.author(Writer::from_random(1), trailing.bound() + 2, &request).unwrap().edit;
            if frame % 20 == 0 {
                firsts.push(edit.priority());
            } else if frame % frames_a_cut == 0 {
                firsts.extend(firsts.last().copied());
            }
            let times_us = trailing.bound()..edit.time;
            trailing.add(edit);
            if (frame + 1) % frames_a_cut > 0 {
                continue;
            }
            let rows = trailing.cut(times_us.end, retention, &mut library).unwrap().rows;
            record.write(rows, trailing.layout(), times_us, terms, &mut library).unwrap();
        }
        let rows = replaced(&record, &mut library);
        assert_eq!(Vec::from_iter(rows[1..].iter().map(|it| it.change)), firsts);
        assert!(record.volumes().count() > 0);
    }

    #[test]
    fn a_long_cut_writes_only_the_volumes_that_are_kept() {
        let (mut live, mut trailing, mut record) = (Layout::new(), Trailing::new(), Record::default());
        let terms = Terms { forgotten_us: 0, budget_bytes: 1 << 20, changes_bytes: 5_000, run_bytes: 2_000 };
        let retention = Some(Retention { total_bytes: 1 << 20, volume_bytes: 1 << 20 });
        let create = Request::Create { shape: "A".into(), kind: "box".into(), values: Vec::new() };
        let set = |x| Request::Set { values: vec![("A.x".into(), Value::Number(x))] };
        for (time_us, request) in (1..).zip([create].into_iter().chain((0..2_000).map(set))) {
            trailing.add(live.author(Writer::from_random(1), time_us, &request).unwrap().edit);
        }
        let rows = trailing.cut(10_000, retention, &mut BTreeMap::new()).unwrap().rows;
        let mut library = BTreeMap::new();
        record.write(rows, trailing.layout(), 0..10_000, terms, &mut library).unwrap();
        assert_eq!(BTreeSet::from_iter(library.keys()), record.volumes().collect());
        assert!((1..1_000).contains(&replaced(&record, &mut library).len()));
    }

    #[test]
    fn a_cut_of_level_6_that_replaces_too_much_leaves_the_newest_rows_without_a_gap() {
        let (mut live, mut trailing, mut record) = (Layout::new(), Trailing::new(), Record::default());
        let terms =
            Terms { forgotten_us: 0, budget_bytes: 1 << 30, changes_bytes: 1 << 30, run_bytes: 1 << 20 };
        let create = Request::Create { shape: "A".into(), kind: "box".into(), values: Vec::new() };
        let label = |n| Request::Set { values: vec![("A.label".into(), Value::Text(format!("{n:16000}")))] };
        let (mut library, mut requests) = (BTreeMap::new(), [create].into_iter().chain((0..).map(label)));
        for times_us in [0..10, 10..4_500] {
            for (time_us, request) in times_us.clone().zip(&mut requests) {
                trailing.add(live.author(Writer::from_random(1), time_us + 1, &request).unwrap().edit);
            }
            trailing.record_as_at_level_6();
            let rows = trailing.cut(times_us.end, None, &mut library).unwrap().rows;
            assert!(rows.len() < 1_000);
            record.write(rows, trailing.layout(), times_us, terms, &mut library).unwrap();
        }
        let rows = replaced(&record, &mut library);
        let times_us = Vec::from_iter(rows.iter().map(|it| it.change.time()));
        assert_eq!(times_us, Vec::from_iter(times_us[0]..=4_500));
    }
}
