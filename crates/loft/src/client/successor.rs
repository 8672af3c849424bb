//! Handing a running `loft client` over to the newer program that has been installed under its name.
//!
//! That is started with the same arguments, and opens as after a restart on a folder. The first line of its input has all
//! that a folder would not, and what one would if there is none. So the script sees one run.
//! A copy that shows edits which the cluster has lost reloads in the same way.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::Input;
use super::session::Owed;

/// Says that the first line of input is a [`Handover`].
const VARIABLE: &str = "LOFT_HANDOVER";

/// The next release reads it, so its fields only grow.
#[derive(Serialize, Deserialize)]
pub struct Handover {
    pub client: loft_client::Handover,
    pub owed: Owed,
    /// A request that has been read, and is for the successor to answer.
    #[serde(skip)]
    pub unanswered: Option<String>,
}

/// The program that this one goes on for.
pub enum Predecessor {
    None,
    /// 0.5.0, which hands nothing over.
    Silent,
    Some(Box<Handover>),
}

impl Predecessor {
    /// Call it before anything else reads standard input.
    pub fn find() -> Result<Self> {
        if std::env::var_os(VARIABLE).is_none() {
            return Ok(if has_parent_with_same_arguments() { Self::Silent } else { Self::None });
        }
        let mut line = String::new();
        std::io::stdin().read_line(&mut line)?;
        Ok(Self::Some(serde_json::from_str(&line).context("cannot read what the older program handed over")?))
    }
}

fn has_parent_with_same_arguments() -> bool {
    let arguments = |pid: u32| {
        let line = std::fs::read(format!("/proc/{pid}/cmdline")).ok()?;
        Some(line[line.iter().position(|&byte| byte == 0)?..].to_vec())
    };
    arguments(std::process::id())
        .is_some_and(|own| Some(own) == arguments(std::os::unix::process::parent_id()))
}

/// Runs that program on the rest of the input. Its `ready` is left out, since one has been printed.
pub fn run(handover: Handover, mut input: Input) -> Result<ExitCode> {
    let mut command = Command::new(loft_node::program());
    command.args(std::env::args_os().skip(1)).env(VARIABLE, "1").stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut successor = command.spawn().context("cannot start the new program")?;
    let mut requests = successor.stdin.take().expect("it is piped");
    let first = serde_json::to_string(&handover)?;
    std::thread::spawn(move || {
        // A line that could not be read is passed on as its error, which is refused in its turn.
        let rest = std::iter::from_fn(|| input.blocking_recv())
            .map(|it| it.text.unwrap_or_else(|it| it.to_string()));
        std::iter::once(first)
            .chain(handover.unanswered)
            .chain(rest)
            .try_for_each(|line| requests.write_all((line + "\n").as_bytes()))
    });
    for event in BufReader::new(successor.stdout.take().expect("it is piped")).lines().skip(1) {
        writeln!(std::io::stdout(), "{}", event?)?;
    }
    Ok(if successor.wait()?.success() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
