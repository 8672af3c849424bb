//! `loft user`: who may use the cluster, and in what role.

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use loft_access::{Change, Listing, Made, NewInvitation, Provider, Role};
use loft_link::Connector;

use crate::access::{change, listing};
use crate::terminal::print_table;
use crate::token::{self, Making};

/// Add, list, change and remove users, and set where they sign in
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: crate::chosen::Chosen,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Adds a user to the layout, and prints an invitation if there is a provider. With --out, also writes a cluster file for them, with a new token
    Add {
        /// Their name, such as an email address
        name: String,
        /// viewer, editor or administrator
        #[arg(long)]
        role: Role,
        #[command(flatten)]
        token: Making,
    },
    /// Lists the users and their roles on the layout
    List,
    /// Changes a user's role on the layout. A lower one applies at once, and a higher one to new tokens and sign-ins
    Role {
        /// The user
        name: String,
        /// viewer, editor or administrator
        role: Role,
    },
    /// Removes a user and ends their connections. Their edits keep their name. With --layout, only takes away the role there
    Remove {
        /// The user
        name: String,
    },
    /// Prints a link by which one person, within a week, signs in through the provider as this user from then on
    Invite {
        /// The user
        name: String,
    },
    /// Says who a user is at the provider, with no invitation. A refused sign-in shows the subject
    Link {
        /// The user
        name: String,
        /// The provider's `sub` for that person
        #[arg(allow_hyphen_values = true)]
        subject: String,
    },
    /// Lets people sign in through an OpenID Connect provider
    Provider(ProviderArgs),
    /// Says whether browsers and client folders may keep the layout, to open it with no network
    StoredCopies {
        /// Once they are forbidden, each is erased when it is next in touch
        rule: Rule,
    },
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Rule {
    Allow,
    Forbid,
}

#[derive(clap::Args)]
struct ProviderArgs {
    /// The provider's issuer URL
    #[arg(required_unless_present = "remove", requires = "client_id")]
    issuer: Option<String>,
    /// What the provider knows Loft by
    #[arg(long, value_name = "ID")]
    client_id: Option<String>,
    /// A file that holds the client's secret, if the provider gave one
    #[arg(long, value_name = "FILE")]
    client_secret_file: Option<PathBuf>,
    /// Add anybody who signs in, with this role. Otherwise only users can sign in
    #[arg(long, value_name = "ROLE")]
    new_users: Option<Role>,
    /// Name new users by `preferred_username`, not by email
    #[arg(long)]
    by_username: bool,
    /// How long a sign-in lasts
    #[arg(long, value_name = "TIME", default_value = "12h", value_parser = humantime::parse_duration)]
    expires: Duration,
    /// Stop signing in through a provider
    #[arg(long, conflicts_with = "issuer")]
    remove: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let link = Connector::new(&args.cluster.find().await?)?;
    match args.command {
        Command::Add { name, role, token } => {
            token.check()?;
            change(&link, &Change::AddUser { user: name.clone(), role }).await?;
            eprintln!("Added {name}, with the {role} role.");
            if token.out.is_some() {
                token::create(&link, name.clone(), None, token).await?;
            }
            if listing(&link).await?.provider.is_some() {
                invite(&link, name).await?;
            }
        }
        Command::Invite { name } => invite(&link, name).await?,
        Command::List => {
            let Listing { users, provider, forbids_stored_copies, .. } = listing(&link).await?;
            let role = |user: &loft_access::ListedUser| match user.role {
                Some(role) => role.to_string(),
                None => if user.removed { "removed" } else { "none" }.into(),
            };
            print_table(["name", "role"], users.iter().map(|user| [user.name.clone(), role(user)]))?;
            provider.inspect(|issuer| eprintln!("People sign in through {issuer}."));
            if forbids_stored_copies {
                eprintln!("Stored copies are forbidden.");
            }
        }
        Command::Role { name, role } => {
            change(&link, &Change::SetRole { user: name.clone(), role }).await?;
            eprintln!(
                "{name} has the {role} role. A token allows no more than the role that it was made with."
            );
        }
        Command::Remove { name } if args.cluster.layout.is_some() => {
            change(&link, &Change::RemoveRole { user: name.clone() }).await?;
            eprintln!("{name} has no role on {}.", link.cluster().layout);
        }
        Command::Remove { name } => {
            change(&link, &Change::RemoveUser { user: name.clone() }).await?;
            eprintln!("Removed {name}.");
        }
        Command::Link { name, subject } => {
            change(&link, &Change::Link { user: name.clone(), subject }).await?;
            eprintln!("That account at the provider now signs in as {name}, and no other does.");
        }
        Command::StoredCopies { rule } => {
            let forbidden = rule == Rule::Forbid;
            change(&link, &Change::SetStoredCopies { forbidden }).await?;
            eprintln!("Stored copies are {}.", if forbidden { "forbidden" } else { "allowed" });
        }
        Command::Provider(args) => set_provider(&link, args).await?,
    }
    Ok(ExitCode::SUCCESS)
}

async fn invite(link: &Connector, user: String) -> Result<()> {
    let made = change(link, &Change::Invite { user: user.clone() }).await?;
    let Made::Invitation(NewInvitation { invitation, expires_s }) = made else {
        bail!("the server sent no invitation")
    };
    let page = link.cluster().page_at(&link.cluster().nodes.first().context("there is no node")?.address);
    let who = if user.contains('@') { "with that address " } else { "" };
    eprintln!("Whoever first signs in {who}by this link, until {}, is {user}:", token::date(expires_s));
    Ok(writeln!(stdout(), "{page}#invitation={invitation}")?)
}

async fn set_provider(link: &Connector, args: ProviderArgs) -> Result<()> {
    let Some((issuer, client_id)) = args.issuer.zip(args.client_id) else {
        change(link, &Change::SetProvider { provider: None }).await?;
        eprintln!("Nobody can sign in through a provider now. Earlier sign-ins have ended.");
        return Ok(());
    };
    let read = |path: PathBuf| {
        std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    };
    let secret = args.client_secret_file.map(read).transpose()?;
    let provider = Provider {
        issuer,
        client_id,
        client_secret: secret.map(|secret| secret.trim_start_matches('\u{feff}').trim().into()),
        lacks_secret: false,
        by_username: args.by_username,
        new_users: args.new_users,
        lifetime_s: args.expires.as_secs(),
    };
    change(link, &Change::SetProvider { provider: Some(provider) }).await?;
    eprintln!(
        "People can sign in, at first by `loft user invite`. The provider must allow each of these redirect addresses that they use:"
    );
    let pages = link.cluster().nodes.iter().map(|node| link.cluster().page_at(&node.address));
    for address in pages.chain([crate::sign_in::redirect(crate::sign_in::DEFAULT_PORT)]) {
        writeln!(stdout(), "{address}")?;
    }
    Ok(())
}
