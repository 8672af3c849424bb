//! Making a long partition wide enough for a patch. Servers measure a gap in batches, and a busy machine puts the
//! same load into fewer.

use anyhow::Result;
use serde_json::Value;

use super::Injector;
use super::lasting::servers;
use crate::patience::prolonging;
use crate::roster::Node;
use crate::session::{Seat, Session};
use crate::trial::in_parallel;
use crate::workload::Action;

/// More than a server with the least disk budget reads from a log.
const WIDE_BATCHES: u64 = 1_200;

impl Injector<'_> {
    /// Saves edits at a site that is cut off, one to a batch, until the other is far enough behind.
    pub(super) fn widen_gap(&self, site: &str, other: &str) -> Result<()> {
        let roster = self.cluster.present();
        let (ahead, behind) = (roster.servers_at(site), roster.servers_at(other));
        let status = self.wait_for_status(|_| true)?;
        let streams = |name: &str| {
            let server = servers(&status).find(|server| server["name"] == name);
            server.and_then(|it| it["server"]["visible"]["streams"].as_array()).cloned().unwrap_or_default()
        };
        let (seen, seq) = (streams(&behind[0].name), |at: &Value| at["seq"].as_u64().unwrap_or(0));
        let lead = |at: &Value| {
            seq(at).saturating_sub(seen.iter().find(|it| it["stream"] == at["stream"]).map_or(0, seq))
        };
        let missing = WIDE_BATCHES.saturating_sub(streams(&ahead[0].name).iter().map(lead).sum());
        let each = missing.div_ceil(ahead.len() as u64);
        let save_at = |server: &&Node| {
            let seat = Seat { only_server: Some(server.name.clone()), ..Seat::at(site) };
            let mut session = Session::open(self.stage, &seat)?;
            (0..each).try_for_each(|_| session.save(Action::Mark).map(drop))
        };
        prolonging(|| in_parallel(ahead.iter().filter(|_| each > 0), save_at)).map(drop)
    }
}
