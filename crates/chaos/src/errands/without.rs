//! A release and an export without a site, which must have all that the others have saved.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::{Errands, ask};
use crate::history::Owed;
use crate::roster::Roster;
use crate::stage::insist;

impl Errands<'_> {
    /// Makes both at another site, and gives the release's name.
    pub fn do_without(&self, away: &str, site: &str) -> Result<String> {
        let (stage, options) = (self.stage, ["--without", away, "--site", site]);
        let run = |words: &[&str]| insist(stage.patience, || stage.command(words));
        let show = |ticket, source: &str, file: String| {
            let path = stage.dir.join(format!("without-{ticket}.jsonl"));
            fs::write(&path, file)?;
            self.show_file(ticket, format!("{source} without site {away}"), Owed::Without(away.into()), &path)
        };
        show(ask(stage), "an export", run(&[&["export"], &options[..]].concat())?)?;

        let (ticket, mut name, roster) = (ask(stage), String::new(), Roster::read(&stage.cluster_file)?);
        let digest = insist(stage.patience, || {
            name = format!("{}{}", stage.names.prefix, stage.next_serial());
            self.create_at(roster.servers_at(site)[0], &name, &[away])
        })?;
        let record: Value =
            serde_json::from_str(&run(&["release", "show", &name, "--json", "--site", site])?)?;
        ensure!(
            record["without"] == json!([away]) && record["since"][away].is_string(),
            "{record} does not say what it lacks"
        );
        self.releases.lock().unwrap().push((name.clone(), digest));
        show(ticket, &format!("release {name}"), run(&["release", "export", &name, "--site", site])?)
            .map(|()| name)
    }

    /// Waits until the cluster has worked out what the site's return has changed of it.
    pub fn await_return(&self, name: &str) -> Result<()> {
        insist(self.stage.patience, || {
            let list = self.stage.command(&["release", "list", "--json"])?;
            let list: Value = list.ok().and_then(|it| serde_json::from_str(&it).ok()).unwrap_or_default();
            let is_told = |it: &Value| it["release"] == name && it["outcome"].is_object();
            let is_told = list["returns"].as_array().is_some_and(|all| all.iter().any(is_told));
            Ok(is_told.then_some(()).ok_or_else(|| format!("the maker of {name} has not been told")))
        })
    }
}
