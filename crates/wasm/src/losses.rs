//! Losses for the page, and notes by which a later tab can bring back a shape that is deleted meanwhile.

use std::collections::BTreeSet;

use loft_copy::LocalCopy;
use loft_layout::{Id, Loss, Request};
use serde_json::{Value as Json, json};

/// Of the shapes that one stretch of unsaved edits changes, so many are noted.
const MOST_NOTED: usize = 1_000;

fn parsed(text: &str) -> Json {
    serde_json::from_str(text).expect("the formats write JSON")
}

pub fn describe(loss: &Loss) -> Json {
    let mut described = parsed(&loft_formats::event::loss(loss, None).finish());
    described["identity"] = format!("{:?}", loss.identity).into();
    json!({"type": "lost", "loss": described})
}

#[derive(Default)]
pub struct Noted {
    /// The last edit that is saved, or whose shapes are noted.
    ticket: u64,
    shapes: BTreeSet<Id>,
}

impl Noted {
    pub fn saved(&mut self, ticket: u64) {
        self.ticket = self.ticket.max(ticket);
    }

    /// While edits cannot be saved, the shapes that they have newly changed.
    pub fn news(&mut self, copy: &LocalCopy) -> Option<Json> {
        if copy.unsaved() == 0 {
            self.shapes.clear();
        }
        if copy.is_live() {
            return None;
        }
        let (mut notes, after) = (Vec::new(), self.ticket);
        for (ticket, id) in copy.watch().latest_claims().take_while(|&(ticket, _)| ticket > after) {
            self.ticket = self.ticket.max(ticket);
            if let Some(shape) = copy.layout().shape_with(id)
                && self.shapes.len() < MOST_NOTED
                && self.shapes.insert(id)
            {
                let remake = parsed(&loft_formats::edit_json(&Request::Batch(shape.remake())));
                notes.push(json!({"identity": format!("{id:?}"), "shape": shape.name(), "remake": remake}));
            }
        }
        (!notes.is_empty()).then(|| json!({"type": "noted", "notes": notes}))
    }
}
