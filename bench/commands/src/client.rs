//! Talking to a `loft client` process.

use std::io::{BufRead, BufReader, Write};
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use scene::{Cluster, Running};
use serde_json::{Value, json};

const PATIENCE: Duration = Duration::from_secs(300);

pub struct Client {
    process: Running,
    /// Every event but the news that answers no request.
    answers: Receiver<Value>,
}

impl Client {
    pub fn open(cluster: &Cluster) -> Result<Self> {
        let mut process = Running::start(cluster.command("client").args(["--site", "a"]))?;
        let lines = BufReader::new(process.0.stdout.take().expect("it is piped")).lines();
        let (sender, answers) = sync_channel(16);
        std::thread::spawn(move || {
            let events = lines.map_while(|line| serde_json::from_str::<Value>(&line.ok()?).ok());
            let is_news = |event: &Value| event["event"] == "saved" || event["accepted"] == true;
            events.filter(|event| !is_news(event)).try_for_each(|event| sender.send(event))
        });
        let client = Self { process, answers };
        client.expect("ready")?;
        Ok(client)
    }

    fn expect(&self, name: &str) -> Result<Value> {
        let event = self.answers.recv_timeout(PATIENCE).with_context(|| format!("no {name} event"))?;
        ensure!(event["event"] == name, "expected {name}, but got {event}");
        Ok(event)
    }

    fn ask(&mut self, request: &str, answer: &str) -> Result<Value> {
        writeln!(self.process.0.stdin.as_mut().expect("it is piped"), "{request}")?;
        self.expect(answer)
    }

    pub fn edit(&mut self, edit: &str) -> Result<()> {
        self.ask(edit, "applied").map(drop)
    }

    pub fn sync(&mut self) -> Result<()> {
        self.ask(r#"{"op":"sync"}"#, "synced").map(drop)
    }

    pub fn digest(&mut self) -> Result<Value> {
        self.ask(r#"{"op":"digest"}"#, "digest")
    }

    /// The numbers in some attributes, where they exist.
    pub fn get(&mut self, attributes: &[String]) -> Result<Vec<Option<f64>>> {
        let answer = self.ask(&json!({"op": "get", "attrs": attributes}).to_string(), "values")?;
        Ok(attributes.iter().map(|name| answer["values"][name].as_f64()).collect())
    }
}
