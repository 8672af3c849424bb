//! The server's end. Each answer says what the server shows by then.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use loft_access::bearer;
use loft_api::Problem;
use loft_server::Panel;
use loft_wire::Vector;
use tokio::time::{sleep, timeout};

use super::{FORGOTTEN, put, take};
use crate::digest::inspect;
use crate::http::Caller;
use crate::process::Node;

const PATIENCE: Duration = Duration::from_secs(3);
/// What has not come by then may be lost for good, as after a restore. Only a `sync` can tell.
const DOUBT_AFTER: Duration = Duration::from_millis(500);
const LOOK_INTERVAL: Duration = Duration::from_millis(10);
/// How long the rest of a refused body is read.
const LINGER: Duration = Duration::from_secs(5);

pub async fn keep_up(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Caller>,
    mut request: Request,
    next: Next,
) -> Response {
    let is_user = |headers| bearer(headers).is_ok_and(|it| node.gate.admit(it, &node.cluster.layout).is_ok());
    let is_node = caller.node.is_some() || node.cluster.authority().is_none();
    let shown = take(request.headers_mut()).filter(|_| is_node || is_user(request.headers()));
    let Some(shown) = shown else { return next.run(request).await };
    let (mut head, body) = request.into_parts();
    let forgotten = head.headers.remove(FORGOTTEN);
    let is_save = head.method == Method::POST && crate::rest::route_of(head.uri.path()) == "edits";
    let body = Arc::new(Mutex::new(body.into_data_stream()));
    let reader = || {
        let body = body.clone();
        stream::poll_fn(move |context| {
            body.lock().expect("a panic ends the process").poll_next_unpin(context)
        })
    };
    let request = Request::from_parts(head, Body::from_stream(reader()));
    let response = answer(&node, shown, forgotten, is_save, next.run(request)).await.into_response();
    // Closing with a body unread resets the connection, and the caller would lose the answer.
    tokio::spawn(timeout(LINGER, reader().take_while(|piece| std::future::ready(piece.is_ok())).count()));
    response
}

/// A draft says itself what it rests on, so saving one waits for nothing else.
async fn answer(
    node: &Arc<Node>,
    mut shown: Vector,
    mut forgotten: Option<HeaderValue>,
    is_save: bool,
    route: impl Future<Output = Response>,
) -> Result<Response, Problem> {
    if !is_save {
        let panel = |site| if site == node.own().site { Panel::OwnSite } else { Panel::EverySite };
        catch_up(node, std::mem::take(&mut shown), forgotten.take().map(panel)).await?;
    }
    let mut response = route.await;
    response.headers_mut().extend(forgotten.map(|site| (FORGOTTEN, site)));
    match crate::status::of_server(node).await {
        Ok(status) => {
            shown.join(&status.visible);
            put(response.headers_mut(), &shown)
        }
        Err(_) if response.status().is_success() => return Err(crate::relay::no_answer()),
        Err(_) => {}
    }
    Ok(response)
}

async fn catch_up(node: &Arc<Node>, shown: Vector, panel: Option<Panel>) -> Result<(), Problem> {
    let stopped = || Problem::unavailable(node.outage().unwrap_or("the server has stopped serving".into()));
    let has_caught_up = async {
        let mut inquiry = None;
        while node.outage().is_none() {
            let shown = shown.clone();
            let look = inspect(node, move |server| {
                let has_all =
                    |panel| server.shows_all_of(inquiry.get_or_insert_with(|| server.inquire(panel)));
                (panel.is_none_or(has_all) && server.extent().0.covers(&shown), inquiry)
            });
            inquiry = match look.await? {
                (true, _) => return Some(()),
                (false, unfinished) => unfinished,
            };
            sleep(LOOK_INTERVAL).await;
        }
        None
    };
    let has_all_there_is = async {
        sleep(DOUBT_AFTER).await;
        crate::live::of(node).sync().await
    };
    tokio::select! {
        outcome = has_caught_up => outcome.ok_or_else(stopped)?,
        Ok(()) = has_all_there_is => {}
        () = sleep(PATIENCE) => {
            return Err(Problem::unavailable(match panel {
                Some(_) => "the server may lack edits that this address showed or saved before it last started",
                None => "the server lacks edits that this address has shown or saved",
            }));
        }
    }
    Ok(())
}
