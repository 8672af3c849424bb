//! The frames of a connection, which are JSON text. Lengths are whole millimetres.
//!
//! A guest sends a [`Hello`], then lists of [`Report`]s. A server sends [`News`].
//! `web/src/presence/protocol.ts` states the same as TypeScript types.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{MAX_NAME_CHARS, MAX_SELECTION_BYTES, MAX_SELECTION_IDS, VERSION};

/// Drawn at random by each tab, and kept when it changes server.
pub type PersonId = u32;
/// `[x, y]`.
pub type Point = [i32; 2];
/// `[left, top, right, bottom]`.
pub type Rect = [i32; 4];

/// The first frame of a connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// The protocol's [`VERSION`].
    pub version: u32,
    /// The cluster's secret.
    pub secret: String,
    /// Who is calling.
    pub guest: Guest,
}

/// The caller on a connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[expect(missing_docs, reason = "the fields are those of a card")]
pub enum Guest {
    /// Somebody with the layout open. Their site is the server's.
    Person {
        id: PersonId,
        visit: u32,
        name: String,
        writer: u64,
        #[serde(default)]
        tint: Tint,
    },
    /// Another server, by name, which wants to hear of all this server's people.
    Server(String),
}

/// A line in the list of who is here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    /// Who it is.
    pub id: PersonId,
    /// Counts the person's connections. Where two servers claim a person, the later visit wins.
    pub visit: u32,
    /// Plain text, of the person's own choosing.
    pub name: String,
    /// The writer of their edits, so that others can put a name to a value.
    pub writer: u64,
    /// How they are drawn.
    #[serde(default)]
    pub tint: Tint,
    /// Where they are connected.
    pub site: String,
}

/// A person's colour. Their own editor picks it, so everybody sees the same one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tint {
    /// Its number among the editor's colours.
    pub colour: u8,
    /// When they came, by their own clock. Of two people with one colour, the later picks another.
    pub since_ms: u64,
}

/// Some selected shapes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// Their ids, or none if they are too many.
    pub ids: Vec<String>,
    /// What encloses them all.
    pub bounds: Rect,
}

/// What a person is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pose {
    /// Where they point.
    pub cursor: Option<Point>,
    /// What they have selected.
    pub selection: Option<Arc<Selection>>,
    /// What they have in view.
    pub view: Option<Rect>,
    /// Whom they follow. Only their own server knows.
    pub follow: Option<PersonId>,
}

/// A new value for the field of the sender's [`Pose`] that has the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[expect(missing_docs, reason = "the variants are the fields of a pose")]
pub enum Report {
    Cursor(Option<Point>),
    Selection(Option<Arc<Selection>>),
    View(Option<Rect>),
    Follow(Option<PersonId>),
}

/// What has changed since the last news on a connection. It is applied in the order of its fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct News {
    /// People who have gone.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub left: Vec<PersonId>,
    /// People who have come, or come again. Their poses start empty.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub joined: Vec<Card>,
    /// Cursors that have moved, or gone out of sight.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub cursors: Vec<(PersonId, Option<Point>)>,
    /// Selections that have changed, or gone out of sight.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub selections: Vec<(PersonId, Option<Arc<Selection>>)>,
    /// Views that have changed. A person hears only of the one that they follow.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub views: Vec<(PersonId, Option<Rect>)>,
    /// Why the server is closing the connection.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refused: Option<String>,
}

/// The frame for a [`Hello`], a list of [`Report`]s or [`News`].
pub fn encode(message: &impl Serialize) -> String {
    serde_json::to_string(message).expect("a message is plain data")
}

impl Hello {
    /// Reads a first frame. One of another version is refused as such, whatever else it holds.
    pub fn decode(frame: &str) -> Result<Self, String> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let malformed = |error| format!("malformed hello: {error}");
        match serde_json::from_str::<Versioned>(frame).map_err(malformed)?.version {
            VERSION => serde_json::from_str(frame).map_err(malformed),
            other => Err(format!("the server speaks presence version {VERSION}, not {other}")),
        }
    }
}

impl Card {
    pub(crate) fn check(&self) -> Result<(), String> {
        let is_plain = !self.name.trim().is_empty() && !self.name.chars().any(char::is_control);
        if !is_plain || self.name.chars().count() > MAX_NAME_CHARS {
            return Err(format!("a name is one line of 1 to {MAX_NAME_CHARS} characters"));
        }
        Ok(())
    }
}

impl Selection {
    pub(crate) fn check(&self) -> Result<(), String> {
        let bytes: usize = self.ids.iter().map(String::len).sum();
        if self.ids.len() > MAX_SELECTION_IDS || bytes > MAX_SELECTION_BYTES {
            return Err(format!(
                "a selection names at most {MAX_SELECTION_IDS} shapes in {MAX_SELECTION_BYTES} bytes"
            ));
        }
        Ok(())
    }
}

impl Pose {
    /// The reports that turn `earlier` into this.
    pub fn reports_since(&self, earlier: &Self) -> Vec<Report> {
        let reports = [
            (self.cursor != earlier.cursor).then_some(Report::Cursor(self.cursor)),
            (self.selection != earlier.selection).then(|| Report::Selection(self.selection.clone())),
            (self.view != earlier.view).then_some(Report::View(self.view)),
            (self.follow != earlier.follow).then_some(Report::Follow(self.follow)),
        ];
        reports.into_iter().flatten().collect()
    }

    pub(crate) fn apply(&mut self, report: Report) {
        match report {
            Report::Cursor(cursor) => self.cursor = cursor,
            Report::Selection(selection) => self.selection = selection,
            Report::View(view) => self.view = view,
            Report::Follow(follow) => self.follow = follow,
        }
    }
}

impl News {
    /// Whether it is only a heartbeat.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn add_changes(&mut self, id: PersonId, earlier: &Pose, now: &Pose) {
        for report in now.reports_since(earlier) {
            match report {
                Report::Cursor(cursor) => self.cursors.push((id, cursor)),
                Report::Selection(selection) => self.selections.push((id, selection)),
                Report::View(view) => self.views.push((id, view)),
                Report::Follow(_) => {}
            }
        }
    }
}
