//! Which of a server's runs are older than its folder.
//!
//! A peer that saw this server hold more than its folder has shows that folder to be old, unless it saw that in a run whose
//! loss has since been made up for. Runs have no order, and a lost disk forgets them. So servers keep the runs that they have
//! met at their site, and tell a neighbour that is catching up.

use loft_wire::StreamId;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::message::Standing;
use crate::workers::ArchiveTask;

pub(crate) const RUNS_BLOB: &str = "runs";
/// Forgetting a run can cost a needless catch-up, and nothing else.
const MAX_MET: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Runs {
    /// The latest of its site's servers.
    pub met: Vec<StreamId>,
    /// Its own from before it last caught up from an old or empty folder.
    made_up_for: Vec<u64>,
}

impl Runs {
    pub fn has_made_up_for(&self, run: u64) -> bool {
        self.made_up_for.contains(&run)
    }

    /// Notes a neighbour's run.
    pub fn meet(&mut self, cx: &mut Context, run: StreamId) {
        if !self.met.contains(&run) {
            self.met.push(run);
            self.save(cx);
        }
    }

    /// Takes in what its neighbours have met. Call it as the server becomes a member, while it has its old standing.
    pub fn catch_up(&mut self, cx: &mut Context) {
        let (known, has_recovered) = (self.met.len(), cx.standing != Standing::Sound);
        for run in cx.peers.iter_mut().flat_map(|peer| std::mem::take(&mut peer.met)) {
            if run != cx.stream && !self.met.contains(&run) {
                self.met.push(run);
            }
        }
        if has_recovered {
            let own = self.met.iter().filter(|it| it.server == cx.stream.server);
            self.made_up_for = own.map(|it| it.run).collect();
        }
        if has_recovered || self.met.len() > known {
            self.save(cx);
        }
    }

    fn save(&mut self, cx: &mut Context) {
        self.met.drain(..self.met.len().saturating_sub(MAX_MET));
        cx.work(ArchiveTask::SaveRuns(self.clone()));
    }
}
