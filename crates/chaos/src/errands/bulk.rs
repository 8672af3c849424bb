//! Large imports, and a flood of small edits. Each makes a **heap**: numbered shapes that nobody else touches, whose
//! ids do not have the test's prefix, and whose every value can be worked out again from the id.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::process::Command;

use anyhow::{Context, Result};
use rand::distr::{Alphanumeric, SampleString};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::Errands;
use crate::client::Client;
use crate::exports::{lines_with, problems_in};
use crate::history::Event;
use crate::stage::insist;
use crate::workload::GAP;

/// The layout grows with each, and slows all else.
const MAX_HEAPS: usize = 4;
/// With their labels, these are a bulky message even when deflated.
const IMPORTED_SHAPES: usize = 6_000;
const LABEL_BYTES: usize = 800;
/// Imported shapes hang together in rows of this many.
const ROW_SHAPES: usize = 10;
/// More than a copy lets wait.
const FLOODED_EDITS: usize = 60_000;
/// A flood's edits write this many shapes in turn.
const FLOODED_SHAPES: usize = 100;

#[derive(Clone)]
pub(super) struct Heap {
    prefix: String,
    /// For each shape, some attributes that it must have.
    shapes: Vec<Value>,
    /// Whether it is known to be saved. If not, it may be absent, but only as a whole.
    is_owed: bool,
}

impl Errands<'_> {
    /// Makes a heap, and looks at all of them from some site.
    pub(super) fn pile_up(&self, rng: &mut ChaCha8Rng) -> Result<()> {
        let count = self.heaps.lock().unwrap().len();
        if count < MAX_HEAPS {
            let prefix = format!("{}h{count}_", self.stage.names.prefix.replacen('z', "y", 1));
            let site = self.stage.http.any_node(rng)?.site;
            let heap = if count == 1 {
                self.flood(prefix, &site)?
            } else {
                self.import(prefix, &site, rng.random())?
            };
            self.heaps.lock().unwrap().push(heap);
            _ = self.count_heaps(&self.stage.http.any_node(rng)?.site)?;
        }
        Ok(())
    }

    pub(super) fn count_heaps_everywhere(&self, sites: &[String]) -> Result<()> {
        sites.iter().try_for_each(|site| insist(self.stage.patience, || self.count_heaps(site)))
    }

    fn import(&self, prefix: String, site: &str, seed: u64) -> Result<Heap> {
        let path = self.stage.dir.join(format!("{prefix}.jsonl"));
        let (mut file, mut rng) = (BufWriter::new(File::create(&path)?), ChaCha8Rng::seed_from_u64(seed));
        let mut shapes = Vec::new();
        for index in 0..IMPORTED_SHAPES {
            let (id, label) = (format!("{prefix}{index}"), Alphanumeric.sample_string(&mut rng, LABEL_BYTES));
            writeln!(file, "{}", json!({"shape": id, "kind": "box", "label": label, "pitch": GAP}))?;
            let place = index % ROW_SHAPES;
            if place > 0 {
                let eq = format!("{id}.x = {prefix}{}.x + {id}.pitch", index - 1);
                writeln!(file, "{}", json!({"constraint": id, "eq": eq}))?;
            }
            shapes.push(json!({"label": label, "pitch": GAP, "x": GAP * place as i64}));
        }
        file.flush()?;
        let outcome = self.stage.command(&["import", "--site", site, &path.to_string_lossy()])?;
        fs::remove_file(path)?;
        Ok(Heap { prefix, shapes, is_owed: outcome.is_ok() })
    }

    /// Sends edits without waiting. Each that is applied must be saved, and each that is refused must change nothing.
    fn flood(&self, prefix: String, site: &str) -> Result<Heap> {
        let mut command = Command::new(&self.stage.loft);
        command.args(["client", "--site", site, "--cluster"]).arg(&self.stage.cluster_file);
        command.stderr(File::create(self.stage.dir.join("flood.log"))?);
        let mut client = Client::start(&mut command, self.stage.patience, |_| {})?;
        client.wait_for(|line| line["event"] == "ready").context("the flooding client did not open")?;
        for id in 0..FLOODED_EDITS {
            let shape = format!("{prefix}{}", id % FLOODED_SHAPES);
            let edit = match id {
                ..FLOODED_SHAPES => json!({"id": id, "op": "create", "shape": shape, "kind": "box", "x": id}),
                _ => json!({"id": id, "op": "set", "values": {shape + ".x": id}}),
            };
            client.send(&edit.to_string())?;
        }
        client.send(&json!({"op": "sync"}).to_string())?;
        let (mut shapes, mut unsaved) = (vec![Value::Null; FLOODED_SHAPES], 0);
        loop {
            let line = client.wait_for(|_| true).context("the flooding client")?;
            match (line["event"].as_str(), line["id"].as_u64()) {
                (Some("applied"), Some(id)) => {
                    shapes[id as usize % FLOODED_SHAPES] = json!({"x": id});
                    unsaved += 1;
                }
                (Some("saved"), _) => unsaved -= 1,
                (Some("refused"), _) if line["reason"] == "limit" => {}
                (Some("verdict" | "breach"), _) => {}
                (Some("synced"), _) if unsaved == 0 => return Ok(Heap { prefix, shapes, is_owed: true }),
                _ => anyhow::bail!("with {unsaved} edits unsaved, the flooding client printed {line}"),
            }
        }
    }

    /// Records what an export has of each heap, or says why there is no export now.
    fn count_heaps(&self, site: &str) -> Result<Result<(), String>> {
        let heaps = self.heaps.lock().unwrap().clone();
        let path = self.stage.dir.join(format!("heaps-{}.jsonl", self.stage.next_serial()));
        if let Err(cause) = self.stage.command(&["export", "--site", site, "-o", &path.to_string_lossy()])? {
            return Ok(Err(cause));
        }
        for Heap { prefix, shapes, is_owed } in heaps {
            let is_right = |line: &&Value| {
                let index = line["shape"].as_str().and_then(|id| id.strip_prefix(&prefix)?.parse().ok());
                let wanted = index.and_then(|index: usize| shapes.get(index)?.as_object());
                wanted.is_some_and(|wanted| wanted.iter().all(|(attr, value)| line[attr] == *value))
            };
            let mut lines = lines_with(&prefix, &path)?;
            lines.retain(|line| line["shape"].is_string());
            let (found, right) = (lines.len(), lines.iter().filter(is_right).count());
            let source = format!("{prefix} at site {site}");
            self.record(Event::Counted { source, made: shapes.len(), found, right, is_owed });
        }
        problems_in(&path)?.into_iter().for_each(|problem| self.record(Event::Unsound { problem }));
        Ok(Ok(fs::remove_file(path)?))
    }
}
