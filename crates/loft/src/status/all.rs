//! Many layouts in short: a line only for those that need attention.

use anyhow::Result;
use futures_util::{StreamExt, stream};
use loft_client::ask_any;
use loft_cluster::ClusterFile;
use loft_status::{ListedLayout, ListedLayouts};
use serde_json::{Value, json};

use super::health::{Health, Survey};
use super::{Args, examine, show};
use crate::chosen::Chosen;

const SURVEYS_AT_ONCE: usize = 96;

/// The layouts that are not shown in detail.
#[derive(Default)]
pub struct Others {
    found: Vec<Found>,
    /// Whether the directory has confirmed that there are no more.
    pub is_complete: bool,
    leaves_one_out: bool,
}

struct Found {
    name: String,
    health: Health,
    summary: String,
    /// Whether its register was repaired lately, which is told though it is well.
    was_repaired: bool,
}

impl Others {
    pub async fn survey(args: &Args, except: Option<&String>) -> Result<Self> {
        let mut listed: ListedLayouts =
            ask_any(&ClusterFile::read(&args.cluster.cluster)?, "/layouts").await??;
        listed.layouts.retain(|it| except.is_none_or(|name| !it.names.contains(name)));
        let surveys = stream::iter(&listed.layouts).map(|layout| survey_one(args, layout));
        let mut found: Vec<_> = surveys.buffer_unordered(SURVEYS_AT_ONCE).collect().await;
        found.sort_by_cached_key(|found| listed.layouts.iter().position(|it| it.name == found.name));
        Ok(Self { found, is_complete: listed.complete, leaves_one_out: except.is_some() })
    }

    pub fn health(&self) -> Health {
        let directory = if self.is_complete { Health::Healthy } else { Health::Degraded };
        self.found.iter().map(|it| it.health).fold(directory, Health::max)
    }

    pub fn add_to(&self, mut status: Value) -> Value {
        let layouts = self.found.iter().map(
            |Found { name, health, summary, .. }| json!({"name": name, "healthy": *health == Health::Healthy, "summary": summary}),
        );
        status["healthy"] = (status["healthy"] == true && self.health() == Health::Healthy).into();
        status["complete"] = self.is_complete.into();
        status["layouts"] = layouts.collect();
        status
    }

    pub fn lines(&self) -> Vec<String> {
        let told = self.found.iter().filter(|it| it.health != Health::Healthy || it.was_repaired);
        let mut lines = Vec::from_iter(told.map(|it| format!("{}: {}", it.name, it.summary)));
        let well = self.found.iter().filter(|it| it.health == Health::Healthy).count();
        let (all, other) = (self.found.len(), if self.leaves_one_out { "other " } else { "" });
        let count = (all > 0).then(|| format!("{well} of {all} {other}layouts are well."));
        let doubt = (!self.is_complete).then(|| "The directory is out of reach.".into());
        lines.extend(count.into_iter().chain(doubt).reduce(|count, doubt| format!("{count} {doubt}")));
        lines
    }
}

async fn survey_one(args: &Args, ListedLayout { name, state, .. }: &ListedLayout) -> Found {
    let name = name.clone();
    if state == "creating" {
        let summary = "It is being created. If its restore was interrupted, run that again.";
        return Found { name, health: Health::Degraded, summary: summary.into(), was_repaired: false };
    }
    let chosen = Chosen { cluster: args.cluster.cluster.clone(), layout: Some(name.clone()) };
    let shown = |it: &Survey| (show::summary(it).join(" "), it.repair().is_some());
    let found = async { examine(args, chosen.find().await?, shown).await }.await;
    let (health, (summary, was_repaired)) =
        found.unwrap_or_else(|error| (Health::Failing, (format!("{error:#}"), false)));
    Found { name, health, summary, was_repaired }
}
