//! `loft import`: adds a file to a running cluster's layout, or to a layout file.

use std::io::{IsTerminal, stdin};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use loft_client::{Import, Imported};
use loft_exchange::{Cells, Change, Choices, Encoding, ImportOptions, Point, Report, Scale};

use crate::export::{Output, layout_from};
use crate::progress;
use crate::terminal::{print, printable, table};

const MOST_ENDS_NAMED: usize = 8;

/// The options of every import.
#[derive(clap::Args)]
struct Common {
    #[command(flatten)]
    cluster: crate::chosen::Chosen,
    /// The site to save it at [default: the first].
    #[arg(long, value_name = "NAME", conflicts_with = "output")]
    site: Option<String>,
    /// Use no cluster, and write the result to this file, in the format that its extension names.
    #[arg(long, short, value_name = "FILE", conflicts_with = "cluster")]
    output: Option<PathBuf>,
    /// With --output, start from this file's layout and not an empty one.
    #[arg(long, value_name = "FILE", conflicts_with = "cluster", requires = "output")]
    into: Option<PathBuf>,
    /// For a file that is not Unicode, its encoding, such as windows-1252 or windows-1250.
    #[arg(long, value_name = "NAME", default_value = "utf-8")]
    encoding: Encoding,
    /// Only say what would change.
    #[arg(long)]
    dry_run: bool,
}

/// Load a layout file, a draw.io drawing or a CSV part list, all or nothing, and wait until it is saved and judged.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    common: Common,
    /// For a drawing, the millimetres to one of draw.io's pixels.
    #[arg(long, value_name = "MM", default_value = "1")]
    scale: Scale,
    /// For a drawing, where its origin goes, in millimetres [default: 0,0, or beside what it would cover].
    #[arg(long, value_name = "X,Y", allow_hyphen_values = true)]
    at: Option<Point>,
    /// For a drawing, add another copy of pages that the layout has already.
    #[arg(long)]
    again: bool,
    /// For a part list, also make the changes that clash with what others have changed since its export.
    #[arg(long)]
    overwrite: bool,
    /// For a part list, also write these cells that it holds back, such as 12.part,15.bore.
    #[arg(long, value_name = "CELLS")]
    take: Option<Cells>,
    /// For a part list, do not write these cells.
    #[arg(long, value_name = "CELLS")]
    leave: Option<Cells>,
    /// Declare open the new pipes' ends and fittings that are joined to nothing, so that they are no problems.
    #[arg(long)]
    declare_open: bool,
    /// At a terminal, make a part list's changes without asking.
    #[arg(long, short, conflicts_with = "dry_run")]
    yes: bool,
    /// A layout file (.jsonl), a drawing (.drawio, .xml, .drawio.svg, .drawio.png) or a part list (.csv, .tsv).
    #[arg(value_name = "FILE")]
    file: PathBuf,
}

/// Make a CSV list, with a row for each bore, the specification with a name. It replaces any of that name
#[derive(clap::Args)]
pub struct SpecArgs {
    /// The name that pipes give as their `spec`
    name: String,
    /// The list
    #[arg(value_name = "FILE.csv")]
    file: PathBuf,
    #[command(flatten)]
    common: Common,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { common, scale, at, again, overwrite, take, leave, declare_open, yes, file } = args;
    let options = ImportOptions { scale, at, again, encoding: common.encoding, overwrite };
    let choices = Choices { take: take.unwrap_or_default(), leave: leave.unwrap_or_default() };
    carry_out(common, yes, || {
        let import = Import::read_with(&file, options, progress::shown())?;
        Ok(import.choosing(choices.clone()).declaring_open(declare_open))
    })
}

pub fn run_for_spec(SpecArgs { name, file, common }: SpecArgs) -> Result<ExitCode> {
    let encoding = common.encoding;
    carry_out(common, true, || Import::read_spec(&file, &name, encoding))
}

fn carry_out(args: Common, yes: bool, read: impl Fn() -> Result<Import>) -> Result<ExitCode> {
    let cluster = args.output.is_none().then(|| args.cluster.find_now()).transpose()?;
    let (mut import, mut shown, mut written) = (read()?, None, ExitCode::SUCCESS);
    let imported = if let Some(cluster) = cluster {
        let (site, runtime) = (args.site.as_deref().unwrap_or(cluster.sites()[0]), crate::client::runtime()?);
        if args.dry_run || import.is_list() && !yes && stdin().is_terminal() {
            let Imported { report: preview, is_unchecked, .. } =
                runtime.block_on(import.preview_at(&cluster, site))?;
            written = checked(is_unchecked);
            if args.dry_run || preview.changes.is_empty() {
                return show_preview(&preview, written);
            }
            confirm(&preview)?;
            (import, shown) = (read()?.expecting(&preview), Some(tables(&preview)));
        }
        let imported = runtime.block_on(import.send(&cluster, site, progress::shown()))?;
        written = checked(imported.is_unchecked);
        imported
    } else {
        let mut output = Output { output: args.output, ..Output::default() };
        output.format()?;
        let (mut layout, lacks) = layout_from(args.into.as_slice())?;
        if args.dry_run {
            return show_preview(&import.preview(&layout)?, written);
        }
        let imported = import.apply(&mut layout)?;
        output.lacks = [lacks, imported.report.lacks.clone()].concat();
        written = output.write(&layout)?;
        imported
    };
    let outcome = tables(&imported.report);
    if shown.is_none_or(|shown| shown != outcome) {
        eprint!("{outcome}");
    }
    for rejection in &imported.rejected {
        eprintln!("loft: {}", rejection.message());
    }
    print(&imported)?;
    let has_clashed = !imported.rejected.is_empty()
        || !imported.overwritten.is_empty()
        || !imported.overridden.is_empty()
        || imported.report.clashed > 0;
    Ok(if has_clashed { ExitCode::FAILURE } else { written })
}

fn checked(is_unchecked: bool) -> ExitCode {
    if is_unchecked {
        eprintln!("loft: not every site has answered, so the list was not held against what was saved there");
    }
    crate::terminal::exit_status(!is_unchecked)
}

/// A part list's changes and those that it holds back, or the free ends of any other file.
fn tables(report: &Report) -> String {
    let row = |it: &Change| [it.line.to_string(), it.attribute.clone(), it.from.clone(), it.to.clone()];
    let mut text = String::new();
    if !report.changes.is_empty() {
        text += &(table(["line", "attribute", "from", "to"], report.changes.iter().map(row)) + "\n");
    }
    if report.free > 0 && !report.declared {
        let first = report.free_ends.iter().take(MOST_ENDS_NAMED).map(|name| printable(name));
        let more = if report.free > MOST_ENDS_NAMED { ", …" } else { "" };
        text += &format!(
            "Ends and fittings that are joined to nothing, and so are problems until they are joined or declared open ({}): {}{more}\n\
             An import with --declare-open declares them all.\n",
            report.free,
            Vec::from_iter(first).join(", ")
        );
    }
    let clashes = report.clashes.iter().map(|it| (it, "it clashes with a change since the export"));
    let held = Vec::from_iter(clashes.chain(report.offers.iter().map(|it| (&it.change, it.doubt))));
    if !held.is_empty() {
        text += "These are not written. To write some, name their cells after --take, or for every clash add --overwrite.\n";
        let row = |(it, why): (&Change, &str)| {
            [it.cell.to_string(), it.attribute.clone(), it.from.clone(), it.to.clone(), why.to_owned()]
        };
        let headings = ["cell", "attribute", "the layout has", "the list has", "why"];
        text += &(table(headings, held.into_iter().map(row)) + "\n");
    }
    text
}

fn described(preview: &Report) -> String {
    tables(preview) + &String::from_iter(preview.notes.iter().map(|note| format!("- {note}\n")))
}

fn counted(preview: &Report) -> String {
    match preview.updated {
        _ if let Some([rows, changed]) = preview.rows => {
            format!("add, change or delete {changed} rows, and leave {rows}")
        }
        Some(1) => "update 1 value".into(),
        Some(count) => format!("update {count} values"),
        None => format!("add {} shapes and {} constraints", preview.shapes, preview.constraints),
    }
}

fn show_preview(preview: &Report, status: ExitCode) -> Result<ExitCode> {
    print(format!("{}would {}; nothing has changed", described(preview), counted(preview)))?;
    Ok(if preview.clashed == 0 { status } else { ExitCode::FAILURE })
}

fn confirm(preview: &Report) -> Result<()> {
    eprint!("{}{}? [y/N] ", described(preview), counted(preview));
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(matches!(&*answer.trim().to_lowercase(), "y" | "yes"), "nothing has changed");
    Ok(())
}
