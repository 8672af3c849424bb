//! Commands' answers, as people read them.

use std::fmt::Display;
use std::io::{ErrorKind, Write, stdout};
use std::process::ExitCode;

use anyhow::Result;
use comfy_table::{Table, presets};

/// The exit status of a command that did its job, but left something out or could not check it.
pub const INCOMPLETE: u8 = 3;

pub fn exit_status(is_whole: bool) -> ExitCode {
    if is_whole { ExitCode::SUCCESS } else { INCOMPLETE.into() }
}

/// Prints a command's whole answer. It is no failure if the reader has had enough.
pub fn print(answer: impl Display) -> Result<ExitCode> {
    match writeln!(stdout(), "{}", answer.to_string().trim_end()) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(ExitCode::SUCCESS),
    }
}

/// A user's text, with nothing in it that a terminal would obey.
pub fn printable(text: &str) -> String {
    text.chars().map(|it| if it.is_control() { it.escape_default().to_string() } else { it.into() }).collect()
}

pub fn table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header);
    table.add_rows(rows.map(|row| row.map(|cell| printable(&cell))));
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

/// An RFC 3339 time, shortened for people.
pub fn to_the_second(time: &str) -> String {
    time.split('.').next().unwrap_or(time).replace('T', " ")
}

pub fn print_table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> Result<()> {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    Ok(writeln!(stdout(), "{}", table.trim_fmt())?)
}
