//! The racks whose death would stop a layout's `sync`.

use std::collections::BTreeMap;

use anyhow::Result;
use loft_client::ask_any;
use loft_cluster::ClusterFile;
use loft_directory::CrowdedRack;
use loft_status::ListedLayouts;
use serde_json::{Value, json};

use super::Args;

const MOST_NAMED: usize = 3;

/// Each with the names of those layouts.
#[derive(Default)]
pub struct Racks(BTreeMap<CrowdedRack, Vec<String>>);

impl Racks {
    pub async fn survey(args: &Args) -> Result<Self> {
        let file = ClusterFile::read(&args.cluster.cluster)?;
        let (listed, mut racks): (ListedLayouts, _) = (ask_any(&file, "/layouts").await??, Self::default());
        for layout in listed.layouts {
            if args.cluster.layout.as_ref().is_none_or(|name| layout.names.contains(name)) {
                for rack in layout.crowded_racks {
                    racks.0.entry(rack).or_default().push(layout.name.clone());
                }
            }
        }
        Ok(racks)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_to(&self, mut status: Value) -> Value {
        let entry =
            |(it, layouts): (&CrowdedRack, _)| json!({"site": it.site, "rack": it.rack, "layouts": layouts});
        status["healthy"] = (status["healthy"] == true && self.is_empty()).into();
        status["crowded_racks"] = self.0.iter().map(entry).collect();
        status
    }

    pub fn lines(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(rack, layouts)| {
            let (named, rest) = layouts.split_at(MOST_NAMED.min(layouts.len()));
            let more = if rest.is_empty() { String::new() } else { format!(" and {} more", rest.len()) };
            format!(
                "If {rack} dies, sync of {}{more} waits. Servers move apart once the site has joined machines with room in three racks.",
                named.join(", ")
            )
        })
    }
}
