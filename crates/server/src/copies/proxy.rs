//! Finding a *proxy*: a server of another site, which saves deposits while this site cannot.

use loft_roster::Stage;

use crate::context::Context;

/// Neighbours say at once what they hold. So most of a site has stopped if an item waits for so many ticks without a word from them.
const SILENT_TICKS: u32 = 5;

impl Context {
    /// Whether it is linked to a majority of a site that can save.
    pub fn can_save_at(&self, site: usize) -> bool {
        self.majority_at(site, |server| (server == self.config.me || self.can_save(server)).into()) > 0
    }

    pub fn can_save(&self, peer: usize) -> bool {
        self.is_linked(peer) && self.peers[peer].is_member() && !self.peers[peer].is_hung
    }

    pub fn proxies(&self) -> impl Iterator<Item = usize> {
        let roster = &self.config.roster;
        let is_fit = move |&site: &usize| {
            site != self.config.site()
                && self.can_save_at(site)
                && !roster.is_rebuilding(site)
                && !roster.is_closing(site)
        };
        let sites = self.members.serving_sites.iter().copied().filter(is_fit);
        sites.flat_map(|site| roster.set(site, Stage::is_old)).filter(|&peer| self.can_save(peer))
    }
}

/// Notices that the site has stopped saving, long before its links count as down.
#[derive(Default)]
pub(super) struct Lookout {
    /// When an item was first seen to wait with no word since, and for how many ticks. A stall of this server's own is one tick.
    silence: Option<(u64, u32)>,
}

impl Lookout {
    /// Whether edits should now be saved by proxy.
    pub fn tick(&mut self, cx: &Context) -> bool {
        let site = cx.config.site();
        self.silence.take_if(|&mut (since_us, _)| {
            cx.majority_at(site, |it| (it == cx.config.me || cx.peers[it].heard_us > since_us).into()) > 0
        });
        self.silence = match self.silence {
            Some((since_us, ticks)) => Some((since_us, ticks.saturating_add(1))),
            None => (!cx.replica.pending().is_empty()).then_some((cx.now_us(), 0)),
        };
        let is_silent = self.silence.is_some_and(|(_, ticks)| ticks >= SILENT_TICKS) && cx.can_save_at(site);
        // If its neighbours answer by another route, its copies do better to go to those.
        let is_well = |it: usize| {
            it == cx.config.me || cx.reaches(it) && cx.peers[it].is_member() && !cx.peers[it].is_hung
        };
        let is_alone = cx.majority_at(site, |it| is_well(it).into()) == 0;
        let has_stopped = (is_silent || is_alone) && cx.stage(cx.config.me) == Stage::Serving
            || cx.config.roster.is_rebuilding(site);
        has_stopped && cx.is_member() && cx.proxies().next().is_some()
    }
}
