//! `loft comment`: listing threads, and adding to them.

use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use loft_comments::{Act, Subject};
use serde_json::{Value, json};

use crate::remote::{Remote, Target, each, text};
use crate::terminal::{print, printable};

/// Discuss a shape, a place or a branch
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the open threads, oldest first
    List(Listing),
    /// Start a thread. @NAME in the text puts it in that user's inbox
    Add {
        #[command(flatten)]
        on: On,
        /// The comment
        text: String,
    },
    /// Add to a thread
    Reply {
        /// The thread's id
        thread: String,
        /// The comment
        text: String,
    },
    /// Resolve a thread
    Resolve {
        /// The thread's id
        thread: String,
    },
    /// Reopen a thread
    Reopen {
        /// The thread's id
        thread: String,
    },
    /// Delete a comment. For its author or an administrator
    Delete {
        /// The comment's id
        comment: String,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct On {
    /// On this shape
    #[arg(long, value_name = "ID")]
    shape: Option<String>,
    /// On this place, in millimetres
    #[arg(long, value_name = "X,Y", value_parser = place, allow_hyphen_values = true)]
    at: Option<[f64; 2]>,
    /// On this branch
    #[arg(long, value_name = "NAME")]
    branch: Option<String>,
}

#[derive(clap::Args)]
struct Listing {
    /// Only threads that have all these words
    words: Vec<String>,
    /// Only those on this shape
    #[arg(long, value_name = "ID", conflicts_with = "branch")]
    shape: Option<String>,
    /// Only those on this branch
    #[arg(long, value_name = "NAME")]
    branch: Option<String>,
    /// Resolved threads too
    #[arg(long)]
    all: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn place(text: &str) -> Result<[f64; 2], &'static str> {
    let number = |it: &str| it.trim().parse().ok().filter(|it: &f64| it.is_finite());
    text.split_once(',')
        .and_then(|(x, y)| Some([number(x)?, number(y)?]))
        .ok_or("give two numbers, as in 1200,-350")
}

#[tokio::main]
pub async fn run(Args { target, command }: Args) -> Result<ExitCode> {
    let remote = target.open().await?;
    remote.can_sync().await;
    let (done, act) = match command {
        Command::List(listing) => return list(&remote, listing).await,
        Command::Add { on: On { shape, at, branch }, text } => {
            let on = shape.map(Subject::Shape).or(at.map(Subject::Place)).or(branch.map(Subject::Branch));
            ("started", Act::Start { on: on.expect("one is required"), text })
        }
        Command::Reply { thread, text } => ("replied to", Act::Reply { thread, text }),
        Command::Resolve { thread } => ("resolved", Act::Resolve { thread }),
        Command::Reopen { thread } => ("reopened", Act::Reopen { thread }),
        Command::Delete { comment } => ("deleted a comment of", Act::Delete { comment }),
    };
    let drafted: Value = remote.call(|node| node.post("comments").json(&act)).await?.json().await?;
    remote.save(&drafted, &[]).await?;
    print(format!("{done} thread {}", printable(&text(&drafted["thread"]))))
}

async fn list(remote: &Remote, Listing { words, shape, branch, all, json }: Listing) -> Result<ExitCode> {
    let state = (!all).then(|| "open".into());
    let query = [("words", Some(words.join(" "))), ("shape", shape), ("branch", branch), ("state", state)];
    let (mut threads, mut from) = (Vec::new(), None);
    loop {
        let answer = remote.call(|node| node.get("comments").query(&query).query(&[("from", &from)])).await?;
        let page: Value = answer.json().await?;
        threads.extend_from_slice(each(&page["threads"]));
        from = page["next"].as_str().map(String::from);
        if from.is_none() {
            break;
        }
    }
    threads.sort_by_key(|it| it["comments"][0]["time_ms"].as_u64());
    print(match json {
        true => json!({ "threads": threads }).to_string(),
        false if threads.is_empty() => "no threads".into(),
        false => Vec::from_iter(threads.iter().map(describe)).join("\n\n"),
    })
}

/// What a thread is about, in words.
pub fn subject(on: &Value) -> String {
    match serde_json::from_value(on.clone()) {
        Ok(Subject::Shape(id)) => id,
        Ok(Subject::Place([x, y])) => format!("the place {x},{y}"),
        Ok(Subject::Branch(name)) => format!("the branch {name}"),
        Err(_) => on.to_string(),
    }
}

fn describe(thread: &Value) -> String {
    let gone = if thread["gone"] == true { ", which is not in the layout" } else { "" };
    let [id, state] = ["thread", "state"].map(|it| text(&thread[it]));
    let mut lines = vec![format!("thread {id} on {}{gone} ({state})", subject(&thread["on"]))];
    for comment in each(&thread["comments"]) {
        let time = UNIX_EPOCH + Duration::from_millis(comment["time_ms"].as_u64().unwrap_or(0));
        let [id, user, said] = ["comment", "user", "text"].map(|it| text(&comment[it]));
        lines.push(format!("  {user}, {} (comment {id})", humantime::format_rfc3339_seconds(time)));
        lines.extend(said.lines().map(|line| format!("    {line}")));
    }
    Vec::from_iter(lines.iter().map(|line| printable(line))).join("\n")
}
