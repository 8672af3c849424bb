//! Changes of servers, made with `loft cluster` as an administrator would, while a server or all of them crash.
//!
//! A retired server's folder is deleted as soon as the command says that it can be.

use std::fs;

use anyhow::Result;
use loft_cluster::Ports;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::{Fault, Injector, names, wait_ms};
use crate::roster::{Node, Roster};
use crate::stage::insist;

const NEW_SITE: &str = "added";

impl Injector<'_> {
    pub(super) fn change_servers(&self, roster: &Roster, fault: Fault, rng: &mut ChaCha8Rng) -> Result<()> {
        let servers = roster.any_site(rng);
        let chosen: Vec<&Node> = servers.choose_multiple(rng, 2).copied().collect();
        // Each new server's address is given after a site's name, or that of the server that it replaces.
        let (verb, labels, leaving) = match (fault, servers.len()) {
            (Fault::Replace, 3..) => ("replace", names(&chosen[..1]), &chosen[..1]),
            (Fault::Resize, 3) => ("add-server", vec![servers[0].site.as_str(); 2], &[][..]),
            (Fault::Resize, 5) => ("retire", Vec::new(), &chosen[..]),
            (Fault::AddSite, count) if roster.servers_at(NEW_SITE).is_empty() => {
                ("add-site", vec![NEW_SITE; count.min(3)], &[][..])
            }
            _ => return Ok(()),
        };
        let addresses = labels.iter().map(|_| free_address(rng)).collect::<Result<Vec<_>>>()?;
        let added: Vec<_> =
            labels.iter().zip(&addresses).map(|(label, at)| format!("{label}={at}")).collect();
        let operands = if added.is_empty() { names(leaving) } else { added.iter().map(|it| &**it).collect() };
        let is_gone = fault == Fault::Replace && rng.random();
        self.announce(
            fault,
            format!("{verb} {}{}", operands.join(" "), if is_gone { ", which is gone" } else { "" }),
        );
        leaving.iter().for_each(|node| self.cluster.dismiss(node));
        if is_gone {
            self.destroy(leaving)?;
        }

        let words = [&["cluster", verb, "--no-wait"], &operands[..]].concat();
        let new = insist(self.stage.patience, || self.begin(&words, &addresses, leaving))?;
        let new = new.into_iter().map(|node| self.cluster.enlist(node)).collect::<Result<Vec<_>>>()?;
        wait_ms(rng.random_range(0..1500));
        self.crash_some(is_gone, rng)?;
        insist(self.stage.patience, || self.wait(if is_gone { leaving } else { &[] }))?;
        if !is_gone {
            self.destroy(leaving)?;
        }
        self.visit_each(&Vec::from_iter(&new))
    }

    /// Asks for a change, and returns its new servers once it has begun. A command that fails may have begun it.
    fn begin(
        &self,
        words: &[&str],
        addresses: &[String],
        leaving: &[&Node],
    ) -> Result<Result<Vec<Node>, String>> {
        let outcome = self.stage.command(words)?;
        let roster = Roster::read(&self.stage.cluster_file)?;
        let new: Vec<_> =
            roster.nodes.iter().filter(|node| addresses.contains(&node.address)).cloned().collect();
        let has_left = |old: &&Node| roster.nodes.iter().all(|node| node.name != old.name);
        if let Err(cause) = outcome {
            if new.is_empty() && (!addresses.is_empty() || !leaving.iter().all(has_left)) {
                return Ok(Err(cause));
            }
            for node in new.iter().filter(|_| roster.authority().is_some()) {
                self.stage.command(&["certificates", &node.name])?.map_err(anyhow::Error::msg)?;
            }
        }
        new.iter().for_each(|node| self.note_start(node));
        Ok(Ok(new))
    }

    /// Waits for the change. Only a server whose disk is gone is written off, and only if the cluster asks for that.
    fn wait(&self, gone: &[&Node]) -> Result<Result<String, String>> {
        let outcome = self.stage.command(&["cluster", "wait"])?;
        for node in gone.iter().filter(|_| outcome.is_err()) {
            _ = self.stage.command(&["machine", "write-off", &node.name, "--yes"])?;
        }
        Ok(outcome)
    }

    /// Kills one server, or all, and starts them again.
    fn crash_some(&self, has_lost_a_disk: bool, rng: &mut ChaCha8Rng) -> Result<()> {
        let roster = self.cluster.present();
        let servers = roster.servers();
        // After a power cut, verdicts and so changes wait for nearly every server.
        let count = if rng.random_ratio(1, 4) && !has_lost_a_disk { servers.len() } else { 1 };
        let victims: Vec<&Node> = servers.choose_multiple(rng, count).copied().collect();
        eprintln!("  meanwhile, a crash of {}", names(&victims).join(" "));
        self.cluster.check_alive()?;
        self.cluster.kill(&victims)?;
        wait_ms(rng.random_range(0..1000));
        self.restart(&victims)
    }

    fn destroy(&self, nodes: &[&Node]) -> Result<()> {
        self.cluster.kill(nodes)?;
        Ok(nodes.iter().try_for_each(|node| fs::remove_dir_all(&node.dir))?)
    }
}

fn free_address(rng: &mut ChaCha8Rng) -> Result<String> {
    Ok(format!("127.0.0.1:{}", Ports::claim(1, rng.random())?.keep().start))
}
