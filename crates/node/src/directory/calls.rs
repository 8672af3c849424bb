//! Calls between machines and the directory.

use anyhow::{Result, ensure};
use loft_cluster::ClusterFile;
use loft_link::reqwest::{RequestBuilder, Url};
use serde::de::DeserializeOwned;

/// Sends a request with the cluster's secret, and reads its answer.
pub async fn ask<T: DeserializeOwned>(cluster: &ClusterFile, request: RequestBuilder) -> Result<T> {
    let answer = request.bearer_auth(&cluster.secret).send().await?;
    ensure!(answer.status().is_success(), loft_link::message_in(answer.text().await?));
    Ok(answer.json().await?)
}

/// A release's path under its layout's.
pub fn release_path(name: &str) -> String {
    let mut url = Url::parse("loft:/releases").expect("it is a URL");
    url.path_segments_mut().expect("it has a path").push(name);
    url.path()[1..].into()
}
