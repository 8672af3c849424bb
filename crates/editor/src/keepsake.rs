//! The editor's part of a keepsake: what a later tab needs, and neither the layout nor the watch has.

use loft_layout::{Id, Layout, Loss};
use serde::Deserialize;
use serde_json::json;

use crate::Editor;

/// The newest are enough, since only the last step of a drag is told.
const MOST_HELD: usize = 1_000;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Keepsake {
    /// The losses that the watch has given out, and that have yet to be told.
    held: Vec<Loss>,
}

impl Editor {
    /// A [watch's keepsake](loft_layout::Watch::keepsake), with what a later editor needs to [inherit](Self::inherit).
    pub fn keepsake(&self, watched: &str) -> String {
        let mut keepsake: serde_json::Value = serde_json::from_str(watched).expect("a keepsake is JSON");
        let held = &self.quarrel.held;
        keepsake["held"] = json!(held[held.len().saturating_sub(MOST_HELD)..]);
        keepsake.to_string()
    }

    /// Changes whenever its part of a keepsake is out of date, unless that of the watch is too, and when a drag ends.
    pub fn keepsake_mark(&self) -> (Option<Id>, [bool; 2]) {
        (None, [self.quarrel.held.is_empty(), self.is_dragging()])
    }

    /// Whether a drag is under way.
    pub fn is_dragging(&self) -> bool {
        self.drag.is_some()
    }

    /// Takes over from earlier copies of the same person.
    pub fn inherit(&mut self, _: &Layout, keepsakes: &[String]) {
        for keepsake in keepsakes.iter().filter_map(|text| serde_json::from_str::<Keepsake>(text).ok()) {
            self.quarrel.held.extend(keepsake.held);
        }
    }
}
