//! A `sync` that does without some sites.
//!
//! Corrections come only with settlement, so the copy's own layout may have a keep that the priority order would not. A server
//! gives the keeps that it has worked out meanwhile, and reads and edits go by those until a whole `sync` has ended.

use std::borrow::Cow;

use anyhow::Result;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use loft_cluster::ClusterFile;
use loft_exchange::Absence;
use loft_layout::{Correction, Layout};
use loft_wire::Vector;
use serde::Deserialize;

use crate::remote::Remote;
use crate::waiting::Without;

/// A server's answer.
pub struct Goal {
    /// What the copy must have (compact).
    pub vector: Vector,
    pub keeps: Vec<Correction>,
    pub absence: Absence,
}

pub async fn ask(mut cluster: ClusterFile, site: String, without: Without) -> Result<Goal> {
    #[derive(Deserialize)]
    struct Synced {
        goal: String,
        #[serde(flatten)]
        absence: Absence,
    }
    cluster.nodes.sort_by_key(|node| node.site != site);
    let remote = Remote::choose(cluster, None, &without, false).await?;
    let asking = remote.call(|node| node.get("sync").query(&without.query()));
    let Synced { goal, absence } = without.explaining(&remote, asking).await?.json().await?;
    let (vector, keeps) = postcard::from_bytes(&BASE64_STANDARD.decode(goal)?)?;
    Ok(Goal { vector, keeps, absence })
}

/// Whether asking again may do better.
pub fn is_passing(error: &anyhow::Error) -> bool {
    error.is::<loft_link::Unanswered>()
        || error.is::<loft_link::reqwest::Error>()
        || error.to_string().starts_with("timed out")
}

/// The keeps that reads and edits go by, and the id of the `sync` that ends them.
#[derive(Default)]
pub struct Foreseen {
    pub keeps: Vec<Correction>,
    pub until_sync: u64,
}

impl Foreseen {
    /// It is a clone only if one of them would change something.
    pub fn over<'a>(&self, layout: &'a Layout) -> Cow<'a, Layout> {
        layout.foreseeing(&self.keeps).map_or(Cow::Borrowed(layout), Cow::Owned)
    }
}
