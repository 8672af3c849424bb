//! `loft cluster`: changing a running cluster's nodes.
//!
//! The cluster carries a change through by itself. A command asks for it, keeps the cluster file up to date, and
//! waits, so it can be interrupted at any time.

mod machines;
mod requests;
mod restart;
mod session;

use std::process::ExitCode;

use anyhow::{Result, bail};

use self::requests::Wish;
use self::session::Session;

/// Add, replace, retire, restart or upgrade the nodes of a running cluster
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: crate::chosen::Chosen,
    /// Return once the change has begun. `loft cluster wait` waits for it later
    #[arg(long, global = true)]
    no_wait: bool,
    /// Go ahead with `abandon-site`, `refill` or `rebase`, which may lose saved edits
    #[arg(long, global = true)]
    yes: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Change(Wish),
    /// Give up the change in hand
    Cancel,
    /// Take out a site that is gone for good. Any edit that was saved there and reached no other site is lost. It
    /// also works if the rest have restarted, and have no arbiter
    AbandonSite {
        /// The site, most of whose servers must be down
        #[arg(value_name = "SITE")]
        site: String,
    },
    /// Let servers on empty folders copy from the few that are left, after every site has lost most of its disks. Any
    /// saved edit that those few lack is lost. Never do this with retired servers
    Refill,
    /// Wait for the change in hand, if there is one, and bring the cluster file up to date. The exit status is 3 if a server
    /// that was replaced may alone have saved edits
    Wait,
    /// Give up on past edits that settlement waits for, because every disk that had them is lost for good. A shape
    /// that a removal freed may rest elsewhere than the order of priority would put it. Saved edits are lost only if they
    /// are one side of a fork that was never mended
    Rebase,
    /// Restart nodes one at a time, each once the others can do without it
    Restart {
        /// The nodes [default: all]
        #[arg(value_name = "NAME")]
        names: Vec<String>,
    },
    /// Restart the nodes in turn as the newly installed program, and then raise the cluster to its level. After that,
    /// the earlier program cannot come back
    Upgrade,
}

impl Command {
    /// The saved edits that it gives up.
    fn loss(&self) -> Option<String> {
        match self {
            Self::AbandonSite { site } => Some(format!(
                "any edit that only site {site} has saved and, if the rest have restarted since, any verdict or change \
                 to users that only that site and a wiped or rolled-back disk had"
            )),
            Self::Refill => Some("any saved edit that the remaining folders lack".into()),
            Self::Rebase => {
                Some("the order of the unsettled edits, and one side of any unmended fork".into())
            }
            _ => None,
        }
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    if let Some(loss) = args.command.loss().filter(|_| !args.yes) {
        bail!("this loses {loss}, for good. Add --yes to go ahead");
    }
    let is_for_all = args.cluster.layout.is_none();
    let mut session = Session::open(args.cluster).await?;
    match args.command {
        Command::Change(wish) => {
            session.path()?;
            let removed = if let Wish::RemoveRelay { names } = &wish { names.clone() } else { Vec::new() };
            let request = wish.into_request(&session)?;
            session.begin(&request).await?;
            for name in removed {
                println!("{name} is removed. Its copies move to other nodes, and it stops.");
            }
            if session.roster.has_servers_in(&request) && !args.no_wait {
                return session.wait().await;
            }
        }
        Command::Cancel => session.cancel().await?,
        Command::AbandonSite { site } => session.abandon(&site).await?,
        Command::Refill => session.refill().await?,
        Command::Rebase => session.rebase().await?,
        Command::Upgrade if machines::are_needed(&session).await => machines::upgrade(&session).await?,
        Command::Upgrade => restart::upgrade(&session).await?,
        Command::Wait => return session.wait().await,
        Command::Restart { names } if is_for_all && machines::are_needed(&session).await => {
            machines::restart(&session, &names).await?
        }
        Command::Restart { names } => restart::one_at_a_time(&session, &names).await?,
    }
    Ok(ExitCode::SUCCESS)
}
