//! `loft freeze`, `loft thaw`, `loft mend` and `loft freezes`.

use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, anyhow};
use loft_exchange::Absence;
use loft_link::reqwest::{Method, Url};
use loft_query::Query;
use serde::Deserialize;
use serde_json::Value;

use crate::remote::{Target, advising, each, text};
use crate::terminal::{exit_status, print, printable, table};
use crate::waiting::Without;

const PATIENCE_MS: &str = "60000";

/// Keep some shapes as they are until they are thawed, and wait for the verdict
#[derive(clap::Args)]
pub struct FreezeArgs {
    #[command(flatten)]
    freeze: Named,
    /// Freeze the shapes that match this query now, such as 'block = "B12"'
    #[arg(long = "where", value_name = "QUERY")]
    query: Query,
    /// The reason, which everybody whose edit is refused is shown
    #[arg(long, value_name = "TEXT", default_value = "")]
    note: String,
}

#[derive(clap::Args)]
pub struct Named {
    /// The freeze's name
    name: String,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    without: Without,
}

/// List the freezes
#[derive(clap::Args)]
pub struct ListArgs {
    #[command(flatten)]
    target: Target,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Named {
    /// It goes by what every site has saved, if they all answer soon.
    #[tokio::main]
    async fn ask(
        self,
        method: Method,
        verb: Option<&str>,
        query: &[(&str, &str)],
    ) -> Result<(String, Value)> {
        let mut url = Url::parse("loft:/freezes")?;
        url.path_segments_mut().expect("it has a path").push(&self.name).extend(verb);
        let (remote, mut waiting) = (self.target.open_without(&self.without).await?, self.without.query());
        if waiting.is_empty() {
            self.without.explaining(&remote, remote.can_sync()).await;
            waiting.push(("timeout_ms", PATIENCE_MS.into()));
        }
        let asking =
            remote.call(|node| node.request(method.clone(), &url.path()[1..]).query(query).query(&waiting));
        let answer = match self.without.sites.is_empty() {
            true => asking.await,
            false => self.without.explaining(&remote, asking).await,
        };
        let answer = answer.map_err(|error| anyhow!(advising(&error, None)))?;
        let answer: Value = answer.json().await?;
        Absence::deserialize(&answer)?.caveat().inspect(|absence| eprintln!("loft: made {absence}"));
        Ok((printable(&self.name).to_string(), answer))
    }
}

fn shapes_in(answer: &Value) -> String {
    match answer["shapes"].as_u64().unwrap_or(0) {
        1 => "1 shape".into(),
        count => format!("{count} shapes"),
    }
}

pub fn freeze(FreezeArgs { freeze, query, note }: FreezeArgs) -> Result<ExitCode> {
    let (name, answer) = freeze.ask(Method::PUT, None, &[("where", &query.to_string()), ("note", &note)])?;
    print(format!("froze {} as {name}", shapes_in(&answer)))
}

pub fn thaw(freeze: Named) -> Result<ExitCode> {
    print(format!("thawed {}", freeze.ask(Method::DELETE, None, &[])?.0))
}

pub fn mend(freeze: Named) -> Result<ExitCode> {
    let (name, answer) = freeze.ask(Method::POST, Some("mend"), &[])?;
    let left_out = each(&answer["left_out"]).iter().map(|it| format!("\nleft out: {}", printable(&text(it))));
    let left_out = String::from_iter(left_out);
    print(format!("mended {name}, and brought back {}{left_out}", shapes_in(&answer)))?;
    Ok(exit_status(left_out.is_empty()))
}

#[tokio::main]
pub async fn list(ListArgs { target, json }: ListArgs) -> Result<ExitCode> {
    let answer: Value = target.open().await?.call(|node| node.get("freezes")).await?.json().await?;
    let row = |it: &Value| {
        let since = UNIX_EPOCH + Duration::from_millis(it["time_ms"].as_u64().unwrap_or(0));
        let [name, state, owner, note] = ["freeze", "state", "owner", "note"].map(|field| text(&it[field]));
        let since = humantime::format_rfc3339_seconds(since).to_string();
        [name, state, it["shapes"].to_string(), it["breaches"].to_string(), owner, since, note]
    };
    for it in each(&answer["freezes"]).iter().filter(|it| !json && it["caveat"].is_string()) {
        eprintln!("loft: {}: {}", printable(&text(&it["freeze"])), printable(&text(&it["caveat"])));
    }
    print(match each(&answer["freezes"]) {
        _ if json => answer.to_string(),
        [] => "nothing is frozen".into(),
        all => table(["name", "state", "shapes", "breaches", "owner", "since", "note"], all.iter().map(row)),
    })
}
