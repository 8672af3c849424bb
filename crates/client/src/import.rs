//! Importing a file. It is one edit, so every copy shows all of the file or none of it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use loft_cluster::ClusterFile;
use loft_exchange::{Choices, ImportOptions, Incoming, Report};
use loft_layout::{Layout, Reason, Rejection, Request, Value};

use crate::{Client, Event, Options, Side, heavy};

/// How long a part list waits to hear from every site, before and after it is written.
const SITES_WAIT: Duration = Duration::from_secs(15);

/// A file that has been read and found well formed.
pub struct Import {
    path: PathBuf,
    file: Incoming,
}

/// What an import did.
#[derive(Clone, Debug, Default)]
pub struct Imported {
    /// Its counts, and what it could not carry over.
    pub report: Report,
    /// Constraints that clashed with someone's concurrent edit.
    pub rejected: Vec<Rejection>,
    /// Colleagues' values that it replaced, though they were saved while it ran. Each is an attribute, with that value.
    pub overwritten: Vec<(String, Value)>,
    /// Its own values that lost to ones which colleagues saved while it ran.
    pub overridden: Vec<(String, Value)>,
    /// Whether some site did not answer, so that a part list may have replaced values that were saved there.
    pub is_unchecked: bool,
}

impl std::fmt::Display for Imported {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.report.summary())?;
        if !self.rejected.is_empty() {
            write!(formatter, "; {} were rejected", self.rejected.len())?;
        }
        let losses = [
            (&self.overwritten, "replaced what a colleague saved meanwhile; to put it back"),
            (&self.overridden, "lost to what a colleague saved meanwhile; to write it again"),
        ];
        for (values, what) in losses {
            for value in values {
                let lost = loft_formats::edit_json(&Request::Set { values: vec![value.clone()] });
                write!(formatter, "\n- {what}: {lost}")?;
            }
        }
        self.report.notes.iter().try_for_each(|note| write!(formatter, "\n- {note}"))
    }
}

impl Imported {
    fn hear(&mut self, event: &Event) {
        let Event::Notice { report, .. } = event else { return };
        match report.side {
            Side::Winner => self.overwritten.extend(report.matter.attributes()),
            Side::Loser => self.overridden.extend(report.matter.attributes()),
        }
    }

    /// Gives every site some time to bring what it has saved.
    async fn hear_every_site(&mut self, client: &mut Client) -> Result<()> {
        let (wanted, deadline) = (client.request_sync(), tokio::time::Instant::now() + SITES_WAIT);
        self.is_unchecked = loop {
            match tokio::time::timeout_at(deadline, client.next_unless_refused()).await.ok().transpose()? {
                None => break true,
                Some(Event::Synced { id }) if id >= wanted => break false,
                Some(event) => self.hear(&event),
            }
        };
        Ok(())
    }
}

impl Import {
    /// Reads a file. No cluster is needed yet.
    pub fn read(path: &Path) -> Result<Import> {
        Import::read_with(path, ImportOptions::default())
    }

    /// The same, with its user's choices.
    pub fn read_with(path: &Path, options: ImportOptions) -> Result<Import> {
        let file = Incoming::open(path, options).with_context(|| cannot_import(path))?;
        Ok(Import { path: path.to_owned(), file })
    }

    /// Whether it is a part list.
    pub fn is_list(&self) -> bool {
        self.file.is_list()
    }

    /// It makes only the changes of a preview, and leaves the values that have changed since then.
    pub fn expecting(self, preview: &Report) -> Import {
        Import { file: self.file.within(Some(preview.shown())), ..self }
    }

    /// It writes some cells of a list that it would hold back, and leaves others.
    pub fn choosing(self, choices: Choices) -> Import {
        Import { file: self.file.choosing(choices), ..self }
    }

    /// Says whether to declare open the new ends and fittings that are joined to nothing.
    pub fn declaring_open(self, declare_open: bool) -> Import {
        Import { file: self.file.declaring_open(declare_open), ..self }
    }

    /// What it would do to a layout. Nothing changes.
    pub fn preview(self, layout: &Layout) -> Result<Report> {
        Ok(self.apply(&mut layout.clone())?.report)
    }

    /// What it would do to a cluster's layout, as far as `site` can hear from the others.
    pub async fn preview_at(self, cluster: &ClusterFile, site: &str) -> Result<Imported> {
        let (client, imported) = self.open(cluster, site).await?;
        Ok(Imported { report: self.preview(client.layout())?, ..imported })
    }

    /// Only a part list changes what others may have written.
    async fn open(&self, cluster: &ClusterFile, site: &str) -> Result<(Client, Imported)> {
        let (mut client, mut imported) =
            (Client::open(cluster, site, Options::default()).await?, Imported::default());
        if self.is_list() {
            imported.hear_every_site(&mut client).await?;
        }
        Ok((client, imported))
    }

    /// Makes the edit on a layout that belongs to no cluster.
    pub fn apply(self, layout: &mut Layout) -> Result<Imported> {
        let report = self.file.plan(layout).and_then(|plan| plan.apply(layout));
        Ok(Imported { report: report.with_context(|| cannot_import(&self.path))?, ..Imported::default() })
    }

    /// Makes the edit at `site`, and waits until it is saved and each constraint has its verdict.
    /// `progress` hears of each stage as it starts.
    pub async fn send(
        self,
        cluster: &ClusterFile,
        site: &str,
        mut progress: impl FnMut(&str),
    ) -> Result<Imported> {
        progress("opening the layout");
        let ((mut client, mut imported), is_list) = (self.open(cluster, site).await?, self.is_list());
        let mut plan =
            heavy(|| self.file.plan(client.layout())).await.with_context(|| cannot_import(&self.path))?;
        imported.report = plan.report.clone();
        if plan.is_empty() {
            return Ok(imported);
        }

        let Report { shapes, constraints, .. } = imported.report;
        let moved = loop {
            progress(&format!("solving {shapes} shapes and {constraints} constraints"));
            match heavy(|| client.edit(&plan.request)).await {
                Ok(applied) => break applied.moved,
                Err(refusal) if refusal.reason == Reason::CutOff => {
                    progress("waiting for a majority of the servers");
                    while client.next_unless_refused().await? != Event::CutOff(false) {}
                }
                Err(refusal) => return Err(plan.explain(&refusal)).context(cannot_import(&self.path)),
            }
        };
        heavy(|| plan.note_outcome(client.layout(), moved)).await;
        imported.report = std::mem::take(&mut plan.report);
        // Freeing a large request takes a while, and the edit is not sent until the client runs again.
        tokio::task::spawn_blocking(move || drop(plan));

        progress("saving");
        let mut unjudged = constraints;
        while client.unsaved() > 0 || unjudged > 0 {
            match client.next_unless_refused().await? {
                Event::Saved { .. } if unjudged > 0 => progress("saved; waiting for the verdicts"),
                Event::Verdict { verdict, own: true } => {
                    unjudged -= 1;
                    imported.rejected.extend(verdict.rejection);
                }
                Event::Unconfirmed { .. } => {
                    bail!("the import is not known to be saved; look before you repeat it")
                }
                Event::Stranded => bail!(
                    "no server in reach has all that the import rests on, so it is not known to be saved"
                ),
                Event::NotSaving { cause } => progress(&format!("still saving: {cause}")),
                event => imported.hear(&event),
            }
        }
        if is_list {
            progress("saved; looking for what colleagues wrote meanwhile");
            imported.hear_every_site(&mut client).await?;
        }
        Ok(imported)
    }
}

fn cannot_import(path: &Path) -> String {
    format!("cannot import {}", path.display())
}
