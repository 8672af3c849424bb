//! An import that is repeated, at a server that cannot see what became of the first try.

use axum::Router;
use loft_layout::{Op, Writer};
use loft_wire::ToCopy;

use crate::server::{SECRET, Scripted, outcome};

const FILE: &str = r#"{"shape":"V1","kind":"valve"}"#;
const DRAWING: &str = r#"<mxGraphModel><root>
    <mxCell id="V" vertex="1"><mxGeometry width="100" height="60"/></mxCell></root></mxGraphModel>"#;

async fn import(server: &Scripted, saves: bool, query: &str, file: &'static str) -> String {
    {
        let mut script = server.script();
        (script.saves, script.lines) = (saves, [ToCopy::CaughtUp].into());
        script.time_us += 1_000;
    }
    outcome(server.routes(Router::new()).ask(SECRET, &format!("POST import?{query}"), file).await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_try_sends_the_very_edit_of_the_first() {
    let first = Scripted::default();
    let second = first.peer();
    second.script().time_us = 77;
    assert_eq!(import(&first, false, "", FILE).await, "503 unavailable");
    assert_eq!(import(&second, true, "", FILE).await, "200 imported");
    assert_eq!(first.script().sent, second.script().sent);
    assert_eq!(import(&second, true, "", FILE).await, "409 duplicate");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_try_that_would_differ_sends_nothing() {
    let first = Scripted::default();
    let second = first.peer();
    assert_eq!(import(&first, false, "", DRAWING).await, "503 unavailable");
    assert_eq!(import(&second, true, "", r#"{"shape":"V","kind":"box"}"#).await, "200 imported");
    assert_eq!(import(&second, true, "timeout_ms=300", DRAWING).await, "504 timeout");
    assert_eq!(second.script().sent.len(), 1);
    assert_eq!(import(&second, true, "name=regardless", DRAWING).await, "200 imported");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drawing_is_added_again_once_for_each_answer() {
    let server = Scripted::default();
    for _ in 0..2 {
        assert_eq!(import(&server, true, "again=true", DRAWING).await, "200 imported");
    }
    assert_eq!(import(&server, false, "again=true", DRAWING).await, "503 unavailable");
    let saved_after_all = server.script().sent.pop().unwrap();
    server.script().layout.apply(&saved_after_all);
    assert_eq!(import(&server, true, "again=true", DRAWING).await, "409 duplicate");
    assert_eq!(server.script().layout.shapes().count(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_with_an_error_value_is_not_handed_back_as_an_edit() {
    let server = Scripted::default();
    assert_eq!(import(&server, true, "return_up_to=9", FILE).await, "200 planned");
    let with_error = r#"{"shape":"V1","kind":"valve","x":null}"#;
    assert_eq!(import(&server, true, "return_up_to=9", with_error).await, "200 imported");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_try_that_sent_nothing_holds_up_no_other() {
    let first = Scripted::default();
    let second = first.peer();
    let unsent = first.routes(Router::new()).ask(SECRET, "POST import", DRAWING).await;
    assert_eq!(outcome(unsent).await, "503 unavailable");
    assert_eq!(import(&second, true, "", r#"{"shape":"V","kind":"box"}"#).await, "200 imported");
    assert_eq!(import(&second, true, "timeout_ms=60000", DRAWING).await, "200 imported");
    assert!(first.script().sent.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_that_displaces_a_write_is_made_again_exactly() {
    let server = Scripted::default();
    for edit in [
        r#"{"op":"create","shape":"A","kind":"box"}"#,
        r#"{"op":"create","shape":"B","kind":"box"}"#,
        r#"{"op":"set","values":{"B.x":900}}"#,
    ] {
        let request = loft_formats::parse_edit(edit).unwrap();
        server.script().layout.author(Writer::from_random(5), 1, &request).unwrap();
    }
    for _ in 0..2 {
        let file = r#"{"constraint":"gap","eq":"B.x = A.x + 50"}"#;
        assert_eq!(import(&server, false, "", file).await, "503 unavailable");
    }
    let sent = &server.script().sent;
    assert!(sent[0].ops.iter().any(|op| matches!(op, Op::Saw { .. })));
    assert_eq!(sent[0], sent[1]);
}
