//! The driver: moves frames, journal writes and timers between a [`LocalCopy`] and the world.
//!
//! Everything waiting on the sockets is handed over before the copy advances, so a copy that has
//! fallen behind solves once for all of it, and never takes its own slowness for a silent server.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, Result, bail};
use futures_util::FutureExt;
use loft_authoring::Restoration;
use loft_branch::Branch;
use loft_cluster::{ClusterFile, Node};
use loft_copy::{Action, Applied, Config, Event, Held, LocalCopy, Owner, Report, SleepClock, Store};
use loft_editor::{Copies, Repeat, Repeated};
use loft_layout::{Correction, Layout, Reason, Refusal, Request, Verdict, Writer, WrittenBy};
use loft_link::Connector;
use loft_link::reqwest::{self, RequestBuilder, StatusCode};
use loft_settlement::lost::{Key, Thing, namesakes};
use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinHandle;
use tokio::time::{Instant, Sleep};

use crate::given::Given;
use crate::handover::Handover;
use crate::held::HeldCopies;
use crate::journal::Journal;
use crate::memos::Memos;
use crate::nodes::Nodes;
use crate::role::RoleNote;
use crate::socket::Socket;
use crate::stored::Stored;
use crate::upgrade::Upgrade;
use crate::{free_core, heavy, turn_to_open};

/// The most frames that are merged before a solve.
const MAX_FRAMES_PER_SOLVE: usize = 1024;
/// Requests that are already waiting may be made for this long between two turns of the copy.
const TURN: Duration = Duration::from_millis(1);
/// With so many edits unsaved, the servers set the pace, and making edits faster would only have them refused.
const HURRIED_EDITS: usize = 4096;
/// A copy that cannot keep up opens all the same.
const MAX_CATCHING_UP_SOLVES: usize = 64;

/// A large layout needs longer, so this doubles.
const FIRST_FETCH_PATIENCE: Duration = Duration::from_secs(20);
const PASSING: [StatusCode; 4] = [
    StatusCode::TOO_MANY_REQUESTS,
    StatusCode::BAD_GATEWAY,
    StatusCode::SERVICE_UNAVAILABLE,
    StatusCode::GATEWAY_TIMEOUT,
];
/// How often all servers are asked, each time after a sync, before their refusal stands.
const FETCH_ROUNDS: usize = 8;
const BRANCH_PATIENCE: Duration = Duration::from_secs(3);
const SYNC_PATIENCE: Duration = Duration::from_secs(3);
/// Longer than a copy pauses between two rounds of dialling.
const LOSS_PAUSE: Duration = Duration::from_secs(5);
const FETCH_PAUSE: Duration = Duration::from_millis(250);

/// How to open a [`Client`].
#[derive(Clone, Debug)]
pub struct Options {
    /// A folder that keeps unsaved edits and the layout across restarts. Only one client can use it at a time.
    pub dir: Option<PathBuf>,
    /// Whether to report each remote edit with [`Event::Applied`].
    pub report_applied: bool,
    /// Whether the [inbox](Client::inbox) is the user's, and not only that of this client and its folder.
    pub has_users_inbox: bool,
    /// The branch to read and edit, in place of the live layout.
    pub branch: Option<String>,
    /// Whether edits that cannot be sent are [kept on a branch](Event::Shelved).
    pub shelves: bool,
    /// Opening fails once every attempt to reach a server has failed for this long.
    pub open_timeout: Duration,
    /// The least time between background digest checks.
    pub check_interval: Duration,
    /// What the client that this one goes on for has [left](Client::handover). It had the same `dir`.
    pub handover: Option<Handover>,
}

impl Default for Options {
    fn default() -> Self {
        Options {
            dir: None,
            report_applied: false,
            has_users_inbox: false,
            branch: None,
            shelves: false,
            open_timeout: Duration::from_secs(60),
            check_interval: Duration::from_micros(Config::CHECK_INTERVAL_US),
            handover: None,
        }
    }
}

struct Folder {
    journal: Journal,
    stored: Option<Stored>,
}

/// One full copy. It keeps up with the cluster only while [`next`](Client::next) is being awaited.
pub struct Client {
    copy: LocalCopy,
    nodes: Nodes,
    connector: Connector,
    sockets: Vec<Socket>,
    /// Here while idle, and inside `storing` while it writes.
    folder: Option<Folder>,
    /// It also says whether it has changed the journal.
    storing: Option<JoinHandle<Result<(Folder, bool)>>>,
    /// The changes to the folder that wait for that.
    unstored: Vec<Action>,
    memos: Option<Memos>,
    upgrade: Option<Upgrade>,
    given: Given,
    epoch: Instant,
    timer: Pin<Box<Sleep>>,
    /// The copy has input that it has not advanced past.
    has_input: bool,
    /// When the sockets were last written and read.
    polled: Instant,
    /// The node of the last connection.
    in_use: usize,
    opened_apart: Option<SystemTime>,
    saved_before_opening: Vec<Event>,
    held: Option<HeldCopies>,
    role: Option<RoleNote>,
}

impl Client {
    /// Connects to a relay or server of `site`, or of another if none there can serve, and returns once the layout is open.
    /// If no node serves, or one lacks edits that the folder's runs have saved, that is the one in its folder.
    pub async fn open(cluster: &ClusterFile, site: &str, options: Options) -> Result<Client> {
        let insists = options.handover.as_ref().is_none_or(|it| !it.starts_afresh);
        // A running client outlasts its site's abandonment.
        let is_gone = !insists && cluster.nodes.iter().all(|it| it.site != site);
        let site = cluster.servers().next().filter(|_| is_gone).map_or(site, |it| &it.site);
        let mut client = Self::open_live(cluster, site, &options, insists).await?;
        // What the cluster lacks even after a sync, it has lost. One that goes on for another keeps that all the same, as the other would.
        if options.handover.is_none()
            && client.copy.opened_ahead()
            && can_sites_sync(&client.connector, cluster, site).await
        {
            client.close().await?;
            client = Self::open_live(cluster, site, &options, false).await?;
        }
        if let Some(name) = &options.branch {
            client.await_branch(name).await?;
            client.copy.go_to_branch(client.now_us(), Some(name))?;
        }
        Ok(client)
    }

    async fn open_live(
        cluster: &ClusterFile,
        site: &str,
        options: &Options,
        insists: bool,
    ) -> Result<Client> {
        let (mut nodes, relays) = cluster.ways_in(site)?;
        let near = nodes.len();
        nodes.extend(cluster.servers().filter(|server| server.site != site).cloned());
        let mut config = Config::new(&cluster.layout, &cluster.secret, nodes.len(), rand::random());
        (config.relays, config.far) = (relays, nodes.len() - near);
        config.journal = options.dir.is_some();
        config.report_applied = options.report_applied;
        config.shelves = options.shelves;
        config.has_users_inbox = options.has_users_inbox;
        config.check_interval_us = options.check_interval.as_micros().try_into().unwrap_or(u64::MAX);
        let mut held = None;
        let (folder, memos, copy) = match &options.dir {
            Some(dir) => {
                let cluster = &crate::names::as_confirmed(dir, cluster).await?;
                let owner = Owner::new(&cluster.cluster, &cluster.layout, &cluster.secret);
                let (journal, restored) = heavy(|| Journal::open(dir, cluster)).await?;
                let (stored, layout) =
                    heavy(|| Stored::open_for_run(dir, cluster)).await.with_context(|| {
                        format!("{} has another user's layout, and cannot hold that", dir.display())
                    })?;
                let memos = Memos::open(dir)?;
                // One that starts afresh has just put all that is stored in a file.
                let is_filed = options.handover.as_ref().is_some_and(|it| it.starts_afresh);
                let ended = Vec::from_iter(layout.iter().filter(|_| is_filed).map(|it| it.name()));
                let mut copy = LocalCopy::resume(config, restored, (owner, layout), 0);
                let held = held.insert(HeldCopies::of(dir, owner));
                copy.iter_mut().for_each(|copy| copy.hold(held.read(), ended.clone()));
                copy.iter_mut().filter(|_| insists).for_each(|copy| copy.insist_on(memos.noted()));
                (Some(Folder { journal, stored: Some(stored) }), Some(memos), copy)
            }
            None => {
                let records = options.handover.as_ref().map_or(Ok(Vec::new()), Handover::records)?;
                (None, None, LocalCopy::new(config, records, 0))
            }
        };
        let epoch = Instant::now();
        let mut copy = copy.context("the client folder holds an unreadable edit")?;
        let role = options.dir.as_ref().map(|dir| RoleNote::recall(dir, &cluster.secret, &mut copy));
        let nodes = Nodes::new(nodes, cluster.version());
        copy.name_nodes(nodes.names());
        let mut client = Client {
            copy,
            nodes,
            connector: Connector::new(cluster)?,
            sockets: Vec::new(),
            folder,
            storing: None,
            unstored: Vec::new(),
            memos,
            upgrade: None,
            given: Given::default(),
            epoch,
            timer: Box::pin(tokio::time::sleep_until(epoch)),
            has_input: true,
            polled: epoch,
            in_use: 0,
            opened_apart: None,
            saved_before_opening: Vec::new(),
            held,
            role,
        };
        client.wait_until_ready(site, options.open_timeout).await?;
        if let Some((dir, memos)) = options.dir.as_ref().zip(client.memos.as_mut()) {
            client.upgrade = Upgrade::read(dir, client.copy.layout())?;
            client.upgrade.iter().try_for_each(|upgrade| memos.add(&upgrade.memos))?;
            client.copy.recall(memos.noted());
            client.given.recall(memos.noted());
            client.has_input = true;
        }
        if let Some(Handover { memos, given, .. }) = &options.handover {
            client.memos.is_none().then(|| client.copy.recall(memos));
            (client.given, client.has_input) = (given.clone(), true);
        }
        Ok(client)
    }

    /// What another client needs to go on in place of this one. Take every event first, and [`close`](Self::close) it next.
    pub fn handover(&self) -> Handover {
        Handover::of(&self.copy, &self.given, self.memos.is_some())
    }

    /// For a copy that is [stranded](Event::Stranded). Ends a while after every site has answered: if no node has served the
    /// copy by then, the cluster has lost edits that it shows.
    pub fn until_all_have_answered(&self) -> impl Future<Output = ()> + use<> {
        let connector = self.connector.clone();
        async move {
            // Its own site may be the one that is lost.
            for server in Vec::from_iter(connector.cluster().servers()).into_iter().cycle() {
                let has_answer = can_sites_sync(&connector, connector.cluster(), &server.site).await;
                tokio::time::sleep(if has_answer { LOSS_PAUSE } else { FETCH_PAUSE }).await;
                if has_answer {
                    return;
                }
            }
        }
    }

    /// Writes all that it shows to a new layout file, in a folder or else the current one.
    pub fn rescue(&self, dir: Option<&Path>) -> Result<PathBuf> {
        write_rescue(self.layout(), dir, &format!("{:012x}", self.copy.writer().get()))
    }

    /// The same in the current folder, for a client with none of its own, unless stored copies are forbidden.
    pub fn rescue_unstored(&self) -> Result<Option<PathBuf>> {
        let held = self.memos.is_none().then(|| self.copy.as_held()).flatten();
        held.map(|it| Self::rescue_held(&it, None)).transpose()
    }

    /// The same for a held copy, whose [fate](Event::Fate) is that it has lost edits.
    pub fn rescue_held(held: &Held, dir: Option<&Path>) -> Result<PathBuf> {
        write_rescue(&held.layout().context("it is damaged")?, dir, held.name())
    }

    /// Whether the folder holds what an earlier run showed, and the [fate](Event::Fate) of that is not yet known.
    pub fn is_holding(&self) -> bool {
        self.copy.is_holding()
    }

    /// Takes a held copy out of the folder. Until then, every run hears of its fate.
    pub fn drop_held(&self, held: &Held) {
        self.held.iter().for_each(|it| it.remove(held));
    }

    /// An [`Event::Saved`] for each restored edit that a server had already. No other event tells of those.
    pub fn take_saved_before_opening(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.saved_before_opening)
    }

    /// For one that goes on for a client which left no [`Handover`]. Until the next sync, it refuses an id that something of its
    /// user's has lost to a colleague, and reads that as missing.
    pub fn doubt_renamed_ids(&mut self) {
        self.given.doubt();
    }

    /// Applies and solves an edit here. It is stored and sent during the next [`next`](Client::next).
    ///
    /// An id that this client gave, and that has gone to a colleague, goes on meaning its own shape, constraint or check
    /// until an edit has used the new id, or a sync has ended after the [notice](Event::Notice).
    pub fn edit(&mut self, request: &Request) -> Result<Applied, Refusal> {
        self.given.check(&self.copy, request)?;
        let meant = self.given.meant(&self.copy, request);
        self.edit_as_shown(meant.as_ref().unwrap_or(request))
    }

    /// The same, with every id meaning whatever shows it now.
    pub fn edit_as_shown(&mut self, request: &Request) -> Result<Applied, Refusal> {
        self.has_input = true;
        self.copy.handle_sleep_clock(uptime());
        let applied = match self.copy.edit_branch(self.now_us(), request, None).transpose()? {
            Some((_, held)) => {
                Applied { held, ..self.copy.post_step(self.now_us()).expect("the edit has opened a step")? }
            }
            None => self.copy.edit(self.now_us(), request)?,
        };
        self.memos.iter_mut().for_each(|memos| memos.note_edit(applied.ticket));
        Ok(applied)
    }

    /// Makes an edit as if the layout had some keeps which no ruling has given yet.
    pub fn foreseeing<T>(&mut self, keeps: &[Correction], edit: impl FnOnce(&mut Self) -> T) -> T {
        let loan = self.copy.shown_to_rehearse().borrow_keeps(keeps);
        let outcome = edit(self);
        self.copy.shown_to_rehearse().return_keeps(loan);
        outcome
    }

    /// Makes copies of some shapes at a pitch, as one edit. An id means what it would in an [`edit`](Self::edit).
    pub fn repeat(&mut self, mut repeat: Repeat) -> Result<(Applied, Copies), Refusal> {
        let naming = Request::Move { shapes: repeat.shapes.clone(), dx: 0, dy: 0 };
        self.given.check(&self.copy, &naming)?;
        if let Some(Request::Move { shapes, .. }) = self.given.meant(&self.copy, &naming) {
            repeat.shapes = shapes;
        }
        let Repeated { request, copies, left_out } = repeat.work_out(self.layout(), rand::random())?;
        let mut applied = self.edit_as_shown(&request)?;
        applied.left_out.extend(left_out);
        Ok((applied, copies))
    }

    /// The values of some attributes, with `None` for what is missing. An id means what it would in an [`edit`](Self::edit).
    pub fn get(&mut self, attributes: &[String]) -> Vec<Option<loft_layout::Value>> {
        self.get_from(|layout| Cow::Borrowed(layout), attributes)
    }

    /// The same, from what `view` makes of the layout.
    pub fn get_from(
        &mut self,
        view: impl FnOnce(&Layout) -> Cow<Layout>,
        attributes: &[String],
    ) -> Vec<Option<loft_layout::Value>> {
        let (meant, layout) = (self.given.meant_attributes(&self.copy, attributes), view(self.layout()));
        meant.iter().map(|name| layout.get(name).filter(|_| !self.given.doubts(&self.copy, name))).collect()
    }

    /// What the layout holds of the feed, in compact form.
    pub fn vector(&self) -> &loft_wire::Vector {
        self.copy.vector()
    }

    /// Its cluster, and the site of the node that it last used.
    pub fn whereabouts(&self) -> (ClusterFile, String) {
        (self.connector.cluster().clone(), self.node(self.in_use).site.clone())
    }

    /// Whether this client and a colleague have each defined a constraint with a verdict's id, so that the id alone does not
    /// say whose verdict it is.
    pub fn has_rival(&self, verdict: &Verdict, is_own: bool) -> bool {
        let (layout, name) = (self.layout(), &verdict.constraint);
        let namesakes = namesakes(layout, Thing::Constraint, name).into_iter().map(|(id, _)| id);
        let rejected = layout.rejections_of(self.copy.writers().filter(|_| !is_own));
        let rejected = rejected.filter(|it| it.constraint == *name).map(|it| it.id);
        let mut rivals =
            layout.constraint(name).map(|it| it.id()).into_iter().chain(namesakes).chain(rejected);
        rivals.any(|id| id != verdict.id && self.copy.is_own(id.writer()) != is_own)
    }

    /// The open entries of the inbox, oldest first. It has all that were recorded before the last sync.
    pub fn inbox(&self) -> Vec<Report> {
        self.copy.inbox()
    }

    /// The comments that mention this client's user, newest first.
    pub fn mentions(&self) -> Vec<loft_comments::Mention> {
        crate::mentions::all(&self.copy)
    }

    /// The freezes of this client's user.
    pub fn own_freezes(&self) -> impl Iterator<Item = loft_layout::FreezeView<'_>> {
        self.copy.own_freezes()
    }

    /// The branches that late work has opened again, if this client's user did that work or had ended them.
    pub fn late_branches(&self) -> impl Iterator<Item = loft_branch::Late<'_>> {
        self.copy.late_branches()
    }

    /// The edit that would bring a report's work back now.
    pub fn restoration(&mut self, report: &Report) -> Restoration {
        self.copy.restore(&report.pieces)
    }

    /// Makes the edit that takes some entries, and some threads' mentions, out of the inbox. Entries that are not open are passed over.
    pub fn dismiss(&mut self, entries: &[Key], threads: &[String]) -> Result<Applied, Refusal> {
        let reports = self.copy.reports(entries);
        let mentions = crate::mentions::dismissals(&self.copy, threads)?;
        self.edit_as_shown(&Request::Batch(
            reports.iter().flat_map(LocalCopy::dismissal).chain(mentions).collect(),
        ))
    }

    /// Makes the edit that brings back what it can of some entries' work, and says why each other part is left out. An entry
    /// whose work is back is closed for both people.
    pub fn restore(&mut self, entries: &[Key]) -> Result<(Applied, Vec<String>), Refusal> {
        let reports = self.copy.reports(entries);
        let open =
            BTreeSet::from_iter(reports.iter().filter(|it| !it.pieces.is_empty()).flat_map(|it| &it.keys));
        if let Some(key) = entries.iter().find(|key| !open.contains(key)) {
            return Err(Refusal::new(Reason::Unknown, format!("the inbox has no work to restore as {key}")));
        }
        let pieces = Vec::from_iter(reports.iter().flat_map(|it| it.pieces.iter().cloned()));
        let Restoration { requests, later, mut left_out, .. } = self.copy.restore(&pieces);
        let waiting = later.iter().filter_map(Request::stated);
        left_out.extend(waiting.map(|(id, _)| format!("{id} names a shape that is still deleted")));
        Ok((self.edit_as_shown(&Request::Batch(requests))?, left_out))
    }

    /// Runs the copy until something happens. It is cancel-safe, and fails only if the client folder does.
    /// Pass on the events so far first: a later run does not repeat their notices.
    pub async fn next(&mut self) -> Result<Event> {
        loop {
            if let Some(event) = self.try_next() {
                return Ok(event);
            }
            self.memos.iter_mut().try_for_each(Memos::note_told)?;
            self.upgrade.take().map(Upgrade::finish).transpose()?;
            self.step().await?;
        }
    }

    /// Whether a request that is already waiting may be made before [`next`](Self::next) is awaited again. A burst of edits
    /// then goes out in a message each millisecond, and not in one for each.
    pub fn may_wait_for_turn(&self) -> bool {
        self.polled.elapsed() < TURN && self.unsaved() < HURRIED_EDITS
    }

    /// Like [`next`](Client::next), but fails where waiting is pointless, as when the token has expired.
    pub async fn next_unless_refused(&mut self) -> Result<Event> {
        match self.next().await? {
            Event::Disconnected { server, cause, permanent: true } => {
                bail!("{} refused this client: {cause}", self.node(server).name)
            }
            event => Ok(event),
        }
    }

    /// The next event that has already happened.
    pub fn try_next(&mut self) -> Option<Event> {
        let event = loop {
            let untold = self.upgrade.as_mut().and_then(|upgrade| upgrade.untold.pop_front());
            let event = untold.or_else(|| self.copy.poll_event())?;
            self.memos.iter_mut().for_each(|memos| memos.hear(&event));
            match event {
                Event::Memo(_) => {}
                Event::Nodes(list) => {
                    if let Some([relays, servers, far]) = self.nodes.learn(&list) {
                        self.copy.name_nodes(self.nodes.names());
                        self.copy.set_nodes(self.now_us(), &relays, &servers, &far);
                        self.has_input = true;
                    }
                }
                event => break event,
            }
        };
        self.given.hear(&event);
        self.role.iter_mut().for_each(|role| role.follow(&self.copy));
        if let Event::Connected { server } = event {
            self.in_use = server;
        }
        if let Event::Disconnected { cause, .. } = &event
            && loft_wire::revocation::erases_copy(cause, self.copy.unsaved() > 0)
        {
            self.copy.stop_keeping();
            self.has_input = true;
        }
        if matches!(event, Event::Checked { matched: false }) {
            tracing::error!(
                "this copy's digest differs from its server's; reloading, with unsaved edits kept"
            );
        }
        Some(event)
    }

    /// Asks for [`Event::Synced`] with the returned id, or a later one.
    pub fn request_sync(&mut self) -> u64 {
        let id = self.request_sync_unasked();
        *self.given.sync.insert(id)
    }

    /// The same, for a sync that whoever gives the [edits](Self::edit) does not know of. Their ids keep their meanings.
    pub fn request_sync_unasked(&mut self) -> u64 {
        self.has_input = true;
        self.copy.sync()
    }

    /// Waits until this copy's edits are saved, and it has all that any site had saved, with its
    /// verdicts and corrections. Events meanwhile are dropped, and it fails if one hands an edit back.
    pub async fn sync(&mut self) -> Result<()> {
        let wanted = self.request_sync();
        loop {
            match self.next_unless_refused().await? {
                Event::Synced { id } if id >= wanted => return Ok(()),
                Event::Unconfirmed { .. } => bail!("an edit of this client is not known to be saved"),
                _ => {}
            }
        }
    }

    /// [Syncs](Self::sync), and gives a layout that a server has just checked against its settled one. This copy's own came from a
    /// snapshot that nobody had checked. It fails if that server's is damaged, or if no server can give one.
    pub async fn checked_layout(&mut self) -> Result<Layout> {
        let (mut patience, mut rounds) = (FIRST_FETCH_PATIENCE, 0);
        loop {
            self.sync().await?;
            let request = self.connector.at(&self.node(self.in_use).address).get("snapshot");
            match fetch(request.timeout(patience)).await? {
                Ok(snapshot) => return Ok(heavy(|| Layout::load(&snapshot)).await?),
                Err(cause) if cause.is_timeout() => patience *= 2,
                Err(cause) if cause.status() == Some(StatusCode::SERVICE_UNAVAILABLE) => {
                    rounds += 1;
                    match self.snapshot_from_any_server().await {
                        Ok(snapshot) => return Ok(heavy(|| Layout::load(&snapshot)).await?),
                        Err(error) if rounds == FETCH_ROUNDS => return Err(error.context(cause)),
                        Err(_) => tokio::time::sleep(FETCH_PAUSE).await,
                    }
                }
                Err(_) => tokio::time::sleep(FETCH_PAUSE).await,
            }
        }
    }

    async fn snapshot_from_any_server(&self) -> Result<Vec<u8>> {
        Ok(self.connector.call(None, |node| node.get("snapshot")).await?.bytes().await?.into())
    }

    /// Offline, a client has no connection and goes on taking edits.
    pub fn set_online(&mut self, online: bool) {
        self.copy.set_online(online);
        self.has_input = true;
        self.act();
    }

    /// Has [`try_next`](Client::try_next) give the provisional notices that were waiting for the servers' word.
    pub fn tell_now(&mut self) {
        self.copy.tell_now(self.now_us());
    }

    /// Waits until the stored copy has all that is saved of what this one shows. Events meanwhile are kept.
    pub async fn store_copy(&mut self) -> Result<()> {
        self.copy.keep_at_once();
        self.has_input = true;
        while self.has_input || self.storing.is_some() {
            self.step().await?;
        }
        Ok(())
    }

    /// Disconnects, and leaves the client folder with every unsaved edit, or empty if there is none. The notices among the
    /// events that have not been taken are left for a later run.
    pub async fn close(mut self) -> Result<()> {
        self.upgrade.take_if(|it| it.untold.is_empty()).map(Upgrade::finish).transpose()?;
        self.copy.set_online(false);
        self.copy.tidy_journal();
        self.store_copy().await?;
        let outcome = self.memos.take().map_or(Ok(()), |memos| memos.close(&self.copy));
        if let Some(stored) = self.folder.as_mut().and_then(|folder| folder.stored.take()) {
            drop(self.copy);
            tokio::task::spawn_blocking(|| stored.close()).await?;
        }
        outcome
    }

    /// The layout, solved, with its [branch](Options::branch) on top.
    pub fn layout(&self) -> &Layout {
        self.copy.shown()
    }

    /// If the layout was opened from the folder alone, when that was last brought up to date.
    pub fn opened_apart(&self) -> Option<SystemTime> {
        self.opened_apart
    }

    /// How many own edits are not yet saved.
    pub fn unsaved(&self) -> usize {
        self.copy.unsaved()
    }

    pub(crate) fn awaits_verdicts(&self) -> bool {
        self.copy.awaits_verdicts()
    }

    pub(crate) fn is_depositing(&self) -> bool {
        self.copy.is_depositing()
    }

    /// How many of those are [set aside](Event::SetAside).
    pub fn set_aside(&self) -> usize {
        self.copy.edits_aside()
    }

    /// Whether its server may lack edits that it had saved, and then so may this copy.
    pub fn is_unvouched(&self) -> bool {
        self.copy.is_unvouched()
    }

    /// The level that the cluster is known to have reached.
    pub fn level(&self) -> loft_wire::Level {
        self.copy.level()
    }

    /// The writer of the latest own edit.
    pub fn writer(&self) -> Writer {
        self.copy.writer()
    }

    /// The node that an event's `server` stands for.
    pub fn node(&self, server: usize) -> &Node {
        self.nodes.get(server)
    }

    async fn wait_until_ready(&mut self, site: &str, timeout: Duration) -> Result<()> {
        let mut warned = false;
        loop {
            match self.next().await? {
                Event::Ready => return Ok(()),
                saved @ Event::Saved { .. } => self.saved_before_opening.push(saved),
                Event::OpensApart { stored_us } => {
                    tracing::warn!("no server is in reach, so the layout is opened from the client folder");
                    self.opened_apart = Some(SystemTime::UNIX_EPOCH + Duration::from_micros(stored_us));
                }
                Event::SetAside { edits } if self.copy.is_viewer() => tracing::warn!(
                    "{edits} unsaved edits need the editor role. They are kept, out of sight, and are sent once you have that."
                ),
                Event::SetAside { edits } => tracing::warn!("{}", loft_copy::set_aside_message(edits)),
                Event::Disconnected { server, cause, permanent } => {
                    let Node { name, address, .. } = self.node(server);
                    let waited = self.epoch.elapsed();
                    if permanent
                        && self.memos.is_some()
                        && loft_wire::revocation::may_be_another_cluster(&cause)
                    {
                        bail!(
                            "{name} at {address} refused this client: {cause}. Open its folder with a new cluster file or token: after a restore, that puts all that it showed in a file"
                        );
                    } else if permanent {
                        bail!("{name} at {address} refused this client: {cause}");
                    } else if waited >= timeout {
                        bail!(
                            "no server of site {site} opened the layout in {timeout:?}; {name} at {address}: {cause}"
                        );
                    } else if waited >= Duration::from_secs(2) && !std::mem::replace(&mut warned, true) {
                        tracing::warn!("waiting for a server of site {site}; {name} at {address}: {cause}");
                    }
                }
                _ => {}
            }
        }
    }

    /// A branch that is not here may be on its way from another site. Events meanwhile are kept.
    async fn await_branch(&mut self, name: &str) -> Result<()> {
        let arrival = async {
            while !Branch::of(self.copy.layout(), name).is_open() {
                self.step().await?;
            }
            Ok(())
        };
        tokio::time::timeout(BRANCH_PATIENCE, arrival).await.unwrap_or(Ok(()))
    }

    /// Takes in what has arrived while the layout was loading, and waits for nothing more. Its events are kept.
    pub async fn catch_up(&mut self) -> Result<()> {
        for _ in 0..MAX_CATCHING_UP_SOLVES {
            tokio::task::yield_now().await;
            if poll_fn(|context| Poll::Ready(self.poll_news(context))).await?.is_pending() {
                break;
            }
            self.step().await?;
        }
        Ok(())
    }

    /// Waits for input or the timer, and advances the copy once.
    async fn step(&mut self) -> Result<()> {
        if !self.has_input && self.copy.passed().is_some() {
            // A timer would sleep for up to a millisecond between two slices.
            tokio::task::yield_now().await;
            _ = poll_fn(|context| Poll::Ready(self.poll_news(context))).await?;
        } else if !self.has_input && !self.copy.has_patch_waiting() {
            poll_fn(|context| self.poll_input(context)).await?;
        }
        if self.memos.is_some() {
            self.copy.handle_sleep_clock(uptime());
            self.copy.handle_date(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
        }
        if self.copy.has_patch_waiting() {
            tokio::select! {
                biased;
                _core = free_core() => tokio::task::block_in_place(|| self.copy.advance(self.now_us())),
                input = poll_fn(|context| self.poll_news(context)) => {
                    input?;
                    if !self.copy.has_patch_waiting() {
                        // The connection has failed, and the next step must act on that.
                        return Ok(());
                    }
                    self.copy.save_meanwhile(self.now_us());
                }
            }
        } else if self.copy.has_heavy_work(self.now_us()) {
            let _turn = if self.copy.is_ready() { None } else { Some(turn_to_open().await) };
            heavy(|| self.advance()).await;
        } else {
            self.advance();
        }
        self.has_input = false;
        self.act();
        Ok(())
    }

    fn advance(&mut self) {
        if self.has_input { self.copy.advance(self.now_us()) } else { self.copy.handle_timer(self.now_us()) }
    }

    fn poll_input(&mut self, context: &mut Context) -> Poll<Result<()>> {
        if let Poll::Ready(news) = self.poll_news(context) {
            return Poll::Ready(news);
        }
        let Some(timer_us) = self.copy.next_timer() else { return Poll::Pending };
        self.timer.as_mut().reset(self.epoch + Duration::from_micros(timer_us));
        self.timer.poll_unpin(context).map(Ok)
    }

    /// Any input but the timer.
    fn poll_news(&mut self, context: &mut Context) -> Poll<Result<()>> {
        self.polled = Instant::now();
        if let Some(Poll::Ready(stored)) = self.storing.as_mut().map(|storing| storing.poll_unpin(context)) {
            self.storing = None;
            let (folder, has_changed_journal) = stored??;
            self.folder = Some(folder);
            if has_changed_journal {
                self.copy.handle_stored();
            }
            self.has_input = true;
        }
        self.sockets.retain_mut(|socket| {
            for _ in 0..MAX_FRAMES_PER_SOLVE {
                let Poll::Ready(frame) = socket.poll_frame(context) else { break };
                self.has_input = true;
                match frame {
                    Ok(frame) => {
                        self.copy.handle_sleep_clock(uptime());
                        self.copy.handle_frame(self.epoch.elapsed().as_micros() as u64, socket.link, &frame)
                    }
                    Err(error) => {
                        self.copy.handle_closed(socket.link, &error.to_string());
                        return false;
                    }
                }
            }
            true
        });
        if self.has_input { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    fn act(&mut self) {
        while let Some(action) = self.copy.poll_action() {
            match action {
                Action::Connect { link, server, hello } => {
                    let address = self.node(server).address.clone();
                    self.sockets.push(Socket::dial(link, self.connector.clone(), address, hello));
                }
                Action::Send { link, frame } => {
                    if let Some(socket) = self.sockets.iter_mut().find(|it| it.link == link) {
                        socket.send(frame);
                    }
                }
                Action::Close { link } => self.sockets.retain(|it| it.link != link),
                Action::Store(_) | Action::Keep(_) => self.unstored.push(action),
            }
        }
        if let Some(folder) = self.folder.take_if(|_| !self.unstored.is_empty()) {
            self.store(folder);
        }
    }

    fn store(&mut self, Folder { mut journal, mut stored }: Folder) {
        let changes = std::mem::take(&mut self.unstored);
        let drops_edits = changes.iter().any(|it| matches!(it, Action::Store(Store::Replace(_))));
        let memos = self.memos.as_mut().filter(|_| drops_edits);
        let keep_writers = memos.map(|memos| memos.keep_writers(&self.copy));
        self.storing = Some(tokio::task::spawn_blocking(move || {
            keep_writers.map(|write| write()).transpose()?;
            let has_changed_journal = changes.iter().any(|it| matches!(it, Action::Store(_)));
            for change in changes {
                match change {
                    Action::Store(store) => journal.store(store)?,
                    Action::Keep(keep) => stored = stored.and_then(|it| it.keep(keep)),
                    _ => unreachable!("it is no change to the folder"),
                }
            }
            Ok((Folder { journal, stored }, has_changed_journal))
        }));
    }

    fn now_us(&self) -> u64 {
        self.epoch.elapsed().as_micros() as u64
    }
}

fn write_rescue(layout: &Layout, dir: Option<&Path>, name: &str) -> Result<PathBuf> {
    let path = std::path::absolute(dir.unwrap_or(Path::new("")).join(format!("stranded-{name}.jsonl")))?;
    loft_durable::write_over(&path, |file| loft_formats::write_layout(layout, std::io::BufWriter::new(file)))
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}

async fn can_sites_sync(connector: &Connector, cluster: &ClusterFile, site: &str) -> bool {
    let near = Some(site).filter(|&site| cluster.servers().any(|it| it.site == site));
    let sync = connector.call(near, |node| node.get("shapes?limit=1&sync=true"));
    matches!(tokio::time::timeout(SYNC_PATIENCE, sync).await, Ok(Ok(_)))
}

/// An answer's body. The inner error is one that may pass.
async fn fetch(request: RequestBuilder) -> Result<reqwest::Result<Vec<u8>>> {
    let answer = match request.send().await {
        Ok(answer) => answer,
        Err(error) => return Ok(Err(error)),
    };
    match answer.error_for_status_ref() {
        Ok(_) => Ok(answer.bytes().await.map(Vec::from)),
        Err(error) if PASSING.contains(&answer.status()) => Ok(Err(error)),
        Err(_) => bail!("{}", loft_link::message_in(answer.text().await?)),
    }
}

/// The time since the machine started, with the sleep that [`Instant`] leaves out.
fn uptime() -> SleepClock {
    #[cfg(target_os = "linux")]
    let now = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let now = clock_gettime(ClockId::Monotonic);
    SleepClock::Uptime(Duration::try_from(now).unwrap_or_default().as_micros() as u64)
}
