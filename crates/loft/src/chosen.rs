//! Which layout a command is for.

use std::path::{Path, PathBuf};

use anyhow::Result;
use loft_cluster::ClusterFile;

#[derive(clap::Args, Clone)]
pub struct Chosen {
    /// The cluster file
    #[arg(long, value_name = "FILE", global = true, default_value = "cluster.json")]
    pub cluster: PathBuf,
    /// The layout [default: the cluster file's, which is usually main]
    #[arg(long, value_name = "NAME", global = true, value_parser = crate::init::parse_name)]
    pub layout: Option<String>,
}

impl Chosen {
    /// The layout's own cluster file.
    pub async fn find(&self) -> Result<ClusterFile> {
        self.find_for(None).await
    }

    /// The same, for a client that may have a folder.
    pub async fn find_for(&self, dir: Option<&Path>) -> Result<ClusterFile> {
        let file = ClusterFile::read(&self.cluster)?;
        let layout = self.layout.clone().unwrap_or_else(|| file.layout.clone());
        loft_client::find_layout_for(file, layout, dir).await
    }

    /// The same, outside a runtime.
    #[tokio::main(flavor = "current_thread")]
    pub async fn find_now(&self) -> Result<ClusterFile> {
        self.find().await
    }
}
