//! Every kind of fault, and when it strikes.
//!
//! Any number of servers may stop, pause or be cut off at once. Only the loss of a disk's contents is limited.

use crate::checks::Checked;
use crate::connections::Direction;
use crate::dice::Topic;
use crate::disk::Trouble;
use crate::network::Weather;
use crate::queue::{MS, SECOND};
use crate::servers::Stop;
use crate::world::{Event, World, note};

const YEAR_US: u64 = 365 * 24 * 3_600 * SECOND;

macro_rules! faults {
    ($($fault:ident: $name:literal,)*) => {
        /// A kind of fault.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Fault { $($fault,)* }

        impl Fault {
            pub const ALL: &[Fault] = &[$(Fault::$fault,)*];

            pub fn name(self) -> &'static str {
                match self { $(Fault::$fault => $name,)* }
            }
        }
    };
}

faults! {
    BadWeather: "spell of loss, repeats and delays",
    CutSite: "site cut off",
    CutServer: "server cut off",
    CutFromSite: "server cut off from its own site only",
    Partition: "two-way partition",
    OneWayPartition: "one-way partition",
    CutLink: "one link cut",
    Pause: "server paused",
    SlowWorker: "slow disk or worker",
    Kill: "server killed",
    PowerCut: "power cut at a server",
    SitePowerCut: "power cut at a site",
    TotalPowerCut: "power cut everywhere",
    StopInMidWrite: "crash set for the middle of a write",
    Ambush: "crash set for a delicate moment",
    Wipe: "disk wiped",
    Restore: "disk restored from an old copy",
    RollBackUnseen: "disk rolled back without a trace",
    Damage: "disk damaged",
    Defection: "partition into a bare majority and the rest",
    MoveCluster: "every folder moved to a new machine",
    DiskFull: "disk full",
    FsyncFails: "fsync fails",
    ServerClock: "server's clock jumped",
    BreakConnection: "copy's connection broken",
    StallConnection: "copy's connection stalled",
    CopyCrash: "copy crashed",
    CloneFolder: "copy's folder cloned",
    Offline: "copy briefly offline",
    LongAbsence: "copy away for the rest of the run",
    CopyClock: "copy's clock jumped ahead",
}

/// A moment at which the next server to reach it will crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ambush {
    /// It has just acknowledged an edit. Its whole site loses power.
    Acknowledgement,
    Checkpoint,
    Trim,
    CatchUp,
    Ruling,
}

impl World<'_> {
    pub fn schedule_fault(&mut self) {
        let gap_us = self.dice.of(Topic::Faults).within(0..=2 * self.scenario.fault_gap_us);
        self.queue.after(gap_us, Event::AnyFault);
    }

    pub fn any_fault(&mut self) -> Checked {
        self.dice.turn(Topic::Faults);
        let Some(&fault) = self.dice.of(Topic::Faults).choose(&self.scenario.faults) else { return Ok(()) };
        self.schedule_fault();
        let (mut server, backed_up) = (
            self.dice.of(Topic::Faults).index(self.machines.len()),
            self.dice.of(Topic::Faults).index(self.machines.len()),
        );
        let machine = &mut self.machines[backed_up];
        machine.backups.push(machine.disk.backup());
        if self.dice.of(Topic::Faults).percent(30) {
            server = self.status(server).and_then(|status| status.arbiter).unwrap_or(server);
        }
        self.strike(fault, server)
    }

    /// Injects a fault at or near `server`, unless it cannot happen there now.
    pub fn strike(&mut self, fault: Fault, server: usize) -> Checked {
        let until_us = self.now_us() + self.dice.of(Topic::Faults).scale(30 * MS..=4 * SECOND);
        let site = self.scenario.servers_at(self.scenario.site_of(server));
        let servers = self.machines.len();
        let running = self.machines[server].process.is_some();
        let possible = match fault {
            Fault::CutSite => self.scenario.sites() > 1,
            Fault::CutFromSite => self.scenario.sites() > 1 && site.len() > 1,
            Fault::CutServer | Fault::Partition | Fault::OneWayPartition | Fault::CutLink => servers > 1,
            Fault::Pause | Fault::Kill | Fault::StopInMidWrite | Fault::DiskFull | Fault::FsyncFails => {
                running
            }
            Fault::Wipe | Fault::Restore | Fault::Damage => {
                (running || self.machines[server].is_resting) && self.may_lose_state(server)
            }
            Fault::RollBackUnseen => self.scenario.allows_unseen_loss() && self.may_lose_state(server),
            Fault::Defection => self.may_lose_state(server),
            Fault::MoveCluster => (0..self.scenario.sites()).all(|site| self.recovering_at(site).is_empty()),
            Fault::BreakConnection | Fault::StallConnection => !self.open_connections().is_empty(),
            _ => true,
        };
        if !possible {
            return Ok(());
        }
        note!(self, Story, "FAULT {} (s{server}; if it lasts, until {until_us} us)", fault.name());
        self.tally.fault(fault.name());
        match fault {
            Fault::BadWeather => {
                let [loss_percent, repeat_percent, delay_percent] =
                    [(); 3].map(|()| self.dice.of(Topic::Faults).pick(&[0, 5, 20, 50]));
                self.network.weather = Weather { until_us, loss_percent, repeat_percent, delay_percent };
            }
            Fault::CutSite => self.network.cut(&site, true, until_us),
            Fault::CutFromSite => {
                site.iter().for_each(|&other| self.network.cut_between(server, other, until_us))
            }
            Fault::CutServer => self.network.cut(&[server], true, until_us),
            Fault::Partition | Fault::OneWayPartition => {
                let other = (server + 1 + self.dice.of(Topic::Faults).index(servers - 1)) % servers;
                let side: Vec<_> = (0..servers)
                    .filter(|&each| {
                        each == server || (each != other && self.dice.of(Topic::Faults).percent(50))
                    })
                    .collect();
                note!(self, Story, "      cut off: {side:?}");
                self.network.cut(&side, fault == Fault::Partition, until_us);
            }
            Fault::CutLink => {
                let other = (server + 1 + self.dice.of(Topic::Faults).index(servers - 1)) % servers;
                note!(self, Story, "      to s{other}");
                self.network.cut_between(server, other, until_us);
            }
            Fault::Pause => {
                self.process(server).paused.get_or_insert_default();
                self.queue.at(until_us, Event::Resume { server });
            }
            Fault::SlowWorker => {
                let lanes = &mut self.machines[server].slow_until_us;
                lanes[self.dice.of(Topic::Faults).index(lanes.len())] = until_us;
            }
            Fault::Kill => self.stop_server(server, Stop::Killed),
            Fault::PowerCut => self.stop_server(server, Stop::PowerCut),
            Fault::SitePowerCut => site.iter().for_each(|&each| self.stop_server(each, Stop::PowerCut)),
            Fault::TotalPowerCut => (0..servers).for_each(|each| self.stop_server(each, Stop::PowerCut)),
            Fault::StopInMidWrite => {
                self.machines[server]
                    .disk
                    .set_trouble(Some(Trouble::StopsAfter(self.dice.of(Topic::Faults).within(0..=30))));
            }
            Fault::Ambush => {
                use Ambush::*;
                self.ambush = Some(self.dice.of(Topic::Faults).pick(&[
                    Acknowledgement,
                    Checkpoint,
                    Trim,
                    CatchUp,
                    Ruling,
                ]));
            }
            Fault::Wipe | Fault::Restore | Fault::RollBackUnseen | Fault::Damage => {
                self.lose_state(fault, server)
            }
            Fault::Defection => self.begin_defection(server),
            Fault::MoveCluster => self.move_cluster(),
            Fault::DiskFull => self.machines[server].disk.set_trouble(Some(Trouble::Full)),
            Fault::FsyncFails => self.machines[server].disk.set_trouble(Some(Trouble::FsyncFails)),
            Fault::ServerClock => {
                let size_us = self.dice.of(Topic::Faults).pick(&[
                    0,
                    20 * MS,
                    SECOND,
                    10 * SECOND,
                    3_600 * SECOND,
                    20 * YEAR_US,
                ]);
                let error_us = self.dice.of(Topic::Faults).signed(size_us as i64);
                note!(self, Story, "      it is now {error_us} us ahead");
                self.machines[server].clock_error_us = error_us;
                self.machines[server].clock_jumped = true;
            }
            Fault::BreakConnection | Fault::StallConnection => {
                let open = self.open_connections();
                let connection = self.dice.of(Topic::Faults).pick(&open);
                note!(self, Story, "      of {}", self.connections[connection].caller);
                if fault == Fault::BreakConnection {
                    self.break_connection(connection);
                } else {
                    let direction =
                        self.dice.of(Topic::Faults).pick(&[Direction::ToServer, Direction::ToCopy]);
                    self.stall(connection, direction, until_us);
                }
            }
            Fault::CopyCrash
            | Fault::CloneFolder
            | Fault::Offline
            | Fault::LongAbsence
            | Fault::CopyClock => {
                return self.strike_copy(fault, until_us);
            }
        }
        Ok(())
    }

    fn strike_copy(&mut self, fault: Fault, until_us: u64) -> Checked {
        let running = self.running_copies();
        let copy = self.dice.of(Topic::Faults).pick(&running);
        note!(self, Story, "      c{copy}");
        match fault {
            Fault::CopyCrash => self.crash_copy(copy),
            Fault::CloneFolder => self.clone_folder(copy),
            _ => {
                if fault != Fault::LongAbsence {
                    self.queue.at(until_us, Event::Online { copy });
                }
                // A connected copy would be told the right time again within a heartbeat.
                self.set_online(copy, false)?;
                if fault == Fault::CopyClock {
                    let jump_us =
                        self.dice.of(Topic::Faults).pick(&[SECOND, 6 * SECOND, 3_600 * SECOND, YEAR_US]);
                    self.desks[copy].clock_ahead_us += jump_us;
                    // If its second clock jumps too, it takes that for a sleep.
                    self.desks[copy].slept_us += if until_us.is_multiple_of(2) { jump_us } else { 0 };
                }
                Ok(())
            }
        }
    }

    /// Lets the ambush strike, if it waits for this moment.
    pub fn spring(&mut self, moment: Ambush, server: usize) {
        if self.ambush.take_if(|ambush| *ambush == moment).is_some() {
            let fault = match moment {
                Ambush::Acknowledgement => Fault::SitePowerCut,
                _ => self.dice.of(Topic::Mishaps(server)).pick(&[
                    Fault::Kill,
                    Fault::PowerCut,
                    Fault::SitePowerCut,
                    Fault::CutServer,
                ]),
            };
            let delay_us = self.dice.of(Topic::Mishaps(server)).scale(1..=2 * self.scenario.work_us);
            self.queue.after(delay_us, Event::Fault { fault, server });
        }
    }

    /// Recovery can be interrupted too.
    pub fn trouble_at_start(&mut self, server: usize) -> Option<Trouble> {
        let possible = self.storming && self.scenario.faults.contains(&Fault::StopInMidWrite);
        (possible && self.dice.of(Topic::Restarts(server)).percent(25))
            .then(|| Trouble::StopsAfter(self.dice.of(Topic::Restarts(server)).within(0..=40)))
    }
}
