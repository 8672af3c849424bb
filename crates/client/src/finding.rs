//! Finding a layout's nodes through any machine that the cluster file lists.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use loft_cluster::{ClusterFile, Located, Machine};
use loft_link::reqwest::{Method, StatusCode};
use loft_link::{Connector, first_answer, message_in};
use serde::de::DeserializeOwned;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// For the file's own layout, whose nodes it probably has already.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ASKED: usize = 40;

/// A layout's own cluster file, by any of its names. If no machine answers, it has this file's servers, which pass calls on once they do.
pub async fn find_layout(file: ClusterFile, layout: String) -> Result<ClusterFile> {
    find_layout_for(file, layout, None).await
}

/// The same for a client, which waits less if its folder has a stored copy to open.
pub async fn find_layout_for(file: ClusterFile, layout: String, dir: Option<&Path>) -> Result<ClusterFile> {
    if layout == file.layout && file.machines.is_empty() {
        return Ok(file);
    }
    let path = format!("/layouts/{layout}/placement");
    let can_go_on = layout == file.layout || dir.is_some_and(crate::stored::is_in);
    let patience = if can_go_on { REFRESH_TIMEOUT } else { Duration::MAX };
    let answer = tokio::time::timeout(patience, ask_any::<Located>(&file, &path)).await;
    Ok(match answer.map_err(Into::into).flatten() {
        Ok(located) => {
            let Located { roster, shortcut } = located?;
            let file = if layout == file.layout {
                file.following(&roster)
            } else {
                file.of_layout(&layout, &roster)
            };
            ClusterFile { shortcut, ..file.without_missing() }
        }
        Err(_) if layout == file.layout => file,
        Err(silence) => {
            tracing::warn!("{silence:#}");
            let nodes = file.servers().cloned().collect();
            ClusterFile { layout, nodes, roster: None, shortcut: None, ..file }
        }
    })
}

/// The first answer to a `GET`, which may be a refusal. It fails if no machine can answer.
pub async fn ask_any<T: DeserializeOwned>(file: &ClusterFile, path: &str) -> Result<Result<T>> {
    let connector = &Connector::new(file)?;
    let ask = |Machine { name, address, .. }| async move {
        let request = connector.bare_request(Method::GET, &address, path).bearer_auth(&file.secret);
        let answer = request.timeout(ANSWER_TIMEOUT).send().await;
        let answer =
            answer.map_err(|error| anyhow!("{name} at {address}: {}", anyhow!(error).root_cause()))?;
        match answer.status() {
            StatusCode::OK => Ok(Ok(answer.json().await?)),
            status if status.is_client_error() => Ok(Err(anyhow!(message_in(answer.text().await?)))),
            _ => Err(anyhow!(message_in(answer.text().await?))),
        }
    };
    // The sites take turns, so that one which is out of reach costs little.
    let (mut machines, mut counts) = (file.known_machines(), std::collections::HashMap::new());
    machines
        .sort_by_cached_key(|it| *counts.entry(it.site.clone()).and_modify(|count| *count += 1).or_insert(0));
    machines.truncate(MAX_ASKED);
    first_answer(machines.into_iter().map(ask).collect()).await.context("no machine could answer")
}
