//! The players of one process: opening them, handing each its lines, and bringing them to an end together.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use loft_client::{Client, ClusterFile};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use super::Options;
use super::note::{Clock, Note, Notes};
use super::player::{Command, Player, Seat};
use super::reader::{Line, Op};

/// A player this many lines behind holds up the script, which every later latency then shows.
const MAX_QUEUED_LINES: usize = 1 << 16;

/// Each copy has a thread, as it would have a machine, up to this many for each core. In a shared pool, a copy's packets
/// wait while the worker that would notice them solves for another.
const THREADS_PER_CORE: usize = 8;

pub(super) struct Cast<'a> {
    runtime: Handle,
    /// One thread each.
    stages: Vec<Runtime>,
    most_stages: usize,
    cluster: Arc<ClusterFile>,
    options: &'a Options,
    clock: Clock,
    tracker: mpsc::Sender<Notes>,
    players: BTreeMap<u32, mpsc::Sender<Command>>,
    tasks: JoinSet<Result<()>>,
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

impl<'a> Cast<'a> {
    pub fn new(
        cluster: &ClusterFile,
        options: &'a Options,
        clock: Clock,
        tracker: mpsc::Sender<Notes>,
    ) -> Self {
        let (runtime, cluster) = (Handle::current(), Arc::new(cluster.clone()));
        Cast {
            runtime,
            stages: Vec::new(),
            most_stages: THREADS_PER_CORE * cores(),
            cluster,
            options,
            clock,
            tracker,
            players: BTreeMap::new(),
            tasks: JoinSet::new(),
        }
    }

    /// Opens the clients that are there from the start, as many at a time as there are cores.
    pub async fn open(&mut self, clients: &[u32]) -> Result<()> {
        let (mut opened, mut shown) = (0, Instant::now());
        for wave in clients.chunks(cores()) {
            for is_open in wave.iter().map(|&client| self.spawn(client, None)).collect::<Result<Vec<_>>>()? {
                if is_open.await.is_err() {
                    return Err(self.failure().await);
                }
            }
            opened += wave.len();
            if shown.elapsed() >= Duration::from_secs(2) {
                eprintln!("{opened} of {} copies are open", clients.len());
                shown = Instant::now();
            }
        }
        Ok(())
    }

    fn spawn(&mut self, number: u32, joins_at_us: Option<u64>) -> Result<oneshot::Receiver<()>> {
        let stage = self.players.len() % self.most_stages;
        if stage == self.stages.len() {
            self.stages.push(
                Builder::new_multi_thread().worker_threads(1).thread_name("copies").enable_all().build()?,
            );
        }
        let ((sender, commands), (opened, is_open)) = (mpsc::channel(MAX_QUEUED_LINES), oneshot::channel());
        let seat = Seat {
            number,
            copy: self.players.len(),
            clock: self.clock.clone(),
            tracker: self.tracker.clone(),
            keeps_history: self.options.history.is_some(),
        };
        self.players.insert(number, sender);
        let (cluster, check_interval) = (self.cluster.clone(), self.options.check_interval);
        let play = async move {
            let (sites, began) = (cluster.sites(), Instant::now());
            let mut options = loft_client::Options { report_applied: true, ..Default::default() };
            options.check_interval = check_interval.unwrap_or(options.check_interval);
            let mut client = Client::open(&cluster, sites[number as usize % sites.len()], options).await?;
            client.catch_up().await?;
            let took_us =
                joins_at_us.map_or(began.elapsed().as_micros() as u64, |at| seat.clock.now_us() - at);
            let player = Player::new(client, seat, Note::Opened { took_us, joined: joins_at_us.is_some() });
            // Nobody waits for a late joiner.
            opened.send(()).ok();
            player.run(commands).await
        };
        self.tasks.spawn_on(
            async move { play.await.with_context(|| format!("client {number}")) },
            self.stages[stage].handle(),
        );
        Ok(is_open)
    }

    /// Hands a line that is due to its player. Call it from outside the runtime.
    pub fn play(&mut self, line: Line) -> Result<()> {
        if matches!(line.op, Op::Join) {
            drop(self.spawn(line.client, Some(line.at_us))?);
        }
        let Line { number, client, .. } = line;
        let player = self.players.get(&client).with_context(|| {
            format!("line {number}: client {client} first appears too far into a piped script, and without \"join\"")
        })?;
        match player.blocking_send(Command::Play(line)) {
            Ok(()) => Ok(()),
            Err(_) => Err(self.runtime.clone().block_on(self.failure())),
        }
    }

    /// Brings every copy online and syncs it. Returns whether all did in time.
    pub async fn sync(&mut self) -> bool {
        let sync_all = async {
            let mut answers = Vec::new();
            for player in self.players.values() {
                let (answer, synced) = oneshot::channel();
                // A player that has failed drops the answer, and `finish` reports why.
                player.send(Command::Sync(answer)).await.ok();
                answers.push(synced);
            }
            for synced in answers {
                synced.await.ok();
            }
        };
        tokio::time::timeout(self.options.timeout, sync_all).await.is_ok()
    }

    /// Ends every player. The lowest-numbered one writes the export.
    pub async fn finish(&mut self, mut export: Option<File>) -> Result<()> {
        for player in self.players.values() {
            player.send(Command::Finish(export.take())).await.ok();
        }
        while let Some(ended) = self.tasks.join_next().await {
            ended??;
        }
        Ok(())
    }

    /// Why a player has ended early.
    async fn failure(&mut self) -> anyhow::Error {
        match self.tasks.join_next().await {
            Some(Ok(Err(error))) => error,
            Some(Err(panic)) => panic.into(),
            _ => anyhow!("a client ended early"),
        }
    }
}
