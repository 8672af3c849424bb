//! `loft status --all`: every layout, and a line only for those that need attention.

use std::io::{Write, stdout};
use std::process::ExitCode;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use loft_client::ask_any;
use loft_cluster::ClusterFile;
use loft_node::{ListedLayout, ListedLayouts};
use serde_json::json;

use super::health::Health;
use super::{Args, examine, show};
use crate::chosen::Chosen;

const SURVEYS_AT_ONCE: usize = 96;

pub async fn run(args: &Args) -> Result<ExitCode> {
    let listed: ListedLayouts = ask_any(&ClusterFile::read(&args.cluster.cluster)?, "/layouts").await??;
    let survey = async |ListedLayout { name, state, .. }: &ListedLayout| {
        let name = name.clone();
        if state == "creating" {
            let summary = "It is being created. If its restore was interrupted, run that again.";
            return (name, Health::Degraded, summary.into());
        }
        let chosen = Chosen { cluster: args.cluster.cluster.clone(), layout: Some(name.clone()) };
        let found =
            async { examine(args, chosen.find().await?, |it| show::summary(it).join(" ")).await }.await;
        let (health, summary) = found.unwrap_or_else(|error| (Health::Failing, format!("{error:#}")));
        (name, health, summary)
    };
    let surveys = stream::iter(&listed.layouts).map(survey);
    let mut found: Vec<_> = surveys.buffer_unordered(SURVEYS_AT_ONCE).collect().await;
    found.sort_by_cached_key(|(name, ..)| listed.layouts.iter().position(|it| it.name == *name));
    let directory = if listed.complete { Health::Healthy } else { Health::Degraded };
    let worst = found.iter().map(|(_, health, _)| *health as u8).fold(directory as u8, u8::max);
    if args.json {
        let layouts = found.iter().map(|(name, health, summary)| json!({"name": name, "healthy": *health == Health::Healthy, "summary": summary}));
        writeln!(
            stdout(),
            "{}",
            json!({"healthy": worst == 0, "complete": listed.complete, "layouts": Vec::from_iter(layouts)})
        )?;
    } else {
        let unwell = Vec::from_iter(found.iter().filter(|(_, health, _)| *health != Health::Healthy));
        unwell.iter().try_for_each(|(name, _, summary)| writeln!(stdout(), "{name}: {summary}"))?;
        let doubt = if listed.complete { "" } else { " The directory is out of reach." };
        writeln!(stdout(), "{} of {} layouts are well.{doubt}", found.len() - unwell.len(), found.len())?;
    }
    Ok(ExitCode::from(worst))
}
