//! Making a release. Any server can lead this, and if it stops part-way there is simply no release.
//!
//! 1. It waits until it has all that any site had saved, and until a cut takes all that in.
//! 2. It makes points, after that cut, until it finds no problem at one that is not accepted. A drag's problems pass by themselves.
//! 3. It waits until a majority of every site have found the same there or at one later point, and have it on disk.
//! 4. It writes the name in the register, unless that has it already. If a later point has such a problem, it starts again at 2.
//!
//! One that does without some sites goes by the others at each step, and its point is an [interim](loft_server::Interim).
//!
//! While a site's servers change, its majority is one of the old set and one of the new. The name is written only
//! under the roster that was counted by, so no change can retire every holder of the file. Under another, it
//! starts again at 2.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use loft_access::{Role, User};
use loft_api::Problem;
use loft_exchange::Absence;
use loft_formats::with_problems;
use loft_layout::Layout;
use loft_piping::ProblemKind;
use loft_query::Query;
use loft_release::{Contents, Entry, Release, key_of};
use loft_roster::Stage;
use loft_server::{Agreement, Found, Point, Register, RegisterError, Roster, Server, Write, short_sites};
use tokio::time::{Instant, sleep, timeout_at};

use super::releases::with_stored;
use super::seeking::{Sound, Wanted, seek};
use super::vigil::Vigil;
use super::{POLL_INTERVAL, absence, inspect, inspect_mut, inspect_until, returns};
use crate::process::Node;

const SETTLING_PATIENCE: Duration = Duration::from_secs(20);
pub(super) const FINDING_PATIENCE: Duration = Duration::from_secs(90);
pub(super) const POINT_INTERVAL: Duration = Duration::from_secs(20);
/// One change of servers has three rosters, and other releases can get in the way too.
const ATTEMPTS: usize = 16;
/// A refusal lists so many problems, and its message has the first few.
const LISTED_PROBLEMS: usize = 1_000;
const WORDED_PROBLEMS: usize = 8;

pub(super) async fn make(
    node: &Arc<Node>,
    name: String,
    note: String,
    part: Option<Query>,
    accept: &BTreeSet<String>,
    without: &[String],
    user: &User,
) -> Result<Release, Problem> {
    let _turn = node.past.making_turns.try_acquire().map_err(|_| {
        Problem::new(
            StatusCode::TOO_MANY_REQUESTS,
            "busy",
            "too many releases are being made at once; try again in a moment",
        )
    })?;
    require_free(&*node.register.read().map_err(register_problem)?, &name)?;
    let sought = settle(node, without).await?;
    let (mut listings, mut vigil) = (node.listing.subscribe(), Vigil::default());
    for _ in 0..ATTEMPTS {
        let listing = listings.borrow_and_update().clone();
        let (roster, version) = (&listing.roster, listing.roster.version);
        let has_context = crate::level::known(node) >= loft_wire::Level::CONTEXTS;
        let wanted = Arc::new(Wanted { part: part.clone(), accept: accept.clone(), has_context });
        let Sound { time, contents, doubt, accepted } = tokio::select! {
            sound = seek(node, roster, without, &wanted, &mut vigil) => sound?,
            _ = listings.wait_for(|it| it.roster.version != version) => continue,
        };
        let sites = roster.servers(Stage::is_old).map(|server| roster.node(server).site);
        let sites = BTreeSet::from_iter(sites).into_iter().filter(|it| !without.contains(it)).collect();
        let absence = absence_of(node, sought.clone(), &contents).await?;
        let release = Release {
            name: name.clone(),
            note: note.clone(),
            user: user.name.clone(),
            time,
            sites,
            part: part.clone(),
            is_exact: part.is_some(),
            states_allowances: true,
            has_context,
            doubt,
            contents,
            absence,
            accepted,
        };
        let register = node.register.read().map_err(register_problem)?;
        require_free(&register, &name)?;
        if register.roster().is_some_and(|roster| roster.version > version) {
            continue;
        }
        let record = serde_json::to_vec(&release).expect("a record is plain data");
        let naming = Write { key: key_of(&name), expected: None, value: Some(record.into()) };
        let mut writes = vec![naming, register.keeping_roster()];
        if let Some(Found { vector, .. }) = sought.clone() {
            let had = inspect(node, move |server| server.compact(&vector)).await?;
            writes.extend(returns::awaiting(&register, &release, &had));
        }
        match node.write_as(user, Role::Editor, writes).await? {
            Ok(_) => {
                tracing::info!("{} released {name}, with the digest {}", user.name, release.contents.digest);
                return Ok(release);
            }
            Err(RegisterError::Conflict) => {}
            Err(error) => return Err(register_problem(error)),
        }
    }
    Err(late("the cluster's servers kept changing".into()))
}

/// Deposits may have been released since they were found, so those are held against the state.
async fn absence_of(node: &Arc<Node>, found: Option<Found>, contents: &Contents) -> Result<Absence, Problem> {
    let describe =
        |node: Arc<Node>, found| move |layout: &mut Layout| absence::describe(&node, &found, layout);
    match found {
        None => Ok(Absence::default()),
        Some(found) if found.unseen.is_empty() => absence::describe(node, &found, &Layout::new()),
        Some(found) => with_stored(node, contents.state, describe(node.clone(), found)).await?,
    }
}

pub(super) fn unaccepted(problems: Vec<loft_piping::Problem>) -> Problem {
    let mut lines = vec![match problems.len() {
        1 => "nothing was released: mend this problem, or accept it by name".into(),
        count => format!("nothing was released: mend these {count} problems, or accept them by name"),
    }];
    lines.extend(problems.iter().take(WORDED_PROBLEMS).map(|it| format!("{} ({})", it.name(), it.message)));
    lines.extend(
        (problems.len() > WORDED_PROBLEMS).then(|| format!("and {} more", problems.len() - WORDED_PROBLEMS)),
    );
    let has_error = problems.iter().any(|problem| problem.kind == ProblemKind::Error);
    let message = format!("{}: {}", lines[0], lines[1..].join("; "));
    refused(if has_error { "error_value" } else { "problems" }, message)
        .with(|event| with_problems(event, &problems, LISTED_PROBLEMS))
}

fn require_free(register: &Register, name: &str) -> Result<(), Problem> {
    let Some(stored) = register.get(&key_of(name)) else { return Ok(()) };
    let message = match serde_json::from_slice(&stored.value) {
        Ok(Entry::Deleted(_) | Entry::Shared(_)) => {
            format!("there was a release {name}, and a name is never used twice")
        }
        _ => format!("there is a release {name} already, and a release never changes"),
    };
    Err(refused("exists", message))
}

/// Returns how many rulings there are so far.
pub(super) async fn require_servers(
    node: &Node,
    roster: &Roster,
    without: &[String],
) -> Result<u64, Problem> {
    let status = inspect(node, Server::status).await?;
    let is_up = |it: usize| roster.seats[it].stage.is_old() || it == node.seat() || status.reaches(it);
    if let Some(site) = short_sites(roster, without, is_up).first() {
        return Err(late(format!(
            "site {site} is getting new servers, and too few of them are up to store it"
        )));
    }
    Ok(status.visible.rulings)
}

/// What enough servers have stored at a point after so many rulings.
pub(super) async fn find(
    node: &Node,
    roster: &Roster,
    without: &[String],
    rulings: u64,
) -> Result<Contents, Problem> {
    let repeat = async {
        // An interim can come to nothing, as when a server takes over a peer's trailing copy.
        while !without.is_empty() {
            sleep(POINT_INTERVAL).await;
            make_point(node, without).await?;
        }
        std::future::pending().await
    };
    tokio::select! {
        contents = agreement(node, roster, without, rulings) => contents,
        failure = repeat => failure,
    }
}

pub(super) async fn make_point(node: &Node, without: &[String]) -> Result<u64, Problem> {
    let level = node.register.level().unwrap_or(loft_wire::Level::own().lowest_spoken());
    node.register.write(Point::without(without).writes(level)).await.map_err(|error| match error {
        RegisterError::NoArbiter => late("no arbiter answered: that takes a majority of all servers".into()),
        error => register_problem(error),
    })
}

/// If it does `without` some sites, it gives what the others have.
async fn settle(node: &Arc<Node>, without: &[String]) -> Result<Option<Found>, Problem> {
    let deadline = Instant::now() + SETTLING_PATIENCE;
    let settled = async {
        if !without.is_empty() {
            return absence::seek(node, without).await.map(Some);
        }
        crate::live::of(node).sync().await?;
        let extent = inspect(node, Server::extent).await?;
        inspect_until(node, move |server| server.has_cut(&extent)).await.map(|()| None)
    };
    if let Ok(outcome) = timeout_at(deadline, settled).await {
        return outcome;
    }
    let status = inspect(node, Server::status).await?;
    let is_heard = |server| server == node.seat() || status.reaches(server);
    Err(late(match &short_sites(&node.listing().roster, without, is_heard)[..] {
        [] => format!("the edits saved so far did not settle within {SETTLING_PATIENCE:?}"),
        sites => format!(
            "a release needs every site that it does not do without, and site {} is out of reach",
            sites.join(" and site ")
        ),
    }))
}

/// What has been found at a point after so many rulings. Under another roster nothing is, and the caller starts again.
async fn agreement(
    node: &Node,
    roster: &Roster,
    without: &[String],
    rulings: u64,
) -> Result<Contents, Problem> {
    let (deadline, version) = (Instant::now() + FINDING_PATIENCE, roster.version);
    let mismatch = |who: String| {
        let message = format!("nothing was released: {who} computed different digests");
        tracing::error!("{message}");
        Problem::new(StatusCode::INTERNAL_SERVER_ERROR, "mismatch", message)
    };
    let name = |server: usize| &roster.seats[server].name;
    loop {
        let without = without.to_vec();
        match inspect_mut(node, move |it| {
            (it.roster().version == version).then(|| it.canvass(rulings, &without))
        })
        .await?
        {
            Some(Agreement::Reached(contents)) => {
                return serde_json::from_slice(&contents)
                    .map_err(|_| mismatch("this server and its peers".into()));
            }
            Some(Agreement::Differ(one, other)) => {
                return Err(mismatch(format!("{} and {}", name(one), name(other))));
            }
            Some(Agreement::Lacking(sites, disks)) if Instant::now() >= deadline => {
                let disks = String::from_iter(
                    disks.iter().map(|(&it, problem)| format!("; {}: {problem}", name(it))),
                );
                let sites = sites.join(" and site ");
                return Err(late(format!("too few servers computed and stored it at site {sites}{disks}")));
            }
            _ => sleep(POLL_INTERVAL / 2).await,
        }
    }
}

pub(super) fn refused(reason: &str, message: String) -> Problem {
    Problem::new(StatusCode::CONFLICT, reason, message)
}

pub(super) fn late(cause: String) -> Problem {
    Problem::new(StatusCode::GATEWAY_TIMEOUT, "timeout", format!("nothing was released: {cause}"))
}

pub(super) fn register_problem(error: RegisterError) -> Problem {
    match error {
        RegisterError::Unavailable => Problem::unavailable(error.to_string()),
        RegisterError::NoArbiter => Problem::new(StatusCode::GATEWAY_TIMEOUT, "timeout", error.to_string()),
        RegisterError::Full => {
            refused("limit", "the cluster has no room for another release's record".into())
        }
        _ => refused("conflict", error.to_string()),
    }
}
