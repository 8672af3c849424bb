//! Calls between machines and the directory.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use loft_cluster::ClusterFile;
use loft_link::reqwest::{RequestBuilder, Url};
use serde::de::DeserializeOwned;

/// How long a call has to itself before the next is made too.
const HEAD_START: Duration = Duration::from_millis(250);

/// Sends a request with the cluster's secret, and reads its answer.
pub async fn ask<T: DeserializeOwned>(cluster: &ClusterFile, request: RequestBuilder) -> Result<T> {
    let answer = request.bearer_auth(&cluster.secret).send().await?;
    ensure!(answer.status().is_success(), loft_link::message_in(answer.text().await?));
    Ok(answer.json().await?)
}

/// Makes calls in order until one succeeds. One that hangs holds up the next only briefly.
pub async fn first_answer<T>(calls: Vec<impl Future<Output = Result<T>>>) -> Result<T> {
    let (mut waiting, mut made) = (calls.into_iter(), FuturesUnordered::new());
    let mut failure = anyhow!("there is nobody to ask");
    loop {
        made.extend(waiting.next());
        tokio::select! {
            outcome = made.next() => match outcome {
                Some(Ok(answer)) => return Ok(answer),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = tokio::time::sleep(HEAD_START), if waiting.len() > 0 => {}
        }
    }
}

/// A release's path under its layout's.
pub fn release_path(name: &str) -> String {
    let mut url = Url::parse("loft:/releases").expect("it is a URL");
    url.path_segments_mut().expect("it has a path").push(name);
    url.path()[1..].into()
}
