//! Relays as copies come: how many each site of a layout should have, and on which machines.
//!
//! A relay holds nothing, so none of this is recorded. The layout's roster is the truth, and is asked to change for as
//! long as it differs from the plan. See journal/relays-as-copies-come.md.

use std::collections::BTreeMap;

use loft_roster::{FED_EDITS_PER_S, Node, Request, Stage, machine_of, rack_of};
use serde::{Deserialize, Serialize};

use crate::health::Health;
use crate::placing::{Loads, RELAY};
use crate::{Directory, Duty, Layout};

/// What each copy of a layout makes at the peak. Relays take seconds to come, so they must be there before it.
const PEAK_EDITS_PER_S: u32 = 7;
/// For one node, whatever the rate. With more, it must hold each edit back for over 6 ms.
const MIN_COPIES: u32 = 16;
const MAX_COPIES: u32 = 250;
const MAX_SITE_RELAYS: usize = 40;
/// For so many reports, a site keeps relays that it no longer needs.
const LINGERING_REPORTS: u64 = 12;

/// The copies that a server feeds, by itself or through relays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crowd {
    /// How many.
    pub copies: u32,
    /// What each is sent.
    pub edits_per_s: u32,
}

impl Crowd {
    /// How many nodes it takes to feed them promptly.
    pub fn nodes(self) -> usize {
        let each = (FED_EDITS_PER_S / self.edits_per_s.max(1)).clamp(MIN_COPIES, MAX_COPIES);
        self.copies.div_ceil(each) as usize
    }

    /// The same when a layout with so many copies in all is at its peak, unless it is busier now.
    fn at_peak(self, all_copies: u32) -> Self {
        Self { edits_per_s: self.edits_per_s.max(all_copies.saturating_mul(PEAK_EDITS_PER_S)), ..self }
    }

    fn plus(self, other: Self) -> Self {
        Self {
            copies: self.copies.saturating_add(other.copies),
            edits_per_s: self.edits_per_s.max(other.edits_per_s),
        }
    }
}

/// How many relays a site should have, and when it last needed about as many.
#[derive(Clone, Copy)]
struct Quota {
    count: usize,
    needed_ms: u64,
}

impl Quota {
    /// It has a fifth to spare, so that some can fail, and so that it does not follow every small change.
    fn following(self, now_ms: u64, lingering_ms: u64, needed: usize) -> Self {
        let is_surplus = 3 * needed < 2 * self.count;
        if needed > self.count || is_surplus && now_ms >= self.needed_ms + lingering_ms {
            return Self { count: (needed + needed / 5).min(MAX_SITE_RELAYS), needed_ms: now_ms };
        }
        if is_surplus { self } else { Self { needed_ms: now_ms, ..self } }
    }
}

#[derive(Default)]
pub(crate) struct Relays {
    /// By layout and site.
    quotas: BTreeMap<(String, usize), Quota>,
    /// The machines that should have a layout's relays, where others have them now.
    plans: BTreeMap<String, Vec<String>>,
}

impl Relays {
    pub fn plan<'a>(
        &mut self,
        now_ms: u64,
        directory: &'a Directory,
        health: &Health,
        loads: &mut Loads<'a>,
    ) {
        let Self { quotas, plans } = std::mem::take(self);
        let lingering_ms = LINGERING_REPORTS * directory.report_interval_ms();
        for (id, layout) in &directory.layouts {
            let Some(roster) = layout.placement().map(|it| &it.roster) else { continue };
            let crowd_at = |site| {
                let machines = roster.set(site, Stage::is_old).map(|it| machine_of(&roster.seats[it].name));
                let crowds = machines.filter_map(|it| health.report(it)?.crowds.get(id).copied());
                crowds.fold(Crowd::default(), Crowd::plus)
            };
            let all = roster.serving_sites().map(crowd_at).fold(Crowd::default(), Crowd::plus);
            let mut plan = Vec::new();
            for site in roster.serving_sites().filter(|&it| roster.set(it, Stage::is_new).next().is_some()) {
                let servers = roster.set(site, Stage::is_old);
                let present =
                    Vec::from_iter(roster.placed_relays().filter(|it| it.site == roster.sites[site]));
                if !health.hears_most(roster, servers.clone()) {
                    // The site may only be cut off, with its copies at work.
                    plan.extend(present.iter().map(|it| machine_of(&it.name)));
                    continue;
                }
                let crowd = crowd_at(site).at_peak(all.copies);
                let servers = servers.count();
                let needed = Some(crowd.nodes()).filter(|&nodes| nodes > servers).unwrap_or(0);
                let key = (id.clone(), site);
                let quota =
                    quotas.get(&key).copied().unwrap_or(Quota { count: present.len(), needed_ms: now_ms });
                let quota = quota.following(now_ms, lingering_ms, needed);
                if quota.count == 0 && present.is_empty() {
                    continue;
                }
                self.quotas.insert(key, quota);

                let is_dead = |relay: &Node| {
                    let machine = machine_of(&relay.name);
                    health.is_dead(roster, site, machine, 0) || health.has_failed(machine, id, 0)
                };
                let fit = present.iter().filter(|it| may_stay(directory, layout, it) && !is_dead(it));
                let (mut chosen, is_misnamed) = by_worth(directory, fit.copied());
                // One goes at a time, so that no copy loses both its connections.
                chosen.truncate(quota.count.max(present.len().saturating_sub(1)));
                let (used, name) = (layout.machines(), &roster.sites[site]);
                let mut free = loads.with_room_for_a_relay(name);
                free.retain(|machine| !used.contains(machine) && roster.relay_on(machine).is_none());
                free.sort_by_key(|machine| {
                    !plans.get(id).is_some_and(|last| last.iter().any(|it| it == machine))
                });
                let lacking = quota.count.saturating_sub(chosen.len());
                let mut free = loads.apart(free, &chosen, lacking.max(1), RELAY);
                // A relay moves by way of one too many, after which the last goes.
                if lacking == 0 {
                    let is_steady = present.len() == quota.count && chosen.len() == quota.count;
                    let mates = |it: &str| directory.rack_mates(it, &chosen[..chosen.len() - 1]);
                    let is_better = |it: &str| is_misnamed || mates(it) < mates(chosen[chosen.len() - 1]);
                    free.retain(|it| is_steady && loads.can_take_relay(it) && is_better(it));
                    if is_steady && is_misnamed && free.is_empty() && chosen.len() > servers.max(2) {
                        chosen.pop();
                    }
                }
                // Copies prefer any relay to a server, so too few would make matters worse.
                if chosen.len() + free.len() < servers.max(2) {
                    chosen.truncate(present.len().saturating_sub(1));
                    free.clear();
                }
                free.iter().for_each(|machine| loads.add_relay(machine));
                plan.extend(chosen.into_iter().chain(free));
            }
            if plan.len() != roster.placed_relays().count()
                || plan.iter().any(|it| roster.relay_on(it).is_none())
            {
                self.plans.insert(id.clone(), plan.into_iter().map(String::from).collect());
            }
        }
    }

    /// What would bring a layout's roster into line, if it is not.
    pub fn request(&self, directory: &Directory, id: &str) -> Option<Request> {
        let (plan, roster) = (self.plans.get(id)?, directory.roster(id)?);
        let missing = plan.iter().filter(|machine| roster.relay_on(machine).is_none());
        let surplus =
            roster.placed_relays().filter(|it| !plan.iter().any(|machine| machine == machine_of(&it.name)));
        let name_on = |machine| roster.relay_name_on(machine, directory.rack(machine));
        let request = Request {
            add_relays: missing.filter_map(|it| directory.node_on(it, name_on(it))).collect(),
            remove: surplus.map(|it| it.name.clone()).collect(),
            ..Request::default()
        };
        (request != Request::default()).then_some(Request { version: Some(roster.version), ..request })
    }
}

/// The machines of some relays, and whether the last one's name has another rack than its machine. Any such come last, and
/// before them those with the most earlier ones in their racks.
fn by_worth<'a>(directory: &Directory, relays: impl Iterator<Item = &'a Node>) -> (Vec<&'a str>, bool) {
    let (mut earlier, mut ranked) = (Vec::new(), Vec::new());
    for relay in relays {
        let machine = machine_of(&relay.name);
        let is_misnamed = rack_of(&relay.name) != directory.rack(machine);
        ranked.push(((is_misnamed, directory.rack_mates(machine, &earlier)), machine));
        earlier.extend((!is_misnamed).then_some(machine));
    }
    ranked.sort_by_key(|(rank, _)| *rank);
    (ranked.iter().map(|it| it.1).collect(), ranked.last().is_some_and(|((is_misnamed, _), _)| *is_misnamed))
}

/// A relay makes way for a server of its layout, since they would have one address.
fn may_stay(directory: &Directory, layout: &Layout, relay: &Node) -> bool {
    let name = machine_of(&relay.name);
    directory.machines.get(name).is_some_and(|it| it.duty == Duty::Working && it.address == relay.address)
        && !layout.machines().contains(&name)
}
