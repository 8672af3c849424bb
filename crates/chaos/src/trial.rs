//! One test from start to finish: set up, work under faults, heal, and compare every copy.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::errands::{Errand, Errands};
use crate::history::{Event, Recorder};
use crate::http::Http;
use crate::inject::{Fault, Injector};
use crate::load::Load;
use crate::local::LocalCluster;
use crate::roster::Roster;
use crate::session::{Seat, Session};
use crate::stage::Stage;
use crate::worker::{DUEL_PERIOD, Shift, Worker, audit};
use crate::workload::{Action, Names};

/// The layout counts as quiet when a synced copy stays the same for this long.
const QUIET_PERIOD: Duration = Duration::from_secs(1);

/// The cluster to test.
pub enum Target {
    /// A new one on this machine.
    Local {
        /// Further arguments to `loft up`.
        arguments: Vec<String>,
        /// Whether its connections are encrypted.
        has_tls: bool,
    },
    /// A running one, by its cluster file. Only the test's own clients get faults.
    Existing(PathBuf),
}

/// What to test, and how hard.
pub struct Trial {
    /// The `loft` program.
    pub loft: PathBuf,
    /// An empty folder for data and logs.
    pub dir: PathBuf,
    /// The cluster.
    pub target: Target,
    /// Chooses the faults and the edits. Timing is real, so two runs with one seed still differ.
    pub seed: u64,
    /// The least time to go on. Every kind of fault on servers and links gets at least one turn.
    pub duration: Duration,
    /// The kinds of fault to inject.
    pub faults: Vec<Fault>,
    /// What to do besides editing through clients.
    pub errands: Vec<Errand>,
    /// Clients at each site.
    pub clients_per_site: usize,
    /// The mean time between one client's edits.
    pub edit_period: Duration,
    /// The longest wait for any one answer.
    pub patience: Duration,
    /// A script for `loft load` to play meanwhile.
    pub load: Option<PathBuf>,
}

impl Trial {
    /// Runs the test and returns the path of its history. Setting `interrupted` brings it to an early end.
    pub fn run(&self, interrupted: &AtomicBool) -> Result<PathBuf> {
        let (local, cluster_file) = match &self.target {
            Target::Existing(file) => (None, file.clone()),
            Target::Local { arguments, has_tls } => {
                let start = if *has_tls { LocalCluster::start_with_tls } else { LocalCluster::start };
                let cluster = start(&self.loft, &self.dir.join("cluster"), arguments)?;
                let file = cluster.file();
                (Some(cluster), file)
            }
        };
        let sites = Roster::read(&cluster_file)?.sites();
        let history = self.dir.join("history.jsonl");
        let stage = self.stage(cluster_file, Recorder::create(&history)?)?;
        let played = self.play(&stage, &sites, local.as_ref(), interrupted);
        if stage.recorder.unless_stuck(played).is_some() {
            stage.recorder.record(Event::Finished);
        }
        Ok(history)
    }

    fn stage(&self, cluster_file: PathBuf, recorder: Recorder) -> Result<Stage> {
        // The time makes the ids differ from those of any earlier test on the same cluster.
        let prefix = format!("z{:x}_", std::time::UNIX_EPOCH.elapsed()?.as_millis() & 0xffff_ffff);
        recorder.record(Event::Began { prefix: prefix.clone() });
        let dir = self.dir.join("clients");
        fs::create_dir_all(&dir)?;
        Ok(Stage {
            loft: self.loft.clone(),
            http: Http::new(&cluster_file, self.patience)?,
            token: Default::default(),
            cluster_file,
            dir,
            patience: self.patience,
            names: Names { prefix },
            recorder: Arc::new(recorder),
            runs: 0.into(),
            serial: 0.into(),
            final_exports: Default::default(),
        })
    }

    fn play(
        &self,
        stage: &Stage,
        sites: &[String],
        local: Option<&LocalCluster>,
        interrupted: &AtomicBool,
    ) -> Result<()> {
        let workers = sites.len() * self.clients_per_site;
        let duels = self.duration.div_duration_f64(DUEL_PERIOD) as usize;
        let errands = Errands::prepare(stage, &self.errands, self.seed)?;
        let mut founder = Session::open(stage, &Seat::at(&sites[0]))?;
        founder.edit(Action::SetUp { duels })?;
        founder.sync(None)?;
        drop(founder);
        let seated = in_parallel(0..workers, |index| {
            let folder = (index % 4 != 3).then(|| stage.dir.join(format!("folder-{index}")));
            let seat = Seat { folder, ..Seat::at(&sites[index % sites.len()]) };
            let mut session = Session::open(stage, &seat)?;
            session.sync(None)?;
            Ok((seat, session))
        })?;
        let load = self.load.as_ref().map(|script| Load::start(stage, script, &self.dir)).transpose()?;

        eprintln!("{workers} clients are at work");
        let (began, over) = (Instant::now(), false.into());
        let shift = Shift {
            stage,
            sites,
            workers,
            duels,
            edit_period: self.edit_period,
            faults: &self.faults,
            began,
            over,
        };
        let sessions = self.work(&shift, seated, &errands, local, interrupted);
        eprintln!("The faults are over; comparing the copies");
        ensure!(!interrupted.load(SeqCst), "the test was interrupted");
        if let Some(load) = load {
            load.finish(stage)?;
        }
        let sites = &Roster::read(&stage.cluster_file)?.sites();
        self.compare(stage, sites, sessions)?;
        if let Some(cluster) = local {
            stage.recorder.record(Event::Patched { count: cluster.count_in_logs("merged a patch")? });
            if cluster.count_in_logs("settlement restarted")? > 0 {
                stage.recorder.record(Event::Unexpected { message: "settlement was rebased".into() });
            }
            // What all copies agree on must be on disk too.
            Injector { stage, cluster, errands: &errands, has_load: self.load.is_some() }.restart_all()?;
        }
        errands.finish()?;
        if local.is_some() || !self.errands.is_empty() {
            in_parallel(sites, |site| show_final_state(&mut Session::open(stage, &Seat::at(site))?))?;
        }
        if let Some(cluster) = local {
            stage.recorder.record(Event::Audited {
                passed: cluster.count_in_logs("passed its audit")?,
                mended: cluster.count_in_logs("and is mended")?,
                blamed: cluster.count_in_logs("sent different edits under")?,
            });
        }
        local.map_or(Ok(()), LocalCluster::check_alive)
    }

    /// Runs the workers and the injector side by side, and returns the clients that did not get stuck.
    fn work<'a>(
        &self,
        shift: &'a Shift,
        seated: Vec<(Seat, Session<'a>)>,
        errands: &'a Errands,
        local: Option<&LocalCluster>,
        interrupted: &AtomicBool,
    ) -> Vec<Session<'a>> {
        let (stage, end) = (shift.stage, shift.began + self.duration);
        thread::scope(|scope| {
            let start = |(index, (seat, session))| {
                let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
                rng.set_stream(100 + index as u64);
                let worker = Worker::new(shift, scope, index, seat, rng);
                scope.spawn(move || stage.recorder.unless_stuck(worker.work(session)))
            };
            let workers: Vec<_> = seated.into_iter().enumerate().map(start).collect();
            for site in shift.sites {
                scope.spawn(|| stage.recorder.unless_stuck(audit(shift, site)));
            }
            scope.spawn(|| errands.run(shift));
            if let Some(cluster) = local {
                Injector { stage, cluster, errands, has_load: self.load.is_some() }.run(
                    &self.faults,
                    self.seed,
                    end,
                    interrupted,
                );
            }
            while Instant::now() < end && !interrupted.load(SeqCst) {
                sleep(DUEL_PERIOD);
            }
            shift.over.store(true, SeqCst);
            workers.into_iter().filter_map(|worker| worker.join().expect("a worker panicked")).collect()
        })
    }

    /// Waits until nobody else is editing, then has every client, and a new one at each site, show its state.
    fn compare<'a>(&self, stage: &'a Stage, sites: &[String], mut sessions: Vec<Session<'a>>) -> Result<()> {
        sessions.extend(in_parallel(sites, |site| Session::open(stage, &Seat::at(site)))?);
        let watcher = sessions.last_mut().expect("there is a site");
        let (deadline, mut previous) = (Instant::now() + self.patience, None);
        loop {
            watcher.sync(None)?;
            let digest = Some(watcher.digest()?);
            if digest == previous {
                break;
            }
            ensure!(Instant::now() < deadline, "the layout keeps changing, so copies cannot be compared");
            previous = digest;
            sleep(QUIET_PERIOD);
        }
        stage.recorder.record(Event::Quiet);
        in_parallel(&mut sessions, show_final_state).map(drop)
    }
}

fn show_final_state(session: &mut Session) -> Result<()> {
    session.sync(None)?;
    session.digest()?;
    session.export(true)
}

pub(crate) fn in_parallel<T: Send, U: Send>(
    items: impl IntoIterator<Item = T>,
    job: impl Fn(T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| job(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a job panicked")).collect()
    })
}
