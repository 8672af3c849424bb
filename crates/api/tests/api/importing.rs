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
    assert_eq!(import(&second, true, "timeout_ms=2000", DRAWING).await, "504 timeout");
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
#[should_panic(expected = "the editor gets no edit to undo")]
async fn a_small_file_with_an_error_value_can_be_undone() {
    let with_error = r#"{"shape":"V1","kind":"valve","x":null}"#;
    let answer = import(&Scripted::default(), true, "return_up_to=9", with_error).await;
    assert_eq!(answer, "200 planned", "the editor gets no edit to undo");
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

#[tokio::test(flavor = "multi_thread")]
async fn a_try_that_died_with_its_server_holds_up_no_other() {
    let first = Scripted::default();
    let second = first.peer();
    assert_eq!(import(&first, false, "", DRAWING).await, "503 unavailable");
    assert_eq!(import(&second, true, "", r#"{"shape":"V","kind":"box"}"#).await, "200 imported");
    first.lose_power();
    assert_eq!(import(&second, true, "timeout_ms=60000", DRAWING).await, "200 imported");
    assert_eq!(second.script().layout.shapes().count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drawing_is_added_again_once_for_each_key() {
    let server = Scripted::default();
    for query in ["again=true&key=1", "again=true&key=2"] {
        assert_eq!(import(&server, true, query, DRAWING).await, "200 imported");
        assert_eq!(import(&server, true, query, DRAWING).await, "409 duplicate");
    }
    assert_eq!(server.script().layout.shapes().count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_with_a_key_undoes_nothing_that_a_colleague_did_since() {
    let relabel = r#"{"op":"set","values":{"V1.label":"theirs"}}"#;
    let list = ("key=1&name=list.csv", "id,label\nV1,listed\n", relabel);
    for (query, file, edit) in [list, ("key=1", FILE, r#"{"op":"delete","shape":"V1"}"#)] {
        let server = Scripted::default();
        if file != FILE {
            assert_eq!(import(&server, true, "", FILE).await, "200 imported");
        }
        assert_eq!(import(&server, true, query, file).await, "200 imported");
        let request = loft_formats::parse_edit(edit).unwrap();
        server.script().layout.author(Writer::from_random(5), 1, &request).unwrap();
        let before = server.script().sent.len();
        assert_eq!(import(&server, true, query, file).await, "409 duplicate");
        assert_eq!(server.script().sent.len(), before);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_is_not_added_beside_what_is_left_of_its_first_try() {
    let (source, server) = (Scripted::default(), Scripted::default());
    let pumps = "{\"shape\":\"P1\",\"kind\":\"pump\"}\n{\"shape\":\"P2\",\"kind\":\"pump\"}";
    assert_eq!(import(&source, true, "", pumps).await, "200 imported");
    let export = source.routes(Router::new()).ask(SECRET, "GET export?format=drawio&sync=false", "").await;
    let export = axum::body::to_bytes(export.into_body(), usize::MAX).await.unwrap();
    let export = String::from_utf8(export.into()).unwrap().leak();
    assert_eq!(import(&server, true, "", export).await, "200 imported");
    for (shape, answer) in [("P1", "409 duplicate"), ("P2", "200 imported")] {
        let delete = loft_layout::Request::Delete { shape: shape.into() };
        server.script().layout.author(Writer::from_random(5), 1, &delete).unwrap();
        assert_eq!(import(&server, true, "", export).await, answer);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_try_that_may_have_been_forgotten_is_not_to_be_repeated() {
    let server = Scripted::default();
    server.script().has_late_arbiter = true;
    assert_eq!(import(&server, true, "again=true", DRAWING).await, "200 imported");
}

/// A known issue. These are the very requests of a program that wants two copies.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the repeat was added too")]
async fn a_repeat_without_a_key_adds_nothing_after_its_answer_was_lost() {
    let server = Scripted::default();
    for _ in 0..2 {
        import(&server, true, "again=true", DRAWING).await;
    }
    assert_eq!(server.script().layout.shapes().count(), 1, "the repeat was added too");
}

const LIST: &str = "id,label\nV1,listed\n";

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the repeat is taken for new")]
async fn a_key_is_remembered_though_its_first_try_changed_nothing() {
    let server = Scripted::default();
    let listed = r#"{"shape":"V1","kind":"valve","label":"listed"}"#;
    assert_eq!(import(&server, true, "", listed).await, "200 imported");
    assert_eq!(import(&server, true, "key=1&name=list.csv", LIST).await, "200 imported");
    let request = loft_formats::parse_edit(r#"{"op":"set","values":{"V1.label":"theirs"}}"#).unwrap();
    server.script().layout.author(Writer::from_random(5), 1, &request).unwrap();
    let before = server.script().sent.len();
    import(&server, true, "key=1&name=list.csv", LIST).await;
    assert_eq!(server.script().sent.len(), before, "the repeat is taken for new");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it is told that nothing was imported")]
async fn a_repeat_with_a_key_is_known_before_its_preview_is_compared() {
    let server = Scripted::default();
    assert_eq!(import(&server, true, "", FILE).await, "200 imported");
    let preview =
        server.routes(Router::new()).ask(SECRET, "POST import?name=list.csv&preview=true", LIST).await;
    let preview = axum::body::to_bytes(preview.into_body(), usize::MAX).await.unwrap();
    let preview: serde_json::Value = serde_json::from_slice(&preview).unwrap();
    let query = format!("key=1&name=list.csv&expect={}", preview["fingerprint"].as_str().unwrap());
    assert_eq!(import(&server, true, &query, LIST).await, "200 imported");
    assert_ne!(
        import(&server, true, &query, LIST).await,
        "409 changed",
        "it is told that nothing was imported"
    );
}
