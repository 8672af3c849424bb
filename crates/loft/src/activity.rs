//! `loft activity`: who changed what, a row for each gesture.

use std::process::ExitCode;

use anyhow::{Result, anyhow};
use loft_activity::ChangeId;
use serde_json::Value;

use crate::history::parse_date_us;
use crate::remote::{Target, advising, each, shifts, text};
use crate::terminal::{exit_status, print, printable, table, to_the_second};

/// The longest that a server allows.
pub const TIMEOUT_MS: &str = "60000";

/// List changes, the newest first, with how many shapes each moved
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Only changes that altered this shape, by a ripple too. It may have been deleted
    #[arg(long, value_name = "ID")]
    shape: Option<String>,
    /// Only this user's changes
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
    /// Only changes to shapes that match this query, or did when they were deleted
    #[arg(long = "where", value_name = "QUERY")]
    place: Option<String>,
    /// Only changes within an age such as 2h, or since a time in UTC such as "2027-01-05 14:30"
    #[arg(long, value_name = "AGE|TIME", value_parser = parse_since)]
    since: Option<(&'static str, u128)>,
    /// Only changes before this one
    #[arg(long, value_name = "CHANGE")]
    before: Option<loft_activity::Place>,
    /// List at most this many changes, up to 10000
    #[arg(long, value_name = "N", default_value_t = 50)]
    limit: u32,
    /// List what this one change did to each shape
    #[arg(long, conflicts_with_all = ["shape", "user", "place", "since", "before", "limit"])]
    change: Option<ChangeId>,
    /// List what this site has, without waiting for other sites
    #[arg(long)]
    no_sync: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// Gives the query's parameter and its value.
fn parse_since(text: &str) -> Result<(&'static str, u128), &'static str> {
    let age = humantime::parse_duration(text).ok().map(|age| ("since_seconds", age.as_secs().into()));
    age.or_else(|| parse_date_us(text).map(|date_us| ("since_date_us", date_us)))
        .ok_or("give an age such as 90s, 2h or 3d, or a time in UTC such as \"2027-01-05 14:30\"")
}

#[tokio::main]
pub async fn run(args: Args) -> Result<ExitCode> {
    let remote = args.target.open().await?;
    let sync = !args.no_sync && remote.can_settle().await;
    let mut query = vec![("timeout_ms", TIMEOUT_MS.into())];
    let (before, limit) =
        (args.before.map(|it| it.to_string()), args.change.is_none().then(|| args.limit.to_string()));
    let given = [
        ("shape", args.shape),
        ("user", args.user),
        ("where", args.place),
        ("before", before),
        ("limit", limit),
    ];
    query.extend(given.into_iter().filter_map(|(parameter, value)| Some((parameter, value?))));
    query.extend(args.since.map(|(parameter, value)| (parameter, value.to_string())));
    let route = args.change.map_or("activity".into(), |change| format!("activity/{change}"));
    let answer = remote.call(|node| node.get(&route).query(&query)).await;
    let answer = answer.map_err(|error| anyhow!(advising(&error, Some("--no-sync"))))?.text().await?;
    print(match (args.json, args.change) {
        (true, _) => answer,
        (false, None) => describe_list(&serde_json::from_str(&answer)?, sync),
        (false, Some(_)) => describe_change(&serde_json::from_str(&answer)?),
    })?;
    Ok(exit_status(sync || args.no_sync))
}

fn when(time: &Value) -> String {
    to_the_second(&text(time))
}

fn what(change: &Value) -> String {
    text(&change["what"]) + if change["provisional"] == true { " (provisional)" } else { "" }
}

fn describe_list(list: &Value, is_synced: bool) -> String {
    let row = |it: &Value| [when(&it["time"]), text(&it["user"]), text(&it["change"]), what(it), shifts(it)];
    let mut notes = Vec::from_iter(list["doubt"].as_str().map(String::from));
    notes.extend(
        list["next"].as_str().map(|next| format!("there may be earlier changes: add --before {next}")),
    );
    if !list["forgotten_until"].is_null() {
        notes.push(format!(
            "changes up to {} may be missing: `loft history` goes further back",
            when(&list["forgotten_until"])
        ));
    }
    for it in each(&list["unsettled"]).iter().filter(|_| !is_synced) {
        notes.push(format!("not listed yet: edits by {} up to {}", text(&it["user"]), when(&it["time"])));
    }
    let listed = match each(&list["changes"]) {
        [] => "no such change is remembered".into(),
        changes => table(["when (UTC)", "who", "change", "what", ""], changes.iter().map(row)),
    };
    format!("{listed}\n\n{}", Vec::from_iter(notes.iter().map(|note| printable(note))).join("\n"))
}

fn describe_change(change: &Value) -> String {
    let row = |it: &Value| {
        [text(&it["shape"]), if it["did"] == "alter" { shifts(it) } else { text(&it["did"]) + "d" }]
    };
    let head = format!("{} {} {}", when(&change["time"]), text(&change["user"]), what(change));
    format!("{}\n\n{}", printable(&head), table(["shape", "what"], each(&change["shapes"]).iter().map(row)))
}
