//! The lines between sites of a cluster on one machine, by [`loft_wan`]'s model. The receiver holds each message back.
//!
//! `lines.json`, beside the file of [cuts](crate::cuts), lists rules, of which later ones prevail. All of a site's servers
//! share a line, so its state is in a file there, `line-FROM-TO.json`, under a lock.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use loft_server::{Channel, PeerMessage};
use loft_wan::{Line, Progress, Quality, Rule, Transfer};

use crate::process::Node;

/// The name of the file of rules.
pub const LINES_FILE: &str = "lines.json";
const STATE_BYTES: usize = 96;
/// A node that a test has paused may hold a lock. The others then go on without it.
const LOCK_ATTEMPTS: usize = 50;

#[derive(Default)]
pub struct Lines(Mutex<Option<Limited>>);

struct Limited {
    path: PathBuf,
    rules: Vec<Rule>,
    /// By the site that each comes from.
    states: BTreeMap<String, File>,
}

/// What a line does to a message.
pub enum Passage {
    Prompt,
    Due(Instant),
    Lost,
}

impl Lines {
    /// Reads the rules again.
    pub fn obey(&self, cuts: &Path) -> Result<()> {
        let path = cuts.with_file_name(LINES_FILE);
        let rules = read_rules(&path)?;
        let mut limited = self.0.lock().expect("a panic ends the process");
        if limited.as_ref().map_or(&[][..], |it| &it.rules) != rules {
            tracing::warn!("the lines between sites are limited by {}", serde_json::to_string(&rules)?);
            *limited = (!rules.is_empty()).then(|| Limited { path, rules, states: BTreeMap::new() });
        }
        Ok(())
    }
}

/// The rules in a file. A missing one has none.
pub fn read_rules(path: &Path) -> Result<Vec<Rule>> {
    let read = || {
        let rules: Vec<Rule> = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            text => serde_json::from_slice(&text?)?,
        };
        rules.iter().try_for_each(Rule::check).map(|()| rules).map_err(anyhow::Error::msg)
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}

impl Limited {
    fn carry(
        &mut self,
        sites: [&str; 2],
        usual: Quality,
        now_us: u64,
        transfer: &mut Transfer,
    ) -> Result<Progress> {
        let quality = self.rules.iter().fold(usual, |quality, rule| rule.apply(sites, quality));
        let file = match self.states.entry(sites[0].into()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let path = self.path.with_file_name(format!("line-{}.json", sites.join("-")));
                entry.insert(File::options().read(true).write(true).create(true).truncate(false).open(path)?)
            }
        };
        _ = (0..LOCK_ATTEMPTS).any(|_| file.try_lock().is_ok());
        let mut text = [b' '; STATE_BYTES];
        _ = file.read_at(&mut text, 0)?;
        let mut line: Line = serde_json::from_slice(&text).unwrap_or_default();
        let progress = line.carry(quality, now_us, transfer);
        file.write_all_at(format!("{:STATE_BYTES$}", serde_json::to_string(&line)?).as_bytes(), 0)?;
        file.unlock()?;
        Ok(progress)
    }
}

/// Waits until all of a message that has come from a site would have been on its way.
pub async fn cross(node: &Node, from: &str, message: &PeerMessage, channel: Channel) -> Result<Passage> {
    let usual = Quality { round_trip_us: node.cluster.wan_ms * 1_000, ..Quality::default() };
    let (sites, mut transfer) = ([from, &node.own().site], None);
    if from == sites[1] {
        return Ok(Passage::Prompt);
    }
    loop {
        let (now, now_us) =
            (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
        let progress = match &mut *node.cuts.lines.0.lock().expect("a panic ends the process") {
            Some(limited) => {
                let transfer = transfer.get_or_insert_with(|| Transfer::new(message, channel));
                limited.carry(sites, usual, now_us, transfer)?
            }
            None if usual.round_trip_us == 0 => return Ok(Passage::Prompt),
            None => Progress::Arrives(now_us + usual.round_trip_us / 2),
        };
        let at = |time_us: u64| now + Duration::from_micros(time_us.saturating_sub(now_us));
        match progress {
            Progress::Arrives(due_us) => return Ok(Passage::Due(at(due_us))),
            Progress::Lost => return Ok(Passage::Lost),
            Progress::Waits(until_us) => tokio::time::sleep_until(at(until_us).into()).await,
        }
    }
}
