//! One site is away, of any number from three up, and the others must release without it.

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::lasting::ONSET_MS;
use super::outage::Outage;
use super::{Fault, Injector, wait_ms};
use crate::history::Event;
use crate::roster::Roster;
use crate::session::{Seat, Session};
use crate::stage::insist;
use crate::trial::in_parallel;
use crate::workload::Action;

impl Injector<'_> {
    pub(super) fn outlast_absence(&self, roster: &Roster, rng: &mut ChaCha8Rng) -> Result<()> {
        let (mut others, fault) = (roster.sites(), Fault::LastingAbsence);
        let away = others.remove(rng.random_range(0..others.len()));
        if others.len() < 2 || 2 * roster.servers_at(&away).len() >= roster.servers().len() {
            return Ok(());
        }
        self.wait_until_whole()?;
        let links = others.iter().flat_map(|other| [(&**other, &*away), (&*away, &**other)]).collect();
        let cut = Outage { links, ..Outage::default() };
        let dead = Outage { down: roster.servers_at(&away), links: cut.links.clone(), ..Outage::default() };
        self.announce(fault, format!("site {away} is cut off, and then dies"));
        let mut releases = Vec::new();
        for outage in [&cut, &dead] {
            self.bring_about(outage)?;
            wait_ms(ONSET_MS);
            let mark = |site: &String| {
                let mut copy = Session::open(self.stage, &Seat::at(site))?;
                insist(self.stage.patience, || {
                    Ok(copy.save(Action::Mark)?.then_some(()).ok_or("it saves elsewhere".into()))
                })
            };
            let site = others.choose(rng).expect("there are two");
            let release = in_parallel(&others, mark).and_then(|_| self.errands.do_without(&away, site));
            releases
                .extend(self.stage.recorder.unless_stuck(release.with_context(|| format!("under {fault}"))));
        }
        self.end(&dead)?;
        self.stage.recorder.record(Event::Healed { kind: fault.to_string() });
        releases
            .iter()
            .try_for_each(|name| self.errands.await_return(name))
            .with_context(|| format!("after {fault}"))
    }
}
