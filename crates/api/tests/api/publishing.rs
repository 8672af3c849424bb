//! A publication that is repeated, at a server that cannot see what became of the first try.

use axum::Router;
use axum::body::Body;
use axum::response::Response;
use loft_wire::ToCopy;

use crate::server::{SECRET, Scripted};

async fn ask(server: &Scripted, saves: bool, line: &str, body: impl Into<Body>) -> Response {
    server.script().saves = saves;
    server.script().lines = [ToCopy::CaughtUp].into();
    server.routes(Router::new()).ask(SECRET, line, body).await
}

#[tokio::test(flavor = "multi_thread")]
async fn tries_at_two_servers_send_one_edit() {
    let first = Scripted::default();
    assert_eq!(ask(&first, true, "PUT branches/aft", "").await.status(), 200);
    let valve = r#"{"op":"create","shape":"V1","kind":"valve"}"#;
    let draft = ask(&first, true, "POST drafts?branch=aft", valve).await.into_body();
    assert_eq!(ask(&first, true, "POST edits", draft).await.status(), 200);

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
