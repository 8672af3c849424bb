//! Which layout a command is for, and finding its nodes through any machine that the cluster file lists.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use loft_cluster::{ClusterFile, Machine};
use loft_link::reqwest::{Method, StatusCode};
use loft_link::{Connector, message_in};
use loft_node::{Located, first_answer};
use serde::de::DeserializeOwned;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// For the file's own layout, whose nodes it probably has already.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ASKED: usize = 40;

#[derive(clap::Args)]
pub struct Chosen {
    /// The cluster file
    #[arg(long, value_name = "FILE", global = true, default_value = "cluster.json")]
    pub cluster: PathBuf,
    /// The layout [default: the cluster file's, which is usually main]
    #[arg(long, value_name = "NAME", global = true, value_parser = crate::init::parse_name)]
    pub layout: Option<String>,
}

impl Chosen {
    /// The layout's own cluster file. If no machine answers, it has this file's servers, which pass calls on once they do.
    pub async fn find(&self) -> Result<ClusterFile> {
        let file = ClusterFile::read(&self.cluster)?;
        let layout = self.layout.clone().unwrap_or_else(|| file.layout.clone());
        if layout == file.layout && file.machines.is_empty() {
            return Ok(file);
        }
        let path = format!("/layouts/{layout}/placement");
        let patience = if layout == file.layout { REFRESH_TIMEOUT } else { Duration::MAX };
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
                eprintln!("loft: {silence:#}");
                let nodes = file.servers().cloned().collect();
                ClusterFile { layout, nodes, roster: None, shortcut: None, ..file }
            }
        })
    }

    /// The same, outside a runtime.
    #[tokio::main(flavor = "current_thread")]
    pub async fn find_now(&self) -> Result<ClusterFile> {
        self.find().await
    }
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
