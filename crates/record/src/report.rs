//! Notices as people and scripts are told them: all that one person lost to one other on one shape is one report.

use std::collections::BTreeMap;

use loft_authoring::Restoration;
use loft_formats::{ObjectWriter, event};
use loft_layout::{
    Handle, Layout, Piece, Priority, Rejection, RelationKey, Value, Writer, WrittenBy, attribute_name,
};
use loft_settlement::lost::{Key, Shape, Thing, Work};

use crate::{OpenEntry, Side};

/// Some notices of one side that belong together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// Which of the two people it is for.
    pub side: Side,
    /// Its entries. One about a branch has none.
    pub keys: Vec<Key>,
    /// The latest op by its reader that had a part in it, if that is known.
    pub own_op: Option<Priority>,
    /// The other writer, if known.
    pub colleague: Option<Writer>,
    /// The time of the latest op that had a part in it.
    pub time_us: u64,
    /// `false` if the work may have been sent twice, and have been replaced knowingly in between.
    pub sure: bool,
    /// Whether it is a running copy's own finding, which the servers have yet to confirm.
    pub is_provisional: bool,
    /// What happened.
    pub matter: Matter,
    /// What would [bring the work back](Layout::restore). It is empty if nothing can.
    pub pieces: Vec<Piece>,
}

/// What a report is about.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Matter {
    /// Work on a shape fell to an edit whose author had not seen it.
    Lost {
        /// The shape's id: the one that it shows, or that it had when it was deleted.
        shape: String,
        /// Whether the work went with the shape.
        deleted: bool,
        /// Whether it fell to a freeze, which may have been thawed since.
        frozen: bool,
        /// The lost values, by the names of their fields.
        values: Vec<(String, Value)>,
        /// The equations of the constraints, and the rules of the checks, that went with the shape.
        ties: Vec<String>,
    },
    /// A definition was rejected.
    Rejected {
        /// Why.
        rejection: Rejection,
        /// Its equation, with the ids that its shapes show.
        eq: String,
    },
    /// A freeze was rejected.
    Unfrozen(Rejection),
    /// Something was removed since another edit claimed its identity.
    Ousted {
        /// That, in words.
        message: String,
    },
    /// Something shows another id than its author gave it, since an earlier one has that id too.
    Renamed {
        /// Its kind.
        thing: Thing,
        /// The id that it was given.
        from: String,
        /// The one that it shows.
        to: String,
    },
}

impl Matter {
    /// The lost values by their full names, such as `V1.x`.
    pub fn attributes(&self) -> Vec<(String, Value)> {
        let Self::Lost { shape, values, .. } = self else { return Vec::new() };
        values.iter().map(|(field, value)| (attribute_name(shape, field), value.clone())).collect()
    }
}

/// What the notices of one report share, if it can have several.
fn kin_of(notice: &OpenEntry, layout: &Layout) -> Option<impl Ord + use<>> {
    // A relation's constraint and its check are rejected together.
    if let Work::Rejected { piece, .. } = &notice.entry.work {
        let key = RelationKey::in_text(piece.request().stated()?.1)?;
        return Some(Err((notice.entry.id.with_part(0), key, notice.side)));
    }
    let shape = notice.entry.shape()?;
    let fate = (is_deleted(notice, shape, layout), notice.entry.is_to_freeze());
    let colleague = ops_of(notice).1.map(|op| op.writer());
    Some(Ok((shape.identity(), notice.reading(), fate, notice.side, colleague)))
}

fn is_deleted(notice: &OpenEntry, shape: &Shape, layout: &Layout) -> bool {
    notice.grave.is_some() || layout.shape_with(shape.identity()).is_none()
}

/// Its reader's op, and the other person's.
fn ops_of(OpenEntry { side, entry, .. }: &OpenEntry) -> (Option<Priority>, Option<Priority>) {
    match side {
        Side::Loser => (Some(entry.id), entry.winner),
        Side::Winner => (entry.winner, Some(entry.id)),
    }
}

impl Report {
    /// Reports of some notices, oldest first. Each comes with whether it is provisional.
    pub fn gather<'a>(
        notices: impl IntoIterator<Item = (&'a OpenEntry, bool)>,
        layout: &Layout,
    ) -> Vec<Self> {
        let (mut reports, mut places) = (Vec::<Self>::new(), BTreeMap::new());
        for (notice, is_provisional) in notices {
            let report = Self::of(notice, is_provisional, layout);
            let place =
                kin_of(notice, layout).map_or(reports.len(), |it| *places.entry(it).or_insert(reports.len()));
            if place == reports.len() {
                reports.push(report);
                reports[place].pieces = notice.grave.iter().flat_map(|it| it.pieces.iter()).collect();
            } else {
                reports[place].join(report);
            }
            reports[place].add_piece(notice);
        }
        reports.sort_by_key(|report| report.time_us);
        reports
    }

    /// The notices of each report that those would be [gathered](Self::gather) into. This is much quicker.
    pub fn group<'a>(
        notices: impl Iterator<Item = &'a OpenEntry>,
        layout: &Layout,
    ) -> Vec<Vec<&'a OpenEntry>> {
        let (mut groups, mut places) = (Vec::<Vec<_>>::new(), BTreeMap::new());
        for notice in notices {
            let place =
                kin_of(notice, layout).map_or(groups.len(), |it| *places.entry(it).or_insert(groups.len()));
            match groups.get_mut(place) {
                Some(group) => group.push(notice),
                None => groups.push(vec![notice]),
            }
        }
        groups
    }

    /// Its word in JSON.
    pub fn kind(&self) -> &'static str {
        match (&self.matter, self.side) {
            (Matter::Lost { .. }, Side::Loser) => "overridden",
            (Matter::Lost { .. }, Side::Winner) => "overwrote",
            (Matter::Rejected { .. } | Matter::Unfrozen(_), _) => "rejected",
            (Matter::Ousted { .. }, _) => "ousted",
            (Matter::Renamed { .. }, _) => "renamed",
        }
    }

    /// Adds its fields to an event, or to an entry of a list. `back` is the restoration of its pieces.
    pub fn write(&self, object: ObjectWriter, back: Option<&Restoration>) -> ObjectWriter {
        let object = match &self.matter {
            Matter::Lost { shape, deleted, frozen, ties, .. } => {
                let lost = self.matter.attributes();
                // No edit writes an error, so here `null` can stand for an emptying.
                let add = |all: ObjectWriter, (name, value): &(String, Value)| match value {
                    Value::Absent => all.raw(name, "null"),
                    _ => all.value(name, value),
                };
                object
                    .field("attrs", &Vec::from_iter(lost.iter().map(|(name, _)| name)))
                    .field("shape", shape)
                    .field("deleted", deleted)
                    .optional("frozen", frozen.then_some(true))
                    .raw("lost", &lost.iter().fold(ObjectWriter::default(), add).finish())
                    .field("constraints", ties)
                    .field("writer", &self.colleague.map(|writer| format!("{:x}", writer.get())))
                    .field("sure", &self.sure)
            }
            Matter::Rejected { rejection, eq } => event::with_rejection(
                object.field("constraint", &rejection.constraint).field("eq", eq),
                rejection,
            ),
            Matter::Unfrozen(it) => event::with_rejection(object.field("freeze", &it.constraint), it),
            Matter::Ousted { message } => object.field("message", message),
            Matter::Renamed { thing, from, to } => {
                let word = match thing {
                    Thing::Shape => "shape",
                    Thing::Constraint => "constraint",
                    Thing::Check => "check",
                };
                object.field(word, from).field("to", to)
            }
        };
        let object = object
            .field("entries", &Vec::from_iter(self.keys.iter().map(Key::to_string)))
            .optional("provisional", self.is_provisional.then_some(true));
        match self.matter {
            Matter::Renamed { .. } => object,
            _ => event::with_restoration(object, back.filter(|_| !self.pieces.is_empty())),
        }
    }

    /// Has it bring back a notice's work too.
    pub fn add_piece(&mut self, notice: &OpenEntry) {
        self.pieces.extend(notice.entry.piece());
    }

    /// The report of one notice, without its pieces.
    fn of(notice @ OpenEntry { side, entry, .. }: &OpenEntry, is_provisional: bool, layout: &Layout) -> Self {
        let shown =
            |name: &str, shape: Handle| layout.shape_by(shape).map_or(name.into(), |it| it.name().into());
        let text = |piece: &Piece| piece.restated(shown).stated().map_or(String::new(), |it| it.1.into());
        let lost = |shape: &Shape, values, ties| Matter::Lost {
            shape: shown(&shape.name, shape.handle),
            deleted: is_deleted(notice, shape, layout),
            frozen: entry.is_to_freeze(),
            values,
            ties,
        };
        let matter = match &entry.work {
            Work::Write { shape, field, value } => {
                // Its user has put the shape there, and knows nothing of where it is wanted.
                let attribute = layout.shape_by(shape.handle).and_then(|it| it.attribute(field.name()));
                let name =
                    attribute.and_then(loft_authoring::anchor_of).map_or(field, |it| it.field()).name();
                lost(shape, vec![(name.into(), value.clone())], Vec::new())
            }
            Work::Tie { shape, piece } => lost(shape, Vec::new(), vec![text(piece)]),
            Work::Rejected { rejection, piece } => {
                Matter::Rejected { rejection: *rejection.clone(), eq: text(piece) }
            }
            Work::Unfrozen(rejection) => Matter::Unfrozen(*rejection.clone()),
            Work::Ousted { name, .. } => Matter::Ousted {
                message: format!(
                    "{name} was removed, since a modified or cloned client used its identity again"
                ),
            },
            Work::Renamed { thing, from, to } => {
                Matter::Renamed { thing: *thing, from: from.clone(), to: to.clone() }
            }
        };
        let (own_op, other_op) = ops_of(notice);
        Self {
            side: *side,
            keys: vec![entry.key()],
            own_op,
            colleague: other_op.map(|op| op.writer()),
            time_us: entry.id.max(entry.winner.unwrap_or_default()).time(),
            sure: entry.sure,
            is_provisional,
            matter,
            pieces: Vec::new(),
        }
    }

    fn join(&mut self, other: Self) {
        self.keys.extend(other.keys);
        self.own_op = self.own_op.max(other.own_op);
        self.time_us = self.time_us.max(other.time_us);
        self.sure &= other.sure;
        self.is_provisional |= other.is_provisional;
        if let (Matter::Lost { values, ties, .. }, Matter::Lost { values: more, ties: others, .. }) =
            (&mut self.matter, other.matter)
        {
            values.extend(more);
            ties.extend(others);
        }
    }
}
