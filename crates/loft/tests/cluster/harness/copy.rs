//! A `loft client` process.

use std::io::Write;
use std::path::Path;

use serde_json::{Value, json};

use super::{PATIENCE, Process, loft};

pub struct Copy {
    process: Process,
    last_id: u64,
    /// Events that nothing has asked for yet.
    unclaimed: Vec<Value>,
}

impl Copy {
    pub fn open(cluster: &Path, site: &str) -> Self {
        Self::open_with(cluster, site, &[])
    }

    pub fn open_with(cluster: &Path, site: &str, options: &[&str]) -> Self {
        Self::open_as(loft(), cluster, site, options)
    }

    pub fn open_as(mut program: std::process::Command, cluster: &Path, site: &str, options: &[&str]) -> Self {
        let process =
            Process::start(program.args(["client", "--site", site, "--cluster"]).arg(cluster).args(options));
        let mut copy = Self { process, last_id: 0, unclaimed: Vec::new() };
        copy.wait_for("ready", |event| event["event"] == "ready");
        copy
    }

    /// Ends its input, and waits for it to exit.
    pub fn end(mut self) {
        drop(self.process.child.stdin.take());
        assert!(self.process.wait());
    }

    /// Sends a request and returns its first answer, which must be an event of this kind.
    #[track_caller]
    pub fn ask(&mut self, mut request: Value, kind: &str) -> Value {
        self.last_id += 1;
        let id = self.last_id;
        request["id"] = id.into();
        writeln!(self.process.child.stdin.as_ref().unwrap(), "{request}").unwrap();
        let answer = self.wait_for(kind, |event| event["id"] == id);
        assert_eq!(answer["event"], kind, "{answer}");
        answer
    }

    /// Makes an edit, and returns what [`Self::wait_until_saved`] takes.
    #[track_caller]
    pub fn edit(&mut self, edit: Value) -> Value {
        self.ask(edit, "applied")["id"].clone()
    }

    #[track_caller]
    pub fn wait_until_saved(&mut self, id: &Value) {
        self.saved_event(id);
    }

    #[track_caller]
    pub fn saved_event(&mut self, id: &Value) -> Value {
        self.wait_for("saved", |event| event["id"] == *id && event["event"] == "saved")
    }

    #[track_caller]
    pub fn save(&mut self, edit: Value) {
        let id = self.edit(edit);
        self.wait_until_saved(&id);
    }

    /// Saves a new box at this `x`.
    #[track_caller]
    pub fn save_box(&mut self, shape: &str, x: u64) {
        self.save(json!({"op": "create", "shape": shape, "kind": "box", "x": x, "w": 100, "h": 60}));
    }

    pub fn pid(&self) -> u32 {
        self.process.child.id()
    }

    #[track_caller]
    pub fn sync(&mut self) -> &mut Self {
        self.ask(json!({"op": "sync"}), "synced");
        self
    }

    #[track_caller]
    pub fn get(&mut self, attribute: &str) -> Value {
        self.ask(json!({"op": "get", "attrs": [attribute]}), "values")["values"][attribute].clone()
    }

    /// Whether such an event came before the last answer.
    pub fn has_heard(&self, is_wanted: impl Fn(&Value) -> bool) -> bool {
        self.unclaimed.iter().any(is_wanted)
    }

    /// The next event of a kind.
    #[track_caller]
    pub fn hear(&mut self, kind: &str) -> Value {
        self.wait_for(kind, |event| event["event"] == kind)
    }

    /// The verdicts received since the last call, by constraint.
    pub fn take_verdicts(&mut self) -> Vec<Value> {
        let mut verdicts: Vec<Value> = self.unclaimed.extract_if(.., |it| it["event"] == "verdict").collect();
        verdicts.sort_by_key(|verdict| verdict["constraint"].to_string());
        verdicts
    }

    #[track_caller]
    fn wait_for(&mut self, what: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
        if let Some(index) = self.unclaimed.iter().position(&is_wanted) {
            return self.unclaimed.remove(index);
        }
        loop {
            let Ok(line) = self.process.lines.recv_timeout(PATIENCE) else {
                panic!(
                    "no {what:?} came; the last events were {:?}",
                    Vec::from_iter(self.unclaimed.iter().rev().take(5))
                );
            };
            let event = serde_json::from_str(&line).unwrap();
            if is_wanted(&event) {
                return event;
            }
            self.unclaimed.push(event);
        }
    }
}

/// Syncs the copies, and checks that they then have one digest, which it returns.
#[track_caller]
pub fn assert_converged(copies: &mut [Copy]) -> Value {
    // The first round saves every copy's edits, and the second fetches them all.
    for _ in 0..2 {
        for copy in copies.iter_mut() {
            copy.sync();
        }
    }
    let digest = |copy: &mut Copy| copy.ask(json!({"op": "digest"}), "digest")["digest"].clone();
    let digests: Vec<Value> = copies.iter_mut().map(digest).collect();
    assert!(digests.iter().all(|digest| digest.is_string() && *digest == digests[0]), "{digests:?}");
    digests[0].clone()
}
