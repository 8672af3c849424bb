//! Reading one shape's history.
//!
//! Changes are listed by priority, which is the order in which they count, whenever they arrived. So the answer is a
//! function of the set of edits, and is the same on every server that has them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use loft_layout::raw::{CURTAIN, RAISED};
use loft_layout::{Field, Id, Priority, Role, Value, identity_in};

use crate::History;
use crate::history::State;
use crate::rows::{Fact, Key, Legacy, Row, Rule};
use crate::segment::Detail;
use crate::sightings::Sightings;
use crate::writes::{Context, Roles, Writes};

/// The most changes in one answer.
pub const MAX_CHANGES: usize = 10_000;

/// Pairs of a shape and one of its constraints or checks.
type Unended = Vec<(Id, Id)>;

/// Which changes to list.
#[derive(Clone, Debug)]
pub struct Question {
    /// Every shape that was ever given this id is included, with the others of its line.
    pub name: String,
    /// So is this one, which shows the id now.
    pub shape: Option<Id>,
    /// Only changes from before this time.
    pub before_us: u64,
    /// The newest so many, and any others of the last one's microsecond.
    pub limit: usize,
    /// Whether each gesture counts as one change, and a cancelled one as none.
    pub fold: bool,
}

/// A shape's changes, the newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Answer {
    /// Whether any shape has had the id.
    pub is_known: bool,
    /// The changes.
    pub changes: Vec<Change>,
    /// Whether there are earlier ones.
    pub has_more: bool,
    /// Edits up to this time may have been forgotten.
    pub forgotten_us: Option<u64>,
    /// Drags up to this time may have only their last frames.
    pub thinned_us: Option<u64>,
    /// Whether a shape is from before edits that format 1 forgot, so the ends of its constraints and checks from then
    /// may not be listed.
    pub may_lack_ends: bool,
    /// The constraints and checks that format 1 recorded, of which it knows no end or rejection. Format 1 could lose
    /// those, so only the layout can say whether they stand.
    pub unended: Unended,
}

/// What one edit did to a shape.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// When, and by which writer.
    pub at: Priority,
    /// The time of a drag's first frame, or else that of `at`. Earlier changes are those before it.
    pub from_us: u64,
    /// To which shape.
    pub shape: Id,
    /// That shape's origin.
    pub origin: Id,
    /// What its gesture was for.
    pub role: Role,
    /// What it did.
    pub event: Event,
}

/// A kind of change.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum Event {
    /// It made the shape, with these standard attributes.
    Created { kind: String, values: Vec<(Field, Value)> },
    /// It wrote attributes, as the last of so many edits in a drag. Those `standing` have not been written or named since.
    /// The `incidental` ones only chose which way constraints flow.
    Set {
        values: Vec<(Field, Value)>,
        edits: usize,
        overridden: Vec<Override>,
        standing: Vec<Field>,
        incidental: Vec<Field>,
    },
    /// It defined a constraint that names the shape. A rejected one has the reason in words.
    Defined { constraint: String, rejected: Option<String> },
    /// It removed such a constraint, whose id is known if its definition is still remembered.
    Removed { constraint: Option<String> },
    /// It added a check that names the shape.
    Checked { check: String, rejected: Option<String> },
    /// It removed such a check.
    Unchecked { check: String },
    /// It deleted the shape.
    Deleted,
}

/// A write whose value another writer's edit replaced, without having seen it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Override {
    /// The attribute.
    pub field: Field,
    /// The next write of it, or the deletion that beat it.
    pub by: Priority,
    /// Whether the records are too coarse to show that it had not been seen.
    pub may_be_seen: bool,
}

/// Whether a write that has given way was seen by whoever displaced it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sighting {
    /// An edit says so.
    Seen,
    /// No edit says so.
    Unseen,
    /// Format 1 did not record it.
    Unknown,
}

impl History {
    /// Lists changes, and counts the items of a vector that the list may lack. A peer's segment can come at any moment, so
    /// they are counted first.
    pub fn ask_within(&self, question: &Question, visible: &loft_wire::Vector) -> io::Result<(Answer, u64)> {
        let missing = self.missing(visible).count();
        Ok((self.ask(question)?, missing))
    }

    /// Lists changes.
    pub fn ask(&self, question: &Question) -> io::Result<Answer> {
        let mut state = self.lock();
        let mut named = state.find_all(vec![Key::name(&question.name)])?;
        named.retain(|row| matches!(&row.fact, Fact::Named(name) if **name == question.name));
        let mut shapes: BTreeSet<Id> = named.iter().map(|row| row.at).chain(question.shape).collect();
        if let Some(twin) = identity_in(&question.name).filter(|_| shapes.is_empty()) {
            let rows = state.find_all(vec![Key::Structure(twin)])?;
            let is_shape = rows.iter().any(|row| matches!(row.fact, Fact::Created { .. } | Fact::Deleted));
            shapes.extend(is_shape.then_some(twin));
        }
        let curtains = state.unraised_curtains()?;
        let is_hidden =
            |shape: Id| curtains.iter().any(|&it| it.writer_number() == shape.writer_number() && it <= shape);
        shapes.retain(|&shape| question.shape == Some(shape) || !is_hidden(shape));
        let origins = state.lines(&mut shapes)?;
        let legacy = state.legacy();
        let (mut changes, mut unended) = state.structure(&shapes)?;
        unended.retain(|(_, rule)| rule.time() <= legacy.until_us);
        let may_lack_ends = shapes.iter().any(|shape| shape.time() <= legacy.forgot_us);
        let newest_us = |detail| state.with_detail(detail).map(|(_, it)| it.footer.newest_us).max();
        let (forgotten_us, thinned_us) = (newest_us(Detail::Remains), newest_us(Detail::Thinned));
        let deletions = changes.iter().filter(|change| change.event == Event::Deleted);
        let deletions: BTreeMap<_, _> = deletions.map(|change| (change.shape, change.at)).collect();
        changes.retain(|change| change.at.time() < question.before_us);

        let limit = question.limit.clamp(1, MAX_CHANGES);
        let count = if question.fold { MAX_CHANGES } else { limit };
        let mut writes = Writes { before_us: question.before_us, count, ..Writes::default() };
        let keys: Vec<Key> = shapes.iter().copied().map(Key::Writes).collect();
        state.search(&keys, &mut writes)?;
        let cut_us = writes.cut_us;
        let sightings = Sightings { legacy, thinned_us, rows: state.sightings(writes.times_us())? };
        let edits = writes.rows.keys().chain(changes.iter().map(|it| &it.at)).chain(deletions.values());
        let roles = Roles::of(state.find_all(edits.map(|at| Key::Roles(at.writer_number())).collect())?);
        changes.iter_mut().for_each(|it| it.role = roles.role(it.at, None));
        changes.extend(writes.into_changes(&Context { deletions, sightings, roles: &roles }, question.fold));
        changes.iter_mut().for_each(|it| it.origin = origins.get(&it.shape).copied().unwrap_or(it.shape));
        changes.sort_by_key(|change| std::cmp::Reverse(change.at));

        // A page ends where no gesture is under way.
        let (mut kept, mut from_us) = (0, u64::MAX);
        while let Some(next) = changes.get(kept).filter(|it| kept < limit || it.at.time() >= from_us)
            && Some(next.at.time()) > cut_us
        {
            (kept, from_us) = (kept + 1, from_us.min(next.from_us));
        }
        let has_more = cut_us.is_some() || kept < changes.len();
        changes.truncate(kept);
        let is_known = !shapes.is_empty();
        Ok(Answer { is_known, changes, has_more, forgotten_us, thinned_us, may_lack_ends, unended })
    }

    /// The edits that may have reversed one of some changes, in order: each that takes one back, and each undo or redo of
    /// their writers.
    pub fn reversals_of(&self, changes: &BTreeSet<Priority>) -> io::Result<BTreeSet<Priority>> {
        let rows = self.lock().find_all(changes.iter().map(|it| Key::Roles(it.writer_number())).collect())?;
        let reverses = |row: &Row| match &row.fact {
            Fact::TakesBack(change) => changes.contains(change),
            Fact::Role(Some(gesture)) => matches!(gesture.role, Role::Undo | Role::Redo),
            _ => false,
        };
        Ok(rows.into_iter().filter(reverses).map(|row| row.at).collect())
    }

    /// For the last write of an attribute that now follows a constraint. `ties` has the other adjustable attributes of
    /// each constraint that could move it when it was written.
    pub fn sighting_of(&self, write: Priority, ties: &[Vec<(Id, Field)>]) -> io::Result<Sighting> {
        let mut state = self.lock();
        let (legacy, rows) = (state.legacy(), state.sightings([write.time()].into_iter())?);
        let sightings = Sightings { rows, legacy, thinned_us: None };
        if sightings.includes(write, u64::MAX) {
            return Ok(Sighting::Seen);
        }
        // If its edit went on to write all the others of a tie, it followed from the first. Edits name only those.
        let mut writes = Writes { before_us: write.time() + 1, count: 1, ..Writes::default() };
        let keys = BTreeSet::from_iter(ties.iter().flatten().map(|(shape, _)| Key::Writes(*shape)));
        state.search(&Vec::from_iter(keys), &mut writes)?;
        let later = writes.rows.values().flatten().filter(|row| row.at > write);
        let later = Vec::from_iter(later.filter(|row| row.at.with_part(0) == write.with_part(0)));
        let leads = |(shape, field): &(Id, Field)| {
            let mut rows = later.iter().filter(|row| row.key == Key::Writes(*shape));
            rows.any(|row| row.values().iter().any(|(it, _)| *it == field))
        };
        let is_spared = |(shape, field): &(Id, Field)| {
            writes.next.get(&(Key::Writes(*shape), field.name().into())).is_none_or(|&by| {
                by.at.writer_number() == write.writer_number()
                    || sightings.overriding(write, field, by, true).is_none()
            })
        };
        Ok(match ties.iter().any(|tie| !tie.is_empty() && tie.iter().all(|it| leads(it) && is_spared(it))) {
            true => Sighting::Seen,
            false if write.time() <= legacy.until_us => Sighting::Unknown,
            false => Sighting::Unseen,
        })
    }
}

/// The rows that have a key, of some that are in order.
pub(crate) fn under(rows: &[Row], key: Key) -> impl Iterator<Item = &Row> {
    rows[rows.partition_point(|row| row.key < key)..].iter().take_while(move |row| row.key == key)
}

pub(crate) trait Collector {
    fn take(&mut self, rows: Vec<Row>);
    /// Whether rows up to this time are of no use.
    fn is_past(&self, time_us: u64) -> bool;
}

impl Collector for Vec<Row> {
    fn take(&mut self, rows: Vec<Row>) {
        self.extend(rows);
    }

    fn is_past(&self, _: u64) -> bool {
        false
    }
}

impl State {
    pub fn legacy(&self) -> Legacy {
        let others = Legacy { until_us: self.doubted_us, ..Legacy::default() };
        self.segments.iter().map(|(_, it)| it.footer.legacy()).fold(others, Legacy::join)
    }

    /// What edits had seen of the writes of some times, as far as every server has recorded that.
    fn sightings(&mut self, times_us: impl Iterator<Item = u64>) -> io::Result<Vec<Row>> {
        let (mut rows, until_us) =
            (self.find_all(times_us.map(Key::Seen).collect())?, self.legacy().until_us);
        rows.retain(|row| row.at.time() > until_us);
        Ok(rows)
    }

    /// Collects the rows under some keys, which are in order, from the newest segment back.
    fn search(&mut self, keys: &[Key], into: &mut impl Collector) -> io::Result<()> {
        into.take(self.recent.find(keys)?);
        for (number, segment) in self.segments.clone().into_iter().rev() {
            if into.is_past(segment.footer.newest_us) {
                break;
            }
            match segment.find(keys) {
                Ok(rows) => into.take(rows),
                Err(error) => self.discard_if_damaged(number, error)?,
            }
        }
        Ok(())
    }

    fn find_all(&mut self, mut keys: Vec<Key>) -> io::Result<Vec<Row>> {
        let mut rows = Vec::new();
        keys.sort_unstable();
        keys.dedup();
        self.search(&keys, &mut rows)?;
        rows.sort_unstable();
        rows.dedup();
        Ok(rows)
    }

    /// The curtains of the imports that have not shown. What their writers made since was never in the layout.
    fn unraised_curtains(&mut self) -> io::Result<Vec<Id>> {
        let mut named = self.find_all(vec![Key::name(CURTAIN)])?;
        named.retain(|row| matches!(&row.fact, Fact::Named(name) if **name == *CURTAIN));
        let curtains = BTreeSet::from_iter(named.iter().map(|row| row.at));
        let (mut raisings, _) = self.structure(&curtains)?;
        raisings.retain(
            |it| matches!(&it.event, Event::Defined { constraint, rejected: None } if constraint == RAISED),
        );
        Ok(curtains.into_iter().filter(|&curtain| raisings.iter().all(|it| it.shape != curtain)).collect())
    }

    /// Adds the other shapes of their lines to some, and returns the origins of those that are not the first.
    fn lines(&mut self, shapes: &mut BTreeSet<Id>) -> io::Result<BTreeMap<Id, Id>> {
        let mut origins = BTreeMap::new();
        // A shape's key gives its origin, and an origin's gives all of its line.
        for _ in 0..2 {
            for Row { at, fact, .. } in self.find_all(shapes.iter().copied().map(Key::Line).collect())? {
                let Fact::Returns(origin) = fact else { continue };
                origins.insert(at, origin);
                shapes.extend([at, origin]);
            }
            if origins.is_empty() {
                break;
            }
        }
        Ok(origins)
    }

    /// Every change to some shapes that is not a write, and the listed rules that still stand by those.
    fn structure(&mut self, shapes: &BTreeSet<Id>) -> io::Result<(Vec<Change>, Unended)> {
        let rows = self.find_all(shapes.iter().copied().map(Key::Structure).collect())?;
        let rules: Vec<_> = rows.iter().filter_map(|row| Some((row.key, row.at, row.fact.rule()?))).collect();
        let related = rules.iter().flat_map(|(_, id, rule)| rule.others.iter().chain([id]));
        let related = self.find_all(related.chain(shapes).copied().map(Key::Structure).collect())?;
        // One deletion can end several.
        let mut events = BTreeMap::new();
        for (key, id, rule) in rules {
            let Key::Structure(shape) = key else { continue };
            events.extend(life_of(id, rule, shape, &related).map(|(at, event)| ((at, shape, id), event)));
        }
        for Row { key, at, fact } in rows {
            let Key::Structure(shape) = key else { continue };
            let subject = if let Fact::Removed(constraint) = fact { constraint } else { shape };
            let event = match fact {
                Fact::Created { kind, values } => {
                    let values = Field::standard(&kind).iter().cloned().zip(values).collect();
                    Event::Created { kind: kind.into(), values }
                }
                Fact::Removed(id) if !is_void(&related, id, at) => Event::Removed { constraint: None },
                Fact::Deleted => Event::Deleted,
                _ => continue,
            };
            events.entry((at, shape, subject)).or_insert(event);
        }
        let change = |((at, shape, _), event): ((Priority, Id, Id), Event)| Change {
            at,
            from_us: at.time(),
            shape,
            origin: shape,
            role: Role::Do,
            event,
        };
        let mut unended = BTreeSet::new();
        let mut ended = BTreeSet::new();
        for (&(_, shape, id), event) in &events {
            let is_start = matches!(
                event,
                Event::Defined { rejected: None, .. } | Event::Checked { rejected: None, .. }
            );
            if is_start { &mut unended } else { &mut ended }.insert((shape, id));
        }
        let unended = unended.difference(&ended).copied().collect();
        Ok((events.into_iter().rev().map(change).collect(), unended))
    }
}

fn is_void(rows: &[Row], constraint: Id, removal: Priority) -> bool {
    under(rows, Key::Structure(constraint)).any(|row| row.at == removal && row.fact == Fact::Void)
}

/// The definition and the ends of a shape's constraint or check. `rows` has those of all that it names, in order.
fn life_of(id: Id, rule: Rule, shape: Id, rows: &[Row]) -> impl Iterator<Item = (Priority, Event)> {
    let under = |id| under(rows, Key::Structure(id));
    let deletion = |&shape: &Id| under(shape).find(|row| row.fact == Fact::Deleted).map(|row| row.at);
    let (mut rejected, mut ends) = (None, Vec::new());
    for row in under(id) {
        match &row.fact {
            Fact::Rejected(message) => rejected = Some(message.clone()),
            _ if is_void(rows, id, row.at) => {}
            Fact::Removed(_) | Fact::Unchecked => ends.push(row.at),
            Fact::Outlived if ends.is_empty() => ends.push(row.at),
            _ => {}
        }
    }
    // It also goes with the first of its shapes to be deleted.
    let is_first =
        |at: &Priority| rejected.is_none() && ends.iter().chain(&deletion(&shape)).all(|end| at < end);
    ends.extend(rule.others.iter().filter_map(deletion).min().filter(is_first));
    let name = String::from(rule.name);
    let (start, end) = match rule.is_check {
        true => (Event::Checked { check: name.clone(), rejected }, Event::Unchecked { check: name }),
        false => {
            (Event::Defined { constraint: name.clone(), rejected }, Event::Removed { constraint: Some(name) })
        }
    };
    ends.into_iter().map(move |at| (at, end.clone())).chain((!rule.is_old).then_some((id, start)))
}
