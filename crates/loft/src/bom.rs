//! `loft bom`: bills of materials and cut lists.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, anyhow};
use loft_exchange::{Bill, Exported, Listing, Shortfall, Stock};

use crate::export::{Part, layout_from, write_to};
use crate::release::parse_name;
use crate::remote::{Target, advising, caveat_in};
use crate::terminal::exit_status;
use crate::waiting::Without;

/// Write the bill of materials or the cut list as CSV. A pipe's length is less the fittings that sit on it
#[derive(clap::Args)]
#[command(mut_arg("region", |it| it.help("Only the shapes whose middles are in this rectangle: two opposite corners, in millimetres")))]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Count this release [default: the live layout]
    #[arg(long, value_name = "NAME", value_parser = parse_name, conflicts_with = "without")]
    release: Option<String>,
    /// Give the difference in quantities from this release
    #[arg(long, value_name = "NAME", value_parser = parse_name, conflicts_with = "cuts")]
    since: Option<String>,
    /// List each piece of pipe, in place of totals
    #[arg(long)]
    cuts: bool,
    /// Group by these attributes first, such as system,material
    #[arg(long, value_name = "ATTRIBUTES")]
    by: Vec<String>,
    #[command(flatten)]
    part: Part,
    /// Use no cluster, and take the layout from any file that `loft import` reads
    #[arg(long, value_name = "FILE", conflicts_with_all = ["cluster", "site", "release", "since", "no_sync", "without"])]
    from: Vec<PathBuf>,
    /// Count what this site has now, without waiting for other sites
    #[arg(long, conflicts_with = "without")]
    no_sync: bool,
    #[command(flatten)]
    without: Without,
    /// Write JSON
    #[arg(long)]
    json: bool,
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

pub fn run(args: Args) -> Result<ExitCode> {
    let Written { file, is_empty, shortfall, note } =
        if args.from.is_empty() { fetch(&args) } else { count(&args) }?;
    write_to(args.output.as_deref(), |output: &mut dyn Write| output.write_all(&file))?;
    if is_empty {
        eprintln!("loft: there is nothing to count there");
    }
    note.inspect(|note| eprintln!("loft: {note}"));
    Ok(exit_status(shortfall.inspect(|it| eprintln!("loft: {it}")).is_none()))
}

fn count(args: &Args) -> Result<Written> {
    let listing = if args.cuts { Listing::Cuts } else { Listing::Totals };
    let mut bill =
        Bill::new(args.part.query(), &args.by.join(","), listing, args.json).map_err(anyhow::Error::msg)?;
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
async fn fetch(args: &Args) -> Result<Written> {
    let flags = [("cuts", args.cuts), ("json", args.json), ("sync", !args.no_sync && args.release.is_none())];
    let mut asked = flags.map(|(name, is_set)| (name, is_set.to_string())).to_vec();
    asked.extend((!args.by.is_empty()).then(|| ("by", args.by.join(","))));
    asked.extend(args.part.query().map(|query| ("where", query.to_string())));
    asked.extend(args.release.clone().map(|name| ("release", name)));
    asked.extend(args.since.clone().map(|name| ("since", name)));
    asked.extend(args.without.query());
    let remote = args.target.clone().open_without(&args.without).await?;
    let asking = remote.call(|node| node.get("bom").query(&asked));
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
