//! A server's end of the HTTP requests that relays pass on.
//!
//! A relay may turn to another server between two requests. So it says what it has shown or answered, and the server
//! waits until it shows that too. Each answer says what the server shows by then.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderName, HeaderValue};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use loft_api::Problem;
use loft_wire::Vector;
use tokio::time::{sleep, timeout};

use crate::digest::inspect;
use crate::http::Caller;
use crate::process::Node;

/// A compact vector, on a request and on its answer.
pub const SHOWN: HeaderName = HeaderName::from_static("loft-shown");
const PATIENCE: Duration = Duration::from_secs(3);
const LOOK_INTERVAL: Duration = Duration::from_millis(10);
/// How long the rest of a refused body is read.
const LINGER: Duration = Duration::from_secs(5);

pub fn to_header(vector: &Vector) -> HeaderValue {
    let text = serde_json::to_vec(vector).expect("a vector is plain data");
    HeaderValue::from_bytes(&text).expect("it has only numbers and names")
}

pub fn from_header(value: HeaderValue) -> Option<Vector> {
    serde_json::from_slice(value.as_bytes()).ok()
}

pub async fn keep_up(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Caller>,
    mut request: Request,
    next: Next,
) -> Response {
    let may_be_relay = caller.node.is_some() || node.cluster.authority().is_none();
    let shown = request.headers_mut().remove(SHOWN).filter(|_| may_be_relay).and_then(from_header);
    let Some(shown) = shown else { return next.run(request).await };
    let (head, body) = request.into_parts();
    let body = Arc::new(Mutex::new(body.into_data_stream()));
    let reader = || {
        let body = body.clone();
        stream::poll_fn(move |context| {
            body.lock().expect("a panic ends the process").poll_next_unpin(context)
        })
    };
    let request = Request::from_parts(head, Body::from_stream(reader()));
    let response = answer(&node, shown, next.run(request)).await.into_response();
    // Closing with a body unread resets the connection, and the relay would lose the answer.
    tokio::spawn(timeout(LINGER, reader().take_while(|piece| std::future::ready(piece.is_ok())).count()));
    response
}

async fn answer(
    node: &Node,
    shown: Vector,
    route: impl Future<Output = Response>,
) -> Result<Response, Problem> {
    let stopped = || Problem::unavailable(node.outage().unwrap_or("the server has stopped serving".into()));
    let has_caught_up = async {
        while node.outage().is_none() {
            let shown = shown.clone();
            if inspect(node, move |server| server.extent().0.covers(&shown)).await? {
                return Some(());
            }
            sleep(LOOK_INTERVAL).await;
        }
        None
    };
    let behind = |_| Problem::unavailable("the relay's server is behind it");
    timeout(PATIENCE, has_caught_up).await.map_err(behind)?.ok_or_else(stopped)?;
    let mut response = route.await;
    match crate::status::of_server(node).await {
        Ok(status) => _ = response.headers_mut().insert(SHOWN, to_header(&status.visible)),
        Err(_) if response.status().is_success() => return Err(super::forward::no_answer()),
        Err(_) => {}
    }
    Ok(response)
}
