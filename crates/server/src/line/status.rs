//! What a server tells operators of its lines, and of how far behind the other sites are.

use loft_wire::Vector;
use serde::{Deserialize, Serialize};

use crate::context::Context;

const MOMENT_US: u64 = 250_000;

/// One server's view of the line from its site to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LineStatus {
    /// The other site.
    pub to: String,
    /// Whether the line is the limit: the server sends less than it would on a good one.
    pub full: bool,
    /// How many servers send each edit. With none, the other site fetches them as the line has room.
    pub paths: usize,
    /// With empty queues.
    pub round_trip_us: u64,
    /// How much longer the way there takes now.
    pub queue_us: u64,
    /// The share of packets that were lost for good.
    pub loss_percent: u64,
    /// The live traffic that this run has sent there, without packets' headers.
    pub sent_bytes: u64,
    /// How long this server has shown something that no server there has reported showing.
    pub behind_us: u64,
}

/// What was visible at some past moments. The older they are, the further apart.
#[derive(Default)]
pub(super) struct Moments(Vec<(u64, Vector)>);

impl Context {
    pub(super) fn note_moment(&mut self) {
        let (now_us, visible) = (self.now_us(), self.replica.visible());
        if self
            .lines
            .moments
            .0
            .last()
            .is_some_and(|(at_us, last)| now_us < at_us + MOMENT_US || last == visible)
        {
            return;
        }
        let mut kept_us = None;
        self.lines.moments.0.retain(|&(at_us, _)| {
            let is_kept =
                kept_us.is_none_or(|before_us| at_us - before_us >= now_us.saturating_sub(at_us) / 8);
            kept_us = if is_kept { Some(at_us) } else { kept_us };
            is_kept
        });
        self.lines.moments.0.push((now_us, visible.clone()));
        let had = self.far_sites().map(|site| self.moments_had_by(site)).min().unwrap_or(usize::MAX);
        self.lines.moments.0.drain(..had.min(self.lines.moments.0.len() - 1));
    }

    pub fn line_statuses(&self) -> Vec<LineStatus> {
        let status = |site: usize| {
            let (thrift, lacked) =
                (&self.lines.thrifts[site], self.lines.moments.0.get(self.moments_had_by(site)));
            LineStatus {
                to: self.config.roster.sites[site].clone(),
                full: thrift.is_sparing() && self.linked().any(|peer| self.site_of(peer) == site),
                paths: thrift.degree().paths,
                round_trip_us: thrift.last.round_trip_us,
                queue_us: thrift.last.queue_us,
                loss_percent: thrift.loss_percent,
                sent_bytes: self.lines.sent_bytes[site],
                behind_us: lacked.map_or(0, |(at_us, _)| self.since(*at_us)),
            }
        };
        self.far_sites().map(status).collect()
    }

    fn far_sites(&self) -> impl Iterator<Item = usize> {
        let has_peer = |&site: &usize| self.config.peers().any(|peer| self.site_of(peer) == site);
        (0..self.config.roster.sites.len()).filter(|&site| site != self.config.site()).filter(has_peer)
    }

    fn moments_had_by(&self, site: usize) -> usize {
        let had = |peer: usize| {
            self.lines.moments.0.partition_point(|(_, then)| self.peers[peer].visible.covers(then))
        };
        self.config.peers().filter(|&peer| self.site_of(peer) == site).map(had).max().unwrap_or(0)
    }
}
