//! What a request may hold, and what ends it.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Path;
use axum::routing::get;
use bytes::Bytes;
use futures_util::{FutureExt, stream};
use loft_access::{Change, Role, Users};
use loft_api::{Call, MAX_REQUESTS_PER_USER, Place};

use crate::server::{Routes, SECRET, Scripted, outcome};

/// With an answer of so many MiB, and a route that never ends and leaves work behind.
fn routes() -> (Routes, Arc<Mutex<Vec<Place>>>) {
    let work = Arc::<Mutex<Vec<Place>>>::default();
    let begun = work.clone();
    let endless = |_: Call| async move {
        begun.lock().unwrap().extend(Place::current());
        std::future::pending::<()>().await
    };
    let large = |_: Call, Path(size_mib): Path<usize>| async move { vec![0u8; size_mib << 20] };
    let others = Router::new().route("/layouts/main/large/{size}", get(large));
    (Scripted::default().routes(others.route("/layouts/main/endless", get(endless))), work)
}

#[tokio::test]
async fn unread_answers_keep_their_places_and_take_bounded_memory() {
    let (routes, _) = routes();
    for (line, most) in [("GET large/1", MAX_REQUESTS_PER_USER), ("GET large/50", 3), ("GET large/200", 1)] {
        let mut unread = Vec::new();
        for _ in 0..most {
            unread.push(routes.ask(SECRET, line, "").await);
        }
        assert!(unread.iter().all(|answer| answer.status() == 200));
        assert_eq!(outcome(routes.ask(SECRET, line, "").await).await, "429 busy");
        let answer = unread.pop().unwrap();
        let stated: usize = answer.headers()["content-length"].to_str().unwrap().parse().unwrap();
        assert_eq!(axum::body::to_bytes(answer.into_body(), usize::MAX).await.unwrap().len(), stated);
        assert_eq!(routes.ask(SECRET, line, "").await.status(), 200);
    }
}

#[tokio::test]
async fn abandoned_work_keeps_its_place() {
    let (routes, work) = routes();
    for _ in 0..MAX_REQUESTS_PER_USER {
        assert!(routes.ask(SECRET, "GET endless", "").now_or_never().is_none());
    }
    assert_eq!(outcome(routes.ask(SECRET, "GET digest", "").await).await, "429 busy");
    work.lock().unwrap().pop();
    assert_eq!(outcome(routes.ask(SECRET, "GET digest", "").await).await, "200 digest");
}

#[tokio::test]
async fn any_route_ends_at_its_timeout_and_refuses_in_json() {
    let (routes, _) = routes();
    for (line, expected) in [
        ("GET endless?timeout_ms=1", "504 timeout"),
        ("GET drafts", "405 malformed"),
        ("GET large/%ff", "400 malformed"),
    ] {
        assert_eq!(outcome(routes.ask(SECRET, line, "").await).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn long_work_and_the_steps_after_it_end_only_at_a_limit_that_was_stated() {
    let spend = async |seconds| {
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        Ok(())
    };
    let long = move |mut call: Call, Path(saving_s): Path<u64>| async move {
        call.working("the work", spend(100)).await?;
        call.in_time("saving", spend(saving_s)).await
    };
    let routes = Scripted::default().routes(Router::new().route("/layouts/main/long/{saving}", get(long)));
    for (line, status) in
        [("GET long/100", 200), ("GET long/1000", 504), ("GET long/0?timeout_ms=60000", 504)]
    {
        assert_eq!(routes.ask(SECRET, line, "").await.status(), status, "{line}");
    }
}

#[tokio::test]
async fn removing_a_user_ends_an_upload_and_a_download() {
    let ((routes, _), mut directory) = (routes(), Users::default());
    let (user, now_s) = (|| "mal".to_owned(), routes.gate.now_s());
    directory.apply(&Change::AddUser { user: user(), role: Role::Editor }, now_s, 0).unwrap();
    let token = routes.gate.issue(&directory.claims("mal", None, now_s, 86_400, 1).unwrap()).token;
    routes.gate.learn(1, directory.clone());

    let held_back = Body::from_stream(stream::pending::<std::io::Result<Bytes>>());
    let mut upload = Box::pin(routes.ask(&token, "POST import?timeout_ms=60000", held_back));
    assert!((&mut upload).now_or_never().is_none());
    let download = routes.ask(&token, "GET large/1", "").await;
    directory.apply(&Change::RemoveUser { user: user() }, now_s, 0).unwrap();
    routes.gate.learn(2, directory);
    assert_eq!(outcome(upload.await).await, "401 sign_in");
    assert!(axum::body::to_bytes(download.into_body(), usize::MAX).await.is_err());
}
