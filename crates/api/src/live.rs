//! Reading and editing the layout of the server that a route runs in.
//!
//! - At most one visit is queued for the live layout's thread, so snapshots wait for one at most.
//! - At most one clone of the layout exists.
//! - No wait here has a time limit. Dropping the future gives up.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::http::StatusCode;
use bytes::Bytes;
use futures_util::future::try_join;
use loft_access::User;
use loft_authoring::{Authoring, Delivery};
use loft_exchange::{Absence, Incoming, Report};
use loft_layout::{Correction, Id, Layout, Refusal, Rejection, Request, Verdict, VerdictState, Writer};
use loft_record::{Finding, Inbox};
use loft_wire::{
    Author, Dialled, ErrorKind, Evidence, FeedItem, Proof, Sent, ToCopy, ToServer, Unpacker, Vector, Whose,
};
use tokio::sync::{Mutex, oneshot};

use crate::draft::EditId;
use crate::inboxes::Inboxes;
use crate::previews::Previews;
use crate::writers::{Writers, new_writer};
use crate::{Draft, Host, Link, Moment, Problem, Turns, Update, while_awaited};

/// How often the layout is looked at while something is awaited in it.
const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// Says, until it is dropped, that a request may give this server an edit of the writer.
pub(crate) type Sending = Arc<Writer>;

/// A file, held against the layout.
pub(crate) struct Fitted {
    /// The import's report and its first edit, if it makes one, or why the file does not fit.
    pub import: Result<(Report, Option<(Draft, Rest)>), Problem>,
    /// Whether it does not fit only because the layout has all of it already.
    pub is_met: bool,
}

/// Which state a read goes by.
#[derive(PartialEq, Eq)]
pub(crate) enum Basis {
    Live,
    Settled,
    /// The priority order of all that the sites but these have saved.
    Without(Vec<String>),
}

/// What follows an import's first edit.
pub(crate) enum Rest {
    /// That edit is all of this request.
    Nothing(Request),
    Delivery(Delivery),
}

/// A server's layout.
#[derive(Clone)]
pub struct Live {
    pub(crate) host: Arc<dyn Host>,
    writers: Arc<Writers>,
    sending: Arc<std::sync::Mutex<Vec<Weak<Writer>>>>,
    previews: Arc<std::sync::Mutex<Previews>>,
    pub(crate) threads: Arc<std::sync::Mutex<loft_comments::Threads>>,
    pub(crate) inboxes: Inboxes,
    visit_turn: Arc<Mutex<()>>,
    settled_turn: Arc<Mutex<()>>,
    clone_turn: Turns,
    /// What settlement would correct, were it not waiting for a site. Clones and drafts have that.
    foreseen: Arc<[Correction]>,
}

impl Live {
    /// Make one for a server, and clone it for each user.
    pub fn new(host: impl Host + 'static) -> Self {
        let (writers, sending, previews, threads, visit_turn, settled_turn) = Default::default();
        Self {
            host: Arc::new(host),
            writers,
            sending,
            previews,
            threads,
            inboxes: Inboxes::default(),
            visit_turn,
            settled_turn,
            clone_turn: Turns::new(1),
            foreseen: Arc::default(),
        }
    }

    /// One whose clones and drafts have some corrections that settlement has yet to make.
    pub fn foreseeing(&self, corrections: Vec<Correction>) -> Self {
        Self { foreseen: corrections.into(), ..self.clone() }
    }

    /// Reads from one state that holds every edit that this server has called saved. Be quick: snapshots wait.
    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Layout) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        self.visit(|layout, _| read(layout)).await
    }

    /// Does long work on a clone of the layout, which is then dropped.
    pub async fn with_copy<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Layout) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        self.visit_clone(|layout, _| work(layout)).await
    }

    /// Reads from the settled layout, which is one of the states that the feed leads through. Be quick: settlement waits.
    pub(crate) async fn read_settled<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Layout) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let turn = self.settled_turn.clone().lock_owned().await;
        let (reply, answer) = oneshot::channel();
        self.host.visit_settled(Box::new(move |layout| {
            _ = reply.send(read(layout));
            drop(turn);
        }));
        answer.await.map_err(|_| stopped())
    }

    /// Does long work on a clone of what a read goes by, and says what that lacks.
    pub(crate) async fn with_copy_on<T: Send + 'static>(
        &self,
        basis: &Basis,
        work: impl FnOnce(&mut Layout, &Absence) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        match basis {
            Basis::Without(sites) => {
                self.on_clone(self.host.layout_without(sites), |layout, absence| work(layout, &absence)).await
            }
            _ => {
                self.with_copy_of(*basis == Basis::Settled, |layout| work(layout, &Absence::default())).await
            }
        }
    }

    /// Does long work on a clone of the settled layout, or else of the live one.
    pub(crate) async fn with_copy_of<T: Send + 'static>(
        &self,
        is_settled: bool,
        work: impl FnOnce(&mut Layout) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        if !is_settled {
            return self.with_copy(work).await;
        }
        self.on_clone(self.read_settled(|layout| (layout.clone(), ())), |layout, ()| work(layout)).await
    }

    /// A clone of the settled layout.
    pub async fn settled_copy(&self) -> Result<Layout, Problem> {
        self.with_copy_of(true, std::mem::take).await
    }

    /// Does long work on that, but the result is given only once the server has [vouched](Host::vouch) for it.
    pub(crate) async fn with_sound_copy<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Layout) -> T + Clone + Send + 'static,
    ) -> Result<T, Problem> {
        loop {
            let (vouching, (cloned, is_cloned)) = (self.host.vouch(), oneshot::channel());
            let work = work.clone();
            let working = self.with_copy_of(true, move |layout| {
                _ = cloned.send(());
                work(layout)
            });
            let checking = async {
                _ = is_cloned.await;
                vouching.await
            };
            if let (result, true) = try_join(working, checking).await? {
                return Ok(result);
            }
            self.await_record(true).await?;
        }
    }

    /// Works out a small edit, or refuses it as a copy would. Nothing changes.
    pub async fn draft(&self, author: Author, request: Request) -> Result<Draft, Problem> {
        self.draft_after(author, request, None, false).await
    }

    /// The same, for any size. It goes on with the gesture of the edit in `after`, if it gives the same number.
    pub(crate) async fn draft_after(
        &self,
        author: Author,
        request: Request,
        after: Option<EditId>,
        is_large: bool,
    ) -> Result<Draft, Problem> {
        let writers = self.writers.clone();
        let draft = move |layout: &mut Layout, Moment { visible, time_us }| {
            let request = request.with_loosening(layout);
            let mut authored = writers.rehearse(author, layout, time_us, &request, after)?;
            authored.state_rulings(visible.rulings);
            Ok(Draft::new(authored, visible))
        };
        if is_large || !self.foreseen.is_empty() {
            self.visit_clone(draft).await?
        } else {
            self.visit(draft).await?
        }
    }

    /// Works out an edit of any size on a clone of the layout, from which `plan` first makes the request.
    pub async fn draft_with<T: Send + 'static>(
        &self,
        author: Author,
        plan: impl FnOnce(&mut Layout) -> Result<(Request, T), Problem> + Send + 'static,
    ) -> Result<(Draft, T), Problem> {
        self.visit_clone(move |layout, Moment { visible, time_us }| {
            let (request, notes) = plan(layout)?;
            let request = request.with_loosening(layout);
            let authored = layout.author(new_writer(author, layout), time_us, &request)?;
            Ok((Draft::new(authored, visible), notes))
        })
        .await?
    }

    /// The same, if `plan` gives a request. It is given the layout as it is foreseen, and as copies have it.
    pub(crate) async fn draft_if<T: Send + 'static>(
        &self,
        author: Author,
        plan: impl FnOnce([&Layout; 2]) -> Result<(Option<Request>, T), Problem> + Send + 'static,
    ) -> Result<(Option<Draft>, T), Problem> {
        self.visit_clones(move |layout, unforeseen, Moment { visible, time_us }| {
            let (request, notes) = plan([layout, unforeseen.unwrap_or(layout)])?;
            let authored = request
                .map(|it| layout.author(new_writer(author, layout), time_us, &it.with_loosening(layout)));
            Ok((authored.transpose()?.map(|it| Draft::new(it, visible)), notes))
        })
        .await?
    }

    /// The same, if `plan` gives a writer and a request. The edit follows from the layout alone, whatever the time is. It has
    /// no list of names, so no inbox hears of its loss.
    pub async fn draft_for_nobody<T: Send + 'static>(
        &self,
        plan: impl FnOnce(&Layout) -> Option<(Writer, Request, T)> + Send + 'static,
    ) -> Result<Option<(Draft, T)>, Problem> {
        self.visit_clone(move |layout, Moment { visible, .. }| {
            let Some((writer, request, notes)) = plan(layout) else { return Ok(None) };
            let mut authored = layout.author(writer, 0, &request)?;
            authored.edit.ops.retain(|op| !matches!(op, loft_layout::Op::Names(_)));
            Ok(Some((Draft::new(authored, visible), notes)))
        })
        .await?
    }

    /// The time that an edit would have now.
    pub(crate) async fn time_us(&self) -> Result<u64, Problem> {
        self.visit(|_, moment| moment.time_us).await
    }

    pub(crate) fn permit(&self, user: &User) -> loft_wire::Permit {
        user.permit(self.host.level())
    }

    pub(crate) fn previews(&self) -> std::sync::MutexGuard<'_, Previews> {
        self.previews.lock().expect("a panic ends the process")
    }

    /// Fits a file to a clone of the layout, and works out its edit there, if it makes one. Also gives the author's
    /// writers that had edits in that layout.
    pub(crate) async fn draft_import(
        &self,
        author: Author,
        file: Incoming,
        most_returned: u64,
    ) -> Result<(Fitted, BTreeSet<Writer>), Problem> {
        self.visit_clone(move |layout, Moment { visible, time_us }| {
            let writers = layout.last_edits().map(|(writer, ..)| writer);
            let seen = writers.filter(|writer| Author::of_writer(writer.get()) == Some(author)).collect();
            let plan = file.plan(layout);
            let is_met = plan.as_ref().is_ok_and(|plan| !plan.is_empty() && plan.is_met_by(layout));
            let fit = || {
                let mut plan = plan?;
                let writer = new_writer(author, layout);
                let (request, delivery) = if plan.is_empty() {
                    return Ok((plan.report, None));
                } else if plan.is_large() && plan.report.parts() as u64 > most_returned {
                    let mut delivery = plan.rehearse(layout, |_, _| {}).map_err(Refusal::from)?;
                    (delivery.start(), Some(delivery))
                } else {
                    (plan.request(layout).map_err(Refusal::from)?, None)
                };
                let authored = layout.author(writer, time_us, &request);
                let authored = authored.map_err(|refusal| Refusal::from(plan.explain(refusal)))?;
                if delivery.is_none() {
                    plan.note_outcome(layout, authored.moved);
                }
                let rest = delivery.map_or(Rest::Nothing(request), Rest::Delivery);
                Ok((plan.report, Some((Draft::new(authored, visible), rest))))
            };
            (Fitted { import: fit(), is_met }, seen)
        })
        .await
    }

    pub(crate) async fn update_record(
        &self,
        user: &User,
        key: &str,
        update: Update<'_>,
    ) -> Result<(), Problem> {
        self.host.update_record(user, key, &mut |stored| update(stored)).await
    }

    pub(crate) fn record(&self, key: &str) -> Option<Bytes> {
        self.host.record(key)
    }

    /// Says, until the result is dropped, that this server may be given an edit of a writer.
    pub fn note_sending(&self, writer: Writer) -> Sending {
        let (note, mut all) = (Arc::new(writer), self.sending.lock().expect("a panic ends the process"));
        all.retain(|other| other.strong_count() > 0);
        all.push(Arc::downgrade(&note));
        note
    }

    /// Whether an import that is under way here may yet give the server an edit of this writer.
    pub fn is_sending(&self, writer: Writer) -> bool {
        let all = self.sending.lock().expect("a panic ends the process");
        all.iter().filter_map(Weak::upgrade).any(|other| *other == writer)
    }

    pub(crate) async fn is_nowhere(&self, writer: Writer) -> bool {
        self.host.is_nowhere(writer).await
    }

    /// Returns once the edit is saved. After a failure it may be saved or not, and can be sent again.
    pub async fn save(&self, draft: &Draft) -> Result<(), Problem> {
        let mut link =
            self.host.connect(Some(draft.id.writer), draft.needs.clone(), Dialled::Opening).await?;
        let (mut unpacker, sent) = (Unpacker::default(), draft.sent());
        loop {
            let proof = match next(&mut *link).await? {
                // A server that has the edit already answers with how far its writer has got.
                ToCopy::CaughtUp => {
                    link.send(ToServer::Edits(vec![draft.edit.clone()]));
                    continue;
                }
                ToCopy::Saved { prints, .. } => {
                    sent.weigh(Evidence::Acknowledged(&BTreeSet::from_iter(prints)))
                }
                ToCopy::Reached { writer, last } if writer == draft.id.writer.get() => {
                    sent.weigh(Evidence::Reached(last))
                }
                ToCopy::Packed(packed) => {
                    weigh_feed(sent, &unpacker.unpack(&packed).expect("this server packed it"))
                }
                ToCopy::Feed(items) => weigh_feed(sent, &items),
                ToCopy::Early { left_us, .. } if left_us > loft_wire::EARLY_WAIT_US => {
                    let message = "a wrong clock has dated this draft ahead of the cluster's time, so this server \
                                   does not save it: look at the layout, and draft again what it lacks";
                    return Err(Problem::new(StatusCode::CONFLICT, "early", message));
                }
                _ => continue,
            };
            match proof {
                Proof::Nothing => {}
                // A writer is used again only on top of its last draft.
                Proof::Saved | Proof::Passed => return Ok(()),
                Proof::Displaced => {
                    let message = "another program has sent an edit under this draft's writer, so the draft \
                                   may never be saved: look at the layout, and draft again what it lacks";
                    return Err(Problem::new(StatusCode::CONFLICT, "displaced", message));
                }
            }
        }
    }

    /// Has an edit saved unseen, if this server lacks what it rests on. Says whether it is.
    pub(crate) async fn deposit(&self, draft: &Draft) -> Result<bool, Problem> {
        let mut link =
            self.host.connect(Some(draft.id.writer), draft.needs.clone(), Dialled::Depositing).await?;
        loop {
            let ToCopy::Deposited { lasts, .. } = next(&mut *link).await? else { continue };
            match lasts.first().map(|&(_, last)| draft.sent().weigh(Evidence::Reached(last))) {
                Some(Proof::Nothing) => link.send(ToServer::Edits(vec![draft.edit.clone()])),
                proof => return Ok(proof == Some(Proof::Saved)),
            }
        }
    }

    /// Waits for the verdicts on a saved edit's definitions, and gives them in the edit's order.
    pub async fn verdicts(&self, draft: &Draft) -> Result<Vec<Verdict>, Problem> {
        let mut verdicts = Vec::new();
        for (id, op) in draft.decode().parts() {
            if let Some((subject, name)) = op.subject() {
                verdicts.push(Verdict { id, subject, constraint: name.to_string(), rejection: None });
            }
        }
        // One ruling judges all the definitions of an edit.
        let Some(first) = verdicts.first().map(|verdict| verdict.id) else { return Ok(verdicts) };
        let is_judged = move |layout: &Layout| {
            !matches!(layout.verdict_state(first), VerdictState::Pending | VerdictState::Unknown)
        };
        self.wait_until(is_judged).await?;
        let (edit, time_us) = (draft.id, draft.sent().time_us);
        let ids = Vec::from_iter(verdicts.iter().map(|verdict| verdict.id));
        let states = self.read(move |layout| {
            // A layout keeps a rejection for some weeks, or until its writer says that it has had it, which no draft does.
            let has_gone_on =
                (layout.last_seq(edit.writer), layout.last_time(edit.writer)) != (edit.seq, time_us);
            let state = |id| match layout.verdict_state(id) {
                VerdictState::Accepted if has_gone_on && !layout.has_constraint(id) => VerdictState::Gone,
                state => state,
            };
            Vec::from_iter(ids.into_iter().map(state))
        });
        let (states, mut record) = (states.await?, Inbox::new(Whose::Writers(Vec::new())));
        if states.contains(&VerdictState::Gone) {
            record = self.recorded_of(edit.writer).await?;
        }
        for (verdict, state) in verdicts.iter_mut().zip(states) {
            verdict.rejection = match (state, record.verdict_on(verdict.id)) {
                (VerdictState::Rejected(rejection), _) => Some(rejection),
                (VerdictState::Accepted, _) | (VerdictState::Gone, Finding::Accepted) => None,
                (VerdictState::Gone, Finding::Rejected(rejection)) => Some(rejection.clone()),
                (VerdictState::Gone, Finding::Unknown) => {
                    Some(Rejection::forgotten(verdict.id, verdict.constraint.clone()))
                }
                // The server has started again from its disk.
                (VerdictState::Pending | VerdictState::Unknown, _) => return Err(stopped()),
            };
        }
        Ok(verdicts)
    }

    /// Waits for the verdicts on a writer's only edit, once that has arrived, and says which were or may have been rejected.
    pub(crate) async fn rejections_of(
        &self,
        writer: Writer,
        definitions: usize,
    ) -> Result<Vec<String>, Problem> {
        self.wait_until(move |layout| layout.rejections_once_judged(writer).is_some()).await?;
        let read = move |layout: &Layout| {
            // The server may have started again from its disk.
            let all = layout.rejections_once_judged(writer).filter(|_| layout.last_seq(writer) > 0)?;
            Some((all, layout.count_forgotten(writer, definitions), layout.last_time(writer)))
        };
        let (mut all, gone, time_us) = self.read(read).await?.ok_or_else(stopped)?;
        if gone > 0 {
            let record = self.recorded_of(writer).await?;
            match record.verdict_on(Id::new(time_us, writer.get(), 0)) {
                Finding::Unknown => {
                    all.push(Rejection::forgotten(Id::default(), format!("{gone} of its constraints: each")))
                }
                Finding::Accepted | Finding::Rejected(_) => all = record.rejections().cloned().collect(),
            }
        }
        Ok(all.iter().map(Rejection::message).collect())
    }

    /// Waits until this server has all that any site has saved by now, with its verdicts and corrections.
    pub async fn sync(&self) -> Result<(), Problem> {
        let mut link = self.host.connect(None, Vector::default(), Dialled::Opening).await?;
        loop {
            match next(&mut *link).await? {
                ToCopy::CaughtUp => link.send(ToServer::Sync { id: 1 }),
                ToCopy::Synced { .. } => return Ok(()),
                _ => {}
            }
        }
    }

    /// What the record has of all that a writer has saved.
    async fn recorded_of(&self, writer: Writer) -> Result<Inbox, Problem> {
        self.follow(Inbox::new(Whose::Writers(vec![writer.get()])), Some(writer), true).await
    }

    /// A user's open entries: all that this server has settled, or with `sync` all for what any site has saved by now.
    pub(crate) async fn inbox(&self, user: Author, sync: bool) -> Result<Inbox, Problem> {
        self.follow(self.inboxes.take(user), None, sync).await
    }

    /// Waits until the record is as far as this server's rulings, or with `sync` has all that any site has saved by now.
    pub async fn await_record(&self, sync: bool) -> Result<(), Problem> {
        self.follow(Inbox::new(Whose::Writers(Vec::new())), None, sync).await.map(drop)
    }

    async fn follow(&self, mut inbox: Inbox, writer: Option<Writer>, sync: bool) -> Result<Inbox, Problem> {
        let mut link = self.host.connect(writer, Vector::default(), Dialled::Opening).await?;
        let (mut is_read, mut is_synced) = (false, !sync);
        while !(is_synced && is_read) {
            match next(&mut *link).await? {
                ToCopy::CaughtUp => {
                    link.send(inbox.follow());
                    sync.then(|| link.send(ToServer::Sync { id: 1 }));
                }
                ToCopy::Inbox { id, page } => {
                    is_read |= !page.has_more;
                    let taken = inbox.take(id, page).expect("this server encoded it");
                    taken.into_iter().for_each(|(_, more)| link.send(more));
                }
                ToCopy::Synced { .. } => is_synced = true,
                _ => {}
            }
        }
        Ok(inbox)
    }

    /// Does work that tries edits out and takes them back: on the layout itself, or if it `is_long` on a clone.
    pub(crate) async fn rehearsing<T: Send + 'static>(
        &self,
        is_long: bool,
        work: impl FnOnce(&mut Layout) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        if is_long { self.with_copy(work).await } else { self.visit(|layout, _| work(layout)).await }
    }

    pub(crate) async fn wait_until(
        &self,
        is_done: impl Fn(&Layout) -> bool + Copy + Send + 'static,
    ) -> Result<(), Problem> {
        while !self.read(is_done).await? {
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
        Ok(())
    }

    pub(crate) async fn visit<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Layout, Moment) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let turn = self.visit_turn.clone().lock_owned().await;
        let (reply, answer) = oneshot::channel();
        // A clone that is made meanwhile keeps to that level too.
        let level = self.host.level().0;
        let work = move |(layout, moment): (&mut Layout, _)| {
            layout.authoring_at_level(level, |layout| work(layout, moment))
        };
        self.host.visit(Box::new(move |found| {
            _ = reply.send(found.map(work));
            drop(turn);
        }));
        answer.await.map_err(|_| stopped())?
    }

    pub(crate) async fn visit_clone<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Layout, Moment) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        self.visit_clones(|layout, _, moment| work(layout, moment)).await
    }

    /// With the clone comes the layout as copies have it, if that differs.
    async fn visit_clones<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Layout, Option<&Layout>, Moment) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let foreseen = self.foreseen.clone();
        let work = move |layout: &mut Layout, moment| match layout.foreseeing(&foreseen) {
            Some(mut foreseen) => work(&mut foreseen, Some(layout), moment),
            None => work(layout, None, moment),
        };
        self.on_clone(self.visit(|layout, moment| (layout.clone(), moment)), work).await
    }

    async fn on_clone<M: Send + 'static, T: Send + 'static>(
        &self,
        cloning: impl Future<Output = Result<(Layout, M), Problem>>,
        work: impl FnOnce(&mut Layout, M) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let turn = self.clone_turn.take().await;
        let (mut layout, moment) = cloning.await?;
        let working = while_awaited("a question", |chore| {
            tokio::task::spawn_blocking(move || {
                chore.adopt(&mut layout);
                let result = work(&mut layout, moment);
                drop(layout);
                drop(turn);
                result
            })
        });
        working.await.map_err(|_| stopped())
    }
}

fn weigh_feed(sent: Sent, feed: &[FeedItem]) -> Proof {
    let edits = feed.iter().flat_map(|item| match item {
        FeedItem::Batch { edits, .. } => &edits[..],
        FeedItem::Ruling { .. } | FeedItem::Patch { .. } => &[],
    });
    let mut proofs = edits.map(|edit| sent.weigh(Evidence::Fed(edit)));
    proofs.find(|&proof| proof != Proof::Nothing).unwrap_or(Proof::Nothing)
}

fn stopped() -> Problem {
    Problem::unavailable("the server has stopped serving")
}

async fn next(link: &mut dyn Link) -> Result<ToCopy, Problem> {
    match link.next().await.ok_or_else(stopped)? {
        ToCopy::Error { kind: ErrorKind::Unavailable, message } => Err(Problem::unavailable(message)),
        ToCopy::Error { message, .. } => Err(Problem::new(StatusCode::FORBIDDEN, "forbidden", message)),
        message => Ok(message),
    }
}
