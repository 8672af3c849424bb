//! A scripted server, and the API's routes in front of it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use axum::body::Body;
use axum::http::Request;
use axum::response::Response;
use axum::{Extension, Router};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use loft_access::{Gate, User};
use loft_api::{Host, Link, Live, Moment, Problem, Update, Visit};
use loft_cluster::ClusterFile;
use loft_exchange::Absence;
use loft_layout::{Edit, Layout, Ruling, Writer};
use loft_record::{Record, Terms};
use loft_settlement::lost::Row;
use loft_wire::{InboxRequest, Last, Reading, ToCopy, ToServer, Vector};
use serde_json::{Value, json};
use tower::ServiceExt;

pub const SECRET: &str = "secret";

/// A server that says its lines, and then closes the connection.
#[derive(Clone, Default)]
pub struct Scripted {
    script: Arc<Mutex<Script>>,
    record: Arc<Mutex<Option<Bytes>>>,
    /// The writers of the edits that its cluster has been sent.
    held: Arc<Mutex<Vec<Writer>>>,
}

#[derive(Default)]
pub struct Script {
    pub layout: Layout,
    /// The settled layout, if that differs.
    pub trailing: Option<Layout>,
    pub lines: VecDeque<ToCopy>,
    pub sent: Vec<Edit>,
    /// What settlement has found, and the writer of the last connection.
    pub settled: Record,
    writer: Option<Writer>,
    /// How much of inboxes it has sent.
    pub inbox_bytes: usize,
    /// Whether it applies and acknowledges what it is sent.
    pub saves: bool,
    pub time_us: u64,
    /// Whether, once it has been sent an edit, the arbiter makes changes and its answers come too late.
    pub has_late_arbiter: bool,
    /// How often it has checked its whole layout.
    pub vouchings: usize,
    /// A measure of the work that visits have done.
    pub allocations_on_lanes: u64,
}

pub fn reached(edit: &Edit) -> ToCopy {
    ToCopy::Reached { writer: edit.writer.get(), last: Last::of(edit.seq, edit.time, &edit.encode()) }
}

impl Scripted {
    pub fn script(&self) -> MutexGuard<'_, Script> {
        self.script.lock().unwrap()
    }

    /// Another server with the same register.
    pub fn peer(&self) -> Self {
        Self { record: self.record.clone(), held: self.held.clone(), ..Self::default() }
    }

    pub fn judge(&self) {
        let Script { layout, settled, .. } = &mut *self.script();
        layout.solve();
        let verdicts = layout.judge(&[]).unwrap();
        let rows = verdicts.rejected.iter().map(|it| Row::Rejected(it.clone().into())).collect();
        let terms = Terms { forgotten_us: 0, budget_bytes: 0, changes_bytes: 0, run_bytes: u64::MAX };
        settled.write(rows, layout, 0..layout.latest_time(), terms, &mut BTreeMap::new()).unwrap();
        layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
    }

    /// Has the cluster lose the edits that it did not save.
    pub fn lose_power(&self) {
        self.held.lock().unwrap().clear();
    }

    pub fn routes(&self, others: Router) -> Routes {
        let cluster = json!({"cluster": "test", "layout": "main", "secret": SECRET, "nodes": []});
        let cluster: ClusterFile = serde_json::from_value(cluster).unwrap();
        let gate = Gate::new(&cluster);
        let router = loft_api::router(Live::new(self.clone()), &cluster, others);
        Routes { router: router.layer(Extension(gate.clone())), gate }
    }
}

#[derive(Clone)]
pub struct Routes {
    router: Router,
    pub gate: Gate,
}

impl Routes {
    /// `line` is a method, and a path under the layout's.
    pub async fn ask(&self, token: &str, line: &str, body: impl Into<Body>) -> Response {
        let (method, path) = line.split_once(' ').unwrap();
        let request = Request::builder().method(method).uri(format!("/layouts/main/{path}"));
        let request = request.header("Authorization", format!("Bearer {token}")).body(body.into()).unwrap();
        self.router.clone().oneshot(request).await.unwrap()
    }
}

/// An answer's status, and its reason or else its event.
pub async fn outcome(response: Response) -> String {
    let (status, body) = (response.status(), axum::body::to_bytes(response.into_body(), usize::MAX).await);
    let body: Value = serde_json::from_slice(&body.unwrap()).unwrap();
    format!("{} {}", status.as_u16(), body["reason"].as_str().or(body["event"].as_str()).unwrap())
}

impl Host for Scripted {
    fn sync_without<'a>(&'a self, _: &'a [String]) -> BoxFuture<'a, Result<Absence, Problem>> {
        Box::pin(async { Err(Problem::malformed("it has one site")) })
    }

    fn goal_without<'a>(
        &'a self,
        _: &'a [String],
    ) -> BoxFuture<'a, Result<(loft_api::Goal, Absence), Problem>> {
        Box::pin(async { Err(Problem::malformed("it has one site")) })
    }

    fn graves(
        &self,
        _: Vec<loft_layout::Id>,
    ) -> BoxFuture<'_, Result<Vec<loft_settlement::lost::Grave>, Problem>> {
        Box::pin(async { Ok(Vec::new()) })
    }

    fn returns(&self) -> Vec<loft_exchange::Return> {
        Vec::new()
    }

    fn layout_without<'a>(&'a self, _: &'a [String]) -> BoxFuture<'a, Result<(Layout, Absence), Problem>> {
        Box::pin(async { Err(Problem::malformed("it has one site")) })
    }

    fn absent_sites(&self) -> BoxFuture<'_, Vec<String>> {
        Box::pin(async { Vec::new() })
    }

    fn level(&self) -> loft_wire::Level {
        loft_wire::Level::NEWEST
    }

    fn name(&self) -> String {
        "main".into()
    }

    fn people(&self) -> Vec<String> {
        Vec::new()
    }

    fn visit(&self, visit: Visit) {
        let Script { layout, time_us, allocations_on_lanes, .. } = &mut *self.script();
        layout.solve();
        let moment = Moment { visible: Vector::default(), time_us: *time_us };
        *allocations_on_lanes += allocation_counter::measure(|| visit(Ok((layout, moment)))).count_total;
    }

    fn visit_settled(&self, read: Box<dyn FnOnce(&Layout) + Send>) {
        let trailing = self.script().trailing.clone();
        self.visit(Box::new(move |found| read(trailing.as_ref().unwrap_or(found.unwrap().0))));
    }

    fn vouch(&self) -> BoxFuture<'_, Result<bool, Problem>> {
        self.script().vouchings += 1;
        Box::pin(async { Ok(true) })
    }

    fn connect(
        &self,
        writer: Option<Writer>,
        _: Vector,
        _: loft_wire::Dialled,
    ) -> BoxFuture<'_, Result<Box<dyn Link>, Problem>> {
        self.script().writer = writer;
        Box::pin(async { Ok(Box::new(self.clone()) as Box<dyn Link>) })
    }

    fn is_nowhere(&self, writer: Writer) -> BoxFuture<'_, bool> {
        Box::pin(async move { !self.held.lock().unwrap().contains(&writer) })
    }

    fn record(&self, _: &str) -> Option<Bytes> {
        self.record.lock().unwrap().clone()
    }

    fn update_record<'a>(
        &'a self,
        _: &'a User,
        _: &'a str,
        update: Update<'a>,
    ) -> BoxFuture<'a, Result<(), Problem>> {
        let mut record = self.record.lock().unwrap();
        *record = Some(update(record.as_deref()));
        let script = self.script();
        let is_late = script.has_late_arbiter && !script.sent.is_empty();
        Box::pin(async move { if is_late { Err(Problem::late("timed out")) } else { Ok(()) } })
    }
}

impl Link for Scripted {
    fn send(&mut self, message: ToServer) {
        if let ToServer::Sync { id } = message {
            return self.script().lines.push_back(ToCopy::Synced { id, mended_upto: 0 });
        }
        if let ToServer::Inbox(request) = message {
            let InboxRequest::Follow { id, whose, after, least } = request else { return };
            let mut script = self.script();
            let definers = script.writer.iter().map(|writer| writer.get()).collect();
            let reading = Reading { ticket: 0, whose, definers, after, least };
            let page = script.settled.inboxes(0).page(0, &reading, usize::MAX, &mut BTreeMap::new()).unwrap();
            script.inbox_bytes += page.rows.as_ref().map_or(0, |it| it.len());
            return script.lines.push_back(ToCopy::Inbox { id, page });
        }
        let ToServer::Edits(edits) = message else { panic!("{message:?}") };
        let (edit, mut script) = (Edit::decode(&edits[0]).unwrap(), self.script());
        if script.saves {
            script.layout.apply(&edit);
            script.lines.push_back(reached(&edit));
        }
        self.held.lock().unwrap().push(edit.writer);
        script.sent.push(edit);
    }

    fn next(&mut self) -> BoxFuture<'_, Option<ToCopy>> {
        Box::pin(async { self.script().lines.pop_front() })
    }
}
