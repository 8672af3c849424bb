//! What the commands for users, tokens and signing in share: reading and changing who may use the cluster.

use std::time::Duration;

use anyhow::Result;
use loft_access::{Change, Listing, Made, NewToken};
use loft_link::Connector;

use crate::remote::Remote;

pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn change(link: &Connector, change: &Change) -> Result<Made<NewToken>> {
    let link = Remote::open(link.cluster().clone(), None).await?;
    Ok(link.call(|node| node.post("access").json(change).timeout(ANSWER_TIMEOUT)).await?.json().await?)
}

pub async fn listing(link: &Connector) -> Result<Listing> {
    let link = Remote::open(link.cluster().clone(), None).await?;
    Ok(link.call(|node| node.get("access").timeout(ANSWER_TIMEOUT)).await?.json().await?)
}
