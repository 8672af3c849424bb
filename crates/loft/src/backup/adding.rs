//! Restoring a backup as a new layout of a running cluster. Doing that again finishes it, and a layout that has opened is left alone.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::{join_all, try_join_all};
use loft_access::{ListedUser, Listing, Role, Scope, Users};
use loft_client::ask_any;
use loft_cluster::{ClusterFile, Located};
use loft_directory::{Staffing, servers_by_site};
use loft_link::reqwest::Method;
use loft_link::{Connector, message_in};
use loft_node::Restoring;
use loft_release::backup::Manifest;
use loft_roster::Node;

use crate::directory::{call, layouts};

const OPENING_PATIENCE: Duration = Duration::from_secs(600);
const SILENCE: Duration = Duration::from_secs(30);
const SUPPLY_INTERVAL: Duration = Duration::from_secs(5);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// The id of the backup that a layout was started from.
pub async fn origin(cluster: &ClusterFile, layout: &str) -> Result<Option<u64>> {
    let path = format!("layouts/{layout}/backup/origin");
    Ok(call(cluster, |machine| machine.get(&path)).await?.json().await?)
}

/// Each of a layout's sites, with the number of its servers there.
pub async fn servers_of(cluster: &ClusterFile, layout: &str) -> Result<Vec<(String, usize)>> {
    let located: Located = ask_any(cluster, &format!("/layouts/{layout}/placement")).await??;
    Ok(servers_by_site(&located.roster))
}

/// Such as `3 at a, 1 at b`.
pub fn in_words(servers: &[(String, usize)]) -> String {
    Vec::from_iter(servers.iter().map(|(site, count)| format!("{count} at {site}"))).join(", ")
}

fn users_in(manifest: &Manifest) -> Result<Users> {
    Users::read(manifest.register.iter().map(|(key, value)| (&key[..], &value[..])))
}

/// A line for each user who has less on a restored layout than in its backup.
pub async fn withheld_roles(cluster: &ClusterFile, layout: &str, manifest: &Manifest) -> Result<Vec<String>> {
    let path = format!("layouts/{layout}/access");
    let now: Listing = call(cluster, |machine| machine.get(&path)).await?.json().await?;
    let line = |(then, now): (ListedUser, ListedUser)| {
        let role = then.role.filter(|&role| role != Role::Administrator && now.role < Some(role))?;
        Some(format!("withheld  {} had the {role} role, and is not given it again", then.name))
    };
    Ok(users_in(manifest)?.list(&Scope::First, 0).users.into_iter().zip(now.users).filter_map(line).collect())
}

/// Gives the manifest, and whether the layout had yet to open. `listed` is what the folder that the cluster was started from
/// says of its servers, if the backup is one of that folder's.
pub async fn add(
    cluster: &ClusterFile,
    file: &Path,
    name: &str,
    listed: Option<Staffing>,
) -> Result<(Manifest, bool)> {
    let backup = super::verified(file)?;
    let is_new = !layouts(cluster).await?.layouts.iter().any(|it| it.id == name && it.state != "creating");
    let mut founders = Vec::new();
    if is_new {
        let users = users_in(&backup.manifest)?;
        let wanted = Restoring {
            name: name.into(),
            original: listed.is_none().then(|| backup.manifest.layout.clone()),
            servers: listed.unwrap_or_default(),
            checksum: backup.checksum.to_string(),
            users: users.list(&Scope::First, 0).users,
            generations: users.generations(),
        };
        founders = call(cluster, |it| it.post("restores").json(&wanted)).await?.json().await?;
        supply(cluster, file, name, &founders).await?;
    }
    let deadline = Instant::now() + OPENING_PATIENCE;
    let opening = async {
        loop {
            match origin(cluster, name).await {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(LOOK_INTERVAL).await,
                found => break found.context("the layout has not opened; its machines' logs say why"),
            }
        }
    };
    // A founder may die before its neighbours have fetched the file. Once the layout has opened, none takes it.
    let supplying = async {
        loop {
            tokio::time::sleep(SUPPLY_INTERVAL).await;
            _ = supply(cluster, file, name, &founders).await;
        }
    };
    let found = tokio::select! {
        found = opening => found?,
        never = supplying => never,
    };
    ensure!(found == Some(backup.id()), "there is a layout {name} already, which is not from this backup");
    Ok((backup.manifest, is_new))
}

async fn supply(cluster: &ClusterFile, file: &Path, id: &str, founders: &[Node]) -> Result<()> {
    let sites = BTreeSet::from_iter(founders.iter().map(|it| &it.site));
    let at = |site: String| founders.iter().filter(|it| it.site == site).cloned().collect();
    try_join_all(sites.into_iter().map(|site: &String| send(cluster, file, id, at(site.clone()))))
        .await
        .map(drop)
}

/// Gives the file to the first of a site's founders that takes it, unless one has it.
async fn send(cluster: &ClusterFile, file: &Path, id: &str, founders: Vec<Node>) -> Result<()> {
    let (connector, mut failure) = (Connector::new(cluster)?, anyhow!("a site has no machine"));
    let path = format!("/machine/backups/{id}");
    let has_it = |founder: &Node| {
        let request = connector.bare_request(Method::HEAD, &founder.address, &path).timeout(SUPPLY_INTERVAL);
        request.bearer_auth(&cluster.secret).send()
    };
    if join_all(founders.iter().map(has_it)).await.iter().flatten().any(|it| it.status().is_success()) {
        return Ok(());
    }
    for Node { name, address, .. } in founders {
        let request = connector.bare_request(Method::PUT, &address, &path);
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
