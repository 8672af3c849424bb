//! The options that limit the lines between sites.

use std::path::Path;

use anyhow::{Error, Result, ensure};
use loft_cluster::{ClusterFile, write_private};
use loft_node::{LINES_FILE, read_rules};
use loft_wan::{Rule, spread};

#[derive(clap::Args)]
pub struct Lines {
    /// Delay the lines between sites to this round trip. A range, such as 20-300, gives each pair of sites its own
    /// [default: 0, or that of the last run]
    #[arg(long, value_name = "RTT", value_parser = round_trips)]
    wan_ms: Option<(u64, u64)>,
    /// Limit each line to this many Mbit/s each way [default: no limit, or that of the last run]
    #[arg(long, value_name = "MBIT", value_parser = speed)]
    wan_mbit: Option<f64>,
    /// Lose this share of each line's packets [default: 0, or that of the last run]
    #[arg(long, value_name = "PERCENT", value_parser = loss)]
    wan_loss: Option<f64>,
}

fn round_trips(text: &str) -> Result<(u64, u64)> {
    let (least, most) = text.split_once('-').unwrap_or((text, text));
    let (least, most) = (least.parse()?, most.parse()?);
    ensure!(least <= most, "the shorter round trip comes first");
    Rule { ms: Some(most), ..Rule::default() }.check().map(|()| (least, most)).map_err(Error::msg)
}

fn speed(text: &str) -> Result<f64> {
    let mbit = text.parse()?;
    Rule { mbit: Some(mbit), ..Rule::default() }.check().map(|()| mbit).map_err(Error::msg)
}

fn loss(text: &str) -> Result<f64> {
    let percent = text.parse()?;
    Rule { loss_percent: Some(percent), ..Rule::default() }.check().map(|()| percent).map_err(Error::msg)
}

impl Lines {
    /// Puts each option in the place of what earlier runs set. Returns whether the nodes have rules to follow.
    pub fn record(&self, cluster: &mut ClusterFile, dir: &Path) -> Result<bool> {
        let path = dir.join(LINES_FILE);
        let mut rules = read_rules(&path)?;
        for rule in &mut rules {
            rule.ms.take_if(|_| self.wan_ms.is_some());
            rule.mbit.take_if(|_| self.wan_mbit.is_some());
            rule.loss_percent.take_if(|_| self.wan_loss.is_some());
        }
        rules.push(Rule { mbit: self.wan_mbit, loss_percent: self.wan_loss, ..Rule::default() });
        if let Some((least, most)) = self.wan_ms {
            cluster.wan_ms = least;
            let sites = cluster.sites();
            rules.extend(spread(sites.len(), least, most).filter(|&(_, ms)| ms > least).map(|(pair, ms)| {
                Rule { between: Some(pair.map(|site| sites[site].into())), ms: Some(ms), ..Rule::default() }
            }));
        }
        rules.retain(|rule| rule.ms.is_some() || rule.mbit.is_some() || rule.loss_percent.is_some());
        if !rules.is_empty() || path.exists() {
            write_private(&path, &(serde_json::to_string_pretty(&rules)? + "\n"))?;
        }
        Ok(!rules.is_empty())
    }
}
