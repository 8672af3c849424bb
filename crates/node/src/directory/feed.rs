//! The route by which machines follow the directory and the users.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Query, State};
use loft_access::{Denied, User};
use loft_api::Problem;
use loft_directory::{Directory, Update};
use loft_server::Register;
use serde::{Deserialize, Serialize};

use crate::process::Node;

/// Where a mirror has the first layout's roster, once that has changed.
pub const FIRST_ROSTER: &str = "roster";
/// The same for its level.
pub const FIRST_LEVEL: &str = "level";
/// How long a request waits for news that concerns its machine.
pub const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// A machine's request for news of the directory.
#[derive(Serialize, Deserialize)]
pub struct Wanted {
    /// Who asks.
    pub machine: String,
    /// The version that the machine has.
    pub after: u64,
    /// Whether to answer as soon as the arbiter has confirmed the register, news or not.
    pub latest: bool,
}

fn entries(register: &Register) -> impl Iterator<Item = (&str, u64, &[u8])> {
    let areas = Directory::AREAS.into_iter().chain([loft_access::Users::PREFIX]);
    areas.flat_map(|area| register.under(area)).map(|(key, it)| (key, it.version, &it.value[..]))
}

fn has_news_for(node: &Node, register: &Register, machine: &str, after: u64) -> bool {
    let Ok(directory) = node.directory_in(register) else { return false };
    register.keeping_roster().expected > Some(after)
        || register.setting_level(loft_wire::Level::own()).expected > Some(after)
        || entries(register).any(|(key, version, _)| version > after && directory.concerns(key, machine))
}

/// What a mirror at a version lacks.
pub fn update_from(register: &Register, after: u64) -> Update {
    let roster = register.roster().map(|roster| serde_json::to_vec(&roster).expect("it is plain data"));
    let roster = register.keeping_roster().expected.zip(roster.as_deref());
    let level = register.level().map(|level| level.to_string());
    let level = register.setting_level(loft_wire::Level::own()).expected.zip(level.as_deref());
    Update::new(
        after,
        register.version(),
        entries(register)
            .chain(roster.map(|(version, it)| (FIRST_ROSTER, version, it)))
            .chain(level.map(|(version, it)| (FIRST_LEVEL, version, it.as_bytes()))),
    )
}

/// The users' entries hold the provider's secret, which no token may read.
pub fn require_machine(user: &User) -> Result<(), Denied> {
    let problem = || Denied::Forbidden("a token does not make its holder a machine".into());
    user.has_secret().then_some(()).ok_or_else(problem)
}

pub(super) async fn next(
    State(node): State<Arc<Node>>,
    user: User,
    Query(Wanted { machine, after, latest }): Query<Wanted>,
) -> Result<Json<Update>, Problem> {
    require_machine(&user)?;
    let current = || node.register.read().ok().filter(|_| node.gate.is_open());
    let current =
        || current().ok_or_else(|| Problem::unavailable("this server does not follow the directory now"));
    current()?;
    if latest {
        let came = Instant::now();
        let mut confirmed = node.office.confirmed.lock().await;
        if *confirmed <= Some(came) {
            let asked = Instant::now();
            node.latest_register().await?;
            *confirmed = Some(asked);
        }
    } else {
        let mut registers = node.register.watch();
        let news =
            registers.wait_for(|it| it.as_ref().is_some_and(|it| has_news_for(&node, it, &machine, after)));
        _ = tokio::time::timeout(LONGEST_WAIT, news).await;
    }
    Ok(Json(update_from(&*current()?, after)))
}
