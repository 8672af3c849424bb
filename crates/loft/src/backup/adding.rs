//! Restoring a backup as a new layout of a running cluster. Doing that again finishes it, or changes nothing.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::try_join_all;
use loft_client::ask_any;
use loft_cluster::ClusterFile;
use loft_link::reqwest::Method;
use loft_link::{Connector, message_in};
use loft_node::{ListedLayouts, Restoring};
use loft_release::backup::{Backup, Manifest};
use loft_roster::Node;

use crate::directory::call;

const OPENING_PATIENCE: Duration = Duration::from_secs(600);
const SILENCE: Duration = Duration::from_secs(30);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

async fn origin(cluster: &ClusterFile, layout: &str) -> Result<Option<u64>> {
    let path = format!("layouts/{layout}/backup/origin");
    Ok(call(cluster, |machine| machine.get(&path)).await?.json().await?)
}

/// Whether a layout was started from a backup.
pub async fn is_from(cluster: &ClusterFile, layout: &str, file: &Path) -> Result<bool> {
    Ok(Some(Backup::open(file)?.id()) == origin(cluster, layout).await?)
}

pub async fn add(
    cluster: &ClusterFile,
    file: &Path,
    name: &str,
    sites: Option<Vec<String>>,
) -> Result<Manifest> {
    let backup = super::verified(file)?;
    let listed: ListedLayouts = ask_any(cluster, "/layouts").await??;
    if !listed.layouts.iter().any(|it| it.id == name && it.state != "creating") {
        let entries = backup.manifest.register.iter().map(|(key, value)| (&key[..], &value[..]));
        let users = loft_access::Users::read(entries)?.list(&loft_access::Scope::First, 0).users;
        let wanted = Restoring { name: name.into(), sites, checksum: backup.checksum.to_string(), users };
        let founders: Vec<Node> = call(cluster, |it| it.post("restores").json(&wanted)).await?.json().await?;
        let sites = BTreeSet::from_iter(founders.iter().map(|it| it.site.clone()));
        let at = |site| founders.iter().filter(|it| it.site == site).cloned().collect();
        try_join_all(sites.into_iter().map(|site| send(cluster, file, name, at(site)))).await?;
    }
    let deadline = Instant::now() + OPENING_PATIENCE;
    let found = loop {
        match origin(cluster, name).await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(LOOK_INTERVAL).await,
            found => break found.context("the layout has not opened; its machines' logs say why")?,
        }
    };
    ensure!(found == Some(backup.id()), "there is a layout {name} already, which is not from this backup");
    Ok(backup.manifest)
}

/// Gives the file to the first of a site's founders that takes it.
async fn send(cluster: &ClusterFile, file: &Path, id: &str, founders: Vec<Node>) -> Result<()> {
    let (connector, mut failure) = (Connector::new(cluster)?, anyhow!("a site has no machine"));
    for Node { name, address, .. } in founders {
        let request = connector.bare_request(Method::PUT, &address, &format!("/machine/backups/{id}"));
        let request = request.bearer_auth(&cluster.secret).body(tokio::fs::File::open(file).await?);
        let answer = tokio::select! {
            answer = request.send() => answer,
            silence = connector.silence(&address, SILENCE) => Err(silence),
        };
        let cause = match answer {
            Ok(answer) if answer.status().is_success() => return Ok(()),
            Ok(answer) => anyhow!(message_in(answer.text().await?)),
            Err(error) => error.into(),
        };
        failure = cause.context(format!("{name} did not take the backup"));
    }
    Err(failure)
}
