//! Talking to a cluster whose nodes are changing. The cluster file is rewritten whenever a newer roster is seen,
//! so it only ever holds one that the cluster has committed.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use loft_cluster::{ClusterFile, Node};
use loft_link::{Authority, Connector, host_of};
use loft_roster::{Request, Roster, Stage, machine_of};
use loft_status::{NodeStatus, StatusClient};
use serde::Serialize;

use crate::chosen::Chosen;
use crate::init::start_command;
use crate::status::{is_serving, unready};

const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);
const WAKING_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Longer than a server waits for the arbiter.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(15);

pub struct Session {
    /// Only the file's own layout is in it.
    path: Option<PathBuf>,
    pub file: ClusterFile,
    /// The newest that a server has shown.
    pub roster: Roster,
}

/// Every server of the file, with its answer.
pub type Survey = Vec<(Node, Result<NodeStatus>)>;

/// Says what is being waited for, each time that changes.
#[derive(Default)]
pub struct Progress(String);

impl Progress {
    pub async fn pause(&mut self, awaited: String) {
        if self.0 != awaited {
            eprintln!("{awaited}");
            self.0 = awaited;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub fn arbiter_in(survey: &Survey) -> Option<(&Node, &loft_server::Status)> {
    let servers = survey.iter().filter_map(|(node, it)| Some((node, it.as_ref().ok()?.server.as_ref()?)));
    servers.filter(|(_, server)| server.role == loft_server::Role::Arbiter).max_by_key(|(_, it)| it.roster)
}

fn can_hand_over(status: &NodeStatus) -> bool {
    status.server.as_ref().is_none_or(|it| it.problem.as_deref() != Some(loft_server::LACKS_ITS_ESTATE))
}

impl Session {
    pub async fn open(chosen: Chosen) -> Result<Self> {
        let file = ClusterFile::read(&chosen.cluster)?;
        let (file, path) = match chosen.layout.as_ref().is_none_or(|layout| *layout == file.layout) {
            true => (file, Some(chosen.cluster)),
            false => (chosen.find().await?, None),
        };
        let roster = StatusClient::new(&file)?.roster().await?;
        let mut session = Self { path, roster: roster.clone(), file };
        session.take(roster)?;
        Ok(session)
    }

    pub fn path(&self) -> Result<&Path> {
        self.path.as_deref().context("Loft places this layout's servers itself; see `loft machine`")
    }

    fn mention_file(&self) {
        self.path.iter().for_each(|path| println!("{} is up to date.", path.display()));
    }

    pub async fn survey(&self) -> Result<Survey> {
        let servers = ClusterFile { nodes: self.file.servers().cloned().collect(), ..self.file.clone() };
        let answers = StatusClient::new(&servers)?.all().await;
        Ok(servers.nodes.into_iter().zip(answers).collect())
    }

    /// Asks for a change, and says how to start its new nodes.
    pub async fn begin(&mut self, request: &Request) -> Result<()> {
        self.roster.begin(request)?;
        let known = |node: &&loft_roster::Node| self.file.nodes.iter().any(|it| it.name == node.name);
        let new: Vec<_> =
            request.add_servers.iter().chain(&request.add_relays).filter(|it| !known(it)).collect();
        // A change whose nodes could not be given certificates is not begun.
        let authority = self.file.authority().filter(|_| !new.is_empty());
        let authority = authority.map(|it| Authority::open(self.path()?, it)).transpose()?;
        self.ask("roster/begin", request).await?;
        let path = self.path()?.display();
        if new.is_empty() {
            return Ok(());
        }
        if let Some(authority) = authority {
            for node in &new {
                println!(
                    "Wrote {}",
                    authority.issue(&node.name, vec![host_of(&node.address).into()])?.display()
                );
            }
        }
        let also = if self.file.authority().is_some() { " and its own certificate" } else { "" };
        println!("Wrote {path}. Copy it{also} to each new node's machine, and start the node:\n");
        for node in self.file.nodes.iter().filter(|node| new.iter().any(|new| new.name == node.name)) {
            println!("  {}", start_command(&self.file, self.path()?, node)?);
        }
        println!();
        Ok(())
    }

    pub async fn cancel(&mut self) -> Result<()> {
        if !self.roster.has_withdrawn() {
            self.ask("roster/cancel", &Request::default()).await?;
        }
        self.retire_withdrawn().await?;
        println!("Cancelled the change.");
        self.mention_file();
        Ok(())
    }

    pub async fn abandon(&mut self, site: &str) -> Result<()> {
        let survey = self.survey().await?;
        let there = Vec::from_iter(survey.iter().filter(|(node, _)| node.site == site));
        ensure!(
            2 * there.iter().filter(|(_, answer)| is_serving(answer)).count() < there.len().max(1),
            "most of site {site}'s servers are up, and may be saving edits"
        );
        self.elect_without(site).await?;
        self.ask("roster/abandon", site).await?;
        self.retire_withdrawn().await?;
        println!("Site {site} is taken out, and nothing waits for it.");
        self.mention_file();
        Ok(())
    }

    /// Servers that have restarted since the site was lost would wait for it before they vote.
    async fn elect_without(&self, site: &str) -> Result<()> {
        self.roster.abandon(site)?;
        let patience = if self.wake().await? { WAKING_TIMEOUT } else { ELECTION_TIMEOUT };
        let (mut progress, deadline) = (Progress::default(), Instant::now() + patience);
        loop {
            let survey = self.survey().await?;
            if arbiter_in(&survey).is_some() {
                return Ok(());
            }
            let rest =
                || survey.iter().filter(|(node, _)| node.site != site && !self.roster.is_missing(&node.name));
            let silent = Vec::from_iter(rest().filter(|(_, it)| it.is_err()).map(|(node, _)| &*node.name));
            ensure!(
                silent.is_empty() || Instant::now() < deadline,
                "the cluster has no arbiter, and needs every server of the other sites to choose one: start {}, if \
                 need be on empty folders",
                silent.join(", ")
            );
            let is_waiting = |it: &NodeStatus| it.server.as_ref().is_some_and(|it| !it.voting);
            for (node, _) in rest().filter(|(_, it)| silent.is_empty() && it.as_ref().is_ok_and(is_waiting)) {
                let call =
                    |node: loft_link::Endpoint| node.post("roster/forgo").json(site).timeout(CALL_TIMEOUT);
                self.only(node)?.call(None, call).await?;
            }
            ensure!(
                Instant::now() < deadline + WAKING_TIMEOUT,
                "the other sites have chosen no arbiter; see `loft status`"
            );
            progress
                .pause(format!("waiting for the other sites to choose an arbiter without site {site}"))
                .await;
        }
    }

    /// Waits while the arbiter's voters hand over, which takes an election.
    async fn retire_withdrawn(&mut self) -> Result<()> {
        let mut progress = Progress::default();
        while self.roster.has_withdrawn() {
            let awaited = arbiter_in(&self.survey().await?).and_then(|(_, arbiter)| arbiter.awaited.clone());
            progress.pause(awaited.unwrap_or("waiting for the arbiter".into())).await;
            self.take(StatusClient::new(&self.file)?.roster().await?)?;
        }
        Ok(())
    }

    pub async fn refill(&self) -> Result<()> {
        let survey = self.survey().await?;
        let is_waiting =
            |it: &NodeStatus| it.server.as_ref().is_some_and(|it| it.role == loft_server::Role::CatchingUp);
        let waiting =
            Vec::from_iter(survey.iter().filter(|(_, answer)| answer.as_ref().is_ok_and(is_waiting)));
        ensure!(!waiting.is_empty(), "no server is waiting to catch up");
        for (node, _) in waiting {
            self.only(node)?.call(None, |node| node.post("refill").timeout(CALL_TIMEOUT)).await?;
            println!("{} will copy from the servers that are left.", node.name);
        }
        Ok(())
    }

    pub async fn rebase(&self) -> Result<()> {
        let (arbiter, before) = self.arbiter().await?;
        let call = |node: loft_link::Endpoint| node.post("settlement/rebase").timeout(CALL_TIMEOUT);
        arbiter.call(None, call).await?;
        ensure!(
            self.arbiter().await?.1.rebases > before.rebases,
            "nothing was changed: a rebase is only for when every site is up, and settlement waits for edits that no \
             server in reach has; see `loft status`"
        );
        println!("Settlement has started again from the live layout.");
        Ok(())
    }

    /// Waits until no change is in hand, the servers that it added serve, and the missing that are up have handed over.
    pub async fn wait(&mut self) -> Result<ExitCode> {
        let begun = self.roster.clone();
        let added: Vec<usize> = begun.servers(|stage| stage == Stage::Joining).collect();
        let removed: Vec<usize> = begun.servers(|stage| stage == Stage::Leaving).collect();
        let mut progress = Progress::default();
        loop {
            let survey = self.survey().await?;
            let servers = survey.iter().filter_map(|(_, answer)| answer.as_ref().ok()?.server.as_ref());
            if servers.map(|server| server.roster).max() > Some(self.roster.version)
                && let Ok(roster) = StatusClient::new(&self.file)?.roster().await
            {
                self.take(roster)?;
                continue;
            }
            let is_added = |node: &Node| added.iter().any(|&server| begun.seats[server].name == node.name);
            let newcomers = survey.iter().filter(|(node, _)| is_added(node));
            let mut late = newcomers.filter_map(|(node, answer)| Some((node, unready(answer)?)));
            let awaited = match (self.roster.is_changing(), arbiter_in(&survey), late.next()) {
                (true, None, _) => "waiting for an arbiter".into(),
                (true, Some((_, arbiter)), _) => arbiter.awaited.clone().unwrap_or(progress.0.clone()),
                (false, _, Some((node, problem))) => format!("waiting for {}: {problem}", node.name),
                (false, _, None) => {
                    let mut up = survey.iter().filter(|(_, answer)| answer.as_ref().is_ok_and(can_hand_over));
                    let Some((node, _)) = up.find(|(node, _)| self.roster.is_missing(&node.name)) else {
                        break;
                    };
                    format!("waiting for {} to hand its edits over", node.name)
                }
            };
            progress.pause(awaited).await;
        }
        let is_done = added.iter().all(|&server| !self.roster.is_retired(server))
            && removed.iter().all(|&server| !self.roster.seats[server].stage.is_old());
        ensure!(is_done, "the change was cancelled");
        self.sum_up(&begun, &removed).await;
        Ok(crate::terminal::exit_status(self.roster.missing().next().is_none()))
    }

    async fn sum_up(&self, begun: &Roster, removed: &[usize]) {
        for site in begun.changing_sites().map(|site| &begun.sites[site]) {
            let servers =
                self.file.servers().filter(|node| node.site == *site && !self.roster.is_missing(&node.name));
            let names: Vec<&str> = servers.map(|node| node.name.as_str()).collect();
            let spare = names.len().saturating_sub(1) / 2;
            println!("Site {site} has {}, and goes on saving with {spare} down.", names.join(", "));
        }
        for server in self.roster.missing() {
            println!("{}", crate::status::missing(&self.roster.seats[server].name));
        }
        for &server in removed.iter().filter(|&&server| self.roster.is_retired(server)) {
            let (name, machine) = (&begun.seats[server].name, machine_of(&begun.seats[server].name));
            match self.layouts_on(machine).await.join(", ").as_str() {
                "" => println!("{name} is retired, and its data folder can be deleted."),
                others => println!(
                    "{name} is retired, but its machine has servers of {others}. Keep it and its folder until \
                     `loft machine drain {machine}` has ended."
                ),
            }
        }
        self.mention_file();
    }

    /// The other layouts that have a server on a machine.
    async fn layouts_on(&self, machine: &str) -> Vec<String> {
        let mut progress = Progress::default();
        loop {
            if let Ok(listed) = crate::machine::list(&self.file).await {
                let layouts =
                    listed.machines.into_iter().filter(|it| it.name == machine).flat_map(|it| it.layouts);
                return layouts.filter(|it| *it != self.file.layout).collect();
            }
            progress.pause("waiting for the directory".into()).await;
        }
    }

    /// Asks the arbiter for a step.
    async fn ask(&mut self, route: &str, request: &(impl Serialize + ?Sized)) -> Result<()> {
        let call = |node: loft_link::Endpoint| node.post(route).json(request).timeout(CALL_TIMEOUT);
        let answer = self.arbiter().await?.0.call(None, call).await?;
        self.take(answer.json().await.context("the change has begun; `loft cluster wait` follows it")?)
    }

    /// The way to the arbiter, and its status.
    async fn arbiter(&self) -> Result<(Connector, loft_server::Status)> {
        let patience = if self.wake().await? { WAKING_TIMEOUT } else { ELECTION_TIMEOUT };
        let deadline = Instant::now() + patience;
        loop {
            if let Some((arbiter, status)) = arbiter_in(&self.survey().await?) {
                return Ok((self.only(arbiter)?, status.clone()));
            }
            ensure!(
                Instant::now() < deadline,
                "the cluster has no arbiter, so its nodes cannot be changed now; see `loft status`"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Wakes the servers that rest, which asking for their status or roster does not. Returns whether there were any.
    async fn wake(&self) -> Result<bool> {
        let mut resting = self.survey().await?;
        resting.retain(|(_, answer)| answer.as_ref().is_ok_and(|it| it.is_resting));
        for (node, _) in &resting {
            _ = self.only(node)?.call(None, |it| it.get("roster/write-offs").timeout(CALL_TIMEOUT)).await;
        }
        Ok(!resting.is_empty())
    }

    fn only(&self, node: &Node) -> Result<Connector> {
        Connector::new(&ClusterFile { nodes: vec![node.clone()], ..self.file.clone() })
    }

    fn take(&mut self, roster: Roster) -> Result<()> {
        if roster.version > self.file.version() {
            self.file = self.file.following(&roster);
            self.path.iter().try_for_each(|path| self.file.write(path))?;
        }
        self.roster = if roster.version < self.file.version() { self.file.roster() } else { roster };
        Ok(())
    }
}
