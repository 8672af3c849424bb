//! The routes for signing in through the provider, which anybody may call, and for signing out.
//!
//! A user who has signed in before needs no arbiter to do it again.

use std::net::IpAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use loft_access::{Begin, Begun, Certainty, Denied, Finish, Grant, NewToken, Provider, User, Users, bearer};
use loft_link::{Caller, Place, Places};
use loft_wire::Level;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::changes::{Failure, update};
use crate::process::Node;

/// Each step calls the provider, and a stranger can ask for one.
const STEPS_PER_ADDRESS: usize = 16;
/// Further ones wait for a place, since a whole office may have one address.
const PATIENCE: Duration = Duration::from_secs(30);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

async fn provider(node: &Node, caller: &Caller) -> Result<(Provider, Place<IpAddr>), Failure> {
    static STEPS: LazyLock<Places<IpAddr>> = LazyLock::new(|| Places::new(STEPS_PER_ADDRESS));
    node.register.read()?;
    node.gate.certainty().await_news(Certainty::PATIENCE).await?;
    let waiting = async {
        loop {
            match STEPS.take(caller.address.ip()) {
                Some(place) => return place,
                None => sleep(LOOK_INTERVAL).await,
            }
        }
    };
    let crowded = |_| Denied::TooMany("too many sign-ins from this address at once".into());
    let place = timeout(PATIENCE, waiting).await.map_err(crowded)?;
    let provider = node.gate.directory().provider.clone();
    let unset = || Failure(StatusCode::NOT_FOUND, "this cluster has no provider to sign in through".into());
    Ok((provider.ok_or_else(unset)?, place))
}

pub async fn offer(State(node): State<Arc<Node>>) -> Json<Value> {
    Json(json!({"provider": node.gate.directory().provider.as_ref().map(|provider| &provider.issuer)}))
}

pub async fn begin(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<Begin>,
) -> Result<Json<Begun>, Failure> {
    let (provider, _place) = provider(&node, &caller).await?;
    Ok(Json(provider.begin(request).await?))
}

pub async fn finish(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<Finish>,
) -> Result<Json<NewToken>, Failure> {
    let (provider, _place) = provider(&node, &caller).await?;
    let level = crate::level::known(&node);
    let (identity, renewal) = provider.finish(request, level).await?;
    let now_s = node.gate.now_s();
    let name = match node.gate.directory().linked(&identity, now_s) {
        Some(name) => name,
        None => {
            // A refusal needs no arbiter.
            let tried = Users::clone(&node.gate.directory()).enrol(&identity, provider.new_users, now_s);
            tried.map_err(|error| Denied::Forbidden(error.to_string()))?;
            let enrol = |directory: &mut Users| {
                anyhow::ensure!(
                    directory.provider.as_ref() == Some(&provider),
                    "the provider has been changed"
                );
                directory.enrol(&identity, provider.new_users, now_s)
            };
            update(&node, enrol).await?
        }
    };
    let claims = node.gate.directory().sign_in(&name, now_s, renewal.lifetime_s(&provider), rand::random());
    let claims = claims.map_err(|error| Denied::Forbidden(error.to_string()))?;
    if renewal.is_kept_at(level) {
        let grant = Grant::new(&provider, claims.author, claims.expires_s, renewal, now_s);
        super::grants::keep(&node, grant).await;
    }
    tracing::info!("{name} signed in from {}", caller.address);
    Ok(Json(node.gate.issue(&claims)))
}

/// The hosts at which a browser forgets its tokens.
#[derive(Deserialize)]
pub struct SignOut {
    reached: Vec<String>,
}

pub async fn sign_out(
    State(node): State<Arc<Node>>,
    user: User,
    body: Option<Json<SignOut>>,
) -> Result<(), Failure> {
    let body = body.filter(|_| crate::level::known(&node) >= Level::BROWSER_TOKENS);
    if body.is_none() && user.claims.is_none_or(|claims| node.gate.directory().lists(&claims)) {
        return Ok(());
    }
    update(&node, |directory| {
        user.claims.iter().for_each(|claims| directory.sign_out(claims, node.gate.now_s()));
        body.iter().for_each(|it| directory.end_stored_tokens(user.author, &it.reached));
        Ok(())
    })
    .await?;
    super::spreading::spread(&node).await;
    Ok(())
}

/// A sign-out by a browser that has forgotten its token, and shows a [slip](loft_access::Slip) in its place.
pub async fn hand_in(
    State(node): State<Arc<Node>>,
    headers: HeaderMap,
    Json(SignOut { reached }): Json<SignOut>,
) -> Result<(), Failure> {
    let slip = node.gate.read_slip(bearer(&headers)?)?;
    update(&node, |directory| {
        directory.hand_in(&slip, &reached, node.gate.now_s());
        Ok(())
    })
    .await?;
    super::spreading::spread(&node).await;
    Ok(())
}

/// Whether the browser that left some word at a host has signed out since.
pub async fn is_spent(State(node): State<Arc<Node>>, headers: HeaderMap) -> Result<Json<bool>, Denied> {
    node.gate.certainty().await_news(Certainty::PATIENCE).await?;
    node.gate.is_spent(bearer(&headers)?).map(Json)
}
