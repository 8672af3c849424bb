//! `loft export`: writes the settled layout to standard output.

use std::io::{BufWriter, ErrorKind};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use loft_client::{Client, ClusterFile, Options};
use tokio::time::timeout;

/// After this long, say what the wait is for.
const QUIET_WAIT: Duration = Duration::from_secs(3);

/// Write the layout to standard output, with all that any site has saved.
#[derive(clap::Args)]
pub struct Args {
    /// The cluster's cluster.json.
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The site to read from [default: the first].
    #[arg(long, value_name = "NAME")]
    site: Option<String>,
    /// The file format.
    #[arg(long, value_enum, default_value_t = Format::Jsonl)]
    format: Format,
    /// Write what this site has now, without waiting for other sites, verdicts or settlement.
    #[arg(long)]
    no_sync: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// Loft's layout file.
    Jsonl,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let cluster = ClusterFile::read(&args.cluster)?;
    let site = args.site.as_deref().unwrap_or(cluster.sites()[0]);
    let client = crate::client::runtime()?.block_on(async {
        let mut client = Client::open(&cluster, site, Options::default()).await?;
        if !args.no_sync {
            sync(&mut client).await?;
        }
        anyhow::Ok(client)
    })?;
    let output = BufWriter::with_capacity(1 << 16, std::io::stdout().lock());
    let written = match args.format {
        Format::Jsonl => loft_formats::write_layout(client.layout(), output),
    };
    match written {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(ExitCode::SUCCESS),
        written => written.map(|()| ExitCode::SUCCESS).context("cannot write the layout"),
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
