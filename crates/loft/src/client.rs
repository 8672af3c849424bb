//! `loft client`: one full copy, driven by JSON Lines on standard input.

mod answers;
mod commands;
mod requests;
mod rescue;
mod session;
mod successor;
mod withheld;
mod without;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use loft_client::{Client, ClusterFile, Options};
use loft_formats::Lines;
use tokio::runtime::Runtime;
use tokio::sync::mpsc;

use self::commands::Line;
use self::rescue::Rescue;
use self::session::{Ended, Owed, Session};
use self::successor::Predecessor;

/// The lines of standard input.
type Input = mpsc::Receiver<Line>;

/// How many lines are read ahead of the request that is being handled.
const READ_AHEAD_LINES: usize = 16;

/// Run one full copy: JSON Lines requests on standard input, events on standard output.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: crate::chosen::Chosen,
    /// The site to work at.
    #[arg(long, value_name = "NAME")]
    site: String,
    /// Keep unsaved edits and the whole layout in this folder, and deliver the edits that an earlier run left there.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Read and edit this branch, in place of the live layout.
    #[arg(long, value_name = "NAME", value_parser = crate::branch::parse_name)]
    branch: Option<String>,
    /// At the end of input, give up on unsaved edits once none has been saved for this long.
    #[arg(long, value_name = "MS", default_value_t = 10_000)]
    linger_ms: u32,
    /// The least time between background checks of this copy's digest against a server's.
    #[arg(long, value_name = "MS", default_value_t = Options::default().check_interval.as_millis() as u32)]
    check_interval_ms: u32,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let heed = |refusal: &anyhow::Error| {
        if let Some((dir, file)) = args.dir.as_ref().zip(ClusterFile::read(&args.cluster.cluster).ok()) {
            let layout = args.cluster.layout.clone().unwrap_or_else(|| file.layout.clone());
            loft_client::erase_if_revoked(dir, &ClusterFile { layout, ..file }, refusal);
        }
    };
    let predecessor = Predecessor::find()?;
    let lacks_handover = matches!(predecessor, Predecessor::Silent);
    let (handover, owed) = match predecessor {
        Predecessor::Some(it) => (Some(it.client), it.owed),
        _ => (None, Owed::default()),
    };
    let Ended { unsaved, handed_back, rest } = runtime()?.block_on(async {
        let cluster = args.cluster.find_for(args.dir.as_deref()).await.inspect_err(heed)?;
        let check_interval = Duration::from_millis(args.check_interval_ms.into());
        let options = Options {
            dir: args.dir.clone(),
            check_interval,
            has_users_inbox: true,
            shelves: true,
            branch: args.branch.clone(),
            // A running client outlasts any outage, and so does the one that has its edits.
            open_timeout: if handover.is_some() { Duration::MAX } else { Options::default().open_timeout },
            handover,
            ..Options::default()
        };
        let (input, goes_on) = (read_input(), options.handover.is_some());
        let client = tokio::select! {
            client = Client::open(&cluster, &args.site, options) => client.inspect_err(heed)?,
            () = long_after_the_end(&input), if goes_on => {
                anyhow::bail!("no server has opened the layout since the upgrade, so any unsaved edits are not delivered")
            }
        };
        let session = Session::new(client, Rescue::new(args.dir.clone()), owed);
        session.run(input, Duration::from_millis(args.linger_ms.into()), [goes_on, lacks_handover]).await
    })?;
    let successor = rest.map(|(handover, input)| successor::run(handover, input)).transpose()?;
    match (unsaved, args.dir) {
        (0, _) => {}
        _ if successor.is_some() => {}
        (_, Some(dir)) => {
            eprintln!("loft: {unsaved} unsaved edits are kept in {} for the next run", dir.display())
        }
        (_, None) => anyhow::bail!("{unsaved} edits are not known to be saved; --dir would have kept them"),
    }
    anyhow::ensure!(handed_back == 0, "{handed_back} edits were handed back as unconfirmed");
    Ok(successor.unwrap_or(ExitCode::SUCCESS))
}

/// Ends once the script has been gone for as long as a client tries to open.
async fn long_after_the_end(input: &Input) {
    while !input.is_closed() {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    tokio::time::sleep(Options::default().open_timeout).await
}

/// A runtime for one client.
pub fn runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()
}

/// Standard input has its own thread, since a read from it cannot be cancelled.
fn read_input() -> Input {
    let (sender, receiver) = mpsc::channel(READ_AHEAD_LINES);
    std::thread::spawn(move || {
        let mut lines = Lines::new(std::io::stdin().lock());
        let complain = |error: &_| eprintln!("loft: cannot read standard input: {error}");
        while let Ok(Some((_, line))) = lines.next_line().inspect_err(complain)
            && sender.blocking_send(Line::read(line)).is_ok()
        {}
    });
    receiver
}
