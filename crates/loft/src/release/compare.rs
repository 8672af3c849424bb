//! `loft release compare`.

use std::process::ExitCode;

use anyhow::Result;
use serde_json::Value;

use super::parse_name;
use crate::remote::{Target, each, spelt, text};
use crate::terminal::{exit_status, print, table};

/// Say what moved, by how much, and what else differs between two releases
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The earlier release
    #[arg(value_parser = parse_name)]
    from: String,
    /// The later one [default: the layout with all that any site has saved]
    #[arg(value_parser = parse_name)]
    to: Option<String>,
    /// List at most this many of each kind of difference. The counts cover all
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: u32,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(Args { target, from, to, limit, json }: Args) -> Result<ExitCode> {
    let (remote, path) = (target.open().await?, format!("releases/{from}/compare"));
    let is_whole = to.is_some() || remote.can_sync().await;
    let sync = (is_whole && to.is_none()).then(|| true.to_string());
    let query = [("limit", Some(limit.to_string())), ("to", to), ("sync", sync)];
    let answer = remote.call(|node| node.get(&path).query(&query)).await?.text().await?;
    print(if json { answer } else { describe(&serde_json::from_str(&answer)?) })?;
    Ok(exit_status(is_whole))
}

fn describe(differences: &Value) -> String {
    let mut parts = Vec::new();
    let mut summary = Vec::new();
    let spools = differences.get("spools").map(|_| "spool");
    for what in ["shape", "constraint", "check"].into_iter().chain(spools) {
        let detail = if what == "shape" { shape_detail } else { constraint_detail };
        let counts = differences[format!("{what}_counts")].as_object().into_iter().flatten();
        let total: u64 = counts.clone().filter_map(|(_, count)| count.as_u64()).sum();
        let counts: Vec<String> = counts.map(|(how, count)| format!("{count} {how}")).collect();
        let listed = each(&differences[format!("{what}s")]);
        let cut = format!(" ({} of {total} are listed; --limit lists more)", listed.len());
        summary.push(format!(
            "{what}s: {}{}",
            counts.join(", "),
            if total > listed.len() as u64 { &cut } else { "" }
        ));
        let how = |it: &Value| {
            text(&it["how"]) + if it["remade"] == true { ", deleted and made again" } else { "" }
        };
        let rows = listed.iter().map(|it| [text(&it[what]), how(it), detail(it)]);
        parts.extend((!listed.is_empty()).then(|| table([what, "is", "how (mm)"], rows)));
    }
    let renamed = each(&differences["renamed_spools"]);
    let rows = renamed.iter().map(|it| [text(&it["was"]), text(&it["spool"])]);
    parts.extend((!renamed.is_empty()).then(|| table(["spool that still serves", "is now called"], rows)));
    summary.push(format!("the furthest move is {} mm", differences["furthest"]));
    parts.push(summary.join("\n"));
    parts.join("\n\n")
}

fn signed(number: &Value) -> String {
    format!("{}{number}", if number.as_f64() > Some(0.0) { "+" } else { "" })
}

fn shape_detail(shape: &Value) -> String {
    if shape["how"] == "moved" {
        return format!("by {} (x {}, y {})", shape["distance"], signed(&shape["dx"]), signed(&shape["dy"]));
    }
    let Some(values) = shape["values"].as_object() else { return text(&shape["kind"]) };
    let side = |change: &Value, side| spelt(change.get(side));
    let value = |(name, change): (&String, &Value)| {
        let by = change.get("by").map(|by| format!(" ({})", signed(by))).unwrap_or_default();
        format!("{name} {} -> {}{by}", side(change, "from"), side(change, "to"))
    };
    values.iter().map(value).collect::<Vec<_>>().join(", ")
}

fn constraint_detail(constraint: &Value) -> String {
    let side = |side: &str| {
        let adjusting = constraint.get(format!("{side}_adjust")).map(|list| format!(" adjusting {list}"));
        Some(text(constraint.get(side)?) + &adjusting.unwrap_or_default())
    };
    ["from", "to"].into_iter().filter_map(side).collect::<Vec<_>>().join("  ->  ")
}
