//! Making an edit that a server has worked out, to take a change back or to restore shapes, as a step that can be undone.

use loft_layout::{Layout, Request, Value};
use serde::Serialize;

use crate::explain::{Deed, Problem};
use crate::{Editor, Host};

/// What the server had for each attribute that the edit writes.
type Found = Vec<(String, Option<Value>)>;

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "lowercase")]
pub(crate) enum Outcome {
    Done,
    /// Something that it writes or deletes has changed since, so it must be worked out again.
    Outdated,
    Refused,
}

impl Editor {
    /// The edit names shapes by their ids and has final values. So it is made only if this copy has them as the server had.
    pub(crate) fn carry_out(
        &mut self,
        host: &mut impl Host,
        label: &str,
        request: &str,
        deeds: &[Deed],
    ) -> Outcome {
        match serde_json::from_str::<(Request, Found)>(request) {
            Ok((_, found)) if !is_current(host.layout(), &found, deeds) => Outcome::Outdated,
            Ok((request, _)) if self.commit(host, label, &request) => {
                self.history.make_rigid();
                Outcome::Done
            }
            Ok(_) => Outcome::Refused,
            Err(_) => {
                let message = String::from("the server is of another version: reload the page");
                self.trouble.problem = Some(Problem::malformed(message));
                self.focus.invalidate();
                Outcome::Refused
            }
        }
    }
}

fn is_current(layout: &Layout, found: &Found, deeds: &[Deed]) -> bool {
    found.iter().all(|(name, value)| layout.get(name) == *value)
        && deeds.iter().all(|it| it.can_be_done(layout))
}
