//! `loft release`: naming a settled state, and everything that is done with one afterwards.

mod compare;
mod verify;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use loft_exchange::{Format, Return};
use loft_formats::ObjectWriter;
use loft_layout::Layout;
use loft_query::{Matcher, Query};
use loft_release::{Deletion, Digest, Release, check_name};
use serde::Deserialize;
use serde_json::json;

use crate::export::Output;
use crate::remote::{Remote, Target};
use crate::terminal::{exit_status, print, printable, table, to_the_second};
use crate::waiting::Without;

/// Name a settled state for fabrication, and list, export, compare, verify or delete such releases
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Release the layout with every edit saved so far. It needs every site but those of --without, and each problem must be accepted
    Create {
        #[command(flatten)]
        target: Target,
        /// Its name, such as block-12.rev-B. A name is never used twice
        #[arg(value_parser = parse_name)]
        name: String,
        /// A line about it
        #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
        note: String,
        /// Release only the shapes that match this query, such as 'block = 12'. Only their problems count
        #[arg(long = "where", value_name = "QUERY")]
        part: Option<Query>,
        /// Release in spite of this problem, named as `loft problems` names it. Repeat it for more
        #[arg(long, value_name = "PROBLEM")]
        accept: Vec<String>,
        /// Accept the problems in this file, which `loft problems --json` wrote
        #[arg(long, value_name = "FILE")]
        accept_listed: Option<PathBuf>,
        #[command(flatten)]
        without: Without,
        /// Print its record as JSON
        #[arg(long)]
        json: bool,
    },
    /// List the releases, the newest first
    List {
        #[command(flatten)]
        target: Target,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Print a release's record and the address that opens it read-only, or else some of its values
    Show {
        #[command(flatten)]
        target: Target,
        /// The release
        #[arg(value_parser = parse_name)]
        name: String,
        /// Attributes to print as JSON, such as V1.x or "'P-101'.x"
        #[arg(value_parser = parse_attribute)]
        attributes: Vec<String>,
        /// Print its record as JSON
        #[arg(long)]
        json: bool,
    },
    /// Write a release in any format
    Export {
        #[command(flatten)]
        target: Target,
        /// The release
        #[arg(value_parser = parse_name)]
        name: String,
        #[command(flatten)]
        output: Output,
    },
    Compare(compare::Args),
    Restore(crate::plans::Restore),
    Apply(crate::plans::Apply),
    Verify(verify::Args),
    /// Delete a release and its snapshot for good. Its name stays taken. It needs the administrator role
    Delete {
        #[command(flatten)]
        target: Target,
        /// The release
        #[arg(value_parser = parse_name)]
        name: String,
    },
}

fn parse_attribute(text: &str) -> Result<String, String> {
    loft_layout::split_attribute(text).map(|_| text.into()).map_err(|refusal| refusal.message)
}

pub fn parse_name(name: &str) -> Result<String> {
    check_name(name).map(|()| name.into())
}

#[tokio::main]
pub async fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        Action::Create { target, name, note, part, mut accept, accept_listed, without, json } => {
            accept.extend(
                accept_listed.as_deref().map(crate::problems::names_in).transpose()?.into_iter().flatten(),
            );
            let mut wanted = json!({"name": name, "note": note, "where": part, "accept": accept});
            if !without.sites.is_empty() {
                wanted["without"] = json!(without.sites);
            }
            let remote = target.open_without(&without).await?;
            let asking = remote.call(|node| node.post("releases").json(&wanted));
            let release: Release = without.explaining(&remote, asking).await?.json().await?;
            release.doubt.iter().for_each(|doubt| eprintln!("loft: {doubt}"));
            print(if json { serde_json::to_string(&release)? } else { describe(&remote, &release) })
        }
        Action::List { target, json } => list(&target.open().await?, json).await,
        Action::Show { target, name, attributes, json } if attributes.is_empty() => {
            let remote = target.open().await?;
            let release = record(&remote, &name).await?;
            print(if json { serde_json::to_string(&release)? } else { describe(&remote, &release) })
        }
        Action::Show { target, name, attributes, .. } => {
            let (layout, _, Release { part, .. }) = open(&target.open().await?, &name).await?;
            let is_released = |it: &String| {
                let slot = layout.attribute(it).map(|it| it.shape().slot());
                part.as_ref().zip(slot).is_none_or(|(part, slot)| Matcher::new(part, &layout).matches(slot))
            };
            let value = |it: &String| {
                layout
                    .get(it)
                    .filter(|_| is_released(it))
                    .with_context(|| format!("release {name} has no attribute {it}"))
            };
            let values = attributes.iter().map(|it| Ok((it, value(it)?))).collect::<Result<Vec<_>>>()?;
            print(ObjectWriter::default().values(&values).finish())
        }
        Action::Export { target, name, mut output } => {
            let remote = target.open().await?;
            let (layout, own_format, release) = open(&remote, &name).await?;
            output.entitle(remote.cluster()).await?;
            output.absence = release.absence.caveat();
            (output.release, output.part.released) = (Some(release.imprint()), release.part);
            if output.format()? == Format::Jsonl {
                output.format = Some(own_format);
            }
            output.write(&layout)
        }
        Action::Compare(args) => compare::run(args).await,
        Action::Restore(args) => crate::plans::restore(args).await,
        Action::Apply(args) => crate::plans::apply(args).await,
        Action::Verify(args) => verify::run(&args),
        Action::Delete { target, name } => {
            let answer = target.open().await?.call(|node| node.delete(&format!("releases/{name}"))).await?;
            let Deletion { name, digest, .. } = answer.json().await?;
            print(format!("deleted release {name}, whose digest was {digest}"))
        }
    }
}

async fn record(remote: &Remote, name: &str) -> Result<Release> {
    Ok(remote.call(|node| node.get(&format!("releases/{name}"))).await?.json().await?)
}

/// Fetches and solves a release, and checks that it comes to its digest here too.
/// Returns its whole layout, the format of its layout file, and its record.
async fn open(remote: &Remote, name: &str) -> Result<(Layout, Format, Release)> {
    let release = record(remote, name).await?;
    let recorded = release.contents.digest;
    let snapshot = remote.call(|node| node.get(&format!("releases/{name}/snapshot"))).await?.bytes().await?;
    let mut layout = Layout::load(&snapshot).with_context(|| format!("cannot load release {name}"))?;
    release.ready(&mut layout);
    if recorded.is_of_shown_only(&layout) {
        return Ok((layout, Format::ShownJsonl, release));
    }
    if let Some(part) = &release.part {
        recorded.open_part(&mut layout, part).with_context(|| format!("cannot open release {name}"))?;
    } else {
        let found = Digest::of_export(&layout);
        ensure!(found == recorded, "release {name} comes to the digest {found} here, and not to {recorded}");
    }
    Ok((layout, Format::Jsonl, release))
}

fn describe(
    remote: &Remote,
    Release { name, note, user, time, sites, part, contents, absence, accepted, .. }: &Release,
) -> String {
    let cluster = remote.cluster();
    let mut lines = vec![
        format!("release  {name}"),
        format!("digest   {}", contents.digest),
        match contents.checks {
            0 => format!("holds    {} shapes and {} constraints", contents.shapes, contents.constraints),
            checks => format!(
                "holds    {} shapes, {} constraints and {checks} checks",
                contents.shapes, contents.constraints
            ),
        },
        format!("made     {} UTC by {}", to_the_second(time), printable(user)),
        format!("agreed   at {}", sites.join(", ")),
        format!("open     {}?release={name}", cluster.page_at(&cluster.nodes[0].address)),
    ];
    lines.extend(
        absence
            .since
            .iter()
            .map(|(site, time)| format!("without  site {site}, since {} UTC", to_the_second(time))),
    );
    lines.extend(absence.unseen.iter().map(|work| printable(&format!("unseen   {work}"))));
    lines.extend(part.iter().map(|part| format!("where    {}", printable(&part.to_string()))));
    lines.extend((!note.is_empty()).then(|| format!("note     {}", printable(note))));
    lines.extend(accepted.iter().map(|it| printable(&format!("accepted {} ({})", it.name, it.message))));
    if let more @ 1.. = contents.problems.saturating_sub(accepted.len()) {
        lines.push(format!("accepted {more} more, which `loft problems --release {name}` lists"));
    }
    lines.join("\n")
}

async fn list(remote: &Remote, json: bool) -> Result<ExitCode> {
    #[derive(Deserialize)]
    struct Listed {
        releases: Vec<Release>,
        complete: bool,
        #[serde(default)]
        returns: Vec<Return>,
    }
    let text = remote.call(|node| node.get("releases")).await?.text().await?;
    let Listed { releases, complete, returns } = serde_json::from_str(&text)?;
    if !complete {
        eprintln!("loft: the server is cut off from the arbiter, so newer releases may be missing");
    }
    let row = |Release { name, note, user, time, contents, absence, .. }| {
        let lacks =
            (!absence.without.is_empty()).then(|| format!("[without {}] ", absence.without.join(",")));
        let note = lacks.unwrap_or_default() + &note;
        [name, to_the_second(&time), user, contents.shapes.to_string(), contents.digest.to_string(), note]
    };
    print(match releases.len() {
        _ if json => text,
        0 if complete => "no releases yet; `loft release create` makes one".into(),
        _ => table(["name", "made (UTC)", "by", "shapes", "digest", "note"], releases.into_iter().map(row)),
    })?;
    if !json {
        returns
            .iter()
            .filter(|it| it.outcome.is_some())
            .try_for_each(|it| print(printable(&it.to_string())).map(drop))?;
    }
    Ok(exit_status(complete))
}
