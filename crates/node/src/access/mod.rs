//! Access at a node: the gate in front of every route, and the routes for users and tokens.

mod body;
mod changes;
mod forks;
mod grants;
pub mod hoards;
mod origin;
mod pacing;
mod rights;
mod sign_in;
mod spreading;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::middleware::from_fn;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use loft_access::{AnyLayout, Denied, Gate, Scope, User, Users};
use loft_server::{LAPSE_US, Lapse, Register, Server};
use loft_wire::{Claims, Level};
use serde_json::{Value, json};

pub use self::body::read_first;
pub use self::forks::{Bar, recent_forks};
pub use self::grants::renew_all;
pub use self::origin::only_for_own_pages;
pub use self::pacing::pass_on;
pub use self::spreading::{Awaited, HEARD, heard, until_heard};
use crate::process::Node;

/// On a request that a machine has passed on, if its caller reaches machines at their own addresses.
pub const DETOUR: &str = "loft-detour";
/// On a page's first request: the host in its address, and whether it had the token from its storage.
const PAGE_HOST: &str = "loft-page-host";
const WAS_STORED: &str = "loft-was-stored";

pub fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/layouts/{layout}/access", get(changes::list).post(changes::change))
        .route("/layouts/{layout}/sign-in", get(sign_in::offer))
        .route("/layouts/{layout}/sign-in/begin", post(sign_in::begin))
        .route("/layouts/{layout}/sign-in/finish", post(sign_in::finish))
        .route("/layouts/{layout}/sign-out", post(sign_in::sign_out))
        .route("/layouts/{layout}/sign-out/slip", post(sign_in::hand_in))
        .route("/layouts/{layout}/sign-out/word", post(sign_in::is_spent))
        .route_layer((Extension(AnyLayout), from_fn(body::read_first)))
}

/// Puts the gate on every request, and keeps it up with the register.
pub fn guard(node: &Arc<Node>, router: Router) -> Router {
    tokio::spawn(follow(node.clone()));
    router.layer(Extension(node.gate.clone()))
}

pub(crate) fn directory_in(register: &Register) -> anyhow::Result<Users> {
    Users::read(register.under(Users::PREFIX).map(|(key, stored)| (key, &stored.value[..])))
}

/// Only the first layout's register has users. Any other layout's gate hears of them from its machine.
pub(crate) fn teach(node: &Node, register: &Register) {
    let gate = &node.gate;
    if gate.guarded().scope != Scope::First {
        return;
    }
    if let Ok(layouts) = node.directory_in(register) {
        gate.guard(register.version(), crate::directory::guarded(&layouts, &layouts.first));
    }
    let directory = directory_in(register).unwrap_or_else(|error| {
        tracing::error!("the users in the register are unreadable, so no token works: {error}");
        Users::default()
    });
    gate.learn(register.version(), directory);
}

async fn follow(node: Arc<Node>) {
    let mut register = node.register.watch();
    register.mark_changed();
    while register.changed().await.is_ok() {
        let Some(register) = register.borrow_and_update().clone() else { continue };
        teach(&node, &register);
    }
}

/// Gives the gate the server's date, and has it take tokens only while the server would hear of a revocation.
pub fn heed(node: &Node, server: &Server) {
    let gate = &node.gate;
    gate.set_date(server.date_us(), server.date_doubt_us());
    // A later layout's rulings say nothing of users. After a pause, their round trip gives its machine the time to speak.
    let has_users = node.is_machine_briefed.borrow().is_none();
    let is_briefed = server.lapse().is_none_or(|lapse| lapse == Lapse::Start && !has_users);
    let opens = !gate.is_open() && server.deafness().is_none() || is_briefed && !gate.certainty().is_sure();
    if let Some(register) = server.register().filter(|_| opens) {
        node.register.show(register);
        teach(node, register);
    }
    vouch(node, is_briefed);
    gate.set_outage(server.deafness());
}

/// Says whether the node has heard of all that it missed. Its machine must have too.
pub fn vouch(node: &Node, is_briefed: bool) {
    match is_briefed && *node.is_machine_briefed.borrow() != Some(false) {
        true => node.gate.certainty().vouch(Duration::from_micros(LAPSE_US)),
        false => node.gate.certainty().doubt(),
    }
}

/// Checks that the gate can judge a hello. It hardly waits, since a caller has other nodes to dial.
pub async fn await_for_hello(gate: &Gate, secret: &str) -> Result<(), Denied> {
    gate.await_for(secret, Duration::from_millis(500)).await
}

/// What the editor needs to start: where it can connect, and as whom.
pub async fn nodes(
    State(node): State<Arc<Node>>,
    user: User,
    headers: HeaderMap,
) -> Result<Json<Value>, Denied> {
    let to_store = token_to_store(&node, &user, &headers);
    let user = to_store.map_or(Ok(user), |claims| node.gate.admit_claims(claims))?;
    let describe = |node: &loft_cluster::Node| json!({"name": node.name, "site": node.site, "role": node.role, "address": node.address});
    let nodes: Vec<_> = node.listing().file.without_missing().nodes.iter().map(describe).collect();
    // The same token, but with the role that it has now. A copy reads its role from its token.
    let token = user.claims.map(|claims| node.gate.issue(&Claims { role: user.copy_role(), ..claims }).token);
    let has_slips = crate::level::known(&node) >= Level::BROWSER_TOKENS && headers.contains_key(PAGE_HOST);
    let slip = has_slips.then(|| node.gate.issue_slip(&user, rand::random()));
    let has_word = slip.is_some() && crate::level::known(&node) >= Level::SEALED_WORD;
    let word = has_word.then(|| node.gate.issue_word(&user, rand::random()));
    let user = json!({"name": user.name, "number": user.author, "role": user.copy_role(), "may_comment": !user.is_archived, "token": token, "expires_s": user.claims.map(|it| it.expires_s)});
    let (cluster, may_keep) = (&node.cluster.cluster, !node.gate.directory().forbids_stored_copies);
    let mut welcome = json!({"cluster": cluster, "layout": node.cluster.layout, "node": node.name(), "nodes": nodes, "user": user, "may_keep": may_keep, "people": node.gate.people()});
    if let Some(name) = Some(node.gate.guarded().name()).filter(|name| *name != node.cluster.layout) {
        welcome["renamed_to"] = json!(name);
    }
    if headers.contains_key(DETOUR) {
        welcome["is_detour"] = json!(true);
    }
    if let Some(claims) = to_store {
        welcome["token_to_store"] = json!(node.gate.issue(&claims).token);
    }
    if let Some(slip) = slip {
        welcome["slip"] = json!(slip);
    }
    if let Some(word) = word {
        welcome["word"] = json!(word);
    }
    Ok(Json(welcome))
}

/// The claims of the token that a page is to store in place of the one that it has shown.
fn token_to_store(node: &Node, user: &User, headers: &HeaderMap) -> Option<Claims> {
    let host = headers.get(PAGE_HOST)?.to_str().ok();
    let host = host.filter(|_| crate::level::known(node) >= Level::BROWSER_TOKENS)?;
    node.gate.directory().to_store(user, host, !headers.contains_key(WAS_STORED))
}
