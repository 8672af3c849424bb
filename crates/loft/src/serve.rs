//! `loft serve`: one node.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::{Context, Result};
use loft_cluster::ClusterFile;
use loft_machine::{Joining, MachineOptions};
use loft_node::{Bookmark, Ending, REMOVED, Waking};
use loft_sockets::tls::Certificates;

/// Run one node of a cluster
#[derive(clap::Args)]
pub struct Args {
    /// The cluster file, from `loft init`
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Which of the file's nodes this is
    #[arg(long)]
    name: String,
    /// A server's data folder. If that is missing, empty, old or damaged, it catches up from its peers
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Serve only the machine that starts this node, on this socket
    #[arg(long, hide = true, conflicts_with = "supervised")]
    behind: Option<String>,
    /// What this server left with its machine as it came to rest
    #[arg(long, hide = true, requires = "behind")]
    bookmark: Option<u64>,
    /// Somebody waits for it to wake
    #[arg(long, hide = true, requires = "bookmark")]
    called: bool,
    /// Its machine knows that this server has never run
    #[arg(long, hide = true, requires = "behind")]
    first_start: bool,
    /// The server has been retired, and its machine goes on for other layouts' servers
    #[arg(long, hide = true, requires = "dir")]
    retired: bool,
    #[command(flatten)]
    service: Service,
}

/// What a node and a machine both take.
#[derive(clap::Args)]
pub struct Service {
    /// Where to listen [default: loopback, on the node's port]
    #[arg(long, value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// The node's certificate and key [default: certificates/NAME.pem beside the cluster file]
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// A certificate chain to show to browsers and scripts, in place of the node's own
    #[arg(long, value_name = "FILE", requires = "browser_key")]
    browser_certificate: Option<PathBuf>,
    /// The key of --browser-certificate
    #[arg(long, value_name = "FILE", requires = "browser_certificate")]
    browser_key: Option<PathBuf>,
    /// Also take calls from the editor's page at this origin, such as a proxy's https://loft.example.com
    #[arg(long, value_name = "URL")]
    pub origin: Vec<loft_link::reqwest::Url>,
    /// Create the data folder of a new cluster. Only for the very first start: never after losing a disk
    #[arg(long)]
    pub new: bool,
    /// The data folder's budget. The log is trimmed to fit it, except while settlement waits [default: 4096]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..))]
    disk_budget_mb: Option<u32>,
    /// How long a layout other than the first is unused before it rests, such as 10m [default: 30s]
    #[arg(long, value_name = "TIME", value_parser = parse_rest_after)]
    pub rest_after: Option<Duration>,
    /// End at `loft cluster restart`, for a service manager to start the node again with fresh copies of its files
    #[arg(long)]
    restart_by_exit: bool,
    /// For fault tests: drop messages on the links that this file lists, as [["from", "to"], ...]
    #[arg(long, value_name = "FILE")]
    pub cuts: Option<PathBuf>,
    /// Stop when standard input closes, so that the node does not outlive the program that started it
    #[arg(long, hide = true)]
    supervised: bool,
}

pub fn parse_rest_after(text: &str) -> Result<Duration> {
    let time = humantime::parse_duration(text)?;
    anyhow::ensure!(time >= Duration::from_secs(1), "servers need at least 1s to wake each other");
    Ok(time)
}

impl Service {
    /// Has a panic end the process, and the end of its supervisor too.
    pub fn bind_fate(&self) {
        // A server with a dead thread would look alive to its peers and do nothing.
        let report_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            report_panic(panic);
            if !loft_layout::recovers_from_panic() {
                std::process::exit(101);
            }
        }));
        if self.supervised {
            std::thread::spawn(|| {
                _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
                std::process::exit(0);
            });
        }
    }

    /// The options of a machine whose cluster file is at `path`.
    pub fn machine(
        &self,
        cluster: ClusterFile,
        path: &Path,
        own: loft_roster::Node,
        dir: PathBuf,
    ) -> MachineOptions {
        MachineOptions {
            certificates: self.certificates(path, &own.name),
            disk_budget_bytes: self.disk_budget_bytes(),
            rest_after: self.rest_after,
            origins: self.origin.clone(),
            cuts: self.cuts.clone(),
            cluster,
            own,
            dir,
        }
    }

    fn certificates(&self, cluster: &Path, name: &str) -> Certificates {
        Certificates {
            own: self.certificate.clone().unwrap_or_else(|| loft_link::certificate_path(cluster, name)),
            for_browsers: self.browser_certificate.clone().zip(self.browser_key.clone()),
        }
    }

    fn disk_budget_bytes(&self) -> Option<u64> {
        self.disk_budget_mb.map(|mib| u64::from(mib) << 20)
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.service.bind_fate();
    crate::allocator::watch_growth()?;
    let cluster = ClusterFile::read(&args.cluster)?;
    let machine_dir = args.dir.clone().filter(|_| args.behind.is_none());
    if let Some(dir) = machine_dir.clone().filter(|_| args.retired) {
        let roster = cluster.roster();
        let own = roster.node(roster.index_of(&args.name).context("the cluster file has no such server")?);
        let machine = args.service.machine(cluster, &args.cluster, own, dir);
        let joining =
            Joining { machine, rack: None, listen: args.service.listen, create: false, is_leaving: true };
        return end(&args.service, loft_machine::run_machine(joining)?);
    }
    let ending = loft_machine::run_node(loft_node::Options {
        cluster,
        certificates: args.service.certificates(&args.cluster, &args.name),
        disk_budget_bytes: args.service.disk_budget_bytes(),
        origins: args.service.origin.clone(),
        name: args.name,
        dir: args.dir,
        listen: args.service.listen,
        behind: args.behind,
        waking: args.bookmark.map(|it| Waking { bookmark: Bookmark(it), is_called: args.called }),
        is_first_start: args.first_start,
        rest_after: args.service.rest_after,
        create: args.service.new,
        cuts: args.service.cuts.clone(),
    })?;
    if ending == Ending::Removed && machine_dir.is_some_and(|dir| loft_node::has_servers(&dir)) {
        return Err(start_again(&["--retired"]));
    }
    end(&args.service, ending)
}

pub fn end(service: &Service, ending: Ending) -> Result<ExitCode> {
    match ending {
        Ending::Stopped => Ok(ExitCode::SUCCESS),
        Ending::Removed => {
            eprintln!("loft: this node has been taken out of its cluster; `loft cluster` adds new ones");
            Ok(ExitCode::from(REMOVED))
        }
        Ending::Restart if service.restart_by_exit => Ok(ExitCode::SUCCESS),
        Ending::Restart => Err(start_again(&[])),
    }
}

/// Becomes whatever program now has this one's name, in the same process. It returns only if that fails.
fn start_again(more: &[&str]) -> anyhow::Error {
    let words = std::env::args_os().skip(1).filter(|word| word != "--new");
    let error = Command::new(loft_node::program()).args(words).args(more).exec();
    anyhow::Error::new(error).context("cannot start again")
}
