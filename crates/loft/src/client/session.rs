//! The requests of `loft client`, handled in order, and the copy's events as lines.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::BufWriter;
use std::time::Duration;

use anyhow::Result;
use loft_client::{Applied, Client, Copies, Event, Report};
use loft_comments::Mention;
use loft_exchange::{Absence, Format, export};
use loft_formats::{ObjectWriter, event};
use loft_layout::{Belated, Layout};
use loft_piping::LayoutPiping;
use loft_settlement::lost::Key;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::Input;
use super::answers::Answers;
use super::commands::{Command, Line};
use super::requests::{Asked, Outcome, Requests};
use super::rescue::{self, News, Rescue};
use super::successor::Handover;
use super::withheld::Withheld;
use super::without::{self, Foreseen, Goal, is_passing};
use crate::remote::Remote;
use crate::waiting::Without;

/// A sync that does without a site looks so often at how far it has come.
const LOOK_INTERVAL: Duration = Duration::from_millis(5);
/// It asks again if the copy has not reached the answer by then, since a stream in that may have been sealed.
const GOAL_PATIENCE: Duration = Duration::from_secs(2);
/// Requests wait so long for the fate of a held copy, so that even a short run tells of it.
const FATE_PATIENCE: Duration = Duration::from_secs(3);
const ASIDE_PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// What a session leaves.
pub struct Ended {
    pub unsaved: usize,
    pub handed_back: usize,
    /// What a newer program goes on with, and the requests that are for it.
    pub rest: Option<(Handover, Input)>,
}

/// What a session needs for the events that it still owes its script.
#[derive(Default, Serialize, Deserialize)]
pub struct Owed {
    requests: Vec<Asked>,
    withheld: Vec<(loft_layout::Id, String)>,
    unconfirmed_names: Vec<(loft_layout::Id, String)>,
}

pub struct Session {
    client: Client,
    answers: Answers,
    withheld: Withheld,
    requests: Requests,
    /// The ids of what unconfirmed edits have made.
    unconfirmed_names: BTreeMap<loft_layout::Id, String>,
    handed_back: usize,
    /// The tickets of the edits that the copy has made unasked.
    unasked: BTreeSet<u64>,
    synced: u64,
    foreseen: Foreseen,
    online: bool,
    /// Whether the loss of the last connection has been mentioned.
    lost: bool,
    /// The last lasting refusal that has been reported.
    refusal: String,
    /// Whether something has happened that a newer program may be the answer to.
    wants_successor: bool,
    rescue: Rescue,
    /// A `sync` that only the reloaded copy can answer.
    unanswered: Option<String>,
}

impl Session {
    pub fn new(client: Client, rescue: Rescue, owed: Owed) -> Self {
        Session {
            client,
            answers: Answers::new(rescue.dir.is_some()),
            withheld: Withheld(owed.withheld.into_iter().collect()),
            requests: Requests::new(owed.requests),
            unconfirmed_names: owed.unconfirmed_names.into_iter().collect(),
            handed_back: 0,
            unasked: BTreeSet::new(),
            synced: 0,
            foreseen: Foreseen::default(),
            online: true,
            lost: false,
            refusal: String::new(),
            wants_successor: false,
            rescue,
            unanswered: None,
        }
    }

    /// Runs until the input ends, or a newer program is to take over. Its `ready` is not shown if it `goes_on` for
    /// another, and it `lacks_handover` if that one left none.
    pub async fn run(
        mut self,
        mut input: Input,
        linger: Duration,
        [goes_on, lacks_handover]: [bool; 2],
    ) -> Result<Ended> {
        let ready = event::plain("ready", None).field("unsaved", &self.client.unsaved());
        let as_of =
            self.client.opened_apart().map(|date| humantime::format_rfc3339_seconds(date).to_string());
        let ready =
            ready.optional("as_of", as_of).optional("unvouched", self.client.is_unvouched().then_some(true));
        self.answers
            .print(ready.optional("set_aside", Some(self.client.set_aside()).filter(|&edits| edits > 0)))?;
        for event in self.client.take_saved_before_opening() {
            if matches!(event, Event::Saved { writer, seq, .. } if self.requests.has_inherited((writer, seq)))
            {
                self.report(event)?;
            }
        }
        if self.client.opened_apart().is_none() {
            self.run_until(Some(FATE_PATIENCE), |it| !it.client.is_holding()).await?;
        }
        // The script has seen these edits, and would build on a layout without them.
        if goes_on && self.client.set_aside() > 0 {
            self.catch_up(ASIDE_PATIENCE).await?;
            if let edits @ 1.. = self.client.set_aside() {
                self.answers.print(event::plain("set_aside", None).field("edits", &edits))?;
            }
        }
        if lacks_handover {
            self.client.doubt_renamed_ids();
            // The last edits of that one may be deposits, which show a moment after they are saved.
            self.catch_up(linger).await?;
        }
        let rest = loop {
            if self.rescue.is_done
                || std::mem::take(&mut self.wants_successor) && self.make_way(linger).await?
            {
                break Some(input);
            }
            if self.client.may_wait_for_turn()
                && !self.answers.is_full()
                && let Ok(line) = input.try_recv()
            {
                self.handle(line).await?;
                continue;
            }
            self.answers.flush()?;
            tokio::select! {
                biased;
                news = self.rescue.next(&mut self.client) => self.take(news?)?,
                line = input.recv(), if !self.answers.is_full() => match line {
                    Some(line) => self.handle(line).await?,
                    None => break None,
                },
            }
        };
        self.run_until(None, |session| !session.answers.is_holding()).await?;
        while let unsaved @ 1.. = self.client.unsaved()
            && self.online
            && rest.is_none()
            && self.run_until(Some(linger), |session| session.client.unsaved() < unsaved).await?
        {}
        self.client.tell_now();
        self.report_rest()?;
        self.answers.flush()?;
        let unsaved = self.client.unsaved();
        if unsaved > 0 {
            // With the edits that it has taken since.
            rescue::if_refused_by_another(&self.client, &self.refusal);
        }
        let owed = Owed {
            requests: self.requests.into_all(),
            withheld: self.withheld.0.into_iter().collect(),
            unconfirmed_names: self.unconfirmed_names.into_iter().collect(),
        };
        let rest = rest.map(|input| {
            let mut client = self.client.handover();
            client.starts_afresh = self.rescue.is_done;
            (Handover { client, owed, unanswered: self.unanswered }, input)
        });
        self.client.close().await?;
        Ok(Ended { unsaved, handed_back: self.handed_back, rest })
    }

    /// Says whether a newer program is installed. If so it waits for this run's verdicts.
    async fn make_way(&mut self, linger: Duration) -> Result<bool> {
        if !loft_node::installed_level().await.is_ok_and(|installed| installed > loft_wire::Level::own()) {
            return Ok(false);
        }
        self.catch_up(linger).await.map(|()| true)
    }

    /// Syncs, unless that takes long or no node serves this program.
    async fn catch_up(&mut self, limit: Duration) -> Result<()> {
        let wanted = self.client.request_sync_unasked();
        self.run_until(Some(limit), |session| session.synced >= wanted || session.wants_successor)
            .await
            .map(drop)
    }

    /// Reports events until `done`, and says whether that came within the limit.
    async fn run_until(&mut self, limit: Option<Duration>, done: impl Fn(&Self) -> bool) -> Result<bool> {
        let deadline = limit.and_then(|limit| Instant::now().checked_add(limit));
        while !done(self) {
            self.answers.flush()?;
            let next = self.rescue.next(&mut self.client);
            let news = match deadline {
                None => next.await,
                Some(deadline) => match timeout_at(deadline, next).await {
                    Ok(news) => news,
                    Err(_) => return Ok(false),
                },
            };
            self.take(news?)?;
        }
        Ok(true)
    }

    fn take(&mut self, news: News) -> Result<()> {
        match news {
            News::Event(event) => self.report_all(event),
            News::Rescued(line) => Ok(self.answers.print(line)?),
        }
    }

    async fn handle(&mut self, Line { text: line, id, command }: Line) -> Result<()> {
        let id = id.as_deref();
        let answer = match command {
            Err(error) => event::malformed(&error, id),
            Ok(Command::Make(making)) => {
                match self.client.foreseeing(&self.foreseen.keeps, |it| making.make(it)) {
                    Ok((applied, copies)) => return self.answer_applied(applied, copies, id),
                    Err(refusal) => event::refused(&refusal, id),
                }
            }
            Ok(Command::Freezes) => {
                loft_formats::with_freezes(event::plain("freezes", id), self.client.layout())
            }
            Ok(Command::Inbox) => {
                let entries = Vec::from_iter(self.client.inbox().iter().map(|report| {
                    self.describe(report, ObjectWriter::default().field("kind", report.kind())).finish()
                }));
                let late = self.client.late_branches().map(|it| it.entry()).collect();
                let entries =
                    [late, self.client.mentions().iter().map(Mention::entry).collect(), entries].concat();
                let breach =
                    |it| loft_formats::with_breaches(ObjectWriter::default().field("kind", "breach"), it);
                let entries = Vec::from_iter(
                    self.client.own_freezes().filter_map(breach).map(ObjectWriter::finish).chain(entries),
                );
                event::plain("inbox", id).raw("entries", &format!("[{}]", entries.join(",")))
            }
            Ok(Command::Get(attributes)) => event::values_from(
                attributes.iter().zip(self.client.get_from(|it| self.foreseen.over(it), &attributes)),
                id,
            ),
            Ok(Command::Digest) => event::digest(&self.shown().digest(), id),
            Ok(Command::BadQuery(error)) => event::bad_query(&error, id),
            Ok(Command::Find(query)) => event::found(&self.shown(), &query, id),
            Ok(Command::Problems(query)) => {
                let layout = &*self.shown();
                let found = query.as_ref().map_or_else(|| layout.problems(), |it| it.problems(layout));
                event::problems_of(layout, found, query.as_ref(), usize::MAX, id)
            }
            Ok(Command::Export(path, query)) => {
                let write = |file: &File| match &query {
                    None => loft_formats::write_layout(&self.shown(), BufWriter::new(file)),
                    part => export(&self.shown(), Format::Jsonl, part.as_ref(), file).map(drop),
                };
                match loft_durable::write_over(path.as_ref(), write) {
                    Ok(()) => event::plain("exported", id),
                    Err(error) => event::plain("refused", id)
                        .field("reason", "file")
                        .field("message", &format!("cannot write {path}: {error}")),
                }
            }
            // It would wait for ever, since `online` would wait behind it.
            Ok(Command::Sync { timeout_us: None, .. }) if !self.online => {
                event::plain("timeout", id).field("message", "an offline copy cannot sync")
            }
            Ok(Command::Sync { timeout_us, without }) => {
                let limit = timeout_us.map(|timeout_us| Duration::from_micros(timeout_us.max(0) as u64));
                let without = Without { sites: without, is_of_a_script: true };
                let outcome = match without.sites.is_empty() {
                    true => self.sync(&without, limit).await?.then(|| Ok(Absence::default())),
                    false => self.sync_without(&without, limit).await?,
                };
                match outcome {
                    None if self.rescue.is_done => {
                        self.unanswered = line.ok();
                        return Ok(());
                    }
                    None => event::plain("timeout", id),
                    Some(Err(error)) => event::plain("refused", id)
                        .field("reason", "without")
                        .field("message", &format!("{error:#}")),
                    Some(Ok(absence)) => {
                        self.client.store_copy().await?;
                        absence.add_to(event::plain("synced", id))
                    }
                }
            }
            Ok(Command::SetOnline(online)) => {
                self.online = online;
                self.client.set_online(online);
                self.rescue.set_online(&self.client, online);
                event::plain(if online { "online" } else { "offline" }, id)
            }
        };
        Ok(self.answers.print(answer)?)
    }

    /// Says whether it has ended within the limit.
    async fn sync(&mut self, without: &Without, limit: Option<Duration>) -> Result<bool> {
        let (wanted, (cluster, site)) = (self.client.request_sync(), self.client.whereabouts());
        let is_online = self.online;
        let remote =
            async move { if is_online { Remote::open(cluster, Some(site)).await.ok() } else { None } };
        without
            .explaining_by(remote, self.run_until(limit, |it| it.synced >= wanted || it.rescue.is_done))
            .await?;
        Ok(self.synced >= wanted)
    }

    /// Gives nothing if the limit comes first, and else what the copy lacks, or why it cannot do without that.
    async fn sync_without(
        &mut self,
        without: &Without,
        limit: Option<Duration>,
    ) -> Result<Option<Result<Absence>>> {
        let deadline = limit.and_then(|limit| Instant::now().checked_add(limit));
        while self
            .look_until(deadline, |it| it.online && it.client.unsaved() == 0 || it.rescue.is_done)
            .await?
            && !self.rescue.is_done
        {
            let (cluster, site) = self.client.whereabouts();
            let asking = tokio::spawn(without::ask(cluster, site, without.clone()));
            if !self.look_until(deadline, |_| asking.is_finished()).await? {
                asking.abort();
                break;
            }
            let Goal { vector, keeps, absence } = match asking.await? {
                Ok(goal) => goal,
                Err(error) if is_passing(&error) => {
                    self.run_until(Some(RETRY_PAUSE), |_| false).await?;
                    continue;
                }
                Err(error) => return Ok(Some(Err(error))),
            };
            let soon = deadline.into_iter().chain([Instant::now() + GOAL_PATIENCE]).min();
            if self.look_until(soon, |it| it.client.vector().covers(&vector)).await? {
                let until_sync = if keeps.is_empty() { 0 } else { self.client.request_sync_unasked() };
                self.foreseen = Foreseen { keeps, until_sync };
                return Ok(Some(Ok(absence)));
            }
        }
        Ok(None)
    }

    /// As [`run_until`](Self::run_until), for something that no event tells of.
    async fn look_until(&mut self, deadline: Option<Instant>, done: impl Fn(&Self) -> bool) -> Result<bool> {
        while deadline.is_none_or(|it| Instant::now() < it) {
            if self.run_until(Some(LOOK_INTERVAL), &done).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What reads go by.
    fn shown(&self) -> Cow<'_, Layout> {
        self.foreseen.over(self.client.layout())
    }

    fn answer_applied(&mut self, applied: Applied, copies: Option<Copies>, id: Option<&str>) -> Result<()> {
        self.requests.note(&applied, id);
        let Applied { ticket, left_out, held, .. } = applied;
        let [left_out, held] = [left_out, held].map(|it| (!it.is_empty()).then_some(it));
        let answer = event::plain("applied", id).optional("left_out", left_out).optional("held", held);
        Ok(self.answers.print_once_stored(ticket, answer.optional("copies", copies))?)
    }

    fn describe(&mut self, report: &Report, object: ObjectWriter) -> ObjectWriter {
        report.write(object, Some(&self.client.restoration(report)))
    }

    fn report_all(&mut self, first: Event) -> Result<()> {
        self.report(first)?;
        self.report_rest()
    }

    fn report_rest(&mut self) -> Result<()> {
        while let Some(event) = self.client.try_next() {
            self.report(event)?;
        }
        Ok(())
    }

    fn report(&mut self, event: Event) -> std::io::Result<()> {
        self.rescue.hear(&self.client, &event);
        for lines in self.withheld.take_due(self.client.layout()) {
            lines.lines().try_for_each(|line| self.answers.print_line(line.into()))?;
        }
        self.wants_successor |=
            matches!(event, Event::Outdated | Event::Disconnected { permanent: true, .. });
        match event {
            Event::Outdated => eprintln!("loft: the cluster has been upgraded past this program"),
            Event::Stored { ticket } => self.answers.release(ticket)?,
            Event::Shelved { branch, outcome: Ok(ticket) } => {
                self.unasked.insert(ticket);
                branch.inspect(|name| {
                    eprintln!("loft: edits that cannot be sent are kept on the branch {name}")
                });
            }
            Event::Saved { ticket, .. } if self.unasked.remove(&ticket) => {}
            Event::Saved { ticket, writer, seq, is_elsewhere, is_unseen } => {
                let asked = self.requests.tell(ticket, (writer, seq), Outcome::Saved);
                if asked.as_ref().is_none_or(|it| it.told.is_none()) {
                    let saved = event::plain("saved", asked.as_ref().and_then(|it| it.id.as_deref()));
                    let saved = saved.optional("restored", asked.is_none().then_some(true));
                    let saved = saved.optional("elsewhere", is_elsewhere.then_some(true));
                    self.answers.print(saved.optional("unseen", is_unseen.then_some(true)))?;
                }
            }
            Event::Unconfirmed { ticket, edit } => {
                let asked = self.requests.tell(ticket, (edit.writer, edit.seq), Outcome::Unconfirmed);
                if asked.as_ref().is_none_or(|it| it.told != Some(Outcome::Unconfirmed)) {
                    self.handed_back += 1;
                    let restated = self.client.layout().restate(&edit, &mut self.unconfirmed_names);
                    self.answers
                        .print(event::unconfirmed(&restated, asked.and_then(|it| it.id).as_deref()))?;
                }
            }
            Event::Verdict { verdict, own } => {
                let own = self.client.has_rival(&verdict, own).then_some(own);
                let line = event::verdict(&verdict).optional("own", own).finish();
                if let Some(line) = self.withheld.keep(self.client.layout(), verdict.id, line) {
                    self.answers.print_line(line)?
                }
            }
            Event::Notice { report, ticket } => {
                let id = self.requests.id_of(ticket, report.own_op);
                let event = self.describe(&report, event::plain(report.kind(), id.as_deref()));
                self.answers.print(event)?
            }
            Event::Breach { freeze } => {
                let freeze = self.client.layout().freeze_with(freeze);
                if let Some(event) =
                    freeze.and_then(|it| loft_formats::with_breaches(event::plain("breach", None), it))
                {
                    self.answers.print(event)?
                }
            }
            Event::Withdrawn { entries } => {
                let entries = Vec::from_iter(entries.iter().map(Key::to_string));
                self.answers.print(event::plain("withdrawn", None).field("entries", &entries))?
            }
            Event::Belated { edits } => {
                let event = event::plain("belated", None).field("edits", &edits);
                self.answers.print(event.field("message", &Belated::message(edits)))?;
            }
            Event::Checked { matched: false } => self.answers.print(event::plain("mismatch", None))?,
            Event::Synced { id } => {
                self.synced = id;
                self.foreseen.keeps.retain(|_| id < self.foreseen.until_sync);
            }
            Event::Disconnected { server, cause, permanent: true } if self.refusal != cause => {
                eprintln!("loft: {} refused this client: {cause}", self.client.node(server).name);
                let is_signed_in =
                    cause == loft_wire::revocation::ARCHIVED || cause.ends_with("has the viewer role");
                let kind = if is_signed_in { "not_saving" } else { "signed_out" };
                let path = rescue::if_refused_by_another(&self.client, &cause);
                self.answers
                    .print(event::plain(kind, None).field("message", &cause).optional("path", path))?;
                (self.lost, self.refusal) = (true, cause);
            }
            Event::Disconnected { server, cause, .. }
                if rescue::is_foreign_certificate(&cause) && self.refusal != cause =>
            {
                eprintln!("loft: {} has another cluster's certificate", self.client.node(server).name);
                if let Some(path) = rescue::if_refused_by_another(&self.client, &cause) {
                    self.answers.print(
                        event::plain("not_saving", None).field("message", &cause).field("path", &path),
                    )?;
                }
                (self.lost, self.refusal) = (true, cause);
            }
            Event::Disconnected { server, cause, .. } if self.online && !self.lost => {
                self.lost = true;
                eprintln!("loft: left {}: {cause}", self.client.node(server).name);
            }
            Event::Connected { server } if std::mem::take(&mut self.lost) => {
                if rescue::is_foreign_certificate(&self.refusal) {
                    self.refusal.clear();
                }
                eprintln!("loft: connected to {}", self.client.node(server).name);
            }
            Event::NotSaving { cause } => {
                eprintln!("loft: edits are not being saved: {cause}");
                self.answers.print(event::plain("not_saving", None).field("message", &cause))?;
            }
            Event::Stranded => {
                eprintln!("loft: {}", loft_client::STRANDED);
                self.answers.print(event::plain("stranded", None))?;
            }
            Event::Fate { held, is_lost: false } => self.client.drop_held(&held),
            Event::Fate { held, is_lost: true } => {
                match Client::rescue_held(&held, self.rescue.dir.as_deref()) {
                    Ok(path) => {
                        self.answers.print(rescue::announce(&path))?;
                        self.answers.flush()?;
                        self.client.drop_held(&held);
                    }
                    Err(error) => eprintln!(
                        "loft: the cluster has lost edits that this folder showed. It holds them until a run can put them in a file: {error:#}"
                    ),
                }
            }
            Event::CutOff(true) => eprintln!("loft: the arbiter is out of reach; definitions stay pending"),
            Event::CutOff(false) => eprintln!("loft: the arbiter is in reach"),
            _ => {}
        }
        Ok(())
    }
}
