//! The rows of the manual's "What waits, and for what": what each lasting fault does, and what must go on under it.

use super::{Fault, names};
use crate::roster::{Node, Roster};
use crate::session::Seat;

const HUNG_MS: u64 = 1 << 40;
/// Longer than the silence after which a server gives up on a peer.
const SLOW_MS: u64 = 1200;

/// Three sites of three servers. The first of the first is struck by every fault.
pub type Grid<'a> = [[&'a Node; 3]; 3];

#[derive(Default)]
pub struct Outage<'a> {
    pub down: Vec<&'a Node>,
    /// Machines that are down too, and have none of the layout's servers.
    pub beside: Vec<&'a Node>,
    /// Killed with those, and started again at once.
    pub restarted: Vec<&'a Node>,
    /// Those of the restarted that lose their folders.
    pub wiped: Vec<&'a Node>,
    pub frozen: Vec<&'a Node>,
    pub links: Vec<(&'a str, &'a str)>,
    pub disks: Vec<(&'a str, u64)>,

    /// The sites that cannot save, so that their copies must save at another.
    pub not_saving: Vec<&'a str>,
    /// A site that saves so slowly that its copies may prefer another.
    pub slow: Option<&'a str>,
    pub without_verdicts: Vec<&'a str>,
    pub can_sync: bool,
    /// The servers that `loft status` must find fault with, besides those that are down or frozen.
    pub ailing: Vec<&'a str>,
    /// Whether `loft status` must say that starting those that are down on empty folders ends the wait, as it then must.
    pub ends_on_empty_folders: bool,
}

impl<'a> Outage<'a> {
    /// The place of a copy at a site. One that crossed a partition would see what its own side lacks, and rightly stay there.
    pub fn seat_at(&self, site: &str) -> Seat {
        let cut = self.links.iter().filter(|(from, _)| *from == site && !self.without_verdicts.is_empty());
        Seat { sites_beyond: cut.map(|(_, to)| to.to_string()).collect(), ..Seat::at(site) }
    }

    /// The death of a machine's rack, and with `at_each_site` of all by that name. Nothing may wait.
    pub fn of_rack(roster: &'a Roster, machine: &Node, at_each_site: bool) -> Self {
        let mut outage = Self { can_sync: true, ..Self::default() };
        let is_struck = |it: &&Node| it.rack == machine.rack && (at_each_site || it.site == machine.site);
        for machine in roster.machines.iter().filter(is_struck) {
            match roster.servers().into_iter().find(|it| it.name == machine.name) {
                Some(server) => outage.down.push(server),
                None => outage.beside.push(machine),
            }
        }
        outage
    }

    pub fn of(fault: Fault, grid: Grid<'a>) -> Self {
        let sites = grid.map(|servers| servers[0].site.as_str());
        let ([a, b, c], [site_a, site_b, site_c]) = (grid, sites);
        let (firsts, all) = (vec![a[0], b[0], c[0]], grid.concat());
        let both_ways =
            |pairs: &[(&'a str, &'a str)]| pairs.iter().flat_map(|&(x, y)| [(x, y), (y, x)]).collect();
        let delayed =
            |servers: &[&'a Node], delay_ms| names(servers).into_iter().map(|it| (it, delay_ms)).collect();
        let (waiting, harmless) = (Self::default(), Self { can_sync: true, ..Self::default() });
        match fault {
            Fault::LastingKill => Self { down: firsts, ..harmless },
            Fault::LastingPause => Self { frozen: firsts, ..harmless },
            Fault::LastingHungDisks => {
                Self { disks: delayed(&firsts, HUNG_MS), ailing: names(&firsts), ..harmless }
            }
            Fault::LastingSlowDisks => {
                Self { disks: delayed(&a[..2], SLOW_MS), slow: Some(site_a), ..harmless }
            }
            Fault::LastingIsolation => {
                let pairs = names(&firsts).into_iter().zip(sites);
                Self { links: both_ways(&Vec::from_iter(pairs)), ailing: names(&firsts), ..harmless }
            }
            Fault::LastingRestart => {
                Self { down: vec![a[0]], restarted: vec![a[1]], ends_on_empty_folders: true, ..waiting }
            }
            Fault::LastingKillTwo => {
                Self { down: a[..2].into(), not_saving: vec![site_a], ailing: names(&a), ..waiting }
            }
            Fault::LastingWipe => Self {
                down: vec![a[0]],
                restarted: vec![a[1]],
                wiped: vec![a[1]],
                not_saving: vec![site_a],
                ailing: names(&a),
                ..waiting
            },
            Fault::LastingPartition => Self {
                links: both_ways(&[(site_a, site_b), (site_a, site_c)]),
                without_verdicts: vec![site_a],
                ailing: names(&a),
                ..waiting
            },
            Fault::LastingDetour => Self {
                down: vec![a[1], b[0], c[0]],
                links: both_ways(&[(site_a, site_b)]),
                ailing: names(&a),
                ..harmless
            },
            Fault::LastingKillSites => Self {
                down: [a, b].concat(),
                not_saving: sites[..2].into(),
                without_verdicts: sites.into(),
                ..waiting
            },
            Fault::LastingSiteAndRestarts => Self {
                down: a.into(),
                restarted: firsts[1..].into(),
                not_saving: vec![site_a],
                without_verdicts: sites.into(),
                ..waiting
            },
            Fault::LastingEightBack => {
                Self { down: vec![a[0]], restarted: all[1..].into(), ends_on_empty_folders: true, ..waiting }
            }
            Fault::LastingEightTwoEmpty => Self {
                down: vec![c[2]],
                restarted: all[..8].into(),
                wiped: vec![a[1], b[1]],
                ends_on_empty_folders: true,
                ..waiting
            },
            Fault::LastingSixBack => Self {
                down: firsts,
                restarted: grid.iter().flat_map(|servers| &servers[1..]).copied().collect(),
                without_verdicts: sites.into(),
                ends_on_empty_folders: true,
                ..waiting
            },
            _ => unreachable!("{fault} does not last"),
        }
    }
}
