//! Publishing a branch, at servers that are scripted.

use std::io::Read;

use axum::Router;
use axum::body::Body;
use axum::response::Response;
use base64::prelude::{BASE64_STANDARD, Engine};
use flate2::read::{DeflateDecoder, DeflateEncoder};
use loft_authoring::Authoring;
use loft_layout::{Layout, Request, Writer};
use loft_wire::ToCopy;

use crate::server::{SECRET, Scripted};

async fn ask(server: &Scripted, saves: bool, line: &str, body: impl Into<Body>) -> Response {
    server.script().saves = saves;
    server.script().lines = [ToCopy::CaughtUp].into();
    server.routes(Router::new()).ask(SECRET, line, body).await
}

/// Its branch `aft` makes V1.
async fn with_a_branch() -> Scripted {
    let server = Scripted::default();
    assert_eq!(ask(&server, true, "PUT branches/aft", "").await.status(), 200);
    let valve = r#"{"op":"create","shape":"V1","kind":"valve"}"#;
    let draft = ask(&server, true, "POST drafts?branch=aft", valve).await.into_body();
    assert_eq!(ask(&server, true, "POST edits", draft).await.status(), 200);
    server
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shape_is_repeated_on_a_branch_and_in_the_layout() {
    let (server, repeat) = (with_a_branch().await, r#"{"op":"repeat","shapes":["V1"],"copies":2,"dy":500}"#);
    assert!(ask(&server, true, "POST drafts", repeat).await.status().is_client_error());
    for (line, shapes) in [("POST drafts?branch=aft", 3), ("POST drafts", 5)] {
        let body = ask(&server, true, line, repeat).await.into_body();
        let draft = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        assert_eq!(ask(&server, true, "POST edits", draft.clone()).await.status(), 200);
        if line.contains("branch") {
            assert_eq!(server.script().layout.shapes().count(), 0);
            assert_eq!(ask(&server, true, "POST branches/aft/publish", "").await.status(), 200);
        }
        let (answer, script) =
            (serde_json::from_slice::<serde_json::Value>(&draft).unwrap(), server.script());
        let last = script.layout.shape(answer["copies"][1]["V1"].as_str().unwrap()).unwrap();
        assert_eq!(last.value("y"), Some(loft_layout::Value::Number(1_000_000)));
        assert_eq!(script.layout.shapes().count(), shapes);
    }
}

/// Pads its one step to over 256 MiB.
fn enlarge_step(layout: &mut Layout) {
    let step = layout.posts_under("branches/aft/steps/").next().unwrap();
    let (name, old, mut new) = (step.name.into(), BASE64_STANDARD.decode(step.body).unwrap(), Vec::new());
    let json = std::io::repeat(b' ').take(256 << 20).chain(DeflateDecoder::new(&old[..]));
    DeflateEncoder::new(json, flate2::Compression::fast()).read_to_end(&mut new).unwrap();
    let post = Request::Post { name, body: BASE64_STANDARD.encode(new).into() };
    layout.author(Writer::from_random(9), 0, &post).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_step_of_over_256_mib_is_published_only_on_request() {
    let server = with_a_branch().await;
    enlarge_step(&mut server.script().layout);
    for is_unlimited in [false, true] {
        let line = format!("POST branches/aft/publish?unlimited={is_unlimited}&timeout_ms=60000");
        assert_eq!(ask(&server, true, &line, "").await.status(), 200);
        assert_eq!(server.script().layout.shape("V1").is_some(), is_unlimited);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tries_at_two_servers_send_one_edit() {
    let first = with_a_branch().await;
    let second = first.peer();
    second.script().layout = first.script().layout.clone();
    first.script().sent.clear();
    ask(&first, false, "POST branches/aft/publish", "").await;
    ask(&second, false, "POST branches/aft/publish?timeout_ms=2000", "").await;
    let sent = first.script().sent[0].writer;
    assert!(second.script().sent.iter().all(|it| it.writer == sent), "it is published twice");

    second.lose_power();
    assert_eq!(ask(&second, true, "POST branches/aft/publish", "").await.status(), 200);
    assert!(second.script().layout.shape("V1").is_some());
}
