//! `loft bom` and `loft spools`: bills of materials, cut lists and lists of spools.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, anyhow};
use loft_exchange::{Bill, Exported, Listing, Shortfall, Stock};

use crate::export::{Part, layout_from, write_to};
use crate::release::parse_name;
use crate::remote::{Target, advising, caveat_in, each, text};
use crate::terminal::{exit_status, printable, table};
use crate::waiting::Without;

/// Write the bill of materials or the cut list as CSV. A pipe's length is less its fittings, and with a specification its take-outs and gaps
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// Give the difference in quantities from this release
    #[arg(long, value_name = "NAME", value_parser = parse_name, conflicts_with_all = ["cuts", "from"])]
    since: Option<String>,
    /// List each piece of pipe, in place of totals
    #[arg(long)]
    cuts: bool,
    /// Group by these attributes first, such as system,material
    #[arg(long, value_name = "ATTRIBUTES")]
    by: Vec<String>,
    /// Write JSON
    #[arg(long)]
    json: bool,
}

/// List the spools: what the shop welds together of the pipes that have a specification
#[derive(clap::Args)]
pub struct SpoolArgs {
    #[command(flatten)]
    source: Source,
    /// Write JSON
    #[arg(long)]
    json: bool,
}

// What a list is of, and where it goes.
#[derive(clap::Args)]
#[command(mut_arg("region", |it| it.help("Only the shapes whose middles are in this rectangle: two opposite corners, in millimetres")))]
struct Source {
    #[command(flatten)]
    target: Target,
    /// Count this release [default: the live layout]
    #[arg(long, value_name = "NAME", value_parser = parse_name, conflicts_with = "without")]
    release: Option<String>,
    #[command(flatten)]
    part: Part,
    /// Use no cluster, and take the layout from any file that `loft import` reads
    #[arg(long, value_name = "FILE", conflicts_with_all = ["cluster", "site", "release", "no_sync", "without"])]
    from: Vec<PathBuf>,
    /// Count what this site has now, without waiting for other sites
    #[arg(long, conflicts_with = "without")]
    no_sync: bool,
    #[command(flatten)]
    without: Without,
    /// The file to write [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

struct Written {
    file: Vec<u8>,
    is_empty: bool,
    shortfall: Option<String>,
    note: Option<String>,
}

pub fn run(Args { source, since, cuts, by, json }: Args) -> Result<ExitCode> {
    let (listing, by) = (if cuts { Listing::Cuts } else { Listing::Totals }, by.join(","));
    let mut asked = vec![("cuts", cuts.to_string()), ("json", json.to_string())];
    asked.extend(
        (!by.is_empty()).then(|| ("by", by.clone())).into_iter().chain(since.map(|name| ("since", name))),
    );
    let written = if source.from.is_empty() {
        fetch(&source, "bom", asked)
    } else {
        count(&source, &by, listing, json)
    }?;
    deliver(&source, written)
}

pub fn spools(SpoolArgs { source, json }: SpoolArgs) -> Result<ExitCode> {
    let mut written = if source.from.is_empty() {
        fetch(&source, "spools", Vec::new())
    } else {
        count(&source, "", Listing::Spools, true)
    }?;
    if !json {
        let list: serde_json::Value = serde_json::from_slice(&written.file)?;
        let ids = |ids| Vec::from_iter(each(ids).iter().map(text)).join(" ");
        let rows = each(&list["spools"]).iter().map(|it| {
            let [length, welds, field] =
                ["length_mm", "welds", "field_welds"].map(|field| it[field].to_string());
            [text(&it["name"]), text(&it["spec"]), length, welds, field, ids(&it["pipes"])]
        });
        let mut lines = table(["spool", "spec", "length (mm)", "welds", "field welds", "pipes"], rows) + "\n";
        let bare = Some(ids(&list["no_specification"])).filter(|it| !it.is_empty());
        lines.extend(
            bare.map(|ids| {
                format!("no specification, so no allowances and no spools: {}\n", printable(&ids))
            }),
        );
        written.file = lines.into();
    }
    deliver(&source, written)
}

fn deliver(args: &Source, Written { file, is_empty, shortfall, note }: Written) -> Result<ExitCode> {
    write_to(args.output.as_deref(), |output: &mut dyn Write| output.write_all(&file))?;
    if is_empty {
        eprintln!("loft: there is nothing to count there");
    }
    note.inspect(|note| eprintln!("loft: {note}"));
    Ok(exit_status(shortfall.inspect(|it| eprintln!("loft: {it}")).is_none()))
}

fn count(args: &Source, by: &str, listing: Listing, is_json: bool) -> Result<Written> {
    let mut bill = Bill::new(args.part.query(), by, listing, is_json).map_err(anyhow::Error::msg)?;
    let layout;
    (layout, bill.lacks) = layout_from(&args.from)?;
    let (stock, mut file) = (Stock { layout: &layout, release: None, absence: None, part: None }, Vec::new());
    let exported = bill.write(&stock, None, &mut file)?;
    Ok(Written {
        file,
        is_empty: exported.shapes == 0,
        shortfall: exported.shortfall.map(|it| it.to_string()),
        note: exported.note,
    })
}

#[tokio::main]
async fn fetch(args: &Source, route: &str, mut asked: Vec<(&str, String)>) -> Result<Written> {
    asked.push(("sync", (!args.no_sync && args.release.is_none()).to_string()));
    asked.extend(args.part.query().map(|query| ("where", query.to_string())));
    asked.extend(args.release.clone().map(|name| ("release", name)));
    asked.extend(args.without.query());
    let remote = args.target.clone().open_without(&args.without).await?;
    let asking = remote.call(|node| node.get(route).query(&asked));
    let syncs = !args.no_sync && args.release.is_none();
    let answer = if syncs { args.without.explaining(&remote, asking).await } else { asking.await };
    let answer = answer.map_err(|error| anyhow!(advising(&error, Some("--no-sync"))))?;
    caveat_in(&answer).inspect(|absence| eprintln!("loft: made {absence}"));
    let header =
        |name: &str| Some(String::from_utf8_lossy(answer.headers().get(name)?.as_bytes()).into_owned());
    let note = header(Exported::NOTE_HEADER);
    let (is_empty, shortfall) = (header("loft-shapes").as_deref() == Some("0"), header(Shortfall::HEADER));
    Ok(Written { file: answer.bytes().await?.into(), is_empty, shortfall, note })
}
