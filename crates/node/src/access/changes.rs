//! The routes by which an administrator sees and changes users, tokens and the provider.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use loft_access::{Change, Denied, Directory, Listing, NewToken, Role, User};
use loft_server::{RegisterError, Write};

use super::directory_in;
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

pub async fn list(State(node): State<Arc<Node>>, user: User) -> Result<Json<Listing>, Failure> {
    user.require(Role::Administrator)?;
    Ok(Json(directory_in(&*node.register.read()?)?.list(node.gate.now_s())))
}

pub async fn change(
    State(node): State<Arc<Node>>,
    user: User,
    Json(change): Json<Change>,
) -> Result<Json<Option<NewToken>>, Failure> {
    user.require(Role::Administrator)?;
    if let Change::SetProvider { provider: Some(provider) } = &change {
        provider.check().await?;
    }
    let claims =
        update(&node, |directory| directory.apply(&change, node.gate.now_s(), rand::random())).await?;
    tracing::info!("{} {change}", user.name);
    Ok(Json(claims.map(|claims| node.gate.issue(&claims))))
}

/// Changes the latest directory. When it returns, this node's gate has the change.
pub async fn update<T>(
    node: &Node,
    mut change: impl FnMut(&mut Directory) -> anyhow::Result<T>,
) -> Result<T, Failure> {
    let mut outcome = None;
    let update = node.register.update(|register| {
        let old = directory_in(register)?;
        let mut new = old.clone();
        outcome = Some(change(&mut new)?);
        let write = |(key, value): (String, Option<Vec<u8>>)| {
            let expected = register.get(&key).map(|stored| stored.version);
            Write { key, expected, value: value.map(Into::into) }
        };
        Ok::<_, Failure>(new.changes_since(&old).into_iter().map(write).collect())
    });
    update.await?;
    super::teach(&node.gate, &*node.register.read()?);
    Ok(outcome.expect("an update that succeeds has run"))
}
