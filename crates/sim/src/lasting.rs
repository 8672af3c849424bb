//! Progress while a fault lasts. With a minority of each site out of action in any way, or two sites joined only through the
//! third, or both, edits must be saved, judged and settled.

use crate::checks::Checked;
use crate::dice::Topic;
use crate::network::Network;
use crate::queue::SECOND;
use crate::rings::Shape;
use crate::world::{World, note};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ailment {
    Frozen,
    HungDisk,
    CutFromSite,
}

impl World<'_> {
    pub fn check_progress_under_lasting_faults(&mut self) -> Checked {
        if self.scenario.is_ring {
            return self.check_progress_in_a_ring();
        }
        let is_link_cut = self.scenario.plan.least_sites() == 3 && self.dice.of(Topic::Ending).percent(50);
        let ailing = if is_link_cut && self.dice.of(Topic::Ending).percent(50) {
            Vec::new()
        } else {
            self.minorities()
        };
        let ailment =
            self.dice.of(Topic::Ending).pick(&[Ailment::Frozen, Ailment::HungDisk, Ailment::CutFromSite]);
        note!(self, Story, "FOR GOOD: {ailment:?} at {ailing:?}");
        ailing.iter().for_each(|&server| self.afflict(server, ailment));
        if is_link_cut {
            self.cut_a_link_for_good()?;
        }
        self.edit_and_sync_everywhere()?;
        if is_link_cut {
            self.tally.check("synced while two sites could not reach each other");
        }
        self.network = Network::whole(self.scenario.servers());
        for server in ailing {
            self.tally.check(match ailment {
                Ailment::Frozen => "synced while a minority of every site was frozen",
                Ailment::HungDisk => "synced while a minority of every site had hung disks",
                Ailment::CutFromSite => "synced while a minority of every site reached only other sites",
            });
            self.resume_server(server)?;
            let waiting = self.machines[server].hung.take().map(|(_, waiting)| waiting);
            waiting.into_iter().flatten().try_for_each(|event| self.dispatch(event))?;
        }
        Ok(())
    }

    fn check_progress_in_a_ring(&mut self) -> Checked {
        let shape = self.cut_across_the_ring(u64::MAX);
        note!(self, Story, "FOR GOOD: the sites form a {shape:?}");
        self.edit_and_sync_everywhere()?;
        self.tally.check(match (shape, self.scenario.sites()) {
            (_, ..5) => "synced in a ring or a line of four sites",
            (Shape::Ring, _) => "synced in a ring of five or more sites",
            (Shape::Line, _) => "synced in a line of five or more sites",
        });
        self.network = Network::whole(self.scenario.servers());
        Ok(())
    }

    /// As many servers of each site as it can do without, the arbiter first.
    pub fn minorities(&mut self) -> Vec<usize> {
        let arbiter = self.status(self.present()[0]).and_then(|status| status.arbiter);
        let mut chosen = Vec::new();
        for site in 0..self.scenario.sites() {
            let mut servers = self.scenario.servers_at(site);
            servers.retain(|server| self.present().contains(server));
            servers
                .sort_by_cached_key(|&server| (Some(server) != arbiter, self.dice.of(Topic::Ending).bits()));
            chosen.extend(servers.into_iter().take(self.minority_at(site)));
        }
        chosen
    }

    fn afflict(&mut self, server: usize, ailment: Ailment) {
        match ailment {
            Ailment::Frozen => self.process(server).paused = Some(Vec::new()),
            Ailment::HungDisk => self.machines[server].hung = Some((self.now_us(), Vec::new())),
            Ailment::CutFromSite => {
                let site = self.scenario.servers_at(self.scenario.site_of(server));
                site.into_iter().for_each(|other| self.network.cut_between(server, other, u64::MAX));
            }
        }
    }

    /// A site is cut off while people work, and then gets back only one of its links.
    fn cut_a_link_for_good(&mut self) -> Checked {
        let site = self.dice.of(Topic::Ending).index(3);
        let (is_deaf, is_mute) =
            self.dice.of(Topic::Ending).pick(&[(true, true), (true, true), (true, false), (false, true)]);
        note!(
            self,
            Story,
            "SITE {site} CANNOT REACH THE NEXT: deaf to it {is_deaf}, unheard by it {is_mute}"
        );
        let (own, until_us) = (
            self.scenario.servers_at(site),
            self.now_us() + self.dice.of(Topic::Ending).within(0..=2 * SECOND),
        );
        self.network.cut(&own, true, until_us);
        for other in self.scenario.servers_at((site + 1) % 3) {
            for &one in &own {
                let links =
                    is_deaf.then_some((other, one)).into_iter().chain(is_mute.then_some((one, other)));
                links.for_each(|(from, to)| self.network.cut_link(from, to, u64::MAX));
            }
        }
        self.running_copies().into_iter().try_for_each(|copy| self.edit_at_random(copy))
    }
}
