//! `loft export`: writes a cluster's settled layout, or that of some files, in any format.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use loft_client::{Client, Import, Options};
use loft_durable::write_over;
use loft_exchange::{Exported, Format, export};
use loft_layout::Layout;
use loft_query::{Area, Query};
use tokio::time::timeout;

/// After this long, say what the wait is for.
const QUIET_WAIT: Duration = Duration::from_secs(3);

/// Write the layout, with all that any site has saved, as a layout file, SVG, DXF, draw.io or CSV.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: crate::chosen::Chosen,
    /// The site to read from [default: the first].
    #[arg(long, value_name = "NAME", conflicts_with = "from")]
    site: Option<String>,
    /// Use no cluster, and take the layout from any file that `loft import` reads. Several are read in turn.
    #[arg(long, value_name = "FILE", conflicts_with = "cluster")]
    from: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
    /// Write what this site has now, without waiting for other sites, verdicts or settlement.
    #[arg(long, conflicts_with = "from")]
    no_sync: bool,
}

/// What to write, and where.
#[derive(clap::Args)]
pub struct Output {
    /// The file format [default: that of --output's extension, or else jsonl].
    #[arg(long, value_parser = PossibleValuesParser::new(Format::ALL.map(Format::name)).try_map(|it| it.parse::<Format>()))]
    pub format: Option<Format>,
    #[command(flatten)]
    pub part: Part,
    /// The file to write [default: standard output].
    #[arg(long, short, value_name = "FILE")]
    pub output: Option<PathBuf>,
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

pub fn run(args: Args) -> Result<ExitCode> {
    args.output.format()?;
    if !args.from.is_empty() {
        return args.output.write(&layout_from(&args.from)?);
    }
    let cluster = args.cluster.find_now()?;
    let site = args.site.as_deref().unwrap_or(cluster.sites()[0]);
    let runtime = crate::client::runtime()?;
    let mut client = runtime.block_on(Client::open(&cluster, site, Options::default()))?;
    if args.no_sync {
        return args.output.write(client.layout());
    }
    let layout = runtime.block_on(async {
        sync(&mut client).await?;
        client.checked_layout().await
    })?;
    drop((client, runtime));
    args.output.write(&layout)
}

/// The layout that importing some files gives.
pub fn layout_from(paths: &[PathBuf]) -> Result<Layout> {
    let mut layout = Layout::new();
    for path in paths {
        eprintln!("{}: {}", path.display(), Import::read(path)?.apply(&mut layout)?);
    }
    Ok(layout)
}

impl Output {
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
        let written = match &self.output {
            Some(path) => write_over(path, |file| export(layout, format, query.as_ref(), file)),
            None => export(layout, format, query.as_ref(), io::stdout().lock()),
        };
        if written.as_ref().is_err_and(|error| error.kind() == ErrorKind::BrokenPipe) {
            return Ok(ExitCode::SUCCESS);
        }
        let place = self.output.as_ref().map_or("the layout".into(), |path| path.display().to_string());
        let Exported { shapes, left_out } = written.with_context(|| format!("cannot write {place}"))?;
        if let Some(first) = left_out.first() {
            let count = left_out.len();
            eprintln!("loft: left out {count} shapes, such as {first:?}, whose place or size is an error");
        } else if let Some(query) = query.as_ref().filter(|_| shapes == 0) {
            eprintln!("loft: no shape matches {query:.200}");
        }
        query.and_then(|query| query.doubt(layout)).inspect(|doubt| eprintln!("loft: {doubt}"));
        Ok(crate::terminal::exit_status(left_out.is_empty()))
    }
}

async fn sync(client: &mut Client) -> Result<()> {
    let mut synced = std::pin::pin!(client.sync());
    if let Ok(result) = timeout(QUIET_WAIT, &mut synced).await {
        return result;
    }
    eprintln!("waiting to hear from every site; --no-sync writes what this site has now");
    synced.await
}
