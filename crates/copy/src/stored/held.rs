//! **Held** copies: what an earlier run showed, while the cluster is not known to have all of it.
//!
//! A node that lacks some of a stored copy may only be behind, so the copy takes its layout and works on. But the stored one may
//! be the last to have those edits, and is held before it is replaced. After a sync, a node says whether it has them. If not,
//! they are lost, and the driver gives its user a file before it drops what is held.
//!
//! Another cluster, such as one that is restored from a backup, cannot say what it has of an **earlier** one's. So that counts as lost.

use bytes::Bytes;
use loft_layout::{Edit, Layout, Trace};
use loft_wire::{FeedItem, ToServer, Vector};
use serde::{Deserialize, Serialize};

use super::{Keep, StoredCopy};
use crate::copy::joined;
use crate::receive::{edits_in, merge};
use crate::{Action, Event, LocalCopy, Record};

/// The start of the name of an earlier cluster's.
const EARLIER: &str = "earlier-";

/// All that a copy showed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    name: String,
    /// What the cluster must have, for nothing to be lost.
    needs: Vector,
    snapshot: Bytes,
    /// That of the snapshot.
    vector: Vector,
    feed: Vec<FeedItem>,
    /// Own edits that the feed may lack.
    edits: Vec<Bytes>,
}

impl Held {
    /// Reads what [`encode`](Self::encode) gave.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    /// Its stored form.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any bytes")
    }

    /// The same, for a later cluster's copy to hold.
    pub fn for_later_cluster(self) -> Self {
        let name = format!("{EARLIER}{}", &blake3::hash(&self.encode()).to_hex()[..12]);
        if self.is_earlier() { self } else { Self { name, needs: Vector::default(), ..self } }
    }

    fn is_earlier(&self) -> bool {
        self.name.starts_with(EARLIER)
    }

    /// It ends with twelve hexadecimal digits, which one cluster's copies share if they have the same saved edits.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The layout that it showed, solved, unless it is damaged.
    pub fn layout(&self) -> Option<Layout> {
        let (mut layout, mut vector) = (Layout::load(&self.snapshot).ok()?, self.vector.clone());
        for item in &self.feed {
            merge(&mut layout, &mut vector, item, edits_in(item).ok()?, |_| {}).ok()?;
        }
        show_own(&mut layout, &self.edits);
        layout.solve();
        Some(layout)
    }
}

/// Applies those of some own edits that a layout lacks.
pub(super) fn show_own<'a>(layout: &mut Layout, edits: impl IntoIterator<Item = &'a Bytes>) {
    for edit in edits.into_iter().flat_map(|bytes| Edit::decode(bytes)) {
        if !matches!(layout.trace(&edit), Trace::Found | Trace::Displaced) {
            layout.apply(&edit);
        }
    }
}

fn name_for(end: &Vector) -> String {
    blake3::hash(&postcard::to_stdvec(end).expect("a vector takes any bytes")).to_hex()[..12].into()
}

impl StoredCopy {
    /// The [name](Held::name) under which it would be held.
    pub fn name(&self) -> String {
        name_for(&joined(&self.end(), &self.needs()))
    }

    /// All that it and its [sides](super::sides) showed, each with a journal's edits as far as those rest on it.
    pub fn all_held(&self, journal: &[Record]) -> Vec<Held> {
        let held = |it: &Self| {
            let holds = it.holds();
            let shown = journal.iter().take_while(|record| holds.covers(&record.needs));
            it.held(shown.flat_map(|record| record.edits.iter().cloned()))
        };
        self.sides.iter().chain([self]).map(held).collect()
    }

    fn held(&self, unsaved: impl IntoIterator<Item = Bytes>) -> Held {
        Held {
            name: self.name(),
            needs: self.holds(),
            snapshot: self.base.snapshot.clone(),
            vector: self.base.vector.clone(),
            feed: self.feed.items.clone(),
            edits: self.acknowledged().cloned().chain(unsaved).collect(),
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Holding {
    is_on: bool,
    /// Those whose fate is not known.
    held: Vec<Held>,
    /// The names of those that need no more holding.
    ended: Vec<String>,
}

impl LocalCopy {
    /// Has a new copy [hold](Keep::Hold) what it would otherwise drop of a stored one, and find out the [fate](Event::Fate) of
    /// that and of what is `held` already. It passes over the names that have `ended`. Call it before any other method.
    pub fn hold(&mut self, held: Vec<Held>, ended: Vec<String>) {
        self.holding = Holding { is_on: true, held, ended };
    }

    /// Then holds the stored copy's [sides](super::sides) too. Another running copy can make one, and newer ones push it out.
    pub fn hold_sides(&mut self) {
        let sides = self.state.stored().into_iter().flat_map(|it| &it.stored.sides);
        Vec::from_iter(sides.map(|side| side.held([]))).into_iter().for_each(|it| self.add_held(it));
    }

    /// Whether the fate of some held copy is not yet known.
    pub fn is_holding(&self) -> bool {
        !self.holding.held.is_empty()
    }

    /// All that it shows, for a [stranded](Event::Stranded) copy to leave to a later run. It is `None` if storing is forbidden.
    pub fn as_held(&self) -> Option<Held> {
        let needs = joined(&self.vector, &self.needs);
        (self.may_keep && self.is_ready()).then(|| Held {
            name: name_for(&needs),
            needs,
            snapshot: self.layout.live_checkpoint().into(),
            vector: self.vector().clone(),
            feed: Vec::new(),
            edits: Vec::new(),
        })
    }

    /// Call it before a snapshot with this vector takes the stored copy's place.
    pub(crate) fn hold_stored(&mut self, vector: &Vector) {
        let Some(opening) = self.state.stored().filter(|_| self.holding.is_on && self.may_keep) else {
            return;
        };
        if self.offered().is_none() && !vector.covers(&opening.stored.holds()) {
            let unsaved = self.outbox.edits().iter().map(|it| it.bytes.clone());
            self.add_held(opening.stored.held(unsaved.filter(|_| opening.beyond() == 0)));
        }
    }

    fn add_held(&mut self, new: Held) {
        let Holding { held, ended, .. } = &mut self.holding;
        if !ended.contains(&new.name) && held.iter().all(|it| it.name != new.name) {
            self.actions.push_back(Action::Keep(Keep::Hold(Box::new(new.clone()))));
            held.push(new);
        }
    }

    /// A node takes one such question at a time, and edits that are set aside come first.
    fn next_to_ask_about(&self) -> Option<&Held> {
        let is_free = self.connection.as_ref()?.own.asked_about.is_none() && self.outbox.aside().is_empty();
        self.holding.held.first().filter(|_| is_free)
    }

    pub(crate) fn sync_for_held(&mut self) {
        if self.next_to_ask_about().is_some() {
            self.syncs.request_after(0, self.outbox.last_ticket());
        }
    }

    /// Call it when the first connection's node has ended a sync.
    pub(crate) fn ask_about_held(&mut self) {
        let Some(Held { name, needs, .. }) = self.next_to_ask_about() else { return };
        let (name, question) = (name.clone(), ToServer::Has(needs.clone()));
        let sends = self.connection().sends(&question);
        self.actions.extend(sends);
        self.connection().own.asked_about = Some(name);
    }

    pub(crate) fn hear_of_held(&mut self, has_all: bool) {
        let name = self.connection().own.asked_about.take();
        let told = self.holding.held.extract_if(.., |it| Some(&it.name) == name.as_ref());
        self.events.extend(
            told.map(|held| Event::Fate { is_lost: !has_all || held.is_earlier(), held: Box::new(held) }),
        );
    }
}
