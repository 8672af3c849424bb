//! How the parts of a run start and finish together, with no link between them but the layout.
//!
//! Each part has one more copy, which is not measured, and through it a text shape that it alone writes. Part 0 shows
//! a random number. The others, once their copies are open, repeat it with one of their own. Part 0 then shows all
//! the numbers and a time to start. A shape left by a run that died cannot pass for any of that. A part deletes its
//! shape when its edits are saved, part 0 last, so the layout ends without them. While the script plays, this copy
//! is offline, so that it adds nothing to the load.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use loft_client::{Client, ClusterFile};
use loft_layout::{Edit, Request, Value};

use crate::report::Share;

/// Long enough for the start time to reach every part.
const NOTICE_US: u64 = 2_000_000;
const NOTICE_PER_PART_US: u64 = 5_000;
/// A part that waits shows its label again this often. On a feed that went quiet, copies would take whole digests,
/// and could still be at that when the script starts.
const REPEAT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(100);

pub(super) struct Meeting {
    client: Client,
    share: Share,
}

impl Meeting {
    pub async fn open(cluster: &ClusterFile, share: Share) -> Result<Meeting> {
        let sites = cluster.sites();
        let client =
            Client::open(cluster, sites[share.index as usize % sites.len()], Default::default()).await?;
        Ok(Meeting { client, share })
    }

    /// Waits for the other parts. Returns the run's number and when it starts.
    pub async fn agree_on_start(&mut self, earliest: Instant, timeout: Duration) -> Result<(u32, Instant)> {
        let (own, deadline) = (rand::random::<u32>().to_string(), earliest + timeout);
        let (mut shown, mut shown_at) = (String::new(), Instant::now());
        loop {
            let call = if self.share.index == 0 { own.clone() } else { self.label(0).unwrap_or_default() };
            let words: Vec<_> = call.split(' ').collect();
            if let [run, start_us, answers @ ..] = &words[..]
                && answers.contains(&&*own)
            {
                return self.start(run, start_us.parse()?, &shown);
            }
            let answer = if self.share.index == 0 { own.clone() } else { format!("{} {own}", words[0]) };
            if shown != answer || shown_at.elapsed() >= REPEAT {
                self.show(&answer)?;
                (shown, shown_at) = (answer, Instant::now());
            }
            let answer_of =
                |part| Some(self.label(part)?.strip_prefix(&format!("{} ", words[0]))?.to_owned());
            if self.share.index == 0
                && Instant::now() >= earliest
                && let Some(answers) = self.others().map(answer_of).collect::<Option<Vec<_>>>()
            {
                let start_us = self.show(&own)? + self.notice_us();
                return self.start(&own, start_us, &format!("{own} {start_us} {}", answers.join(" ")));
            }
            if Instant::now() >= deadline {
                let is_absent =
                    |&part: &u32| if part == 0 { call.is_empty() } else { answer_of(part).is_none() };
                let absent: Vec<_> = (0..self.share.count).filter(is_absent).collect();
                self.edit(Request::Delete { shape: marker(self.share.index) })?;
                self.run_for(Duration::from_secs(1)).await?;
                bail!("the other parts were not ready in {timeout:?}; not heard from: {absent:?}");
            }
            self.run_for(POLL).await?;
        }
    }

    fn notice_us(&self) -> u64 {
        NOTICE_US + NOTICE_PER_PART_US * u64::from(self.share.count)
    }

    /// Shows a label, to learn the cluster's time from that edit. A part that has heard too late counts from the
    /// same start as the others, so that its clock agrees with theirs.
    fn start(&mut self, run: &str, start_us: u64, label: &str) -> Result<(u32, Instant)> {
        let (time_us, now) = (self.show(label)?, Instant::now());
        let wait = Duration::from_micros(start_us.saturating_sub(time_us).min(self.notice_us()));
        let late = Duration::from_micros(time_us.saturating_sub(start_us));
        let start = (now + wait).checked_sub(late).context("the start is long past")?;
        Ok((run.parse().context("part 0's shape was changed")?, start))
    }

    /// Waits for `done`. Then says that this part has finished, and waits until all have.
    /// Returns whether they did in time.
    pub async fn finish_after(mut self, done: impl Future, timeout: Duration) -> Result<bool> {
        let rest = async {
            while self.client.unsaved() > 0 {
                self.run_for(POLL).await?;
            }
            self.client.set_online(false);
            self.run_for(Duration::MAX).await
        };
        tokio::select! {
            result = rest => result?,
            _ = done => {}
        }
        self.client.set_online(true);
        let deadline = Instant::now() + timeout;
        while Instant::now() < deadline {
            let others_have_left = self.others().all(|part| self.label(part).is_none());
            // A shape that an earlier run left, and that came too late to be used, shares its id with this part's.
            while (self.share.index > 0 || others_have_left) && self.label(self.share.index).is_some() {
                self.edit(Request::Delete { shape: marker(self.share.index) })?;
            }
            if others_have_left && self.client.unsaved() == 0 {
                return Ok(true);
            }
            self.run_for(POLL).await?;
        }
        Ok(false)
    }

    fn others(&self) -> impl Iterator<Item = u32> {
        (0..self.share.count).filter(|&part| part != self.share.index)
    }

    fn label(&self, part: u32) -> Option<String> {
        match self.client.layout().get(&format!("{}.label", marker(part)))? {
            Value::Text(text) => Some(text),
            _ => None,
        }
    }

    /// Returns the cluster's time.
    fn show(&mut self, label: &str) -> Result<u64> {
        let (shape, label) = (marker(self.share.index), Value::Text(label.into()));
        self.edit(match self.label(self.share.index) {
            Some(_) => Request::Set { values: vec![(format!("{shape}.label"), label)] },
            None => Request::Create { shape, kind: "text".into(), values: vec![("label".into(), label)] },
        })
    }

    fn edit(&mut self, request: Request) -> Result<u64> {
        let applied = self
            .client
            .edit_as_shown(&request)
            .map_err(|it| anyhow!("cannot signal the other parts: {}", it.message))?;
        Ok(Edit::decode(&applied.edit)?.time)
    }

    async fn run_for(&mut self, duration: Duration) -> Result<()> {
        super::run_for(&mut self.client, duration).await
    }
}

fn marker(part: u32) -> String {
    format!("loft_load_part_{part}")
}
