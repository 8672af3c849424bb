//! Passing the HTTP requests that a relay cannot answer to its server.
//!
//! - A request keeps its caller's own credentials, so it can do no more than it could at the server.
//! - It is sent once, and both bodies are streamed. It holds a place here until its answer has been sent.
//! - It is answered from a state that has all that the relay has shown or answered before.
//! - It ends if that server falls silent, and at the `timeout_ms` that it states.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, Request, State};
use axum::http::header::{AUTHORIZATION, CONNECTION, TE, TRANSFER_ENCODING, UPGRADE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router};
use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use loft_access::{Author, Denied};
use loft_api::{MAX_REQUESTS_PER_USER, Problem, stream_until};
use loft_link::{Places, reqwest};
use serde::Deserialize;
use tokio::time::sleep;

use super::Upstream;
use crate::http::Caller;
use crate::process::Node;
use crate::shown::{self, Answered};

/// Requests under way for each user, and for all who have not signed in. The server has its own, lower limit.
const MAX_UNDER_WAY: usize = 2 * MAX_REQUESTS_PER_USER;
const SILENCE: Duration = Duration::from_secs(5);
/// The server's own refusal at the deadline says more, and comes first.
const GRACE: Duration = Duration::from_millis(500);

#[derive(Clone)]
struct Forwarder {
    node: Arc<Node>,
    upstream: Upstream,
    places: Places<Option<Author>>,
    /// Only its site's servers answer for its own layout. Their machines pass requests for the others on to anywhere.
    own: Arc<Answered>,
    others: Arc<Answered>,
}

#[derive(Deserialize)]
struct Limit {
    timeout_ms: u64,
}

pub fn router(node: &Arc<Node>, upstream: Upstream) -> Router {
    let [own, others] = [Answered::new(&node.own().site, None), Answered::from_any_site()].map(Arc::new);
    let (node, places) = (node.clone(), Places::new(MAX_UNDER_WAY));
    Router::new().fallback(forward).with_state(Forwarder { node, upstream, places, own, others })
}

pub fn no_answer() -> Problem {
    let problem = "the relay's server did not answer, and may have acted on the request";
    Problem::new(StatusCode::BAD_GATEWAY, "unavailable", problem)
}

async fn forward(
    State(forwarder): State<Forwarder>,
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response, Problem> {
    let Forwarder { node, upstream, places, .. } = &forwarder;
    let address =
        upstream.borrow().clone().ok_or_else(|| Problem::unavailable("the relay has no server yet"))?;
    let token = request.headers().get(AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
    let user = token.and_then(|(_, token)| node.gate.admit(token.trim(), &node.cluster.layout).ok());
    if let Some(user) = &user {
        user.vouch_for(&caller);
    }
    let place = places.take(user.as_ref().map(|user| user.author)).ok_or_else(|| match user {
        Some(user) => Denied::TooMany(format!("{} has too many requests under way here", user.name)),
        None => Denied::Unavailable("too many requests that are not signed in".into()),
    })?;
    let limit = Query::<Limit>::try_from_uri(request.uri()).ok();
    let late = OptionFuture::from(limit.map(|it| sleep(Duration::from_millis(it.timeout_ms) + GRACE)));
    let answer = tokio::select! {
        answer = forwarder.send(&address, request) => answer?,
        _ = node.connector.silence(&address, SILENCE) => return Err(no_answer()),
        Some(()) = late => return Err(Problem::late("the relay's server did not answer in time, and may have acted on the request")),
    };
    let (status, headers) = (answer.status(), end_to_end(answer.headers().clone()));
    let pieces = answer.bytes_stream().inspect(move |_| _ = &place);
    Ok((status, headers, stream_until(pieces, node.connector.silence(&address, SILENCE))).into_response())
}

impl Forwarder {
    async fn send(&self, address: &str, request: Request) -> Result<reqwest::Response, Problem> {
        let (mut head, body) = request.into_parts();
        let named = head.uri.path().strip_prefix("/layouts/").and_then(|rest| rest.split('/').next());
        let other = named.filter(|layout| !self.node.gate.guarded().is_called(layout));
        shown::take(&mut head.headers);
        if other.is_none() {
            let fed = crate::status::of_relay(&self.node).await.map(|it| it.visible).unwrap_or_default();
            shown::put(&mut head.headers, &fed);
        }
        let answered = if other.is_some() { &self.others } else { &self.own };
        let asked = shown::is_about_edits(head.uri.path())
            .then(|| answered.ask(other.unwrap_or(&self.node.cluster.layout), &mut head.headers));
        let asked = OptionFuture::from(asked).await;
        let path = head.uri.path_and_query().map_or("/", |it| it.as_str());
        let request =
            self.node.connector.bare_request(head.method, address, path).headers(end_to_end(head.headers));
        let sent = request.body(reqwest::Body::wrap_stream(body.into_data_stream())).send().await;
        let mut answer = sent.map_err(|error| match error.is_connect() {
            true => Problem::unavailable("the relay cannot reach its server"),
            false => no_answer(),
        })?;
        if let Some(asked) = asked {
            asked.note(Some(address.into()), false, answer.headers_mut()).await.map_err(|_| no_answer())?;
        }
        shown::take(answer.headers_mut());
        Ok(answer)
    }
}

/// Leaves out the headers that concern only one connection.
pub fn end_to_end(mut headers: HeaderMap) -> HeaderMap {
    for name in [CONNECTION, TE, TRANSFER_ENCODING, UPGRADE] {
        headers.remove(name);
    }
    headers
}
