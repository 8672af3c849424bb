//! Standard output of `loft client`, in order.
//!
//! With a client folder, `applied` promises that the edit survives a crash. It is held until the
//! journal has the edit, and every later line is held behind it.

use std::collections::VecDeque;
use std::io::{self, BufWriter, Stdout, Write};

use loft_formats::ObjectWriter;

/// No more requests are read while this many lines are held.
const MAX_HELD_LINES: usize = 4096;

pub struct Answers {
    output: BufWriter<Stdout>,
    /// Lines, each with the ticket that must be stored before it is printed.
    held: VecDeque<(u64, String)>,
    stored_ticket: u64,
}

impl Answers {
    pub fn new(journal: bool) -> Self {
        let stored_ticket = if journal { 0 } else { u64::MAX };
        Answers { output: BufWriter::new(io::stdout()), held: VecDeque::new(), stored_ticket }
    }

    pub fn print(&mut self, event: ObjectWriter) -> io::Result<()> {
        self.print_line(event.finish())
    }

    pub fn print_line(&mut self, line: String) -> io::Result<()> {
        self.held.push_back((0, line));
        self.release(self.stored_ticket)
    }

    pub fn print_once_stored(&mut self, ticket: u64, event: ObjectWriter) -> io::Result<()> {
        self.held.push_back((ticket, event.finish()));
        self.release(self.stored_ticket)
    }

    pub fn release(&mut self, stored_ticket: u64) -> io::Result<()> {
        self.stored_ticket = stored_ticket;
        while let Some((_, line)) = self.held.pop_front_if(|(ticket, _)| *ticket <= stored_ticket) {
            writeln!(self.output, "{line}")?;
        }
        Ok(())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.held.len() >= MAX_HELD_LINES
    }
}
