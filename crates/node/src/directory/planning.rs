//! The planner's task, which runs at the arbiter from the first report that reaches it.

use std::collections::BTreeMap;
use std::sync::{Arc, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Json;
use axum::extract::{Path, State};
use loft_access::{Role, User};
use loft_api::Problem;
use loft_directory::{Directory, Duty, Layout, Life, Planner, Report, Step, Usage};
use loft_link::reqwest::Method;
use loft_roster::{Stage, machine_of};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;

use super::{ask, file_of, writes_for};
use crate::process::Node;

/// Between looks while something is being created or moved.
const BUSY_INTERVAL: Duration = Duration::from_millis(100);
/// Otherwise. Copies that need relays wait for the next look.
const CALM_INTERVAL: Duration = Duration::from_secs(1);
/// It goes on taking reports through an election this long.
const ELECTION_PATIENCE: Duration = Duration::from_secs(20);
const STEP_TIMEOUT: Duration = Duration::from_secs(15);

/// The answer to a report.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Receipt {
    /// This server is the arbiter.
    Taken(loft_directory::Receipt),
    /// This other server is the arbiter.
    Elsewhere(loft_roster::Node),
}

/// What `GET /machines` answers.
#[derive(Serialize, Deserialize)]
pub struct ListedMachines {
    /// By name.
    pub machines: Vec<ListedMachine>,
    /// How long one must be dead before its servers are replaced.
    pub replace_after_s: u64,
}

/// One of them.
#[derive(Serialize, Deserialize)]
pub struct ListedMachine {
    /// Its name.
    pub name: String,
    /// Its site's name.
    pub site: String,
    /// Its rack, if it has been given one.
    #[serde(default)]
    pub rack: Option<String>,
    /// Its port, as `host:port`.
    pub address: String,
    /// Whether it takes servers.
    pub duty: Duty,
    /// Otherwise it is a server of the first layout, started by `loft serve`.
    pub has_joined: bool,
    /// The names of the layouts that have a server on it.
    pub layouts: Vec<String>,
    /// The names of those that have replaced that server, and wait for the saved edits that it may alone have.
    #[serde(default)]
    pub missing: Vec<String>,
    /// The names of those whose server is running, and not at rest.
    pub awake: Vec<String>,
    /// The names of those whose server waits for its turn to run, and may have lost its folder.
    #[serde(default)]
    pub unchecked: Vec<String>,
    /// What its servers take, unless it has not reported lately.
    pub used: Option<Usage>,
    /// What it has, likewise.
    pub capacity: Option<Usage>,
}

impl Node {
    fn planner(&self) -> MutexGuard<'_, Option<Planner>> {
        self.office.planner.lock().expect("a panic ends the process")
    }

    fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// The arbiter, or `None` if that is this server.
    async fn other_arbiter(&self) -> Result<Option<loft_roster::Node>, Problem> {
        let (status, listing) =
            (crate::status::of_server(self).await.map_err(Problem::unavailable)?, self.listing());
        let seat = status.arbiter.filter(|&seat| seat < listing.roster.seats.len());
        let seat = seat.ok_or_else(|| Problem::unavailable("the directory has no arbiter"))?;
        Ok(Some(listing.server(seat).listed()).filter(|arbiter| arbiter.name != self.name()))
    }
}

pub(super) async fn report(
    State(node): State<Arc<Node>>,
    user: User,
    Path(machine): Path<String>,
    Json(report): Json<Report>,
) -> Result<Json<Receipt>, Problem> {
    super::feed::require_machine(&user)?;
    let is_planning = node.planner().is_some();
    if !is_planning && let Some(arbiter) = node.other_arbiter().await? {
        return Ok(Json(Receipt::Elsewhere(arbiter)));
    }
    let mut planner = node.planner();
    let planner = planner.get_or_insert_with(|| {
        tokio::spawn(plan(node.clone()));
        Planner::new(node.now_ms())
    });
    Ok(Json(Receipt::Taken(planner.handle_report(node.now_ms(), &machine, report))))
}

pub(super) async fn list(State(node): State<Arc<Node>>, user: User) -> Result<Json<ListedMachines>, Problem> {
    user.require(Role::Administrator)?;
    listed(&node).await.map(Json)
}

pub(super) async fn listed(node: &Node) -> Result<ListedMachines, Problem> {
    let directory = node.directory_in(&*node.latest_register().await?)?;
    if let Some(arbiter) = node.other_arbiter().await? {
        let request =
            node.connector.bare_request(Method::GET, &arbiter.address, "/machines").timeout(STEP_TIMEOUT);
        let unreached =
            |error| Problem::unavailable(format!("the arbiter {} did not answer: {error:#}", arbiter.name));
        return ask(&node.cluster, request).await.map_err(unreached);
    }
    let mut layouts = BTreeMap::<&str, Vec<&Layout>>::new();
    for layout in directory.layouts.values() {
        layout.machines().into_iter().for_each(|it| layouts.entry(it).or_default().push(layout));
    }
    let planner = node.planner();
    let name_of = |id: &String| Some(directory.layouts.get(id)?.name().to_owned());
    let machines = directory.machines.clone().into_iter().map(|(name, machine)| {
        let report = planner.as_ref().and_then(|it| it.report(&name));
        let layouts = layouts.remove(name.as_str()).unwrap_or_default();
        ListedMachine {
            layouts: layouts.iter().map(|it| it.name().into()).collect(),
            missing: layouts.iter().filter(|it| !it.counts_on(&name)).map(|it| it.name().into()).collect(),
            awake: report.iter().flat_map(|it| it.servers.keys()).filter_map(name_of).collect(),
            unchecked: report.iter().flat_map(|it| &it.unchecked).filter_map(name_of).collect(),
            used: report.map(Report::used),
            capacity: report.map(|it| it.capacity),
            site: machine.site,
            rack: directory.racks.get(&name).cloned(),
            address: machine.address,
            duty: machine.duty,
            has_joined: machine.has_joined,
            name,
        }
    });
    Ok(ListedMachines { machines: machines.collect(), replace_after_s: directory.replace_after_ms / 1_000 })
}

async fn plan(node: Arc<Node>) {
    let (mut registers, mut steering) = (node.register.watch(), BTreeMap::<String, JoinHandle<()>>::new());
    let mut last_ruled = Instant::now();
    loop {
        match node.other_arbiter().await {
            Ok(None) => last_ruled = Instant::now(),
            Err(_) if last_ruled.elapsed() < ELECTION_PATIENCE => {
                tokio::time::sleep(BUSY_INTERVAL).await;
                continue;
            }
            Ok(Some(_)) | Err(_) => break,
        }
        let register = registers.borrow_and_update().clone();
        let Some((Ok(directory), register)) = register.map(|it| (node.directory_in(&it), it)) else { break };
        let next =
            node.planner().as_mut().expect("only this task removes it").poll(node.now_ms(), &directory);
        let writes = writes_for(&register, &directory, &next);
        if !writes.is_empty() && node.register.write(writes).await.is_ok() {
            continue;
        }
        steering.retain(|_, task| !task.is_finished());
        for id in directory.layouts.keys() {
            let Some(step) = node.planner().as_ref().and_then(|it| it.step(&directory, id)) else { continue };
            let (node, directory, id) = (node.clone(), directory.clone(), id.clone());
            steering.entry(id.clone()).or_insert_with(|| {
                tokio::spawn(async move {
                    if let Err(error) = steer(&node, &directory, &id, step).await {
                        loft_link::warn_sparingly(format_args!("a change of layout {id} waits: {error:#}"));
                        tokio::time::sleep(CALM_INTERVAL).await;
                    }
                })
            });
        }
        let is_unsettled = |it: &Layout| {
            matches!(it.life, Life::Wanted(_) | Life::Founding(..))
                || it.placement().is_some_and(|it| it.roster.is_changing())
        };
        let pause = match !steering.is_empty() || directory.layouts.values().any(is_unsettled) {
            true => BUSY_INTERVAL,
            false => CALM_INTERVAL.min(Duration::from_millis(directory.report_interval_ms() / 2)),
        };
        _ = tokio::time::timeout(pause, registers.changed()).await;
    }
    *node.planner() = None;
}

/// Asks one of a layout's servers to take a step.
async fn steer(node: &Node, directory: &Directory, id: &str, step: Step) -> Result<()> {
    let roster = file_of(&node.cluster, directory, id).expect("a steered layout is placed").roster();
    let server = {
        let planner = node.planner();
        let is_heard = |&seat: &usize| {
            planner.as_ref().is_some_and(|it| it.report(machine_of(&roster.seats[seat].name)).is_some())
        };
        let sets = roster.serving_sites().map(|site| roster.set(site, Stage::is_old));
        let sets = sets.filter(|set| 2 * set.clone().filter(is_heard).count() > set.clone().count());
        sets.flatten().filter(is_heard).choose(&mut rand::rng())
    };
    let address = &roster.seats[server.context("too few of its machines report")?].address;
    let post = |path: &str| {
        node.connector.bare_request(Method::POST, address, &format!("/layouts/{id}/roster/{path}"))
    };
    let (request, what) = match &step {
        Step::Begin(change) => (post("begin").json(change), serde_json::to_string(change)?),
        Step::Cancel => (post("cancel"), "to cancel a change, since a new server has died".into()),
    };
    let shown = ask(&node.cluster, request.timeout(STEP_TIMEOUT)).await?;
    tracing::info!("layout {id} was asked {what}");
    if let Some(planner) = node.planner().as_mut() {
        planner.handle_roster(id, shown);
    }
    Ok(())
}
