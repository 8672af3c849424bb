//! A real `loft client` process, driven through its standard input and output and nothing else.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdin, Command, ExitStatus, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde_json::Value;

use crate::patience::Deadline;

/// A running client. Dropping it kills the process with SIGKILL.
pub struct Client {
    process: Child,
    input: ChildStdin,
    output: Receiver<Value>,
    reader: Option<std::thread::JoinHandle<()>>,
    patience: Duration,
    /// What it printed that nobody has waited for yet, oldest first.
    pub unclaimed: Vec<Value>,
}

impl Client {
    /// Starts `command`. `on_line` sees every line the moment that it is printed, and one that is not JSON as a
    /// string. No wait lasts longer than `patience`.
    pub fn start(
        command: &mut Command,
        patience: Duration,
        on_line: impl Fn(&Value) + Send + 'static,
    ) -> Result<Client> {
        let mut process =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context("cannot start a client")?;
        let input = process.stdin.take().expect("it is piped");
        let lines = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        let (sender, output) = mpsc::channel();
        let reader = std::thread::spawn(move || {
            for line in lines.map_while(Result::ok) {
                let event = serde_json::from_str(&line).unwrap_or(Value::String(line));
                on_line(&event);
                let _ = sender.send(event);
            }
        });
        Ok(Client { process, input, output, reader: Some(reader), patience, unclaimed: Vec::new() })
    }

    /// Its process id.
    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    /// How it ended, if it has.
    pub fn ending(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self.process.try_wait()?)
    }

    /// Writes one line to it.
    pub fn send(&mut self, line: &str) -> Result<()> {
        if self.input.write_all(format!("{line}\n").as_bytes()).is_err() {
            bail!("the client ended ({})", self.process.wait()?);
        }
        Ok(())
    }

    /// Sends a request, which must have an `id`, and returns its first answer.
    pub fn ask(&mut self, request: &Value) -> Result<Value> {
        self.send(&request.to_string())?;
        let waits_for_heal = request["op"] == "sync" && request["timeout_ms"].is_null();
        let deadline = if waits_for_heal { Deadline::past_cuts } else { Deadline::firm };
        self.wait_by(deadline(self.patience), |event| event["id"] == request["id"])
            .with_context(|| format!("waiting for an answer to {} {}", request["op"], request["id"]))
    }

    /// Claims the oldest unclaimed line that is `wanted`, waiting for one if need be.
    pub fn wait_for(&mut self, wanted: impl Fn(&Value) -> bool) -> Result<Value> {
        self.wait_by(Deadline::firm(self.patience), wanted)
    }

    fn wait_by(&mut self, deadline: Deadline, wanted: impl Fn(&Value) -> bool) -> Result<Value> {
        if let Some(index) = self.unclaimed.iter().position(&wanted) {
            return Ok(self.unclaimed.remove(index));
        }
        loop {
            match self.output.recv_timeout(deadline.left()) {
                Ok(event) if wanted(&event) => return Ok(event),
                Ok(event) => self.unclaimed.push(event),
                Err(RecvTimeoutError::Timeout) if !deadline.left().is_zero() => {}
                Err(RecvTimeoutError::Timeout) => bail!("nothing came in {:?}", self.patience),
                Err(RecvTimeoutError::Disconnected) => bail!("the client ended ({})", self.process.wait()?),
            }
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
        let _ = self.reader.take().map(std::thread::JoinHandle::join);
    }
}
