//! Starting clusters and copies, and harming them. Every process ends with the value that started it.

mod api;
mod cluster;
mod copy;
mod description;

use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

pub use api::Api;
pub use cluster::Cluster;
pub use copy::{Copy, assert_converged};
use loft_cluster::Ports;
use rustix::process::{Pid, Signal, kill_process};

pub const PATIENCE: Duration = Duration::from_secs(90);

pub fn loft() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_loft"));
    command.stderr(Stdio::piped());
    command
}

/// Runs a command that must fail, and returns what it said.
pub fn failure_of(command: &mut Command) -> String {
    let mut process = Process::start(command);
    assert!(!process.wait(), "{command:?} succeeded");
    process.error_lines.iter().collect()
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(25));
    }
}

/// An address on loopback, and the claim on its port.
pub fn free_address() -> (String, Ports) {
    let claim = Ports::claim(1, rand::random()).unwrap();
    (format!("127.0.0.1:{}", claim.first()), claim)
}

/// On a busy machine a process goes on for a while after `STOP`, so that is waited for.
pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    if signal == Signal::STOP {
        eventually("every thread has stopped", || {
            let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
            let mut states = threads.flat_map(|thread| std::fs::read_to_string(thread.path().join("status")));
            states.all(|state| state.contains("State:\tT"))
        });
    }
}

pub struct Process {
    pub child: Child,
    pub lines: Receiver<String>,
    pub error_lines: Receiver<String>,
}

impl Process {
    pub fn start(command: &mut Command) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let lines = lines_of(child.stdout.take(), |_| {});
        // Passing through `eprintln!` shows them only if the test fails.
        let error_lines = lines_of(child.stderr.take(), |line| eprintln!("{line}"));
        Self { child, lines, error_lines }
    }

    /// Waits for the end, and returns whether it was a success.
    pub fn wait(&mut self) -> bool {
        eventually("the process ends", || self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap().success()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

fn lines_of(pipe: Option<impl Read + Send + 'static>, echo: fn(&String)) -> Receiver<String> {
    let (sender, receiver) = mpsc::channel();
    let lines = pipe.into_iter().flat_map(|pipe| BufReader::new(pipe).lines().map_while(Result::ok));
    std::thread::spawn(move || lines.inspect(echo).try_for_each(|line| sender.send(line)));
    receiver
}
