//! Injects seeded faults into a local cluster. Lasting ones come first, and alone. Then faults on servers, on relays
//! and on links overlap.
//!
//! No site ever has more than a minority of disks that lack something: after each fault on servers, a client that
//! can reach only a returned server must open and sync there before the next one begins.

mod absence;
mod changes;
mod fault;
mod folders;
mod gap;
mod lasting;
mod outage;
mod victims;

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

pub use fault::Fault;
pub use folders::copy_folder;
use victims::names;

use crate::errands::{Errands, look_at_returned};
use crate::history::Event;
use crate::local::LocalCluster;
use crate::roster::{Node, Roster};
use crate::session::Seat;
use crate::stage::Stage;
use crate::trial::in_parallel;
use crate::worker::visit;

pub struct Injector<'a> {
    pub stage: &'a Stage,
    pub cluster: &'a LocalCluster,
    pub errands: &'a Errands<'a>,
    pub has_load: bool,
}

impl Injector<'_> {
    /// Injects faults until `end`, and until each kind has had a turn. Leaves the cluster whole.
    pub fn run(&self, faults: &[Fault], seed: u64, end: Instant, interrupted: &AtomicBool) {
        self.stage.recorder.unless_stuck(self.outlast_each(faults, seed, interrupted));
        let on_cluster = faults.iter().copied().filter(|fault| !fault.hits_a_client() && !fault.is_lasting());
        let (mut on_relays, others): (Vec<_>, Vec<_>) = on_cluster.partition(|fault| fault.hits_relays());
        on_relays.retain(|_| !self.cluster.roster.relays().is_empty());
        let (on_links, on_servers): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|fault| fault.hits_links());
        let servers_busy = AtomicBool::new(true);
        let deal = |mut deck: Vec<Fault>, stream, go_on: &dyn Fn() -> bool| {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            rng.set_stream(stream);
            for turn in 0.. {
                if deck.is_empty() || interrupted.load(SeqCst) || (turn >= deck.len() && !go_on()) {
                    break;
                }
                let place = turn % deck.len();
                if place == 0 {
                    deck.shuffle(&mut rng);
                }
                self.strike(deck[place], &mut ChaCha8Rng::from_rng(&mut rng))?;
            }
            Ok(())
        };
        let recorder = &self.stage.recorder;
        thread::scope(|scope| {
            for (deck, stream) in [(on_links, 0), (on_relays, 2)] {
                let (deal, servers_busy) = (&deal, &servers_busy);
                let go_on = move || Instant::now() < end || servers_busy.load(SeqCst);
                scope.spawn(move || recorder.unless_stuck(deal(deck, stream, &go_on)));
            }
            recorder.unless_stuck(deal(on_servers, 1, &|| Instant::now() < end));
            servers_busy.store(false, SeqCst);
        });
    }

    /// Kills every server at once, and starts them all again.
    pub fn restart_all(&self) -> Result<()> {
        self.cluster.check_alive()?;
        let roster = self.cluster.present();
        self.cluster.kill(&roster.servers())?;
        self.restart(&roster.servers())
    }

    fn strike(&self, fault: Fault, rng: &mut ChaCha8Rng) -> Result<()> {
        if fault == Fault::ThinLines {
            wait_ms(rng.random_range(1000..3000));
            self.thin_lines(rng)?;
        } else if fault.hits_links() {
            wait_ms(rng.random_range(1000..5000));
            let (roster, is_long) = (self.cluster.present(), fault == Fault::LongPartition);
            let (from, to) = if is_long { roster.site_and_rest(rng) } else { roster.sides(rng) };
            self.announce(fault, format!("{} from {}", from.join(" "), to.join(" ")));
            let mut links: Vec<_> =
                from.iter().flat_map(|from| to.iter().map(move |to| (*from, *to))).collect();
            if fault != Fault::OneWay {
                links.extend(links.clone().into_iter().map(|(from, to)| (to, from)));
            }
            self.cluster.cut(&links)?;
            sleep(if is_long {
                self.stage.patience / 4
            } else {
                Duration::from_millis(rng.random_range(300..4000))
            });
            if is_long && self.has_load {
                self.widen_gap(from[0], to[0])?;
            }
            self.cluster.cut(&[])?;
        } else if fault.hits_relays() {
            wait_ms(rng.random_range(500..4000));
            self.strike_relays(fault, rng)?;
        } else {
            wait_ms(rng.random_range(100..1000));
            self.cluster.check_alive()?;
            let strike = if fault.changes_servers() { Self::change_servers } else { Self::strike_servers };
            strike(self, &self.cluster.present(), fault, rng)?;
        }
        self.stage.recorder.record(Event::Healed { kind: fault.to_string() });
        Ok(())
    }

    fn thin_lines(&self, rng: &mut ChaCha8Rng) -> Result<()> {
        let roster = self.cluster.present();
        let sites = roster.sites();
        let site = sites.choose(rng).expect("not empty");
        let (mbit, loss) = *[(0.1, 0), (0.3, 5), (1.0, 1), (1.0, 15)].choose(rng).expect("not empty");
        self.announce(Fault::ThinLines, format!("{mbit} Mbit/s and {loss}% loss to {site}"));
        let rule = |other| json!({"between": [site, other], "mbit": mbit, "loss_percent": loss});
        self.cluster.with_lines(sites.iter().map(rule), || wait_ms(rng.random_range(2000..6000)))
    }

    fn strike_relays(&self, fault: Fault, rng: &mut ChaCha8Rng) -> Result<()> {
        self.cluster.check_alive()?;
        let relays = self.cluster.roster.relays();
        let count = rng.random_range(1..=relays.len());
        let victims: Vec<&Node> = relays.choose_multiple(rng, count).copied().collect();
        self.announce(fault, names(&victims).join(" "));
        let hold_ms = *[0, 200, 1000, 3000].choose(rng).expect("not empty");
        if fault == Fault::PauseRelay {
            self.cluster.set_paused(&victims, true)?;
            wait_ms(hold_ms + 50);
            return self.cluster.set_paused(&victims, false);
        }
        self.cluster.kill(&victims)?;
        wait_ms(hold_ms);
        victims.iter().try_for_each(|node| self.cluster.restart(node, None))
    }

    fn strike_servers(&self, roster: &Roster, fault: Fault, rng: &mut ChaCha8Rng) -> Result<()> {
        let victims = match fault {
            Fault::KillAll => roster.servers(),
            Fault::KillSite => roster.majority(rng),
            _ => roster.minorities(rng),
        };
        if victims.is_empty() {
            return Ok(());
        }
        let backup = |node: &Node| node.dir.with_extension("backup");
        if let Fault::Restore | Fault::RollBack = fault {
            self.cluster.set_paused(&victims, true)?;
            let copied = victims.iter().try_for_each(|node| copy_folder(&node.dir, &backup(node)));
            self.cluster.set_paused(&victims, false)?;
            copied?;
            wait_ms(rng.random_range(300..1500));
        }
        // Disks tend to go bad when the power does.
        let with_all = matches!(fault, Fault::Wipe | Fault::Restore | Fault::RollBack | Fault::Damage)
            && rng.random_ratio(1, 4);
        self.announce(
            fault,
            names(&victims).join(" ") + if with_all { ", while every server is killed" } else { "" },
        );
        let hold_ms = *[0, 200, 1000, 3000].choose(rng).expect("not empty");
        if fault == Fault::Pause {
            self.cluster.set_paused(&victims, true)?;
            wait_ms(hold_ms + 200);
            return self.cluster.set_paused(&victims, false);
        }

        let killed = if with_all { roster.servers() } else { victims.clone() };
        self.cluster.kill(&killed)?;
        for node in &victims {
            match fault {
                Fault::Wipe => fs::remove_dir_all(&node.dir)?,
                Fault::Restore => {
                    fs::remove_dir_all(&node.dir).and_then(|()| fs::rename(backup(node), &node.dir))?
                }
                Fault::RollBack => copy_folder(&backup(node), &node.dir)?,
                Fault::Damage => eprintln!("  {}", folders::damage(&node.dir, rng)?),
                Fault::FullDisk => self.cluster.restart(node, Some(rng.random_range(4..64)))?,
                _ => {}
            }
        }
        wait_ms(if fault == Fault::FullDisk { 2000 } else { hold_ms });
        self.cluster.kill(&killed)?;
        self.restart(&killed)?;
        self.visit_each(&victims)
    }

    /// Asks each server for its state from the moment that it starts, over HTTP and through a client.
    fn visit_each(&self, servers: &[&Node]) -> Result<()> {
        let visits = servers.iter().flat_map(|node| [(node, true), (node, false)]);
        in_parallel(visits, |(node, is_over_http)| {
            if is_over_http {
                return look_at_returned(self.stage, node);
            }
            visit(self.stage, &Seat { only_server: Some(node.name.clone()), ..Seat::at(&node.site) })
        })
        .map(drop)
    }

    fn restart(&self, nodes: &[&Node]) -> Result<()> {
        nodes.iter().try_for_each(|node| {
            self.note_start(node);
            self.cluster.restart(node, None)
        })
    }

    fn note_start(&self, node: &Node) {
        self.stage.recorder.record(Event::Restarted { server: node.name.clone(), site: node.site.clone() });
    }

    fn announce(&self, fault: Fault, detail: String) {
        eprintln!("{fault}: {detail}");
        self.stage.recorder.record(Event::Fault { kind: fault.to_string(), detail });
    }
}

fn wait_ms(duration_ms: u64) {
    sleep(Duration::from_millis(duration_ms));
}
