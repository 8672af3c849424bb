//! Handing a running `loft client` over to the newer program that has been installed under its name.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, Result};

use super::Input;

/// Runs that program with the same arguments, on the rest of the input. Its `ready` is left out, since one has been printed.
pub fn run(mut input: Input) -> Result<ExitCode> {
    let mut command = Command::new(loft_node::program());
    command.args(std::env::args_os().skip(1)).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut successor = command.spawn().context("cannot start the new program")?;
    let mut requests = successor.stdin.take().expect("it is piped");
    std::thread::spawn(move || {
        // A line that could not be read is passed on as its error, which is refused in its turn.
        while let Some(line) = input.blocking_recv()
            && requests.write_all((line.unwrap_or_else(|error| error.to_string()) + "\n").as_bytes()).is_ok()
        {
        }
    });
    for event in BufReader::new(successor.stdout.take().expect("it is piped")).lines().skip(1) {
        writeln!(std::io::stdout(), "{}", event?)?;
    }
    Ok(if successor.wait()?.success() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
