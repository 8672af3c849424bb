//! Verdicts on the constraints of a large import are printed once it shows, and never if it is given up.

use std::collections::BTreeMap;

use loft_layout::{Hanging, Id, Layout};

/// The lines of each import, by its curtain.
pub struct Withheld(pub BTreeMap<Id, String>);

impl Withheld {
    /// Keeps a line about something, if that is hidden. Otherwise it gives the line back.
    pub fn keep(&mut self, layout: &Layout, about: Id, line: String) -> Option<String> {
        let curtain = || layout.curtains().into_iter().rfind(|it| it.covers(about));
        let Some(curtain) = layout.is_hidden(about).then(curtain).flatten() else { return Some(line) };
        self.0.entry(curtain.id).or_default().extend([&line, "\n"]);
        None
    }

    /// The lines of the imports that have come to show.
    pub fn take_due(&mut self, layout: &Layout) -> Vec<String> {
        let hanging = |id: &Id| layout.curtains().into_iter().find(|it| it.id == *id).map(|it| it.hanging);
        self.0.retain(|id, _| hanging(id) != Some(Hanging::Abandoned));
        let due = self.0.extract_if(.., |id, _| matches!(hanging(id), None | Some(Hanging::Raised)));
        due.map(|(_, lines)| lines).collect()
    }
}
