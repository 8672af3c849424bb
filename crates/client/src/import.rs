//! Importing a file. Every copy shows all of the file or none of it.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use loft_authoring::{Delivery, Next};
use loft_cluster::ClusterFile;
use loft_exchange::{Choices, ImportOptions, Incoming, Plan, Report};
use loft_formats::FormatError;
use loft_layout::{
    Hanging, Id, ImportStep, Layout, Reason, Refusal, Rejection, Request, Value, Writer, WrittenBy,
};
use tokio::time::{Instant, timeout, timeout_at};

use crate::{Client, Event, Options, Side, heavy};

/// How long a part list waits to hear from every site, before and after it is written.
const SITES_WAIT: Duration = Duration::from_secs(15);

/// How long a large import waits for a node that has its first loads, while another could save it from the start.
const UNSERVED_WAIT: Duration = Duration::from_secs(5);

/// How often it looks for the verdict on a curtain, of which no event tells.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

/// A file that has been read and found well formed.
pub struct Import {
    path: PathBuf,
    file: Incoming,
}

/// How far an import has got.
#[derive(Clone, Copy, Debug)]
pub struct Progress<'a> {
    /// What it is doing.
    pub stage: &'a str,
    /// How much of that is done and of how much, if that is known.
    pub share: Option<(u64, u64)>,
}

impl<'a> Progress<'a> {
    fn at(stage: &'a str) -> Self {
        Self { stage, share: None }
    }

    fn of(stage: &'a str, done: usize, of: usize) -> Self {
        Self { stage, share: (done <= of).then_some((done as u64, of as u64)) }
    }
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
        let (wanted, deadline) = (client.request_sync(), Instant::now() + SITES_WAIT);
        self.is_unchecked = loop {
            match timeout_at(deadline, client.next_unless_refused()).await.ok().transpose()? {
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
        Import::read_with(path, ImportOptions::default(), |_| {})
    }

    /// The same, with its user's choices.
    pub fn read_with(
        path: &Path,
        options: ImportOptions,
        mut progress: impl FnMut(Progress),
    ) -> Result<Import> {
        let (stage, mut read_bytes) = (&format!("reading {}", path.display()), 0);
        let mut read = || {
            let file = File::open(path)?;
            let size_bytes = file.metadata()?.len();
            let watched = Watched(file, |more_bytes| {
                read_bytes += more_bytes;
                progress(Progress::of(stage, read_bytes, size_bytes as usize));
            });
            anyhow::Ok(Incoming::read(path, size_bytes, watched, options)?)
        };
        let file = read().with_context(|| cannot_import(path))?;
        Ok(Import { path: path.to_owned(), file })
    }

    /// Reads a list that is to be the specification with a name.
    pub fn read_spec(path: &Path, name: &str, encoding: loft_exchange::Encoding) -> Result<Import> {
        let read = || anyhow::Ok(Incoming::read_spec(name, File::open(path)?, encoding)?);
        Ok(Import { path: path.to_owned(), file: read().with_context(|| cannot_import(path))? })
    }

    /// Whether it is a part list or a specification.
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

    /// Carries it out at `site`, and waits until it is saved and each constraint has its verdict.
    pub async fn send(
        self,
        cluster: &ClusterFile,
        site: &str,
        mut progress: impl FnMut(Progress),
    ) -> Result<Imported> {
        progress(Progress::at("opening the layout"));
        let ((mut client, mut imported), is_list) = (self.open(cluster, site).await?, self.is_list());
        let mut plan =
            heavy(|| self.file.plan(client.layout())).await.with_context(|| cannot_import(&self.path))?;
        imported.report = plan.report.clone();
        if plan.is_empty() {
            return Ok(imported);
        }

        let mut sending = Sending { client: &mut client, imported: &mut imported, progress: &mut progress };
        let sent = if plan.is_large() {
            sending.in_loads(&mut plan, cluster, site).await
        } else {
            sending.at_once(&mut plan).await
        };
        sent.with_context(|| cannot_import(&self.path))?;
        imported.report = plan.report;
        if is_list {
            progress(Progress::at("saved; looking for what colleagues wrote meanwhile"));
            imported.hear_every_site(&mut client).await?;
        }
        Ok(imported)
    }
}

/// An import on its way through a client.
struct Sending<'a, P> {
    client: &'a mut Client,
    imported: &'a mut Imported,
    progress: P,
}

impl<P: FnMut(Progress)> Sending<'_, P> {
    async fn at_once(&mut self, plan: &mut Plan) -> Result<()> {
        let Report { shapes, constraints, .. } = plan.report;
        (self.progress)(Progress::at(&format!("solving {shapes} shapes and {constraints} constraints")));
        let request = heavy(|| plan.request(self.client.layout())).await.map_err(FormatError::from)?;
        let moved = self.make(&request).await?.map_err(|refusal| FormatError::from(plan.explain(refusal)))?;
        heavy(|| plan.note_outcome(self.client.layout(), moved)).await;
        (self.progress)(Progress::at("saving"));
        while self.client.unsaved() > 0 {
            self.hear().await?;
        }
        // A line of the file can become no definition, or several.
        if self.client.awaits_verdicts() {
            (self.progress)(Progress::at("saved; waiting for the verdicts"));
        }
        while self.client.awaits_verdicts() {
            timeout(LOOK_INTERVAL, self.hear()).await.ok().transpose()?;
        }
        self.take_the_rest()
    }

    fn take_the_rest(&mut self) -> Result<()> {
        while let Some(event) = self.client.try_next() {
            self.take(event)?;
        }
        Ok(())
    }

    async fn in_loads(&mut self, plan: &mut Plan, cluster: &ClusterFile, site: &str) -> Result<()> {
        let stage =
            &format!("solving {} shapes and {} constraints", plan.report.shapes, plan.report.constraints);
        let solved = |done, of| (self.progress)(Progress::of(stage, done, of));
        let level = self.client.level().0;
        let rehearse = |clone: &mut Layout| plan.rehearse(clone, solved);
        let rehearsed = heavy(|| self.client.layout().clone().authoring_at_level(level, rehearse)).await;
        let delivery = rehearsed.map_err(FormatError::from)?;
        while !self.deliver(delivery.clone()).await? {
            (self.progress)(Progress::at("its site is out of reach; beginning again"));
            let curtain = self.client.layout().curtain_of(self.client.writer());
            if let Some(ended) = curtain.filter(|it| it.hanging == Hanging::Pending)
                && !self.withdraw(ended.id, cluster, site).await?
            {
                let rejected = self.client.layout().rejections_once_judged(ended.id.writer());
                let news = rejected.into_iter().flatten().filter(|it| !self.imported.rejected.contains(it));
                let news = Vec::from_iter(news);
                self.imported.rejected.extend(news);
                break;
            }
            *self.client = Client::open(cluster, site, Options::default()).await?;
            self.imported.rejected.clear();
        }
        Ok(())
    }

    /// Sees to it that a try whose last edit may be saved never shows. Gives `false` if it has shown already.
    async fn withdraw(&mut self, curtain: Id, cluster: &ClusterFile, site: &str) -> Result<bool> {
        loop {
            *self.client = Client::open(cluster, site, Options::default()).await?;
            self.make(&Request::Import(ImportStep::Withdraw(curtain.writer()))).await??;
            let writer = self.client.writer();
            while self.is_served(writer).await? {
                // Rulings come in order, so any that accepts the try is here too.
                if self.hanging(writer) == Some(Hanging::Abandoned) {
                    let is_up = matches!(self.hanging(curtain.writer()), None | Some(Hanging::Raised));
                    return Ok(!(is_up && self.client.layout().has_seen(curtain)));
                }
                timeout(LOOK_INTERVAL, self.hear()).await.ok().transpose()?;
            }
        }
    }

    fn hanging(&self, writer: Writer) -> Option<Hanging> {
        self.client.layout().curtain_of(writer).map(|it| it.hanging)
    }

    /// Gives `false` if it has stopped before its verdict, since no node serves the client.
    async fn deliver(&mut self, mut delivery: Delivery) -> Result<bool> {
        self.make(&delivery.start()).await??;
        let writer = self.client.writer();
        let is_given_up =
            |layout: &Layout| layout.curtain_of(writer).is_some_and(|it| it.hanging == Hanging::Abandoned);
        loop {
            let (done, of) = delivery.progress();
            (self.progress)(if done < of {
                Progress::of("saving", done, of)
            } else {
                Progress::at("waiting for the verdicts")
            });
            if !self.is_served(writer).await? {
                return Ok(false);
            }
            let due = Instant::now() + Duration::from_micros(delivery.interval_us());
            match delivery.next(self.client.layout(), writer)? {
                Next::Make(request) => _ = self.make(&request).await??,
                Next::Done if self.client.unsaved() == 0 => break,
                Next::Wait | Next::Done => {}
            }
            // One load is made while the last is being saved.
            while self.client.unsaved() > 1 && !is_given_up(self.client.layout()) {
                timeout(UNSERVED_WAIT, self.hear()).await.ok().transpose()?;
                if !self.is_served(writer).await? {
                    return Ok(false);
                }
            }
            while timeout_at(due, self.hear()).await.ok().transpose()?.is_some() {}
        }
        self.take_the_rest().map(|()| true)
    }

    /// Waits a while if the client can only deposit.
    async fn is_served(&mut self, writer: Writer) -> Result<bool> {
        let deadline = Instant::now() + UNSERVED_WAIT;
        let may_stop = |it| it == Hanging::Down || it == Hanging::Pending;
        while self.client.is_depositing() && self.hanging(writer).is_some_and(may_stop) {
            if timeout_at(deadline, self.hear()).await.ok().transpose()?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Makes an edit, and returns how many of its definitions moved something.
    async fn make(&mut self, request: &Request) -> Result<Result<usize, Refusal>> {
        loop {
            match heavy(|| self.client.edit_as_shown(request)).await {
                Err(refusal) if refusal.reason == Reason::CutOff => {
                    (self.progress)(Progress::at("waiting for a majority of the servers"));
                    while !self.hear().await? {}
                }
                outcome => return Ok(outcome.map(|applied| applied.moved)),
            }
        }
    }

    /// Takes the next event, and says whether that was the end of a cut.
    async fn hear(&mut self) -> Result<bool> {
        let event = self.client.next_unless_refused().await?;
        let has_healed = event == Event::CutOff(false);
        self.take(event).map(|()| has_healed)
    }

    fn take(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Verdict { verdict, own: true } => self.imported.rejected.extend(verdict.rejection),
            Event::Unconfirmed { .. } => {
                bail!("the import is not known to be saved; look before you repeat it")
            }
            Event::Stranded => {
                bail!("no server in reach has all that the import rests on, so it is not known to be saved")
            }
            Event::NotSaving { cause } => (self.progress)(Progress::at(&format!("still saving: {cause}"))),
            event => self.imported.hear(&event),
        }
        Ok(())
    }
}

/// A file that says how much of it has been read.
struct Watched<F>(File, F);

impl<F: FnMut(usize)> Read for Watched<F> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.0.read(buffer).inspect(|&size_bytes| self.1(size_bytes))
    }
}

fn cannot_import(path: &Path) -> String {
    format!("cannot import {}", path.display())
}
