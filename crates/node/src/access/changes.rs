//! The routes by which an administrator sees and changes users, tokens and the provider.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use loft_access::{Change, Denied, Listing, Made, NewToken, Role, Scope, User, Users};
use loft_server::{Register, RegisterError, Write};

use super::directory_in;
use super::rights::keeping;
use crate::process::Node;

/// Why a request came to nothing, in words for its caller.
pub struct Failure(pub StatusCode, pub String);

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}

impl From<Denied> for Failure {
    fn from(denied: Denied) -> Self {
        Self(denied.status(), denied.to_string())
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self(StatusCode::BAD_REQUEST, format!("{error:#}"))
    }
}

impl From<RegisterError> for Failure {
    fn from(error: RegisterError) -> Self {
        let status = match error {
            RegisterError::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            RegisterError::NoArbiter => StatusCode::GATEWAY_TIMEOUT,
            _ => StatusCode::CONFLICT,
        };
        Self(status, error.to_string())
    }
}

pub async fn list(
    State(node): State<Arc<Node>>,
    user: User,
    Path(layout): Path<String>,
) -> Result<Json<Listing>, Failure> {
    user.require(Role::Administrator)?;
    let register = node.latest_register().await?;
    Ok(Json(directory_in(&register)?.list(&scope_of(&node, &register, &layout)?, node.gate.now_s())))
}

fn scope_of(node: &Node, register: &Register, layout: &str) -> Result<Scope, Denied> {
    let directory = node.directory_in(register).ok();
    let scope = directory.and_then(|it| Some(crate::directory::guarded(&it, it.find(layout)?.0).scope));
    scope.ok_or_else(|| Denied::Layout(layout.into()))
}

pub async fn change(
    State(node): State<Arc<Node>>,
    user: User,
    Path(layout): Path<String>,
    Json(change): Json<Change>,
) -> Result<Json<Made<NewToken>>, Failure> {
    user.require(Role::Administrator)?;
    if let Change::SetProvider { provider: Some(provider) } = &change {
        provider.check().await?;
    }
    let mut outcome = Made::Nothing;
    let update = node.update_as(&user, Role::Administrator, |register| {
        let scope = scope_of(&node, register, &layout)?;
        let (made, writes) =
            writes_for(register, |it| it.apply_on(&scope, &change, node.gate.now_s(), rand::random()))?;
        // A token is not made for a user who is being removed.
        let keys = if let Made::Token(claims) = &made { Users::keys_of(claims).to_vec() } else { Vec::new() };
        let guards = keys.into_iter().map(|key| keeping(register, key));
        outcome = made;
        Ok::<_, Failure>(guards.chain(writes).collect())
    });
    update.await?;
    super::teach(&node, &*node.register.read()?);
    tracing::info!(on = layout, "{} {change}", user.name);
    if let Change::SetProvider { .. } = change {
        super::grants::end_strays(&node).await?;
    }
    if change.may_take_rights() {
        super::spreading::spread(&node).await;
    }
    Ok(Json(match outcome {
        Made::Token(claims) => Made::Token(node.gate.issue(&claims)),
        Made::Invitation(invitation) => Made::Invitation(invitation),
        Made::Nothing => Made::Nothing,
    }))
}

pub(super) fn writes_for<T>(
    register: &Register,
    change: impl FnOnce(&mut Users) -> anyhow::Result<T>,
) -> anyhow::Result<(T, Vec<Write>)> {
    let old = directory_in(register)?;
    let mut new = old.clone();
    let outcome = change(&mut new)?;
    let write = |(key, value): (String, Option<Vec<u8>>)| register.replacing(key, value.map(Into::into));
    Ok((outcome, new.changes_since(&old).into_iter().map(write).collect()))
}

/// Changes the latest directory in a way that needs no role. When it returns, this node's gate has the change.
pub async fn update<T>(
    node: &Node,
    mut change: impl FnMut(&mut Users) -> anyhow::Result<T>,
) -> Result<T, Failure> {
    let mut outcome = None;
    let update = node.register.update(|register| {
        let (made, writes) = writes_for(register, &mut change)?;
        outcome = Some(made);
        Ok::<_, Failure>(writes)
    });
    update.await?;
    super::teach(node, &*node.register.read()?);
    Ok(outcome.expect("an update that succeeds has run"))
}
