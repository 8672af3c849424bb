//! The `id` of the request that made each edit, for the later events about that edit to repeat.

use std::collections::BTreeMap;

use loft_client::Applied;
use loft_layout::{Priority, Writer, WrittenBy};
use serde::{Deserialize, Serialize};

/// The ids of this many saved edits are remembered, for a loss to repeat.
const REMEMBERED_IDS: u64 = 4096;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Saved,
    Unconfirmed,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Asked {
    writer: Writer,
    seq: u64,
    time_us: u64,
    pub id: Option<String>,
    /// What has been printed of its edit.
    pub told: Option<Outcome>,
}

pub struct Requests {
    by_ticket: BTreeMap<u64, Asked>,
    /// Those that the program before this one took. Their edits have other tickets here, or none.
    inherited: BTreeMap<(Writer, u64), Asked>,
}

impl Requests {
    pub fn new(inherited: Vec<Asked>) -> Self {
        let inherited = inherited.into_iter().map(|it| ((it.writer, it.seq), it)).collect();
        Self { by_ticket: BTreeMap::new(), inherited }
    }

    pub fn note(&mut self, applied: &Applied, id: Option<&str>) {
        let &Applied { writer, seq, time_us, .. } = applied;
        self.by_ticket
            .insert(applied.ticket, Asked { writer, seq, time_us, id: id.map(Into::into), told: None });
    }

    /// Takes an edit's outcome for told, and returns its request as it stood. An earlier run's has none.
    pub fn tell(&mut self, ticket: u64, edit: (Writer, u64), outcome: Outcome) -> Option<Asked> {
        self.by_ticket.remove(&ticket.saturating_sub(REMEMBERED_IDS));
        let asked = self.by_ticket.get_mut(&ticket).or(self.inherited.get_mut(&edit))?;
        Some(Asked { told: asked.told.replace(outcome), ..asked.clone() })
    }

    pub fn has_inherited(&self, edit: (Writer, u64)) -> bool {
        self.inherited.contains_key(&edit)
    }

    /// The id for a notice about an op.
    pub fn id_of(&self, ticket: Option<u64>, op: Option<Priority>) -> Option<String> {
        let inherited = || {
            let op = op?;
            let mut own = self.inherited.range((op.writer(), 0)..=(op.writer(), u64::MAX)).map(|it| it.1);
            own.find(|it| it.time_us == op.time())
        };
        ticket.and_then(|it| self.by_ticket.get(&it)).or_else(inherited)?.id.clone()
    }

    pub fn into_all(self) -> Vec<Asked> {
        self.inherited.into_values().chain(self.by_ticket.into_values()).collect()
    }
}
