//! A step, and its stored form: JSON, deflated, in base 64.

use std::collections::BTreeSet;
use std::io::Read;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use flate2::Compression;
use flate2::bufread::DeflateEncoder;
use loft_layout::{
    Field, Handle, Id, Layout, MAX_POST_BYTES, Piece, Reason, Refusal, ShapeView, Sign, Value,
};
use serde::{Deserialize, Serialize};

use crate::outset::Outset;
use crate::ranks::Ranking;
use crate::reader::{MAX_STEP_BYTES, Size};
use crate::seen::Seen;

/// One edit or one drag. It never changes once it is posted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Step {
    /// The name of its post.
    #[serde(skip)]
    pub name: String,
    #[serde(skip)]
    pub size: Size,
    /// By its author's clock, and later than all that they had seen. It gives what the step makes the same identities in every view.
    pub time_us: u64,
    /// The steps that its author had. Without it, they had all the earlier ones.
    pub seen: Option<Seen>,
    /// The live edits that they had, if there was no such step.
    pub outset: Option<Outset>,
    /// They had none from this time on. Without it, that is its own time.
    pub live_us: Option<u64>,
    pub parts: Vec<Part>,
    /// Those of shelved edits. Only publishing makes them, after all else.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub freezes: Vec<(Sign, Vec<Shape>)>,
    /// In order. They are no part, so that a program at level 7 can read the step.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rankings: Vec<Ranking>,
    /// The places of the parts that are of one edit with the part before.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub joined: BTreeSet<usize>,
}

/// A run of requests of one kind.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Part {
    Create(Vec<Piece>),
    /// Constraints and checks.
    Tie(Vec<Piece>),
    Untie(Vec<Piece>),
    /// Each with its [print](print_of) in the live layout, if that had it.
    Delete(Vec<(Shape, Option<u64>)>),
    /// As in one `set`.
    Write(Vec<Write>),
    /// The terms that may give way to the constraints before it. They are only compared.
    Pulled(Vec<Write>),
    /// Something that a person must read before publishing.
    Caution(String),
}

/// The id that a shape had, and its origin. A double goes by its own identity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Shape(pub String, pub Id);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Write {
    pub shape: Shape,
    pub field: Field,
    pub value: Value,
    /// What its author saw there, unless that hid a live value.
    pub replaced: Option<Value>,
    /// For the first of a `set`, the writes to locked numbers beside it. They are kept apart, since a program at level 7 would ask
    /// about each.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub locked: Vec<Locked>,
}

/// A write that moves nothing by itself. It decides which lever the next write to its attribute goes through to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Locked {
    pub line: Id,
    pub field: Field,
    /// What it came to, if it went through. No other value was ever seen.
    pub value: Option<Value>,
}

impl Write {
    pub fn new(shape: Shape, field: Field, value: Value, replaced: Option<Value>) -> Self {
        Self { shape, field, value, replaced, locked: Vec::new() }
    }

    fn locked_places(&self) -> impl Iterator<Item = (Id, &Field)> {
        self.locked.iter().map(|it| (it.line, &it.field))
    }
}

impl Shape {
    pub fn of(shape: ShapeView) -> Self {
        Self(shape.name().into(), line_of(shape))
    }
}

pub(crate) fn line_of(shape: ShapeView) -> Id {
    if shape.double_of().is_some() { shape.id() } else { shape.origin() }
}

pub(crate) fn find(layout: &Layout, line: Id) -> Option<ShapeView<'_>> {
    layout.shape_by(Handle::first(line))
}

/// The origins of a tie's shapes.
pub(crate) fn lines_of(tie: &Piece) -> BTreeSet<Id> {
    tie.shapes().iter().map(|it| it.1.origin).collect()
}

/// A hash of a shape's values, and of what its constraints and checks say.
pub(crate) fn print_of(shape: ShapeView) -> u64 {
    let mut ties =
        Vec::from_iter(shape.constraints().map(|it| it.eq()).chain(shape.checks().map(|it| it.rule())));
    ties.sort_unstable();
    let hash = blake3::hash(&serde_json::to_vec(&(shape.values(), ties)).expect("it is plain data"));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}

/// The same for somebody who had only some edits. It matches none if the shape has other work.
pub(crate) fn print_as_seen(shape: ShapeView, had: impl Fn(Id) -> bool) -> u64 {
    let ties = shape.constraints().map(|it| it.id()).chain(shape.checks().map(|it| it.id()));
    let mut work = shape.attributes().map(|it| it.written()).chain(ties);
    if work.all(had) { print_of(shape) } else { 0 }
}

impl Part {
    /// The shapes that it names.
    pub fn lines(&self) -> Vec<Id> {
        match self {
            Self::Create(pieces) | Self::Tie(pieces) | Self::Untie(pieces) => {
                pieces.iter().flat_map(lines_of).collect()
            }
            Self::Delete(shapes) => shapes.iter().map(|(shape, _)| shape.1).collect(),
            Self::Write(writes) | Self::Pulled(writes) => writes.iter().map(|it| it.shape.1).collect(),
            Self::Caution(_) => Vec::new(),
        }
    }
}

impl Step {
    pub fn writes(&self) -> impl DoubleEndedIterator<Item = &Write> {
        self.parts.iter().flat_map(|part| if let Part::Write(writes) = part { &writes[..] } else { &[] })
    }

    /// Adds a part, which may be of one edit with the last. The frames of a drag take one another's place.
    pub fn push(&mut self, mut part: Part, mut is_joined: bool) {
        if let (Some(Part::Write(earlier)), Part::Write(writes)) = (self.parts.last_mut(), &mut part) {
            let places = writes.iter().enumerate().map(|(at, it)| ((it.shape.1, it.field.clone()), at));
            let places = rustc_hash::FxHashMap::from_iter(places);
            let place_of = |write: &Write| places.get(&(write.shape.1, write.field.clone())).copied();
            // Where the writes of one `set` compete, those that were sources win. So it matters what was written before.
            if earlier.iter().map(place_of).eq((0..writes.len()).map(Some))
                && earlier.iter().zip(&*writes).all(|(old, new)| old.locked_places().eq(new.locked_places()))
            {
                writes
                    .iter_mut()
                    .zip(earlier)
                    .for_each(|(write, first)| write.replaced = first.replaced.take());
                self.parts.pop();
                is_joined &= self.joined.remove(&self.parts.len());
            }
        }
        self.joined.extend(is_joined.then_some(self.parts.len()));
        self.parts.push(part);
    }

    /// Notes its size too. Refuses one that could not be read again.
    pub fn encode(&mut self) -> Result<String, Refusal> {
        let (json, mut packed) = (serde_json::to_vec(self).expect("it is plain data"), Vec::new());
        self.size = Size::Exactly(json.len() as u64);
        if json.len() as u64 > MAX_STEP_BYTES {
            let most = MAX_STEP_BYTES >> 20;
            let message =
                format!("an edit on a branch holds at most {most} MiB, with the values that it replaces");
            return Err(Refusal::new(Reason::Limit, message));
        }
        if self.time_us >= crate::lay::MAX_TIME_US {
            return Err(Refusal::new(
                Reason::Limit,
                "a branch takes no edit that is dated after the year 2130",
            ));
        }
        DeflateEncoder::new(&json[..], Compression::new(3))
            .read_to_end(&mut packed)
            .expect("it is in memory");
        Ok(BASE64_STANDARD.encode(packed))
    }

    /// The bodies of as many steps as it takes to fit posts, in order. The last has its freezes.
    pub fn encode_in_pieces(mut self) -> Result<Vec<String>, Refusal> {
        let whole = self.encode();
        if whole.as_ref().is_ok_and(|body| body.len() <= MAX_POST_BYTES) {
            return whole.map(|body| vec![body]);
        }
        let parts = match &mut self.parts[..] {
            // The first value of a `set` is the strongest, so it comes last.
            [Part::Write(writes)] if writes.len() > 1 => {
                vec![Part::Write(writes.split_off(writes.len() / 2))]
            }
            [] | [_] => return whole.map(|body| vec![body]),
            _ => self.parts.drain(..self.parts.len() / 2).collect(),
        };
        let first = Self { time_us: self.time_us, outset: self.outset.clone(), parts, ..Self::default() };
        Ok([first.encode_in_pieces()?, self.encode_in_pieces()?].concat())
    }
}
