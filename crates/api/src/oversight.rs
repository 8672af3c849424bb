//! Watching a [`Call`](crate::Call) from its headers to the last byte of its answer.
//!
//! - It keeps one of its user's places until its answer has been sent, and until work that it began has ended.
//! - It ends when its user's sign-in does, and at the `timeout_ms` that it states. The work of its query ends with it.
//! - A user's answers that wait to be read take bounded memory.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::future::OptionFuture;
use futures_util::{StreamExt, stream};
use loft_access::{Author, Denied, Gate, User};
use loft_query::{Leash, Query};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep_until};

use crate::Problem;

/// How many requests one user may have under way at a node.
pub const MAX_REQUESTS_PER_USER: usize = 32;
/// Room for that many full pages. One answer may be larger, if it is the only one.
const MAX_UNREAD_BYTES: usize = 160 << 20;
/// The connection is given an answer in copies of this size, so it never keeps the whole in memory.
const PIECE_BYTES: usize = 64 << 10;
/// A route's own refusal at the deadline says more, and comes first.
const GRACE: Duration = Duration::from_millis(100);
/// A query that has taken more is costly. They take up to about a second.
const CHEAP_STEPS: u64 = 1 << 28;

tokio::task_local! {
    static PLACE: Place;
}

/// What each user has under way. There are no more entries than users.
#[derive(Clone, Default)]
pub(crate) struct Users(Arc<Mutex<HashMap<Author, Share>>>);

#[derive(Clone)]
struct Share {
    places: Arc<Semaphore>,
    unread_bytes: Arc<AtomicUsize>,
}

/// What a request was admitted on.
struct Terms {
    gate: Gate,
    user: User,
    deadline: Option<Instant>,
    unread_bytes: Arc<AtomicUsize>,
    _place: OwnedSemaphorePermit,
}

/// A request's place among its user's. It is given back when the last clone is dropped.
#[derive(Clone, Default)]
pub struct Place {
    terms: watch::Sender<Option<Arc<Terms>>>,
    leash: Leash,
    give_way: Arc<Notify>,
}

/// Ends the work of a request's queries when it is dropped.
struct Asking(Leash);

impl Drop for Asking {
    fn drop(&mut self) {
        self.0.cut();
    }
}

impl Place {
    /// That of the request whose route is running, if one is. Work on another thread should keep it.
    pub fn current() -> Option<Self> {
        PLACE.try_with(Self::clone).ok()
    }

    pub(crate) fn take(
        &self,
        users: &Users,
        gate: Gate,
        user: User,
        deadline: Option<Instant>,
    ) -> Result<(), Denied> {
        let new =
            || Share { places: Semaphore::new(MAX_REQUESTS_PER_USER).into(), unread_bytes: Arc::default() };
        let mut users = users.0.lock().expect("nothing panics under this lock");
        let Share { places, unread_bytes } = users.entry(user.author).or_insert_with(new).clone();
        let _place = places.try_acquire_owned().map_err(|_| {
            Denied::TooMany(format!(
                "{} has {MAX_REQUESTS_PER_USER} requests under way here already",
                user.name
            ))
        })?;
        self.terms.send_replace(Some(Arc::new(Terms { gate, user, deadline, unread_bytes, _place })));
        Ok(())
    }

    pub(crate) fn author(&self) -> Option<Author> {
        self.terms.borrow().as_ref().map(|terms| terms.user.author)
    }

    /// The query gives true answers only until the request's route has returned.
    pub(crate) fn adopt(&self, query: Query) -> Query {
        query.on(self.leash.clone())
    }

    pub(crate) fn give_way_if_costly(&self) {
        if self.leash.steps() > CHEAP_STEPS {
            self.give_way.notify_one();
        }
    }

    /// Waits until the request must end, and says why.
    async fn forfeited(&self, is_read: bool) -> Problem {
        _ = self.terms.subscribe().wait_for(Option::is_some).await;
        let terms = self.terms.borrow().clone().expect("it is never taken back");
        tokio::select! {
            denied = terms.gate.ended(&terms.user) => denied.into(),
            () = self.give_way.notified(), if is_read => {
                Denied::TooMany("the query is costly, and others are waiting: simplify it, or ask again later".into()).into()
            }
            Some(()) = OptionFuture::from(terms.deadline.map(|deadline| sleep_until(deadline + GRACE))) => {
                Problem::late("timed out. If the request makes a change, that may yet take effect")
            }
        }
    }
}

/// Counts an answer against its user until it is dropped.
struct Unread {
    terms: Arc<Terms>,
    size_bytes: usize,
}

impl Unread {
    /// Also says whether there is room for it.
    fn new(terms: Arc<Terms>, size_bytes: usize) -> (Self, bool) {
        let others = terms.unread_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        let fits = others == 0 || size_bytes <= PIECE_BYTES || others + size_bytes <= MAX_UNREAD_BYTES;
        (Self { terms, size_bytes }, fits)
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        self.terms.unread_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}

pub(crate) async fn oversee(request: Request, next: Next) -> Response {
    let (place, is_read) = (Place::default(), request.method() == Method::GET);
    let _asking = Asking(place.leash.clone());
    let mut response = tokio::select! {
        biased;
        response = PLACE.scope(place.clone(), next.run(request)) => as_refusal(response).await,
        problem = place.forfeited(is_read) => return problem.into_response(),
    };
    let Some(terms) = place.terms.borrow().clone() else { return response };
    let size_bytes = response.body().size_hint().exact();
    if size_bytes.is_some_and(|size_bytes| size_bytes <= PIECE_BYTES as u64) {
        return response;
    }
    let (unread, fits) = Unread::new(terms.clone(), size_bytes.unwrap_or(0) as usize);
    if is_read && !fits {
        let message =
            format!("{} has yet to read over {} MiB of answers", terms.user.name, MAX_UNREAD_BYTES >> 20);
        return Problem::from(Denied::TooMany(message)).into_response();
    }
    response.headers_mut().extend(size_bytes.map(|size_bytes| (CONTENT_LENGTH, size_bytes.into())));
    response.map(|body| {
        let pieces = body.into_data_stream().flat_map(move |data| {
            _ = &unread;
            stream::iter(pieces_of(data))
        });
        stream_until(pieces, async move { terms.gate.ended(&terms.user).await })
    })
}

fn pieces_of(data: Result<Bytes, axum::Error>) -> impl Iterator<Item = Result<Bytes, axum::Error>> {
    let (mut rest, error) = data.map_or_else(|error| (Bytes::new(), Some(Err(error))), |data| (data, None));
    let next = move || {
        let piece = rest.split_to(rest.len().min(PIECE_BYTES));
        (!piece.is_empty()).then(|| Ok(Bytes::copy_from_slice(&piece)))
    };
    std::iter::from_fn(next).chain(error)
}

/// A body that breaks off if `end` comes first, so that it never looks whole.
pub fn stream_until<E: Into<axum::BoxError>, F: Into<axum::BoxError> + Send>(
    pieces: impl stream::Stream<Item = Result<Bytes, E>> + Send + 'static,
    end: impl Future<Output = F> + Send + 'static,
) -> Body {
    Body::from_stream(stream::unfold(Some((Box::pin(pieces), Box::pin(end))), |state| async {
        let (mut pieces, mut end) = state?;
        tokio::select! {
            biased;
            cause = &mut end => Some((Err(cause.into()), None)),
            piece = pieces.next() => Some((piece?.map_err(Into::<axum::BoxError>::into), Some((pieces, end)))),
        }
    }))
}

/// The router's own refusals, of a method or a path, are plain text or empty.
async fn as_refusal(response: Response) -> Response {
    let is_json = response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/json");
    if is_json || !response.status().is_client_error() {
        return response;
    }
    let (status, text) = (response.status(), axum::body::to_bytes(response.into_body(), PIECE_BYTES).await);
    let message = match status {
        StatusCode::METHOD_NOT_ALLOWED => {
            "this path takes another method; the layout's openapi.yaml lists them".into()
        }
        _ => String::from_utf8_lossy(&text.unwrap_or_default()).into_owned(),
    };
    Problem::new(status, "malformed", message).into_response()
}
