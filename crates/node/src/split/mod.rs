//! Finding out that a layout's servers have different registers, and repairing that.
//!
//! The arbiter compares them, and so do a backup and `loft status`. A server that is away is compared when it is back. A repair
//! is of level 9, so it waits until some side has been raised.

mod union;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use axum::extract::State;
use loft_access::{Denied, User};
use loft_server::{Register, RegisterError, Role, Roster, Server, Spell};
use loft_status::{RegisterDigest, StatusClient};
use loft_wire::Level;
use tokio::time::{Instant, sleep};

pub(crate) use self::union::last_repair;
use crate::digest::inspect;
use crate::directory::require_machine;
use crate::process::Node;
use crate::status::of_server;

const LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// Between comparisons that find nothing.
const CALM_INTERVAL: Duration = Duration::from_secs(20);
const FETCH_TIMEOUT: Duration = Duration::from_secs(60);
/// A repair holds 256 KiB, of a register's 16 MiB. One that another change overtakes is made again.
const MOST_REPAIRS: usize = 128;

type Side = (Arc<Register>, Spell);

async fn own_side(node: &Node) -> Option<Side> {
    node.outage().is_none().then_some(())?;
    inspect(node, |server| Some((server.register()?.clone(), server.register_spell()))).await?
}

/// This server's, once it has caught up.
pub(crate) async fn digest(node: &Node) -> Option<RegisterDigest> {
    own_side(node).await.map(|(register, spell)| RegisterDigest::of(&register, spell))
}

/// It leaves out addresses, which a node may know better than its roster.
pub(crate) fn roster_digest(roster: &Roster) -> String {
    let seats = Vec::from_iter(roster.seats.iter().map(|it| (&it.name, &roster.sites[it.site], it.stage)));
    let counted = postcard::to_stdvec(&(roster.version, seats, roster.is_overlapping));
    blake3::hash(&counted.expect("it is plain data")).to_string()
}

pub(crate) async fn give(State(node): State<Arc<Node>>, user: User) -> Result<Vec<u8>, Denied> {
    require_machine(&user)?;
    let side =
        own_side(&node).await.ok_or_else(|| Denied::Unavailable("the server is catching up".into()))?;
    Ok(postcard::to_stdvec(&side).expect("it is plain data"))
}

/// The address of one server of each other side that is in reach, with the highest level that any server knows of.
async fn other_sides(node: &Node) -> Result<(Vec<String>, Option<Level>)> {
    let mut file = node.listing().file.without_missing();
    file.nodes.retain(|it| it.role == loft_cluster::Role::Server && it.name != node.name());
    let before = digest(node).await.context("the server is catching up")?;
    let answers = StatusClient::new(&file)?.all().await;
    let owns = [Some(before), digest(node).await];
    let sides = file.nodes.iter().zip(&answers).filter_map(|(peer, answer)| {
        let theirs = answer.as_ref().ok()?.register.as_ref()?;
        owns.iter()
            .flatten()
            .any(|own| own.contradicts(theirs))
            .then(|| (&theirs.digest, peer.address.clone()))
    });
    let level = answers.iter().flatten().map(|it| it.level).fold(node.register.level(), Option::max);
    Ok((std::collections::BTreeMap::from_iter(sides).into_values().collect(), level))
}

/// Whether a server in reach has another register than this one.
pub(crate) async fn is_split(node: &Node) -> bool {
    other_sides(node).await.is_ok_and(|(sides, _)| !sides.is_empty())
}

/// Succeeds once no server in reach is known to have another register than this one.
pub(crate) async fn repair(node: &Node) -> Result<()> {
    for _ in 0..MOST_REPAIRS {
        let (others, level) = other_sides(node).await?;
        if others.is_empty() {
            return Ok(());
        }
        ensure!(level >= Some(Level::ONE_SEED), "`loft cluster upgrade` repairs that");
        let mut sides = Vec::new();
        for address in others {
            let answer =
                node.connector.at(&address).get("peer/register").timeout(FETCH_TIMEOUT).send().await?;
            sides.push(postcard::from_bytes::<Side>(&answer.error_for_status()?.bytes().await?)?);
        }
        node.register.latest().await?;
        let (own, spell) = own_side(node).await.context("the server is catching up")?;
        // Any other may be this one's own past.
        sides.retain(|(theirs, then)| then.meets(spell) && theirs.digest() != own.digest());
        if sides.is_empty() {
            continue;
        }
        let sides = Vec::from_iter(sides.into_iter().map(|(it, _)| it).chain([own]));
        let now = |it: &mut Server| (it.roster().clone(), it.date_us());
        let (roster, date_us) = inspect(node, now).await.context("the server has stopped")?;
        let (values, notes) = union::of(&sides, &roster, date_us)?;
        match node.register.write(Register::repairing(&sides, &values)).await {
            Ok(_) => tracing::warn!("repaired the register, which had split{}", notes.concat()),
            Err(RegisterError::Conflict) => {}
            Err(error) => return Err(error).context("cannot repair that"),
        }
    }
    bail!("they keep changing")
}

/// Has the arbiter compare and repair, for ever.
pub(crate) async fn watch(node: Arc<Node>) {
    let help = "At the arbiter, whether the servers' registers differ, and have not been repaired.";
    let gauge = prometheus::register_gauge!("loft_register_split", help).expect("a process has one server");
    let mut due = Instant::now();
    loop {
        sleep(LOOK_INTERVAL).await;
        if !of_server(&node).await.is_ok_and(|it| it.role == Role::Arbiter) {
            gauge.set(0.0);
        } else if Instant::now() >= due {
            let failure = if is_split(&node).await { repair(&node).await.err() } else { None };
            gauge.set(failure.is_some().into());
            match failure {
                Some(error) => {
                    loft_link::warn_sparingly(format_args!("the servers' registers differ: {error:#}"))
                }
                None => due = Instant::now() + CALM_INTERVAL,
            }
        }
    }
}
