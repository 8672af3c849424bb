//! Edits as they travel and are stored.

use std::collections::BTreeMap;
use std::sync::Arc;

use loft_solver::MAX_TEXT_BYTES;
use serde::{Deserialize, Serialize};

use crate::bounds::{Bounds, MAX_DECODED_BYTES, clipped, is_light, take};
use crate::{
    Closing, Field, Freeze, Gesture, Id, Key, Post, Priority, Remarks, Run, Subject, Template, Thaw, Value,
    Writer,
};

/// The largest encoded edit. An import is one edit.
pub const MAX_EDIT_BYTES: usize = 512 << 20;
/// The most ops that an edit has numbers for, counting from its [start](Op::Start).
pub const MAX_OPS: usize = (1 << 24) - 1;
/// The longest id, kind or attribute name.
pub const MAX_NAME_BYTES: usize = 512;

pub(crate) const PARTS_PER_OP: u32 = Priority::PARTS_PER_OP;

/// Fewer ops stay plain, in which form the feed finds most likeness between one edit and the next.
const PACK_FROM_OPS: usize = 10;
/// Comes before [packed](crate::packed) ops. No zlib stream starts with it.
pub(crate) const PACKED: u8 = 1;

/// The latest time that an edit may have, which leaves the clock room to count on.
pub const LATEST_TIME: u64 = Priority::MAX_TIME - (1 << 48);

/// Bytes that are not what they should be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// Written by a release that this one does not know.
    #[error("the snapshot has format version {0}, which this release cannot read")]
    Version(u8),
    /// Cut short or garbled.
    #[error("the data is damaged: {0}")]
    Encoding(#[from] postcard::Error),
    /// Readable, but against the rules.
    #[error("the data is not valid: {0}")]
    Invalid(&'static str),
}

/// An error with a reason, unless a condition holds.
#[inline]
pub fn require(condition: bool, otherwise: &'static str) -> Result<(), DecodeError> {
    if condition { Ok(()) } else { Err(DecodeError::Invalid(otherwise)) }
}

/// Whether a text is neither empty nor too long for a name.
pub fn is_name(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len())
}

/// A priority as an edit carries it: short if it lies in that same edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ref(pub(crate) Priority);

impl Ref {
    /// A reference to a priority, from within an edit.
    #[inline]
    pub fn new(target: Priority, edit: Priority) -> Self {
        Self(if target.with_part(0) == edit { Priority::default().with_part(target.part()) } else { target })
    }

    /// The priority meant, given [`Edit::priority`].
    #[inline]
    pub fn resolve(self, edit: Priority) -> Priority {
        if self.0.time() == 0 { edit.with_part(self.0.part()) } else { self.0 }
    }
}

/// Where a removal's author saw the attribute that it frees.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedKeep {
    /// The attribute's shape.
    pub shape: Ref,
    /// Which attribute.
    pub field: Field,
    /// Its value.
    pub value: Value,
    /// The wish that the keep ranks just above.
    pub above: Ref,
}

/// One step of an edit. A later op outranks an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum Op {
    /// Writes an attribute, adding it to the shape if it is new.
    Write { shape: Ref, field: Field, value: Value },
    /// Makes a shape, with a value for each of its kind's standard fields.
    Create {
        name: Box<str>,
        kind: Box<str>,
        #[serde(deserialize_with = "clipped")]
        values: Box<[Value]>,
    },
    /// States an equation's form, for the definitions after it.
    Template(Box<Template>),
    /// Defines a constraint: the edit's template of that number, with its shapes and constant.
    Define {
        name: Box<str>,
        template: u32,
        #[serde(deserialize_with = "clipped")]
        shapes: Box<[Ref]>,
        gap: i64,
    },
    /// Removes a constraint. There is a keep if the author saw it active.
    Remove { constraint: Ref, keep: Option<Box<CarriedKeep>> },
    /// Deletes a shape, and every constraint and check that still names it.
    Delete { shape: Ref },
    /// Says that the author has had the rejection of one of its definitions.
    Heard { constraint: Ref },
    /// Adds a check: its template, with its shapes and constant.
    Check {
        name: Box<str>,
        rule: Box<Template>,
        #[serde(deserialize_with = "clipped")]
        shapes: Box<[Ref]>,
        gap: i64,
    },
    /// Removes a check.
    Uncheck { check: Ref },
    /// Only in edits from before release 0.4.0, for the history to read. It says that the author had seen a write that
    /// is `age_us` older, and whose writer and op give `tag`.
    Saw { age_us: u64, tag: u8 },
    /// As the first op, numbers the ops from `at` and not from 0. That keeps their priorities, and so the identities
    /// of what they make, clear of those in another edit with the same writer and time.
    Start { at: u32 },
    /// Says which gesture the edit belongs to.
    Gesture(Gesture),
    /// Names the writes that the edit has made cease to be sources in its author's sight, its own too, and the checks that
    /// go with the shapes that it deletes. It leaves out a write that its own writer has replaced. See `loft_settlement::lost`.
    Names(#[serde(deserialize_with = "clipped")] Box<[Run]>),
    /// Closes an entry of lost work.
    Close { key: Key, closing: Closing },
    /// Says that the writes after it are no change that its author means for their shapes. An undo makes such writes to
    /// turn constraints back the way that they flowed. Only the history reads this.
    Incidental,
    /// Says that the edit reads an attribute which nobody had written, and which its author had only by a constraint.
    Given { shape: Ref, field: Field, by: Ref },
    /// Pins the values of some shapes.
    Freeze(Arc<Freeze>),
    /// Ends a freeze. What it writes has the priorities after its own, so its edit does nothing else.
    Thaw(Arc<Thaw>),
    /// Says what its author meant by the edit.
    Intent(crate::Intent),
    /// Makes a post.
    Post(Post),
    /// Ends a post, if it has that name.
    Unpost { post: Ref, name: Arc<str> },
    /// As the last op, says what some of the others stand or fall with. It needs level 7.
    Provisos(Box<[crate::Proviso]>),
    /// Says of an undo's next so many writes which edit had chosen the values that they bring back. Only release 0.5.0
    /// says this and the next, and only a cut of level 7 reads them.
    Returns { writes: u32, chosen: Priority },
    /// Says that an undo takes back its writer's edits after a time. `heard` has the last edit of each colleague who has
    /// been heard from since.
    Undoes { since_us: u64, heard: Box<[Priority]> },
    /// Says that from its edit's time on, a name shows only the later of a number and a text. The first edit to write a further
    /// attribute at level 8 has it. So has the first to change a layout that has a freeze, since it also has a mending's ties wait.
    OneValue,
    /// Says that its author had so many rulings, and so all the edits that those have cut. It needs level 8.
    HadRulings(u64),
    /// Says that some attributes count from now on. It needs level 8.
    TurnOn(crate::Reading),
}

/// The most colleagues that an [`Op::Undoes`] lists.
const MAX_HEARD: usize = 64;

/// The pattern of the ops that only say something about their whole edit. Applying one does nothing.
#[macro_export]
macro_rules! note_op {
    () => {
        $crate::Op::Saw { .. }
            | $crate::Op::Gesture(_)
            | $crate::Op::Intent(_)
            | $crate::Op::Names(_)
            | $crate::Op::Provisos(_)
            | $crate::Op::Returns { .. }
            | $crate::Op::Undoes { .. }
            | $crate::Op::Close { .. }
            | $crate::Op::HadRulings(_)
    };
}

/// The pattern of those, and of the other ops that no request asks for. An edit that is made again gets its own.
///
/// Whatever copies edits names every other kind, so that a new one cannot be dropped in silence.
#[macro_export]
macro_rules! attendant_op {
    () => {
        $crate::note_op!()
            | $crate::Op::Heard { .. }
            | $crate::Op::Start { .. }
            | $crate::Op::Incidental
            | $crate::Op::OneValue
            | $crate::Op::Given { .. }
    };
}

/// Whether just one of some ops changes a layout.
pub fn does_one_thing(ops: &[Op]) -> bool {
    let is_note = |op: &&Op| {
        matches!(op, Op::Start { .. } | Op::Gesture(_) | Op::Names(_) | Op::Heard { .. } | Op::HadRulings(_))
    };
    ops.iter().filter(|op| !is_note(op)).count() == 1
}

impl Op {
    /// If its author is owed a verdict, what that is about, and the id or name of that.
    #[inline]
    pub fn subject(&self) -> Option<(Subject, &str)> {
        match self {
            Self::Define { name, .. } => Some((Subject::Constraint, name)),
            Self::Freeze(freeze) if !freeze.loosens() => Some((freeze.subject(), &freeze.sign.name)),
            Self::Thaw(thaw) => Some((Subject::Thaw, &thaw.name)),
            _ => None,
        }
    }

    #[inline]
    fn is_valid(&self, time: u64) -> bool {
        let past = |target: &Ref| target.0.time() < time;
        let fits = |value: &Value| !matches!(value, Value::Text(text) if text.len() > MAX_TEXT_BYTES);
        match self {
            Self::Write { shape, field, value } => {
                past(shape) && fits(value) && (shape.0.time() == 0 || !field.is_origin())
            }
            Self::Create { name, kind, values } => {
                is_name(name)
                    && is_name(kind)
                    && values.len() == Field::standard(kind).len()
                    && values.iter().all(fits)
            }
            Self::Template(_) | Self::Saw { .. } | Self::Start { .. } | Self::Gesture(_) => true,
            Self::Names(runs) => {
                runs.len() <= crate::names::MAX_RUNS && runs.iter().all(|run| past(&run.first))
            }
            Self::Close { .. } | Self::Incidental | Self::Intent(_) | Self::Provisos(_) => true,
            Self::OneValue | Self::HadRulings(_) | Self::TurnOn(_) => true,
            Self::Returns { chosen, .. } => chosen.time() < time,
            Self::Undoes { heard, .. } => heard.len() <= MAX_HEARD,
            Self::Given { shape, by, .. } => past(shape) && past(by),
            Self::Freeze(freeze) => freeze.is_valid(time),
            Self::Thaw(thaw) => thaw.is_valid(time),
            Self::Post(post) => post.is_valid(),
            Self::Unpost { post, name } => past(post) && is_name(name),
            Self::Define { name, shapes, gap, .. } | Self::Check { name, shapes, gap, .. } => {
                is_name(name) && shapes.iter().all(past) && loft_solver::in_range(*gap)
            }
            Self::Remove { constraint, keep } => {
                past(constraint)
                    && keep.iter().all(|keep| past(&keep.shape) && past(&keep.above) && fits(&keep.value))
            }
            Self::Delete { shape: one } | Self::Heard { constraint: one } | Self::Uncheck { check: one } => {
                past(one)
            }
        }
    }
}

/// An atomic change, identified by its writer and number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    /// Who made it.
    pub writer: Writer,
    /// Its place among the writer's edits, from 1.
    pub seq: u64,
    /// Hybrid logical time in microseconds: later than all that its author had applied.
    pub time: u64,
    /// What it does, in order.
    pub ops: Vec<Op>,
}

/// The number of the first of an edit's ops.
pub fn start_of(ops: &[Op]) -> usize {
    if let Some(&Op::Start { at }) = ops.first() { at as usize } else { 0 }
}

/// The priority of op number `index` in an edit.
pub fn op_priority(edit: Priority, index: usize) -> Priority {
    edit.with_part(index as u32 * PARTS_PER_OP)
}

impl Edit {
    /// Its priority, with part 0.
    pub fn priority(&self) -> Priority {
        Priority::new(self.time, self.writer.0, 0)
    }

    /// Each op with its priority, which is also the identity of whatever it makes.
    pub fn parts(&self) -> impl Iterator<Item = (Priority, &Op)> {
        (start_of(&self.ops)..).zip(&self.ops).map(|(index, op)| (op_priority(self.priority(), index), op))
    }

    /// What it needs verdicts on: the constraints that it defines, and its freezes and thaws.
    pub fn definitions(&self) -> impl Iterator<Item = Id> {
        self.parts().filter(|(_, op)| op.subject().is_some()).map(|(id, _)| id)
    }

    /// The other edits whose shapes, constraints or checks it names: for each writer, the time of the latest. Its effect
    /// depends on whether they come first, so a server takes it only once it has them.
    pub fn named_edits(&self) -> Vec<(Writer, u64)> {
        let (mut latest, mut last) = (BTreeMap::new(), Id::default());
        for id in self.names().filter(|id| std::mem::replace(&mut last, id.with_part(0)) != last) {
            let time = latest.entry(Writer(id.writer_number())).or_default();
            *time = id.time().max(*time);
        }
        latest.into_iter().collect()
    }

    /// The shapes, constraints and checks of other edits that it names.
    pub fn names(&self) -> impl Iterator<Item = Id> {
        let refs = self.ops.iter().flat_map(|op| {
            let (one, more): (_, &[Ref]) = match op {
                Op::Write { shape: one, .. }
                | Op::Delete { shape: one }
                | Op::Uncheck { check: one }
                | Op::Unpost { post: one, .. }
                | Op::Given { by: one, .. } => (Some(one), &[]),
                Op::Define { shapes, .. } | Op::Check { shapes, .. } => (None, shapes),
                Op::Freeze(freeze) => (freeze.whole.as_ref(), &freeze.shapes),
                Op::Thaw(thaw) => (None, &thaw.ended),
                Op::Remove { constraint, keep } => {
                    (keep.as_ref().map(|keep| &keep.shape), std::slice::from_ref(constraint))
                }
                Op::Create { .. }
                | Op::Post(_)
                | Op::Template(_)
                | Op::Heard { .. }
                | Op::Start { .. }
                | crate::note_op!()
                | Op::OneValue
                | Op::TurnOn(_)
                | Op::Incidental => (None, &[]),
            };
            one.into_iter().chain(more)
        });
        refs.map(|target| target.0).filter(|id| id.time() > 0)
    }

    /// Whether a verdict or a correction may follow it.
    pub fn needs_settling(&self) -> bool {
        self.ops.iter().any(|op| {
            matches!(op, Op::Remove { .. } | Op::Delete { .. } | Op::Freeze(_) | Op::Provisos(_))
                || op.subject().is_some()
        })
    }

    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        let packed = (self.ops.len() >= PACK_FROM_OPS)
            .then(|| crate::packed::pack(&self.ops, self.heading_for(Some(PACKED))))
            .filter(|bytes| is_light(&self.ops, bytes.len()));
        match packed {
            Some(packed) if packed.len() < crate::deflated::DEFLATE_FROM_BYTES => packed,
            _ => {
                let plain = postcard::to_io(self, Vec::with_capacity(64)).expect("a vector takes any bytes");
                let other = crate::deflated::deflate(self, &plain).unwrap_or(plain);
                packed.filter(|it| it.len() < other.len()).unwrap_or(other)
            }
        }
    }

    /// What comes before ops that are not plain: a count of none, and the byte that names their form.
    pub(crate) fn heading_for(&self, form: Option<u8>) -> Vec<u8> {
        let mut heading = Self { ops: Vec::new(), ..*self }.encode();
        heading.extend(form);
        heading
    }

    /// Reads and checks an edit that has been saved, or that this program made.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::decode_within(bytes, Bounds::Saved)
    }

    /// Reads and checks an edit that is offered for saving. It stops as soon as that is past a limit.
    pub fn decode_new(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::decode_within(bytes, Bounds::New { decoded_bytes: MAX_DECODED_BYTES })
    }

    fn decode_within(mut bytes: &[u8], bounds: Bounds) -> Result<Self, DecodeError> {
        require(bytes.len() <= MAX_EDIT_BYTES, "the edit is over 512 MiB")?;
        let length = bytes.len();
        let (marked, seq, time, count) = take(&mut bytes)?;
        let ops = match (count, bytes) {
            (0, [PACKED, ops @ ..]) => crate::packed::unpack(ops, bounds.for_length(length))?,
            (0, [_, ..]) => crate::deflated::inflate(bytes, bounds)?,
            _ => bounds.read_ops(count, bytes)?,
        };
        let edit = Self { writer: Writer(marked).unmarked(), seq, time, ops };
        edit.validate().map(|()| edit)
    }

    /// Reads only the writer, number and time of an encoded edit.
    pub fn heading(bytes: &[u8]) -> Result<(Writer, u64, u64), DecodeError> {
        let (marked, seq, time) = postcard::take_from_bytes(bytes)?.0;
        Ok((Writer(marked).unmarked(), seq, time))
    }

    /// The [slot](Remarks::journal_slot), if an encoded edit has one.
    pub fn journal_slot(bytes: &[u8]) -> Option<usize> {
        Remarks::of(bytes).journal_slot
    }

    /// Checks all that can be checked without a layout.
    pub fn validate(&self) -> Result<(), DecodeError> {
        require(self.writer == Writer::from_random(self.writer.0), "the edit's writer is out of range")?;
        require((1..1 << 62).contains(&self.seq), "the edit's number is out of range")?;
        require((1..=LATEST_TIME).contains(&self.time), "the edit's time is out of range")?;
        require(
            start_of(&self.ops).saturating_add(self.ops.len()) <= MAX_OPS,
            "the edit has too many parts",
        )?;
        require(
            self.ops.iter().all(|op| {
                op.is_valid(self.time) && (!matches!(op, Op::Thaw(_)) || does_one_thing(&self.ops))
            }),
            "the edit is past a limit or names the future",
        )
    }
}
