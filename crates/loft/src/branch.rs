//! `loft branch`.

use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, anyhow, bail};
use loft_link::reqwest::{Method, Url};
use serde_json::Value;

use crate::plans::{MOST_LISTED, Yes, conclude, describe};
use crate::remote::{Remote, Target, advising, each, text};
use crate::terminal::{print, printable, table};

/// Try a change on top of the live layout, compare it, and publish it. `loft client --branch` edits one
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a branch
    Create {
        #[command(flatten)]
        branch: Named,
        /// What it is for
        #[arg(long, value_name = "TEXT", default_value = "")]
        note: String,
    },
    /// List the branches
    List(Asking),
    /// Show what a branch would change, the problems that it would make, and where it clashes
    Compare(Compared),
    /// Make a branch's changes in the live layout as one edit, and end the branch
    Publish {
        #[command(flatten)]
        compared: Compared,
        #[command(flatten)]
        yes: Yes,
    },
    /// Throw a branch away
    Discard {
        #[command(flatten)]
        branch: Named,
        /// Remove a branch of edits that are set aside, whose copy is gone for good. If it is not, it still sends them
        #[arg(long)]
        abandoned: bool,
        /// Throw away other users' work on it too
        #[arg(long)]
        yes: bool,
    },
}

#[derive(clap::Args)]
struct Named {
    /// The branch's name
    #[arg(value_parser = parse_name)]
    name: String,
    #[command(flatten)]
    asking: Asking,
}

#[derive(clap::Args)]
struct Compared {
    #[command(flatten)]
    branch: Named,
    /// Also read steps of over 256 MiB, and those beyond a branch's first 512 MiB, whatever memory the server needs. For administrators
    #[arg(long)]
    unlimited: bool,
}

#[derive(clap::Args)]
struct Asking {
    #[command(flatten)]
    target: Target,
    /// Go by what this site has, without waiting for other sites
    #[arg(long)]
    no_sync: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn parse_name(name: &str) -> Result<String, loft_layout::Refusal> {
    loft_branch::check_name(name).map(|()| name.into())
}

impl Asking {
    /// Also says whether the server may lack edits that it was to wait for.
    async fn open(&self) -> Result<(Remote, bool)> {
        let remote = self.target.clone().open().await?;
        let is_behind = !self.no_sync && !remote.can_sync().await;
        Ok((remote, is_behind))
    }

    fn print(&self, answer: &Value, words: String) -> Result<ExitCode> {
        print(if self.json { answer.to_string() } else { words })
    }
}

impl Named {
    async fn ask(
        &self,
        remote: &Remote,
        method: Method,
        verb: Option<&str>,
        query: &[(&str, &str)],
    ) -> Result<Value> {
        let mut url = Url::parse("loft:/branches")?;
        url.path_segments_mut().expect("it has a path").push(&self.name).extend(verb);
        let answer = remote.call(|node| node.request(method.clone(), &url.path()[1..]).query(query)).await;
        Ok(answer.map_err(|error| anyhow!(advising(&error, None)))?.json().await?)
    }
}

impl Compared {
    fn query(&self) -> Vec<(&'static str, &'static str)> {
        let limit = (!self.branch.asking.json).then_some(("limit", MOST_LISTED));
        limit.into_iter().chain(self.unlimited.then_some(("unlimited", "true"))).collect()
    }
}

#[tokio::main]
pub async fn run(Args { command }: Args) -> Result<ExitCode> {
    match command {
        Command::Create { branch, note } => {
            let answer =
                branch.ask(&branch.asking.open().await?.0, Method::PUT, None, &[("note", &note)]).await?;
            branch.asking.print(&answer, format!("created the branch {}", branch.name))
        }
        Command::Discard { branch, abandoned, yes } => discard(branch, abandoned, yes).await,
        Command::List(asking) => {
            let answer: Value =
                asking.open().await?.0.call(|node| node.get("branches")).await?.json().await?;
            asking.print(&answer, listing(each(&answer["branches"])))
        }
        Command::Compare(compared) => {
            let (query, branch) = (compared.query(), compared.branch);
            let plan = branch.ask(&branch.asking.open().await?.0, Method::GET, None, &query).await?;
            branch.asking.print(&plan, comparison(&plan))
        }
        Command::Publish { compared, yes } => publish(compared, yes).await,
    }
}

async fn discard(branch: Named, abandoned: bool, yes: bool) -> Result<ExitCode> {
    let (remote, is_behind) = branch.asking.open().await?;
    let syncs = !is_behind && !branch.asking.no_sync;
    let flags = [("sync", syncs), ("abandoned", abandoned), ("yes", yes)];
    let query = Vec::from_iter(flags.into_iter().filter(|it| it.1).map(|it| (it.0, "true")));
    let answer = branch.ask(&remote, Method::DELETE, None, &query).await?;
    let doubt = if syncs { "" } else { ", unless another site has published it" };
    branch.asking.print(&answer, format!("discarded the branch {}{doubt}", branch.name))
}

async fn publish(compared: Compared, yes: Yes) -> Result<ExitCode> {
    let (query, branch) = (compared.query(), compared.branch);
    let (remote, is_behind) = branch.asking.open().await?;
    if is_behind && yes.value().is_none() {
        bail!("nothing was changed: add --no-sync to go by what this site has");
    }
    let query = Vec::from_iter(query.into_iter().chain(yes.value().map(|it| ("yes", it))));
    let plan = branch.ask(&remote, Method::POST, Some("publish"), &query).await?;
    let words = match plan["outcome"] == "repeated" {
        true => format!("the branch {} has been published already", branch.name),
        false => comparison(&plan),
    };
    branch.asking.print(&plan, words)?;
    conclude(&plan)
}

fn listing(branches: &[Value]) -> String {
    let row = |it: &Value| {
        let [name, owner, note] = ["name", "owner", "note"].map(|field| text(&it[field]));
        let changed = UNIX_EPOCH + Duration::from_millis(it["changed_ms"].as_u64().unwrap_or(0));
        [name, it["steps"].to_string(), owner, humantime::format_rfc3339_seconds(changed).to_string(), note]
    };
    match branches {
        [] => "there are no branches".into(),
        all => table(["name", "steps", "owner", "changed", "note"], all.iter().map(row)),
    }
}

fn comparison(plan: &Value) -> String {
    let mut lines = vec![describe(plan, plan["published"] == true)];
    if let problems @ [_, ..] = each(&plan["problems"]) {
        lines.push(format!("\nnew problems: {}", plan["problem_count"]));
        lines.extend(problems.iter().map(|it| printable(&text(&it["message"]))));
    }
    lines.join("\n")
}
