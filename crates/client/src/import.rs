//! Importing a layout file. It is one edit, so every copy shows all of the file or none of it.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use loft_cluster::ClusterFile;
use loft_formats::LayoutFile;
use loft_layout::{Reason, Rejection, Request, Value};

use crate::{Client, Event, Options, heavy};

/// A layout file that has been read and found well formed.
pub struct Import {
    path: PathBuf,
    file: LayoutFile,
}

/// What an import did.
#[derive(Clone, Debug, Default)]
pub struct Imported {
    /// Shapes created.
    pub shapes: usize,
    /// Constraints defined.
    pub constraints: usize,
    /// Constraints that did not hold when their turn came, and so moved their follower.
    pub moved: usize,
    /// Attributes that the file gave as `null`, the error value.
    pub errors: usize,
    /// Constraints that clashed with someone's concurrent edit.
    pub rejected: Vec<Rejection>,
}

impl std::fmt::Display for Imported {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Imported { shapes, constraints, moved, errors, rejected } = self;
        write!(
            formatter,
            "imported {shapes} shapes and {constraints} constraints; {moved} moved their follower"
        )?;
        if *errors > 0 {
            write!(formatter, "; {errors} values were null, which stands for an error")?;
        }
        if !rejected.is_empty() {
            write!(formatter, "; {} were rejected", rejected.len())?;
        }
        Ok(())
    }
}

impl Import {
    /// Reads a file. No cluster is needed yet.
    pub fn read(path: &Path) -> Result<Import> {
        let read = || anyhow::Ok(loft_formats::read_layout(BufReader::new(File::open(path)?))?);
        Ok(Import { path: path.to_owned(), file: read().with_context(|| cannot_import(path))? })
    }

    /// Makes the edit at `site`, and waits until it is saved and each constraint has its verdict.
    /// `progress` hears of each stage as it starts.
    pub async fn send(
        self,
        cluster: &ClusterFile,
        site: &str,
        mut progress: impl FnMut(&str),
    ) -> Result<Imported> {
        let LayoutFile { edits, lines, shapes } = self.file;
        let mut imported = Imported { shapes, constraints: edits.len() - shapes, ..Imported::default() };
        imported.errors = edits.iter().map(count_errors).sum();
        progress("opening the layout");
        let mut client = Client::open(cluster, site, Options::default()).await?;
        if edits.is_empty() {
            return Ok(imported);
        }

        let request = Request::Batch(edits);
        imported.moved = loop {
            progress(&format!("solving {shapes} shapes and {} constraints", imported.constraints));
            match heavy(|| client.edit(&request)).await {
                Ok(applied) => break applied.moved,
                Err(refusal) if refusal.reason == Reason::CutOff => {
                    progress("waiting for a majority of the servers");
                    while client.next().await? != Event::CutOff(false) {}
                }
                Err(refusal) => {
                    let line = refusal.item.and_then(|item| lines.get(item));
                    let place = line.map(|line| format!("line {line}: ")).unwrap_or_default();
                    let cause = anyhow!("{place}{} ({})", refusal.message, refusal.reason.as_str());
                    return Err(cause.context(cannot_import(&self.path)));
                }
            }
        };
        drop(request);

        progress("saving");
        let mut unjudged = imported.constraints;
        while client.unsaved() > 0 || unjudged > 0 {
            match client.next().await? {
                Event::Saved { .. } if unjudged > 0 => progress("saved; waiting for the verdicts"),
                Event::Verdict { verdict, own: true } => {
                    unjudged -= 1;
                    imported.rejected.extend(verdict.rejection);
                }
                _ => {}
            }
        }
        Ok(imported)
    }
}

fn count_errors(edit: &Request) -> usize {
    let Request::Create { values, .. } = edit else { return 0 };
    values.iter().filter(|(_, value)| *value == Value::Error).count()
}

fn cannot_import(path: &Path) -> String {
    format!("cannot import {}", path.display())
}
