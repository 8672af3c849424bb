//! Passing a request or a WebSocket on to a layout's server: the one on this machine, or else the nearest.

use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::extract::ws::{Message, WebSocket};
use axum::http::StatusCode;
use axum::http::header::{EXPECT, HOST};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, future};
use loft_access::Denied;
use loft_api::{Problem, stream_until};
use loft_link::first_answer;
use loft_link::reqwest::{self, Method};
use loft_link::{Caller, Inward};
use loft_node::hosting::{ask, end_to_end, is_about_edits, is_use, route_of};
use loft_sockets::socket::{self, HELLO_TIMEOUT, Refusal};
use loft_sockets::splice::join;
use loft_wire::{ErrorKind, MAX_FRAME_BYTES};
use tokio::time::timeout;
use tower::ServiceExt;

use crate::Machine;
use crate::door::caller_of;

/// Starts the path of what another machine has passed on, which goes no further.
pub const PASSED_ON: &str = "/passed-on";
const SILENCE: Duration = Duration::from_secs(5);
const DISK_PATIENCE: Duration = Duration::from_secs(30);

/// Which servers may answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    ThisMachine,
    AnyMachine,
}

impl Reach {
    /// Some routes mean one server, and no other will do.
    pub fn for_route(self, route: &str) -> Self {
        let is_for_one = ["peer", "relay", "restart", "refill", "status", "metrics"].contains(&route);
        if is_for_one { Self::ThisMachine } else { self }
    }
}

enum Way {
    Child(Inward),
    Machine(loft_roster::Node),
}

fn path_of(head: &Parts) -> &str {
    head.uri.path_and_query().map_or("/", |it| it.as_str())
}

fn no_answer() -> Problem {
    let problem = "the layout's server did not answer, and may have acted on the request";
    Problem::new(StatusCode::BAD_GATEWAY, "unavailable", problem)
}

fn unnoted(error: std::io::Error) -> Problem {
    let problem =
        format!("the server may have acted on the request, but this machine cannot use its disk: {error}");
    Problem::new(StatusCode::BAD_GATEWAY, "unavailable", problem)
}

impl Machine {
    /// A body can be sent only once, so another machine is first asked whether it is there, beginning with the `usual` one.
    async fn way_to(
        &self,
        id: &str,
        reach: Reach,
        caller: &Caller,
        usual: Option<&str>,
    ) -> Result<Way, Denied> {
        let child = self.children.borrow().get(id).cloned();
        if let Some(child) = child
            && let Ok(inward) = self.reach(child).open(caller).await
        {
            return Ok(Way::Child(inward));
        }
        if reach == Reach::ThisMachine {
            return Err(Denied::Unavailable(format!(
                "no server of this layout is running on {}",
                self.name()
            )));
        }
        let mut nearest = self.nearest(id);
        nearest.sort_by_key(|it| (it.site != self.options.own.site, Some(it.address.as_str()) != usual));
        let others = nearest.into_iter().filter(|it| loft_roster::machine_of(&it.name) != self.name());
        let calls = others.map(|server| async move {
            let request =
                self.connector.bare_request(Method::GET, &server.address, "/machine").timeout(SILENCE);
            ask::<String>(&self.options.cluster, request).await.map(|_| Way::Machine(server))
        });
        let unreached = |_| Denied::Unavailable(format!("{} reaches no server of this layout", self.name()));
        first_answer(calls.collect()).await.map_err(unreached)
    }

    pub(super) async fn pass_request(
        &self,
        id: &str,
        reach: Reach,
        head: Parts,
        body: Body,
    ) -> Result<Response, Problem> {
        if is_use(&head.method, route_of(head.uri.path())) {
            self.wake(id).await;
            return self.pass_to_server(id, reach, head, body).await;
        }
        if let Some(answer) = self.answer_for(id, &head).await {
            return answer;
        }
        match self.pass_to_server(id, reach, head.clone(), body).await {
            // It may have come to rest just then.
            Err(problem) => self.answer_for(id, &head).await.unwrap_or(Err(problem)),
            answer => answer,
        }
    }

    async fn pass_to_server(
        &self,
        id: &str,
        reach: Reach,
        mut head: Parts,
        body: Body,
    ) -> Result<Response, Problem> {
        if let Some(resident) = self.resident.as_ref().filter(|_| id == self.options.cluster.layout) {
            return Ok(resident
                .router
                .clone()
                .oneshot(Request::from_parts(head, body))
                .await
                .into_response());
        }
        head.headers = end_to_end(head.headers);
        head.headers.remove(EXPECT);
        let asked = (reach == Reach::AnyMachine && is_about_edits(head.uri.path()))
            .then(|| self.answered.ask(id, &mut head.headers));
        let asked = future::OptionFuture::from(asked).await;
        let way =
            self.way_to(id, reach, caller_of(&head), asked.as_ref().and_then(|it| it.last_from())).await?;
        let (from, is_abroad) = match &way {
            Way::Machine(other) => (Some(other.address.clone()), other.site != self.options.own.site),
            Way::Child(_) => (None, false),
        };
        let mut answer = match way {
            Way::Child(inward) => {
                inward.send(Request::from_parts(head, body)).await.map_err(|_| no_answer())?
            }
            Way::Machine(loft_roster::Node { address, .. }) => {
                if head.headers.get(HOST).is_some_and(|host| *host == self.options.own.address) {
                    head.headers.insert(loft_node::hosting::DETOUR, 1.into());
                }
                let connector = self.connector.for_layout(id);
                let path = format!("{PASSED_ON}{}", path_of(&head));
                let request = self.connector.bare_request(head.method, &address, &path).headers(head.headers);
                let answer = tokio::select! {
                    answer = request.body(reqwest::Body::wrap_stream(body.into_data_stream())).send() => answer,
                    silence = connector.silence(&address, SILENCE) => Err(silence),
                };
                let answer = answer.map_err(|_| no_answer())?;
                let (status, headers) = (answer.status(), answer.headers().clone());
                let pieces = stream_until(answer.bytes_stream(), connector.silence(&address, SILENCE));
                (status, headers, pieces).into_response()
            }
        };
        match (asked, answer.status()) {
            (Some(asked), StatusCode::SERVICE_UNAVAILABLE | StatusCode::BAD_GATEWAY) => {
                asked.note_failure(from.as_deref())
            }
            (Some(asked), status) => {
                let noting =
                    asked.note(from.filter(|_| !status.is_server_error()), is_abroad, answer.headers_mut());
                timeout(DISK_PATIENCE, noting)
                    .await
                    .unwrap_or_else(|late| Err(late.into()))
                    .map_err(unnoted)?
            }
            (None, _) => {}
        }
        *answer.headers_mut() = end_to_end(std::mem::take(answer.headers_mut()));
        Ok(answer)
    }

    /// A WebSocket says who calls only in its first message.
    pub(super) async fn pass_socket(&self, name: &str, reach: Reach, head: Parts, mut outer: WebSocket) {
        let caller = caller_of(&head);
        let Ok(Some(Ok(hello))) = timeout(HELLO_TIMEOUT, outer.next()).await else { return };
        let is_placed_here = |view: &std::sync::Arc<super::View>| {
            let roster = view.directory.find(name).and_then(|(_, it)| Some(&it.placement()?.roster));
            roster.is_some_and(|it| {
                it.relay_on(self.name()).is_some()
                    || !self.servers_in(it, loft_roster::Stage::is_old).is_empty()
            })
        };
        let mut _share = None;
        let way = async {
            let user = self.recognise(caller, &secret_in(head.uri.path(), &hello)?).await?;
            let id = self.admit(&user, name).await?;
            let crowded =
                || Denied::Unavailable("this layout has its share of the machine's connections".into());
            _share = Some(self.shares.take(&id).ok_or_else(crowded)?);
            caller.has_signed_in();
            if is_use(&head.method, route_of(head.uri.path())) {
                self.wake(&id).await;
            }
            // While this machine's own node starts, a copy does better to dial another itself than to stay on a detour.
            let reach = if is_placed_here(&self.view()) { Reach::ThisMachine } else { reach };
            Ok::<_, Refusal>(self.way_to(&id, reach, caller, None).await?)
        };
        let (config, path) =
            (loft_link::frames_up_to(MAX_FRAME_BYTES.max(loft_presence::MAX_NEWS_BYTES)), path_of(&head));
        match way.await {
            Ok(Way::Child(inward)) => {
                if let Ok(Ok(inner)) = timeout(SILENCE, inward.dial(path, config)).await {
                    join(outer, hello, inner).await;
                }
            }
            Ok(Way::Machine(loft_roster::Node { address, .. })) => {
                if let Ok(inner) = self.connector.dial(&address, &format!("{PASSED_ON}{path}"), config).await
                {
                    let mut views = self.view.subscribe();
                    tokio::select! {
                        () = join(outer, hello, inner) => {}
                        _ = views.wait_for(is_placed_here) => {}
                    }
                }
            }
            Err(Refusal(_, cause)) if matches!(hello, Message::Text(_)) => {
                let news = loft_presence::News { refused: Some(cause), ..Default::default() };
                _ = timeout(
                    SILENCE,
                    outer.send(serde_json::to_string(&news).expect("it is plain data").into()),
                )
                .await;
                socket::close(outer).await;
            }
            Err(refusal) => socket::turn_away(caller, outer, refusal).await,
        }
    }
}

fn secret_in(path: &str, hello: &Message) -> Result<String, Refusal> {
    match hello {
        Message::Text(text) => loft_presence::Hello::decode(text)
            .map(|it| it.secret)
            .map_err(|it| Refusal(ErrorKind::Protocol, it)),
        Message::Binary(frame) if path.ends_with("/copy") => Ok(loft_wire::Hello::decode(frame)?.secret),
        // A peer's and a relay's both start with it.
        Message::Binary(frame) => Ok(socket::decode_hello(frame)?),
        _ => Err(Refusal(ErrorKind::Protocol, "no hello".into())),
    }
}
