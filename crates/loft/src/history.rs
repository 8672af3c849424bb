//! `loft history`: who changed a shape, and when.

use std::process::ExitCode;

use anyhow::{Result, anyhow};
use serde_json::Value;

use crate::remote::{Target, advising, each, spelt, text};
use crate::terminal::{exit_status, print, printable, table, to_the_second};

/// List who changed a shape and when, the newest first, with the edits that were overridden
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The shape's id. It may have been deleted
    shape: String,
    /// List at most this many changes, up to 10000
    #[arg(long, value_name = "N", default_value_t = 50)]
    limit: u32,
    /// Only changes before this time in UTC, such as 2027-01-05 or "2027-01-05 14:30:00"
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    before: Option<(&'static str, u128)>,
    /// List each gesture once, and a cancelled one not at all
    #[arg(long)]
    fold: bool,
    /// Fail if some site does not answer, and do not list what this one has
    #[arg(long)]
    sync: bool,
    /// List what this site has now, without waiting for other sites
    #[arg(long, conflicts_with = "sync")]
    no_sync: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// Gives the query's parameter and its value.
fn parse_time(text: &str) -> Result<(&'static str, u128), &'static str> {
    if let Some(time_us) = text.strip_prefix('@').and_then(|number| number.parse().ok()) {
        return Ok(("before_us", time_us));
    }
    parse_date_us(text)
        .map(|date_us| ("before_date_us", date_us))
        .ok_or("a time is in UTC, and written like 2027-01-05 or \"2027-01-05 14:30:00\"")
}

/// A time may leave out its seconds, or all but its date.
pub fn parse_date_us(text: &str) -> Option<u128> {
    let parsed = ["", ":00", " 00:00:00"].iter().find_map(|rest| format!("{text}{rest}").parse().ok());
    let since = parsed.and_then(|time: humantime::Timestamp| time.duration_since(std::time::UNIX_EPOCH).ok());
    since.map(|since| since.as_micros())
}

#[tokio::main]
pub async fn run(Args { target, shape, limit, before, fold, sync, no_sync, json }: Args) -> Result<ExitCode> {
    let remote = target.open().await?;
    let sync = sync || !no_sync && remote.can_sync().await;
    let mut query = vec![("shape", shape), ("limit", limit.to_string())];
    query.extend([("fold", fold.to_string()), ("sync", sync.to_string())]);
    query.extend(before.map(|(parameter, time_us)| (parameter, time_us.to_string())));
    let answer = remote.call(|node| node.get("history").query(&query)).await;
    let answer = answer.map_err(|error| anyhow!(advising(&error, Some("--no-sync"))))?.text().await?;
    let history: Value = serde_json::from_str(&answer)?;
    print(if json { answer } else { describe(&history) })?;
    Ok(exit_status(history["missing_batches"] == 0 && history["may_lack_ends"] != true && (sync || no_sync)))
}

fn describe(history: &Value) -> String {
    let changes = each(&history["changes"]);
    let row = |change: &Value| {
        let whose = if change["other_shape"] == true { "another shape with this id: " } else { "" };
        let role = match change["role"].as_str() {
            Some("cancel") => "cancelled: ".into(),
            role => role.map(|role| format!("{role}: ")).unwrap_or_default(),
        };
        [when(change), text(&change["user"]), format!("{whose}{role}{}", deed(change)), fate(change)]
    };
    let mut notes = Vec::new();
    for it in each(&history["follows"]) {
        let (attribute, source, user) = (text(&it["attribute"]), text(&it["source"]), text(&it["user"]));
        notes.push(format!(
            "{attribute} is now {}: it follows {source}, from {user} at {}",
            it["value"],
            when(it)
        ));
    }
    let start_us = |change: &Value| change["from_us"].as_u64().or(change["time_us"].as_u64());
    if let (Some(last), Some(true)) =
        (changes.iter().min_by_key(|it| start_us(it)), history["more"].as_bool())
    {
        // After a wrong clock, dates are not quite in the order of the edits.
        let (date, time_us) = (text(&last["time"]), start_us(last).unwrap_or_default());
        let before = if date == loft_release::utc(time_us) { date } else { format!("@{time_us}") };
        notes.push(format!("there are earlier changes: add --before {before}"));
    }
    let until = |key: &str| history[key].as_str().map(to_the_second);
    notes.extend(until("thinned_until").map(|it| format!("drags up to {it} may show only where they ended")));
    notes.extend(until("forgotten_until").map(|it| format!("edits up to {it} may be past the retention")));
    if history["missing_batches"] != 0 {
        notes.push(format!(
            "INCOMPLETE: this server lacks {} batches of edits, and is asking its peers for them",
            history["missing_batches"]
        ));
    }
    if history["may_lack_ends"] == true {
        notes
            .push("INCOMPLETE: Loft before 0.3.0 did not record how every constraint and check ended".into());
    }
    let listed = match changes {
        [] => "no change to it is remembered".into(),
        _ => table(["when (UTC)", "who", "what", ""], changes.iter().map(row)),
    };
    format!("{listed}\n\n{}", notes.iter().map(|note| printable(note)).collect::<Vec<_>>().join("\n"))
}

fn when(stamped: &Value) -> String {
    to_the_second(&text(&stamped["time"]))
}

fn deed(change: &Value) -> String {
    let values = change["values"]
        .as_object()
        .into_iter()
        .flatten()
        .filter(|(_, value)| *value != "" || change["did"] == "set");
    let values = values.map(|(name, value)| (&**name, Some(value)));
    let values = values.chain(each(&change["emptied"]).iter().filter_map(|it| Some((it.as_str()?, None))));
    let values = Vec::from_iter(values.map(|(name, value)| format!("{name} = {}", spelt(value)))).join(", ");
    let constraint = change["constraint"].as_str().unwrap_or("a constraint");
    match change["did"].as_str().unwrap_or_default() {
        "create" if change["returns"] == true => format!("brought it back: {values}"),
        "create" => format!("created this {}: {values}", text(&change["kind"])),
        "set" if change["edits"] != 1 => format!("set {values}, in {} steps", change["edits"]),
        "set" => format!("set {values}"),
        "define" => format!("defined {constraint}"),
        "remove" => format!("removed {constraint}"),
        "check" => format!("added the check {}", text(&change["check"])),
        "uncheck" => format!("removed the check {}", text(&change["check"])),
        _ => "deleted it".into(),
    }
}

fn fate(change: &Value) -> String {
    let overridden = each(&change["overridden"]).iter().map(|by| {
        let through = by["through"].as_str().map(|source| format!(" through {source}")).unwrap_or_default();
        let doubt = if by["may_be_seen"] == true { " (perhaps knowingly)" } else { "" };
        format!("{} overridden by {}{through}{doubt}", text(&by["attribute"]), text(&by["user"]))
    });
    let rejected = change["rejected"].as_str().map(|reason| format!("rejected: {reason}"));
    let incidental = each(&change["incidental"]).iter().map(|name| format!("{} is incidental", text(name)));
    overridden.chain(rejected).chain(incidental).collect::<Vec<_>>().join("; ")
}
