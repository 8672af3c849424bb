//! Times importing a file, exporting its layout in each format, and importing each export that can be.
//!
//! ```sh
//! cargo run --release -p loft-exchange --example timing -- layout.jsonl
//! ```

use std::error::Error;
use std::path::{Path, PathBuf};
use std::time::Instant;

use loft_exchange::{Format, ImportOptions, Incoming, export};
use loft_layout::Layout;

fn import(path: &Path, layout: &mut Layout) {
    let started = Instant::now();
    let incoming = Incoming::open(path, ImportOptions::default());
    let read = started.elapsed();
    let outcome = incoming.and_then(|file| file.plan(layout)?.apply(layout));
    let outcome = outcome.map_or_else(|error| error.to_string(), |report| report.summary());
    println!("  import {:.3?}, of which reading {read:.3?}: {outcome}", started.elapsed());
}

fn main() -> Result<(), Box<dyn Error>> {
    let source = PathBuf::from(std::env::args_os().nth(1).ok_or("give a file to import")?);
    let mut layout = Layout::new();
    import(&source, &mut layout);
    for format in Format::ALL {
        let file = tempfile::Builder::new().suffix(&format!(".{}", format.name())).tempfile()?;
        let started = Instant::now();
        export(&layout, format, None, &file)?;
        println!(
            "{}: export {:.3?}, {} bytes",
            format.name(),
            started.elapsed(),
            file.as_file().metadata()?.len()
        );
        match format {
            Format::Drawio => import(file.path(), &mut Layout::new()),
            Format::Csv => import(file.path(), &mut layout),
            _ => {}
        }
    }
    Ok(())
}
