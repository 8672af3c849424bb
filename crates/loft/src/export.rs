//! `loft export`: writes a cluster's settled layout, or that of some files, in any format.

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use loft_client::{Client, Import, Options};
use loft_durable::write_over;
use loft_exchange::{
    Caveat, ExportOptions, Exported, Format, Imprint, Paper, Reduction, Shortfall, export_with,
};
use loft_formats::Lack;
use loft_layout::Layout;
use loft_query::{Area, Query};

use crate::remote::{Remote, Target, caveat_in};
use crate::waiting::Without;

/// Write the layout, with all that any site has saved, as a layout file, PDF sheets, spool sheets, PCF, SVG, DXF, draw.io or CSV.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: crate::chosen::Chosen,
    /// The site to read from [default: the first].
    #[arg(long, value_name = "NAME", conflicts_with = "from")]
    site: Option<String>,
    /// Use no cluster, and take the layout from any file that `loft import` reads. Several are read in turn.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["cluster", "without"])]
    from: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
    /// Write what this site has now, without waiting for other sites, verdicts or settlement.
    #[arg(long, conflicts_with_all = ["from", "without"])]
    no_sync: bool,
    #[command(flatten)]
    without: Without,
}

/// What to write, and where.
#[derive(clap::Args, Default)]
pub struct Output {
    /// The file format [default: that of --output's extension, or else jsonl].
    #[arg(long, value_parser = PossibleValuesParser::new(Format::ALL.map(Format::name)).try_map(|it| it.parse::<Format>()))]
    pub format: Option<Format>,
    #[command(flatten)]
    pub part: Part,
    /// The file to write [default: standard output].
    #[arg(long, short, value_name = "FILE")]
    pub output: Option<PathBuf>,
    /// The size of PDF sheets, from A0 to A4.
    #[arg(long, value_name = "SIZE", default_value_t)]
    pub paper: Paper,
    /// Their scale [default: what fits one sheet, or else 1:50].
    #[arg(long, value_name = "1:N")]
    pub scale: Option<Reduction>,
    /// Their title [default: the layout's name].
    #[arg(long, value_name = "TEXT")]
    pub title: Option<String>,
    #[arg(skip)]
    pub release: Option<Imprint>,
    #[arg(skip)]
    pub absence: Option<Caveat>,
    /// The fittings that the layout's own files lacked.
    #[arg(skip)]
    pub lacks: Vec<Lack>,
}

/// Which shapes an export has.
#[derive(clap::Args, Default)]
pub struct Part {
    /// Only the shapes that match this query, such as 'system = "ballast" and bore >= 100'.
    #[arg(long = "where", value_name = "QUERY")]
    query: Option<Query>,
    /// Only the shapes that reach into this rectangle: two opposite corners, in millimetres.
    #[arg(long, value_name = "X1,Y1,X2,Y2", allow_hyphen_values = true)]
    region: Option<Area>,
    /// The part that a release has, to which all else is confined.
    #[arg(skip)]
    pub released: Option<Query>,
}

impl Part {
    /// All that it asks for, unless that is everything.
    pub fn query(&self) -> Option<Query> {
        Query::of_part(self.released.clone(), Query::within(self.query.clone(), self.region))
    }
}

pub fn run(mut args: Args) -> Result<ExitCode> {
    args.output.format()?;
    if let Some(first) = args.from.first() {
        args.output.title.get_or_insert(first.file_stem().unwrap_or_default().display().to_string());
        let layout;
        (layout, args.output.lacks) = layout_from(&args.from)?;
        return args.output.write(&layout);
    }
    if args.output.part.query().is_some() && run_at_server(&mut args)? {
        return Ok(ExitCode::SUCCESS);
    }
    if !args.without.sites.is_empty() {
        return run_without(args);
    }
    let cluster = args.cluster.find_now()?;
    let site = args.site.as_deref().unwrap_or(cluster.sites()[0]);
    let runtime = crate::client::runtime()?;
    if args.no_sync {
        let client = runtime.block_on(Client::open(&cluster, site, Options::default()))?;
        client.is_unvouched().then(crate::remote::warn_of_unvouched);
        runtime.block_on(args.output.entitle(&cluster))?;
        return args.output.write(client.layout());
    }
    let at_once = async {
        let remote = Remote::open(cluster.clone(), Some(site.into())).await?;
        anyhow::Ok(remote.call(|node| node.get("snapshot")).await?.bytes().await?)
    };
    let fetching = async {
        // A copy costs as much again, but waits out any failure.
        let layout = match at_once.await {
            Ok(snapshot) => Layout::load(&snapshot)?,
            Err(_) => Client::open(&cluster, site, Options::default()).await?.checked_layout().await?,
        };
        args.output.entitle(&cluster).await.map(|()| layout)
    };
    let remote = Remote::open(cluster.clone(), Some(site.into()));
    let layout = runtime.block_on(args.without.explaining_by(async { remote.await.ok() }, fetching))?;
    drop(runtime);
    args.output.write(&layout)
}

/// Has a server write a part, which spares fetching the whole layout. Says whether that has given the file. If the server
/// cannot, or its file lacks anything, the whole layout is needed to say why, or to try this machine's fonts.
#[tokio::main]
async fn run_at_server(Args { cluster, site, output, no_sync, without, .. }: &mut Args) -> Result<bool> {
    let asking = async {
        let remote = Target::new(cluster.clone(), site.clone()).open_without(without).await?;
        output.entitle(remote.cluster()).await?;
        let query = [
            ("format", Some(output.format()?.name().into())),
            ("where", output.part.query.as_ref().map(ToString::to_string)),
            ("region", output.part.region.map(|it| it.to_string())),
            ("title", Some(output.title.clone().unwrap_or_default())),
            ("paper", Some(output.paper.to_string())),
            ("scale", output.scale.map(|it| it.to_string())),
            ("own_font", Some("true".into())),
            ("sync", Some((!*no_sync).to_string())),
        ];
        let asking = remote.call(|node| node.get("export").query(&query).query(&without.query()));
        let answer = if *no_sync { asking.await } else { without.explaining(&remote, asking).await }?;
        anyhow::Ok((answer.headers().clone(), caveat_in(&answer), answer.bytes().await?))
    };
    let Ok((headers, absence, file)) = asking.await else { return Ok(false) };
    let header = |name| headers.get(name).map(|it| String::from_utf8_lossy(it.as_bytes()));
    let is_none = |name| header(name).is_some_and(|count| count == "0");
    if is_none("loft-shapes") || !is_none("loft-left-out") || header(Shortfall::HEADER).is_some() {
        return Ok(false);
    }
    if write_to(output.output.as_deref(), |output| output.write_all(&file))?.is_some() {
        absence.inspect(|absence| eprintln!("loft: made {absence}"));
        header(Exported::NOTE_HEADER).inspect(|note| eprintln!("loft: {note}"));
    }
    Ok(true)
}

#[tokio::main]
async fn run_without(Args { cluster, site, mut output, without, .. }: Args) -> Result<ExitCode> {
    let remote = Target::new(cluster, site).open_without(&without).await?;
    output.entitle(remote.cluster()).await?;
    let asking = remote.call(|node| node.get("snapshot").query(&without.query()));
    let answer = without.explaining(&remote, asking).await?;
    output.absence = caveat_in(&answer);
    output.write(&Layout::load(&answer.bytes().await?)?)
}

/// The layout that importing some files gives, and the fittings that they lack.
pub fn layout_from(paths: &[PathBuf]) -> Result<(Layout, Vec<Lack>)> {
    let (mut layout, mut lacks) = (Layout::new(), Vec::new());
    for path in paths {
        let imported = Import::read(path)?.apply(&mut layout)?;
        eprintln!("{}: {imported}", path.display());
        lacks.extend(imported.report.lacks);
    }
    Ok((layout, lacks))
}

impl Output {
    /// Gives sheets with no title the name that the layout has now, which a cluster file may not.
    pub async fn entitle(&mut self, cluster: &loft_cluster::ClusterFile) -> Result<()> {
        if self.title.is_none() && self.format()?.extension() == "pdf" {
            let connector = loft_link::Connector::new(cluster)?;
            let welcome: serde_json::Value =
                connector.call(None, |node| node.get("nodes")).await?.json().await?;
            self.title = Some(welcome["renamed_to"].as_str().unwrap_or(&cluster.layout).into());
        }
        Ok(())
    }

    pub fn format(&self) -> Result<Format> {
        match (self.format, self.output.as_deref().filter(|path| path.extension().is_some())) {
            (Some(format), _) => Ok(format),
            (None, None) => Ok(Format::Jsonl),
            (None, Some(path)) => Format::of_path(path).with_context(|| {
                let formats = Format::ALL.map(Format::name).join(", ");
                format!("the extension of {} is not one of the formats: {formats}", path.display())
            }),
        }
    }

    pub fn write(&self, layout: &Layout) -> Result<ExitCode> {
        let (format, query) = (self.format()?, self.part.query());
        let options = ExportOptions {
            release: self.release.clone(),
            absence: self.absence.clone(),
            title: self.title.clone().unwrap_or_default(),
            paper: self.paper,
            scale: self.scale,
            lacks: self.lacks.clone(),
            ..ExportOptions::default()
        };
        let write = |file: &mut dyn Write| export_with(layout, format, query.as_ref(), &options, file);
        let Some(Exported { shapes, left_out, shortfall, note }) = write_to(self.output.as_deref(), write)?
        else {
            return Ok(ExitCode::SUCCESS);
        };
        let is_unsaid = matches!(shortfall, Some(Shortfall::Unsaid(_)));
        self.absence.iter().filter(|_| !is_unsaid).for_each(|absence| eprintln!("loft: made {absence}"));
        shortfall.iter().for_each(|shortfall| eprintln!("loft: {shortfall}"));
        note.inspect(|note| eprintln!("loft: {note}"));
        if let Some(first) = left_out.first() {
            let count = left_out.len();
            eprintln!("loft: left out {count} shapes, such as {first:?}, whose place or size is an error");
        } else if let Some(query) = query.as_ref().filter(|_| shapes == 0) {
            eprintln!("loft: no shape matches {query:.200}");
        }
        query.and_then(|query| query.doubt(layout)).inspect(|doubt| eprintln!("loft: {doubt}"));
        Ok(crate::terminal::exit_status(left_out.is_empty() && shortfall.is_none()))
    }
}

/// Writes a file, or else standard output. There is no result if its reader has had enough.
pub fn write_to<T>(
    path: Option<&Path>,
    write: impl FnOnce(&mut dyn Write) -> io::Result<T>,
) -> Result<Option<T>> {
    let written = match path {
        Some(path) => write_over(path, |mut file| write(&mut file)),
        None => write(&mut io::stdout().lock()),
    };
    if written.as_ref().is_err_and(|error| error.kind() == ErrorKind::BrokenPipe) {
        return Ok(None);
    }
    let place = path.map_or("the layout".into(), |path| path.display().to_string());
    written.map(Some).with_context(|| format!("cannot write {place}"))
}
