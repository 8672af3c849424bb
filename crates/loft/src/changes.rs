//! `loft changes`: every change after a cursor, for another program to follow.

use std::io::{ErrorKind, Write, stdout};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use loft_activity::Cursor;
use loft_link::Unanswered;
use serde_json::Value;

use crate::activity::TIMEOUT_MS;
use crate::remote::{Target, text};
use crate::terminal::exit_status;

const WAIT_MS: &str = "10000";
const PAUSE: Duration = Duration::from_secs(2);

/// Print the changes after a cursor as JSON Lines, a page a line, each with the cursor to go on from
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The `cursor` of the last page that was dealt with [default: begin now]
    #[arg(long)]
    cursor: Option<Cursor>,
    /// Go on printing changes as they are settled
    #[arg(long)]
    follow: bool,
    /// Print JSON, as it does in any case
    #[arg(long, hide = true)]
    json: bool,
}

#[tokio::main]
pub async fn run(Args { target, cursor, follow, .. }: Args) -> Result<ExitCode> {
    let remote = target.open().await?;
    let (mut cursor, mut is_first) = (cursor.map(|it| it.to_string()), true);
    let is_whole = follow || remote.can_settle().await;
    loop {
        let mut query = vec![("timeout_ms", TIMEOUT_MS)];
        query.extend(cursor.as_deref().map(|cursor| ("cursor", cursor)));
        query.extend((follow && !is_first).then_some(("wait_ms", WAIT_MS)));
        let ask = async {
            let answer = remote.call(|node| node.get("changes").query(&query)).await?;
            answer.text().await.context(Unanswered)
        };
        let answer = match ask.await {
            Err(error) if follow && error.is::<Unanswered>() => {
                eprintln!("loft: trying again: {error:#}");
                tokio::time::sleep(PAUSE).await;
                continue;
            }
            answer => answer?,
        };
        let page: Value = serde_json::from_str(&answer)?;
        let has_moved = cursor.replace(text(&page["cursor"])) != cursor;
        if std::mem::take(&mut is_first) || has_moved {
            match writeln!(stdout(), "{}", answer.trim_end()) {
                Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(ExitCode::SUCCESS),
                written => written?,
            }
        }
        if !follow && page["more"] != true {
            return Ok(exit_status(is_whole));
        }
    }
}
