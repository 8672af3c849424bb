//! One run: its parts, and the loop that hands each event to the part it is for.

use std::hash::Hasher;

use bytes::Bytes;
use loft_server::{Done, Lane, PeerMessage};
use rustc_hash::FxHasher;

use crate::absences::Absences;
use crate::blend::{Blend, Changes};
use crate::changes::{Administrator, Plan};
use crate::checks::{Check, Checked, ensure};
use crate::connections::{Connection, Direction};
use crate::copies::Desk;
use crate::dice::{Cup, Dice, Topic};
use crate::faults::{Ambush, Fault};
use crate::forker::{FIRST_FORKING_SEED, Forker};
use crate::history::History;
use crate::imports::Imports;
use crate::network::Network;
use crate::queue::{Queue, SECOND};
use crate::relays::{Post, RelayEvent, has_relays};
use crate::releases::Releases;
use crate::scenario::Scenario;
use crate::servers::Machine;
use crate::{Options, Tally};

/// A run that takes more events than this is spinning.
const MAX_EVENTS: u64 = 5_000_000;

/// Something that is due at some time. `run` names one life of a server's process: events for another are void.
pub enum Event {
    Peer {
        from: usize,
        to: usize,
        message: PeerMessage,
    },
    /// A frame arrives, or with `None` the end of the connection.
    Frame {
        connection: usize,
        direction: Direction,
        frame: Option<Bytes>,
    },
    /// A line has room again.
    Lines,
    Relay(usize, RelayEvent),
    Start {
        server: usize,
    },
    Resume {
        server: usize,
    },
    Poll {
        server: usize,
        run: u64,
    },
    Work {
        server: usize,
        run: u64,
        lane: Lane,
    },
    Worked {
        server: usize,
        run: u64,
        lane: Lane,
        results: Vec<Done>,
    },
    CopyTimer {
        copy: usize,
    },
    Advance {
        copy: usize,
    },
    Stored {
        copy: usize,
    },
    Online {
        copy: usize,
    },
    /// Somebody does something, and the next one is scheduled.
    Act,
    /// Imports and their sweeper take a step, and the next one is scheduled.
    Import,
    /// The making of releases takes a step, and the next one is scheduled.
    Release,
    /// The same for answers and releases without a site.
    Absence,
    /// The administrator takes a step, and the next one is scheduled.
    Administer,
    /// The cluster's level is noted or raised, if that is due.
    Level,
    /// Everybody leaves for a while, and the next lull is scheduled.
    Lull,
    /// Some fault strikes, and the next one is scheduled.
    AnyFault,
    /// The modified client forks, and may be scheduled to again.
    Fork,
    /// `server` loses state, and is cut off from all but `side`.
    Defect {
        server: usize,
        side: Vec<usize>,
    },
    Fault {
        fault: Fault,
        server: usize,
    },
}

/// Everything in one run.
pub struct World<'a> {
    pub scenario: Scenario,
    pub options: &'a Options,
    pub dice: Cup,
    pub queue: Queue<Event>,
    pub network: Network,
    pub machines: Vec<Machine>,
    pub administrator: Administrator,
    pub has_relays: bool,
    pub posts: Vec<Post>,
    pub has_forker: bool,
    pub forker: Forker,
    pub has_imports: bool,
    pub has_freezes: bool,
    pub has_posts: bool,
    pub has_pastes: bool,
    pub imports: Imports,
    pub releases: Releases,
    pub absences: Absences,
    /// Until then the cluster is at the level before this release's.
    pub upgrade_us: u64,
    /// Until then nobody acts.
    pub lull_until_us: u64,
    /// Whether all copies stay offline, for the check that the servers rest.
    pub have_all_left: bool,
    pub desks: Vec<Desk>,
    pub connections: Vec<Connection>,
    pub ambush: Option<Ambush>,
    /// Whether edits and faults still happen.
    pub storming: bool,
    pub history: History,
    pub tally: Tally,
    pub transcript: Vec<String>,
    pub fingerprint: FxHasher,
    pub events: u64,
}

/// Adds a line to the transcript, if one is being kept in this much [`Detail`](crate::Detail).
macro_rules! note {
    ($world:expr, $detail:ident, $($format:tt)*) => {
        if $world.options.detail >= $crate::Detail::$detail {
            let now_us = $world.now_us();
            let line = format!("{:>3}.{:06} {}", now_us / 1_000_000, now_us % 1_000_000, format_args!($($format)*));
            $world.transcript.push(line);
        }
    };
}
pub(crate) use note;

/// None does in a cluster's first layout. All do in a later one, but for those that have restarted since its founding.
fn knows_first_start(seed: u64, machine: usize) -> bool {
    let has_restarted = seed % 4 == 2 && seed >> (2 + machine % 16) & 1 == 1;
    seed.is_multiple_of(2) && !has_restarted
}

impl<'a> World<'a> {
    pub fn new(seed: u64, options: &'a Options) -> Self {
        let mut dice = Dice::new(seed);
        let blend = Blend::of(seed);
        let mut scenario = Scenario::draw(&mut dice, blend.is_ring, blend.is_thin);
        match blend.changes {
            Changes::None => {}
            Changes::Any => scenario.plan = Plan::draw(&mut dice, &scenario.server.roster),
            Changes::GivingUp => scenario = crate::missing::draw_scenario(&mut dice, blend),
            Changes::AfterLapse => scenario = crate::lapse::draw_scenario(&mut dice, blend),
            Changes::Reseating => scenario.plan = Plan::draw_moves(&mut dice, &scenario.server.roster),
        }
        if seed >= FIRST_FORKING_SEED {
            scenario.server.reload_pause_us = dice.pick(&[0, 3 * SECOND]);
        }
        if crate::forker::is_slow(seed) {
            crate::forker::shorten_the_past(&mut dice, &mut scenario);
        }
        let mut world = Self {
            upgrade_us: 0,
            lull_until_us: 0,
            have_all_left: false,
            administrator: Administrator::new(scenario.server.roster.clone()),
            machines: (0..scenario.servers())
                .map(|at| Machine {
                    knows_first_start: knows_first_start(seed, at),
                    ..Machine::new(&mut dice)
                })
                .collect(),
            network: Network::whole(scenario.servers()),
            scenario,
            options,
            dice: Cup::new(seed),
            queue: Queue::new(),
            has_relays: has_relays(seed),
            posts: Vec::new(),
            has_forker: seed >= FIRST_FORKING_SEED,
            forker: Forker::of(seed),
            has_imports: blend.has_imports,
            has_freezes: blend.has_freezes,
            has_posts: blend.has_posts,
            has_pastes: crate::pastes::has_pastes(seed),
            imports: Imports::default(),
            releases: Releases::default(),
            absences: Absences::default(),
            desks: Vec::new(),
            connections: Vec::new(),
            ambush: None,
            storming: true,
            history: History::default(),
            tally: Tally::default(),
            transcript: Vec::new(),
            fingerprint: FxHasher::default(),
            events: 0,
        };
        note!(world, Story, "{blend:?}");
        if blend.has_rest {
            world.plan_rest();
        }
        world.upgrade_us = crate::levels::draw_upgrade_us(&mut dice, world.scenario.storm_us);
        world
    }

    pub fn now_us(&self) -> u64 {
        self.queue.now_us()
    }

    pub fn create_nodes(&mut self) -> Checked {
        for server in self.present() {
            self.create_server(server)?;
        }
        if self.has_relays {
            self.create_relays();
        }
        Ok(())
    }

    /// Creates the cluster, lets the storm blow, heals everything, and checks the result.
    pub fn run(&mut self) -> Checked {
        note!(self, Story, "{:?}", self.scenario);
        self.create_nodes()?;
        for copy in 0..self.scenario.copies {
            let folder = self.dice.of(Topic::Plan).percent(60).then(Vec::new);
            let shelf = (folder.is_some() && copy % 4 < 3).then(Default::default);
            self.open_copy(copy % self.scenario.sites(), folder, shelf)?;
        }
        if self.scenario.is_ring {
            self.cut_across_the_ring(self.scenario.storm_us);
        }
        if self.scenario.is_thin {
            self.limit_lines();
        }
        self.queue.after(0, Event::Level);
        self.queue.after(0, Event::Act);
        self.schedule_fault();
        self.schedule_administration();
        if self.has_forker {
            self.schedule_fork();
        }
        if self.has_imports {
            self.queue.after(0, Event::Import);
        }
        if self.dice.of(Topic::Plan).percent(40) {
            self.queue.after(0, Event::Release);
        }
        if self.scenario.sites() > 1 && self.dice.of(Topic::Absences).percent(40) {
            self.queue.after(0, Event::Absence);
        }
        self.run_for(self.scenario.storm_us)?;
        self.finish()
    }

    pub fn run_for(&mut self, span_us: u64) -> Checked {
        let limit_us = self.now_us() + span_us;
        while let Some(event) = self.queue.pop_until(limit_us) {
            self.events += 1;
            self.fingerprint.write_u64(self.now_us());
            ensure!(self.events < MAX_EVENTS, Check::Liveness, "the run took more than {MAX_EVENTS} events");
            self.dispatch(event)?;
        }
        Ok(())
    }

    pub fn dispatch(&mut self, event: Event) -> Checked {
        match event {
            Event::Frame { connection, frame: Some(_), .. } if self.connections[connection].broken => Ok(()),
            Event::Frame { connection, direction, frame } => self.deliver(connection, direction, frame),
            Event::Lines => {
                self.advance_lines(None);
                Ok(())
            }
            Event::Relay(relay, event) => self.relay_event(relay, event),
            Event::Peer { to: server, .. }
            | Event::Poll { server, .. }
            | Event::Work { server, .. }
            | Event::Worked { server, .. } => self.server_event(server, event),
            Event::Start { server } => self.restart_server(server),
            Event::Resume { server } => self.resume_server(server),
            Event::CopyTimer { copy } => self.copy_timer(copy),
            Event::Stored { copy } => self.copy_stored(copy),
            Event::Advance { copy } if self.desks[copy].copy.is_none() => Ok(()),
            Event::Advance { copy } => self.advance_copy(copy),
            Event::Online { .. } if self.have_all_left => Ok(()),
            Event::Online { copy } => self.set_online(copy, true),
            Event::Act
            | Event::Import
            | Event::Release
            | Event::Absence
            | Event::Fork
            | Event::Lull
            | Event::AnyFault
            | Event::Fault { .. }
            | Event::Defect { .. }
                if !self.storming =>
            {
                Ok(())
            }
            Event::Lull => self.lull(),
            Event::Act if self.now_us() < self.lull_until_us => {
                self.queue.at(self.lull_until_us, Event::Act);
                Ok(())
            }
            Event::Act => self.act(),
            Event::Import => self.tend_imports(),
            Event::Release => self.tend_releases(),
            Event::Absence => self.tend_absences(),
            Event::Fork => self.fork(),
            Event::Level => {
                self.tend_level();
                Ok(())
            }
            Event::Administer => {
                self.administer();
                Ok(())
            }
            Event::Defect { server, side } => {
                self.defect(server, &side);
                Ok(())
            }
            Event::AnyFault => self.any_fault(),
            Event::Fault { fault, server } => self.strike(fault, server),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Detail;

    /// When faults struck and people made edits in the storm, with a server that reports every `interval_us`.
    fn storm(seed: u64, interval_us: u64) -> (u64, [Vec<String>; 2]) {
        let options = Detail::Story.into();
        let mut world = World::new(seed, &options);
        world.scenario.server.report_interval_us = interval_us;
        world.scenario.faults = vec![Fault::BadWeather, Fault::PowerCut, Fault::Offline, Fault::SlowWorker];
        world.run().unwrap();
        let storm = world.transcript.iter().take_while(|line| !line.contains("THE STORM ENDS"));
        let times =
            |what| storm.clone().filter(move |it| it.contains(what)).map(|it| it[..10].into()).collect();
        (world.events, ["FAULT", "makes edit"].map(times))
    }

    #[test]
    fn more_packets_move_no_fault_and_few_edits() {
        let (mut made, mut moved) = (0, 0);
        for seed in 0..10 {
            let [(few, [faults, edits]), (many, [same_faults, other_edits])] =
                [100_000, 70_000].map(|interval_us| storm(seed, interval_us));
            assert_ne!(few, many);
            assert_eq!(faults, same_faults, "seed {seed}");
            made += edits.len();
            // A copy may not have opened yet, or may refuse the edit, having seen others.
            moved += edits.iter().filter(|it| !other_edits.contains(it)).count();
        }
        assert!(moved * 5 < made, "{moved} of {made} edits moved");
    }
}
