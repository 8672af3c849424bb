//! `loft spec` and `loft turn-on`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, anyhow};
use loft_layout::Reading;
use loft_link::reqwest::Url;
use serde_json::Value;

use crate::export::write_to;
use crate::remote::{Target, advising, each, text};
use crate::terminal::{print, table};

/// Import, list or export specifications, which give pipes their elbows, tees, reducers, welds and allowances
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    Import(crate::import::SpecArgs),
    /// List the specifications, and how many pipes name each
    List {
        #[command(flatten)]
        target: Target,
        /// Print JSON, with every row
        #[arg(long)]
        json: bool,
    },
    /// Write a specification as CSV
    Export {
        /// Its name
        name: String,
        #[command(flatten)]
        target: Target,
        /// The file to write [default: standard output]
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
    },
}

/// Have heights or specifications count, for good, in a layout that had z, z1, z2 or spec before 0.6.0
#[derive(clap::Args)]
pub struct TurnOn {
    /// heights or specs
    what: Reading,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.verb {
        Verb::Import(args) => crate::import::run_for_spec(args),
        Verb::List { target, json } => list(target, json),
        Verb::Export { name, target, output } => {
            let file = fetch(target, &name)?;
            write_to(output.as_deref(), |output| output.write_all(&file)).map(|_| ExitCode::SUCCESS)
        }
    }
}

#[tokio::main]
async fn list(target: Target, json: bool) -> Result<ExitCode> {
    let remote = target.open().await?;
    remote.can_sync().await;
    let answer: Value = remote.call(|node| node.get("specs")).await?.json().await?;
    if json {
        return print(answer);
    }
    let row = |it: &Value| {
        let bores = Vec::from_iter(each(&it["rows"]).iter().map(|row| row["bore"].to_string()));
        let bores = if bores.is_empty() { "none: import it".into() } else { bores.join(" ") };
        [text(&it["name"]), it["pipes"].to_string(), bores]
    };
    let mut lines = vec![match each(&answer["specs"]) {
        [] => "there are no specifications".into(),
        all => table(["name", "pipes", "bores"], all.iter().map(row)),
    }];
    lines.push(format!("pipes with no specification: {}", answer["pipes_without"]));
    let off = each(&answer["turned_off"]).iter().map(text);
    lines.extend(off.map(|it| format!("{it} do not count here until `loft turn-on {it}`")));
    print(lines.join("\n"))
}

#[tokio::main]
async fn fetch(target: Target, name: &str) -> Result<Vec<u8>> {
    let mut url = Url::parse("loft:/specs")?;
    url.path_segments_mut().expect("it has a path").push(name);
    let remote = target.open().await?;
    remote.can_sync().await;
    Ok(remote.call(|node| node.get(&url.path()[1..])).await?.bytes().await?.into())
}

#[tokio::main]
pub async fn turn_on(TurnOn { what, target }: TurnOn) -> Result<ExitCode> {
    let path = format!("turn-on/{}", what.as_str());
    let answer = target.open().await?.call(|node| node.post(&path)).await;
    answer.map_err(|error| anyhow!(advising(&error, None)))?;
    print(format!("{} count now: see `loft problems`, and print the papers again", what.as_str()))
}
