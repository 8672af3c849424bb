//! `loft token`: making, listing and revoking users' tokens.

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use loft_access::{Change, Made, NewToken, Role};
use loft_cluster::ClusterFile;
use loft_link::Connector;

use crate::access::{change, listing};
use crate::terminal::print_table;

/// Make, list and revoke users' tokens
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: crate::chosen::Chosen,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Makes a token, and prints it unless there is an --out. It cannot be shown again
    Create {
        /// Whose token it is
        user: String,
        /// A lower role than the user's own: viewer or editor
        #[arg(long)]
        role: Option<Role>,
        #[command(flatten)]
        making: Making,
    },
    /// Lists the tokens that work, by id
    List,
    /// Revokes a token, and ends the connections that use it
    Revoke {
        /// Its id, from `loft token list`
        #[arg(required_unless_present = "user")]
        id: Option<String>,
        /// Revoke all of this user's tokens and sign-ins
        #[arg(long, value_name = "NAME", conflicts_with = "id")]
        user: Option<String>,
    },
}

#[derive(clap::Args)]
pub struct Making {
    /// Write the user's own cluster file here. It holds the token, and no other secret
    #[arg(long, value_name = "FILE")]
    pub out: Option<PathBuf>,
    /// How long the token lasts, such as 8h or 30d
    #[arg(long, value_name = "TIME", default_value = "90d", value_parser = humantime::parse_duration)]
    expires: Duration,
}

impl Making {
    pub fn check(&self) -> Result<()> {
        self.out.iter().try_for_each(|path| {
            ensure!(!path.exists(), "{} exists already", path.display());
            let folder = std::path::absolute(path)?.with_file_name("");
            ensure!(folder.is_dir(), "there is no folder {}", folder.display());
            Ok(())
        })
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let link = Connector::new(&args.cluster.find().await?)?;
    match args.command {
        Command::Create { user, role, making } => create(&link, user, role, making).await?,
        Command::List => {
            let mut tokens = listing(&link).await?.tokens;
            tokens.sort_by_key(|token| (token.user.clone(), token.expires_s));
            let rows = tokens.into_iter().map(|it| [it.id, it.user, it.role.to_string(), date(it.expires_s)]);
            print_table(["id", "user", "role", "expires"], rows)?;
        }
        Command::Revoke { id, user } => {
            let one = Change::RevokeToken { id: id.unwrap_or_default() };
            change(&link, &user.map_or(one, |user| Change::RevokeAll { user })).await?;
            eprintln!("Revoked.");
        }
    }
    Ok(ExitCode::SUCCESS)
}

pub async fn create(link: &Connector, user: String, role: Option<Role>, making: Making) -> Result<()> {
    making.check()?;
    let made =
        change(link, &Change::CreateToken { user, role, lifetime_s: making.expires.as_secs() }).await?;
    let Made::Token(NewToken { token, id, expires_s }) = made else { bail!("the server sent no token") };
    eprintln!("Made the token {id}, which expires at {}.", date(expires_s));
    let Some(path) = making.out else { return Ok(writeln!(stdout(), "{token}")?) };
    with_token(link.cluster(), token).write(&path)?;
    eprintln!("Wrote {}. Commands take it as --cluster, and its \"url\" opens the editor.", path.display());
    Ok(())
}

/// The file of a token's user.
pub fn with_token(cluster: &ClusterFile, token: String) -> ClusterFile {
    let mut file = ClusterFile { secret: token, shortcut: None, ..cluster.clone() };
    file.url = loft_node::editor_url(&file);
    for node in &mut file.nodes {
        (node.pid, node.dir, node.command) = Default::default();
    }
    for machine in &mut file.machines {
        (machine.pid, machine.dir, machine.command) = Default::default();
    }
    file
}

pub fn date(time_s: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(time_s)).to_string()
}
