//! A server that has started must show all that its site had saved.
//!
//! An acknowledgement does not always say which site that was. But one was, so each returned server that lacks the edit
//! rules its own site out, and the last that is left must have it.

use super::Judge;
use super::ledger::{Ledger, Vector, raise};
use super::reads::State;
use super::report::{Report, Rule};

/// One start of a server.
#[derive(Clone)]
pub struct Return {
    site: String,
    /// What had been acknowledged by then, at any site.
    acknowledged: Vector,
}

impl Judge {
    pub(super) fn restarted(&mut self, server: String, site: String) {
        let mut acknowledged = Vector::new();
        for (&run, author) in &self.ledger.authors {
            raise(&mut acknowledged, (run, author.acknowledged));
        }
        self.sites.insert(site.clone());
        self.returns.insert(server, Return { site, acknowledged });
    }
}

impl Return {
    /// Judges a state that the server has shown since.
    pub fn judge(&self, state: &State, ledger: &mut Ledger, report: &mut Report) {
        for (run, (&shown, &owed)) in state.vector.iter().zip(&self.acknowledged).enumerate() {
            for (index, made) in ledger.author(run).edits.iter_mut().enumerate().take(owed).skip(shown) {
                if made.savers.remove(&self.site) && made.savers.is_empty() {
                    let (source, edit) = (&state.source, (run, index + 1));
                    report.flag(
                        Rule::Stale,
                        format!("{source} lacks {edit:?}, which no other site can have saved"),
                    );
                }
            }
        }
    }
}
